"""A clock for timeouts that declare a peer failed."""

import time

# Owners read the clock at least at this interval.
TICK_INTERVAL_S = 0.025
_MAX_STEP_S = 0.06


class StallAwareClock:
    """Monotonic time that almost stops while the process is paused or its event loop is blocked.

    Messages that arrived during a stall are then read before their timeouts expire.
    """

    def __init__(self) -> None:
        self._time_s = 0.0
        self._monotonic_time_s = time.monotonic()

    def get_time_s(self) -> float:
        monotonic_time_s = time.monotonic()
        self._time_s += min(monotonic_time_s - self._monotonic_time_s, _MAX_STEP_S)
        self._monotonic_time_s = monotonic_time_s
        return self._time_s
