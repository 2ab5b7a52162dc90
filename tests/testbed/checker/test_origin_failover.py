"""A channel with a backup origin outlasts the loss of its active one."""

import pytest
from msgspec.structs import replace

from relaytree.model.topology import Node, Site, Trunk
from relaytree.testbed.history.manifest import AppliedOperation
from tests.support.history import START_TIME_S, TOPOLOGY


@pytest.fixture
def history(history):
    """The origin is isolated at 5 s. Later frames go to the backup, to which both sites then subscribe."""
    nodes, channel = (*TOPOLOGY.nodes, Node("backup", 0, "origin", 100)), TOPOLOGY.channels[0]
    history.topology = replace(TOPOLOGY, nodes=nodes, channels=(replace(channel, backup_origin=len(nodes) - 1),))
    history.log("process_started", -6, "backup")
    history.adopt_epoch(1, -4, "backup")
    history.connections.append(replace(history.connections[0], is_backup=True))
    history.backup_frame_numbers = range(160, len(history.send_times_s))
    history.manifest = replace(history.manifest, has_link_records=False)
    history.add_fault("isolate", "node:origin", 5, 100)
    for edge in ("east-1", "west-1"):
        history.subscribe("backup", edge, 5.5)
    return history


def switch_to_backup(viewing, first_sequence=2 << 26):
    viewing.skip_to_sequence(5, 6, first_sequence)


def test_failover_is_one_gap_marker(history):
    switch_to_backup(history.east)
    switch_to_backup(history.west)
    assert history.check() == set()


@pytest.mark.parametrize(
    ("origins_share_a_trunk", "sites", "expected"),
    [
        (False, ("east", "west"), set()),
        (False, ("east",), {"gap"}),
        (True, ("east", "west"), {"gap"}),
        (True, ("east", "backup"), set()),
    ],
)
def test_cuts_excuse_a_failover_only_if_they_separate_the_origins(history, origins_share_a_trunk, sites, expected):
    trunks = [Trunk(3, 1, 10, 1.0, 80), *([Trunk(0, 3, 10, 1.0, 80)] if origins_share_a_trunk else [])]
    history.topology = replace(
        history.topology,
        sites=(*TOPOLOGY.sites, Site("backup", 0.5, 0.1)),
        nodes=(*TOPOLOGY.nodes, Node("backup", 3, "origin", 100)),
        trunks=(*TOPOLOGY.trunks, *trunks),
    )
    history.faults.clear()
    history.scenario_faults.clear()
    for site in sites:
        history.add_fault("cut", f"trunk:source/{site}", 5, 100)
    switch_to_backup(history.east)
    history.west.end(5, 5, "closed")
    assert history.check() - {"missing_evidence"} == expected


def test_edges_that_number_the_backups_frames_differently_are_rejected(history):
    switch_to_backup(history.east)
    switch_to_backup(history.west, (2 << 26) + 1)
    assert history.check() == {"numbering"}


def test_marker_of_a_failover_is_rejected_two_seconds_after_the_fault(history):
    history.faults[0] = replace(history.faults[0], action="slow", start_time_s=history.faults[0].start_time_s - 3)
    switch_to_backup(history.east)
    switch_to_backup(history.west)
    assert history.check() - {"missing_evidence"} == {"gap"}


@pytest.mark.parametrize(("time_s", "expected"), [(11.5, set()), (12.5, {"feasible_refusal"})])
def test_failover_is_due_two_seconds_after_the_return_of_a_majority(history, time_s, expected):
    del history.events[-2:]  # The backup's grants.
    history.add_fault("pause", "planner:all", 4, 6)
    for viewing in (history.east, history.west):
        viewing.end(5, 6.8)
    history.refuse("east-2", time_s, "unreachable")
    assert history.check() - {"missing_evidence"} == expected


@pytest.mark.parametrize(
    ("target", "expected"), [(None, {"interruption"}), ("planner:leader", {"interruption"}), ("planner:all", set())]
)
def test_end_instead_of_failover_is_rejected_while_a_majority_runs(history, target, expected):
    del history.events[-2:]  # The backup's grants.
    if target:
        history.add_fault("pause", target, 4, 100)
    for viewing in (history.east, history.west):
        viewing.end(5, 6.8)
    assert history.check() - {"missing_evidence"} == expected


@pytest.mark.parametrize(("target", "expected"), [("node:backup", set()), ("trunk:source/west", {"interruption"})])
def test_only_a_drain_of_the_backup_origin_excuses_a_missing_failover(history, target, expected):
    del history.events[-2:]  # The backup's grants.
    history.manifest = replace(history.manifest, operations=(AppliedOperation("drain", target, START_TIME_S),))
    for viewing in (history.east, history.west):
        viewing.end(5, 6.8)
    assert history.check() - {"missing_evidence"} == expected


def test_frames_for_the_idle_origin_have_no_sequence(history):
    history.backup_frame_numbers = [60, *history.backup_frame_numbers]
    for viewing in (history.east, history.west):
        viewing.frames = [frame for frame in viewing.frames if frame.frame_number != 60]
        for frame in viewing.frames:
            frame.sequence -= frame.frame_number > 60
        switch_to_backup(viewing)
    assert history.check() == set()


def test_fault_of_the_replaced_origin_excuses_no_delay(history):
    switch_to_backup(history.east)
    switch_to_backup(history.west)
    grants = [event for event in history.events if event.parent == "origin"]
    history.events += [replace(each, event="subscription_closed", time_s=START_TIME_S + 5.5) for each in grants]
    history.add_fault("pause", "node:origin", 13.2, 1)
    history.east.hold_frames(13.2, 14.5)
    assert history.check() == {"delay"}
