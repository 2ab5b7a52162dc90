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


def encode_history(history: ExpiryHistory, now_s: float) -> ExpiryAges:
    ages_s = ((frame_count, max(0.0, now_s - time_s)) for frame_count, time_s in history.expiries)
    return history.stop_sequence, [(count, int(1000 * age_s)) for count, age_s in ages_s if age_s < HISTORY_DURATION_S]


def decode_history(ages: ExpiryAges | None, now_s: float) -> ExpiryHistory:
    """The times include the link's delay, as do those of the frames that the node has received itself."""
    stop_sequence, ages_ms = ages or (0, [])
    return ExpiryHistory(stop_sequence, [(frame_count, now_s - age_ms / 1000) for frame_count, age_ms in ages_ms])
