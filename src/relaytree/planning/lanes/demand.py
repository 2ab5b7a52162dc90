"""The demand for which lanes are laid out, summed by lane."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.links import list_flagged_nodes
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, MAX_LANE_COUNT, REQUESTED, Positions, Rates, State, entry_kernel

# Until a new cluster's demand has arrived, each edge is assumed to request this share of the declared channels, up to
# this share of the mean egress. A site is assumed to request this multiple of an edge's channels.
_ASSUMED_CHANNEL_SHARE, _MAX_ASSUMED_EGRESS_SHARE = 0.15, 0.2
_ASSUMED_SITE_FACTOR = 4.0


class LaneDemand(NamedTuple):
    channel_kbps: Floats  # The mean rates; 0 for a removed channel.
    site_probabilities: Rates  # [channel, site]: that the site requests the channel. 0 or 1 unless it is assumed.
    edge_shares: Rates  # [channel, site]: the share of the site's edges that request the channel.
    edge_kbps: Floats  # [lane, node]: the summed mean rate of the requested channels.
    trunk_kbps: Floats  # [lane, hop]: the summed mean rate of the active branches.


@entry_kernel
def _sum_rates(
    state: State, lanes: Positions, edge_counts: NDArray[np.float32], edge_kbps: Floats, trunk_kbps: Floats
) -> None:
    for lane in lanes:
        for channel_index, channel in enumerate(state.channels):
            if channel.lane != lane:
                continue
            flags, parents = state.flags[channel_index], state.parents[channel_index]
            for node in state.flagged_nodes[: list_flagged_nodes(state, channel_index, REQUESTED | ACTIVE)]:
                site = state.nodes[node].site
                if flags[node] & REQUESTED:
                    edge_counts[channel_index, site] += 1
                    edge_kbps[lane, node] += channel.rate_kbps
                if flags[node] & ACTIVE:
                    trunk_kbps[lane, state.hop_indexes[state.nodes[parents[node]].site, site]] += channel.rate_kbps


def sum_lane_demand(network: Network, is_assumed: bool) -> LaneDemand:
    """Return the current demand. With `is_assumed`, it is raised to what a cluster of this size is expected to get."""
    state = network.state
    edge_shares = np.zeros(state.backup_sources.shape, np.float32)
    edge_kbps, trunk_kbps = np.zeros((MAX_LANE_COUNT, len(state.nodes))), np.zeros((MAX_LANE_COUNT, len(state.hops)))
    channels_per_lane = 1 + len(state.channels) // MAX_LANE_COUNT
    arguments = edge_shares, edge_kbps, trunk_kbps
    network.run_kernel(_sum_rates, MAX_LANE_COUNT, *arguments, channels_per_item=channels_per_lane)
    channel_kbps, site_sizes = state.channels["rate_kbps"] * ~network.is_channel_removed, np.diff(state.site_offsets)
    probabilities = edge_shares.clip(max=1)
    edge_shares /= site_sizes.clip(1).astype(np.float32)
    if is_assumed and channel_kbps.any() and len(state.site_edges):
        max_kbps = _MAX_ASSUMED_EGRESS_SHARE * state.nodes["egress_kbps"][state.site_edges].mean()
        share = min(_ASSUMED_CHANNEL_SHARE, max_kbps / channel_kbps.sum())
        lane_kbps = np.bincount(state.channels["lane"], channel_kbps, MAX_LANE_COUNT)
        edge_kbps = np.maximum(edge_kbps, share * np.outer(lane_kbps, state.nodes["is_edge"]))
        site_shares = share * np.minimum(site_sizes, _ASSUMED_SITE_FACTOR)
        np.maximum(probabilities, site_shares.astype(np.float32), out=probabilities)
    return LaneDemand(channel_kbps, probabilities, edge_shares, edge_kbps, trunk_kbps[:, : len(network.trunks)])
