"""What has recently kept a node's clients from getting video, for the cluster's overall state."""

import time
from collections.abc import Iterable, Mapping
from typing import Generic, TypeVar

from relaytree.model.reports import NodeReport
from relaytree.node.ingest.channel_input import Publisher, Role

_REFUSAL_RETENTION_S = 5.0  # Longer than the time between a viewer's retries.
_STALL_RETENTION_S = 10.0  # A publisher that stalls repeatedly stays listed while it sends between the stalls.
_MIN_STALL_DURATION_S = 1.0  # After the next frame was due. A player's buffer hides a shorter stall.

_Key = TypeVar("_Key")


class _ExpiringSet(Generic[_Key]):
    def __init__(self, retention_s: float) -> None:
        self._retention_s = retention_s
        self._expiry_times_s: dict[_Key, float] = {}

    def add_keys(self, keys: Iterable[_Key]) -> None:
        self._expiry_times_s |= dict.fromkeys(keys, time.monotonic() + self._retention_s)

    def list_keys(self) -> tuple[_Key, ...]:
        now_s = time.monotonic()
        self._expiry_times_s = {key: time_s for key, time_s in self._expiry_times_s.items() if now_s < time_s}
        return tuple(self._expiry_times_s)


class RecentFailures:
    def __init__(self) -> None:
        self._refusals = _ExpiringSet[tuple[int, str]](_REFUSAL_RETENTION_S)
        self._stalled_channels = _ExpiringSet[int](_STALL_RETENTION_S)
        self._interrupted_channels: tuple[int, ...] = ()

    def record_refusal(self, channel: int, reason: str) -> None:
        """Record an answer 503 to a viewer."""
        if reason != "sequence_ahead":  # The request's `after` causes that one.
            self._refusals.add_keys([(channel, reason)])

    def record_stalls(self, publishers: Mapping[tuple[int, Role], Publisher]) -> None:
        """Record each channel whose publishers have started, and are now all overdue."""
        now_s, started_channels, sending_channels = time.monotonic(), set(), set()
        for (channel, _), publisher in publishers.items():
            if (interval_s := publisher.frame_intervals.interval_s) is not None:
                started_channels.add(channel)
                if now_s < publisher.frame_time_s + interval_s + _MIN_STALL_DURATION_S:
                    sending_channels.add(channel)
        self._interrupted_channels = tuple(sorted(started_channels - sending_channels))
        self._stalled_channels.add_keys(self._interrupted_channels)

    def complete_report(self, report: NodeReport) -> None:
        report.refused_requests = self._refusals.list_keys()
        report.interrupted_channels = self._interrupted_channels
        report.recently_interrupted_channels = self._stalled_channels.list_keys()
