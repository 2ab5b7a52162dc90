"""Delay-bounded directed Steiner trees: the shortest-path heuristic with local search and several starts.

`steiner_graph` defines graphs and trees.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.planning.jit.parallel import map_batches
from relaytree.planning.steiner.graph import (
    NO_ARC,
    TOLERANCE,
    Floats,
    Graph,
    Tree,
    index_tree,
)
from relaytree.planning.steiner.heap import HEAP_DTYPE, NOT_QUEUED, pop_item, push_item
from relaytree.planning.steiner.search import Workspace, copy_tree, create_workspace, exchange_arcs, improve_tree

_MIN_ARCS_PER_THREAD = 16_000  # Trees times arcs.
# A perturbed start multiplies the cost of entering each site by a random factor of 1 to 1 + this value.
_MAX_COST_PERTURBATION = 1.0
# A greedy tree uses up the bound early, so later paths cost more. In a cold start, the whole bound therefore weighs as
# much as this many of the sites' cheapest incoming arcs.
_COLD_DELAY_WEIGHT = 7.5
_IN_TREE = -1.0


@njit(cache=True, nogil=True)
def _grow_tree(
    graph: Graph,
    tree: Tree,
    arrivals_ms: Floats,
    deadlines_ms: Floats,
    is_missing: NDArray[np.bool_],
    cost_factors: Floats,
    delay_weight: float,
) -> Tree:
    """Run Dijkstra's algorithm from the sites with a finite arrival time, and return each site's last arc.

    An arc's length is `cost_factors[target] * cost + delay_weight * delay_ms`. A site with `is_missing` joins `tree`
    with its path when it is reached, and that path becomes a source too. Updates `arrivals_ms` and `is_missing`.
    """
    arcs, offsets, outgoing_arcs = graph.arcs, graph.outgoing_offsets, graph.outgoing_arcs
    # `limits` is a site's distance while it is outside the tree, and _IN_TREE afterwards.
    last_arcs, distances, limits = tree.copy(), np.full(len(tree), np.inf), np.full(len(tree), np.inf)
    heap: Any = np.empty(len(tree), HEAP_DTYPE)
    path, heap_size, missing_count = np.empty(len(tree), np.int64), 0, 0
    for site in range(len(tree)):
        heap[site].position = NOT_QUEUED
        missing_count += is_missing[site]
        if arrivals_ms[site] < np.inf:
            distances[site], limits[site] = delay_weight * arrivals_ms[site], _IN_TREE
            heap_size = push_item(heap, heap_size, site, distances[site])
    while heap_size:
        site, heap_size = pop_item(heap, heap_size)
        if is_missing[site]:
            length = 0
            while limits[site] != _IN_TREE:
                path[length], length = site, length + 1
                site = arcs[last_arcs[site]].source
            for index in range(length - 1, -1, -1):
                site = path[index]
                arc = arcs[last_arcs[site]]
                # An ancestor may have changed to a cheaper but slower path since this site was reached.
                arrivals_ms[site] = arrivals_ms[arc.source] + arc.delay_ms
                if arrivals_ms[site] > deadlines_ms[site] + TOLERANCE:
                    break
                missing_count -= is_missing[site]
                tree[site], limits[site], is_missing[site] = last_arcs[site], _IN_TREE, False
                distances[site] = min(distances[site], delay_weight * arrivals_ms[site])
                heap_size = push_item(heap, heap_size, site, distances[site])
            if missing_count == 0:
                break
            continue
        distance = distances[site]
        for offset in range(offsets[site], offsets[site + 1]):
            outgoing_arc = outgoing_arcs[offset]
            target = outgoing_arc.target
            new_distance = distance + cost_factors[target] * outgoing_arc.cost + delay_weight * outgoing_arc.delay_ms
            if new_distance < limits[target]:
                arrival_ms = arrivals_ms[site] + outgoing_arc.delay_ms
                if arrival_ms <= deadlines_ms[target] + TOLERANCE:
                    distances[target] = limits[target] = new_distance
                    arrivals_ms[target], last_arcs[target] = arrival_ms, outgoing_arc.index
                    heap_size = push_item(heap, heap_size, target, new_distance)
    return last_arcs


def find_fastest_paths(graph: Graph, root: int) -> tuple[Tree, Floats]:
    """Return the tree that reaches every site as early as possible, and its arrival times."""
    site_count = graph.site_count
    tree, arrivals_ms = np.full(site_count, NO_ARC, np.int32), np.where(np.arange(site_count) == root, 0, np.inf)
    deadlines_ms, is_missing = np.full(site_count, np.inf), np.zeros(site_count, np.bool_)
    return _grow_tree(graph, tree, arrivals_ms, deadlines_ms, is_missing, np.zeros(site_count), 1.0), arrivals_ms


def compute_fastest_arrivals_ms(graph: Graph, root: int) -> Floats:
    """Return each site's smallest delay from `root`; infinite if it is unreachable."""
    return find_fastest_paths(graph, root)[1]


