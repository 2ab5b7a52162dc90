"""Feeds a publisher's frames to `model.meter`, without the publisher's jitter (sans-I/O)."""

import math

from msgspec.structs import astuple, replace

from relaytree.model import meter
from relaytree.model.sizing import Descriptor, compute_declared_descriptor
from relaytree.model.topology import Channel
from relaytree.node.ingest import stream_time
from relaytree.node.ingest.mpegts import NULL_PACKET, Segment

# A stream that is padded to a constant rate above its declaration is measured anew, as if it had declared that rate.
# One that exceeds it this many times has a variable rate after all.
_MAX_RESTART_COUNT = 3
_PADDED_RATE_MARGIN = 1.03
_PADDED_BURST_FRAME_COUNT = 3.0  # Replaces `keyframe_ratio`, and is added again after each restart.
# A padded stream starts at the rate of the channel's previous one, unless it is this much lower after this long.
_INHERITED_RATE_FACTOR, _INHERITED_RATE_TIMEOUT_S = 0.9, 10.0
_NULL_PACKET_PREFIX, _PACKET_SIZE = NULL_PACKET[:3], len(NULL_PACKET)
_DATAGRAM_PACKET_COUNT = 7  # Fewer null packets can fill a datagram.
_MIN_UNALIGNED_COUNT = 8  # Inserted tables give two.
_FILL_PICTURE_COUNT = 32  # The null packets of a picture count as spread over this many.


