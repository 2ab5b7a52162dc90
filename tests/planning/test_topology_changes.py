"""Changes of the topology and of the leader: what they release, and what they must not forget."""

import pytest
from msgspec.structs import replace

from relaytree.model.plan import compute_parents
from relaytree.model.reports import NodeReport
from relaytree.planning.availability.slow_links import CONFIRMATION_TIME_S, MIN_RETENTION_S
from relaytree.planning.bill import compute_bill
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.tables.saved_state import decode_state
from tests.support.plan_validation import PlanInspector
from tests.support.planning import ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

CHANNEL_COUNT = 6
PAIRS = [(channel, edge) for channel in range(CHANNEL_COUNT) for edge in (1, 2, 3)]
SETTINGS = PlannerSettings(full_plan_interval_s=5, max_moved_fraction=1)


@pytest.fixture
def driver() -> EngineDriver:
    """Three sites of one edge. Site 1 feeds site 2, which also has an expensive trunk from the origin."""
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 2.0), create_trunk(0, 3, 0.5), create_trunk(1, 2)]
    trunks.append(create_trunk(1, 3, 2.0))
    driver = EngineDriver(
        create_topology([1, 1, 1], trunks, map(create_channel, range(CHANNEL_COUNT))), PAIRS, SETTINGS
    )
    driver.settle()
    return driver


def add_channel(driver: EngineDriver) -> EngineDriver:
    topology = driver.plan.topology
    driver.engine.set_topology(replace(topology, channels=(*topology.channels, create_channel(CHANNEL_COUNT))))
    return driver


def replace_leader(driver: EngineDriver) -> EngineDriver:
    successor = EngineDriver(driver.plan, driver.pairs, SETTINGS)
    successor.engine.request_epoch()
    return successor


def get_parents(driver: EngineDriver, edge: int) -> set[int]:
    return set(compute_parents(driver.plan, range(CHANNEL_COUNT))[:, edge].tolist())


def report_slow_sources(driver: EngineDriver, edge: int, *sources: int) -> None:
    delays_ms = dict.fromkeys(sources, 350.0)
    driver.engine.handle_report(NodeReport(edge, 1, driver.plan.epoch, slow_sources_ms=delays_ms))


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("change", ["trunk capacity", "egress", "trunk removal"])
def test_capacity_falls_only_after_the_sender_has_released_it(change: str, has_new_leader: bool) -> None:
    topology = create_topology([1], [create_trunk(0, 1, 0.5)], map(create_channel, range(CHANNEL_COUNT)))
    driver = EngineDriver(topology, [(channel, 1) for channel in range(CHANNEL_COUNT)])
    driver.set_viewers([(4, 1)], 50)
    used_kbps = driver.settle().links[ORIGIN, 1].reserved_kbps
    target = {
        "trunk capacity": replace(topology, trunks=(create_trunk(0, 1, 0.5, capacity_mbps=4),)),
        "egress": replace(topology, nodes=(replace(topology.nodes[0], egress_mbps=4), topology.nodes[1])),
        "trunk removal": replace(topology, trunks=()),
    }[change]
    driver.engine.set_topology(target)
    driver.run_for(3, is_acknowledging=False)
    driver = replace_leader(driver) if has_new_leader else driver
    driver.engine.acknowledge_epoch(driver.plan.epoch, {(ORIGIN, 1): used_kbps})
    driver.run_for(3, is_acknowledging=False)
    assert driver.plan.directives.capacity_change is not None
    assert compute_bill(driver.plan.topology, driver.plan.links).total == pytest.approx(0.5 * used_kbps / 1000)

    driver.engine.acknowledge_epoch(driver.plan.epoch)
    inspector = driver.settle()
    assert (driver.plan.topology, driver.plan.directives.capacity_change) == (target, None)
    assert inspector.refused_pairs
    assert ((4, 1) in inspector.served_pairs) == (change != "trunk removal")


def test_delay_spike_is_not_confirmed_together_with_another_link(driver: EngineDriver) -> None:
    report_slow_sources(driver, 2, 1)
    while get_parents(driver, 2) == {1}:
        assert driver.now_s < 10 + CONFIRMATION_TIME_S
        report_slow_sources(driver, 3, ORIGIN)
        driver.run_for(0.2)
        report_slow_sources(driver, 3)
    driver.settle()
    assert get_parents(driver, 3) == {ORIGIN}


@pytest.mark.parametrize("restart_planner", [add_channel, replace_leader])
def test_slow_trunk_stays_avoided_by_a_new_planner(driver: EngineDriver, restart_planner) -> None:
    report_slow_sources(driver, 2, 1)
    driver.settle(CONFIRMATION_TIME_S + 2)
    driver = restart_planner(driver)
    driver.settle(MIN_RETENTION_S - 5)
    assert get_parents(driver, 2) == {ORIGIN}
    driver.settle(20)
    assert get_parents(driver, 2) == {1}


