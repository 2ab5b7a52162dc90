"""Numba kernels that play every node's subscription rules on one shared state: joins, planned moves and releases.

A request is granted or refused in one step, so a pending request holds no capacity.
"""

import inspect
from typing import Any, NamedTuple

import numpy as np
from numba.extending import register_jitable
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model import admission
from relaytree.model.node_plan import BACKUP_TREE, INGRESS, NO_NODE, PRIMARY_TREE
from relaytree.model.sizing import Load
from relaytree.planning.tables.state import size_link, to_int

# The nodes' own functions become callable from kernels. A row of Plan.links has the attributes of a Link.
for _, _function in inspect.getmembers(admission, inspect.isfunction):
    register_jitable(_function)

NO_LINK = -1
CHANNEL_DTYPE = np.dtype(
    [("origin", "i8"), ("delay_bound_ms", "f8"), ("rate_kbps", "f8"), ("burst_power", "f8"), ("variance", "f8")]
)
LOAD_DTYPE = np.dtype([("channel_count", "i8"), ("rate_kbps", "f8"), ("burst_power", "f8"), ("variance", "f8")])
# A node's entry of local tree t is local_trees[tree_offset + t * site_node_count].
NODE_DTYPE = np.dtype([("site", "i8"), ("tree_offset", "i8"), ("site_node_count", "i8")])
# `user_count` counts children, and the node's own viewers as one. `parent` is valid while it is positive.
SUBSCRIPTION_DTYPE = np.dtype([("parent", "u2"), ("user_count", "u2")])


class Overlay(NamedTuple):
    channels: NDArray[Any]  # CHANNEL_DTYPE
    nodes: NDArray[Any]  # NODE_DTYPE
    routes: NDArray[np.uint16]  # Plan.routes
    local_trees: NDArray[np.uint16]  # Plan.local_trees, concatenated.
    links: NDArray[Any]  # Plan.links
    link_offsets: NDArray[np.int64]  # By source.
    loads: NDArray[Any]  # LOAD_DTYPE, by link.
    subscriptions: NDArray[Any]  # SUBSCRIPTION_DTYPE, by [channel, node].


@njit(cache=True, inline="always")
def get_planned_parent(overlay: Overlay, channel: int, node: int, tree_field: int) -> int:
    location = overlay.nodes[node]
    tree = overlay.routes[location.site, channel, tree_field]
    parent = NO_NODE if tree == NO_NODE else overlay.local_trees[location.tree_offset + tree * location.site_node_count]
    return int(overlay.routes[location.site, channel, tree_field + 1] if parent == INGRESS else parent)


@njit(cache=True)
def find_link(links: NDArray[Any], link_offsets: NDArray[np.int64], source: int, target: int) -> int:
    if source == NO_NODE:
        return NO_LINK
    low, high = link_offsets[source], link_offsets[source + 1]
    while low < high:
        middle = (low + high) // 2
        if links[middle].target == target:
            return int(middle)
        low, high = (middle + 1, high) if links[middle].target < target else (low, middle)
    return NO_LINK


@njit(cache=True)
def get_load(record: Any) -> Load:
    return record.rate_kbps, record.burst_power, record.variance


@njit(cache=True)
def add_channel_load(load: Any, channel: Any, count: int) -> None:
    load.channel_count += count
    load.rate_kbps += count * channel.rate_kbps
    load.burst_power += count * channel.burst_power
    load.variance += count * channel.variance


@njit(cache=True)
def resize_channel(overlay: Overlay, channel: int, load: Load, old_branches: NDArray[np.int64]) -> None:
    """Replace the load of `channel` on the links that carry it, which include `old_branches` of its open moves."""
    record = overlay.channels[channel]
    for count in (-1, 1):
        for node, subscription in enumerate(overlay.subscriptions[channel]):
            if subscription.user_count > 0 and node != record.origin:
                link = find_link(overlay.links, overlay.link_offsets, subscription.parent, node)
                add_channel_load(overlay.loads[link], record, count)
        for _, parent, node in old_branches:
            add_channel_load(overlay.loads[find_link(overlay.links, overlay.link_offsets, parent, node)], record, count)
        record.rate_kbps, record.burst_power, record.variance = load


