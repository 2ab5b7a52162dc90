"""Whether a link nears the capacity of its path, before a queue makes it lag.

A bottleneck cuts messages, so the receiver waits for the rest of one whenever the bottleneck is busy. See
journal/K2-new-join-displaces-older-stream.md.
"""

import math
from collections import deque

from relaytree.model.sizing import BURST_SIZE_BYTES, KBIT_PER_BYTE
from relaytree.node.timing import AVOIDANCE_DURATION_S, CHECK_INTERVAL_S, PING_INTERVAL_S, SUSPICION_TIMEOUT_S

_SMOOTHING_FACTOR = 0.25
# These are shares of the time.
_MAX_IDLE_SHARE, _MIN_BUSY_SHARE, _MIN_SATURATED_SHARE = 0.2, 0.4, 0.8
# A busy sender also leaves a message incomplete, but not this often in `PING_INTERVAL_S`.
_MIN_WAIT_COUNT = 3
# Above this deficit, the sender's token bucket may be what cuts the messages.
_MAX_TOKEN_DEFICIT_BYTES = 0.75 * BURST_SIZE_BYTES
# Most reads of a wide or paced link end inside a message, so only up to this multiple of an idle load is saturation.
_MAX_LOAD_FACTOR = 3
_MIN_BURST_FACTOR = 1.5  # A rate limiter's saved tokens raise one sample by less than this.
BURST_RETENTION_S = 2.5  # Above a common keyframe interval.


class SaturationMeter:
    def __init__(self) -> None:
        self.is_busy = self.is_saturated = False
        self.limit_time_s = -math.inf  # When the path last slowed a burst, such as a keyframe.
        self._rate_samples: deque[tuple[float, float]] = deque(maxlen=round(BURST_RETENTION_S / CHECK_INTERVAL_S))
        self._read_time_s = self._check_time_s = -math.inf
        self._is_inside_message = False
        self._wait_count = self._received_size = 0  # The count and `_wait_s` are since the latest check.
        self._wait_s = self._token_deficit_bytes = 0.0
        self._recent_wait_count = self._wait_share = self._load_kbps = self._rate_kbps = 0.0  # Smoothed.
        self._saturating_load_kbps, self._saturation_time_s = math.inf, -math.inf
        self._peak_kbps = 0.0  # The highest `_rate_kbps` of the recent saturations.
        self._idle_load_kbps = 0.0  # The highest load with a `_wait_share` below `_MAX_IDLE_SHARE`.

    def would_saturate(self, load_kbps: float, now_s: float) -> bool:
        """Return whether `load_kbps` has recently saturated the path, which still cuts messages."""
        is_limited = self._wait_share > _MAX_IDLE_SHARE and now_s < self.limit_time_s + SUSPICION_TIMEOUT_S
        is_recent = now_s < self._saturation_time_s + AVOIDANCE_DURATION_S
        return is_limited and is_recent and round(load_kbps) >= round(max(self._saturating_load_kbps, self._peak_kbps))

    def has_headroom(self, load_kbps: float, now_s: float) -> bool:
        """Return whether a recent burst has shown that the path carries far more than `load_kbps`."""
        rates_kbps = (rate_kbps for time_s, rate_kbps in self._rate_samples if now_s < time_s + BURST_RETENTION_S)
        return max(rates_kbps, default=0.0) > _MIN_BURST_FACTOR * load_kbps

    def is_nearly_full(self, now_s: float) -> bool:
        """Return whether the path was recently saturated and still cuts messages, even if it has no queue."""
        return now_s < min(self._saturation_time_s + 2 * AVOIDANCE_DURATION_S, self.limit_time_s + PING_INTERVAL_S)

    def record_read(self, is_inside_message: bool, now_s: float) -> None:
        if self._is_inside_message and now_s > self._read_time_s:
            self._wait_s += now_s - self._read_time_s
            self._wait_count += 1
        self._is_inside_message, self._read_time_s = is_inside_message, now_s

    def record_token_wait(self) -> None:
        self._token_deficit_bytes = 2 * BURST_SIZE_BYTES

    def record_check(self, received_size: int, load_kbps: float, limit_kbps: float, now_s: float) -> None:
        interval_s = min(now_s - self._check_time_s, 4 * CHECK_INTERVAL_S)
        size, refill_bytes = max(0, received_size - self._received_size), limit_kbps / KBIT_PER_BYTE * interval_s
        rate_kbps = size * KBIT_PER_BYTE / max(now_s - self._check_time_s, CHECK_INTERVAL_S)
        self._rate_samples.append((now_s, rate_kbps))
        deficit_bytes = min(max(0.0, self._token_deficit_bytes + size - refill_bytes), 2 * BURST_SIZE_BYTES)
        if max(deficit_bytes, self._token_deficit_bytes) < _MAX_TOKEN_DEFICIT_BYTES:
            self._rate_kbps += _SMOOTHING_FACTOR * (size * KBIT_PER_BYTE / interval_s - self._rate_kbps)
            self._record_waits(load_kbps, interval_s, now_s)
        else:
            self.is_busy = self.is_saturated = False
        self._token_deficit_bytes, self._received_size, self._check_time_s = deficit_bytes, received_size, now_s
        self._wait_s, self._wait_count = 0.0, 0

    def _record_waits(self, load_kbps: float, interval_s: float, now_s: float) -> None:
        self._recent_wait_count += self._wait_count - self._recent_wait_count * interval_s / PING_INTERVAL_S
        if self._wait_count and self._recent_wait_count > _MIN_WAIT_COUNT:
            self.limit_time_s = now_s
        self._wait_share += _SMOOTHING_FACTOR * (min(1.0, self._wait_s / interval_s) - self._wait_share)
        if self._wait_share < _MAX_IDLE_SHARE:
            self._idle_load_kbps = max(self._idle_load_kbps, self._load_kbps)
        # A request counts as load before its frames arrive, so this average is the slower one.
        self._load_kbps += _SMOOTHING_FACTOR / 4 * (load_kbps - self._load_kbps)
        wait_share = self._wait_share if 0 < load_kbps <= _MAX_LOAD_FACTOR * self._idle_load_kbps else 0.0
        if wait_share > _MIN_SATURATED_SHARE:
            is_recent = now_s < self._saturation_time_s + AVOIDANCE_DURATION_S
            self._peak_kbps = max(self._rate_kbps, self._peak_kbps * is_recent)
            self._saturating_load_kbps = self._saturating_load_kbps if self.is_saturated else load_kbps
            self._saturation_time_s = now_s
        self.is_busy, self.is_saturated = wait_share > _MIN_BUSY_SHARE, wait_share > _MIN_SATURATED_SHARE
