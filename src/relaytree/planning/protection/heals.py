"""Each link's headroom for the return of disconnected edges, beside its failure spare and its forecast joins."""

import math

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.planning.availability.disconnected_pairs import DisconnectedPairs, HealDemand
from relaytree.planning.protection.failure_spare import clear_headroom, prepare_link, size_with_failure
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    HEAL_FIELDS,
    LINK_COUNT,
    NO_INDEX,
    NO_LINK,
    UNUSABLE,
    Positions,
    State,
    entry_kernel,
    inline_kernel,
    to_float,
    to_int,
)

# Of the 2 s after a heal. The rest is for reconnections, the viewer's retry and the grants along the path.
_REPLAY_TIME_S = 1.0
# A request with `start=keyframe` waits for the next keyframe, unless the latest one is at most this old.
_KEYFRAME_AGE_S = 0.4


def size_heal_headroom(network: Network, demand: HealDemand, listed_pairs: HealDemand) -> None:
    """Write `heal_kbps`, with which all pairs can join: on retained routes, lanes or standbys.

    This headroom has no copy through a deputy. So the `listed_pairs` of steered viewers also get it on their primary
    paths, and that on their standbys' links is their failure spare.
    """
    state, node_count = network.state, len(network.state.nodes)
    pairs, is_edge = np.hstack([demand, listed_pairs]), state.nodes["local_backup"][listed_pairs.edges] < INGRESS
    if network.has_heal_headroom:
        clear_headroom(network, (*HEAL_FIELDS, "heal_kbps"))
    network.has_heal_headroom = pairs.size > 0
    for rows, is_primary in ((pairs, False), (np.array(listed_pairs)[:, is_edge], True)):
        channels, edges = rows.take(np.argsort(rows[0], kind="stable"), axis=1)
        visited_channels = np.full(node_count, NO_INDEX)
        # The calls without pairs let `compile_kernels` compile the kernels.
        while (count := _sum_heals(network.state, channels, edges, is_primary, visited_channels)) < len(channels):
            channels, edges = channels[count:], edges[count:]
            network.reserve_rows(node_count)
    _size_heals(network.state, network.link_count * network.has_heal_headroom)


def compute_resume_rates_kbps(network: Network, pairs: DisconnectedPairs, now_s: float) -> Floats:
    """Return, by link, the rate of the disconnected pairs' channels and of their viewers' replays after a heal.

    A node cannot request this rate, because no epoch may follow the heal.
    """
    rates_kbps, visited_channels = np.zeros(network.link_count), np.full((2, len(network.state.nodes)), NO_INDEX)
    _sum_resumes(network.state, *pairs.demand, pairs.find_resuming_nodes(now_s), visited_channels, rates_kbps)
    rates_kbps[NO_LINK] = 0.0
    return rates_kbps


@inline_kernel
def _is_primary_path_joined(state: State, channel_index: int, edge: int) -> bool:
    is_retained = state.heal_offsets[channel_index, state.nodes[edge].site] != NO_INDEX
    # A lane's failure spare nearly fills the standbys, and its gateway still has the egress for a lost edge.
    return bool(is_retained or (state.channels[channel_index].follows_lane and state.nodes[edge].rank == UNUSABLE))


@inline_kernel
def _get_join_source(state: State, channel_index: int, node: int, is_primary: bool) -> int:
    source, backup = to_int(state.parents[channel_index, node]), to_int(state.nodes[node].local_backup)
    return backup if source != NO_NODE and not is_primary and backup < INGRESS else source


@inline_kernel
def _get_backup_source(state: State, channel_index: int, node: int) -> int:
    backup = to_int(state.nodes[node].local_backup)
    return to_int(state.backup_sources[channel_index, state.nodes[node].site]) if backup == INGRESS else backup


@entry_kernel
def _sum_resumes(
    state: State,
    channels: Positions,
    edges: Positions,
    is_resuming: NDArray[np.bool_],
    visited_channels: Positions,
    rates_kbps: Floats,
) -> None:
    """A new request follows the join path. An immediate retry continues the repair, along the backup parents."""
    for row, channel_index in enumerate(channels):
        channel, flags, edge = state.channels[channel_index], state.flags[channel_index], edges[row]
        duration_s = REPLAY_DURATION_S if is_resuming[edge] else _KEYFRAME_AGE_S
        rate_kbps = channel.rate_kbps + (duration_s * channel.rate_kbps + channel.burst_kbit) / _REPLAY_TIME_S
        is_primary = _is_primary_path_joined(state, channel_index, edge)
        for path_index in range(1 + is_resuming[edge]):
            node = edge
            while node != channel.origin and visited_channels[path_index, node] != channel_index:
                visited_channels[path_index, node] = channel_index
                join_source = _get_join_source(state, channel_index, node, is_primary)
                backup_source = _get_backup_source(state, channel_index, node)
                source = backup_source if path_index else join_source
                if source == NO_NODE or (flags[node] & ACTIVE and not is_resuming[node]):
                    break
                if join_source != backup_source or visited_channels[1 - path_index, node] != channel_index:
                    rates_kbps[state.link_indexes[source, node]] += rate_kbps
                node = source


@entry_kernel
def _sum_heals(
    state: State, channels: Positions, edges: Positions, has_primary_paths: bool, visited_channels: Positions
) -> int:
    """Add each channel once to each link of its pairs' paths. Return the number of pairs that fit the link table."""
    for row, channel_index in enumerate(channels):
        if state.counters[LINK_COUNT] + len(state.nodes) > len(state.links):
            return row
        channel, flags, node = state.channels[channel_index], state.flags[channel_index], edges[row]
        is_primary = has_primary_paths or _is_primary_path_joined(state, channel_index, node)
        while node != channel.origin and not flags[node] & ACTIVE and visited_channels[node] != channel_index:
            visited_channels[node], source = channel_index, _get_join_source(state, channel_index, node, is_primary)
            if source == NO_NODE:
                break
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