@njit(cache=True)
def _is_admitted(link: Any, load: Any, channel: Any) -> bool:
    total_load = admission.add_load(get_load(load), get_load(channel), 1)
    return admission.can_admit_load(link, total_load) and admission.is_within_join_limit(link, total_load[0])


@njit(cache=True)
def _find_path(overlay: Overlay, channel: int, node: int, is_join: bool, path: NDArray[np.int64]) -> int:
    """Write the links that would bring `channel` to `node`, from `node` upward, and return their number or 0.

    The request follows primary parents. If that fails and it is a join, it goes to the node's backup parent, which
    does the same. A node that is asked as a primary parent leaves the fallback to its child, if the child has one.
    """
    links, subscriptions, parameters = overlay.links, overlay.subscriptions[channel], overlay.channels[channel]
    length, fallback_length, fallback_node, child, tree_field = 0, 0, node, node, PRIMARY_TREE
    while length < len(path):
        parent = get_planned_parent(overlay, channel, child, tree_field)
        link = find_link(links, overlay.link_offsets, parent, child)
        is_granted = link != NO_LINK and _is_admitted(links[link], overlay.loads[link], parameters)
        for index in range(length):
            is_granted &= links[path[index]].target != parent
        if is_granted:
            path[length], length = link, length + 1
            has_alternative = get_planned_parent(overlay, channel, child, BACKUP_TREE) not in (NO_NODE, parent)
            if child == fallback_node and not has_alternative:
                fallback_length, fallback_node = length, parent
            child, tree_field = parent, PRIMARY_TREE
            if parent != parameters.origin and subscriptions[parent].user_count == 0:
                continue
            delay_ms = 0.0
            while child != parameters.origin and child != node:
                parent = subscriptions[child].parent
                row = links[find_link(links, overlay.link_offsets, parent, child)]
                delay_ms, child = delay_ms + row.hop_delay_ms - row.queue_delay_ms, parent
            for link in path[:length][::-1]:
                delay_ms += links[link].hop_delay_ms - links[link].queue_delay_ms
                load = admission.add_load(get_load(overlay.loads[link]), get_load(parameters), 1)
                is_granted &= admission.is_within_delay_bound(links[link], load, delay_ms, parameters.delay_bound_ms)
            if child != node and (is_granted or not is_join):
                return length
        is_receiving = fallback_node == parameters.origin or subscriptions[fallback_node].user_count > 0
        if tree_field == BACKUP_TREE or is_receiving:
            break
        length, child, tree_field = fallback_length, fallback_node, BACKUP_TREE
    return 0


@njit(cache=True)
def _subscribe_path(overlay: Overlay, channel: int, path: NDArray[np.int64]) -> None:
    for link in path:
        source, target = overlay.links[link].source, overlay.links[link].target
        add_channel_load(overlay.loads[link], overlay.channels[channel], 1)
        overlay.subscriptions[channel, target].parent = source
        overlay.subscriptions[channel, source].user_count += 1


@njit(cache=True)
def _close_branch(overlay: Overlay, channel: int, parent: int, child: int) -> None:
    """Close one subscription, and those above it that have no other user."""
    while True:
        link = find_link(overlay.links, overlay.link_offsets, parent, child)
        add_channel_load(overlay.loads[link], overlay.channels[channel], -1)
        subscription = overlay.subscriptions[channel, parent]
        subscription.user_count -= 1
        if subscription.user_count or parent == overlay.channels[channel].origin:
            return
        parent, child = subscription.parent, parent


