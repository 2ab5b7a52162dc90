"""A lower bound on the bill of any plan that serves a demand.

It is the mean bitrate of each channel on an optimal site-level Steiner tree, bounded by dual ascent, plus one local
branch for each watching edge except the first of each site. It ignores delay bounds, capacities and all headroom.
"""

import heapq
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.sparse.csgraph import shortest_path

from relaytree.jit.compilation import njit
from relaytree.model.scenario import Scenario
from relaytree.model.topology import Topology
from relaytree.planning.bill import LinkPricing
from relaytree.planning.demand.counts import count_by_site, iterate_watching_edge_counts
from relaytree.planning.jit.parallel import map_batches
from relaytree.planning.steiner.graph import Floats, Graph, create_graph
from relaytree.planning.steiner.heap import HEAP_DTYPE, NOT_QUEUED, Heap, pop_item, push_item

# One phase multiplies the size of a component by at most this. A smaller factor is slower and slightly tighter.
_COMPONENT_GROWTH = 1.2
_AVERAGE_SAMPLE_COUNT = 60


@njit(cache=True, nogil=True)
def _ascend_dual(
    offsets: NDArray[np.int32], sources: NDArray[np.int32], costs: Floats, root: int, is_terminal: NDArray[np.bool_]
) -> float:
    """Wong's dual ascent, smallest component first. The arcs into site v are offsets[v]:offsets[v + 1].

    A terminal's component is the set of sites that reach it at no reduced cost. Successive steps on one component are
    Dijkstra's algorithm, backward from the terminal, so each phase runs that until the component has grown enough.
    """
    site_count = len(is_terminal)
    reduced_costs, is_active = costs.copy(), is_terminal.copy()
    is_active[root] = True  # A component is finished once it contains the root or another active terminal.
    distances, component = np.full(site_count, np.inf), np.empty(site_count, np.int64)
    heap: Heap = np.empty(site_count, HEAP_DTYPE)
    for site in range(site_count):
        heap[site].position = NOT_QUEUED
    terminals = [(1, site) for site in range(site_count) if is_terminal[site] and site != root]
    total = 0.0
    while len(terminals) > 0:
        previous_size, terminal = heapq.heappop(terminals)
        max_size = _COMPONENT_GROWTH * previous_size if len(terminals) > 0 else site_count
        distances[terminal], size, heap_size = 0.0, 0, push_item(heap, 0, terminal, 0.0)
        while True:
            if heap_size == 0:
                return np.inf
            site, heap_size = pop_item(heap, heap_size)
            component[size], size, step = site, size + 1, distances[site]
            is_active[terminal] = site == terminal or not is_active[site]
            if not is_active[terminal] or size > max_size:
                break
            for arc in range(offsets[site], offsets[site + 1]):
                if step + reduced_costs[arc] < distances[sources[arc]]:
                    distances[sources[arc]] = step + reduced_costs[arc]
                    heap_size = push_item(heap, heap_size, sources[arc], distances[sources[arc]])
        total += step
        for site in component[:size]:
            if distances[site] < step:
                for arc in range(offsets[site], offsets[site + 1]):
                    decrease = max(min(distances[sources[arc]], step) - distances[site], 0.0)
                    reduced_costs[arc] = max(reduced_costs[arc] - decrease, 0.0)
        for site in component[:size]:
            distances[site] = np.inf
        for position in range(heap_size):
            distances[heap[position].item], heap[heap[position].item].position = np.inf, NOT_QUEUED
        if is_active[terminal]:
            heapq.heappush(terminals, (size, terminal))
    return total


def compute_tree_bounds(graph: Graph, roots: NDArray[Any], is_terminal: NDArray[np.bool_]) -> Floats:
    """Return a lower bound on the cost of a tree for each row of `is_terminal`; infinite if there is no tree."""
    arcs = graph.arcs[graph.incoming_arcs]
    sources, costs, bounds = arcs["source"].copy(), arcs["cost"].copy(), np.empty(len(roots))

    def process_batch(rows: NDArray[np.int64]) -> None:
        for row in rows:
            bounds[row] = _ascend_dual(graph.incoming_offsets, sources, costs, int(roots[row]), is_terminal[row].copy())

    map_batches(process_batch, len(roots))
    return bounds


class LowerBound:
    """Evaluates the bound for successive demands, and repeats dual ascent only for channels whose sites changed.

    Sites that a channel's origin cannot reach are left out.
    """

    def __init__(self, topology: Topology, trunk_prices: Floats | None = None) -> None:
        site_count, pricing = len(topology.sites), LinkPricing(topology)
        if trunk_prices is not None:
            pricing.site_prices_per_mbps[tuple(zip(*(trunk.sites for trunk in topology.trunks), strict=True))] = (
                trunk_prices
            )
        has_edge = np.zeros(site_count, np.bool_)
        has_edge[[node.site for node in topology.nodes if node.role == "edge" and not node.is_removed]] = True
        # Only an edge can receive a channel. A further edge of a site may also use a trunk, if that is cheaper.
        self._branch_prices = pricing.site_prices_per_mbps.min(axis=0)
        is_arc = np.isfinite(pricing.site_prices_per_mbps) & has_edge & ~np.eye(site_count, dtype=np.bool_)
        sources, targets = np.nonzero(is_arc)
        prices = pricing.site_prices_per_mbps[sources, targets]
        self._graph = create_graph(site_count, sources, targets, prices, np.zeros(len(prices)))
        self._roots = pricing.node_sites[[channel.origin for channel in topology.channels]]
        self.is_reachable = np.isfinite(shortest_path(is_arc, unweighted=True))[self._roots]
        self._rates_mbps = np.array([channel.bitrate_kbps / 1000 for channel in topology.channels])
        self._is_terminal = np.zeros((len(topology.channels), site_count), np.bool_)
        self._tree_bounds = np.zeros(len(topology.channels))

    def compute_bound(self, watching_edge_counts: NDArray[Any]) -> float:
        """Return the bound for the matrix [channel, site] of the numbers of edges with viewers."""
        is_terminal = (watching_edge_counts > 0) & self.is_reachable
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
