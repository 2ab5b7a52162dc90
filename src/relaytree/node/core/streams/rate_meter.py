"""The rate at which a channel's viewers receive it now (sans-I/O). The plan's mean rate follows a change slowly."""

from relaytree.jit.kernels import compile_function
from relaytree.jit.memory import SharedRecord, define_fields
from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.interface import RECORD_OFFSET, Buffer

# A window ends at the first keyframe after the minimum, so that it has whole GOPs.
_MIN_WINDOW_US = 3_500_000
_MAX_WINDOW_US = 12_000_000


@define_fields
class RateMeter(SharedRecord):
    """`steady_feeds` records steady frames in it too."""

    rate_mbps: float  # Of the latest complete window, or 0 before the first.
    min_window_us: int
    max_window_us: int
    start_time_us: int
    size_bytes: int

    def __init__(self) -> None:
        self.min_window_us, self.max_window_us = _MIN_WINDOW_US, _MAX_WINDOW_US

    def clear_rate(self) -> None:
        self.rate_mbps, self.start_time_us, self.size_bytes = 0.0, 0, 0

    def record_frame(self, frame: Buffer, origin_time_us: int) -> None:
        record_size(self, len(frame), frame[RECORD_OFFSET + 1], origin_time_us)


@compile_function
def record_size(meter: RateMeter, size_bytes: int, flags: int, origin_time_us: int) -> None:
    duration_us = origin_time_us - meter.start_time_us
    if not 0 <= duration_us < meter.min_window_us:
        if not 0 <= duration_us < 2 * meter.max_window_us:  # The first frame, or a pause.
            meter.start_time_us, meter.size_bytes = origin_time_us, 0
        elif flags & KEYFRAME_FLAG or duration_us > meter.max_window_us:
            meter.rate_mbps = 8 * meter.size_bytes / duration_us
            meter.start_time_us, meter.size_bytes = origin_time_us, 0
    meter.size_bytes += size_bytes
