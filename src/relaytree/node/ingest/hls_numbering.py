"""Where an origin cuts a channel into HLS segments and parts, and which numbers they get (sans-I/O).

A *timeline* is a run of continuous timestamps, with one discontinuity index. The renditions of a program share it: the
first to reach a segment boundary records it, and the others follow. Beside a rendition with video, which could not
follow, an audio-only one records no boundary, and begins no segment before the video's, whatever its duration.

While an origin stays active its numbers are consecutive. One that becomes active starts both counters at its wall
clock, which advances faster than any counter, or else above the latest number that another origin has reported. So it
waits for no predecessor, and repeats no number of one that a partition keeps running. See journal/hls-numbering.md.
"""

import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from relaytree.model.node_plan import NodePlan
from relaytree.node.ingest.audio_headers import AudioTracker
from relaytree.node.ingest.media_description import MediaDescription, describe_keyframe
from relaytree.node.stamps import (
    LONG_PART_TARGET_US,
    MAX_SEGMENT_EXCESS_S,
    MAX_TARGET_DURATION_S,
    MIN_SEGMENT_COUNT,
    SHORT_PART_TARGET_US,
    Rendition,
    Stamp,
    encode_stamp,
    select_target_duration_s,
)

# Counting half seconds from 2023 keeps the numbers below 2^31 until 2057. Some players hold them in 32 bits.
_COUNTER_START_US, _COUNTER_INTERVAL_US = 1_672_531_200_000_000, 500_000
# After its report, an origin may at once number the rest of a retained GOP, and the keyframe that follows it.
_UNREPORTED_SEGMENT_COUNT = 3
_MIN_SHORT_PART_FPS = 14
_MIN_PART_SHARE = 0.85  # Of the part target duration (RFC 8216bis, 4.4.4.9).
_TIMESTAMP_PERIOD_S = 2**33 / 90_000
_MIN_JUMP_S = 1.0  # A longer step between two timestamps is a discontinuity, unless pictures are that rare.
_MAX_FIRST_STEP_S = 12.0
_ALIGNMENT_TOLERANCE_S = 0.2  # The decoding times of aligned keyframes differ by their encoders' reordering delays.
_MAX_RENDITION_SKEW_S = 10.0
_MAX_AUDIO_LEAD_S = _MAX_RENDITION_SKEW_S / 2  # Video that is further behind is taken for absent.
_ROUNDING_TOLERANCE_S = 0.01
_BOUNDARY_COUNT = 16
_KEYFRAME_SAMPLE_COUNT = 8
_RATE_SAMPLE_COUNT = 64


class _Boundary(NamedTuple):
    segment_index: int
    position_s: float  # On the timeline.
    is_keyframe: bool


@dataclass(eq=False)
class _Timeline:
    discontinuity_index: int
    epoch: int  # In which this origin started its counters.
    start_time_us: int  # The date and the timestamp of position 0.
    start_timestamp_s: float
    # The latest keyframe at which a rendition has begun no segment, and that rendition's channel.
    skipped_keyframe: tuple[float, int] = (-math.inf, 0)
    boundaries: deque[_Boundary] = field(default_factory=lambda: deque(maxlen=_BOUNDARY_COUNT))
    video_position_s: float = -math.inf  # Of the latest segment that a rendition with video has begun.

    def estimate_boundary_s(self, segment_index: int, target_duration_s: float) -> float:
        """Return the position at which `segment_index` has begun, or probably will.

        A short duration is not extrapolated: audio that is late can cut at once, but cannot undo an early cut.
        """
        boundaries, newest = self.boundaries, self.boundaries[-1]
        if segment_index <= newest.segment_index:
            return next(boundary.position_s for boundary in boundaries if boundary.segment_index >= segment_index)
        duration_s = newest.position_s - boundaries[-2].position_s if len(boundaries) > 1 else target_duration_s
        return newest.position_s + (segment_index - newest.segment_index) * max(duration_s, target_duration_s)

    def add_video(self, position_s: float, is_keyframe: bool, target_duration_s: float) -> None:
        """The first rendition with video joins at `position_s`. Its boundaries replace later ones of the audio."""
        first, newest, self.skipped_keyframe = self.boundaries[0], self.boundaries[-1], (-math.inf, 0)
        if position_s < newest.position_s:
            index = newest.segment_index - round((newest.position_s - position_s) / target_duration_s)
            self.boundaries.clear()
            self.boundaries.append(_Boundary(max(index, first.segment_index), position_s, is_keyframe))

    def find_position_s(self, timestamp_s: float) -> float:
        """Return the position of `timestamp_s` that is nearest to the newest boundary. Timestamps wrap."""
        newest_s = self.boundaries[-1].position_s
        return newest_s + math.remainder(timestamp_s - self.start_timestamp_s - newest_s, _TIMESTAMP_PERIOD_S)

    def extend_boundaries(self, position_s: float, is_keyframe: bool, target_duration_s: float) -> None:
        """If a rendition joins ahead of the others, record a boundary there, and those that they will need first."""
        newest = self.boundaries[-1]
        if position_s <= max(newest.position_s, self.skipped_keyframe[0]) + _ALIGNMENT_TOLERANCE_S:
            return
        lead_s = position_s - newest.position_s
        count = math.ceil(lead_s / (target_duration_s + MAX_SEGMENT_EXCESS_S))
        for number in range(1, count + 1):
            boundary_s = newest.position_s + lead_s * number / count
            self.boundaries.append(_Boundary(newest.segment_index + number, boundary_s, is_keyframe))


