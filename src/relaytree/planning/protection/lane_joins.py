"""Join headroom on primary local links: the wide ones of lanes, and all while a site's demand grows fast.

A join through a standby is reserved four times: on the links into the standby and out of it, and on their copies
through the deputy. On its lane's link it needs one reservation, most of which is that link's scene headroom, and spare
on the standby's link only for the lanes that fail together. So the standby plane is sized for the overflow alone.
See journal/bill-levers.md.

Such a join also takes a refusal, a subscription at the standby and a move, and one standby handles those of many edges.
That CPU time limits a cold start. See journal/relay-cpu-spread.md.
"""

import numpy as np

from relaytree.model.node_plan import INGRESS
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    STANDBY,
    Indexes,
    Positions,
    Records,
    State,
    entry_kernel,
    size_link,
    to_float,
)

# An edge whose lanes' links have fewer channels on average expects so few joins that the standby's minimum covers them.
_MIN_CHANNEL_COUNT = 12
# A link admits one channel at this quantile of the rates, and this multiple of its forecast joins.
_RATE_QUANTILE, _FORECAST_FACTOR = 0.95, 0.5
# The share of the forecast joins that such a link leaves to the standby.
OVERFLOW_SHARE = 0.15
# A site's demand grows fast from this many pairs a second, if they are also this share of its local branches.
_MIN_GROWTH_PAIRS_PER_S, _MIN_GROWTH_SHARE_PER_S = 50.0, 0.01
_GROWTH_HORIZON_S = 3.0  # Each epoch restores the headroom for it.


def _compute_large_rate_kbps(channels: Records) -> float:
    return float(np.quantile(channels["rate_kbps"], _RATE_QUANTILE, method="higher")) if len(channels) else 0.0


def size_growth_headroom(network: Network, pairs_per_s: Floats) -> None:
    """Give join headroom to the relays' local links without any, in the sites whose demand grows fast.

    `pairs_per_s` has each site's growth. Follows the sizing of all other join headroom.
    """
    if not (pairs_per_s >= _MIN_GROWTH_PAIRS_PER_S).any():
        return
    state, links = network.state, network.links
    sites = state.nodes["site"][links["source"]]
    is_local = (sites == state.nodes["site"][links["target"]]) & (links["branch_count"] > 0)
    shares_per_s = pairs_per_s / np.bincount(sites, links["branch_count"] * is_local, len(pairs_per_s)).clip(1)
    is_growing = (pairs_per_s >= _MIN_GROWTH_PAIRS_PER_S) & (shares_per_s >= _MIN_GROWTH_SHARE_PER_S)
    is_selected = is_local & is_growing[sites] & (state.nodes["rank"][links["source"]] < STANDBY)
    rows = np.flatnonzero(is_selected & (state.headrooms["join_rate_kbps"][: len(links)] == 0))
    channel_kbps = np.ceil(_compute_large_rate_kbps(state.channels[~network.is_channel_removed]))
    rates_kbps = links["rate_kbps"][rows] * (_GROWTH_HORIZON_S * shares_per_s[sites[rows]]).clip(max=1)
    # In whole channels, so that a sizing changes few links.
    _size_links(state, rows, channel_kbps * np.ceil(rates_kbps / channel_kbps))


class LaneJoins:
    """One sizing of that headroom. Its arrays have the order of `edges`."""

    def __init__(self, network: Network, edges: Indexes) -> None:
        self._network, self._edges, state = network, edges, network.state
        channels = state.channels[state.channels["follows_lane"] & ~network.is_channel_removed]
        self._lane_count = int(channels["lane"].max(initial=-1)) + 1
        max_rate_kbps, rows = _compute_large_rate_kbps(channels), self._find_links()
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
