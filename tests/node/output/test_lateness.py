"""Lateness is announced, keeps new viewers out, and ends."""

import pytest

from tests.node.output.test_feed import Edge


def start_stream():
    edge = Edge(path_delay_s=0.35)
    sink = edge.add_viewer()
    edge.grant()
    edge.create_frames(10)
    return edge, sink


def deliver_with_delays(edge, delays_s):
    for delay_s in delays_s:
        edge.path_delay_s = delay_s
        edge.create_frames(1)


def test_late_records_enclose_exactly_the_late_frames():
    edge, sink = start_stream()
    deliver_with_delays(edge, [0.45] * 75 + [0.35] * 400)
    assert [(index, record.is_late) for index, record in sink.late_records] == [(10, True), (85, False)]
    assert [record.delay_ms for _, record in sink.late_records] == pytest.approx([450, 350], abs=1)
    assert (len(sink.items), sink.refusal) == (485, None)


@pytest.mark.parametrize("delays_s", [[0.45] * 5, [0.45, 0.39, 0.38, 0.37, 0.36]], ids=["constant", "jitter"])
def test_lasting_lateness_refuses_new_viewers_and_ends_within_ten_seconds(delays_s):
    edge, sink = start_stream()
    deliver_with_delays(edge, delays_s * 6)
    new_sink = edge.add_viewer()
    assert (new_sink.items, new_sink.refusal.reason) == ([], "delay")
    assert edge.feed.late_report_end_s > edge.clock.now_s
    deliver_with_delays(edge, delays_s * 50)
    assert len(sink.late_records) <= 3 and sink.late_records[-1][1].is_late
    assert sink.refusal.reason == "delay" and 9 < sink.close_time_s - sink.times_s[10] < 10


def test_request_waits_for_the_end_of_a_short_lateness():
    edge, _ = start_stream()
    deliver_with_delays(edge, [0.45] * 2)
    sink = edge.add_viewer()
    deliver_with_delays(edge, [0.45] * 10 + [0.35] * 5)
    assert (len(sink.items), sink.late_records, sink.refusal) == (5, [], None)


def test_separate_late_frames_end_no_stream():
    edge, sink = start_stream()
    deliver_with_delays(edge, ([0.45] + [0.35] * 49) * 10)
    assert (len(sink.late_records), sink.refusal) == (20, None)


def test_resume_behind_a_backlog_begins_with_a_late_record():
    edge, running_sink = start_stream()
    edge.feed.set_pacing_wait(900)
    deliver_with_delays(edge, [1.25] * 40)
    sink = edge.add_viewer(after=running_sink.items[-3])
    edge.create_frames(5)
    assert sink.items == running_sink.items[-7:]
    assert [(index, record.is_late) for index, record in sink.late_records] == [(0, True)]
