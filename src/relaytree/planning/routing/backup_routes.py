"""Kernels that give a channel backup routes around standbys that also relay it, as the node of a one-node site does.

Elsewhere the standby plane shares no node with a channel's relays, so it avoids every failed relay as it is. Here a
second tree grows from the origin, and such a standby joins it only after all sites that its failure would interrupt.
Their backup paths therefore avoid it. See journal/standby-plane.md.
"""

import math

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.tables.state import EVACUATED, NO_INDEX, UNUSABLE, Record, State, inline_kernel, kernel, to_int

# Spare on the standby plane's trunks is shared with other channels, so the second tree prefers them.
_SHARED_PRICE_FACTOR = 0.3
_FULL_TRUNK_PRICE = 1e6
# A source outside the second tree can close a cycle, which has no path to the origin, so it is a last resort.
_CYCLE_PRICE = 1e3
# A trunk costs twice its price if the path through it takes this long.
_DOUBLING_DELAY_MS = 150.0


@inline_kernel
def _is_standby_relay(state: State, site: int) -> bool:
    return bool(state.site_work[site].relay == state.main_standbys[site] and state.main_standbys[site] != NO_NODE)


@inline_kernel
def _is_evacuated(resource: Record) -> bool:
    return bool(resource.is_closed or resource.drain_level == EVACUATED)


@inline_kernel
def _count_in_ancestors(state: State, site: int, root: int, change: int) -> bool:
    """Add `change` to `child_count` of each site whose standby relays to `site`, and return whether there is one."""
    sites, is_exposed = state.site_work, False
    while site != root and sites[site].sender != NO_NODE:
        sender = sites[site].sender
        site = to_int(state.nodes[sender].site)
        if site != root and (sender == state.main_standbys[site] or _is_standby_relay(state, site)):
            sites[site].child_count += change
            is_exposed = True
    return is_exposed


@inline_kernel
def _find_first_site(state: State, site: int, origin: int) -> int:
    """Return the first site in which an edge receives the channel on its way from `origin` to `site`."""
    sites = state.site_work
    while site != state.nodes[origin].site and sites[site].sender != NO_NODE and sites[site].sender != origin:
        site = to_int(state.nodes[sites[site].sender].site)
    return site


@inline_kernel
def _relax_trunks(state: State, channel_index: int, source_site: int, source: int) -> None:
    """Offer `source` as the backup source of every site that is not in the second tree yet."""
    sites, channel = state.site_work, state.channels[channel_index]
    for site, item in enumerate(sites):
        hop = state.hops[state.hop_indexes[source_site, site]]
        if item.is_settled or not hop.is_usable or _is_evacuated(hop) or _is_evacuated(state.nodes[source]):
            continue
        # Two relays that no failure interrupts together are healthy copies for each other, in any order.
        is_independent = _is_standby_relay(state, site) and item.parent != sites[source_site].parent
        if not (sites[source_site].is_settled or is_independent):
            continue
        price = hop.price if hop.capacity_kbps - hop.used_kbps >= channel.rate_kbps else _FULL_TRUNK_PRICE
        price *= _SHARED_PRICE_FACTOR if source == state.standby_sources[channel.origin_slot, site] else 1.0
        if source == item.sender and _is_standby_relay(state, site):
            price = 0.0  # The link already carries the channel.
        price += 0.0 if sites[source_site].is_settled else _CYCLE_PRICE
        arrival_ms = sites[source_site].arrival_ms + state.nodes[source].scheduling_ms + hop.delay_ms
        cost = price * (1 + (arrival_ms / _DOUBLING_DELAY_MS) ** 2)
        if cost < item.distance:
            item.distance, item.arrival_ms, item.next_site = cost, arrival_ms, source_site


@kernel
def _grow_second_tree(state: State, channel_index: int, root: int) -> None:
    """Write each site's parent to `next_site` by Prim's algorithm, or NO_INDEX if it has no path."""
    sites = state.site_work
    for site, item in enumerate(sites):
        standby = state.main_standbys[site]
        item.distance, item.arrival_ms, item.next_site = math.inf, 0.0, NO_INDEX
        item.is_settled = standby == NO_NODE or state.nodes[standby].rank == UNUSABLE
    for site in range(len(sites)):
        if site != root and not sites[site].is_settled and _is_standby_relay(state, site):
            _relax_trunks(state, channel_index, site, to_int(state.main_standbys[site]))
    site = root
    while site != NO_INDEX:
        sites[site].is_settled = True
        _count_in_ancestors(state, site, root, -1)
        source = to_int(state.channels[channel_index].origin) if site == root else to_int(state.main_standbys[site])
        _relax_trunks(state, channel_index, site, source)
        # If every candidate still relays to others, the one with the fewest such sites leaves them unprotected.
        site, best_key = NO_INDEX, (len(sites), math.inf)
        for candidate, item in enumerate(sites):
            key = to_int(item.child_count), item.distance
            if not item.is_settled and item.next_site != NO_INDEX and key < best_key:
                site, best_key = candidate, key


@kernel
def write_backup_sources(state: State, channel_index: int, is_protected: bool) -> None:
    """Write the channel's row of `backup_sources`. `site_work` has the result of `find_ingresses`."""
    sites, sources, channel = state.site_work, state.backup_sources[channel_index], state.channels[channel_index]
    root, is_detour_required = to_int(state.nodes[channel.origin].site), False
    for site, item in enumerate(sites):
        sources[site], item.child_count, item.is_fixed = state.standby_sources[channel.origin_slot, site], 0, False
        if site == root or item.sender == NO_NODE:
            continue
        is_from_standby = item.sender == state.main_standbys[state.nodes[item.sender].site]
        is_detour_required |= is_from_standby
        if _is_standby_relay(state, site) and (is_from_standby or item.sender == channel.origin):
            sources[site] = item.sender
    if not (is_detour_required and is_protected):
        return
    for site, item in enumerate(sites):
        is_below_root_standby = item.sender != NO_NODE and item.sender == state.main_standbys[root]
        item.parent = _find_first_site(state, site, to_int(channel.origin))
        item.is_affected = _count_in_ancestors(state, site, root, 1) or is_below_root_standby
    _grow_second_tree(state, channel_index, root)
    # Only the paths of the affected sites leave the standby plane.
    for first_site in range(len(sites)):
        site = first_site
        while sites[first_site].is_affected and not sites[site].is_fixed and sites[site].next_site != NO_INDEX:
            next_site, sites[site].is_fixed = to_int(sites[site].next_site), True
            sources[site] = channel.origin if next_site == root else state.main_standbys[next_site]
            site = next_site
