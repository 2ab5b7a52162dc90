"""Promise 1."""

import pytest
from msgspec.structs import replace

from relaytree.testbed.history.clients import GapRecord, PublisherConnection
from tests.support.history import DURATION_S, START_TIME_S


def test_valid_history_passes(history):
    assert history.check() == set()


def test_duplicate_frame_is_rejected(history):
    history.east.frames.insert(100, history.east.frames[100])
    assert history.check() == {"order"}


def test_reordered_frames_are_rejected(history):
    first, second = history.east.frames[100:102]
    first.time_s = second.time_s
    history.east.frames[100:102] = second, first
    assert history.check() == {"order"}


def test_missing_frame_without_marker_is_rejected(history):
    del history.east.frames[100]
    assert history.check() == {"order"}


@pytest.mark.parametrize("error", [-1, 1, -100])
def test_marker_with_wrong_range_is_rejected(history, error):
    history.add_fault("pause", "node:east-1", 5, 3)
    history.east.lose_frames(5, 6)
    gap = history.east.request.gaps[0]
    history.east.request.gaps[0] = replace(gap, last_sequence=gap.last_sequence + error)
    assert history.check() == {"order"}


@pytest.mark.parametrize(("offset", "expected"), [(-1, set()), (0, {"order"}), (-2, {"order"})])
def test_resumed_stream_begins_directly_after_its_sequence(history, offset, expected):
    viewing = history.watch("east-2", 5)
    viewing.request.after_sequence = viewing.frames[0].sequence + offset
    assert history.check() == expected


@pytest.mark.parametrize(("field", "value"), [("checksum", 7), ("is_keyframe", True), ("frame_number", 10**6)])
def test_changed_frame_is_rejected(history, field, value):
    setattr(history.east.frames[100], field, value)
    assert history.check() == {"payload"}


def test_frame_that_origin_dropped_before_numbering_is_rejected(history):
    for viewing in (history.east, history.west):
        del viewing.frames[100]
        for frame in viewing.frames[100:]:
            frame.sequence -= 1
    assert history.check() == {"numbering"}


def test_edges_that_disagree_on_sequence_numbers_are_rejected(history):
    for frame in history.west.frames:
        frame.sequence += 5
    assert history.check() == {"numbering"}


def test_gap_without_fault_is_rejected(history):
    history.east.lose_frames(5, 5.1)
    assert history.check() == {"gap"}


@pytest.mark.parametrize(
    ("action", "target", "expected"),
    [
        ("kill", "node:east-1", set()),
        ("pause", "node:east-1", set()),
        ("isolate", "node:east-1", set()),
        ("isolate", "node:origin", set()),
        ("cut", "trunk:east/source", set()),
        ("cut", "trunk:east/west", {"gap"}),
        ("isolate", "node:west-1", {"gap"}),
        ("kill", "planner:leader", {"gap"}),
        ("pause", "planner:all", {"gap"}),
    ],
)
def test_fault_excuses_gap_only_downstream(history, action, target, expected):
    history.add_fault(action, target, 5, 1)
    history.east.lose_frames(5, 6.5)
    assert history.check() == expected


def test_former_parent_excuses_no_gap(history):
    history.subscribe("west-1", "east-2", 3, 4)
    history.add_fault("isolate", "node:west-1", 5, 1)
    history.east.lose_frames(5, 6)
    assert history.check() == {"gap"}


@pytest.mark.parametrize("times_s", [(4.5, 4.9), (7, 7.1)])
def test_gap_outside_two_seconds_after_fault_is_rejected(history, times_s):
    history.add_fault("pause", "node:east-1", 5, 10)
    history.east.lose_frames(*times_s)
    assert history.check() == {"gap"}


@pytest.mark.parametrize(("end_time_s", "expected"), [(6.98, set()), (7.02, {"stall"})])
def test_two_seconds_count_from_fault_and_not_from_last_frame(history, end_time_s, expected):
    history.add_fault("pause", "node:east-1", 5.005, 10)
    history.east.hold_frames(5.06, end_time_s)
    assert history.check() - {"delay", "keyframe_delay"} == expected


@pytest.mark.parametrize(("end_time_s", "expected"), [(6.9, set()), (8.3, {"stall"})])
def test_second_fault_upstream_does_not_extend_stall(history, end_time_s, expected):
    history.add_fault("pause", "node:east-1", 5, 10)
    history.add_fault("cut", "trunk:east/source", 6.5, 10)
    history.east.lose_frames(5, end_time_s)
    assert history.check() == expected


