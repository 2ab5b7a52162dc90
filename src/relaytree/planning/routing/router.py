"""Decides which channels get new trees: for new demand, for repairs, after a surge and for a lower bill."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.admission import TYPICAL_QUEUE_DELAY_MS
from relaytree.model.sizing import LOAD_FIELDS, compute_required_kbps
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.congestion import FULL_COST_FACTOR, CongestionResolver
from relaytree.planning.routing.lease_trimming import find_raising_moves, trim_leases
from relaytree.planning.routing.tree_editor import Batch, TreeEditor
from relaytree.planning.routing.trials import UndoLog, check_scarce, find_flagged_pairs, withhold_pairs
from relaytree.planning.steiner.graph import NO_ARC, Tree
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import UNUSABLE, WAITING

# A channel whose sites have grown by this share and this number since its tree was solved gets a new tree.
_SURGE_FRACTION, _MIN_SURGE_SITE_COUNT = 0.3, 2
_MINIMUM_GAIN = 0.02
# The sites of a smaller extension are placed without the rest of their tree, and do not see each other's load.
_MIN_SITES_PER_ADDED_SITE = 4
# A small network's share of moves would round to none.
_MIN_MOVE_LIMIT = 8
# The rest of the limit is for the joins of the same epoch, and for a branch count that falls meanwhile.
_MOVE_LIMIT_SHARE = 0.95
# The required gain of a move, as a share of the mean cost of a trunk branch. It adapts to the move limit.
_INITIAL_MOVE_THRESHOLD, _MIN_MOVE_THRESHOLD, _MAX_MOVE_THRESHOLD = 0.1, 0.01, 2.0
_THRESHOLD_GAIN = 0.3  # The exponent of the correction; at 0.5 the threshold oscillates.
_SURGE_MOVE_THRESHOLD = 0.03
_MIN_SURGE_STEP_SIZE = 8  # Channels.
_MAX_REBALANCED_BRANCH_COUNT = 1000
# The headroom waits for a round of surges, so it has a limit on its branches, and this share of a pass's tree searches.
# A move also needs capacity for both branches.
_MAX_SURGE_SHARE, _SURGE_BRANCH_COUNTS, _SURGE_SEARCH_DIVISOR = 0.15, (1000, 600_000), 8
# Variable streams leave a trunk above the first utilization for trunks that stay below the second, in batches.
_MAX_VARIABLE_UTILIZATION, _MAX_DETOUR_UTILIZATION, _DETOUR_BATCH_SIZE = 0.86, 0.8, 100
_DETOUR_CANDIDATE_FACTOR = 4


def _check_small_extensions(batch: Batch, trees: Tree) -> NDArray[np.bool_]:
    """Return whether each of `trees` moves no site of the batch's tree, and adds few. The root must be no terminal."""
    is_old, is_new = batch.trees != NO_ARC, trees != NO_ARC
    is_small = _MIN_SITES_PER_ADDED_SITE * (is_new & ~is_old).sum(axis=1) <= is_old.sum(axis=1)
    is_moved = (is_old & is_new & (trees != batch.trees)).any(axis=1)
    return np.asarray(is_small & ~is_moved & ~batch.is_terminal[np.arange(len(trees)), batch.roots])


