"""The frames of a channel's latest HLS segments, which its origin keeps for edges that have none."""

import struct
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.core.wire import FRAME_HEADER, FRAME_HEADER_SIZE, split_frames
from relaytree.node.interface import RECORD_OFFSET, Buffer, HistoryOutline
from relaytree.node.stamps import MIN_SEGMENT_COUNT, split_frame

# An edge starts at the latest keyframe, which may precede the open segment.
_RETAINED_SEGMENT_COUNT = MIN_SEGMENT_COUNT + 2
_MAX_SEGMENT_COUNT = _RETAINED_SEGMENT_COUNT + 6  # Back to a keyframe, if those are rare.
MAX_HISTORY_BYTES = 64 << 20
_MAX_TABLE_BYTES = 10 * 188
_OUTLINE_HEADER = struct.Struct("!II")  # Its size with this header, and `reduced_count`.


@dataclass(slots=True)
class _Segment:
    first_sequence: int
    is_independent: bool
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

        Their outline comes first, because a playlist and a low-latency player need no more. The older frames follow.
        """
        segments = [
            segment for segment in self._segments if segment.first_sequence <= end_sequence <= self._next_sequence
        ]
        starts = (index for index, segment in enumerate(segments[:-MIN_SEGMENT_COUNT]) if segment.is_independent)
        segments = segments[max(starts, default=0) :]
        older_frames = [frame for segment in segments[:-2] for frame in segment.frames]
        outline: list[Buffer] = [_remove_media(frame) for frame in older_frames]
        for segment in segments[-2:]:
            outline += segment.frames[: end_sequence - segment.first_sequence]
        header = _OUTLINE_HEADER.pack(_OUTLINE_HEADER.size + sum(map(len, outline)), len(older_frames))
        return b"".join((header, *outline, *older_frames))

    def _add_stamped_frame(self, sequence: int, frame: Buffer) -> None:
        if (stamp := split_frame(memoryview(frame))[1]) is None or stamp.part_index:
            return
        if sequence != self._next_sequence:
            self.clear()
        segments = self._segments
        segments.append(_Segment(sequence, bool(frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG)))
        starts = [index for index, segment in enumerate(segments) if segment.is_independent]
        starts = [index for index in starts if index >= len(segments) - _MAX_SEGMENT_COUNT]
        if not starts:
            self.clear()
            return
        early_starts = (index for index in starts if index <= len(segments) - _RETAINED_SEGMENT_COUNT)
        for _ in range(max(early_starts, default=starts[0])):
            self._size_bytes -= sum(map(len, segments.popleft().frames))
        self._next_sequence = sequence


def _remove_media(frame: Buffer) -> bytes:
    """Keep the headers and the stamp, and the tables with which a stamped frame may begin."""
    view = memoryview(frame)
    payload, stamp = split_frame(view)
    content = b"".join((payload[:_MAX_TABLE_BYTES], view[FRAME_HEADER_SIZE + len(payload) :])) if stamp else b""
    *fields, _, sequence, origin_time_us = FRAME_HEADER.unpack_from(view)
    return FRAME_HEADER.pack(*fields, len(content), sequence, origin_time_us) + content


def has_outline(data: bytearray) -> bool:
    """Return whether `data`, the start of `encode_history`, has the whole outline."""
    return len(data) >= _OUTLINE_HEADER.size and len(data) >= _OUTLINE_HEADER.unpack_from(data)[0]


def decode_outline(data: Buffer) -> HistoryOutline:
    size_bytes, reduced_count = _OUTLINE_HEADER.unpack_from(data)
    return HistoryOutline(list(split_frames(memoryview(data)[_OUTLINE_HEADER.size : size_bytes])), reduced_count)


def decode_older_frames(data: Buffer) -> list[Buffer]:
    """Return in full the frames that the outline has reduced. `data` is all of `encode_history`."""
    return list(split_frames(memoryview(data)[_OUTLINE_HEADER.unpack_from(data)[0] :]))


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
