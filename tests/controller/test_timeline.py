"""The timeline's storage, searches and entries."""

import asyncio
import dataclasses
import random

import msgspec
import numpy as np
import pytest

from relaytree.controller.admin.problems import Finding, ProblemKind, ProblemTable
from relaytree.controller.admin.timeline import store
from relaytree.controller.admin.timeline.changes import (
    has_changes,
    list_epoch_changes,
    list_publisher_changes,
    list_replaced_publishers,
)
from relaytree.controller.admin.timeline.downstream import add_downstream_sites
from relaytree.controller.admin.timeline.entry import Scope, TimelineEntry, create_node_scope, create_scope
from relaytree.controller.admin.timeline.query import parse_query, search_timeline
from relaytree.controller.admin.timeline.store import SavedTimeline, Timeline
from relaytree.model.credentials import Credential
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.errors import InputError
from relaytree.model.input_health import InputHealth
from relaytree.model.node_plan import NO_NODE, PRIMARY_SOURCE
from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.plan import create_empty_plan
from relaytree.model.reports import NodeReport
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.waiting import wait_until

NOW_S, DAY_S = 1_800_000_000, 86_400


@pytest.fixture(scope="module")
def plan():
    return create_empty_plan(load_scenario("curlew-24", 1).topology)


def search(topology, saved, later_entries=(), **parameters):
    return search_timeline(saved, later_entries, parse_query(topology, parameters, NOW_S))


def save_entry(problems):
    """Do what a proposal and its application do."""
    data, entries = problems.encode_rows(), problems.timeline.unsaved_entries
    return lambda table: (table.timeline.add_saved_entries(entries), table.load_saved_rows(data))


def update_leader(problems, time_s, *findings, is_detection_complete=True):
    problems.update_rows(findings, time_s, time_s)
    problems.end_absent_rows(is_detection_complete, time_s)


def test_ended_problem_has_its_whole_period_scope_and_largest_audience():
    problems = ProblemTable(Timeline())
    for time_s, site, viewer_count in (10, 1, 5), (11, 2, 90), (12, 2, 7):
        update_leader(
            problems, time_s, Finding(ProblemKind.DELAY, "news", viewer_count, scope=create_scope(3, (), [site]))
        )
    update_leader(problems, 13)
    expected = TimelineEntry("delay", "news", 10, 13, create_scope(3, (), [1, 2]), "", "impaired", 90)
    assert problems.timeline.unsaved_entries == (expected,) and problems.has_unsaved_changes()
    save_entry(problems)(problems)
    assert problems.timeline.saved.recent_entries == (expected,) and not problems.has_unsaved_changes()


def test_problem_that_ends_during_the_proposal_of_its_start_has_one_entry():
    problems = ProblemTable(Timeline())
    update_leader(problems, 10, Finding(ProblemKind.LOST_NODES, "edge"))
    apply_entry = save_entry(problems)
    update_leader(problems, 11)
    apply_entry(problems)
    update_leader(problems, 12)
    save_entry(problems)(problems)
    assert [(entry.start_time_s, entry.end_time_s) for entry in problems.timeline.saved.recent_entries] == [(10, 11)]
    assert not problems.list_entries()


@pytest.mark.parametrize("is_same_replica", [False, True])
def test_next_leader_ends_a_problem_whose_end_was_not_saved(is_same_replica):
    leader, follower = ProblemTable(Timeline()), ProblemTable(Timeline())
    update_leader(leader, 10, Finding(ProblemKind.NO_PUBLISHER, "news", 70))
    apply_entry = save_entry(leader)
    apply_entry(leader), apply_entry(follower)
    update_leader(leader, 20)
    successor = leader if is_same_replica else follower
    successor.discard_unsaved_changes()
    update_leader(successor, 21, is_detection_complete=False)
    assert not successor.timeline.unsaved_entries
    update_leader(successor, 31)
    [entry] = successor.timeline.unsaved_entries
    assert (entry.name, entry.start_time_s, entry.end_time_s, entry.viewer_count) == ("news", 10, 31, 70)


