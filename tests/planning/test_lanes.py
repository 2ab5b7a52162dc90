"""Variable-bitrate channels share few, wide links, whichever way their demand and their descriptors arrive."""

import dataclasses
import functools
import itertools

import msgspec
import numpy as np
import pytest

from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Plan, compute_parents, create_empty_plan
from relaytree.model.topology import Topology
from relaytree.planning.bill import compute_bill
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.strategy import Strategy
from relaytree.testbed.builtin_scenarios import ScenarioParameters, generate_scenario, load_scenario
from tests.support.plan_validation import Pair, PlanInspector
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk, create_video_descriptors

PARAMETERS = ScenarioParameters(
    metro_count=6,
    edge_count=72,
    origin_site_count=2,
    channel_count=240,
    viewer_count=12_000,
    duration_s=1,
    flash_initial_viewers=4,
    flash_peak_viewers=8,
    flash_edge_count=8,
)


@functools.cache
def create_workload(edge_egress_mbps: int = 10_000) -> tuple[Topology, list[Pair]]:
    scenario = generate_scenario(dataclasses.replace(PARAMETERS, edge_egress_mbps=edge_egress_mbps), 3)
    return scenario.topology, scenario.get_demand_at(0)[["channel", "edge"]].tolist()


def create_video_plan(topology: Topology, variation: float = 0.25) -> Plan:
    return dataclasses.replace(create_empty_plan(topology), descriptors=create_video_descriptors(topology, variation))


def get_bill(plan: Plan) -> float:
    return compute_bill(plan.topology, plan.links).total


@functools.cache
def compute_snapshot_bill(edge_egress_mbps: int = 10_000) -> float:
    topology, pairs = create_workload(edge_egress_mbps)
    return get_bill(EngineDriver(create_video_plan(topology), pairs).settle(0).plan)


def count_max_parents(inspector: PlanInspector) -> int:
    """Return the largest number of nodes of its own site from which one edge receives channels."""
    nodes = inspector.topology.nodes
    targets = [target for source, target in inspector.link_channels if nodes[source].site == nodes[target].site]
    return int(np.bincount(targets).max())


def assert_served_and_protected(inspector: PlanInspector) -> None:
    assert not inspector.refused_pairs
    assert not inspector.find_unprotected_pairs()


def test_lanes_cost_less_than_relays_chosen_by_marginal_cost() -> None:
    topology, pairs = create_workload()
    assert_served_and_protected(EngineDriver(create_video_plan(topology), pairs).settle(0))
    engine = PlanningEngine(create_video_plan(topology), strategy=Strategy(has_lanes=False))
    engine.update_demand(*np.array(pairs).T, np.ones(len(pairs)))
    assert compute_snapshot_bill() < 0.92 * get_bill(engine.compute_plan(0.0).plan)


def test_burstier_channels_get_fewer_lanes() -> None:
    topology, pairs = create_workload()
    plans = [create_video_plan(topology, 0.5), create_video_plan(topology, 0.12), create_empty_plan(topology)]
    counts = [count_max_parents(EngineDriver(plan, pairs).settle(0)) for plan in plans]
    assert counts[0] < counts[1] < counts[2]


def test_gateway_with_too_little_egress_feeds_further_relays() -> None:
    topology, pairs = create_workload(edge_egress_mbps=1200)
    inspector = EngineDriver(create_video_plan(topology), pairs).settle(0)
    assert_served_and_protected(inspector)
    sites = [node.site for node in topology.nodes]
    assert any(len(path) > 2 and sites[path[0]] == sites[path[2]] for path in inspector.paths.values())
    assert get_bill(inspector.plan) < 1.1 * compute_snapshot_bill()


@pytest.mark.parametrize(("edge_egress_mbps", "max_ratio"), [(1200, 1.1), (10_000, 1.05)])
def test_demand_that_arrives_gradually_costs_about_as_much_as_a_snapshot(
    edge_egress_mbps: int, max_ratio: float
) -> None:
    topology, pairs = create_workload(edge_egress_mbps)
    driver = EngineDriver(topology)
    driver.run_for(1)
    driver.engine.set_descriptors(create_video_descriptors(topology))
    for rows in np.array_split(np.random.default_rng(1).permutation(pairs), 20):
        driver.set_viewers(map(tuple, rows.tolist()), 1, is_blocked=True)
        driver.run_for(1)
    assert_served_and_protected(driver.settle(75))
    assert not any(len(result.plan.refusals) for result in driver.results)
    assert get_bill(driver.plan) < max_ratio * compute_snapshot_bill(edge_egress_mbps)


def test_served_channels_move_to_lanes_when_they_are_measured_as_variable() -> None:
    topology, pairs = create_workload()
    driver = EngineDriver(topology, pairs)
    driver.run_for(1)
    driver.engine.set_descriptors(create_video_descriptors(topology))
    assert_served_and_protected(driver.settle(35))
    assert not any(len(result.plan.refusals) for result in driver.results)
    assert get_bill(driver.plan) < 1.05 * compute_snapshot_bill()


