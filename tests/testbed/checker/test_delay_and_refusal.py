"""Promise 2."""

import pytest
from msgspec.structs import replace

from tests.support.history import START_TIME_S, TOPOLOGY


@pytest.mark.parametrize(("late_frame_count", "expected"), [(5, set()), (6, {"delay"})])
def test_at_most_one_percent_of_one_pairs_frames_are_late(history, late_frame_count, expected):
    late_frames = [frame for frame in history.east.frames[10::20] if not frame.is_keyframe][:late_frame_count]
    for frame in late_frames:
        history.east.hold_frames(frame.time_s, frame.time_s + 0.36)
    assert history.check() == expected


def test_one_late_keyframe_is_rejected(history):
    keyframe = next(frame for frame in history.east.frames if frame.is_keyframe)
    history.east.hold_frames(keyframe.time_s, keyframe.time_s + 0.36)
    assert history.check() == {"keyframe_delay"}


@pytest.mark.parametrize(("clock_offset_s", "expected"), [(0, {"delay", "keyframe_delay"}), (0.02, set())])
def test_channels_own_bound_applies_with_stated_clock_offset(history, clock_offset_s, expected):
    history.topology = replace(TOPOLOGY, channels=(replace(TOPOLOGY.channels[0], delay_bound_ms=40),))
    history.manifest = replace(history.manifest, clock_offset_s=clock_offset_s)
    assert history.check() - {"stall", "slow_answer"} == expected


@pytest.mark.parametrize(
    ("target", "expected"), [("node:east-1", set()), ("node:west-1", {"delay"}), ("planner:all", {"delay"})]
)
def test_fault_excuses_delay_only_downstream(history, target, expected):
    history.add_fault("isolate", target, 5.2, 1)
    history.east.hold_frames(5.2, 6.5)
    assert history.check() == expected


def test_cached_frames_that_viewer_asked_for_are_exempt(history):
    viewing = history.watch("east-2", 5)
    viewing.request.start_time_s, viewing.request.after_sequence = START_TIME_S + 7.5, viewing.frames[0].sequence - 1
    viewing.hold_frames(5, 7.6)
    assert history.check() == set()


def test_live_frames_behind_replay_are_not_exempt(history):
    viewing = history.watch("east-2", 5)
    viewing.request.start_time_s, viewing.request.after_sequence = START_TIME_S + 7.5, viewing.frames[0].sequence - 1
    viewing.hold_frames(5, 7.6)
    viewing.hold_frames(7.7, 8.6)
    assert "delay" in history.check()


@pytest.mark.parametrize(("wait_s", "expected"), [(1.9, set()), (2.1, {"slow_answer"})])
def test_first_frame_comes_within_two_seconds(history, wait_s, expected):
    history.watch("east-2", 10).request.start_time_s -= wait_s - 0.05
    assert history.check() == expected


def test_request_that_is_never_answered_is_rejected(history):
    viewing = history.watch("east-2", 10)
    viewing.frames, viewing.request.status = [], None
    assert history.check() == {"slow_answer"}


@pytest.mark.parametrize("pause_time_s", [5, 2])
def test_request_to_paused_edge_is_answered_after_the_pause(history, pause_time_s):
    history.add_fault("pause", "node:east-1", pause_time_s, 10 - pause_time_s)
    history.watch("east-1", 10).request.start_time_s = START_TIME_S + 6
    assert history.check() == set()


def test_refusal_of_feasible_request_is_rejected(history):
    history.refuse("east-1", 10)
    assert history.check() == {"feasible_refusal"}


def test_end_before_first_frame_is_judged_as_refusal(history):
    history.watch("east-1", 10).end(10, 11)
    assert history.check() == {"feasible_refusal"}


@pytest.mark.parametrize(
    ("channel_fields", "expected"),
    [
        ({}, {"feasible_refusal"}),
        ({"bitrate_kbps": 90_000}, set()),
        ({"delay_bound_ms": 5}, set()),
        ({"delay_bound_ms": 50}, {"feasible_refusal"}),
    ],
)
def test_refusal_passes_only_if_no_path_has_capacity_and_delay(history, channel_fields, expected):
    history.refuse("east-1", 10).request.channel = history.add_channel("film", **channel_fields)
    assert history.check() - {"missing_evidence"} == expected


def check_refusal_of_second_join(history, time_s, reason="capacity"):
    """One join uses the least headroom that a plan must have, and the next one is refused."""
    history.add_channel("sport")
    history.subscribe("origin", "east-1", time_s - 0.2, channel="sport")
    history.refuse("east-1", time_s, reason).request.channel = history.add_channel("film")
    return history.check() - {"missing_evidence"}


