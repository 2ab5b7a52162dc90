"""A search finds the causes, and its times, edges and viewers are those of the selection."""

import base64
import dataclasses
import itertools
from array import array
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin import health
from relaytree.controller.admin.audiences import group_audiences
from relaytree.controller.admin.credentials import Rotation, rotate_credential
from relaytree.controller.admin.drains import extend_drains, parse_target
from relaytree.controller.admin.explanation import explain_pair
from relaytree.controller.admin.problems import ProblemTable
from relaytree.controller.admin.timeline import store
from relaytree.controller.admin.timeline.changes import list_drains, list_epoch_changes
from relaytree.controller.admin.timeline.entry import Scope, TimelineEntry, create_node_scope, create_scope
from relaytree.controller.admin.timeline.store import SavedTimeline, Timeline
from relaytree.controller.admin.topology_changes import prune_directives
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.report_table import compute_current_demand
from relaytree.model.control_messages import SequencedReport
from relaytree.model.credentials import Credential
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.node_plan import NO_NODE, PRIMARY_SOURCE
from relaytree.model.plan import create_empty_plan
from relaytree.model.reports import NodeReport, pack_channel_values
from relaytree.node import recent_failures
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.logs import EventLog
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.controller.test_timeline import DAY_S, NOW_S, save_entry, search

PLAN = create_empty_plan(load_scenario("curlew-24", 1).topology)
TOPOLOGY, CHANNEL, ORIGIN = PLAN.topology, PLAN.topology.channels[0].name, PLAN.topology.channels[0].origin
NODES = {node.name: index for index, node in enumerate(TOPOLOGY.nodes)}
SITES = {site.name: index for index, site in enumerate(TOPOLOGY.sites)}
AUDIENCE = {"houston-001": 8, "houston-002": 3, "chicago-001": 170}
# Release 9b0c0df9 has encoded this `SavedTimeline`. A block has a drain and a delay, and a later entry ends the drain.
RELEASED_TIMELINE = (
    b"laZ9pYdjWU&TBoL3IN1tcmbO<b7@LZVrJf&;>?m%tBm~8;*$KlbJ;dx31DLKfe8l|95}!TRF#^OSh+SiBQY;8HAmL~2n^3<+s<VG"
    b"5nPiQCLGvmVqm6_Tda^+q5w4psLE(XW^O@ZW>IR&nJtU}`(rH6k(sA;Ze(&{X>P1@X>?^eXm53MbZ>6XYe~_>&TC20#FM~~z@Wgu"
    b"0gw"
)


def list_rows(saved, later_entries=(), topology=TOPOLOGY, **parameters):
    """The times are ages."""
    return [
        (line.kind, row.name, *(time and NOW_S - time.timestamp() for time in (line.start_time, line.end_time)))
        for line in search(topology, saved, later_entries, **parameters).lines
        for row in line.rows
    ]


def list_changes(*changes):
    """Each change is an age and the fields of the plan that differ from `PLAN`."""
    previous, entries = PLAN, []
    for age_s, fields in changes:
        plan = dataclasses.replace(PLAN, **fields)
        entries += list_epoch_changes(previous, plan, NOW_S - age_s)
        previous = plan
    return tuple(entries)


def create_drain(*names, sites=()):
    nodes = {NODES[name] for name in names} | {index for index, node in enumerate(TOPOLOGY.nodes) if node.site in sites}
    return {"directives": Directives(drained_nodes=frozenset(nodes), drained_sites=frozenset(sites))}


def change_node(name, **fields):
    return replace(
        TOPOLOGY, nodes=tuple(replace(each, **fields) if each.name == name else each for each in TOPOLOGY.nodes)
    )


@pytest.mark.parametrize("is_compressed", [False, True])
def test_drain_is_found_throughout_its_period(is_compressed):
    entries = list_changes((9 * DAY_S, create_drain("houston-001")), (60, {}), (30, create_drain("houston-001")))
    blocks = tuple(store._create_block([entry], 0) for entry in entries)
    saved = SavedTimeline(blocks) if is_compressed else SavedTimeline(recent_entries=entries)
    selection = {"channel": CHANNEL, "node": "houston-001"}
    assert list_rows(saved, since="3m", until="2m", **selection) == [("drain", "node:houston-001", 9 * DAY_S, 60)]
    assert list_rows(saved, since="50s", until="40s", **selection) == []
    assert list_rows(saved, since="10s", until="now", **selection) == [("drain", "node:houston-001", 30, None)]


