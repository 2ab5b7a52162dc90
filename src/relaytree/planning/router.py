"""Decides which channels get new trees, and applies them in batches: for new demand, for repairs and for a lower bill."""

import math
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import RATE_MARGIN, compute_required_kbps
from relaytree.planning.demand import Demand
from relaytree.planning.network import Network
from relaytree.planning.refusals import find_unserved_pairs
from relaytree.planning.replanning import OPTIONS_DTYPE, ROWS_PER_NODE, describe_channels, update_channels, widen_path
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.planning.site_graph import SiteGraph
from relaytree.planning.state import REQUESTED, UNUSABLE, Indexes, Record
from relaytree.planning.steiner_graph import NO_ARC, Floats, Graph, Tree
from relaytree.planning.strategy import Strategy

# Trees of one batch see the same utilization, so a batch is a small share of the channels.
_MAX_BATCH_SIZE, _MIN_BATCH_COUNT = 512, 12
# A channel whose sites have grown by this share and this number since its tree was solved gets a new tree.
_SURGE_FRACTION, _MIN_SURGE_SITE_COUNT = 0.3, 2
_MINIMUM_GAIN = 0.02
_COLD_START_COUNT = 3
# A small network's share of moves would round to none.
_MIN_MOVE_LIMIT = 8
# The required gain of a move, as a share of the mean cost of a trunk branch. It adapts to the move limit.
_INITIAL_MOVE_THRESHOLD, _MIN_MOVE_THRESHOLD, _MAX_MOVE_THRESHOLD = 0.1, 0.01, 2.0
_SURGE_MOVE_THRESHOLD = 0.03
_MAX_RETRY_COUNT = 8
OVERLAP_DURATION_S = 1.5


class _Batch(NamedTuple):
    channels: Indexes
    roots: NDArray[Any]
    trees: Tree
    is_terminal: NDArray[np.bool_]
    bounds_ms: Floats


