"""The saved epochs and their reservations, from the planners' event logs."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

from relaytree.testbed.history.events import Event
from relaytree.testbed.history.run import RunHistory

LinkKey = tuple[int, int]  # (source, target) node indexes


class SavedEpoch(NamedTuple):
    number: int
    save_time_s: float
    changed_links_kbps: dict[LinkKey, int]  # 0 deletes a link.
    event: Event


class EpochTimeline:
    def __init__(self, history: RunHistory) -> None:
        self.majority_times_s = _find_majority_times_s(history)  # By (epoch, epoch_hash).
        self.saved_epochs = list(self._read_saved_epochs(history))
        # An epoch is saved no later than its successors, whatever the order of the log lines.
        self.save_times_s = list(accumulate((epoch.save_time_s for epoch in reversed(self.saved_epochs)), min))[::-1]
        # For each link, the indexes of saved_epochs at which its reservation changed, and the new values.
        self.link_changes: dict[LinkKey, tuple[list[int], list[int]]] = {}
        for index, epoch in enumerate(self.saved_epochs):
            for link, reserved_kbps in epoch.changed_links_kbps.items():
                indexes, rates_kbps = self.link_changes.setdefault(link, ([], []))
                indexes.append(index)
                rates_kbps.append(reserved_kbps)

    def get_latest_epoch(self, time_s: float) -> int:
        """Return the number of the latest epoch that was saved by `time_s`, or 0."""
        saved_count = bisect_right(self.save_times_s, time_s)
        return self.saved_epochs[saved_count - 1].number if saved_count else 0

    def get_reserved_kbps(self, link: LinkKey, time_s: float) -> int:
        indexes, rates_kbps = self.link_changes.get(link, ([], []))
        change_count = bisect_right(indexes, bisect_right(self.save_times_s, time_s) - 1)
        return rates_kbps[change_count - 1] if change_count else 0

    def _read_saved_epochs(self, history: RunHistory) -> Iterator[SavedEpoch]:
        first_events = {event.epoch: event for event in reversed(history.select_events("epoch_saved"))}
        links: set[LinkKey] = set()
        for number, event in sorted(first_events.items()):
            changes = dict.fromkeys(links, 0) if event.is_snapshot else {}
            for source, target, reserved_kbps in event.links:
                changes[history.node_indexes[source], history.node_indexes[target]] = reserved_kbps
            links.update(changes)
            save_time_s = min(event.time_s, self.majority_times_s.get((number, event.epoch_hash), math.inf))
            yield SavedEpoch(number, save_time_s, changes, event)


def _find_majority_times_s(history: RunHistory) -> dict[tuple[int, str], float]:
    replicas: dict[tuple[int, str], set[str]] = defaultdict(set)
    majority_times_s: dict[tuple[int, str], float] = {}
    for event in history.select_events("epoch_stored"):
        key = event.epoch, event.epoch_hash
        replicas[key].add(event.process)
        if len(replicas[key].intersection(history.manifest.planners)) > len(history.manifest.planners) / 2:
            majority_times_s.setdefault(key, event.time_s)
    return majority_times_s