@njit(cache=True, nogil=True)
def _graft_fastest_path(
    arcs: NDArray[Any], tree: Tree, arrivals_ms: Floats, fastest_tree: Tree, site: int, latest_ms: float
) -> None:
    """Give `site` the shortest suffix of its fastest path that arrives by `latest_ms`. No site becomes later."""
    while arrivals_ms[site] > latest_ms + TOLERANCE and fastest_tree[site] != NO_ARC:
        tree[site] = fastest_tree[site]
        latest_ms -= arcs[tree[site]].delay_ms
        site = arcs[tree[site]].source


@njit(cache=True, nogil=True)
def _attach_terminals(
    graph: Graph,
    tree: Tree,
    root: int,
    workspace: Workspace,
    fastest_tree: Tree,
    cost_factors: Floats,
    delay_weight: float,
) -> float:
    """Extend `tree` to every terminal, prune it and return its cost."""
    states, order = workspace.states, workspace.order
    cost: float = index_tree(graph.arcs, tree, root, states, order)
    site_count = len(tree)
    arrivals_ms, deadlines_ms, is_missing = np.empty(site_count), np.empty(site_count), np.empty(site_count, np.bool_)
    is_grafting = False
    while cost == np.inf:
        for site, state in enumerate(states):
            arrivals_ms[site], deadlines_ms[site] = state.arrival_ms, state.deadline_ms
            is_missing[site] = state.is_terminal and state.position < 0
        if is_grafting:
            # The cheap paths are too slow. Starting with the most urgent terminal often serves the others too.
            urgent_site, min_slack_ms = root, np.inf
            for site, state in enumerate(states):
                if is_missing[site] and state.deadline_ms - state.fastest_ms <= min_slack_ms:
                    urgent_site, min_slack_ms = site, state.deadline_ms - state.fastest_ms
            _graft_fastest_path(graph.arcs, tree, arrivals_ms, fastest_tree, urgent_site, deadlines_ms[urgent_site])
        else:
            _grow_tree(graph, tree, arrivals_ms, deadlines_ms, is_missing, cost_factors, delay_weight)
        is_grafting = not is_grafting
        cost = index_tree(graph.arcs, tree, root, states, order)
    return cost


