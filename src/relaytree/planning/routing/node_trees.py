"""Kernels that reroute a channel on the graph of nodes, where a branch pays a penalty for the capacity that it exceeds.

A tree of sites cannot see which sender has egress left, or which link has the burst headroom for one more channel.
"""

import math

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.routing.admission import admit_channel, deactivate_channel, order_routes
from relaytree.planning.tables.links import size_link_with, undo_queue_changes
from relaytree.planning.tables.state import (
    ACTIVE,
    DRAINED,
    QUEUE_CHANGE_COUNT,
    REQUESTED,
    STALE,
    UNUSABLE,
    Record,
    Records,
    State,
    create_dtype,
    entry_kernel,
    inline_kernel,
    kernel,
    to_float,
    to_int,
)

# A node's egress or a hop, in that order. `price` applies to every kbit/s, and `penalty` to those above the capacity.
RESOURCE_DTYPE = create_dtype(capacity_kbps="f8", free_kbps="f8", initial_free_kbps="f8", price="f8", penalty="f8")
# One attempt to improve a channel's tree.
MOVE_DTYPE = create_dtype(
    channel="i8",
    row="i8",  # Of `live_routes`.
    cut_probability="f8",  # That a branch is removed with its subtree. It is higher on an overloaded resource.
    delay_price="f8",  # Per ms of a path.
    moved_branch_cost="f8",  # Of a node whose parent is not its `live_parent`.
    exhausted_relay_cost="f8",  # Of a trunk branch into an edge that has no egress to pass the channel on.
    is_forced="?",  # Move the channel even if it is complete and uses no overloaded resource.
    is_extension="?",  # Only add branches. Within finite capacities, a removed branch might not fit again.
)
LABEL_DTYPE = create_dtype(
    cost="f8",  # Of the path from the tree.
    delay_ms="f8",
    growth_kbps="f8",  # Of the link from `parent`.
    parent="i4",
    old_parent="i4",
    live_parent="i4",  # The parent that the node is subscribed to, or NO_NODE.
    candidate="i4",  # By position: the nodes that a search visits, in the order of their sites.
    is_candidate="?",
    is_member="?",
    is_expanded="?",
)
# The queue delay of a new branch is known only when the tree is complete.
_ESTIMATED_QUEUE_FRACTION = 0.33  # Of the delay bound.
_MAX_COST_PERTURBATION = 0.5
_OVERLOADED_CUT_PROBABILITY = 0.5
# A search visits a site's missing edges, and this many each of its members and of its other edges.
_RELAYS_PER_SITE = 8
_STEPS_PER_LINK = 8  # A step is the time to read one label.


@inline_kernel
def _compute_growth_cost(resource: Record, growth_kbps: float) -> float:
    return to_float(resource.price * growth_kbps + resource.penalty * max(growth_kbps - max(resource.free_kbps, 0), 0))


@inline_kernel
def _is_moved(label: Record, parent: int) -> bool:
    return bool(parent != NO_NODE and label.live_parent != NO_NODE and label.live_parent != parent)


@kernel
def _update_resources(state: State, resources: Records) -> float:
    """Write `free_kbps`, and return the summed prices and penalties."""
    total, node_count = 0.0, len(state.nodes)
    for index, resource in enumerate(resources):
        used_kbps = state.nodes[index].used_kbps if index < node_count else state.hops[index - node_count].used_kbps
        resource.free_kbps = resource.capacity_kbps - used_kbps
        total += resource.penalty * max(-resource.free_kbps, 0.0) + resource.price * used_kbps
    return total


