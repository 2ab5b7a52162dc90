"""When the origin sent the newest data that has reached this node, on this node's monotonic clock (sans-I/O).

The 2 s deadlines count from the fault. The last data before a fault left the origin before it, so deadlines that count
from the send time hold for any path delay, and a backlog that is read after a pause is recognized as stale.
The estimate needs no synchronized clocks, and a step of either wall clock shifts it by at most `MAX_PATH_DELAY_S`.
"""

import math

from relaytree.node.timing import (
    KEEPALIVE_INTERVAL_S,
    OUTAGE_TIMEOUT_S,
    PARENT_TIMEOUT_S,
    RECOVERY_BOUND_S,
    REPAIR_DURATION_S,
)

MAX_PATH_DELAY_S = 0.4
# The estimate may advance this much faster than the origin's clock, so that it recovers from drift and small steps.
_CLOCK_RATE_TOLERANCE = 1.05
# A frame is late if its estimated delay exceeds the channel's bound by this much.
_LATENESS_TOLERANCE_S = 0.2
# After an outage and at the start of a subscription, frames are late until one is within the bound, or at most
# this much later than the previous live frame.
_RECOVERY_MARGIN_S = 0.08
# A backlog from before a subscription is read in much less than this time. If all of a subscription's frames seem late
# for longer, the origin's clock has stepped back while the channel was not watched.
_MAX_BACKLOG_DURATION_S = 0.5
# Data that arrives this much later than the next frame or keepalive was due marks an outage.
_OUTAGE_SILENCE_S = 0.15
# A longer silence is certainly a fault and not jitter, and its backlog causes losses for longer.
_LONG_SILENCE_S = 0.6
# The part of the bound that the connections of the publisher and the viewer take.
_CONNECTION_DELAY_S = 0.02
_MIN_CLOCK_STEP_S = 0.02
_MAX_CLOCK_DRIFT = 0.001
_FRAME_INTERVAL_WEIGHT = 1 / 32
_MAX_FRAME_INTERVAL_DECAY = 0.99


class _FrameIntervals:
    """The moving mean and the decaying maximum of the origin-time intervals between consecutive frames."""

    __slots__ = ("_max_s", "_mean_s")

    def __init__(self) -> None:
        self._mean_s = self._max_s = 0.0

    def record_interval(self, interval_s: float) -> None:
        self._mean_s += (interval_s - self._mean_s) * (_FRAME_INTERVAL_WEIGHT if self._mean_s else 1.0)
        self._max_s = max(interval_s, self._max_s * _MAX_FRAME_INTERVAL_DECAY)

    def estimate_duration_s(self, frame_count: int) -> float:
        """Return how long the origin needs for `frame_count` frames, or 0 after recent batches or stalls."""
        return frame_count * self._mean_s if self._max_s < 2 * self._mean_s else 0.0


class _DelayBaseline:
    """The lowest recent wall-clock delay. It includes the offset between the origin's clock and this node's."""

    __slots__ = ("_baseline_s", "_previous_delay_s", "_reset_time_s")

    def __init__(self) -> None:
        self._baseline_s = self._previous_delay_s = 0.0
        self._reset_time_s = -math.inf

    def record_delay(
        self, wall_delay_s: float, limit_s: float, silence_s: float, added_delay_s: float, now_s: float
    ) -> bool:
        """Return whether `wall_delay_s` exceeds `limit_s` beyond the clocks' offset and `added_delay_s`."""
        self._baseline_s += silence_s * _MAX_CLOCK_DRIFT
        # Only a clock step raises the delay by more than the time since the previous arrival.
        is_step = wall_delay_s - self._previous_delay_s > silence_s + _MIN_CLOCK_STEP_S
        if is_step or wall_delay_s < self._baseline_s or now_s >= self._reset_time_s:
            self._baseline_s = wall_delay_s
        self._previous_delay_s = wall_delay_s
        if wall_delay_s > limit_s and wall_delay_s > self._baseline_s + added_delay_s + _RECOVERY_MARGIN_S:
            return True
        self._reset_time_s = now_s + RECOVERY_BOUND_S
        return False

    def add_clock_step(self, step_s: float) -> None:
        self._baseline_s += step_s
        self._previous_delay_s += step_s

    def add_path_delay(self, delay_s: float) -> None:
        """Follow a change of the path's planned delay, as far as the latest frame confirms it."""
        self._baseline_s = min(self._baseline_s + max(delay_s, 0.0), self._previous_delay_s)

    def estimate_clock_offset_s(self, planned_delay_s: float) -> float:
        """Return how far this node's wall clock is ahead of the origin's, or 0 if the path explains the baseline."""
        is_plausible = -_MIN_CLOCK_STEP_S <= self._baseline_s <= planned_delay_s + _RECOVERY_MARGIN_S
        return 0.0 if is_plausible else self._baseline_s - planned_delay_s


