"""One channel's viewers at an edge: where each starts, and when it gets a gap, a keepalive, an end or a refusal.

This module does no I/O: time comes from a `Clock`, and output goes to `Sink`s. A viewer is *waiting* until `admission`
starts or refuses it, and then *streaming*. Its cohort is *behind* while it lacks a frame known to exist.
"""

import math
from collections.abc import Callable, Collection

from relaytree.model.refusal import Refusal
from relaytree.node.interface import (
    ORIGIN_TIME,
    ORIGIN_TIME_OFFSET,
    Buffer,
    DataPlane,
    read_adjusted_time_us,
    read_origin_epoch,
    sum_clock_steps_us,
)
from relaytree.node.timing import (
    CHECK_INTERVAL_S,
    DISPLACEMENT_DURATION_S,
    GAP_TIMEOUT_S,
    KEEPALIVE_INTERVAL_S,
    LONG_PATH_TIMEOUT_S,
    OUTAGE_TIMEOUT_S,
    OVERLAP_DURATION_S,
    RETRY_GRACE_S,
    STALL_TIMEOUT_S,
    SUSPICION_TIMEOUT_S,
)
from relaytree.node.viewers.admission import Admission, compute_next_deadline_s
from relaytree.node.viewers.liveness import MAX_PATH_DELAY_S, LivenessEstimator
from relaytree.node.viewers.ordering import Gap, ReorderBuffer
from relaytree.node.viewers.rate_meter import RateMeter
from relaytree.node.viewers.standing_backlog import StandingBacklogDetector
from relaytree.node.viewers.viewer import Clock, Cohort, SinkGroup, Viewer

# From the last frame before a failure: its detection, the path of the requests, and their displacement.
_MAX_DISPLACEMENT_S = 2 * SUSPICION_TIMEOUT_S + DISPLACEMENT_DURATION_S
# With offset wall clocks, the send time of a live frame is estimated up to `MAX_PATH_DELAY_S` too early.
_MIN_STALE_AGE_S = MAX_PATH_DELAY_S + 2 * CHECK_INTERVAL_S
# Each timer visits every waiting viewer, so many of them share one.
_TIMER_INTERVAL_PER_VIEWER_S = CHECK_INTERVAL_S / 50


