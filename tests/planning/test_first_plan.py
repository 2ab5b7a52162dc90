"""The plan for a snapshot of demand."""

from itertools import pairwise

import numpy as np
import pytest

from relaytree.model.refusal import describe_refusal
from relaytree.model.topology import Node, Topology
from relaytree.planning.bill import compute_bill
from relaytree.planning.settings import SHARED_HOST_HOP_MARGIN_MS, PlannerSettings, Protection
from relaytree.planning.steiner.lower_bound import compute_lower_bound
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.planning import (
    ORIGIN,
    EngineDriver,
    create_channel,
    create_topology,
    create_trunk,
    create_video_descriptors,
)

UNPROTECTED = PlannerSettings(protection=Protection.NONE)


@pytest.mark.parametrize(
    ("name", "max_bill_ratio"),
    [
        ("curlew-24", 1.86),
        ("curlew-300", 1.86),
        pytest.param("curlew-300", 1.53, marks=pytest.mark.xfail(reason="C12", strict=True, raises=AssertionError)),
    ],
)
def test_builtin_scenario_is_served_protected_and_joinable(name: str, max_bill_ratio: float) -> None:
    scenario = load_scenario(name, seed=7)
    demand, topology = scenario.get_demand_at(0), scenario.topology
    driver = EngineDriver(topology, demand[["channel", "edge"]].tolist())
    inspector = driver.settle(0)
    assert not inspector.refused_pairs
    assert not inspector.find_unprotected_pairs()
    edges = [index for index, node in enumerate(topology.nodes) if node.role == "edge"]
    assert all(inspector.can_join(channel, edge) for channel in range(0, len(topology.channels), 5) for edge in edges)
    bound = compute_lower_bound(topology, demand["channel"], demand["edge"])
    assert bound < compute_bill(topology, driver.plan.links).total < max_bill_ratio * bound
    components_kbps = driver.results[0].link_components_kbps
    assert components_kbps.sum(axis=1) == pytest.approx(driver.plan.links["reserved_kbps"], rel=1e-5)


@pytest.mark.parametrize("seed", [1, 11])
def test_path_on_a_shared_host_has_at_most_five_hops(seed: int) -> None:
    scenario = load_scenario("curlew-300", seed=seed)
    pairs = scenario.get_demand_at(0)[["channel", "edge"]].tolist()
    inspector = EngineDriver(scenario.topology, pairs, PlannerSettings(hop_margin_ms=SHARED_HOST_HOP_MARGIN_MS)).settle(
        0
    )
    assert max(len(path) - 1 for path in inspector.paths.values()) <= 5


def test_tree_on_a_deep_backbone_keeps_a_margin_per_hop() -> None:
    """The cheap chain has 24 hops, and the fastest path 12, which the whole margin would make late."""
    trunks = [create_trunk(site, site + 1, 0.01, 1) for site in range(24)]
    trunks += [create_trunk(site, site + 2, 0.1, 1) for site in range(0, 24, 2)]
    settings = PlannerSettings(protection=Protection.NONE, hop_margin_ms=SHARED_HOST_HOP_MARGIN_MS)
    inspector = EngineDriver(create_topology([1] * 24, trunks), [(0, 24)], settings).settle(0)
    assert len(inspector.paths[0, 24]) - 1 == 13


@pytest.mark.parametrize("is_variable", [False, True])
@pytest.mark.parametrize("name", ["curlew-24", "curlew-300"])
def test_backup_paths_avoid_the_trunks_of_the_primary_paths(name: str, is_variable: bool) -> None:
    scenario = load_scenario(name, seed=7)
    driver = EngineDriver(scenario.topology, scenario.get_demand_at(0)[["channel", "edge"]].tolist())
    if is_variable:
        driver.engine.set_descriptors(create_video_descriptors(scenario.topology))
    inspector, nodes, shared_count = driver.settle(0), scenario.topology.nodes, 0
    for (channel, edge), path in inspector.paths.items():
        backup_path = [edge]
        while backup_path[-1] != path[-1]:
            backup_path.append(int(inspector.backup_parents[channel, backup_path[-1]]))
        hops = [
            {frozenset(nodes[node].site for node in link) for link in pairwise(each)} for each in (path, backup_path)
        ]
        shared_count += any(len(sites) == 2 for sites in hops[0] & hops[1])
    assert shared_count <= 0.1 * len(inspector.paths)