def test_drain_of_a_site_continues_those_of_its_nodes():
    entries = list_changes((90, create_drain("houston-001")), (60, create_drain(sites=[SITES["houston"]])), (30, {}))
    assert list_rows(SavedTimeline(recent_entries=entries)) == [
        ("drain", "node:houston-001", 90, 60),
        ("drain", "site:houston", 60, 30),
        ("undrain", "site:houston", 30, 30),
    ]


@pytest.mark.parametrize("kind", ["node", "trunk"])
def test_removal_ends_a_drain_and_is_no_return_to_service(kind):
    if kind == "node":
        drain, topology = create_drain("houston-001"), change_node("houston-001", is_removed=True)
    else:
        drain = {"directives": Directives(drained_trunks=frozenset({TOPOLOGY.trunks[-1].sites}))}
        topology = replace(TOPOLOGY, trunks=TOPOLOGY.trunks[:-1])
    removal = {"topology": topology, "directives": prune_directives(drain["directives"], topology)}
    saved = SavedTimeline(recent_entries=list_changes((90, drain), (60, removal), (30, {})))
    rows = [(row[0], *row[2:]) for row in list_rows(saved)]
    assert rows == [("drain", 90, 60), ("apply", 60, 60), ("apply", 30, 30)]


@pytest.mark.parametrize("added_sites", [min, max])
def test_added_direction_of_a_drained_trunk_is_no_return_to_service(added_sites):
    sites = next(each.sites for each in TOPOLOGY.trunks if each.sites[::-1] in {item.sites for item in TOPOLOGY.trunks})
    sites = added_sites(sites, sites[::-1])
    topology = replace(TOPOLOGY, trunks=tuple(each for each in TOPOLOGY.trunks if each.sites != sites))
    directives = Directives(drained_trunks=frozenset({sites[::-1]}))
    entries = list_changes(
        (120, {"topology": topology}),
        (90, {"topology": topology, "directives": directives}),
        (60, {"directives": extend_drains(directives, TOPOLOGY)}),
        (30, {}),
    )
    rows = [(row[0], *row[2:]) for row in list_rows(SavedTimeline(recent_entries=entries)) if row[0] != "apply"]
    drains = [("drain", 90, 60), ("drain", 60, 30)] if sites < sites[::-1] else [("drain", 90, 30)]
    assert rows == [*drains, ("undrain", 30, 30)]


def test_compaction_keeps_the_drains_that_are_in_force():
    targets = [parse_target(TOPOLOGY, text) for text in ("node:houston-001", "site:houston")]
    for sequence in itertools.product(targets, repeat=5):
        directives, changes = Directives(), []
        for index, target in enumerate(sequence):
            directives = (target.remove_from if target.is_drained(directives) else target.add_to)(directives)
            changes.append((90 - index, {"directives": directives}))
        block = store._create_block(store.merge_repeated_entries(list_changes(*changes)), 1)
        open_targets = {name for _, name, _, end_age_s in list_rows(SavedTimeline((block,))) if end_age_s is None}
        assert open_targets == list_drains(dataclasses.replace(PLAN, directives=directives)).keys()


def test_timeline_of_the_release_opens_whole():
    saved = msgspec.msgpack.decode(base64.b85decode(RELEASED_TIMELINE), type=SavedTimeline)
    lines = search(TOPOLOGY, saved, since="30d").lines
    assert [(line.message, line.viewer_count) for line in lines] == [
        ("drained: site:houston", None),
        ("channels later than their delay bound: channel-00001 (406 ms at houston-002)", 180),
        ("back in service: site:houston", None),
    ]
    assert list_rows(saved, since="3m", until="2m") == [("drain", "site:houston", 900_000, 60)]
    line = search(TOPOLOGY, saved, since="30d", site="chicago").lines[1]
    assert line.message.endswith("(in chicago; 180 viewers in total)") and line.viewer_count is None


def test_change_of_an_upstream_node_concerns_the_sites_behind_it():
    routes = np.full_like(PLAN.routes, NO_NODE)
    routes[SITES["houston"], 0, PRIMARY_SOURCE] = NODES["chicago-001"]
    for name, expected_sites in (
        ("chicago-001", {SITES["chicago"], SITES["houston"]}),
        (TOPOLOGY.nodes[ORIGIN].name, None),
    ):
        changed = dataclasses.replace(PLAN, topology=change_node(name, egress_mbps=0))
        (entry,) = list_epoch_changes(dataclasses.replace(PLAN, routes=routes), changed, NOW_S)
        assert entry.scope.sites == expected_sites


