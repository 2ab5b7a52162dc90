"""The state that each live frame reads and writes, in one array per field, and the buffers that hold the frames.

A busy node moves megabytes between two frames of one channel, so each object of a channel is a cache miss. The arrays
stay in the cache, and one copy of an array expires the frames of all channels. See journal/node-hot-path.md.
"""

from array import array
from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

from relaytree.model.node_plan import NO_NODE
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.core.buffers.expiry_history import HISTORY_DURATION_S, ExpiryHistory
from relaytree.node.core.buffers.send_queue import MessageQueue, RangeTable, SendQueue, get_address
from relaytree.node.core.buffers.steady_kernel import (
    QUEUE_COUNT,
    ROUTE_HEADER_SIZE,
    STAGE_SIZE,
    locate_frames,
    route_frames,
)
from relaytree.node.core.wire import FRAME_HEADER_SIZE, FRAME_KIND, FRAME_ROUTING_HEADER
from relaytree.node.interface import Buffer

_MAX_BATCH_FRAME_COUNT = 512  # Of the frames that one call of `route_frames` leaves to the interpreter.
_GROWTH_DIVISOR = 16  # New slots extend about a hundred checkpoints, so they are added in proportion to the old ones.


class _Checkpoint(NamedTuple):
    time_s: float
    last_sequences: "array[int]"
    end_position: int


_get_last_sequences = attrgetter("last_sequences")


