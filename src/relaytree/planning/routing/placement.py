"""Kernels that turn a tree of sites into routes between nodes: one relay and one local tree for each site.

The relay is the node with the lowest marginal cost. That cost counts the local branch that a watching relay saves,
the burst headroom of the trunk link, and the failure spare that the relay's load would add to the standby plane.
"""

import math

import numpy as np

from relaytree.model.node_plan import NO_NODE
from relaytree.model.topology import DEFAULT_DELAY_BOUND_MS
from relaytree.planning.availability.heal_routes import write_retained_routes
from relaytree.planning.routing.join_sources import write_join_routes, write_join_sources
from relaytree.planning.routing.lane_trees import follow_lane, is_gateway
from relaytree.planning.tables.links import (
    NORM_POWER,
    list_flagged_nodes,
    prefetch_link,
    raise_to_norm_power,
    size_link_with,
)
from relaytree.planning.tables.state import (
    ACTIVE,
    DRAINED,
    IMPAIRED,
    NO_INDEX,
    NO_LINK,
    PREFERRED_RELAY,
    REQUESTED,
    RESERVE_RELAY,
    STALE,
    STANDBY,
    UNENCODED,
    UNUSABLE,
    Indexes,
    Rates,
    Record,
    State,
    inline_kernel,
    kernel,
    to_float,
    to_int,
)

# A relay is chosen from the best tier that has a node; see _get_tier.
_FULL_TIER, _PARTIAL_TIER, _STANDBY_TIER, _EXHAUSTED_TIER, _DRAINED_TIER = range(2, 7)
_NO_TIER = _DRAINED_TIER + IMPAIRED + 1
# The rest of an egress is for joins and moves.
_MAX_PREFERRED_UTILIZATION = 0.85
_ESTIMATED_QUEUE_DELAY_MS = 130.0
# At the default bound a channel tolerates a queue of this share of it. The tolerance falls with the bound's square.
_MAX_QUEUE_FRACTION = 0.375
# A new link costs its endpoints CPU time, which is valued as this share of a local branch.
_LINK_COST_FRACTION = 0.04
# The norm grows with every load, but the spare only with the largest, so its full price would overstate the cost.
_TRUNK_SPARE_WEIGHT = 0.5
_SLOW_LINK_COST_FACTOR = 10.0
_MAX_COUNTED_VIEWERS = 15
# The first limit applies above a node's preferred rate, so that a local tree spreads to other nodes.
_LOADED_FAN_OUT, _MAX_LOCAL_FAN_OUT = 8, 128


@inline_kernel
def _get_preferred_kbps(node: Record) -> float:
    return to_float(min(_MAX_PREFERRED_UTILIZATION * node.egress_kbps, node.preferred_kbps))


@inline_kernel
def _get_tier(node: Record, rank: int, branch_kbps: float, child_count: int) -> int:
    """Return how well `node` can relay to `child_count` children; lower is better."""
    available_kbps = node.egress_kbps - node.used_kbps
    if rank >= DRAINED:
        return _DRAINED_TIER + to_int(node.drain_level) if rank == DRAINED else _NO_TIER
    if available_kbps < branch_kbps * min(child_count, 1):
        return _EXHAUSTED_TIER
    if rank == STANDBY:
        return _STANDBY_TIER
    if node.used_kbps + branch_kbps * child_count <= _get_preferred_kbps(node):
        return rank
    return _FULL_TIER if available_kbps >= branch_kbps * child_count else _PARTIAL_TIER


@inline_kernel
def _add_norm_increments(
    costs: Rates, loads_kbps: Rates, norm: float, rate_kbps: float, price: float, loaded_position: int
) -> None:
    """Add to each cost the price of what `rate_kbps` more of that load would add to the largest load.

    `norm` is the summed `NORM_POWER`-th power of all loads. Scaling by its root lets the loop run in 32-bit vectors.
    The load at `loaded_position`, which may be NO_INDEX, already includes the rate.
    """
    root_kbps = math.sqrt(math.sqrt(math.sqrt(max(norm, 0.0) + raise_to_norm_power(rate_kbps))))
    scale, step = np.float32(1 / root_kbps), np.float32(rate_kbps / root_kbps)
    factor, max_cost = np.float32(price * root_kbps / NORM_POWER), np.float32(price * rate_kbps)
    for position in range(len(loads_kbps)):
        load = loads_kbps[position] * scale
        load = max(load - step, np.float32(0)) if position == loaded_position else load
        costs[position] += min(factor * (raise_to_norm_power(load + step) - raise_to_norm_power(load)), max_cost)


