"""A drain moves traffic wherever a path has capacity within the bound, and nothing returns to a target without any."""

import pytest
from msgspec.structs import replace

from relaytree.model.directives import Directives
from relaytree.model.reports import NodeReport
from relaytree.model.route_senders import find_route_senders
from relaytree.model.topology import Node, Topology
from relaytree.runtime.config import assign_node_addresses
from tests.support.plan_validation import PlanInspector
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


def create_ring(site_count: int, edge_count: int = 1, delay_bound_ms: float = 400.0) -> Topology:
    trunks = [create_trunk(0, 1, 0.5)]
    for site in range(1, site_count + 1):
        next_site = site % site_count + 1
        trunks += [create_trunk(site, next_site, delay_ms=10), create_trunk(next_site, site, delay_ms=10)]
    return create_topology([edge_count] * site_count, trunks, [create_channel(delay_bound_ms=delay_bound_ms)])


def create_diamond(edge_count: int = 1, channel_count: int = 1, second_path_mbps: float = 1000.0) -> Topology:
    """Site 3 is reached through site 1, or at a higher price through site 2."""
    trunks = [create_trunk(0, 1, 0.3), create_trunk(0, 2, 0.6), create_trunk(1, 3)]
    trunks.append(create_trunk(2, 3, 0.2, capacity_mbps=second_path_mbps))
    return create_topology([edge_count] * 3, trunks, map(create_channel, range(channel_count)))


def set_drains(driver: EngineDriver, nodes=(), trunks=(), duration_s: float = 10.0) -> PlanInspector:
    driver.engine.set_directives(Directives(frozenset(nodes), frozenset(trunks)))
    return driver.settle(duration_s)


def list_senders(inspector: PlanInspector) -> set[int]:
    return {source for source, _ in inspector.link_channels}


def list_used_trunks(inspector: PlanInspector) -> set[tuple[int, int]]:
    """Include the routes of edges without viewers."""
    nodes = inspector.topology.nodes
    branches = [each for parents in inspector.primary_parents.tolist() for each in enumerate(parents)]
    return {(nodes[parent].site, nodes[node].site) for node, parent in branches if parent < len(nodes)}


@pytest.mark.parametrize("site_count", [3, 8, 14, 20])
@pytest.mark.parametrize("edge_count", [1, 2])
def test_drained_trunk_of_a_ring_is_replaced_by_the_other_direction(site_count: int, edge_count: int) -> None:
    driver = EngineDriver(create_ring(site_count, edge_count), [(0, 1 + edge_count)])
    driver.settle()
    inspector = set_drains(driver, trunks=[(1, 2), (2, 1)], duration_s=0)
    assert not list_used_trunks(inspector) & {(1, 2), (2, 1)} and not inspector.refused_pairs


def test_drained_trunk_stays_in_use_if_the_detour_exceeds_the_delay_bound() -> None:
    driver = EngineDriver(create_ring(12, delay_bound_ms=150), [(0, 2)])
    driver.settle()
    assert set_drains(driver, trunks=[(1, 2), (2, 1)]).paths[0, 2] == [2, 1, 0]


def test_drain_takes_the_expensive_path_if_the_cheap_one_is_full() -> None:
    trunks = [create_trunk(0, 1), create_trunk(0, 2), create_trunk(0, 3), create_trunk(3, 1, 5.0)]
    trunks.append(create_trunk(2, 1, capacity_mbps=2))
    topology = create_topology([1, 1, 1], trunks, map(create_channel, range(4)))
    driver = EngineDriver(topology, [(channel, 1) for channel in range(4)])
    driver.settle()
    inspector = set_drains(driver, trunks=[(0, 1)])
    assert (0, 1) not in list_used_trunks(inspector) and not inspector.refused_pairs


def test_site_drain_moves_transit_although_its_edges_share_one_trunk_branch() -> None:
    topology = create_diamond(edge_count=4)
    topology = replace(topology, trunks=(create_trunk(0, 1, 0.3, capacity_mbps=2), *topology.trunks[1:]))
    driver = EngineDriver(topology, [(0, edge) for edge in (1, 2, 3, 4, 9)])
    assert (1, 3) in list_used_trunks(driver.settle())
    inspector = set_drains(driver, nodes=[1, 2, 3, 4])
    assert (1, 3) not in list_used_trunks(inspector) and not inspector.refused_pairs


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize(
    ("first", "both"),
    [
        ({"nodes": [1]}, {"nodes": [1, 2]}),
        ({"trunks": [(1, 3)]}, {"trunks": [(1, 3), (2, 3)]}),
        ({"nodes": [1]}, {"nodes": [1], "trunks": [(0, 2), (2, 3)]}),
    ],
)
def test_second_drain_moves_nothing_back_to_the_first_target(first, both, has_new_leader: bool) -> None:
    driver = EngineDriver(create_diamond(), [(0, 3)])
    driver.settle()
    assert set_drains(driver, **first).paths[0, 3] == [3, 2, 0]
    if has_new_leader:
        driver = EngineDriver(driver.plan, driver.pairs)
    assert set_drains(driver, **both, duration_s=70).paths[0, 3] == [3, 2, 0]


