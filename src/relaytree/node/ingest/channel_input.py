"""The main and the backup publisher of one channel at one origin, and which of them is published (sans-I/O).

A publisher *stands by* while the other one is selected, or while another node is the channel's active origin. It then
retains its frames from the latest keyframe on, so that viewers need not wait for the next one after a takeover.

Only *counted* frames show that a publisher works. Every takeover, replacement and report to the planner follows from
those, and `ChannelInput.classify_segment` selects them.
"""

import math
from collections import deque
from typing import Literal

from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.records import KEYFRAME_FLAG, MAX_FRAME_SIZE_BYTES
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import REPLAY_DURATION_S, compute_declared_descriptor
from relaytree.node.ingest.broken_links import BrokenLinkMarker, create_marker
from relaytree.node.ingest.hls_numbering import Program, SegmentNumbering
from relaytree.node.ingest.mpegts import Segment
from relaytree.node.ingest.mpegts_programs import SILENCE_TIMEOUT_S
from relaytree.node.ingest.stream_meter import StreamMeter
from relaytree.node.ingest.switchover_timing import SwitchoverTiming
from relaytree.node.interface import DataPlane, FrameSource
from relaytree.node.stamps import END_STAMP, STAMPED_FLAG, encode_stamp
from relaytree.node.timing import LATE_STREAM_TIMEOUT_S, MAX_KEYFRAME_WAIT_S, RECOVERY_BOUND_S, STALL_TIMEOUT_S

Role = Literal["main", "backup"]
# Payload, flags, its arrival on the monotonic and on the wall clock, and the decoding time of an MPEG-TS picture.
Frame = tuple[bytes, int, float, int, float | None]

# A publisher whose next frame is this late yields to one that stands by. Encoders stall for up to 0.5 s.
TAKEOVER_TIMEOUT_S = 0.3 * RECOVERY_BOUND_S
# A publisher whose next frame is this late has stalled, so the origin requests the rate for its backlog.
MIN_STALL_DURATION_S = 0.3
# With two origins, the inactive one reports a silence this much earlier and the active one this much later. So a stall
# of the source that both encoders share causes no failover.
_INACTIVE_SILENCE_LEAD_S, _ACTIVE_SILENCE_DELAY_S = 0.04, 0.06
_MIN_SILENCE_S = TAKEOVER_TIMEOUT_S - _INACTIVE_SILENCE_LEAD_S  # No timeout is shorter.
# An inactive origin offers a publisher after this long, so that the active one stays active if both start together.
BACKUP_START_DELAY_S = 2 * TAKEOVER_TIMEOUT_S
# A publisher that sends no frame for this long counts as absent until its next frame. It is not disconnected.
PUBLISHER_IDLE_TIMEOUT_S = 10.0
# A measured descriptor stays reserved this long for a publisher that reconnects.
DESCRIPTOR_RETENTION_S = 3 * PUBLISHER_IDLE_TIMEOUT_S
MAX_RETAINED_BYTES = 2 * MAX_FRAME_SIZE_BYTES
# A takeover between origins may wait this long for a keyframe. The planner acts on a report of up to this age.
_MAX_TAKEOVER_WAIT_S, _MAX_REPORT_AGE_S = RECOVERY_BOUND_S / 2, REPORT_INTERVAL_S + RECOVERY_BOUND_S / 4
# A longer interval between two frames is a pause. Consecutive pauses are the stream's frame interval.
_MIN_PAUSE_S = 0.1
_INTERVAL_SAMPLE_COUNT = 4


