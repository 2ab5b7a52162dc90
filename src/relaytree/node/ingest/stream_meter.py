"""Feeds a publisher's frames to `model.meter`, without the publisher's jitter (sans-I/O).

MPEG-TS is measured by its own timestamps, which tell a backlog from a higher rate. They never count as faster than the
arrivals in the long run. Records have no timestamps, and are measured at the declared frame rate within the same limit.
"""

import math

import msgspec

from relaytree.model import meter
from relaytree.model.sizing import (
    FRAME_OVERHEAD_BYTES,
    KBIT_PER_BYTE,
    RATE_MARGIN,
    Descriptor,
    compute_declared_descriptor,
)
from relaytree.model.topology import Channel
from relaytree.node.ingest.mpegts import NULL_PACKET, Segment

_MAX_JITTER_S = 5.0
_MAX_INITIAL_JITTER_S = 0.5
# For this long after the first frame, or after a stall above `_MAX_JITTER_S`, any number of queued frames may come.
_CATCH_UP_DURATION_S = 0.5
# A busy origin or a narrow path takes longer for a backlog. So the lag above `_MAX_JITTER_S` is kept for this long.
# A stream with timestamps keeps it until it is used, because it cannot hide a higher frame rate there.
_EXCESS_LAG_TIMEOUT_S = 10.0
_MIN_TIMESTAMP_INTERVAL_S = 0.001  # A smaller step is a discontinuity.
# A multiplex has a backlog once a PCR is this much later than the previous one, or than the earliest one. Smaller
# differences are the bursts of its multiplexer, which require a reservation.
_MIN_CLOCK_STALL_S, _MIN_CLOCK_LAG_S = 0.3, 1.0
# A stream is *paced*, like a constant-rate multiplex, if this share of its bytes arrives after the first frame of a
# picture. Each frame is forwarded when it arrives, so its pictures are no bursts.
_MIN_PACED_SHARE = 1 / 3
_PACED_SHARE_DECAY = 0.99
_MAX_PACED_JITTER_S = 0.2
_MAX_PICTURE_FRAME_COUNT = 50
# A stream that is padded to a constant rate above its declaration is measured anew, as if it had declared that rate.
# One that exceeds it this many times has a variable rate after all.
_MAX_RESTART_COUNT = 3
_PADDED_RATE_MARGIN = 1.03
_PADDED_BURST_FRAME_COUNT = 3.0  # Replaces `keyframe_ratio`, and is added again after each restart.


class InitialDescriptors:
    """A new stream starts with the plan's descriptor, unless that was measured under another declaration."""

    def __init__(self) -> None:
        self._declared: dict[int, Descriptor] = {}  # By channel, when its latest stream started.
        self._outdated: dict[int, Descriptor] = {}

    def select_descriptor(self, index: int, channel: Channel, planned: Descriptor) -> Descriptor:
        declared = compute_declared_descriptor(channel)
        if self._declared.setdefault(index, declared) != declared:
            self._declared[index], self._outdated[index] = declared, planned
        return declared if planned == self._outdated.get(index) else planned


class _BacklogEstimator:
    """`backlog_s` is how far a stall has put the arrivals of a multiplex behind its PCR."""

    def __init__(self) -> None:
        self.backlog_s = self._lag_s = 0.0
        self._reference_s = self._arrival_time_s = math.inf

    def record_reference(self, reference_s: float, now_s: float) -> None:
        if reference_s > self._reference_s:
            delay_s = now_s - self._arrival_time_s - (reference_s - self._reference_s)
            self._lag_s = max(self._lag_s + delay_s, 0.0)
            if self._lag_s > _MIN_CLOCK_LAG_S:
                self.backlog_s = self._lag_s
            elif self.backlog_s or delay_s > _MIN_CLOCK_STALL_S:
                self.backlog_s = max(self.backlog_s + delay_s, 0.0)
        self._reference_s, self._arrival_time_s = reference_s, now_s