@kernel
def _compute_protection_costs(state: State, channel_index: int, site: int, loaded_position: int) -> None:
    """Write to `edge_costs` the failure spare that each edge of `site` would add as the relay."""
    channel, sites, costs = state.channels[channel_index], state.site_work, state.edge_costs
    first_offset, end_offset = state.site_offsets[site], state.site_offsets[site + 1]
    # The relay's failure loads the standby links into the child sites, and those from the origin to this site.
    child, ancestor = to_int(sites[site].first_child), site
    while ancestor != NO_INDEX:
        target_site = ancestor if child == NO_INDEX else child
        row = state.exposure_rows[channel.origin_slot, target_site]
        source, source_site = state.standby_sources[channel.origin_slot, target_site], NO_INDEX
        if row != NO_INDEX:
            source_site = to_int(state.nodes[source].site)
            price = _TRUNK_SPARE_WEIGHT * state.hops[state.hop_indexes[source_site, target_site]].price
            exposures_kbps = state.exposures_kbps[row, first_offset:end_offset]
            _add_norm_increments(
                costs, exposures_kbps, state.exposure_norms[row], channel.rate_kbps, price, loaded_position
            )
        if child != NO_INDEX:
            child = to_int(sites[child].next_sibling)
        else:
            ancestor = NO_INDEX if source == channel.origin else source_site
    # Each edge's standby link must hold the largest rate that the edge receives from one relay.
    price = state.hops[state.hop_indexes[site, site]].price
    link_cost = np.float32(_LINK_COST_FRACTION * price * channel.rate_kbps)
    for position in range(end_offset - first_offset):
        edge = state.site_edges[first_offset + position]
        if state.flags[channel_index, edge] & REQUESTED:
            node, own_cost = state.nodes[edge], costs[position]
            rates_kbps = state.local_rates_kbps[node.local_row : node.local_row + end_offset - first_offset]
            _add_norm_increments(costs, rates_kbps, node.ingress_norm, channel.rate_kbps, price, loaded_position)
            for relay_position in range(len(rates_kbps)):
                costs[relay_position] += link_cost if rates_kbps[relay_position] == 0 else np.float32(0)
            costs[position] = own_cost


