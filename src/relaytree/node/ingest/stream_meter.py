"""Feeds a publisher's frames to `model.meter`, without the publisher's jitter (sans-I/O)."""

import math

import msgspec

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
_NULL_PACKET_PREFIX, _LAST_PACKET_OFFSET = NULL_PACKET[:3], -len(NULL_PACKET)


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
        "_address", "_channel", "_clock_reference_s", "_decoding_time_s", "_is_audio", "_restart_count", "_states",
        "descriptor", "is_padded",
    )  # fmt: skip

    def __init__(self, channel: Channel, descriptor: Descriptor) -> None:
        self.descriptor = descriptor
        self.is_padded = self._is_audio = False
        self._channel, self._restart_count = channel, 0
        self._states = stream_time.create_states(channel)
        self._states["meter"] = meter.create_meter(channel, descriptor)
        self._address: int = self._states.ctypes.data
        self._decoding_time_s = self._clock_reference_s = math.nan  # Of the next frame.

    def announce_segment(self, segment: Segment, now_s: float) -> None:
        """The next frame is `segment`."""
        self._is_audio = segment.is_audio
        self._decoding_time_s = math.nan if segment.decoding_time_s is None else segment.decoding_time_s
        self._clock_reference_s = math.nan if segment.clock_reference_s is None else segment.clock_reference_s
        # A multiplexer pads until the next picture is due, so the padding is at the end of a segment.
        if not self.is_padded and segment.payload.startswith(_NULL_PACKET_PREFIX, _LAST_PACKET_OFFSET):
            self.record_padding(now_s - self._states["backlog_s"].item())

    def record_padding(self, now_s: float) -> None:
        """The stream has MPEG-TS null packets, so its rate is constant however its pictures vary."""
        self.is_padded, self._states["padded_start_s"] = True, now_s + stream_time.CATCH_UP_DURATION_S
        self._restart_meter(self._channel.bitrate_kbps)

    def record_frame(self, payload_size_bytes: int, is_keyframe: bool, is_picture_start: bool, now_s: float) -> None:
        """Measure a frame once its picture is complete."""
        flags = stream_time.record_frame(
            self._address,
            payload_size_bytes,
            is_keyframe,
            is_picture_start,
            self._is_audio,
            self._decoding_time_s,
            self._clock_reference_s,
            now_s,
        )
        if not flags:
            return
        is_conforming = not (flags & stream_time.HAS_EXCEEDED or self.is_padded)
        was_precautionary = type(self.descriptor) is meter.PrecautionaryDescriptor
        if flags & stream_time.HAS_PUBLISHED or (was_precautionary and not is_conforming):
            self.descriptor = meter.get_descriptor(self._states["meter"][0])
            if is_conforming and self.descriptor.deviation_kbps:
                self.descriptor = meter.PrecautionaryDescriptor(*msgspec.structs.astuple(self.descriptor))
        if flags & stream_time.HAS_PADDED_RATE and self._restart_count < _MAX_RESTART_COUNT:
            state = self._states[0]
            rate_kbps = float(state["padded_kbit"] / (state["paced_time_s"] - state["padded_start_s"]))
            self._restart_meter(max(_PADDED_RATE_MARGIN * rate_kbps, self._channel.bitrate_kbps))
            self._restart_count += 1
            state["padded_start_s"], state["padded_kbit"] = state["paced_time_s"], 0.0

    def _restart_meter(self, bitrate_kbps: float) -> None:
        ratio = _PADDED_BURST_FRAME_COUNT * (1 + self._restart_count)
        channel = msgspec.structs.replace(self._channel, bitrate_kbps=bitrate_kbps, keyframe_ratio=ratio)
        self.descriptor = compute_declared_descriptor(channel)
        self._states["meter"], self._states["arrival_time_s"] = meter.create_meter(channel), math.nan
