"""Reads all sockets that have input, decrypts it and routes its steady frames, in one compiled call."""

import errno
import select
from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import WORDS, SharedRecord, define_fields, view_buffer, view_memory
from relaytree.node.core.buffers.send_queue import has_queued_bytes
from relaytree.node.core.buffers.steady_kernel import (
    END,
    LINK_ADDRESS,
    OFFSET,
    QUEUES_INDEX,
    READ_FIELD_COUNT,
    TABLE_ARRAYS,
    route_reads,
)
from relaytree.node.io import native
from relaytree.node.io.receive_arena import MIN_READ_SIZE
from relaytree.node.io.record_kernels import get_traffic_key, open_records
from relaytree.node.io.socket_state import get_socket_state

CIPHERTEXT_BUFFER_SIZE = 256 << 10  # It stays in the CPU's cache.
# The result of reading one socket.
EMPTY, HAS_MORE, CLOSED = 0, 1, 2
# An event for the interpreter has a descriptor, its epoll events, the offset and the end of its bytes, and a result.
EVENT_FIELD_COUNT = 5
NEW_POLL = -1  # Instead of the index of the first request.


@define_fields
class ReaderState(SharedRecord):
    """The arguments and results of `read_sockets` that most polls neither change nor read."""

    epoll_descriptor: int
    ciphertext_address: int
    max_silence_s: float  # A link that has been silent for longer is left to the interpreter.
    poll_size: int  # Each request of a new poll may read an equal share of it.
    max_size: int  # That share.
    next_request: int  # `NEW_POLL`, or the index of the first one that is not finished.
    request_count: int
    # The rows that are left to the interpreter.
    reads_start: int
    reads_end: int
    events_end: int


_READER_STATE = np.dtype(ReaderState)
# The flags of the result of `read_sockets`.
HAS_EVENTS, HAS_OUTPUT, HAS_REST = 1, 2, 4


@compile_function
def _receive_bytes(descriptor: int, buffer: Any) -> tuple[int, int]:
    """Return the size and the result."""
    size = native.recv(descriptor, buffer.ctypes.data, len(buffer), 0)
    if size > 0:
        return size, HAS_MORE if size == len(buffer) else EMPTY
    return 0, EMPTY if size < 0 and native.errno_location()[0] in (errno.EAGAIN, errno.EINTR) else CLOSED


@compile_function
def _read_socket(state: Any, is_closing: bool, output: Any, ciphertext: Any) -> tuple[int, int]:
    """Return the size of the plaintext in `output`, and the result."""
    offset, result = 0, HAS_MORE
    while result == HAS_MORE and len(output) - offset >= MIN_READ_SIZE:
        if not state.receiving_key_address:
            size, result = _receive_bytes(state.descriptor, output[offset:])
            offset += size
        else:
            start = state.incomplete_size
            size, result = _receive_bytes(state.descriptor, ciphertext[start : len(output) - offset])
            native.memmove(ciphertext.ctypes.data, state.incomplete_address, start)
            key = get_traffic_key(state.receiving_key_address)
            opened_size, plaintext_size = open_records(key, ciphertext[: start + size], output[offset:])
            offset += plaintext_size
            if opened_size < 0:
                return offset, CLOSED
            state.incomplete_size = start + size - opened_size  # Less than `MAX_RECORD_BYTES`.
            native.memmove(state.incomplete_address, ciphertext[opened_size:].ctypes.data, state.incomplete_size)
        # A short read leaves the end of the stream unread. That must be seen at once, because a closed link's
        # reservation may be released.
        if size and is_closing:
            result = HAS_MORE
    return offset, result


@compile_function
def _find_index(values: Any, value: int) -> int:
    """Return the index of `value` in the ascending `values`, or -1."""
    start, end = 0, len(values)
    while start < end:
        middle = (start + end) // 2
        if values[middle] < value:
            start = middle + 1
        else:
            end = middle
    return start if start < len(values) and values[start] == value else -1


