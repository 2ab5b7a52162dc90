"""Local search on a delay-bounded Steiner tree: key-path exchange, key-site elimination and site insertion.

A *key site* is the root, a terminal or a site with several children. A *key path* joins two key sites and has none in
its interior. Every move keeps every deadline.
"""

import heapq
from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray

from relaytree.planning.steiner_graph import NO_ARC, NO_SITE, TOLERANCE, Graph, SiteStates, Tree, index_tree

# Values of the `component` field.
_FREE, _ATTACHED, _DETACHED = range(3)
# The number of Pareto-optimal paths can be exponential, so a search ends after this many labels per site.
_MAX_LABELS_PER_SITE = 64
_MAX_INSERTION_PARENTS = 3

# A path into a detached subtree: its cost, the negated latest arrival at its first site, that site, its first arc and
# the index of the label that continues it.
Label = tuple[float, float, int, int, int]


@njit(cache=True, nogil=True)
def _create_root_labels(
    arcs: NDArray[Any], tree: Tree, states: SiteStates, order: NDArray[np.int32], top: int, labels: list[Label]
) -> None:
    """Append a label for each site that can become the root of the subtree at `top` by reversing the arcs above it."""
    state = states[top]
    state.reversal_cost, state.reversal_latest_ms = 0.0, np.inf
    labels.append((0.0, -state.latest_ms, top, NO_ARC, -1))
    position, end_position = state.position + 1, state.position + state.size
    while position < end_position:
        site = int(order[position])
        state, arc = states[site], arcs[tree[site]]
        if arc.reverse == NO_ARC:
            position += state.size
            continue
        parent, reverse_arc = states[arc.source], arcs[arc.reverse]
        is_most_urgent = state.latest_ms - arc.delay_ms <= parent.latest_ms
        parent_latest_ms = parent.second_latest_ms if is_most_urgent else parent.latest_ms
        state.reversal_latest_ms = min(parent_latest_ms, parent.reversal_latest_ms) - reverse_arc.delay_ms
        state.reversal_cost = parent.reversal_cost + reverse_arc.cost - arc.cost
        labels.append((state.reversal_cost, -min(state.latest_ms, state.reversal_latest_ms), site, NO_ARC, -1))
        position += 1


@njit(cache=True, nogil=True)
def _find_connection(graph: Graph, states: SiteStates, labels: list[Label], cost_limit: float) -> float:
    """Search backward from `labels` for the cheapest path from an attached site that keeps the deadlines.

    If one costs less than `cost_limit`, append its label and return its cost; otherwise return infinity.
    """
    arcs, offsets, incoming_arcs = graph.arcs, graph.incoming_offsets, graph.incoming_arcs
    heap = labels[:0]
    best_label = (cost_limit - TOLERANCE, 0.0, NO_SITE, NO_ARC, -1)
    index, max_label_count = 0, _MAX_LABELS_PER_SITE * len(states)
    while index < len(labels) or (len(heap) > 0 and heap[0][0] < best_label[0] and index < max_label_count):
        if index == len(labels):
            label = heapq.heappop(heap)
            if -label[1] <= states[label[2]].label_latest_ms:
                continue
            states[label[2]].label_latest_ms = -label[1]
            labels.append(label)
        cost, negated_latest_ms, site, _, _ = labels[index]
        for offset in range(offsets[site], offsets[site + 1]):
            arc_index: Any = np.int64(incoming_arcs[offset])
            arc = arcs[arc_index]
            if arc.cost == np.inf:
                continue
            if cost + arc.cost >= best_label[0]:
                break
            source, latest_ms = states[arc.source], -negated_latest_ms - arc.delay_ms
            label = (cost + arc.cost, -latest_ms, arc.source, arc_index, index)
            if source.component == _ATTACHED:
                if source.trial_arrival_ms <= latest_ms + TOLERANCE:
                    best_label = label
            elif source.component == _FREE and latest_ms > source.label_latest_ms:
                heapq.heappush(heap, label)
        index += 1
    for label in labels:
        states[label[2]].label_latest_ms = states[label[2]].fastest_ms - TOLERANCE
    if best_label[2] == NO_SITE:
        return np.inf
    labels.append(best_label)
    return best_label[0]