class ChannelTable:
    """Each channel has a *slot*, which is its index in the arrays. Slot 0 belongs to no channel.

    A frame's *position* is its offset in the concatenation of all buffers that were ever stored.
    """

    def __init__(self) -> None:
        self.slots = array("q")  # By channel index. Valid only together with `steady_sources`.
        self.steady_sources = array("q", [NO_NODE])  # The hot path forwards the channel's frames from this parent.
        self.ranges = RangeTable()
        # A row of `_route_size` values for each slot, which is valid only while the channel has a steady source.
        self._routes, self._route_size = array("q", [0] * ROUTE_HEADER_SIZE), ROUTE_HEADER_SIZE
        self.watched_offsets = array("q", [0]) * _MAX_BATCH_FRAME_COUNT
        self._listed_offsets = self.watched_offsets[:]
        self.watermarks = array("q", [0])
        self.last_sequences = array("q", [0])
        self.keyframe_sequences = array("q", [0])
        self.expired_sequences = array("q", [0])
        # The hot path writes a frame's position to index `slot * STAGE_SIZE + sequence % STAGE_SIZE`.
        self._staged_positions = array("q", [0]) * STAGE_SIZE
        self._tails = [array("q")]
        self._tail_sequences = array("q", [0])  # Of the last frame in each tail. Later frames are staged.
        self._free_slots: list[int] = []
        self._checkpoints: deque[_Checkpoint] = deque()
        self._expired_checkpoints: deque[_Checkpoint] = deque()  # Of the last `HISTORY_DURATION_S`, and one before.
        self._buffers: list[Buffer] = []
        self._buffer_positions = array("q")
        self._buffer_addresses = array("q")  # Of the first buffers, as far as they were required.
        self._last_buffer: Buffer | None = None  # If it was stored after the last checkpoint.
        self._last_position = self._end_position = 0
        self.kernel_arrays = (  # Those of `steady_kernel`. They change only in place.
            *(self.slots, self.steady_sources, self.watermarks, self.last_sequences, self.keyframe_sequences),
            *(self._tail_sequences, self._staged_positions, self._routes, self.ranges.queues, self.ranges.ranges),
            self.watched_offsets,
        )

    def allocate_slot(self, channel: int) -> int:
        if not self._free_slots:
            count = 1 + len(self._tails) // _GROWTH_DIVISOR
            zeros = array("q", [0]) * count
            self._free_slots += reversed(range(len(self._tails), len(self._tails) + count))
            self.steady_sources += array("q", [NO_NODE]) * count
            self._routes += zeros * self._route_size
            self._tails += (array("q") for _ in range(count))
            self._staged_positions += zeros * STAGE_SIZE
            for counters in self._get_counter_arrays():
                counters.extend(zeros)
        self.slots.extend([0] * (channel + 1 - len(self.slots)))
        slot = self.slots[channel] = self._free_slots.pop()
        return slot

    def release_slot(self, channel: int) -> None:
        slot, self.slots[channel] = self.slots[channel], 0
        self.steady_sources[slot], self._tails[slot] = NO_NODE, array("q")
        for counters in self._get_counter_arrays():
            counters[slot] = 0
        self._free_slots.append(slot)
        if len(self._free_slots) == len(self._tails) - 1:  # A node without channels has no timer to expire them.
            self._checkpoints.clear()
            self._expired_checkpoints.clear()
            self._drop_buffers(self._end_position)
            self._last_buffer = None

    def set_steady_source(self, slot: int, source: int, queues: Sequence[MessageQueue], is_watched: bool) -> None:
        rows = [queue.row for queue in queues if isinstance(queue, SendQueue)] if queues else []
        route = array("q", [is_watched, len(rows) < len(queues), len(rows), *rows])
        if len(route) > self._route_size:
            old_routes, old_size, self._route_size = self._routes[:], self._route_size, 2 * len(route)
            padding = array("q", [0] * (self._route_size - old_size))
            del self._routes[:]
            for start in range(0, len(old_routes), old_size):
                self._routes += old_routes[start : start + old_size] + padding
        self._routes[slot * self._route_size : slot * self._route_size + len(route)] = route
        self.steady_sources[slot] = source

    def has_steady_frame(self, data: Buffer, offset: int, end: int) -> bool:
        """Return whether `data[offset:end]` begins with the header of a frame whose channel is steady."""
        if data[offset] != FRAME_KIND or offset + FRAME_HEADER_SIZE > end:
            return False
        channel: int = FRAME_ROUTING_HEADER.unpack_from(data, offset)[1]
        return channel < len(self.slots) and self.steady_sources[self.slots[channel]] != NO_NODE

    def route_frames(
        self, data: Buffer, reads: "array[int]", first_read: int
    ) -> tuple[int, bool, "array[int]", "array[int]"]:
        """Buffer the next steady frames of `reads`, and stage them for the links. See `steady_kernel`.

        Return the index of the first read with a rest; whether that begins with a steady frame, for which there was no
        room; the offsets of the frames with viewers; and those of the frames with a child whose queue is a list.
        """
        ranges, position = self.ranges, self.store_buffer(data)
        read_index, full_slot, watched_count, listed_count = route_frames(
            data, position, ranges.add_buffer(data), reads, first_read, self.kernel_arrays, self._listed_offsets
        )
        if full_slot:
            self.collect_tail(full_slot)
            ranges.reserve_ranges(self._routes[full_slot * self._route_size + QUEUE_COUNT])
        return read_index, full_slot > 0, self.watched_offsets[:watched_count], self._listed_offsets[:listed_count]

    def collect_tail(self, slot: int) -> "array[int]":
        """Return the positions of the consecutive frames that end at the last sequence number."""
        tail, tail_sequence, last_sequence = self._tails[slot], self._tail_sequences[slot], self.last_sequences[slot]
        if last_sequence > tail_sequence:
            row, start = slot * STAGE_SIZE, (tail_sequence + 1) % STAGE_SIZE
            end = start + last_sequence - tail_sequence
            tail += self._staged_positions[row + start : row + min(end, STAGE_SIZE)]
            if end > STAGE_SIZE:
                tail += self._staged_positions[row : row + end - STAGE_SIZE]
            self._tail_sequences[slot] = last_sequence
        return tail

    def advance_sequence(self, slot: int, sequence: int, frame: Buffer | None) -> None:
        """Raise the last sequence number, by one with its `frame`. Without a frame, the tail becomes empty."""
        tail = self.collect_tail(slot)
        if frame is None:
            del tail[:]
        else:
            tail.append(self.store_buffer(frame))
        self.last_sequences[slot] = self._tail_sequences[slot] = sequence

    def store_buffer(self, buffer: Buffer) -> int:
        """Keep `buffer` until the frames that are known now have expired. Return the position of its first byte.

        A table without channels keeps nothing.
        """
        if buffer is not self._last_buffer and len(self._tails) > len(self._free_slots) + 1:
            self._last_buffer, self._last_position = buffer, self._end_position
            self._buffers.append(buffer)
            self._buffer_positions.append(self._end_position)
            self._end_position += len(buffer)
        return self._last_position

    def get_frame(self, position: int) -> Buffer:
        index = bisect_right(self._buffer_positions, position) - 1
        assert index >= 0, f"the frame at position={position} has expired"
        buffer, offset = self._buffers[index], position - self._buffer_positions[index]
        return buffer[offset : offset + FRAME_HEADER_SIZE + FRAME_ROUTING_HEADER.unpack_from(buffer, offset)[4]]

    def locate_frames(self, positions: "array[int]") -> "array[int]":
        """Replace `positions` by addresses, which are valid until the next `expire_frames`, and return them."""
        self._buffer_addresses.extend(map(get_address, self._buffers[len(self._buffer_addresses) :]))
        locate_frames(positions, self._buffer_positions, self._buffer_addresses)
        return positions

    def expire_frames(self, now_s: float) -> None:
        """Expire the frames that were known at a call at least `REPLAY_DURATION_S` ago."""
        checkpoints, expired_checkpoints = self._checkpoints, self._expired_checkpoints
        checkpoints.append(_Checkpoint(now_s, self.last_sequences[:], self._end_position))
        self._last_buffer = None
        while checkpoints[0].time_s <= now_s - REPLAY_DURATION_S:
            expired_checkpoints.append(checkpoints.popleft())
            self.expired_sequences = expired_checkpoints[-1].last_sequences[:]
            self._drop_buffers(expired_checkpoints[-1].end_position)
        min_time_s = now_s - REPLAY_DURATION_S - HISTORY_DURATION_S
        while len(expired_checkpoints) > 1 and expired_checkpoints[1].time_s < min_time_s:
            expired_checkpoints.popleft()

    def create_expiry_history(self, slot: int) -> ExpiryHistory:
        """Omits the frames that preceded the slot's first checkpoint, because their age is unknown."""
        expiries, new_sequence, expiry_time_s = [], 0, 0.0
        for time_s, sequences, _ in reversed(self._expired_checkpoints):
            if not (sequence := sequences[slot]):
                break
            if sequence < new_sequence:
                expiries.append((new_sequence - sequence, expiry_time_s + REPLAY_DURATION_S))
            new_sequence, expiry_time_s = sequence, time_s
        return ExpiryHistory(self.expired_sequences[slot] + 1, expiries)

    def has_advanced_since(self, slot: int, time_s: float) -> bool:
        """Return whether a checkpoint after `time_s` has a lower last sequence number than the present one."""
        checkpoint = next((each for each in self._checkpoints if each.time_s >= time_s), None)
        sequences = () if checkpoint is None else checkpoint.last_sequences
        return slot < len(sequences) and sequences[slot] < self.last_sequences[slot]

    def _drop_buffers(self, end_position: int) -> None:
        count = bisect_right(self._buffer_positions, end_position - 1)
        del self._buffers[:count], self._buffer_positions[:count], self._buffer_addresses[:count]

    def _get_counter_arrays(self) -> list["array[int]"]:
        arrays = [self.watermarks, self.last_sequences, self.keyframe_sequences, self.expired_sequences]
        checkpoints = *self._checkpoints, *self._expired_checkpoints
        return [*arrays, self._tail_sequences, *map(_get_last_sequences, checkpoints)]
