"""Reads all sockets that have input, and decrypts it, in one compiled call."""

import errno
import select
from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import WORDS, view_memory
from relaytree.node.core.buffers.steady_kernel import END, LINK_ADDRESS, OFFSET, READ_FIELD_COUNT
from relaytree.node.io import native
from relaytree.node.io.receive_arena import MIN_READ_SIZE
from relaytree.node.io.record_kernels import get_traffic_key, open_records
from relaytree.node.io.socket_state import get_socket_state

CIPHERTEXT_BUFFER_SIZE = 256 << 10  # It stays in the CPU's cache.
# The result of reading one socket.
EMPTY, HAS_MORE, CLOSED = 0, 1, 2
# An event for the interpreter has a descriptor, its epoll events, the offset and the end of its bytes, and a result.
EVENT_FIELD_COUNT = 5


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


@compile_kernel(f"UniTuple(int64, 4)({WORDS}, {WORDS}, {WORDS}, {'int64, ' * 6}{WORDS}, {WORDS})")
def read_sockets(
    requests: Any,
    descriptors: Any,
    state_addresses: Any,
    block_address: int,
    block_size: int,
    offset: int,
    max_offset: int,
    max_size: int,
    ciphertext_address: int,
    reads: Any,
    events: Any,
) -> tuple[int, int, int, int]:
    """Read at most `max_size` bytes of each socket into the block from `offset` on. Start none after `max_offset`.

    `requests` has pairs of a descriptor and its epoll events. One that the ascending `descriptors` lack was closed.
    Bytes from parents fill rows of `reads`, and all else rows of `events`. Return the number of finished requests,
    the end of their bytes, and how many values of `reads` and of `events` are set.
    """
    block = view_memory(block_address, block_size, np.uint8)
    ciphertext = view_memory(ciphertext_address, CIPHERTEXT_BUFFER_SIZE, np.uint8)
    read_row = event_row = 0
    end = offset
    for count in range(len(requests) // 2):
        if end > max_offset:
            return count, end, read_row, event_row
        descriptor, event_mask = requests[2 * count], requests[2 * count + 1]
        index = _find_index(descriptors, descriptor)
        if index < 0:
            continue
        state, is_closing = get_socket_state(state_addresses[index]), event_mask & select.EPOLLRDHUP != 0
        size, result = _read_socket(state, is_closing, block[end : end + max_size], ciphertext)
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
    return len(requests) // 2, end, read_row, event_row
