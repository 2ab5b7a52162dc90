"""When an outgoing link with subscriptions sends a heartbeat. See journal/silent-failures.md.

Frames count as heartbeats, so a link with video makes no write for one. A *sparse* link has only a few frames or
keepalives per second, or only channels of under ten frames per second. Its target is told to tolerate the pauses
between them, so it sends none either.
"""

import math
from collections.abc import Iterable

from relaytree.node.core.links.shaper import Shaper
from relaytree.node.timing import CHECK_INTERVAL_S, HEARTBEAT_INTERVAL_S, KEEPALIVE_INTERVAL_S, PING_INTERVAL_S

# A heartbeat waits for a check, so it is due before the interval has passed: after another one, and after a write.
_DUE_INTERVAL_S = 0.8 * HEARTBEAT_INTERVAL_S
_DUE_PAUSE_S = HEARTBEAT_INTERVAL_S - 0.9 * CHECK_INTERVAL_S
# After a write, a sparse link's heartbeat is due after the first time, and must be sent within the second.
SPARSE_DUE_PAUSE_S, MAX_SPARSE_PAUSE_S = (
    KEEPALIVE_INTERVAL_S + _DUE_PAUSE_S,
    KEEPALIVE_INTERVAL_S + HEARTBEAT_INTERVAL_S,
)
# Thresholds of the number of writes in `PING_INTERVAL_S`, without those for heartbeats.
MAX_SPARSE_WRITE_COUNT = 7
MIN_DENSE_WRITE_COUNT = 10


class HeartbeatTimer:
    __slots__ = ("_heartbeat_time_s", "_window_start_s", "_write_count", "deadline_s", "is_sparse", "window_end_s")

    def __init__(self) -> None:
        self.reset_traffic_history()

    def reset_traffic_history(self) -> None:
        """Return to the state that the target assumes when it sends the first request on an idle link."""
        self.is_sparse = False
        self.deadline_s = self.window_end_s = self._heartbeat_time_s = self._window_start_s = -math.inf
        self._write_count = 0  # The shaper's at the start of the window, plus the heartbeats since.

    def start_window(self, shaper: Shaper, frame_rates: Iterable[float], now_s: float) -> None:
        """Call this after `window_end_s`, with the frame rates of the link's channels."""
        # Channels with longer frame intervals than that of heartbeats fill each other's pauses only by chance.
        is_sparse = max(frame_rates, default=math.inf) * HEARTBEAT_INTERVAL_S < 1
        if not is_sparse and self._window_start_s > -math.inf:
            write_count = (shaper.write_count - self._write_count) * PING_INTERVAL_S / (now_s - self._window_start_s)
            is_sparse = round(write_count) <= (MIN_DENSE_WRITE_COUNT - 1 if self.is_sparse else MAX_SPARSE_WRITE_COUNT)
        if is_sparse != self.is_sparse:
            self.is_sparse, self._heartbeat_time_s = is_sparse, math.inf
        self._window_start_s, self.window_end_s, self._write_count = now_s, now_s + PING_INTERVAL_S, shaper.write_count

    def is_heartbeat_due(self, shaper: Shaper, now_s: float) -> bool:
        """If it returns True, send a heartbeat. Call this again by `deadline_s`."""
        extra_pause_s = KEEPALIVE_INTERVAL_S if self.is_sparse else 0.0
        due_time_s = max(shaper.write_time_s + _DUE_PAUSE_S, self._heartbeat_time_s + _DUE_INTERVAL_S) + extra_pause_s
        is_due = now_s >= due_time_s or self._heartbeat_time_s == math.inf  # The target must learn of a change.
        if is_due:
            self._heartbeat_time_s = now_s
            self._write_count += not shaper.queue
        pause_start_s = now_s if is_due or shaper.queue else shaper.write_time_s
        self.deadline_s = pause_start_s + MAX_SPARSE_PAUSE_S if self.is_sparse else now_s
        return is_due
