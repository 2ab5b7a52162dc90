"""Each link's headroom for the return of disconnected edges, beside its failure spare and its forecast joins."""

import math

import numpy as np

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.planning.capacity.protection import clear_headroom, prepare_link, size_with_failure
from relaytree.planning.failures.disconnected_pairs import HealDemand
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    HEAL_FIELDS,
    LINK_COUNT,
    NO_INDEX,
    UNUSABLE,
    Positions,
    State,
    entry_kernel,
    to_float,
    to_int,
)


def size_heal_headroom(network: Network, demand: HealDemand) -> None:
    """Write `heal_kbps`, with which all pairs of `demand` can join: on retained routes, lanes or standbys."""
    (channels, edges), node_count = demand, len(network.state.nodes)
    if network.has_heal_headroom:
        clear_headroom(network, (*HEAL_FIELDS, "heal_kbps"))
    network.has_heal_headroom, visited_channels = len(channels) > 0, np.full(node_count, NO_INDEX)
    # The calls without pairs let `compile_kernels` compile the kernels.
    while (count := _sum_heals(network.state, channels, edges, visited_channels)) < len(channels):
        channels, edges = channels[count:], edges[count:]
        network.reserve_rows(node_count)
    _size_heals(network.state, network.link_count * network.has_heal_headroom)


@entry_kernel
def _sum_heals(state: State, channels: Positions, edges: Positions, visited_channels: Positions) -> int:
    """Add each channel once to each link of its pairs' paths. Return the number of pairs that fit the link table."""
    for row, channel_index in enumerate(channels):
        if state.counters[LINK_COUNT] + len(state.nodes) > len(state.links):
            return row
        channel, flags, node = state.channels[channel_index], state.flags[channel_index], edges[row]
        is_retained = state.heal_offsets[channel_index, state.nodes[node].site] != NO_INDEX
        # A lane's failure spare nearly fills the standbys, and its gateway still has the egress for a lost edge.
        is_primary = is_retained or (channel.follows_lane and state.nodes[node].rank == UNUSABLE)
        while node != channel.origin and not flags[node] & ACTIVE and visited_channels[node] != channel_index:
            visited_channels[node], source = channel_index, to_int(state.parents[channel_index, node])
            if source == NO_NODE:
                break
            if not is_primary and state.nodes[node].local_backup < INGRESS:
                source = to_int(state.nodes[node].local_backup)
            headroom, node = state.headrooms[prepare_link(state, source, node)], source
            headroom.heal_rate_kbps += channel.rate_kbps
            headroom.heal_burst_power += channel.burst_power
            headroom.heal_variance += channel.variance
    return len(channels)


@entry_kernel
def _size_heals(state: State, link_count: int) -> None:
    for index in range(link_count):
        link, headroom = state.links[index], state.headrooms[index]
        if headroom.heal_rate_kbps > 0:
            rate_kbps = to_float(headroom.join_rate_kbps) + headroom.heal_rate_kbps
            burst_power = to_float(headroom.join_burst_power) + headroom.heal_burst_power
            variance = to_float(headroom.join_load_variance) + headroom.heal_variance
            total_kbps = math.ceil(size_with_failure(link, headroom, rate_kbps, burst_power, variance)) + 1
            headroom.heal_kbps = max(total_kbps - link.required_kbps - headroom.protection_kbps - headroom.join_kbps, 0)
