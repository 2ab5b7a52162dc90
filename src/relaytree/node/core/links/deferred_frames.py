"""The live frames that wait for the missed frames of their subscription. See journal/repair-order.md.

A viewer needs frames in order, so a live frame is of no use before the missed ones. The other channels of the link do
not wait. The permitted wait falls to 0 at the repair's deadline, so a stream is live then even if frames are lost.
"""

import heapq
import itertools
import math
from dataclasses import dataclass, field

from relaytree.model.rate_requests import Purpose
from relaytree.node.core.links.shaper import MAX_TOKEN_WAIT_S, Shaper
from relaytree.node.interface import Buffer

# The wait falls at the link's spare rate, up to this share of its rate. The rest is left to the channels' bursts.
_MAX_SPARE_SHARE = 0.25


@dataclass(slots=True, eq=False)
class Deferral:
    """Of one subscription."""

    deadline_s: float
    queue: list[Buffer] = field(default_factory=list)  # Replaces `Shaper.queue`.
    release_time_s: float = 0.0  # Of its latest message.
    is_cancelled: bool = False


class DeferredFrames:
    def __init__(self) -> None:
        self.deferrals: dict[int, Deferral] = {}  # By channel.
        self.size_bytes = 0
        self._heap: list[tuple[float, int, Deferral, Buffer]] = []
        self._message_numbers = itertools.count()

    def release_frames(self, shaper: Shaper, now_s: float) -> float:
        """Queue what is due, and what no missed frame precedes. Return the delay until the next call."""
        heap, share = self._heap, min(shaper.compute_spare_share(), _MAX_SPARE_SHARE)
        for deferral in self.deferrals.values():
            if deferral.queue:
                wait_s = share * (deferral.deadline_s - now_s)
                time_s = min(now_s + wait_s, deferral.deadline_s)
                deferral.release_time_s = max(deferral.release_time_s, time_s)
                for message in deferral.queue:
                    heapq.heappush(heap, (deferral.release_time_s, next(self._message_numbers), deferral, message))
                    self.size_bytes += len(message)
                deferral.queue.clear()
        if not heap:
            return math.inf
        entry, tokens = shaper.replay_queue.get_next_frame(now_s), 0.0
        if entry is None or entry.priority is not Purpose.LIVE:
            tokens = shaper.bucket.refill_tokens(now_s) - shaper.backlog_bytes - shaper.queue.size_bytes
        while heap and (tokens > 0 or heap[0][0] <= now_s):
            _, _, deferral, message = heapq.heappop(heap)
            self.size_bytes -= len(message)
            if not deferral.is_cancelled:
                shaper.queue.append(message)
                tokens -= len(message)
        return min(shaper.bucket.compute_wait_s(len(heap[0][3])), MAX_TOKEN_WAIT_S) if heap else math.inf

    def is_empty(self, deferral: Deferral, now_s: float) -> bool:
        """Return whether `release_frames` at `now_s` has queued every message of `deferral`."""
        return not self._heap or deferral.release_time_s <= now_s
