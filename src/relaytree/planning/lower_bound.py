"""A lower bound on the bill of any plan that serves a demand.

It is the mean bitrate of each channel on an optimal site-level Steiner tree, bounded by dual ascent, plus one local
branch for each watching edge except the first of each site. It ignores delay bounds, capacities and all headroom.
"""

import heapq
from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray
from scipy.sparse.csgraph import shortest_path

from relaytree.model.scenario import Scenario
from relaytree.model.topology import Topology
from relaytree.planning.bill import LinkPricing
from relaytree.planning.demand_counts import count_by_site, iterate_watching_edge_counts
from relaytree.planning.steiner import map_channel_batches
from relaytree.planning.steiner_graph import Floats, Graph, create_graph

_SATURATED_COST = 1e-12
# A cut is raised if it is at most this much larger than the smallest known cut.
_CUT_SIZE_TOLERANCE = 1.1
_AVERAGE_SAMPLE_COUNT = 60


@njit(cache=True, nogil=True)
def _ascend_dual(
    offsets: NDArray[np.int32], sources: NDArray[np.int32], costs: Floats, root: int, is_terminal: NDArray[np.bool_]
) -> float:
    """Wong's dual ascent, smallest cut first. The arcs into site v are offsets[v]:offsets[v + 1]."""
    site_count = len(is_terminal)
    reduced_costs, is_active = costs.copy(), is_terminal.copy()
    is_active[root] = True  # A component that contains the root or another active terminal is not raised.
    # The sources of the saturated arcs into site v are saturated_sources[offsets[v]:saturated_ends[v]].
    saturated_sources, saturated_ends = np.empty(len(costs), np.int32), offsets[:-1].copy()
    marks, component = np.zeros(site_count, np.int64), np.empty(site_count, np.int32)
    cut_arcs, cut_targets = np.empty(len(costs), np.int32), np.empty(len(costs), np.int32)
    heap = [(0, site) for site in range(site_count) if is_terminal[site] and site != root]
    total, mark = 0.0, 0
    while len(heap) > 0:
        _, terminal = heapq.heappop(heap)
        mark += 1
        component[0], marks[terminal], head, size = terminal, mark, 0, 1
        while head < size and is_active[terminal]:
            for offset in range(offsets[component[head]], saturated_ends[component[head]]):
                source = saturated_sources[offset]
                if marks[source] != mark:
                    component[size], marks[source] = source, mark
                    size += 1
                    is_active[terminal] &= not is_active[source]
            head += 1
        if not is_active[terminal]:
            continue
        cut_size, step = 0, np.inf
        for site in component[:size]:
            for arc in range(offsets[site], offsets[site + 1]):
                if marks[sources[arc]] != mark:
                    cut_arcs[cut_size], cut_targets[cut_size], step = arc, site, min(step, reduced_costs[arc])
                    cut_size += 1
        if len(heap) == 0 or cut_size <= _CUT_SIZE_TOLERANCE * heap[0][0]:
            total += step
            for index in range(cut_size):
                arc = cut_arcs[index]
                reduced_costs[arc] -= step
                if reduced_costs[arc] <= _SATURATED_COST:
                    saturated_sources[saturated_ends[cut_targets[index]]] = sources[arc]
                    saturated_ends[cut_targets[index]] += 1
        heapq.heappush(heap, (cut_size, terminal))
        if cut_size == 0:
            return np.inf
    return total


def compute_tree_bounds(graph: Graph, roots: NDArray[Any], is_terminal: NDArray[np.bool_]) -> Floats:
    """Return a lower bound on the cost of a tree for each row of `is_terminal`; infinite if there is no tree."""
    arcs = graph.arcs[graph.incoming_arcs]
    sources, costs, bounds = arcs["source"].copy(), arcs["cost"].copy(), np.empty(len(roots))

    def process_batch(rows: NDArray[np.int64]) -> None:
        for row in rows:
            bounds[row] = _ascend_dual(graph.incoming_offsets, sources, costs, int(roots[row]), is_terminal[row].copy())

    map_channel_batches(process_batch, len(roots))
    return bounds


class LowerBound:
    """Evaluates the bound for successive demands, and repeats dual ascent only for channels whose sites changed.

    Sites that a channel's origin cannot reach are left out.
    """

    def __init__(self, topology: Topology) -> None:
        site_count, pricing = len(topology.sites), LinkPricing(topology)
        has_edge = np.zeros(site_count, np.bool_)
        has_edge[[node.site for node in topology.nodes if node.role == "edge" and not node.is_removed]] = True
        # Only an edge can receive a channel. A further edge of a site may also use a trunk, if that is cheaper.
        self._branch_prices = pricing.site_prices_per_mbps.min(axis=0)
        is_arc = np.isfinite(pricing.site_prices_per_mbps) & has_edge & ~np.eye(site_count, dtype=np.bool_)
        sources, targets = np.nonzero(is_arc)
        prices = pricing.site_prices_per_mbps[sources, targets]
        self._graph = create_graph(site_count, sources, targets, prices, np.zeros(len(prices)))
        self._roots = pricing.node_sites[[channel.origin for channel in topology.channels]]
        self._is_reachable = np.isfinite(shortest_path(is_arc, unweighted=True))[self._roots]
        self._rates_mbps = np.array([channel.bitrate_kbps / 1000 for channel in topology.channels])
        self._is_terminal = np.zeros((len(topology.channels), site_count), np.bool_)
        self._tree_bounds = np.zeros(len(topology.channels))

    def compute_bound(self, watching_edge_counts: NDArray[Any]) -> float:
        """Return the bound for the matrix [channel, site] of the numbers of edges with viewers."""
        is_terminal = (watching_edge_counts > 0) & self._is_reachable
        changed = np.flatnonzero((is_terminal != self._is_terminal).any(axis=1))
        self._tree_bounds[changed] = compute_tree_bounds(self._graph, self._roots[changed], is_terminal[changed])
        self._is_terminal = is_terminal
        local_bounds = np.where(is_terminal, watching_edge_counts - 1, 0) @ self._branch_prices
        return float((self._tree_bounds + local_bounds) @ self._rates_mbps)


def compute_lower_bound(topology: Topology, channels: NDArray[Any], edges: NDArray[Any]) -> float:
    """Return the bound for these distinct (channel, edge) pairs."""
    return LowerBound(topology).compute_bound(count_by_site(topology, channels, edges))


def compute_average_lower_bound(scenario: Scenario, duration_s: float) -> float:
    """Return the time average of the bound over the first `duration_s` of the demand, by the midpoint rule."""
    lower_bound = LowerBound(scenario.topology)
    times_s = (np.arange(_AVERAGE_SAMPLE_COUNT) + 0.5) * duration_s / _AVERAGE_SAMPLE_COUNT
    bounds = [lower_bound.compute_bound(counts) for counts in iterate_watching_edge_counts(scenario, times_s)]
    return float(np.mean(bounds))
