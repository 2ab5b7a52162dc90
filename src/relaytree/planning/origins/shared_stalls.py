"""Estimates whether the publishers at a channel's two origins have stalled because of their common source."""

from collections import Counter
from collections.abc import Mapping, Set

# Two encoders of one source differ in latency by up to this much.
_MAX_START_DIFFERENCE_S = 1.0


class SharedStalls:
    def __init__(self) -> None:
        self.overlapping_channels = frozenset[int]()  # Two origins have reported these as stalled, and one still does.
        self._start_times_s: dict[int, dict[int, float]] = {}  # Of the present silences, by origin and channel.

    def record_overlaps(self, stalled_channels: Mapping[int, Set[int]]) -> None:
        """`stalled_channels` is by origin."""
        counts = Counter(index for row in stalled_channels.values() for index in row)
        self.overlapping_channels = frozenset(
            index for index, count in counts.items() if count > 1 or index in self.overlapping_channels
        )

    def update_start_times(self, silent_channels: Mapping[int, Set[int]], now_s: float) -> None:
        """`silent_channels` is by origin. Its new entries start at `now_s`."""
        old_times_s = self._start_times_s
        self._start_times_s = {
            node: {index: old_times_s.get(node, {}).get(index, now_s) for index in row}
            for node, row in silent_channels.items()
        }

    def is_simultaneous(self, index: int, first_origin: int, second_origin: int) -> bool:
        """Return whether channel `index` is silent at both origins, and has been since about the same time."""
        first_s, second_s = (self._start_times_s.get(node, {}).get(index) for node in (first_origin, second_origin))
        return first_s is not None and second_s is not None and abs(first_s - second_s) <= _MAX_START_DIFFERENCE_S
