"""The memory of parts. See journal/hls-serving.md.

In the heap, their gigabytes would prolong a worker's fork, be copied at the next write, and stay in that worker.
A block holds consecutive parts of one window. It is reused only when no view of it exists, so a part never changes.
"""

import mmap
import weakref
from collections import deque

import numpy as np

from relaytree.node.interface import Buffer

MIN_BLOCK_SIZE_BYTES, _MAX_REUSED_BLOCK_SIZE_BYTES = 1 << 20, 16 << 20
_MIN_PARTS_PER_BLOCK = 8  # Less than one part of a block is unused.
_MAX_FREE_BYTES = 64 << 20  # Of each size.
_free_blocks: dict[int, deque[mmap.mmap]] = {}  # By size, for all channels.


def _allocate_block(part_size_bytes: int) -> memoryview:
    min_size_bytes = min(_MIN_PARTS_PER_BLOCK * part_size_bytes, _MAX_REUSED_BLOCK_SIZE_BYTES)
    size_bytes = 1 << (max(min_size_bytes, part_size_bytes, MIN_BLOCK_SIZE_BYTES) - 1).bit_length()
    max_free_count = _MAX_FREE_BYTES // size_bytes if size_bytes <= _MAX_REUSED_BLOCK_SIZE_BYTES else 0
    if free_blocks := _free_blocks.setdefault(size_bytes, deque(maxlen=max_free_count)):
        block = free_blocks.pop()
    else:
        block = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
        block.madvise(mmap.MADV_DONTFORK)
    exporter = np.frombuffer(block, np.uint8)  # Each view refers to it.
    weakref.finalize(exporter, free_blocks.append, block).atexit = False
    return exporter.data


class PartWriter:
    """Copies each payload at its arrival, while it is in the CPU's cache."""

    __slots__ = "_block", "_end", "_start"

    def __init__(self) -> None:
        self._block = memoryview(bytearray())
        self._start = self._end = 0  # Of the open part.

    def add_data(self, data: Buffer) -> int:
        """Return the size of the open part."""
        if (end := self._end + len(data)) > len(self._block):
            open_data, end = self._block[self._start : self._end], end - self._start
            self._block, self._start, self._end = _allocate_block(end), 0, len(open_data)
            self._block[: self._end] = open_data
        self._block[self._end : end] = data
        self._end = end
        return end - self._start

    def take_part(self) -> memoryview:
        part, self._start = self._block[self._start : self._end], self._end
        return part

    def discard_part(self) -> None:
        self._end = self._start