def test_search_for_an_edge_finds_upstream_causes_but_no_effects_at_other_edges():
    scopes = {
        ("no_publisher", "source"): create_scope(0, [ORIGIN]),
        ("lost_nodes", "upstream"): create_scope(None, [NODES["chicago-001"]], [SITES["chicago"], SITES["houston"]]),
        ("lost_nodes", "elsewhere"): create_node_scope(TOPOLOGY, [NODES["chicago-002"]]),
        ("full_edges", "neighbor"): create_node_scope(TOPOLOGY, [NODES["houston-002"]]),
    }
    entries = [TimelineEntry(*key, NOW_S - 9, None, scope) for key, scope in scopes.items()]
    assert {row[1] for row in list_rows(SavedTimeline(), entries, node="houston-001")} == {"source", "upstream"}


@pytest.mark.parametrize("fields", [{"edges": (6,)}, {"sites": None}], ids=str)
def test_moved_event_has_an_entry(fields):
    event = AudienceEvent("final", 0, (5,), 1000, NOW_S + 60, NOW_S + 120)
    events = event, replace(event, unconfirmed_edges=(5,)), replace(event, **fields)
    entries = list_changes(
        *((9 - index, {"directives": Directives(events=(each,))}) for index, each in enumerate(events))
    )
    assert [NOW_S - entry.start_time_s for entry in entries] == [9, 7]


@pytest.mark.parametrize("overlap_s", [0, 3600])
@pytest.mark.parametrize("stages", [[False], [True, False]], ids=["direct", "staged"])
@pytest.mark.parametrize("credentials", [(), (Credential("publish", "0" * 64),)], ids=["first", "later"])
def test_each_rotation_has_one_entry(credentials, stages, overlap_s):
    plan = dataclasses.replace(PLAN, directives=Directives(credentials=credentials))
    for digit in "123":
        entries = []
        for is_staged in stages:
            credentials = rotate_credential(credentials, "publish", Rotation(digit * 64, overlap_s, is_staged), NOW_S)
            previous, plan = plan, dataclasses.replace(PLAN, directives=Directives(credentials=credentials))
            entries += list_epoch_changes(previous, plan, NOW_S)
        assert [(entry.kind, entry.name) for entry in entries] == [("token_rotation", "publish")]


class Leader:
    """A leader's health monitor, whose samples the test takes on a simulated clock."""

    def __init__(self, monkeypatch, start_time_s=NOW_S - 1000, saved_data=b""):
        self.time_s, self.problems = start_time_s, ProblemTable(Timeline())
        clock = SimpleNamespace(monotonic=lambda: self.time_s - start_time_s + 5000, time=lambda: self.time_s)
        monkeypatch.setattr(health, "time", clock)
        monkeypatch.setattr(recent_failures, "time", clock)
        self.clock, self.reports = clock, {}
        replica = PlannerReplica(TOPOLOGY, PlannerSettings(), EventLog(None, "planner-1"))
        replica.saved.plan, replica.planning.is_leader = PLAN, True
        replica.get_sequenced_reports = lambda: self.reports
        replica.get_reports = lambda: {node: report.state for node, report in self.reports.items()}
        service = SimpleNamespace(get_status=lambda: SimpleNamespace(leader_name="a"), list_unavailable_replicas=list)
        self.monitor = health.HealthMonitor("a", SimpleNamespace(frontends=[]), replica, service, self.problems)
        self.problems.load_saved_rows(saved_data)

    def take_sample(self, audience, delays_ms=None, origin_report=None):
        """Return the kinds of the problems. Without `origin_report`, the channel has no publisher."""
        self.time_s += 1
        self.reports = {ORIGIN: SequencedReport(1, 1, origin_report or NodeReport(ORIGIN, 1, 1))}
        for name, viewer_count in audience.items():
            delays = pack_channel_values({0: delays_ms[name]} if name in (delays_ms or {}) else {})
            state = NodeReport(NODES[name], 1, 1, late_delays_ms=delays)
            self.reports[NODES[name]] = SequencedReport(1, 1, state, array("I", [0, viewer_count]).tobytes())
        audiences = group_audiences(compute_current_demand(list(self.reports.values())))
        self.monitor._update_audiences(PLAN, audiences, self.clock.monotonic())
        kinds = {problem.kind for problem in self.monitor.evaluate_health().problems}
        if self.problems.has_unsaved_changes():
            save_entry(self.problems)(self.problems)
        return kinds

    def find_line(self, kind, **parameters):
        lines = search(TOPOLOGY, self.problems.timeline.saved, self.problems.list_entries(), **parameters).lines
        (line,) = (line for line in lines if line.kind == kind)
        return line


def create_origin_report():
    return NodeReport(ORIGIN, 1, 1, published_channels=[0])


