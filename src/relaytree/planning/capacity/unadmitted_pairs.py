"""Finds the pairs that nodes keep reporting as blocked or detoured, although the plan has capacity for them."""

import math

# An epoch has reached a blocked pair by then. A detoured pair has also tried to return to its primary parent.
BLOCKED_TIMEOUT_S = 0.4
DETOUR_TIMEOUT_S = 4.0
# Each expiry doubles a pair's next timeout, up to this one.
_MAX_TIMEOUT_S = 30.0


class UnadmittedPairs:
    """A timeout starts at the first `pop_expired` after the report, because reports carry no time."""

    def __init__(self) -> None:
        # By node, then by (channel, is_blocked): the deadline, which is NaN until it is set, and the timeout.
        self._timers: dict[int, dict[tuple[int, bool], tuple[float, float]]] = {}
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
            self._timers[node] = timers

    def get_deadline_s(self) -> float:
        return self._deadline_s if self._timers else math.inf

    def pop_expired(self, now_s: float, channel_count: int) -> list[tuple[int, int]]:
        """Return the (channel, node) pairs whose timeout has passed, and restart their timers."""
        pairs, self._deadline_s, self._last_time_s = [], math.inf, now_s
        for node, timers in self._timers.items():
            for key, (deadline_s, timeout_s) in timers.items():
                if deadline_s <= now_s and 0 <= key[0] < channel_count:
                    pairs.append((key[0], node))
                    timeout_s = min(2 * timeout_s, _MAX_TIMEOUT_S)
                timers[key] = (deadline_s if deadline_s > now_s else now_s + timeout_s, timeout_s)
                self._deadline_s = min(self._deadline_s, timers[key][0])
        # Timers that expire close together share an epoch.
        self._deadline_s = max(self._deadline_s, now_s + BLOCKED_TIMEOUT_S / 2)
        return pairs
