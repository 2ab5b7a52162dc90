"""The parts of a `Channel` that refer to no subscription. Only their own methods assign their fields."""

import math
from dataclasses import dataclass

from relaytree.model.refusal import Refusal
from relaytree.node.core.buffers.paced_queue import NO_PACING, PacingState
from relaytree.node.interface import ChannelListener


@dataclass(slots=True)
class StreamState:
    """What the origin last said about the stream, in a keepalive or a grant."""

    has_publisher: bool = False
    ended_sequence: int = 0
    keepalive_watermark: int = 0  # The origin's watermark in the latest keepalive.
    keepalive_time_ms: int = 0  # When the origin sent that keepalive, on this node's clock.

    def set_publisher_state(self, has_publisher: bool, ended_sequence: int) -> None:
        self.has_publisher, self.ended_sequence = has_publisher, ended_sequence

    def record_keepalive(self, watermark: int, time_ms: int) -> None:
        self.keepalive_watermark, self.keepalive_time_ms = watermark, time_ms


@dataclass(slots=True)
class ViewerState:
    """The node's own viewers."""

    listener: ChannelListener | None = None  # `watcher`, from its first `handle_grant` on.
    watcher: ChannelListener | None = None
    count: int = 0
    watch_time_s: float = math.inf  # When `watcher` was set.
    is_join_slow: bool = False  # `watcher` has waited for its first grant for `JOIN_REPORT_DELAY_S`, or will.
    notified_refusal: Refusal | None = None  # As last told to `watcher`.

    def set_watcher(self, watcher: ChannelListener, now_s: float) -> None:
        self.watcher, self.listener, self.notified_refusal, self.watch_time_s = watcher, None, None, now_s

    def remove_watcher(self) -> None:
        self.watcher = self.listener = None

    def set_count(self, count: int) -> None:
        self.count = count

    def set_join_slow(self, is_join_slow: bool) -> None:
        self.is_join_slow = is_join_slow

    def notify_grant(self, last_sequence: int) -> None:
        """Pass the frames above `last_sequence` to `watcher`."""
        assert self.watcher is not None
        self.listener = self.watcher
        self.listener.handle_grant(last_sequence)

    def detach_listener(self) -> ChannelListener | None:
        """Return `listener`, which gets no frame until the next grant."""
        listener, self.listener = self.listener, None
        return listener

    def notify_refusal(self, refusal: Refusal) -> None:
        if self.watcher is not None and refusal != self.notified_refusal:
            self.notified_refusal = refusal
            self.watcher.handle_refusal(refusal)

    def clear_refusal(self) -> None:
        self.notified_refusal = None


@dataclass(slots=True)
class SlowdownState:
    """Whether the channel's path delays its frames, and since when."""

    slow_path_time_s: float = -math.inf  # When it last learned that its present path is slow.
    late_repair_time_s: float = -math.inf  # Its path then stays slow until the lost frames have ended its streams.
    start_s: float = -math.inf  # When the queue that makes its path slow began.
    deadline_s: float = math.inf  # Its streams end then if its path is still slow and they are not live.

    def start_deadline(self, start_s: float, deadline_s: float) -> None:
        self.start_s, self.deadline_s = start_s, deadline_s

    def clear_deadline(self) -> None:
        self.deadline_s = math.inf

    def record_slow_path(self, now_s: float) -> None:
        self.slow_path_time_s = now_s

    def clear_slow_path(self) -> None:
        self.slow_path_time_s = -math.inf

    def record_late_repair(self, now_s: float) -> None:
        self.late_repair_time_s = now_s


@dataclass(slots=True)
class CatchUpState:
    """What the node knows about a catch-up apart from its active upstream's notices."""

    has_takeover: bool = False  # The node's present catch-up includes a retained GOP.
    own_pacing_state: PacingState = NO_PACING  # Of the frames that an origin sends, or of the latest lost upstream.

    def set_takeover(self, has_takeover: bool) -> None:
        self.has_takeover = has_takeover

    def set_pacing_state(self, state: PacingState) -> None:
        self.own_pacing_state = state
