"""Shared memory through which frames reach worker processes: one copy, however many workers require a frame.

A block is overwritten only after every worker has answered a report request that followed the block's last use.
"""

import ctypes
import mmap
import os
import resource
from collections import deque

from relaytree.model.records import RECORD_HEADER
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.io.prefault import prefault_memory
from relaytree.node.io.receive_arena import LARGE_BLOCK_SIZE

BLOCK_SIZE_BYTES = LARGE_BLOCK_SIZE  # No buffer is larger.
# Address space, of which only the blocks in use take memory. Resource limits reduce it.
_MIN_STORE_SIZE_BYTES, _MAX_STORE_SIZE_BYTES = 512 << 20, 64 << 30
_MAX_USED_SHARE = 0.75  # The rest lasts until the next report request.
_MAX_IDLE_REPORT_COUNT = 20  # The memory of a block that is not reused for this long is released.

_memfd_create = ctypes.CDLL(None, use_errno=True).memfd_create  # `os` lacks it if Python was built for glibc < 2.27.
_MFD_CLOEXEC = 1


def _select_store_size() -> int:
    """Return as much as RLIMIT_FSIZE and a quarter of RLIMIT_AS permit, or raise OSError."""
    size_bytes = _MAX_STORE_SIZE_BYTES
    for name, divisor in (("RLIMIT_AS", 4), ("RLIMIT_FSIZE", 1)):
        limit_bytes = resource.getrlimit(getattr(resource, name))[0]
        if limit_bytes != resource.RLIM_INFINITY:
            size_bytes = min(size_bytes, limit_bytes // divisor)
        if size_bytes < _MIN_STORE_SIZE_BYTES:
            raise OSError(f"{name} is {limit_bytes} bytes; expected at least {divisor * _MIN_STORE_SIZE_BYTES}")
    return size_bytes


def _map_shared_memory(size_bytes: int) -> tuple[int, mmap.mmap]:
    """Return a descriptor and its mapping, or raise OSError."""
    if (descriptor := _memfd_create(b"relaytree-frames", _MFD_CLOEXEC)) < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create: {os.strerror(ctypes.get_errno())}")
    try:
        os.ftruncate(descriptor, size_bytes)
        return descriptor, mmap.mmap(descriptor, 0)
    except OSError:
        os.close(descriptor)
        raise


def identify_frame(frame: Buffer) -> bytes:
    """Return the headers, which have the channel and the sequence number."""
    return bytes(frame[: RECORD_OFFSET + RECORD_HEADER.size])


class FrameStore:
    """An offset may be used in commands for `retained_report_count` report requests after it was returned."""

    def __init__(self, report_number: int, retained_report_count: int = 0) -> None:
        self.retained_report_count = retained_report_count
        self.descriptor, self._memory = _map_shared_memory(_select_store_size())
        self._memory.madvise(mmap.MADV_DONTFORK)  # A worker maps it for reading only.
        self._offset, self._block_end = 0, BLOCK_SIZE_BYTES
        self._spare_offset, self._unused_offset = BLOCK_SIZE_BYTES, 2 * BLOCK_SIZE_BYTES
        self._full_blocks: deque[tuple[int, int]] = deque()  # The report that frees each, and its offset.
        self._released_offsets: list[int] = []
        self.requested_number = self._answered_number = report_number
        self._cached_frame_offsets: dict[bytes, int] = {}  # Since the latest report request.

    def reserve_space(self, size_bytes: int) -> tuple[mmap.mmap, int]:
        """Return the memory, and an offset from which the caller may write up to `size_bytes` and `commit_space`."""
        if self._offset + size_bytes > self._block_end:
            self._start_block()
        return self._memory, self._offset

    def commit_space(self, end_offset: int) -> None:
        self._offset = end_offset

    def store_data(self, data: Buffer) -> int:
        """Return the offset of the copy."""
        memory, offset = self.reserve_space(len(data))
        memory[offset : offset + len(data)] = data
        self.commit_space(offset + len(data))
        return offset

    def store_frame(self, frame: Buffer) -> int:
        """Return the offset of the frame's record."""
        return self.store_data(memoryview(frame)[RECORD_OFFSET:])

    def store_cached_frame(self, frame: Buffer) -> int:
        """Like `store_frame`, for a frame that several starting streams may require."""
        if (offset := self._cached_frame_offsets.get(key := identify_frame(frame))) is None:
            offset = self._cached_frame_offsets[key] = self.store_frame(frame)
        return offset

    def record_reports(self, requested_number: int, answered_number: int) -> None:
        """Workers are being asked for report `requested_number`, and all have sent report `answered_number`."""
        self.requested_number, self._answered_number = requested_number, answered_number
        self._cached_frame_offsets.clear()
        if self._full_blocks and self._full_blocks[0][0] < answered_number - _MAX_IDLE_REPORT_COUNT:
            self._released_offsets.append(self._full_blocks.popleft()[1])
            self._memory.madvise(mmap.MADV_REMOVE, self._released_offsets[-1], BLOCK_SIZE_BYTES)

    def is_nearly_full(self) -> bool:
        used_count = sum(number > self._answered_number for number, _ in self._full_blocks)
        return used_count * BLOCK_SIZE_BYTES > _MAX_USED_SHARE * len(self._memory)

    def close(self) -> None:
        """The memory is released with the last reference, which a stream that is being cancelled may hold."""
        os.close(self.descriptor)

    def _start_block(self) -> None:
        self._full_blocks.append(
            (self.requested_number + self.retained_report_count + 1, self._block_end - BLOCK_SIZE_BYTES)
        )
        if self._full_blocks[0][0] <= self._answered_number:
            self._offset = self._full_blocks.popleft()[1]
        else:
            self._offset, self._spare_offset = self._spare_offset, self._allocate_block()
            prefault_memory(self._memory, self._spare_offset, BLOCK_SIZE_BYTES)
        self._block_end = self._offset + BLOCK_SIZE_BYTES

    def _allocate_block(self) -> int:
        if self._released_offsets:
            return self._released_offsets.pop()
        self._unused_offset += BLOCK_SIZE_BYTES
        return self._unused_offset - BLOCK_SIZE_BYTES
