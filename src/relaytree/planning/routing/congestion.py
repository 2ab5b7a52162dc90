"""Serves edges whose cheap paths are full: by other paths, and by moving other channels. See journal/congestion.md."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import compute_required_kbps
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.packing import Packer
from relaytree.planning.routing.refusals import count_unserved_viewers, find_unserved_pairs
from relaytree.planning.routing.tree_editor import Batch, TreeEditor
from relaytree.planning.steiner.graph import NO_ARC
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import REQUESTED, UNUSABLE, Record

# Attempt 0 expects a single channel's burst headroom on each new branch, 1 expects none, and 3 rebuilds the whole tree.
# A live channel first rebuilds it with the margin per hop, because a deep tree shortens the queues of all its links.
_CAUTIOUS, _OPTIMISTIC, _SHALLOW_REBUILDING, _REBUILDING = range(4)
_MAX_RETRY_COUNT = 12
_TYPICAL_QUEUE_DELAY_MS = 130.0
# This many congested channels are first routed together, for as long as each round leaves at most this share of them.
_MIN_BATCH_SIZE, _MAX_REMAINING_FRACTION = 16, 0.9
FULL_COST_FACTOR = 100.0  # Of the highest trunk price.
# Each round adds this share of the highest trunk price to the resources that an unserved channel would require.
_SURCHARGE_FRACTION = 0.15
_MAX_ROUND_COUNT, _MAX_IDLE_ROUND_COUNT = 300, 80
_MAX_REROUTED_COUNT = 2  # Per resource and round.
# Channels that are routed one by one, in all rounds of one negotiation and in one relief.
_MAX_NEGOTIATED_CHANNEL_COUNT, _MAX_RELIEVED_CHANNEL_COUNT = 4000, 40
# The time for one channel grows with the number of trunks, so their product has a limit too.
_MAX_NEGOTIATED_TRUNK_COUNT = 1_000_000
_DETOUR_SLACK_FRACTION = 0.1
_SEED = 1


class CongestionResolver:
    def __init__(self, network: Network, graph: SiteGraph, demand: Demand, editor: TreeEditor) -> None:
        self._network, self._graph, self._demand, self._editor = network, graph, demand, editor
        self._rng = np.random.default_rng(_SEED)
        self.packer = Packer(network, graph, demand, editor, np.random.default_rng(_SEED))

    @property
    def pair_count(self) -> int:
        return self._demand.pair_count

    def route_around_full_resources(self, channels: NDArray[Any]) -> None:
        """Route each of `channels` that lacks only capacity over the resources that have capacity for it."""
        channels = self.find_congested_channels(channels)
        while len(channels) >= _MIN_BATCH_SIZE:
            self._extend_trees(channels)
            old_count, channels = len(channels), self.find_congested_channels(channels)
            if len(channels) > _MAX_REMAINING_FRACTION * old_count:
                break
        if len(channels):
            self._shorten_trees(channels)
            channels = self.find_congested_channels(channels)
        for channel in channels[: _MAX_NEGOTIATED_TRUNK_COUNT // len(self._network.state.hops)]:
            record, attempt = self._network.state.channels[channel], _CAUTIOUS
            for _ in range(_MAX_RETRY_COUNT):
                served_count = record["served_count"]
                self._reroute_channel(channel, attempt, is_gain_required=True)
                attempt += record["served_count"] == served_count
                attempt += attempt == _SHALLOW_REBUILDING and not record["is_live"]
                if record["unserved_count"] == 0 or attempt > _REBUILDING:
                    break
        if len(channels):
            channels = self.find_congested_channels(channels[self._network.state.channels["is_live"][channels]])
        if len(channels):
            self.packer.extend_trees(channels[:_MAX_RELIEVED_CHANNEL_COUNT])

    def find_congested_channels(self, channels: NDArray[Any] | None = None) -> NDArray[Any]:
        """Return those of `channels`, by default all, with an unserved edge that has a path within the bound."""
        channels = np.arange(len(self._network.state.channels)) if channels is None else channels
        pair_channels, edges = find_unserved_pairs(self._network, channels, REQUESTED)
        if len(edges) == 0:
            return pair_channels
        is_feasible = self._graph.check_feasible(pair_channels, self._network.state.nodes["site"][edges])
        return channels[np.isin(channels, pair_channels[is_feasible])]

    def retry_congested_channels(self) -> None:
        """Give capacity that has become free to some unserved edges, those with the most viewers per kbit/s first."""
        self.packer.advance_migration()
        channels = self._demand.sort_by_value(self.find_congested_channels())
        rows = np.sort(self._rng.permutation(len(channels))[:_MAX_RELIEVED_CHANNEL_COUNT])
        self.route_around_full_resources(channels[rows])

    def negotiate_capacity(self) -> None:
        """Rip up and reroute channels that are not live yet, and keep the routes that serve the most viewers."""
        state, editor = self._network.state, self._editor
        best_count = best_round = 0
        remaining_count = min(_MAX_NEGOTIATED_CHANNEL_COUNT, _MAX_NEGOTIATED_TRUNK_COUNT // len(state.hops))
        best_parents: dict[int, NDArray[np.uint16]] = {}  # Of the channels that changed since the best round.
        touched_channels: set[int] = set()
        # Shallow trees need more capacity, and serving a viewer precedes the margin for a busy host.
        hop_margin_ms, self._graph.hop_margin_ms = self._graph.hop_margin_ms, 0.0
        for round_index in range(_MAX_ROUND_COUNT + 1):
            channels = self.find_congested_channels()
            unserved_count = count_unserved_viewers(self._network, channels)
            if round_index == 0 or unserved_count < best_count:
                best_count, best_round, best_parents = unserved_count, round_index, {}
            is_exhausted = round_index in (_MAX_ROUND_COUNT, best_round + _MAX_IDLE_ROUND_COUNT) or remaining_count <= 0
            if unserved_count == 0 or is_exhausted:
                break
            channels = self._demand.sort_by_value(channels)[: remaining_count // _MAX_IDLE_ROUND_COUNT + 1]
            rerouted = self._rng.permutation(self._select_rerouted_channels(channels))
            channels = np.concatenate([self._rng.permutation(np.setdiff1d(channels, rerouted)), rerouted])
            for channel in channels.tolist():
                best_parents.setdefault(channel, self._network.copy_active_routes(channel))
            editor.admit_channels(channels, mask=0)
            state.channels["unserved_count"][channels] = 1
            self.route_around_full_resources(channels)
            touched_channels.update(channels.tolist())
            remaining_count -= len(channels)
        if best_parents:
            editor.admit_channels(np.array(list(best_parents)), mask=0)
            editor.restore_routes(np.array(list(best_parents)), np.array(list(best_parents.values())))
        self._clear_surcharges()
        self._graph.hop_margin_ms = hop_margin_ms
        for channel in touched_channels:
            self._reroute_channel(channel, _OPTIMISTIC, start_count=2)
        self.route_around_full_resources(np.array(sorted(touched_channels), np.intp))
        self.packer.extend_trees(self._demand.sort_by_value(self.find_congested_channels()))
        if len(channels := self._demand.sort_by_value(self.find_congested_channels())):
            self.packer.pack_channels(channels)

    def migrate_channels(self) -> bool:
        """Start a migration to routes that serve more edges, and return whether any branch moved."""
        channels, moved_count = self._demand.sort_by_value(self.find_congested_channels()), self._editor.moved_count
        if len(channels):
            self.packer.start_migration(channels)
        return self._editor.moved_count > moved_count

    def relieve_congestion(self) -> bool:
        """Move live channels off the resources that unserved edges require, and return whether any branch moved.

        The capacity becomes free when the nodes acknowledge the moves.
        """
        channels, moved_count = self._demand.sort_by_value(self.find_congested_channels()), self._editor.moved_count
        if len(channels) == 0:
            return False
        if self.migrate_channels():
            return True
        rerouted = self._select_rerouted_channels(
            channels[:_MAX_RELIEVED_CHANNEL_COUNT], _MAX_RELIEVED_CHANNEL_COUNT, 20.0
        )
        required_count = len(channels)
        for channel in rerouted[:_MAX_RELIEVED_CHANNEL_COUNT]:
            result = self._reroute_channel(channel, _OPTIMISTIC, start_count=1)
            required_count -= (result["moved_count"] > 0) / _MAX_REROUTED_COUNT
            if required_count <= 0:
                break
        self._clear_surcharges()
        return self._editor.moved_count > moved_count

    def _extend_trees(self, channels: NDArray[Any]) -> None:
        """Extend the trees of `channels` over the resources with capacity for the one with the largest keyframes."""
        graph, batch = self._graph, self._editor.describe_channels(channels)
        largest_channel = channels[self._network.state.channels["burst_power"][channels].argmax()]
        has_capacity, has_egress = self._find_open_resources(largest_channel, _CAUTIOUS)
        # A finite cost keeps the branches that the trees have on full trunks.
        is_full = ~(has_capacity & has_egress[graph.sources])
        costs = graph.update_costs() + is_full * FULL_COST_FACTOR * graph.price_scale
        self._editor.apply_trees(channels, self._editor.solve_trees(costs, batch, 0)[0], is_gain_required=True)

    def _shorten_trees(self, channels: NDArray[Any]) -> None:
        """Give the fastest site trees to those of `channels` with late edges, whose local trees need the time."""
        batch = self._editor.describe_channels(channels[self._network.state.channels["has_late_edge"][channels]])
        if len(batch.channels):
            fastest_ms = self._graph.fastest_ms[self._network.state.channels["origin_slot"][batch.channels]]
            batch = self._relax_bound(batch)
            is_feasible = batch.is_terminal & (fastest_ms <= batch.bounds_ms[:, None])
            required_ms = np.where(is_feasible, fastest_ms, 0).max(axis=1)
            batch = batch._replace(bounds_ms=required_ms + _DETOUR_SLACK_FRACTION * (batch.bounds_ms - required_ms))
            trees = self._editor.solve_trees(self._graph.update_costs(), batch, 0)[0]
            self._editor.apply_trees(batch.channels, trees, is_gain_required=True)

    def _select_rerouted_channels(
        self, channels: NDArray[Any], max_count: int = _MAX_REROUTED_COUNT, weight: float = 1.0
    ) -> NDArray[np.intp]:
        """Surcharge the full resources on the paths that `channels` require, and return channels that use them."""
        network, graph = self._network, self._graph
        nodes, trunks = network.state.nodes, network.trunks
        is_trunk_full, is_site_full = np.zeros(len(trunks), np.bool_), np.zeros(len(graph.site_surcharges), np.bool_)
        for channel in channels:
            batch = self._editor.describe_channels(np.array([channel]))
            has_capacity, has_egress = self._find_open_resources(channel, _CAUTIOUS)
            is_new = np.ones(len(trunks) + 1, np.bool_)
            is_new[batch.trees] = False
            closed_counts = (2 - has_capacity - has_egress[graph.sources]) * is_new[:-1]
            costs = np.where(
                trunks["capacity_kbps"] > 0, graph.update_costs() + closed_counts * graph.price_scale, np.inf
            )
            tree = self._editor.solve_trees(costs, self._relax_bound(batch), 0)[0][0]
            new_trunks = tree[is_new[tree] & (tree != NO_ARC)]
            is_trunk_full[new_trunks[~has_capacity[new_trunks]]] = True
            is_site_full[graph.sources[new_trunks][~has_egress[graph.sources[new_trunks]]]] = True
            # A site that has the channel but not at every requested edge lacks egress.
            sites = nodes["site"][find_unserved_pairs(network, batch.channels, REQUESTED)[1]]
            is_site_full[sites[(batch.trees[0, sites] != NO_ARC) | (sites == batch.roots[0])]] = True
        graph.trunk_surcharges += is_trunk_full * weight * _SURCHARGE_FRACTION * graph.price_scale
        graph.site_surcharges += is_site_full * weight * _SURCHARGE_FRACTION * graph.price_scale
        no_indexes = np.empty(0, np.intp)
        resources = [(no_indexes, np.array([trunk])) for trunk in np.flatnonzero(is_trunk_full)]
        resources += [(np.flatnonzero(nodes["site"] == site), no_indexes) for site in np.flatnonzero(is_site_full)]
        if len(resources) > _MAX_RELIEVED_CHANNEL_COUNT:
            resources = [resources[row] for row in self._rng.permutation(len(resources))[:_MAX_RELIEVED_CHANNEL_COUNT]]
        rerouted = [self._rng.permutation(network.find_channels_on(*resource))[:max_count] for resource in resources]
        return self._rng.permutation(np.unique(np.concatenate([no_indexes, *rerouted])))

    def _clear_surcharges(self) -> None:
        self._graph.trunk_surcharges[:] = self._graph.site_surcharges[:] = 0

    def _find_open_resources(self, channel: int, attempt: int) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Return whether each trunk, and some sender of each site, has capacity for one more branch of `channel`."""
        network = self._network
        nodes, trunks, record = network.state.nodes, network.trunks, network.state.channels[channel]
        rate_kbps = record["rate_kbps"]
        if attempt == _CAUTIOUS:
            rate_kbps = compute_required_kbps(
                rate_kbps, record["burst_power"], record["variance"], _TYPICAL_QUEUE_DELAY_MS
            )
        can_send = nodes["is_edge"] & (nodes["rank"] < UNUSABLE)
        can_send[record["origin"]] = True
        has_egress = network.sum_by_site(can_send & (nodes["egress_kbps"] - nodes["used_kbps"] > rate_kbps)) > 0
        return trunks["capacity_kbps"] - trunks["used_kbps"] > rate_kbps, has_egress

    def _relax_bound(self, batch: Batch) -> Batch:
        bounds_ms = self._network.state.channels["delay_bound_ms"][batch.channels]
        return batch._replace(bounds_ms=bounds_ms, hop_margins_ms=np.zeros(len(bounds_ms)))

    def _reroute_channel(self, channel: int, attempt: int, start_count: int = 0, **options: float) -> Record:
        graph, batch = self._graph, self._editor.describe_channels(np.array([channel]))
        has_capacity, has_egress = self._find_open_resources(channel, attempt)
        own_trunks = batch.trees[batch.trees != NO_ARC]
        if attempt == _REBUILDING and not self._network.state.channels["is_live"][channel]:
            has_egress[graph.sources[own_trunks]] = True
        is_open = has_capacity & has_egress[graph.sources]
        is_open[own_trunks] = True
        if attempt in (_OPTIMISTIC, _REBUILDING) and not start_count:
            batch = self._relax_bound(batch)
        if attempt >= _SHALLOW_REBUILDING:
            batch, start_count = batch._replace(trees=np.full_like(batch.trees, NO_ARC)), 1
        costs = np.where(is_open, graph.update_costs(), np.inf)
        return self._editor.apply_trees(
            batch.channels,
            self._editor.solve_trees(costs, batch, start_count)[0],
            burst_share=attempt == _CAUTIOUS,
            move_cost=0.0 if attempt == _REBUILDING else math.inf,
            is_rebuilding=attempt == _REBUILDING,
            **options,
        )
