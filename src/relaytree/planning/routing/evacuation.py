"""Moves the channels that are still on drained or slow resources after the epoch that first avoided those.

That epoch tries one new tree for each channel, regardless of capacity. These steps try the other paths within the
channel's delay bound, and repeat when the overlaps of earlier moves have freed capacity.
"""

import math

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.avoidance import LEVEL_COST_FACTORS, select_paths
from relaytree.planning.routing.packing import Packer
from relaytree.planning.routing.site_graph import SiteGraph
from relaytree.planning.routing.tree_editor import OVERLAP_DURATION_S, TreeEditor
from relaytree.planning.steiner.graph import NO_ARC
from relaytree.planning.steiner.solver import compute_fastest_arrivals_ms
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import DRAINED, RESERVE_RELAY

_CHANNELS_PER_STEP = 24  # An epoch waits for a step.
_MAX_FAILURE_COUNT = 96  # A pass ends after this many consecutive channels that could not move.
_START_COUNT, _NODE_SEARCH_COUNT = 2, 3
_SEED = 1


class Evacuation:
    def __init__(self, network: Network, graph: SiteGraph, demand: Demand, editor: TreeEditor) -> None:
        self._network, self._graph, self._editor, self._rng = network, graph, editor, np.random.default_rng(_SEED)
        self._packer = Packer(network, graph, demand, editor, self._rng)
        self.deadline_s: float | None = None  # Of the next step. None: no further channel can move.
        self._pending_channels: list[int] = []  # The rest of the current pass.
        self._failure_count, self._is_next_pass_due = 0, False

    def restart_passes(self) -> None:
        """Try every channel again. Two passes are the minimum, because overlaps may fill a path during the first."""
        self._pending_channels, self._is_next_pass_due = [], True
        self.deadline_s = -math.inf if self._graph.avoidances else None

    def move_channels(self) -> bool:
        """Run a step if one is due, and return whether a channel moved."""
        now_s, has_moved = self._editor.now_s, False
        if self.deadline_s is None or now_s < self.deadline_s:
            return False
        if not self._pending_channels:
            self._pending_channels, self._failure_count = self._list_movable_channels(), 0
            self._is_next_pass_due &= bool(self._pending_channels)
        for channel in self._pending_channels[:_CHANNELS_PER_STEP]:
            is_moved = self._move_channel(channel)
            has_moved, self._failure_count = has_moved or is_moved, 0 if is_moved else self._failure_count + 1
        del self._pending_channels[: _CHANNELS_PER_STEP if self._failure_count < _MAX_FAILURE_COUNT else None]
        self._is_next_pass_due |= has_moved
        if not self._pending_channels:
            self.deadline_s = now_s + OVERLAP_DURATION_S if self._is_next_pass_due else None
            self._is_next_pass_due = False
        return has_moved

    def _list_movable_channels(self) -> list[int]:
        """Return the channels with a branch on an avoided resource that the topology could do without."""
        network, nodes, trunks = self._network, self._network.state.nodes, self._network.trunks
        channels = network.find_channels_on(
            np.flatnonzero(nodes["rank"] == DRAINED), np.flatnonzero(trunks["drain_level"])
        )
        movable_channels, has_relay = [], network.sum_by_site(nodes["is_edge"] & (nodes["rank"] < DRAINED)) > 0
        for channel in self._rng.permutation(channels).tolist():
            routes, root = network.copy_active_routes(channel), self._get_root(channel)
            senders, hops = self._list_branches(routes)
            is_drained, sites = nodes["rank"][senders] == DRAINED, nodes["site"][senders]
            is_preferred = self._graph.avoidances[root].is_preferred[hops[hops < len(trunks)]]
            if not is_preferred.all() or (is_drained & (has_relay[sites] | (sites == root))).any():
                movable_channels.append(channel)
        return movable_channels

    def _get_root(self, channel: int) -> int:
        return int(self._graph.roots[self._network.state.channels["origin_slot"][channel]])

    def _list_branches(self, routes: NDArray[np.uint16]) -> tuple[NDArray[np.uint16], NDArray[np.int32]]:
        """Return the sender and the hop of each branch of `routes`."""
        state, has_branch = self._network.state, routes != NO_NODE
        sites = state.nodes["site"]
        return routes[has_branch], state.hop_indexes[sites[routes[has_branch]], sites[has_branch]]

    def _compute_penalty(self, routes: NDArray[np.uint16]) -> float:
        """Return how much `routes` depend on avoided resources. Drained edges of one site may relay to each other."""
        state, (senders, hops) = self._network.state, self._list_branches(routes)
        is_internal = (hops >= len(self._network.trunks)) & (state.nodes["rank"][routes != NO_NODE] == DRAINED)
        levels = np.append(state.nodes["drain_level"][senders[~is_internal]], state.hops["drain_level"][hops])
        return float(LEVEL_COST_FACTORS[levels].sum() + np.count_nonzero(state.nodes["drain_level"][senders]))

    def _move_channel(self, channel: int) -> bool:
        network = self._network
        old_penalty = self._compute_penalty(network.copy_active_routes(channel))
        self._replace_site_tree(channel)
        for _ in range(_NODE_SEARCH_COUNT):
            routes = network.copy_active_routes(channel)
            if (penalty := self._compute_penalty(routes)) == 0:
                break
            senders, hops = self._list_branches(routes)
            levels = network.state.nodes["drain_level"][senders] + network.state.hops["drain_level"][hops]
            routes = self._packer.search_detours(channel, np.flatnonzero(routes != NO_NODE)[levels > 0])
            if self._compute_penalty(routes) < penalty:
                self._packer.move_channel(channel, routes, self._editor.now_s + OVERLAP_DURATION_S)
        return self._compute_penalty(network.copy_active_routes(channel)) < old_penalty

    def _replace_site_tree(self, channel: int) -> None:
        """Solve a tree over the trunks with capacity. A site that they do not reach in time keeps its path."""
        network, graph, editor, root = self._network, self._graph, self._editor, self._get_root(channel)
        record, trunks, levels = network.state.channels[channel], network.trunks, graph.avoidances[root].levels
        batch, costs = editor.describe_channels(np.array([channel])), graph.update_costs()
        old_tree, is_open = batch.trees[0], trunks["capacity_kbps"] - trunks["used_kbps"] > record["rate_kbps"]
        is_open[old_tree[old_tree != NO_ARC]] = True
        is_open &= levels == 0
        arrivals_ms = compute_fastest_arrivals_ms(graph.create_graph(np.where(is_open, costs, np.inf)), root)
        is_late = batch.is_terminal[0] & (arrivals_ms > record["delay_bound_ms"])
        is_open |= select_paths(graph.sources, old_tree, np.flatnonzero(is_late))
        if is_open[old_tree[old_tree != NO_ARC]].all():
            return
        bounds_ms = batch.bounds_ms.clip(arrivals_ms[batch.is_terminal[0] & ~is_late].max(initial=0))
        batch = batch._replace(bounds_ms=bounds_ms.clip(max=record["delay_bound_ms"]), hop_margins_ms=np.zeros(1))
        trees = editor.solve_trees(np.where(is_open, costs, np.inf), batch, _START_COUNT)[0]
        # A drained site keeps its local tree, because a trunk branch for each of its edges may not fit.
        nodes, routes = network.state.nodes, network.copy_active_routes(channel)
        is_leaf = network.sum_by_site(nodes["is_edge"] & (nodes["rank"] < DRAINED)) == 0
        is_leaf[graph.sources[trees[trees != NO_ARC]]] = False
        relays = np.intersect1d(routes, np.flatnonzero((nodes["rank"] == DRAINED) & is_leaf[nodes["site"]]))
        nodes["rank"][relays] = RESERVE_RELAY
        editor.apply_trees(batch.channels, trees, burst_share=0.0)
        nodes["rank"][relays] = DRAINED
