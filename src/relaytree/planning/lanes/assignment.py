"""Divides the channels among the lanes."""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.topology import Topology
from relaytree.planning.lanes.demand import LaneDemand
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import Positions, Rates, Records, entry_kernel


@entry_kernel
def _assign_channels(
    channels: Records,
    order: Positions,
    edge_shares: Rates,
    site_weights: Floats,
    is_allowed: NDArray[np.bool_],
    origin_kbps: Floats,
    site_kbps: Floats,
    tolerance_kbps: float,
    programs: Positions,
    rendition_counts: Positions,
) -> None:
    """Give each channel the lane that its sites load least, among those in which its origin has nearly the least.

    Only the lanes with the fewest renditions of its program count. `rendition_counts` is by [program, lane].
    """
    for channel_index in order:
        channel, shares = channels[channel_index], edge_shares[channel_index]
        slot, counts = channel.origin_slot, rendition_counts[programs[channel_index]]
        min_count, min_kbps = len(channels), np.inf
        for lane in range(len(site_kbps)):
            if is_allowed[slot, lane] and (counts[lane], origin_kbps[slot, lane]) < (min_count, min_kbps):
                min_count, min_kbps = counts[lane], origin_kbps[slot, lane]
        best_key = np.inf, np.inf
        for lane in range(len(site_kbps)):
            is_light = counts[lane] == min_count and origin_kbps[slot, lane] <= min_kbps + tolerance_kbps
            if is_allowed[slot, lane] and is_light:
                cost = 0.0
                for site in range(len(shares)):
                    cost += site_weights[site] * shares[site] * site_kbps[lane, site]
                if (cost, origin_kbps[slot, lane]) < best_key:
                    channel.lane, best_key = lane, (cost, origin_kbps[slot, lane])
        origin_kbps[slot, channel.lane] += channel.rate_kbps
        counts[channel.lane] += 1
        for site in range(len(shares)):
            site_kbps[channel.lane, site] += shares[site] * channel.rate_kbps


def index_programs(topology: Topology) -> Positions:
    """Return the index of each channel's program. A channel without one has an index of its own."""
    indexes: dict[str | int, int] = {}
    keys = (channel.program or index for index, channel in enumerate(topology.channels))
    return np.array([indexes.setdefault(key, len(indexes)) for key in keys], np.int64)


def assign_lanes(network: Network, demand: LaneDemand, lane_count: int, origin_lane_counts: Positions) -> None:
    """Write each channel's `lane`. The failure spare is for the largest lane, so all should be equal everywhere.

    An origin gets consecutive lanes, which have different gateways even in a small site. The origins of one site
    follow each other, so the trunks below that site carry all lanes. The renditions of a program peak together, so
    they get different lanes, and each link carries independent streams.
    """
    state, programs = network.state, index_programs(network.topology)
    origin_lane_counts, min_counts = origin_lane_counts.copy(), np.bincount(programs)[programs].clip(max=lane_count)
    np.maximum.at(origin_lane_counts, state.channels["origin_slot"], min_counts)
    slots = np.argsort(state.nodes["site"][network.origins], kind="stable")
    first_lanes = np.empty_like(origin_lane_counts)
    first_lanes[slots] = np.cumsum(origin_lane_counts[slots]) - origin_lane_counts[slots]
    is_allowed = (np.arange(lane_count) - first_lanes[:, None]) % lane_count < origin_lane_counts[:, None]
    site_sizes = np.diff(state.site_offsets).astype(np.float64)
    order = np.lexsort((-demand.channel_kbps, -(demand.edge_shares @ site_sizes.astype(np.float32))))
    origin_kbps, site_kbps = np.zeros(is_allowed.shape), np.zeros((lane_count, len(site_sizes)))
    tolerance_kbps, counts = demand.channel_kbps.max(initial=0), np.zeros((len(programs), lane_count), np.int64)
    _assign_channels(
        state.channels,
        order,
        demand.edge_shares,
        site_sizes,
        is_allowed,
        origin_kbps,
        site_kbps,
        tolerance_kbps,
        programs,
        counts,
    )


def assign_added_channels(network: Network, first_channel: int, lane_count: int) -> None:
    """Give each channel from `first_channel` on one of its origin's lanes, the least loaded first."""
    channels = network.state.channels
    for origin in np.unique(channels["origin"][first_channel:]):
        members = np.flatnonzero(channels["origin"] == origin)
        old_channels, new_channels = channels[members[members < first_channel]], members[members >= first_channel]
        lane_kbps = np.bincount(old_channels["lane"], old_channels["rate_kbps"], lane_count)
        lanes = np.argsort(lane_kbps, kind="stable")
        if len(old_channels) >= len(new_channels):
            lanes = lanes[lane_kbps[lanes] > 0]
        channels["lane"][new_channels] = np.resize(lanes, len(new_channels))
