"""Join headroom on the wide local links of lanes. See journal/bill-levers.md.

A join through a standby is reserved four times: on the links into the standby and out of it, and on their copies
through the deputy. On its lane's link it needs one reservation, most of which is that link's scene headroom, and spare
on the standby's link only for the lanes that fail together. So the standby plane is sized for the overflow alone.
"""

import numpy as np

from relaytree.model.node_plan import INGRESS
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import STANDBY, Indexes, Positions, State, entry_kernel, size_link, to_float

# An edge whose lanes' links have fewer channels on average expects so few joins that the standby's minimum covers them.
_MIN_CHANNEL_COUNT = 12
# A link admits one channel at this quantile of the rates, and this multiple of its forecast joins.
_RATE_QUANTILE, _FORECAST_FACTOR = 0.95, 0.5
# The share of the forecast joins that such a link leaves to the standby.
OVERFLOW_SHARE = 0.15


class LaneJoins:
    """One sizing of that headroom. Its arrays have the order of `edges`."""

    def __init__(self, network: Network, edges: Indexes) -> None:
        self._network, self._edges, state = network, edges, network.state
        channels = state.channels[state.channels["follows_lane"] & ~network.is_channel_removed]
        self._lane_count = int(channels["lane"].max(initial=-1)) + 1
        max_rate_kbps = np.quantile(channels["rate_kbps"], _RATE_QUANTILE, method="higher") if len(channels) else 0
        rows = self._find_links()
        # The lanes that each edge receives in its site. Several can share a link.
        self._lane_counts = (state.lane_parents[: self._lane_count, edges] != INGRESS).sum(axis=0)
        is_wide = state.links["branch_count"][rows].sum(axis=0) >= _MIN_CHANNEL_COUNT * self._lane_counts
        # The largest channel for which each edge's links have headroom, or 0.
        self.max_rates_kbps = max_rate_kbps * (is_wide & rows.any(axis=0) & (state.nodes["rank"][edges] < STANDBY))

    def _find_links(self) -> Positions:
        """Return the link with traffic by [lane, edge], or NO_LINK."""
        state = self._network.state
        parents = state.lane_parents[: self._lane_count, self._edges]
        rows = state.link_indexes[parents.clip(max=len(state.nodes) - 1), self._edges] * (parents < INGRESS)
        return np.asarray(rows * (state.links["branch_count"][rows] > 0), np.int64)

    def size_headroom(self, mean_kbps: Floats) -> Floats:
        """Write the headroom for each edge's forecast joins of `mean_kbps`, after all join headroom was cleared.

        Returns, by node, the rate of these joins that one failure can move to the link from its standby.
        """
        state, rows = self._network.state, self._find_links()
        rows *= mean_kbps > 0
        lane_kbps = _FORECAST_FACTOR * mean_kbps / self._lane_counts.clip(1)
        lanes, offsets = np.nonzero(rows)
        indexes, positions, lane_counts = np.unique(rows[lanes, offsets], return_index=True, return_counts=True)
        offsets = offsets[positions]
        rates_kbps = np.ceil(self.max_rates_kbps[offsets] + lane_counts * lane_kbps[offsets])
        _size_links(state, indexes, rates_kbps)
        exposed_kbps, backups = np.zeros(len(state.nodes)), state.nodes["local_backup"]
        np.maximum.at(exposed_kbps, self._edges[offsets], rates_kbps)
        edges = np.flatnonzero(exposed_kbps * (backups < INGRESS))
        exposed_kbps[edges] *= state.headrooms["worst_lane_count"][state.link_indexes[backups[edges], edges]]
        # A further standby passes on the repairs of its group.
        return exposed_kbps + np.bincount(backups[edges], exposed_kbps[edges], len(backups))


@entry_kernel
def _size_links(state: State, link_indexes: Positions, rates_kbps: Floats) -> None:
    """The joins are assumed to be as variable as the link's channels. The sender refuses one that requires more."""
    for row, index in enumerate(link_indexes):
        link, headroom, share = (
            state.links[index],
            state.headrooms[index],
            rates_kbps[row] / state.links[index].rate_kbps,
        )
        headroom.join_rate_kbps = headroom.join_max_rate_kbps = rates_kbps[row]
        headroom.join_burst_power, headroom.join_load_variance = share * link.burst_power, share * link.variance
        required_kbps = size_link(
            (1 + share) * link.rate_kbps,
            (1 + share) * link.burst_power,
            (1 + share) * link.variance,
            to_float(link.queue_delay_ms),
        )
        headroom.join_kbps = np.ceil(required_kbps) + 1 - link.required_kbps
