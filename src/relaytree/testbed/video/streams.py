"""The frames of each channel. The live publishers and the simulator play the same ones."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np

from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.model.topology import Channel
from relaytree.testbed.video.clips import GENERATED_CLIP_COUNT, Clip, create_periodic_clip, generate_clip, read_clips
from relaytree.testbed.video.settings import VideoSettings


@dataclass(frozen=True, eq=False)
class Stream:
    """A clip in a loop. A frame index is any integer; frame 0 is the first at or after scenario time 0."""

    clip: Clip
    clip_offset: int  # The index in the clip of frame 0.
    mean_size_bytes: float
    period_s: float
    phase_s: float  # The scenario time of frame 0.

    def get_frame(self, index: int) -> tuple[int, bool]:
        """Return the payload size in bytes and the keyframe flag."""
        clip_index = (index + self.clip_offset) % len(self.clip.is_keyframe)
        size_bytes = int(self.clip.relative_sizes.item(clip_index) * self.mean_size_bytes)
        return min(size_bytes, MAX_FRAME_SIZE_BYTES), self.clip.is_keyframe.item(clip_index)

    def get_time_s(self, index: int) -> float:
        return self.phase_s + index * self.period_s

    def get_next_index(self, time_s: float) -> int:
        """Return the index of the first frame at or after scenario time `time_s`."""
        return math.ceil((time_s - self.phase_s) / self.period_s)


def create_streams(
    settings: VideoSettings,
    channels: Sequence[Channel],
    periods_s: Sequence[float] | None = None,
    size_scale: float = 1.0,
) -> list[Stream]:
    """Return a stream for each of a topology's `channels`, with the mean frame size that it declares.

    `periods_s` replaces each channel's 1 / fps, and `size_scale` multiplies the frame sizes: both reduce a live load.
    """
    traces = read_clips(Path(settings.trace_directory)) if settings.trace_directory is not None else []
    get_periodic_clip, get_generated_clip = cache(create_periodic_clip), cache(generate_clip)
    positions, clip_choices = np.random.default_rng(settings.seed).random((2, len(channels))).tolist()
    streams = []
    for index, channel in enumerate(channels):
        period_s = 1 / channel.fps if periods_s is None else periods_s[index]
        frames_per_keyframe = max(1, round(channel.keyframe_interval_s / period_s))
        mean_size_bytes = channel.bitrate_kbps * 125 / channel.fps
        if traces:
            clip = traces[int(clip_choices[index] * len(traces))]
        elif settings.is_periodic:
            clip = get_periodic_clip(frames_per_keyframe, channel.keyframe_ratio)
            mean_size_bytes = channel.keyframe_size_bytes / clip.relative_sizes.item(0)
        else:
            clip_index = int(clip_choices[index] * GENERATED_CLIP_COUNT)
            clip = get_generated_clip(settings.kind, settings.seed, clip_index, frames_per_keyframe, period_s)
        if settings.has_aligned_keyframes:
            keyframe_indexes = np.flatnonzero(clip.is_keyframe)
            clip_offset, phase = int(keyframe_indexes[int(positions[index] * len(keyframe_indexes))]), 0.0
        else:
            start_index, phase = divmod(positions[index] * len(clip.is_keyframe), 1)
            clip_offset = -int(start_index) % len(clip.is_keyframe)
        streams.append(Stream(clip, clip_offset, mean_size_bytes * size_scale, period_s, phase * period_s))
    return streams