def test_fault_after_live_frames_has_its_own_deadline(history):
    history.add_fault("cut", "trunk:east/source", 5, 0.1)
    history.add_fault("pause", "node:east-1", 5.5, 10)
    history.east.lose_frames(5.5, 7.4)
    assert history.check() == set()


def test_late_frames_do_not_end_stall(history):
    history.add_fault("pause", "node:east-1", 5, 10)
    for frame in history.east.frames[history.east.get_index(5) :]:
        frame.time_s += 1
    assert "stall" in history.check()


@pytest.mark.parametrize("has_keepalives", [False, True])
def test_stream_that_stays_silent_while_frames_are_published_is_rejected(history, has_keepalives):
    history.east.end(10, DURATION_S, "closed")
    if has_keepalives:
        history.east.request.keepalive_times_s = [START_TIME_S + time_s for time_s in range(10, 20)]
    assert history.check() == {"stall"}


@pytest.mark.parametrize(("has_keepalives", "expected"), [(True, set()), (False, {"stall"})])
def test_open_streams_get_keepalives_without_publisher(history, has_keepalives, expected):
    history.send_times_s = [time_s for time_s in history.send_times_s if time_s < 17.5]
    history.connections[0].end_time_s = START_TIME_S + 17.5
    for viewing in (history.east, history.west):
        viewing.end(17.55, DURATION_S, "closed")
        viewing.request.keepalive_times_s = [START_TIME_S + 18.5] * has_keepalives
    assert history.check() == expected


@pytest.mark.parametrize(("reason", "expected"), [("no_publisher", set()), ("unreachable", {"wrong_answer"})])
def test_request_without_publisher_gets_no_publisher(history, reason, expected):
    history.connections[0].end_time_s = START_TIME_S + 15
    history.refuse("east-1", 18, reason)
    assert history.check() == expected


@pytest.mark.parametrize("outcome", ["ended", "lost"])
def test_interruption_without_fault_is_rejected(history, outcome):
    history.east.end(19.5, 19.5, outcome)
    assert history.check() == {"interruption"}


def test_connection_to_killed_edge_may_be_lost(history):
    history.add_fault("kill", "node:east-2", 5, 4)
    history.east.end(5, 5.01, "lost")
    history.resume(history.east, 9.5)
    assert history.check() == set()


@pytest.mark.parametrize(("pause_time_s", "expected"), [(4, set()), (7, {"interruption"})])
def test_edge_that_restarts_during_pause_may_not_listen(history, pause_time_s, expected):
    history.add_fault("pause", "node:east-1", pause_time_s, 8)
    history.add_fault("kill", "node:east-1", 5, 1)
    request = history.refuse("east-1", 10, status=None).request
    request.outcome, request.reason = "lost", ""
    assert history.check() == expected


@pytest.mark.parametrize(("end_time_s", "expected"), [(6.8, set()), (7.2, {"stall"})])
def test_cut_off_edge_ends_its_streams_and_serves_after_heal(history, end_time_s, expected):
    history.add_fault("isolate", "site:east", 5, 6)
    history.east.end(5, end_time_s)
    history.resume(history.east, 11.5)
    history.refuse("east-1", 9, "unreachable")
    assert history.check() == expected


def test_cut_off_edge_that_accepts_request_is_rejected(history):
    history.add_fault("isolate", "node:east-1", 5, 10)
    history.watch("east-1", 9).end(9, 10.5)
    assert history.check() == {"wrong_answer"}


@pytest.mark.parametrize(("time_s", "expected"), [(12.9, set()), (13.1, {"feasible_refusal"})])
def test_healed_edge_stops_refusing_within_two_seconds(history, time_s, expected):
    history.add_fault("isolate", "node:east-1", 5, 6)
    history.refuse("east-1", time_s, "unreachable")
    assert history.check() == expected


@pytest.mark.parametrize("planner_target", [None, "planner:leader", "planner:all"])
def test_retry_that_is_served_too_long_after_heal_is_rejected(history, planner_target):
    history.add_fault("isolate", "site:east", 5, 6)
    if planner_target:
        history.add_fault("kill", planner_target, 11.5, 1)
    history.east.end(5, 6.8)
    history.refuse("east-2", 12.3, "unreachable").request.is_retry = True
    history.resume(history.east, 13.5).request.start_time_s -= 1
    assert history.check() == {"slow_heal"}


