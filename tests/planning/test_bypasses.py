"""Nodes repair over reserved bypasses where an epoch would be too late, on the virtual clock and without a planner."""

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
    cluster.network.run_for(3.0)
    assert [sink.refusal for sink in sinks if sink.refusal] == []
    assert min(sink.frame_time_s for sink in sinks) > fault_time_s + 2.5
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