@pytest.mark.parametrize(("reason", "expected"), [("capacity", set()), ("no_planner", {"feasible_refusal"})])
def test_without_planner_majority_only_headroom_limits_joins(history, reason, expected):
    history.add_fault("pause", "planner:all", 5, 10)
    assert check_refusal_of_second_join(history, 10, reason) == expected


def test_without_planner_majority_first_join_has_headroom(history):
    history.add_fault("pause", "planner:all", 5, 10)
    history.refuse("east-1", 10).request.channel = history.add_channel("film")
    assert history.check() - {"missing_evidence"} == {"feasible_refusal"}


def test_without_planner_majority_headroom_covers_the_recent_rate_of_joins(history):
    history.add_fault("pause", "planner:all", 5, 10)
    for name in ("music", "weather"):
        history.add_channel(name)
        history.subscribe("origin", "east-1", 1, channel=name)
    assert check_refusal_of_second_join(history, 10) == {"feasible_refusal"}


@pytest.mark.parametrize(("fault_time_s", "reason"), [(9.5, "capacity"), (9.5, "unreachable"), (4.5, "capacity")])
def test_change_of_leader_excuses_no_refusal(history, fault_time_s, reason):
    history.add_fault("pause", "planner:leader", fault_time_s, 5)
    assert check_refusal_of_second_join(history, 10, reason) == {"feasible_refusal"}


@pytest.mark.parametrize(
    ("action", "target", "expected"),
    [
        ("isolate", "node:east-1", set()),
        ("cut", "trunk:source/east", set()),
        ("isolate", "node:west-1", {"feasible_refusal"}),
        ("cut", "trunk:source/west", {"feasible_refusal"}),
    ],
)
def test_fault_excuses_refusal_only_downstream(history, action, target, expected):
    history.add_fault(action, target, 9.5, 5)
    history.refuse("east-2", 10, "unreachable")
    assert history.check() == expected


@pytest.mark.parametrize(("fault_time_s", "expected"), [(9, set()), (5, {"feasible_refusal"})])
def test_fault_excuses_refusal_on_resource_that_its_repair_fills(history, fault_time_s, expected):
    history.add_fault("cut", "trunk:source/west", fault_time_s, 10)
    history.save_epoch(2, fault_time_s + 0.1, {("origin", "east-1"): 80_000})
    history.refuse("east-1", 10).request.channel = history.add_channel("film")
    assert history.check() - {"missing_evidence"} == expected


@pytest.mark.parametrize(
    ("action", "target", "expected"),
    [
        ("pause", "node:east-2", {"feasible_refusal"}),
        ("cut", "trunk:east/west", {"feasible_refusal"}),
        ("cut", "trunk:source/east", set()),
    ],
)
def test_without_planner_majority_only_a_larger_loss_upstream_prevents_a_join(history, action, target, expected):
    history.add_fault("pause", "planner:all", 5, 10)
    history.add_fault(action, target, 6, 1)
    history.refuse("east-1", 10, "unreachable")
    assert history.check() == expected


@pytest.mark.parametrize("fields", [{"message": ""}, {"message": "no room"}, {"status": 500}])
def test_refusal_names_resource_and_values(history, fields):
    history.add_fault("isolate", "node:east-1", 9, 1)
    history.refuse("east-1", 10, **fields)
    assert history.check() == {"wrong_answer"}


def test_rejected_viewer_count_change_is_rejected(history):
    history.east.request.failed_patch_times_s.append(START_TIME_S + 5)
    assert history.check() == {"wrong_answer"}


@pytest.mark.parametrize("has_restarted", [True, False])
def test_cut_between_last_two_replicas_leaves_a_majority(history, has_restarted):
    history.add_fault("cut", "trunk:east/west", 5, 10)
    history.add_fault("pause", "planner:leader", 5, 10)
    if has_restarted:
        history.add_fault("kill", "planner:all", 0.5, 0.5)
    assert check_refusal_of_second_join(history, 10) == {"feasible_refusal"}


