"""When the origin sent the newest data that has reached this node, on this node's monotonic clock (sans-I/O).

The 2 s deadlines count from the fault. The last data before a fault left the origin before it, so deadlines that count
from the send time hold for any path delay, and a backlog that is read after a pause is recognized as stale.
The estimate needs no synchronized clocks, and a step of either wall clock shifts it by at most `MAX_PATH_DELAY_S`.
"""

import math

from relaytree.node.interface import KEEPALIVE_INTERVAL_S

MAX_PATH_DELAY_S = 0.4
# The estimate may advance this much faster than the origin's clock, so that it recovers from drift and small steps.
_CLOCK_RATE_TOLERANCE = 1.05
# A frame is late if its estimated delay exceeds the channel's bound by this much.
_LATENESS_TOLERANCE_S = 0.2
# After an outage and at the start of a subscription, frames are late until one is this far within the bound, or at
# most this much later than the previous live frame.
_RECOVERY_MARGIN_S = 0.08
_MAX_RECOVERY_DURATION_S = 2.0  # Every stream has ended by then, and a wall clock may have stepped.
# A backlog from before a subscription is read in much less than this time. If all of a subscription's frames seem late
# for longer, the origin's clock has stepped back while the channel was not watched.
_MAX_BACKLOG_DURATION_S = 0.5
_STALE_AGE_S = 1.0
# Data that arrives this much later than the next frame or keepalive was due marks an outage.
_OUTAGE_SILENCE_S = 0.15
# A repair can be interrupted again by the same fault, so losses this soon after an outage's start belong to it.
_OUTAGE_DURATION_S = 1.2
# A longer silence is certainly a fault and not jitter, and its backlog causes losses for longer.
_LONG_SILENCE_S = 0.6
_LONG_OUTAGE_DURATION_S = 1.65


class LivenessEstimator:
    """`live_time_s` is the send time of the newest data that was not late. `is_late` is of the newest data."""

    __slots__ = (
        "_arrival_time_s",
        "_delay_bound_s",
        "_late_delay_s",
        "_live_wall_delay_s",
        "_max_silence_s",
        "_origin_time_us",
        "_outage_end_s",
        "_outage_start_s",
        "_path_delay_s",
        "_recovery_end_s",
        "_resynchronization_time_s",
        "_send_time_s",
        "is_late",
        "live_time_s",
    )

    def __init__(self) -> None:
        self.live_time_s = self._send_time_s = self._outage_start_s = self._outage_end_s = -math.inf
        self._arrival_time_s = self._max_silence_s = math.inf
        self._origin_time_us: int | None = None
        self._path_delay_s = self._late_delay_s = self._delay_bound_s = 0.0
        self.is_late = False
        self._live_wall_delay_s = MAX_PATH_DELAY_S  # Of the latest live frame, also of an earlier subscription.
        self._recovery_end_s = -math.inf  # In the future while no live frame has followed a silence.
        self._resynchronization_time_s: float | None = None  # None until the subscription's first frame.

    def start_subscription(self, delay_bound_s: float, arrival_interval_s: float) -> None:
        """The estimate is kept, so that a backlog is late also for a viewer that arrives after a pause."""
        self._late_delay_s = max(delay_bound_s, MAX_PATH_DELAY_S) + _LATENESS_TOLERANCE_S
        self._delay_bound_s = delay_bound_s
        self._max_silence_s = arrival_interval_s + _OUTAGE_SILENCE_S
        self._arrival_time_s, self._resynchronization_time_s = math.inf, None

    def is_fresh(self, now_s: float) -> bool:
        return now_s - self.live_time_s < _STALE_AGE_S

    def record_frame(self, origin_time_us: int, wall_delay_s: float, now_s: float) -> None:
        """Account for the newest frame, whose delay is `wall_delay_s` according to the two wall clocks."""
        if now_s - self._arrival_time_s > self._max_silence_s:
            self._record_outage(now_s)
        self._arrival_time_s = now_s
        self._path_delay_s = min(max(wall_delay_s, 0.0), MAX_PATH_DELAY_S)
        send_time_s = now_s - self._path_delay_s
        if self._resynchronization_time_s is None:
            self._resynchronization_time_s = now_s + _MAX_BACKLOG_DURATION_S
            self._recovery_end_s = max(self._recovery_end_s, self._resynchronization_time_s)
        previous_time_us = self._origin_time_us
        if (
            previous_time_us is not None
            and origin_time_us >= previous_time_us
            and now_s < self._resynchronization_time_s
        ):
            interval_s = (origin_time_us - previous_time_us) * (_CLOCK_RATE_TOLERANCE / 1e6)
            send_time_s = min(send_time_s, self._send_time_s + interval_s)
        self._origin_time_us = origin_time_us
        self._send_time_s = send_time_s = max(self._send_time_s, send_time_s)
        self.is_late = now_s - send_time_s >= self._late_delay_s or (
            now_s < self._recovery_end_s and wall_delay_s >= self._get_recovery_delay_s()
        )
        if not self.is_late:
            self.live_time_s, self._resynchronization_time_s = send_time_s, math.inf
            self._recovery_end_s, self._live_wall_delay_s = -math.inf, wall_delay_s

    def record_keepalive(self, now_s: float) -> None:
        silence_s = now_s - self._arrival_time_s
        if silence_s > KEEPALIVE_INTERVAL_S + _OUTAGE_SILENCE_S:
            self._record_outage(now_s)
        self._arrival_time_s = now_s
        # An origin that resumes may send keepalives before it reads the frames that waited for it.
        if now_s < self._recovery_end_s and abs(silence_s - KEEPALIVE_INTERVAL_S) > _OUTAGE_SILENCE_S:
            return
        self._origin_time_us, self._recovery_end_s, self.is_late = None, -math.inf, False
        self.live_time_s = self._send_time_s = max(self._send_time_s, now_s - self._path_delay_s)

    def find_outage_start(self, send_time_s: float) -> float:
        """Return the start of the outage to which a loss after `send_time_s` belongs, or infinity."""
        return self._outage_start_s if send_time_s < self._outage_end_s else math.inf

    def estimate_send_time(self, origin_time_us: int) -> float:
        """Return the send time of a frame that is not newer than the newest one, or -inf if it is unknown."""
        if self._origin_time_us is None:
            return -math.inf
        return self._send_time_s - max(0, self._origin_time_us - origin_time_us) / 1e6

    def _get_recovery_delay_s(self) -> float:
        # The second limit applies where the wall clocks are offset, or the path is near its bound.
        return max(self._delay_bound_s - _RECOVERY_MARGIN_S, self._live_wall_delay_s + _RECOVERY_MARGIN_S)

    def _record_outage(self, now_s: float) -> None:
        silence_s = now_s - self._arrival_time_s
        if silence_s > _MAX_RECOVERY_DURATION_S:  # As if the channel had not been watched.
            self._resynchronization_time_s = None
        elif self._origin_time_us is not None:  # Otherwise the channel was idle, and has no backlog.
            self._recovery_end_s = now_s + _MAX_RECOVERY_DURATION_S
        if self.live_time_s >= self._outage_end_s:
            self._outage_start_s = self.live_time_s
        duration_s = _LONG_OUTAGE_DURATION_S if silence_s > _LONG_SILENCE_S else _OUTAGE_DURATION_S
        self._outage_end_s = max(self._outage_end_s, self._outage_start_s + duration_s)
