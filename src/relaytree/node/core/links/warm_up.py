"""Padding that takes a long link through TCP's slow start before its frames need the window.

See journal/cold-links.md.
"""

import math

from relaytree.model.sizing import KBIT_PER_BYTE, Load, compute_burst_kbit
from relaytree.node.core.links.shaper import SPARE_DURATION_S, Shaper, TcpWindow
from relaytree.node.core.wire import PADDING_MESSAGE
from relaytree.node.timing import MAX_ADMISSION_LAG_S, MAX_LAG_S, RECOVERY_BOUND_S

PADDING_INTERVAL_S = SPARE_DURATION_S / 2  # The spare tokens of a longer interval could overflow the bucket.
_MAX_WINDOW_BYTES = 2 << 20  # Temporary rate can be that of a whole trunk.
_MAX_STAGNANT_ROUND_TRIP_COUNT = 3
# Padding leaves the tokens for a keyframe of this duration at the link's rate, because a channel may join at any time.
_KEYFRAME_DURATION_S = 0.5


def is_link_cold(shaper: Shaper, load: Load) -> bool:
    """Return whether slow start would delay a keyframe of `load` by over `MAX_LAG_S`."""
    if (window := _read_window(shaper)) is None:
        return False
    return _is_too_small(window, (load[0] * window.round_trip_s + compute_burst_kbit(load)) / KBIT_PER_BYTE)


def create_warm_up(shaper: Shaper, is_used: bool, now_s: float) -> "WarmUp | None":
    """Return None if the link needs no padding, or is not used and would lose its window again."""
    window = _read_window(shaper)
    if window is None or (window.has_expired and not is_used):
        return None
    return WarmUp(shaper, window, now_s) if _is_too_small(window, _compute_target_bytes(shaper, window)) else None


class WarmUp:
    def __init__(self, shaper: Shaper, window: TcpWindow, now_s: float) -> None:
        self._shaper, self._deadline_s = shaper, now_s + RECOVERY_BOUND_S
        self._max_window_bytes, self._growth_time_s = 0, now_s
        # The bytes other than padding in the latest round trip, as a moving sum.
        self._recent_bytes = float(window.size_bytes - window.free_bytes)
        self._sample_time_s, self._counted_bytes = now_s, shaper.sent_bytes

    def queue_padding(self, now_s: float) -> bool:
        """Queue what TCP can send at once, and no frame needs. Return False if the warm-up has ended."""
        shaper = self._shaper
        if (window := _read_window(shaper)) is None or window.size_bytes >= _compute_target_bytes(shaper, window):
            return False
        if window.size_bytes > self._max_window_bytes:
            self._max_window_bytes, self._growth_time_s = window.size_bytes, now_s
        if now_s > min(self._deadline_s, self._growth_time_s + _MAX_STAGNANT_ROUND_TRIP_COUNT * window.round_trip_s):
            return False
        self._recent_bytes *= math.exp((self._sample_time_s - now_s) / window.round_trip_s)
        self._recent_bytes += max(0, shaper.sent_bytes - self._counted_bytes)
        self._sample_time_s, self._counted_bytes = now_s, max(shaper.sent_bytes, self._counted_bytes)
        if shaper.has_backlog or window.queue_delay_s > MAX_ADMISSION_LAG_S:
            return True
        live_bytes = shaper.queue.size_bytes + self._recent_bytes / 2  # The next frames must find room in the window.
        burst_bytes = max(shaper.live_burst_bytes, shaper.bucket.rate * _KEYFRAME_DURATION_S)
        size = min(window.free_bytes - live_bytes, shaper.compute_spare_bytes(burst_bytes, now_s))
        for _ in range(int(size // len(PADDING_MESSAGE))):
            shaper.queue.append(PADDING_MESSAGE)
            self._counted_bytes += len(PADDING_MESSAGE)
        return True


def _read_window(shaper: Shaper) -> TcpWindow | None:
    return None if shaper.connection is None else shaper.connection.read_slow_start_window()


def _compute_target_bytes(shaper: Shaper, window: TcpWindow) -> float:
    """Return the window that the token bucket cannot fill."""
    return min(shaper.bucket.capacity + shaper.bucket.rate * window.round_trip_s, _MAX_WINDOW_BYTES)


def _is_too_small(window: TcpWindow, required_bytes: float) -> bool:
    ratio = min(required_bytes, _MAX_WINDOW_BYTES) / max(window.size_bytes, 1)
    return ratio > 1 and window.round_trip_s * math.ceil(math.log2(ratio)) > MAX_LAG_S