@pytest.mark.parametrize(
    ("target", "ready_time_s", "refusal_time_s", "reason", "expected"),
    [
        ("planner:all", 3, 4.5, "capacity", set()),
        ("planner:all", 3, 4.5, "unreachable", {"feasible_refusal"}),
        ("planner:all", 3, 5.5, "capacity", {"feasible_refusal"}),
        ("planner:all", 18, 6.5, "capacity", {"feasible_refusal"}),
        ("planner:leader", 3, 4.5, "capacity", {"feasible_refusal"}),
    ],
    ids=["starting", "nodes still join", "ready for 2 s", "starting for over 2 s", "the others are a majority"],
)
def test_restarted_replica_counts_once_it_can_plan(history, target, ready_time_s, refusal_time_s, reason, expected):
    history.add_fault("kill", target, 1, 1)
    history.save_epoch(2, 2.3)
    for planner in history.faults[-1].planners:
        history.log("epoch_saved", 2.5, planner, epoch=2, epoch_hash="hash-2")
        history.log("worker_ready", ready_time_s, planner)
    assert check_refusal_of_second_join(history, refusal_time_s, reason) == expected


@pytest.mark.parametrize(("recovery_time_s", "expected"), [(3, {"feasible_refusal"}), (3.9, set())])
def test_replica_that_applied_its_old_log_counts_only_once_it_has_recovered(history, recovery_time_s, expected):
    history.add_fault("kill", "planner:all", 1, 1)
    history.save_epoch(2, 2.3)
    for planner in history.faults[-1].planners:
        history.log("epoch_saved", 2.5, planner, epoch=2, epoch_hash="hash-2")
        history.log("worker_ready", 2.6, planner)
        history.log("replica_recovered", recovery_time_s, planner)
    assert check_refusal_of_second_join(history, 5.5) == expected


@pytest.mark.parametrize(("live_time_s", "expected"), [(9.4, set()), (9.8, {"slow_answer"})])
def test_time_until_first_live_frame_counts_from_the_request(history, live_time_s, expected):
    viewing = history.watch("east-2", 5)
    viewing.request.start_time_s, viewing.request.after_sequence = START_TIME_S + 7.5, viewing.frames[0].sequence - 1
    viewing.hold_frames(5, 8.5)
    for frame in viewing.frames[25 : viewing.get_index(live_time_s)]:
        frame.time_s = live_time_s
    assert history.check() - {"delay", "keyframe_delay"} == expected


@pytest.mark.parametrize(
    ("action", "target", "expected"),
    [
        ("slow", "node:east-2", set()),
        ("throttle", "node:origin", set()),
        ("slow", "node:east-1", {"delay"}),
        ("throttle", "trunk:source/east", {"delay"}),
    ],
)
def test_after_two_seconds_slowdown_excuses_delay_only_without_another_path(history, action, target, expected):
    history.add_fault(action, target, 2, 15, level=0.5)
    history.east.hold_frames(5.2, 6.5)
    assert history.check() == expected


@pytest.mark.parametrize(("cut_time_s", "expected"), [(3, {"delay"}), (12.8, set())])
def test_cut_of_the_other_path_excuses_delay_below_a_slowdown_only_until_its_heal(history, cut_time_s, expected):
    history.add_fault("throttle", "trunk:source/east", 2, 17, level=0.5)
    history.add_fault("cut", "trunk:east/west", cut_time_s, 0.1)
    history.east.hold_frames(13.2, 14.5)
    assert history.check() == expected


@pytest.mark.parametrize(("has_repair", "expected"), [(False, {"feasible_refusal"}), (True, set())])
def test_without_planner_majority_fault_excuses_refusal_only_if_its_repair_took_headroom(history, has_repair, expected):
    history.add_channel("sport", bitrate_kbps=100)
    history.add_channel("concert", bitrate_kbps=2000)
    history.subscribe("origin", "west-1", -2, 6.1, channel="sport")
    history.add_fault("pause", "planner:all", 5, 10)
    history.add_fault("cut", "trunk:source/west", 6, 1)
    if has_repair:
        history.subscribe("origin", "east-1", 6.2, channel="sport")
        history.subscribe("east-1", "west-1", 6.3, channel="sport")
    history.refuse("east-1", 10).request.channel = history.add_channel("film")
    assert history.check() - {"missing_evidence"} == expected


@pytest.mark.parametrize(("size_bytes", "expected"), [(200_000, {"feasible_refusal"}), (400_000, set()), (0, set())])
def test_rate_of_video_follows_its_largest_recorded_frame(history, size_bytes, expected):
    history.manifest = replace(history.manifest, load=replace(history.manifest.load, kind="vbr"))
    trunks = tuple(replace(trunk, capacity_mbps=26) for trunk in history.topology.trunks)
    history.topology = replace(history.topology, trunks=trunks)
    history.refuse("east-1", 10).request.channel = history.add_channel("film", bitrate_kbps=4000)
    history.connections[-1].max_frame_size_bytes = size_bytes
    assert history.check() - {"missing_evidence"} == expected