class FrameIntervalEstimator:
    """`interval_s` is the time after which the next frame is due. Streams differ from their declared frame rate."""

    def __init__(self) -> None:
        self.interval_s: float | None = None  # None until it is measured.
        self._pauses_s = deque[float](maxlen=_INTERVAL_SAMPLE_COUNT)
        self._burst_duration_s = 0.0  # Since the latest pause.

    def record_interval(self, interval_s: float) -> bool:
        """Return whether only a pause can change the estimate."""
        if interval_s > _MIN_PAUSE_S:
            self._pauses_s.append(min(interval_s, PUBLISHER_IDLE_TIMEOUT_S))
            self._burst_duration_s = 0.0
            if len(self._pauses_s) > 1:  # The longest pause may have been an outage.
                self.interval_s = sorted(self._pauses_s)[-2]
        elif self._burst_duration_s <= TAKEOVER_TIMEOUT_S:
            self._burst_duration_s += interval_s
            if self._burst_duration_s > TAKEOVER_TIMEOUT_S:
                self.interval_s = 0.0
                self._pauses_s.clear()
        return self._burst_duration_s > TAKEOVER_TIMEOUT_S


class Publisher:
    __slots__ = (
        "_retention_end_bytes", "flow_start_s", "frame_count", "frame_intervals", "frame_time_s", "is_standing_by",
        "is_transport_stream", "keyframe_intervals_s", "keyframe_time_s", "meter", "retained_frames", "role",
        "size_bytes", "source",
    )  # fmt: skip

    def __init__(self, role: Role, meter: StreamMeter, is_transport_stream: bool, now_s: float) -> None:
        self.role, self.meter, self.is_transport_stream = role, meter, is_transport_stream
        self.frame_count = self.size_bytes = 0  # Received, also while it stands by.
        self.source = FrameSource()
        self.frame_time_s = now_s  # Of the latest frame, or of the request.
        self.flow_start_s = math.inf  # Of the first frame after its latest silence.
        self.frame_intervals = FrameIntervalEstimator()
        self.keyframe_time_s = -math.inf
        self.keyframe_intervals_s = deque[float](maxlen=_INTERVAL_SAMPLE_COUNT)
        self.is_standing_by = False  # Until its next published frame.
        self.retained_frames: list[Frame] = []
        self._retention_end_bytes = 0

    def retain_frame(self, frame: Frame, now_s: float) -> None:
        if frame[1] & KEYFRAME_FLAG:
            self.retained_frames, self._retention_end_bytes = [frame], self.size_bytes + MAX_RETAINED_BYTES
        elif now_s > self.keyframe_time_s + REPLAY_DURATION_S or self.size_bytes > self._retention_end_bytes:
            self.retained_frames = []
        elif self.retained_frames:
            self.retained_frames.append(frame)


