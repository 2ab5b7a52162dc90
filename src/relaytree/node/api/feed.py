"""One channel's viewers at an edge: where each starts, and when it gets a gap, a keepalive, an end or a refusal.

This module does no I/O: time comes from a `Clock`, and output goes to `Sink`s. A viewer is *waiting* until the edge
has every frame from its first one to the newest, and then *streaming*, so no stream waits for a replay that its viewer
asked for. A streaming viewer is *behind* while it lacks a frame known to exist.
"""

import math
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from relaytree.model.refusal import Refusal
from relaytree.model.topology import Channel
from relaytree.node.api.liveness import MAX_PATH_DELAY_S, LivenessEstimator
from relaytree.node.api.ordering import Gap, ReorderBuffer
from relaytree.node.interface import KEEPALIVE_INTERVAL_S, RECORD_OFFSET, REPLAY_DURATION_S, Buffer, DataPlane

# Each timeout leaves at least 0.3 s of its promised 2 s to a busy machine and to the viewer's connection.
# These two count from the send time of the last live data, which precedes the fault.
GAP_TIMEOUT_S = 1.5
STALL_TIMEOUT_S = 1.7
# From the start of an outage, also if some live frames arrived after it.
OUTAGE_GAP_TIMEOUT_S = 1.65
# These count from the request.
ADMISSION_TIMEOUT_S = 1.5
NO_PUBLISHER_TIMEOUT_S = 0.5  # A publisher that connected just before the request is not yet known at the edge.
EXPIRING_REPLAY_TIMEOUT_S = 0.8  # For frames older than `REPLAY_DURATION_S`, which a node may buffer a little longer.

_POLL_INTERVAL_S = 0.025
_ORIGIN_TIME = struct.Struct("!Q")
_ORIGIN_TIME_OFFSET = RECORD_OFFSET + 14


class Clock(Protocol):
    def get_time_s(self) -> float:
        """Return the monotonic time."""

    def get_wall_time_s(self) -> float: ...

    def set_timer(self, deadline_s: float, callback: Callable[[], None]) -> Callable[[], None]:
        """Call `callback` at `deadline_s`; return a function that cancels the call."""


class Sink(Protocol):
    """A viewer's response. The first write accepts the request. No method calls back into the feed."""

    def write_frame(self, frame: Buffer) -> None: ...

    def write_gap(self, gap: Gap, reason: str) -> None: ...

    def write_keepalive(self) -> None: ...

    def close(self, refusal: Refusal) -> None:
        """Refuse the request if nothing was written, and otherwise end the stream."""


@dataclass(eq=False, slots=True)
class Viewer:
    sink: Sink
    viewer_count: int = 1
    after_sequence: int | None = None
    # For a start at a keyframe: how long to wait for one. Ignored if `after_sequence` is set.
    keyframe_timeout_s: float | None = None
    request_time_s: float = field(default=0.0, init=False)
    replay_sequence: int | None = field(default=None, init=False)  # The first frame of its latest replay request.
    gap_deadline_s: float = field(default=math.inf, init=False)  # Finite exactly while the viewer is behind.