@kernel
def _select_relay(state: State, channel_index: int, site: int, sender: int, branch_kbps: float, options: Record) -> int:
    """Return the relay of `site`, or NO_NODE. The channel's old branches may still be active."""
    work, channel, nodes = state.node_work, state.channels[channel_index], state.nodes
    old_relay, best_tier, candidate_count = state.site_work[site].relay, _NO_TIER, 0
    child_count = state.site_work[site].edge_count + state.site_work[site].child_count
    # In its own site, the origin is a relay that cannot fail separately and costs no extra branch.
    if nodes[sender].site == site and child_count <= nodes[sender].max_copy_count and not options.is_rebuilding:
        return sender
    max_rank = STANDBY if options.is_standby_kept else RESERVE_RELAY
    is_usable = old_relay != NO_NODE and nodes[old_relay].is_edge and nodes[old_relay].rank <= max_rank
    if is_usable and options.move_cost == math.inf:
        return to_int(old_relay)
    is_loaded = old_relay != NO_NODE and state.flags[channel_index, old_relay] & ACTIVE != 0
    loaded_relay, gateway = old_relay if is_loaded else NO_NODE, to_int(state.lane_gateways[channel.lane, site])
    if channel.follows_lane and gateway != NO_NODE and not options.is_rebuilding:
        has_egress = gateway == loaded_relay or nodes[gateway].egress_kbps - nodes[gateway].used_kbps >= branch_kbps
        if has_egress and state.links[state.link_indexes[sender, gateway]].extra_delay_ms == 0:
            return gateway
    for offset in range(state.site_offsets[site], state.site_offsets[site + 1]):
        edge = state.site_edges[offset]
        rank, is_requested = nodes[edge].rank, state.flags[channel_index, edge] & REQUESTED != 0
        rank = PREFERRED_RELAY if edge == old_relay and rank == RESERVE_RELAY else rank
        # In a running cluster, a relay without egress would force the site's next viewer onto a second trunk branch.
        slot_count = max(child_count - is_requested, to_int(channel.is_live))
        tier = _get_tier(nodes[edge], rank, branch_kbps, 0 if edge == loaded_relay else slot_count)
        if tier < best_tier:
            best_tier, candidate_count = tier, 0
        if tier == best_tier and tier != _NO_TIER:
            work[candidate_count].member = edge
            candidate_count += 1
    if nodes[sender].site == site and _DRAINED_TIER <= best_tier < _NO_TIER:
        has_egress = nodes[sender].egress_kbps - nodes[sender].used_kbps >= branch_kbps * child_count
        if has_egress or nodes[work[0].member].is_closed:
            return sender
    if candidate_count <= 1:
        return to_int(work[0].member) if candidate_count else NO_NODE
    if options.is_relay_hashed and best_tier <= _FULL_TIER:
        preferred = work[(channel_index * 2654435761 + site * 40503) // 256 % candidate_count].member
        return to_int(old_relay if old_relay != NO_NODE and nodes[old_relay].rank <= RESERVE_RELAY else preferred)
    for position in range(candidate_count):
        prefetch_link(state, state.link_indexes[sender, work[position].member])
    state.edge_costs[: state.site_offsets[site + 1] - state.site_offsets[site]] = 0
    if options.is_protected:
        loaded_position = nodes[old_relay].edge_offset - state.site_offsets[site] if is_loaded else NO_INDEX
        _compute_protection_costs(state, channel_index, site, to_int(loaded_position))
    price = state.hops[state.hop_indexes[nodes[sender].site, site]].cost
    local_cost = state.hops[state.hop_indexes[site, site]].price * channel.rate_kbps
    move_cost = 0.0 if options.move_cost == math.inf else options.move_cost * (1 + state.site_work[site].child_count)
    best_relay, best_cost = NO_NODE, math.inf
    for position in range(candidate_count):
        edge = work[position].member
        cost = state.edge_costs[nodes[edge].edge_offset - state.site_offsets[site]] + move_cost * (edge != old_relay)
        if state.flags[channel_index, edge] & REQUESTED:
            viewer_count = min(max(to_int(state.viewer_counts[channel_index, edge]), 1), _MAX_COUNTED_VIEWERS)
            cost -= local_cost * (1 - options.departure_probability**viewer_count)
        link_index = state.link_indexes[sender, edge]
        link = state.links[link_index]
        queue_ms = to_float(link.queue_delay_ms) if link.branch_count > 0 else _ESTIMATED_QUEUE_DELAY_MS
        queue_ms = min(queue_ms, _MAX_QUEUE_FRACTION * channel.delay_bound_ms**2 / DEFAULT_DELAY_BOUND_MS)
        growth_kbps = size_link_with(link, channel, 1.0, queue_ms) - link.required_kbps
        if edge == loaded_relay and state.parents[channel_index, edge] == sender:
            rest_kbps = size_link_with(link, channel, -1.0, queue_ms)
            growth_kbps = link.required_kbps - rest_kbps * (link.branch_count > 1)
        elif options.move_cost == math.inf and channel.is_live:
            # Between two full plans, the rate that a departed channel has left is already billed.
            growth_kbps -= max(state.ledger[link_index].lease_kbps - link.required_kbps, 0.0)
        cost += price * max(growth_kbps, 0.0)
        cost += price * channel.rate_kbps * (link.extra_delay_ms > 0) * _SLOW_LINK_COST_FACTOR
        cost += _LINK_COST_FRACTION * local_cost * (link.branch_count == 0)
        if best_tier == _PARTIAL_TIER:
            cost = nodes[edge].used_kbps - nodes[edge].egress_kbps
        if cost < best_cost:
            best_relay, best_cost = edge, cost
    return best_relay


@inline_kernel
def _count_slots(node: Record, branch_kbps: float) -> int:
    """Return the number of children that `node` can feed."""
    preferred_count = max((_get_preferred_kbps(node) - node.used_kbps) / branch_kbps, _LOADED_FAN_OUT)
    return to_int(min(max(node.egress_kbps - node.used_kbps, 0.0) / branch_kbps, preferred_count, _MAX_LOCAL_FAN_OUT))


@inline_kernel
def _build_star(state: State, channel_index: int, site: int, relay: int) -> None:
    """The common case of `_build_local_tree`: `relay` has a slot for every child."""
    for edge in state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]:
        if state.flags[channel_index, edge] & REQUESTED and edge != relay and state.nodes[edge].rank != UNUSABLE:
            state.parents[channel_index, edge] = relay
    child = state.site_work[site].first_child
    while child != NO_INDEX:
        state.site_work[child].sender, child = relay, state.site_work[child].next_sibling


