"""Reads the connections that have input into the receive arena."""

import time
from array import array
from bisect import bisect_left
from collections.abc import Sequence
from itertools import chain
from select import EPOLLOUT
from typing import Protocol

import numpy as np

from relaytree.node.core.buffers.steady_kernel import READ_FIELD_COUNT
from relaytree.node.io.read_kernel import CIPHERTEXT_BUFFER_SIZE, CLOSED, EVENT_FIELD_COUNT, HAS_MORE, read_sockets
from relaytree.node.io.receive_arena import MIN_READ_SIZE, ReceiveArena
from relaytree.node.io.socket_state import SocketState

# A node that cannot keep up reads less in each poll, so that it still answers its peers between two polls.
_POLL_DURATION_S = 0.01
# After other work, a poll may forward for this multiple of that work's duration, up to the second value. Otherwise
# that work would limit the node's throughput. See journal/full-edge-bursts.md.
_FORWARDING_TIME_RATIO, _MAX_POLL_DURATION_S = 4, 0.05
_MIN_POLL_SIZE, _MAX_POLL_SIZE = 512 << 10, 16 << 20
_MIN_SIZE_FACTOR, _MAX_SIZE_FACTOR = 0.5, 1.25  # One long poll, as for an epoch, then delays no frame.


class ReadHandler(Protocol):
    """Its methods may remove connections. Those with a descriptor may then get one that was just removed."""

    def handle_source_reads(self, block: memoryview, reads: "array[int]", now_s: float) -> None:
        """`reads` has a row of `steady_kernel` for each connection with a `link_address`."""

    def handle_read(self, descriptor: int, block: memoryview, offset: int, end: int, now_s: float) -> None:
        """For each other connection."""

    def handle_writable(self, descriptor: int) -> None: ...

    def handle_end(self, descriptor: int) -> None:
        """The connection has reached its end, or has an error. This follows all reads of the poll."""


class BatchReader:
    def __init__(self, arena: ReceiveArena, handler: ReadHandler) -> None:
        self._arena, self._handler = arena, handler
        self._ciphertext = np.empty(CIPHERTEXT_BUFFER_SIZE, np.uint8)
        self._ciphertext_address = self._ciphertext.ctypes.data
        self._descriptors, self._state_addresses = array("q"), array("q")  # In the order of the descriptors.
        self._reads, self._events = array("q"), array("q")  # With a row for each connection.
        self._poll_size = _MAX_POLL_SIZE  # What the node forwards in `_POLL_DURATION_S`.
        self._max_duration_s = _POLL_DURATION_S  # Of the present poll.
        self.has_unread_input = False  # The latest poll has reached its size.

    def add_connection(self, state: SocketState) -> None:
        """The caller keeps `state` until it calls `remove_connection`."""
        index = bisect_left(self._descriptors, state.descriptor)
        self._descriptors.insert(index, state.descriptor)
        self._state_addresses.insert(index, state.address)
        if len(self._reads) < READ_FIELD_COUNT * len(self._descriptors):
            self._reads.extend([0] * READ_FIELD_COUNT)
            self._events.extend([0] * EVENT_FIELD_COUNT)

    def remove_connection(self, state: SocketState) -> None:
        index = self._descriptors.index(state.descriptor)
        del self._descriptors[index], self._state_addresses[index]

    def start_poll(self, other_duration_s: float) -> None:
        """`other_duration_s` is the time since the previous poll's start that was not spent on its reads and writes."""
        duration_s = _FORWARDING_TIME_RATIO * other_duration_s
        self._max_duration_s = min(max(duration_s, _POLL_DURATION_S), _MAX_POLL_DURATION_S)

    def compute_max_size(self) -> int:
        """Return how many bytes the present poll may read."""
        return int(self._poll_size * self._max_duration_s / _POLL_DURATION_S)

    def adjust_poll_size(self, duration_s: float) -> None:
        """`duration_s` is that of the latest poll's reads and writes. A smaller poll would shorten no other work."""
        if duration_s > self._max_duration_s or self._poll_size < _MAX_POLL_SIZE:
            factor = self._max_duration_s / max(duration_s, self._max_duration_s / _MAX_SIZE_FACTOR)
            size = int(self._poll_size * max(factor, _MIN_SIZE_FACTOR))
            self._poll_size = min(max(size, _MIN_POLL_SIZE), _MAX_POLL_SIZE)

    def read_connections(self, events: Sequence[tuple[int, int]], now_s: float) -> None:
        """`events` is from epoll. All connections get an equal share of `_poll_size`, and then of the rest.

        A longer poll ends after its duration too, because a burst of replays costs far more than `_poll_size` implies.
        """
        arena, handler, remaining_size = self._arena, self._handler, self.compute_max_size()
        extra_size, end_time_s = remaining_size - self._poll_size, time.monotonic() + self._max_duration_s
        requests, max_size = array("q", chain.from_iterable(events)), max(self._poll_size // len(events), MIN_READ_SIZE)
        unfinished_requests: list[int] = []
        ended_descriptors = []
        while requests:
            block, offset = arena.view, arena.offset
            count, end, reads_end, events_end = read_sockets(
                requests,
                self._descriptors,
                self._state_addresses,
                arena.address,
                len(block),
                offset,
                arena.max_offset,
                max_size,
                self._ciphertext_address,
                self._reads,
                self._events,
            )
            remaining_size -= end - offset
            arena.take_data(end - offset, now_s)
            if reads_end:
                handler.handle_source_reads(block, self._reads[:reads_end], now_s)
            for row in range(0, events_end, EVENT_FIELD_COUNT):
                descriptor, event_mask, offset, end, result = self._events[row : row + EVENT_FIELD_COUNT]
                if event_mask & EPOLLOUT:
                    handler.handle_writable(descriptor)
                if offset < end:
                    handler.handle_read(descriptor, block, offset, end, now_s)
                if result == HAS_MORE:
                    unfinished_requests += descriptor, event_mask
                elif result == CLOSED:
                    ended_descriptors.append(descriptor)
            del requests[: 2 * count]
            if not requests and unfinished_requests:
                size = min(remaining_size - extra_size * (time.monotonic() > end_time_s), self._poll_size)
                if size > 0:
                    requests, unfinished_requests = array("q", unfinished_requests), []
                    max_size = max(2 * size // len(requests), MIN_READ_SIZE)
        self.has_unread_input = bool(unfinished_requests)
        for descriptor in ended_descriptors:
            handler.handle_end(descriptor)
