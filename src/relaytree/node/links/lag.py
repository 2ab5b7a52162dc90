"""How far a link or a process is behind, and which share of its load it can sustain. See journal/overload.md."""

import math
from collections import deque
from itertools import takewhile

from relaytree.node.timing import (
    HEARTBEAT_INTERVAL_S,
    MAX_ADMISSION_LAG_S,
    MAX_LAG_S,
    PING_INTERVAL_S,
    REROUTING_TIMEOUT_S,
    SUSPICION_TIMEOUT_S,
    TRIAL_DURATION_S,
)

_SAMPLE_COUNT = 12
# One stall of a machine or one retransmission delays fewer consecutive samples than this.
_CONFIRMING_SAMPLE_COUNT = 3
# Smaller changes of the lag are noise.
_MIN_LAG_CHANGE_S = 0.004
_MAX_CLOCK_DRIFT = 0.0005
# This share of the capacity stays free, so that the queue drains.
_DRAIN_SHARE = 0.05
_MAX_RELIEVED_LAG_S = 1.5 * MAX_LAG_S


class LagMonitor:
    __slots__ = ("_interruption_end_s", "_relief_time_s", "_samples", "lag_time_s", "start_time_s")

    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=_SAMPLE_COUNT)  # Time and lag, the latest first.
        self._relief_time_s = self._interruption_end_s = -math.inf
        self.start_time_s = -math.inf  # Since then, the queue has not been empty.
        self.lag_time_s = -math.inf  # The latest time at which `is_lagging` held.

    def record_lag(self, lag_s: float, now_s: float) -> None:
        samples = self._samples
        if lag_s <= MAX_ADMISSION_LAG_S / 2 or now_s - lag_s < self._interruption_end_s:
            samples.clear()
            return
        if samples and now_s - samples[0][0] < HEARTBEAT_INTERVAL_S / 4:  # Both ended the same stall.
            samples.popleft()
        if not self.get_lag_s(now_s):
            samples.clear()
            self.start_time_s = now_s
        samples.appendleft((now_s, lag_s))
        if self.is_lagging(now_s):
            self.lag_time_s = now_s

    def record_interruption(self, now_s: float) -> None:
        """The link or its receiver was stopped. The backlog waits for tokens, which the sender notices only later."""
        self._interruption_end_s = now_s + SUSPICION_TIMEOUT_S + HEARTBEAT_INTERVAL_S

    def has_queue(self, now_s: float) -> bool:
        return len(self._samples) > 1 and self.get_lag_s(now_s) > 0

    def get_lag_s(self, now_s: float) -> float:
        """Return 0 if the latest sample is outdated. Behind a long queue, samples are far apart."""
        if not self._samples:
            return 0.0
        time_s, lag_s = self._samples[0]
        return lag_s if now_s - time_s < TRIAL_DURATION_S + min(lag_s, TRIAL_DURATION_S) else 0.0

    def is_lagging(self, now_s: float) -> bool:
        """Return whether the last two samples exceed `MAX_ADMISSION_LAG_S`."""
        is_late = self.get_lag_s(now_s) > MAX_ADMISSION_LAG_S
        return is_late and len(self._samples) > 1 and self._samples[1][1] > MAX_ADMISSION_LAG_S

    def is_lag_growing(self, now_s: float) -> bool:
        """Return whether the lag exceeds `MAX_ADMISSION_LAG_S`, and has grown since the last relief."""
        if self.get_lag_s(now_s) <= MAX_ADMISSION_LAG_S:
            return False
        samples = self._get_unrelieved_samples()
        if len(samples) < 2:
            return len(samples) == len(self._samples) and samples[0][1] > MAX_LAG_S
        return samples[0][1] > samples[-1][1] + _MIN_LAG_CHANGE_S

    def is_overloaded(self, now_s: float) -> bool:
        """Return whether the lag exceeds `MAX_LAG_S`, and has been growing for several samples."""
        # A relieved queue drains slowly, and each burst would otherwise lift it above the threshold again.
        max_lag_s = _MAX_RELIEVED_LAG_S if self._relief_time_s > self.start_time_s else MAX_LAG_S
        if (lag_s := self.get_lag_s(now_s)) <= max_lag_s or not self.is_lag_growing(now_s):
            return False
        count = _CONFIRMING_SAMPLE_COUNT - (lag_s > _CONFIRMING_SAMPLE_COUNT * MAX_LAG_S)
        lags_s = [lag_s for _, lag_s in self._get_unrelieved_samples()[:count]]
        return len(lags_s) == count and min(lags_s) > MAX_ADMISSION_LAG_S and lags_s[0] > lags_s[-1]

    def has_long_queue(self, now_s: float) -> bool:
        """Return whether a queue that makes every frame late is not draining."""
        if self.get_lag_s(now_s) <= 2 * MAX_LAG_S or len(self._samples) < _CONFIRMING_SAMPLE_COUNT:
            return False
        return (
            MAX_LAG_S < self._samples[_CONFIRMING_SAMPLE_COUNT - 1][1] < self._samples[0][1] + MAX_ADMISSION_LAG_S / 2
        )

    def has_lag_lasted(self, now_s: float) -> bool:
        """Return whether the queue has outlasted a slow start, a burst of losses, and the time to route around it."""
        return now_s >= self.start_time_s + REROUTING_TIMEOUT_S

    def compute_excess_share(self) -> float:
        """Return the share of the load that must go.

        The threshold is usually crossed in a burst, so the growth counts as that of at least half a keyframe interval.
        A long queue shows a large shortage, and must drain quickly.
        """
        samples = self._get_unrelieved_samples()
        (end_s, lag_s), (start_s, first_lag_s) = samples[0], samples[-1]
        growth_rate = (lag_s - first_lag_s) / max(end_s - start_s, PING_INTERVAL_S)
        return min(1.0, growth_rate + _DRAIN_SHARE + max(0.0, lag_s - 2 * MAX_LAG_S) / (2 * MAX_LAG_S))

    def record_relief(self, now_s: float) -> None:
        """Load was removed. Only what is sent after the sender has learned that tells whether it was enough."""
        self._relief_time_s = now_s + HEARTBEAT_INTERVAL_S

    def _get_unrelieved_samples(self) -> list[tuple[float, float]]:
        # A long queue does not postpone the next relief further, because its frames are late in any case.
        time_s = self._relief_time_s
        return list(takewhile(lambda sample: sample[0] - min(sample[1], TRIAL_DURATION_S) >= time_s, self._samples))


