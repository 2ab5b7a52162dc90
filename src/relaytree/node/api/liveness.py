"""When the origin sent the newest data that has reached this node, on this node's monotonic clock (sans-I/O).

The 2 s deadlines count from the fault. The last data before a fault left the origin before it, so deadlines that count
from the send time hold for any path delay, and a backlog that is read after a pause is recognized as stale.
The estimate needs no synchronized clocks, and a step of either wall clock shifts it by at most `MAX_PATH_DELAY_S`.
"""

import math

MAX_PATH_DELAY_S = 0.4
# The estimate may advance this much faster than the origin's clock, so that it recovers from drift and small steps.
_CLOCK_RATE_TOLERANCE = 1.05
# A backlog is read in much less than this time. Frames that stay stale for longer indicate a clock step instead.
_MAX_BACKLOG_DURATION_S = 0.5
_STALE_AGE_S = 1.0


class LivenessEstimator:
    __slots__ = ("_origin_time_us", "_path_delay_s", "_stale_since_s", "send_time_s")

    def __init__(self) -> None:
        self.send_time_s = -math.inf
        self._origin_time_us: int | None = None
        self._path_delay_s = 0.0
        self._stale_since_s = math.inf

    def is_fresh(self, now_s: float) -> bool:
        return now_s - self.send_time_s < _STALE_AGE_S

    def record_frame(self, origin_time_us: int, wall_delay_s: float, now_s: float) -> None:
        """Account for the newest frame, whose delay is `wall_delay_s` according to the two wall clocks."""
        self._path_delay_s = min(max(wall_delay_s, 0.0), MAX_PATH_DELAY_S)
        send_time_s = now_s - self._path_delay_s
        previous_time_us = self._origin_time_us
        if previous_time_us is not None and origin_time_us >= previous_time_us:
            interval_s = (origin_time_us - previous_time_us) * (_CLOCK_RATE_TOLERANCE / 1e6)
            if now_s - self.send_time_s - interval_s < _STALE_AGE_S:
                self._stale_since_s = math.inf
            elif self._stale_since_s > now_s:
                self._stale_since_s = now_s
            if now_s - self._stale_since_s < _MAX_BACKLOG_DURATION_S:
                send_time_s = min(send_time_s, self.send_time_s + interval_s)
        self._origin_time_us = origin_time_us
        self.send_time_s = max(self.send_time_s, send_time_s)

    def record_keepalive(self, now_s: float) -> None:
        self._origin_time_us = None
        self.send_time_s = max(self.send_time_s, now_s - self._path_delay_s)

    def estimate_send_time(self, origin_time_us: int) -> float:
        """Return the send time of a frame that is not newer than the newest one, or -inf if it is unknown."""
        if self._origin_time_us is None:
            return -math.inf
        return self.send_time_s - max(0, self._origin_time_us - origin_time_us) / 1e6
