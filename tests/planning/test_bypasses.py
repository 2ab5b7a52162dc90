"""Nodes repair over reserved bypasses where an epoch would be too late, on the virtual clock and without a planner."""

import random

import pytest

from relaytree.planning.settings import PlannerSettings
from tests.support.forwarding.small_clusters import list_late_times_s, start_cluster
from tests.support.planning import EngineDriver, create_topology, create_trunk


def create_ring(site_count, delay_ms, capacity_mbps=1000):
    pairs = [(site, site % site_count + 1) for site in range(1, site_count + 1)]
    return [create_trunk(*sites, 0.1, delay_ms, capacity_mbps) for pair in pairs for sites in (pair, pair[::-1])]


def start_watched_cluster(edge_counts, trunks):
    cluster = start_cluster(edge_counts, trunks, channel_count=4, bitrate_kbps=500)
    for edge in range(1, 1 + sum(edge_counts)):
        for channel in {edge % 4, edge // 3 % 4}:
            cluster.add_viewers(channel, edge)
    cluster.network.run_for(5.0)
    cluster.is_planner_running = False
    return cluster


def assert_streams_continue(cluster, failed_node=None):
    fault_time_s = cluster.network.now_s
    sinks = [sink for (_, edge), sinks in cluster.sinks.items() if edge != failed_node for sink in sinks]
    cluster.network.run_for(4.0)
    assert [sink.refusal for sink in sinks if sink.refusal] == []
    assert min(sink.frame_time_s for sink in sinks) > fault_time_s + 3.5
    assert max(list_late_times_s(sinks), default=0) < fault_time_s + 2


@pytest.mark.parametrize("edge_count", [1, 2, 3])
@pytest.mark.parametrize(("site_count", "delay_ms"), [(3, 90), (4, 20), (5, 50), (7, 14), (7, 35), (9, 5)])
def test_cut_of_a_long_ring_ends_no_stream(site_count, delay_ms, edge_count):
    cluster = start_watched_cluster([edge_count] * site_count, [create_trunk(0, 1), *create_ring(site_count, delay_ms)])
    cluster.partition_network((), [(1, 2), (2, 1)], 100)
    assert_streams_continue(cluster)


@pytest.mark.parametrize("failed_node", [1, 2, 4])
def test_failure_in_a_ring_with_two_feeds_is_protected(failed_node):
    cluster = start_watched_cluster([1] * 8, [create_trunk(0, 1, 0.5), create_trunk(0, 4, 0.5), *create_ring(8, 8)])
    assert cluster.epochs[-1][1].statistics.unprotected_pair_count == 0
    cluster.kill_nodes([failed_node])
    assert_streams_continue(cluster, failed_node)


@pytest.mark.parametrize(("delay_ms", "has_bypass"), [(5, False), (90, True), (250, False)])
def test_bypass_is_reserved_only_if_it_is_required_and_within_the_delay_bound(delay_ms, has_bypass):
    topology = create_topology([1] * 3, [create_trunk(0, 1), *create_ring(3, delay_ms)])
    inspector = EngineDriver(topology, [(0, 2)], PlannerSettings(join_horizon_s=0)).settle()
    assert ((3, 2) in inspector.links) == has_bypass


def start_random_ring(seed, is_cut):
    """Return a ring with one feed for a cut, or with two feeds and chords for a kill."""
    generator = random.Random(seed)
    site_count = generator.randint(3, 9)
    sites = range(1, site_count + 1)
    delay_ms = min(generator.choice([15, 20, 40, 90] if is_cut else [5, 10, 20]), 270 / site_count)
    pairs = {(site, site % site_count + 1) for site in sites}
    for _ in range(generator.choice([0, 0, 1, 2])):
        source, target = generator.sample(sites, 2)
        if (target, source) not in pairs and (not is_cut or delay_ms >= 27):  # A short cycle has no bypass.
            pairs.add((source, target))
    trunks = [create_trunk(0, site, 0.5, generator.uniform(3, 10)) for site in generator.sample(sites, 2 - is_cut)]
    for pair in sorted(pairs):
        trunk_delay_ms, price = delay_ms * generator.uniform(0.7, 1), generator.uniform(0.05, 0.3)
        trunks += [create_trunk(*each, price, trunk_delay_ms) for each in (pair, pair[::-1])]
    sizes = generator.choice([[1], [2], [1, 2, 3], [3, 4]] if is_cut else [[1], [1, 1, 2]])
    edge_counts, channel_count = [generator.choice(sizes) for _ in sites], generator.choice([1, 3, 8])
    cluster = start_cluster(edge_counts, trunks, channel_count, seed, bitrate_kbps=500)
    for channel in range(channel_count):
        for edge in range(1, 1 + sum(edge_counts)):
            if generator.random() < 0.4:
                cluster.add_viewers(channel, edge)
    cluster.network.run_for(6.0)
    cluster.is_planner_running = False
    return cluster


@pytest.mark.parametrize(
    ("seed", "trunk"),
    [
        (498, (1, 6)),
        (930, (6, 7)),
        (3110, (9, 8)),
        (3210, (2, 1)),
        (3368, (4, 3)),
        (3130, (8, 7)),
        (3436, (9, 1)),
        (3575, (6, 7)),
        (3726, (8, 1)),
        (3852, (7, 8)),
        (3101, (8, 7)),
    ],
)
def test_cut_of_an_irregular_ring_ends_no_stream(seed, trunk):
    cluster = start_random_ring(seed, is_cut=True)
    cluster.partition_network((), [trunk, trunk[::-1]], 100)
    assert_streams_continue(cluster)


def test_cycle_of_requests_is_left_toward_another_site():
    cluster = start_random_ring(3509, is_cut=False)
    cluster.kill_nodes([6])
    assert_streams_continue(cluster, 6)