def test_lagging_link_without_an_alternative_adds_no_delay() -> None:
    driver = EngineDriver(create_topology([1], [create_trunk(0, 1)]), [(0, 1)])
    link = driver.settle().links[ORIGIN, 1]
    for _ in range(10):
        driver.engine.handle_report(NodeReport(1, 1, driver.plan.epoch, lagging_sources=(ORIGIN,)))
        inspector = driver.settle(1)
    assert (inspector.served_pairs, inspector.links[ORIGIN, 1].hop_delay_ms) == ({(0, 1)}, link.hop_delay_ms)


@pytest.mark.parametrize("is_widespread", [False, True])
def test_lagging_trunk_is_avoided_at_once_unless_the_shortage_is_widespread(
    driver: EngineDriver, is_widespread: bool
) -> None:
    driver.engine.handle_report(NodeReport(2, 1, driver.plan.epoch, lagging_sources=(1,)))
    for node in (ORIGIN, 3):
        driver.engine.handle_report(NodeReport(node, 1, driver.plan.epoch, is_overloaded=is_widespread))
    driver.run_for(0.5)
    assert get_parents(driver, 2) == ({1} if is_widespread else {ORIGIN})


def test_short_stalls_move_nothing_and_show_that_a_shortage_is_widespread(driver: EngineDriver) -> None:
    for node in (ORIGIN, 3):
        driver.engine.handle_report(NodeReport(node, 1, driver.plan.epoch, short_sources=(node,)))
    driver.run_for(1)
    driver.engine.handle_report(NodeReport(2, 1, driver.plan.epoch, lagging_sources=(1,)))
    driver.run_for(1)
    assert [get_parents(driver, node) for node in (1, 2, 3)] == [{ORIGIN}, {1}, {ORIGIN}]

    for node in (ORIGIN, 3):
        driver.engine.handle_report(NodeReport(node, 1, driver.plan.epoch))
    driver.run_for(CONFIRMATION_TIME_S)
    assert get_parents(driver, 2) == {ORIGIN}


@pytest.mark.parametrize(("duration_s", "expected_count"), [(2.2, 0), (3.5, 1)])
def test_only_a_lasting_overload_drains_a_node(driver: EngineDriver, duration_s: float, expected_count: int) -> None:
    driver.engine.handle_report(NodeReport(1, 1, driver.plan.epoch, is_overloaded=True))
    driver.run_for(duration_s)
    driver.engine.handle_report(NodeReport(1, 1, driver.plan.epoch))
    driver.run_for(5)
    assert len(decode_state(driver.plan.planner_state).slow_resources) == expected_count


def test_tree_is_not_reversed_onto_the_other_direction_of_a_lagging_trunk() -> None:
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 0.6), create_trunk(1, 2), create_trunk(2, 1)]
    topology = create_topology([1, 1], trunks, map(create_channel, range(CHANNEL_COUNT)))
    driver = EngineDriver(topology, [pair for pair in PAIRS if pair[1] < 3], SETTINGS)
    driver.settle()
    assert get_parents(driver, 2) == {1}
    driver.engine.handle_report(NodeReport(2, 1, driver.plan.epoch, lagging_sources=(1,)))
    driver.settle(10)
    assert get_parents(driver, 1) == get_parents(driver, 2) == {ORIGIN}


def test_trunk_that_is_slow_again_is_avoided_twice_as_long(driver: EngineDriver) -> None:
    for retention_s in (MIN_RETENTION_S, 2 * MIN_RETENTION_S):
        report_slow_sources(driver, 2, 1)
        driver.settle(retention_s)
        assert get_parents(driver, 2) == {ORIGIN}
        driver.settle(20)
        assert get_parents(driver, 2) == {1}


@pytest.mark.parametrize("restart_planner", [add_channel, replace_leader])
def test_trees_of_a_lost_origin_are_retained_by_a_new_planner(driver: EngineDriver, restart_planner) -> None:
    old_paths = driver.settle().paths
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    driver.run_for(1)
    driver.set_viewers(PAIRS, 0)
    driver.run_for(5)
    driver = restart_planner(driver)
    driver.run_for(40)
    inspector = PlanInspector(driver.plan, PAIRS)
    assert inspector.paths == old_paths and all(map(inspector.can_admit, inspector.link_channels))
    driver.run_for(30)
    assert ORIGIN not in driver.plan.links["source"][driver.plan.links["limit_kbps"] > 0]