@kernel
def _build_local_tree(
    state: State, channel_index: int, site: int, relay: int, branch_kbps: float, is_kept: bool
) -> None:
    """Attach the requested edges of `site` and its child sites below `relay`, breadth-first within each egress.

    With `is_kept`, the site's old branches stay. An edge for which no member has capacity takes its own trunk branch.
    """
    work, sites, nodes = state.node_work, state.site_work, state.nodes
    parents, flags = state.parents[channel_index], state.flags[channel_index]
    first_offset, end_offset = state.site_offsets[site], state.site_offsets[site + 1]
    has_slots = sites[site].edge_count + sites[site].child_count <= _count_slots(nodes[relay], branch_kbps)
    if has_slots and not is_kept and nodes[relay].rank < DRAINED:
        _build_star(state, channel_index, site, relay)
        return
    work[0].member, member_count, missing_count = relay, 1, sites[site].child_count
    work[relay].slot_count = _count_slots(nodes[relay], branch_kbps)
    for offset in range(first_offset, end_offset):
        edge = state.site_edges[offset]
        item = work[edge]
        item.slot_count = _count_slots(nodes[edge], branch_kbps) if nodes[edge].rank < DRAINED else 0
        item.is_member = edge == relay or (is_kept and item.was_active)
        if item.is_member and edge != relay:
            work[member_count].member = edge
            member_count += 1
        missing_count += not item.is_member and flags[edge] & REQUESTED != 0 and nodes[edge].rank != UNUSABLE
    for position in range(1, member_count):
        edge = work[position].member
        parents[edge] = work[edge].old_parent
        if nodes[parents[edge]].site == site:
            work[parents[edge]].slot_count -= 1
        else:
            parents[edge] = sites[site].sender
    # A child site below another member would add a hop to the paths of all sites below it.
    held_count = sites[site].child_count * (work[relay].slot_count > sites[site].child_count + 1)
    work[relay].slot_count -= held_count
    missing_count, slot_count = missing_count - held_count, 0
    for position in range(member_count):
        slot_count += max(work[work[position].member].slot_count, 0)
    local_source_position = 0
    while missing_count > sites[site].child_count - held_count or slot_count < missing_count:
        # While slots are short, the edge with the most slots comes first, and it may be one without viewers.
        is_short, new_member, best_score = slot_count < missing_count, NO_NODE, -1
        for offset in range(first_offset, end_offset):
            edge = state.site_edges[offset]
            if work[edge].is_member or nodes[edge].rank == UNUSABLE:
                continue
            score = work[edge].slot_count * (nodes[edge].rank != STANDBY or slot_count <= 1)
            if flags[edge] & REQUESTED:
                score += _MAX_LOCAL_FAN_OUT * (score > 0 or slot_count > 1)
            elif not is_short or score < 2 or slot_count == 0:
                continue
            if score > best_score:
                new_member, best_score = edge, score
                if not is_short:
                    # This runs once per edge, so the next search starts where this one ended.
                    first_offset = offset
                    break
        if new_member == NO_NODE:
            break
        while local_source_position < member_count and work[work[local_source_position].member].slot_count <= 0:
            local_source_position += 1
        if local_source_position < member_count:
            parents[new_member] = work[local_source_position].member
            work[parents[new_member]].slot_count -= 1
            slot_count -= 1
        else:
            parents[new_member] = sites[site].sender
        work[new_member].is_member, work[member_count].member = True, new_member
        member_count += 1
        slot_count += work[new_member].slot_count
        missing_count -= flags[new_member] & REQUESTED != 0
    work[relay].slot_count += held_count
    _assign_senders(state, site, member_count, is_kept)


