"""Nodes repair over reserved bypasses where an epoch would be too late, without a planner."""

import random

import numpy as np
import pytest

from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.load.timing import sleep_until
from tests.support.cluster import assert_passed
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk
from tests.support.virtual_time import assert_live_after, read_streams, simulate_scenario

JOIN_TIME_S, FAULT_TIME_S = 2.0, 7.0


def create_ring(site_count, delay_ms, capacity_mbps=1000):
    pairs = [(site, site % site_count + 1) for site in range(1, site_count + 1)]
    return [create_trunk(*sites, 0.1, delay_ms, capacity_mbps) for pair in pairs for sites in (pair, pair[::-1])]


def create_watched_scenario(edge_counts, trunks, channel_count=4, pairs=None):
    if pairs is None:
        pairs = [(channel, edge) for edge in range(1, 1 + sum(edge_counts)) for channel in {edge % 4, edge // 3 % 4}]
    topology = create_topology(edge_counts, trunks, [create_channel(index, 500) for index in range(channel_count)])
    return Scenario(topology, np.array([(0, *pair, 1) for pair in pairs], DEMAND_DTYPE))


def assert_streams_continue(scenario, directory, trunk=None, failed_node=None, seed=1):
    """Stop the planners, and cut `trunk` or kill `failed_node`."""
    failure = (
        ("cut", f"trunk:{scenario.topology.format_trunk(trunk)}") if trunk else ("kill", f"node:node-{failed_node}")
    )
    faults = Fault(FAULT_TIME_S, "pause", "planner:all", None), Fault(FAULT_TIME_S, *failure, None)
    load = LoadSettings(seed=seed, warm_up_s=0)
    demand = scenario.demand.copy()
    demand["time_s"] = JOIN_TIME_S
    scenario, cluster = Scenario(scenario.topology, demand, faults), ClusterSettings(planner=PlannerSettings())
    report, statistics = simulate_scenario(scenario, directory, FAULT_TIME_S + 4, fetch_statistics, load, cluster)
    assert_passed(report)
    for stream in read_streams(directory):
        if stream.pair.edge != failed_node:
            assert_live_after(stream, FAULT_TIME_S + 2)
    return statistics


async def fetch_statistics(run):
    await sleep_until(run.start_time_s + FAULT_TIME_S - 0.1)
    return (await run.cluster.fetch_status("planner-1"))["statistics"]


@pytest.mark.parametrize("edge_count", [1, 2, 3])
@pytest.mark.parametrize(("site_count", "delay_ms"), [(3, 90), (4, 20), (5, 50), (7, 14), (7, 35), (9, 5)])
def test_cut_of_a_long_ring_ends_no_stream(tmp_path, site_count, delay_ms, edge_count):
    scenario = create_watched_scenario(
        [edge_count] * site_count, [create_trunk(0, 1), *create_ring(site_count, delay_ms)]
    )
    assert_streams_continue(scenario, tmp_path, trunk=(1, 2))


@pytest.mark.parametrize("failed_node", [1, 2, 4])
def test_failure_in_a_ring_with_two_feeds_is_protected(tmp_path, failed_node):
    scenario = create_watched_scenario([1] * 8, [create_trunk(0, 1, 0.5), create_trunk(0, 4, 0.5), *create_ring(8, 8)])
    assert assert_streams_continue(scenario, tmp_path, failed_node=failed_node)["unprotected_pair_count"] == 0


@pytest.mark.parametrize(("delay_ms", "has_bypass"), [(5, False), (90, True), (250, False)])
def test_bypass_is_reserved_only_if_it_is_required_and_within_the_delay_bound(delay_ms, has_bypass):
    topology = create_topology([1] * 3, [create_trunk(0, 1), *create_ring(3, delay_ms)])
    inspector = EngineDriver(topology, [(0, 2)], PlannerSettings(join_horizon_s=0)).settle()
    assert ((3, 2) in inspector.links) == has_bypass


def draw_ring(seed, is_cut):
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
    edges = range(1, 1 + sum(edge_counts))
    pairs = [(channel, edge) for channel in range(channel_count) for edge in edges if generator.random() < 0.4]
    return create_watched_scenario(edge_counts, trunks, channel_count, pairs)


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
def test_cut_of_an_irregular_ring_ends_no_stream(tmp_path, seed, trunk):
    assert_streams_continue(draw_ring(seed, is_cut=True), tmp_path, trunk=trunk, seed=seed)


def test_cycle_of_requests_is_left_toward_another_site(tmp_path):
    assert_streams_continue(draw_ring(3509, is_cut=False), tmp_path, failed_node=6, seed=3509)
