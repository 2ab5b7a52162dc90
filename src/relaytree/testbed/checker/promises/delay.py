"""Without failures, each pair's 99th-percentile delay is under its channel's bound, for keyframes too."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.testbed.checker.streams import Pair, Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation


class DelaySamples(NamedTuple):
    """The frames of one pair to which the delay bound applies."""

    delays_s: NDArray[np.float64]
    receive_times_s: NDArray[np.float64]
    is_keyframe: NDArray[np.bool_]


def compute_p99(values: NDArray[np.float64]) -> float:
    """Return the nearest-rank 99th percentile, which is the maximum of fewer than 100 values, and 0 of none."""
    rank = (99 * len(values) + 99) // 100
    return float(np.partition(values, rank - 1)[rank - 1]) if rank else 0.0


def select_delay_samples(pair: Pair) -> DelaySamples:
    masks = [(stream, _is_bound_applicable(stream)) for stream in pair.streams]
    return DelaySamples(
        np.concatenate([stream.delays_s[mask] for stream, mask in masks]),
        np.concatenate([stream.receive_times_s[mask] for stream, mask in masks]),
        np.concatenate([stream.is_keyframe[mask] for stream, mask in masks]),
    )


def check_delay(pair: Pair, samples: DelaySamples) -> Iterator[Violation]:
    limit_s = pair.delay_bound_s + pair.observations.clock_offset_s
    for kind, noun, rows in (
        (Kind.DELAY, "frames", slice(None)),
        (Kind.KEYFRAME_DELAY, "keyframes", samples.is_keyframe),
    ):
        delays_s = samples.delays_s[rows]
        if (p99_delay_s := compute_p99(delays_s)) >= limit_s:
            worst_time_s = samples.receive_times_s[rows][delays_s.argmax()]
            stream = next(each for each in reversed(pair.streams) if each.request.start_time_s <= worst_time_s)
            message = (
                f"the p99 delay of {len(delays_s)} {noun} is {p99_delay_s * 1000:.0f} ms; delay_bound_ms is "
                f"{pair.delay_bound_s * 1000:g}; {np.count_nonzero(delays_s >= limit_s)} were late, the worst by "
                f"{(delays_s.max() - limit_s) * 1000:.0f} ms; {pair.describe_last_fault(worst_time_s)}"
            )
            yield stream.create_violation(kind, worst_time_s, message)


def _is_bound_applicable(stream: Stream) -> NDArray[np.bool_]:
    times_s, mask = stream.receive_times_s, stream.is_intact.copy()
    if not len(mask):
        return mask
    if stream.request.after_sequence is not None:
        # A frame is cached if it was published before the request, or before the stream began and replayed at once.
        mask &= stream.send_times_s >= stream.request.start_time_s
        is_cached = stream.send_times_s < stream.first_record_time_s + stream.pair.observations.clock_offset_s
        mask &= ~is_cached | (times_s > stream.first_frame_time_s + RECOVERY_LIMIT_S)
    for first_time_s, last_time_s in map(stream.pair.get_recovery_window_s, stream.pair.upstream_outages):
        mask &= (times_s < first_time_s) | (last_time_s < times_s)
    for start_time_s, end_time_s in stream.pair.slowdown_intervals_s:
        mask &= (times_s < start_time_s) | (end_time_s + RECOVERY_LIMIT_S < times_s)
    for _, start_time_s, end_time_s, _ in stream.pair.backlogs:
        mask &= (times_s < start_time_s) | (end_time_s < times_s)
    return mask
