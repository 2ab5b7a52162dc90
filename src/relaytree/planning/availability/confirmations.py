"""How long each reported link has been slow. No method takes longer for links whose reports have not changed."""

import math
from collections import OrderedDict
from collections.abc import Iterable
from itertools import takewhile

LinkKey = tuple[int, int]  # The source and the target.


class ConfirmationTimers:
    """Timers of one duration, in the order in which they expire."""

    def __init__(self, duration_s: float) -> None:
        self._duration_s = duration_s
        self._start_times_s: OrderedDict[LinkKey, float] = OrderedDict()
        self.new_keys: set[LinkKey] = set()  # They start in the next `start_timers`.

    def __len__(self) -> int:
        return len(self._start_times_s)

    def start_timers(self, now_s: float) -> None:
        self._start_times_s.update(dict.fromkeys(sorted(self.new_keys), now_s))
        self.new_keys.clear()

    def cancel_timers(self, keys: Iterable[LinkKey]) -> None:
        for key in keys:
            self._start_times_s.pop(key, None)
            self.new_keys.discard(key)

    def transfer_timer(self, key: LinkKey, other: "ConfirmationTimers") -> None:
        """Continue the timer of `key`, if it runs, with the duration of `other`."""
        if key in self._start_times_s:
            other._start_times_s[key] = start_time_s = self._start_times_s.pop(key)
            other._start_times_s.move_to_end(key, last=start_time_s > next(iter(other._start_times_s.values())))

    def get_deadline_s(self) -> float:
        return next(iter(self._start_times_s.values()), math.inf) + self._duration_s

    def list_due_keys(self, now_s: float) -> list[LinkKey]:
        return list(takewhile(lambda key: self._start_times_s[key] + self._duration_s <= now_s, self._start_times_s))
