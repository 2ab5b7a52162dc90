"""Whether a catch-up behind a full link keeps an edge late, so that a new stream would miss its bound (sans-I/O)."""

import math

from relaytree.node.forwarding.pacing import FULL_LINK_DURATION_S, FULL_LINK_SHARE


class StandingBacklogDetector:
    """A backlog *stands* if its wait exceeds the bound, and changes as slowly as on a full link."""

    def __init__(self) -> None:
        self.is_standing = False
        self._sample_time_s, self._sample_wait_s = math.inf, 0.0

    def record_wait(self, wait_s: float, max_wait_s: float, now_s: float) -> None:
        """`wait_s` is of a pacing notice, and `max_wait_s` is what the path leaves of the delay bound."""
        if wait_s <= max_wait_s:
            self.is_standing, self._sample_time_s = False, math.inf
        elif self._sample_time_s == math.inf:
            self._sample_time_s, self._sample_wait_s = now_s, wait_s
        elif (duration_s := now_s - self._sample_time_s) >= FULL_LINK_DURATION_S:
            self.is_standing = abs(wait_s - self._sample_wait_s) < FULL_LINK_SHARE * duration_s
            self._sample_time_s, self._sample_wait_s = now_s, wait_s