def test_evacuated_site_takes_no_new_viewer_until_undrain() -> None:
    driver = EngineDriver(create_diamond(channel_count=2, second_path_mbps=2), [(0, 3)])
    driver.settle()
    set_drains(driver, nodes=[1])
    driver.set_viewers([(1, 3)], 1, is_blocked=True)
    inspector = driver.settle(40)
    assert 1 not in list_senders(inspector) and inspector.served_pairs == {(0, 3)}
    assert not set_drains(driver).refused_pairs


@pytest.mark.parametrize("fault", ["lost", "stopping"])
def test_fault_of_the_alternative_puts_an_evacuated_site_back_into_use(fault: str) -> None:
    driver = EngineDriver(create_diamond(), [(0, 3)])
    driver.settle()
    set_drains(driver, nodes=[1])
    if fault == "lost":
        driver.engine.set_lost(frozenset([2]), frozenset())
    else:
        driver.engine.handle_report(NodeReport(2, 0, driver.plan.epoch, is_draining=True))
    assert driver.settle(0).paths[0, 3] == [3, 1, 0]


@pytest.mark.parametrize("direct_price", [0.55, 5.0])
def test_drained_site_with_an_origin_carries_no_transit(direct_price: float) -> None:
    trunks = [create_trunk(0, 1, 0.55), create_trunk(0, 2, direct_price), create_trunk(1, 2, 0.05)]
    topology = create_topology([2, 1], trunks, [create_channel(0), replace(create_channel(1), origin=4)])
    topology = replace(topology, nodes=(*topology.nodes, Node("regional-origin", 1, "origin", 1000.0)))
    driver = EngineDriver(topology, [(0, 1), (0, 3), (1, 1), (1, 3)])
    driver.settle()
    inspector = set_drains(driver, nodes=[1, 2], duration_s=70)
    assert list_senders(inspector) == {0, 4} and not inspector.refused_pairs


@pytest.mark.parametrize(("capacity_mbps", "has_transfers"), [(7.0, True), (9.0, False)])
def test_stopping_relay_is_relieved_in_time_on_full_trunks(capacity_mbps: float, has_transfers: bool) -> None:
    trunks = [create_trunk(site, site + 1, capacity_mbps=capacity_mbps) for site in range(2)]
    pairs = [(channel, edge) for channel in range(6) for edge in range(1, 7)]
    driver = EngineDriver(create_topology([3, 3], trunks, map(create_channel, range(6))), pairs)
    relay = min(list_senders(driver.settle()) - {0})
    driver.engine.handle_report(NodeReport(relay, 0, driver.plan.epoch, is_draining=True))
    transfers = {result.plan.directives.transferred_channels for result in driver.run_for(6)}
    inspector = driver.settle(0)
    assert relay not in list_senders(inspector) and not inspector.refused_pairs
    assert max(map(len, transfers)) == has_transfers


@pytest.mark.parametrize(("delay_ms", "expected_relay"), [(200.0, 2), (500.0, 1)])
def test_trunk_that_is_slower_than_declared_is_an_alternative_within_the_bound(delay_ms, expected_relay) -> None:
    trunks = [create_trunk(0, 1), create_trunk(0, 2), create_trunk(1, 3), create_trunk(2, 3, 0.5)]
    driver = EngineDriver(create_topology([1, 1, 1], trunks), [(0, 1), (0, 2), (0, 3)])
    driver.settle()
    driver.engine.handle_report(NodeReport(3, 0, driver.plan.epoch, slow_sources_ms={2: delay_ms}))
    assert driver.settle(5).paths[0, 3] == [3, 1, 0]
    driver.engine.set_directives(Directives(drained_trunks=frozenset({(1, 3)})))
    assert driver.settle(5).paths[0, 3] == [3, expected_relay, 0]


def test_unchanged_credentials_do_not_restart_the_moves_of_a_drain() -> None:
    driver = EngineDriver(create_diamond(), [(0, 3)])
    set_drains(driver, nodes=[1])
    driver.engine.add_credentials(())
    assert driver.engine.get_deadline_s() > driver.now_s
    assert driver.engine.get_drain_progress().settled_epoch == driver.plan.epoch


def test_stopping_relay_with_many_channels_on_full_trunks_is_relieved_in_time() -> None:
    trunks = [create_trunk(0, 1, capacity_mbps=25), create_trunk(1, 2)]
    topology = create_topology([2, 1], trunks, map(create_channel, range(24)))
    driver = EngineDriver(topology, [(channel, 3) for channel in range(24)])
    (relay,) = list_senders(driver.settle()) - {0}
    driver.engine.handle_report(NodeReport(relay, 0, driver.plan.epoch, is_draining=True))
    driver.run_for(10)
    assert relay not in list_senders(PlanInspector(driver.plan, driver.pairs))


def start_full_chain(channel_count: int) -> tuple[EngineDriver, int]:
    """Return the driver, and the relay behind a trunk that cannot hold one more channel."""
    trunks = [create_trunk(0, 1, capacity_mbps=channel_count + 0.9), create_trunk(1, 2)]
    topology = create_topology([2, 1], trunks, map(create_channel, range(channel_count)))
    driver = EngineDriver(topology, [(channel, 3) for channel in range(channel_count)])
    return driver, min(list_senders(driver.settle()) - {0})


