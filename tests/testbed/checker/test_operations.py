"""Planned operations and publishers' stalls are no failures."""

import copy
from dataclasses import replace as replace_fields

import pytest
from msgspec.structs import replace

from relaytree.model.scenario import Operation
from relaytree.model.scenario_files import read_scenario, write_scenario
from relaytree.model.topology import Node
from relaytree.testbed.history.manifest import AppliedOperation
from tests.support.history import START_TIME_S, TOPOLOGY, TREE, check_directory


def add_operation(history, action, target, start_time_s, end_time_s):
    operation = AppliedOperation(action, target, START_TIME_S + start_time_s, START_TIME_S + end_time_s)
    history.manifest = replace(history.manifest, operations=(*history.manifest.operations, operation))


def add_stop(history, node, time_s, exit_time_s):
    history.add_fault("kill", f"node:{node}", time_s, exit_time_s + 1 - time_s)
    history.set_signal_interval(node, time_s, exit_time_s)
    history.faults[-1] = replace(history.faults[-1], is_planned=True)


def check_with_scheduled_operation(history, *operations):
    directory = history.write() / "scenario"
    write_scenario(replace_fields(read_scenario(directory), operations=operations), directory)
    return check_directory(history.directory)


def test_drain_excuses_no_gap(history):
    add_operation(history, "drain", "node:east-1", 5, 10)
    history.east.lose_frames(5.1, 5.5)
    assert history.check() == {"gap"}


@pytest.mark.parametrize(
    ("targets", "time_s", "expected"),
    [
        (["trunk:source/west"], 7, {"feasible_refusal"}),
        (["trunk:source/west", "site:east"], 7, set()),
        (["trunk:source/west", "trunk:west/east"], 7, set()),
        (["trunk:source/west", "site:east"], 12.5, {"feasible_refusal"}),
        (["node:west-1"], 7, {"feasible_refusal"}),
    ],
)
def test_join_may_be_refused_only_if_every_path_is_drained(history, targets, time_s, expected):
    for target in targets:
        add_operation(history, "drain", target, 5, 10)
    history.refuse("west-1", time_s).request.channel = history.add_channel("sports")
    assert history.check() - {"missing_evidence"} == expected


def test_drain_of_every_path_excuses_no_end(history):
    for target in ("trunk:source/west", "site:east"):
        add_operation(history, "drain", target, 5, 10)
    history.west.end(6, 6.1)
    assert history.check() - {"missing_evidence"} == {"interruption"}


def test_stop_of_a_relay_excuses_neither_a_gap_nor_delay(history):
    add_stop(history, "east-1", 5, 5.5)
    history.east.lose_frames(5.1, 5.5)
    history.east.hold_frames(5.6, 6.6)
    assert history.check() == {"gap", "delay"}
    history.faults[-1] = replace(history.faults[-1], is_planned=False)
    assert history.check() == set()


def test_stop_of_a_relay_excuses_no_refusal(history):
    add_stop(history, "east-1", 5, 5.5)
    history.refuse("east-2", 5.2)
    assert history.check() == {"feasible_refusal"}
    history.faults[-1] = replace(history.faults[-1], is_planned=False)
    assert history.check() == set()


@pytest.mark.parametrize(("gap_time_s", "expected"), [(9.5, set()), (10.5, {"gap"})])
def test_stop_of_the_only_origin_excuses_a_gap_until_two_seconds_after_its_exit(history, gap_time_s, expected):
    add_stop(history, "origin", 5, 8)
    history.east.lose_frames(gap_time_s - 0.5, gap_time_s)
    assert history.check() == expected


