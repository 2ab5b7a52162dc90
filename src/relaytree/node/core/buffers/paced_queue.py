"""The live messages of one subscription during a catch-up (sans-I/O). `paced_subscriptions` releases them."""

from collections import deque
from typing import NamedTuple

from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.wire import (
    FRAGMENT_HEADER_SIZE,
    FRAME_ROUTING_HEADER,
    MessageKind,
    encode_fragment,
    get_payload_range,
    split_frames,
)
from relaytree.node.interface import Buffer


class PacingState(NamedTuple):
    """What pacing has done to the messages that follow on a subscription."""

    wait_ms: int = 0  # At the origin and in every `PacedQueue` of the path.
    lag_ms: int = 0  # How far the subscription is behind the frames that the origin has numbered.
    requested_kbps: int = 0  # Above the mean rate.

    @property
    def is_delayed(self) -> bool:
        return bool(self.wait_ms or self.lag_ms)


NO_PACING = PacingState()


class PacedMessage(NamedTuple):
    data: Buffer
    arrival_time_s: float
    earlier_wait_ms: int  # Before it reached this queue.


class PacedQueue:
    def __init__(self, now_s: float, start_position: tuple[int, int] = (0, 0)) -> None:
        self._start_position = start_position  # A sequence number, and the bytes of that frame that the child has.
        self.new_messages: list[Buffer] = []  # Replaces `Shaper.queue`.
        self.messages: deque[PacedMessage] = deque()
        self.size_bytes = 0
        self.bucket = TokenBucket(now_s)  # Of the channel's mean rate, which it gets on a full link too.
        self.requested_kbps = 0  # Above the mean rate, for `messages`.
        self.announced_state = NO_PACING
        self.announcement_time_s = now_s
        self.progress_time_s = now_s  # When the end of a frame or a keepalive last left.
        self.empty_time_s = self.timely_time_s = now_s  # When no message last waited, and when none was late.
        self.has_takeover = False  # It has received a retained GOP.
        self._sent_size = 0  # Of the first message's payload.

    def collect_messages(self, earlier_wait_ms: int, now_s: float) -> None:
        for buffer in self.new_messages:
            for data in filter(None, map(self._trim_message, split_frames(buffer))):
                self.messages.append(PacedMessage(data, now_s, earlier_wait_ms))
                self.size_bytes += len(data)
        self.new_messages.clear()

    def _trim_message(self, data: Buffer) -> Buffer:
        """Return `data` without the bytes that the child has from its previous parent."""
        sequence, offset = self._start_position
        if not offset or data[0] == MessageKind.CONTROL or FRAME_ROUTING_HEADER.unpack_from(data)[5] != sequence:
            return data
        if offset <= (offsets := get_payload_range(data)).start:
            return data
        return encode_fragment(MessageKind.LIVE_FRAGMENT, data, offset, len(data)) if offset in offsets else b""

    def clear_messages(self) -> None:
        self.messages.clear()
        self.new_messages.clear()
        self.size_bytes = self._sent_size = 0

    def get_wait_s(self, now_s: float) -> float:
        return now_s - self.messages[0].arrival_time_s if self.messages else 0.0

    def get_next_size(self) -> int:
        return len(self.messages[0].data) - self._sent_size

    def find_first_sequence(self) -> int | None:
        """Return the sequence number of the oldest frame that has not completely left."""
        for data in (*(each.data for each in self.messages), *self.new_messages):
            if data[0] != MessageKind.CONTROL:
                return int(FRAME_ROUTING_HEADER.unpack_from(data)[5])
        return None

    def pop_message(self, max_size: int) -> Buffer:
        """Return the oldest message, or a fragment with `max_size` bytes of its payload."""
        data, size = self.messages[0].data, self.get_next_size()
        is_complete = data[0] == MessageKind.CONTROL or size <= max_size + FRAGMENT_HEADER_SIZE
        size = size if is_complete else max_size
        if self._sent_size or not is_complete:
            offset = get_payload_range(data).start + self._sent_size
            data = encode_fragment(MessageKind.LIVE_FRAGMENT, data, offset, size)
        if is_complete:
            self.messages.popleft()
        self.size_bytes -= size
        self._sent_size = 0 if is_complete else self._sent_size + size
        return data
