"""The send queues of one link, and the token bucket that keeps it within its reservation.

Live frames and control messages share one FIFO queue. Requested frames follow as fragments that fit the spare tokens,
so they do not occupy the link when a live frame arrives. A large live frame that must wait for tokens is split too, so
that the receiver can forward its first bytes meanwhile.
"""

import math
from collections import deque
from collections.abc import Callable, Container, Mapping, Sequence
from itertools import islice
from typing import NamedTuple, Protocol

from relaytree.model.rate_requests import Purpose
from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, Load, compute_burst_kbit
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.buffers.replay_queue import QueuedFrame, ReplayQueue
from relaytree.node.core.buffers.send_queue import NO_QUEUE, NOT_SENT, SendQueue
from relaytree.node.core.links.flush_kernels import ShaperState, charge_write, compute_wire_size, has_tokens
from relaytree.node.core.wire import (
    CONTROL_KIND,
    FRAGMENT_HEADER_SIZE,
    FRAGMENT_KIND,
    FRAME_HEADER_SIZE,
    FRAME_KIND,
    FRAME_ROUTING_HEADER,
    MessageKind,
    encode_fragment,
    get_payload_range,
    is_end_of_frame,
    split_frames,
)
from relaytree.node.interface import Buffer
from relaytree.node.origin_clocks import OriginClocks
from relaytree.node.timing import RESPONSE_MARGIN_S, SUSPICION_TIMEOUT_S

Clock = Callable[[], float]

# A link that waits for tokens sends at least this often, so that its receiver never takes it for silent.
MAX_TOKEN_WAIT_S = 0.02
TOKEN_WAIT_DURATION_S = 1.25 * MAX_TOKEN_WAIT_S  # Outlasts the pause between two fragments.
# Not used by the bucket: it covers the TLS record headers of one write.
BURST_MARGIN_BYTES = 512
# The kernel holds about this much unsent data, which leaves as one burst when the path or the receiver resumes.
UNSENT_DURATION_S = 0.01
MIN_UNSENT_BYTES = 16384
# Low-priority frames leave the tokens for the channels' bursts and for jitter, but may take this top part. It grows
# with the interval between two flushes, up to `JITTER_DURATION_S`. See journal/bugs/RS1-replay-on-a-busy-sender.md.
SPARE_DURATION_S = 0.015
SPARE_BYTES = 8192
JITTER_DURATION_S = 0.1
MIN_FRAGMENT_BYTES = 1024
# A live fragment has the larger of these sizes. A receiver polls once per tick, so shorter ones would save no delay.
LIVE_FRAGMENT_DURATION_S = 0.005
MIN_LIVE_FRAGMENT_BYTES = 32768

_LIVE_KINDS = MessageKind.FRAME, MessageKind.LIVE_FRAGMENT


class TcpWindow(NamedTuple):
    size_bytes: int  # The lower of the congestion window and the receiver's window.
    free_bytes: int  # Without the bytes that are unsent or unacknowledged.
    round_trip_s: float  # The lowest that the connection has had.
    queue_delay_s: float  # The present round trip exceeds it by this much.
    has_expired: bool  # The kernel has reduced the window, because the connection is idle.


class Connection(Protocol):
    handle: int  # Identifies it to `Environment.send_writes`.
    # A write is divided into records of at most this size, each of which adds this overhead.
    record_size_bytes: int
    record_overhead_bytes: int

    def send_buffers(self, buffers: Sequence[Buffer]) -> int:
        """Write without blocking, and return the number of bytes that were accepted."""

    def set_unsent_limit(self, size: int) -> None: ...

    def get_buffered_size(self) -> int:
        """Return the accepted bytes that have not reached the kernel."""

    def read_slow_start_window(self) -> TcpWindow | None:
        """Return None if congestion has ended TCP's slow start."""

    def confirm_consumption(self, size: int) -> None:
        """Record that the peer's process has read the first `size` bytes that `send_buffers` accepted."""

    def close(self) -> None: ...


Write = tuple[Sequence[Buffer], int]  # The buffers, and then the staged ranges of the queue with that row.


def _get_frame_key(message: Buffer) -> tuple[int, int] | None:
    """Return the channel and the sequence number of a frame or fragment, or None for a control message."""
    if message[0] == MessageKind.CONTROL:
        return None
    _, channel, _, _, _, sequence = FRAME_ROUTING_HEADER.unpack_from(message)
    return channel, sequence


