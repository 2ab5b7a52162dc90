"""Cores that simulated processes share. A process that becomes runnable waits for one in a FIFO queue."""

from collections import deque
from collections.abc import Callable

TIME_SLICE_S = 0.003  # A process that stays runnable keeps its core for this long.


class SharedCores:
    def __init__(self, core_count: int, clock: Callable[[], float]) -> None:
        self._core_count = self._free_count = core_count
        self._clock, self._change_time_s, self._idle_time_s = clock, clock(), 0.0
        self._waiting_callbacks: deque[Callable[[], None]] = deque()

    def get_idle_time_s(self) -> float:
        """Return the mean over the cores."""
        return self._idle_time_s + (self._clock() - self._change_time_s) * self._free_count / self._core_count

    def count_runnable_processes(self) -> float:
        """Return the number for each core."""
        return (self._core_count - self._free_count + len(self._waiting_callbacks)) / self._core_count

    def acquire_core(self, callback: Callable[[], None]) -> None:
        """Call `callback`, now or later, once it has a core."""
        if self._free_count:
            self._change_free_count(-1)
            callback()
        else:
            self._waiting_callbacks.append(callback)

    def release_core(self) -> None:
        if self._waiting_callbacks:
            self._waiting_callbacks.popleft()()
        else:
            self._change_free_count(1)

    def _change_free_count(self, change: int) -> None:
        self._idle_time_s, self._change_time_s = self.get_idle_time_s(), self._clock()
        self._free_count += change
