"""The real capacity of a link, or of all links of a node, as its queues show it. See journal/overload.md."""

import math
from collections import deque
from itertools import islice, pairwise, takewhile
from typing import NamedTuple

from relaytree.model.refusal import Refusal
from relaytree.model.sizing import KBIT_PER_BYTE
from relaytree.node.core.links.measured_capacity import MeasuredCapacity
from relaytree.node.timing import (
    ADMISSION_PROBE_DURATION_S,
    AVOIDANCE_DURATION_S,
    CHECK_INTERVAL_S,
    HEARTBEAT_INTERVAL_S,
    MAX_ADMISSION_LAG_S,
    MAX_LAG_S,
    MIN_ADMISSION_PROBE_DURATION_S,
    MIN_QUEUE_DURATION_S,
    MIN_QUEUE_LAG_S,
    OVERLAP_DURATION_S,
    RECOVERY_BOUND_S,
)

_SAMPLE_COUNT = round(RECOVERY_BOUND_S / CHECK_INTERVAL_S)  # A common keyframe interval.
_TREND_SAMPLE_COUNT = 5  # They span two heartbeats.
# These shares of a capacity stay free, so that a queue drains, and so that a replay causes none.
_DRAIN_SHARE, _REPLAY_SHARE = 0.025, 0.25
_MAX_DRAIN_SHARE = 0.5
_RELIEF_DELAY_S = 3 * HEARTBEAT_INTERVAL_S  # For `Unsubscribe` to reach the sender, and for two heartbeats.
# A rate is that of a bottleneck if this many samples deviate from their mean by less than this share of it.
_MIN_STEADY_SAMPLE_COUNT, _MAX_STEADY_DEVIATION = 6, 0.08
_CARRIED_RATE_DECAY = 0.002 * CHECK_INTERVAL_S  # For each sample.
_RATE_RESOLUTION_KBPS = 160.0  # Two TCP segments in the time of `compute_recent_rate_kbps`.


class _Sample(NamedTuple):
    time_s: float
    received_kbit: float
    lag_s: float
    load_kbps: float
    replayed_kbit: float  # Part of `received_kbit`.


