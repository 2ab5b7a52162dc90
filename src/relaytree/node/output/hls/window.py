"""The recent segments and parts of one channel, cut at the origin's stamps (sans-I/O).

Invariants: segment indexes are consecutive, the first segment that was ever added begins with a keyframe, and a closed
part never changes. From a loss until the next segment with a keyframe, parts are gaps, because they cannot be decoded.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from itertools import islice

import msgspec

from relaytree.model.records import KEYFRAME_FLAG, RECORD_HEADER
from relaytree.node.ingest.mpegts_keyframes import MAX_KEYFRAME_INTERVAL_S
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, read_pid
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.output.hls.part_memory import PartWriter
from relaytree.node.stamps import (
    KEYFRAME_START_BYTES,
    MIN_SEGMENT_COUNT,
    NO_AUDIO_TRACK,
    PAYLOAD_OFFSET,
    AudioTrack,
    Stamp,
)

LISTED_TARGET_COUNT = 4  # A playlist lists this many target durations.
MAX_WINDOW_BYTES = 128 << 20
_MAX_PART_BYTES = MAX_WINDOW_BYTES // 4
_MAX_SKIPPED_SEGMENT_COUNT = LISTED_TARGET_COUNT
# After a longer absence of the publisher, in target durations, no new session starts with the earlier segments.
MAX_RECONNECTION_TARGET_COUNT = 2
_MIN_DURATION_US, _MAX_GOP_US = 1000, round(1e6 * MAX_KEYFRAME_INTERVAL_S)
_MAX_HOLE_US = 2_000_000  # Chromium's player fails at a longer one.
# That player skips all but the last `MIN_SEGMENT_COUNT` new segments of a reload. A segment usually lasts at least half
# a target duration, so the backlog of a longer stall, in target durations, can make it skip one.
_MAX_STALL_TARGET_COUNT = MIN_SEGMENT_COUNT / 2


class Part(msgspec.Struct, frozen=True, gc=False):
    duration_us: int
    data: memoryview | None  # None for a gap.


@dataclass(slots=True, eq=False)
class Segment:
    index: int
    discontinuity_index: int
    is_discontinuity: bool
    time_us: int
    is_independent: bool = False  # It begins with a keyframe.
    parts: list[Part] = field(default_factory=list)
    duration_us: int = 0
    size_bytes: int = 0
    # Without a discontinuity of the origin, it follows a gap at this edge, or a backlog that a player may skip.
    follows_loss: bool = False
    lacks_keyframe: bool = False  # No segment since the latest discontinuity has begun with one.
    loss_count: int = 0  # Of the window's segments with `follows_loss`, up to this one.
    is_last: bool = False  # Of its publication, its timeline or its origin.
    is_interrupted: bool = False  # Its end became known only after an outage, or the same origin continued at once.
    is_end_recent: bool = False  # Its publication has just ended, so `is_interrupted` may still become True.
    has_long_hole: bool = False  # Other streams have continued for over `_MAX_HOLE_US` after its last picture.
    has_dependent_video: bool = False  # It is audio-only, and its program's video begins it without a keyframe.
    is_pending: bool = False  # Its parts are from an outline, and lack their media.
    keyframe_start: bytes = b""  # Of the latest keyframe that began a segment.
    audio: AudioTrack = NO_AUDIO_TRACK
    # By index, for the parts that have been requested as MP4: the fragment, or why the conversion has failed.
    fragments: dict[int, bytes | str] = field(default_factory=dict)
    part_lines: dict[str, list[str]] = field(default_factory=dict)  # Of playlists, by file extension.

    @property
    def is_dependent(self) -> bool:
        """Whether it has media that cannot be decoded without the previous segment."""
        return not self.is_independent and bool(self.parts) and self.parts[0].data is not None

    def add_part(self, duration_us: int, data: memoryview | None) -> None:
        self.parts.append(Part(duration_us := max(duration_us, _MIN_DURATION_US), data))
        self.duration_us += duration_us
        self.size_bytes += len(data or b"")

    def add_gaps(self, end_time_us: int, part_count: int) -> None:
        """Extend the segment to `end_time_us` with parts of equal duration."""
        duration_us = end_time_us - self.time_us - self.duration_us
        for _ in range(part_count):
            self.add_part(duration_us // part_count, None)


def extract_tables(keyframe: Buffer) -> bytes:
    """Return the PAT and the PMT with which `keyframe` begins."""
    pids, end = {0}, 0
    while end < len(keyframe) and len(pids := pids | {read_pid(bytes(keyframe[end : end + 3]))}) <= 2:
        end += PACKET_SIZE
    return bytes(keyframe[:end])


def _read_origin_time_us(frame: Buffer) -> int:
    return int(RECORD_HEADER.unpack_from(frame, RECORD_OFFSET)[4])


class SegmentWindow:
    """The last of `segments` is open, except from `close` until the next stamp."""

    def __init__(self, frame: Buffer, payload: Buffer, stamp: Stamp) -> None:
        """Requires `can_start_window`."""
        self.segments = deque[Segment]()
        self.start_index = self.first_listed_index = stamp.segment_index
        self.pending_index = -1  # Of the last pending segment.
        self._publication_start_index = stamp.segment_index  # A new session needs segments from here on.
        self._stamp_time_us = _read_origin_time_us(frame)  # Of the latest stamped frame.
        self._declared_target_s = stamp.target_duration_s
        self.target_duration_s, self.part_target_us = stamp.target_duration_s, stamp.part_target_us
        self.has_parts = True  # False while pictures are too rare for the part target duration.
        self.is_closed = False
        # Its playlist then keeps pending segments, because ffmpeg fails unless those of a program all begin alike.
        self.has_other_renditions = False
        self._writer = PartWriter()
        self._has_open_part = False  # Otherwise that part is a gap.
        self._is_part_complete = False  # The open part gets no further frame.
        self._is_decodable = False  # No frame has been lost since a keyframe.
        self._has_stalled = False  # The publisher has, since the latest segment with a keyframe.
        self._last_frame = frame  # Of the open part, which begins with the latest stamped frame.
        self._start_segment(frame, payload, stamp)
        self.segments[-1].audio = stamp.audio or NO_AUDIO_TRACK
        self.audio_header = self.segments[-1].audio.header  # The latest one that a stamp has given.

    @property
    def position(self) -> tuple[int, int]:
        """The segment index and the part index of the open part."""
        segment = self.segments[-1]
        return (segment.index + 1, 0) if self.is_closed else (segment.index, len(segment.parts))

    @property
    def last_position(self) -> tuple[int, int]:
        """The segment index and the part index of the last closed part."""
        segment = self.segments[-1] if self.segments[-1].parts or len(self.segments) == 1 else self.segments[-2]
        return segment.index, max(len(segment.parts) - 1, 0)

    def follow_window(self, former: "SegmentWindow") -> None:
        """Call this on a new window. The hole after `former` is a loss, unless the origin has marked it."""
        segment = self.segments[0]
        segment.follows_loss = not segment.is_discontinuity
        segment.loss_count = former.segments[-1].loss_count + segment.follows_loss

    def get_segment(self, index: int) -> Segment | None:
        offset = index - self.segments[0].index
        return self.segments[offset] if 0 <= offset < len(self.segments) else None

    def list_segments(self) -> list[Segment]:
        return list(islice(self.segments, self.first_listed_index - self.segments[0].index, None))

    def count_complete_segments(self) -> int:
        return self.position[0] - self.first_listed_index

    def count_live_segments(self) -> int:
        """Return the number of complete listed segments with which a new session may start."""
        return 0 if self.is_closed else self.position[0] - max(self.first_listed_index, self._publication_start_index)

    def measure_publication_us(self) -> int:
        """Return the duration of the latest publication's segments, listed or not."""
        return sum(segment.duration_us for segment in self.segments if segment.index >= self._publication_start_index)

    def count_arrived_segments(self) -> int:
        """Return the number of complete listed segments that can be decoded without a pending one."""
        return max(self.position[0] - self._find_first_arrived_index(), 0)

    def omit_pending_segments(self) -> None:
        """Begin the playlist after them. A player that has an earlier playlist can still get them."""
        self.first_listed_index = self._find_first_arrived_index()

    def _find_first_arrived_index(self) -> int:
        index = self.pending_index + 1
        while (segment := self.get_segment(index)) is not None and segment.is_dependent:
            index += 1
        return max(self.first_listed_index, index)

    def measure_silence_s(self, frame: Buffer) -> float:
        """Return the time from the latest stamped frame until `frame`, at the origin."""
        return (_read_origin_time_us(frame) - self._stamp_time_us) / 1e6

    def add_payload(self, frame: Buffer, payload: Buffer) -> None:
        """Add a frame without a stamp."""
        if self._has_open_part and not self._is_part_complete:
            self._last_frame = frame
            if self._writer.add_data(payload) > _MAX_PART_BYTES:
                self.discard_open_part()

    def complete_open_part(self) -> None:
        """Ignore the frames until the next stamp, which closes the part."""
        self._is_part_complete = True
        self.copy_last_frame()

    def copy_last_frame(self) -> None:
        """Call this if the open part may outlive the replay buffer, whose memory its last frame refers to."""
        self._last_frame = bytes(self._last_frame[:PAYLOAD_OFFSET])

    def discard_open_part(self) -> None:
        self._has_open_part, self._last_frame, self._is_decodable = False, b"", False
        self._writer.discard_part()

    def can_continue(self, stamp: Stamp) -> bool:
        """Return whether a playlist can list the part of `stamp` after the present ones."""
        segment = self.segments[-1]
        skipped_count = stamp.segment_index - segment.index - 1
        discontinuity_count = stamp.discontinuity_index - segment.discontinuity_index
        position = stamp.segment_index, stamp.part_index
        is_later = position >= self.position if self.is_closed else position > self.position
        is_near = skipped_count <= _MAX_SKIPPED_SEGMENT_COUNT and 0 <= discontinuity_count <= min(skipped_count + 1, 1)
        return is_later and is_near and stamp.part_target_us in (0, self.part_target_us)

    def add_stamped_frame(self, frame: Buffer, payload: Buffer, stamp: Stamp) -> None:
        """Close the open part, and begin that of `stamp`. Requires `can_continue`."""
        segment = self.segments[-1]
        segment_index, part_index = segment.index, len(segment.parts)
        is_next = (stamp.segment_index, stamp.part_index) in ((segment_index, part_index + 1), (segment_index + 1, 0))
        is_continuous = stamp.discontinuity_index == segment.discontinuity_index
        was_decodable, has_open_part = self._is_decodable, self._has_open_part
        duration_us = stamp.time_us - segment.time_us - segment.duration_us
        stall_s = self.measure_silence_s(frame) - duration_us / 1e6
        self._has_stalled |= stall_s > _MAX_STALL_TARGET_COUNT * self.target_duration_s
        if has_open_part and is_next and is_continuous and duration_us <= 1e6 * MAX_KEYFRAME_INTERVAL_S:
            self._close_part(duration_us)
        elif has_open_part:
            self._close_last_part()
        if stamp.segment_index > segment_index:
            segment.is_interrupted |= segment.is_end_recent or not self.is_closed
            segment.is_end_recent = False
            self._add_missing_segments(stamp, is_continuous)
        if self.is_closed and self.measure_silence_s(frame) > MAX_RECONNECTION_TARGET_COUNT * self.target_duration_s:
            self._publication_start_index = stamp.segment_index
        self.is_closed, self._stamp_time_us = False, _read_origin_time_us(frame)
        if not stamp.part_index:
            self._start_segment(frame, payload, stamp, was_decodable and is_next)
        elif was_decodable and is_next:
            self._start_part(frame, payload)
        else:
            self.segments[-1].add_gaps(stamp.time_us, stamp.part_index - len(self.segments[-1].parts))
        if (audio := stamp.audio) is not None:
            self.segments[-1].audio = audio
            self.audio_header = self.audio_header if audio.header is None else audio.header
        if (following := self.get_segment(segment_index + 1)) is not None:
            segment.is_last |= following.is_discontinuity
        if stamp.segment_index > segment_index:
            self._remove_old_segments()

    def close(self, silence_s: float = 0.0) -> None:
        """End the last segment, `silence_s` after the latest stamp. A later discontinuity would do the same."""
        if self.is_closed:
            self.segments[-1].is_end_recent = False
            return
        if self._has_open_part:
            self._close_last_part()
        self.is_closed = self.segments[-1].is_last = True
        self.segments[-1].is_interrupted = silence_s > self.target_duration_s
        if not self.segments[-1].parts and len(self.segments) > 1:
            self.segments.pop()

    def mark_segments_pending(self) -> None:
        for segment in self.segments:
            segment.is_pending, self.pending_index = True, segment.index

    def complete_segments(self, source: "SegmentWindow") -> None:
        """Give the pending segments the media of `source`, which was cut from the same frames in full."""
        for segment in self.segments:
            if segment.is_pending and (complete := source.get_segment(segment.index)) is not None:
                for index, part in enumerate(complete.parts):
                    segment.parts[index] = Part(segment.parts[index].duration_us, part.data)
                segment.size_bytes, segment.is_pending = complete.size_bytes, False
        self.pending_index = max((segment.index for segment in self.segments if segment.is_pending), default=-1)
        self._omit_needless_segments()

    def discard_pending_segments(self) -> None:
        """Make them gaps, because their media will not arrive."""
        self.pending_index = -1
        for segment in self.segments:
            if segment.is_pending:
                segment.parts = [Part(part.duration_us, None) for part in segment.parts]
                segment.size_bytes, segment.is_pending, segment.part_lines = 0, False, {}
                self._publication_start_index = max(self._publication_start_index, segment.index + 1)

    def _close_last_part(self) -> None:
        """No stamp gives the end of the last part before a discontinuity. Every edge derives it from the same times."""
        duration_us = _read_origin_time_us(self._last_frame) - self._stamp_time_us
        self.segments[-1].has_long_hole = duration_us > self.part_target_us + _MAX_HOLE_US
        self._close_part(min(max(duration_us, self.part_target_us // 10), self.part_target_us))

    def _close_part(self, duration_us: int) -> None:
        segment = self.segments[-1]
        segment.add_part(duration_us, self._writer.take_part())
        self._has_open_part, self._last_frame = False, b""
        # Only the listed segments count, so that one freeze of the source changes nothing, and edges agree.
        excess_us, max_part_duration_us = 0, 2 * self.part_target_us
        for listed in reversed(self.segments):
            if listed.index < self.first_listed_index:
                break
            excess_us += listed.duration_us - max_part_duration_us * len(listed.parts)
        self.has_parts = excess_us <= 0
        if self.has_parts:
            self.target_duration_s = self._declared_target_s
        else:
            self.target_duration_s = max(self.target_duration_s, round(segment.duration_us / 1e6))

    def _add_missing_segments(self, stamp: Stamp, is_continuous: bool) -> None:
        """Fill the time until the segment of `stamp` with gaps, and add that segment if its first part is missing."""
        segment, target_us = self.segments[-1], 10**6 * self.target_duration_s
        end_time_us = stamp.time_us - stamp.part_index * self.part_target_us
        closed_segment = segment if self.is_closed else None
        for remaining_count in range(stamp.segment_index - segment.index, 0, -1):
            if (is_continuous and segment is not closed_segment) or not segment.parts:
                duration_us = min((end_time_us - segment.time_us) // remaining_count, target_us)
                if duration_us - segment.duration_us > self.part_target_us // 10 or not segment.parts:
                    part_count = math.ceil((duration_us - segment.duration_us) / self.part_target_us)
                    segment.add_gaps(segment.time_us + duration_us, max(part_count, 1))
            if remaining_count == 1 and not stamp.part_index:
                return
            # The discontinuity lies in the missing segments, unless the segment of `stamp` begins with it.
            index = segment.discontinuity_index if stamp.is_discontinuity else stamp.discontinuity_index
            time_us = segment.time_us + segment.duration_us
            time_us = max(time_us, end_time_us) if remaining_count == 1 else time_us
            is_discontinuity = index != segment.discontinuity_index
            segment = Segment(
                segment.index + 1,
                index,
                is_discontinuity,
                time_us,
                loss_count=segment.loss_count,
                keyframe_start=segment.keyframe_start,
                audio=segment.audio,
            )
            self.segments.append(segment)

    def _start_segment(self, frame: Buffer, payload: Buffer, stamp: Stamp, is_decodable: bool = False) -> None:
        is_keyframe = bool(frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG)
        segment = Segment(
            stamp.segment_index, stamp.discontinuity_index, stamp.is_discontinuity, stamp.time_us, is_keyframe
        )
        if self.segments:
            previous = self.segments[-1]
            segment.is_discontinuity = stamp.discontinuity_index != previous.discontinuity_index
            is_seamless = is_decodable and not self._has_stalled
            segment.follows_loss = is_keyframe and not (is_seamless or segment.is_discontinuity)
            segment.lacks_keyframe = not is_keyframe and (segment.is_discontinuity or previous.lacks_keyframe)
            segment.loss_count, segment.keyframe_start = (
                previous.loss_count + segment.follows_loss,
                previous.keyframe_start,
            )
        self.segments.append(segment)
        self.has_other_renditions = len(stamp.renditions) > 1
        for earlier_segment in filter(None, map(self.get_segment, stamp.dependent_indexes)):
            earlier_segment.has_dependent_video = True
        if is_keyframe:
            segment.keyframe_start, self._has_stalled = bytes(payload[:KEYFRAME_START_BYTES]), False
            self._start_part(frame, payload)
        elif is_decodable:
            self._writer.add_data(extract_tables(segment.keyframe_start))
            self._start_part(frame, payload)

    def _start_part(self, frame: Buffer, payload: Buffer) -> None:
        self._has_open_part, self._last_frame, self._is_decodable = True, frame, True
        self._is_part_complete = False
        self._writer.add_data(payload)

    def _remove_old_segments(self) -> None:
        """A playlist begins at a keyframe, unless keyframes are too rare. Players start at one too, so they are behind
        by up to the later segments of a split GOP, and the playlist is that much longer.

        A segment stays available for its own duration and that of the playlist after it was listed (RFC 8216, 6.2.2).
        """
        target_us, duration_us, size_bytes = 10**6 * self.target_duration_s, 0, 0
        listed_us, is_listed, kept_count = LISTED_TARGET_COUNT * target_us, True, 0
        dependent_us = max_dependent_us = 0
        for segment in reversed(self.segments):
            if (size_bytes := size_bytes + segment.size_bytes) > MAX_WINDOW_BYTES and kept_count > 1:
                break
            if not is_listed and duration_us >= 2 * listed_us + target_us:
                break
            duration_us, kept_count = duration_us + segment.duration_us, kept_count + 1
            if segment.is_independent:
                dependent_us, min_duration_us = 0, listed_us + max_dependent_us
            else:
                dependent_us += segment.duration_us * segment.is_dependent
                max_dependent_us = min(max(max_dependent_us, dependent_us), _MAX_GOP_US)
                min_duration_us = listed_us + max_dependent_us + _MAX_GOP_US
            if is_listed and (duration_us >= min_duration_us or segment.index <= self.first_listed_index):
                is_listed, listed_us = False, duration_us
                self.first_listed_index = max(self.first_listed_index, segment.index)
        while len(self.segments) > kept_count:
            self.segments.popleft()
        self.first_listed_index = max(self.first_listed_index, self.segments[0].index)
        if self.pending_index >= self.first_listed_index:
            self._omit_needless_segments()

    def _omit_needless_segments(self) -> None:
        """A new player needs no segment before its first three, and a pending one may never arrive."""
        if self.count_arrived_segments() >= MIN_SEGMENT_COUNT and not self.has_other_renditions:
            self.omit_pending_segments()


def can_start_window(frame: Buffer, stamp: Stamp) -> bool:
    return not stamp.part_index and bool(frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG)
