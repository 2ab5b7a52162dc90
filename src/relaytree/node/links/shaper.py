"""The send queues of one link, and the token bucket that keeps it within its reservation.

Live frames and control messages share one FIFO queue. Replayed and excess frames are sent only while that queue is
empty, as fragments that fit the available tokens, so they never occupy the link when a live frame arrives. A large live
frame that must wait for tokens is split too, so that the receiver can forward its first bytes meanwhile.
"""

import heapq
import math
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, Load, compute_burst_kbit
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.interface import Buffer
from relaytree.node.links.wire import (
    FRAGMENT_HEADER_SIZE,
    FRAME_ROUTING_HEADER,
    MessageKind,
    encode_fragment,
    get_payload_range,
    is_end_of_frame,
    split_frames,
)
from relaytree.node.recovery.replay_buffer import ReplayBuffer

Clock = Callable[[], float]

MAX_BUFFER_COUNT = 1024  # IOV_MAX
# A link that waits for tokens sends at least this often, so that its receiver never takes it for silent.
MAX_TOKEN_WAIT_S = 0.02
TOKEN_WAIT_DURATION_S = 1.25 * MAX_TOKEN_WAIT_S  # Outlasts the pause between two fragments.
# Not used by the bucket: it covers the TLS record headers of one write.
BURST_MARGIN_BYTES = 512
# The kernel holds about this much unsent data, which leaves as one burst when the path or the receiver resumes.
UNSENT_DURATION_S = 0.01
MIN_UNSENT_BYTES = 16384
# Low-priority frames leave the tokens for one keyframe of each channel and for jitter, but may take this top part.
SPARE_DURATION_S = 0.015
SPARE_BYTES = 8192
JITTER_DURATION_S = 0.1
# A repair leaves only the typical keyframe backlog, less what the spare rate refills until this long after its
# deadline. Taking more would make keyframes late long after the failure.
REFILL_DURATION_S = 0.3
MIN_FRAGMENT_BYTES = 1024
# A live fragment has the larger of these sizes. A receiver polls once per tick, so shorter ones would save no delay.
LIVE_FRAGMENT_DURATION_S = 0.005
MIN_LIVE_FRAGMENT_BYTES = 32768

_LIVE_KINDS = MessageKind.FRAME, MessageKind.LIVE_FRAGMENT


class Connection(Protocol):
    def send_buffers(self, buffers: Sequence[Buffer]) -> int:
        """Write without blocking, and return the number of bytes that were accepted."""

    def compute_wire_size(self, size: int) -> int:
        """Return the TCP payload size of one write of `size` bytes."""

    def set_unsent_limit(self, size: int) -> None: ...

    def confirm_consumption(self, size: int) -> None:
        """Record that the peer's process has read the first `size` bytes that `send_buffers` accepted."""

    def close(self) -> None: ...


class BackgroundQueue:
    """The low-priority frames of one subscription. It holds sequence numbers, so expired frames use no memory."""

    __slots__ = ("frames", "repair_deadline_s", "sequences")

    def __init__(self, frames: Mapping[int, Buffer]) -> None:
        self.frames = frames
        self.sequences: list[int] = []  # A heap.
        self.repair_deadline_s = 0.0  # Until this time the frames have repair priority.

    def drop_expired_sequences(self) -> None:
        while self.sequences and self.sequences[0] not in self.frames:
            heapq.heappop(self.sequences)


class RepairQueue(BackgroundQueue):
    """The frames that running streams lack. Overdue frames move to `viewer_replay`, so that they precede no others."""

    __slots__ = ("viewer_replay",)
    frames: ReplayBuffer

    def __init__(self, frames: ReplayBuffer, viewer_replay: BackgroundQueue) -> None:
        super().__init__(frames)
        self.viewer_replay = viewer_replay

    def pop_overdue_sequences(self) -> list[int]:
        """If the first frame is overdue, remove it and the demoted frames of the same hole, which one gap covers."""
        first_sequence = self.sequences[0]
        if not self.frames.is_frame_overdue(first_sequence):
            return []
        sequences, overdue_sequences, sequence = set(self.sequences), [first_sequence], first_sequence
        while (sequence := sequence + 1) in sequences:
            if self.frames.is_frame_demoted(sequence) or self.frames.is_frame_overdue(sequence):
                overdue_sequences.append(sequence)
        self.sequences = sorted(sequences.difference(overdue_sequences))
        return overdue_sequences