class TransitBaseline:
    """The transit time of a connection without a queue. It includes the offset between the two monotonic clocks."""

    __slots__ = ("_baseline_s", "_min_transit_s", "_previous_min_transit_s", "_update_time_s", "_window_end_s")

    def __init__(self) -> None:
        self._baseline_s = self._min_transit_s = self._previous_min_transit_s = math.inf
        self._update_time_s = self._window_end_s = 0.0

    def measure_excess_s(self, transit_s: float, now_s: float) -> float:
        if now_s >= self._window_end_s:
            # A queue grows or drains. A delay that stays the same is that of a longer path.
            is_constant = abs(self._min_transit_s - self._previous_min_transit_s) < _MIN_LAG_CHANGE_S
            if is_constant and self._min_transit_s > self._baseline_s + MAX_ADMISSION_LAG_S / 2:
                self._baseline_s = self._min_transit_s
            self._previous_min_transit_s, self._min_transit_s = self._min_transit_s, math.inf
            self._window_end_s = now_s + PING_INTERVAL_S
        self._min_transit_s = min(self._min_transit_s, transit_s)
        self._baseline_s = min(self._baseline_s + (now_s - self._update_time_s) * _MAX_CLOCK_DRIFT, transit_s)
        self._update_time_s = now_s
        return transit_s - self._baseline_s
