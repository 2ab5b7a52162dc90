"""Whether a link has lasting evidence of a bottleneck. See journal/admission-by-lasting-evidence.md.

Behind a full bottleneck, the lag keeps growing while bytes arrive continuously, at a rate that does not rise. In slow
start the rate rises. A retransmission, jitter or a stall interrupts the bytes for about as long as the lag it causes.
"""

import math
from collections import deque
from itertools import pairwise, takewhile
from typing import NamedTuple

from relaytree.model.sizing import KBIT_PER_BYTE
from relaytree.node.timing import (
    CHECK_INTERVAL_S,
    EVIDENCE_DURATION_S,
    HEARTBEAT_INTERVAL_S,
    MAX_ADMISSION_LAG_S,
    MAX_LAG_S,
    MIN_QUEUE_LAG_S,
)

RETENTION_S = 2.5  # Above a common keyframe interval.
# The longer ones cover a bottleneck whose bytes pause, because it drops packets or passes only a few in a second.
_PERIODS_S = EVIDENCE_DURATION_S, 2 * EVIDENCE_DURATION_S, 3 * EVIDENCE_DURATION_S
_MIN_LAG_GROWTH_S = 0.004
# Jitter can cause a lag of this multiple of the longest recent wait, up to the second value.
_JITTER_FACTOR, _MAX_JITTER_LAG_S = 5, 0.06
_MAX_RATE_GROWTH_FACTOR = 1.25
# A busy sender also leaves a message incomplete, but not this often in `RETENTION_S`.
_MIN_WAIT_COUNT = 4
MIN_FULL_BUSY_SHARE = 0.7  # Some reads end with a message, even behind a full bottleneck.
_MIN_BURST_FACTOR = 1.5  # A rate limiter's saved tokens raise one sample by less than this.


class _Sample(NamedTuple):
    """A *wait* is the time between two reads inside one message. The last field alone is not cumulative."""

    time_s: float
    received_kbit: float
    lag_s: float
    wait_count: int
    wait_s: float
    max_wait_s: float


