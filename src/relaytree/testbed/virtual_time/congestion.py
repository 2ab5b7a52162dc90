"""TCP's slow start (RFC 5681 and 6928), for a path without loss."""

from collections import deque

SEGMENT_BYTES = 1448
INITIAL_WINDOW_BYTES = 10 * SEGMENT_BYTES
MIN_RETRANSMISSION_TIMEOUT_S = 0.2


class CongestionWindow:
    def __init__(self, round_trip_s: float) -> None:
        self._timeout_s = round_trip_s + MIN_RETRANSMISSION_TIMEOUT_S
        self._window_bytes = INITIAL_WINDOW_BYTES
        self._unacknowledged_bytes = self._max_unacknowledged_bytes = 0
        self._acknowledgements: deque[tuple[float, int]] = deque()  # Arrival time and size.
        self._send_time_s = 0.0

    def get_sizes(self, now_s: float) -> tuple[int, int]:
        """Return the window and the unacknowledged bytes. As in Linux, only a write applies an idle period."""
        while self._acknowledgements and self._acknowledgements[0][0] <= now_s:
            size = self._acknowledgements.popleft()[1]
            self._unacknowledged_bytes -= size
            # As in Linux, the window grows to at most twice what the sender has used.
            self._window_bytes += max(0, min(size, 2 * self._max_unacknowledged_bytes - self._window_bytes))
        return self._window_bytes, self._unacknowledged_bytes

    def count_free_bytes(self, now_s: float) -> int:
        self.get_sizes(now_s)
        if not self._unacknowledged_bytes and (timeout_count := int((now_s - self._send_time_s) / self._timeout_s)) > 0:
            self._window_bytes = max(INITIAL_WINDOW_BYTES, self._window_bytes >> timeout_count)
            self._max_unacknowledged_bytes = 0
            self._send_time_s += timeout_count * self._timeout_s
        return self._window_bytes - self._unacknowledged_bytes

    def record_send(self, size: int, now_s: float) -> None:
        self._unacknowledged_bytes += size
        self._max_unacknowledged_bytes = max(self._max_unacknowledged_bytes, self._unacknowledged_bytes)
        self._send_time_s = now_s

    def add_acknowledgement(self, size: int, arrival_time_s: float) -> None:
        self._acknowledgements.append((arrival_time_s, size))