class _PaddingDetector:
    """Tells the null packets of a constant rate from those that fill datagrams, which end at multiples of one size."""

    __slots__ = "_distance", "_previous_distance", "_unaligned_count", "fill_bytes"

    def __init__(self) -> None:
        self._distance = self._previous_distance = 0  # In packets, between the segments that end with a null packet.
        self._unaligned_count = 0  # Of those segments, less the aligned ones.
        self.fill_bytes = 0  # The null packets at the end of the latest segment.

    def detect_constant_rate(self, payload: bytes) -> bool:
        """A multiplexer pads until the next picture is due, so the padding is at the end of a segment's `payload`."""
        self._distance, self.fill_bytes = self._distance + len(payload) // _PACKET_SIZE, 0
        if not payload.startswith(_NULL_PACKET_PREFIX, -_PACKET_SIZE):
            return False
        null_count, max_count = 1, min(_DATAGRAM_PACKET_COUNT, len(payload) // _PACKET_SIZE)
        while null_count < max_count and payload.startswith(_NULL_PACKET_PREFIX, -(null_count + 1) * _PACKET_SIZE):
            null_count += 1
        self.fill_bytes = null_count * _PACKET_SIZE
        is_aligned = math.gcd(self._distance, self._previous_distance) > null_count
        self._unaligned_count = max(self._unaligned_count + (-1 if is_aligned else 1), 0)
        self._distance, self._previous_distance = 0, self._distance
        return null_count == _DATAGRAM_PACKET_COUNT or self._unaligned_count >= _MIN_UNALIGNED_COUNT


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


class StreamMeter:
    """`descriptor` is the one that the stream requires; it starts as the plan's."""

    __slots__ = (
        "_address", "_channel", "_clock_reference_s", "_declared", "_decoding_time_s", "_is_audio", "_padding",
        "_planned", "_rate_check_time_s", "_restart_count", "_size_correction_bytes", "_states",
        "_unmeasured_bytes", "descriptor", "is_padded",
    )  # fmt: skip

    def __init__(self, channel: Channel, descriptor: Descriptor) -> None:
        self.descriptor = self._planned = descriptor
        self._declared, self._rate_check_time_s = compute_declared_descriptor(channel), math.inf
        self.is_padded = self._is_audio = False
        self._channel, self._restart_count, self._padding = channel, 0, _PaddingDetector()
        self._size_correction_bytes = self._unmeasured_bytes = 0  # Of the next frame, and of earlier null packets.
        self._states = stream_time.create_states(channel)
        self._states["meter"] = meter.create_meter(channel, descriptor)
        self._states["minimum_meter"] = meter.create_minimum_meter(channel, descriptor)
        self._address: int = self._states.ctypes.data
        self._decoding_time_s = self._clock_reference_s = math.nan  # Of the next frame.

    def reset_minimum(self, planned: Descriptor) -> None:
        """For a publisher that stands by, so that its takeover requires no more than the plan has for the channel."""
        self._states["minimum_meter"] = meter.create_minimum_meter(self._channel, planned, self._declared)
        self._update_descriptor()

    def announce_segment(self, segment: Segment, now_s: float) -> None:
        """The next frame is `segment`."""
        self._is_audio = segment.is_audio
        self._decoding_time_s = math.nan if segment.decoding_time_s is None else segment.decoding_time_s
        self._clock_reference_s = math.nan if segment.clock_reference_s is None else segment.clock_reference_s
        self._size_correction_bytes = 0
        if self.is_padded:
            return
        if self._padding.detect_constant_rate(segment.payload):
            self.record_padding(now_s - self._states["backlog_s"].item())
        elif self._padding.fill_bytes or self._unmeasured_bytes:  # Whole datagrams would make equal pictures differ.
            spread_bytes = math.ceil(self._unmeasured_bytes / _FILL_PICTURE_COUNT) * segment.is_picture_start
            self._size_correction_bytes = spread_bytes - self._padding.fill_bytes
            self._unmeasured_bytes -= self._size_correction_bytes

    def record_padding(self, now_s: float) -> None:
        """MPEG-TS null packets make the stream's rate constant, however its pictures vary."""
        self.is_padded, self._states["padded_start_s"] = True, now_s + stream_time.CATCH_UP_DURATION_S
        if self._planned.deviation_kbps or self._planned == self._declared:
            self._restart_meter(self._compute_padded_descriptor(0.0))
        else:
            self._restart_meter(self._planned)
            self._rate_check_time_s = now_s + _INHERITED_RATE_TIMEOUT_S

    def record_frame(self, payload_size_bytes: int, is_keyframe: bool, is_picture_start: bool, now_s: float) -> None:
        """Measure a frame once its picture is complete."""
        flags = stream_time.record_frame(
            self._address,
            payload_size_bytes + self._size_correction_bytes,
            is_keyframe,
            is_picture_start,
            self._is_audio,
            self._decoding_time_s,
            self._clock_reference_s,
            now_s,
        )
        if flags & stream_time.HAS_PUBLISHED:
            self._update_descriptor()
        if flags & stream_time.HAS_PADDED_RATE and self._restart_count < _MAX_RESTART_COUNT:
            self._restart_meter(self._compute_padded_descriptor(self._take_padded_rate_kbps()))
            self._restart_count += 1
        elif now_s >= self._rate_check_time_s:
            self._rate_check_time_s, padded = math.inf, self._compute_padded_descriptor(self._take_padded_rate_kbps())
            if padded.mean_kbps < _INHERITED_RATE_FACTOR * self._declared.mean_kbps:
                self._restart_meter(padded)

    def _update_descriptor(self) -> None:
        descriptor, minimum_meter = meter.get_descriptor(self._states["meter"][0]), self._states["minimum_meter"][0]
        if descriptor.deviation_kbps:
            fields, minimum = astuple(descriptor), self._declared
            if minimum_meter[meter.HAS_EXCEEDED_DECLARATION]:
                minimum = Descriptor(*map(min, fields, astuple(meter.get_descriptor(minimum_meter))))
            descriptor = meter.EstimatedDescriptor(
                descriptor.mean_kbps, descriptor.burst_kbit, descriptor.deviation_kbps, minimum
            )
        if descriptor != self.descriptor:
            self.descriptor = descriptor

    def _take_padded_rate_kbps(self) -> float:
        """Return the rate since the previous call."""
        state = self._states[0]
        size_kbit, duration_s = float(state["padded_kbit"]), float(state["paced_time_s"] - state["padded_start_s"])
        state["padded_start_s"], state["padded_kbit"] = state["paced_time_s"], 0.0
        return size_kbit / duration_s if duration_s > 0 else self._declared.mean_kbps

    def _compute_padded_descriptor(self, rate_kbps: float) -> Descriptor:
        bitrate_kbps = max(_PADDED_RATE_MARGIN * rate_kbps, self._channel.bitrate_kbps)
        ratio = _PADDED_BURST_FRAME_COUNT * (1 + self._restart_count)
        return compute_declared_descriptor(replace(self._channel, bitrate_kbps=bitrate_kbps, keyframe_ratio=ratio))

    def _restart_meter(self, declared: Descriptor) -> None:
        self.descriptor = self._declared = declared
        self._rate_check_time_s, self._states["arrival_time_s"] = math.inf, math.nan
        self._states["meter"] = meter.create_meter(self._channel, declared, declared)
        self._states["minimum_meter"] = meter.create_minimum_meter(self._channel, declared, declared)
