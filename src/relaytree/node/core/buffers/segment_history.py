"""The frames of a channel's latest HLS segments, which its origin keeps for edges that have none."""

import struct
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.core.wire import FRAME_HEADER, FRAME_HEADER_SIZE, split_frames
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.stamps import KEYFRAME_START_BYTES, MIN_SEGMENT_COUNT, split_frame

# An edge starts at the latest keyframe, which may precede the open segment.
_RETAINED_SEGMENT_COUNT = MIN_SEGMENT_COUNT + 2
_MAX_SEGMENT_COUNT = _RETAINED_SEGMENT_COUNT + 6  # Back to a keyframe, if those are rare.
MAX_HISTORY_BYTES = 64 << 20
_SECTION_HEADER = struct.Struct("!II")  # The size of its frames, and `HistoryOutline.reduced_count`.


@dataclass(slots=True)
class _Segment:
    index: int
    first_sequence: int
    is_independent: bool
    is_start_point: bool  # It is independent, and so is the video's segment if the channel is an audio-only rendition.
    frames: list[Buffer] = field(default_factory=list)


class SegmentHistory:
    """Its frames are consecutive, and the first one is a keyframe."""

    __slots__ = ("_next_sequence", "_segments", "_size_bytes")

    def __init__(self) -> None:
        self._segments = deque[_Segment]()
        self._next_sequence = self._size_bytes = 0

    def add_frame(self, sequence: int, frame: Buffer) -> None:
        if frame[RECORD_OFFSET]:
            self._add_stamped_frame(sequence, frame)
        if sequence == self._next_sequence:
            self._segments[-1].frames.append(frame)
            self._next_sequence, self._size_bytes = sequence + 1, self._size_bytes + len(frame)
            if self._size_bytes > MAX_HISTORY_BYTES:
                self.clear()

    def clear(self) -> None:
        self._segments.clear()
        self._next_sequence = self._size_bytes = 0

    def encode_history(self, end_sequence: int) -> bytes:
        """Return the frames before `end_sequence`, from a keyframe `MIN_SEGMENT_COUNT` segments before its own.

        The first *section* is their outline, which suffices for a playlist. Each further one has whole segments from a
        keyframe: the newest first, so that a player can start without the others.
        """
        segments = [
            segment for segment in self._segments if segment.first_sequence <= end_sequence <= self._next_sequence
        ]
        starts = (index for index, segment in enumerate(segments[:-MIN_SEGMENT_COUNT]) if segment.is_start_point)
        segments = segments[max(starts, default=0) :]
        complete_segments = segments[:-1]
        outline: list[Buffer] = [_remove_media(frame) for segment in complete_segments for frame in segment.frames]
        reduced_count = len(outline)
        outline += segments[-1].frames[: end_sequence - segments[-1].first_sequence] if segments else ()
        sections: list[list[Buffer]] = []
        for segment in complete_segments:
            if segment.is_independent:
                sections.append([])
            sections[-1] += segment.frames
        return b"".join(
            chunk
            for index, frames in enumerate((outline, *reversed(sections)))
            for chunk in (_SECTION_HEADER.pack(sum(map(len, frames)), 0 if index else reduced_count), *frames)
        )

    def _add_stamped_frame(self, sequence: int, frame: Buffer) -> None:
        if (stamp := split_frame(memoryview(frame))[1]) is None or stamp.part_index:
            return
        if sequence != self._next_sequence:
            self.clear()
        segments, is_keyframe = self._segments, bool(frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG)
        segments.append(_Segment(stamp.segment_index, sequence, is_keyframe, is_keyframe))
        for segment in segments if stamp.dependent_indexes else ():
            segment.is_start_point &= segment.index not in stamp.dependent_indexes
        starts = [index for index, segment in enumerate(segments) if segment.is_independent]
        starts = [index for index in starts if index >= len(segments) - _MAX_SEGMENT_COUNT]
        if not starts:
            self.clear()
            return
        max_index = len(segments) - _RETAINED_SEGMENT_COUNT
        early_starts = (index for index in starts if index <= max_index and segments[index].is_start_point)
        for _ in range(max(early_starts, default=starts[0])):
            self._size_bytes -= sum(map(len, segments.popleft().frames))
        self._next_sequence = sequence


def _remove_media(frame: Buffer) -> bytes:
    """Keep the headers and the stamp, and the tables with which a segment's first keyframe begins."""
    view = memoryview(frame)
    payload, stamp = split_frame(view)
    is_segment_start = stamp is not None and not stamp.part_index
    kept_size_bytes = KEYFRAME_START_BYTES if is_segment_start and frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG else 0
    content = b"".join((payload[:kept_size_bytes], view[FRAME_HEADER_SIZE + len(payload) :])) if stamp else b""
    *fields, _, sequence, origin_time_us = FRAME_HEADER.unpack_from(view)
    return FRAME_HEADER.pack(*fields, len(content), sequence, origin_time_us) + content


def take_section(data: bytearray) -> tuple[list[Buffer], int] | None:
    """Remove the first section from `data`, if it is complete. Return its frames, and how many of them are reduced."""
    if len(data) < _SECTION_HEADER.size:
        return None
    size_bytes, reduced_count = _SECTION_HEADER.unpack_from(data)
    if len(data) < (end := _SECTION_HEADER.size + size_bytes):
        return None
    section = memoryview(bytes(memoryview(data)[_SECTION_HEADER.size : end]))
    del data[:end]
    return list(split_frames(section)), reduced_count


@dataclass(slots=True, eq=False)
class HistoryReceiver:
    next_index: int  # Of the block that it lacks.
    add_block: Callable[[Buffer], None]


@dataclass(slots=True, eq=False)
class HistoryTransfer:
    """A history that the node has requested from its parent. The requests with one `end_sequence` share it."""

    deadline_s: float
    blocks: dict[int, Buffer] = field(default_factory=dict)  # By index.
    receivers: dict[object, HistoryReceiver] = field(default_factory=dict)  # By child, or by the viewers' callback.
    # The id of the subscription that has the request, and the index of the next block that it will bring.
    subscription_id: int | None = None
    next_index: int = 0
