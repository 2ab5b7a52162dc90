"""The last demand of the edges that are lost or cut off. They may heal while no epoch can be saved."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import UNUSABLE, WATCHED, Positions

RETURN_DURATION_S = 4.0  # For the viewers whose streams ended to request them again.


class HealDemand(NamedTuple):
    """The pairs that a heal would request. A pair may repeat."""

    channels: Positions  # In ascending order.
    edges: Positions


class DisconnectedPairs:
    def __init__(self, network: Network, graph: SiteGraph, saved_bitmaps: dict[int, bytes]) -> None:
        self._network, self._graph, node_count = network, graph, len(network.state.nodes)
        self.channel_bitmaps = saved_bitmaps  # `_keys` in the form of `SavedState.disconnected_channels`.
        self._is_disconnected = np.isin(np.arange(node_count), list(saved_bitmaps))
        self._expiry_times_s = np.where(self._is_disconnected, np.inf, -np.inf)
        self.demand = HealDemand(np.empty(0, np.int64), np.empty(0, np.int64))  # The result of `update_pairs`.
        # By node: until when the frames that its viewers have missed are buffered. A saved loss counts as a new one.
        self._resume_deadlines_s = self._expiry_times_s.copy()
        keys = [
            np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8))) * node_count + edge
            for edge, bitmap in saved_bitmaps.items()
        ]
        # The pairs that were watched when their edge was disconnected, as channel * node count + edge.
        self._keys = np.concatenate([np.empty(0, np.int64), *keys])

    def find_cut_off_sites(self) -> NDArray[np.bool_]:
        """Return, by [origin slot, site], whether a running origin has lost its paths to the site."""
        state = self._network.state
        has_origin = state.nodes["rank"][self._network.origins] != UNUSABLE
        # A site that never had a path has no standby source.
        return np.asarray(np.isinf(self._graph.fastest_ms) & (state.standby_sources != NO_NODE) & has_origin[:, None])

    def update_pairs(self, now_s: float) -> HealDemand:
        """Keep the pairs of each disconnected edge until it has returned or is removed."""
        network, state = self._network, self._network.state
        node_count, sites, slots = len(state.nodes), state.nodes["site"], state.channels["origin_slot"]
        is_lost = state.nodes["rank"] == UNUSABLE
        has_origin = ~is_lost[network.origins]
        is_cut_off = self.find_cut_off_sites()
        is_disconnected = (
            (is_lost | is_cut_off[:, sites].any(axis=0)) & state.nodes["is_edge"] & ~network.is_node_removed
        )
        is_new = is_disconnected & ~self._is_disconnected
        self._resume_deadlines_s[is_new | np.isposinf(self._resume_deadlines_s)] = now_s + REPLAY_DURATION_S
        is_retained = self._expiry_times_s[self._keys % node_count] > now_s
        self._expiry_times_s[self._is_disconnected] = now_s + RETURN_DURATION_S
        self._expiry_times_s[is_disconnected], self._is_disconnected = np.inf, is_disconnected
        edges = np.flatnonzero(is_disconnected)
        channels, columns = np.nonzero(state.flags.take(edges, axis=1) & WATCHED != 0)
        edges = edges[columns]
        keys, has_no_path = channels * node_count + edges, is_lost[edges] | is_cut_off[slots[channels], sites[edges]]
        if is_new.any() or not is_retained.all():
            self._set_keys(np.union1d(self._keys[is_retained], keys[has_no_path & is_new[edges]]))
        channels, edges = np.divmod(np.sort(np.append(self._keys, keys[has_no_path])), node_count)
        is_kept = has_origin[slots[channels]] & ~network.is_channel_removed[channels]
        self.demand = HealDemand(channels[is_kept], edges[is_kept])
        return self.demand

    def find_resuming_nodes(self, now_s: float) -> NDArray[np.bool_]:
        """Return whether each node's viewers can still get the frames that they have missed."""
        self._resume_deadlines_s[self._resume_deadlines_s <= now_s] = -np.inf
        return self._resume_deadlines_s > now_s

    def get_deadline_s(self) -> float:
        """Return when the result of `find_resuming_nodes` next changes."""
        return float(self._resume_deadlines_s.min(initial=np.inf, where=np.isfinite(self._resume_deadlines_s)))

    def _set_keys(self, keys: Positions) -> None:
        channels, edges = np.divmod(keys, len(self._network.state.nodes))
        edges, rows = np.unique(edges, return_inverse=True)
        is_watched = np.zeros((len(edges), len(self._network.state.channels)), np.bool_)
        is_watched[rows, channels] = True
        bitmaps = map(bytes, np.packbits(is_watched, axis=1))
        self._keys, self.channel_bitmaps = keys, dict(zip(edges.tolist(), bitmaps, strict=True))