@pytest.mark.parametrize(("reserved_kbps", "expected"), [(40_000, {"delay"}), (3_000, set())])
def test_backlog_without_planners_excuses_delay_only_beyond_the_reservation(history, reserved_kbps, expected):
    history.save_epoch(2, 1, dict.fromkeys(TREE, reserved_kbps))
    history.topology = replace(
        TOPOLOGY,
        nodes=tuple(replace(node, egress_mbps=1000) for node in TOPOLOGY.nodes),
        trunks=tuple(replace(trunk, capacity_mbps=1000) for trunk in TOPOLOGY.trunks),
    )
    history.add_fault("pause", "planner:all", 4, 5)
    add_operation(history, "stall", "channel:news", 5, 6)
    history.west.hold_frames(6, 6.9)
    assert check_with_scheduled_operation(history, Operation(5, "stall", "channel:news", 1)) == expected


def set_trunk_capacities(history, west_mbps, detour_mbps):
    capacities_mbps = {(0, 2): west_mbps, (1, 2): detour_mbps}
    trunks = tuple(replace(each, capacity_mbps=capacities_mbps.get(each.sites, 80)) for each in TOPOLOGY.trunks)
    channels = (replace(TOPOLOGY.channels[0], bitrate_kbps=1750),)
    history.topology = replace(TOPOLOGY, trunks=trunks, channels=channels)


def check_with_stall(history):
    """The publisher stalls from 5 to 6 s. The backlog has up to 2.3 Mbit, and live frames take 1.925 Mbit/s."""
    add_operation(history, "stall", "channel:news", 5, 6)
    return check_with_scheduled_operation(history, Operation(5, "stall", "channel:news", 1))


@pytest.mark.parametrize(
    ("capacity_mbps", "time_s", "expected"),
    [(10, 6, {"delay"}), (3.5, 6.5, set()), (3.5, 8.1, {"delay"}), (2, 14, set()), (2, 18, {"delay"})],
)
def test_backlog_excuses_delay_only_until_free_capacity_can_have_carried_it(history, capacity_mbps, time_s, expected):
    set_trunk_capacities(history, capacity_mbps, 1)
    history.west.hold_frames(time_s, time_s + 0.9)
    assert check_with_stall(history) - {"keyframe_delay"} == expected


@pytest.mark.parametrize(
    ("capacity_mbps", "detour_mbps", "expected"), [(2, 1, set()), (2.5, 1, {"interruption"}), (2, 20, {"interruption"})]
)
def test_backlog_excuses_an_end_only_if_no_path_carries_it_in_ten_seconds(
    history, capacity_mbps, detour_mbps, expected
):
    set_trunk_capacities(history, capacity_mbps, detour_mbps)
    history.west.end(7, 7.1)
    history.west.request.reason, history.west.request.message = "capacity", "3 Mbit/s required"
    assert check_with_stall(history) - {"missing_evidence"} == expected


@pytest.mark.parametrize(("time_s", "expected"), [(7, set()), (9, {"feasible_refusal"})])
def test_backlog_excuses_refusals_only_until_free_capacity_can_have_carried_it(history, time_s, expected):
    set_trunk_capacities(history, 3.5, 1)
    history.refuse("west-1", time_s)
    assert check_with_stall(history) == expected


@pytest.mark.parametrize(("fault_time_s", "expected"), [(None, set()), (8, {"stall"}), (5.9, {"stall"})])
def test_backlog_does_not_extend_the_deadline_after_a_fault(history, fault_time_s, expected):
    set_trunk_capacities(history, 2, 1)
    if fault_time_s:
        history.add_fault("pause", "node:origin", fault_time_s, 0.1)
    for frame in history.west.frames[history.west.get_index(6) : history.west.get_index(12)]:
        frame.time_s = min(frame.time_s + 0.5, 12)
    assert check_with_stall(history) == expected


def test_backlogs_of_channels_that_are_not_on_the_path_excuse_no_delay(history):
    for index in range(60):
        history.add_channel(f"other-{index}")
    operations = [Operation(5, "stall", f"channel:{channel.name}", 1) for channel in history.topology.channels]
    for operation in operations:
        add_operation(history, "stall", operation.target, 5, 6)
    history.west.hold_frames(6, 6.9)
    assert "delay" in check_with_scheduled_operation(history, *operations)


