"""When the leader may start a planning step that repairs no new loss. Sans-I/O."""

import math

# Every node processes every epoch, and most are requested when nodes are busiest.
MIN_MEAN_EPOCH_INTERVAL_S = 0.15
EPOCH_BURST_COUNT = 4
# A step cannot be interrupted and takes up to 0.3 s at 1,200 nodes, so none starts shortly before a likely repair.
# The wait outlasts a data probe that times out across a trunk with a round trip of 60 ms.
MAX_VERDICT_WAIT_S = 0.5
MIN_VERDICT_WAIT_INTERVAL_S = 1.5  # Between the starts of two waits.


def _compute_next_time_s(next_time_s: float, now_s: float) -> float:
    burst_start_time_s = now_s - (EPOCH_BURST_COUNT - 1) * MIN_MEAN_EPOCH_INTERVAL_S
    # Repairs exceed the rate, and must not delay later steps by more than one interval.
    return min(max(next_time_s, burst_start_time_s), now_s) + MIN_MEAN_EPOCH_INTERVAL_S


class StepPacer:
    """Steps for newly blocked joins count only each other, so that epochs for replays and releases delay no join."""

    def __init__(self) -> None:
        self.is_verdict_likely = self.has_new_blocked_join = self._is_join_step = False
        self._next_epoch_time_s = self._next_join_time_s = self._verdict_wait_start_s = -math.inf

    def start_step(self) -> None:
        self._is_join_step, self.has_new_blocked_join = self.has_new_blocked_join, False

    def record_epoch(self, now_s: float) -> None:
        self._next_epoch_time_s = _compute_next_time_s(self._next_epoch_time_s, now_s)
        if self._is_join_step:
            self._next_join_time_s = _compute_next_time_s(self._next_join_time_s, now_s)

    def compute_delay_s(self, now_s: float) -> float:
        """Return 0 if a step may start, and otherwise the time after which to ask again."""
        next_time_s = self._next_join_time_s if self.has_new_blocked_join else self._next_epoch_time_s
        if now_s < next_time_s:
            return next_time_s - now_s
        if not self.is_verdict_likely:
            return 0.0
        if now_s >= self._verdict_wait_start_s + MIN_VERDICT_WAIT_INTERVAL_S:
            self._verdict_wait_start_s = now_s
        return max(0.0, self._verdict_wait_start_s + MAX_VERDICT_WAIT_S - now_s)
