"""Converts the ingest times of a channel's frames from their origin's monotonic clock to this node's (sans-I/O).

A node's offset to the origin is its parent's plus that of the link between them. A frame's *age* is the present time
minus its converted ingest time, so it includes every wait at the origin and on the path, and no wall clock affects it.
"""

import struct
from collections.abc import Callable, Mapping

INGEST_TIME_OFFSET = 11  # In `wire.FRAME_HEADER`.
_TIME_AND_SEQUENCE = struct.Struct(f"!{INGEST_TIME_OFFSET}xq6xQ")
_unpack_time_and_sequence: Callable[[bytes | memoryview], tuple[int, ...]] = _TIME_AND_SEQUENCE.unpack_from
MAX_ORIGIN_CLOCK_COUNT = 3  # The replay buffer can have frames from before a change of the origin.


class OriginClocks:
    __slots__ = ("_first_sequence", "_offset_us", "handle_change", "offsets_ms")

    def __init__(self) -> None:
        # This node's clock minus an origin's, by the first sequence number of that origin, in ascending order.
        self.offsets_ms: dict[int, int] = {}
        self._first_sequence = self._offset_us = 0  # The last entry.
        self.handle_change: Callable[[], None] | None = None

    def add_offsets(self, offsets_ms: Mapping[int, int]) -> bool:
        """Add or replace entries, and return whether any has changed."""
        merged_offsets_ms = dict(sorted({**self.offsets_ms, **offsets_ms}.items())[-MAX_ORIGIN_CLOCK_COUNT:])
        if merged_offsets_ms == self.offsets_ms:
            return False
        self.offsets_ms, self._first_sequence = merged_offsets_ms, max(merged_offsets_ms)
        self._offset_us = 1000 * merged_offsets_ms[self._first_sequence]
        if self.handle_change is not None:
            self.handle_change()
        return True

    def get_final_offset_us(self, sequence: int) -> int | None:
        """Return the offset of frame `sequence`, if all later frames have the same."""
        return self._offset_us if sequence >= self._first_sequence else None

    def read_ingest_time_us(self, frame: bytes | memoryview) -> int:
        """Return when `frame` reached its origin, on this node's clock."""
        ingest_time_us, sequence = _unpack_time_and_sequence(frame)
        if sequence < self._first_sequence:
            for first_sequence, offset_ms in reversed(self.offsets_ms.items()):
                if first_sequence <= sequence:
                    return ingest_time_us + 1000 * offset_ms
        return ingest_time_us + self._offset_us