@njit(cache=True, nogil=True)
def _apply_connection(
    arcs: NDArray[Any], trial: Tree, states: SiteStates, order: NDArray[np.int32], top: int, labels: list[Label]
) -> None:
    """Attach the subtree at `top` by the path of the last label."""
    _, _, site, arc, index = labels[-1]
    while True:
        site = arcs[arc].target
        previous_arc, trial[site] = trial[site], arc
        states[site].component = _ATTACHED
        states[site].trial_arrival_ms = states[arcs[arc].source].trial_arrival_ms + arcs[arc].delay_ms
        if site == top:
            break
        if labels[index][3] == NO_ARC:
            arc = arcs[previous_arc].reverse
        else:
            _, _, _, arc, index = labels[index]
    for site in order[states[top].position : states[top].position + states[top].size]:
        if states[site].component == _DETACHED:
            arc = trial[site]
            states[site].component = _ATTACHED
            states[site].trial_arrival_ms = states[arcs[arc].source].trial_arrival_ms + arcs[arc].delay_ms


@njit(cache=True, nogil=True)
def _reconnect_subtrees(
    graph: Graph, trial: Tree, states: SiteStates, order: NDArray[np.int32], site: int, is_site_removed: bool
) -> bool:
    """Remove the key path above `site`, and optionally `site` with the key paths below it; then connect the subtrees
    again, the cheapest first. Return whether `trial` became cheaper; otherwise its content is undefined.
    """
    for state in states:
        state.component = _ATTACHED if state.position >= 0 else _FREE
        state.trial_arrival_ms = state.arrival_ms
    position, end_position = states[states[site].path_top].position, states[site].position + states[site].size
    tops, cost_limit = [site][:0], 0.0
    while position < end_position:
        member = int(order[position])
        state = states[member]
        cost_limit += graph.arcs[trial[member]].cost
        if (state.is_terminal or state.child_count > 1) and not (is_site_removed and member == site):
            tops.append(member)
            for descendant in order[position : position + state.size]:
                states[descendant].component = _DETACHED
            position += state.size
        else:
            state.component = _FREE
            position += 1
    while len(tops) > 0:
        best_index, best_cost, best_labels = -1, cost_limit, [(0.0, 0.0, 0, 0, 0)]
        for index, top in enumerate(tops):
            labels = best_labels[:0]
            _create_root_labels(graph.arcs, trial, states, order, top, labels)
            cost = _find_connection(graph, states, labels, best_cost)
            if cost < best_cost:
                best_index, best_cost, best_labels = index, cost, labels
        if best_index < 0:
            return False
        _apply_connection(graph.arcs, trial, states, order, tops.pop(best_index), best_labels)
        cost_limit -= best_cost
    return True


@njit(cache=True, nogil=True)
def _insert_site(graph: Graph, tree: Tree, trial: Tree, states: SiteStates, site: int) -> bool:
    """Make `site` the parent of each site whose key path costs more than its arc. Return whether that may gain."""
    arcs, attempt_count = graph.arcs, 0
    for incoming_offset in range(graph.incoming_offsets[site], graph.incoming_offsets[site + 1]):
        incoming_arc = arcs[graph.incoming_arcs[incoming_offset]]
        parent = states[incoming_arc.source]
        if parent.position < 0 or incoming_arc.cost == np.inf:
            continue
        gain, arrival_ms, child_count = -incoming_arc.cost, parent.arrival_ms + incoming_arc.delay_ms, 0
        for offset in range(graph.outgoing_offsets[site], graph.outgoing_offsets[site + 1]):
            arc = arcs[graph.outgoing_arcs[offset]]
            child = states[arc.target]
            if (
                child.position > 0
                and arc.cost < child.path_cost
                and (child.is_terminal or child.child_count > 1)
                and not states[child.path_top].position <= parent.position < child.position + child.size
                and arrival_ms + arc.delay_ms <= child.latest_ms
            ):
                trial[arc.target] = graph.outgoing_arcs[offset]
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


@njit(cache=True, nogil=True)
def copy_tree(source: Tree, target: Tree) -> None:
    """Equivalent to `target[:] = source`, which takes numba seconds to compile."""
    for site in range(len(source)):
        target[site] = source[site]


@njit(cache=True, nogil=True)
def improve_tree(graph: Graph, tree: Tree, root: int, states: SiteStates, order: NDArray[np.int32]) -> float:
    """Apply improving moves to the feasible `tree` until none is left, and return its cost."""
    cost: float = index_tree(graph.arcs, tree, root, states, order)
    trial = tree.copy()
    site, unchanged_count = root, 0
    while unchanged_count < len(tree):
        site = (site + 1) % len(tree)
        unchanged_count += 1
        state, has_gain = states[site], False
        if state.position < 0:
            has_gain = _insert_site(graph, tree, trial, states, site)
        elif site != root and (state.is_terminal or state.child_count > 1):
            for move in range(1 if state.is_terminal else 2):
                has_gain = _reconnect_subtrees(graph, trial, states, order, site, move == 1)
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