@njit(cache=True)
def join_channels(overlay: Overlay, channels: NDArray[np.int64], edges: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Add the viewers of each (channel, edge) pair as a user, and return whether it was admitted."""
    is_admitted, path = np.zeros(len(channels), np.bool_), np.empty(len(overlay.nodes), np.int64)
    for index in range(len(channels)):
        channel, edge = channels[index], edges[index]
        if overlay.subscriptions[channel, edge].user_count == 0:
            length = _find_path(overlay, channel, edge, True, path)
            if length == 0:
                continue
            _subscribe_path(overlay, channel, path[:length])
        overlay.subscriptions[channel, edge].user_count += 1
        is_admitted[index] = True
    return is_admitted


@njit(cache=True)
def leave_channels(overlay: Overlay, channels: NDArray[np.int64], edges: NDArray[np.int64]) -> None:
    for index in range(len(channels)):
        subscription = overlay.subscriptions[channels[index], edges[index]]
        subscription.user_count -= 1
        if subscription.user_count == 0:
            _close_branch(overlay, channels[index], int(subscription.parent), edges[index])


@njit(cache=True)
def close_branches(overlay: Overlay, branches: NDArray[np.int64]) -> None:
    """Close the old (channel, parent, child) branches that `move_branches` returned."""
    for index in range(len(branches)):
        _close_branch(overlay, branches[index, 0], branches[index, 1], branches[index, 2])


@njit(cache=True)
def _find_detours(overlay: Overlay, channels: NDArray[np.int64]) -> list[tuple[int, int]]:
    """Return the (channel, node) pairs of `channels` that are not subscribed to their primary parent."""
    detours = [(0, 0)][:0]
    for channel in channels:
        for node in range(len(overlay.nodes)):
            subscription = overlay.subscriptions[channel, node]
            if (
                subscription.user_count
                and node != overlay.channels[channel].origin
                and subscription.parent != get_planned_parent(overlay, channel, node, PRIMARY_TREE)
            ):
                detours.append((channel, node))
    return detours


@njit(cache=True)
def list_detours(overlay: Overlay, channels: NDArray[np.int64]) -> list[tuple[int, int, int]]:
    """Return the (channel, node, parent) subscriptions of `channels` whose parent is not the primary one."""
    return [(*pair, int(overlay.subscriptions[pair].parent)) for pair in _find_detours(overlay, channels)]


@njit(cache=True)
def move_branches(overlay: Overlay, channels: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Subscribe each node of `channels` to its primary parent, where that is admitted and closes no loop.

    Return the old (channel, parent, child) branches, which stay open, and the channel of each move that was refused.
    """
    detours, path = _find_detours(overlay, channels), np.empty(len(overlay.nodes), np.int64)
    old_branches, moved_count = np.empty((len(detours), 3), np.int64), 0
    previous_count = len(detours) + 1
    # A move below a parent-child reversal succeeds only after the move above it.
    while len(detours) < previous_count:
        previous_count, remaining_detours = len(detours), detours[:0]
        for channel, node in detours:
            length = _find_path(overlay, channel, node, False, path)
            if length == 0:
                remaining_detours.append((channel, node))
                continue
            old_branches[moved_count, 0], old_branches[moved_count, 2] = channel, node
            old_branches[moved_count, 1] = overlay.subscriptions[channel, node].parent
            moved_count += 1
            _subscribe_path(overlay, channel, path[:length])
        detours = remaining_detours
    return old_branches[:moved_count], np.array([channel for channel, _ in detours])


@njit(cache=True)
def compute_join_requirements_kbps(overlay: Overlay, pairs: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the rate of each link at which its queue fits the slack of these (channel, edge) rows, or else 0."""
    requirements_kbps, path = np.zeros(len(overlay.links), np.int64), np.empty(len(overlay.nodes), np.int64)
    for channel, node in pairs:
        parameters, length = overlay.channels[channel], 0
        while node != parameters.origin and overlay.subscriptions[channel, node].user_count:
            parent = to_int(overlay.subscriptions[channel, node].parent)
            path[length] = find_link(overlay.links, overlay.link_offsets, parent, node)
            node, length = parent, length + 1
        slack_ms = parameters.delay_bound_ms + admission.DELAY_TOLERANCE_MS
        for index in path[:length][::-1]:
            link, load = overlay.links[index], get_load(overlay.loads[index])
            slack_ms -= link.hop_delay_ms - link.queue_delay_ms
            if slack_ms < link.queue_delay_ms:
                rate_kbps = size_link(*load, max(slack_ms, 0.0))
                requirements_kbps[index] = max(requirements_kbps[index], int(rate_kbps))
    return requirements_kbps


@njit(cache=True)
def compute_requirements_kbps(overlay: Overlay) -> NDArray[np.int64]:
    """Return the requirement of each link's admitted load; 0 for an idle link."""
    requirements_kbps = np.zeros(len(overlay.links), np.int64)
    for index, load in enumerate(overlay.loads):
        if load.channel_count:
            requirements_kbps[index] = admission.compute_link_requirement_kbps(overlay.links[index], get_load(load))
    return requirements_kbps