class StreamMeter:
    """`descriptor` is the one that the stream requires; it starts as the plan's."""

    def __init__(self, channel: Channel, descriptor: Descriptor) -> None:
        self.descriptor = descriptor
        self._meter = meter.create_meter(channel, descriptor)
        self._frame_interval_s = 1 / channel.fps
        self._keyframe_interval_s = channel.frames_per_keyframe / channel.fps
        self._mean_picture_kbit = RATE_MARGIN * compute_declared_descriptor(channel).mean_kbps / channel.fps
        self._lag_s = _MAX_INITIAL_JITTER_S
        self._excess_lag_s, self._excess_lag_end_s = 0.0, -math.inf
        self._arrival_time_s: float | None = None
        self._keyframe_age_s = math.inf  # In stream time.
        self._catch_up_end_s = -math.inf
        # For the current picture: the size in kbit, the arrival time, and that time without a stall's backlog.
        self._frames: list[tuple[float, float, float]] = []
        self._is_keyframe = False
        self._paced_surplus_kbit = 0.0  # A moving sum, which is positive for a paced stream.
        self.is_padded = False
        self._channel, self._restart_count = channel, 0
        self._padded_start_s, self._padded_kbit = math.inf, 0.0
        self._backlog = _BacklogEstimator()
        self._segment: Segment | None = None
        self._is_audio = False
        self._decoding_time_s: float | None = None  # Of the current picture, like the next field.
        self._timestamp_interval_s: float | None = None  # Since the previous picture.

    def announce_segment(self, segment: Segment, now_s: float) -> None:
        """The next frame is `segment`."""
        self._segment = segment
        if segment.clock_reference_s is not None:
            self._backlog.record_reference(segment.clock_reference_s, now_s)
        # A multiplexer pads until the next picture is due, so the padding is at the end of a segment.
        if not self.is_padded and segment.payload.startswith(NULL_PACKET[:3], -len(NULL_PACKET)):
            self.record_padding(now_s - self._backlog.backlog_s)

    def record_padding(self, now_s: float) -> None:
        """The stream has MPEG-TS null packets, so its rate is constant however its pictures vary."""
        self.is_padded, self._padded_start_s = True, now_s + _CATCH_UP_DURATION_S
        self._restart_meter(self._channel.bitrate_kbps)

    def record_frame(self, payload_size_bytes: int, is_keyframe: bool, is_picture_start: bool, now_s: float) -> None:
        """Measure a frame once its picture is complete."""
        if is_picture_start or len(self._frames) == _MAX_PICTURE_FRAME_COUNT:
            if self._frames:
                self._record_frames(self._frames)
            self._frames, self._is_keyframe = [], is_keyframe
            if self._segment is not None:
                self._start_segment(self._segment)
        size_kbit = (payload_size_bytes + FRAME_OVERHEAD_BYTES) * KBIT_PER_BYTE
        self._frames.append((size_kbit, now_s, now_s - self._backlog.backlog_s))

    def _start_segment(self, segment: Segment) -> None:
        previous_time_s, time_s = self._decoding_time_s, segment.decoding_time_s
        self._is_audio, self._decoding_time_s, self._timestamp_interval_s = segment.is_audio, time_s, None
        if previous_time_s is not None and time_s is not None and time_s - previous_time_s >= _MIN_TIMESTAMP_INTERVAL_S:
            self._timestamp_interval_s = time_s - previous_time_s

    def _restart_meter(self, bitrate_kbps: float) -> None:
        ratio = _PADDED_BURST_FRAME_COUNT * (1 + self._restart_count)
        channel = msgspec.structs.replace(self._channel, bitrate_kbps=bitrate_kbps, keyframe_ratio=ratio)
        self.descriptor, self._meter = compute_declared_descriptor(channel), meter.create_meter(channel)
        self._arrival_time_s = None

    def _record_frames(self, frames: list[tuple[float, float, float]]) -> None:
        first_kbit, time_s, _ = frames[0]
        size_kbit = first_kbit if len(frames) == 1 else sum(frame[0] for frame in frames)
        surplus_kbit = size_kbit * (1 - _MIN_PACED_SHARE) - first_kbit
        self._paced_surplus_kbit = self._paced_surplus_kbit * _PACED_SHARE_DECAY + surplus_kbit
        if self._paced_surplus_kbit <= 0 and not self.is_padded:
            is_large_keyframe = self._is_keyframe and size_kbit > self._mean_picture_kbit
            interval_s = self._advance_stream_time(is_large_keyframe, time_s)
            self._record_picture(size_kbit, interval_s, self._is_keyframe or self._is_audio)
            return
        for size_kbit, _, time_s in frames:  # The meter does not compare the sizes of keyframes.
            self._record_picture(size_kbit, self._advance_paced_time(size_kbit, time_s), is_keyframe=True)
            self._padded_kbit += size_kbit * (time_s > self._padded_start_s)
        duration_s = time_s - self._padded_start_s
        if (
            self.descriptor.deviation_kbps
            and duration_s > meter.RATE_WINDOW_S
            and self._restart_count < _MAX_RESTART_COUNT
        ):
            self._restart_meter(max(_PADDED_RATE_MARGIN * self._padded_kbit / duration_s, self._channel.bitrate_kbps))
            self._restart_count += 1
            self._padded_start_s, self._padded_kbit = time_s, 0.0

    def _record_picture(self, size_kbit: float, interval_s: float, is_keyframe: bool) -> None:
        is_published = meter.record_frame(self._meter, size_kbit, interval_s, is_keyframe)
        is_conforming = not (self._meter[meter.HAS_EXCEEDED_DECLARATION] or self.is_padded)
        if is_published or (not is_conforming and isinstance(self.descriptor, meter.PrecautionaryDescriptor)):
            self.descriptor = meter.get_descriptor(self._meter)
            if is_conforming and self.descriptor.deviation_kbps:
                self.descriptor = meter.PrecautionaryDescriptor(*msgspec.structs.astuple(self.descriptor))

    def _advance_paced_time(self, size_kbit: float, now_s: float) -> float:
        """Return the duration of a frame at the mean rate, as far as the stream time then stays near the arrivals."""
        elapsed_s = math.inf if self._arrival_time_s is None else now_s - self._arrival_time_s
        self._arrival_time_s, interval_s = now_s, size_kbit / self.descriptor.mean_kbps
        if abs(elapsed_s) > _MAX_PACED_JITTER_S / 2:
            self._catch_up_end_s = now_s + _MAX_PACED_JITTER_S / 2
        if now_s < self._catch_up_end_s:
            self._lag_s = _MAX_PACED_JITTER_S / 2
            return interval_s
        lag_s = self._lag_s + elapsed_s * RATE_MARGIN
        self._lag_s = min(max(lag_s - interval_s, 0.0), _MAX_PACED_JITTER_S)
        return lag_s - self._lag_s

    def _advance_stream_time(self, is_keyframe: bool, now_s: float) -> float:
        """Return the stream time from the previous picture to this one.

        Stream time advances by the timestamps, or else by one declared frame interval, as long as its lag behind the
        arrivals stays between 0 and `_MAX_JITTER_S`. So frames that arrive together after a stall count as spaced.
        """
        if self._arrival_time_s is None:
            self._arrival_time_s, self._catch_up_end_s = now_s, now_s + _CATCH_UP_DURATION_S
            self._keyframe_age_s = 0.0 if is_keyframe else math.inf
            return 0.0
        lag_s, self._arrival_time_s = self._lag_s + now_s - self._arrival_time_s, now_s
        if (interval_s := self._timestamp_interval_s) is None:
            interval_s = self._frame_interval_s
            if is_keyframe and not self.descriptor.deviation_kbps:
                # A blocked encoder drops pictures, which does not bring its keyframes closer together.
                interval_s = max(interval_s, min(self._keyframe_interval_s - self._keyframe_age_s, lag_s))
            self._excess_lag_s *= now_s < self._excess_lag_end_s
        if (excess_s := lag_s - interval_s - _MAX_JITTER_S) > 0:
            interval_s, self._catch_up_end_s = lag_s - _MAX_JITTER_S, now_s + _CATCH_UP_DURATION_S
            self._excess_lag_s, self._excess_lag_end_s = self._excess_lag_s + excess_s, now_s + _EXCESS_LAG_TIMEOUT_S
        elif lag_s < interval_s:
            used_lag_s = min(interval_s - lag_s, self._excess_lag_s)
            lag_s, self._excess_lag_s = lag_s + used_lag_s, self._excess_lag_s - used_lag_s
        if now_s < self._catch_up_end_s:
            self._lag_s = max(lag_s - interval_s, _MAX_INITIAL_JITTER_S)
        elif lag_s < interval_s:
            interval_s, self._lag_s = lag_s, 0.0
        else:
            self._lag_s = lag_s - interval_s
        self._keyframe_age_s = 0.0 if is_keyframe else self._keyframe_age_s + interval_s
        return interval_s
