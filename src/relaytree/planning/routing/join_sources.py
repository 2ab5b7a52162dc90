"""Where a join leaves the standby plane if no site on its way has the channel.

A trunk from an origin is the most expensive link, and join headroom is reserved twice, for a standby and its deputy.
So an *entry site*, at which a standby tree leaves the origin, joins a watched channel at the site that receives it from
the origin already. An *idle* channel, which no edge receives, comes over the wide link to its origin's *join relay*,
one of the gateways of that site. It is then the home edge there. Without such a link, the entry site asks the origin.
See journal/join-headroom.md.
"""

import numpy as np

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.cpu_model import IDLE_SCHEDULING_DELAY_MS
from relaytree.planning.routing.branches import BRANCH_DTYPE
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    DEPUTY_LANE,
    NO_INDEX,
    STALE,
    STANDBY,
    Indexes,
    Records,
    State,
    inline_kernel,
    to_int,
)

# The detour may take this share of the origin's tightest delay bound.
_MAX_DETOUR_BOUND_FRACTION = 0.1
# An origin's channels can require several such trunks, whose links are thin.
_MAX_PRICE_FRACTION = 0.4
# The standby, the deputy and the join relay, and an edge whose route shows a new leader that the channel is idle.
_MIN_EDGE_COUNT = 4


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
    is_allowed = hops["is_usable"] & ~np.append(graph.is_avoided | graph.is_unleased, True).take(
        hop_indexes, mode="clip"
    )
    is_allowed &= has_standby & has_standby[entry_sites]
    is_allowed &= hops["price"] < _MAX_PRICE_FRACTION * replaced_hops["price"]
    is_allowed &= detours_ms + 2 * IDLE_SCHEDULING_DELAY_MS <= _MAX_DETOUR_BOUND_FRACTION * bounds_ms[:, None]
    return np.where(is_allowed, entry_sites, NO_INDEX).astype(np.int32)


def update_join_relays(network: Network, graph: SiteGraph) -> Indexes:
    """Write each origin's `join_relay`, and return the channels whose default routes are then outdated."""
    state, relays = network.state, np.full(len(network.origins), NO_NODE)
    channels = np.flatnonzero(state.channels["follows_lane"] & ~network.is_channel_removed)
    slots, rows = np.unique(state.channels["origin_slot"][channels], return_index=True)
    costs = np.append(graph.prices * graph.trunk_factors, np.inf)
    sites = costs.take(state.hop_indexes[graph.roots[slots]], mode="clip").argmin(axis=1)
    is_allowed = (state.entry_sites[slots, sites] != NO_INDEX) & (np.diff(state.site_offsets)[sites] >= _MIN_EDGE_COUNT)
    relays[slots[is_allowed]] = state.lane_gateways[state.channels["lane"][channels[rows]], sites][is_allowed]
    links = state.links[state.link_indexes[network.origins, relays.clip(max=len(state.nodes) - 1)]]
    relays[links["branch_count"] == 0] = NO_NODE
    is_changed = (relays != state.nodes["join_relay"][network.origins])[state.channels["origin_slot"]]
    channels = np.flatnonzero(is_changed & (state.channels["branch_count"] == 0))
    state.nodes["join_relay"][network.origins], state.route_states[channels] = relays, STALE
    return channels.astype(np.int32)


def add_idle_branches(network: Network, branches: Records) -> Records:
    """Append a branch into each join relay for its largest idle channel, so that the failure spare covers that join."""
    records, relays = network.state.channels, network.state.nodes["join_relay"][network.state.channels["origin"]]
    channels = np.flatnonzero((relays != NO_NODE) & (records["branch_count"] == 0) & ~network.is_channel_removed)
    channels = channels[np.argsort(-records["rate_kbps"][channels] - np.sqrt(records["variance"][channels]))]
    channels = channels[np.unique(records["origin"][channels], return_index=True)[1]]
    rows = np.zeros(len(channels), BRANCH_DTYPE)
    rows["channel"], rows["node"], rows["parent"] = channels, relays[channels], records["origin"][channels]
    rows["size"], rows["is_relay"] = 1, True
    return np.concatenate([branches, rows]) if len(rows) else branches


@inline_kernel
def write_join_sources(state: State, channel_index: int) -> None:
    """Write `join_source` of each site, and make it `STALE` if its route differs. It follows `find_ingresses`."""
    sites, channel = state.site_work, state.channels[channel_index]
    standby_sources, relay = state.standby_sources[channel.origin_slot], to_int(state.nodes[channel.origin].join_relay)
    relay_site = NO_INDEX if relay == NO_NODE else to_int(state.nodes[relay].site)
    for site, item in enumerate(sites):
        item.join_source = standby_sources[site]
    for site, item in enumerate(sites):
        entry_site = to_int(state.entry_sites[channel.origin_slot, site])
        if entry_site != NO_INDEX and site == relay_site and channel.branch_count == 0:
            item.join_source, sites[entry_site].join_source = relay, state.main_standbys[site]
        elif entry_site != NO_INDEX and item.sender == channel.origin:
            sites[entry_site].join_source = state.main_standbys[site]
    for site, item in enumerate(sites):
        is_joining = (standby_sources[site] == channel.origin or site == relay_site) and item.sender == NO_NODE
        if is_joining and state.parents[channel_index, state.main_standbys[site]] != item.join_source:
            state.route_states[channel_index, site] = STALE


@inline_kernel
def write_join_routes(state: State, channel_index: int, site: int) -> None:
    """Route the edges of `site`, which lacks the channel, along the standby plane to its `join_source`."""
    channel, parents = state.channels[channel_index], state.parents[channel_index]
    source, gateway = to_int(state.site_work[site].join_source), state.lane_gateways[channel.lane, site]
    for edge in state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]:
        local_backup = state.nodes[edge].local_backup
        parents[edge] = source if local_backup == INGRESS else local_backup
    if source == state.nodes[channel.origin].join_relay and state.nodes[source].site == site:
        parents[state.lane_gateways[DEPUTY_LANE, site]] = source
        parents[source] = channel.origin
    elif gateway != NO_NODE:
        # This names the channel's home edge. If the link does not exist, the gateway joins through its backup.
        parents[gateway] = source