@inline_kernel
def _expand_node(state: State, move: Record, sender: int, labels: Records, resources: Records) -> int:
    """Lower the labels of the edges that `sender` can feed, and return the number of links that were sized."""
    nodes, sites, channel, label = state.nodes, state.site_work, state.channels[move.channel], labels[sender]
    # A plan has one source for all of a site's trunk branches, so a path must not return to a site that it has left.
    for site in range(len(sites)):
        sites[site].is_settled = sites[site].sender != NO_NODE and sites[site].sender != sender
    ancestor, link_count = sender, 0
    while not labels[ancestor].is_member:
        sites[nodes[ancestor].site].is_settled, ancestor = True, to_int(labels[ancestor].parent)
    sites[nodes[sender].site].is_settled = False
    for site in range(len(sites)):
        hop_index = state.hop_indexes[nodes[sender].site, site]
        hop_delay_ms = nodes[sender].scheduling_ms + state.hops[hop_index].delay_ms
        slack_ms = channel.delay_bound_ms - label.delay_ms - hop_delay_ms
        if sites[site].is_settled or not state.hops[hop_index].is_usable or slack_ms < 0:
            continue
        if state.hops[hop_index].is_closed or (nodes[sender].is_closed and site != nodes[sender].site):
            continue
        max_queue_ms = min(_ESTIMATED_QUEUE_FRACTION * channel.delay_bound_ms, slack_ms)
        cost_factor = 1 + _MAX_COST_PERTURBATION * np.random.random()
        for position in range(sites[site - 1].edge_count if site else 1, sites[site].edge_count):
            edge = labels[position].candidate
            target = labels[edge]
            if target.is_member or target.is_expanded or nodes[edge].rank == UNUSABLE:
                continue
            if nodes[sender].is_closed and nodes[edge].rank != DRAINED:
                continue
            link, link_count = state.links[state.link_indexes[sender, edge]], link_count + 1
            queue_ms = min(to_float(link.queue_delay_ms), max_queue_ms) if link.branch_count > 0 else max_queue_ms
            growth_kbps = size_link_with(link, channel, 1.0, queue_ms) - link.required_kbps
            cost = _compute_growth_cost(resources[sender], growth_kbps)
            cost += _compute_growth_cost(resources[len(nodes) + hop_index], growth_kbps)
            cost += move.moved_branch_cost * _is_moved(target, sender)
            if site != nodes[sender].site and resources[edge].initial_free_kbps < channel.rate_kbps:
                cost += move.exhausted_relay_cost
            cost = label.cost + cost_factor * cost + move.delay_price * hop_delay_ms
            if cost < target.cost:
                target.cost, target.delay_ms = cost, label.delay_ms + hop_delay_ms
                target.growth_kbps, target.parent = growth_kbps, sender
    return link_count


@kernel
def _list_candidates(state: State, move: Record, labels: Records, resources: Records) -> int:
    """Write `candidate`, and each site's end in that list to its `edge_count`. Returns the length of the list."""
    labels[0].candidate, count = state.channels[move.channel].origin, 1
    for site in range(len(state.site_work)):
        edges = state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]
        for edge in edges:
            is_missing = state.flags[move.channel, edge] & REQUESTED != 0 and not labels[edge].is_member
            labels[edge].is_candidate = is_missing or len(edges) <= _RELAYS_PER_SITE
        for index in range(2 * _RELAYS_PER_SITE * (len(edges) > _RELAYS_PER_SITE)):
            best_edge, max_kbps = NO_NODE, -math.inf
            for edge in edges:
                is_open = labels[edge].is_member == index % 2 and not labels[edge].is_candidate
                if is_open and resources[edge].free_kbps > max_kbps and state.nodes[edge].rank != UNUSABLE:
                    best_edge, max_kbps = edge, resources[edge].free_kbps
            if best_edge != NO_NODE:
                labels[best_edge].is_candidate = True
        for edge in edges:
            if labels[edge].is_candidate:
                labels[count].candidate, count = edge, count + 1
        state.site_work[site].edge_count = count
    return count