class CapacityEstimator:
    """While a path has a queue, its delivery rate is its capacity. Without one, that rate is a lower bound.

    `capacity_kbps` follows every queue, for quick moves. Admission uses only `measured`.
    """

    def __init__(self, retention_s: float = AVOIDANCE_DURATION_S) -> None:
        self.measured = MeasuredCapacity(retention_s)
        self._samples: deque[_Sample] = deque(maxlen=_SAMPLE_COUNT + 1)  # The latest first.
        self._relieved_lag_s = 0.0  # The lag at which load was last shed from the present queue.
        self._load_drop_time_s = -math.inf
        self.capacity_kbps = math.inf
        self._queued_kbps = self._peak_kbps = 0.0  # The rate of the latest queue, and the highest since then.
        self.load_kbps = self.lag_s = self.queue_duration_s = 0.0  # The load is the sum of the channels' mean rates.
        self._carried_kbps = 0.0  # The highest recent rate over a keyframe interval that left no queue.
        self.replayed_size = 0  # The bytes of all requested frames. The caller adds to it.
        self.has_queue = False
        self.has_recovered = False  # The latest queue ended in a burst above its load, so it was only a stall.
        self.queue_start_s = math.inf  # Since then, every sample has had a lag.
        self.slowdown_start_s = math.inf  # The estimated start of that queue's cause.
        self.queue_time_s = -math.inf  # The latest time at which `has_queue` held.
        self._shortage_time_s = -math.inf  # The same for `is_short` and `is_lagging` together.

    @property
    def is_lagging(self) -> bool:
        return self.has_queue and self.lag_s > MAX_ADMISSION_LAG_S

    @property
    def is_overloaded(self) -> bool:
        """Whether load must be removed. A burst or a stall causes a queue too, but one that soon drains."""
        # A relieved queue drains slowly, and must grow again before it counts.
        max_lag_s = min(max(MAX_LAG_S, self._relieved_lag_s + MAX_ADMISSION_LAG_S), 3 * MAX_LAG_S)
        if not self.has_queue or self.lag_s <= max_lag_s:
            return False
        is_draining = any(
            each.lag_s > self.lag_s + MAX_ADMISSION_LAG_S / 2 for each in islice(self._samples, _TREND_SAMPLE_COUNT)
        )
        return not is_draining and self.lag_s * self.queue_duration_s > MAX_LAG_S * OVERLAP_DURATION_S

    @property
    def has_evidence(self) -> bool:
        """Whether the present queue is known to be that of a bottleneck. Only then may it end a stream."""
        return self.measured.evidence_time_s >= self.queue_start_s

    @property
    def is_short(self) -> bool:
        return self.has_queue and self.load_kbps > self.capacity_kbps

    @property
    def has_lasting_shortage(self) -> bool:
        """Whether channels should move before `is_overloaded` holds, because the lags of several links add up."""
        return self.is_lagging and self.is_short and self.queue_duration_s > ADMISSION_PROBE_DURATION_S

    @property
    def is_balanced(self) -> bool:
        """Whether the load equals the capacity, within the error of the measurement. The queue then hardly grows."""
        return abs(self.load_kbps - self.capacity_kbps) < _DRAIN_SHARE / 2 * self.load_kbps

    @property
    def is_severely_short(self) -> bool:
        """Whether the frames of all channels are late, or will be before a relief takes effect."""
        return self.has_collapsed or (self.is_overloaded and self.lag_s > 2 * MAX_LAG_S)

    @property
    def has_lost_capacity(self) -> bool:
        """Whether the path has carried more than it does now. Otherwise its queue results from growing load."""
        return self.capacity_kbps < (1 - _DRAIN_SHARE) * self._carried_kbps

    @property
    def has_collapsed(self) -> bool:
        return self.is_overloaded and self.capacity_kbps < self.load_kbps / 2

    def record_sample(self, received_size: int, lag_s: float, load_kbps: float, now_s: float) -> None:
        samples = self._samples
        sample = _Sample(now_s, received_size * KBIT_PER_BYTE, lag_s, load_kbps, self.replayed_size * KBIT_PER_BYTE)
        if samples and not (samples[0].load_kbps or self.lag_s):
            samples.clear()
        if samples and load_kbps < samples[0].load_kbps:
            self.record_load_drop(now_s)
        samples.appendleft(sample)
        self.lag_s, self.load_kbps = lag_s, load_kbps
        if self.queue_start_s == math.inf:
            self.slowdown_start_s = now_s - lag_s - CHECK_INTERVAL_S
        self.queue_start_s = min(self.queue_start_s, now_s) if lag_s > MIN_QUEUE_LAG_S else math.inf
        self.queue_duration_s = max(0.0, now_s - self.queue_start_s)
        self.has_queue = self.queue_duration_s > MIN_QUEUE_DURATION_S and len(samples) > 1
        if self.has_queue:
            self.queue_time_s = now_s
            self.capacity_kbps = _compute_rate_kbps(sample, self._list_queued_samples()[-1])
            self._queued_kbps = self._peak_kbps = self.capacity_kbps
            if self.is_short and self.is_lagging:
                self._shortage_time_s = now_s
        elif self.capacity_kbps < math.inf:
            self._relieved_lag_s = 0.0
            self.capacity_kbps = max(self.capacity_kbps, _compute_rate_kbps(sample, samples[-1], MAX_LAG_S))
            self._peak_kbps = max(self._peak_kbps, self.capacity_kbps, self._compute_burst_kbps())
        if self.measured.get_kbps(now_s) < math.inf:
            self.measured.record_carried_rate(self._compute_proven_rate_kbps())
        self._carried_kbps *= 1 - _CARRIED_RATE_DECAY
        if not lag_s and len(samples) == samples.maxlen:
            self._carried_kbps = max(self._carried_kbps, _compute_rate_kbps(sample, samples[-1]))
        if self.is_overloaded:
            self.has_recovered = False
        elif now_s < self.queue_time_s + MIN_QUEUE_DURATION_S:  # Later, a rate limiter has tokens for a burst again.
            self.has_recovered |= self._compute_burst_kbps() > max(each.load_kbps for each in samples)

    def clear_samples(self) -> None:
        self._samples.clear()

    def record_relief(self) -> None:
        self._relieved_lag_s = self.lag_s

    def record_load_drop(self, now_s: float) -> None:
        self._load_drop_time_s = now_s

    def is_relief_pending(self, now_s: float) -> bool:
        """Return whether the load fits, and `lag_s` is that of bytes which the sender queued before it did."""
        return not self.is_short and now_s - self.lag_s < self._load_drop_time_s + _RELIEF_DELAY_S

    def is_valid(self, now_s: float) -> bool:
        return now_s < self.queue_time_s + RECOVERY_BOUND_S or self.has_recent_shortage(now_s)

    def has_recent_shortage(self, now_s: float) -> bool:
        return now_s < self._shortage_time_s + AVOIDANCE_DURATION_S

    def is_full(self, extra_kbps: float, now_s: float) -> bool:
        """Return whether `extra_kbps` would leave no room for a replay. A burst shows that a limit has ended."""
        has_room = min(self.load_kbps + extra_kbps, self._queued_kbps) < (1 - _REPLAY_SHARE) * self._peak_kbps
        return now_s < self.queue_time_s + ADMISSION_PROBE_DURATION_S + MIN_ADMISSION_PROBE_DURATION_S and (
            self.is_lagging or not has_room
        )

    def is_near_measured_capacity(self, now_s: float) -> bool:
        return self.load_kbps > (1 - _REPLAY_SHARE) * self.measured.get_kbps(now_s)

    def can_carry_load(self, extra_kbps: float = 0.0) -> bool:
        free_share = _REPLAY_SHARE if self.is_lagging else _DRAIN_SHARE
        return self.load_kbps + extra_kbps <= (1 - free_share) * self.capacity_kbps

    def can_add_load(self, extra_kbps: float, now_s: float) -> bool:
        """Return whether a request may start now, even as a probe. Otherwise it waits for a queue to drain."""
        if self.is_overloaded or (self.has_queue and self.measured.get_kbps(now_s) < math.inf):
            return self.can_carry_load(extra_kbps)
        return self.measured.can_probe(self.load_kbps, extra_kbps, now_s)

    def confirm_excess(self, now_s: float) -> bool:
        """Return whether the load exceeds `measured` and has a queue that confirms it."""
        if self.measured.can_carry(self.load_kbps, now_s):
            return False
        return (self.has_queue and not self.can_carry_load()) or self.measured.evidence_time_s == now_s

    def compute_excess_kbps(self, max_lag_s: float = 2 * MAX_LAG_S) -> float:
        """Return the part of `load_kbps` that must go. Requires `has_queue`. A lag above `max_lag_s` drains quickly."""
        drain_share = min(
            _DRAIN_SHARE + max(0.0, self.lag_s - max_lag_s) / ADMISSION_PROBE_DURATION_S, _MAX_DRAIN_SHARE
        )
        return self.load_kbps - (1 - drain_share) * self.capacity_kbps / self._compute_activity()

    def compute_recent_rate_kbps(self) -> float:
        samples = list(islice(self._samples, _TREND_SAMPLE_COUNT - 1))
        return _compute_rate_kbps(samples[0], samples[-1]) if len(samples) > 1 else 0.0

    def compute_min_rate_kbps(self) -> float:
        """Return a rate that `compute_recent_rate_kbps` stays above for as long as the queue's cause is unchanged."""
        count = len(self._list_queued_samples())
        return self.capacity_kbps - 2 * self._compute_deviation_kbps(count) - _RATE_RESOLUTION_KBPS

    def is_part_of(self, total: "CapacityEstimator") -> bool:
        """Return whether this path gets what others leave of the constant rate of `total`, which includes it."""
        count = len(self._list_queued_samples())
        if not _MIN_STEADY_SAMPLE_COUNT < count <= len(total._samples):
            return False
        if (deviation_kbps := self._compute_deviation_kbps(count)) < 2 * _RATE_RESOLUTION_KBPS:
            return False  # Whole segments alone make a constant rate vary that much.
        max_deviation_kbps = min(deviation_kbps / 2, _MAX_STEADY_DEVIATION * total.capacity_kbps)
        return total._compute_deviation_kbps(count) < max_deviation_kbps

    def describe_shortage(self, resource: str, extra_kbps: float = 0.0) -> Refusal:
        required_mbps = (self.load_kbps + extra_kbps) / 1000
        available_mbps = (
            self.capacity_kbps if self.has_queue else min(self.capacity_kbps, self.measured.limit_kbps)
        ) / 1000
        values = f"{required_mbps:.2f} Mbit/s required, {available_mbps:.2f} Mbit/s measured"
        return Refusal("capacity", f"{resource}: {values}, {1000 * self.lag_s:.0f} ms queued")

    def _list_queued_samples(self) -> list[_Sample]:
        start_s = max(self.queue_start_s, self._samples[0].time_s - ADMISSION_PROBE_DURATION_S)
        return [each for index, each in enumerate(self._samples) if each.time_s >= start_s or index < 2]

    def _compute_proven_rate_kbps(self) -> float:
        """Return a lower bound of the capacity since the latest evidence, whether or not the path has a queue.

        Bytes that waited for a retransmission arrive at once, but have crossed the path during their lag.
        """
        samples = list(takewhile(lambda each: each.time_s >= self.measured.evidence_time_s, self._samples))
        if len(samples) < 2:
            return 0.0
        return _compute_rate_kbps(samples[0], samples[-1], MAX_LAG_S + max(each.lag_s for each in samples))

    def _compute_burst_kbps(self) -> float:
        samples = self._samples
        return _compute_rate_kbps(samples[0], samples[min(2, len(samples) - 1)], MAX_LAG_S)

    def _compute_deviation_kbps(self, sample_count: int) -> float:
        rates_kbps = [_compute_rate_kbps(*pair) for pair in pairwise(list(self._samples)[:sample_count])]
        return math.dist(rates_kbps, [sum(rates_kbps) / len(rates_kbps)] * len(rates_kbps)) / math.sqrt(len(rates_kbps))

    def _compute_activity(self) -> float:
        """Return the rate at which the channels were recently sent, as a share of their mean rates."""
        last, first = self._samples[0], self._samples[-1]
        duration_s = max(0.0, (last.time_s - last.lag_s) - (first.time_s - first.lag_s))
        load_kbps = max(1.0, sum(each.load_kbps for each in self._samples) / len(self._samples))
        # The part of a keyframe interval that has no samples counts at the mean rate.
        missing_s = max(CHECK_INTERVAL_S, RECOVERY_BOUND_S - duration_s)
        sent_kbit = last.received_kbit - first.received_kbit
        if not self.is_short:  # The queue of a replay then drains without shedding.
            sent_kbit -= last.replayed_kbit - first.replayed_kbit
        return (max(sent_kbit, 0.0) / load_kbps + missing_s) / (duration_s + missing_s)


def _compute_rate_kbps(last: _Sample, first: _Sample, burst_s: float = 0.0) -> float:
    """`burst_s` allows for a burst that a rate limiter passes at once."""
    return max(0.0, last.received_kbit - first.received_kbit) / (last.time_s - first.time_s + burst_s)
