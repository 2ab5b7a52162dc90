"""Reads all sockets that have input, and decrypts it, in one compiled call."""

import errno
import select
from typing import Any

import numpy as np

from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.node.io import native
from relaytree.node.io.receive_arena import MIN_READ_SIZE
from relaytree.node.io.record_kernels import get_traffic_key, open_records
from relaytree.node.io.socket_state import get_socket_state

CIPHERTEXT_BUFFER_SIZE = 256 << 10  # It stays in the CPU's cache.
# The result of reading one socket.
EMPTY, HAS_MORE, CLOSED = 0, 1, 2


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
    offset, result = 0, HAS_MORE if state.descriptor >= 0 else CLOSED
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


@compile_kernel("int64(Buffer(int64, 1, 'C'), int64, int64, int64, int64, uint8[::1])")
def read_sockets(requests: Any, address: int, block_size: int, offset: int, max_size: int, ciphertext: Any) -> int:
    """Read at most `max_size` bytes of each socket into the block at `address`, from `offset` on, while that has room.

    `requests` has pairs of the address of a `SocketState` and its epoll events. Each is replaced by the end of its
    bytes and its result. Return the number of these pairs.
    """
    block = native.view_memory(address, block_size, np.uint8)
    for index in range(0, len(requests), 2):
        if len(block) - offset < MIN_READ_SIZE:
            return index // 2
        state, is_closing = get_socket_state(requests[index]), requests[index + 1] & select.EPOLLRDHUP != 0
        size, requests[index + 1] = _read_socket(state, is_closing, block[offset : offset + max_size], ciphertext)
        requests[index] = offset = offset + size
    return len(requests) // 2
