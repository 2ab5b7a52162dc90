"""One channel's viewers at an edge: where each starts, and when it gets which record or a refusal.

This module does no I/O: time comes from a `Clock`, and output goes to `Sink`s. A viewer is *waiting* until `admission`
starts or refuses it, and then *streaming*. Its cohort is *behind* while it lacks a frame known to exist.
The age of each frame gives the events of `delivery`, which decides the output, and the deadlines of `progress`.
In `steady_feeds`, frames bypass the feed. So call `_leave_steady_state` before using a cohort or the newest frame.
"""

import math
from collections.abc import Callable, Collection

from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.records import LatePayload
from relaytree.model.refusal import Refusal
from relaytree.node.core.streams.admission import Admission, compute_next_deadline_s
from relaytree.node.core.streams.delivery import ENDED, TIMELY, Delivery, Event
from relaytree.node.core.streams.ordering import Gap, ReorderBuffer
from relaytree.node.core.streams.progress import MAX_PATH_DELAY_S, PathProgress
from relaytree.node.core.streams.rate_meter import RateMeter
from relaytree.node.core.streams.steady_feeds import STALL_ADVANCE_S, SteadyFeeds, SteadyRow
from relaytree.node.core.streams.viewer import Clock, Cohort, SinkGroup, Viewer
from relaytree.node.interface import Buffer, DataPlane
from relaytree.node.origin_clocks import OriginClocks
from relaytree.node.timing import (
    ADMISSION_TIMEOUT_S,
    CHECK_INTERVAL_S,
    DISPLACEMENT_DURATION_S,
    GAP_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    KEEPALIVE_INTERVAL_S,
    LATE_REFUSAL_DELAY_S,
    OUTAGE_TIMEOUT_S,
    SLOW_REPAIR_TIMEOUT_S,
    STALL_TIMEOUT_S,
    SUSPICION_TIMEOUT_S,
)

# From the last frame before a failure: its detection, the path of the requests, and their displacement.
_MAX_DISPLACEMENT_S = 2 * SUSPICION_TIMEOUT_S + DISPLACEMENT_DURATION_S
# A pair counts as late for this long after a late frame, so that a periodic report includes it.
_LATE_REPORT_DURATION_S = 1.5
_MIN_STALE_AGE_S = MAX_PATH_DELAY_S + 2 * CHECK_INTERVAL_S
# Each timer visits every waiting viewer, so many of them share one.
_TIMER_INTERVAL_PER_VIEWER_S = CHECK_INTERVAL_S / 50


