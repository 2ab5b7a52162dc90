"""When live channels move to free capacity for unserved ones, and how long those wait for it before a refusal."""

from relaytree.planning.routing.congestion import CongestionResolver

_DURATION_S, _INTERVAL_S = 1.2, 2.0
# The search is random, and a departure can make a migration possible. So it is repeated after each change of demand.
_RETRY_COUNT, _RETRY_INTERVAL_S = 3, 1.0


class Relief:
    def __init__(self) -> None:
        self.is_running = False  # New refusals for capacity are withheld.
        self._start_time_s: float | None = None  # Of the last moves.
        self._is_deferred = False  # A pair became unserved within the interval after them.
        self._unserved_count = self._pair_count = self._retry_count = 0
        self._retry_time_s: float | None = None

    def get_deadline_s(self) -> float | None:
        if self._start_time_s is None or not (self.is_running or self._is_deferred):
            return self._retry_time_s
        return self._start_time_s + (_DURATION_S if self.is_running else _INTERVAL_S)

    def move_channels(self, resolver: CongestionResolver, unserved_count: int, is_due: bool, now_s: float) -> bool:
        """Start moves if `is_due` and the interval has passed. Returns whether any channel moved."""
        has_grown, self._unserved_count = unserved_count > self._unserved_count, unserved_count
        if has_grown or resolver.pair_count != self._pair_count:
            self._pair_count, self._retry_count = resolver.pair_count, _RETRY_COUNT
        if unserved_count == 0:
            self._retry_count, self._retry_time_s = 0, None
        elif self._retry_time_s is None:
            self._schedule_retry(now_s)
        if self._start_time_s is not None and now_s < self._start_time_s + _INTERVAL_S:
            self.is_running = now_s < self._start_time_s + _DURATION_S
            self._is_deferred |= has_grown
            return False
        is_due, self._is_deferred, self.is_running = is_due or self._is_deferred, False, False
        if is_due:
            has_moved = self.is_running = resolver.relieve_congestion()
            self._start_time_s = now_s if has_moved else self._start_time_s
        elif self._retry_time_s is not None and now_s >= self._retry_time_s:
            has_moved, self._retry_count = resolver.migrate_channels(), self._retry_count - 1
        else:
            return False
        self._schedule_retry(now_s)
        return has_moved

    def _schedule_retry(self, now_s: float) -> None:
        interval_end_s = now_s if self._start_time_s is None else self._start_time_s + _INTERVAL_S
        self._retry_time_s = max(now_s + _RETRY_INTERVAL_S, interval_end_s) if self._retry_count else None
