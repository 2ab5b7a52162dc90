"""Shared memory through which frames reach worker processes: one copy, however many workers require a frame.

A block is overwritten only after every worker has answered a report request that followed the block's last use.
"""

import mmap
import os
from collections import deque

from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.node.interface import RECORD_OFFSET, Buffer

BLOCK_SIZE_BYTES = 2 * MAX_FRAME_SIZE_BYTES
# Address space, of which only the blocks in use take memory. A worker that does not answer is killed long before
# the relay process could copy this much.
_STORE_SIZE_BYTES = 64 << 30
_MAX_IDLE_REPORT_COUNT = 20  # The memory of a block that is not reused for this long is released.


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
        self._recent_frames: dict[int, tuple[int, Buffer]] = {}  # By identity, which the reference keeps unique.

    def store_frame(self, frame: Buffer) -> int:
        """Return the offset of the frame's record."""
        if (entry := self._recent_frames.get(id(frame))) is not None:
            return entry[0]
        size_bytes = len(frame) - RECORD_OFFSET
        if self._offset + size_bytes > self._block_end:
            self._start_block()
        offset = self._offset
        self._offset = end = offset + size_bytes
        self._memory[offset:end] = memoryview(frame)[RECORD_OFFSET:]
        self._recent_frames[id(frame)] = offset, frame
        return offset

    def record_reports(self, requested_number: int, answered_number: int) -> None:
        """Workers are being asked for report `requested_number`, and all have sent report `answered_number`."""
        self._requested_number, self._answered_number = requested_number, answered_number
        self._recent_frames.clear()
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