@kernel
def _assign_senders(state: State, site: int, member_count: int, is_kept: bool) -> None:
    """Give each child site its old sender if that is possible, else the first member that has a slot."""
    work, sites, position = state.node_work, state.site_work, 0
    child = sites[site].first_child
    while child != NO_INDEX:
        sender = sites[child].sender
        if not (
            is_kept and sender != NO_NODE and state.nodes[sender].site == site and state.nodes[sender].rank < DRAINED
        ):
            while position < member_count and work[work[position].member].slot_count <= 0:
                position += 1
            sender = work[position if position < member_count else 0].member
        work[sender].slot_count -= 1
        sites[child].sender = sender
        child = sites[child].next_sibling


@kernel
def _can_keep_local_tree(state: State, site: int) -> bool:
    for offset in range(state.site_offsets[site], state.site_offsets[site + 1]):
        edge = state.site_edges[offset]
        if state.node_work[edge].was_active:
            parent = state.nodes[state.node_work[edge].old_parent]
            if parent.site == site and parent.rank >= DRAINED:
                return False
    return True


@kernel
def _index_sites(state: State, channel_index: int, site_tree: Indexes) -> int:
    """Write the sites' parents, children and counts, list the tree's sites breadth-first, and return their number."""
    sites = state.site_work
    for site in range(len(sites)):
        sites[site].first_child, sites[site].child_count, sites[site].edge_count = NO_INDEX, 0, 0
    for position in range(list_flagged_nodes(state, channel_index, REQUESTED)):
        sites[state.nodes[state.flagged_nodes[position]].site].edge_count += 1
    for site in range(len(sites)):
        if site_tree[site] != NO_INDEX:
            sites[site].parent = state.hops[site_tree[site]].source_site
            parent_item = sites[sites[site].parent]
            sites[site].next_sibling, parent_item.first_child = parent_item.first_child, site
            parent_item.child_count += 1
    sites[0].order, site_count, position = state.nodes[state.channels[channel_index].origin].site, 1, 0
    while position < site_count:
        child, position = sites[sites[position].order].first_child, position + 1
        while child != NO_INDEX:
            sites[site_count].order, child, site_count = child, sites[child].next_sibling, site_count + 1
    return site_count


@inline_kernel
def _estimate_branch_kbps(state: State, channel: Record, options: Record) -> float:
    single_kbps = size_link_with(state.links[NO_LINK], channel, 1.0, _ESTIMATED_QUEUE_DELAY_MS)
    return to_float(channel.rate_kbps + options.burst_share * (single_kbps - channel.rate_kbps))


@inline_kernel
def _write_local_defaults(state: State, channel_index: int, site: int, relay: int) -> None:
    """Route the other inactive edges of `site` to `relay`: along the lane if it is the gateway, or else directly."""
    channel, parents, flags = state.channels[channel_index], state.parents[channel_index], state.flags[channel_index]
    has_lane = is_gateway(state, channel, site, relay)
    for edge in state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]:
        if not flags[edge] & ACTIVE and edge != relay:
            parents[edge] = to_int(state.lane_parents[channel.lane, edge]) if has_lane else relay


@inline_kernel
def _feed_partitioned_edges(state: State, channel_index: int, site: int, sender: int) -> None:
    """Replace the local parent of each inactive, partitioned edge of `site` by `sender`."""
    if sender == NO_NODE or not state.hops[state.hop_indexes[site, site]].is_partitioned:
        return
    for edge in state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]:
        parent = state.parents[channel_index, edge]
        has_local_parent = parent != NO_NODE and state.nodes[parent].site == site
        if has_local_parent and state.nodes[edge].is_partitioned and not state.flags[channel_index, edge] & ACTIVE:
            state.parents[channel_index, edge] = sender


