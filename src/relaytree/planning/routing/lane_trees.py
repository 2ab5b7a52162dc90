"""Kernels that route a channel inside a site along its lane's local tree. The `lanes` package lays out those trees."""

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.planning.tables.links import size_link_with
from relaytree.planning.tables.state import (
    DRAINED,
    NO_INDEX,
    REQUESTED,
    UNUSABLE,
    Indexes,
    Record,
    State,
    inline_kernel,
    kernel,
    to_float,
    to_int,
)

# A relay with this many times the channel's rate free for each of its children has the egress for them.
_AMPLE_RATE_FACTOR = 8.0
_NEW_LINK_QUEUE_FRACTION = 0.3  # Of the delay bound.


@inline_kernel
def is_gateway(state: State, channel: Record, site: int, node: int) -> bool:
    """Return whether `channel` follows its lane, and `node` is the lane's gateway in `site`."""
    return bool(channel.follows_lane and node != NO_NODE and state.lane_gateways[channel.lane, site] == node)


@inline_kernel
def _attach_node(state: State, channel_index: int, node: int) -> None:
    """Route `node` and its ancestors along the lane, up to the first that is a member of the site's tree."""
    work, lane_parents = state.node_work, state.lane_parents[state.channels[channel_index].lane]
    while not work[node].is_member and lane_parents[node] < INGRESS:
        work[node].is_member, state.parents[channel_index, node] = True, lane_parents[node]
        node = to_int(lane_parents[node])


@inline_kernel
def _charge_sender(state: State, channel: Record, sender: int, target: int) -> bool:
    """Add the growth of a link to the `weight` of its sender, and return whether the sender's egress suffices."""
    link, node = state.links[state.link_indexes[sender, target]], state.nodes[sender]
    queue_ms = link.queue_delay_ms if link.branch_count > 0 else _NEW_LINK_QUEUE_FRACTION * channel.delay_bound_ms
    state.node_work[sender].weight += size_link_with(link, channel, 1.0, to_float(queue_ms)) - link.required_kbps
    return bool(state.node_work[sender].weight <= node.egress_kbps - node.used_kbps)


@kernel
def follow_lane(state: State, channel_index: int, site: int, site_tree: Indexes, is_kept: bool) -> bool:
    """Route the requested edges of `site` and its child sites below the gateway; see `placement.place_channel`.

    With `is_kept`, the site's old branches stay. If a relay lacks the egress, nothing is routed and False is returned.
    """
    work, sites, nodes, channel = state.node_work, state.site_work, state.nodes, state.channels[channel_index]
    parents, gateway = state.parents[channel_index], to_int(state.lane_gateways[channel.lane, site])
    edges = state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]
    for edge in edges:
        item = work[edge]
        item.is_member, item.weight = edge == gateway or (is_kept and item.was_active), 0.0
        if item.is_member and edge != gateway:
            parents[edge] = item.old_parent if nodes[item.old_parent].site == site else sites[site].sender
    for edge in edges:
        if state.flags[channel_index, edge] & REQUESTED and nodes[edge].rank != UNUSABLE:
            _attach_node(state, channel_index, to_int(edge))
    child, has_egress = to_int(sites[site].first_child), True
    while child != NO_INDEX:
        sender = to_int(sites[child].sender)
        if not (is_kept and sender != NO_NODE and nodes[sender].site == site and nodes[sender].rank < DRAINED):
            sender = to_int(state.lane_senders[channel.lane, site_tree[child]])
            _attach_node(state, channel_index, sender)
        target = to_int(state.lane_gateways[channel.lane, child])
        has_egress &= _charge_sender(state, channel, sender, sender if target == NO_NODE else target)
        sites[child].next_site, child = sender, to_int(sites[child].next_sibling)
    ample_kbps = _AMPLE_RATE_FACTOR * channel.rate_kbps * (sites[site].edge_count + sites[site].child_count)
    for edge in edges:
        if work[edge].is_member and edge != gateway:
            parent = nodes[parents[edge]]
            if parent.site == site and parent.is_edge and parent.egress_kbps - parent.used_kbps < ample_kbps:
                has_egress &= _charge_sender(state, channel, to_int(parents[edge]), to_int(edge))
    if not has_egress:
        for edge in edges:
            parents[edge] = parents[edge] if edge == gateway else NO_NODE
        return False
    child = to_int(sites[site].first_child)
    while child != NO_INDEX:
        sites[child].sender, child = sites[child].next_site, to_int(sites[child].next_sibling)
    return True
