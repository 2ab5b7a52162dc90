"""The recent frames of one channel."""

from array import array
from collections.abc import Iterator, Mapping
from itertools import chain

from relaytree.node.core.buffers.channel_table import ChannelTable
from relaytree.node.core.buffers.expiry_history import NO_EXPIRIES, ExpiryHistory
from relaytree.node.core.wire import EXCESS_WATERMARK, FRAME_HEADER, SequenceRange
from relaytree.node.interface import Buffer


class ReplayBuffer(Mapping[int, Buffer]):
    """The frames by sequence number. The hot path appends to `table` directly, and `table` expires the frames."""

    __slots__ = (
        "_channel",
        "_earlier_positions",
        "_replay_limit",
        "announced_times_us",
        "new_holes",
        "parent_expiry_history",
        "parent_retained_range",
        "slot",
        "table",
    )

    def __init__(self, table: ChannelTable, channel: int) -> None:
        self.table, self.slot, self._channel = table, table.allocate_slot(channel), channel
        self._earlier_positions: dict[int, int] = {}  # By sequence number, of the frames that precede the tail.
        self.new_holes: list[range] = []  # Read-only; see `take_new_holes`.
        self._replay_limit = 1
        self.parent_retained_range: SequenceRange | None = None  # Of the parent's latest `Grant` or `ReplayLimit`.
        self.parent_expiry_history = NO_EXPIRIES  # Of the same message.
        self.announced_times_us: dict[int, int] = {}  # `ReplayLimit.ingest_times_us`, on this node's clock.

    @property
    def last_sequence(self) -> int:
        """The highest that is known to exist. Sequence numbers start at 1 << EPOCH_SHIFT."""
        return self.table.last_sequences[self.slot]

    @property
    def keyframe_sequence(self) -> int | None:
        return self.table.keyframe_sequences[self.slot] or None

    @property
    def expired_sequence(self) -> int:
        """Frames up to this one are not kept."""
        return self.table.expired_sequences[self.slot]

    @property
    def replay_limit(self) -> int:
        """Frames below this one are not awaited."""
        expired_sequence = self.table.expired_sequences[self.slot]
        return self._replay_limit if self._replay_limit > expired_sequence else expired_sequence + 1

    def __getitem__(self, sequence: int) -> Buffer:
        if (frame := self.find_frame(sequence)) is None:
            raise KeyError(sequence)
        return frame

    def __contains__(self, sequence: object) -> bool:
        table, slot = self.table, self.slot
        if not isinstance(sequence, int) or sequence <= table.expired_sequences[slot]:
            return False
        age = table.last_sequences[slot] - sequence
        return age >= 0 and (sequence in self._earlier_positions or age < len(table.collect_tail(slot)))

    def __iter__(self) -> Iterator[int]:
        self.trim_positions()
        return chain(self._earlier_positions, self._get_tail_sequences())

    def __len__(self) -> int:
        self.trim_positions()
        return len(self._earlier_positions) + len(self._get_tail_sequences())

    def find_frame(self, sequence: int) -> Buffer | None:
        """Like `get`, which would raise and catch an exception for a missing frame."""
        table, slot = self.table, self.slot
        if sequence <= table.expired_sequences[slot]:
            return None
        tail, index = table.collect_tail(slot), sequence - table.last_sequences[slot] - 1
        position = tail[index] if -len(tail) <= index < 0 else self._earlier_positions.get(sequence)
        return None if position is None else table.get_frame(position)

    def list_frame_addresses(self) -> "array[int]":
        self.trim_positions()
        positions = array("q", self._earlier_positions.values()) + self.table.collect_tail(self.slot)
        return self.table.locate_frames(positions)

    def add_frame(self, sequence: int, frame: Buffer, is_keyframe: bool) -> bool:
        """Return whether the frame is new."""
        table, slot = self.table, self.slot
        if sequence > table.last_sequences[slot]:
            if sequence - 1 > table.last_sequences[slot]:
                self.note_sequence(sequence - 1)
            table.advance_sequence(slot, sequence, frame)
        elif sequence <= table.expired_sequences[slot] or sequence in self:
            return False
        else:
            self._earlier_positions[sequence] = table.store_buffer(frame)
        if is_keyframe:
            self.note_keyframe(sequence)
        return True

    def note_sequence(self, sequence: int) -> None:
        """Record that the frames through `sequence` exist."""
        table, slot = self.table, self.slot
        if sequence > table.last_sequences[slot]:
            if table.last_sequences[slot]:
                self.new_holes.append(range(table.last_sequences[slot] + 1, sequence + 1))
            if tail := table.collect_tail(slot):
                self._earlier_positions.update(zip(self._get_tail_sequences(), tail, strict=True))
            table.advance_sequence(slot, sequence, None)

    def note_keyframe(self, sequence: int | None) -> None:
        if sequence is not None and sequence > self.table.keyframe_sequences[self.slot]:
            self.table.keyframe_sequences[self.slot] = sequence

    def take_new_holes(self) -> list[range]:
        """Return the sequence numbers that were skipped since the last call."""
        holes, self.new_holes = self.new_holes, []
        return holes

    def find_contiguous_start(self, last_sequence: int) -> int:
        """Return the lowest sequence number from which every frame through `last_sequence` is buffered."""
        tail_sequences, expired_sequence = self._get_tail_sequences(), self.table.expired_sequences[self.slot]
        if last_sequence <= expired_sequence:
            return last_sequence + 1
        sequence = tail_sequences.start if last_sequence in tail_sequences else last_sequence + 1
        while sequence - 1 in self._earlier_positions:
            sequence -= 1
        return sequence if sequence > expired_sequence else expired_sequence + 1

    def has_frames(self, first_sequence: int, last_sequence: int) -> bool:
        return all(sequence in self for sequence in range(max(first_sequence, self.replay_limit), last_sequence + 1))

    def find_retained_range(self) -> SequenceRange | None:
        """Return the newest consecutive frames below `replay_limit` that this node or an ancestor has buffered.

        A change of the origin raises the limit above the former origin's frames, which a resume may still require.
        """
        min_sequence, limit = self.expired_sequence + 1, self.replay_limit
        if limit == min_sequence:
            return None
        start, stop = self.parent_retained_range or (0, 0)
        start, stop = max(start, min_sequence), min(stop, limit)
        if start >= stop:
            start = stop = 0
        has_earlier_frames = self._earlier_positions or self._get_tail_sequences().start < limit
        own_sequence = max(filter(limit.__gt__, self), default=-1) if has_earlier_frames else -1
        if own_sequence >= start:
            own_start = self.find_contiguous_start(own_sequence)
            start, stop = min(start, own_start) if own_start <= stop else own_start, max(stop, own_sequence + 1)
        return (start, stop) if stop else None

    def select_expiry_history(self) -> ExpiryHistory:
        """Return the parent's until the node's own expiries have passed it."""
        if self.parent_expiry_history.stop_sequence > self.expired_sequence:
            return self.parent_expiry_history
        return self.table.create_expiry_history(self.slot)

    def is_frame_demoted(self, sequence: int) -> bool:
        frame = self.find_frame(sequence)
        return frame is not None and FRAME_HEADER.unpack_from(frame)[2] == EXCESS_WATERMARK

    def abandon_frames_before(self, sequence: int) -> None:
        self._replay_limit = max(self._replay_limit, sequence)
        self.note_sequence(sequence - 1)

    def trim_positions(self) -> None:
        """Free the positions of expired frames, which no method returns."""
        table, slot = self.table, self.slot
        sequence = table.expired_sequences[slot]
        del table.collect_tail(slot)[: sequence - table.last_sequences[slot] or None]
        if self._earlier_positions:
            self._earlier_positions = {key: value for key, value in self._earlier_positions.items() if key > sequence}
        if self.announced_times_us:
            self.announced_times_us = {key: value for key, value in self.announced_times_us.items() if key > sequence}

    def release_slot(self) -> None:
        """Drop the frames, and move to the unused slot 0, so that no remaining reference reaches another channel."""
        self.table.release_slot(self._channel)
        self.slot = 0
        self._earlier_positions.clear()

    def _get_tail_sequences(self) -> range:
        """Includes the expired frames that are not yet trimmed."""
        end_sequence = self.table.last_sequences[self.slot] + 1
        return range(end_sequence - len(self.table.collect_tail(self.slot)), end_sequence)
