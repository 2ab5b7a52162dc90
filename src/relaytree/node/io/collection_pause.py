"""Postpones garbage collections while channels wait for their updates.

The repairs of one fault allocate enough objects for a collection of 50 to 90 ms, and free most of them soon after.
"""

import gc
import math

from relaytree.node.timing import RECOVERY_BOUND_S


class CollectionPause:
    def __init__(self) -> None:
        self._end_s = math.inf  # Finite while this object has disabled the collector.
        self._min_start_s = -math.inf

    def update_collector(self, has_backlog: bool, now_s: float) -> None:
        """Call this after each poll. A lasting backlog leaves the collector enabled for half of the time."""
        if now_s >= self._end_s:
            self._end_s, self._min_start_s = math.inf, now_s + RECOVERY_BOUND_S
            gc.enable()
        elif has_backlog and now_s >= self._min_start_s and gc.isenabled():
            self._end_s = now_s + RECOVERY_BOUND_S
            gc.disable()

    def close(self) -> None:
        if self._end_s < math.inf:
            gc.enable()
