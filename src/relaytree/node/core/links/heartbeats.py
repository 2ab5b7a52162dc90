"""When an outgoing link with subscriptions sends a heartbeat. See journal/silent-failures.md.

Frames count as heartbeats, so a link with video makes no write for one. A *sparse* link has only a few frames or
keepalives per second. Its target is told to tolerate the pauses between them, so it sends none either.
"""

from relaytree.node.timing import CHECK_INTERVAL_S, HEARTBEAT_INTERVAL_S, KEEPALIVE_INTERVAL_S, PING_INTERVAL_S

# Checks run a little early, so a heartbeat is due before the interval has fully passed.
_DUE_SHARE = 0.8
# Thresholds of the number of checks in `PING_INTERVAL_S` that see a write.
MAX_SPARSE_WRITE_COUNT = 7
MIN_DENSE_WRITE_COUNT = 10


class HeartbeatTimer:
    __slots__ = ("_due_time_s", "_sent_bytes", "_window_end_s", "_write_count", "is_sparse")

    def __init__(self) -> None:
        self._sent_bytes = 0
        self.reset_traffic_history()

    def reset_traffic_history(self) -> None:
        """Return to the state that the target assumes when it sends the first request on an idle link."""
        self.is_sparse = False
        self._due_time_s = self._window_end_s = 0.0
        self._write_count = MIN_DENSE_WRITE_COUNT

    def is_heartbeat_due(self, now_s: float, sent_bytes: int) -> bool:
        """Call this at each check with the link's byte counter. If it returns True, send a heartbeat."""
        was_sparse = self.is_sparse
        if now_s >= self._window_end_s:
            max_count = MIN_DENSE_WRITE_COUNT - 1 if was_sparse else MAX_SPARSE_WRITE_COUNT
            self.is_sparse = self._write_count <= max_count
            self._window_end_s, self._write_count = now_s + PING_INTERVAL_S, 0
        due_time_s = now_s + _DUE_SHARE * HEARTBEAT_INTERVAL_S + (KEEPALIVE_INTERVAL_S if self.is_sparse else 0.0)
        if sent_bytes > self._sent_bytes:  # The write may be one check interval old.
            self._sent_bytes, self._due_time_s = sent_bytes, due_time_s - CHECK_INTERVAL_S
            self._write_count += 1
        if now_s < self._due_time_s and self.is_sparse == was_sparse:
            return False
        self._due_time_s = due_time_s
        return True

    def ignore_bytes(self, size: int) -> None:
        """Do not count the heartbeat's own `size` bytes as a write."""
        self._sent_bytes += size