def test_frame_may_precede_the_recorded_end_of_a_heal(history):
    history.add_fault("isolate", "site:east", 5, 6.2)
    history.east.end(5, 6.8)
    history.refuse("east-2", 9.8, "unreachable").request.is_retry = True
    history.resume(history.east, 11).request.start_time_s -= 1
    assert "slow_heal" not in history.check()


def test_restarted_edge_waits_for_recovering_planners(history):
    history.add_fault("kill", "node:east-2", 5, 6)
    history.add_fault("kill", "planner:all", 11.5, 1)
    history.east.end(5, 5.01, "lost")
    history.refuse("east-2", 14.8, "not_ready").request.is_retry = True
    history.resume(history.east, 15)
    assert history.check() == set()


@pytest.mark.parametrize(("end_time_s", "expected"), [(19.4, set()), (DURATION_S, {"stall"})])
def test_cut_off_edge_ends_idle_streams_too(history, end_time_s, expected):
    history.send_times_s = [time_s for time_s in history.send_times_s if time_s < 15]
    history.add_fault("isolate", "site:east", 17.5, 10)
    history.east.end(15.05, end_time_s, "closed")
    history.west.end(15.05, DURATION_S, "closed")
    for viewing in (history.east, history.west):
        times_s = (START_TIME_S + 15.6 + index / 4 for index in range(18))
        viewing.request.keepalive_times_s = [time_s for time_s in times_s if time_s < viewing.request.end_time_s]
    assert history.check() - {"missing_evidence"} == expected


def test_replay_that_began_within_buffer_has_no_gap(history):
    viewing = history.watch("east-2", 5)
    history.east.end(5.05, 5.05, "closed")
    viewing.request.start_time_s, viewing.request.after_sequence = START_TIME_S + 7.5, viewing.frames[0].sequence - 1
    viewing.request.is_retry = True
    viewing.lose_frames(5.2, 8.3)
    viewing.hold_frames(5, 7.6)
    assert history.check() - {"missing_evidence"} == {"gap"}


@pytest.mark.parametrize(("resume_time_s", "expected"), [(8.1, set()), (7.3, {"gap"})])
def test_resume_marker_is_exempt_only_beyond_replay_buffer(history, resume_time_s, expected):
    history.add_fault("isolate", "site:east", 5, 2)
    history.east.end(5, 6.8)
    history.resume(history.east, resume_time_s)
    assert history.check() == expected


@pytest.mark.parametrize(("marker_time_s", "expected"), [(10.05, set()), (11, {"stall"})])
def test_paused_edge_reports_gap_as_soon_as_it_resumes(history, marker_time_s, expected):
    history.add_fault("pause", "node:east-2", 5, 5)
    history.east.lose_frames(5, marker_time_s)
    assert history.check() == expected


def test_paused_edge_that_emits_stale_backlog_is_rejected(history):
    history.add_fault("pause", "node:east-2", 5, 5)
    history.east.hold_frames(5, 10.01)
    assert history.check() == {"stale_backlog"}


@pytest.mark.parametrize(("last_time_s", "expected"), [(5.02, set()), (5.12, {"stale_backlog"})])
def test_paused_edge_may_complete_one_write(history, last_time_s, expected):
    history.add_fault("pause", "node:east-2", 5, 5)
    history.east.lose_frames(last_time_s, 10.02)
    history.east.hold_frames(4.98, 10.01)
    assert history.check() == expected


@pytest.mark.parametrize(("kill_time_s", "expected"), [(5, set()), (8, {"stall"})])
def test_silence_of_an_edge_that_died_with_its_machine_counts_until_its_death(history, kill_time_s, expected):
    history.add_fault("kill", "node:east-2", kill_time_s, 1000)
    history.east.frames = history.east.frames[: history.east.get_index(5)]
    assert history.check() == expected


def restart_origin(history, first_sequence):
    """Kill the origin from t=5 to t=6; return the resumed viewings, which begin at `first_sequence`."""
    history.add_fault("kill", "node:origin", 5, 1)
    resumed_viewings = []
    for viewing in (history.east, history.west):
        viewing.end(5, 6.8)
        resumed_viewings.append(resumed := history.resume(viewing, 7.3))
        for index, frame in enumerate(resumed.frames):
            frame.sequence = first_sequence + index
        resumed.request.gaps[0] = replace(resumed.request.gaps[0], last_sequence=first_sequence - 1)
    history.connections.append(
        PublisherConnection(0, resumed.frames[0].frame_number, START_TIME_S + 7, history.connections[0].end_time_s)
    )
    history.connections[0].end_time_s, history.connections[0].error = START_TIME_S + 5, "connection reset"
    return resumed_viewings


