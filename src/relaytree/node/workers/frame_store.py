"""Shared memory through which frames reach worker processes: one copy, however many workers require a frame.

A block is overwritten only after every worker has answered a report request that followed the block's last use.
"""

import mmap
import os
from collections import deque

from relaytree.model.records import RECORD_HEADER
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.io.receive_arena import LARGE_BLOCK_SIZE

BLOCK_SIZE_BYTES = LARGE_BLOCK_SIZE  # No buffer is larger.
# Address space, of which only the blocks in use take memory. A worker that does not answer is killed long before
# the relay process could copy this much.
_STORE_SIZE_BYTES = 64 << 30
_MAX_IDLE_REPORT_COUNT = 20  # The memory of a block that is not reused for this long is released.


def identify_frame(frame: Buffer) -> bytes:
    """Return the headers, which have the channel and the sequence number."""
    return bytes(frame[: RECORD_OFFSET + RECORD_HEADER.size])


class FrameStore:
    def __init__(self, report_number: int) -> None:
        self.descriptor = os.memfd_create("relaytree-frames")
        os.ftruncate(self.descriptor, _STORE_SIZE_BYTES)
        self._memory = mmap.mmap(self.descriptor, 0)
        self._offset, self._block_end = 0, BLOCK_SIZE_BYTES
        self._unused_offset = BLOCK_SIZE_BYTES
        self._full_blocks: deque[tuple[int, int]] = deque()  # The report that frees each, and its offset.
        self._released_offsets: list[int] = []
        self._requested_number = self._answered_number = report_number
        # These are stored since the latest report request.
        self._last_frame: Buffer | None = None
        self._last_offset = 0
        self._cached_frame_offsets: dict[bytes, int] = {}

    def store_data(self, data: Buffer) -> int:
        """Return the offset of the copy."""
        if self._offset + len(data) > self._block_end:
            self._start_block()
        offset = self._offset
        self._offset = end = offset + len(data)
        self._memory[offset:end] = data
        return offset

    def store_frame(self, frame: Buffer) -> int:
        """Return the offset of the frame's record."""
        if frame is not self._last_frame:
            self._last_frame, self._last_offset = frame, self.store_data(memoryview(frame)[RECORD_OFFSET:])
        return self._last_offset

    def store_cached_frame(self, frame: Buffer) -> int:
        """Like `store_frame`, for a frame that several starting streams may require."""
        if (offset := self._cached_frame_offsets.get(key := identify_frame(frame))) is None:
            offset = self._cached_frame_offsets[key] = self.store_frame(frame)
        return offset

    def record_reports(self, requested_number: int, answered_number: int) -> None:
        """Workers are being asked for report `requested_number`, and all have sent report `answered_number`."""
        self._requested_number, self._answered_number = requested_number, answered_number
        self._last_frame = None
        self._cached_frame_offsets.clear()
        if self._full_blocks and self._full_blocks[0][0] < answered_number - _MAX_IDLE_REPORT_COUNT:
            self._released_offsets.append(self._full_blocks.popleft()[1])
            self._memory.madvise(mmap.MADV_REMOVE, self._released_offsets[-1], BLOCK_SIZE_BYTES)

    def close(self) -> None:
        """The memory is released with the last reference, which a stream that is being cancelled may hold."""
        os.close(self.descriptor)

    def _start_block(self) -> None:
        self._full_blocks.append((self._requested_number + 1, self._block_end - BLOCK_SIZE_BYTES))
        if self._full_blocks[0][0] <= self._answered_number:
            self._offset = self._full_blocks.popleft()[1]
        elif self._released_offsets:
            self._offset = self._released_offsets.pop()
        else:
            self._offset = self._unused_offset
            self._unused_offset += BLOCK_SIZE_BYTES
        self._block_end = self._offset + BLOCK_SIZE_BYTES
