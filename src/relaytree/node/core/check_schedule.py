"""When the core runs its next check. See journal/idle-nodes.md.

Each part of a check returns the time by which it requires the next one. A settled, sparse link requires it only at its
next timeout, which every frame postpones. So a lightly loaded node runs its checks when a frame has woken it anyway.
"""

import math

from relaytree.node.timing import CHECK_INTERVAL_S, KEEPALIVE_INTERVAL_S, SUSPICION_TIMEOUT_S

# While a node has channels, it expires their frames and notices its own pauses at least at this interval.
MAX_CHECK_INTERVAL_S = KEEPALIVE_INTERVAL_S + SUSPICION_TIMEOUT_S
# A node that is awake runs a check once this share of the time until its deadline has passed.
_EARLIEST_SHARE = 0.7
# On a crowded host, the shortest interval is this share of the delay that its run queue causes anyway.
_CROWDING_DELAY_SHARE = 0.4


class CheckSchedule:
    __slots__ = ("_min_interval_s", "deadline_s", "earliest_time_s", "is_settled")

    def __init__(self) -> None:
        self.earliest_time_s = self.deadline_s = math.inf
        self.is_settled = True  # Nothing waits or is being measured, and every link in use is sparse.
        self._min_interval_s = CHECK_INTERVAL_S

    def set_crowding_delay(self, delay_s: float) -> None:
        self._min_interval_s = min(max(_CROWDING_DELAY_SHARE * delay_s, CHECK_INTERVAL_S), SUSPICION_TIMEOUT_S)

    def request_check(self, now_s: float) -> None:
        """Call this after an event that can give a part of the check an earlier deadline than it has returned."""
        self.is_settled = False
        if self.deadline_s > now_s + self._min_interval_s:
            earliest_time_s = self.earliest_time_s
            self.set_deadline(now_s, now_s)
            self.earliest_time_s = min(self.earliest_time_s, earliest_time_s)

    def set_deadline(self, deadline_s: float, now_s: float) -> None:
        """Call this after a check. A deadline of `now_s` asks for the next one after the shortest interval."""
        self.is_settled, interval_s = deadline_s > now_s, max(deadline_s - now_s, self._min_interval_s)
        self.earliest_time_s = now_s + _EARLIEST_SHARE * interval_s
        self.deadline_s = now_s + interval_s
