"""The reason why each watched pair that has no branch is refused."""

from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from relaytree.model.plan import REFUSAL_DTYPE, Table, compute_table_keys
from relaytree.model.refusal import Resource
from relaytree.planning.routing.site_graph import SiteGraph
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, REQUESTED, UNUSABLE, WATCHED

_BOTTLENECK_DTYPE = np.dtype([("resource", "u1"), ("index", "u4"), ("free_kbps", "f8")])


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


def _find_bottlenecks(network: Network, graph: SiteGraph, origin: int) -> NDArray[Any]:
    """Return, for each site, the resource with the least free rate on the fastest path from `origin`."""
    nodes, trunks, site_count = network.state.nodes, network.trunks, len(network.topology.sites)
    arcs, root = np.flatnonzero(np.isfinite(graph.prices)), nodes["site"][origin]
    matrix = csr_array((graph.delays_ms[arcs], (graph.sources[arcs], graph.targets[arcs])), (site_count, site_count))
    delays_ms, parent_sites = dijkstra(matrix, indices=root, return_predecessors=True)
    free_kbps = (nodes["egress_kbps"] - nodes["used_kbps"]).clip(0)
    edges = np.flatnonzero(nodes["is_edge"] & (nodes["rank"] < UNUSABLE))
    senders = np.zeros(site_count, np.intp)
    edges = edges[np.argsort(free_kbps[edges])]
    senders[nodes["site"][edges]], senders[root] = edges, origin
    bottlenecks = np.zeros(site_count, _BOTTLENECK_DTYPE)
    bottlenecks[root] = (Resource.EGRESS, origin, free_kbps[origin])
    for site in np.argsort(delays_ms)[1 : np.isfinite(delays_ms).sum()]:
        parent = parent_sites[site]
        trunk = network.state.hop_indexes[parent, site]
        options = [
            (Resource.TRUNK, trunk, max(trunks["capacity_kbps"][trunk] - trunks["used_kbps"][trunk], 0)),
            (Resource.EGRESS, senders[parent], free_kbps[senders[parent]]),
            bottlenecks[parent].item(),
        ]
        bottlenecks[site] = min(options, key=lambda option: option[2])
    return bottlenecks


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
        rows = np.flatnonzero(is_full & (records["origin"] == origin))
        bottlenecks = _find_bottlenecks(network, graph, origin)[sites[rows]]
        refusals["resource"][rows], refusals["resource_index"][rows] = bottlenecks["resource"], bottlenecks["index"]
        # What exceeds the mean rate is the burst headroom that the branch requires.
        refusals["required"][rows] = np.maximum(records["rate_kbps"][rows], bottlenecks["free_kbps"] + 10) / 1000
        refusals["available"][rows] = bottlenecks["free_kbps"] / 1000
    sorted_refusals: Table = refusals[np.argsort(compute_table_keys(refusals))]
    return sorted_refusals
