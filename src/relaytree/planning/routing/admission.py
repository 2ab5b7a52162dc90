"""Kernels that admit a channel's requested edges along its routes, within every capacity and the delay bound.

Placement only proposes routes. This module alone activates branches, so it is what makes a plan valid.
"""

import math

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.jit.prefetch import prefetch
from relaytree.planning.tables.links import (
    change_branch,
    get_or_create_link,
    list_flagged_nodes,
    prefetch_link,
    set_requirement,
    size_link_with,
)
from relaytree.planning.tables.state import (
    ACTIVE,
    QUEUE_CHANGE_COUNT,
    REQUESTED,
    STAMP,
    TOGGLED,
    UNUSABLE,
    Record,
    State,
    allow_queue_delay,
    inline_kernel,
    kernel,
    to_float,
    to_int,
)

# Where capacity is short, a link's queue may take this multiple of its allowance. The rest of the slack remains for
# the growth of admitted streams.
SHORTAGE_QUEUE_FACTOR = 1.2


@kernel
def order_routes(state: State, channel_index: int, mask: int) -> int:
    """List the routes of the nodes with a flag in `mask`, parents first, and return their number.

    Sets each listed node's `delay_ms`, without queueing, and `weight`, its depth. A broken route has infinite delay.
    """
    work, nodes = state.node_work, state.nodes
    parents = state.parents[channel_index]
    state.counters[STAMP] += 1
    stamp, origin = state.counters[STAMP], state.channels[channel_index].origin
    work[origin].stamp, work[origin].weight = stamp, 0.0
    work[origin].delay_ms = math.inf if nodes[origin].rank == UNUSABLE else 0.0
    count, flagged_count = 0, list_flagged_nodes(state, channel_index, mask)
    for node in state.flagged_nodes[:flagged_count]:
        prefetch(parents, node)
        prefetch(work, node)
        prefetch(nodes, node)
    for start in range(flagged_count):
        node, depth = to_int(state.flagged_nodes[start]), 0
        while node != NO_NODE and work[node].stamp != stamp:
            work[node].stamp, work[node].delay_ms, work[depth].path = stamp, math.inf, node
            node, depth = to_int(parents[node]), depth + 1
        for position in range(depth - 1, -1, -1):
            node = work[position].path
            work[count].order, parent, item = node, parents[node], work[node]
            count += 1
            item.is_needed, item.scale, item.max_scale = False, math.inf, 0.0
            if parent == NO_NODE or nodes[node].rank == UNUSABLE:
                continue
            item.hop = state.hop_indexes[nodes[parent].site, nodes[node].site]
            hop = state.hops[item.hop]
            if hop.is_usable:
                item.delay_ms = work[parent].delay_ms + nodes[parent].scheduling_ms + hop.delay_ms
                if nodes[parent].has_slow_link:
                    item.delay_ms += state.links[state.link_indexes[parent, node]].extra_delay_ms
                item.weight = work[parent].weight + 1
    return count


@kernel
def _divide_slack(state: State, channel_index: int, mask: int, count: int) -> None:
    """Set each node's `scale` and `max_scale`: the queue delays that all, or any, requested edges below can afford."""
    work, bound_ms = state.node_work, state.channels[channel_index].delay_bound_ms
    state.channels[channel_index].has_late_edge = False
    for position in range(count - 1, -1, -1):
        node = work[position].order
        item = work[node]
        state.channels[channel_index].has_late_edge |= bound_ms < item.delay_ms < math.inf
        if state.flags[channel_index, node] & mask and item.delay_ms <= bound_ms:
            queue_ms = allow_queue_delay(bound_ms - item.delay_ms)
            item.scale, item.max_scale = min(item.scale, queue_ms), max(item.max_scale, queue_ms)
        if item.scale < math.inf:
            prefetch(state.link_indexes[state.parents[channel_index, node]], node)
            parent_item = work[state.parents[channel_index, node]]
            parent_item.scale = min(parent_item.scale, item.scale)
            parent_item.max_scale = max(parent_item.max_scale, item.max_scale)


@inline_kernel
def _resize_link(link: Record, sender: Record, hop: Record, channel: Record, count: float, queue_ms: float) -> bool:
    """Size `link` for this queue delay and added load if its sender and hop have capacity, and return whether so."""
    required_kbps = size_link_with(link, channel, count, queue_ms)
    available_kbps = min(sender.egress_kbps - sender.used_kbps, hop.capacity_kbps - hop.used_kbps)
    if required_kbps - link.required_kbps > max(available_kbps, 0.0):
        return False
    link.queue_delay_ms = queue_ms
    set_requirement(link, sender, hop, required_kbps)
    return True


@kernel
def _add_with_longer_queue(link: Record, sender: Record, hop: Record, channel: Record, item: Record) -> bool:
    """Size `link` for `channel` with a queue delay that fits the capacities, and return whether there is one.

    If that of the farthest edge below `item` is too short, those of nearer edges follow. The delay bound then decides
    which edges are served.
    """
    scale, allowance_ms = item.scale, to_float(link.allowance_ms) if link.branch_count > 0 else math.inf
    while True:
        queue_ms = max(min(to_float(link.queue_delay_ms), 2 * scale), SHORTAGE_QUEUE_FACTOR * min(allowance_ms, scale))
        if _resize_link(link, sender, hop, channel, 1.0, queue_ms):
            return True
        if scale >= item.max_scale:
            return False
        scale = min(SHORTAGE_QUEUE_FACTOR * scale + 1, item.max_scale)


