"""The state that each live frame reads and writes, in one array per field, and the buffers that hold the frames.

A busy node moves megabytes between two frames of one channel, so each object of a channel is a cache miss. The arrays
stay in the cache, and one copy of an array expires the frames of all channels. See journal/node-hot-path.md.
"""

from array import array
from bisect import bisect_right
from collections import deque
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple
from weakref import WeakValueDictionary

from relaytree.model.node_plan import NO_NODE
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.core.buffers.expiry_history import HISTORY_DURATION_S, ExpiryHistory
from relaytree.node.core.wire import FRAME_HEADER_SIZE, FRAME_ROUTING_HEADER
from relaytree.node.interface import Buffer, ChannelListener

STAGE_SIZE = 32  # A power of two.


@dataclass(slots=True, weakref_slot=True, eq=False)
class Receivers:
    """Channels with the same receivers share one instance, so that their adjacent frames are queued as one buffer."""

    queues: tuple[list[Buffer], ...]
    listener: ChannelListener | None


NO_RECEIVERS = Receivers((), None)


class _Checkpoint(NamedTuple):
    time_s: float
    last_sequences: "array[int]"
    end_position: int


class ChannelTable:
    """Each channel has a *slot*, which is its index in the arrays. Slot 0 belongs to no channel.

    A frame's *position* is its offset in the concatenation of all buffers that were ever stored.
    """

    def __init__(self) -> None:
        self.slots = array("I")  # By channel index. Valid only together with `steady_sources`.
        self.steady_sources = [NO_NODE]  # The hot path forwards the channel's frames from this parent.
        self.receivers = [NO_RECEIVERS]  # Valid only while the channel has a steady source.
        self.watermarks = array("q", [0])
        self.last_sequences = array("q", [0])
        self.keyframe_sequences = array("q", [0])
        self.expired_sequences = array("q", [0])
        # The hot path writes a frame's position to index `slot * STAGE_SIZE + sequence % STAGE_SIZE`, and calls
        # `collect_tail` at the end of the slot's range.
        self.staged_positions = array("q", [0] * STAGE_SIZE)
        self._tails = [array("q")]
        self._tail_sequences = array("q", [0])  # Of the last frame in each tail. Later frames are staged.
        self._free_slots: list[int] = []
        self._shared_receivers: WeakValueDictionary[frozenset[int], Receivers] = WeakValueDictionary()
        self._checkpoints: deque[_Checkpoint] = deque()
        self._expired_checkpoints: deque[_Checkpoint] = deque()  # Of the last `HISTORY_DURATION_S`, and one before.
        self._buffers: list[Buffer] = []
        self._buffer_positions = array("q")
        self._last_buffer: Buffer | None = None  # If it was stored after the last checkpoint.
        self._last_position = self._end_position = 0

    def allocate_slot(self, channel: int) -> int:
        if not self._free_slots:
            self._free_slots.append(len(self._tails))
            self.steady_sources.append(NO_NODE)
            self.receivers.append(NO_RECEIVERS)
            self._tails.append(array("q"))
            self.staged_positions.extend([0] * STAGE_SIZE)
            for counters in self._get_counter_arrays():
                counters.append(0)
        self.slots.extend([0] * (channel + 1 - len(self.slots)))
        slot = self.slots[channel] = self._free_slots.pop()
        return slot

    def release_slot(self, channel: int) -> None:
        slot, self.slots[channel] = self.slots[channel], 0
        self.steady_sources[slot], self.receivers[slot], self._tails[slot] = NO_NODE, NO_RECEIVERS, array("q")
        for counters in self._get_counter_arrays():
            counters[slot] = 0
        self._free_slots.append(slot)
        if len(self._free_slots) == len(self._tails) - 1:  # A node without channels has no timer to expire them.
            self._checkpoints.clear()
            self._expired_checkpoints.clear()
            self._drop_buffers(self._end_position)
            self._last_buffer = None

    def set_steady_source(
        self, slot: int, source: int, queues: list[list[Buffer]], listener: ChannelListener | None
    ) -> None:
        receivers = Receivers(tuple(queues), listener)
        if listener is None:
            receivers = self._shared_receivers.setdefault(frozenset(map(id, queues)), receivers)
        self.steady_sources[slot], self.receivers[slot] = source, receivers

    def collect_tail(self, slot: int) -> "array[int]":
        """Return the positions of the consecutive frames that end at the last sequence number."""
        tail, tail_sequence, last_sequence = self._tails[slot], self._tail_sequences[slot], self.last_sequences[slot]
        if last_sequence > tail_sequence:
            index = slot * STAGE_SIZE + (tail_sequence + 1) % STAGE_SIZE
            tail += self.staged_positions[index : index + last_sequence - tail_sequence]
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
        """Keep `buffer` until the frames that are known now have expired. Return the position of its first byte."""
        if buffer is not self._last_buffer:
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
        expiries = [
            (new.last_sequences[slot] - old.last_sequences[slot], new.time_s + REPLAY_DURATION_S)
            for new, old in pairwise(reversed(self._expired_checkpoints))
            if new.last_sequences[slot] > old.last_sequences[slot] > 0
        ]
        return ExpiryHistory(self.expired_sequences[slot] + 1, expiries)

    def has_advanced_since(self, slot: int, time_s: float) -> bool:
        """Return whether a checkpoint after `time_s` has a lower last sequence number than the present one."""
        checkpoint = next((each for each in self._checkpoints if each.time_s >= time_s), None)
        sequences = () if checkpoint is None else checkpoint.last_sequences
        return slot < len(sequences) and sequences[slot] < self.last_sequences[slot]

    def _drop_buffers(self, end_position: int) -> None:
        count = bisect_right(self._buffer_positions, end_position - 1)
        del self._buffers[:count], self._buffer_positions[:count]

    def _get_counter_arrays(self) -> list["array[int]"]:
        arrays = [self.watermarks, self.last_sequences, self.keyframe_sequences, self.expired_sequences]
        checkpoints = *self._checkpoints, *self._expired_checkpoints
        return [*arrays, self._tail_sequences, *(checkpoint.last_sequences for checkpoint in checkpoints)]
