"""Steered viewers, with the real planner."""

from functools import partial

import msgspec
import numpy as np
import pytest

from relaytree.controller.frontend.update_builder import UpdateBuilder
from relaytree.model.node_plan import NO_NODE, NodePlan, decompress_update
from relaytree.model.plan import compute_home_edges, create_empty_plan
from relaytree.model.plan_delta import compute_delta, compute_snapshot, decode_delta, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.node.output.steering import Router
from relaytree.planning.demand.viewer_edges import ViewerEdges
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.bill_model.metro_bound import compute_metro_lower_bound
from relaytree.testbed.bill_model.network import Network
from relaytree.testbed.bill_model.repairs import find_unrepaired_pairs
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.bill_model.snapshot import compute_first_plan
from relaytree.testbed.bill_model.steering import Steering, add_viewer_capacities, select_edge
from relaytree.testbed.builtin_scenarios import load_scenario

EDGE_COUNT, CHANNEL_COUNT, VIEWERS_PER_EDGE = 12, 8, 1000
EDGES = range(1, EDGE_COUNT + 1)
TOPOLOGY = Topology(
    sites=(Site("origin-site", 0.5, 0.01), Site("metro", 0.5, 0.01)),
    nodes=(
        Node("origin", 0, "origin", 1000),
        *(
            Node(f"edge-{edge}", 1, "edge", 1000, http_url=f"http://edge-{edge}", viewer_egress_mbps=VIEWERS_PER_EDGE)
            for edge in EDGES
        ),
    ),
    trunks=(Trunk(0, 1, 10, 0.5, 1000),),
    channels=tuple(Channel(f"channel-{index}", 0, 1000, 25, 2, 5) for index in range(CHANNEL_COUNT)),
)


def create_node_plan(builder: UpdateBuilder, node: int) -> NodePlan:
    node_plan = NodePlan(builder.plan.topology.nodes[node].name)
    node_plan.apply_update(decompress_update(builder.create_update(node, None)))
    return node_plan


def report_audience(engine: PlanningEngine, edge: int, counts: dict[int, int], times_s: range) -> list:
    """Return the deltas of the epochs that follow."""
    deltas = []
    for now_s in times_s:
        plan = engine.plan
        for node in range(len(TOPOLOGY.nodes)):
            viewer_counts = counts if node == edge else {}
            percent = 100 * bool(viewer_counts)
            engine.handle_report(NodeReport(node, 0, plan.epoch, True, viewer_counts, steered_percent=percent))
        if (result := engine.compute_plan(now_s)) is not None:
            deltas.append(decode_delta(encode_delta(compute_delta(plan, result.plan))))
    return deltas


def test_nodes_learn_further_edges_of_growing_audience_and_their_removal():
    engine = PlanningEngine(create_empty_plan(TOPOLOGY))
    report_audience(engine, 1, {0: 100}, range(5))
    builder = UpdateBuilder(compute_snapshot(engine.plan), "hash")
    node_plan, (home, standby) = create_node_plan(builder, 5), compute_home_edges(engine.plan, 1)[:, 0].tolist()

    def list_edges_after(viewer_count: int, times_s: range) -> list[int]:
        for delta in report_audience(engine, home, {0: viewer_count}, times_s):
            builder.apply_delta(delta, "hash")
            node_plan.apply_update(decompress_update(builder.create_update(5, node_plan.epoch)))
        assert node_plan.list_viewer_edges(0) == create_node_plan(builder, 6).list_viewer_edges(0)
        return node_plan.list_viewer_edges(0)

    assert list_edges_after(100, range(5, 10)) == [home]
    edges = list_edges_after(600, range(10, 13))
    assert home in edges and standby not in edges and len(edges) >= 4
    assert list_edges_after(100, range(13, 28)) == [home]


@pytest.mark.parametrize("has_headroom", [True, False])
def test_listed_edges_and_standby_admit_their_channels_without_epoch(has_headroom, monkeypatch):
    if not has_headroom:
        monkeypatch.setattr(ViewerEdges, "list_reserved_pairs", lambda _: np.empty((2, 0), np.int64))
    engine = PlanningEngine(create_empty_plan(TOPOLOGY), PlannerSettings(max_relays_per_site=1))
    report_audience(engine, 1, dict.fromkeys(range(CHANNEL_COUNT), 900), range(6))
    network, channels = Network(engine.plan), np.arange(CHANNEL_COUNT)
    node_plan = create_node_plan(UpdateBuilder(compute_snapshot(engine.plan), "hash"), 1)
    standby = int(compute_home_edges(engine.plan, 1)[1, 0])
    pairs = {(channel, edge) for channel in channels for edge in (1, standby, *node_plan.list_viewer_edges(channel))}
    assert len(pairs) > 2 * CHANNEL_COUNT
    assert network.join_channels(*np.array(sorted(pairs)).T.copy()).all() == has_headroom


def test_joins_of_listed_edges_survive_the_failure_of_any_edge():
    engine = PlanningEngine(create_empty_plan(TOPOLOGY), PlannerSettings(max_relays_per_site=1))
    report_audience(engine, 1, dict.fromkeys(range(CHANNEL_COUNT), 900), range(6))
    network, channels = Network(engine.plan), np.arange(CHANNEL_COUNT)
    node_plan = create_node_plan(UpdateBuilder(compute_snapshot(engine.plan), "hash"), 1)
    pairs = {(channel, edge) for channel in channels for edge in (1, *node_plan.list_viewer_edges(channel))}
    assert network.join_channels(*np.array(sorted(pairs)).T.copy()).all()
    assert find_unrepaired_pairs(network.overlay, np.arange(EDGE_COUNT + 1) > 0).tolist() == []


