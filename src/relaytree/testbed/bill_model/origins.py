"""The publishers and the origins' meters of all channels."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba.extending import register_jitable
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model.meter import (
    HAS_EXCEEDED_DECLARATION,
    METER_FIELD_COUNT,
    compute_minimum_descriptor,
    create_meter,
    create_minimum_meter,
    get_descriptor,
    record_frame,
)
from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.model.sizing import FRAME_OVERHEAD_BYTES, KBIT_PER_BYTE, Descriptor, compute_declared_descriptor
from relaytree.model.topology import Channel
from relaytree.planning.jit.parallel import map_blocks
from relaytree.testbed.video.settings import VideoSettings
from relaytree.testbed.video.streams import create_streams

register_jitable(record_frame)

FRAME_DTYPE = np.dtype(
    [
        ("time_s", "f8"),
        ("size_kbit", "f8"),
        ("delay_s", "f4"),
        ("channel", "u2"),
        ("is_keyframe", "?"),
        ("is_excess", "?"),
    ],
    align=True,
)
# The fields of a Stream, whose clip is a range of one concatenated clip, and the index at which its successor begins.
_STREAM_DTYPE = np.dtype(
    [(name, "i8") for name in ("clip_start", "clip_length", "clip_offset", "successor_index")]
    + [(name, "f8") for name in ("mean_size_bytes", "period_s", "phase_s")]
)
_CLIP_DTYPE = np.dtype([("relative_size", "f8"), ("is_keyframe", "?")])
_MIN_CHANNELS_PER_THREAD = 200


class Origins:
    """Every stream began `stream_age_s` before `start_time_s`. `has_minimums` adds the minimum meters."""

    def __init__(
        self,
        channels: Sequence[Channel],
        video: VideoSettings,
        stream_age_s: float,
        start_time_s: float = 0.0,
        has_minimums: bool = False,
    ) -> None:
        streams = create_streams(video, channels)
        parts = [part for stream in streams for part in (stream, stream.successor or stream)]
        clips = list(dict.fromkeys(part.clip for part in parts))
        offsets = np.cumsum([0, *(len(clip.is_keyframe) for clip in clips)])
        starts, self._clip = dict(zip(clips, offsets, strict=False)), np.empty(offsets[-1], _CLIP_DTYPE)
        for clip, start in starts.items():
            rows = self._clip[start : start + len(clip.is_keyframe)]
            rows["relative_size"], rows["is_keyframe"] = clip.relative_sizes, clip.is_keyframe
        records = [
            (
                *(starts[part.clip], len(part.clip.is_keyframe), part.clip_offset, part.successor_index),
                *(part.mean_size_bytes, part.period_s, part.phase_s),
            )
            for part in parts
        ]
        self._streams = np.array(records, _STREAM_DTYPE).reshape(-1, 2)
        rates = [(1 / stream.period_s, stream.clip.is_keyframe.mean() / stream.period_s) for stream in streams]
        self.frame_rates = np.array(rates).reshape(-1, 2)  # By channel: frames and keyframes per second.
        first_time_s = start_time_s - stream_age_s
        self._next_indexes = np.array([stream.get_next_index(first_time_s) for stream in streams], np.int64)
        self._meters = np.array([create_meter(channel) for channel in channels]).reshape(-1, METER_FIELD_COUNT)
        self._declared = [compute_declared_descriptor(channel) for channel in channels if has_minimums]
        minimum_meters = list(map(create_minimum_meter, channels, self._declared))
        self._minimum_meters = np.array(minimum_meters, np.float64).reshape(-1, METER_FIELD_COUNT)
        self._has_new_descriptor = np.zeros(len(channels), np.bool_)
        self._time_s = start_time_s
        no_frames = np.empty(0, FRAME_DTYPE)
        map_blocks(lambda block: self._run_kernel(block, no_frames), np.arange(len(channels)), _MIN_CHANNELS_PER_THREAD)

    def publish_frames(self, end_time_s: float) -> NDArray[Any]:
        """Meter and return the frames since the previous call, or since `start_time_s`."""
        max_count = ((end_time_s - self._time_s) / self._streams["period_s"][:, 0] + 2).sum()
        frames, self._time_s = np.zeros(int(max_count), FRAME_DTYPE), end_time_s
        return frames[: self._run_kernel(np.arange(len(self._meters)), frames)]

    def pop_descriptors(self) -> dict[int, Descriptor]:
        """Return the descriptors that the meters have published since the previous call."""
        channels = np.flatnonzero(self._has_new_descriptor)
        self._has_new_descriptor[channels] = False
        return {channel: get_descriptor(self._meters[channel]) for channel in channels.tolist()}

    def get_minimums(self, descriptors: dict[int, Descriptor]) -> dict[int, Descriptor]:
        """Return `NodeReport.minimum_descriptors` for a result of `pop_descriptors`."""
        return {
            channel: compute_minimum_descriptor(descriptor, self._minimum_meters[channel], self._declared[channel])
            for channel, descriptor in descriptors.items()
            if self._declared and descriptor.deviation_kbps
        }

    def _run_kernel(self, channels: NDArray[np.int64], frames: NDArray[Any]) -> int:
        state = self._next_indexes, self._meters, self._minimum_meters, self._has_new_descriptor
        return int(_publish_frames(channels, self._streams, self._clip, *state, self._time_s, frames))


@njit(cache=True, nogil=True)
def _publish_frames(
    channels: NDArray[np.int64],
    streams: NDArray[Any],
    clip: NDArray[Any],
    next_indexes: NDArray[np.int64],
    meters: NDArray[np.float64],
    minimum_meters: NDArray[np.float64],
    has_new_descriptor: NDArray[np.bool_],
    end_time_s: float,
    frames: NDArray[Any],
) -> int:
    """Meter the frames before `end_time_s`. Unless `frames` is empty, write them to it and return their number."""
    frame_count = 0
    for channel in channels:
        meter, index = meters[channel], next_indexes[channel]
        while True:
            stream = streams[channel, int(index >= streams[channel, 0].successor_index)]
            time_s = stream.phase_s + index * stream.period_s
            if time_s >= end_time_s:
                break
            row = clip[stream.clip_start + (index + stream.clip_offset) % stream.clip_length]
            size_bytes = min(int(row.relative_size * stream.mean_size_bytes), MAX_FRAME_SIZE_BYTES)
            size_kbit = (size_bytes + FRAME_OVERHEAD_BYTES) * KBIT_PER_BYTE
            has_new_descriptor[channel] |= record_frame(meter, size_kbit, stream.period_s, row.is_keyframe)
            if len(minimum_meters):
                minimum_meter = minimum_meters[channel]
                had_exceeded = minimum_meter[HAS_EXCEEDED_DECLARATION]
                has_new_descriptor[channel] |= record_frame(minimum_meter, size_kbit, stream.period_s, row.is_keyframe)
                has_new_descriptor[channel] |= minimum_meter[HAS_EXCEEDED_DECLARATION] != had_exceeded
            if len(frames):
                frame, frame_count = frames[frame_count], frame_count + 1
                frame.time_s, frame.size_kbit = time_s, size_kbit
                frame.channel, frame.is_keyframe = channel, row.is_keyframe
            index += 1
        next_indexes[channel] = index
    return frame_count
