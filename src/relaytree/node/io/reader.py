"""Reads the connections that have input into the receive arena."""

from array import array
from collections.abc import Iterator
from typing import Generic, Protocol, TypeVar

import numpy as np

from relaytree.node.core.buffers.send_queue import get_address
from relaytree.node.io.read_kernel import CIPHERTEXT_BUFFER_SIZE, CLOSED, HAS_MORE, read_sockets
from relaytree.node.io.receive_arena import MIN_READ_SIZE, ReceiveArena

# A node that cannot keep up reads less in each poll, so that it still answers its peers between two polls.
_MAX_POLL_DURATION_S = 0.01
_MIN_POLL_SIZE, _MAX_POLL_SIZE = 512 << 10, 16 << 20
_MIN_SIZE_FACTOR, _MAX_SIZE_FACTOR = 0.5, 1.25  # One long poll, as for an epoch, then delays no frame.


class Readable(Protocol):
    @property
    def state_address(self) -> int: ...


Item = TypeVar("Item", bound=Readable)


class BatchReader(Generic[Item]):
    def __init__(self, arena: ReceiveArena) -> None:
        self._arena, self._ciphertext = arena, np.empty(CIPHERTEXT_BUFFER_SIZE, np.uint8)
        self._poll_size = _MAX_POLL_SIZE
        self.has_unread_input = False  # The latest poll has reached its size.
        self.closed_items: list[Item] = []  # They have reached their end, or have an error. The caller clears it.

    def adjust_poll_size(self, duration_s: float) -> None:
        """`duration_s` is the work of the latest poll, with its writes."""
        if duration_s > _MAX_POLL_DURATION_S or self._poll_size < _MAX_POLL_SIZE:
            factor = _MAX_POLL_DURATION_S / max(duration_s, _MAX_POLL_DURATION_S / _MAX_SIZE_FACTOR)
            size = int(self._poll_size * max(factor, _MIN_SIZE_FACTOR))
            self._poll_size = min(max(size, _MIN_POLL_SIZE), _MAX_POLL_SIZE)

    def read_connections(
        self, events: list[tuple[Item, int]], now_s: float
    ) -> Iterator[tuple[memoryview, list[tuple[Item, int, int]]]]:
        """Yield a block, and the offset and the end of what each connection has put there.

        `events` has the epoll events of each connection. All get an equal share of the poll's size, and then of the
        rest. The caller may close connections between two results.
        """
        arena, remaining_size = self._arena, self._poll_size
        max_size, unfinished_events = max(remaining_size // len(events), MIN_READ_SIZE), []
        while events:
            requests, block, offset, reads = array("q"), arena.view, arena.offset, []
            for item, event_mask in events:
                requests.extend((item.state_address, event_mask))
            count = read_sockets(requests, get_address(block), len(block), offset, max_size, self._ciphertext)
            for event, end, result in zip(events[:count], requests[::2], requests[1::2], strict=False):
                if end > offset:
                    reads.append((event[0], offset, end))
                    offset = end
                if result == HAS_MORE:
                    unfinished_events.append(event)
                elif result == CLOSED:
                    self.closed_items.append(event[0])
            remaining_size -= offset - arena.offset
            arena.take_data(offset - arena.offset, now_s)
            yield block, reads
            events = events[count:]
            if not events and unfinished_events and remaining_size > 0:
                events, unfinished_events = unfinished_events, []
                max_size = max(remaining_size // len(events), MIN_READ_SIZE)
        self.has_unread_input = bool(unfinished_events)
