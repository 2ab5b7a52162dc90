"""Whether the edge may have missed epochs because its process was paused."""

import asyncio
import math
import time

from relaytree.node.timing import PARENT_TIMEOUT_S, RECOVERY_BOUND_S

_SAMPLE_INTERVAL_S = PARENT_TIMEOUT_S / 2


class PauseDetector:
    def __init__(self) -> None:
        self._deadline_s, self._pause_end_s = math.inf, -math.inf
        self._sample_time()

    def has_recent_pause(self) -> bool:
        """Return whether a pause has ended within `RECOVERY_BOUND_S`, in which the control connection recovers."""
        if (now_s := time.monotonic()) > self._deadline_s:  # A waiting request can precede the overdue timer.
            self._pause_end_s = now_s
        return now_s < self._pause_end_s + RECOVERY_BOUND_S

    def close(self) -> None:
        self._timer.cancel()

    def _sample_time(self) -> None:
        self.has_recent_pause()
        self._deadline_s = time.monotonic() + _SAMPLE_INTERVAL_S + PARENT_TIMEOUT_S
        self._timer = asyncio.get_running_loop().call_later(_SAMPLE_INTERVAL_S, self._sample_time)
