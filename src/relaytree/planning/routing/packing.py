"""Packs channels into nearly full resources by a search on the graph of nodes. See journal/congestion.md."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.node_trees import LABEL_DTYPE, MOVE_DTYPE, RESOURCE_DTYPE, apply_moves
from relaytree.planning.routing.refusals import count_unserved_viewers, find_unserved_pairs
from relaytree.planning.routing.replanning import OPTIONS_DTYPE, update_channels
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.tables.floors import release_floors
from relaytree.planning.tables.links import relax_queue_delays, remove_overlaps
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import DRAINED, REQUESTED, ROWS_PER_NODE, Records

# A step of `apply_moves` takes 2 to 4 ns. In a running cluster, viewers wait for the search.
_MAX_FIRST_PLAN_STEP_COUNT, _MAX_MIGRATION_STEP_COUNT, _MAX_EXTENSION_STEP_COUNT = 2_000_000_000, 20_000_000, 500_000
_STEPS_PER_ROUND = 30_000
_MAX_SEARCHES_PER_MIGRATION, _MAX_PACKINGS_PER_SEARCH = 4, 20
# After a migration that cannot finish, the next packings leave this multiple of a blocked channel's mean rate free.
_BRANCH_RATE_FACTOR, _SPARE_RETENTION_PROBABILITY = 1.05, 0.7
_TIMELY_ROUND_COUNT = 2  # Of a migration's rounds of moves. A pair that these serve is never refused.
# The steps suffice for channels with this many branches. Those that use resources above this utilization come first.
_SEARCHED_BRANCH_COUNT, _FULL_UTILIZATION = 6000, 0.7
_MAX_COMPETITOR_BRANCH_COUNT = 500  # One move of a larger tree can take all steps.
# Each round multiplies the penalties of overloaded resources, and raises all penalties to this power.
_PENALTY_GROWTH, _PENALTY_EXPONENT = 1.2, 0.995
# A penalty this high means a local minimum or an infeasible demand, so the penalties are reset.
_MAX_PENALTY, _MAX_RESET_COUNT = 1e10, 10
_PRICE_PER_PENALTY, _DRAINED_PRICE_PER_PENALTY = 0.1, 1000.0
# These apply to a running cluster, where a move needs capacity beside its old branch and waits for a full resource.
_MOVED_BRANCH_PRICE, _EXHAUSTED_RELAY_PRICE = 0.5, 2.0
_IDLE_PRICE_FACTOR, _UTILIZATION_PRICE_FACTOR = 0.3, 2.0
# A move's cut probability is a uniform number to this power, so most moves change few branches.
_CUT_EXPONENT = 20
_FORCED_MOVE_PROBABILITY = 0.2
_DELAY_PRICE_DEVIATION = 2.0  # Of its logarithm.
_ROUNDS_PER_RELAXATION = 20

_Routes = NDArray[np.uint16]  # Rows of `State.parents`.


def _has_one_source_per_site(routes: _Routes, sites: NDArray[Any]) -> bool:
    """Return whether a plan can represent these parents of one channel."""
    parent_sites, sources = sites.take(routes, mode="clip"), np.zeros(sites.max() + 1, np.uint16)
    ingresses = np.flatnonzero((routes != NO_NODE) & (parent_sites != sites))
    sources[sites[ingresses]] = routes[ingresses]
    return np.array_equal(sources[sites[ingresses]], routes[ingresses])


class Packer:
    def __init__(
        self, network: Network, graph: SiteGraph, demand: Demand, editor: TreeEditor, rng: np.random.Generator
    ) -> None:
        self._network, self._graph, self._demand, self._editor, self._rng = network, graph, demand, editor, rng
        self._pending_routes: dict[int, _Routes] = {}  # By channel: the rest of the current migration.
        self._searched_channels: NDArray[np.intp] = np.empty(0, np.intp)  # Those that it may move.
        self._was_drained = self._find_drained_resources()  # When that migration was planned.
        self._remaining_search_count = 0
        self._moved_channels: list[int] = []  # Of the migration's latest round.
        self._step_count = 0  # Of all searches and moves.

    def extend_trees(self, channels: NDArray[Any]) -> None:
        """Serve more edges of `channels` over any nodes and links that have capacity, without moving a branch."""
        resources = self._create_resources()
        moves = self._draw_moves(channels, np.arange(len(channels)), resources)
        resources["penalty"] = _MAX_PENALTY  # After `_draw_moves`, or `delay_price` would outweigh all other prices.
        moves["is_extension"], moves["moved_branch_cost"] = True, 0
        # The call without moves lets `compile_kernels` compile this kernel too.
        self._apply_moves(
            moves, self._network.state.parents[channels], resources, _MAX_EXTENSION_STEP_COUNT * len(channels)
        )
        self._editor.complete_routes(channels)

    def search_detours(self, channel: int, nodes: NDArray[Any]) -> _Routes:
        """Return the routes of `channel` with new paths in place of the branches into `nodes`. No state changes.

        If those would serve fewer edges, the result is the current routes.
        """
        network, channels = self._network, np.array([channel])
        snapshot, old_routes = network.create_snapshot(channels), network.copy_active_routes(channel)
        kept_routes = old_routes.copy()
        kept_routes[nodes] = NO_NODE
        is_complete = self.replace_trees(channels, kept_routes[None])
        routes = network.copy_active_routes(channel)
        network.restore_snapshot(snapshot)
        return routes if is_complete else old_routes

    def replace_trees(self, channels: NDArray[Any], new_routes: _Routes) -> bool:
        """Admit `new_routes` without overlaps and extend them. Returns whether every edge that was served still is."""
        network, routes = self._network, self._network.copy_active_routes(channels)
        is_served = (routes != NO_NODE) & (network.state.flags[channels, : routes.shape[1]] & REQUESTED != 0)
        self._replace_routes(channels, new_routes)
        self.extend_trees(channels)
        return bool((network.copy_active_routes(channels)[is_served] != NO_NODE).all())

    def pack_channels(self, congested_channels: NDArray[Any]) -> None:
        """Reroute these channels and their competitors, none of which is live yet, if that serves more viewers."""
        network, channels = self._network, self._select_channels(congested_channels)
        snapshot, old_count = network.create_snapshot(channels), count_unserved_viewers(network, channels)
        routes, is_packed = self._search_routes(channels, _MAX_FIRST_PLAN_STEP_COUNT)
        if not is_packed:
            ordered_channels = self._demand.sort_by_value(channels)
            self._replace_routes(ordered_channels, routes[np.searchsorted(channels, ordered_channels)])
            self.extend_trees(ordered_channels[network.state.channels["unserved_count"][ordered_channels] > 0])
        if count_unserved_viewers(network, channels) >= old_count:
            network.restore_snapshot(snapshot)

    def start_migration(self, congested_channels: NDArray[Any]) -> None:
        """Search for routes that also serve the unserved edges, and move the first live channels to them."""
        self._pending_routes, self._remaining_search_count = {}, _MAX_SEARCHES_PER_MIGRATION
        self._searched_channels = self._select_channels(congested_channels)
        self.advance_migration()

    def advance_migration(self) -> None:
        """Move the branches that fit beside their old ones. If none does after the last moves ended, search again."""
        if not np.array_equal(self._was_drained, self._find_drained_resources()):
            self._pending_routes = {}
        self._move_channels()
        if self._remaining_search_count > 0 and not self.is_round_running():
            self._search_pending_routes()
            self._remaining_search_count = self._remaining_search_count - 1 if self._pending_routes else 0
            self._move_channels()
        has_unserved_pair = self._network.state.channels["unserved_count"][self._searched_channels].any()
        if has_unserved_pair and not self.is_round_running():
            self._pending_routes = self._merge_trunk_branches(self._searched_channels)
            self._move_channels()
        if not self.is_round_running():
            self._pending_routes = {}

    def search_fitting_routes(self, capacities_kbps: NDArray[np.float64]) -> None:
        """Prepare a migration after which the served pairs fit `capacities_kbps`, by node and then by hop."""
        network, self._pending_routes, self._was_drained = self._network, {}, self._find_drained_resources()
        node_count, spare_kbps = len(network.state.nodes), np.zeros(len(capacities_kbps))
        is_exceeded = self._select_exceeded_resources(capacities_kbps)
        if not is_exceeded.any():
            return
        channels = self._select_channels(
            network.find_channels_on(*map(np.flatnonzero, np.split(is_exceeded, [node_count])))
        )
        old_routes, served_counts = network.copy_active_routes(channels), network.state.channels["served_count"].copy()
        end_step_count = self._step_count + _MAX_MIGRATION_STEP_COUNT
        for _ in range(_MAX_PACKINGS_PER_SEARCH):
            snapshot = network.create_snapshot(channels)
            release_floors(network)
            network.state.flags[find_unserved_pairs(network, channels, REQUESTED)] &= ~np.uint8(REQUESTED)
            self._editor.admit_channels(channels)
            limits_kbps = np.split((capacities_kbps - spare_kbps).clip(0), [node_count])
            network.state.nodes["egress_kbps"], network.state.hops["capacity_kbps"] = limits_kbps
            routes, is_packed = self._search_routes(channels, end_step_count - self._step_count)
            is_packed &= bool((network.state.channels["served_count"] >= served_counts).all())
            network.restore_snapshot(snapshot)
            if not is_packed:
                return
            is_moved = (routes != old_routes).any(axis=1)
            pending_routes = dict(zip(channels[is_moved].tolist(), routes[is_moved], strict=True))
            self._simulate_migration(pending_routes)
            if not self._select_exceeded_resources(capacities_kbps).any():
                self._pending_routes = pending_routes
            spare_kbps = self._find_blocking_resource(pending_routes)
            network.restore_snapshot(snapshot)
            if self._pending_routes or self._step_count >= end_step_count:
                return

    def _select_exceeded_resources(self, capacities_kbps: NDArray[np.float64]) -> NDArray[np.bool_]:
        tables = self._network.state.nodes, self._network.state.hops
        return np.concatenate([each["used_kbps"] - each["floor_kbps"] for each in tables]).round() > capacities_kbps

    def _merge_trunk_branches(self, channels: NDArray[np.intp]) -> dict[int, _Routes]:
        """Return routes with one trunk branch per site, for those of `channels` that have several on a full trunk."""
        state, resources, merged_routes = self._network.state, self._create_resources(), {}
        sites, routes = state.nodes["site"], self._network.copy_active_routes(channels)
        is_full = resources["initial_free_kbps"] < (1 - _FULL_UTILIZATION) * resources["capacity_kbps"]
        rows, nodes = np.nonzero((routes != NO_NODE) & (sites.take(routes, mode="clip") != sites))
        keys, counts = np.unique(np.column_stack([rows, sites[nodes]]), axis=0, return_counts=True)
        for row, site in keys[counts > 1].tolist():
            ingresses = nodes[(rows == row) & (sites[nodes] == site)]
            relay, source = ingresses[resources["initial_free_kbps"][ingresses].argmax()], routes[row, ingresses[0]]
            is_required = is_full[source] or is_full[len(sites) + state.hop_indexes[sites[source], site]]
            if is_required and state.nodes["rank"][relay] < DRAINED:
                routes[row, ingresses[ingresses != relay]] = relay
                merged_routes[int(channels[row])] = routes[row]
        return merged_routes

    def _search_pending_routes(self) -> None:
        """Of several packings, select the one whose migration serves the most pairs soonest."""
        network, self._pending_routes, self._was_drained = self._network, {}, self._find_drained_resources()
        channels, records = self._searched_channels, network.state.channels[self._searched_channels]
        old_routes, best_counts = network.copy_active_routes(channels), (0, 0)
        end_step_count = self._step_count + _MAX_MIGRATION_STEP_COUNT
        node_count, spare_kbps = len(network.state.nodes), np.zeros(len(self._was_drained))
        for _ in range(_MAX_PACKINGS_PER_SEARCH * bool(records["unserved_count"].any())):
            snapshot = network.create_snapshot(channels)
            network.state.nodes["egress_kbps"] -= spare_kbps[:node_count]
            network.state.hops["capacity_kbps"] -= spare_kbps[node_count:]
            routes, is_packed = self._search_routes(channels, end_step_count - self._step_count)
            packed_count = self._count_served_pairs()
            network.restore_snapshot(snapshot)
            if not is_packed or packed_count <= records["served_count"].sum():
                return
            is_moved = (routes != old_routes).any(axis=1)
            pending_routes = dict(zip(channels[is_moved].tolist(), routes[is_moved], strict=True))
            counts = self._simulate_migration(pending_routes)
            spare_kbps *= self._rng.random(len(spare_kbps)) < _SPARE_RETENTION_PROBABILITY
            spare_kbps = np.maximum(spare_kbps, self._find_blocking_resource(pending_routes))
            network.restore_snapshot(snapshot)
            if counts >= best_counts:
                self._pending_routes, best_counts = pending_routes, counts
            if min(counts) >= packed_count or self._step_count >= end_step_count:
                return

    def _count_served_pairs(self) -> int:
        return int(self._network.state.channels["served_count"][self._searched_channels].sum())

    def _simulate_migration(self, routes: dict[int, _Routes]) -> tuple[int, int]:
        """Apply all rounds of moves. Return the served pairs after the last, and after `_TIMELY_ROUND_COUNT`."""
        network, editor, first_overlap, served_counts = self._network, self._editor, len(self._network.overlaps), []
        old_counts, moved_count = (editor.moved_count, editor.moved_trunk_count), -1
        while moved_count < editor.moved_count:
            moved_count = editor.moved_count
            routes = {channel: row for channel, row in routes.items() if not self.move_channel(channel, row)}
            remove_overlaps(network.state, first_overlap, np.inf)
            served_counts.append(self._count_served_pairs())
        editor.moved_count, editor.moved_trunk_count = old_counts
        return served_counts[-1], served_counts[:_TIMELY_ROUND_COUNT][-1]

    def _find_blocking_resource(self, pending_routes: dict[int, _Routes]) -> NDArray[np.float64]:
        """Return, by resource, the rate of one unfinished move on one resource that lacks it, and 0 for the others."""
        state, resources, shortages = self._network.state, self._create_resources(), []
        sites, rates_kbps = state.nodes["site"], np.zeros(len(resources))
        for channel, routes in pending_routes.items():
            nodes = np.flatnonzero((self._network.copy_active_routes(channel) != routes) & (routes != NO_NODE))
            indexes = np.append(routes[nodes], len(sites) + state.hop_indexes[sites[routes[nodes]], sites[nodes]])
            rate_kbps = _BRANCH_RATE_FACTOR * state.channels["rate_kbps"][channel]
            shortages += [(index, rate_kbps) for index in indexes[resources["initial_free_kbps"][indexes] < rate_kbps]]
        if shortages:
            index, rate_kbps = shortages[self._rng.integers(len(shortages))]
            rates_kbps[index] = min(rate_kbps, resources["capacity_kbps"][index])
        return rates_kbps

    def is_round_running(self) -> bool:
        return bool(self._network.find_moving_channels()[self._moved_channels].any())

    def _move_channels(self) -> None:
        moved_count, channels = self._editor.moved_count, list(self._pending_routes)
        for channel in channels:
            if self.move_channel(channel, self._pending_routes[channel]):
                del self._pending_routes[channel]
        if self._editor.moved_count > moved_count:
            self._moved_channels = channels

    def move_channel(self, channel: int, routes: _Routes) -> bool:
        """Move a live channel at once, or else path by path, and return whether all of `routes` are now active."""
        network, sites = self._network, self._network.state.nodes["site"]
        self._apply_routes(channel, routes)
        for node in np.flatnonzero((network.copy_active_routes(channel) != routes) & (routes != NO_NODE)):
            mixed_routes = network.copy_active_routes(channel)
            if mixed_routes[node] in (NO_NODE, routes[node]):
                continue
            while routes[node] != NO_NODE:
                mixed_routes[node] = routes[node]
                node = routes[node]
            if _has_one_source_per_site(mixed_routes, sites):
                self._apply_routes(channel, mixed_routes)
        return np.array_equal(network.copy_active_routes(channel), routes)

    def _apply_routes(self, channel: int, routes: _Routes) -> None:
        """Replace the tree of a live channel, unless that or its overlap with the old tree would lose a viewer."""
        network, options, channels = self._network, np.zeros(1, OPTIONS_DTYPE), np.array([channel], np.int32)
        options["mask"], options["has_node_routes"] = REQUESTED, True
        options["max_moved_count"] = options["max_moved_trunk_count"] = len(routes)
        network.reserve_rows(ROWS_PER_NODE * len(routes))
        rows = routes[None].astype(np.int32)
        update_channels(network.state, channels, rows, rows, np.ones(1, np.bool_), options)
        self._editor.complete_routes(channels)
        self._step_count += _STEPS_PER_ROUND
        self._editor.moved_count += int(options["moved_count"][0])
        self._editor.moved_trunk_count += int(options["moved_trunk_count"][0])

    def _search_routes(self, channels: NDArray[Any], max_step_count: int) -> tuple[_Routes, bool]:
        """Return the routes with the least overload, and whether they have none. If not, the state is overloaded."""
        network, resources = self._network, self._create_resources()
        nodes, hops, served_counts = network.state.nodes, network.state.hops, network.state.channels["served_count"]
        old_routes, old_counts = network.copy_active_routes(channels), served_counts[channels]
        nodes["egress_kbps"] = hops["capacity_kbps"] = np.inf
        routes, overload_kbps = self._minimize_overload(channels, old_routes, resources, max_step_count)
        nodes["egress_kbps"], hops["capacity_kbps"] = np.split(resources["capacity_kbps"], [len(nodes)])
        if overload_kbps > 0:
            return routes, False
        # The search ignores prices, protection and the margin per hop, so each old tree returns if it fits.
        for rows in np.argwhere((served_counts[channels] == old_counts) & (routes != old_routes).any(axis=1)):
            snapshot = network.create_snapshot(channels[rows])
            self._replace_routes(channels[rows], old_routes[rows])
            if served_counts[channels[rows]] < old_counts[rows]:
                network.restore_snapshot(snapshot)
        self._editor.complete_routes(channels)
        return network.copy_active_routes(channels), True

    def _minimize_overload(
        self, channels: NDArray[Any], live_routes: _Routes, resources: Records, max_step_count: int
    ) -> tuple[_Routes, float]:
        """Serve requests regardless of the capacities, reroute, and return the best routes and their summed overload.

        A resource's penalty grows for as long as it stays overloaded, as in the PathFinder router for FPGAs.
        """
        network, penalties, prices_per_penalty = self._network, resources["penalty"], resources["price"].copy()
        best_routes, best_overload_kbps = live_routes, np.inf
        step_count = round_count = reset_count = 0
        rows, nodes = np.nonzero(live_routes != NO_NODE)
        own_counts = np.bincount(
            network.state.link_indexes[live_routes[rows, nodes], nodes], minlength=network.link_count
        )
        shared_links = np.flatnonzero(network.links["branch_count"] > own_counts)
        shared_allowances_ms = network.links["allowance_ms"][shared_links]
        while best_overload_kbps > 0 and step_count < max_step_count and reset_count <= _MAX_RESET_COUNT:
            moves, round_count = (
                self._draw_moves(channels, self._rng.permutation(len(channels)), resources),
                round_count + 1,
            )
            if round_count % _ROUNDS_PER_RELAXATION == 0:
                # A link keeps the short queue of a deep tree that has left it.
                network.links["allowed_queue_ms"] = np.inf
                network.links["allowed_queue_ms"][shared_links] = shared_allowances_ms
                self._editor.admit_channels(moves["channel"])
                relax_queue_delays(network.state)
            step_count += self._apply_moves(moves, live_routes, resources, max_step_count - step_count)
            step_count += max(_STEPS_PER_ROUND, live_routes.size + network.link_count)
            if (overload_kbps := -resources["free_kbps"].clip(max=0).sum()) < best_overload_kbps:
                best_routes, best_overload_kbps = network.copy_active_routes(channels), overload_kbps
            penalties[resources["free_kbps"] < 0] *= _PENALTY_GROWTH
            penalties **= _PENALTY_EXPONENT
            if penalties.max() > _MAX_PENALTY:
                penalties[:], reset_count = 1, reset_count + 1
            resources["price"] = prices_per_penalty * penalties
        self._step_count += step_count
        return best_routes, best_overload_kbps

    def _select_channels(self, congested_channels: NDArray[Any]) -> NDArray[np.intp]:
        """Return the sorted channels of a search: the first `congested_channels`, and then their competitors."""
        state, resources = self._network.state, self._create_resources()
        is_full = resources["initial_free_kbps"] < (1 - _FULL_UTILIZATION) * resources["capacity_kbps"]
        competitors = self._network.find_channels_on(*map(np.flatnonzero, np.split(is_full, [len(state.nodes)])))
        counts = state.channels["branch_count"] + state.channels["unserved_count"]
        priorities = np.where(state.channels["unserved_count"] > 0, 3, 2)
        priorities[competitors[priorities[competitors] == 2]] = 1
        first_count = np.searchsorted(np.cumsum(counts[congested_channels]), _SEARCHED_BRANCH_COUNT / 4) + 1
        priorities[congested_channels[:first_count]] = 0
        counts[(counts > _MAX_COMPETITOR_BRANCH_COUNT) & (priorities > 0)] = 0
        channels = np.lexsort((counts, priorities))
        channels = channels[np.cumsum(counts[channels]) - counts[channels] < _SEARCHED_BRANCH_COUNT]
        return np.sort(channels[counts[channels] > 0])

    def _find_drained_resources(self) -> NDArray[np.bool_]:
        state, is_avoided = self._network.state, self._graph.is_avoided
        return np.append(state.nodes["rank"] == DRAINED, np.pad(is_avoided, (0, len(state.hops) - len(is_avoided))))

    def _create_resources(self) -> Records:
        state = self._network.state
        resources = np.ones(len(state.nodes) + len(state.hops), RESOURCE_DTYPE)
        resources["capacity_kbps"] = np.append(state.nodes["egress_kbps"], state.hops["capacity_kbps"])
        resources["price"] = np.where(self._find_drained_resources(), _DRAINED_PRICE_PER_PENALTY, _PRICE_PER_PENALTY)
        used_kbps = np.append(state.nodes["used_kbps"], state.hops["used_kbps"])
        resources["initial_free_kbps"] = resources["capacity_kbps"] - used_kbps
        if state.channels["is_live"].any():
            utilizations = used_kbps / resources["capacity_kbps"].clip(1)
            resources["price"] *= _IDLE_PRICE_FACTOR + _UTILIZATION_PRICE_FACTOR * utilizations**2
        return resources

    def _draw_moves(self, channels: NDArray[Any], order: NDArray[Any], resources: Records) -> Records:
        channels = channels[order]
        moves, records, rng = np.zeros(len(channels), MOVE_DTYPE), self._network.state.channels[channels], self._rng
        moves["channel"], moves["cut_probability"] = channels, rng.random(len(moves)) ** _CUT_EXPONENT
        moves["row"] = order
        moves["is_forced"] = (rng.random(len(moves)) < _FORCED_MOVE_PROBABILITY) | (records["unserved_count"] > 0)
        # In the median, the whole delay bound costs as much as a branch on one average resource.
        branch_costs = _PRICE_PER_PENALTY * resources["penalty"].mean() * records["rate_kbps"]
        moves["delay_price"] = rng.lognormal(np.log(branch_costs / records["delay_bound_ms"]), _DELAY_PRICE_DEVIATION)
        moves["moved_branch_cost"] = _MOVED_BRANCH_PRICE * records["rate_kbps"] * records["is_live"]
        moves["exhausted_relay_cost"] = _EXHAUSTED_RELAY_PRICE * records["rate_kbps"] * records["is_live"]
        return moves

    def _apply_moves(self, moves: Records, live_routes: _Routes, resources: Records, max_step_count: int) -> int:
        labels, options = np.zeros(len(self._network.state.nodes), LABEL_DTYPE), np.zeros(1, OPTIONS_DTYPE)
        self._network.reserve_rows(min(len(moves), len(labels)) * len(labels))
        seed = int(self._rng.integers(2**31))
        return apply_moves(self._network.state, moves, live_routes, labels, resources, options, seed, max_step_count)

    def _replace_routes(self, channels: NDArray[Any], routes: _Routes) -> None:
        self._editor.admit_channels(channels, mask=0)
        self._editor.restore_routes(channels, routes)