class Router:
    def __init__(
        self, network: Network, graph: SiteGraph, demand: Demand, settings: PlannerSettings, strategy: Strategy
    ) -> None:
        self._network, self._graph, self._settings, self._strategy = network, graph, settings, strategy
        self._demand = demand
        self._move_threshold = _INITIAL_MOVE_THRESHOLD
        self._solved_site_counts = np.zeros(len(network.state.channels), np.int64)
        self.is_surging = np.zeros(len(network.state.channels), np.bool_)
        self.now_s = 0.0
        self.moved_count = self.moved_trunk_count = 0

    def admit(self, channels: NDArray[Any], mask: int = REQUESTED) -> None:
        """Admit the edges with a flag in `mask` along the current routes, and rewrite the default routes."""
        self._update(channels, np.empty((0, 0), np.int32), is_placing=False, mask=mask)

    def serve(self, channels: NDArray[Any], damaged_channels: NDArray[Any]) -> None:
        """Serve the requested edges of `channels`, and move `damaged_channels` off unavailable nodes and trunks."""
        ordered_channels = [
            self._sort_by_value(damaged_channels),
            self._sort_by_value(np.setdiff1d(channels, damaged_channels)),
        ]
        for is_damaged, channel_group in zip((True, False), ordered_channels, strict=True):
            for batch in self._iterate_batches(channel_group):
                self._serve_batch(batch, is_damaged)

    def refine(self, channels: NDArray[Any]) -> None:
        """Choose the relays of `channels`, which are not live yet, again in view of all other channels."""
        for batch in self._iterate_batches(self._sort_by_value(channels)):
            self._update(batch.channels, batch.trees, move_cost=0.0)

    def settle_surges(self) -> None:
        """Solve the trees that have grown branch by branch again. The move limit does not apply."""
        move_cost = self._compute_move_cost(_SURGE_MOVE_THRESHOLD)
        for batch in self._iterate_batches(self._sort_by_value(np.flatnonzero(self.is_surging))):
            self._update(batch.channels, self._improve_trees(batch, move_cost, _COLD_START_COUNT), move_cost=move_cost)
            self._solved_site_counts[batch.channels] = batch.is_terminal.sum(axis=1)
        self.is_surging[:] = False

    def widen_paths(self, pairs: Iterable[tuple[int, int]]) -> None:
        """Make room on the paths of planned (channel, node) pairs that the nodes do not admit.

        The cause is a subscription that the plan does not have, such as a join that is passing through.
        """
        for channel, node in pairs:
            self._network.reserve_rows(len(self._network.state.nodes))
            widen_path(self._network.state, channel, node, self.now_s + OVERLAP_DURATION_S)

    def _compute_move_cost(self, threshold: float) -> float:
        trunks, branch_count = self._network.trunks, self._network.state.channels["trunk_branch_count"].sum()
        return threshold * float(trunks["price"] @ trunks["used_kbps"] / max(branch_count, 1))

    def optimize(self, channels: NDArray[Any]) -> Iterator[None]:
        """Move branches to lower the bill, within the move limit. Yields after each batch; admits every channel."""
        records = self._network.state.channels
        trunk_branch_count, fraction = int(records["trunk_branch_count"].sum()), self._settings.max_moved_fraction
        min_limit = _MIN_MOVE_LIMIT * (fraction > 0)
        limit = max(int(fraction * records["branch_count"].sum()), min_limit)
        trunk_limit = max(int(fraction * trunk_branch_count), min_limit)
        move_cost = self._compute_move_cost(self._move_threshold)
        moved_count = moved_trunk_count = rejected_count = 0
        for batch in self._iterate_batches(channels):
            trees = batch.trees
            if moved_trunk_count < trunk_limit and moved_count < limit:
                trees = self._improve_trees(batch, move_cost, 1)
            # These moves are reported with the full plan, even if an urgent epoch carries them.
            old_counts = self.moved_count, self.moved_trunk_count
            result = self._update(
                batch.channels,
                trees,
                move_cost=move_cost,
                max_moved_count=limit - moved_count,
                max_moved_trunk_count=trunk_limit - moved_trunk_count,
            )
            moved_count, moved_trunk_count = (
                moved_count + result["moved_count"],
                moved_trunk_count + result["moved_trunk_count"],
            )
            rejected_count += result["rejected_count"]
            self.moved_count, self.moved_trunk_count = old_counts
            self._retry_unserved(batch.channels)
            yield
        self.moved_count += int(moved_count)
        self.moved_trunk_count += int(moved_trunk_count)
        demand = max(moved_count / max(limit, 1), (moved_trunk_count + 2 * rejected_count) / max(trunk_limit, 1))
        threshold = self._move_threshold * min(max(math.sqrt(demand), 0.6), 2.0)
        self._move_threshold = min(max(threshold, _MIN_MOVE_THRESHOLD), _MAX_MOVE_THRESHOLD)

    def _sort_by_value(self, channels: NDArray[Any]) -> NDArray[Any]:
        """Return `channels` in the order in which they get scarce capacity: most viewers per kbit/s first."""
        state = self._network.state
        viewer_counts = self._demand.site_viewers[channels].sum(axis=1)
        sorted_channels: NDArray[Any] = channels[
            np.argsort(-viewer_counts / state.channels["rate_kbps"][channels], kind="stable")
        ]
        return sorted_channels

    def _iterate_batches(self, channels: NDArray[Any]) -> Iterator[_Batch]:
        size = min(max(len(self._network.state.channels) // _MIN_BATCH_COUNT, 8), _MAX_BATCH_SIZE)
        for start in range(0, len(channels), size):
            yield self._describe(channels[start : start + size].astype(np.int32))

    def _describe(self, channels: Indexes) -> _Batch:
        state = self._network.state
        shape = (len(channels), len(state.main_standbys))
        trees, is_terminal, delays_ms = (
            np.full(shape, NO_ARC, np.int32),
            np.zeros(shape, np.bool_),
            np.zeros(len(channels)),
        )
        describe_channels(state, channels, trees, is_terminal, delays_ms)
        records = state.channels[channels]
        is_terminal[state.nodes["rank"][records["origin"]] == UNUSABLE] = False
        # A tree that required a slow path keeps it.
        bounds_ms = np.maximum(self._graph.compute_tree_bounds_ms(channels, is_terminal), delays_ms)
        return _Batch(
            channels,
            state.nodes["site"][records["origin"]],
            trees,
            is_terminal,
            bounds_ms.clip(max=records["delay_bound_ms"]),
        )

    def _solve(self, graph: Graph, batch: _Batch, start_counts: Any, minimum_gain: float) -> tuple[Tree, Floats]:
        arguments = (batch.roots, batch.is_terminal, batch.bounds_ms, batch.trees, start_counts, minimum_gain)
        return self._strategy.solve_trees(graph, *arguments)

    def _serve_batch(self, batch: _Batch, is_damaged: bool) -> None:
        has_arc = batch.trees != NO_ARC
        missing_counts = (batch.is_terminal & ~has_arc).sum(axis=1)
        is_replanned = (missing_counts > 0) | is_damaged
        self.admit(batch.channels[~is_replanned])
        if is_replanned.any():
            # An existing tree is only extended or repaired, so that its new viewers do not wait for moves.
            is_new, site_counts = ~has_arc.any(axis=1), batch.is_terminal.sum(axis=1)
            solved_counts = np.minimum(self._solved_site_counts[batch.channels], site_counts)
            solved_counts = np.where(
                is_new | (solved_counts == 0), site_counts - missing_counts * ~is_new, solved_counts
            )
            self._solved_site_counts[batch.channels] = solved_counts
            min_growth = np.maximum(_SURGE_FRACTION * solved_counts, _MIN_SURGE_SITE_COUNT)
            self.is_surging[batch.channels] |= site_counts - solved_counts >= min_growth
            is_drained = np.append(self._graph.is_drained, False)[batch.trees].any(axis=1)
            start_counts = np.where(is_new | is_drained, _COLD_START_COUNT, 0)[is_replanned]
            subset = _Batch(*(values[is_replanned] for values in batch))
            graph = self._graph.create_graph(self._graph.compute_costs())
            self._update(subset.channels, self._solve(graph, subset, start_counts, _MINIMUM_GAIN)[0])
        self._retry_unserved(batch.channels)

    def _improve_trees(self, batch: _Batch, move_cost: float, start_count: int) -> Tree:
        costs = self._graph.compute_costs()
        graph = self._graph.create_graph(costs)
        old_trees, old_costs = self._solve(graph, batch, 0, 0.0)
        new_trees, new_costs = self._solve(graph, batch, start_count, 0.0)
        gains = (old_costs - new_costs) * self._network.state.channels["rate_kbps"][batch.channels]
        move_counts = ((old_trees != new_trees) & (old_trees != NO_ARC) & (new_trees != NO_ARC)).sum(axis=1)
        return np.where((gains > move_cost * move_counts)[:, None], new_trees, old_trees)

    def _retry_unserved(self, channels: NDArray[Any]) -> None:
        """Route each channel that has a feasible unserved edge around the resources that are full."""
        pair_channels, edges = find_unserved_pairs(self._network, channels, REQUESTED)
        is_feasible = self._graph.check_feasible(pair_channels, self._network.state.nodes["site"][edges])
        for channel in channels[np.isin(channels, pair_channels[is_feasible])]:
            record, attempt = self._network.state.channels[channel], 0
            for _ in range(_MAX_RETRY_COUNT):
                served_count = record["served_count"]
                self._retry_channel(channel, attempt)
                attempt += record["served_count"] == served_count
                if record["unserved_count"] == 0 or attempt == 3:
                    break

    def _retry_channel(self, channel: int, attempt: int) -> None:
        """Attempt 0 expects full burst headroom on each branch, 1 expects none, and 2 starts from an empty tree."""
        network, graph = self._network, self._graph
        nodes, trunks, record = network.state.nodes, network.trunks, network.state.channels[channel]
        batch = self._describe(np.array([channel], np.int32))
        burst_share = float(attempt == 0)
        single_kbps = compute_required_kbps(record["rate_kbps"], record["burst_kbit"], record["burst_kbit"] ** 2, 40.0)
        rate_kbps = single_kbps if attempt == 0 else record["rate_kbps"] * RATE_MARGIN
        can_send = (nodes["is_edge"] | (np.arange(len(nodes)) == record["origin"])) & (nodes["rank"] < UNUSABLE)
        has_egress = network.sum_by_site(can_send & (nodes["egress_kbps"] - nodes["used_kbps"] >= rate_kbps)) > 0
        is_open = (trunks["capacity_kbps"] - trunks["used_kbps"] >= rate_kbps) & has_egress[graph.sources]
        is_open[batch.trees[batch.trees != NO_ARC]] = True
        if attempt > 0:
            batch = batch._replace(bounds_ms=np.array([record["delay_bound_ms"]]))
        if attempt == 2:
            batch = batch._replace(trees=np.full_like(batch.trees, NO_ARC))
        trees, _ = self._solve(
            graph.create_graph(np.where(is_open, graph.compute_costs(), np.inf)), batch, attempt // 2, 0.0
        )
        self._update(
            batch.channels,
            trees,
            burst_share=burst_share,
            is_gain_required=True,
            move_cost=0.0 if attempt == 2 else math.inf,
            is_rebuilding=attempt == 2,
        )

    def _update(self, channels: NDArray[Any], trees: Tree, **changes: float) -> Record:
        options = np.zeros(1, OPTIONS_DTYPE)
        defaults = {
            "move_cost": math.inf,
            "burst_share": 1.0,
            "overlap_expiry_s": self.now_s + OVERLAP_DURATION_S,
            "max_moved_count": 1 << 62,
            "max_moved_trunk_count": 1 << 62,
            "is_placing": True,
            "mask": REQUESTED,
            "is_protected": self._settings.protection == Protection.EDGE,
            "is_relay_hashed": self._strategy.is_relay_hashed,
        }
        for name, value in (defaults | changes).items():
            options[name] = value
        channels, trees, done_count = channels.astype(np.int32), np.ascontiguousarray(trees, np.int32), 0
        while done_count < len(channels):
            self._network.reserve_rows(ROWS_PER_NODE * len(self._network.state.nodes))
            done_count += update_channels(self._network.state, channels[done_count:], trees[done_count:], options)
        self.moved_count += int(options["moved_count"][0])
        self.moved_trunk_count += int(options["moved_trunk_count"][0])
        return options[0]
