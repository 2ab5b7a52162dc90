"""Kernels that change channels' trees: each change is tried, and undone if it loses viewers or moves too much."""

import math

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.availability.site_graph import MARGIN_SHARES
from relaytree.planning.routing.admission import admit_channel, deactivate_channel, order_routes
from relaytree.planning.routing.backup_routes import write_backup_sources
from relaytree.planning.routing.placement import (
    find_ingresses,
    mark_fixed_sites,
    place_channel,
    propose_relays,
    write_default_routes,
)
from relaytree.planning.tables.links import (
    add_overlap,
    change_branch,
    list_flagged_nodes,
    remove_overlaps,
    undo_queue_changes,
)
from relaytree.planning.tables.state import (
    ACTIVE,
    ADMITTED,
    LINK_COUNT,
    OVERLAP_COUNT,
    QUEUE_CHANGE_COUNT,
    REQUESTED,
    ROWS_PER_NODE,
    STALE,
    STAMP,
    TOGGLED,
    UNADMITTED,
    UNENCODED,
    UNUSABLE,
    Indexes,
    Positions,
    Record,
    Records,
    State,
    entry_kernel,
    kernel,
    to_int,
)

# The parameters and results of one call of `update_channels`.
OPTIONS_DTYPE = np.dtype(
    [
        ("move_cost", "f8"),  # Of one moved trunk branch. Infinite: a usable relay is never replaced.
        (
            "burst_share",
            "f8",
        ),  # The share of a single channel's burst headroom that placement expects a branch to need.
        ("departure_probability", "f8"),  # That one viewer leaves before its edge can be replaced as the relay.
        ("max_moved_count", "i8"),
        ("max_moved_trunk_count", "i8"),
        ("moved_count", "i8"),
        ("moved_trunk_count", "i8"),
        ("rejected_count", "i8"),  # Changes that the two limits prevented.
        ("is_rebuilding", "?"),  # Local trees are built anew, also where the relay stays.
        ("is_gain_required", "?"),  # A change must serve more edges.
        ("is_restoring", "?"),
        ("is_standby_kept", "?"),  # With an infinite `move_cost`, a standby that relays is not replaced either.
        ("is_incremental", "?"),  # Only `TOGGLED` edges changed, and the site trees only add sites to the current ones.
        ("has_node_routes", "?"),  # Each row of `relays` has the parent of every node, so nothing is placed.
        ("is_protected", "?"),
        ("is_relay_hashed", "?"),
        ("mask", "i8"),  # The flags of the edges to admit.
    ],
    align=True,
)
# A widened path stays this many copies of the channel below its maximum utilization, so that new viewers still fit.
_WIDENING_RESERVE = 4


@kernel
def _save_tree(state: State, channel_index: int) -> int:
    """Record the active branches in `old_node`, `old_parent` and `was_active`, and return their number."""
    work, flags = state.node_work, state.flags[channel_index]
    count: int = list_flagged_nodes(state, channel_index, ACTIVE)
    for position in range(count):
        node = state.flagged_nodes[position]
        work[position].old_node, work[node].was_active = node, True
        work[node].old_parent = state.parents[channel_index, node]
        flags[node] |= ADMITTED * (flags[node] & REQUESTED != 0)
    return count


@kernel
def _count_admitted(state: State, channel_index: int, old_count: int, is_routed: bool) -> int:
    """Count the saved tree's admitted edges that are active, or with `is_routed`, whose route is intact."""
    work, count, bound_ms = state.node_work, 0, state.channels[channel_index].delay_bound_ms
    for position in range(old_count):
        node = work[position].old_node
        flags = state.flags[channel_index, node]
        count += flags & ADMITTED != 0 and (work[node].delay_ms <= bound_ms if is_routed else flags & ACTIVE != 0)
    return count


@kernel
def _overlap_moved_branches(state: State, channel_index: int, old_count: int, options: Record) -> None:
    """Count the old branches that the new routes move, and keep them and their old ancestors in the links' loads."""
    work, nodes, stamp = state.node_work, state.nodes, state.counters[STAMP]
    for position in range(old_count):
        work[work[position].old_node].is_member = False
    for position in range(old_count):
        node = work[position].old_node
        old_parent, parent = work[node].old_parent, to_int(state.parents[channel_index, node])
        if work[node].stamp != stamp or parent == old_parent:
            continue
        options.moved_count += 1
        is_local = nodes[old_parent].site == nodes[node].site and (
            parent == NO_NODE or nodes[parent].site == nodes[node].site
        )
        options.moved_trunk_count += not is_local
        while work[node].was_active and not work[node].is_member and work[node].old_delay_ms < math.inf:
            work[node].is_member = True
            add_overlap(state, channel_index, work[node].old_parent, node, math.inf)
            node = work[node].old_parent
            if work[node].stamp == stamp:
                break