@njit(cache=True, nogil=True)
def _solve_tree(
    graph: Graph,
    tree: Tree,
    root: int,
    fastest_tree: Tree,
    fastest_arrivals_ms: Floats,
    is_terminal: NDArray[np.bool_],
    delay_bound_ms: float,
    start_count: int,
    minimum_gain: float,
) -> float:
    """Replace `tree` by a cheap tree that meets `delay_bound_ms` at every terminal that can, and return its cost.

    The other terminals are left out, unless they are transit sites; `compute_fastest_arrivals_ms` identifies them.
    `tree` is the warm start: it may be empty, incomplete or late, and may use disabled arcs. It is first repaired and
    extended, which is all that `start_count=0` does. Start 1 is a local search from there, and further starts build
    new trees. The result replaces a non-empty repaired tree only if it is cheaper by the fraction `minimum_gain`.
    """
    site_count = len(tree)
    trial = np.full(site_count, NO_ARC, np.int32)
    workspace, has_warm_start = create_workspace(site_count), False
    for site, state in enumerate(workspace.states):
        state.fastest_ms, state.label_latest_ms = fastest_arrivals_ms[site], fastest_arrivals_ms[site] - TOLERANCE
        state.is_terminal = is_terminal[site] and state.fastest_ms <= delay_bound_ms and state.fastest_ms < np.inf
        state.deadline_ms = max(delay_bound_ms, 0.0)
        has_warm_start |= tree[site] != NO_ARC
    cost_factors = np.ones(site_count)
    delay_weight = 0.0 if has_warm_start else _COLD_DELAY_WEIGHT * graph.typical_cost / max(delay_bound_ms, TOLERANCE)
    cost: float = _attach_terminals(graph, tree, root, workspace, fastest_tree, cost_factors, delay_weight)
    if not has_warm_start:
        cost = exchange_arcs(graph, tree, root, workspace)
    cost_limit = cost * (1 - minimum_gain) if has_warm_start else cost
    if start_count > 1:
        np.random.seed(root)
    for start in range(start_count):
        copy_tree(tree, trial)
        if start > 0:
            trial.fill(NO_ARC)
            delay_weight = 0.0
            if start > 1 or not has_warm_start:
                amplitude = _MAX_COST_PERTURBATION * np.random.random()
                for site in range(site_count):
                    cost_factors[site] = 1 + amplitude * np.random.random()
                delay_weight = np.random.random() ** 2 * cost / max(delay_bound_ms, TOLERANCE) / 2
            _attach_terminals(graph, trial, root, workspace, fastest_tree, cost_factors, delay_weight)
        trial_cost = improve_tree(graph, trial, root, workspace)
        if trial_cost < cost_limit - TOLERANCE:
            copy_tree(trial, tree)
            cost = cost_limit = trial_cost
    return cost


@njit(cache=True, nogil=True)
def _solve_batch(
    graph: Graph,
    trees: Tree,
    roots: NDArray[np.int64],
    fastest_trees: Tree,
    fastest_arrivals_ms: Floats,
    is_terminal: NDArray[np.bool_],
    delay_bounds_ms: Floats,
    start_counts: NDArray[np.int64],
    minimum_gain: float,
    costs: Floats,
    rows: NDArray[np.int64],
) -> None:
    for row in rows:
        root, bound_ms = roots[row], delay_bounds_ms[row]
        fastest_tree, arrivals_ms = fastest_trees[root], fastest_arrivals_ms[root]
        costs[row] = _solve_tree(
            graph,
            trees[row],
            root,
            fastest_tree,
            arrivals_ms,
            is_terminal[row],
            bound_ms,
            start_counts[row],
            minimum_gain,
        )


def solve_trees(
    graph: Graph,
    roots: NDArray[Any],
    is_terminal: NDArray[np.bool_],
    delay_bounds_ms: NDArray[Any] | float,
    initial_trees: Tree | None = None,
    start_counts: NDArray[Any] | int = 1,
    minimum_gain: float = 0.0,
) -> tuple[Tree, Floats]:
    """Apply `_solve_tree` to each row of `is_terminal`, and return the trees [channel, site] and their costs."""
    trees = np.full(is_terminal.shape, NO_ARC, np.int32)
    if initial_trees is not None:
        trees[:] = initial_trees
    costs, shape = np.empty(len(roots)), (roots.max(initial=0) + 1, graph.site_count)
    fastest_trees, arrivals_ms = np.empty(shape, np.int32), np.empty(shape)  # By root.
    for root in set(roots.tolist()):
        fastest_trees[root], arrivals_ms[root] = find_fastest_paths(graph, root)
    arguments = (
        *(graph, trees, roots.astype(np.int64), fastest_trees, arrivals_ms, np.array(is_terminal, np.bool_, order="C")),
        *(np.full(len(roots), delay_bounds_ms, np.float64), np.full(len(roots), start_counts, np.int64)),
        *(float(minimum_gain), costs),
    )
    map_batches(
        lambda rows: _solve_batch(*arguments, rows), len(roots), 1 + _MIN_ARCS_PER_THREAD // (1 + len(graph.arcs))
    )
    return trees, costs
