"""Kernels that give a channel backup routes around standbys that also relay it, as the node of a one-node site does.

Elsewhere the standby plane shares no node with a channel's relays, so it avoids every failed relay as it is.
"""

import math

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.state import NO_INDEX, UNUSABLE, State, kernel

_UNKNOWN, _VISITING, _REPAIRABLE, _UNREPAIRABLE = range(4)
# Spare on the standby plane's trunks is shared with other channels, so a detour prefers them.
_SHARED_PRICE_FACTOR = 0.6


@kernel
def _is_standby_relay(state: State, site: int) -> bool:
    return bool(state.site_work[site].relay == state.main_standbys[site] and state.main_standbys[site] != NO_NODE)


@kernel
def _has_healthy_copy(state: State, site: int, root: int) -> bool:
    return site == root or (_is_standby_relay(state, site) and not state.site_work[site].is_affected)


@kernel
def _check_backup_path(state: State, channel_index: int, start: int, root: int) -> bool:
    """Return whether the backup sources lead from site `start` to a healthy copy, and record that along the path."""
    sites, sources, site = state.site_work, state.backup_sources[channel_index], start
    while sites[site].status == _UNKNOWN and not _has_healthy_copy(state, site, root) and sources[site] != NO_NODE:
        sites[site].status = _VISITING
        site = state.nodes[sources[site]].site
    is_repairable = sites[site].status == _REPAIRABLE or _has_healthy_copy(state, site, root)
    site = start
    while sites[site].status == _VISITING:
        sites[site].status = _REPAIRABLE if is_repairable else _UNKNOWN
        sites[site].is_fixed |= is_repairable and sources[site] != sites[site].sender
        site = state.nodes[sources[site]].site
    return bool(is_repairable)


@kernel
def _add_detour(state: State, channel_index: int, start: int, root: int) -> None:
    """Point the backup sources from `start` along the cheapest path to a healthy copy.

    Later detours keep these sources, except one that is the primary parent, whose own failure requires another.
    """
    sites, sources, channel = state.site_work, state.backup_sources[channel_index], state.channels[channel_index]
    for site in range(len(sites)):
        sites[site].distance, sites[site].is_settled = math.inf, sites[site].status == _UNREPAIRABLE
    site, sites[start].distance = start, 0.0
    while site != NO_INDEX and not _check_backup_path(state, channel_index, site, root):
        sites[site].is_settled = True
        nearest_site, nearest_distance = NO_INDEX, math.inf
        for source_site in range(len(sites)):
            item, hop = sites[source_site], state.hops[state.hop_indexes[source_site, site]]
            if item.is_settled:
                continue
            source = channel.origin if source_site == root else state.main_standbys[source_site]
            is_usable = hop.is_usable and source != NO_NODE and state.nodes[source].rank != UNUSABLE
            if is_usable and (source == sources[site] or not sites[site].is_fixed):
                price = hop.price
                if source == sites[site].sender and _is_standby_relay(state, site):
                    price = 0.0  # The link already carries the channel.
                elif hop.capacity_kbps - hop.used_kbps < channel.rate_kbps:
                    price = math.inf
                elif source == state.standby_sources[channel.origin_slot, site]:
                    price *= _SHARED_PRICE_FACTOR
                if sites[site].distance + price < item.distance:
                    item.distance, item.next_site = sites[site].distance + price, site
            if item.distance < nearest_distance:
                nearest_site, nearest_distance = source_site, item.distance
        site = nearest_site
    if site == NO_INDEX:
        for reached_site in range(len(sites)):
            if sites[reached_site].distance < math.inf:
                sites[reached_site].status = _UNREPAIRABLE
        return
    while site != start:
        source, site = channel.origin if site == root else state.main_standbys[site], sites[site].next_site
        sources[site], sites[site].is_fixed, sites[site].status = source, source != sites[site].sender, _REPAIRABLE


@kernel
def write_backup_sources(state: State, channel_index: int, is_protected: bool) -> None:
    """Write the channel's row of `backup_sources`. `site_work` has the result of `find_ingresses`."""
    sites, sources, channel = state.site_work, state.backup_sources[channel_index], state.channels[channel_index]
    root, is_detour_required = state.nodes[channel.origin].site, False
    for site in range(len(sites)):
        item = sites[site]
        sources[site], item.first_child, item.is_fixed = (
            state.standby_sources[channel.origin_slot, site],
            NO_INDEX,
            False,
        )
    for site in range(len(sites)):
        item = sites[site]
        if site == root or item.sender == NO_NODE:
            continue
        parent_site = state.nodes[item.sender].site
        item.next_sibling, sites[parent_site].first_child = sites[parent_site].first_child, site
        is_from_standby = item.sender == state.main_standbys[parent_site]
        is_detour_required |= is_from_standby
        if _is_standby_relay(state, site) and (is_from_standby or item.sender == channel.origin):
            sources[site] = item.sender
    if not (is_detour_required and is_protected):
        return
    sites[0].order, count, position = root, 1, 0
    while position < count:
        child = sites[sites[position].order].first_child
        while child != NO_INDEX:
            sites[count].order, child, count = child, sites[child].next_sibling, count + 1
        position += 1
    # Failures nearer to the origin come first, because a detour around them also leaves every later subtree.
    for position in range(1, count):
        failed_site = sites[position].order
        if sites[failed_site].first_child == NO_INDEX or not _is_standby_relay(state, failed_site):
            continue
        for site in range(len(sites)):
            sites[site].status, sites[site].is_affected = _UNKNOWN, False
        sites[failed_site].status, sites[failed_site].is_affected = _UNREPAIRABLE, True
        for index in range(position + 1, count):
            item = sites[sites[index].order]
            item.is_affected = sites[state.nodes[item.sender].site].is_affected
        for index in range(position + 1, count):
            site = sites[index].order
            is_unchecked = sites[site].is_affected and sites[site].status == _UNKNOWN
            if is_unchecked and not _check_backup_path(state, channel_index, site, root):
                _add_detour(state, channel_index, site, root)
