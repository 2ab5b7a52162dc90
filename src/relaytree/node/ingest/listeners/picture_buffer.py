"""Collects a sender's datagrams into chunks of whole pictures.

Each chunk becomes at least one frame, and a frame costs CPU time on every node of its tree. A headend paces its
datagrams evenly, so passing on each poll's bytes would split every picture. See journal/datagram-ingest.md.
"""

import mmap
from typing import Any

import numpy as np

from relaytree.jit.integers import read_integer
from relaytree.jit.kernels import compile_function, compile_kernel
from relaytree.jit.memory import get_array_address, view_memory
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE
from relaytree.node.io import native

MAX_HOLD_DURATION_S = 0.04  # From the poll that read the first byte. It covers a picture at 25 a second.
MIN_PAUSE_S = 0.014  # A sender that does not pace has sent its picture. One that paces 750 kbit/s never pauses.
MAX_POLL_BYTES = 512 << 10  # A poll reads no further datagrams into a buffer that has this many bytes.
SYNC_BYTE = 0x47

_CAPACITY_BYTES = 4 << 20  # It covers the last read of a poll. Untouched pages take no memory.
_MAX_TABLE_PACKET_COUNT = 4
_STATE = np.dtype(
    [(name, np.int64) for name in ("size", "data_address", "polled_size", "chunk_size")]
    + [("start_time_s", "f8"), ("read_time_s", "f8")]
)


@compile_function
def get_buffer(address: int) -> Any:
    """Return the state at `address`, without the previous chunk."""
    buffer = view_memory(address, 1, _STATE)[0]
    if buffer.chunk_size:
        buffer.polled_size = buffer.size = buffer.size - buffer.chunk_size
        native.memmove(buffer.data_address, buffer.data_address + buffer.chunk_size, buffer.size)
        buffer.chunk_size = 0
    return buffer


@compile_function
def append_bytes(buffer: Any, data: Any) -> None:
    if buffer.size + len(data) <= _CAPACITY_BYTES:
        native.memmove(buffer.data_address + buffer.size, get_array_address(data), len(data))
        buffer.size += len(data)


@compile_function
def _is_picture_start(data: Any, start: int) -> bool:
    if data[start] != SYNC_BYTE or not data[start + 1] & 0x40:
        return False
    offset = 5 + data[start + 4] if data[start + 3] & 0x20 else 4
    return bool(offset + 4 <= PACKET_SIZE and read_integer(data, start + offset, 4) >> 4 == 0x1E)


@compile_function
def _exclude_tables(data: Any, end: int) -> int:
    """Return `end`, or the offset of a PAT just before it. A keyframe that lost its tables would get copies."""
    for start in range(end - PACKET_SIZE, max(end - _MAX_TABLE_PACKET_COUNT * PACKET_SIZE, 0) - 1, -PACKET_SIZE):
        if _is_picture_start(data, start):
            break
        if read_integer(data, start + 1, 2) & 0x1FFF == 0:
            return start
    return end


@compile_function
def select_chunk(buffer: Any, now_s: float) -> int:
    """Return the size of the chunk at the start of the buffer, or 0. Call this once in each poll, after its reads."""
    data, end = view_memory(buffer.data_address, buffer.size, np.uint8), 0
    if not buffer.polled_size:
        buffer.start_time_s = now_s
    packets_end, is_due = buffer.size // PACKET_SIZE * PACKET_SIZE, now_s >= buffer.start_time_s + MAX_HOLD_DURATION_S
    if buffer.size == buffer.polled_size and now_s >= buffer.read_time_s + MIN_PAUSE_S:
        end = buffer.size if is_due or packets_end < buffer.size else _exclude_tables(data, packets_end)
    else:
        buffer.read_time_s = now_s if buffer.size > buffer.polled_size else buffer.read_time_s
        for start in range(packets_end - PACKET_SIZE, max(buffer.polled_size - PACKET_SIZE, 0), -PACKET_SIZE):
            if _is_picture_start(data, start):
                end = _exclude_tables(data, start)
                break
        if buffer.size - end >= MAX_POLL_BYTES or (is_due and not end):
            end = _exclude_tables(data, packets_end) or buffer.size
    if end:
        buffer.start_time_s = now_s
    buffer.polled_size, buffer.chunk_size = buffer.size, end
    return end


@compile_kernel("int64(int64, uint8[::1], float64)")
def append_and_select_chunk(address: int, data: Any, now_s: float) -> int:
    """One poll of a buffer whose datagrams Python reads."""
    buffer = get_buffer(address)
    append_bytes(buffer, data)
    return select_chunk(buffer, now_s)


class PictureBuffer:
    """A chunk is valid until the next poll."""

    def __init__(self) -> None:
        self._state, data = np.zeros(1, _STATE), allocate_pages(_CAPACITY_BYTES)
        self._state["data_address"] = data.ctypes.data
        self.address, self.data = self._state.ctypes.data, data.data


def allocate_pages(size_bytes: int) -> Any:
    """Return bytes that take memory only once they are written. numpy's own allocations may get huge pages."""
    return np.frombuffer(mmap.mmap(-1, size_bytes), np.uint8)