class ChannelFeed:
    """The `ChannelListener` of `channel`, which it watches while it has viewers.

    `record_delay` receives the wall-clock delay of each live frame, in seconds.
    """

    def __init__(
        self, channel: int, data_plane: DataPlane, clock: Clock, record_delay: Callable[[float], None]
    ) -> None:
        self._channel, self._data_plane, self._clock, self._record_delay = channel, data_plane, clock, record_delay
        self._waiting: dict[Viewer, None] = {}
        self._streaming: dict[Viewer, ReorderBuffer] = {}
        self._viewer_count = 0
        self._liveness = LivenessEstimator()
        self._timer_deadline_s = math.inf
        self._cancel_timer: Callable[[], None] | None = None
        self._reset_channel_state()

    def _reset_channel_state(self) -> None:
        self._last_sequence = -1  # The highest that is known to exist.
        self._has_progressed = False  # A live frame or a keepalive has arrived since watch_channel.
        self._has_publisher = False
        self._ended_sequence = -1  # Frames up to this one belong to a stream that has ended.
        self._replay_limit = 0
        self._refusal: Refusal | None = None

    def add_viewer(self, viewer: Viewer) -> None:
        viewer.request_time_s = now_s = self._clock.get_time_s()
        if not self._viewer_count:
            self._data_plane.watch_channel(self._channel, self)
            definition = self._get_definition()
            arrival_interval_s = min(1 / definition.fps, KEEPALIVE_INTERVAL_S)
            self._liveness.start_subscription(definition.delay_bound_ms / 1000, arrival_interval_s)
        self._waiting[viewer] = None
        self._add_demand(viewer.viewer_count)
        self._admit_viewers([viewer], now_s)
        self._set_timer(now_s + _POLL_INTERVAL_S)

    def remove_viewer(self, viewer: Viewer) -> None:
        """Forget `viewer`, if it is still present."""
        if viewer in self._waiting or viewer in self._streaming:
            self._waiting.pop(viewer, None)
            self._streaming.pop(viewer, None)
            self._add_demand(-viewer.viewer_count)

    def set_viewer_count(self, viewer: Viewer, viewer_count: int) -> None:
        if viewer in self._waiting or viewer in self._streaming:
            self._add_demand(viewer_count - viewer.viewer_count)
        viewer.viewer_count = viewer_count

    def check_stall(self) -> None:
        """End the streams if they are overdue. Call this before queued output is sent, in case the process paused."""
        if self._clock.get_time_s() >= self._liveness.live_time_s + STALL_TIMEOUT_S:
            self._end_stalled_viewers()

    def handle_grant(self, live_sequence: int, has_publisher: bool) -> None:
        # A grant is not progress: the parent may be cut off from the origin too.
        self._refusal = None
        self._last_sequence = max(self._last_sequence, live_sequence)
        self._admit_viewers(list(self._waiting), self._clock.get_time_s())

    def handle_frame(self, sequence: int, frame: Buffer) -> None:
        now_s = self._clock.get_time_s()
        previous_send_time_s = self._liveness.live_time_s
        if now_s >= previous_send_time_s + STALL_TIMEOUT_S and not self._end_stalled_viewers():
            return
        is_newest = sequence > self._last_sequence
        if is_newest:
            (origin_time_us,) = _ORIGIN_TIME.unpack_from(frame, _ORIGIN_TIME_OFFSET)
            wall_delay_s = self._clock.get_wall_time_s() - origin_time_us / 1e6
            self._record_delay(wall_delay_s)
            self._liveness.record_frame(origin_time_us, wall_delay_s, now_s)
            self._last_sequence = sequence
            self._has_progressed = self._has_publisher = True
        for viewer, buffer in self._streaming.items():
            if is_newest and buffer.next_sequence == sequence:
                buffer.next_sequence = sequence + 1
                viewer.sink.write_frame(frame)
            else:
                buffer.add_frame(sequence, frame)
                self._write_output(viewer, buffer, now_s, previous_send_time_s)
        if self._waiting:
            self._admit_viewers(list(self._waiting), now_s, live_sequence=sequence if is_newest else None)

    def handle_keepalive(self, last_sequence: int, has_publisher: bool) -> None:
        now_s = self._clock.get_time_s()
        previous_send_time_s = self._liveness.live_time_s
        if now_s >= previous_send_time_s + STALL_TIMEOUT_S and not self._end_stalled_viewers():
            return
        if last_sequence < self._last_sequence:
            return  # From the slower of two parents.
        self._liveness.record_keepalive(now_s)
        self._last_sequence, self._has_publisher, self._has_progressed = last_sequence, has_publisher, True
        if not has_publisher:
            self._ended_sequence = last_sequence
        if self._waiting:
            self._admit_viewers(list(self._waiting), now_s, live_sequence=last_sequence + 1)
        for viewer, buffer in self._streaming.items():
            self._write_output(viewer, buffer, now_s, previous_send_time_s)
            if buffer.next_sequence > last_sequence:
                viewer.sink.write_keepalive()

    def handle_replay_limit(self, first_sequence: int) -> None:
        self._replay_limit = max(self._replay_limit, first_sequence)
        self._set_timer(self._clock.get_time_s())

    def handle_refusal(self, refusal: Refusal) -> None:
        self._refusal = refusal

    def _handle_timer(self) -> None:
        self._timer_deadline_s, self._cancel_timer = math.inf, None
        now_s = self._clock.get_time_s()
        send_time_s = self._liveness.live_time_s
        self.check_stall()
        if self._waiting:
            self._admit_viewers(list(self._waiting), now_s)
        for viewer in list(self._waiting):
            self._check_admission_deadline(viewer, now_s)
        for viewer, buffer in self._streaming.items():
            if buffer.next_sequence <= self._last_sequence:
                self._write_output(viewer, buffer, now_s, send_time_s)
        if self._waiting:
            self._set_timer(now_s + _POLL_INTERVAL_S)
        elif self._streaming:
            self._set_timer(send_time_s + STALL_TIMEOUT_S)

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
            self._data_plane.unwatch_channel(self._channel)
            self._reset_channel_state()

    def _is_live(self, now_s: float) -> bool:
        return self._has_progressed and self._has_publisher and self._liveness.is_fresh(now_s)

    def _admit_viewers(self, viewers: list[Viewer], now_s: float, live_sequence: int | None = None) -> None:
        """Start each of the waiting `viewers`, or request what it lacks. `live_sequence` is the next live frame."""
        frames, is_live = self._data_plane.get_buffered_frames(self._channel), self._is_live(now_s)
        contiguous_sequence = self._last_sequence + 1  # The edge has every frame from this one on.
        while contiguous_sequence - 1 in frames:
            contiguous_sequence -= 1
        has_record = contiguous_sequence in frames or contiguous_sequence == live_sequence
        for viewer in viewers:
            sequence = self._get_first_sequence(viewer, live_sequence)
            if sequence is None:
                continue
            if sequence >= contiguous_sequence and self._last_sequence >= 0:
                if is_live and (sequence <= self._last_sequence or sequence == live_sequence):
                    self._start_viewer(viewer, sequence, sequence)
            elif is_live and has_record and self._is_resumption_expired(viewer, now_s):
                self._start_viewer(viewer, sequence, contiguous_sequence)
            elif sequence != viewer.replay_sequence:
                viewer.replay_sequence = sequence
                self._data_plane.request_replay(self._channel, sequence - 1)

    def _get_first_sequence(self, viewer: Viewer, live_sequence: int | None) -> int | None:
        if viewer.after_sequence is not None:
            return viewer.after_sequence + 1
        if viewer.keyframe_timeout_s is None:
            return live_sequence
        keyframe = self._data_plane.get_keyframe_sequence(self._channel)
        return keyframe if keyframe is not None and self._ended_sequence < keyframe <= self._last_sequence else None

    def _is_resumption_expired(self, viewer: Viewer, now_s: float) -> bool:
        """Return whether the viewer's `after` is older than the replay buffers, which excuses a leading gap."""
        if viewer.after_sequence is None:
            return False
        frames, sequence = self._data_plane.get_buffered_frames(self._channel), viewer.after_sequence + 1
        age_s = (self._last_sequence - sequence) / self._get_definition().fps
        if age_s >= REPLAY_DURATION_S and now_s >= viewer.request_time_s + EXPIRING_REPLAY_TIMEOUT_S:
            return True
        while sequence < self._replay_limit and sequence in frames:
            sequence += 1
        return sequence < self._replay_limit

    def _start_viewer(self, viewer: Viewer, first_sequence: int, first_frame_sequence: int) -> None:
        """Begin the stream at `first_sequence`, with a gap up to `first_frame_sequence` if that is higher."""
        del self._waiting[viewer]
        self._streaming[viewer] = ReorderBuffer(self._last_sequence + 1)
        if first_sequence < first_frame_sequence:
            gap = Gap(first_sequence, first_frame_sequence - 1)
            viewer.sink.write_gap(gap, _get_gap_reason(gap, "not_buffered"))
        frames = self._data_plane.get_buffered_frames(self._channel)
        for sequence in range(first_frame_sequence, self._last_sequence + 1):
            viewer.sink.write_frame(frames[sequence])

    def _write_output(self, viewer: Viewer, buffer: ReorderBuffer, now_s: float, live_send_time_s: float) -> None:
        """Write what is in order or overdue. A viewer that was not behind was live until `live_send_time_s`."""
        if viewer.gap_deadline_s == math.inf:
            viewer.gap_deadline_s = self._compute_gap_deadline(live_send_time_s)
        replay_limit = self._last_sequence + 1 if now_s >= viewer.gap_deadline_s else self._replay_limit
        last_frame = None
        for item in buffer.pop_output(self._last_sequence, replay_limit):
            if isinstance(item, Gap):
                viewer.sink.write_gap(item, _get_gap_reason(item, "upstream_failure"))
            else:
                viewer.sink.write_frame(item)
                last_frame = item
        if buffer.next_sequence > self._last_sequence:
            viewer.gap_deadline_s = math.inf
            return
        if last_frame is not None:
            # Frames that are reordered but on time keep the viewer live. A slow replay does not.
            send_time_s = self._liveness.estimate_send_time(*_ORIGIN_TIME.unpack_from(last_frame, _ORIGIN_TIME_OFFSET))
            if now_s - send_time_s < MAX_PATH_DELAY_S:
                viewer.gap_deadline_s = max(viewer.gap_deadline_s, self._compute_gap_deadline(send_time_s))
        self._set_timer(viewer.gap_deadline_s)

    def _compute_gap_deadline(self, live_send_time_s: float) -> float:
        outage_start_s = self._liveness.find_outage_start(live_send_time_s)
        return min(live_send_time_s + GAP_TIMEOUT_S, outage_start_s + OUTAGE_GAP_TIMEOUT_S)

    def _check_admission_deadline(self, viewer: Viewer, now_s: float) -> None:
        waiting_time_s = now_s - viewer.request_time_s
        if self._has_progressed and self._liveness.is_fresh(now_s) and not self._has_publisher:
            if waiting_time_s >= NO_PUBLISHER_TIMEOUT_S:
                self._close_viewer(viewer, Refusal("no_publisher", f"{self._get_name()} has no publisher"))
        elif waiting_time_s < ADMISSION_TIMEOUT_S:
            return
        elif not self._is_live(now_s) or (viewer.after_sequence is None and viewer.keyframe_timeout_s is None):
            self._close_viewer(viewer, self._describe_outage(ADMISSION_TIMEOUT_S))
        elif viewer.after_sequence is not None or waiting_time_s >= (viewer.keyframe_timeout_s or 0.0):
            self._close_viewer(viewer, self._describe_missing_start(viewer, waiting_time_s))

    def _describe_missing_start(self, viewer: Viewer, waiting_time_s: float) -> Refusal:
        name, sequence = self._get_name(), self._get_first_sequence(viewer, None)
        if sequence is None:
            return Refusal("no_keyframe", f"{name} has no buffered keyframe, and none came in {waiting_time_s:.1f} s")
        if sequence > self._last_sequence:
            message = f"after={viewer.after_sequence} is ahead of {name}, which is at {self._last_sequence}"
            return Refusal("sequence_ahead", message)
        received_count = sum(each >= sequence for each in self._data_plane.get_buffered_frames(self._channel))
        counts = f"{self._last_sequence - sequence + 1} frames required, {received_count} received"
        return Refusal("capacity", f"spare link capacity for the replay of {name}: {counts} in {waiting_time_s:.1f} s")

    def _end_stalled_viewers(self) -> bool:
        """End every stream, and return whether the channel is still watched."""
        for viewer in list(self._streaming):
            self._close_viewer(viewer, self._describe_outage(STALL_TIMEOUT_S))
        return bool(self._waiting)

    def _close_viewer(self, viewer: Viewer, refusal: Refusal) -> None:
        viewer.sink.close(refusal)
        self.remove_viewer(viewer)

    def _describe_outage(self, timeout_s: float) -> Refusal:
        plan = self._data_plane.plan
        message = f"{plan.name} has received no live data of {self._get_name()} from its origin for {timeout_s:g} s"
        return plan.refusals.get(self._channel) or self._refusal or Refusal("unreachable", message)

    def _get_definition(self) -> Channel:
        return self._data_plane.plan.directory.channels[self._channel]

    def _get_name(self) -> str:
        return self._get_definition().name


def _get_gap_reason(gap: Gap, default_reason: str) -> str:
    if gap.first_sequence >> 32 != (gap.last_sequence + 1) >> 32 and gap.first_sequence >> 32:
        return "origin_restart"
    return default_reason
