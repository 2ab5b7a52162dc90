"""Local search on a delay-bounded Steiner tree: key-path exchange, key-site elimination and site insertion.

A *key site* is the root, a terminal or a site with several children. A *key path* joins two key sites and has none in
its interior. Every move keeps every deadline.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.planning.steiner.graph import NO_ARC, SITE_STATE_DTYPE, TOLERANCE, Graph, SiteStates, Tree, index_tree
from relaytree.planning.steiner.heap import (
    HEAP_DTYPE,
    NOT_QUEUED,
    Heap,
    compile_without_allocation,
    pop_item,
    push_item,
)

# Values of the `component` field.
_FREE, _ATTACHED, _DETACHED = range(3)
# The number of Pareto-optimal paths can be exponential, so a search creates a bounded number of labels.
_BASE_LABEL_COUNT, _LABELS_PER_SITE = 4096, 16
_MAX_INSERTION_PARENTS = 3
_NO_LABEL = -1
# A path from `site` into a detached subtree. It begins with `arc` and continues with the label `next`.
_LABEL_DTYPE = np.dtype([("cost", "f8"), ("latest_ms", "f8"), ("site", "i8"), ("arc", "i8"), ("next", "i8")])


class Workspace(NamedTuple):
    states: SiteStates
    order: NDArray[np.int32]  # The sites of the indexed tree in preorder.
    trial: Tree  # The tree that a move modifies.
    tops: NDArray[np.int64]  # The roots of the detached subtrees.
    labels: Any  # _LABEL_DTYPE
    heap: Heap


@njit(cache=True, nogil=True)
def create_workspace(site_count: int) -> Workspace:
    label_count = _BASE_LABEL_COUNT + _LABELS_PER_SITE * site_count
    return Workspace(
        np.zeros(site_count, SITE_STATE_DTYPE),
        np.empty(site_count, np.int32),
        np.empty(site_count, np.int32),
        np.empty(site_count, np.int64),
        np.empty(label_count, _LABEL_DTYPE),
        np.empty(label_count, HEAP_DTYPE),
    )


@njit(inline="always")
def _set_label(label: Any, cost: float, latest_ms: float, site: int, arc: int, next_label: int) -> None:
    label.cost, label.latest_ms, label.site, label.arc, label.next = cost, latest_ms, site, arc, next_label


@compile_without_allocation
def _create_root_labels(arcs: NDArray[Any], workspace: Workspace, top: int) -> int:
    """Label each site that can become the root of the subtree at `top` by reversing the arcs above it."""
    states, state, label_count = workspace.states, workspace.states[top], 0
    state.reversal_cost, state.reversal_latest_ms = 0.0, np.inf
    position, end_position = state.position, state.position + state.size
    while position < end_position:
        site = workspace.order[position]
        state, arc = states[site], arcs[workspace.trial[site]]
        if site != top:
            if arc.reverse == NO_ARC:
                position += state.size
                continue
            parent, reverse_arc = states[arc.source], arcs[arc.reverse]
            is_most_urgent = state.latest_ms - arc.delay_ms <= parent.latest_ms
            parent_latest_ms = parent.second_latest_ms if is_most_urgent else parent.latest_ms
            state.reversal_latest_ms = min(parent_latest_ms, parent.reversal_latest_ms) - reverse_arc.delay_ms
            state.reversal_cost = parent.reversal_cost + reverse_arc.cost - arc.cost
        latest_ms = min(state.latest_ms, state.reversal_latest_ms)
        _set_label(workspace.labels[label_count], state.reversal_cost, latest_ms, site, NO_ARC, _NO_LABEL)
        position, label_count = position + 1, label_count + 1
    return label_count


@compile_without_allocation
def _find_connection(graph: Graph, workspace: Workspace, top: int, cost_limit: float) -> float:
    """Search backward from the subtree at `top` for the cheapest path from an attached site that keeps the deadlines.

    If one costs less than `cost_limit`, store it in the last label and return its cost; otherwise return infinity.
    """
    arcs, states, labels, heap = graph.arcs, workspace.states, workspace.labels, workspace.heap
    label_count = root_label_count = _create_root_labels(arcs, workspace, top)
    best, heap_size, next_root_label = labels[-1], 0, 0
    best.cost, best.arc = cost_limit - TOLERANCE, NO_ARC
    while next_root_label < root_label_count or (heap_size and heap[0].key < best.cost):
        if next_root_label < root_label_count:
            index, next_root_label = next_root_label, next_root_label + 1
        else:
            index, heap_size = pop_item(heap, heap_size)
            if labels[index].latest_ms <= states[labels[index].site].label_latest_ms:
                continue
            states[labels[index].site].label_latest_ms = labels[index].latest_ms
        label = labels[index]
        for arc_index in graph.incoming_arcs[
            graph.incoming_offsets[label.site] : graph.incoming_offsets[label.site + 1]
        ]:
            arc = arcs[arc_index]
            source, cost, latest_ms = states[arc.source], label.cost + arc.cost, label.latest_ms - arc.delay_ms
            if cost >= best.cost:
                break
            if source.component == _ATTACHED:
                if source.trial_arrival_ms <= latest_ms + TOLERANCE:
                    _set_label(best, cost, latest_ms, arc.source, arc_index, index)
            elif source.component == _FREE and latest_ms > source.label_latest_ms and label_count < len(labels) - 1:
                _set_label(labels[label_count], cost, latest_ms, arc.source, arc_index, index)
                heap[label_count].position = NOT_QUEUED
                heap_size, label_count = push_item(heap, heap_size, label_count, cost), label_count + 1
    for label in labels[root_label_count:label_count]:
        states[label.site].label_latest_ms = states[label.site].fastest_ms - TOLERANCE
    return np.inf if best.arc == NO_ARC else float(best.cost)


@compile_without_allocation
def _apply_connection(arcs: NDArray[Any], workspace: Workspace, top: int) -> None:
    """Attach the subtree at `top` by the path of the last label."""
    states, trial, label = workspace.states, workspace.trial, workspace.labels[-1]
    arc, label = label.arc, workspace.labels[label.next]
    while True:
        site = arcs[arc].target
        previous_arc, trial[site] = trial[site], arc
        states[site].component = _ATTACHED
        states[site].trial_arrival_ms = states[arcs[arc].source].trial_arrival_ms + arcs[arc].delay_ms
        if site == top:
            break
        if label.arc == NO_ARC:
            arc = arcs[previous_arc].reverse
        else:
            arc, label = label.arc, workspace.labels[label.next]
    for site in workspace.order[states[top].position : states[top].position + states[top].size]:
        if states[site].component == _DETACHED:
            arc = trial[site]
            states[site].component = _ATTACHED
            states[site].trial_arrival_ms = states[arcs[arc].source].trial_arrival_ms + arcs[arc].delay_ms


@compile_without_allocation
def _reconnect_subtrees(graph: Graph, workspace: Workspace, site: int, is_site_removed: bool) -> bool:
    """Remove the key path above `site`, and optionally `site` with the key paths below it; then connect the subtrees
    again, the cheapest first. Return whether `workspace.trial` became cheaper; otherwise its content is undefined.
    """
    states, order, tops = workspace.states, workspace.order, workspace.tops
    for state in states:
        state.component = _ATTACHED if state.position >= 0 else _FREE
        state.trial_arrival_ms = state.arrival_ms
    position, end_position = states[states[site].path_top].position, states[site].position + states[site].size
    top_count, cost_limit = 0, 0.0
    while position < end_position:
        state = states[order[position]]
        cost_limit += graph.arcs[workspace.trial[order[position]]].cost
        if (state.is_terminal or state.child_count > 1) and not (is_site_removed and order[position] == site):
            tops[top_count], top_count = order[position], top_count + 1
            for descendant in order[position : position + state.size]:
                states[descendant].component = _DETACHED
            position += state.size
        else:
            state.component = _FREE
            position += 1
    for last_index in range(top_count - 1, -1, -1):
        best_index, best_cost = -1, cost_limit
        for index in range(last_index + 1):
            cost = _find_connection(graph, workspace, tops[index], best_cost)
            if cost < best_cost:
                best_index, best_cost = index, cost
        if best_index < 0:
            return False
        if best_index != last_index:  # Later searches have overwritten its labels.
            best_cost = _find_connection(graph, workspace, tops[best_index], cost_limit)
            if best_cost == np.inf:
                return False
        _apply_connection(graph.arcs, workspace, tops[best_index])
        tops[best_index], cost_limit = tops[last_index], cost_limit - best_cost
    return True


@compile_without_allocation
def _insert_site(graph: Graph, tree: Tree, trial: Tree, states: SiteStates, site: int) -> bool:
    """Make `site` the parent of each site whose key path costs more than its arc. Return whether that may gain."""
    arcs, attempt_count = graph.arcs, 0
    for incoming_offset in range(graph.incoming_offsets[site], graph.incoming_offsets[site + 1]):
        incoming_arc = arcs[graph.incoming_arcs[incoming_offset]]
        parent = states[incoming_arc.source]
        if parent.position < 0:
            continue
        gain, arrival_ms, child_count = -incoming_arc.cost, parent.arrival_ms + incoming_arc.delay_ms, 0
        for offset in range(graph.outgoing_offsets[site], graph.outgoing_offsets[site + 1]):
            arc = graph.outgoing_arcs[offset]
            child = states[arc.target]
            if (
                child.position > 0
                and arc.cost < child.path_cost
                and (child.is_terminal or child.child_count > 1)
                and not states[child.path_top].position <= parent.position < child.position + child.size
                and arrival_ms + arc.delay_ms <= child.latest_ms
            ):
                trial[arc.target] = arc.index
                gain, child_count = gain + child.path_cost - arc.cost, child_count + 1
        if gain > TOLERANCE:
            trial[site] = graph.incoming_arcs[incoming_offset]
            return True
        if child_count:
            copy_tree(tree, trial)
        attempt_count += 1
        if attempt_count == _MAX_INSERTION_PARENTS:
            break
    return False


@compile_without_allocation
def exchange_arcs(graph: Graph, tree: Tree, root: int, workspace: Workspace) -> float:
    """Replace key paths of the feasible `tree` by cheaper single arcs in one pass, and return its cost.

    This is a small part of what `improve_tree` does, in less time than it takes to grow the tree. Only `latest_ms` and
    `child_count` are updated after a move, the first conservatively. `workspace` has the index of `tree`.
    """
    arcs, states, offsets = graph.arcs, workspace.states, graph.incoming_offsets
    for site, state in enumerate(states):
        if state.position <= 0 or not (state.is_terminal or state.child_count > 1):
            continue
        top, parent, path_cost = site, arcs[tree[site]].source, arcs[tree[site]].cost
        while parent != root and not states[parent].is_terminal and states[parent].child_count == 1:
            top, path_cost = parent, path_cost + arcs[tree[parent]].cost
            parent = arcs[tree[top]].source
        for arc_index in graph.incoming_arcs[offsets[site] : offsets[site + 1]]:
            ancestor, arrival_ms = arcs[arc_index].source, arcs[arc_index].delay_ms
            if arcs[arc_index].cost >= path_cost - TOLERANCE:
                break
            while ancestor != top and tree[ancestor] != NO_ARC:
                ancestor, arrival_ms = arcs[tree[ancestor]].source, arrival_ms + arcs[tree[ancestor]].delay_ms
            if ancestor == root and arrival_ms <= state.latest_ms:
                _move_subtree(arcs, tree, states, site, top, arc_index)
                break
    return float(index_tree(arcs, tree, root, states, workspace.order))


@compile_without_allocation
def _move_subtree(arcs: NDArray[Any], tree: Tree, states: SiteStates, site: int, top: int, arc_index: int) -> None:
    """Replace the key path from `top` to `site` by one arc."""
    states[arcs[tree[top]].source].child_count -= 1
    path_site = site
    while path_site != top:
        parent = arcs[tree[path_site]].source
        tree[path_site], path_site = NO_ARC, parent
    tree[top] = NO_ARC
    tree[site] = arc_index
    states[arcs[arc_index].source].child_count += 1
    while tree[site] != NO_ARC:
        arc = arcs[tree[site]]
        states[arc.source].latest_ms = min(states[arc.source].latest_ms, states[site].latest_ms - arc.delay_ms)
        site = arc.source


@compile_without_allocation
def copy_tree(source: Tree, target: Tree) -> None:
    """Equivalent to `target[:] = source`, which takes numba seconds to compile."""
    for site in range(len(source)):
        target[site] = source[site]


@compile_without_allocation
def improve_tree(graph: Graph, tree: Tree, root: int, workspace: Workspace) -> float:
    """Apply improving moves to the feasible `tree` until none is left, and return its cost."""
    states, order, trial = workspace.states, workspace.order, workspace.trial
    cost: float = index_tree(graph.arcs, tree, root, states, order)
    copy_tree(tree, trial)
    site, unchanged_count = root, 0
    while unchanged_count < len(tree):
        site = (site + 1) % len(tree)
        unchanged_count += 1
        state, has_gain = states[site], False
        if state.position < 0:
            has_gain = _insert_site(graph, tree, trial, states, site)
        elif site != root and (state.is_terminal or state.child_count > 1):
            for move in range(1 if state.is_terminal else 2):
                has_gain = _reconnect_subtrees(graph, workspace, site, move == 1)
                if has_gain:
                    break
                copy_tree(tree, trial)
        if not has_gain:
            continue
        trial_cost = index_tree(graph.arcs, trial, root, states, order)
        if trial_cost < cost - TOLERANCE:
            copy_tree(trial, tree)
            cost, unchanged_count = trial_cost, 0
        else:
            copy_tree(tree, trial)
            index_tree(graph.arcs, tree, root, states, order)
    return cost