def test_plan_without_demand_admits_any_first_join() -> None:
    topology = load_scenario("curlew-24").topology
    inspector = EngineDriver(topology).settle(0)
    edges = [index for index, node in enumerate(topology.nodes) if node.role == "edge"]
    assert all(inspector.can_join(channel, edge) for channel in range(len(topology.channels)) for edge in edges)


def test_join_horizon_of_zero_reserves_no_join_headroom() -> None:
    scenario, settings = load_scenario("curlew-24"), PlannerSettings(join_horizon_s=0)
    driver = EngineDriver(scenario.topology, scenario.get_demand_at(0)[["channel", "edge"]].tolist(), settings)
    assert not driver.settle(0).find_unprotected_pairs()
    assert driver.results[0].link_components_kbps[:, 3].sum() == 0


def test_protection_none_reserves_no_failure_spare() -> None:
    scenario = load_scenario("curlew-24")
    (result,) = EngineDriver(
        scenario.topology, scenario.get_demand_at(0)[["channel", "edge"]].tolist(), UNPROTECTED
    ).run_for(0)
    assert result.link_components_kbps[:, 2].sum() == 0
    assert result.statistics.unprotected_pair_count == result.statistics.pair_count


@pytest.mark.parametrize(("delay_bound_ms", "expected_path"), [(400.0, [2, 1, ORIGIN]), (60.0, [2, ORIGIN])])
def test_expensive_path_is_taken_only_if_the_cheap_one_is_too_slow(
    delay_bound_ms: float, expected_path: list[int]
) -> None:
    trunks = [create_trunk(0, 1, 0.1, 40), create_trunk(1, 2, 0.1, 40), create_trunk(0, 2, 1.0, 20)]
    topology = create_topology([1, 1], trunks, [create_channel(delay_bound_ms=delay_bound_ms)])
    assert EngineDriver(topology, [(0, 2)]).settle(0).paths[0, 2] == expected_path


def test_bound_without_time_for_a_local_hop_gives_each_edge_a_trunk_branch() -> None:
    topology = create_topology([4], [create_trunk(0, 1, delay_ms=20)], [create_channel(delay_bound_ms=30)])
    inspector = EngineDriver(topology, [(0, 1), (0, 2), (0, 3)]).settle(0)
    assert sorted(inspector.paths.values()) == [[1, ORIGIN], [2, ORIGIN], [3, ORIGIN]]


@pytest.mark.parametrize(("delay_bound_ms", "expected_reasons"), [(150, {(0, 8): "delay"}), (170, {})])
def test_bound_must_leave_time_for_ingest_and_the_last_edge(delay_bound_ms, expected_reasons) -> None:
    trunks = [create_trunk(site, site + 1, delay_ms=10.125) for site in range(8)]
    driver = EngineDriver(create_topology([1] * 8, trunks, [create_channel(delay_bound_ms=delay_bound_ms)]), [(0, 8)])
    driver.settle(0)
    assert driver.get_refusal_reasons() == expected_reasons


def test_refusal_reason_is_the_first_that_applies() -> None:
    trunks = [create_trunk(0, 2, delay_ms=500, capacity_mbps=0.1), create_trunk(0, 3, capacity_mbps=0.5)]
    driver = EngineDriver(create_topology([1, 1, 1], trunks), [(0, 1), (0, 2), (0, 3)])
    driver.settle(0)
    assert driver.get_refusal_reasons() == {(0, 1): "unreachable", (0, 2): "delay", (0, 3): "capacity"}
    message = describe_refusal(driver.plan.topology, *driver.plan.refusals[2].tolist()).message
    assert message == "trunk site-0/site-3: 1.06 Mbit/s required, 0.50 Mbit/s available"


def test_scarce_capacity_goes_to_the_most_viewers_and_not_to_protection() -> None:
    channels = [create_channel(index) for index in range(3)]
    driver = EngineDriver(create_topology([3], [create_trunk(0, 1, capacity_mbps=2.2)], channels))
    for channel, viewer_count in enumerate([5, 1, 9]):
        driver.set_viewers([(channel, 1), (channel, 2)], viewer_count)
    inspector = driver.settle(0)
    assert driver.get_refusal_reasons() == {(1, 1): "capacity", (1, 2): "capacity"}
    assert driver.results[0].statistics.unprotected_pair_count == len(inspector.find_unprotected_pairs()) > 0


