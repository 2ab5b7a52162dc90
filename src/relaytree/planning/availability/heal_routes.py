"""A large site that is lost or cut off keeps its last routes, because it may heal while no epoch can be saved.

Its standbys could carry only a part of a large site's channels, but the old relays and trunks have carried all of them.
"""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_INDEX, STALE, UNUSABLE, State, inline_kernel

# A site whose incoming links have less than this share of one edge's egress heals over the standby plane, where its
# channels share their burst headroom and the failure spare serves replays.
_MAX_STANDBY_SHARE = 0.4


def retain_routes(network: Network, is_cut_off: NDArray[np.bool_]) -> bool:
    """Keep the routes of large sites with `is_cut_off[origin slot, site]`. Return whether others were dropped."""
    state = network.state
    if not (is_cut_off.any() or len(state.heal_parents)):
        return False
    links, was_retained, sites = network.links, state.heal_offsets != NO_INDEX, state.nodes["site"]
    site_kbps = np.bincount(sites[links["target"]], state.ledger["limit_kbps"][: len(links)], is_cut_off.shape[1])
    is_large = site_kbps > _MAX_STANDBY_SHARE * state.nodes["egress_kbps"].take(state.main_standbys, mode="clip")
    is_retained = is_cut_off[state.channels["origin_slot"]] & (is_large | was_retained)
    if np.array_equal(is_retained, was_retained):
        return False
    parts, offset = [np.empty(0, np.uint16)], 0
    for site in np.flatnonzero(is_retained.any(axis=0)):
        edges = state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]
        channels = np.flatnonzero(is_retained[:, site])
        parents, is_old = state.parents[np.ix_(channels, edges)], was_retained[channels, site]
        parents[is_old] = state.heal_parents[state.heal_offsets[channels[is_old], site, None] + np.arange(len(edges))]
        state.heal_offsets[channels, site] = offset + len(edges) * np.arange(len(channels))
        parts.append(parents.ravel())
        offset += parents.size
    is_dropped = was_retained & ~is_retained
    state.heal_offsets[is_dropped], state.route_states[is_dropped] = NO_INDEX, STALE
    network.state = state._replace(heal_parents=np.concatenate(parts))
    return bool(is_dropped.any())


@inline_kernel
def write_retained_routes(state: State, channel_index: int, site: int) -> bool:
    """Write the retained parents of the edges of `site`. Return False if there are none, or their source has failed."""
    offset, edges = (
        state.heal_offsets[channel_index, site],
        state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]],
    )
    if offset == NO_INDEX:
        return False
    for position, edge in enumerate(edges):
        state.parents[channel_index, edge] = parent = state.heal_parents[offset + position]
        is_lost = parent != NO_NODE and state.nodes[parent].rank == UNUSABLE
        if is_lost and state.heal_offsets[channel_index, state.nodes[parent].site] == NO_INDEX:
            return False
    return True