@kernel
def admit_channel(state: State, channel_index: int, mask: int, options: Record) -> None:
    """Activate the branches of every edge with a flag in `mask` that fits, and deactivate all others.

    With `is_restoring`, the links of the saved plan keep their queue delays, so that what fitted then fits again. With
    `is_incremental`, only the paths of `TOGGLED` edges are visited; every other requested edge must be active.
    """
    work, channel = state.node_work, state.channels[channel_index]
    parents, flags = state.parents[channel_index], state.flags[channel_index]
    count = order_routes(state, channel_index, TOGGLED if options.is_incremental else mask | ACTIVE)
    _divide_slack(state, channel_index, mask, count)
    for position in range(count):
        node = work[position].order
        if work[node].scale < math.inf:
            prefetch_link(state, state.link_indexes[parents[node], node])
    work[channel.origin].margin_ms = 0.0
    # From here on `delay_ms` includes `margin_ms`, the longest queue of the path, and is infinite for a node that does
    # not receive the channel.
    for position in range(count):
        node = work[position].order
        item, parent = work[node], to_int(parents[node])
        item.delay_ms = math.inf
        if item.scale == math.inf or work[parent].delay_ms == math.inf:
            continue
        link, hop = state.links[get_or_create_link(state, parent, node)], state.hops[item.hop]
        sender, is_new = state.nodes[parent], not flags[node] & ACTIVE
        if link.branch_count == 0:
            link.allowance_ms = link.allowed_queue_ms = item.scale
        link.allowed_queue_ms, allowance_ms = min(link.allowed_queue_ms, item.scale), min(link.allowance_ms, item.scale)
        old_queue_ms = to_float(link.queue_delay_ms)
        queue_ms = min(item.scale, old_queue_ms) if link.branch_count > 0 else item.scale
        if options.is_restoring and state.ledger[state.link_indexes[parent, node]].reserved_kbps > 0:
            queue_ms = min(old_queue_ms, 2 * item.scale)
        if is_new:
            if not (
                _resize_link(link, sender, hop, channel, 1.0, queue_ms)
                or _add_with_longer_queue(link, sender, hop, channel, item)
            ):
                continue
            flags[node] |= ACTIVE
            change_branch(state, channel_index, parent, node, 1)
        elif queue_ms < old_queue_ms:
            _resize_link(link, sender, hop, channel, 0.0, queue_ms)
        if link.queue_delay_ms != old_queue_ms:
            change = state.queue_changes[state.counters[QUEUE_CHANGE_COUNT]]
            change.link, change.queue_delay_ms = state.link_indexes[parent, node], old_queue_ms
            state.counters[QUEUE_CHANGE_COUNT] += 1
        link.allowance_ms, item.margin_ms = allowance_ms, max(work[parent].margin_ms, link.queue_delay_ms)
        fixed_delay_ms = sender.scheduling_ms + hop.delay_ms + link.extra_delay_ms
        item.delay_ms = work[parent].delay_ms + fixed_delay_ms + (item.margin_ms - work[parent].margin_ms)
    _prune_tree(state, channel_index, mask, count, options.is_incremental)


@inline_kernel
def _has_active_child(parents: NDArray[np.uint16], flags: NDArray[np.uint8], node: int) -> bool:
    found_flags = np.uint8(0)
    for child in range(len(parents)):  # Without an early exit, the loop runs in vectors.
        found_flags |= flags[child] * (parents[child] == np.uint16(node))
    return bool(found_flags & ACTIVE)


@kernel
def _prune_tree(state: State, channel_index: int, mask: int, count: int, is_incremental: bool) -> None:
    work, channel = state.node_work, state.channels[channel_index]
    parents, flags = state.parents[channel_index], state.flags[channel_index]
    channel.unserved_count, served_count = 0, np.int32(0)
    for position in range(count - 1, -1, -1):
        node = work[position].order
        item, parent = work[node], to_int(parents[node])
        flags[node] &= ~TOGGLED
        is_needed = item.is_needed or (flags[node] & mask != 0 and item.delay_ms <= channel.delay_bound_ms)
        if is_needed or (is_incremental and flags[node] & ACTIVE and _has_active_child(parents, flags, to_int(node))):
            work[parent].is_needed = True
            continue
        channel.unserved_count += flags[node] & mask != 0 and state.nodes[node].rank != UNUSABLE
        if flags[node] & ACTIVE:
            flags[node] ^= ACTIVE
            change_branch(state, channel_index, parent, node, -1)
    for node in range(len(flags)):
        served_count = np.int32(served_count + ((flags[node] & ACTIVE != 0) & (flags[node] & REQUESTED != 0)))
    channel.served_count = served_count


@kernel
def deactivate_channel(state: State, channel_index: int) -> None:
    count = list_flagged_nodes(state, channel_index, ACTIVE)
    for node in state.flagged_nodes[:count]:
        prefetch_link(state, state.link_indexes[state.parents[channel_index, node], node])
    for position in range(count):
        node = to_int(state.flagged_nodes[position])
        state.flags[channel_index, node] ^= ACTIVE
        change_branch(state, channel_index, to_int(state.parents[channel_index, node]), node, -1)