def _select_part_target_us(fps: float) -> int:
    """Short parts require that a whole number of pictures nearly fills one."""
    picture_count = fps * SHORT_PART_TARGET_US / 1e6
    is_short = fps >= _MIN_SHORT_PART_FPS and math.floor(picture_count) >= _MIN_PART_SHARE * picture_count
    return SHORT_PART_TARGET_US if is_short else LONG_PART_TARGET_US


class Program:
    """What the renditions of one program share. A channel without a program has its own."""

    def __init__(self) -> None:
        self.timeline: _Timeline | None = None  # The newest.
        self.last_segment_index = 0
        self.renditions: dict[int, tuple[Rendition, int]] = {}  # By channel, with the wall-clock time in µs.
        self.peer_segment_index = 0  # The highest that another origin has reported.
        self._counter_start_us = _COUNTER_START_US

    def record_peer_index(self, segment_index: int, time_us: int) -> None:
        """Another origin has used `segment_index`, and may continue. `time_us` is the local wall-clock time."""
        if segment_index > self.peer_segment_index:
            lead_us = (segment_index + _UNREPORTED_SEGMENT_COUNT + 1) * _COUNTER_INTERVAL_US
            self.peer_segment_index, self._counter_start_us = segment_index, min(time_us - lead_us, _COUNTER_START_US)

    def compute_first_index(self, time_us: int) -> int:
        """Return the index of the first segment, if this origin becomes active at the wall-clock time `time_us`."""
        return max((time_us - self._counter_start_us) // _COUNTER_INTERVAL_US, self.last_segment_index + 1)

    def list_renditions(self, time_us: int) -> tuple[Rendition, ...]:
        """Return those that have begun a segment recently."""
        min_time_us = time_us - 1e6 * (MAX_TARGET_DURATION_S + 1)
        return tuple(rendition for rendition, update_us in self.renditions.values() if update_us > min_time_us)


class SegmentNumbering:
    """One channel's. `programs` is by name, and common to the origin's channels."""

    def __init__(
        self,
        plan: NodePlan,
        channel: int,
        programs: dict[str, Program],
        read_time_us: Callable[[], int] = lambda: time.time_ns() // 1000,
    ) -> None:
        self._plan, self._channel, self._programs, self._read_time_us = plan, channel, programs, read_time_us
        self.audio = AudioTracker()  # It also needs the frames without a decoding time.
        self._program, self._program_name = Program(), ""
        self._timeline: _Timeline | None = None
        self._publisher: object = None
        self._position_time_us = 0  # The arrival of the picture at `_position_s`.
        self._segment_index = self._part_index = self._target_duration_s = self._part_target_us = 0
        self._timestamp_s = self._step_s = self._max_step_s = 0.0
        self._position_s = self._segment_position_s = self._part_position_s = self._keyframe_position_s = 0.0
        self._due_position_s = 0.0  # No picture before it ends a part, unless it is a keyframe.
        self._keyframe_intervals_s = deque[float](maxlen=_KEYFRAME_SAMPLE_COUNT)
        self._is_independent = False  # The open segment begins with a keyframe.
        self._description = MediaDescription("", 0, 0)
        self._segment_start_bytes = 0
        self._segment_sizes = deque[tuple[int, float]](maxlen=_RATE_SAMPLE_COUNT)  # In bytes and in seconds.

    def interrupt(self) -> None:
        """Begin a discontinuity with the next picture."""
        self._publisher = None

    def end_segment(self) -> None:
        """Edges end the open segment when the publisher is absent. So its next picture, of any type, begins another."""
        self._max_step_s = -math.inf

    def stamp_picture(
        self, publisher: object, payload: bytes, is_keyframe: bool, timestamp_s: float, time_us: int, total_bytes: int
    ) -> bytes:
        """Return the encoded stamp of a frame with a decoding time, or nothing if it begins no part.

        `time_us` is its arrival on the wall clock. `total_bytes` counts the bytes of `publisher` that precede it.
        """
        step_s, self._timestamp_s = (timestamp_s - self._timestamp_s) % _TIMESTAMP_PERIOD_S, timestamp_s
        is_continuous = publisher is self._publisher and step_s <= self._max_step_s
        if is_continuous:
            self._position_s += step_s
            self._position_time_us = time_us
            if self._position_s + step_s < self._due_position_s and not is_keyframe:
                self.audio.add_payload(payload)
                return b""
            self._step_s, self._max_step_s = step_s, max(_MIN_JUMP_S, 2 * step_s)
        elif not is_keyframe and publisher is not self._publisher:
            return b""
        if is_keyframe:
            self._description = describe_keyframe(payload)
            self.audio.select_stream(*self._description.audio_stream)
            is_continuous &= self._program_name == self._get_program_name() and not self._should_follow_program(time_us)
        if not is_continuous:
            self.audio.reset_format()
        self.audio.add_payload(payload)
        if not is_continuous:
            is_discontinuity = self._enter_timeline(publisher, time_us, is_keyframe)
            return self._start_segment(is_keyframe, is_discontinuity, time_us, total_bytes)
        if is_keyframe:
            self._keyframe_intervals_s.append(self._position_s - self._keyframe_position_s)
            self._keyframe_position_s = self._position_s
        if self._is_segment_due(is_keyframe):
            self._segment_sizes.append(
                (total_bytes - self._segment_start_bytes, self._position_s - self._segment_position_s)
            )
            return self._start_segment(is_keyframe, False, time_us, total_bytes)
        if self._position_s + step_s <= self._part_position_s + self._part_target_us / 1e6:
            return b""
        self._part_index += 1
        return encode_stamp(Stamp(*self._start_part(), self.audio.start_part()))

    def _enter_timeline(self, publisher: object, time_us: int, is_keyframe: bool) -> bool:
        """Join the program's timeline if the timestamp fits it, or else start one. Return whether it has changed."""
        plan, previous = self._plan, self._timeline
        definition = plan.directory.channels[self._channel]
        self._program_name = self._get_program_name()
        program = self._programs.setdefault(self._program_name, Program())
        self._publisher, self._step_s, self._max_step_s = publisher, 0.0, _MAX_FIRST_STEP_S
        self._keyframe_intervals_s.clear()
        # A program's audio often declares the video's interval, which would shorten its segments until the video joins.
        is_audio_rendition = self._description.is_audio_only and bool(definition.program)
        self._keyframe_intervals_s.append(0.0 if is_audio_rendition else definition.keyframe_interval_s)
        timeline = program.timeline
        if timeline is not None and timeline.epoch < plan.get_assignment(self._channel).epoch:
            timeline = None  # Another origin may have numbered the channel since then.
        if program is not self._program:
            self._program.renditions.pop(self._channel, None)
            if timeline and previous and timeline.discontinuity_index <= previous.discontinuity_index:
                timeline = None  # The counters of its new program are behind its own.
            self._program = program
        if previous is None or timeline is None:
            self._target_duration_s = self._select_target_duration_s()
        self._part_target_us = _select_part_target_us(definition.fps if self._description.width else 0.0)
        if timeline is not None and self._can_join(timeline, time_us):
            self._position_s = timeline.find_position_s(self._timestamp_s)
            if not (self._description.is_audio_only or self._has_video(timeline)):
                timeline.add_video(self._position_s, is_keyframe, self._target_duration_s)
            if not (self._description.is_audio_only and self._has_video(timeline)):
                timeline.extend_boundaries(self._position_s, is_keyframe, self._target_duration_s)
        else:
            if timeline is None:
                # Not from `time_us`: the predecessor may have begun with its own copy of this retained keyframe.
                index = max(program.compute_first_index(self._read_time_us()), self._segment_index + 1)
                timeline = _Timeline(index, plan.epoch or 0, time_us, self._timestamp_s)
            else:
                index, start_time_us = program.last_segment_index + 1, max(time_us, self._compute_time_us(1))
                timeline = _Timeline(timeline.discontinuity_index + 1, timeline.epoch, start_time_us, self._timestamp_s)
            timeline.boundaries.append(_Boundary(index, 0.0, is_keyframe))
            program.timeline, self._position_s = timeline, 0.0
        self._timeline, self._keyframe_position_s, self._position_time_us = timeline, self._position_s, time_us
        return timeline is not previous

    def _get_program_name(self) -> str:
        definition = self._plan.directory.channels[self._channel]
        return definition.program or definition.name

    def _select_target_duration_s(self) -> int:
        """All renditions of a program have the same (RFC 8216, 6.2.4): that of the longest `keyframe_interval_s`."""
        channels = self._plan.directory.channels
        renditions = [definition := channels[self._channel]]
        if definition.program:
            renditions += [each for each in channels if each.program == definition.program and not each.is_removed]
        return select_target_duration_s(max(rendition.keyframe_interval_s for rendition in renditions))

    def _has_video(self, timeline: _Timeline) -> bool:
        """Return whether a rendition with video has begun a segment of `timeline` recently."""
        return self._position_s < timeline.video_position_s + self._target_duration_s + _MAX_AUDIO_LEAD_S

    def _follows_video(self) -> bool:
        assert self._timeline is not None
        return self._description.is_audio_only and self._has_video(self._timeline)

    def _should_follow_program(self, time_us: int) -> bool:
        """Return whether another rendition has begun a later timeline, as when it came to this origin later."""
        timeline = self._program.timeline
        return timeline is not self._timeline and timeline is not None and self._can_join(timeline, time_us)

    def _can_join(self, timeline: _Timeline, time_us: int) -> bool:
        position_s = timeline.find_position_s(self._timestamp_s)
        is_near = abs(position_s - timeline.boundaries[-1].position_s) < _MAX_RENDITION_SKEW_S
        is_shared = any(rendition.channel != self._channel for rendition in self._program.list_renditions(time_us))
        if timeline is self._timeline:  # Its encoder has reconnected, and the other renditions have continued.
            max_step_s = (time_us - self._position_time_us) / 1e6 + _MIN_JUMP_S  # A longer one is a jump.
            return is_near and is_shared and 0 < position_s - self._position_s <= max_step_s
        return is_near and is_shared

    def _find_next_boundary(self) -> _Boundary | None:
        assert self._timeline is not None
        boundaries = self._timeline.boundaries
        if boundaries[-1].segment_index <= self._segment_index:
            return None
        return next(boundary for boundary in boundaries if boundary.segment_index > self._segment_index)

    def _get_max_duration_s(self) -> float:
        """If keyframes are too rare anyway, equal segments make each of them begin one."""
        max_duration_s = self._target_duration_s + MAX_SEGMENT_EXCESS_S
        is_gop_too_long = self._keyframe_intervals_s[-1] > max_duration_s or not self._is_independent
        return self._target_duration_s + _ROUNDING_TOLERANCE_S if is_gop_too_long else max_duration_s

    def _is_segment_due(self, is_keyframe: bool) -> bool:
        duration_s = self._position_s - self._segment_position_s
        if duration_s < _ROUNDING_TOLERANCE_S:
            return False
        if self._follows_video():
            assert self._timeline is not None
            boundary_s = self._timeline.estimate_boundary_s(self._segment_index + 1, self._target_duration_s)
            is_keyframe_overdue = duration_s > 2 * self._target_duration_s  # As in a backlog without tables.
            return (is_keyframe or is_keyframe_overdue) and self._position_s >= boundary_s - _ROUNDING_TOLERANCE_S
        if duration_s + self._step_s > self._get_max_duration_s():
            return True
        if (boundary := self._find_next_boundary()) is not None:
            if is_keyframe:
                return self._position_s >= boundary.position_s - _ALIGNMENT_TOLERANCE_S
            return not boundary.is_keyframe and self._position_s >= boundary.position_s - _ROUNDING_TOLERANCE_S
        return is_keyframe and self._decide_keyframe()

    def _decide_keyframe(self) -> bool:
        """Return whether it begins a segment. The first rendition to reach it decides, and records a refusal."""
        assert self._timeline is not None
        skipped_position_s, skipping_channel = self._timeline.skipped_keyframe
        if skipping_channel != self._channel and self._position_s <= skipped_position_s + _ALIGNMENT_TOLERANCE_S:
            return False
        duration_s = self._position_s - self._timeline.boundaries[-1].position_s  # It may have joined after that.
        is_due = (
            not self._is_independent
            or duration_s >= self._target_duration_s - _ROUNDING_TOLERANCE_S
            or duration_s + max(self._keyframe_intervals_s) > self._get_max_duration_s()
        )
        if not is_due:
            self._timeline.skipped_keyframe = self._position_s, self._channel
        return is_due

    def _start_segment(self, is_keyframe: bool, is_discontinuity: bool, time_us: int, total_bytes: int) -> bytes:
        assert self._timeline is not None
        program, boundaries, position_s = self._program, self._timeline.boundaries, self._position_s
        index = max(self._segment_index + 1, boundaries[0].segment_index)
        follows_video = self._follows_video()
        for boundary in () if follows_video and self._step_s else boundaries:  # Audio catches up by short segments.
            if boundary.position_s <= position_s + _ALIGNMENT_TOLERANCE_S:
                index = max(index, boundary.segment_index)
        if index > boundaries[-1].segment_index and not follows_video:
            boundaries.append(_Boundary(index, position_s, is_keyframe))
        if not self._description.is_audio_only:
            self._timeline.video_position_s = max(self._timeline.video_position_s, position_s)
        self._segment_index, self._part_index, self._segment_position_s = index, 0, position_s
        self._is_independent, self._segment_start_bytes = is_keyframe, total_bytes
        program.last_segment_index = max(program.last_segment_index, index)
        codecs = self._description.get_codecs(self.audio.codec_name)
        rendition = Rendition(self._channel, codecs, *self._description[1:3], *self._find_rates())
        program.renditions[self._channel] = rendition, time_us
        details = self._target_duration_s, self._part_target_us, is_discontinuity, program.list_renditions(time_us)
        dependent_indexes = tuple(
            boundary.segment_index
            for boundary in (boundaries if follows_video else ())
            if not boundary.is_keyframe and index - MIN_SEGMENT_COUNT <= boundary.segment_index <= index
        )
        return encode_stamp(Stamp(*self._start_part(), self.audio.start_segment(), *details, dependent_indexes))

    def _start_part(self) -> tuple[int, int, int, int]:
        """Return the first fields of its stamp."""
        assert self._timeline is not None
        self._part_position_s = self._position_s
        segment_end_s = self._segment_position_s + self._target_duration_s
        self._due_position_s = min(self._position_s + self._part_target_us / 1e6, segment_end_s)
        return self._segment_index, self._part_index, self._timeline.discontinuity_index, self._compute_time_us(0)

    def _compute_time_us(self, step_count: int) -> int:
        """Return the date `step_count` pictures after the latest one, or 0 before the first."""
        position_s = self._position_s + step_count * self._step_s
        return 0 if self._timeline is None else self._timeline.start_time_us + round(1e6 * position_s)

    def _find_rates(self) -> tuple[int, int]:
        """Return the peak and the mean rate of the recent segments in kbit/s; the planned rate before the first."""
        sizes = [size for size in self._segment_sizes if size[1] >= self._target_duration_s / 2]
        if not sizes:
            mean_kbps = math.ceil(self._plan.get_descriptor(self._channel).mean_kbps)
            return mean_kbps, mean_kbps
        total_bytes, total_duration_s = map(sum, zip(*sizes, strict=True))
        peak_rate = max(size_bytes / duration_s for size_bytes, duration_s in sizes)
        return math.ceil(peak_rate / 125), math.ceil(total_bytes / total_duration_s / 125)
