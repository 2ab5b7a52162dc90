"""The timeline's ended entries, in compressed blocks of a bounded total size.

Nothing expires by age, so a wrong clock deletes nothing. At the size limit, the oldest blocks lose the times of
repetitions first; see `compact_blocks`.
"""

import asyncio
import zlib
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from relaytree.controller.admin.timeline.entry import ChangeKind, TimelineEntry, merge_repeated_entries

MAX_SIZE_BYTES = 16 << 20
BLOCK_ENTRY_COUNT = 2000

Publisher = tuple[int, int]  # (channel, origin)


class Block(msgspec.Struct, frozen=True, array_like=True):
    start_time_s: int  # The earliest of its entries.
    end_time_s: int  # The latest.
    merge_count: int
    data: bytes


class SavedTimeline(msgspec.Struct, frozen=True, array_like=True):
    """Entries are in the order in which they were saved."""

    blocks: tuple[Block, ...] = ()
    recent_entries: tuple[TimelineEntry, ...] = ()  # They follow the last block.
    publishers: frozenset[Publisher] = frozenset()  # Those whose last entry is a connection.

    def iterate_entries(self, start_time_s: float, end_time_s: float) -> Iterator[Sequence[TimelineEntry]]:
        """Yield batches, the latest first, that contain every entry which overlaps the period."""
        yield self.recent_entries
        for block in reversed(self.blocks):
            if block.start_time_s <= end_time_s and start_time_s <= block.end_time_s:
                yield decode_entries(block.data)


class Timeline:
    def __init__(self) -> None:
        self.saved = SavedTimeline()
        self.unsaved_entries: tuple[TimelineEntry, ...] = ()  # The leader adds these to its next proposal.
        self._has_full_block = asyncio.Event()

    def add_unsaved_entries(self, entries: Iterable[TimelineEntry]) -> None:
        self.unsaved_entries += tuple(entries)

    def add_saved_entries(self, entries: Sequence[TimelineEntry]) -> None:
        if entries:
            saved, new_entries = self.saved, set(entries)
            publishers = _update_publishers(saved.publishers, entries)
            self.saved = SavedTimeline(saved.blocks, (*saved.recent_entries, *entries), publishers)
            self.unsaved_entries = tuple(entry for entry in self.unsaved_entries if entry not in new_entries)
            if len(self.saved.recent_entries) >= BLOCK_ENTRY_COUNT:
                self._has_full_block.set()

    def list_publishers(self) -> frozenset[Publisher]:
        return _update_publishers(self.saved.publishers, self.unsaved_entries)

    async def compress_entries(self) -> None:
        """Run until cancelled."""
        while await self._has_full_block.wait():
            self._has_full_block.clear()
            earlier = self.saved
            blocks = await asyncio.to_thread(_append_blocks, earlier.blocks, earlier.recent_entries)
            saved, entry_count = self.saved, len(earlier.recent_entries)
            # A snapshot may have replaced both.
            if saved.blocks is earlier.blocks and saved.recent_entries[:entry_count] == earlier.recent_entries:
                self.saved = SavedTimeline(blocks, saved.recent_entries[entry_count:], saved.publishers)


def encode_entries(entries: Sequence[TimelineEntry]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(entries), 1)


def decode_entries(data: bytes) -> list[TimelineEntry]:
    return msgspec.msgpack.decode(zlib.decompress(data), type=list[TimelineEntry]) if data else []


def compact_blocks(blocks: Iterable[Block], max_size_bytes: int) -> tuple[Block, ...]:
    """Merge the oldest adjacent blocks of one `merge_count` until all fit. Without such a pair, drop the oldest."""
    result = list(blocks)
    while sum(len(block.data) for block in result) > max_size_bytes:
        indexes = (
            index for index in range(len(result) - 1) if result[index].merge_count == result[index + 1].merge_count
        )
        if (index := next(indexes, None)) is None:
            del result[0]
        else:
            entries = [entry for block in result[index : index + 2] for entry in decode_entries(block.data)]
            result[index : index + 2] = [_create_block(merge_repeated_entries(entries), result[index].merge_count + 1)]
    return tuple(result)


def _append_blocks(blocks: Sequence[Block], entries: Sequence[TimelineEntry]) -> tuple[Block, ...]:
    return compact_blocks([*blocks, _create_block(entries, 0)] if entries else blocks, MAX_SIZE_BYTES)


def _create_block(entries: Sequence[TimelineEntry], merge_count: int) -> Block:
    start_time_s = min(entry.start_time_s for entry in entries)
    return Block(start_time_s, max(entry.end_time_s or 0 for entry in entries), merge_count, encode_entries(entries))


def _update_publishers(publishers: frozenset[Publisher], entries: Iterable[TimelineEntry]) -> frozenset[Publisher]:
    changes = {
        (entry.scope.channel, min(entry.scope.nodes)): entry.kind == ChangeKind.PUBLISHER_CONNECTED
        for entry in entries
        if entry.kind in (ChangeKind.PUBLISHER_CONNECTED, ChangeKind.PUBLISHER_DISCONNECTED)
        and entry.scope.channel is not None
    }
    connected = (publisher for publisher, is_connected in changes.items() if is_connected)
    return publishers.difference(changes).union(connected) if changes else publishers