def test_new_leader_keeps_the_lanes() -> None:
    topology, pairs = create_workload(edge_egress_mbps=1200)
    old_inspector = EngineDriver(create_video_plan(topology), pairs).settle(0)
    driver = EngineDriver(old_inspector.plan, pairs)
    driver.engine.acknowledge_epoch(old_inspector.plan.epoch)
    assert driver.settle(5).paths == old_inspector.paths
    assert_served_and_protected(driver.settle(60))
    assert sum(result.statistics.moved_branch_count for result in driver.results) <= 0.02 * len(pairs)


def test_lost_gateway_is_replaced_by_one_edge() -> None:
    topology, pairs = create_workload()
    driver = EngineDriver(create_video_plan(topology), pairs)
    old_inspector = driver.settle(1)
    sources = [source for source, _ in old_inspector.link_channels if topology.nodes[source].role == "edge"]
    driver.engine.set_lost(frozenset([int(np.bincount(sources).argmax())]), frozenset())
    inspector = driver.settle(5)
    assert_served_and_protected(inspector)
    assert len(inspector.link_channels) <= len(old_inspector.link_channels)


@pytest.mark.parametrize("is_variable", [True, False])
def test_route_of_an_unwatched_channel_names_its_home_edge(is_variable: bool) -> None:
    topology, _ = create_workload()
    driver = EngineDriver(create_video_plan(topology) if is_variable else topology)
    plan, channels = driver.settle(1).plan, np.arange(len(topology.channels))
    sites = np.array([node.site for node in topology.nodes])
    edges = np.flatnonzero(sites == 0)
    is_ingress, is_standby = (
        (parents != NO_NODE) & (sites.take(parents, mode="clip") != 0)
        for parents in (compute_parents(plan, channels, is_backup)[:, edges] for is_backup in (False, True))
    )
    assert ((is_ingress & ~is_standby).sum(axis=1) == 1).all()
    homes = edges[(is_ingress & ~is_standby).argmax(axis=1)]
    assert len(set(homes)) > 1
    if is_variable:
        driver.set_viewers(enumerate(homes[:20].tolist()), 1)
        assert all(sites[path[1]] != 0 for path in driver.settle().paths.values())


def test_standby_trees_leave_a_hub_that_lacks_the_egress_for_their_spare() -> None:
    """Site 1 has the cheapest trunks, but its standby can send the spare of only a few of them."""
    sites = range(1, 11)
    trunks = [create_trunk(0, 1, 0.5)]
    trunks += [create_trunk(*ends, 0.001 if ends[0] == 1 else 0.1) for ends in itertools.permutations(sites, 2)]
    channels = [create_channel(index) for index in range(24)]
    topology = create_topology([8] + [4] * 9, trunks, channels, dict.fromkeys(range(1, 45), 100.0))
    pairs = list(itertools.product(range(24), range(9, 45, 4)))
    assert_served_and_protected(EngineDriver(create_video_plan(topology), pairs).settle(0))


def test_main_standby_whose_trunk_spare_displaces_its_join_headroom_is_relieved() -> None:
    topology, pairs = create_workload(edge_egress_mbps=1000)
    inspector = EngineDriver(create_video_plan(topology), pairs).settle(0)
    assert_served_and_protected(inspector)
    edges = [index for index, node in enumerate(topology.nodes) if node.role == "edge"]
    assert all(inspector.can_join(channel, edge) for channel in range(0, len(topology.channels), 8) for edge in edges)


def test_lost_edge_has_headroom_on_its_lanes() -> None:
    topology, pairs = create_workload(edge_egress_mbps=1200)
    driver = EngineDriver(topology, pairs)
    driver.engine.set_descriptors(create_video_descriptors(topology))
    driver.settle()
    lost_edge = int(np.bincount([edge for _, edge in pairs]).argmax())
    driver.engine.set_lost(frozenset([lost_edge]), frozenset())
    inspector = driver.settle()
    channels = np.array([channel for channel, edge in pairs if edge == lost_edge])
    parents = inspector.primary_parents[channels, lost_edge]
    for parent in np.unique(parents).tolist():
        assert inspector.can_admit((parent, lost_edge), channels[parents == parent].tolist())


def test_no_relay_has_a_fifth_of_the_pairs_below_it() -> None:
    scenario = load_scenario("curlew-300")
    pairs = scenario.get_demand_at(0)[["channel", "edge"]].tolist()
    paths = EngineDriver(create_video_plan(scenario.topology), pairs).settle(0).paths.values()
    assert np.bincount([node for path in paths for node in path[1:-1]]).max() < 0.2 * len(pairs)


def test_renditions_of_a_program_share_no_link() -> None:
    channels = [
        msgspec.structs.replace(create_channel(index, 1000 * 2 ** (index // 100)), program=f"program-{index % 100}")
        for index in range(300)
    ]
    topology = create_topology([8, 8], [create_trunk(0, 1), create_trunk(1, 2)], channels)
    driver = EngineDriver(topology, [(channel, edge) for channel in range(300) for edge in (8, 16)])
    driver.engine.set_descriptors(create_video_descriptors(topology))
    for link_channels in driver.settle(0).link_channels.values():
        assert len({channel % 100 for channel in link_channels}) == len(link_channels)
