"""Moves the channels that are still on drained or slow resources after the epoch that first avoided those.

That epoch tries one new tree for each channel, regardless of capacity. These steps try the other paths within the
channel's delay bound, and repeat when the overlaps of earlier moves have freed capacity.

A stopping edge cannot wait for capacity that holds both branches of a move. Its remaining channels take a *cutover*,
a few at a time: the nodes leave their old parents first, and the new ones replay the frames in between. Channels on one
link share its burst headroom, so some fit only if they take the cutover together.

Each step for a stopping edge is a *handover*. The next one starts as soon as the nodes have completed it.
"""

import math
from collections.abc import Iterator, Set

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.model.sizing import BURST_SIZE_BYTES, KBIT_PER_BYTE
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.avoidance import LEVEL_COST_FACTORS, select_paths
from relaytree.planning.routing.packing import Packer
from relaytree.planning.routing.site_graph import SiteGraph
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.steiner.graph import NO_ARC
from relaytree.planning.steiner.solver import compute_fastest_arrivals_ms
from relaytree.planning.tables.links import remove_overlaps
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import DRAINED, RESERVE_RELAY

_CHANNELS_PER_STEP = 24  # An epoch waits for a step.
_MAX_FAILURE_COUNT = 96  # A pass ends after this many consecutive channels that could not move.
# The frames that this rate misses in a pause of 0.25 s take half of the smallest token bucket.
_MAX_CUTOVER_KBPS = BURST_SIZE_BYTES * KBIT_PER_BYTE / 2 / 0.25
_MAX_GROUP_SIZE = 64  # Of the channels that take one cutover. An epoch waits for their search.
_START_COUNT, _NODE_SEARCH_COUNT = 2, 3
_SEED = 1
_FULL_RATE_FACTOR = 2  # A hop with less than this multiple of a channel's mean rate free may not hold its bursts.
_PASS_INTERVAL_S = 0.5  # The overlaps of a step last this long. A stopping edge must have time for many passes.
_HANDOVER_INTERVAL_S = 0.05  # Between two checks of a handover's progress.
_HANDOVER_TIMEOUT_S = 1.5