@kernel
def _update_channel(
    state: State, channel_index: int, is_placing: bool, site_tree: Indexes, relays: Indexes, options: Record
) -> None:
    work, channel, mask = state.node_work, state.channels[channel_index], options.mask
    if not is_placing:
        admit_channel(state, channel_index, mask, options)
        return
    old_count, old_served_count = _save_tree(state, channel_index), channel.served_count
    order_routes(state, channel_index, ACTIVE)
    intact_count = _count_admitted(state, channel_index, old_count, True)
    for position in range(old_count):
        item = work[work[position].old_node]
        item.old_delay_ms = item.delay_ms
    find_ingresses(state, channel_index)
    if mark_fixed_sites(state, channel_index, site_tree, options):
        _clear_unfixed_sites(state, channel_index, site_tree, old_count)
    else:
        deactivate_channel(state, channel_index)
        _clear_routes(state, channel_index)
    first_overlap = state.counters[OVERLAP_COUNT]
    moved_count, moved_trunk_count = options.moved_count, options.moved_trunk_count
    if options.has_node_routes:
        for node, parent in enumerate(relays):
            state.parents[channel_index, node] = parent
    else:
        place_channel(state, channel_index, site_tree, relays, options)
    if channel.is_live:
        order_routes(state, channel_index, mask | ACTIVE)
        _overlap_moved_branches(state, channel_index, old_count, options)
    is_accepted = (
        options.moved_count <= options.max_moved_count and options.moved_trunk_count <= options.max_moved_trunk_count
    )
    options.rejected_count += not is_accepted
    if is_accepted:
        admit_channel(state, channel_index, mask, options)
        if channel.unserved_count > 0:
            # New edges may have taken the capacity that admitted ones require.
            deactivate_channel(state, channel_index)
            undo_queue_changes(state)
            admit_channel(state, channel_index, ADMITTED, options)
            admit_channel(state, channel_index, mask, options)
            is_accepted = _count_admitted(state, channel_index, old_count, False) >= intact_count
            is_accepted &= not options.is_gain_required or channel.served_count > old_served_count
    if not is_accepted:
        deactivate_channel(state, channel_index)
        undo_queue_changes(state)
        remove_overlaps(state, first_overlap, math.inf)
        options.moved_count, options.moved_trunk_count = moved_count, moved_trunk_count
        _clear_routes(state, channel_index)
        for position in range(old_count):
            node = work[position].old_node
            state.parents[channel_index, node] = work[node].old_parent
            state.flags[channel_index, node] |= ACTIVE
            change_branch(state, channel_index, to_int(work[node].old_parent), to_int(node), 1)
        admit_channel(state, channel_index, ADMITTED, options)
        write_default_routes(state, channel_index)
        admit_channel(state, channel_index, mask, options)
    for position in range(old_count):
        work[work[position].old_node].was_active = False


@kernel
def _clear_routes(state: State, channel_index: int) -> None:
    state.parents[channel_index, :] = NO_NODE
    state.route_states[channel_index, :] = STALE


@kernel
def _clear_unfixed_sites(state: State, channel_index: int, site_tree: Indexes, old_count: int) -> None:
    """Deactivate the saved tree's branches that a site without `is_fixed` will place, and clear those sites."""
    sites, nodes, parents = state.site_work, state.nodes, state.parents[channel_index]
    for position in range(old_count):
        node = to_int(state.node_work[position].old_node)
        item, source_site = sites[nodes[node].site], state.hops[site_tree[nodes[node].site]].source_site
        if not item.is_fixed or (node == item.relay and not sites[source_site].is_fixed):
            state.flags[channel_index, node] ^= ACTIVE
            change_branch(state, channel_index, to_int(parents[node]), node, -1)
    for site in range(len(sites)):
        if not sites[site].is_fixed:
            state.route_states[channel_index, site] = STALE
            for offset in range(state.site_offsets[site], state.site_offsets[site + 1]):
                parents[state.site_edges[offset]] = NO_NODE


@entry_kernel
def propose_placements(
    state: State,
    positions: Positions,
    channels: Indexes,
    site_trees: Indexes,
    relays: Indexes,
    is_placing: NDArray[np.bool_],
    options_array: Records,
) -> None:
    """Write the `relays` of `update_channels`. Clears `is_placing` where the current routes only require admission."""
    options = options_array[0]
    for row in positions:
        is_changed = propose_relays(state, to_int(channels[row]), site_trees[row], relays[row], options)
        is_changed |= options.is_rebuilding or options.move_cost == math.inf
        is_placing[row] = is_changed and not options.is_incremental


@entry_kernel
def update_channels(
    state: State,
    channels: Indexes,
    site_trees: Indexes,
    relays: Indexes,
    is_placing: NDArray[np.bool_],
    options_array: Records,
) -> int:
    """Replan the `channels` with `is_placing`, and admit the others along their current routes.

    Returns how many are done, which is not all if a table might overflow. Call `complete_routes` afterwards.
    """
    options, margin = options_array[0], ROWS_PER_NODE * len(state.nodes)
    for position in range(len(channels)):
        if state.counters[LINK_COUNT] + margin > len(state.links):
            return position
        if state.counters[OVERLAP_COUNT] + margin > len(state.overlaps):
            return position
        channel_index, state.counters[QUEUE_CHANGE_COUNT] = to_int(channels[position]), 0
        _update_channel(state, channel_index, is_placing[position], site_trees[position], relays[position], options)
    return len(channels)