@inline_kernel
def _is_off_lane(state: State, channel_index: int, site: int, gateway: int) -> bool:
    """Return whether an active branch below `gateway` is not that of the channel's lane."""
    lane_parents, is_off_lane = state.lane_parents[state.channels[channel_index].lane], False
    for edge in state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]:
        is_active = state.flags[channel_index, edge] & ACTIVE != 0
        is_off_lane |= is_active & (edge != gateway) & (state.parents[channel_index, edge] != lane_parents[edge])
    return is_off_lane


@kernel
def propose_relays(state: State, channel_index: int, site_tree: Indexes, relays: Indexes, options: Record) -> bool:
    """Write the relay of each site of `site_tree`, and return whether an ingress would change. No load changes.

    With `is_incremental`, the sites that have the channel keep their relays, and the others get their routes at once.
    """
    sites, channel = state.site_work, state.channels[channel_index]
    find_ingresses(state, channel_index)
    branch_kbps, is_changed = _estimate_branch_kbps(state, channel, options), False
    for position in range(_index_sites(state, channel_index, site_tree)):
        site = to_int(sites[position].order)
        sender = to_int(relays[sites[site].parent] if position else channel.origin)
        if position and is_gateway(state, channel, to_int(sites[site].parent), sender):
            sender = to_int(state.lane_senders[channel.lane, site_tree[site]])
        relay = to_int(sites[site].relay)
        if relay == NO_NODE or not options.is_incremental:
            relay = _select_relay(state, channel_index, site, sender, branch_kbps, options)
        if options.is_incremental and relay != sites[site].relay:
            state.parents[channel_index, relay], state.route_states[channel_index, site] = sender, STALE
            _write_local_defaults(state, channel_index, site, relay)
            _feed_partitioned_edges(state, channel_index, site, sender)
        elif not (is_changed or options.is_incremental) and is_gateway(state, channel, site, relay):
            is_changed = _is_off_lane(state, channel_index, site, relay)
        relays[site] = channel.origin if relay == NO_NODE else relay
        is_changed |= relay != sites[site].relay or (position > 0 and sender != sites[site].sender)
    return is_changed


@kernel
def mark_fixed_sites(state: State, channel_index: int, site_tree: Indexes, options: Record) -> bool:
    """Set `is_fixed` of the sites whose local trees `place_channel` would keep, and return whether there is one.

    Such a site keeps its relay, has all requested edges, and sends to its child sites. Follows `find_ingresses`.
    """
    sites, nodes, has_fixed_site = state.site_work, state.nodes, False
    is_keeping = options.move_cost == math.inf and not (options.is_rebuilding or options.has_node_routes)
    for site, item in enumerate(sites):
        is_fed = is_keeping and item.relay != NO_NODE and site_tree[site] != NO_INDEX
        item.is_fixed = is_fed and nodes[item.relay].rank <= RESERVE_RELAY
        item.is_fixed &= not state.hops[state.hop_indexes[site, site]].is_partitioned
        has_fixed_site |= item.is_fixed
    if not has_fixed_site:
        return False
    for site, item in enumerate(sites):
        if site_tree[site] != NO_INDEX:
            source_site, sender = state.hops[site_tree[site]].source_site, item.sender
            if sender == NO_NODE or nodes[sender].site != source_site or nodes[sender].rank >= DRAINED:
                sites[source_site].is_fixed = False
    for node in state.flagged_nodes[: list_flagged_nodes(state, channel_index, REQUESTED | ACTIVE)]:
        item = sites[nodes[node].site]
        if not state.flags[channel_index, node] & ACTIVE:
            item.is_fixed &= nodes[node].rank == UNUSABLE
        elif node != item.relay:
            parent = nodes[state.parents[channel_index, node]]
            item.is_fixed &= parent.site == nodes[node].site and parent.rank < DRAINED
    return True


