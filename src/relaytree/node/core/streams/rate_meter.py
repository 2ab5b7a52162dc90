"""The rate at which a channel's viewers receive it now (sans-I/O). The plan's mean rate follows a change slowly."""

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.interface import RECORD_OFFSET, Buffer

# A window ends at the first keyframe after the minimum, so that it has whole GOPs.
_MIN_WINDOW_US = 3_500_000
_MAX_WINDOW_US = 12_000_000


class RateMeter:
    __slots__ = ("_start_time_us", "rate_mbps", "size_bytes")

    def __init__(self) -> None:
        self.rate_mbps: float | None = None  # Of the latest complete window.
        self._start_time_us = self.size_bytes = 0

    def get_window_us(self) -> tuple[int, int, int]:
        """Return its start, and from when a keyframe or any frame ends it. Frames within only add to `size_bytes`."""
        return self._start_time_us, self._start_time_us + _MIN_WINDOW_US, self._start_time_us + _MAX_WINDOW_US

    def record_frame(self, frame: Buffer, origin_time_us: int) -> None:
        duration_us = origin_time_us - self._start_time_us
        if not 0 <= duration_us < _MIN_WINDOW_US:
            if not 0 <= duration_us < 2 * _MAX_WINDOW_US:  # The first frame, or a pause.
                self._start_time_us, self.size_bytes = origin_time_us, 0
            elif frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG or duration_us > _MAX_WINDOW_US:
                self.rate_mbps = 8 * self.size_bytes / duration_us
                self._start_time_us, self.size_bytes = origin_time_us, 0
        self.size_bytes += len(frame)