class Router:
    def __init__(
        self, network: Network, graph: SiteGraph, demand: Demand, editor: TreeEditor, resolver: CongestionResolver
    ) -> None:
        self._network, self._graph, self._demand, self._editor = network, graph, demand, editor
        self._resolver, self._move_threshold = resolver, _INITIAL_MOVE_THRESHOLD
        channel_count = len(network.state.channels)
        self._solved_site_counts = np.zeros(channel_count, np.int64)
        self.is_surging = np.zeros(channel_count, np.bool_)
        # By channel: a result of `copy_scarce_trees` to which its next `serve_channels` can return.
        self.former_trees: dict[int, Tree] = {}

    def copy_scarce_trees(self, channels: NDArray[Any]) -> dict[int, Tree]:
        """Return the site trees of those of `channels` that use a nearly full trunk. New trees may not fit together."""
        trunks = self._network.trunks
        scarce_trunks = np.flatnonzero(check_scarce(self._network, trunks["capacity_kbps"] - trunks["used_kbps"]))
        if not (len(scarce_trunks) and len(channels)):
            return {}
        channels = np.intersect1d(channels, self._network.find_channels_on(scarce_trunks[:0], scarce_trunks))
        return dict(zip(channels.tolist(), self._editor.describe_channels(channels).trees, strict=True))

    def _serve_interrupted_channels(self, channels: NDArray[Any]) -> None:
        """Serve the admitted pairs of `channels` on new trees, which are cheaper, or else on `former_trees`."""
        if len(channels) == 0:
            return
        network, editor, channels = self._network, self._editor, self._demand.sort_by_value(channels)
        trees, undo_log = (
            np.array([self.former_trees.pop(each) for each in channels.tolist()]),
            UndoLog(network, editor),
        )
        with withhold_pairs(network, waiting_pairs := find_flagged_pairs(network, channels, WAITING)):
            undo_log.save_channels(channels)
            if not self.former_trees:  # New trees could take the paths of the channels that follow.
                self.serve_channels(channels, is_damaged=True)
            if self.former_trees or len(self._resolver.find_congested_channels(channels)):
                undo_log.undo_changes()
                trees = self._connect_trees(editor.describe_channels(channels), trees)
                editor.apply_trees(channels, trees, is_standby_kept=True)  # A full trunk has no room for a move.
                self._resolver.route_around_full_resources(channels)
        editor.admit_channels(np.unique(waiting_pairs[0]))

    def _connect_trees(self, batch: Batch, trees: Tree) -> Tree:
        """Return the trees of `batch`, extended by paths to the usable subtrees of `trees`, and by those."""
        nodes, (rows, sites) = self._network.state.nodes, np.nonzero(trees != NO_ARC)
        arcs, has_edges = (
            trees[rows, sites],
            self._network.sum_by_site(nodes["is_edge"] & (nodes["rank"] < UNUSABLE)) > 0,
        )
        sources = self._graph.sources[arcs]
        is_kept = self._network.trunks["is_usable"][arcs] & has_edges[sources] & has_edges[sites]
        is_used = np.zeros_like(batch.is_terminal)
        is_used[rows, sites] = is_used[rows[is_kept], sources[is_kept]] = True
        trees[rows[~is_kept], sites[~is_kept]] = trees[np.arange(len(trees)), batch.roots] = NO_ARC
        batch = batch._replace(is_terminal=(is_used & has_edges & (trees == NO_ARC)) | (batch.trees != NO_ARC))
        paths = self._editor.solve_trees(self._graph.update_costs(), batch, 0)[0]
        return np.where(paths != NO_ARC, paths, trees)

    def serve_channels(
        self, channels: NDArray[Any], is_damaged: bool = False, is_incremental: NDArray[np.bool_] | None = None
    ) -> None:
        """Serve the requested edges of `channels`. With `is_damaged`, also move them off what is unavailable.

        `is_incremental` says, by channel, that only its `TOGGLED` pairs have changed.
        """
        if self.former_trees:
            self._serve_interrupted_channels(channels[np.isin(channels, list(self.former_trees))])
        editor, channels = self._editor, self._demand.sort_by_value(channels)
        if is_incremental is not None:
            # These need no description of their trees, which are the largest ones.
            is_local = is_incremental[channels]
            is_local[is_local] = ~editor.check_new_sites(channels[is_local])
            editor.admit_channels(channels[is_local], is_incremental=True)
            self._resolver.route_around_full_resources(channels[is_local])
            channels = channels[~is_local]
        for batch in editor.iterate_batches(channels, is_urgent=is_damaged):
            missing_counts = (batch.is_terminal & (batch.trees == NO_ARC)).sum(axis=1)
            is_replanned = (missing_counts > 0) | is_damaged
            is_toggled = np.zeros_like(is_replanned) if is_incremental is None else is_incremental[batch.channels]
            editor.admit_channels(batch.channels[~is_replanned & is_toggled], is_incremental=True)
            editor.admit_channels(batch.channels[~is_replanned & ~is_toggled])
            if is_replanned.any():
                rows = batch.select_rows(is_replanned)
                trees = self._extend_trees(rows, missing_counts[is_replanned])
                is_extended = is_toggled[is_replanned] & _check_small_extensions(rows, trees)
                is_extended &= ~self._check_drained_senders(rows, trees)
                editor.apply_trees(rows.channels[is_extended], trees[is_extended], is_incremental=True)
                # A sender may lack egress, which a full placement solves with a deeper local tree.
                is_extended &= self._network.state.channels["unserved_count"][rows.channels] == 0
                editor.apply_trees(rows.channels[~is_extended], trees[~is_extended])
            self._resolver.route_around_full_resources(batch.channels)

    def _check_drained_senders(self, batch: Batch, trees: Tree) -> NDArray[np.bool_]:
        """Return whether each of `trees` adds a trunk out of a site whose ingress may be a drained edge."""
        has_drained_edge = self._network.sum_by_site(self._network.state.nodes["drain_level"]) > 0
        is_from_drained_site = np.append(has_drained_edge[self._graph.sources], False)[trees]
        return np.asarray((is_from_drained_site & (trees != batch.trees)).any(axis=1))

    def refine_relays(self, channels: NDArray[Any]) -> None:
        """Choose the relays of `channels` again in view of all other channels. The move limit does not apply."""
        for batch in self._editor.iterate_batches(self._demand.sort_by_value(channels)):
            self._graph.update_costs()
            self._editor.apply_trees(batch.channels, batch.trees, move_cost=0.0)

    def rebalance_relays(self, is_exceeded: NDArray[np.bool_]) -> None:
        """Choose the relays again of the most valuable channels on the trunks whose headroom exceeds their lease.

        A returned edge relays nothing, so the other relays require more failure spare. The move limit does not apply.
        """
        network, trunks = self._network, np.flatnonzero(is_exceeded)
        channels = self._demand.sort_by_value(network.find_channels_on(trunks[:0], trunks))
        branch_counts = network.state.channels["branch_count"][channels]
        channels = channels[np.cumsum(branch_counts) - branch_counts < _MAX_REBALANCED_BRANCH_COUNT]
        with self._editor.limit_to_leases(channels, is_headroom_usable=is_exceeded):
            self.refine_relays(channels)

    def iterate_surges(self, step_count: int) -> Iterator[None]:
        """Solve the trees that have grown branch by branch again, or the most valuable ones if there are too many.

        The move limit does not apply. Yields between the steps.
        """
        channels, graph = self._demand.sort_by_value(np.flatnonzero(self.is_surging)), self._graph
        branch_counts = self._network.state.channels["branch_count"][channels]
        max_count = np.clip(
            _MAX_SURGE_SHARE * self._network.state.channels["branch_count"].sum(), *_SURGE_BRANCH_COUNTS
        )
        channels = channels[np.cumsum(branch_counts) - branch_counts < max_count]
        move_cost = self._compute_move_cost(_SURGE_MOVE_THRESHOLD)
        start_count = max(graph.start_count, len(channels) <= graph.search_count // _SURGE_SEARCH_DIVISOR)
        step_count = min(step_count, 1 + len(channels) // _MIN_SURGE_STEP_SIZE)
        for step, step_channels in enumerate(channels[offset::step_count] for offset in range(step_count)):
            if step:
                yield
            for batch in self._editor.iterate_batches(step_channels):
                trees = self._improve_trees(batch, move_cost, start_count)
                with self._editor.limit_to_leases(batch.channels):
                    self._editor.apply_trees(batch.channels, trees, move_cost=move_cost)
                self._solved_site_counts[batch.channels] = batch.is_terminal.sum(axis=1)
            self.is_surging[step_channels] = False

    def propose_shallow_trees(self, batch: Batch) -> Tree:
        """Return trees for the current costs that do not keep a delay above that of a new channel's tree."""
        batch = batch._replace(bounds_ms=self._graph.compute_tree_bounds_ms(batch.channels, batch.is_terminal)[1])
        return self._improve_trees(
            batch, self._compute_move_cost(_SURGE_MOVE_THRESHOLD), min(self._graph.start_count, 1)
        )

    def leave_full_trunks(self, rng: np.random.Generator) -> bool:
        """Move some variable streams off the trunks that lack capacity for their growth. Return False if none can."""
        network, editor, graph, trunks = self._network, self._editor, self._graph, self._network.trunks
        records, moved_count = network.state.channels, editor.moved_count
        excess_kbps = (trunks["used_kbps"] - _MAX_VARIABLE_UTILIZATION * trunks["capacity_kbps"]).clip(0)
        if not excess_kbps.any():
            return True
        if not records["variance"].any():
            return False
        channels = network.find_channels_on(np.empty(0, np.intp), np.flatnonzero(excess_kbps))
        candidates = rng.permutation(channels[records["variance"][channels] > 0])
        channels = candidates[:_DETOUR_BATCH_SIZE]
        channels = channels[: np.searchsorted(np.cumsum(records["rate_kbps"][channels]), 2 * excess_kbps.sum()) + 1]
        if len(channels) == 0:
            return False
        rate_kbps, burst_power, variance = (records[field][channels].sum() for field in LOAD_FIELDS)
        added_kbps = compute_required_kbps(rate_kbps, burst_power, variance, TYPICAL_QUEUE_DELAY_MS)
        is_full = trunks["used_kbps"] + added_kbps > _MAX_DETOUR_UTILIZATION * trunks["capacity_kbps"]
        # The failure spare has priority. The trunk that a stream leaves may have to hold the spare for its new path.
        free_kbps = trunks["capacity_kbps"] - trunks["used_kbps"] - graph.trunk_spare_kbps
        is_full |= (free_kbps >= 0) & (free_kbps < added_kbps)
        if network.tariffs.has_leases:  # A lease rises when the streams have grown, and not in advance.
            is_full |= graph.estimate_free_lease_kbps() < added_kbps
        lacks_spare = (free_kbps >= 0) & (free_kbps + rate_kbps < added_kbps) & graph.trunk_spare_kbps.any()
        # Beside wide lanes, a detour can open thin links at many times its price, so the cheapest candidates move.
        candidates = candidates[: len(channels) * (_DETOUR_CANDIDATE_FACTOR if graph.has_wide_lanes else 1)]
        batch, costs = editor.describe_channels(candidates), graph.update_costs()
        trees = editor.solve_trees(costs + FULL_COST_FACTOR * graph.price_scale * is_full, batch, 1)[0]
        is_changed = trees != batch.trees
        is_moved = (is_changed & np.append(excess_kbps > 0, False)[batch.trees]).any(axis=1)
        is_moved &= ~(is_changed & np.append(is_full | graph.is_avoided, False)[trees]).any(axis=1)
        is_moved &= ~(is_changed & np.append(lacks_spare, False)[batch.trees]).any(axis=1)
        rows = np.flatnonzero(is_moved)
        new_costs, old_costs = (np.append(costs, 0)[table[rows]].sum(axis=1) for table in (trees, batch.trees))
        rows = np.sort(rows[np.argsort(new_costs - old_costs)[: len(channels)]])
        editor.apply_trees(batch.channels[rows], trees[rows])
        return editor.moved_count > moved_count

    def _reject_moves_to_full_trunks(self, batch: Batch, trees: Tree) -> None:
        """Restore those of `trees` whose move `leave_full_trunks` would undo."""
        records, trunks = self._network.state.channels[batch.channels], self._network.trunks
        added_trunks = np.where((trees != batch.trees) & (records["variance"] > 0)[:, None], trees, NO_ARC)
        for trunk in np.unique(added_trunks[added_trunks != NO_ARC]):
            rows = np.flatnonzero((added_trunks == trunk).any(axis=1))
            free_kbps = _MAX_DETOUR_UTILIZATION * trunks["capacity_kbps"][trunk] - trunks["used_kbps"][trunk]
            rows = rows[np.cumsum(records["rate_kbps"][rows]) > free_kbps]
            trees[rows] = batch.trees[rows]
        if self._network.tariffs.has_leases:
            rows = find_raising_moves(self._network, self._graph, batch, trees)
            trees[rows] = batch.trees[rows]

    def optimize_trees(self, channels: NDArray[Any], max_moved_fraction: float, step_count: int) -> Iterator[None]:
        """Move branches to lower the bill, within the move limit. Yields after each step; admits every channel."""
        editor, records = self._editor, self._network.state.channels
        # Each of these arrays has a value for all branches and one for trunk branches.
        branch_counts = np.array([records["branch_count"].sum(), records["trunk_branch_count"].sum()])
        limits = (_MOVE_LIMIT_SHARE * max_moved_fraction * branch_counts).astype(np.int64)
        limits = limits.clip(_MIN_MOVE_LIMIT * (max_moved_fraction > 0))
        moved_counts, visited_count = np.zeros(2, np.int64), 0
        move_cost = self._compute_move_cost(self._move_threshold)
        start_count, search_count = min(max(self._graph.start_count // 3, 1), 4), self._graph.search_count
        finished_count = 0
        if editor.is_lease_aware:
            old_counts = editor.moved_count, editor.moved_trunk_count
            trim_leases(self._network, self._graph, editor, min(limits - old_counts))
            moved_counts += np.subtract((editor.moved_count, editor.moved_trunk_count), old_counts)
            editor.moved_count, editor.moved_trunk_count = old_counts
            yield
        for batch in editor.iterate_batches(channels):
            # The editor has counted the moves for new demand and new roles, which the same epoch reports.
            limit, trunk_limit = limits - moved_counts - (editor.moved_count, editor.moved_trunk_count)
            if min(limit, trunk_limit) > 0:
                # A network that is too large to search every tree searches some, which differ from pass to pass.
                is_searched = np.arange(len(batch.channels)) * len(channels) < len(batch.channels) * search_count
                # A tree that congestion has made too deep for the margins gets the bound of a new one, if that fits.
                is_deep = batch.bounds_ms > records["delay_bound_ms"][batch.channels]
                rows = batch.select_rows(is_deep)
                batch.bounds_ms[is_deep] = self._graph.compute_tree_bounds_ms(rows.channels, rows.is_terminal)[1]
                trees = batch.trees.copy()
                trees[is_searched] = self._improve_trees(batch.select_rows(is_searched), move_cost, start_count)
                self._reject_moves_to_full_trunks(batch, trees)
                # These moves are reported with the full plan, even if an urgent epoch carries them.
                old_counts = editor.moved_count, editor.moved_trunk_count
                with editor.limit_to_leases(batch.channels):
                    result = editor.apply_trees(
                        batch.channels,
                        trees,
                        move_cost=move_cost,
                        max_moved_count=limit,
                        max_moved_trunk_count=trunk_limit,
                    )
                editor.moved_count, editor.moved_trunk_count = old_counts
                moved_counts += (result["moved_count"], result["moved_trunk_count"])
                visited_count += len(batch.channels) * (result["rejected_count"] == 0)
            else:
                editor.admit_channels(batch.channels)
            self._resolver.route_around_full_resources(batch.channels)
            finished_count += len(batch.channels)
            if finished_count >= len(channels) // step_count:
                finished_count = 0
                yield
        editor.moved_count += int(moved_counts[0])
        editor.moved_trunk_count += int(moved_counts[1])
        # The threshold is right if the limit is reached at the last channel.
        pressure = (moved_counts / limits.clip(1)).max() * len(channels) / max(visited_count, 1)
        threshold = self._move_threshold * min(max(pressure**_THRESHOLD_GAIN, 0.6), 1.6)
        self._move_threshold = min(max(threshold, _MIN_MOVE_THRESHOLD), _MAX_MOVE_THRESHOLD)

    def _extend_trees(self, batch: Batch, missing_counts: NDArray[Any]) -> Tree:
        """Solve new trees, and only extend or repair the others, so that their new viewers do not wait for moves."""
        is_new, site_counts = (batch.trees == NO_ARC).all(axis=1), batch.is_terminal.sum(axis=1)
        solved_counts = np.minimum(self._solved_site_counts[batch.channels], site_counts)
        solved_counts = np.where(is_new | (solved_counts == 0), site_counts - missing_counts * ~is_new, solved_counts)
        self._solved_site_counts[batch.channels] = solved_counts
        min_growth = np.maximum(_SURGE_FRACTION * solved_counts, _MIN_SURGE_SITE_COUNT)
        self.is_surging[batch.channels] |= site_counts - solved_counts >= min_growth
        is_drained = np.append(self._graph.is_avoided, False)[batch.trees].any(axis=1)
        start_counts = np.maximum((is_new | is_drained) * self._graph.start_count, is_drained)
        costs = self._graph.update_costs()
        return self._editor.solve_trees(costs, batch, start_counts, _MINIMUM_GAIN)[0]

    def _improve_trees(self, batch: Batch, move_cost: float, start_count: int) -> Tree:
        """Return the old trees, or new ones whose gain exceeds the move cost. Without a start, new ones are greedy."""
        costs = self._graph.update_costs()
        old_trees, old_costs = self._editor.solve_trees(costs, batch, 0)
        batch = batch if start_count else batch._replace(trees=np.full_like(batch.trees, NO_ARC))
        new_trees, new_costs = self._editor.solve_trees(costs, batch, start_count)
        gains = (old_costs - new_costs) * self._network.state.channels["rate_kbps"][batch.channels]
        move_counts = ((old_trees != new_trees) & (old_trees != NO_ARC) & (new_trees != NO_ARC)).sum(axis=1)
        return np.where((gains > move_cost * move_counts)[:, None], new_trees, old_trees)

    def _compute_move_cost(self, threshold: float) -> float:
        trunks, branch_count = self._network.trunks, self._network.state.channels["trunk_branch_count"].sum()
        return threshold * float(trunks["price"] @ trunks["used_kbps"] / max(branch_count, 1))
