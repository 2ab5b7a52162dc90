"""A channel's viewers at each edge."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.controller.admin.timeline.entry import COUNT_DTYPE, MAX_NODE_COUNT, Breakdown
from relaytree.controller.report_table import DemandRows

_MAX_SITE_COUNT = 256  # Of a `Breakdown`.


class Audience(NamedTuple):
    viewer_count: int
    rows: NDArray[np.int32]  # The edges, and their viewers.

    def create_breakdown(self, node_sites: NDArray[np.intp]) -> Breakdown | None:
        if not self.rows.size:
            return None
        edges, counts = self.rows
        # A topology that was lost with its epochs may have had further nodes.
        site_counts = np.bincount(node_sites.take(edges, mode="clip"), counts).astype(COUNT_DTYPE)
        return Breakdown(
            site_counts.tobytes() if len(site_counts) <= _MAX_SITE_COUNT else None,
            tuple(zip(edges.tolist(), counts.tolist(), strict=True)) if len(edges) <= MAX_NODE_COUNT else None,
        )


def create_audience(viewer_counts: dict[int, int]) -> Audience:
    """`viewer_counts` is by edge."""
    return Audience(
        sum(viewer_counts.values()), np.array([list(viewer_counts), list(viewer_counts.values())], np.int32)
    )


def group_audiences(demand: DemandRows) -> dict[int, Audience]:
    """Return the audience of each channel. It has a copy of its rows, because it may be retained for minutes."""
    order = np.argsort(demand.channels.astype(np.uint16), kind="stable")
    rows = np.stack([demand.edges, demand.viewer_counts]).take(order, axis=1)
    ends, totals = np.bincount(demand.channels).cumsum().tolist(), np.bincount(demand.channels, demand.viewer_counts)
    return {
        channel: Audience(int(total), rows[:, start:end].copy())
        for channel, (total, start, end) in enumerate(zip(totals.tolist(), [0, *ends], ends, strict=False))
        if total
    }
