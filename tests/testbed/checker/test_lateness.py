"""Promise 2: lateness is never silent."""

import pytest

from relaytree.testbed.history.clients import LateRecord
from tests.support.history import START_TIME_S

UNEXCUSED_KINDS = {"delay", "keyframe_delay", "stall"}


def delay_frames(viewing, start_time_s, end_time_s, record_time_s=None):
    start, end = viewing.get_index(start_time_s), viewing.get_index(end_time_s)
    for frame in viewing.frames[start:end]:
        frame.time_s = min(frame.time_s + 0.5, end_time_s)
    for time_s, is_late in () if record_time_s is None else ((record_time_s, True), (end_time_s + 0.01, False)):
        viewing.request.late_records.append(LateRecord(START_TIME_S + time_s, viewing.get_index(time_s), is_late, 550))


@pytest.mark.parametrize(
    ("record_time_s", "expected"), [(None, {"silent_lateness"}), (4.7, {"silent_lateness"}), (4.4, set())]
)
def test_late_record_is_required_within_one_second_and_excuses_nothing(history, record_time_s, expected):
    history.has_late_records = True
    delay_frames(history.east, 3, 8, record_time_s)
    assert history.check() == UNEXCUSED_KINDS | expected


@pytest.mark.parametrize(("timely_duration_s", "expected"), [(0.1, {"silent_lateness"}), (0.7, set())])
def test_a_few_timely_frames_do_not_restart_the_deadline_of_a_late_record(history, timely_duration_s, expected):
    history.has_late_records = True
    start, end = history.east.get_index(3), history.east.get_index(4.6 + timely_duration_s)
    for frame in history.east.frames[start:end]:  # The delay alternates around the bound of 400 ms.
        frame.time_s += 0.34 if 3.8 <= frame.time_s < 3.8 + timely_duration_s else 0.36
    for frame in history.east.frames[end:]:
        frame.time_s += 0.33
    assert history.check() - UNEXCUSED_KINDS == expected


def test_late_record_on_a_timely_stream_is_rejected(history):
    for time_s, is_late, delay_ms in ((3, True, 16_000), (3.2, False, 50)):
        record = LateRecord(START_TIME_S + time_s, history.east.get_index(time_s), is_late, delay_ms)
        history.east.request.late_records.append(record)
    assert history.check() == {"wrong_answer"}


def test_history_of_a_release_without_late_records_requires_none(history):
    delay_frames(history.east, 3, 8)
    assert history.check() == UNEXCUSED_KINDS


@pytest.mark.parametrize(("end_time_s", "expected"), [(13.3, set()), (13.7, {"lasting_lateness"})])
def test_stream_is_late_for_at_most_ten_seconds(history, end_time_s, expected):
    delay_frames(history.east, 3, end_time_s, 3.5)
    assert history.check() == UNEXCUSED_KINDS | expected


@pytest.mark.parametrize(("request_time_s", "expected"), [(4.3, set()), (4.7, {"late_admission"}), (8.1, set())])
def test_late_pair_admits_no_new_viewer(history, request_time_s, expected):
    delay_frames(history.east, 3, 8, 3.5)
    history.watch("east-2", request_time_s)
    assert history.check() == UNEXCUSED_KINDS | expected
