"""The *lag* of a link: its queueing delay outside the sender's token bucket. See journal/overload.md."""

import math
import statistics
from collections import deque
from itertools import pairwise

from relaytree.model.sizing import KBIT_PER_BYTE
from relaytree.node.core.wire import BatchingHeartbeat, Heartbeat
from relaytree.node.timing import (
    HEARTBEAT_INTERVAL_S,
    MAX_ADMISSION_LAG_S,
    MAX_LAG_S,
    PING_INTERVAL_S,
    SPARSE_PING_DELAY_S,
    SUSPICION_TIMEOUT_S,
)

# Smaller changes of the lag are noise.
_MIN_LAG_CHANGE_S = 0.004
_MAX_CLOCK_DRIFT = 0.0005
_SMOOTHING_FACTOR = 0.25
# A lag below `MAX_ADMISSION_LAG_S` counts only above a multiple of the mean of this many samples without a queue.
_JITTER_SAMPLE_COUNT = 200
_JITTER_FACTOR, _SENSITIVE_JITTER_FACTOR = 5, 1.5
_MIN_PING_COUNT, _MAX_PING_COUNT = 4, 17
_MAX_READ_JITTER_S = 0.005  # The ticks of two nodes that do not wait for a CPU cause less.


class LagMeter:
    def __init__(self) -> None:
        self._interruption_end_s = -math.inf
        self._previous_lag_s = self._jitter_s = 0.0
        self._jitter_sample_count = 0
        self.is_sensitive = False  # Set it after a real shortage, so that a small excess fails its probe.
        self.unfiltered_lag_s = 0.0  # Of the latest sample, even if it is within the jitter.
        self._partial_read_share = 0.0  # A moving average of whether a check finds an incomplete message.
        self.reset_connection()

    @property
    def has_jitter(self) -> bool:
        """Whether the path's jitter alone separates the parts of a message, as a bottleneck does."""
        return self._ping_jitter.jitter_s > _MAX_READ_JITTER_S

    @property
    def has_heartbeat_lag(self) -> bool:
        """Whether the latest heartbeat's lag can count without a split message."""
        return self._heartbeat_lag_s > MAX_ADMISSION_LAG_S

    def is_heartbeat_late(self, host_delay_s: float) -> bool:
        return self._heartbeat_lag_s > MAX_LAG_S + host_delay_s

    def reset_connection(self) -> None:
        self._baseline, self._ping_jitter = _TransitBaseline(), _PingJitter()
        self.discard_heartbeat()

    def discard_heartbeat(self) -> None:
        """The link was idle or silent, so the time since its latest heartbeat is no lag."""
        self._due_time_s = math.inf  # The first write after this time includes the next heartbeat.
        self._heartbeat_lag_s, self._heartbeat_size = 0.0, 0

    def record_interruption(self, now_s: float) -> None:
        """The link or its receiver was stopped. The backlog waits for tokens, which the sender notices only later."""
        self.discard_heartbeat()
        self._interruption_end_s = now_s + SUSPICION_TIMEOUT_S + HEARTBEAT_INTERVAL_S

    def record_own_stall(self, stall_s: float, now_s: float) -> None:
        self._due_time_s += stall_s
        if stall_s > MAX_LAG_S:
            self.record_interruption(now_s)

    def record_heartbeat(self, heartbeat: Heartbeat, received_size: int, is_after_stall: bool, now_s: float) -> None:
        """With `is_after_stall`, the heartbeat may have waited for this process and not for the link."""
        if heartbeat.ping_time_ms is not None:
            self._ping_jitter.record_transit((heartbeat.send_time_ms - heartbeat.ping_time_ms) / 1000)
        excess_s = self._baseline.measure_excess_s(now_s - heartbeat.send_time_ms / 1000, now_s)
        lag_s = max(0.0, excess_s - heartbeat.token_wait_ms / 1000)
        if now_s - lag_s < self._interruption_end_s:
            lag_s = 0.0
        self._heartbeat_lag_s = min(lag_s, self._heartbeat_lag_s) if is_after_stall else lag_s
        self._heartbeat_size = received_size
        interval_s = PING_INTERVAL_S if heartbeat.is_sparse else HEARTBEAT_INTERVAL_S
        self._due_time_s = now_s + interval_s + SPARSE_PING_DELAY_S * isinstance(heartbeat, BatchingHeartbeat)

    def record_jitter(self) -> None:
        """Count the latest lag as normal for the path and the machines."""
        self._jitter_sample_count = min(self._jitter_sample_count + 1, _JITTER_SAMPLE_COUNT)
        self._jitter_s += (min(self._heartbeat_lag_s, MAX_ADMISSION_LAG_S) - self._jitter_s) / self._jitter_sample_count

    def sample_lag_s(
        self, received_size: int, receive_time_s: float, is_inside_message: bool, rate_kbps: float, now_s: float
    ) -> float:
        """Call this once per check, with the rate of the sender's token bucket.

        A bottleneck delivers bytes continuously, and cuts messages anywhere. A busy machine only delays whole writes.
        """
        self._partial_read_share += _SMOOTHING_FACTOR * (is_inside_message - self._partial_read_share)
        if receive_time_s < now_s - (SUSPICION_TIMEOUT_S if is_inside_message else HEARTBEAT_INTERVAL_S):
            # In a shared FIFO queue, the bytes of other connections can separate those of this one by the whole lag.
            max_pause_s = min(self._heartbeat_lag_s, 2 * SUSPICION_TIMEOUT_S)
            if now_s < receive_time_s + max_pause_s:
                return self._previous_lag_s
            self.unfiltered_lag_s = 0.0
            return 0.0
        # Bytes that arrive without a heartbeat between them were all queued within one heartbeat interval.
        max_token_wait_s = (received_size - self._heartbeat_size) * KBIT_PER_BYTE / max(rate_kbps, 1)
        overdue_s = receive_time_s - self._due_time_s - max_token_wait_s
        lag_s = self.unfiltered_lag_s = self._heartbeat_lag_s + max(0.0, overdue_s)
        if self._partial_read_share > _SMOOTHING_FACTOR:
            factor = _SENSITIVE_JITTER_FACTOR if self.is_sensitive else _JITTER_FACTOR
            max_noise_s = min(factor * self._jitter_s, MAX_ADMISSION_LAG_S)
            max_noise_s = max(max_noise_s, min(factor * self._ping_jitter.jitter_s, MAX_LAG_S))
        else:
            max_noise_s = MAX_ADMISSION_LAG_S if self._previous_lag_s > MAX_ADMISSION_LAG_S else MAX_LAG_S
        self._previous_lag_s = lag_s if lag_s > max_noise_s else 0.0
        return self._previous_lag_s


class _PingJitter:
    """The median change between the transit times of consecutive pings. They do not pass the queue of the frames."""

    __slots__ = ("_jitter_s", "_transits_s")

    def __init__(self) -> None:
        self._jitter_s: float | None = 0.0  # None until it is read, which only a sign of a queue causes.
        self._transits_s: deque[float] = deque(maxlen=_MAX_PING_COUNT)

    @property
    def jitter_s(self) -> float:
        if self._jitter_s is None:
            self._jitter_s = statistics.median_low(abs(new - old) for old, new in pairwise(self._transits_s))
        return self._jitter_s

    def record_transit(self, transit_s: float) -> None:
        self._transits_s.append(transit_s)
        if len(self._transits_s) >= _MIN_PING_COUNT:
            self._jitter_s = None


class _TransitBaseline:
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
