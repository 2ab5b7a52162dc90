"""The offset between the monotonic clocks at the two ends of a link (sans-I/O).

No message arrives before it is sent. So each heartbeat gives an upper bound of the offset, and each ping a lower bound.
A queue or a pause only loosens a bound, so the tightest ones are kept. The error of their midpoint is half the
difference between the lowest delays of the two directions.
"""

import math

from relaytree.node.core.wire import Heartbeat

_MAX_CLOCK_DRIFT = 1e-4  # A faster drift makes the bounds contradict each other, which corrects them too.
_TIMESTAMP_RESOLUTION_MS = 1.0
_MIN_CHANGE_MS = 2.0  # Each change is announced for every channel to every descendant.


class ClockOffsetEstimator:
    def __init__(self) -> None:
        self.offset_ms = 0  # This node's clock minus the source's.
        self.ping_count = 0
        self._min_offset_ms, self._max_offset_ms = -math.inf, math.inf
        self._update_time_s = 0.0

    @property
    def max_error_ms(self) -> float:
        return (self._max_offset_ms - self._min_offset_ms) / 2

    def record_heartbeat(self, heartbeat: Heartbeat, now_s: float) -> bool:
        """Return whether `offset_ms` has changed."""
        drift_ms, self._update_time_s = 1000 * abs(now_s - self._update_time_s) * _MAX_CLOCK_DRIFT, now_s
        old_min_ms, old_max_ms = self._min_offset_ms - drift_ms, self._max_offset_ms + drift_ms
        min_ms, max_ms = -math.inf, 1000 * now_s - heartbeat.send_time_ms
        if heartbeat.ping_time_ms is not None:
            min_ms = heartbeat.ping_time_ms - heartbeat.send_time_ms - _TIMESTAMP_RESOLUTION_MS
        if min_ms <= old_max_ms and old_min_ms <= max_ms:
            min_ms, max_ms = max(min_ms, old_min_ms), min(max_ms, old_max_ms)
        elif heartbeat.ping_time_ms is None:
            min_ms = max_ms - (old_max_ms - old_min_ms)
        else:  # The source has another clock, as after a reboot.
            self.ping_count = 0
        self.ping_count += heartbeat.ping_time_ms is not None
        self._min_offset_ms, self._max_offset_ms = min_ms, max_ms
        if not self.ping_count or abs((min_ms + max_ms) / 2 - self.offset_ms) < _MIN_CHANGE_MS:
            return False
        self.offset_ms = round((min_ms + max_ms) / 2)
        return True