def _get_frame_key(message: Buffer) -> tuple[int, int] | None:
    """Return the channel and the sequence number of a frame or fragment, or None for a control message."""
    if message[0] == MessageKind.CONTROL:
        return None
    _, channel, _, _, _, sequence = FRAME_ROUTING_HEADER.unpack_from(message)
    return channel, sequence


class Shaper:
    def __init__(self, clock: Clock, is_new_link: bool) -> None:
        self._clock = clock
        # A link that is older than this process starts empty: a previous process may have sent a burst of any size.
        self.bucket = TokenBucket(clock())
        self._max_capacity = 0.0 if is_new_link else math.inf
        self.rate_kbps = 0
        self.sent_bytes = 0
        self.connection: Connection | None = None
        # Live messages since the last flush. The hot path appends to this list, also several frames as one buffer.
        self.queue: list[Buffer] = []
        self.has_backlog = False  # A flush is required even if `queue` is empty.
        self.backlog_bytes = 0
        self._backlog: deque[Buffer] = deque()
        self._is_inside_message = False  # The first item of the backlog is the rest of a partly sent message.
        # Ordered sets, each served round-robin.
        self._repair_queues: dict[BackgroundQueue, None] = {}
        self._spare_queues: dict[BackgroundQueue, None] = {}
        self._fragmented_queue: BackgroundQueue | None = None  # Its frame `_fragmented_sequence` is partly sent.
        self._fragmented_sequence = self._fragment_offset = 0
        self._unsent_limit = MIN_UNSENT_BYTES
        self._live_rate, self._live_burst_bytes, self._typical_burst_bytes = 0.0, math.inf, math.inf
        # A keyframe that a failure missed may use the tokens that are left for it, until the end of its repair.
        self._missed_keyframe_bytes, self._missed_keyframe_end_s = 0, 0.0

    def set_load(self, load: Load) -> None:
        """Set the summed load of the live channels, for which low-priority frames leave tokens."""
        self._live_rate = load[0] * 125
        self._typical_burst_bytes = compute_burst_kbit(load) * 125
        self._live_burst_bytes = 2 * self._typical_burst_bytes + self._live_rate * JITTER_DURATION_S

    def set_rate(self, rate_kbps: int) -> None:
        if rate_kbps == self.rate_kbps:
            return
        self.rate_kbps, rate = rate_kbps, rate_kbps * 125.0
        capacity = rate * BURST_DURATION_S + BURST_SIZE_BYTES - BURST_MARGIN_BYTES
        self.bucket.set_rate(self._clock(), rate, capacity)
        # An interval across a change may use the largest burst size, so capacity that is new to the link starts full.
        self.bucket.tokens += max(0.0, capacity - self._max_capacity)
        self._max_capacity = max(capacity, self._max_capacity)
        self._unsent_limit = MIN_UNSENT_BYTES + int(rate * UNSENT_DURATION_S)
        if self.connection is not None:
            self.connection.set_unsent_limit(self._unsent_limit)

    def set_connection(self, connection: Connection | None) -> None:
        """Replace the connection and drop every queued message. The bucket keeps its balance."""
        self.connection = connection
        for collection in (self.queue, self._backlog, self._repair_queues, self._spare_queues):
            collection.clear()
        self.has_backlog, self.backlog_bytes, self._fragmented_queue = False, 0, None
        self._is_inside_message = False
        if connection is not None:
            connection.set_unsent_limit(self._unsent_limit)

    def charge_bytes(self, size: int) -> None:
        # The time is read after the write. A process that was descheduled before it earns no tokens for that time.
        self.bucket.consume_tokens(self._clock(), size)
        self.sent_bytes += size

    def add_background_frame(self, queue: BackgroundQueue, sequence: int, repair_deadline_s: float) -> None:
        queue.drop_expired_sequences()
        heapq.heappush(queue.sequences, sequence)
        queue.repair_deadline_s = repair_deadline_s
        if repair_deadline_s > (now_s := self._clock()):
            if now_s >= self._missed_keyframe_end_s:
                self._missed_keyframe_bytes = 0
            frame = queue.frames.get(sequence)
            if frame is not None and FRAME_ROUTING_HEADER.unpack_from(frame)[3] & KEYFRAME_FLAG:
                self._missed_keyframe_bytes += len(frame)
                self._missed_keyframe_end_s = repair_deadline_s
            self._spare_queues.pop(queue, None)
            self._repair_queues[queue] = None
        elif queue not in self._repair_queues:
            self._spare_queues[queue] = None
        self.has_backlog = True

    def remove_background_queue(self, queue: BackgroundQueue) -> None:
        self._repair_queues.pop(queue, None)
        self._spare_queues.pop(queue, None)
        if queue is self._fragmented_queue:
            self._fragmented_queue = None

    def count_background_bytes(self) -> int:
        queues = (*self._repair_queues, *self._spare_queues)
        return sum(len(queue.frames.get(sequence, b"")) for queue in queues for sequence in queue.sequences)

    def get_first_sequences(self, queue: BackgroundQueue) -> list[int]:
        """Return the lowest queued sequence number of `queue`, and that of its partly sent frame, if they exist."""
        return queue.sequences[:1] + ([self._fragmented_sequence] if queue is self._fragmented_queue else [])

    def is_bucket_nearly_full(self, now_s: float) -> bool:
        return self.bucket.refill_tokens(now_s) >= self._compute_spare_reserve_bytes() - SPARE_BYTES

    def send_first(self, message: bytes) -> None:
        """Queue a control message behind only the first message of the backlog, which may be partly sent."""
        if self._backlog:
            self._backlog.insert(1, message)
            self.backlog_bytes += len(message)
        else:
            self.queue.insert(0, message)

    def remove_backlog_frames(self) -> list[Buffer]:
        """Remove the live frames of the backlog, except for its first message. Return the last message of each."""
        if not self._backlog:
            return []
        first_message, *messages = self._backlog
        frames = [message for message in messages if message[0] in _LIVE_KINDS and is_end_of_frame(message)]
        keys = set(map(_get_frame_key, frames))
        self._backlog = deque(
            [first_message, *(message for message in messages if _get_frame_key(message) not in keys)]
        )
        self.backlog_bytes = sum(map(len, self._backlog))
        return frames

    def flush(self, now_s: float) -> float:
        """Send what the bucket allows. Return the delay until the next flush, which is infinite if nothing is left."""
        connection, queue = self.connection, self.queue
        assert connection is not None
        size = sum(map(len, queue))
        if not self.has_backlog and len(queue) <= MAX_BUFFER_COUNT:
            wire_size = connection.compute_wire_size(size)
            if wire_size <= self.bucket.tokens or wire_size <= self.bucket.refill_tokens(now_s):
                sent_size = connection.send_buffers(queue)
                if sent_size == size:
                    self.charge_bytes(wire_size)
                    queue.clear()
                    return math.inf
                self._move_queue_to_backlog(size)
                self._finish_write(connection, sent_size, size)
                return 0.0
        self._move_queue_to_backlog(size)
        tokens = self.bucket.refill_tokens(now_s)
        budget = 2 * int(tokens) - connection.compute_wire_size(int(tokens)) if tokens > 0 else 0
        for overdue_queue in [queue for queue in self._repair_queues if queue.repair_deadline_s <= now_s]:
            del self._repair_queues[overdue_queue]
            self._spare_queues[overdue_queue] = None
        self._add_fragments(budget)
        while self._backlog and budget > 0:
            buffers, size = self._select_buffers(budget)
            if not self._finish_write(connection, connection.send_buffers(buffers), size):
                return 0.0
            budget -= connection.compute_wire_size(size)
        return self._compute_flush_delay_s()

    def _move_queue_to_backlog(self, size: int) -> None:
        for buffer in self.queue:
            self._backlog.extend(split_frames(buffer))
        self.backlog_bytes += size
        self.queue.clear()
        self.has_backlog = True

    def _select_buffers(self, budget: int) -> tuple[list[Buffer], int]:
        """Return the first `budget` bytes of the backlog, or as many as one write takes, and their number."""
        buffers: list[Buffer] = []
        size = 0
        for buffer in self._backlog:
            if size + len(buffer) > budget:
                if self._split_live_frame(len(buffers)):
                    return self._select_buffers(budget)
                return [*buffers, memoryview(buffer)[: budget - size]], budget
            buffers.append(buffer)
            size += len(buffer)
            if size == budget or len(buffers) == MAX_BUFFER_COUNT:
                break
        return buffers, size

    def _split_live_frame(self, index: int) -> bool:
        """Replace the message at `index` of the backlog by fragments, and return True, if it is large and unsent."""
        message = self._backlog[index]
        max_size = max(MIN_LIVE_FRAGMENT_BYTES, int(self.bucket.rate * LIVE_FRAGMENT_DURATION_S))
        is_partly_sent = index == 0 and self._is_inside_message
        if is_partly_sent or len(message) <= FRAGMENT_HEADER_SIZE + max_size or message[0] not in _LIVE_KINDS:
            return False
        del self._backlog[index]
        self.backlog_bytes -= len(message)
        for offset in reversed(get_payload_range(message)[::max_size]):
            fragment = encode_fragment(MessageKind.LIVE_FRAGMENT, message, offset, max_size)
            self._backlog.insert(index, fragment)
            self.backlog_bytes += len(fragment)
        return True

    def _finish_write(self, connection: Connection, sent_size: int, size: int) -> bool:
        """Remove `sent_size` bytes from the backlog, and return whether the connection accepted all `size` bytes."""
        if sent_size:
            self.charge_bytes(connection.compute_wire_size(sent_size))
        self.backlog_bytes -= sent_size
        backlog, remaining_size = self._backlog, sent_size
        while remaining_size and remaining_size >= len(backlog[0]):
            remaining_size -= len(backlog.popleft())
            self._is_inside_message = False
        if remaining_size:
            backlog[0], self._is_inside_message = memoryview(backlog[0])[remaining_size:], True
        if sent_size < size:
            # The kernel may exceed its unsent limit by one segment of up to BURST_SIZE_BYTES.
            ceiling = self.bucket.capacity - self._unsent_limit - BURST_SIZE_BYTES
            self.bucket.tokens = min(self.bucket.tokens, max(ceiling, MIN_FRAGMENT_BYTES))
        return sent_size == size

    def _compute_spare_reserve_bytes(self) -> float:
        return min(self._live_burst_bytes, self.bucket.capacity - self.bucket.rate * SPARE_DURATION_S - SPARE_BYTES)

    def _compute_reserve_bytes(self) -> float:
        """Return the balance that the next low-priority frame leaves in the bucket."""
        reserve_bytes = self._compute_spare_reserve_bytes()
        if not self._repair_queues:
            return reserve_bytes
        refill_s = next(iter(self._repair_queues)).repair_deadline_s + REFILL_DURATION_S - self._clock()
        refill_bytes = max(0.0, self.bucket.rate - self._live_rate) * refill_s
        return max(0.0, min(reserve_bytes, self._typical_burst_bytes) - refill_bytes - self._missed_keyframe_bytes)

    def _add_fragments(self, budget: int) -> None:
        """Append low-priority frames to the backlog, as far as `budget` covers the whole backlog."""
        while queues := self._repair_queues or self._spare_queues:
            reserve = int(self._compute_reserve_bytes())
            room = budget - reserve - self.backlog_bytes - FRAGMENT_HEADER_SIZE
            if room < MIN_FRAGMENT_BYTES:
                return
            queue = self._fragmented_queue
            if queue is None or queue not in queues or self._fragmented_sequence not in queue.frames:
                if queue is not None:  # A repair preempts it; it starts again later.
                    heapq.heappush(queue.sequences, self._fragmented_sequence)
                    self._fragmented_queue = None
                queue = next(iter(queues))
                queue.drop_expired_sequences()
                if not queue.sequences:
                    del queues[queue]
                    continue
                if isinstance(queue, RepairQueue) and (overdue_sequences := queue.pop_overdue_sequences()):
                    for sequence in overdue_sequences:
                        self.add_background_frame(queue.viewer_replay, sequence, 0.0)
                    continue
                self._fragmented_queue, self._fragment_offset = queue, 0
                self._fragmented_sequence = heapq.heappop(queue.sequences)
            if self._add_fragment(queue, room):
                self._fragmented_queue = None
                del queues[queue]
                if queue.sequences:
                    queues[queue] = None

    def _add_fragment(self, queue: BackgroundQueue, room: int) -> bool:
        """Append the next part of the fragmented frame, and return whether it is the last."""
        frame = queue.frames[self._fragmented_sequence]
        fragment = encode_fragment(MessageKind.FRAGMENT, frame, self._fragment_offset, room)
        self._fragment_offset += len(fragment) - FRAGMENT_HEADER_SIZE
        self._backlog.append(fragment)
        self.backlog_bytes += len(fragment)
        return is_end_of_frame(fragment)

    def _compute_flush_delay_s(self) -> float:
        if self._backlog:
            return min(self.bucket.compute_wait_s(len(self._backlog[0])), MAX_TOKEN_WAIT_S)
        if self._repair_queues or self._spare_queues:
            reserve = self._compute_reserve_bytes()
            return min(self.bucket.compute_wait_s(reserve + SPARE_BYTES), MAX_TOKEN_WAIT_S)
        self.has_backlog = False
        return math.inf
