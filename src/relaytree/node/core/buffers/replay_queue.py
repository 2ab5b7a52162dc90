"""The requested frames of one link, in the order in which they are sent."""

import heapq
from dataclasses import dataclass, field

from relaytree.model.rate_requests import Purpose
from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.core.buffers.ranges import FrameRange
from relaytree.node.core.wire import EXCESS_WATERMARK, FRAME_ROUTING_HEADER
from relaytree.node.interface import Buffer


@dataclass(slots=True, order=True)
class QueuedFrame:
    """Holds `frame` until it is sent or cancelled, also if it expires from the replay buffer meanwhile."""

    priority: Purpose  # Lower than `purpose` for a stale or excess frame.
    due_time_s: float
    sequence: int
    frame: Buffer | None = field(compare=False)
    purpose: Purpose = field(compare=False)
    deadline_s: float = field(compare=False)
    sent_size: int = field(compare=False)  # Of the payload.
    is_sent: bool = field(default=False, compare=False)


class ReplayQueue:
    def __init__(self) -> None:
        self._heap: list[QueuedFrame] = []
        # The keyframes among the frames of `Purpose.LIVE`, since the queue last had none of those.
        self.missed_keyframe_bytes = 0

    def add_frame(
        self, frame: Buffer, frame_range: FrameRange, fps: float, sent_size: int = 0, is_stale: bool = False
    ) -> QueuedFrame:
        """Running streams advance together, oldest frame first. Viewers' replays complete one after the other."""
        _, _, watermark, flags, _, sequence = FRAME_ROUTING_HEADER.unpack_from(frame)
        priority, due_time_s = frame_range.purpose, frame_range.deadline_s
        if priority is Purpose.LIVE and (is_stale or watermark == EXCESS_WATERMARK):
            priority = Purpose.RESUME
        elif priority is Purpose.LIVE:
            due_time_s += (sequence - frame_range.first_sequence) / fps
            self.missed_keyframe_bytes += len(frame) if flags & KEYFRAME_FLAG else 0
        entry = QueuedFrame(
            priority, due_time_s, sequence, frame, frame_range.purpose, frame_range.deadline_s, sent_size
        )
        heapq.heappush(self._heap, entry)
        return entry

    def get_next_frame(self, now_s: float) -> QueuedFrame | None:
        heap = self._heap
        while heap and (heap[0].frame is None or heap[0].deadline_s <= now_s):
            heapq.heappop(heap).frame = None
        if not heap or heap[0].priority is not Purpose.LIVE:
            self.missed_keyframe_bytes = 0
        return heap[0] if heap else None

    def count_bytes(self, now_s: float) -> list[float]:
        """Return the unsent bytes by `Purpose`, and release the frames whose deadline has passed."""
        sizes = [0.0] * len(Purpose)
        for entry in self._heap:
            if entry.deadline_s <= now_s:
                entry.frame = None
            elif entry.frame is not None:
                sizes[entry.purpose] += len(entry.frame) - entry.sent_size
        return sizes
