"""When frames left the replay buffers. A resume gets a gap only for frames that expired before its request."""

from collections.abc import Sequence
from typing import NamedTuple

from relaytree.node.core.wire import ExpiryAges
from relaytree.node.timing import ADMISSION_TIMEOUT_S

HISTORY_DURATION_S = ADMISSION_TIMEOUT_S  # An earlier expiry precedes the request of every waiting resume.


class ExpiryHistory(NamedTuple):
    stop_sequence: int = 0  # The one after the last expired frame.
    expiries: Sequence[tuple[int, float]] = ()  # The frame count and the time of each, newest first.

    def find_expiry_time_s(self, sequence: int) -> float | None:
        stop_sequence = self.stop_sequence
        for frame_count, time_s in self.expiries:
            if stop_sequence - frame_count <= sequence < stop_sequence:
                return time_s
            stop_sequence -= frame_count
        return None


NO_EXPIRIES = ExpiryHistory()


def encode_history(history: ExpiryHistory, now_s: float) -> ExpiryAges:
    ages_ms = [
        (frame_count, int(1000 * (now_s - time_s)) if now_s > time_s else 0)
        for frame_count, time_s in history.expiries
        if now_s - time_s < HISTORY_DURATION_S
    ]
    return history.stop_sequence, ages_ms


def decode_history(ages: ExpiryAges | None, now_s: float) -> ExpiryHistory:
    """The times include the link's delay, as do those of the frames that the node has received itself."""
    if ages is None:
        return NO_EXPIRIES
    stop_sequence, ages_ms = ages
    return ExpiryHistory(stop_sequence, [(frame_count, now_s - age_ms / 1000) for frame_count, age_ms in ages_ms])
