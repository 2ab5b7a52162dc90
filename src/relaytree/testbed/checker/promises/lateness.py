"""Lateness is never silent, a late pair refuses new viewers, and it ends. A `late` record excuses no other check."""

from collections.abc import Iterator

import numpy as np

from relaytree.testbed.checker.streams import Pair, Stream
from relaytree.testbed.checker.violations import Kind, Violation

ANNOUNCEMENT_LIMIT_S = 1.0
LATENESS_LIMIT_S = 10.0
_MIN_TIMELY_DURATION_S = 0.5  # Timely frames of a shorter period do not restart `ANNOUNCEMENT_LIMIT_S`.


def check_announcement(stream: Stream) -> Iterator[Violation]:
    """Frames exceed the bound for at most `ANNOUNCEMENT_LIMIT_S` without a `late` record in effect."""
    if not stream.pair.observations.history.workers[stream.pair.worker_name].has_late_records:
        return
    is_announced, times_s = np.zeros(len(stream.is_live), bool), stream.receive_times_s
    for record in stream.request.late_records:
        is_announced[record.frame_count :] = record.is_late
    indexes = np.flatnonzero(~(stream.is_live | is_announced))
    is_restart = (np.diff(indexes) > 1) & (np.diff(times_s[indexes]) > _MIN_TIMELY_DURATION_S)
    is_restart |= np.diff(np.cumsum(is_announced)[indexes]) > 0
    for late_indexes in filter(len, np.split(indexes, np.flatnonzero(is_restart) + 1)):
        start_time_s, end_time_s = times_s[late_indexes[0]], times_s[late_indexes[-1]]
        if end_time_s > start_time_s + ANNOUNCEMENT_LIMIT_S + _sum_pauses_s(stream.pair, start_time_s, end_time_s):
            message = (
                f"{len(late_indexes)} frames took up to {1000 * stream.delays_s[late_indexes].max():.0f} ms for "
                f"{end_time_s - start_time_s:.3f} s without a late record; "
                f"delay_bound_ms is {1000 * stream.pair.delay_bound_s:g}"
            )
            yield stream.create_violation(Kind.SILENT_LATENESS, start_time_s + ANNOUNCEMENT_LIMIT_S, message)


def check_reported_delays(stream: Stream) -> Iterator[Violation]:
    """A record describes the next frame, or a keepalive that is newer than the previous frame."""
    for record in stream.request.late_records:
        if record.is_late and (index := record.frame_count):
            max_delay_s = max([record.time_s - stream.send_times_s[index - 1], *stream.delays_s[index : index + 1]])
            if record.delay_ms / 1000 > max_delay_s + stream.pair.delay_bound_s:
                message = f"a late record has delay_ms={record.delay_ms}; expected at most {1000 * max_delay_s:.0f}"
                yield stream.create_violation(Kind.WRONG_ANSWER, record.time_s, message)


def check_duration(stream: Stream) -> Iterator[Violation]:
    for start_time_s, end_time_s in _list_late_intervals_s(stream):
        if end_time_s > start_time_s + LATENESS_LIMIT_S + _sum_pauses_s(stream.pair, start_time_s, end_time_s):
            message = f"the stream was late for {end_time_s - start_time_s:.3f} s; the limit is {LATENESS_LIMIT_S:g} s"
            yield stream.create_violation(Kind.LASTING_LATENESS, start_time_s + LATENESS_LIMIT_S, message)


def check_admissions(pair: Pair) -> Iterator[Violation]:
    """A resume is no new viewer."""
    intervals_s = [interval_s for stream in pair.streams for interval_s in _list_late_intervals_s(stream)]
    for start_time_s, end_time_s in intervals_s:
        for stream in pair.streams:
            late_duration_s = stream.request.start_time_s - start_time_s
            is_admitted = stream.request.after_sequence is None and stream.first_frame_time_s < end_time_s
            if is_admitted and late_duration_s > ANNOUNCEMENT_LIMIT_S:
                message = f"a new viewer was admitted after the pair had been late for {late_duration_s:.3f} s"
                yield stream.create_violation(Kind.LATE_ADMISSION, stream.first_frame_time_s, message)


def _list_late_intervals_s(stream: Stream) -> list[tuple[float, float]]:
    intervals_s, start_time_s = [], None
    for record in stream.request.late_records:
        if record.is_late and start_time_s is None:
            start_time_s = record.time_s
        elif not record.is_late and start_time_s is not None:
            intervals_s.append((start_time_s, record.time_s))
            start_time_s = None
    return intervals_s if start_time_s is None else [*intervals_s, (start_time_s, stream.request.end_time_s)]


def _sum_pauses_s(pair: Pair, start_time_s: float, end_time_s: float) -> float:
    """Return for how long the edge could write no record between the two times."""
    overlaps_s = (min(pause.end_time_s, end_time_s) - max(pause.start_time_s, start_time_s) for pause in pair.pauses)
    return sum(max(overlap_s, 0.0) for overlap_s in overlaps_s)
