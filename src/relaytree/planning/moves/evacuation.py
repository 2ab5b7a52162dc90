"""Moves the channels that are still on drained or slow resources after the epoch that first avoided those.

That epoch tries one new tree for each channel, regardless of capacity. These steps try the other paths within the
channel's delay bound, and repeat whenever the nodes have acknowledged a move, which frees capacity.

If no channel of a stopping or drained edge fits beside its old branch, a few at a time take a `Transfer`. Channels
on one link share its burst headroom, so some fit only if they are transferred together.
"""

import math
from collections.abc import Iterator, Set

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.availability.avoidance import LEVEL_COST_FACTORS, select_paths
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.capacity.reservations import ReportedRates
from relaytree.planning.moves.overlaps import Moves
from relaytree.planning.moves.transfers import FULL_RATE_FACTOR, Transfer
from relaytree.planning.routing.packing import Packer
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.steiner.graph import NO_ARC
from relaytree.planning.steiner.solver import compute_fastest_arrivals_ms
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import DRAINED, RESERVE_RELAY

_CHANNELS_PER_STEP = 24  # An epoch waits for a step.
_MAX_FAILURE_COUNT = 96  # A pass ends after this many consecutive channels that could not move.
_MAX_GROUP_SIZE = 64  # Of the channels that take one transfer. An epoch waits for their search.
_START_COUNT, _NODE_SEARCH_COUNT = 2, 3
_SEED = 1


class Evacuation:
    def __init__(self, network: Network, graph: SiteGraph, editor: TreeEditor, packer: Packer) -> None:
        self._network, self._graph, self._editor, self._packer = network, graph, editor, packer
        self._rng = np.random.default_rng(_SEED)
        self._pending_channels: list[int] = []  # The rest of the current pass.
        self._failure_count, self._is_pass_due = 0, False
        self._is_awaited = np.zeros(len(network.state.channels), np.bool_)  # The end of its move starts another pass.
        self._stopping_nodes: list[int] = []
        self.transfer: Transfer | None = None

    @property
    def is_running(self) -> bool:
        """False: no further channel can move."""
        return self.get_deadline_s() is not None or bool(self._is_awaited.any())

    def get_deadline_s(self) -> float | None:
        if self.transfer is not None:
            return self.transfer.deadline_s
        has_ended_move = self._is_awaited.any() and not self._network.find_moving_channels()[self._is_awaited].all()
        return -math.inf if self._is_pass_due or self._pending_channels or has_ended_move else None

    def restart_passes(self) -> None:
        """Try every channel again, now and after each of the present moves."""
        self._pending_channels, self._is_pass_due = [], bool(self._graph.avoidances)
        self._is_awaited = self._network.find_moving_channels() & self._is_pass_due

    def move_channels(self, stopping_nodes: Set[int], moves: Moves, backlog_limits_kbps: ReportedRates) -> bool:
        """Run a step if one is due, and return whether a channel moved."""
        now_s, has_moved, self._stopping_nodes = self._editor.now_s, False, list(stopping_nodes)
        if self.transfer is not None and not self.transfer.is_complete(moves, backlog_limits_kbps):
            if self.transfer.check_timeout(moves, now_s):  # The real routes are compared before the next step.
                self.transfer = None
            return False
        is_moving, self.transfer = self._network.find_moving_channels(), None
        self._is_pass_due |= not is_moving[self._is_awaited].all()
        self._is_awaited &= is_moving
        if self._is_pass_due and not self._pending_channels:
            self._pending_channels, self._failure_count, self._is_pass_due = self._list_movable_channels(), 0, False
        for channel in (channels := self._pending_channels[:_CHANNELS_PER_STEP]):
            is_moved = self._move_channel(channel)
            self._is_awaited[channel] |= is_moved
            has_moved, self._failure_count = has_moved or is_moved, 0 if is_moved else self._failure_count + 1
        del self._pending_channels[: _CHANNELS_PER_STEP if self._failure_count < _MAX_FAILURE_COUNT else None]
        if stopping_nodes and channels and not self._is_awaited.any():
            self.transfer = self._start_transfer(channels)
            if self.transfer is None and not self._pending_channels:
                self.transfer = self._start_group_transfer(channels)
            self._is_pass_due |= self.transfer is not None
        return has_moved or self.transfer is not None

    def _start_transfer(self, channels: list[int]) -> Transfer | None:
        """Transfer the first of `channels` that fits by itself, and more while a failure of the leader harms none."""
        network, candidates, rows, transfer = self._network, np.array(channels, np.intp), list[int](), None
        old_routes = network.copy_active_routes(candidates)
        for row, channel in enumerate(channels):
            if not np.isin(old_routes[row], self._stopping_nodes).any() or self._wait_for_overlaps(channel):
                continue
            snapshot = network.create_snapshot(candidates[[row]])
            network.state.channels["is_live"][channel] = False  # So its move has no overlap.
            if not self._move_channel(channel):
                network.restore_snapshot(snapshot)
                continue
            rows.append(row)
            larger_transfer = Transfer(network, candidates[rows], old_routes[rows], self._editor.now_s)
            if transfer is not None and not larger_transfer.can_outlast_election():
                network.restore_snapshot(snapshot)
                break
            network.state.channels["is_live"][channel], transfer = True, larger_transfer
        return transfer

    def _start_group_transfer(self, tried_channels: list[int]) -> Transfer | None:
        """Transfer the smallest group that fits, among groups whose sizes double."""
        network = self._network
        channels = np.array(self._list_movable_channels(), np.intp)
        routes = network.copy_active_routes(channels)
        is_relayed = np.isin(routes, self._stopping_nodes)
        # Channels of the same links are adjacent, so that a group can free a whole link.
        rows = [row for row in np.lexsort(is_relayed.T).tolist() if is_relayed[row].any()]
        if not 1 < len(rows) <= _MAX_GROUP_SIZE or any(map(self._wait_for_overlaps, channels[rows].tolist())):
            return None
        if transfer := self._start_transfer(
            [index for index in channels[rows].tolist() if index not in tried_channels]
        ):
            return transfer
        for size in (2**exponent for exponent in range(1, (len(rows) - 1).bit_length() + 1)):
            for group in map(list, dict.fromkeys((tuple(rows[:size]), tuple(rows[-size:])))):
                if any(self._replace_group(channels[group], each) for each in self._propose_routes(routes[group])):
                    return Transfer(network, channels[group], routes[group], self._editor.now_s)
        return None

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
        is_complete = self._packer.replace_trees(channels, routes)
        if is_complete and not np.isin(network.copy_active_routes(channels), self._stopping_nodes).any():
            network.state.channels["is_live"][channels] = True
            return True
        network.restore_snapshot(snapshot)
        return False

    def _wait_for_overlaps(self, channel: int) -> bool:
        """Await the moves that are about to free capacity on a full hop of `channel`, and return whether any is."""
        network = self._network
        _, hops = self._list_branches(network.copy_active_routes(channel))
        free_kbps = (network.state.hops["capacity_kbps"] - network.state.hops["used_kbps"])[hops]
        full_hops = hops[free_kbps < FULL_RATE_FACTOR * network.state.channels["rate_kbps"][channel]]
        channels = network.overlaps["channel"][np.isin(network.links["hop"][network.overlaps["link"]], full_hops)]
        channels = channels[network.find_moving_channels()[channels]]
        self._is_awaited[channels] = True
        return len(channels) > 0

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
                self._packer.move_channel(channel, routes)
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
            editor.apply_trees(batch.channels, batch.trees)  # It replaces drained relays.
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
