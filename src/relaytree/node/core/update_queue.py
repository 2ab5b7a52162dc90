"""The channels that wait for an update, in the order in which they get the CPU time that forwarding leaves.

A fault changes hundreds of channels at once. Their updates take several polls, so the node keeps forwarding frames and
heartbeats meanwhile, and no child takes it for failed. All events of a waiting channel share its one update.
See journal/update-queue.md.
"""

import heapq
import itertools
import math
from collections.abc import Callable, Hashable, Iterator
from enum import IntEnum
from typing import Generic, TypeVar

_Channel = TypeVar("_Channel", bound=Hashable)
# This many updates fit one slice. Only the rank orders them, because the first to ask gets a link's last capacity.
_MAX_UNCLASSIFIED_COUNT = 32


class Urgency(IntEnum):
    """Who waits for an update. Lower values go first."""

    COMPLETION = 0  # Running streams, here or below, whose channel the node receives. The update ends work.
    REPAIR = 1  # Running streams that lack a path. The update starts work.
    JOIN = 2
    MOVE = 3  # Nobody: the channel has a working path.


class UpdateQueue(Generic[_Channel]):
    """Within an urgency, changes precede polls, and then the highest rank goes first."""

    def __init__(
        self, classify: Callable[[_Channel], Urgency], get_rank: Callable[[_Channel], tuple[int, int]]
    ) -> None:
        self._classify, self._get_rank = classify, get_rank
        # Since the last `sort_requests`. True for a *poll*: a timer or an epoch, which mostly finds nothing to do.
        self.requests: dict[_Channel, bool] = {}
        self._levels: dict[_Channel, int] = {}  # Of each channel's valid entry in `_heap`.
        self._heap: list[tuple[int, int, int, int, _Channel]] = []
        self._entry_numbers = itertools.count()
        self.backlog_start_s = math.inf  # Since then, every slice has ended before it had served all joins.

    def __bool__(self) -> bool:
        return bool(self.requests or self._levels)

    def __contains__(self, channel: _Channel) -> bool:
        return channel in self.requests or channel in self._levels

    def __iter__(self) -> Iterator[_Channel]:
        return iter(self._levels | self.requests)

    def discard(self, channel: _Channel) -> None:
        self.requests.pop(channel, None)
        self._levels.pop(channel, None)
        if not (self._levels or self.requests):  # No slice follows, which would remove the superseded entries.
            self._heap.clear()
            self.backlog_start_s = math.inf

    def sort_requests(self) -> None:
        if not self.requests:
            return
        requests, self.requests = self.requests, {}
        is_short = len(requests) <= _MAX_UNCLASSIFIED_COUNT and not self._levels
        for channel, is_poll in requests.items():
            old_level = self._levels.get(channel)
            if old_level is None or old_level > is_poll:
                level = 0 if is_short else 2 * self._classify(channel) + is_poll
                if old_level is None or level < old_level:
                    self._levels[channel], (priority, viewer_count) = level, self._get_rank(channel)
                    heapq.heappush(self._heap, (level, -priority, -viewer_count, next(self._entry_numbers), channel))

    def pop_channel(self, is_completion_required: bool) -> _Channel | None:
        """Return the first of the sorted channels, whose update also serves its later requests."""
        while self._heap and not (is_completion_required and self._heap[0][0] > 2 * Urgency.COMPLETION):
            level, _, _, _, channel = heapq.heappop(self._heap)
            if self._levels.get(channel) == level:
                self.discard(channel)
                return channel
        return None

    def record_slice_end(self, now_s: float) -> None:
        has_backlog = bool(self._heap) and self._heap[0][0] <= 2 * Urgency.JOIN
        self.backlog_start_s = min(self.backlog_start_s, now_s) if has_backlog else math.inf
