"""The reports of overloaded edges, for the control plane's benchmarks."""

import random
from collections.abc import Collection, Mapping

from relaytree.model.node_plan import Link
from relaytree.model.reports import NodeReport

STORM_REPORT_INTERVAL_S = 0.1
# In each report, as shares of the edge's watched channels, and of its links.
BLOCKED_SHARE, DETOURED_SHARE, RECONNECTING_SHARE, LAGGING_SHARE = 0.2, 0.1, 0.01, 0.3
REQUEST_FACTORS = (2.0, 8.0)  # The range of a rate request, in multiples of the link's limit before the storm.


class ReportStorm:
    """One edge that is short of CPU time. More rate or other routes would not help, but it asks for both."""

    def __init__(self, node: int, viewer_counts: Mapping[int, int], links: Collection[Link]) -> None:
        self._rng, self._viewer_counts, self._channels = random.Random(node), dict(viewer_counts), list(viewer_counts)
        self._limits_kbps = {link.target: link.limit_kbps for link in links if link.source == node}
        self._sources = [link.source for link in links if link.target == node]
        self._ended_channels: list[int] = []

    def complete_report(self, report: NodeReport) -> None:
        rng = self._rng
        report.viewer_counts |= self.end_reconnects()
        self._ended_channels = self._sample(self._channels, RECONNECTING_SHARE)
        report.viewer_counts |= dict.fromkeys(self._ended_channels, 0)
        report.blocked_channels = report.blocked_channels + self._sample(self._channels, BLOCKED_SHARE)
        report.unserved_channels = tuple(report.blocked_channels)
        report.detoured_channels = self._sample(self._channels, DETOURED_SHARE * bool(self._sources))
        report.detour_parents = {channel: rng.choice(self._sources) for channel in report.detoured_channels}
        report.lagging_sources = report.short_sources = tuple(self._sample(self._sources, LAGGING_SHARE))
        report.is_overloaded = rng.random() < LAGGING_SHARE
        for target in self._sample(list(self._limits_kbps), LAGGING_SHARE):
            limit_kbps = int(self._limits_kbps[target] * rng.uniform(*REQUEST_FACTORS))
            report.rate_requests[target] = limit_kbps, limit_kbps + limit_kbps // 4, 0

    def end_reconnects(self) -> dict[int, int]:
        """Return the viewer counts of the streams that the previous report ended."""
        channels, self._ended_channels = self._ended_channels, []
        return {channel: self._viewer_counts[channel] for channel in channels}

    def _sample(self, indexes: list[int], share: float) -> list[int]:
        return self._rng.sample(indexes, min(int(share * len(indexes) + self._rng.random()), len(indexes)))
