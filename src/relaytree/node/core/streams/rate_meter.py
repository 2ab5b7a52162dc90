"""The rate at which a channel's viewers receive it now (sans-I/O). The plan's mean rate follows a change slowly."""

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.interface import RECORD_OFFSET, Buffer

# A window ends at the first keyframe after the minimum, so that it has whole GOPs.
_MIN_WINDOW_US = 3_500_000
_MAX_WINDOW_US = 12_000_000


class RateMeter:
    __slots__ = ("_size_bytes", "_start_time_us", "rate_mbps")

    def __init__(self) -> None:
        self.rate_mbps: float | None = None  # Of the latest complete window.
        self._start_time_us = self._size_bytes = 0

    def record_frame(self, frame: Buffer, origin_time_us: int) -> None:
        duration_us = origin_time_us - self._start_time_us
        if not 0 <= duration_us < _MIN_WINDOW_US:
            if not 0 <= duration_us < 2 * _MAX_WINDOW_US:  # The first frame, or a pause.
                self._start_time_us, self._size_bytes = origin_time_us, 0
            elif frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG or duration_us > _MAX_WINDOW_US:
                self.rate_mbps = 8 * self._size_bytes / duration_us
                self._start_time_us, self._size_bytes = origin_time_us, 0
        self._size_bytes += len(frame)
