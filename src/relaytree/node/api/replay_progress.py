"""How much of the range of cached frames that a viewer asked for is in the replay buffer."""

from collections.abc import Mapping
from typing import NamedTuple

from relaytree.node.interface import Buffer

# A viewer that starts before its replay is complete receives live frames late until it is, and a gap if it never is.
# So it starts early only after this time, and only if the rest should arrive within `MAX_REMAINING_DURATION_S`.
MIN_WAITING_TIME_S = 0.8
MAX_REMAINING_DURATION_S = 1.2


class ReplayProgress(NamedTuple):
    leading_count: int  # Frames before the first missing one. Replay is in ascending order.
    missing_count: int

    def allows_start(self, waiting_time_s: float) -> bool:
        if not self.missing_count:
            return self.leading_count > 0
        is_fast = self.missing_count * waiting_time_s <= self.leading_count * MAX_REMAINING_DURATION_S
        return is_fast and waiting_time_s >= MIN_WAITING_TIME_S


def measure_replay(frames: Mapping[int, Buffer], first_sequence: int, last_sequence: int) -> ReplayProgress:
    leading_count = 0
    while first_sequence + leading_count in frames:
        leading_count += 1
    present_count = sum(first_sequence <= sequence <= last_sequence for sequence in frames)
    return ReplayProgress(leading_count, max(0, last_sequence - first_sequence + 1 - present_count))


def find_last_missing_sequence(frames: Mapping[int, Buffer], last_sequence: int) -> int:
    while last_sequence in frames:
        last_sequence -= 1
    return last_sequence
