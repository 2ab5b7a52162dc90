"""The last demand of the edges that are lost or cut off. They may heal while no epoch can be saved."""

import numpy as np

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.network import Network
from relaytree.planning.site_graph import SiteGraph
from relaytree.planning.state import UNUSABLE, WATCHED, Positions

RETENTION_S = 300.0
RETURN_DURATION_S = 4.0  # For the viewers whose streams ended to request them again.


class DisconnectedPairs:
    def __init__(self, network: Network, graph: SiteGraph) -> None:
        self._network, self._graph = network, graph
        self._is_disconnected = np.zeros(len(network.state.nodes), np.bool_)
        self._expiry_times_s = np.full(len(network.state.nodes), -np.inf)
        # The pairs that were watched when their edge was disconnected, as channel * node count + edge.
        self._keys = np.empty(0, np.int64)

    def update_pairs(self, now_s: float) -> tuple[Positions, Positions]:
        """Return the channels, in ascending order, and the edges that a heal would request. A pair may repeat."""
        network, state = self._network, self._network.state
        node_count, sites, slots = len(state.nodes), state.nodes["site"], state.channels["origin_slot"]
        is_lost = state.nodes["rank"] == UNUSABLE
        has_origin = ~is_lost[network.origins]
        # By [origin slot, site]. A site that never had a path has no standby source.
        is_cut_off = np.isinf(self._graph.fastest_ms) & (state.standby_sources != NO_NODE) & has_origin[:, None]
        is_disconnected = (is_lost | is_cut_off.any(axis=0)[sites]) & state.nodes["is_edge"] & ~network.is_node_removed
        is_new, has_returned = is_disconnected & ~self._is_disconnected, self._is_disconnected & ~is_disconnected
        self._keys = self._keys[self._expiry_times_s[self._keys % node_count] > now_s]
        self._expiry_times_s[is_new] = now_s + RETENTION_S
        self._expiry_times_s[has_returned] = now_s + RETURN_DURATION_S
        self._is_disconnected = is_disconnected
        edges = np.flatnonzero(is_disconnected & (self._expiry_times_s > now_s))
        channels, columns = np.nonzero(state.flags.take(edges, axis=1) & WATCHED != 0)
        edges = edges[columns]
        keys, has_no_path = channels * node_count + edges, is_lost[edges] | is_cut_off[slots[channels], sites[edges]]
        if is_new.any():
            self._keys = np.union1d(self._keys, keys[has_no_path & is_new[edges]])
        channels, edges = np.divmod(np.sort(np.append(self._keys, keys[has_no_path])), node_count)
        is_kept = has_origin[slots[channels]]
        return channels[is_kept], edges[is_kept]