def test_outage_has_the_viewers_of_the_selection(monkeypatch):
    leader = Leader(monkeypatch)
    leader.take_sample(AUDIENCE, origin_report=create_origin_report())
    leader.take_sample({})
    leader.take_sample({}, origin_report=create_origin_report())
    selections = {}, {"site": "houston"}, {"node": "houston-002"}, {"site": "dallas"}
    counts = [leader.find_line("no_publisher", channel=CHANNEL, **each).viewer_count for each in selections]
    assert counts == [181, 11, 3, 0]


def test_delay_has_the_edges_of_the_selection(monkeypatch):
    leader = Leader(monkeypatch)
    for delays_ms in {"chicago-001": 900}, {"houston-002": 406}, {}:
        leader.take_sample(AUDIENCE, delays_ms, create_origin_report())
    rows = [leader.find_line("delay", site=site).rows[0] for site in ("", "chicago", "houston")]
    assert [(row.detail, row.viewer_count) for row in rows] == [
        ("900 ms at chicago-001", 170),
        ("900 ms at chicago-001", 170),
        ("406 ms at houston-002", 3),
    ]


def test_count_that_exceeds_the_selection_names_its_extent():
    entry = TimelineEntry(
        "lost_nodes", "edge", NOW_S - 9, None, Scope(None, frozenset({NODES["houston-001"]})), "", None, 50
    )
    selections = (
        {"site": "houston"},
        {"node": "houston-001"},
        {"node": "houston-002"},
        {"site": "chicago"},
        {"channel": CHANNEL},
    )
    rows = [search(TOPOLOGY, SavedTimeline(), [entry], **each).lines[0].rows[0] for each in selections]
    assert [row.viewer_count or row.detail for row in rows] == [
        50,
        50,
        "50 viewers in houston",
        "50 viewers in total",
        "50 viewers of all channels",
    ]


def test_stall_has_its_own_duration_and_stays_listed_for_its_window(monkeypatch):
    leader, listed_count, reasons = Leader(monkeypatch), 0, []
    failures, publisher = (
        recent_failures.RecentFailures(),
        SimpleNamespace(frame_intervals=SimpleNamespace(interval_s=0)),
    )
    for second in range(20):
        if second not in (3, 4, 5):
            publisher.frame_time_s = leader.clock.monotonic()
        failures.record_stalls({(0, "main"): publisher})
        failures.complete_report(report := create_origin_report())
        listed_count += "stalled_publishers" in leader.take_sample(AUDIENCE, origin_report=report)
        reasons.append(explain_pair(PLAN, 0, NODES["houston-001"], 8, PLAN.epoch, {ORIGIN: report}).no_video_reason)
    line = leader.find_line("stalled_publishers")
    assert ((line.end_time - line.start_time).seconds, listed_count) == (3, 12)
    assert [second for second, reason in enumerate(reasons) if reason] == [3, 4, 5]


def test_stalls_within_one_window_have_separate_entries(monkeypatch):
    leader, failures = Leader(monkeypatch), recent_failures.RecentFailures()
    publisher, listed_seconds = SimpleNamespace(frame_intervals=SimpleNamespace(interval_s=0)), []
    for second in range(40):
        if second not in (3, 4, 5, 12, 13, 15):
            publisher.frame_time_s = leader.clock.monotonic()
        failures.record_stalls({(0, "main"): publisher})
        failures.complete_report(report := create_origin_report())
        listed_seconds += [second] * ("stalled_publishers" in leader.take_sample(AUDIENCE, origin_report=report))
    rows = list_rows(leader.problems.timeline.saved, leader.problems.list_entries())
    periods = [(999 - row[2], 999 - row[3]) for row in rows if row[0] == "stalled_publishers"]
    assert (periods, listed_seconds) == ([(3, 6), (12, 14), (15, 16)], list(range(3, 25)))


@pytest.mark.parametrize("watched_duration_s", [1, 400])
@pytest.mark.parametrize("restart_delays_s", [[7], [100, 100]], ids=str)
def test_missing_publisher_lasts_its_window_across_restarts(monkeypatch, watched_duration_s, restart_delays_s):
    leader = Leader(monkeypatch)
    for _ in range(watched_duration_s):
        leader.take_sample(AUDIENCE)
    last_viewer_time_s = leader.time_s
    for delay_s in restart_delays_s:
        for _ in range(delay_s):
            assert "no_publisher" in leader.take_sample({})
        leader = Leader(monkeypatch, leader.time_s, leader.problems.saved_data)
    while "no_publisher" in leader.take_sample({}) and leader.time_s < last_viewer_time_s + 1000:
        continue
    assert 300 <= leader.time_s - last_viewer_time_s <= 330
    line = leader.find_line("no_publisher", site="houston")
    assert (line.start_time.timestamp(), line.viewer_count) == (NOW_S - 999, 11)