def test_full_trunk_is_bypassed() -> None:
    trunks = [create_trunk(0, 2, 0.1, capacity_mbps=3.5), create_trunk(0, 1, 0.5), create_trunk(1, 2, 0.5)]
    topology = create_topology([1, 1], trunks, [create_channel(index) for index in range(8)])
    inspector = EngineDriver(topology, [(channel, 2) for channel in range(8)], UNPROTECTED).settle(0)
    assert sorted(map(len, inspector.paths.values())) == [2] * 3 + [3] * 5


def test_channel_with_an_alternative_yields_a_trunk_to_one_without() -> None:
    trunks = [create_trunk(0, 2, 0.1, capacity_mbps=1.5), create_trunk(0, 1, 1, 30), create_trunk(1, 2, 1, 30)]
    driver = EngineDriver(create_topology([1, 1], trunks, [create_channel(0), create_channel(1, delay_bound_ms=40)]))
    driver.set_viewers([(0, 2)], 100)
    driver.set_viewers([(1, 2)], 1)
    assert driver.settle(0).paths == {(0, 2): [2, 1, ORIGIN], (1, 2): [2, ORIGIN]}


@pytest.mark.parametrize("edge_egress_mbps", [1.1, 2.2, 3.3])
def test_small_egress_gives_a_deep_local_tree(edge_egress_mbps: float) -> None:
    egress_mbps = {ORIGIN: 1.1} | dict.fromkeys(range(1, 13), edge_egress_mbps)
    topology = create_topology([12], [create_trunk(0, 1)], egress_mbps=egress_mbps)
    assert len(EngineDriver(topology, [(0, edge) for edge in range(1, 13)]).settle(0).served_pairs) == 12


def test_edge_without_viewers_relays_for_edges_without_egress() -> None:
    topology = create_topology([5], [create_trunk(0, 1)], egress_mbps={ORIGIN: 1.1, 1: 0, 2: 0, 3: 0, 4: 0})
    inspector = EngineDriver(topology, [(0, edge) for edge in range(1, 5)]).settle(0)
    assert inspector.paths == {(0, edge): [edge, 5, ORIGIN] for edge in range(1, 5)}


def test_origin_serves_the_edges_of_its_own_site() -> None:
    base = create_topology([2], [create_trunk(0, 1)])
    topology = Topology(base.sites, (*base.nodes, Node("near", 0, "edge", 100.0)), base.trunks, base.channels)
    inspector = EngineDriver(topology, [(0, 1), (0, 3)]).settle(0)
    assert inspector.paths[0, 3] == [3, ORIGIN]
    assert not inspector.find_unprotected_pairs()


def test_ring_of_one_node_sites_is_protected() -> None:
    trunks = [create_trunk(0, 1, 0.1), create_trunk(0, 6, 5.0)]
    trunks += [create_trunk(*pair) for site in range(1, 6) for pair in ((site, site + 1), (site + 1, site))]
    driver = EngineDriver(create_topology([1] * 6, trunks), [(0, edge) for edge in range(1, 7)])
    inspector = driver.settle(0)
    assert inspector.paths[0, 4] == [4, 3, 2, 1, ORIGIN]
    assert not inspector.find_unprotected_pairs()
    assert driver.results[0].statistics.unprotected_pair_count == 0


@pytest.mark.parametrize("seed", range(3))
def test_mesh_of_one_node_sites_is_protected(seed: int) -> None:
    rng = np.random.default_rng(seed)
    positions = rng.random((31, 2))
    trunks = [
        create_trunk(source, target, float(np.hypot(*(positions[source] - positions[target]))) + (source == 0))
        for source in range(31)
        for target in range(1, 31)
        if source != target
    ]
    topology = create_topology([1] * 30, trunks, [create_channel(index) for index in range(4)])
    driver = EngineDriver(topology, [(c, edge) for c in range(4) for edge in range(1, 31) if rng.random() < 0.6])
    assert not driver.settle(0).find_unprotected_pairs()
    assert driver.results[0].statistics.unprotected_pair_count == 0


def test_pairs_behind_a_cut_vertex_are_reported_as_unprotected() -> None:
    trunks = [create_trunk(0, 1), create_trunk(1, 2), create_trunk(2, 3)]
    driver = EngineDriver(create_topology([1, 1, 1], trunks), [(0, 1), (0, 2), (0, 3)])
    assert driver.settle(0).find_unprotected_pairs() == {(0, 2), (0, 3)}
    assert driver.results[0].statistics.unprotected_pair_count == 2