def test_transfer_gets_the_spare_of_its_trunk_and_the_next_one_waits_for_its_acknowledgement() -> None:
    driver, relay = start_full_chain(8)
    driver.engine.handle_report(NodeReport(relay, 0, driver.plan.epoch, is_draining=True))
    driver.engine.report_routes(driver.plan.epoch, [(channel, 3, relay) for channel in range(8)])
    driver.run_for(0.01)
    transferred_channels, links = driver.plan.directives.transferred_channels, driver.plan.links
    new_link = links[(links["source"] == 0) & (links["target"] == 3 - relay)][0]
    assert len(transferred_channels) == 1 and new_link["limit_kbps"] > new_link["join_limit_kbps"] + 500
    driver.run_for(1)
    assert driver.plan.directives.transferred_channels == transferred_channels
    driver.engine.handle_report(NodeReport(3, 0, driver.plan.epoch))
    driver.run_for(0.1)
    assert driver.plan.directives.transferred_channels not in (transferred_channels, ())


def test_relay_that_is_removed_together_with_capacity_hands_over() -> None:
    driver, relay = start_full_chain(8)
    topology = driver.plan.topology
    nodes = tuple(replace(node, is_removed=index == relay) for index, node in enumerate(topology.nodes))
    trunks = create_trunk(0, 1, capacity_mbps=8.5), topology.trunks[1]
    driver.engine.set_topology(replace(topology, nodes=nodes, trunks=trunks))
    assert any(result.plan.directives.transferred_channels for result in driver.run_for(10))
    assert driver.plan.topology == replace(topology, nodes=nodes, trunks=trunks) and not driver.settle().refused_pairs


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_removed_relay_on_a_full_trunk_hands_over_before_it_leaves_the_topology(has_new_leader: bool) -> None:
    driver, relay = start_full_chain(8)
    topology = driver.plan.topology
    nodes = tuple(replace(node, is_removed=index == relay) for index, node in enumerate(topology.nodes))
    driver.engine.set_topology(replace(topology, nodes=nodes))
    driver.run_for(0.01)
    assert driver.plan.topology.nodes[relay].is_retiring and driver.plan.directives.transferred_channels
    if has_new_leader:
        driver = EngineDriver(driver.plan, driver.pairs)
    assert not any(len(result.plan.refusals) for result in driver.run_for(10))
    assert driver.plan.topology.nodes == nodes and relay not in list_senders(driver.settle())


def test_move_off_a_stopping_relay_takes_the_standbys_spare_although_its_release_is_slow() -> None:
    topology = create_topology(
        [3, 1], [create_trunk(0, 1, capacity_mbps=9.6), create_trunk(1, 2)], map(create_channel, range(8))
    )
    driver = EngineDriver(topology, [(channel, 4) for channel in range(8)])
    relay = min(list_senders(driver.settle()) - {0})

    def get_relay_limit_kbps() -> int:
        links = driver.plan.links
        return links["limit_kbps"][(links["source"] == 0) & (links["target"] == relay)][0]

    old_limit_kbps = get_relay_limit_kbps()
    driver.engine.handle_report(NodeReport(relay, 0, driver.plan.epoch, is_draining=True))
    assert driver.run_for(0.4, is_acknowledging=False)[0].statistics.moved_branch_count
    assert get_relay_limit_kbps() > old_limit_kbps - 500  # Otherwise the standby would get that rate back.


def test_removed_relay_whose_address_is_reused_hands_over() -> None:
    driver, relay = start_full_chain(8)
    topology = assign_node_addresses(driver.plan.topology)
    driver.engine.set_topology(topology)
    driver.settle()
    nodes = [replace(node, is_removed=index == relay) for index, node in enumerate(topology.nodes)]
    driver.engine.set_topology(replace(topology, nodes=(*nodes, replace(topology.nodes[relay], name="successor"))))
    assert any(result.plan.directives.transferred_channels for result in driver.run_for(10))
    last_plan = [result.plan for result in driver.results if result.plan.topology.nodes[relay].is_retiring][-1]
    assert not find_route_senders(last_plan)[:, [relay, len(nodes)]].any()  # The successor cannot run yet.
    assert driver.plan.topology.nodes[relay].is_removed


def test_drain_of_a_retiring_node_ends_with_its_removal() -> None:
    """XC3: the node is no longer in the topology, so `undrain` could not name it."""
    driver, relay = start_full_chain(8)
    topology = driver.plan.topology
    nodes = tuple(replace(node, is_removed=index == relay) for index, node in enumerate(topology.nodes))
    driver.engine.set_topology(replace(topology, nodes=nodes))
    driver.run_for(0.01)
    assert driver.plan.topology.nodes[relay].is_retiring
    driver.engine.set_directives(Directives(drained_nodes=frozenset({relay})))
    driver.run_for(10)
    assert driver.plan.topology.nodes[relay].is_removed and not driver.plan.directives.drained_nodes