@kernel
def place_channel(state: State, channel_index: int, site_tree: Indexes, relays: Indexes, options: Record) -> None:
    """Write a channel's routes along `site_tree`, which has each site's incoming hop. Only fixed sites are active.

    `was_active` of the nodes, and `sender` and `relay` of the sites, describe the channel's previous tree. `relays`
    has NO_NODE or a proposal for each site, which is used if that edge is still below the utilization threshold.
    """
    sites, channel, nodes = state.site_work, state.channels[channel_index], state.nodes
    branch_kbps = _estimate_branch_kbps(state, channel, options)
    sites[nodes[channel.origin].site].sender = channel.origin
    site_count = _index_sites(state, channel_index, site_tree)
    for position in range(site_count):
        site = to_int(sites[position].order)
        item, relay = sites[site], to_int(relays[site])
        child_count = item.edge_count + item.child_count
        if item.is_fixed:
            relay = to_int(item.relay)
        elif relay == NO_NODE or _get_tier(nodes[relay], nodes[relay].rank, branch_kbps, child_count) > RESERVE_RELAY:
            relay = _select_relay(state, channel_index, site, to_int(item.sender), branch_kbps, options)
        relay = channel.origin if relay == NO_NODE else relay
        if relay != channel.origin:
            state.parents[channel_index, relay] = item.sender
        arrival_ms = sites[item.parent].arrival_ms + state.hops[site_tree[site]].delay_ms if position else 0.0
        item.arrival_ms = arrival_ms + nodes[relay].scheduling_ms
        if item.is_fixed:
            continue
        is_kept = relay == item.relay and not options.is_rebuilding and _can_keep_local_tree(state, site)
        is_late = item.arrival_ms + state.hops[state.hop_indexes[site, site]].delay_ms > channel.delay_bound_ms
        if is_gateway(state, channel, site, relay) and not (is_late or options.is_rebuilding):
            is_fixed = is_kept and options.move_cost == math.inf
            if follow_lane(state, channel_index, site, site_tree, is_fixed):
                continue
        _build_local_tree(state, channel_index, site, relay, math.inf if is_late else branch_kbps, is_kept)
    for position in range(site_count):
        site = to_int(sites[position].order)
        _feed_partitioned_edges(state, channel_index, site, to_int(sites[site].sender))


@kernel
def find_ingresses(state: State, channel_index: int) -> None:
    """Set `relay` and `sender` of each site from the channel's active branches; NO_NODE if it has none."""
    sites, origin = state.site_work, state.channels[channel_index].origin
    for site in range(len(sites)):
        sites[site].relay = sites[site].sender = NO_NODE
    sites[state.nodes[origin].site].relay = origin
    for position in range(list_flagged_nodes(state, channel_index, ACTIVE)):
        node = state.flagged_nodes[position]
        parent, site = to_int(state.parents[channel_index, node]), state.nodes[node].site
        if state.nodes[node].is_partitioned and sites[site].sender != NO_NODE:
            continue
        if state.nodes[parent].site != site:
            sites[site].relay, sites[site].sender = node, parent
        elif parent == origin:
            # An edge that is the origin's only local child is the relay.
            sites[site].relay, sites[site].sender = node if sites[site].sender == NO_NODE else origin, origin


@kernel
def write_default_routes(state: State, channel_index: int) -> None:
    """Route each inactive edge of a `STALE` site to its relay, or along the standby plane if it has none."""
    find_ingresses(state, channel_index)
    write_join_sources(state, channel_index)
    for site in range(len(state.site_work)):
        if state.route_states[channel_index, site] != STALE:
            continue
        state.route_states[channel_index, site] = UNENCODED
        item, source = state.site_work[site], state.site_work[site].join_source
        if item.sender == NO_NODE and write_retained_routes(state, channel_index, site):
            continue
        local_source = item.sender if item.sender == NO_NODE or state.nodes[item.relay].rank >= DRAINED else item.relay
        if local_source != NO_NODE or source == NO_NODE:
            _write_local_defaults(state, channel_index, site, to_int(local_source))
        else:
            write_join_routes(state, channel_index, site)
        _feed_partitioned_edges(state, channel_index, site, to_int(item.sender))
    state.channels[channel_index].is_changed = True