class ChannelFeed:
    """The `ChannelListener` of `channel`, which it watches while it has viewers or expects a retry."""

    def __init__(
        self,
        channel: int,
        data_plane: DataPlane,
        clock: Clock,
        create_group: Callable[[], SinkGroup] = SinkGroup,
        steady_feeds: SteadyFeeds | None = None,
        late_channels: set[int] | None = None,
    ) -> None:
        """The feed adds `channel` to `late_channels` whenever it sets `late_report_end_s`."""
        self._channel, self._data_plane, self._clock, self._create_group = channel, data_plane, clock, create_group
        self._steady_feeds, self._is_steady = steady_feeds, False
        self._late_channels = set() if late_channels is None else late_channels
        self._is_latest_event_timely = False  # It was a timely frame that has left no viewer waiting.
        self._waiting: dict[Viewer, None] = {}
        self._streaming: dict[Viewer, Cohort] = {}
        self._cohorts: list[Cohort] = []  # One, unless viewers started while it was behind.
        self._viewer_count = 0
        self.rate_meter = RateMeter()
        self.is_unavailable = False  # A request was refused while no stream was open, and none has started since.
        self._is_watched = self._is_sparse = False
        self._grace_end_s = -math.inf
        self._progress = PathProgress()
        self._live_sequence = -1  # Of the newest frame or keepalive, but not of a grant.
        self._clocks = OriginClocks()
        self._pacing_wait_s = 0.0  # Of the next data, in a catch-up.
        self._ingest_time_s = -math.inf  # Of the newest data.
        self.late_delay_ms, self.late_report_end_s = 0, -math.inf
        self._timer_deadline_s = self._delay_bound_s = math.inf
        self._cancel_timer: Callable[[], None] | None = None
        self._admission = Admission(channel, data_plane, self._progress)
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
        self._leave_steady_state()
        now_s = self._clock.get_time_s()
        viewer.request_time_s = now_s if request_time_s is None else request_time_s
        viewer.arrival_time_s = now_s
        if not self._is_watched:
            self._is_watched = True
            self.rate_meter.clear_rate()
            self._data_plane.watch_channel(self._channel, self)
            self._clocks, self._progress = self._data_plane.get_origin_clocks(self._channel), PathProgress()
            self._clocks.handle_change = self._leave_steady_state
            self._admission = Admission(self._channel, self._data_plane, self._progress)
            self._update_limits()
        elif (refusal := self._find_lateness_refusal(viewer, now_s)) is not None:
            viewer.sink.close(refusal)
            return
        self._waiting[viewer] = None
        self._add_demand(viewer.viewer_count)
        self._admit_viewers([viewer], now_s)
        self._set_timer(compute_next_deadline_s(viewer, now_s))

    def activate_viewer(self, viewer: Viewer) -> None:
        """The viewer's response has started. Its next frame can be steady, and its request requires no timer."""
        if (cohort := self._streaming.get(viewer)) is None:
            return
        cohort.group.activate_sink(viewer.sink)
        if not self._is_latest_event_timely or self._is_steady:
            return
        if len(self._cohorts) == 1 and cohort.delivery.state is TIMELY and cohort.stall_deadline_s == math.inf:
            self._timer_deadline_s, stall_deadline_s = math.inf, self._progress.live_time_s + STALL_TIMEOUT_S
            self._set_timer(min(stall_deadline_s, self._find_repair_deadline()))
        if self._steady_feeds is not None:
            self._enter_steady_state(self._steady_feeds, self._admission.last_sequence + 1)

    def remove_viewer(self, viewer: Viewer) -> None:
        """Forget `viewer`, if it is still present."""
        self._leave_steady_state()
        if viewer in self._waiting or viewer in self._streaming:
            self._waiting.pop(viewer, None)
            if (cohort := self._streaming.pop(viewer, None)) is not None:
                cohort.group.remove_sink(viewer.sink)
                if not cohort.group.sinks:
                    self._cohorts.remove(cohort)
            self._add_demand(-viewer.viewer_count)

    def start_retry_grace(self) -> None:
        """Keep watching the channel, and so keep its capacity, for the viewers that are about to request it again."""
        self._grace_end_s = self._clock.get_time_s() + self._data_plane.get_retry_grace_s()

    def discard_viewers(self, refusal: Refusal) -> None:
        """End or refuse every viewer, and stop watching the channel without a grace period."""
        for viewer in [*self._streaming, *self._waiting]:
            self._close_viewer(viewer, refusal)
        self._grace_end_s = -math.inf
        self._release_channel()

    def set_viewer_count(self, viewer: Viewer, viewer_count: int) -> None:
        if viewer in self._waiting or viewer in self._streaming:
            self._add_demand(viewer_count - viewer.viewer_count)
        viewer.viewer_count = viewer_count

    def handle_grant(self, live_sequence: int) -> None:
        self._leave_steady_state()
        now_s = self._clock.get_time_s()
        # A grant is not progress: the parent may be cut off from the origin too.
        if self._streaming:
            self._progress.record_fault(now_s)
        self._admission.grant_time_s = min(self._admission.grant_time_s, now_s)
        self._admission.last_sequence = max(self._admission.last_sequence, live_sequence)
        self._admit_viewers(self._waiting, now_s)

    def handle_frame(self, sequence: int, frame: Buffer) -> None:
        self._leave_steady_state()
        now_s, progress = self._clock.get_time_s(), self._progress
        if now_s >= progress.silence_deadline_s:
            progress.record_fault(now_s)
        previous_send_time_s = progress.live_time_s
        if not self._check_stall(now_s):
            return
        admission, ingest_time_us = self._admission, self._clocks.read_ingest_time_us(frame)
        ingest_time_s, is_newest = ingest_time_us / 1e6, sequence > admission.last_sequence
        is_timely = is_newest and now_s - ingest_time_s <= self._delay_bound_s
        if is_newest:
            self.rate_meter.record_frame(frame, ingest_time_us + int(1e6 * self._pacing_wait_s))
            if not is_timely:
                self._record_late_arrival(now_s - ingest_time_s, now_s)
            progress.record_arrival(ingest_time_s + self._pacing_wait_s, now_s, sequence == self._live_sequence + 1)
            self._live_sequence, self._ingest_time_s = sequence, ingest_time_s
            admission.last_sequence, admission.has_publisher = sequence, True
        elif sequence > self._live_sequence:
            progress.record_replay(now_s)
        for cohort in self._cohorts:
            is_next = cohort.buffer.next_sequence == sequence and cohort.gap_deadline_s == math.inf
            if is_timely and is_next and cohort.delivery.state is TIMELY:
                cohort.buffer.next_sequence = sequence + 1
                cohort.group.write_frame(frame)
            elif is_newest and is_next:
                cohort.buffer.next_sequence = sequence + 1
                if self._apply_age(cohort, now_s - ingest_time_s, now_s):
                    cohort.group.write_frame(frame)
            else:
                cohort.buffer.add_frame(sequence, frame)
                self._write_output(cohort, now_s, previous_send_time_s)
        if self._waiting and (is_newest or self._completes_replay(sequence)):
            self._admit_viewers(self._waiting, now_s, live_sequence=sequence if is_newest else None)
            self._is_latest_event_timely = is_timely and not self._waiting
        elif is_timely and self._steady_feeds is not None:
            self._enter_steady_state(self._steady_feeds, sequence + 1)

    def handle_keepalive(self, last_sequence: int, has_publisher: bool, send_time_s: float) -> None:
        self._leave_steady_state()
        now_s, previous_send_time_s = self._clock.get_time_s(), self._progress.live_time_s
        if not self._check_stall(now_s):
            return
        if last_sequence < self._admission.last_sequence:
            return  # From the slower of two parents.
        is_delivered = any(cohort.buffer.next_sequence > last_sequence for cohort in self._cohorts)
        is_known = is_delivered or last_sequence == self._live_sequence
        if is_known and send_time_s < self._ingest_time_s - KEEPALIVE_INTERVAL_S:
            return  # A grant has the parent's last sequence number, but the time of its last keepalive.
        ingest_time_s, wait_s = send_time_s, self._pacing_wait_s
        if wait_s:  # It stands for the frame that waits, whose age is the pair's.
            ingest_time_s = min(send_time_s, now_s - self._data_plane.get_path_delay_s(self._channel) - wait_s)
        if now_s - ingest_time_s > self._delay_bound_s:
            self._record_late_arrival(now_s - ingest_time_s, now_s)
        self._progress.record_arrival(ingest_time_s + wait_s, now_s, last_sequence == self._live_sequence)
        self._live_sequence, self._ingest_time_s = last_sequence, ingest_time_s
        self._admission.last_sequence, self._admission.has_publisher = last_sequence, has_publisher
        if not has_publisher:
            self._admission.ended_sequence = last_sequence
        if self._waiting:
            self._admit_viewers(self._waiting, now_s, live_sequence=last_sequence + 1)
            if not has_publisher:
                self._set_timer(now_s)
        for cohort in self._cohorts:
            self._write_output(cohort, now_s, previous_send_time_s)
            if cohort.buffer.next_sequence > last_sequence and self._apply_age(cohort, now_s - ingest_time_s, now_s):
                cohort.group.write_keepalive()

    def set_pacing_wait(self, wait_ms: int) -> None:
        if wait_ms / 1000 != self._pacing_wait_s:
            self._leave_steady_state()
            self._pacing_wait_s = wait_ms / 1000

    def handle_overdue_failover(self) -> None:
        message = f"the active origin is silent, and no epoch after {self._data_plane.plan.epoch} has replaced it"
        for viewer in [*self._streaming, *self._waiting]:
            self._close_viewer(viewer, Refusal("no_publisher", message))

    def get_delay_s(self) -> float:
        if self._is_steady and self._steady_feeds is not None:
            arrival_time_s, ingest_time_s = self._steady_feeds.get_newest_times_s(self._channel)
            return arrival_time_s - ingest_time_s
        return self._progress.delay_s

    def read_frame_times_us(self, frame: Buffer) -> tuple[int, int]:
        """Return the ingest time of `frame` on this node's clock, and its delay bound."""
        return self._clocks.read_ingest_time_us(frame), int(1e6 * self._delay_bound_s)

    def handle_replay_limit(self) -> None:
        self._expedite_timer()

    def handle_refusal(self, refusal: Refusal) -> None:
        self._admission.upstream_refusal, self._admission.grant_time_s = refusal, math.inf

    def handle_slowdown_deadline(self, refusal: Refusal | None, is_gap_due: bool) -> None:
        self._leave_steady_state()
        now_s, max_age_s = self._clock.get_time_s(), sum(self._get_limits_s()) + CHECK_INTERVAL_S
        if refusal is not None and now_s > self._progress.timely_time_s + max(max_age_s, _MIN_STALE_AGE_S):
            for viewer in list(self._streaming):
                self._close_viewer(viewer, refusal)
        for cohort in self._cohorts if is_gap_due else ():
            # A hole that has just opened, as in a move, is about to be filled.
            if cohort.gap_deadline_s < now_s + GAP_TIMEOUT_S - _MIN_STALE_AGE_S:
                cohort.gap_deadline_s = now_s
                self._write_output(cohort, now_s, self._progress.live_time_s, is_gap_permitted=True)

    def handle_end(self, refusal: Refusal) -> None:
        self.handle_refusal(refusal)
        for viewer in list(self._streaming):
            self._close_viewer(viewer, refusal)

    def _enter_steady_state(self, steady_feeds: SteadyFeeds, next_sequence: int) -> None:
        """The newest frame was timely."""
        if len(self._cohorts) != 1 or self._pacing_wait_s or (group_id := self._cohorts[0].group.get_id()) is None:
            return
        cohort, progress = self._cohorts[0], self._progress
        is_next = cohort.buffer.next_sequence == next_sequence and cohort.gap_deadline_s == math.inf
        offset_us = self._clocks.get_final_offset_us(next_sequence)
        if is_next and cohort.delivery.state is TIMELY and offset_us is not None:
            position = next_sequence, progress.arrival_time_s, self._ingest_time_s, 0
            limits = offset_us, self._delay_bound_s, progress.max_silence_s
            steady_feeds.add_row(self._channel, SteadyRow(*position, group_id, *limits, self.rate_meter.address))
            self._is_steady = True

    def _leave_steady_state(self) -> None:
        self._is_latest_event_timely = False
        if not self._is_steady or self._steady_feeds is None:
            return
        self._is_steady, row = False, self._steady_feeds.take_row(self._channel)
        if row.frame_count:
            self._progress.record_steady_arrivals(row.ingest_time_s, row.arrival_time_s)
            self._live_sequence = self._admission.last_sequence = row.next_sequence - 1
            self._cohorts[0].buffer.next_sequence, self._ingest_time_s = row.next_sequence, row.ingest_time_s

    def _get_limits_s(self) -> tuple[float, float]:
        """Return the channel's delay bound, and the interval between its frames or keepalives."""
        definition = self._data_plane.plan.directory.channels[self._channel]
        return definition.delay_bound_ms / 1000, min(1 / definition.fps, KEEPALIVE_INTERVAL_S)

    def _update_limits(self) -> None:
        self._leave_steady_state()
        if self._is_watched:
            self._delay_bound_s, arrival_interval_s = self._get_limits_s()
            self._progress.set_limits(self._delay_bound_s, arrival_interval_s)
            self._is_sparse = arrival_interval_s > HEARTBEAT_INTERVAL_S

    def _postpone_stall_timer(self) -> bool:
        """Return whether the feed has been steady for so long that only a stall can be due, and none is."""
        if not self._is_steady or self._steady_feeds is None or self._cohorts[0].stall_deadline_s < math.inf:
            return False
        _, ingest_time_s = self._steady_feeds.get_newest_times_s(self._channel)
        deadline_s = ingest_time_s + STALL_TIMEOUT_S
        if ingest_time_s < self._ingest_time_s + _MAX_DISPLACEMENT_S or deadline_s <= self._clock.get_time_s():
            return False
        if deadline_s > self._clock.get_time_s() + STALL_ADVANCE_S:
            self._steady_feeds.watch_stall(self._channel, self._clock, self._expedite_timer)
        else:
            self._set_timer(deadline_s)
        return True

    def _handle_timer(self) -> None:
        self._timer_deadline_s, self._cancel_timer = math.inf, None
        if self._postpone_stall_timer():
            return
        self._leave_steady_state()
        now_s, progress = self._clock.get_time_s(), self._progress
        is_over_bound = bool(self._streaming) and progress.live_time_s > progress.timely_time_s
        if now_s >= progress.silence_deadline_s or (is_over_bound and self._data_plane.get_loss_cause(self._channel)):
            progress.record_fault(now_s)
        send_time_s, repair_deadline_s = progress.live_time_s, self._find_repair_deadline()
        is_blocked = math.isinf(self._admission.grant_time_s)
        if now_s >= self._compute_stall_deadline(send_time_s) or (is_blocked and now_s >= repair_deadline_s):
            self._end_stalled_viewers(now_s)
        if self._waiting:
            self._admit_viewers(self._waiting, now_s)
        for viewer in list(self._waiting):
            refusal = self._find_lateness_refusal(viewer, now_s) or self._admission.find_refusal(viewer, now_s)
            if refusal is not None:
                self.is_unavailable = not self._streaming
                self._close_viewer(viewer, refusal)
        for cohort in list(self._cohorts):
            if now_s >= cohort.stall_deadline_s:  # A second fault has interrupted its recovery from the first.
                cohort.delivery.apply_event(Event.STALL_TIMEOUT)
            if cohort.delivery.state is ENDED:
                self._close_cohort(cohort, now_s)
            elif cohort.buffer.next_sequence <= self._admission.last_sequence or cohort.gap_deadline_s < math.inf:
                self._write_output(cohort, now_s, send_time_s)
        if self._waiting:
            deadline_s = min(compute_next_deadline_s(viewer, now_s) for viewer in self._waiting)
            min_interval_s = min((len(self._waiting) - 1) * _TIMER_INTERVAL_PER_VIEWER_S, CHECK_INTERVAL_S)
            self._set_timer(max(deadline_s, now_s + min_interval_s))
        if self._streaming:
            silence_deadline_s = max(progress.silence_deadline_s, progress.timely_time_s + STALL_TIMEOUT_S)
            self._set_timer(min(self._compute_stall_deadline(send_time_s), silence_deadline_s))
            if repair_deadline_s > now_s:
                self._set_timer(repair_deadline_s)
        elif not self._waiting:
            self._release_channel()

    def _find_repair_deadline(self) -> float:
        """A repair that was displaced at once does not restart the stall timeout. Otherwise return infinity."""
        start_s = self._progress.find_outage_start(self._progress.live_time_s)
        return start_s + STALL_TIMEOUT_S if self._progress.live_time_s < start_s + _MAX_DISPLACEMENT_S else math.inf

    def _expedite_timer(self) -> None:
        self._set_timer(self._clock.get_time_s())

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

    def _record_late_arrival(self, age_s: float, now_s: float) -> None:
        self._report_lateness(age_s, now_s)
        if self._data_plane.check_measured_delay(self._channel) is not None:
            self._progress.record_fault(now_s)

    def _report_lateness(self, age_s: float, now_s: float) -> None:
        self.late_delay_ms, self.late_report_end_s = math.ceil(1000 * age_s), now_s + _LATE_REPORT_DURATION_S
        self._late_channels.add(self._channel)

    def _apply_age(self, cohort: Cohort, age_s: float, now_s: float) -> bool:
        """Write the `late` record that must precede data of the age `age_s`. Return whether that data may follow."""
        delivery, was_late = cohort.delivery, cohort.delivery.is_late
        delivery.record_age(age_s, self._delay_bound_s, now_s)
        if age_s > self._delay_bound_s:
            self._report_lateness(age_s, now_s)
        if delivery.state is ENDED:
            self._set_timer(now_s)
        elif delivery.is_late != was_late:
            cohort.group.write_lateness(LatePayload(delivery.is_late, max(0, math.ceil(1000 * age_s))))
        return delivery.state is not ENDED

    def _find_late_delivery(self) -> Delivery | None:
        return next((cohort.delivery for cohort in self._cohorts if cohort.delivery.is_late), None)

    def _is_newest_data_late(self) -> bool:
        return self._delay_bound_s < self._progress.arrival_time_s - self._ingest_time_s < math.inf

    def _find_lateness_refusal(self, viewer: Viewer, now_s: float) -> Refusal | None:
        """A new stream would share the late subscription. A resume continues a stream, and accepts old frames."""
        if viewer.after_sequence is not None or not self._progress.is_fresh(now_s):
            return None
        deadline_s = viewer.request_time_s + ADMISSION_TIMEOUT_S
        if (delivery := self._find_late_delivery()) is not None:
            deadline_s = min(deadline_s, delivery.late_start_s + LATE_REFUSAL_DELAY_S)
        elif not self._is_newest_data_late():
            return None
        return self._describe_lateness() if now_s >= deadline_s else None

    def _describe_lateness(self) -> Refusal:
        reason = "capacity" if self._pacing_wait_s else "delay"
        overload = self._data_plane.get_loss_cause(self._channel)
        return overload or self._admission.describe_lateness(reason, self.late_delay_ms / 1000)

    def _admit_viewers(self, viewers: Collection[Viewer], now_s: float, live_sequence: int | None = None) -> None:
        if live_sequence is None:  # Only a live frame or a keepalive starts the others.
            viewers = [each for each in viewers if each.after_sequence is not None or each.keyframe_timeout_s]
        if not viewers:
            return
        if self._is_newest_data_late() or self._find_late_delivery() is not None:
            viewers = [viewer for viewer in viewers if viewer.after_sequence is not None]
        frames, end_sequence = self._data_plane.get_buffered_frames(self._channel), self._admission.last_sequence + 1
        for viewer, first_sequence, first_frame in self._admission.select_starts(viewers, now_s, live_sequence):
            del self._waiting[viewer]
            self.is_unavailable = False
            self._streaming[viewer] = cohort = self._find_cohort(end_sequence)
            if self._is_newest_data_late():
                self._apply_age(cohort, now_s - self._ingest_time_s, now_s)
            cohort.group.add_sink(viewer.sink)
            if cohort.delivery.is_late:
                viewer.sink.write_lateness(LatePayload(True, self.late_delay_ms))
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
            is_next = cohort.buffer.next_sequence == next_sequence and cohort.gap_deadline_s == math.inf
            if is_next and cohort.delivery.state is not ENDED:
                return cohort
        self._cohorts.append(Cohort(ReorderBuffer(next_sequence), self._create_group()))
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
        if cohort.buffer.next_sequence < replay_limit and cohort.buffer.has_hole(last_sequence):
            # The numbers that a change of the origin skips are one gap, which no overload causes or repeats.
            is_gap_permitted |= cohort.buffer.next_sequence >> EPOCH_SHIFT != (last_sequence + 1) >> EPOCH_SHIFT
            is_overloaded = not is_gap_permitted and self._data_plane.get_loss_cause(self._channel) is not None
            cohort.delivery.apply_event(Event.OVERLOAD_LOSS if is_overloaded else Event.LOSS)
            if is_overdue:
                min_time_us = 1e6 * (now_s - self._delay_bound_s)
                cohort.buffer.join_holes(lambda frame: self._clocks.read_ingest_time_us(frame) < min_time_us)
        if cohort.delivery.state is ENDED:
            self._set_timer(now_s)
            return
        send_time_s = -math.inf
        for item in cohort.buffer.pop_output(last_sequence, replay_limit):
            if isinstance(item, Gap):
                cohort.group.write_gap(item, _get_gap_reason(item, "upstream_failure"))
                continue
            ingest_time_s = self._clocks.read_ingest_time_us(item) / 1e6
            if not self._apply_age(cohort, now_s - ingest_time_s, now_s):
                return
            cohort.group.write_frame(item)
            send_time_s = ingest_time_s + self._pacing_wait_s
        is_behind = cohort.buffer.next_sequence <= last_sequence
        if not is_behind and self._progress.live_time_s > live_send_time_s:
            cohort.gap_deadline_s = cohort.stall_deadline_s = math.inf
            return
        # Frames that are reordered but on time keep the cohort live. A slow replay does not.
        if now_s - send_time_s < max(self._delay_bound_s, MAX_PATH_DELAY_S):
            send_time_s = max(send_time_s, now_s - MAX_PATH_DELAY_S)
            cohort.gap_deadline_s = max(cohort.gap_deadline_s, self._compute_gap_deadline(send_time_s))
            cohort.stall_deadline_s = max(cohort.stall_deadline_s, send_time_s + STALL_TIMEOUT_S)
        self._set_timer(cohort.gap_deadline_s if is_behind else cohort.stall_deadline_s)

    def _compute_stall_deadline(self, live_send_time_s: float) -> float:
        """On a long path or at a low frame rate, it counts from the failure that has stopped the data, if known."""
        deadline_s, delay_s = live_send_time_s + STALL_TIMEOUT_S, self._progress.delay_s
        if self._is_watched and (self._is_sparse or min(delay_s, self._delay_bound_s) > MAX_PATH_DELAY_S):
            failure_time_s = self._data_plane.get_failure_time_s(self._channel)
            arrival_time_s = live_send_time_s + min(delay_s, MAX_PATH_DELAY_S)
            if failure_time_s < arrival_time_s + KEEPALIVE_INTERVAL_S:
                return max(deadline_s, min(failure_time_s, arrival_time_s) + SLOW_REPAIR_TIMEOUT_S)
        return deadline_s

    def _compute_gap_deadline(self, live_send_time_s: float) -> float:
        outage_deadline_s = self._progress.find_outage_start(live_send_time_s) + OUTAGE_TIMEOUT_S
        return min(live_send_time_s + GAP_TIMEOUT_S, outage_deadline_s)

    def _check_stall(self, now_s: float) -> bool:
        """End the streams if their stall deadline has passed. Return whether the channel is still watched."""
        live_time_s = self._progress.live_time_s
        is_due = self._cohorts and now_s >= live_time_s + STALL_TIMEOUT_S
        if is_due and now_s >= self._compute_stall_deadline(live_time_s):
            self._end_stalled_viewers(now_s)
        return self._is_watched

    def _end_stalled_viewers(self, now_s: float) -> None:
        for cohort in list(self._cohorts):
            cohort.delivery.apply_event(Event.STALL_TIMEOUT)
            self._close_cohort(cohort, now_s)

    def _close_cohort(self, cohort: Cohort, now_s: float) -> None:
        is_late = cohort.delivery.end_event is Event.LATENESS_TIMEOUT
        refusal = self._describe_lateness() if is_late else self._admission.describe_stall(STALL_TIMEOUT_S, now_s)
        for viewer in [viewer for viewer, own_cohort in self._streaming.items() if own_cohort is cohort]:
            self._close_viewer(viewer, refusal)

    def _close_viewer(self, viewer: Viewer, refusal: Refusal) -> None:
        viewer.sink.close(refusal)
        if refusal.reason in ("capacity", "delay", "unreachable"):
            self.start_retry_grace()
        self.remove_viewer(viewer)


def _get_gap_reason(gap: Gap, default_reason: str) -> str:
    if (
        gap.first_sequence >> EPOCH_SHIFT != (gap.last_sequence + 1) >> EPOCH_SHIFT
        and gap.first_sequence >> EPOCH_SHIFT
    ):
        return "origin_restart"
    return default_reason