async def test_month_of_flapping_problems_fits_the_limit_and_loses_only_times_of_repetitions(plan, monkeypatch):
    monkeypatch.setattr(store, "MAX_SIZE_BYTES", 200_000)
    timeline, generator = Timeline(), random.Random(1)
    task = asyncio.create_task(timeline.compress_entries())
    for day in range(30):
        start_s = NOW_S - (30 - day) * DAY_S
        entries = [TimelineEntry("drain", f"node:edge-{day}", start_s, start_s)]
        for time_s in range(start_s, start_s + DAY_S, 40):
            name, viewer_count = f"channel-{generator.randrange(100)}", generator.randrange(10_000)
            entries.append(TimelineEntry("delay", name, time_s, time_s + 9, Scope(), "", "impaired", viewer_count))
        timeline.add_saved_entries(entries)
        await wait_until(lambda: not timeline.saved.recent_entries)
    task.cancel()
    saved = msgspec.msgpack.decode(msgspec.msgpack.encode(timeline.saved), type=SavedTimeline)
    assert sum(len(block.data) for block in saved.blocks) <= 200_000 and saved.blocks[0].merge_count
    rows = [
        (line.kind, row) for line in search(plan.topology, saved, since="30d", limit="10000").lines for row in line.rows
    ]
    assert rows
    entries = [entry for batch in saved.iterate_entries(0, NOW_S) for entry in batch]
    assert sum(entry.occurrence_count for entry in entries if entry.kind == "delay") == 30 * DAY_S // 40
    assert sorted(entry.start_time_s for entry in entries if entry.kind == "drain") == list(
        range(NOW_S - 30 * DAY_S, NOW_S, DAY_S)
    )
    assert [line.rows[0].occurrence_count for line in search(plan.topology, saved, since="1h").lines] == [1] * 90


def test_filters_keep_what_can_affect_the_selection(plan):
    topology, edge = plan.topology, len(plan.topology.nodes) - 1
    site, origin = topology.nodes[edge].site, topology.channels[0].origin
    other_edge = next(index for index, node in enumerate(topology.nodes) if node.site != site and node.role == "edge")
    scopes = {
        "cluster": Scope(),
        "source": create_scope(0, [origin]),
        "other source": create_scope(1, [origin]),
        "edge": create_node_scope(topology, [edge]),
        "other edge": create_node_scope(topology, [other_edge]),
        "site": create_scope(sites=[site]),
    }
    entries = [TimelineEntry("delay", name, NOW_S - 700, NOW_S - 500, scope) for name, scope in scopes.items()]
    ongoing = [TimelineEntry("replica_down", "ongoing", NOW_S - 10 * DAY_S, None)]

    def list_names(**parameters):
        report = search(topology, SavedTimeline(recent_entries=tuple(entries)), ongoing, **parameters)
        return {row.name for line in report.lines for row in line.rows}

    selection = {"channel": topology.channels[0].name, "site": topology.sites[site].name}
    assert list_names(since="10m", until="9m", **selection) == {"cluster", "source", "edge", "site", "ongoing"}
    assert list_names(node=topology.nodes[edge].name) == {"cluster", "edge", "site", "ongoing"}
    assert list_names(since="8m") == list_names(until="12m") == {"ongoing"}
    assert list_names(since="2027-01-15T07:51") == {"ongoing", *scopes}
    assert list_names(since="2027-01-15T08:52+01:00") == {"ongoing"}


def test_limit_keeps_the_latest_lines_whole(plan):
    entries = [
        TimelineEntry(kind, name, NOW_S - age_s, NOW_S - age_s)
        for age_s in (3, 2, 1)
        for name in "ab"
        for kind in ("drain", "apply")
    ]
    for limit in range(1, 8):
        report = search(plan.topology, SavedTimeline(recent_entries=tuple(entries)), limit=str(limit))
        assert [len(line.rows) for line in report.lines] == [2] * min(limit, 6)
        assert report.is_truncated == (limit < 6) and report.lines[-1].start_time.timestamp() == NOW_S - 1


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"since": "yesterday"}, "since='yesterday'; expected an age"),
        ({"since": "5m", "until": "10m"}, "is before since"),
        ({"channel": "nothing"}, "channel 'nothing'"),
        ({"limit": "0"}, "limit"),
    ],
)
def test_bad_parameter_is_named(plan, parameters, message):
    with pytest.raises(InputError, match=message):
        parse_query(plan.topology, parameters, NOW_S)


