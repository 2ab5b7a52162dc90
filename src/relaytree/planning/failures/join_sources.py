"""Where a join leaves the standby plane if no site on its way has the channel.

A trunk from an origin is the most expensive link, and join headroom is reserved twice, for a standby and its deputy.
So an *entry site*, at which a standby tree leaves the origin, joins a watched channel at the site that receives it from
the origin already. The origin's links keep join headroom only for the other channels. See journal/join-headroom.md.
"""

import numpy as np

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.routing.site_graph import SiteGraph
from relaytree.planning.scheduling import IDLE_SCHEDULING_DELAY_MS
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_INDEX, STALE, STANDBY, Indexes, State, inline_kernel, to_int

# The detour may take this share of the origin's tightest delay bound.
_MAX_DETOUR_BOUND_FRACTION = 0.1
# An origin's channels can require several such trunks, whose links are thin.
_MAX_PRICE_FRACTION = 0.4


def select_entry_sites(network: Network, graph: SiteGraph) -> Indexes:
    """Return `State.entry_sites` for the current `standby_sources`.

    A site serves only the entry site above it, whose link from the origin has the spare for its relays' failure.
    """
    state, sources = network.state, network.state.standby_sources
    sites = np.arange(sources.shape[1])
    is_top = (sources == network.origins[:, None]) | (sources == NO_NODE)
    entry_sites = np.where(is_top, sites, state.nodes["site"].take(sources, mode="clip"))
    for _ in range(len(sites).bit_length()):
        entry_sites = np.take_along_axis(entry_sites, entry_sites, axis=1)
    roots, hop_indexes = graph.roots[:, None], state.hop_indexes[sites, entry_sites]
    hops, replaced_hops = state.hops[hop_indexes], state.hops[state.hop_indexes[roots, entry_sites]]
    detours_ms = state.hops["delay_ms"][state.hop_indexes[roots, sites]] + hops["delay_ms"] - replaced_hops["delay_ms"]
    bounds_ms = np.full(len(sources), np.inf)
    np.minimum.at(bounds_ms, state.channels["origin_slot"], state.channels["delay_bound_ms"])
    has_standby = network.sum_by_site(state.nodes["rank"] == STANDBY) > 0
    is_allowed = hops["is_usable"] & ~np.append(graph.is_avoided, True).take(hop_indexes, mode="clip")
    is_allowed &= has_standby & has_standby[entry_sites]
    is_allowed &= hops["price"] < _MAX_PRICE_FRACTION * replaced_hops["price"]
    is_allowed &= detours_ms + 2 * IDLE_SCHEDULING_DELAY_MS <= _MAX_DETOUR_BOUND_FRACTION * bounds_ms[:, None]
    return np.where(is_allowed, entry_sites, NO_INDEX).astype(np.int32)


@inline_kernel
def write_join_sources(state: State, channel_index: int) -> None:
    """Write `join_source` of each site, and make it `STALE` if its route differs. It follows `find_ingresses`."""
    sites, channel = state.site_work, state.channels[channel_index]
    standby_sources = state.standby_sources[channel.origin_slot]
    for site, item in enumerate(sites):
        item.join_source = standby_sources[site]
    for site, item in enumerate(sites):
        entry_site = to_int(state.entry_sites[channel.origin_slot, site])
        if item.sender == channel.origin and entry_site != NO_INDEX:
            sites[entry_site].join_source = state.main_standbys[site]
    for site, item in enumerate(sites):
        is_joining = standby_sources[site] == channel.origin and item.sender == NO_NODE
        if is_joining and state.parents[channel_index, state.main_standbys[site]] != item.join_source:
            state.route_states[channel_index, site] = STALE
