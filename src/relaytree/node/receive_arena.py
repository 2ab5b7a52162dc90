"""The memory into which links are read. Frames are views of it, so user space neither copies nor allocates a payload.

A block is overwritten only when no view of it exists, so a frame never changes. See journal/node-hot-path.md.
"""

import mmap
from collections import deque

from relaytree.node.interface import REPLAY_DURATION_S

BLOCK_SIZE = 2 << 20
MIN_READ_SIZE = 64 << 10
CACHE_LINE_SIZE = 64
# A block that is not reused within this time is surplus, or a slow consumer holds it. Its last view then unmaps it.
MAX_IDLE_DURATION_S = REPLAY_DURATION_S + 1.5


class ReceiveArena:
    def __init__(self) -> None:
        self._full_blocks: deque[tuple[float, mmap.mmap]] = deque()  # With the time at which each was filled.
        self._block = _create_block()
        self.free_space = memoryview(self._block)  # At least `MIN_READ_SIZE` bytes.

    def take_data(self, size: int, now_s: float) -> memoryview:
        """Return the first `size` bytes of `free_space`, and remove them from it."""
        data, self.free_space = self.free_space[:size], self.free_space[size + -size % CACHE_LINE_SIZE :]
        if len(self.free_space) < MIN_READ_SIZE:
            self._full_blocks.append((now_s, self._block))
            is_reusable = not _has_views(self._full_blocks[0][1])
            self._block = self._full_blocks.popleft()[1] if is_reusable else _create_block()
            self.free_space = memoryview(self._block)
        return data

    def release_idle_blocks(self, now_s: float) -> None:
        while self._full_blocks and self._full_blocks[0][0] < now_s - MAX_IDLE_DURATION_S:
            self._full_blocks.popleft()


def _create_block() -> mmap.mmap:
    return mmap.mmap(-1, BLOCK_SIZE, mmap.MAP_PRIVATE)


def _has_views(block: mmap.mmap) -> bool:
    try:
        block.resize(BLOCK_SIZE)
    except BufferError:
        return True
    return False
