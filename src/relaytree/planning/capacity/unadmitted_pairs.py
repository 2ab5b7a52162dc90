"""Finds the pairs that nodes keep reporting as blocked or detoured, although the plan has capacity for them."""

import math

# An epoch has reached a blocked pair by then. A detoured pair has also tried to return to its primary parent.
BLOCKED_TIMEOUT_S = 0.4
DETOUR_TIMEOUT_S = 4.0
# Each expiry doubles a pair's next timeout, up to this one.
_MAX_TIMEOUT_S = 30.0
_MAX_VISITED_TIMER_COUNT = 5000  # In one epoch. The nodes take turns.


class UnadmittedPairs:
    """A timeout starts at the first `pop_expired` after the report, because reports carry no time."""

    def __init__(self) -> None:
        # By node, then by (channel, is_blocked): the deadline, which is NaN until it is set, and the timeout.
        self._timers: dict[int, dict[tuple[int, bool], tuple[float, float]]] = {}
        self._visit_times_s: dict[int, float] = {}  # By node: its earliest deadline, or -inf after a report.
        self._deadline_s = math.inf
        self._last_time_s = -math.inf

    def record_report(self, node: int, blocked_channels: list[int], detoured_channels: list[int]) -> None:
        old_timers = self._timers.pop(node, {})
        timers = {(channel, False): (math.nan, DETOUR_TIMEOUT_S) for channel in detoured_channels}
        timers |= {(channel, True): (math.nan, BLOCKED_TIMEOUT_S) for channel in blocked_channels}
        for key, (_, timeout_s) in timers.items():
            if key in old_timers:
                timers[key] = old_timers[key]
            else:
                self._deadline_s = min(self._deadline_s, self._last_time_s + timeout_s / 2)
        if timers:
            self._timers[node], self._visit_times_s[node] = timers, -math.inf
        else:
            self._visit_times_s.pop(node, None)

    def get_deadline_s(self) -> float:
        return self._deadline_s if self._timers else math.inf

    def pop_expired(self, now_s: float, channel_count: int) -> list[tuple[int, int]]:
        """Return the (channel, node) pairs whose timeout has passed, and restart their timers."""
        pairs, visited_count, self._last_time_s = [], 0, now_s
        for node in [node for node, time_s in self._visit_times_s.items() if time_s <= now_s]:
            if visited_count >= _MAX_VISITED_TIMER_COUNT:
                break
            timers = self._timers[node]
            for key, (deadline_s, timeout_s) in timers.items():
                if deadline_s <= now_s and 0 <= key[0] < channel_count:
                    pairs.append((key[0], node))
                    timeout_s = min(2 * timeout_s, _MAX_TIMEOUT_S)
                timers[key] = (deadline_s if deadline_s > now_s else now_s + timeout_s, timeout_s)
            del self._visit_times_s[node]
            self._visit_times_s[node] = min(timers.values())[0]
            visited_count += len(timers)
        # Timers that expire close together share an epoch.
        self._deadline_s = max(min(self._visit_times_s.values(), default=math.inf), now_s + BLOCKED_TIMEOUT_S / 2)
        return pairs