def test_sites_behind_a_node_or_trunk_are_in_its_scope(plan):
    topology, routes = plan.topology, np.full_like(plan.routes, NO_NODE)
    nodes = [next(index for index, node in enumerate(topology.nodes) if node.site == site) for site in range(5)]
    for channel, chain in (0, [0, 1, 2, 3]), (1, [0, 3, 4]):
        routes[chain[1:], channel, PRIMARY_SOURCE] = [nodes[site] for site in chain[:-1]]
    plan = dataclasses.replace(plan, routes=routes)
    assert add_downstream_sites(plan, create_node_scope(topology, [nodes[1]])).sites == {1, 2, 3}
    assert add_downstream_sites(plan, create_scope(sites=[0, 3])).sites == {0, 3, 4}
    assert add_downstream_sites(plan, create_scope(sites=[2])).sites == {2, 3}


def test_each_difference_between_epochs_has_an_entry(plan):
    topology = plan.topology
    channels = (msgspec.structs.replace(topology.channels[0], bitrate_kbps=123), *topology.channels[1:])
    origin = next(
        index for index, node in enumerate(topology.nodes) if node.role == "origin" and index != channels[1].origin
    )
    directives = Directives(
        drained_nodes=frozenset({len(topology.nodes) - 1}),
        events=(AudienceEvent("final", 2, (), 1000, NOW_S + 60, NOW_S + 120),),
        credentials=(Credential("admin", "hash"), Credential("view", "secret hash", version=4)),
    )
    changed = dataclasses.replace(
        plan,
        topology=msgspec.structs.replace(topology, channels=channels),
        directives=directives,
        origin_assignments={1: OriginAssignment(origin)},
    )
    target = f"node:{topology.nodes[-1].name}"
    entries = list_epoch_changes(plan, changed, NOW_S)
    assert [(entry.kind, entry.name) for entry in entries] == [
        ("apply", channels[0].name),
        ("drain", target),
        ("event", "final"),
        ("token_rotation", "view"),
        ("failover", channels[1].name),
    ]
    assert entries[0].detail.endswith("-> 123") and "hash" not in repr(entries)
    reverted = {(entry.kind, entry.name, entry.detail) for entry in list_epoch_changes(changed, plan, NOW_S)}
    assert {("undrain", target, ""), ("event", "final", "removed")} <= reverted
    assert [entry.scope.sites for entry in list_epoch_changes(changed, plan, NOW_S) if entry.kind == "undrain"] == [
        None
    ]
    assert has_changes(plan, changed) and not has_changes(changed, dataclasses.replace(changed, epoch=9))


def test_publisher_changes_are_recorded_once_and_not_for_a_silent_origin(plan):
    timeline, origin = Timeline(), plan.topology.channels[0].origin

    def record_report(*channels):
        reports = {origin: NodeReport(origin, 1, 1, published_channels=list(channels))} if channels else {}
        entries = list_publisher_changes(plan, reports, timeline.list_publishers(), NOW_S)
        timeline.add_unsaved_entries(entries)
        return [(entry.kind, entry.scope.channel) for entry in entries]

    assert record_report(0) == [("publisher_connected", 0)]
    assert record_report(0) == record_report() == []
    timeline.add_saved_entries(timeline.unsaved_entries)
    assert record_report(1) == [("publisher_disconnected", 0), ("publisher_connected", 1)]


def test_new_sender_of_a_channel_is_recorded(plan):
    def create_report(*senders):
        inputs = [
            InputHealth(index, "main", "udp", "active", sender, (), False, "") for index, sender in enumerate(senders)
        ]
        return NodeReport(0, 1, 1, input_health=msgspec.msgpack.encode(inputs))

    reports = create_report("192.0.2.1", "192.0.2.1", None), create_report("192.0.2.1", "192.0.2.9", "192.0.2.1")
    [entry] = list_replaced_publishers(plan, *reports, NOW_S)
    assert (entry.kind, entry.scope.channel, entry.detail) == ("publisher_replaced", 1, "192.0.2.1 -> 192.0.2.9")