class Evacuation:
    def __init__(self, network: Network, graph: SiteGraph, demand: Demand, editor: TreeEditor) -> None:
        self._network, self._graph, self._editor, self._rng = network, graph, editor, np.random.default_rng(_SEED)
        self._packer = Packer(network, graph, demand, editor, self._rng)
        self.deadline_s: float | None = None  # Of the next step. None: no further channel can move.
        self._pending_channels: list[int] = []  # The rest of the current pass.
        self._failure_count, self._last_pass_s = 0, -math.inf  # No pass starts after the first one from this time on.
        self._cutover_channels: tuple[int, ...] = ()
        self._stopping_nodes: list[int] = []
        self._legacy_edges: list[int] = []
        self.last_step_s = self._handover_start_s = -math.inf

    def restart_passes(self) -> None:
        """Try every channel again. Passes repeat at least until the present overlaps have expired."""
        self._pending_channels, self._last_pass_s = [], float(self._network.overlaps["expiry_s"].max(initial=-math.inf))
        self.deadline_s = -math.inf if self._graph.avoidances else None

    def list_cutover_channels(self) -> tuple[int, ...]:
        return self._cutover_channels if self.is_handover_running() else ()

    def is_handover_running(self) -> bool:
        return self._editor.now_s < self._handover_start_s + _HANDOVER_TIMEOUT_S

    def move_channels(self, stopping_nodes: Set[int], legacy_edges: Set[int], is_stream_waiting: bool) -> bool:
        """Run a step if one is due, and return whether a channel moved.

        `is_stream_waiting` is whether a raise, or the repair or replay of a cutover, is outstanding.
        `legacy_edges` have `NodeReport.ignores_cutovers`.
        """
        now_s, has_moved = self._editor.now_s, False
        self._stopping_nodes, self._legacy_edges = list(stopping_nodes), list(legacy_edges)
        if self.is_handover_running():
            if is_stream_waiting or self._end_old_branches():
                self.deadline_s = now_s + _HANDOVER_INTERVAL_S
                return False
        elif self._handover_start_s > -math.inf:  # It has timed out, so the real routes are compared first.
            self._handover_start_s, self.deadline_s = -math.inf, now_s + _HANDOVER_INTERVAL_S
            return False
        elif self.deadline_s is None or now_s < self.deadline_s:
            return False
        self.last_step_s, self._handover_start_s, self._cutover_channels = now_s, -math.inf, ()
        if not self._pending_channels:
            self._pending_channels, self._failure_count = self._list_movable_channels(), 0
        for channel in (channels := self._pending_channels[:_CHANNELS_PER_STEP]):
            is_moved = self._move_channel(channel)
            has_moved, self._failure_count = has_moved or is_moved, 0 if is_moved else self._failure_count + 1
        del self._pending_channels[: _CHANNELS_PER_STEP if self._failure_count < _MAX_FAILURE_COUNT else None]
        if has_moved:
            self._last_pass_s = max(self._last_pass_s, now_s + _PASS_INTERVAL_S)
        if stopping_nodes and channels and self._start_handover([] if has_moved else channels):
            self._handover_start_s, self.deadline_s = now_s, now_s + _HANDOVER_INTERVAL_S
            self._last_pass_s = max(self._last_pass_s, now_s + _HANDOVER_TIMEOUT_S + _PASS_INTERVAL_S)
            return True
        if not self._pending_channels:
            self.deadline_s = now_s + _PASS_INTERVAL_S if channels and now_s < self._last_pass_s else None
        return has_moved

    def assign_replay_spare(self) -> bool:
        """Give a cutover's links the spare of their full trunks and senders. Returns whether there is a cutover."""
        network, state, links = self._network, self._network.state, self._network.links
        spare_kbps, replay_kbps = state.headrooms["protection_kbps"][: len(links)], np.zeros(len(links))
        for channel in self.list_cutover_channels():
            routes, rate_kbps = network.copy_active_routes(channel), state.channels["rate_kbps"][channel]
            rows = state.link_indexes[routes[routes != NO_NODE], np.flatnonzero(routes != NO_NODE)]
            is_full = np.zeros(len(links), np.bool_)
            for column, free_kbps in (
                ("hop", state.hops["capacity_kbps"] - state.hops["used_kbps"]),
                ("source", state.nodes["egress_kbps"] - state.nodes["used_kbps"]),
            ):
                is_scarce = free_kbps[links[column]] < _FULL_RATE_FACTOR * rate_kbps
                is_full |= is_scarce & np.isin(links[column], links[column][rows])
            replay_kbps[rows[is_full[rows]]] += rate_kbps
            spare_kbps[is_full] = replay_kbps[is_full]
        return bool(self.list_cutover_channels())

    def _select_stopping_links(self) -> NDArray[np.bool_]:
        links = self._network.links
        return np.isin(links["source"], self._stopping_nodes) | np.isin(links["target"], self._stopping_nodes)

    def _end_old_branches(self) -> bool:
        """End the stopping nodes' overlaps, and return whether they had one, or have an unreleased reservation.

        A sender keeps its reservation until the child has left. Before the raise, the freed rate would go to headroom.
        """
        network, is_stopping = self._network, self._select_stopping_links()
        ledger = network.state.ledger[: network.link_count]
        is_unreleased = (ledger["reserved_kbps"] > ledger["limit_kbps"]) & (ledger["refill_time_s"] == 0)
        is_ended = is_stopping[network.overlaps["link"]]
        network.overlaps["expiry_s"][is_ended] = -math.inf
        remove_overlaps(network.state, 0, -math.inf)
        return bool(is_ended.any() or (is_stopping & is_unreleased).any())

    def _start_handover(self, unmoved_channels: list[int]) -> bool:
        """Hold the stopping nodes' overlaps, or without any, start one cutover. Returns whether it did either."""
        is_stopping = self._select_stopping_links()[self._network.overlaps["link"]]
        self._network.overlaps["expiry_s"][is_stopping] = self._editor.now_s + _HANDOVER_TIMEOUT_S
        if is_stopping.any() or self._start_cutovers(unmoved_channels):
            return True
        return bool(unmoved_channels) and not self._pending_channels and self._start_group_cutover(unmoved_channels)

    def _start_cutovers(self, channels: list[int]) -> bool:
        """Start the cutover of the first of `channels` that fits by itself, and more within `_MAX_CUTOVER_KBPS`."""
        rates_kbps, total_kbps = self._network.state.channels["rate_kbps"], 0.0
        for channel in channels:
            is_allowed = not total_kbps or total_kbps + rates_kbps[channel] <= _MAX_CUTOVER_KBPS
            if is_allowed and self._start_cutover(channel):
                total_kbps += rates_kbps[channel]
                self._cutover_channels += (channel,)
        return bool(self._cutover_channels)

    def _start_group_cutover(self, tried_channels: list[int]) -> bool:
        """Start the cutover of the smallest group that fits, among groups whose sizes double."""
        network = self._network
        channels = np.array(self._list_movable_channels(), np.intp)
        routes = network.copy_active_routes(channels)
        is_relayed = np.isin(routes, self._stopping_nodes)
        # Channels of the same links are adjacent, so that a group can free a whole link.
        rows = [row for row in np.lexsort(is_relayed.T).tolist() if is_relayed[row].any()]
        if not 1 < len(rows) <= _MAX_GROUP_SIZE or any(map(self._wait_for_overlaps, channels[rows].tolist())):
            return False
        if self._start_cutovers([each for each in channels[rows].tolist() if each not in tried_channels]):
            return True
        for size in (2**exponent for exponent in range(1, (len(rows) - 1).bit_length() + 1)):
            for group in map(list, dict.fromkeys((tuple(rows[:size]), tuple(rows[-size:])))):
                if any(self._replace_group(channels[group], each) for each in self._propose_routes(routes[group])):
                    self._cutover_channels = tuple(channels[group].tolist())
                    return True
        return False

    def _propose_routes(self, routes: NDArray[np.uint16]) -> Iterator[NDArray[np.uint16]]:
        """Yield `routes` with another edge of its site in place of a stopping relay, and then without those relays."""
        nodes, relays = self._network.state.nodes, np.intersect1d(routes, self._stopping_nodes)
        relay, sources = relays[0], routes[:, relays[0]]
        is_in_site = nodes["site"] == nodes["site"][relay]
        edges = np.flatnonzero(nodes["is_edge"] & (nodes["rank"] < DRAINED) & is_in_site)
        is_gateway = (sources != NO_NODE) & ~is_in_site.take(sources, mode="clip")
        for edge in edges[np.argsort((nodes["used_kbps"] - nodes["egress_kbps"])[edges])][:_NODE_SEARCH_COUNT]:
            # The trunks get no more links than they have, so their requirements do not rise.
            new_routes = routes.copy()
            new_routes[routes == relay] = NO_NODE
            new_routes[(routes == relay) & is_gateway[:, None]] = new_routes[is_gateway, relay] = edge
            new_routes[is_gateway, edge] = sources[is_gateway]
            yield new_routes
        is_removed = np.isin(routes, relays)
        is_removed[:, relays] = True
        yield np.where(is_removed, NO_NODE, routes)

    def _replace_group(self, channels: NDArray[np.intp], routes: NDArray[np.uint16]) -> bool:
        """Give `channels` these partial `routes` without overlaps, if they then fit and avoid the stopping nodes."""
        network, snapshot = self._network, self._network.create_snapshot(channels)
        network.state.channels["is_live"][channels] = False
        old_routes = network.copy_active_routes(channels)
        is_complete = self._packer.replace_trees(channels, routes)
        is_complete &= not self._moves_legacy_edge(old_routes, network.copy_active_routes(channels))
        if is_complete and not np.isin(network.copy_active_routes(channels), self._stopping_nodes).any():
            network.state.channels["is_live"][channels] = True
            return True
        network.restore_snapshot(snapshot)
        return False

    def _wait_for_overlaps(self, channel: int) -> bool:
        """Extend the passes and return True if another move is about to free capacity on a full hop of `channel`."""
        network = self._network
        _, hops = self._list_branches(network.copy_active_routes(channel))
        free_kbps = (network.state.hops["capacity_kbps"] - network.state.hops["used_kbps"])[hops]
        full_hops = hops[free_kbps < _FULL_RATE_FACTOR * network.state.channels["rate_kbps"][channel]]
        if is_waiting := bool(np.isin(network.links["hop"][network.overlaps["link"]], full_hops).any()):
            self._last_pass_s = max(self._last_pass_s, self._editor.now_s + _PASS_INTERVAL_S)
        return is_waiting

    def _start_cutover(self, channel: int) -> bool:
        """Move `channel` off the stopping nodes without an overlap, and return whether that was possible."""
        network, old_routes = self._network, self._network.copy_active_routes(channel)
        is_relayed = np.isin(old_routes, self._stopping_nodes).any()
        if not is_relayed or self._wait_for_overlaps(channel):
            return False
        snapshot = network.create_snapshot(np.array([channel]))
        network.state.channels["is_live"][channel] = False
        if not self._move_channel(channel) or self._moves_legacy_edge(old_routes, network.copy_active_routes(channel)):
            network.restore_snapshot(snapshot)
            return False
        network.state.channels["is_live"][channel] = True
        return True

    def _moves_legacy_edge(self, old_routes: NDArray[np.uint16], routes: NDArray[np.uint16]) -> bool:
        """Such an edge keeps its old parent until it has the new one, so a cutover would not free that capacity."""
        is_moved = (routes != old_routes) & (routes != NO_NODE) & (old_routes != NO_NODE)
        return bool(is_moved[..., self._legacy_edges].any())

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
                self._packer.move_channel(channel, routes, self._editor.now_s + _PASS_INTERVAL_S)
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
        expiry_s = editor.now_s + _PASS_INTERVAL_S
        if is_open[old_tree[old_tree != NO_ARC]].all():
            editor.apply_trees(batch.channels, batch.trees, overlap_expiry_s=expiry_s)  # It replaces drained relays.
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
        editor.apply_trees(batch.channels, trees, burst_share=0.0, overlap_expiry_s=expiry_s)
        nodes["rank"][relays] = DRAINED