@entry_kernel
def complete_routes(state: State, positions: Positions, channels: Indexes, is_protected: bool) -> None:
    """Write the default routes and the backup sources, which follow from the active branches."""
    for position in positions:
        channel_index = to_int(channels[position])
        write_default_routes(state, channel_index)
        for site, source in enumerate(state.backup_sources[channel_index]):
            state.site_work[site].old_backup_source = source
        write_backup_sources(state, channel_index, is_protected)
        for site, source in enumerate(state.backup_sources[channel_index]):
            if source != state.site_work[site].old_backup_source:
                state.route_states[channel_index, site] = UNENCODED


@entry_kernel
def find_new_sites(state: State, positions: Positions, channels: Indexes, has_new_site: NDArray[np.bool_]) -> None:
    """Write whether each channel may have a requested `TOGGLED` edge in a site that does not receive it."""
    for position in positions:
        channel_index = to_int(channels[position])
        flags, parents = state.flags[channel_index], state.parents[channel_index]
        for node in state.flagged_nodes[: list_flagged_nodes(state, channel_index, TOGGLED)]:
            if flags[node] & REQUESTED and not flags[node] & ACTIVE:
                # A default route leads to the site's relay, if it has one, or else out of the site.
                parent, site = to_int(parents[node]), state.nodes[node].site
                while parent != NO_NODE and state.nodes[parent].site == site and not flags[parent] & ACTIVE:
                    parent = to_int(parents[parent])
                has_new_site[position] |= parent == NO_NODE or state.nodes[parent].site != site


@entry_kernel
def describe_channels(
    state: State,
    positions: Positions,
    channels: Indexes,
    site_trees: Indexes,
    is_terminal: NDArray[np.bool_],
    delays_ms: NDArray[np.float64],
    hop_margin_ms: float,
) -> None:
    """Write each channel's site tree, its sites with requested edges, and the latest arrival at one of its relays.

    The columns of `delays_ms` are that arrival without queueing, with `MARGIN_SHARES` of `hop_margin_ms` per trunk.
    They omit the local hops, as the graph of sites does. Otherwise each new tree could be deeper than the last.
    """
    work = state.node_work
    for position in positions:
        channel_index = to_int(channels[position])
        flags = state.flags[channel_index]
        root_item = work[state.channels[channel_index].origin]
        root_item.margin_ms = root_item.old_delay_ms = 0.0
        for index in range(order_routes(state, channel_index, REQUESTED | ACTIVE)):
            node = work[index].order
            item, site = work[node], state.nodes[node].site
            is_terminal[position, site] |= flags[node] & REQUESTED != 0 and state.nodes[node].rank != UNUSABLE
            if not flags[node] & ACTIVE:
                continue
            parent = state.parents[channel_index, node]
            hop, item.margin_ms = state.hop_indexes[state.nodes[parent].site, site], work[parent].margin_ms
            item.old_delay_ms = work[parent].old_delay_ms
            if state.nodes[parent].site != site and state.hops[hop].is_usable:
                site_trees[position, site] = hop
                item.margin_ms += hop_margin_ms
                if item.delay_ms < math.inf:
                    item.old_delay_ms += item.delay_ms - work[parent].delay_ms
                    for level, share in enumerate(MARGIN_SHARES):
                        arrival_ms = item.old_delay_ms + share * item.margin_ms
                        delays_ms[position, level] = max(delays_ms[position, level], arrival_ms)


@entry_kernel
def widen_paths(
    state: State,
    channels: Indexes,
    added_channels: Indexes,
    expiry_s: float,
    max_utilization: float,
) -> None:
    """Until `expiry_s`, add a load of `added_channels` to each branch above an `UNADMITTED` node. Clears the flag."""
    for row, channel_index in enumerate(channels):
        flags, rate_kbps = state.flags[channel_index], state.channels[added_channels[row]].rate_kbps
        state.counters[STAMP] += 1
        for position in range(list_flagged_nodes(state, to_int(channel_index), UNADMITTED)):
            node = to_int(state.flagged_nodes[position])
            flags[node] ^= UNADMITTED
            while flags[node] & ACTIVE and state.node_work[node].stamp != state.counters[STAMP]:
                state.node_work[node].stamp, parent = state.counters[STAMP], to_int(state.parents[channel_index, node])
                sender, hop = state.nodes[parent], state.hops[state.links[state.link_indexes[parent, node]].hop]
                available_kbps = max_utilization * sender.egress_kbps - sender.used_kbps
                available_kbps = min(available_kbps, max_utilization * hop.capacity_kbps - hop.used_kbps)
                if available_kbps > _WIDENING_RESERVE * rate_kbps:
                    add_overlap(state, to_int(added_channels[row]), parent, node, expiry_s)
                node = parent
