"""Reads the connections that have input into the receive arena."""

import time
from array import array
from bisect import bisect_left
from select import EPOLLOUT
from typing import Protocol

import numpy as np

from relaytree.node.core.buffers.channel_table import ChannelTable
from relaytree.node.core.buffers.steady_kernel import READ_FIELD_COUNT
from relaytree.node.core.forwarding.stale_frames import MIN_SILENCE_S
from relaytree.node.io.read_kernel import (
    CIPHERTEXT_BUFFER_SIZE,
    CLOSED,
    EVENT_FIELD_COUNT,
    HAS_EVENTS,
    HAS_MORE,
    HAS_OUTPUT,
    HAS_REST,
    NEW_POLL,
    ReaderState,
    read_sockets,
)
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

    def handle_routed_frames(self, block: memoryview, size: int, watched_count: int, flags: int) -> None:
        """Take the result of `read_sockets`. This precedes the other calls for the same bytes."""

    def handle_source_reads(self, block: memoryview, reads: "array[int]", now_s: float) -> None:
        """`reads` has a row of `steady_kernel` for each connection with a `link_address` that has other bytes."""

    def handle_read(self, descriptor: int, block: memoryview, offset: int, end: int, now_s: float) -> None:
        """For each other connection."""

    def handle_writable(self, descriptor: int) -> None: ...

    def handle_end(self, descriptor: int) -> None:
        """The connection has reached its end, or has an error. This follows all reads of the poll."""


class BatchReader:
    def __init__(self, epoll_descriptor: int, arena: ReceiveArena, table: ChannelTable, handler: ReadHandler) -> None:
        """The connections are registered at `epoll_descriptor`. The events of one more descriptor are skipped."""
        self._arena, self._table, self._handler = arena, table, handler
        self._ciphertext = np.empty(CIPHERTEXT_BUFFER_SIZE, np.uint8)
        self._state = state = ReaderState()
        state.epoll_descriptor, state.ciphertext_address = epoll_descriptor, self._ciphertext.ctypes.data
        state.max_silence_s, state.next_request, self._state_address = MIN_SILENCE_S, NEW_POLL, state.address
        state.poll_size = self._poll_size = _MAX_POLL_SIZE  # What the node forwards in `_POLL_DURATION_S`.
        self._descriptors, self._state_addresses = array("q"), array("q")  # In the order of the descriptors.
        # With a row for each connection, and one more.
        self._requests, self._reads = array("q", [0, 0]), array("q", [0] * READ_FIELD_COUNT)
        self._events = array("q", [0] * EVENT_FIELD_COUNT)
        self._arrays = self._requests, self._descriptors, self._state_addresses, self._reads, self._events
        # The time between the previous poll's start and the present one's that was not spent on reads and writes.
        self.other_duration_s = 0.0
        self.has_unread_input = False  # The latest poll has reached its size.

    def add_connection(self, state: SocketState) -> None:
        """The caller keeps `state` until it calls `remove_connection`."""
        index = bisect_left(self._descriptors, state.descriptor)
        self._descriptors.insert(index, state.descriptor)
        self._state_addresses.insert(index, state.address)
        if len(self._requests) <= 2 * len(self._descriptors):
            self._requests.extend((0, 0))
            self._reads.extend([0] * READ_FIELD_COUNT)
            self._events.extend([0] * EVENT_FIELD_COUNT)

    def remove_connection(self, state: SocketState) -> None:
        index = self._descriptors.index(state.descriptor)
        del self._descriptors[index], self._state_addresses[index]

    def compute_max_size(self) -> int:
        """Return how many bytes the present poll may read."""
        return int(self._poll_size * self._compute_max_duration_s() / _POLL_DURATION_S)

    def adjust_poll_size(self, duration_s: float) -> None:
        """`duration_s` is that of the latest poll's reads and writes. A smaller poll would shorten no other work."""
        if duration_s > _POLL_DURATION_S or self._poll_size < _MAX_POLL_SIZE:
            max_duration_s = self._compute_max_duration_s()
            factor = max_duration_s / max(duration_s, max_duration_s / _MAX_SIZE_FACTOR)
            size = int(self._poll_size * max(factor, _MIN_SIZE_FACTOR))
            self._state.poll_size = self._poll_size = min(max(size, _MIN_POLL_SIZE), _MAX_POLL_SIZE)

    def read_connections(self, now_s: float) -> bool:
        """Return whether any descriptor had an event. All get an equal share of `_poll_size`, and then of the rest.

        A longer poll ends after its duration too, because a burst of replays costs far more than `_poll_size` implies.
        """
        arena, table, handler, start_time_s = self._arena, self._table, self._handler, time.monotonic()
        staged_buffers, read_size = table.ranges.buffers, 0
        unfinished_requests: list[int] = []
        ended_descriptors: list[int] = []
        while True:
            block, offset = arena.view, arena.offset
            flags, end, routed_size, watched_count = read_sockets(
                self._state_address,
                self._arrays,
                table.kernel_arrays,
                block,
                offset,
                arena.max_offset,
                table.store_buffer(block),
                len(staged_buffers),
                now_s,
            )
            if flags & HAS_OUTPUT:
                staged_buffers.append(block)
            read_size += end - offset
            arena.take_data(end - offset, now_s)
            handler.handle_routed_frames(block, routed_size, watched_count, flags)
            if flags & HAS_REST and self._handle_rest(block, unfinished_requests, ended_descriptors, now_s):
                continue
            if not (unfinished_requests and self._repeat_requests(unfinished_requests, read_size, start_time_s)):
                break
        self.has_unread_input = bool(unfinished_requests)
        for descriptor in ended_descriptors:
            handler.handle_end(descriptor)
        return flags & HAS_EVENTS > 0

    def _compute_max_duration_s(self) -> float:
        return min(max(_FORWARDING_TIME_RATIO * self.other_duration_s, _POLL_DURATION_S), _MAX_POLL_DURATION_S)

    def _handle_rest(
        self, block: memoryview, unfinished_requests: list[int], ended_descriptors: list[int], now_s: float
    ) -> bool:
        """Pass on the rows that `read_sockets` has left, and extend both lists. Return whether it has left requests."""
        state, handler = self._state, self._handler
        if state.reads_start < state.reads_end:
            handler.handle_source_reads(block, self._reads[state.reads_start : state.reads_end], now_s)
        for row in range(0, state.events_end, EVENT_FIELD_COUNT):
            descriptor, event_mask, offset, end, result = self._events[row : row + EVENT_FIELD_COUNT]
            if event_mask & EPOLLOUT:
                handler.handle_writable(descriptor)
            if offset < end:
                handler.handle_read(descriptor, block, offset, end, now_s)
            if result == HAS_MORE:
                unfinished_requests += descriptor, event_mask
            elif result == CLOSED:
                ended_descriptors.append(descriptor)
        if state.next_request < state.request_count:
            return True
        state.next_request = NEW_POLL
        return False

    def _repeat_requests(self, requests: list[int], read_size: int, start_time_s: float) -> bool:
        """If the poll may read more than `read_size`, move `requests` to the next `read_sockets`, and return True."""
        is_overdue = time.monotonic() > start_time_s + self._compute_max_duration_s()
        size = min((self._poll_size if is_overdue else self.compute_max_size()) - read_size, self._poll_size)
        if size > 0:
            state, self._requests[: len(requests)] = self._state, array("q", requests)
            state.next_request, state.request_count = 0, len(requests) // 2
            state.max_size = max(size // state.request_count, MIN_READ_SIZE)
            requests.clear()
        return size > 0
