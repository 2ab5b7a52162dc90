"""When live channels move to free capacity for unserved ones, and how long those wait for it before a refusal."""

from relaytree.planning.routing.congestion import CongestionResolver

_DURATION_S, _INTERVAL_S = 1.2, 2.0


class Relief:
    def __init__(self) -> None:
        self.is_running = False  # New refusals for capacity are withheld.
        self._start_time_s: float | None = None  # Of the last moves.
        self._is_deferred = False  # A pair became unserved within the interval after them.
        self._unserved_count = 0

    def get_deadline_s(self) -> float | None:
        if self._start_time_s is None or not (self.is_running or self._is_deferred):
            return None
        return self._start_time_s + (_DURATION_S if self.is_running else _INTERVAL_S)

    def move_channels(self, resolver: CongestionResolver, unserved_count: int, is_due: bool, now_s: float) -> bool:
        """Start moves if `is_due` and the interval has passed. Returns whether any channel moved."""
        has_grown, self._unserved_count = unserved_count > self._unserved_count, unserved_count
        if self._start_time_s is not None and now_s < self._start_time_s + _INTERVAL_S:
            self.is_running = now_s < self._start_time_s + _DURATION_S
            self._is_deferred |= has_grown
            return False
        self.is_running, self._is_deferred = (is_due or self._is_deferred) and resolver.relieve_congestion(), False
        if self.is_running:
            self._start_time_s = now_s
        return self.is_running
