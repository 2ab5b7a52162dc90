"""The graph and the tree index that the Steiner tree kernels share.

A tree is an int32 array with each site's incoming arc; the root and the sites outside the tree have `NO_ARC`.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.planning.steiner.heap import compile_without_allocation

NO_ARC = -1
NO_SITE = -1
# Costs and delays that differ by less than this are equal.
TOLERANCE = 1e-9

Tree = NDArray[np.int32]
Floats = NDArray[np.float64]
SiteStates = Any  # An array of SITE_STATE_DTYPE, whose fields numba exposes as attributes.

ARC_DTYPE = np.dtype(
    [("source", "i8"), ("target", "i8"), ("reverse", "i8"), ("cost", "f8"), ("delay_ms", "f8")], align=True
)
# A copy of an arc in its source's adjacency list, which a search reads sequentially.
_OUTGOING_ARC_DTYPE = np.dtype([("index", "u4"), ("target", "u4"), ("cost", "f8"), ("delay_ms", "f8")], align=True)
SITE_STATE_DTYPE = np.dtype(
    [
        # The problem.
        ("is_terminal", "?"),
        ("deadline_ms", "f8"),
        ("fastest_ms", "f8"),  # The smallest possible arrival time.
        # Written by index_tree.
        ("first_child", "i4"),
        ("next_sibling", "i4"),
        ("child_count", "i4"),
        ("position", "i4"),  # In preorder; -1 outside the tree.
        ("size", "i4"),  # Of the subtree.
        ("path_top", "i4"),  # The first site of the key path that ends here.
        ("path_cost", "f8"),  # Of that key path.
        ("arrival_ms", "f8"),
        ("latest_ms", "f8"),  # The latest arrival at which the subtree meets its deadlines.
        ("second_latest_ms", "f8"),  # The same without the most urgent child.
        # Scratch space of the local search.
        ("component", "i4"),
        ("trial_arrival_ms", "f8"),
        ("reversal_cost", "f8"),
        ("reversal_latest_ms", "f8"),
        ("label_latest_ms", "f8"),  # A path from this site is useful only if it allows a later arrival.
    ],
    align=True,
)


class Graph(NamedTuple):
    """Adjacency lists in ascending order of cost. They omit the arcs of infinite cost."""

    arcs: NDArray[Any]  # ARC_DTYPE, in the caller's order.
    outgoing_offsets: NDArray[np.int32]
    outgoing_arcs: NDArray[Any]  # _OUTGOING_ARC_DTYPE
    incoming_offsets: NDArray[np.int32]
    incoming_arcs: NDArray[np.int32]
    site_count: int
    typical_cost: float  # The median of the sites' cheapest incoming arcs.


def create_graph(
    site_count: int,
    sources: NDArray[Any],
    targets: NDArray[Any],
    costs: NDArray[Any],
    delays_ms: NDArray[Any],
) -> Graph:
    """Return the directed graph with these arcs. Costs are non-negative; an infinite cost disables an arc."""
    arcs = np.zeros(len(sources), ARC_DTYPE)
    arcs["source"], arcs["target"], arcs["cost"], arcs["delay_ms"] = sources, targets, costs, delays_ms
    usable_arcs = np.argsort(costs, kind="stable")[: np.isfinite(costs).sum()]
    offsets, incoming_arcs = np.zeros((2, site_count + 1), np.int32), np.empty(len(usable_arcs), np.int32)
    outgoing_arcs = np.empty(len(usable_arcs), _OUTGOING_ARC_DTYPE)
    arc_matrix = np.full((site_count, site_count), NO_ARC, np.int32)
    _link_arcs(arcs, usable_arcs, arc_matrix, offsets[0], outgoing_arcs, offsets[1], incoming_arcs)
    min_costs = np.sort(arcs["cost"][incoming_arcs[offsets[1, :-1][np.diff(offsets[1]) > 0]]])
    typical_cost = float(min_costs[len(min_costs) // 2]) if len(min_costs) else 0.0
    return Graph(arcs, offsets[0], outgoing_arcs, offsets[1], incoming_arcs, int(site_count), typical_cost)


@njit(cache=True, nogil=True)
def _link_arcs(
    arcs: NDArray[Any],
    usable_arcs: NDArray[np.intp],
    arc_matrix: NDArray[np.int32],
    outgoing_offsets: NDArray[np.int32],
    outgoing_arcs: NDArray[Any],
    incoming_offsets: NDArray[np.int32],
    incoming_arcs: NDArray[np.int32],
) -> None:
    """Write `reverse` and the adjacency lists, by a counting sort that keeps the order of `usable_arcs`."""
    for index in usable_arcs:
        arc = arcs[index]
        arc_matrix[arc.source, arc.target] = index
        outgoing_offsets[arc.source] += 1
        incoming_offsets[arc.target] += 1
    for arc in arcs:
        arc.reverse = arc_matrix[arc.target, arc.source]
    for site in range(1, len(outgoing_offsets)):
        outgoing_offsets[site] += outgoing_offsets[site - 1]
        incoming_offsets[site] += incoming_offsets[site - 1]
    for position in range(len(usable_arcs) - 1, -1, -1):
        index = usable_arcs[position]
        arc = arcs[index]
        outgoing_offsets[arc.source] -= 1
        incoming_offsets[arc.target] -= 1
        incoming_arcs[incoming_offsets[arc.target]], item = index, outgoing_arcs[outgoing_offsets[arc.source]]
        item["index"], item.target, item.cost, item.delay_ms = index, arc.target, arc.cost, arc.delay_ms


def raise_arc_costs(graph: Graph, arc_indexes: list[int], factor: float) -> Graph:
    """Return a copy of `graph` in which these arcs cost `factor` times as much. It is much faster than a new graph."""
    # numpy copies bytes several times faster than records.
    arcs, outgoing_arcs = (table.view(np.uint8).copy().view(table.dtype) for table in (graph.arcs, graph.outgoing_arcs))
    graph = graph._replace(arcs=arcs, outgoing_arcs=outgoing_arcs, incoming_arcs=graph.incoming_arcs.copy())
    _raise_arc_costs(graph, np.array(arc_indexes, np.int64), factor)
    return graph


@njit(cache=True)
def _raise_arc_costs(graph: Graph, arc_indexes: NDArray[np.int64], factor: float) -> None:
    """Only the incoming lists stay in order, because no search reads only the start of an outgoing list."""
    arcs, incoming_arcs = graph.arcs, graph.incoming_arcs
    for index in arc_indexes:
        arc = arcs[index]
        arc.cost *= factor
        for item in graph.outgoing_arcs[graph.outgoing_offsets[arc.source] : graph.outgoing_offsets[arc.source + 1]]:
            if item["index"] == index:
                item.cost = arc.cost
        for offset in range(graph.incoming_offsets[arc.target], graph.incoming_offsets[arc.target + 1] - 1):
            if incoming_arcs[offset] == index and arcs[incoming_arcs[offset + 1]].cost < arc.cost:
                incoming_arcs[offset], incoming_arcs[offset + 1] = incoming_arcs[offset + 1], index


@compile_without_allocation
def _traverse_tree(arcs: NDArray[Any], tree: Tree, root: int, states: SiteStates, order: NDArray[np.int32]) -> int:
    """Write the preorder and arrival times, remove late and disconnected sites, and return the number of sites."""
    for state in states:
        state.first_child, state.position, state.child_count, state.size = NO_SITE, -1, 0, 1
        state.arrival_ms, state.second_latest_ms = np.inf, state.deadline_ms if state.is_terminal else np.inf
        state.latest_ms = state.second_latest_ms
    for site in range(len(tree)):
        if tree[site] != NO_ARC and site != root and arcs[tree[site]].cost < np.inf:
            parent = states[arcs[tree[site]].source]
            states[site].next_sibling, parent.first_child = parent.first_child, site
    states[root].arrival_ms = 0.0
    # The stack grows downward from the end of `order`; a site is never in both parts.
    count, stack_top = 0, len(order) - 1
    order[stack_top] = root
    while stack_top < len(order):
        site = order[stack_top]
        order[count], states[site].position = site, count
        count, stack_top = count + 1, stack_top + 1
        child = states[site].first_child
        while child != NO_SITE:
            arrival_ms = states[site].arrival_ms + arcs[tree[child]].delay_ms
            if arrival_ms <= states[child].deadline_ms + TOLERANCE:
                stack_top -= 1
                order[stack_top], states[child].arrival_ms = child, arrival_ms
            child = states[child].next_sibling
    for site in range(len(tree)):
        if states[site].position <= 0:
            tree[site] = NO_ARC
    return count


@compile_without_allocation
def index_tree(arcs: NDArray[Any], tree: Tree, root: int, states: SiteStates, order: NDArray[np.int32]) -> float:
    """Prune `tree` to the terminals that it reaches in time, index it, and return its cost.

    The cost is infinite if a terminal is missing.
    """
    count = _traverse_tree(arcs, tree, root, states, order)
    for position in range(count - 1, 0, -1):
        site = order[position]
        state = states[site]
        if not (state.is_terminal or state.child_count):
            tree[site], state.position, state.arrival_ms = NO_ARC, -1, np.inf
            continue
        parent = states[arcs[tree[site]].source]
        latest_ms = state.latest_ms - arcs[tree[site]].delay_ms
        parent.second_latest_ms = min(parent.second_latest_ms, max(parent.latest_ms, latest_ms))
        parent.latest_ms = min(parent.latest_ms, latest_ms)
        parent.child_count += 1
        parent.size += state.size
    cost, retained_count = 0.0, 1
    for position in range(1, count):
        site = order[position]
        if tree[site] == NO_ARC:
            continue
        arc, state = arcs[tree[site]], states[site]
        order[retained_count], state.position = site, retained_count
        retained_count += 1
        cost += arc.cost
        parent = states[arc.source]
        if arc.source == root or parent.is_terminal or parent.child_count > 1:
            state.path_top, state.path_cost = site, arc.cost
        else:
            state.path_top, state.path_cost = parent.path_top, parent.path_cost + arc.cost
    for state in states:
        if state.is_terminal and state.position < 0:
            return np.inf
    return cost


@njit(cache=True, nogil=True)
def compute_arrivals_ms(graph: Graph, tree: Tree, root: int) -> Floats:
    """Return each site's delay from `root` along `tree`; infinite outside the tree."""
    states: SiteStates = np.zeros(len(tree), SITE_STATE_DTYPE)
    for state in states:
        state.deadline_ms = np.inf
    _traverse_tree(graph.arcs, tree.copy(), root, states, np.empty(len(tree), np.int32))
    arrivals_ms = np.empty(len(tree))
    for site in range(len(tree)):
        arrivals_ms[site] = states[site].arrival_ms
    return arrivals_ms