def test_backlog_excuses_no_silent_stall(history):
    set_trunk_capacities(history, 2, 1)
    history.west.hold_frames(7, 10)
    assert check_with_stall(history) == {"stall"}


def test_operation_that_was_not_applied_is_missing_evidence(history):
    assert check_with_scheduled_operation(history, Operation(5, "drain", "node:east-1", 1)) == {"missing_evidence"}


@pytest.mark.parametrize(("backup_frame_numbers", "expected"), [(range(160, 200), set()), ((), {"numbering"})])
def test_origin_skips_frames_only_while_the_other_origin_is_active(history, backup_frame_numbers, expected):
    nodes, channel = (*TOPOLOGY.nodes, Node("backup", 0, "origin", 100)), TOPOLOGY.channels[0]
    history.topology = replace(TOPOLOGY, nodes=nodes, channels=(replace(channel, backup_origin=len(nodes) - 1),))
    history.connections.append(replace(history.connections[0], is_backup=True))
    history.backup_frame_numbers = backup_frame_numbers
    for viewing in (history.east, history.west):
        viewing.frames = [frame for frame in viewing.frames if frame.frame_number != 200]
        for frame in viewing.frames:
            frame.sequence -= frame.frame_number > 200
    assert history.check() - {"missing_evidence"} == expected


@pytest.mark.parametrize(("grant_time_s", "is_rejected"), [(5.5, False), (3, True), (7, True)])
def test_unreceived_frames_shift_the_numbers_only_if_the_other_origin_was_active(history, grant_time_s, is_rejected):
    nodes, channel = (*TOPOLOGY.nodes, Node("backup", 0, "origin", 100)), TOPOLOGY.channels[0]
    history.topology = replace(TOPOLOGY, nodes=nodes, channels=(replace(channel, backup_origin=len(nodes) - 1),))
    history.subscribe("backup", "east-1", grant_time_s, grant_time_s + 0.2)
    for viewing in (history.east, history.west):
        viewing.skip_to_sequence(5, 6, viewing.frames[viewing.get_index(6)].sequence + 7)
    assert ("numbering" in history.check()) == is_rejected


@pytest.mark.parametrize(
    ("stopped_origin", "stop_time_s", "final_frame_number", "first_frame_number", "is_rejected"),
    [
        pytest.param("backup", 6.6, 179, 200, False, id="valid"),
        pytest.param("backup", 6.6, 179, 250, False, id="keyframe during the changes"),
        pytest.param("origin", 6.6, 179, 200, True, id="other origin never active"),
        pytest.param("backup", 6.6, 100, 200, True, id="other switchover"),
        pytest.param("backup", 6.6, 179, 201, True, id="inside a GOP"),
        pytest.param("backup", 6.6, 179, 150, True, id="repeated GOP"),
        pytest.param("backup", 6.6, 179, 300, True, id="keyframe after the changes"),
        pytest.param("backup", 3, 179, 200, True, id="stop before the final frame"),
        pytest.param("backup", 8, 179, 200, True, id="stop after the next frame"),
    ],
)
def test_origin_continues_at_a_later_keyframe_if_the_other_origin_numbered_no_frame(
    history, stopped_origin, stop_time_s, final_frame_number, first_frame_number, is_rejected
):
    nodes, channel = (*TOPOLOGY.nodes, Node("backup", 0, "origin", 100)), TOPOLOGY.channels[0]
    history.topology = replace(TOPOLOGY, nodes=nodes, channels=(replace(channel, backup_origin=len(nodes) - 1),))
    final_sequence = (1 << 26) + final_frame_number
    history.log("channel_stopped", stop_time_s, stopped_origin, channel="news", final_sequence=final_sequence)
    for viewing in (history.east, history.west):
        later_frames = [copy.copy(frame) for frame in viewing.frames if frame.frame_number >= first_frame_number]
        viewing.frames = [frame for frame in viewing.frames if frame.frame_number < 180] + later_frames
        for frame in later_frames:
            frame.sequence += 180 - first_frame_number
    assert ("numbering" in history.check()) == is_rejected
