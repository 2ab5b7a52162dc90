"""Admitted pairs precede waiting ones, unservable demand takes nothing, and preemption ends the fewest viewers."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin.live_demand import remove_unplanned_requests
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.node_plan import NO_NODE
from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Node, Site, Topology
from relaytree.planning.engine import PlanningEngine
from tests.support.admission_sequences import AdmissionSequence
from tests.support.planning import LARGE_MBPS, EngineDriver, create_channel, create_topology, create_trunk

ORIGIN, BACKUP, NEAR, FAR = range(4)  # Each node has the site of the same index.
ONE_CHANNEL_MBPS, TWO_CHANNELS_MBPS = 1.5, 2.5
STREAMS, WAITING_PAIRS = {(0, FAR), (1, FAR)}, {(2, FAR), (3, FAR)}
FAR_TRUNKS = {(ORIGIN, NEAR): LARGE_MBPS, (BACKUP, NEAR): LARGE_MBPS, (NEAR, FAR): TWO_CHANNELS_MBPS}


def create_driver(capacities_mbps, *changes, prices=None):
    """Return a cluster with one channel for each of `changes`, which are its fields. Both origins publish all."""
    sites = tuple(Site(f"site-{index}", 0.5, 0.01) for index in range(4))
    nodes = tuple(Node(f"node-{index}", index, "edge" if index >= NEAR else "origin", LARGE_MBPS) for index in range(4))
    trunks = tuple(
        create_trunk(*ends, (prices or {}).get(ends, 0.5), capacity_mbps=mbps) for ends, mbps in capacities_mbps.items()
    )
    channels = tuple(replace(create_channel(index), **fields) for index, fields in enumerate(changes))
    driver = EngineDriver(Topology(sites, nodes, trunks, channels))
    for origin in (ORIGIN, BACKUP):
        report_publishers(driver, origin, range(len(channels)))
    driver.settle()
    return driver


def report_publishers(driver, origin, channels, **fields):
    driver.engine.handle_report(NodeReport(origin, 1, driver.plan.epoch, published_channels=list(channels), **fields))


def request_pairs(driver, pairs, viewer_count=1):
    driver.set_viewers(pairs, viewer_count, is_blocked=True)
    return driver.settle().served_pairs


def create_full_trunk(**fields):
    driver = create_driver(FAR_TRUNKS, *[fields] * 4)
    request_pairs(driver, STREAMS)
    assert request_pairs(driver, WAITING_PAIRS, 100) == STREAMS
    return driver


def list_refused_pairs(results):
    return {(channel, edge) for result in results for edge, channel, *_ in result.plan.refusals.tolist()}


@pytest.mark.parametrize("cause", ["crash", "stall", "drain"])
def test_change_of_origin_keeps_the_admitted_pairs(cause):
    driver = create_full_trunk(backup_origin=BACKUP)
    if cause == "crash":
        driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    elif cause == "stall":
        report_publishers(driver, ORIGIN, [], stalled_channels=(0, 1, 2, 3))
    else:
        driver.engine.set_directives(Directives(drained_nodes=frozenset([ORIGIN])))
    assert list_refused_pairs(driver.run_for(2)) == WAITING_PAIRS
    assert {driver.plan.get_active_origin(channel) for channel, _ in STREAMS} == {BACKUP}


@pytest.mark.parametrize(("duration_s", "expected"), [(1, STREAMS), (5, WAITING_PAIRS)])
def test_heal_serves_the_interrupted_pairs_while_their_streams_are_open(duration_s, expected):
    driver = create_full_trunk()
    driver.engine.set_lost(frozenset(), frozenset({(NEAR, FAR)}))
    driver.run_for(duration_s)
    reasons = {driver.get_refusal_reasons()[pair] for pair in WAITING_PAIRS}
    assert reasons == {"capacity" if expected == STREAMS else "unreachable"}  # The former keeps them off a healed link.
    driver.engine.set_lost(frozenset(), frozenset())
    assert driver.settle().served_pairs == expected


@pytest.mark.parametrize("loss", [(frozenset(), frozenset({(NEAR, FAR)})), (frozenset([FAR]), frozenset())])
@pytest.mark.parametrize("is_healed", [False, True])
def test_capacity_before_a_fault_is_held_until_the_streams_end(loss, is_healed):
    driver = create_driver({(ORIGIN, NEAR): TWO_CHANNELS_MBPS, (NEAR, FAR): LARGE_MBPS}, {}, {}, {})
    request_pairs(driver, STREAMS)
    request_pairs(driver, [(2, NEAR)], 100)
    driver.engine.set_lost(*loss)
    driver.run_for(1)
    assert driver.get_refusal_reasons()[2, NEAR] == "capacity"
    if is_healed:
        driver.engine.set_lost(frozenset(), frozenset())
    assert driver.settle(1.2).served_pairs == (STREAMS if is_healed else {(2, NEAR)})


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_request_that_meets_a_new_planner_displaces_no_stream(has_new_leader):
    driver = create_driver(FAR_TRUNKS, {}, {}, {})
    request_pairs(driver, STREAMS)
    if has_new_leader:
        driver.engine = PlanningEngine(driver.plan)
        driver.set_viewers(STREAMS, 1)
    driver.set_viewers([(2, FAR)], 100)
    driver.engine.report_routes(driver.plan.epoch, [(2, FAR, NO_NODE)])
    topology = driver.plan.topology
    driver.engine.set_topology(replace(topology, channels=(*topology.channels, create_channel(3))))
    assert list_refused_pairs(driver.run_for(3)) == {(2, FAR)}


@pytest.mark.parametrize("reason", ["no_publisher", "unreachable"])
def test_channel_preempts_only_once_it_can_be_served(reason):
    driver = create_driver(FAR_TRUNKS, {}, {}, {"priority": 1, "origin": BACKUP})
    request_pairs(driver, STREAMS)
    driver.set_viewers([(0, FAR)], 2)
    report_publishers(driver, BACKUP, [] if reason == "no_publisher" else [2])
    driver.engine.set_lost(frozenset([BACKUP] if reason == "unreachable" else []), frozenset())
    driver.settle()
    assert request_pairs(driver, [(2, FAR)]) == STREAMS
    assert driver.get_refusal_reasons() == {(2, FAR): reason}
    driver.engine.set_lost(frozenset(), frozenset())
    report_publishers(driver, BACKUP, [2])
    assert driver.settle(0.2).served_pairs == {(0, FAR), (2, FAR)}


def test_audience_without_a_publisher_yields_to_a_live_channel():
    driver = create_driver(FAR_TRUNKS, {}, {}, {"priority": 1}, {})
    report_publishers(driver, ORIGIN, [0, 1])
    assert request_pairs(driver, WAITING_PAIRS, 100) == WAITING_PAIRS
    driver.set_viewers(STREAMS, 1, is_blocked=True)
    assert driver.settle(0.2).served_pairs == STREAMS
    assert driver.get_refusal_reasons() == dict.fromkeys(WAITING_PAIRS, "no_publisher")


def test_open_streams_keep_their_capacity_without_a_publisher():
    driver = create_full_trunk()
    report_publishers(driver, ORIGIN, [2, 3])
    assert list_refused_pairs(driver.run_for(40)) == WAITING_PAIRS


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_off_air_pairs_yield_once_their_edge_reports_no_open_stream(has_new_leader):
    driver = create_full_trunk()
    if has_new_leader:
        driver.engine = PlanningEngine(driver.plan)
        driver.set_viewers(driver.pairs, 1)
    report_publishers(driver, ORIGIN, [2, 3])
    driver.engine.handle_report(NodeReport(FAR, 1, driver.plan.epoch, streamless_channels=(0,)))
    assert {channel for channel, _ in driver.settle().served_pairs} in ({1, 2}, {1, 3})


def test_idle_edge_of_an_event_takes_no_held_capacity():
    driver = create_driver({(ORIGIN, NEAR): TWO_CHANNELS_MBPS, (NEAR, FAR): LARGE_MBPS}, {}, {}, {})
    request_pairs(driver, STREAMS)
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 2, (NEAR,), 1000, 0.0, 1e6),)))
    driver.settle()
    driver.engine.set_lost(frozenset(), frozenset({(NEAR, FAR)}))
    driver.run_for(1)
    driver.engine.set_lost(frozenset(), frozenset())
    assert driver.settle().served_pairs == STREAMS


def test_estimate_omits_the_requests_that_no_epoch_has_answered():
    plan = create_full_trunk().plan
    demand = DemandRows(np.array([0, 2, 0]), np.array([FAR, FAR, NEAR]), np.array([1, 2, 3]))
    reports = {edge: NodeReport(edge, 1, 1, blocked_channels=[channel]) for channel, edge in [(2, FAR), (0, NEAR)]}
    assert remove_unplanned_requests(demand, plan, reports).viewer_counts.tolist() == [1, 2]


def test_trees_of_a_lost_origin_yield_after_their_streams_have_ended():
    driver = create_driver(FAR_TRUNKS, {}, {}, {"origin": BACKUP})
    request_pairs(driver, STREAMS)
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    driver.set_viewers([(2, FAR)], 1, is_blocked=True)
    driver.run_for(1.5)
    assert driver.get_refusal_reasons()[2, FAR] == "capacity"
    driver.run_for(1)
    assert (2, FAR) not in driver.get_refusal_reasons()


def test_idle_edge_of_an_event_preempts_nothing():
    trunks = dict.fromkeys([(ORIGIN, NEAR), (ORIGIN, FAR)], ONE_CHANNEL_MBPS)
    driver = create_driver(trunks, {}, {}, {"priority": 1})
    request_pairs(driver, [(0, NEAR), (1, FAR)])
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 2, (NEAR, FAR), 1000, 0.0, 1e6),)))
    driver.settle()
    assert request_pairs(driver, [(2, NEAR)]) == {(2, NEAR), (1, FAR)}


def create_full_backup_trunk(priority):
    trunks = {(ORIGIN, NEAR): LARGE_MBPS, (BACKUP, NEAR): ONE_CHANNEL_MBPS}
    driver = create_driver(trunks, {"backup_origin": BACKUP, "priority": priority}, {"origin": BACKUP})
    assert len(request_pairs(driver, [(0, NEAR), (1, NEAR)])) == 2
    return driver


def test_failover_after_a_cut_preempts_a_lower_priority():
    driver = create_full_backup_trunk(priority=1)
    driver.engine.set_lost(frozenset(), frozenset({(ORIGIN, NEAR)}))
    assert driver.settle(0).served_pairs == {(0, NEAR)}


@pytest.mark.parametrize("stalled_channels", [(), (0,)])
def test_silent_channel_fails_over_only_once_its_successor_has_capacity(stalled_channels):
    driver = create_full_backup_trunk(priority=0)
    report_publishers(driver, ORIGIN, [], stalled_channels=stalled_channels)
    assert not list_refused_pairs(driver.run_for(5))
    assert driver.plan.origin_assignments == {0: OriginAssignment(ORIGIN, is_blocked=True)}
    driver.set_viewers([(1, NEAR)], 0)
    assert driver.settle().paths[0, NEAR] == [NEAR, BACKUP]


@pytest.mark.parametrize(("duration_s", "expected_origin"), [(0.4, ORIGIN), (0.6, BACKUP)])
@pytest.mark.parametrize("is_drained", [False, True])
def test_only_a_lasting_stall_fails_over_for_a_minority(duration_s, expected_origin, is_drained):
    trunks = dict.fromkeys([(ORIGIN, NEAR), (ORIGIN, FAR), (BACKUP, NEAR)], LARGE_MBPS) | {(BACKUP, FAR): 0.5}
    driver = create_driver(trunks, {"backup_origin": BACKUP})
    request_pairs(driver, [(0, NEAR)], 10)
    request_pairs(driver, [(0, FAR)], 100)
    driver.engine.set_directives(Directives(drained_nodes=frozenset([ORIGIN] * is_drained)))
    driver.settle()
    report_publishers(driver, ORIGIN, [], stalled_channels=(0,))
    driver.run_for(duration_s)
    report_publishers(driver, ORIGIN, [0])
    driver.run_for(0.1)
    assignment = driver.plan.origin_assignments[0]
    assert (assignment.node, assignment.is_blocked) == (expected_origin, is_drained and expected_origin == ORIGIN)


def test_failover_for_the_majority_follows_when_the_backup_has_a_keyframe():
    trunks = dict.fromkeys([(ORIGIN, NEAR), (ORIGIN, FAR), (BACKUP, FAR)], LARGE_MBPS)
    driver = create_driver(trunks, {"backup_origin": BACKUP})
    request_pairs(driver, [(0, NEAR)])
    request_pairs(driver, [(0, FAR)], 1000)
    report_publishers(driver, BACKUP, [0], keyframeless_channels=(0,))
    driver.engine.set_lost(frozenset(), frozenset({(ORIGIN, FAR)}))
    assert driver.settle().served_pairs == {(0, NEAR)}
    report_publishers(driver, BACKUP, [0])
    assert driver.settle(0).served_pairs == {(0, FAR)}


@pytest.mark.parametrize("direct_price", [0.1, 5])
def test_preemption_takes_the_path_with_the_fewest_viewers(direct_price):
    trunks = {(ORIGIN, FAR): ONE_CHANNEL_MBPS, (ORIGIN, NEAR): ONE_CHANNEL_MBPS, (NEAR, FAR): LARGE_MBPS}
    driver = create_driver(trunks, {}, {}, {"priority": 1}, prices={(ORIGIN, FAR): direct_price})
    request_pairs(driver, [(0, NEAR)])
    request_pairs(driver, [(1, FAR)], 50_000)
    assert request_pairs(driver, [(2, FAR)]) == {(1, FAR), (2, FAR)}


@pytest.mark.parametrize(
    "viewer_counts",
    [{(0, FAR): 1, (0, NEAR): 5000, (1, FAR): 4000}, {(0, FAR): 70_000, (1, FAR): 1_000_000}],
    ids=["audience elsewhere", "large audiences"],
)
def test_preemption_counts_the_viewers_that_it_would_end(viewer_counts):
    driver = create_driver(FAR_TRUNKS, {}, {"bitrate_kbps": 1050}, {"priority": 1})
    for pair, viewer_count in viewer_counts.items():
        request_pairs(driver, [pair], viewer_count)
    driver.engine.set_topology(replace(driver.plan.topology))
    request_pairs(driver, [(2, FAR)])
    assert driver.get_refusal_reasons() == {(0, FAR): "capacity"}


@pytest.mark.parametrize("cause", ["crash", "drain", "heal"])
def test_change_of_origin_or_heal_keeps_routes_that_fit_only_one_way(cause):
    """Channel 0 has the dearer path, which it would exchange for the cheaper one that only channel 1 can use."""
    sites = tuple(Site(f"site-{index}", 0.5, 0.01) for index in range(5))
    nodes = tuple(Node(f"node-{index}", index, "edge" if index >= NEAR else "origin", LARGE_MBPS) for index in range(5))
    trunks = (
        *(create_trunk(*ends) for ends in [(ORIGIN, NEAR), (BACKUP, NEAR), (FAR, 4)]),
        create_trunk(NEAR, FAR, 0.1, capacity_mbps=ONE_CHANNEL_MBPS),
        create_trunk(NEAR, 4, 5, capacity_mbps=ONE_CHANNEL_MBPS),
    )
    channels = tuple(replace(create_channel(index), backup_origin=BACKUP) for index in range(2))
    driver = EngineDriver(Topology(sites, nodes, trunks, channels))
    for origin in (ORIGIN, BACKUP):
        report_publishers(driver, origin, [0, 1])
    request_pairs(driver, [(1, FAR)])
    assert len(request_pairs(driver, [(0, 4)], 100)) == 2
    if cause == "crash":
        driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    elif cause == "drain":
        driver.engine.set_directives(Directives(drained_nodes=frozenset([ORIGIN])))
    else:
        driver.engine.set_lost(frozenset([NEAR]), frozenset())
        driver.run_for(1)
        driver.engine.set_lost(frozenset(), frozenset())
    results = driver.run_for(0, is_acknowledging=False)
    assert not (list_refused_pairs(results) or len(driver.engine.withheld_refusals))
    assert not any(assignment.is_blocked for assignment in driver.plan.origin_assignments.values())


def test_failover_leaves_a_full_trunk_that_the_new_origin_does_not_need():
    driver = create_driver(FAR_TRUNKS | {(BACKUP, FAR): LARGE_MBPS}, *[{"backup_origin": BACKUP}] * 2)
    request_pairs(driver, STREAMS)
    driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    assert driver.settle(0).paths == {pair: [FAR, BACKUP] for pair in STREAMS}


def test_apply_during_a_cut_gives_an_idle_event_nothing():
    driver = create_full_trunk()
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 2, (NEAR, FAR), 1000, 0.0, 1e6),)))
    driver.set_viewers(WAITING_PAIRS, 0)
    driver.set_viewers([(2, NEAR)], 100)
    driver.settle()
    driver.engine.set_lost(frozenset(), frozenset({(NEAR, FAR)}))
    driver.run_for(0.5)
    driver.engine.set_topology(replace(driver.plan.topology))
    driver.run_for(0.5)
    driver.engine.set_lost(frozenset(), frozenset())
    assert driver.settle().served_pairs == {*STREAMS, (2, NEAR)}


@pytest.mark.parametrize("seed", range(4))
def test_random_changes_and_faults_keep_the_admission_rules(seed):
    AdmissionSequence(seed).run_steps(8)


@pytest.mark.xfail(reason="U19", strict=True, raises=AssertionError)
def test_request_leaves_the_failure_spare_of_admitted_pairs():
    channels = [create_channel(index) for index in range(3)]
    driver = EngineDriver(create_topology([4], [create_trunk(0, 1, capacity_mbps=3.6)], channels))
    streams = {(0, edge) for edge in range(1, 5)}
    driver.set_viewers(streams, 1)
    assert not driver.settle().find_unprotected_pairs()
    driver.set_viewers([(1, 2), (2, 2)], 1, is_blocked=True)
    assert not streams & driver.settle().find_unprotected_pairs()


def test_stalled_rendition_does_not_follow_its_program_to_a_full_trunk():
    rendition = {"backup_origin": BACKUP, "program": "sport"}
    driver = create_driver({(ORIGIN, NEAR): LARGE_MBPS, (BACKUP, NEAR): ONE_CHANNEL_MBPS}, rendition, rendition)
    request_pairs(driver, [(0, NEAR), (1, NEAR)])
    for _ in range(3):
        report_publishers(driver, ORIGIN, [], stalled_channels=(0, 1))
        assert not list_refused_pairs(driver.run_for(1))