class ChannelFeed:
    """The `ChannelListener` of `channel`, which it watches while it has viewers or expects a retry."""

    def __init__(
        self, channel: int, data_plane: DataPlane, clock: Clock, group_type: type[SinkGroup] = SinkGroup
    ) -> None:
        self._channel, self._data_plane, self._clock, self._group_type = channel, data_plane, clock, group_type
        self._waiting: dict[Viewer, None] = {}
        self._streaming: dict[Viewer, Cohort] = {}
        self._cohorts: list[Cohort] = []  # One, unless viewers started while it was behind.
        self._viewer_count = 0
        self.rate_meter = RateMeter()
        self.is_unavailable = False  # A request was refused while no stream was open, and none has started since.
        self._is_watched = False
        self._grace_end_s = -math.inf
        self._liveness = LivenessEstimator()
        self._live_sequence = -1  # Of the newest frame or keepalive, but not of a grant.
        self._frame_sequence = self._origin_epoch = -1  # Of the newest frame.
        self._frame_deadline_s = math.inf  # When that frame exceeds the delay bound, by the wall clocks.
        self._pacing_wait_us = 0  # Added to origin times.
        self._backlog = StandingBacklogDetector()
        self._timer_deadline_s = self._delay_bound_s = math.inf
        self._cancel_timer: Callable[[], None] | None = None
        self._admission = Admission(channel, data_plane, self._liveness)
        data_plane.plan.directory_callbacks.append(self._update_limits)

    @property
    def is_blocked_by_capacity(self) -> bool:
        """Whether every parent has refused the channel, for capacity, and none has granted it since."""
        refusal = self._admission.upstream_refusal
        return refusal is not None and refusal.reason == "capacity" and math.isinf(self._admission.grant_time_s)

    @property
    def is_publisher_absent(self) -> bool:
        """As of the latest keepalive, which may precede the end of the previous subscription."""
        return self._admission.has_publisher is False

    def add_viewer(self, viewer: Viewer, request_time_s: float | None = None) -> None:
        now_s = self._clock.get_time_s()
        viewer.request_time_s = now_s if request_time_s is None else request_time_s
        viewer.arrival_time_s = now_s
        if not self._is_watched:
            self._is_watched, self.rate_meter = True, RateMeter()
            self._data_plane.watch_channel(self._channel, self)
            self._admission = Admission(self._channel, self._data_plane, self._liveness)
            self._delay_bound_s, arrival_interval_s = self._get_limits_s()
            self._liveness.start_subscription(self._delay_bound_s, arrival_interval_s)
        elif self._backlog.is_standing and self._streaming and viewer.after_sequence is None:
            # It would share the late subscription of the running streams. A resume accepts old frames.
            name, wait_ms = self._data_plane.plan.directory.channels[self._channel].name, self._pacing_wait_us // 1000
            message = f"a full link on the path to {self._data_plane.plan.name} delays {name} by {wait_ms} ms"
            viewer.sink.close(Refusal("capacity", message))
            return
        self._waiting[viewer] = None
        self._add_demand(viewer.viewer_count)
        self._admit_viewers([viewer], now_s)
        self._set_timer(compute_next_deadline_s(viewer, now_s))

    def remove_viewer(self, viewer: Viewer) -> None:
        """Forget `viewer`, if it is still present."""
        if viewer in self._waiting or viewer in self._streaming:
            self._waiting.pop(viewer, None)
            if (cohort := self._streaming.pop(viewer, None)) is not None:
                cohort.group.remove_sink(viewer.sink)
                if not cohort.group.sinks:
                    self._cohorts.remove(cohort)
            self._add_demand(-viewer.viewer_count)

    def discard_viewers(self, refusal: Refusal) -> None:
        """End or refuse every viewer, and stop watching the channel without a grace period."""
        for viewer in [*self._streaming, *self._waiting]:
            self._close_viewer(viewer, refusal)
        self._grace_end_s = -math.inf
        self._release_channel()
        self._liveness = LivenessEstimator()

    def set_viewer_count(self, viewer: Viewer, viewer_count: int) -> None:
        if viewer in self._waiting or viewer in self._streaming:
            self._add_demand(viewer_count - viewer.viewer_count)
        viewer.viewer_count = viewer_count

    def handle_grant(self, live_sequence: int) -> None:
        now_s = self._clock.get_time_s()
        # A grant is not progress: the parent may be cut off from the origin too.
        if self._streaming:
            self._liveness.record_fault(now_s)
        self._admission.grant_time_s = min(self._admission.grant_time_s, now_s)
        self._admission.last_sequence = max(self._admission.last_sequence, live_sequence)
        self._admit_viewers(self._waiting, now_s)

    def handle_frame(self, sequence: int, frame: Buffer) -> None:
        now_s = self._clock.get_time_s()
        if now_s >= self._liveness.silence_deadline_s:
            self._liveness.record_fault(now_s)
        previous_send_time_s = self._liveness.live_time_s
        if now_s >= self._compute_stall_deadline(previous_send_time_s) and not self._end_stalled_viewers():
            return
        admission = self._admission
        is_newest, steps_us = sequence > admission.last_sequence, self._data_plane.get_clock_steps_us(self._channel)
        if is_newest:
            for step_sequence in steps_us:
                if self._frame_sequence < step_sequence <= sequence:
                    self._liveness.record_clock_step(steps_us[step_sequence] / 1e6)
            (origin_time_us,) = ORIGIN_TIME.unpack_from(frame, ORIGIN_TIME_OFFSET)
            origin_time_us += self._pacing_wait_us
            self.rate_meter.record_frame(frame, origin_time_us)
            wall_delay_s = self._clock.get_wall_time_s() - origin_time_us / 1e6
            self._frame_deadline_s = now_s + self._delay_bound_s - wall_delay_s
            is_late = wall_delay_s > self._delay_bound_s and bool(self._data_plane.check_measured_delay(self._channel))
            self._liveness.planned_delay_s = self._data_plane.get_path_delay_s(self._channel)
            if (origin_epoch := read_origin_epoch(frame)) > self._origin_epoch:
                self._origin_epoch = origin_epoch
                self._liveness.record_origin_change(origin_time_us, now_s)
            self._liveness.record_frame(origin_time_us, wall_delay_s, now_s, sequence - self._live_sequence, is_late)
            self._live_sequence = self._frame_sequence = sequence
            admission.last_sequence, admission.has_publisher = sequence, True
        elif (self._liveness.is_late or sequence > self._live_sequence) and any(
            sequence >= cohort.buffer.next_sequence for cohort in self._cohorts
        ):
            previous_frame = self._data_plane.get_buffered_frames(self._channel).get(sequence - 1, frame)
            interval_us = read_adjusted_time_us(frame, steps_us) - read_adjusted_time_us(previous_frame, steps_us)
            self._liveness.record_missed_frame(interval_us, now_s)
        for cohort in self._cohorts:
            if is_newest and cohort.buffer.next_sequence == sequence and cohort.gap_deadline_s == math.inf:
                cohort.buffer.next_sequence = sequence + 1
                cohort.group.write_frame(frame)
            else:
                cohort.buffer.add_frame(sequence, frame)
                self._write_output(cohort, now_s, previous_send_time_s)
        if self._waiting and (is_newest or self._completes_replay(sequence)):
            self._admit_viewers(self._waiting, now_s, live_sequence=sequence if is_newest else None)

    def handle_keepalive(self, last_sequence: int, has_publisher: bool) -> None:
        now_s = self._clock.get_time_s()
        previous_send_time_s = self._liveness.live_time_s
        if now_s >= self._compute_stall_deadline(previous_send_time_s) and not self._end_stalled_viewers():
            return
        if last_sequence < self._admission.last_sequence:
            return  # From the slower of two parents.
        self._liveness.record_keepalive(now_s)
        self._live_sequence, self._frame_deadline_s = last_sequence, math.inf
        self._admission.last_sequence, self._admission.has_publisher = last_sequence, has_publisher
        if not has_publisher:
            self._admission.ended_sequence = last_sequence
        if self._waiting:
            self._admit_viewers(self._waiting, now_s, live_sequence=last_sequence + 1)
            if not has_publisher:
                self._set_timer(now_s)
        for cohort in self._cohorts:
            self._write_output(cohort, now_s, previous_send_time_s)
            if cohort.buffer.next_sequence > last_sequence:
                cohort.group.write_keepalive()

    def set_pacing_wait(self, wait_ms: int) -> None:
        self._pacing_wait_us = 1000 * wait_ms
        max_wait_s = self._delay_bound_s - self._data_plane.get_path_delay_s(self._channel)
        self._backlog.record_wait(wait_ms / 1000, max(max_wait_s, 0.0), self._clock.get_time_s())

    def handle_overdue_failover(self) -> None:
        message = f"the active origin is silent, and no epoch after {self._data_plane.plan.epoch} has replaced it"
        for viewer in [*self._streaming, *self._waiting]:
            self._close_viewer(viewer, Refusal("no_publisher", message))

    def handle_replay_limit(self) -> None:
        self._set_timer(self._clock.get_time_s())

    def handle_refusal(self, refusal: Refusal) -> None:
        self._admission.upstream_refusal, self._admission.grant_time_s = refusal, math.inf

    def handle_slowdown_deadline(self, refusal: Refusal | None, is_gap_due: bool) -> None:
        now_s, max_age_s = self._clock.get_time_s(), sum(self._get_limits_s()) + CHECK_INTERVAL_S
        if refusal is not None and now_s > self._liveness.timely_time_s + max(max_age_s, _MIN_STALE_AGE_S):
            for viewer in list(self._streaming):
                self._close_viewer(viewer, refusal)
        for cohort in self._cohorts if is_gap_due else ():
            # A hole that has just opened, as in a move, is about to be filled.
            if cohort.gap_deadline_s < now_s + GAP_TIMEOUT_S - _MIN_STALE_AGE_S:
                cohort.gap_deadline_s = now_s
                self._write_output(cohort, now_s, self._liveness.live_time_s, is_gap_permitted=True)

    def handle_end(self, refusal: Refusal) -> None:
        self.handle_refusal(refusal)
        for viewer in list(self._streaming):
            self._close_viewer(viewer, refusal)

    def _get_limits_s(self) -> tuple[float, float]:
        """Return the channel's delay bound, and the interval between its frames or keepalives."""
        definition = self._data_plane.plan.directory.channels[self._channel]
        return definition.delay_bound_ms / 1000, min(1 / definition.fps, KEEPALIVE_INTERVAL_S)

    def _update_limits(self) -> None:
        if self._is_watched:
            self._delay_bound_s, arrival_interval_s = self._get_limits_s()
            self._liveness.set_limits(self._delay_bound_s, arrival_interval_s)

    def _handle_timer(self) -> None:
        self._timer_deadline_s, self._cancel_timer = math.inf, None
        now_s, liveness = self._clock.get_time_s(), self._liveness
        is_over_bound = bool(self._streaming) and liveness.is_over_bound
        if now_s >= liveness.silence_deadline_s or (is_over_bound and self._data_plane.get_loss_cause(self._channel)):
            liveness.record_fault(now_s)
        send_time_s, repair_deadline_s = liveness.live_time_s, self._find_repair_deadline()
        is_blocked = math.isinf(self._admission.grant_time_s)
        if now_s >= self._compute_stall_deadline(send_time_s) or (is_blocked and now_s >= repair_deadline_s):
            self._end_stalled_viewers()
        if self._waiting:
            self._admit_viewers(self._waiting, now_s)
        for viewer in list(self._waiting):
            if (refusal := self._admission.find_refusal(viewer, now_s)) is not None:
                self.is_unavailable = not self._streaming
                self._close_viewer(viewer, refusal)
        for cohort in list(self._cohorts):
            if now_s >= cohort.stall_deadline_s:  # A second fault has interrupted its recovery from the first.
                for viewer in [viewer for viewer, each in self._streaming.items() if each is cohort]:
                    self._close_viewer(viewer, self._admission.describe_stall(STALL_TIMEOUT_S, now_s))
            elif cohort.buffer.next_sequence <= self._admission.last_sequence or cohort.gap_deadline_s < math.inf:
                self._write_output(cohort, now_s, send_time_s)
        if self._waiting:
            deadline_s = min(compute_next_deadline_s(viewer, now_s) for viewer in self._waiting)
            min_interval_s = min((len(self._waiting) - 1) * _TIMER_INTERVAL_PER_VIEWER_S, CHECK_INTERVAL_S)
            self._set_timer(max(deadline_s, now_s + min_interval_s))
        if self._streaming:
            silence_deadline_s = max(liveness.silence_deadline_s, liveness.timely_time_s + STALL_TIMEOUT_S)
            self._set_timer(min(self._compute_stall_deadline(send_time_s), silence_deadline_s))
            if repair_deadline_s > now_s:
                self._set_timer(repair_deadline_s)
        elif not self._waiting:
            self._release_channel()

    def _find_repair_deadline(self) -> float:
        """A repair that was displaced at once does not restart the stall timeout. Otherwise return infinity."""
        start_s = self._liveness.find_outage_start(self._liveness.live_time_s)
        return start_s + STALL_TIMEOUT_S if self._liveness.live_time_s < start_s + _MAX_DISPLACEMENT_S else math.inf

    def _set_timer(self, deadline_s: float) -> None:
        """Make `_handle_timer` run at `deadline_s` or earlier."""
        if deadline_s < self._timer_deadline_s:
            if self._cancel_timer is not None:
                self._cancel_timer()
            self._timer_deadline_s = deadline_s
            self._cancel_timer = self._clock.set_timer(deadline_s, self._handle_timer)

    def _add_demand(self, viewer_count: int) -> None:
        self._viewer_count += viewer_count
        if self._viewer_count:
            self._data_plane.set_viewer_count(self._channel, self._viewer_count)
        else:
            self._release_channel()

    def _release_channel(self) -> None:
        if self._clock.get_time_s() < self._grace_end_s:
            self._set_timer(self._grace_end_s)
        elif self._is_watched:
            self._is_watched = False
            self._data_plane.unwatch_channel(self._channel)

    def _completes_replay(self, sequence: int) -> bool:
        return self._data_plane.find_contiguous_start(self._channel, self._admission.last_sequence) <= sequence

    def _is_newest_frame_late(self, now_s: float) -> bool:
        """Unless the path is known to be slow, its delay must have grown, and no clock offset may explain it."""
        if (lateness_s := now_s - self._frame_deadline_s) <= 0:
            return False
        if self._liveness.is_over_bound and lateness_s > self._liveness.estimate_max_clock_offset_s():
            return True
        return bool(self._data_plane.get_loss_cause(self._channel))

    def _admit_viewers(self, viewers: Collection[Viewer], now_s: float, live_sequence: int | None = None) -> None:
        if viewers and self._is_newest_frame_late(now_s):
            return
        frames, end_sequence = self._data_plane.get_buffered_frames(self._channel), self._admission.last_sequence + 1
        for viewer, first_sequence, first_frame in self._admission.select_starts(viewers, now_s, live_sequence):
            del self._waiting[viewer]
            self.is_unavailable = False
            self._streaming[viewer] = cohort = self._find_cohort(end_sequence)
            cohort.group.add_sink(viewer.sink)
            if first_sequence < first_frame:
                gap = Gap(self._admission.find_gap_start(viewer, first_sequence, first_frame, now_s), first_frame - 1)
                for sequence in range(first_sequence, gap.first_sequence):
                    viewer.sink.write_frame(frames[sequence])
                viewer.sink.write_gap(gap, _get_gap_reason(gap, "not_buffered"))
            cohort.group.write_cached_frames(viewer.sink, frames, range(first_frame, end_sequence))
        has_expired = any(viewer.was_expired_at_request is False and viewer in self._waiting for viewer in viewers)
        if has_expired and self._admission.has_publisher is not False:  # `no_publisher` has its own deadline.
            self._set_timer(now_s)

    def _find_cohort(self, next_sequence: int) -> Cohort:
        """Return a cohort that expects `next_sequence` and is not behind; create it if necessary."""
        for cohort in self._cohorts:
            if cohort.buffer.next_sequence == next_sequence and cohort.gap_deadline_s == math.inf:
                return cohort
        self._cohorts.append(Cohort(ReorderBuffer(next_sequence), self._group_type()))
        return self._cohorts[-1]

    def _write_output(
        self, cohort: Cohort, now_s: float, live_send_time_s: float, is_gap_permitted: bool = False
    ) -> None:
        """Write what is in order or overdue. Before this event, the channel was live until `live_send_time_s`."""
        if cohort.gap_deadline_s == math.inf:
            cohort.gap_deadline_s = self._compute_gap_deadline(live_send_time_s)
            cohort.stall_deadline_s = self._compute_stall_deadline(live_send_time_s)
        last_sequence = self._admission.last_sequence
        is_overdue = now_s >= cohort.gap_deadline_s
        replay_limit = last_sequence + 1 if is_overdue else self._data_plane.get_replay_limit(self._channel)
        is_gap_due = cohort.buffer.next_sequence < replay_limit and cohort.buffer.has_hole(last_sequence)
        if is_gap_due and not is_gap_permitted and self._data_plane.get_loss_cause(self._channel):
            cohort.stall_deadline_s = now_s  # An overloaded path would cause one gap after another.
            self._set_timer(now_s)
            return
        last_frame = None
        for item in cohort.buffer.pop_output(last_sequence, replay_limit):
            if isinstance(item, Gap):
                cohort.group.write_gap(item, _get_gap_reason(item, "upstream_failure"))
            else:
                cohort.group.write_frame(item)
                last_frame = item
        is_behind = cohort.buffer.next_sequence <= last_sequence
        if not is_behind and self._liveness.live_time_s > live_send_time_s:
            cohort.gap_deadline_s = cohort.stall_deadline_s = math.inf
            return
        if last_frame is not None:
            # Frames that are reordered but on time keep the cohort live. A slow replay does not.
            steps_us = self._data_plane.get_clock_steps_us(self._channel)
            time_us = read_adjusted_time_us(last_frame, steps_us) - sum_clock_steps_us(steps_us, self._frame_sequence)
            send_time_s = self._liveness.estimate_send_time(time_us + self._pacing_wait_us)
            if now_s - send_time_s < MAX_PATH_DELAY_S:
                cohort.gap_deadline_s = max(cohort.gap_deadline_s, self._compute_gap_deadline(send_time_s))
                cohort.stall_deadline_s = max(cohort.stall_deadline_s, send_time_s + STALL_TIMEOUT_S)
        self._set_timer(cohort.gap_deadline_s if is_behind else cohort.stall_deadline_s)

    def _compute_stall_deadline(self, live_send_time_s: float) -> float:
        """On a long path, the deadline counts from the failure that has stopped the data, if its time is known."""
        deadline_s = live_send_time_s + STALL_TIMEOUT_S
        if self._is_watched and self._liveness.planned_delay_s > MAX_PATH_DELAY_S:
            failure_time_s = self._data_plane.get_failure_time_s(self._channel)
            arrival_time_s = live_send_time_s + MAX_PATH_DELAY_S
            if self._delay_bound_s > MAX_PATH_DELAY_S and failure_time_s < arrival_time_s + KEEPALIVE_INTERVAL_S:
                return max(deadline_s, min(failure_time_s, arrival_time_s) + LONG_PATH_TIMEOUT_S)
        return deadline_s

    def _compute_gap_deadline(self, live_send_time_s: float) -> float:
        outage_deadline_s = self._liveness.find_outage_start(live_send_time_s) + OUTAGE_TIMEOUT_S
        if self._data_plane.is_moving(self._channel):  # Reordering within the overlap is no part of an outage.
            outage_deadline_s = max(outage_deadline_s, live_send_time_s + OVERLAP_DURATION_S)
        return min(live_send_time_s + GAP_TIMEOUT_S, outage_deadline_s)

    def _end_stalled_viewers(self) -> bool:
        """End every stream, and return whether the channel is still watched."""
        for viewer in list(self._streaming):
            self._close_viewer(viewer, self._admission.describe_stall(STALL_TIMEOUT_S, self._clock.get_time_s()))
        return self._is_watched

    def _close_viewer(self, viewer: Viewer, refusal: Refusal) -> None:
        viewer.sink.close(refusal)
        if refusal.reason in ("capacity", "unreachable"):
            self._grace_end_s = self._clock.get_time_s() + RETRY_GRACE_S
        self.remove_viewer(viewer)


def _get_gap_reason(gap: Gap, default_reason: str) -> str:
    if gap.first_sequence >> 32 != (gap.last_sequence + 1) >> 32 and gap.first_sequence >> 32:
        return "origin_restart"
    return default_reason
