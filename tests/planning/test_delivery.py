"""The nodes that an epoch of a large network names as urgent, or as awaited."""

from relaytree.model.control_messages import MAX_BROADCAST_NODE_COUNT
from relaytree.model.reports import NodeReport
from relaytree.planning.delivery import list_confirming_nodes
from tests.support.plan_validation import validate_plan
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

EDGE = 77


def start_driver() -> EngineDriver:
    topology = create_topology([MAX_BROADCAST_NODE_COUNT], [create_trunk(0, 1)], map(create_channel, range(2)))
    driver = EngineDriver(topology, [(0, edge) for edge in range(1, len(topology.nodes))])
    driver.settle()
    return driver


def test_only_the_path_of_a_blocked_pair_is_urgent():
    driver = start_driver()
    driver.set_viewers([(1, edge) for edge in range(60, 80)], 1)
    driver.engine.handle_report(NodeReport(EDGE, 1, driver.plan.epoch, blocked_channels=[1]))
    result = driver.run_for(0.1)[0]
    path = validate_plan(result.plan, [(1, EDGE)]).paths[1, EDGE]
    assert set(result.urgent_nodes) == set(path) < set(result.rerouted_nodes)
    assert result.confirming_nodes == ()


def test_every_change_of_a_loss_is_urgent():
    driver = start_driver()
    driver.engine.set_lost(frozenset({EDGE}), frozenset())
    assert driver.run_for(0.1)[0].urgent_nodes is None


def test_waiting_raise_awaits_only_the_unreleased_links_of_full_resources():
    network = start_driver().engine._planner.network
    links, ledger = network.links, network.state.ledger[: network.link_count]
    ledger["reserved_kbps"] += 1
    assert list_confirming_nodes(network, is_raise_waiting=True, is_move_awaited=False) == ()
    source = int(links["source"][ledger["limit_kbps"] > 0].max())
    is_outgoing = links["source"] == source
    network.state.nodes["egress_kbps"][source] = ledger["reserved_kbps"][is_outgoing].sum()
    closing_targets = links["target"][is_outgoing & (ledger["limit_kbps"] == 0)].tolist()
    assert set(list_confirming_nodes(network, True, False)) == {source, *closing_targets}
    assert list_confirming_nodes(network, is_raise_waiting=False, is_move_awaited=False) == ()