@compile_function
def _start_poll(reader: Any, requests: Any) -> None:
    events = view_memory(reader.ciphertext_address, CIPHERTEXT_BUFFER_SIZE // 4, np.int32)
    max_count = min(len(requests) // 2, len(events) // native.EPOLL_EVENT_LENGTH)
    count = max(0, native.epoll_wait(reader.epoll_descriptor, reader.ciphertext_address, max_count, 0))
    for index in range(count):
        start = index * native.EPOLL_EVENT_LENGTH
        requests[2 * index], requests[2 * index + 1] = events[start + native.EPOLL_DESCRIPTOR_INDEX], events[start]
    reader.next_request, reader.request_count = 0, count
    reader.max_size = max(reader.poll_size // max(count, 1), MIN_READ_SIZE)


@compile_function
def _read_requests(reader: Any, reader_arrays: Any, block: Any, end: int, max_offset: int) -> int:
    """Return the end of the bytes."""
    requests, descriptors, state_addresses, reads, events = reader_arrays
    ciphertext = view_memory(reader.ciphertext_address, CIPHERTEXT_BUFFER_SIZE, np.uint8)
    read_row = event_row = 0
    while reader.next_request < reader.request_count and end <= max_offset:
        descriptor, event_mask = requests[2 * reader.next_request], requests[2 * reader.next_request + 1]
        reader.next_request += 1
        index = _find_index(descriptors, descriptor)
        if index < 0:
            continue
        state, is_closing = get_socket_state(state_addresses[index]), event_mask & select.EPOLLRDHUP != 0
        size, result = _read_socket(state, is_closing, block[end : end + reader.max_size], ciphertext)
        start = end
        end += size
        if state.link_address and size:
            reads[read_row + LINK_ADDRESS], reads[read_row + OFFSET] = state.link_address, start
            reads[read_row + END] = start = end
            read_row += READ_FIELD_COUNT
        if start < end or result != EMPTY or event_mask & select.EPOLLOUT:
            events[event_row], events[event_row + 1], events[event_row + 2] = descriptor, event_mask, start
            events[event_row + 3], events[event_row + 4] = end, result
            event_row += EVENT_FIELD_COUNT
    reader.reads_end, reader.events_end = read_row, event_row
    return end


@compile_kernel(
    f"UniTuple(int64, 4)(int64, UniTuple({WORDS}, 5), {TABLE_ARRAYS}, Buffer(uint8, 1, 'C'), {'int64, ' * 4}float64)",
    uses_heap=False,
)
def read_sockets(
    state_address: int,
    reader_arrays: Any,
    table_arrays: Any,
    block: Any,
    offset: int,
    max_offset: int,
    position: int,
    buffer_index: int,
    now_s: float,
) -> tuple[int, int, int, int]:
    """Read sockets into `block` from `offset` on, and start none after `max_offset`. Then call `route_reads`.

    `reader_arrays` has the requests, which are pairs of a descriptor and its epoll events; the ascending descriptors of
    the open connections; the addresses of their states; the rows of reads, for bytes from parents; and the rows of
    events, for all else. Return the flags, the end of the bytes, the size of the routed frames, and how many of them
    are watched. With `HAS_REST`, the `ReaderState` names rows or requests that are left.
    """
    reader, data = view_memory(state_address, 1, _READER_STATE)[0], view_buffer(block, np.uint8)
    if reader.next_request == NEW_POLL:
        _start_poll(reader, reader_arrays[0])
    end = _read_requests(reader, reader_arrays, data, offset, max_offset)
    reads = view_buffer(reader_arrays[3], np.int64)[: reader.reads_end]
    first_read, size, watched_count = route_reads(
        data, position, buffer_index, reads, table_arrays, now_s - reader.max_silence_s, now_s
    )
    reader.reads_start = first_read * READ_FIELD_COUNT
    flags = HAS_EVENTS * (reader.request_count > 0) | HAS_OUTPUT * has_queued_bytes(table_arrays[QUEUES_INDEX])
    if reader.reads_start < reader.reads_end or reader.events_end or reader.next_request < reader.request_count:
        return flags | HAS_REST, end, size, watched_count
    reader.next_request = NEW_POLL
    return flags, end, size, watched_count