def test_origin_restart_is_one_exempt_marker(history):
    restart_origin(history, 2 << 26)
    assert history.check() == set()


def test_origin_restart_in_two_markers_is_rejected(history):
    gaps = restart_origin(history, 2 << 26)[0].request.gaps
    split_sequence = 3 << 25
    gaps[:] = (
        replace(gaps[0], last_sequence=split_sequence),
        GapRecord(gaps[0].time_s, 0, split_sequence + 1, gaps[0].last_sequence, "origin_restart"),
    )
    assert history.check() == {"gap"}


def test_sequence_numbers_that_repeat_after_origin_restart_are_rejected(history):
    for viewing in restart_origin(history, 1 << 26):
        viewing.request.after_sequence, viewing.request.gaps = None, []
    assert history.check() == {"numbering"}


def test_edge_of_restarted_site_may_serve_while_another_kill_keeps_its_neighbor_down(history):
    history.add_fault("kill", "node:east-2", 4, 12)
    history.add_fault("kill", "site:east", 5, 1)
    history.log("process_started", 6, "east-1")
    history.adopt_epoch(1, 6.01, "east-1")
    history.subscribe("origin", "east-1", 6.02)
    history.east.end(4, 4.01, "lost")
    history.resume(history.east, 16.5)
    history.watch("east-1", 10)
    history.refuse("east-1", 12, "unreachable")
    assert history.check() == {"feasible_refusal"}


@pytest.mark.parametrize(("capacity_mbps", "expected"), [(20, {"interruption"}), (0.5, set())])
def test_end_is_rejected_if_a_path_with_capacity_remains(history, capacity_mbps, expected):
    *trunks, west_to_east = history.topology.trunks
    history.topology = replace(history.topology, trunks=(*trunks, replace(west_to_east, capacity_mbps=capacity_mbps)))
    history.add_fault("cut", "trunk:source/east", 5, 6)
    history.east.end(5, 6.8)
    history.resume(history.east, 11.5)
    assert history.check() == expected


@pytest.mark.parametrize(("spare_kbps", "expected"), [(2000, {"interruption", "feasible_refusal"}), (500, set())])
def test_without_planner_majority_cut_trunk_is_repaired_within_reservations(history, spare_kbps, expected):
    history.save_epoch(2, 1, {("west-1", "east-2"): spare_kbps})
    history.add_fault("pause", "planner:all", 2, 15)
    history.add_fault("cut", "trunk:source/east", 5, 6)
    history.east.end(5, 6.8)
    history.refuse("east-2", 9).request.is_retry = True
    history.resume(history.east, 11.5)
    assert history.check() == expected


@pytest.mark.parametrize(
    ("cut_time_s", "free_duration_s", "expected"),
    [
        *((cut_time_s, 0.7, {"interruption"}) for cut_time_s in (5.15, 5.3, 5.7)),
        (5.15, 0.2, set()),
        (5.3, 0.2, {"interruption"}),  # The link is free throughout the wall-clock second of the end.
        (5.7, 0.2, set()),
    ],
)
def test_reservation_counts_only_if_it_was_free_in_time_for_a_repair(history, cut_time_s, free_duration_s, expected):
    end_time_s = cut_time_s + 1.8
    history.add_channel("sport")
    history.save_epoch(2, 1, {("west-1", "east-2"): 2000})
    history.subscribe("west-1", "east-2", 2, end_time_s - free_duration_s, channel="sport")
    history.add_fault("pause", "planner:all", 2, 15)
    history.add_fault("cut", "trunk:source/east", cut_time_s, 5)
    history.east.end(cut_time_s, end_time_s)
    history.resume(history.east, 11.5)
    assert history.check() - {"missing_evidence"} == expected


def test_without_planner_majority_admitted_viewer_survives_failure_of_one_edge(history):
    history.add_fault("pause", "planner:all", 2, 15)
    history.add_fault("pause", "node:east-1", 5, 6)
    history.east.end(5, 6.8)
    history.resume(history.east, 11.5)
    assert history.check() == {"interruption"}


