"""Detects that an origin's channels send their keyframes at the same time. See journal/aligned-keyframes.md."""

import math
from collections import deque

_WINDOW_S = 0.1
# Independent phases put about 5% of the keyframes into one window.
_MIN_SHARE, _MIN_KEYFRAME_COUNT = 1 / 3, 16
_RETENTION_S = 30.0


class AlignmentDetector:
    def __init__(self) -> None:
        self._times_s: deque[float] = deque()
        self._aligned_time_s = -math.inf

    def record_keyframe(self, now_s: float, stream_count: int) -> None:
        self._times_s.append(now_s)
        while self._times_s[0] < now_s - _WINDOW_S:
            self._times_s.popleft()
        if len(self._times_s) >= max(_MIN_SHARE * stream_count, _MIN_KEYFRAME_COUNT):
            self._aligned_time_s = now_s

    def is_aligned(self, now_s: float) -> bool:
        return now_s < self._aligned_time_s + _RETENTION_S
