"""The reason why each watched pair that has no branch is refused."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import REFUSAL_DTYPE, Table, compute_table_keys
from relaytree.model.refusal import Resource
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.routing.admission import SHORTAGE_QUEUE_FACTOR
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.links import size_link_with
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    REQUESTED,
    UNUSABLE,
    WATCHED,
    Indexes,
    Positions,
    Record,
    State,
    allow_queue_delay,
    entry_kernel,
    kernel,
    to_float,
    to_int,
)

_TRUNK, _EGRESS = Resource.TRUNK.value, Resource.EGRESS.value


def find_unserved_pairs(network: Network, channels: NDArray[Any], mask: int) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the pairs of `channels` that have a flag in `mask` and a usable edge, but no branch."""
    state = network.state
    channels = channels[state.channels["unserved_count"][channels] > 0]
    flags = state.flags[channels, : len(state.nodes)]
    rows, edges = np.nonzero((flags & mask != 0) & (flags & ACTIVE == 0) & (state.nodes["rank"] < UNUSABLE))
    return channels[rows], edges


def count_unserved_viewers(network: Network, channels: NDArray[Any]) -> int:
    """Return the viewers of the requested pairs of `channels` that have no branch, and at least one for each pair."""
    return int(network.state.viewer_counts[find_unserved_pairs(network, channels, REQUESTED)].clip(1).sum())


@entry_kernel
def _find_bottlenecks(state: State, refusals: Table, rows: Positions, parent_sites: Indexes, slacks_ms: Floats) -> None:
    """Write the resource of each of `rows` that lacks the most rate for the pair's new branches.

    Those follow `parent_sites`, the fastest paths of their origin, up to the first site that has the channel.
    """
    nodes = state.nodes
    for row in rows:
        refusal, max_shortage_kbps = refusals[row], -math.inf
        channel, flags, target = state.channels[refusal.channel], state.flags[refusal.channel], to_int(refusal.edge)
        site, queue_ms = to_int(nodes[target].site), SHORTAGE_QUEUE_FACTOR * allow_queue_delay(slacks_ms[row])
        sender = _select_sender(state, to_int(refusal.channel), site)
        while target != channel.origin and not flags[target] & ACTIVE:
            if sender != channel.origin and not flags[sender] & ACTIVE:
                site = to_int(parent_sites[site])
                sender = _select_sender(state, to_int(refusal.channel), site)
            hop_index = state.hop_indexes[site, nodes[target].site]
            growth_kbps = _compute_growth_kbps(state, channel, sender, target, queue_ms)
            trunk_kbps = max(state.hops[hop_index].capacity_kbps - state.hops[hop_index].used_kbps, 0.0)
            free_kbps = min(trunk_kbps, max(nodes[sender].egress_kbps - nodes[sender].used_kbps, 0.0))
            if growth_kbps - free_kbps > max_shortage_kbps:
                max_shortage_kbps, is_trunk = growth_kbps - free_kbps, free_kbps == trunk_kbps
                refusal.resource = _TRUNK if is_trunk else _EGRESS
                refusal.resource_index = hop_index if is_trunk else sender
                refusal.required, refusal.available = math.ceil(growth_kbps / 10) / 100, free_kbps // 10 / 100
            target = sender


@kernel
def _select_sender(state: State, channel_index: int, site: int) -> int:
    """Return the node of `site` with the most free egress, among those that have the channel if any does."""
    nodes, origin, best_node, best_score = state.nodes, state.channels[channel_index].origin, NO_NODE, (-1, 0.0)
    if nodes[origin].site == site:
        best_node, best_score = to_int(origin), (ACTIVE, nodes[origin].egress_kbps - nodes[origin].used_kbps)
    for edge in state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]:
        score = (to_int(state.flags[channel_index, edge] & ACTIVE), nodes[edge].egress_kbps - nodes[edge].used_kbps)
        if nodes[edge].rank < UNUSABLE and score > best_score:
            best_node, best_score = to_int(edge), score
    return best_node


@kernel
def _compute_growth_kbps(state: State, channel: Record, sender: int, target: int, queue_ms: float) -> float:
    """Return the least rate that `channel` adds to a link from `sender` to `target`, or along a trunk to its site."""
    site, growth_kbps = state.nodes[target].site, math.inf
    for edge in state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]:
        if edge == target or state.nodes[sender].site != site:
            link = state.links[state.link_indexes[sender, edge]]
            max_queue_ms = max(to_float(link.queue_delay_ms), SHORTAGE_QUEUE_FACTOR * link.allowance_ms)
            link_queue_ms = min(queue_ms, max_queue_ms) if link.branch_count > 0 else queue_ms
            growth_kbps = min(growth_kbps, size_link_with(link, channel, 1.0, link_queue_ms) - link.required_kbps)
    return max(growth_kbps, to_float(channel.rate_kbps))


def create_refusals(
    network: Network, graph: SiteGraph, channels: NDArray[Any], edges: NDArray[Any], unreachable_channels: NDArray[Any]
) -> Table:
    """Return the sorted `Plan.refusals` rows for these unserved pairs, and for all of `unreachable_channels`."""
    state = network.state
    rows, served_edges = np.nonzero(state.flags[unreachable_channels] & (WATCHED | ACTIVE) == WATCHED | ACTIVE)
    channels, edges = np.append(channels, unreachable_channels[rows]), np.append(edges, served_edges)
    refusals = np.zeros(len(channels), REFUSAL_DTYPE)
    records, sites = state.channels[channels], state.nodes["site"][edges]
    fastest_ms = graph.fastest_ms[records["origin_slot"], sites]
    fastest_ms[np.isin(channels, unreachable_channels)] = np.inf
    refusals["channel"], refusals["edge"] = channels, edges
    is_late = np.isfinite(fastest_ms) & (fastest_ms > records["delay_bound_ms"])
    refusals["resource"] = np.where(is_late, Resource.DELAY, Resource.PATH)
    refusals["required"][is_late], refusals["available"][is_late] = (
        fastest_ms[is_late],
        records["delay_bound_ms"][is_late],
    )
    is_full = fastest_ms <= records["delay_bound_ms"]
    for origin in np.unique(records["origin"][is_full]):
        arcs, site_count = np.flatnonzero(np.isfinite(graph.prices)), len(network.topology.sites)
        matrix = csr_array((graph.delays_ms[arcs], (graph.sources[arcs], graph.targets[arcs])), (site_count,) * 2)
        rows = np.flatnonzero(is_full & (records["origin"] == origin))
        parent_sites = dijkstra(matrix, indices=state.nodes["site"][origin], return_predecessors=True)[1]
        _find_bottlenecks(state, refusals, rows, parent_sites, records["delay_bound_ms"] - fastest_ms)
    sorted_refusals: Table = refusals[np.argsort(compute_table_keys(refusals))]
    return sorted_refusals