def test_age_of_after_counts_at_the_request_and_not_at_the_answer(history):
    history.add_fault("isolate", "site:east", 5, 2)
    history.east.end(5, 6.8)
    history.resume(history.east, 8.3).request.start_time_s -= 1
    assert history.check() == {"gap"}


@pytest.mark.parametrize(
    ("action", "target", "gap_time_s", "expected"),
    [
        ("slow", "node:east-1", 6, set()),
        ("slow", "node:east-1", 8, {"gap"}),
        ("throttle", "trunk:source/east", 8, {"gap"}),
        ("throttle", "node:east-2", 8, {"gap"}),
        ("slow", "node:east-2", 8, set()),
    ],
)
def test_slowdown_is_a_fault_that_begins_with_it(history, action, target, gap_time_s, expected):
    history.add_fault(action, target, 5, 10, level=0.5)
    history.east.lose_frames(gap_time_s - 0.5, gap_time_s)
    assert history.check() == expected


@pytest.mark.parametrize(
    ("action", "period_s", "stall_s", "expected"),
    [
        ("slow", 0.6, 2.5, set()),
        ("slow", 0.6, 2.7, {"stall"}),
        ("slow", None, 2.5, {"stall"}),
        ("throttle", None, 2.1, {"stall"}),
    ],
)
def test_slowed_edge_has_two_seconds_and_one_period(history, action, period_s, stall_s, expected):
    history.add_fault(action, "node:east-2", 5, 12, level=0.5)
    history.scenario_faults[0] = replace(history.scenario_faults[0], period_s=period_s)
    history.east.hold_frames(8, 8 + stall_s)
    assert history.check() == expected


@pytest.mark.parametrize(
    ("time_s", "expected"), [(7.1, set()), (7.5, {"feasible_refusal"}), (8.5, {"feasible_refusal"})]
)
def test_without_planner_majority_replay_may_be_refused_only_within_two_seconds_of_the_heal(history, time_s, expected):
    history.add_fault("pause", "planner:all", 2, 15)
    history.add_fault("isolate", "site:east", 5, 0.2)
    history.east.end(5, 6.8)
    history.refuse("east-2", time_s).request.is_retry = True
    history.viewings[-1].request.after_sequence = history.east.frames[-1].sequence
    history.resume(history.east, 8.7)
    assert history.check() == expected


def end_stream_beside_unreserved_path(history):
    history.add_fault("cut", "trunk:source/east", 5, 6)
    history.east.end(5, 6.8)
    history.resume(history.east, 11.5)


def test_end_is_rejected_in_a_site_that_cut_trunks_separate_from_every_frontend(history):
    history.manifest = replace(history.manifest, planners=dict.fromkeys(history.manifest.planners, "source"))
    end_stream_beside_unreserved_path(history)
    assert history.check() == {"interruption"}


@pytest.mark.parametrize(
    ("target", "time_s", "expected"),
    [("planner:leader", 5.5, {"interruption"}), ("planner:all", 2.5, {"interruption"}), ("planner:all", 4, set())],
    ids=["change of leader", "majority returned before the fault", "no majority"],
)
def test_only_the_lack_of_a_majority_limits_a_repair_to_reservations(history, target, time_s, expected):
    history.add_fault("pause", target, time_s, 2)
    end_stream_beside_unreserved_path(history)
    assert history.check() == expected


@pytest.mark.parametrize(("is_cut", "expected"), [(False, {"stall"}), (True, set())])
def test_short_pause_has_half_a_second_unless_another_fault_withholds_frames(history, is_cut, expected):
    history.add_fault("pause", "node:east-2", 5, 0.4)
    if is_cut:
        history.add_fault("cut", "trunk:source/east", 5.2, 1)
    history.east.hold_frames(5, 6.5)
    assert history.check() == expected


def test_origin_restart_exempts_no_later_marker(history):
    for viewing in restart_origin(history, 2 << 26):
        viewing.skip_to_sequence(15, 15.5, 3 << 26)
    assert "gap" in history.check()


def test_slightly_slowed_edge_has_at_most_two_seconds_of_its_running_time(history):
    history.add_fault("slow", "node:east-2", 5, 12, level=0.9)
    history.scenario_faults[0] = replace(history.scenario_faults[0], period_s=0.6)
    history.east.hold_frames(8, 10.5)
    assert history.check() == {"stall"}