class BottleneckDetector:
    def __init__(self) -> None:
        self._samples: deque[_Sample] = deque()  # The latest first.
        self._partial_read_time_s = math.inf
        self._token_wait_end_s = -math.inf
        self._wait_count, self._wait_s, self._max_wait_s = 0, 0.0, 0.0

    def record_read(self, is_inside_message: bool, now_s: float) -> None:
        if (wait_s := now_s - self._partial_read_time_s) > 0:
            self._wait_count += 1
            self._wait_s += wait_s
            self._max_wait_s = max(self._max_wait_s, wait_s)
        self._partial_read_time_s = now_s if is_inside_message else math.inf

    def record_token_wait(self, now_s: float) -> None:
        """The sender's token bucket has split the messages so far, and may do so until the next heartbeat."""
        self._token_wait_end_s = now_s + HEARTBEAT_INTERVAL_S

    def record_sample(self, received_size: int, lag_s: float, now_s: float) -> None:
        max_wait_s = max(self._max_wait_s, now_s - self._partial_read_time_s)
        waits, self._max_wait_s = (self._wait_count, self._wait_s, max_wait_s), 0.0
        self._samples.appendleft(_Sample(now_s, received_size * KBIT_PER_BYTE, lag_s, *waits))
        while self._samples[-1].time_s < now_s - RETENTION_S:
            self._samples.pop()

    def measure_capacity_kbps(self) -> float:
        """Return the rate of a bottleneck that has been full for one of `_PERIODS_S`, or infinity."""
        last = self._samples[0]
        if last.lag_s <= MIN_QUEUE_LAG_S:
            return math.inf
        if last.lag_s <= min(_JITTER_FACTOR * max(sample.max_wait_s for sample in self._samples), _MAX_JITTER_LAG_S):
            return math.inf
        for duration_s in _PERIODS_S if last.lag_s > MAX_LAG_S else _PERIODS_S[:1]:
            if (capacity_kbps := self._measure_period_kbps(duration_s)) < math.inf:
                break
        return capacity_kbps

    def _measure_period_kbps(self, duration_s: float) -> float:
        last = self._samples[0]
        samples = self._list_samples(last.time_s - duration_s)
        if self._samples[-1].time_s > last.time_s - duration_s or (middle := len(samples) // 2) < 2:
            return math.inf
        new_lag_s, old_lag_s = (min(sample.lag_s for sample in half) for half in (samples[:middle], samples[middle:]))
        pause_s = max(sample.max_wait_s for sample in samples)
        if 4 * pause_s > duration_s:  # Each half may have one round trip's burst or two, which hides a rising rate.
            return math.inf
        if duration_s > EVIDENCE_DURATION_S and old_lag_s > MAX_ADMISSION_LAG_S:
            pause_s = 0.0  # The lag has outlasted several pauses, as those of the retransmissions behind a short queue.
        is_continuous = last.wait_count - samples[-1].wait_count >= _MIN_WAIT_COUNT and new_lag_s > 2 * pause_s
        was_full = (
            old_lag_s > MIN_QUEUE_LAG_S or _compute_busy_share(samples[middle], samples[-1]) > MIN_FULL_BUSY_SHARE
        )
        is_growing = was_full and old_lag_s < new_lag_s - max(_MIN_LAG_GROWTH_S, pause_s / 2)
        new_kbps, old_kbps = _compute_rate_kbps(last, samples[middle]), _compute_rate_kbps(samples[middle], samples[-1])
        is_full = is_continuous and is_growing and new_kbps < _MAX_RATE_GROWTH_FACTOR * old_kbps
        return _compute_rate_kbps(last, samples[-1]) if is_full else math.inf

    def compute_busy_share(self, now_s: float) -> float:
        """Return the share of the last `EVIDENCE_DURATION_S` in which the link waited for the rest of a message."""
        samples = self._list_samples(max(now_s - EVIDENCE_DURATION_S, self._token_wait_end_s))
        return _compute_busy_share(samples[0], samples[-1]) if len(samples) > 1 else 0.0

    def has_backlog(self, now_s: float) -> bool:
        """Return whether the link has lagged, other than by jitter, in the last `EVIDENCE_DURATION_S`."""
        samples = self._list_samples(now_s - EVIDENCE_DURATION_S)
        pause_s = max((sample.max_wait_s for sample in samples), default=0.0)
        return pause_s > 0 and any(sample.lag_s > max(MIN_QUEUE_LAG_S, pause_s) for sample in samples)

    def has_split_messages(self, now_s: float) -> bool:
        """Return whether the path has recently slowed a burst, such as a keyframe. Pacing does that too."""
        samples = self._list_samples(max(now_s - RETENTION_S, self._token_wait_end_s))
        return bool(samples) and samples[0].wait_count - samples[-1].wait_count >= _MIN_WAIT_COUNT

    def has_headroom(self, load_kbps: float, now_s: float) -> bool:
        """Return whether a recent burst has shown that the path carries far more than `load_kbps`."""
        return any(
            new.received_kbit - old.received_kbit
            > _MIN_BURST_FACTOR * load_kbps * (max(new.time_s - old.time_s, CHECK_INTERVAL_S) + new.max_wait_s)
            for new, old in pairwise(self._list_samples(now_s - RETENTION_S))
        )

    def _list_samples(self, start_s: float) -> list[_Sample]:
        return list(takewhile(lambda sample: sample.time_s >= start_s, self._samples))


def _compute_busy_share(last: _Sample, first: _Sample) -> float:
    return (last.wait_s - first.wait_s) / (last.time_s - first.time_s)


def _compute_rate_kbps(last: _Sample, first: _Sample) -> float:
    return (last.received_kbit - first.received_kbit) / (last.time_s - first.time_s)
