"""The frames of each channel. The live publishers and the simulator play the same ones."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path

import numpy as np

from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.model.topology import Channel
from relaytree.testbed.video.clips import (
    GENERATED_CLIP_COUNT,
    Clip,
    create_periodic_clip,
    generate_clip,
    read_traces,
    resample_clip,
)
from relaytree.testbed.video.settings import VideoSettings


@dataclass(frozen=True, eq=False)
class Stream:
    """A clip in a loop. A frame index is any integer; frame 0 is the first at or after scenario time 0."""

    clip: Clip
    clip_offset: int  # The index in the clip of frame 0.
    mean_size_bytes: float
    period_s: float
    phase_s: float  # The scenario time of frame 0.
    successor: "Stream | None" = None  # Provides the frames from `successor_index` on.
    successor_index: int = 0

    def get_frame(self, index: int) -> tuple[int, bool]:
        """Return the payload size in bytes and the keyframe flag."""
        if self.successor is not None and index >= self.successor_index:
            return self.successor.get_frame(index)
        clip_index = (index + self.clip_offset) % len(self.clip.is_keyframe)
        size_bytes = int(self.clip.relative_sizes.item(clip_index) * self.mean_size_bytes)
        return min(size_bytes, MAX_FRAME_SIZE_BYTES), self.clip.is_keyframe.item(clip_index)

    def get_time_s(self, index: int) -> float:
        if self.successor is not None and index >= self.successor_index:
            return self.successor.get_time_s(index)
        return self.phase_s + index * self.period_s

    def get_next_index(self, time_s: float) -> int:
        """Return the index of the first frame at or after scenario time `time_s`."""
        index = math.ceil((time_s - self.phase_s) / self.period_s)
        if self.successor is not None and index >= self.successor_index:
            return max(self.successor_index, self.successor.get_next_index(time_s))
        return index


def create_streams(
    settings: VideoSettings,
    channels: Sequence[Channel],
    periods_s: Sequence[float] | None = None,
    size_scale: float = 1.0,
) -> list[Stream]:
    """Return a stream for each of a topology's `channels`, with the mean frame size that it declares.

    `periods_s` replaces each channel's 1 / fps, and `size_scale` multiplies the frame sizes: both reduce a live load.
    """
    traces = read_traces(Path(settings.trace_directory)) if settings.trace_directory is not None else []
    get_periodic_clip, get_generated_clip = cache(create_periodic_clip), cache(generate_clip)
    get_resampled_clip = cache(resample_clip)
    positions, clip_choices = np.random.default_rng(settings.seed).random((2, len(channels))).tolist()
    streams = []
    for index, channel in enumerate(channels):
        period_s = 1 / channel.fps if periods_s is None else periods_s[index]
        frames_per_keyframe = max(1, round(channel.keyframe_interval_s / period_s))
        mean_size_bytes = channel.bitrate_kbps * 125 / channel.fps
        if traces:
            trace = traces[int(clip_choices[index] * len(traces))]
            clip = get_resampled_clip(trace.clip, 1 / (period_s * trace.fps))
        elif settings.is_periodic:
            clip = get_periodic_clip(frames_per_keyframe, channel.keyframe_ratio)
            mean_size_bytes = channel.keyframe_size_bytes / clip.relative_sizes.item(0)
        else:
            clip_index = int(clip_choices[index] * GENERATED_CLIP_COUNT)
            clip = get_generated_clip(settings.kind, settings.seed, clip_index, frames_per_keyframe, period_s)
        start_index, phase = divmod(positions[index] * len(clip.is_keyframe), 1)
        mean_size_bytes *= size_scale * settings.bitrate_factor
        clip_offset = -int(start_index) % len(clip.is_keyframe)
        streams.append(Stream(clip, clip_offset, mean_size_bytes, period_s, phase * period_s))
    correlated_streams = _correlate_streams(settings, channels, streams)
    if settings.correlation_start_s is None:
        return correlated_streams
    return [
        replace(stream, successor=successor, successor_index=successor.get_next_index(settings.correlation_start_s))
        for stream, successor in zip(streams, correlated_streams, strict=True)
    ]


def _correlate_streams(settings: VideoSettings, channels: Sequence[Channel], streams: list[Stream]) -> list[Stream]:
    groups: dict[tuple[int, float, float], list[Stream]] = {}
    correlated_streams = []
    for channel, stream in zip(channels, streams, strict=True):
        group = groups.setdefault((channel.origin, channel.fps, channel.keyframe_interval_s), [])
        group.append(stream)
        feed = group[(len(group) - 1) // settings.channels_per_feed * settings.channels_per_feed]
        # A periodic clip has the channel's own keyframe_ratio.
        clip, clip_offset, phase_s = (stream if settings.is_periodic else feed).clip, feed.clip_offset, feed.phase_s
        if settings.has_aligned_keyframes:
            clip_offset, phase_s = clip_offset - int(clip.is_keyframe[clip_offset::-1].argmax()), 0.0
        correlated_streams.append(replace(stream, clip=clip, clip_offset=clip_offset, phase_s=phase_s))
    return correlated_streams
