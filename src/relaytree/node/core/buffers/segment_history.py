"""The frames of a channel's latest HLS segments, which its origin keeps for edges that have none."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.stamps import MIN_SEGMENT_COUNT, split_frame

# An edge starts at the latest keyframe, which may precede the open segment.
_RETAINED_SEGMENT_COUNT = MIN_SEGMENT_COUNT + 2
_MAX_SEGMENT_COUNT = _RETAINED_SEGMENT_COUNT + 6  # Back to a keyframe, if those are rare.
MAX_HISTORY_BYTES = 64 << 20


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

    def list_frames(self, end_sequence: int) -> list[Buffer]:
        """Return the frames before `end_sequence`, from a keyframe `MIN_SEGMENT_COUNT` segments before its own."""
        if end_sequence > self._next_sequence:
            return []
        segments = [segment for segment in self._segments if segment.first_sequence <= end_sequence]
        starts = (index for index, segment in enumerate(segments[:-MIN_SEGMENT_COUNT]) if segment.is_independent)
        segments = segments[max(starts, default=0) :]
        return [frame for segment in segments for frame in segment.frames[: end_sequence - segment.first_sequence]]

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


@dataclass(slots=True, eq=False)
class HistoryTransfer:
    """A history that the node has requested from its parent. Requests with the same end share it."""

    end_sequence: int
    first_index: int  # Of `blocks`.
    deadline_s: float
    subscription_id: int | None = None  # Of the upstream that has the request.
    blocks: list[Buffer] = field(default_factory=list)  # Those that have arrived.
    # Each with the index of the first block that it lacks.
    receivers: list[tuple[int, Callable[[Buffer], None]]] = field(default_factory=list)

    @property
    def next_index(self) -> int:
        return self.first_index + len(self.blocks)