class Shaper(ShaperState):
    def __init__(self, clock: Clock, queue: SendQueue, is_new_link: bool) -> None:
        self._clock = clock
        # A link that is older than this process starts empty: a previous process may have sent a burst of any size.
        self.bucket = self.shared_bucket  # The field would create an object at each access.
        self._max_capacity = 0.0 if is_new_link else math.inf
        self.rate_kbps = 0
        self.write_time_s = -math.inf
        self.live_bytes = 0  # Counts what `queue` has received, but only while `has_backlog` holds.
        self.replay_start: tuple[float, int] | None = None  # While requested frames wait: the time and `live_bytes`.
        self.empty_time_s = -math.inf  # Of the latest check that found no backlog waiting for tokens.
        self.burst_end_s = -math.inf  # Until this time, a backlog results from what the publishers sent.
        self.connection: Connection | None = None
        self.queue, self.queue_row = queue, queue.row
        self._write_size = 0  # Of the write from the backlog that has started.
        self.backlog_bytes = 0
        self._backlog: deque[Buffer] = deque()
        self._is_inside_message = False  # The first item of the backlog is the rest of a partly sent message.
        self.replay_queue = ReplayQueue()  # Whoever adds a frame sets `has_backlog`.
        self._replay_flush_time_s = math.inf  # Of the latest flush, if requested frames then waited for tokens.
        self._short_write_time_s = -math.inf  # When the connection last accepted less than it was given.
        self._is_last_write_short, self._buffered_size = False, 0
        # While the socket is the limit: the balance if it had accepted the whole backlog.
        self._unblocked_bucket = TokenBucket(clock())
        self._unsent_limit = MIN_UNSENT_BYTES
        self._live_rate, self.live_burst_bytes, self._typical_burst_bytes = 0.0, math.inf, math.inf

    def set_load(self, load: Load) -> None:
        """Set the summed load of the live channels, for which low-priority frames leave tokens."""
        self._live_rate = load[0] * 125
        self._typical_burst_bytes = compute_burst_kbit(load) * 125
        self.live_burst_bytes = self._typical_burst_bytes + self._live_rate * JITTER_DURATION_S

    def set_rate(self, rate_kbps: int) -> None:
        if rate_kbps == self.rate_kbps:
            return
        self.rate_kbps, rate = rate_kbps, rate_kbps * 125.0
        capacity = rate * BURST_DURATION_S + BURST_SIZE_BYTES - BURST_MARGIN_BYTES
        self.bucket.set_rate(self._clock(), rate, capacity)
        self._unblocked_bucket.set_rate(self._clock(), rate, capacity)
        # An interval across a change may use the largest burst size, so capacity that is new to the link starts full.
        self.bucket.tokens += max(0.0, capacity - self._max_capacity)
        self._max_capacity = max(capacity, self._max_capacity)
        self._unsent_limit = MIN_UNSENT_BYTES + int(rate * UNSENT_DURATION_S)
        if self.connection is not None:
            self.connection.set_unsent_limit(self._unsent_limit)

    def set_connection(self, connection: Connection | None) -> None:
        """Replace the connection and drop every queued message. The bucket keeps its balance."""
        self.connection = connection
        self.queue.clear()
        self._backlog.clear()
        self.has_backlog, self.backlog_bytes, self.replay_queue = False, 0, ReplayQueue()
        self._is_inside_message, self._replay_flush_time_s = False, math.inf
        self.handle = 0 if connection is None else connection.handle
        if connection is not None:
            self.record_size_bytes = connection.record_size_bytes
            self.record_overhead_bytes = connection.record_overhead_bytes
            connection.set_unsent_limit(self._unsent_limit)

    def charge_bytes(self, size: int) -> None:
        charge_write(self, size, self._clock())

    def is_socket_limited(self, now_s: float) -> bool:
        """Return whether the backlog waits for the socket, which means for the network or the receiver."""
        return self.backlog_bytes > 0 and now_s < self._short_write_time_s + SUSPICION_TIMEOUT_S

    def compute_deficit_bytes(self, now_s: float) -> float:
        """Return the backlog plus the tokens that the bucket lacks, without the part that the socket has caused."""
        if self.is_socket_limited(now_s):
            return self.bucket.capacity - self._unblocked_bucket.refill_tokens(now_s)
        return self.bucket.capacity - self.bucket.refill_tokens(now_s) + self.backlog_bytes

    def compute_spare_share(self) -> float:
        return 1 - self._live_rate / self.bucket.rate if self.bucket.rate > self._live_rate else 0.0

    def compute_spare_bytes(self, burst_bytes: float, now_s: float) -> float:
        """Return the tokens that neither the queued messages nor a burst of `burst_bytes` require."""
        tokens = self.bucket.refill_tokens(now_s) - self.backlog_bytes - self.queue.size_bytes
        return tokens - self._limit_reserve_bytes(burst_bytes)

    def compute_token_wait_s(self, now_s: float) -> float:
        if not (self.backlog_bytes and self.rate_kbps):
            return 0.0
        return max(0.0, self.compute_deficit_bytes(now_s) - self.bucket.capacity) / self.bucket.rate

    def measure_backlog(self, clocks: Mapping[int, OriginClocks]) -> dict[int, tuple[int, float]]:
        """Return by channel the bytes of the live frames in the backlog, and the seconds of ingest time they span."""
        messages: dict[int, list[Buffer]] = {}
        for message in islice(self._backlog, self._is_inside_message, None):
            if message[0] in _LIVE_KINDS:
                messages.setdefault(FRAME_ROUTING_HEADER.unpack_from(message)[1], []).append(message)
        backlog = {}
        for channel, frames in messages.items():
            read_time_us = (clocks.get(channel) or OriginClocks()).read_ingest_time_us
            span_us = read_time_us(frames[-1]) - read_time_us(frames[0])
            backlog[channel] = sum(map(len, frames)), span_us / 1e6
        return backlog

    def find_oldest_frame(self) -> Buffer | None:
        """Return the first live frame or fragment of the backlog of which nothing is sent."""
        messages = islice(self._backlog, self._is_inside_message, None)
        return next((message for message in messages if message[0] in _LIVE_KINDS), None)

    def remove_backlog_frames(self, retained_channels: Container[int] = ()) -> list[Buffer]:
        """Remove the frames of the backlog, except for its first message. Return the last message of each."""
        channels = {
            message[1] << 8 | message[2] for message in islice(self._backlog, 1, None) if message[0] != CONTROL_KIND
        }
        if all(channel in retained_channels for channel in channels):  # As at each check of a full socket.
            return []
        first_message, *messages = self._backlog
        keys = list(map(_get_frame_key, messages))
        frames = {
            key: message
            for key, message in zip(keys, messages, strict=True)
            if key is not None and key[0] not in retained_channels and is_end_of_frame(message)
        }
        self._backlog = deque([first_message])
        self._backlog += (message for key, message in zip(keys, messages, strict=True) if key not in frames)
        self.backlog_bytes = sum(map(len, self._backlog))
        return list(frames.values())

    def start_flush(self, now_s: float) -> Write | None:
        """Return what the bucket allows. Its result must reach `finish_flush` before anything else is queued."""
        assert self.connection is not None
        if not self.has_backlog and has_tokens(self, self.queue.size_bytes, now_s):
            return self.queue.messages, self.queue_row
        self._move_queue_to_backlog()
        self.bucket.refill_tokens(now_s)
        if self._is_last_write_short:  # The bucket may have refilled while the process was stopped.
            self._limit_tokens()
        tokens = self.bucket.tokens
        budget = 2 * int(tokens) - compute_wire_size(self, int(tokens)) if tokens > 0 else 0
        flush_interval_s, self._replay_flush_time_s = now_s - self._replay_flush_time_s, math.inf
        if not self.is_socket_limited(now_s):
            self._add_fragments(budget, flush_interval_s, now_s)
        if not self._backlog or budget <= 0:
            return None
        buffers, self._write_size = self._select_buffers(budget)
        return buffers, NO_QUEUE

    def finish_flush(self, sent_size: int, now_s: float) -> float:
        """Return the delay until the next flush, which is infinite if nothing is left."""
        write_size = self._write_size if self.has_backlog else self.queue.size_bytes
        if sent_size == write_size and not self.has_backlog:
            self.charge_bytes(compute_wire_size(self, sent_size))
            self.queue.clear()
            return math.inf
        if sent_size == NOT_SENT:
            return 0.0
        assert self.connection is not None
        self._move_queue_to_backlog()
        is_complete = self._finish_write(self.connection, sent_size, write_size)
        return self.compute_flush_delay_s(now_s) if is_complete else 0.0

    def _move_queue_to_backlog(self) -> None:
        size = self.queue.size_bytes
        for buffer in self.queue.collect_messages():
            self._backlog += split_frames(buffer) if buffer[0] == FRAME_KIND else (buffer,)
        self.backlog_bytes += size
        self.live_bytes += size
        self._unblocked_bucket.consume_tokens(self._clock(), size)
        self.queue.clear()
        self.has_backlog = True

    def _select_buffers(self, budget: int) -> tuple[list[Buffer], int]:
        """Return the first `budget` bytes of the backlog, and their number."""
        buffers: list[Buffer] = []
        size = 0
        for buffer in self._backlog:
            if size + len(buffer) > budget:
                if self._split_live_frame(len(buffers)):
                    return self._select_buffers(budget)
                return [*buffers, memoryview(buffer)[: budget - size]], budget
            buffers.append(buffer)
            size += len(buffer)
            if size == budget:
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
        was_limited = self.is_socket_limited(self._clock())
        if sent_size:
            self.charge_bytes(compute_wire_size(self, sent_size))
        self.backlog_bytes -= sent_size
        backlog, remaining_size = self._backlog, sent_size
        while remaining_size and remaining_size >= len(backlog[0]):
            remaining_size -= len(backlog.popleft())
            self._is_inside_message = False
        if remaining_size:
            backlog[0], self._is_inside_message = memoryview(backlog[0])[remaining_size:], True
        if not backlog:
            self._short_write_time_s = -math.inf
        elif sent_size < size:
            self._short_write_time_s = now_s = self._clock()
            self._buffered_size = connection.get_buffered_size()
            if not was_limited:
                self._unblocked_bucket.refill_tokens(now_s)
                self._unblocked_bucket.tokens = self.bucket.tokens - self.backlog_bytes
            self._limit_tokens()
        self._is_last_write_short = sent_size < size
        return sent_size == size

    def _limit_tokens(self) -> None:
        """Leave room for the connection's buffer, the kernel's unsent limit, and one segment of `BURST_SIZE_BYTES`."""
        ceiling = self.bucket.capacity - self._buffered_size - self._unsent_limit - BURST_SIZE_BYTES
        self.bucket.tokens = min(self.bucket.tokens, max(ceiling, MIN_FRAGMENT_BYTES))

    def _limit_reserve_bytes(self, size: float, flush_interval_s: float = 0.0) -> float:
        """Leave room for the tokens of `flush_interval_s`, which a fuller bucket would discard by the next flush."""
        duration_s = min(max(flush_interval_s, SPARE_DURATION_S), JITTER_DURATION_S)
        return min(size, max(0.0, self.bucket.capacity - self.bucket.rate * duration_s - SPARE_BYTES))

    def _compute_reserve_bytes(self, entry: QueuedFrame, now_s: float, flush_interval_s: float = 0.0) -> float:
        """Return the balance that `entry` leaves in the bucket.

        A repair also takes the tokens that the link's spare rate repays within the recovery bound.
        """
        rate = self.bucket.rate
        reserve_bytes = self._limit_reserve_bytes(self.live_burst_bytes, flush_interval_s)
        if entry.priority is not Purpose.LIVE:
            return reserve_bytes
        keyframe_bytes = min(reserve_bytes, self._typical_burst_bytes) - self.replay_queue.missed_keyframe_bytes
        repaid_bytes = max(0.0, rate - self._live_rate) * (entry.deadline_s + RESPONSE_MARGIN_S - now_s)
        return max(keyframe_bytes - repaid_bytes, 0.0)

    def _add_fragments(self, budget: int, flush_interval_s: float, now_s: float) -> None:
        """Append requested frames to the backlog, as far as `budget` exceeds the backlog and their reserve."""
        max_reserve_bytes = self._limit_reserve_bytes(self.live_burst_bytes, flush_interval_s)
        while (entry := self.replay_queue.get_next_frame(now_s)) is not None and (frame := entry.frame) is not None:
            room = budget - self.backlog_bytes - FRAGMENT_HEADER_SIZE
            if room < max_reserve_bytes + len(frame) + MIN_FRAGMENT_BYTES:
                room -= int(self._compute_reserve_bytes(entry, now_s, flush_interval_s))
            if room < MIN_FRAGMENT_BYTES:
                self._replay_flush_time_s = now_s
                return
            fragment = encode_fragment(FRAGMENT_KIND, frame, entry.sent_size, room)
            entry.sent_size += len(fragment) - FRAGMENT_HEADER_SIZE
            self._backlog.append(fragment)
            self.backlog_bytes += len(fragment)
            if entry.sent_size == len(frame) - FRAME_HEADER_SIZE:
                entry.frame, entry.is_sent = None, True

    def compute_flush_delay_s(self, now_s: float) -> float:
        """Call this instead of `finish_flush` if `start_flush` has returned None."""
        if self._backlog:
            return min(self.bucket.compute_wait_s(len(self._backlog[0])), MAX_TOKEN_WAIT_S)
        if (entry := self.replay_queue.get_next_frame(now_s)) is not None:
            reserve_bytes = self._compute_reserve_bytes(entry, now_s)
            return min(self.bucket.compute_wait_s(reserve_bytes + SPARE_BYTES), MAX_TOKEN_WAIT_S)
        self.has_backlog = False
        return math.inf