def test_home_edges_are_those_of_nodes():
    scenario = load_scenario("curlew-24")
    plan = compute_first_plan(PlanningEngine(create_empty_plan(scenario.topology)), scenario.get_demand_at(0)).plan
    builder = UpdateBuilder(compute_snapshot(plan), "hash")
    for site, nodes in enumerate(scenario.topology.group_nodes_by_site()):
        node_plan = create_node_plan(builder, nodes[0])
        expected_edges = [min(node_plan.list_viewer_edges(channel), default=NO_NODE) for channel in range(12)]
        assert compute_home_edges(plan, site)[0].tolist() == expected_edges


async def test_simulated_choice_of_edge_is_that_of_nodes():
    engine, rng = PlanningEngine(create_empty_plan(TOPOLOGY)), np.random.default_rng(1)
    report_audience(engine, 1, {0: 1000}, range(6))
    node_plan = create_node_plan(UpdateBuilder(compute_snapshot(engine.plan), "hash"), 1)
    planned_edges, standby = np.array(node_plan.list_viewer_edges(0)), int(compute_home_edges(engine.plan, 1)[1, 0])
    assert len(planned_edges) > 1

    async def probe_edge(edge: int, timeout_s: float) -> float:
        return float(shares[edge])

    async def reserve_capacity(edge: int, channel: int, timeout_s: float) -> bool:
        return bool(shares[edge])

    for _ in range(200):
        shares = rng.choice(np.arange(-30, 20), len(TOPOLOGY.nodes), replace=False).clip(0) / 100
        edge = await Router(node_plan, probe_edge, partial(float, shares[1]), reserve_capacity).select_edge(0, [])
        choices = {select_edge(0, planned_edges, standby, np.array(EDGES), shares, value / 20) for value in range(20)}
        assert (NO_NODE if edge is None else edge) in choices


def test_steering_keeps_every_viewer_in_its_site_and_within_capacity():
    scenario = add_viewer_capacities(load_scenario("curlew-300"))
    topology = scenario.topology
    plan = compute_first_plan(PlanningEngine(create_empty_plan(topology)), scenario.get_demand_at(0)).plan
    steering, start = Steering(scenario, plan), int(np.searchsorted(scenario.demand["time_s"], 0, side="right"))
    blocks = [steering.place_initial_viewers()]
    blocks += [steering.steer_rows(slice(row, row + 5), row) for row in range(start, len(scenario.demand), 5)]
    tables = np.zeros((2, len(topology.channels), len(topology.nodes)))
    for table, rows in zip(tables, (np.concatenate(blocks), scenario.demand), strict=True):
        table[rows["channel"], rows["edge"]] = rows["viewers"]
    for nodes in topology.group_nodes_by_site():
        assert np.array_equal(*tables[:, :, nodes].sum(axis=2))
    loads_mbps = [channel.bitrate_kbps / 1000 for channel in topology.channels] @ tables[0]
    assert (loads_mbps <= [(node.viewer_egress_mbps or 0) + 1e-6 for node in topology.nodes]).all()
    assert np.count_nonzero(tables[0]) < np.count_nonzero(tables[1]) / 2


def test_metro_bound_counts_edges_that_audience_requires():
    scenario = Scenario(TOPOLOGY, np.array([(0, 0, edge, 250) for edge in range(1, 11)], DEMAND_DTYPE))
    assert compute_metro_lower_bound(scenario, 10) == pytest.approx(0.5 + 2 * 0.01)
    nodes = tuple(msgspec.structs.replace(node, viewer_egress_mbps=None) for node in TOPOLOGY.nodes)
    unlimited_scenario = Scenario(msgspec.structs.replace(TOPOLOGY, nodes=nodes), scenario.demand)
    assert compute_metro_lower_bound(unlimited_scenario, 10) == pytest.approx(0.5)


def test_audiences_that_keep_growing_are_served_during_planner_outage():
    rows = [(time_s, channel, 1, round(140 * 1.04**time_s)) for time_s in range(56) for channel in range(CHANNEL_COUNT)]
    settings = SimulationSettings(56, outage_start_s=25, is_steered=True)
    report = simulate_scenario(Scenario(TOPOLOGY, np.array(rows, DEMAND_DTYPE)), settings)
    assert report.max_waiting_viewer_count == report.refusal_count == report.steering.refused_viewer_count == 0
    assert report.steering.arrival_count == CHANNEL_COUNT * (rows[-1][3] - 140)
    assert report.samples[-1].served_pair_count > CHANNEL_COUNT
    assert report.metro_lower_bound < report.lower_bound < report.bill.total


def test_viewers_above_capacity_of_site_are_counted_as_refused():
    rows = [(0, 0, 1, 10), (1, 0, 1, EDGE_COUNT * VIEWERS_PER_EDGE + 500), (2, 0, 1, 0)]
    report = simulate_scenario(Scenario(TOPOLOGY, np.array(rows, DEMAND_DTYPE)), SimulationSettings(3, is_steered=True))
    assert report.steering.refused_viewer_count >= 500
    assert report.samples[-1].served_pair_count == 0
