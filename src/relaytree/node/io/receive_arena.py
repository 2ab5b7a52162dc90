"""The memory into which links are read. Frames are views of it, so user space neither copies nor allocates a payload.

A block is overwritten only when no view of it exists and no socket refers to its pages, so a frame never changes.
See journal/node-hot-path.md and journal/zero-copy-output.md.
"""

import contextlib
import mmap
from collections import deque
from concurrent.futures import Future
from typing import Protocol

from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.core.buffers.send_queue import get_address
from relaytree.node.io.prefault import prefault_memory

BLOCK_SIZE = 2 << 20
# The end of a block splits a frame, which is then copied and divides the writes to children. So a node that retains
# `MAX_SMALL_BLOCK_COUNT` blocks adds large ones, and leaves room for a whole read at the end of each.
LARGE_BLOCK_SIZE = 16 << 20
MAX_SMALL_BLOCK_COUNT = 64
_LARGE_BLOCK_RESERVE_SIZE = 256 << 10
# A node that retains fewer blocks has few page faults, and keeps neither a spare block nor a thread for them.
MIN_PREFAULT_BLOCK_COUNT = 8
MIN_READ_SIZE = 64 << 10  # Above the size of a TLS record.
# A block that is not reused within this time is surplus, or a slow consumer holds it. Its last view then unmaps it.
MAX_IDLE_DURATION_S = REPLAY_DURATION_S + 0.5
_MAX_RETENTION_S = 40.0  # Of a block with views. An origin's HLS history keeps each frame for five segments.
_MAX_HUGE_PAGE_TIME_SHARE = 0.1  # Of one thread.


class StreamProgress(Protocol):
    consumed_size: int


class Block(mmap.mmap):
    # Sockets may refer to the pages until each stream is consumed up to this size. A closed stream never is.
    spliced_streams: dict[StreamProgress, int]
    has_huge_pages = False


class ReceiveArena:
    def __init__(self) -> None:
        self._full_blocks: deque[tuple[float, Block]] = deque()  # With the time at which each was filled.
        self._spare_block: Block | None = None
        self._huge_blocks: dict[int, tuple[Block, Future[None]]] = {}  # By size, with their prefaulting.
        self._start_block(_create_block(BLOCK_SIZE))

    def take_data(self, size: int, now_s: float) -> None:
        """Remove the first `size` bytes from the free space. They stay unchanged while the caller holds `view`."""
        self.offset += size
        if self.offset > self.max_offset:
            self._full_blocks.append((now_s, self._block))
            block = self._take_reusable_block()
            is_busy = len(self._full_blocks) >= MAX_SMALL_BLOCK_COUNT // 2
            if block is not None and not block.has_huge_pages and (is_busy or len(block) == LARGE_BLOCK_SIZE):
                block = self._take_huge_block(len(block)) or block
            self._start_block(block or self._take_new_block())

    def store_frame(self, header: bytes, payload: bytes | memoryview, now_s: float) -> bytes | memoryview:
        """Return the concatenation. An origin's frames in the heap would make each other allocation a cache miss."""
        view, start = self.view, self.offset
        middle = start + len(header)
        if (end := middle + len(payload)) > len(view):
            return header + payload
        view[start:middle], view[middle:end] = header, payload
        self.take_data(end - start, now_s)
        return view[start:end]

    def release_idle_blocks(self, now_s: float) -> None:
        """One idle block remains. Otherwise a node that fills a block in over 0.5 s would fault in each page anew."""
        blocks, idle_time_s = self._full_blocks, now_s - MAX_IDLE_DURATION_S
        while len(blocks) > 1 and blocks[1][0] < idle_time_s:
            if blocks[1][0] > now_s - _MAX_RETENTION_S and _has_views(blocks[1][1]):
                break
            blocks.popleft()
        if len(blocks) < MIN_PREFAULT_BLOCK_COUNT:
            self._spare_block = None
            self._huge_blocks.pop(BLOCK_SIZE, None)
        if blocks and blocks[-1][0] < idle_time_s and LARGE_BLOCK_SIZE in (len(self._block), len(blocks[-1][1])):
            blocks.clear()
            self._huge_blocks, self._spare_block = {}, None
            self._start_block(_create_block(BLOCK_SIZE))

    def _start_block(self, block: Block) -> None:
        self._block, self.view = block, memoryview(block)
        self.address = get_address(self.view)
        self.offset = 0  # The free space starts here.
        # No read starts after it.
        self.max_offset = len(block) - (_LARGE_BLOCK_RESERVE_SIZE if len(block) == LARGE_BLOCK_SIZE else MIN_READ_SIZE)

    def _take_new_block(self) -> Block:
        block_count = len(self._full_blocks)
        block, self._spare_block = self._spare_block or _create_block(BLOCK_SIZE), None
        if block_count >= MIN_PREFAULT_BLOCK_COUNT:
            self._spare_block = _create_block(
                BLOCK_SIZE if block_count + 1 < MAX_SMALL_BLOCK_COUNT else LARGE_BLOCK_SIZE
            )
            prefault_memory(self._spare_block, 0, len(self._spare_block))
        return block

    def _take_huge_block(self, size: int) -> Block | None:
        """Return a block with huge pages if one is ready. One of each size is prepared at a time, to replace another.

        The kernel copies into huge pages faster, and splices them with fewer references. But a virtual machine's host
        can take 8 ms to back one, so a growing arena must not wait for them. See journal/compiled-link-state.md.
        """
        if size not in self._huge_blocks:
            block = _create_block(size)
            block.has_huge_pages = True
            with contextlib.suppress(OSError):  # The kernel has none.
                block.madvise(mmap.MADV_HUGEPAGE)
            self._huge_blocks[size] = block, prefault_memory(block, 0, size, _MAX_HUGE_PAGE_TIME_SHARE)
        elif self._huge_blocks[size][1].done():
            return self._huge_blocks.pop(size)[0]
        return None

    def _take_reusable_block(self) -> Block | None:
        blocks = self._full_blocks
        if _has_views(blocks[0][1]):
            if len(blocks) == 1 or _has_views(blocks[1][1]):
                return None
            blocks.popleft()  # A slow consumer holds it.
        _, block = blocks.popleft()
        if any(stream.consumed_size < size for stream, size in block.spliced_streams.items()):
            return None  # It is unmapped, and the kernel keeps each page for as long as a socket refers to it.
        block.spliced_streams.clear()
        return block


def _create_block(size: int) -> Block:
    block = Block(-1, size, mmap.MAP_PRIVATE)
    block.madvise(mmap.MADV_DONTFORK)  # Otherwise a viewer worker's fork would make each page copy-on-write.
    block.spliced_streams = {}
    return block


def _has_views(block: Block) -> bool:
    try:
        block.resize(len(block))
    except BufferError:
        return True
    return False