class ChannelInput:
    """After a change of `publishers`, and at `deadline_s`, call `update_state`."""

    def __init__(self, data_plane: DataPlane, channel: int, programs: dict[str, Program] | None = None) -> None:
        self.publishers: dict[Role, Publisher] = {}
        self.deadline_s = math.inf
        self._data_plane, self._channel = data_plane, channel
        self._numbering = SegmentNumbering(data_plane.plan, channel, {} if programs is None else programs)
        self._unmetered_bytes = 0  # Of the latest stamps.
        self._has_open_part = False  # The latest stamp has begun an HLS part.
        self._selected: Publisher | None = None
        self._continuous_publisher: Publisher | None = None  # The same, if it has not paused recently.
        self._latest_publisher: Publisher | None = None  # Of the latest published frame.
        self._descriptor = data_plane.plan.get_descriptor(channel)
        self._declared_interval_s = 1 / data_plane.plan.directory.channels[channel].fps
        self._release_time_s = math.inf
        self._slide_end_s = -math.inf  # Until then a publisher's latest slide counts as a picture.
        self._is_radio = False  # Of the published stream.
        self._television_end_s = -math.inf  # Until then a publisher's motion video makes the channel television.
        # As of the latest publisher. A new declaration describes the next stream better than that one's measurement.
        self._declared_descriptor = compute_declared_descriptor(data_plane.plan.directory.channels[channel])
        self._has_publisher = self._is_flowing = False
        self._was_origin_inactive = False  # Since the latest published frame.
        self._link_marker: BrokenLinkMarker | None = None  # During the first picture of a takeover.
        self._switchover: SwitchoverTiming | None = None  # Of the latest switchover to this origin.

    def is_published(self, publisher: Publisher) -> bool:
        return publisher is self._selected and self._data_plane.plan.can_publish(self._channel)

    def is_sending(self, publisher: Publisher, now_s: float) -> bool:
        return publisher.frame_count > 0 and now_s < publisher.frame_time_s + self._get_silence_timeout_s(publisher)

    def classify_segment(self, publisher: Publisher, segment: Segment, now_s: float) -> bool:
        """Return whether `segment` counts. Where television has another publisher, only a decodable picture does.

        A published radio stream is complete, so a backup's video, such as a slate, does not make it television.
        """
        if publisher is self._selected:
            self._is_radio = segment.is_radio and self._data_plane.plan.can_publish(self._channel)
        if segment.is_motion_video:
            self._television_end_s = now_s + SILENCE_TIMEOUT_S
        elif segment.has_picture:
            self._slide_end_s = now_s + SILENCE_TIMEOUT_S
        if segment.has_picture or now_s >= self._television_end_s or not segment.has_media:
            return segment.has_media
        if self._is_radio and publisher is self._selected:
            return True
        has_backup_origin = self._data_plane.plan.directory.channels[self._channel].backup_origin is not None
        return not has_backup_origin and all(other is publisher for other in self.publishers.values())

    def get_video_state(self, now_s: float) -> bool | None:
        """Return the channel's entry of `NodeReport.has_video`. Records, slides and published radio have none."""
        if now_s < self._television_end_s:
            return True
        is_transport_stream = {publisher.is_transport_stream for publisher in self.publishers.values()} == {True}
        return False if is_transport_stream and not self._is_radio and now_s >= self._slide_end_s else None

    def is_keyframeless(self, now_s: float) -> bool:
        """Return whether the channel belongs in `NodeReport.keyframeless_channels`."""
        if (publisher := self._selected) is None or self.is_published(publisher):
            return False
        age_s = now_s - publisher.keyframe_time_s
        declared_s = self._data_plane.plan.directory.channels[self._channel].keyframe_interval_s
        wait_s = max(publisher.keyframe_intervals_s, default=declared_s) - max(age_s, REPLAY_DURATION_S)
        return age_s + _MAX_REPORT_AGE_S > REPLAY_DURATION_S and wait_s > _MAX_TAKEOVER_WAIT_S + _MIN_PAUSE_S

    def receive_frame(
        self,
        publisher: Publisher,
        payload: bytes,
        flags: int,
        is_picture_start: bool,
        now_s: float,
        time_us: int,
        has_media: bool = True,
        decoding_time_s: float | None = None,
    ) -> Refusal | None:
        """Publish or retain a frame that arrived at the wall-clock time `time_us`. A refusal ends the publisher."""
        if not has_media:
            return self._receive_filler(publisher, payload, now_s, time_us)
        if publisher is not self._continuous_publisher or now_s > publisher.frame_time_s + _MIN_PAUSE_S:
            self._record_interval(publisher, now_s)
        publisher.frame_time_s = now_s
        publisher.frame_count += 1
        publisher.size_bytes += len(payload)
        is_keyframe = flags & KEYFRAME_FLAG != 0
        publisher.meter.record_frame(len(payload) + self._unmetered_bytes, is_keyframe, is_picture_start, now_s)
        self._unmetered_bytes = 0
        is_published = self.is_published(publisher)
        if is_keyframe and not is_published:
            publisher.meter.reset_minimum(self._data_plane.plan.get_descriptor(self._channel))
        if publisher is self._selected and publisher.meter.descriptor is not self._descriptor:
            self._descriptor = publisher.meter.descriptor
            self.update_state(now_s)
        elif not self._is_flowing:
            self.update_state(now_s)
        if is_keyframe:
            if publisher.keyframe_time_s > -math.inf:
                publisher.keyframe_intervals_s.append(now_s - publisher.keyframe_time_s)
            publisher.keyframe_time_s = now_s
        frame = payload, flags, now_s, time_us, decoding_time_s
        if not is_published:
            publisher.is_standing_by = True
            publisher.retain_frame(frame, now_s)
            if publisher is self._selected:
                self._was_origin_inactive = True
                self._numbering.interrupt()
            return None
        preceding_bytes = publisher.size_bytes - len(payload)
        if not publisher.is_standing_by:
            return self._publish_frame(publisher, frame, preceding_bytes, now_s)
        publisher.retain_frame(frame, now_s)
        if self._wait_for_spare_rates(publisher, now_s):
            return None
        frames = self._select_first_frames(publisher, frame, now_s)
        publisher.is_standing_by, publisher.retained_frames = not frames, []
        if len(frames) > 1:
            publisher.source.takeover_time_s = now_s
        for index, frame in enumerate(frames):
            if refusal := self._publish_frame(publisher, frame, preceding_bytes, now_s, is_takeover=not index):
                return refusal
        return None

    def schedule_switchover(self, lead_s: float, now_s: float) -> bool:
        """Return whether the predecessor should stop now, which is `lead_s` before this origin can send a frame."""
        publisher, epoch = self._selected, self._data_plane.plan.get_planned_assignment(self._channel).epoch
        if self._switchover is None or self._switchover.epoch != epoch:
            self._switchover = SwitchoverTiming(epoch, now_s)
        if publisher is None or not self._is_flowing:
            return False
        return self._switchover.schedule_stop(publisher.keyframe_time_s, publisher.keyframe_intervals_s, lead_s, now_s)

    def discard_waiting_frames(self, publisher: Publisher) -> None:
        """The frames of a publisher that is replaced or rejected must not delay those of its successor."""
        self._data_plane.discard_waiting_frames(self._channel, publisher.source)

    def end_stream(self) -> None:
        """Serve none of the published frames to new viewers, because their publisher was replaced."""
        self._data_plane.set_publisher_state(self._channel, self._has_publisher)

    def update_state(self, now_s: float) -> None:
        """Tell the viewers and the planner whether the channel has a publisher here, and what its stream requires."""
        plan, publishers = self._data_plane.plan, self.publishers.values()
        definition, active_origin = plan.directory.channels[self._channel], plan.get_assignment(self._channel).node
        self._declared_interval_s = 1 / definition.fps
        has_publisher = any(now_s < each.frame_time_s + PUBLISHER_IDLE_TIMEOUT_S for each in publishers)
        has_publisher &= not plan.is_origin_closed
        if has_publisher != self._has_publisher:
            self._has_publisher = has_publisher
            if not has_publisher:
                self._numbering.end_segment()
            self._data_plane.set_publisher_state(self._channel, has_publisher)
        for each in publishers:
            each.source.has_backup = len(publishers) > 1
        silence_times_s = {each: self._get_report_deadline_s(each) for each in publishers}
        flowing = [each for each in publishers if now_s < silence_times_s[each]]
        is_active = plan.index == active_origin
        start_delay_s = 0.0 if is_active or definition.backup_origin is None else BACKUP_START_DELAY_S
        if definition.backup_origin is not None or active_origin != definition.origin:
            # A publisher that replaces a flowing one has the usual timeout for its first frame.
            is_replacing = is_active and self._is_flowing and any(not each.frame_count for each in flowing)
            self._is_flowing = is_replacing or any(now_s >= each.flow_start_s + start_delay_s for each in flowing)
        else:
            self._is_flowing = has_publisher
        if publishers:
            self._release_time_s = now_s + DESCRIPTOR_RETENTION_S
            self._declared_descriptor = compute_declared_descriptor(definition)
            times_s = [*silence_times_s.values(), *(each.flow_start_s + start_delay_s for each in flowing)]
            if definition.backup_origin is not None:  # An epoch can make this origin the inactive one at any time.
                times_s += (self._get_report_deadline_s(each, -_INACTIVE_SILENCE_LEAD_S) for each in flowing)
            self.deadline_s = min(each for each in (*times_s, now_s + TAKEOVER_TIMEOUT_S) if each > now_s)
        elif now_s < self._release_time_s and self._declared_descriptor == compute_declared_descriptor(definition):
            self.deadline_s = self._release_time_s
        else:
            self._descriptor, self.deadline_s = compute_declared_descriptor(definition), math.inf
        is_starting = not self._is_flowing and any(each.flow_start_s <= now_s for each in flowing)
        self._data_plane.report_input(self._channel, self._descriptor, self._is_flowing, is_starting)

    def _record_interval(self, publisher: Publisher, now_s: float) -> None:
        """This has no effect for `_continuous_publisher`, unless it has paused."""
        silence_s = now_s - publisher.frame_time_s if publisher.frame_count else math.inf
        is_continuous = publisher.frame_count > 0 and publisher.frame_intervals.record_interval(silence_s)
        if silence_s > _MIN_SILENCE_S and (
            now_s > self._get_report_deadline_s(publisher) or not self.is_sending(publisher, now_s)
        ):
            publisher.flow_start_s = now_s
        if publisher is not self._selected and self._can_take_over(publisher, now_s):
            self._selected = publisher
        if publisher is self._selected:
            self._continuous_publisher = publisher if is_continuous else None

    def _publish_frame(
        self, publisher: Publisher, frame: Frame, preceding_bytes: int, now_s: float, is_takeover: bool = False
    ) -> Refusal | None:
        is_successor = False
        if publisher is not self._latest_publisher:
            if self._latest_publisher is not None:  # Even if it is silent meanwhile, it must return at a keyframe.
                self._latest_publisher.is_standing_by = True
                is_successor = publisher.is_transport_stream
            self._latest_publisher, self._link_marker = publisher, None
        source = publisher.source
        payload, flags, source.arrival_time_s, time_us, timestamp_s = frame
        if is_takeover:
            self._link_marker = create_marker(payload) if flags and publisher.is_transport_stream else None
        if self._link_marker is not None:
            if is_takeover or (timestamp_s is None and not flags):
                payload = self._link_marker.convert_payload(payload)
            else:
                self._link_marker = None
        stamp = b""
        if timestamp_s is not None:
            source.decoding_time_s = timestamp_s
            stamp = self._numbering.stamp_picture(publisher, payload, flags != 0, timestamp_s, time_us, preceding_bytes)
        elif publisher.is_transport_stream:
            self._numbering.audio.add_payload(payload)
        if stamp or (is_successor and self._has_open_part):
            self._has_open_part, stamp = bool(stamp), stamp or encode_stamp(END_STAMP)
            payload, flags = payload + stamp, flags | STAMPED_FLAG
            self._unmetered_bytes += len(stamp)
        if isinstance(
            result := self._data_plane.publish_frame(self._channel, payload, flags, time_us, source), Refusal
        ):
            return result
        self._was_origin_inactive = False
        source.stall_time_s = now_s + self._get_frame_interval_s(publisher) + MIN_STALL_DURATION_S
        return None

    def _receive_filler(self, publisher: Publisher, payload: bytes, now_s: float, time_us: int) -> Refusal | None:
        """A multiplexer continues without its input. So such a frame is carried, but its publisher counts as silent."""
        if now_s >= publisher.frame_time_s + PUBLISHER_IDLE_TIMEOUT_S:
            return None
        publisher.frame_count += 1
        publisher.size_bytes += len(payload)
        publisher.meter.record_frame(len(payload), False, False, now_s)
        if publisher.is_standing_by or not self.is_published(publisher):
            publisher.retain_frame((payload, 0, now_s, time_us, None), now_s)
            return None
        publisher.source.arrival_time_s = now_s
        result = self._data_plane.publish_frame(self._channel, payload, 0, time_us, publisher.source)
        publisher.source.stall_time_s = now_s + self._get_frame_interval_s(publisher) + MIN_STALL_DURATION_S
        return result if isinstance(result, Refusal) else None

    def _get_frame_interval_s(self, publisher: Publisher) -> float:
        measured_s, declared_s = publisher.frame_intervals.interval_s, self._declared_interval_s
        if measured_s is None:
            return declared_s
        min_s = declared_s if declared_s < _MIN_PAUSE_S else _MIN_PAUSE_S  # Each frame would call `min` and `max`.
        return measured_s if measured_s > min_s else min_s

    def _get_silence_timeout_s(self, publisher: Publisher) -> float:
        return TAKEOVER_TIMEOUT_S + self._get_frame_interval_s(publisher)

    def _get_report_deadline_s(self, publisher: Publisher, offset_s: float | None = None) -> float:
        """Return when the planner is told that `publisher` is silent, unless it sends a frame.

        By default, `offset_s` follows the planner's view, in which the successor of a running switchover is active.
        """
        if offset_s is None:
            plan = self._data_plane.plan
            is_active = plan.get_planned_assignment(self._channel).node == plan.index
            offset_s = _ACTIVE_SILENCE_DELAY_S if is_active else -_INACTIVE_SILENCE_LEAD_S
        return publisher.frame_time_s + self._get_silence_timeout_s(publisher) + offset_s

    def _wait_for_spare_rates(self, publisher: Publisher, now_s: float) -> bool:
        """Return whether the replay of a retained GOP waits until the paths have reported their spare rates.

        The origin polls those during a stall, so a publisher that has just disconnected counts as stalled.
        """
        previous, age_s = self._latest_publisher, now_s - publisher.keyframe_time_s
        if previous is None or self._was_origin_inactive or age_s <= MIN_STALL_DURATION_S:
            return False
        # The wait begins and ends at a frame of `publisher`, so a longer interval would exceed the recovery bound.
        if (interval_s := self._get_frame_interval_s(publisher)) > TAKEOVER_TIMEOUT_S:
            return False
        previous.source.stall_time_s = min(previous.source.stall_time_s, now_s)
        end_s = previous.source.stall_time_s + TAKEOVER_TIMEOUT_S - MIN_STALL_DURATION_S
        return now_s < end_s < publisher.keyframe_time_s + REPLAY_DURATION_S - interval_s

    def _select_first_frames(self, publisher: Publisher, frame: Frame, now_s: float) -> list[Frame]:
        """Return what a publisher that takes over begins with, ending with `frame`; nothing to wait for a keyframe."""
        plan, age_s = self._data_plane.plan, now_s - publisher.keyframe_time_s
        definition = plan.directory.channels[self._channel]
        assignment = plan.get_assignment(self._channel)
        is_failover = self._was_origin_inactive and assignment.is_failover
        # The gap marker of a failover tells a client of the frames API to wait for a keyframe.
        if age_s == math.inf or (is_failover and not publisher.is_transport_stream):
            return [frame]
        timing = self._switchover if self._was_origin_inactive else None
        if timing and timing.epoch == assignment.epoch and timing.is_keyframe_awaited(age_s, now_s):
            return []
        interval_s = max(publisher.keyframe_intervals_s, default=math.inf)
        max_age_s = max(interval_s, definition.keyframe_interval_s) - MAX_KEYFRAME_WAIT_S
        max_replay_ms = assignment.max_replay_ms if self._was_origin_inactive else None
        if max_replay_ms is not None and interval_s - age_s <= RECOVERY_BOUND_S:
            max_age_s = min(max_age_s, max_replay_ms / 1000)
        backlog_bytes = sum(len(retained[0]) for retained in publisher.retained_frames[:-1])
        # If the next keyframe makes the viewers live within the recovery bound, a replay must do so too.
        remaining_s = (self._latest_publisher or publisher).frame_time_s + STALL_TIMEOUT_S - now_s
        timeout_s = remaining_s if 0 <= interval_s - age_s < remaining_s else LATE_STREAM_TIMEOUT_S
        if not self._data_plane.can_drain_backlog(self._channel, backlog_bytes, timeout_s):
            return []
        return publisher.retained_frames if age_s <= max(max_age_s, 0.0) else []

    def _can_take_over(self, publisher: Publisher, now_s: float) -> bool:
        selected = self._selected
        if selected is None or self.publishers.get(selected.role) is not selected:
            return True
        if publisher.role == "main" and not publisher.frame_count:
            return True
        if publisher is self._latest_publisher and not publisher.is_standing_by:
            return True  # It continues without a loss, while `selected` still waits for a keyframe.
        # After a pause of this process both publishers seem silent, so `publisher` must have sent during the silence.
        return now_s >= max(selected.frame_time_s, publisher.flow_start_s) + self._get_silence_timeout_s(selected)