@kernel
def _grow_tree(state: State, move: Record, labels: Records, resources: Records, max_step_count: int) -> int:
    """Route the inactive requested edges, each time the one with the cheapest path, and return the number of steps."""
    nodes, sites, origin = state.nodes, state.site_work, state.channels[move.channel].origin
    parents, flags, step_count = state.parents[move.channel], state.flags[move.channel], 0
    order_routes(state, move.channel, to_int(ACTIVE))
    _update_resources(state, resources)
    for site in range(len(sites)):
        sites[site].sender = origin if site == nodes[origin].site else NO_NODE
    for node, label in enumerate(labels):
        label.is_member, label.delay_ms = node == origin or flags[node] & ACTIVE != 0, state.node_work[node].delay_ms
        if flags[node] & ACTIVE and nodes[parents[node]].site != nodes[node].site:
            sites[nodes[node].site].sender = parents[node]
    candidate_count = _list_candidates(state, move, labels, resources)
    for _ in range(state.channels[move.channel].unserved_count):
        for position in range(candidate_count):
            label = labels[labels[position].candidate]
            label.cost, label.is_expanded = move.delay_price * label.delay_ms if label.is_member else math.inf, False
        while True:
            node, min_cost = NO_NODE, math.inf
            for position in range(candidate_count):
                label = labels[labels[position].candidate]
                if label.cost < min_cost and not label.is_expanded:
                    node, min_cost = to_int(labels[position].candidate), label.cost
            if node == NO_NODE or step_count > max_step_count:
                return step_count
            if flags[node] & REQUESTED and not labels[node].is_member:
                break
            labels[node].is_expanded = True
            step_count += candidate_count + _STEPS_PER_LINK * _expand_node(state, move, node, labels, resources)
        while not labels[node].is_member:
            label, site = labels[node], nodes[node].site
            label.is_member, parents[node], node = True, label.parent, to_int(label.parent)
            resources[node].free_kbps -= label.growth_kbps
            resources[len(nodes) + state.hop_indexes[nodes[node].site, site]].free_kbps -= label.growth_kbps
            if nodes[node].site != site:
                sites[site].sender = node
    return step_count


@kernel
def _select_cuts(state: State, move: Record, labels: Records, resources: Records) -> bool:
    """Write the tree to `old_parent` and what stays of it to `parent`. Returns whether it overloads a resource."""
    nodes, is_overloading = state.nodes, False
    for node, label in enumerate(labels):
        label.old_parent = label.parent = NO_NODE
        if state.flags[move.channel, node] & ACTIVE:
            label.old_parent = parent = to_int(state.parents[move.channel, node])
            hop = resources[len(nodes) + state.hop_indexes[nodes[parent].site, nodes[node].site]]
            is_overloaded = min(resources[parent].free_kbps, hop.free_kbps) < 0
            is_overloading |= is_overloaded
            if (
                move.is_extension
                or np.random.random() >= move.cut_probability + _OVERLOADED_CUT_PROBABILITY * is_overloaded
            ):
                label.parent = parent
    return is_overloading


@entry_kernel
def apply_moves(
    state: State,
    moves: Records,
    live_routes: NDArray[np.uint16],
    labels: Records,
    resources: Records,
    options: Records,
    seed: int,
    max_step_count: int,
) -> int:
    """Keep each move that serves more edges, or as many at no higher cost, and return the number of steps.

    Admission applies the capacities of `state`. Its link table must have a free row for each node and move.
    `live_routes` has each channel's parents from before the search.
    """
    np.random.seed(seed)
    step_count, mask, cost = 0, to_int(REQUESTED), _update_resources(state, resources)
    for move in moves:
        channel, parents = state.channels[move.channel], state.parents[move.channel]
        step_count += len(labels)
        if step_count > max_step_count or not (_select_cuts(state, move, labels, resources) or move.is_forced):
            continue
        old_cost, old_count, state.counters[QUEUE_CHANGE_COUNT] = cost, channel.served_count, 0
        state.route_states[move.channel, :] = STALE
        if not move.is_extension:
            deactivate_channel(state, move.channel)
        for node, label in enumerate(labels):
            parents[node], label.live_parent = label.parent, live_routes[move.row, node]
        admit_channel(state, move.channel, mask, options[0])
        step_count += _STEPS_PER_LINK * len(resources)
        step_count += _grow_tree(state, move, labels, resources, max_step_count - step_count)
        admit_channel(state, move.channel, mask, options[0])
        cost = _update_resources(state, resources)
        for node, label in enumerate(labels):
            parent = to_int(parents[node]) if state.flags[move.channel, node] & ACTIVE else NO_NODE
            old_cost += move.moved_branch_cost * _is_moved(label, to_int(label.old_parent))
            old_cost -= move.moved_branch_cost * _is_moved(label, parent)
        is_worse = channel.served_count < old_count or (channel.served_count == old_count and cost > old_cost)
        if is_worse and not move.is_extension:
            deactivate_channel(state, move.channel)
            undo_queue_changes(state)
            for node, label in enumerate(labels):
                parents[node] = label.old_parent
            admit_channel(state, move.channel, mask, options[0])
            cost = _update_resources(state, resources)
    return step_count
