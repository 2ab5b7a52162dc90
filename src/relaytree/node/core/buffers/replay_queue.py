"""The requested frames of one link, in the order in which they are sent."""

import heapq
import itertools
from dataclasses import dataclass

from relaytree.model.rate_requests import Purpose
from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.core.buffers.ranges import FrameRange
from relaytree.node.core.wire import EXCESS_WATERMARK, FRAME_ROUTING_HEADER
from relaytree.node.interface import Buffer

_LIVE = Purpose.LIVE  # Reading a member of an enum takes as long as a call.


@dataclass(slots=True, eq=False)
class QueuedFrame:
    """Holds `frame` until it is sent or cancelled, also if it expires from the replay buffer meanwhile."""

    priority: Purpose  # Lower than `purpose` for a stale or excess frame.
    frame: Buffer | None
    purpose: Purpose
    deadline_s: float
    sent_size: int  # Of the payload.
    is_sent: bool = False


class ReplayQueue:
    def __init__(self) -> None:
        self._heap: list[tuple[Purpose, float, int, int, QueuedFrame]] = []  # By priority, due time and sequence.
        self._entry_numbers = itertools.count()
        # The keyframes among the frames of `Purpose.LIVE`, since the queue last had none of those.
        self.missed_keyframe_bytes = 0

    def add_frame(
        self, frame: Buffer, frame_range: FrameRange, fps: float, sent_size: int = 0, is_stale: bool = False
    ) -> QueuedFrame:
        """Running streams advance together, oldest frame first. Viewers' replays complete one after the other."""
        _, _, watermark, flags, _, sequence = FRAME_ROUTING_HEADER.unpack_from(frame)
        priority, due_time_s = frame_range.purpose, frame_range.deadline_s
        if priority is _LIVE and (is_stale or watermark == EXCESS_WATERMARK):
            priority = Purpose.RESUME
        elif priority is _LIVE:
            due_time_s += (sequence - frame_range.first_sequence) / fps
            self.missed_keyframe_bytes += len(frame) if flags & KEYFRAME_FLAG else 0
        entry = QueuedFrame(priority, frame, frame_range.purpose, frame_range.deadline_s, sent_size)
        heapq.heappush(self._heap, (priority, due_time_s, sequence, next(self._entry_numbers), entry))
        return entry

    def get_next_frame(self, now_s: float) -> QueuedFrame | None:
        heap = self._heap
        while heap:
            entry = heap[0][-1]
            if entry.frame is not None and entry.deadline_s > now_s:
                if entry.priority is not _LIVE:
                    self.missed_keyframe_bytes = 0
                return entry
            heapq.heappop(heap)
            entry.frame = None
        self.missed_keyframe_bytes = 0
        return None

    def count_bytes(self, now_s: float) -> list[float]:
        """Return the unsent bytes by `Purpose`, and release the frames whose deadline has passed."""
        sizes = [0.0] * len(Purpose)
        for _, _, _, _, entry in self._heap:
            if entry.deadline_s <= now_s:
                entry.frame = None
            elif entry.frame is not None:
                sizes[entry.purpose] += len(entry.frame) - entry.sent_size
        return sizes
