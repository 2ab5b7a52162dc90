"""A clock for timeouts that declare a peer failed."""

import time

from relaytree.controller.timing import MAX_CLOCK_STEP_S


class StallAwareClock:
    """Monotonic time that almost stops while the process is paused or its event loop is blocked.

    Messages that arrived during a stall are then read before their timeouts expire. Read it in every tick.
    """

    def __init__(self) -> None:
        self._time_s = 0.0
        self._monotonic_time_s = time.monotonic()

    def get_time_s(self) -> float:
        monotonic_time_s = time.monotonic()
        self._time_s += min(monotonic_time_s - self._monotonic_time_s, MAX_CLOCK_STEP_S)
        self._monotonic_time_s = monotonic_time_s
        return self._time_s
