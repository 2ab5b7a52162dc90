"""Feeds a publisher's frames to `model.meter`, without the publisher's jitter (sans-I/O)."""

import math

from relaytree.model import meter
from relaytree.model.sizing import FRAME_OVERHEAD_BYTES, KBIT_PER_BYTE, RATE_MARGIN, Descriptor
from relaytree.model.topology import Channel

_MAX_JITTER_S = 5.0
_MAX_INITIAL_JITTER_S = 0.5
# For this long after the first frame, or after a stall above `_MAX_JITTER_S`, any number of queued frames may come.
_CATCH_UP_DURATION_S = 0.5
# A stream is *paced*, like a constant-rate multiplex, if this share of its bytes arrives after the first frame of a
# picture. Each frame is forwarded when it arrives, so its pictures are no bursts.
_MIN_PACED_SHARE = 1 / 3
_PACED_SHARE_DECAY = 0.99
_MAX_PACED_JITTER_S = 0.2
_MAX_PICTURE_FRAME_COUNT = 50


class StreamMeter:
    """`descriptor` is the one that the stream requires; it starts as the plan's."""

    def __init__(self, channel: Channel, descriptor: Descriptor) -> None:
        self.descriptor = descriptor
        self._meter = meter.create_meter(channel, descriptor)
        self._frame_interval_s = 1 / channel.fps
        self._keyframe_interval_s = channel.frames_per_keyframe / channel.fps
        self._lag_s = _MAX_INITIAL_JITTER_S
        self._arrival_time_s: float | None = None
        self._keyframe_age_s = math.inf  # In stream time.
        self._catch_up_end_s = -math.inf
        self._frames: list[tuple[float, float]] = []  # The size in kbit and the arrival time, for the current picture.
        self._is_keyframe = False
        self._paced_surplus_kbit = 0.0  # A moving sum, which is positive for a paced stream.

    def record_frame(self, payload_size_bytes: int, is_keyframe: bool, is_picture_start: bool, now_s: float) -> None:
        """Measure a frame once its picture is complete."""
        if is_picture_start or len(self._frames) == _MAX_PICTURE_FRAME_COUNT:
            if self._frames:
                self._record_frames(self._frames)
            self._frames, self._is_keyframe = [], is_keyframe
        self._frames.append(((payload_size_bytes + FRAME_OVERHEAD_BYTES) * KBIT_PER_BYTE, now_s))

    def _record_frames(self, frames: list[tuple[float, float]]) -> None:
        first_kbit, time_s = frames[0]
        size_kbit = first_kbit if len(frames) == 1 else sum(each for each, _ in frames)
        surplus_kbit = size_kbit * (1 - _MIN_PACED_SHARE) - first_kbit
        self._paced_surplus_kbit = self._paced_surplus_kbit * _PACED_SHARE_DECAY + surplus_kbit
        if self._paced_surplus_kbit <= 0:
            self._record_picture(size_kbit, self._advance_stream_time(self._is_keyframe, time_s), self._is_keyframe)
            return
        for size_kbit, time_s in frames:  # The meter does not compare the sizes of keyframes.
            self._record_picture(size_kbit, self._advance_paced_time(size_kbit, time_s), is_keyframe=True)

    def _record_picture(self, size_kbit: float, interval_s: float, is_keyframe: bool) -> None:
        if meter.record_frame(self._meter, size_kbit, interval_s, is_keyframe):
            self.descriptor = meter.get_descriptor(self._meter)

    def _advance_paced_time(self, size_kbit: float, now_s: float) -> float:
        """Return the duration of a frame at the mean rate, as far as the stream time then stays near the arrivals."""
        elapsed_s = math.inf if self._arrival_time_s is None else now_s - self._arrival_time_s
        self._arrival_time_s, interval_s = now_s, size_kbit / self.descriptor.mean_kbps
        if elapsed_s > _MAX_PACED_JITTER_S / 2:
            self._catch_up_end_s = now_s + _MAX_PACED_JITTER_S / 2
        if now_s < self._catch_up_end_s:
            self._lag_s = _MAX_PACED_JITTER_S / 2
            return interval_s
        lag_s = self._lag_s + elapsed_s * RATE_MARGIN
        self._lag_s = min(max(lag_s - interval_s, 0.0), _MAX_PACED_JITTER_S)
        return lag_s - self._lag_s

    def _advance_stream_time(self, is_keyframe: bool, now_s: float) -> float:
        """Return the stream time from the previous picture to this one.

        Stream time advances by one declared frame interval per picture, as long as its lag behind the arrivals stays
        between 0 and `_MAX_JITTER_S`. So frames that arrive together after a stall count as evenly spaced.
        """
        if self._arrival_time_s is None:
            self._arrival_time_s, self._catch_up_end_s = now_s, now_s + _CATCH_UP_DURATION_S
            self._keyframe_age_s = 0.0 if is_keyframe else math.inf
            return 0.0
        lag_s, self._arrival_time_s = self._lag_s + now_s - self._arrival_time_s, now_s
        interval_s = self._frame_interval_s
        if is_keyframe and not self.descriptor.deviation_kbps:
            # A blocked encoder drops pictures, which does not bring its keyframes closer together.
            interval_s = max(interval_s, min(self._keyframe_interval_s - self._keyframe_age_s, lag_s))
        if lag_s - interval_s > _MAX_JITTER_S:
            interval_s, self._catch_up_end_s = lag_s - _MAX_JITTER_S, now_s + _CATCH_UP_DURATION_S
        if now_s < self._catch_up_end_s:
            self._lag_s = max(lag_s - interval_s, _MAX_INITIAL_JITTER_S)
        elif lag_s < interval_s:
            interval_s, self._lag_s = lag_s, 0.0
        else:
            self._lag_s = lag_s - interval_s
        self._keyframe_age_s = 0.0 if is_keyframe else self._keyframe_age_s + interval_s
        return interval_s
