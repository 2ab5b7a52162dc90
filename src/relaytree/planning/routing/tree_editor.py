"""Reads channels' site trees, solves new ones and applies them: the Python side of the `replanning` kernels."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.availability.site_graph import MARGIN_SHARES, UNLEASED_PRICE_FACTOR, SiteGraph
from relaytree.planning.jit.parallel import map_batches
from relaytree.planning.routing.replanning import (
    OPTIONS_DTYPE,
    complete_routes,
    describe_channels,
    find_new_sites,
    propose_placements,
    update_channels,
    widen_paths,
)
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.planning.steiner.graph import NO_ARC, NO_SITE, Floats, Tree, raise_arc_costs
from relaytree.planning.strategy import Strategy
from relaytree.planning.tables.links import remove_overlaps
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    REQUESTED,
    ROWS_PER_NODE,
    STALE,
    UNADMITTED,
    UNUSABLE,
    Indexes,
    Record,
    Records,
)

_WIDENING_DURATION_S = 1.5
_MAX_WIDENED_UTILIZATION = 0.9
# More blocked pairs than these numbers allow are no race, but a cold start or an overload, which more rate cannot end.
_MAX_WIDENED_BRANCH_SHARE, _MIN_WIDENED_BRANCH_COUNT, _BRANCHES_PER_WIDENED_PAIR = 0.005, 2000, 4
# Trees of one batch see the same utilization, so a batch is a small share of the channels.
_MIN_BATCH_SIZE, _MAX_BATCH_SIZE, _MIN_BATCH_COUNT = 8, 512, 12
_URGENT_TRUNK_SHARE = 0.3  # Viewers wait for a repair, so its batches may have this share of a trunk's capacity.
# Threads propose the relays of a group of channels, all of which see the same loads. A group is
# this share of the channels, so that its errors are small; see journal/planning-speed.md.
_GROUP_COUNT = 400
# The move limit lets a relay stay for about this long.
_RELAY_LIFETIME_S = 200.0
# A cut of a trunk that a tree shares with its standby tree interrupts both.
_STANDBY_TRUNK_FACTOR = 3.0
_MIN_PARALLEL_TREE_COUNT = 32
_NO_LIMIT = np.iinfo(np.int64).max


class Batch(NamedTuple):
    channels: Indexes
    roots: NDArray[Any]
    trees: Tree
    is_terminal: NDArray[np.bool_]
    bounds_ms: Floats
    hop_margins_ms: Floats

    def select_rows(self, is_selected: NDArray[np.bool_]) -> "Batch":
        return Batch._make(values[is_selected] for values in self)


class TreeEditor:
    def __init__(self, network: Network, graph: SiteGraph, settings: PlannerSettings, strategy: Strategy) -> None:
        self._network, self._graph, self._strategy = network, graph, strategy
        self._is_protected = settings.protection != Protection.NONE
        self.is_lease_aware = network.tariffs.has_leases and strategy.solve_trees is Strategy.solve_trees
        self.now_s, self.session_duration_s = 0.0, 600.0
        self.moved_count = self.moved_trunk_count = 0  # Since the last epoch.

    def iterate_batches(self, channels: NDArray[Any], is_urgent: bool = False) -> Iterator[Batch]:
        size = min(max(len(self._network.state.channels) // _MIN_BATCH_COUNT, _MIN_BATCH_SIZE), _MAX_BATCH_SIZE)
        if is_urgent and len(self._network.trunks):
            rate_kbps = self._network.state.channels["rate_kbps"].max(initial=1)
            size = max(size, int(_URGENT_TRUNK_SHARE * np.median(self._network.trunks["capacity_kbps"]) / rate_kbps))
        for start in range(0, len(channels), size):
            yield self.describe_channels(channels[start : start + size])

    def describe_channels(self, channels: NDArray[Any]) -> Batch:
        state, channels = self._network.state, channels.astype(np.int32)
        trees = np.full((len(channels), len(state.main_standbys)), NO_ARC, np.int32)
        is_terminal, delays_ms = np.zeros(trees.shape, np.bool_), np.zeros((len(channels), len(MARGIN_SHARES)))
        arguments = channels, trees, is_terminal, delays_ms, self._graph.hop_margin_ms
        self._network.run_kernel(describe_channels, len(channels), *arguments)
        records = state.channels[channels]
        is_terminal[state.nodes["rank"][records["origin"]] == UNUSABLE] = False
        levels, bounds_ms = self._graph.compute_tree_bounds_ms(channels, is_terminal)
        margins_ms = self._graph.hop_margin_ms * np.take(MARGIN_SHARES, levels)
        # A tree that required a slow path keeps it.
        bounds_ms = np.maximum(bounds_ms, np.choose(levels, delays_ms.T))
        bounds_ms = np.where(margins_ms > 0, bounds_ms, bounds_ms.clip(max=records["delay_bound_ms"]))
        return Batch(channels, state.nodes["site"][records["origin"]], trees, is_terminal, bounds_ms, margins_ms)

    def check_new_sites(self, channels: NDArray[Any]) -> NDArray[np.bool_]:
        """Return whether the `TOGGLED` edges of each of `channels` may require a larger site tree."""
        has_new_site = np.zeros(len(channels), np.bool_)
        self._network.run_kernel(find_new_sites, len(channels), channels.astype(np.int32), has_new_site)
        return has_new_site

    def solve_trees(
        self, costs: Floats, batch: Batch, start_counts: Any, minimum_gain: float = 0.0, is_standby_avoided: bool = True
    ) -> tuple[Tree, Floats]:
        """Return the trees of `batch` for these trunk costs, and the trees' costs.

        The solver would take the fastest path wherever its cheap one is late, so it first gets no unleased trunk.
        """
        graph, options = self._graph, (minimum_gain, is_standby_avoided)
        if not graph.is_unleased.any():
            return self.solve_unrestricted_trees(costs, batch, start_counts, *options)
        trees, tree_costs = batch.trees.copy(), np.zeros(len(batch.trees))
        start_counts, leased_costs = (
            np.broadcast_to(start_counts, len(trees)),
            np.where(graph.is_unleased, np.inf, costs),
        )
        is_unavailable = np.append(costs > UNLEASED_PRICE_FACTOR * graph.price_scale, False)
        # An extension moves no branch.
        is_kept = np.append(graph.is_unleased, False)[trees].any(axis=1) & (start_counts == 0)
        is_pending = ~is_kept
        for has_detour in (False, True):
            rows, counts = batch.select_rows(is_pending), start_counts[is_pending]
            detours_ms = graph.compute_lease_detours_ms(rows.channels, rows.bounds_ms)
            rows.bounds_ms[:] += detours_ms * (has_detour & (rows.hop_margins_ms > 0))
            trees[is_pending], tree_costs[is_pending] = self.solve_unrestricted_trees(
                leased_costs, rows, counts, *options
            )
            is_missing = batch.is_terminal & (trees == NO_ARC) & (np.arange(trees.shape[1]) != batch.roots[:, None])
            is_pending &= (is_missing | is_unavailable[trees]).any(axis=1)
        is_pending |= is_kept
        rows, counts = batch.select_rows(is_pending), start_counts[is_pending]
        trees[is_pending], tree_costs[is_pending] = self.solve_unrestricted_trees(costs, rows, counts, *options)
        return trees, tree_costs

    def solve_unrestricted_trees(
        self, costs: Floats, batch: Batch, start_counts: Any, minimum_gain: float = 0.0, is_standby_avoided: bool = True
    ) -> tuple[Tree, Floats]:
        trees, tree_costs = np.empty_like(batch.trees), np.empty(len(batch.trees))
        standby_trunks = self._graph.standby_trunks if is_standby_avoided else {}
        roots = np.where(np.isin(batch.roots, [*standby_trunks, *self._graph.avoidances]), batch.roots, NO_SITE)
        keys = sorted(set(zip(batch.hop_margins_ms.tolist(), roots.tolist(), strict=True)))
        graphs = {margin_ms: self._graph.create_graph(costs, margin_ms) for margin_ms in dict(keys)}

        def solve_groups(positions: NDArray[np.int64]) -> None:
            for margin_ms, root in (keys[position] for position in positions):
                rows = (batch.hop_margins_ms == margin_ms) & (roots == root)
                graph = graphs[margin_ms]
                if root in self._graph.avoidances:
                    graph = self._graph.create_graph(self._graph.add_drain_costs(costs, root), margin_ms)
                graph = raise_arc_costs(graph, standby_trunks.get(root, []), _STANDBY_TRUNK_FACTOR)
                group, counts = batch.select_rows(rows), np.broadcast_to(start_counts, rows.shape)[rows]
                arguments = (group.roots, group.is_terminal, group.bounds_ms, group.trees, counts, minimum_gain)
                trees[rows], tree_costs[rows] = self._strategy.solve_trees(graph, *arguments)

        map_batches(solve_groups, len(keys), 1 if len(trees) >= _MIN_PARALLEL_TREE_COUNT else len(keys) + 1)
        return trees, tree_costs

    def admit_channels(self, channels: NDArray[Any], **changes: float) -> None:
        """Admit edges along the current routes, and rewrite the default routes."""
        self.apply_trees(channels, None, **changes)

    def restore_routes(self, channels: NDArray[Any], parents: NDArray[np.uint16], **changes: float) -> None:
        """Admit `channels`, which are inactive, along rows that were copied from `State.parents`."""
        self._network.state.parents[channels], self._network.state.route_states[channels] = parents, STALE
        self.admit_channels(channels, **changes)

    def admit_saved_channels(self, channels: NDArray[Any], **changes: float) -> None:
        """Admit edges along routes and links that are those of a saved plan, and leave both unchanged."""
        no_trees = np.empty((len(channels), 0), np.int32)
        tables = channels.astype(np.int32), no_trees, no_trees, np.zeros(len(channels), np.bool_)
        self._update_channels(tables, self._create_options(changes | {"is_restoring": True}))

    def _create_options(self, changes: dict[str, float]) -> Records:
        options = np.zeros(1, OPTIONS_DTYPE)
        defaults = {
            "move_cost": math.inf,
            "burst_share": 1.0,
            "departure_probability": -math.expm1(-_RELAY_LIFETIME_S / self.session_duration_s),
            "max_moved_count": _NO_LIMIT,
            "max_moved_trunk_count": _NO_LIMIT,
            "mask": REQUESTED,
            "is_protected": self._is_protected,
            "is_relay_hashed": self._strategy.is_relay_hashed,
        }
        for name, value in (defaults | changes).items():
            options[name] = value
        return options

    def apply_trees(self, channels: NDArray[Any], trees: Tree | None, **changes: float) -> Record:
        """Place `channels` along `trees`, if any, and admit them. `changes` are fields of `OPTIONS_DTYPE`."""
        options = self._create_options(changes)
        if len(channels) == 0:
            return options[0]
        channels, is_placing = channels.astype(np.int32), np.full(len(channels), trees is not None)
        trees = np.empty((len(channels), 0), np.int32) if trees is None else np.ascontiguousarray(trees, np.int32)
        tables = channels, trees, np.full_like(trees, NO_NODE), is_placing
        # The relays of a channel that follows its lane do not depend on the loads.
        is_one_group = trees.size == 0 or self._network.state.channels["follows_lane"][channels].all()
        group_size = len(self._network.state.channels) // _GROUP_COUNT
        # Placement itself chooses the relays of a group of one.
        is_proposing = trees.size > 0 and bool(is_one_group or options["is_incremental"][0] or group_size > 1)
        if is_one_group or options["is_incremental"][0] or not is_proposing:
            group_size = len(channels)
        for start in range(0, len(channels), group_size):
            group = tuple(table[start : start + group_size] for table in tables)
            # The call without items lets `compile_kernels` compile this kernel too.
            self._network.run_kernel(propose_placements, len(group[0]) * is_proposing, *group, options)
            self._update_channels(group, options)
        self.complete_routes(channels)
        self.moved_count += int(options["moved_count"][0])
        self.moved_trunk_count += int(options["moved_trunk_count"][0])
        return options[0]

    def apply_routes(self, channels: NDArray[Any], parents: NDArray[np.uint16]) -> None:
        """Move `channels` to these rows of `State.parents`, except those that would lose a viewer."""
        options, rows = self._create_options({"has_node_routes": True}), parents.astype(np.int32)
        self._update_channels((channels.astype(np.int32), rows, rows, np.ones(len(channels), np.bool_)), options)
        self.complete_routes(channels)
        self.moved_count += int(options["moved_count"][0])
        self.moved_trunk_count += int(options["moved_trunk_count"][0])

    def complete_routes(self, channels: NDArray[Any]) -> None:
        """Rewrite the backup routes of `channels`, and their default routes in `STALE` sites."""
        self._network.run_kernel(complete_routes, len(channels), channels.astype(np.int32), self._is_protected)

    def _update_channels(self, tables: tuple[NDArray[Any], ...], options: Records) -> None:
        done_count = 0
        while done_count < len(tables[0]):
            self._network.reserve_rows(ROWS_PER_NODE * len(self._network.state.nodes))
            channels, trees, relays, is_placing = (table[done_count:] for table in tables)
            done_count += update_channels(self._network.state, channels, trees, relays, is_placing, options)

    def widen_blocked_paths(self, pairs: NDArray[np.intp], is_largest_added: bool) -> None:
        """Add headroom on the paths of these (channel, node) rows, for subscriptions that the plan does not have.

        Joins that race with the epoch can take a planned pair's rate. Each branch gets one more copy of its channel,
        or with `is_largest_added` one of the largest channel.
        """
        state, overlaps = self._network.state, self._network.overlaps
        max_count = _MIN_WIDENED_BRANCH_COUNT + int(_MAX_WIDENED_BRANCH_SHARE * state.channels["branch_count"].sum())
        free_count = max_count - int(np.count_nonzero((overlaps["epoch"] == 0) & (overlaps["expiry_s"] < math.inf)))
        pairs = pairs[: max(free_count, 0) // _BRANCHES_PER_WIDENED_PAIR]
        if len(channels := np.unique(pairs[:, 0])):
            state.flags[pairs[:, 0], pairs[:, 1]] |= UNADMITTED
            largest_channels = np.full_like(channels, state.channels["rate_kbps"].argmax())
            added_channels = largest_channels if is_largest_added else channels
            self._network.reserve_overlaps(int(state.channels["branch_count"][channels].sum()))
            arguments = channels.astype(np.int32), added_channels.astype(np.int32), self.now_s + _WIDENING_DURATION_S
            widen_paths(self._network.state, *arguments, _MAX_WIDENED_UTILIZATION)

    @contextmanager
    def limit_to_leases(
        self, channels: NDArray[Any], is_headroom_usable: NDArray[np.bool_] | bool = False
    ) -> Iterator[None]:
        """Within the block, optional moves of `channels` and their overlaps must fit the leases that have a term.

        `is_headroom_usable` selects the trunks on which they may also take the rate of the headroom.
        """
        network = self._network
        if not network.tariffs.has_terms:
            yield
            return
        capacities_kbps = network.trunks["capacity_kbps"].copy()
        max_kbps = np.ceil(network.trunks["used_kbps"] + self._graph.estimate_free_lease_kbps().clip(0))
        max_kbps = np.maximum(max_kbps, network.lease_targets_kbps * is_headroom_usable)
        network.trunks["capacity_kbps"] = capacities_kbps.clip(max=np.where(network.tariffs.terms_s, max_kbps, np.inf))
        yield
        network.trunks["capacity_kbps"] = capacities_kbps
        self.admit_channels(channels[network.state.channels["unserved_count"][channels] > 0])

    def remove_widenings(self, estimate_required_kbps: Callable[[], Floats]) -> None:
        """End the headroom of `widen_blocked_paths` on each trunk whose lease would rise; it is too brief for that."""
        network, overlaps = self._network, self._network.overlaps
        is_widening = (overlaps["epoch"] == 0) & (overlaps["expiry_s"] < math.inf)
        if is_widening.any() and network.tariffs.has_history.any():
            is_rising = network.tariffs.has_history & (estimate_required_kbps() > network.lease_targets_kbps)
            is_widening &= np.isin(network.links["hop"][overlaps["link"]], np.flatnonzero(is_rising))
            overlaps["expiry_s"][is_widening] = -math.inf
            remove_overlaps(network.state, 0, -math.inf)
