"""When the leader may start a planning step that repairs no new loss. Sans-I/O."""

import math

# Every node processes every epoch, and most are requested when nodes are busiest.
MIN_MEAN_EPOCH_INTERVAL_S = 0.15
EPOCH_BURST_COUNT = 4
# A step cannot be interrupted and takes up to 0.3 s at 1,200 nodes, so none starts shortly before a likely repair.
# The wait outlasts a data probe that times out across a trunk with a round trip of 60 ms.
MAX_VERDICT_WAIT_S = 0.5
MIN_VERDICT_WAIT_INTERVAL_S = 1.5  # Between the starts of two waits.


class StepPacer:
    def __init__(self) -> None:
        self.is_verdict_likely = False
        self._next_epoch_time_s = self._verdict_wait_start_s = -math.inf

    def record_epoch(self, now_s: float) -> None:
        burst_start_time_s = now_s - (EPOCH_BURST_COUNT - 1) * MIN_MEAN_EPOCH_INTERVAL_S
        # Repairs exceed the rate, and must not delay later steps by more than one interval.
        self._next_epoch_time_s = min(max(self._next_epoch_time_s, burst_start_time_s), now_s)
        self._next_epoch_time_s += MIN_MEAN_EPOCH_INTERVAL_S

    def compute_delay_s(self, now_s: float) -> float:
        """Return 0 if a step may start, and otherwise the time after which to ask again."""
        if now_s < self._next_epoch_time_s:
            return self._next_epoch_time_s - now_s
        if not self.is_verdict_likely:
            return 0.0
        if now_s >= self._verdict_wait_start_s + MIN_VERDICT_WAIT_INTERVAL_S:
            self._verdict_wait_start_s = now_s
        return max(0.0, self._verdict_wait_start_s + MAX_VERDICT_WAIT_S - now_s)