class LivenessEstimator:
    """`live_time_s` is the send time of the newest data that was not late. `is_late` is of the newest data.

    `timely_time_s` also leaves out the frames that exceeded the bound by less than `_LATENESS_TOLERANCE_S`. Overload
    causes those too, so they count as late only around a fault. Call `record_fault` once `silence_deadline_s` passes.
    """

    __slots__ = (
        "_arrival_time_s",
        "_baseline",
        "_delay_bound_s",
        "_fault_end_s",
        "_frame_intervals",
        "_late_delay_s",
        "_live_clock_offset_s",
        "_live_planned_delay_s",
        "_live_wall_offset_s",
        "_max_silence_s",
        "_origin_time_us",
        "_outage_end_s",
        "_outage_start_s",
        "_path_delay_s",
        "_recovery_end_s",
        "_resynchronization_time_s",
        "_send_time_s",
        "_wall_offset_s",
        "is_late",
        "live_time_s",
        "planned_delay_s",
        "silence_deadline_s",
        "timely_time_s",
    )

    def __init__(self) -> None:
        self.live_time_s = self._send_time_s = self._outage_start_s = self._outage_end_s = -math.inf
        self._arrival_time_s = self._max_silence_s = self.silence_deadline_s = math.inf
        self.timely_time_s = self._fault_end_s = -math.inf
        self._baseline, self._frame_intervals = _DelayBaseline(), _FrameIntervals()
        self._origin_time_us: int | None = None
        self._path_delay_s = self._late_delay_s = self._delay_bound_s = 0.0
        self.is_late = False
        self._wall_offset_s = math.inf  # This node's wall clock minus its monotonic one, at the latest frame.
        # Of the present path, as the caller sets it before each frame, and of the path of the latest live frame.
        self.planned_delay_s = self._live_planned_delay_s = MAX_PATH_DELAY_S
        # The monotonic arrival time minus the origin time of the latest live frame, also of an earlier subscription.
        # Unlike a wall-clock delay, it is not changed by a step of this node's wall clock.
        self._live_clock_offset_s: float | None = None
        self._live_wall_offset_s = 0.0  # This node's wall clock minus the origin's, as estimated at that frame.
        self._recovery_end_s = -math.inf  # In the future while no live frame has followed a silence.
        self._resynchronization_time_s: float | None = None  # None until the subscription's first frame.

    def start_subscription(self, delay_bound_s: float, arrival_interval_s: float) -> None:
        """The estimate is kept, so that a backlog is late also for a viewer that arrives after a pause."""
        self.set_limits(delay_bound_s, arrival_interval_s)
        self._arrival_time_s, self._resynchronization_time_s = math.inf, None

    def set_limits(self, delay_bound_s: float, arrival_interval_s: float) -> None:
        self._late_delay_s = max(delay_bound_s, MAX_PATH_DELAY_S) + _LATENESS_TOLERANCE_S
        self._delay_bound_s = delay_bound_s
        self._max_silence_s = arrival_interval_s + _OUTAGE_SILENCE_S

    @property
    def is_over_bound(self) -> bool:
        """Whether the delay of the newest live frame has grown beyond the bound, and no fault has followed."""
        return self.silence_deadline_s < math.inf

    def is_fresh(self, now_s: float) -> bool:
        return now_s - self.live_time_s < PARENT_TIMEOUT_S

    def estimate_max_clock_offset_s(self) -> float:
        """Return how far this node's wall clock may be ahead of the origin's, or 0 if the path explains the delays."""
        offset_s = self._baseline.estimate_clock_offset_s(self._live_planned_delay_s)
        return offset_s + self._live_planned_delay_s if offset_s > 0 else 0.0  # The path may be faster than planned.

    def get_round_trip_s(self) -> float:
        return 2 * self._path_delay_s

    def record_frame(
        self,
        origin_time_us: int,
        wall_delay_s: float,
        now_s: float,
        sequence_increment: int,
        is_path_late: bool = False,
    ) -> None:
        """Account for the newest frame, whose delay is `wall_delay_s` according to the two wall clocks.

        `sequence_increment`: its sequence number minus that of the previous newest frame.
        `is_path_late`: the wall clocks and the measured delays of the links agree that it exceeds the bound.
        """
        silence_s, is_contiguous = now_s - self._arrival_time_s, sequence_increment == 1
        if not is_contiguous:
            self._detect_step_among_lost_frames(origin_time_us, sequence_increment, now_s)
        elif self._origin_time_us is not None and origin_time_us >= self._origin_time_us:
            self._frame_intervals.record_interval((origin_time_us - self._origin_time_us) / 1e6)
        if silence_s > self._max_silence_s:
            # A pause of the publisher is no outage. Only a longer one than `KEEPALIVE_INTERVAL_S` has keepalives.
            pause_s = math.inf if self._origin_time_us is None else (origin_time_us - self._origin_time_us) / 1e6
            move_s = max(0.0, self.planned_delay_s - self._live_planned_delay_s)  # Nor is a move to a longer path.
            if not is_contiguous or silence_s > min(pause_s, KEEPALIVE_INTERVAL_S) + move_s + _OUTAGE_SILENCE_S:
                self._record_outage(now_s)
        self._arrival_time_s = now_s
        limit_s = self._delay_bound_s - _CONNECTION_DELAY_S
        if self._live_clock_offset_s is None:
            self._live_planned_delay_s = self.planned_delay_s
        wall_offset_s = wall_delay_s + origin_time_us / 1e6 - now_s
        if wall_offset_s > self._wall_offset_s + _MIN_CLOCK_STEP_S:
            self._baseline.add_clock_step(wall_offset_s - self._wall_offset_s)
            self._live_wall_offset_s += wall_offset_s - self._wall_offset_s
        self._wall_offset_s = wall_offset_s
        # A longer path explains this much more delay, whatever the clocks' offset.
        added_delay_s = max(0.0, min(self.planned_delay_s, limit_s - _RECOVERY_MARGIN_S) - self._live_planned_delay_s)
        limit_s += max(self._live_wall_offset_s, 0.0)
        is_over_bound = self._baseline.record_delay(wall_delay_s, limit_s, silence_s, added_delay_s, now_s)
        offset_s = self._baseline.estimate_clock_offset_s(self._live_planned_delay_s)
        self._path_delay_s = min(max(wall_delay_s - offset_s, 0.0), MAX_PATH_DELAY_S)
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
        clock_offset_s = now_s - origin_time_us / 1e6
        if previous_time_us is not None and origin_time_us < previous_time_us - _MIN_CLOCK_STEP_S * 1e6:
            self._live_clock_offset_s = clock_offset_s  # The origin's clock has stepped back.
        self._origin_time_us = origin_time_us
        self._send_time_s = send_time_s = max(self._send_time_s, send_time_s)
        if is_path_late:
            self.live_time_s = self.timely_time_s
        self.is_late = (
            is_path_late
            or now_s - send_time_s >= self._late_delay_s
            or (
                now_s < self._recovery_end_s
                and wall_delay_s >= limit_s
                and self._exceeds_recovery_delay(wall_delay_s, clock_offset_s - added_delay_s)
            )
            or (is_over_bound and now_s < self._fault_end_s)
        )
        if not self.is_late:
            self.live_time_s, self._resynchronization_time_s = send_time_s, math.inf
            self._recovery_end_s, self._live_clock_offset_s = -math.inf, clock_offset_s
            self._live_wall_offset_s = offset_s
            if self.planned_delay_s != self._live_planned_delay_s:
                self._baseline.add_path_delay(self.planned_delay_s - self._live_planned_delay_s)
                self._live_planned_delay_s = self.planned_delay_s
            if is_over_bound:
                self.silence_deadline_s = now_s + self._max_silence_s
            else:
                self.timely_time_s, self.silence_deadline_s = send_time_s, math.inf

    def record_clock_step(self, step_s: float) -> None:
        """Account for a backward step of the origin's clock, before `record_frame` gets the first frame after it."""
        self._baseline.add_clock_step(step_s)
        self._live_wall_offset_s += step_s
        if self._live_clock_offset_s is not None:
            self._live_clock_offset_s += step_s
        if self._origin_time_us is not None:
            self._origin_time_us -= int(step_s * 1e6)

    def record_origin_change(self, origin_time_us: int, now_s: float) -> None:
        """Take the unplanned rise of the delay at a new origin's first frame for the offset of its clock."""
        if self._live_clock_offset_s is not None:
            step_s = now_s - origin_time_us / 1e6 - self._live_clock_offset_s
            step_s -= self.planned_delay_s - self._live_planned_delay_s
            if step_s > _RECOVERY_MARGIN_S:
                self.record_clock_step(step_s)

    def record_missed_frame(self, interval_us: int, now_s: float) -> None:
        """A negative `interval_us` after its predecessor shows that the origin's clock stepped back in the outage."""
        if self._live_clock_offset_s is not None and -interval_us / 1e6 > _MIN_CLOCK_STEP_S:
            step_s = self._max_silence_s - _OUTAGE_SILENCE_S - interval_us / 1e6
            self._baseline.add_clock_step(step_s)
            self._live_clock_offset_s += step_s
            self._send_time_s = min(self._send_time_s + step_s, now_s - self._path_delay_s)

    def record_fault(self, now_s: float) -> None:
        """Account for a silence or a repair: the frames over the bound, before and after it, are no progress."""
        self.live_time_s, self.silence_deadline_s = self.timely_time_s, math.inf
        self._fault_end_s = now_s + RECOVERY_BOUND_S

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
        self.timely_time_s, self.silence_deadline_s = self.live_time_s, math.inf

    def find_outage_start(self, send_time_s: float) -> float:
        """Return the start of the outage to which a loss after `send_time_s` belongs, or infinity."""
        return self._outage_start_s if send_time_s < self._outage_end_s else math.inf

    def estimate_send_time(self, origin_time_us: int) -> float:
        """Return the send time of a frame that is not newer than the newest one, or -inf if it is unknown."""
        if self._origin_time_us is None:
            return -math.inf
        return self._send_time_s - max(0, self._origin_time_us - origin_time_us) / 1e6

    def _detect_step_among_lost_frames(self, origin_time_us: int, sequence_increment: int, now_s: float) -> None:
        """The origin's clock has stepped back if it advanced less than `sequence_increment` frames require.

        A higher frame rate has that effect too, but does not add the difference to the frame's apparent delay.
        This finds the steps that are not announced, as behind a node of an earlier release.
        """
        if self._origin_time_us is None or self._live_clock_offset_s is None:
            return
        if (interval_s := (origin_time_us - self._origin_time_us) / 1e6) < -_MIN_CLOCK_STEP_S:
            return  # `record_frame` needs no frame rate for that step.
        step_s = self._frame_intervals.estimate_duration_s(sequence_increment) - interval_s
        excess_delay_s = now_s - origin_time_us / 1e6 - self._live_clock_offset_s
        if _RECOVERY_MARGIN_S < step_s < excess_delay_s + self._path_delay_s + _RECOVERY_MARGIN_S:
            self.record_clock_step(step_s)

    def _exceeds_recovery_delay(self, wall_delay_s: float, clock_offset_s: float) -> bool:
        # The wall clocks may be offset, or the path may be near its bound.
        if self._live_clock_offset_s is None:
            return wall_delay_s >= MAX_PATH_DELAY_S + _RECOVERY_MARGIN_S
        return clock_offset_s >= self._live_clock_offset_s + _RECOVERY_MARGIN_S

    def _record_outage(self, now_s: float) -> None:
        silence_s = now_s - self._arrival_time_s
        # Without a recent live frame, a clock offset is not distinguishable from lateness, as in a new subscription.
        if silence_s > RECOVERY_BOUND_S or self._resynchronization_time_s != math.inf:
            self._resynchronization_time_s = None
        elif self._origin_time_us is not None:  # Otherwise the channel was idle, and has no backlog.
            self._recovery_end_s = self._fault_end_s = now_s + RECOVERY_BOUND_S
        if self.live_time_s >= self._outage_end_s:
            self._outage_start_s = self.live_time_s
        # A repair can be interrupted again by the same fault, so losses this soon after its start belong to the outage.
        duration_s = OUTAGE_TIMEOUT_S if silence_s > _LONG_SILENCE_S else REPAIR_DURATION_S
        self._outage_end_s = max(self._outage_end_s, self._outage_start_s + duration_s)
