"""The standby plane: edges that relay nothing in normal operation, and one spanning tree over them for each origin.

Repairs and cold joins use it, so their headroom is pooled on few links. See journal/standby-plane.md.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import INGRESS, NO_NODE
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.protection.exposures import compute_exposures
from relaytree.planning.protection.fan_out import MAX_BOUND_FACTOR, FanOutLimiter
from relaytree.planning.protection.reverse_trunks import find_opposed_trunks
from relaytree.planning.routing.join_sources import select_entry_sites
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.planning.steiner.graph import NO_ARC, Floats, compute_arrivals_ms
from relaytree.planning.steiner.solver import solve_trees
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.saved_state import SavedState
from relaytree.planning.tables.state import DRAINED, NO_INDEX, PREFERRED_RELAY, RESERVE_RELAY, STANDBY, UNUSABLE

# A standby handles each join and each repair of its group, which takes CPU time. So the group's edges times the
# topology's channels have a limit, within this range of sizes. See journal/relay-cpu-spread.md.
_MAX_GROUP_ROUTE_COUNT, _GROUP_SIZE_RANGE = 72_000, (24, 48)
_MIN_GROUP_COUNT_WITHOUT_MAIN = 3
# For this many full plans after its loss, an edge is a reserve relay, if its site has this many relays.
_RECENT_LOSS_PLAN_COUNT, _MIN_SELECTIVE_RELAY_COUNT = 4, 10
_MIN_MAIN_SHARE = 0.1  # The other standbys have the egress for a smaller share of the edges.
# A repair's request and its first frames each cross the tree once, which limits the tree's delay.
_MAX_TREE_DELAY_MS = 90.0
# Every hop counts with its margin. The limit grows by this many margins, up to this value.
_MARGIN_HOP_COUNT, _MAX_DELAY_WITH_MARGINS_MS = 7, 230.0
_MIN_TREE_SLACK_MS = 20.0
# Origins that use the same trunk share its spare and its join headroom.
# Existing trees get the second factor, because the first would hold them together on trunks that no longer suit any.
_SHARED_COST_FACTOR, _WARM_SHARED_COST_FACTOR = 0.3, 0.55
_START_COUNT, _FIRST_START_COUNT = 8, 32
_MAX_TREE_GROUP_COUNT = 8
_MINIMUM_GAIN = 0.03
_SHORT_TRUNK_COST_FACTOR, _MAX_COST_FACTOR = 4.0, 100.0
# A trunk costs this many times its price more if all primary trees of the origin use it, or if it has been opposed to
# them. Each round finds further opposed trunks.
_PRIMARY_COST_WEIGHT, _MAX_OPPOSITION_ROUND_COUNT = 10.0, 3
# Where a standby tree shares a trunk with fewer primary trees than this, those take other trunks.
_MAX_AVOIDED_SHARE = 0.25
# Neither applies unless the median trunk can carry all channels, or this many of the largest.
_AMPLE_CHANNEL_COUNT = 25
# The expected spare of lanes may fill this share of a standby's egress. It is replaced when it has changed this much.
_MAX_UTILIZATION, _SPARE_TOLERANCE = 0.85, 0.1
_MAX_JOIN_UTILIZATION = 0.96  # With the join headroom. The rest is for growth until the next full plan.
_SHORTAGE_MARGIN = 0.1  # A further share, for spare that fits nowhere else.
# The trunks that a main standby has no egress for cost this much more.
_CLOSED_COST_FACTOR, _MAX_HUB_UTILIZATION = 8.0, 0.9


class StandbyPlane:
    def __init__(self, network: Network, graph: SiteGraph, settings: PlannerSettings, saved_state: SavedState) -> None:
        self._network, self._graph, self._settings = network, graph, settings
        site_count = len(network.topology.sites)
        self._roots, self._root_indexes = np.unique(graph.roots, return_inverse=True)
        self._trees = np.full((len(self._roots), site_count), NO_ARC, np.int32)
        self._standbys: list[list[int]] = [[] for _ in range(site_count)]
        self._has_new_backups = False
        self._loss_ages = np.full(len(network.topology.nodes), _RECENT_LOSS_PLAN_COUNT)  # In full plans, by node.
        self._cost_factors, self._closing_factors = np.ones((2, len(network.trunks)))
        self._primary_shares = np.zeros((len(self._roots), len(network.trunks)))
        self._has_primary_shares = self._is_following_lanes = False
        self._is_opposed = np.zeros(self._primary_shares.shape, np.bool_)  # See `find_opposed_trunks`.
        self._bounds_ms = np.zeros(len(self._roots))  # Of the last `update_trees`.
        self._standbys[: len(saved_state.standbys)] = saved_state.standbys
        self.restore_trees(saved_state.trees)
        self._min_standby_counts = [len(standbys) for standbys in self._standbys]
        # By site: the expected spare of all links into its edges, and of one link that carries a whole lane.
        self._expected_kbps = np.zeros((site_count, 2))
        self._error_kbps = np.zeros(site_count)  # What each main standby sent above that at the last shortage.
        self._expected_kbps[: len(saved_state.expected_spare_kbps)] = np.reshape(
            saved_state.expected_spare_kbps, (-1, 2)
        )

    def restore_trees(self, saved_trees: dict[int, list[tuple[int, int]]]) -> None:
        """Replace the trees by `SavedState.trees`. They take effect in the next `update_trees`."""
        self._trees[:] = NO_ARC
        for tree, root in zip(self._trees, self._roots.tolist(), strict=True):
            for source_site, target_site in saved_trees.get(root, []):
                hop = self._network.state.hop_indexes[source_site, target_site]
                tree[target_site] = hop if hop < len(self._network.trunks) else NO_ARC

    def create_saved_state(self) -> SavedState:
        trunks = np.column_stack([self._graph.sources, self._graph.targets])
        trees = {
            root: trunks[tree[tree != NO_ARC]].tolist()
            for root, tree in zip(self._roots.tolist(), self._trees, strict=True)
        }
        return SavedState(standbys=list(self._standbys), trees=trees, expected_spare_kbps=self._expected_kbps.tolist())

    def set_expected_spare(self, spare_kbps: Floats) -> bool:
        """Adopt the rows of `LaneLayout.spare_kbps` that changed notably, and return whether there was one."""
        is_changed = (abs(spare_kbps - self._expected_kbps) > _SPARE_TOLERANCE * self._expected_kbps).any(axis=1)
        self._expected_kbps[is_changed] = spare_kbps[is_changed].round()
        self._closing_factors[np.take(is_changed, self._graph.sources)] = 1
        return bool(is_changed.any())

    def set_primary_shares(self, shares: Floats) -> bool:
        """Adopt `LaneLayout.trunk_shares`, and return whether the trees were solved without any."""
        state, rates_kbps = self._network.state, self._network.state.channels["rate_kbps"]
        is_first, self._has_primary_shares = not self._has_primary_shares, self._has_primary_shares or shares.size > 0
        if shares.size:
            # Disjoint trees take longer paths, and serving a viewer precedes protecting one.
            ample_kbps = min(rates_kbps.sum(), _AMPLE_CHANNEL_COUNT * rates_kbps.max(initial=0))
            self._primary_shares = shares * (np.median(self._network.trunks["capacity_kbps"]) >= ample_kbps)
        if is_first and shares.size and not state.channels["is_live"].any():
            self._trees[:] = NO_ARC
        return is_first and shares.size > 0

    def _size_groups(self, site: int, egress_kbps: float, trunk_kbps: float) -> tuple[int, float]:
        """Return the standbys that the expected spare of `site` requires, and the main one's share of the edges."""
        (local_kbps, lane_kbps), budget_kbps = self._expected_kbps[site].tolist(), _MAX_UTILIZATION * egress_kbps
        if local_kbps + trunk_kbps <= budget_kbps or lane_kbps >= min(budget_kbps, local_kbps):
            return 1, 1.0
        # Each further standby takes a lane's rate from the main one.
        count = math.ceil(
            min((local_kbps + trunk_kbps - budget_kbps) / (budget_kbps - lane_kbps), local_kbps / budget_kbps)
        )
        main_kbps = max(budget_kbps - trunk_kbps - count * lane_kbps, 0)
        return 1 + count, main_kbps / (main_kbps + count * budget_kbps)

    def _estimate_trunk_spare(self) -> Floats:
        """Return the expected spare by trunk: a lane's rate at either end, for the share of the trees that use it."""
        lane_kbps, graph = self._expected_kbps[:, 1], self._graph
        tree_counts = np.bincount(self._trees[self._trees != NO_ARC], minlength=len(graph.sources))
        # An origin uses only some of the lanes, so a few origins can load a trunk more than their share.
        shares = (tree_counts / max(len(self._trees), 1)) ** 0.75
        has_children = np.bincount(graph.sources, tree_counts, len(lane_kbps)) > 0
        return np.asarray(shares * np.where(has_children, lane_kbps.max(initial=0), lane_kbps)[graph.targets])

    def _estimate_trunk_budgets_kbps(self) -> Floats:
        budgets_kbps = _MAX_HUB_UTILIZATION * self._get_main_egress_kbps()
        (local_kbps, lane_kbps), can_divide = self._expected_kbps.T, self._count_max_standbys() > 1
        feed_kbps = lane_kbps * np.ceil(local_kbps / budgets_kbps.clip(1))
        return np.asarray(budgets_kbps - np.where(can_divide, np.minimum(feed_kbps, local_kbps), local_kbps))

    def _limit_expected_fan_out(self) -> None:
        self._limit_fan_out(self._estimate_trunk_spare(), self._estimate_trunk_budgets_kbps() - self._error_kbps)

    def _limit_fan_out(self, trunk_spare_kbps: Floats, budgets_kbps: Floats) -> Floats:
        """Move trunks off the sites whose spare exceeds their budget, and return the rest of each budget."""
        tree_counts = np.bincount(self._trees[self._trees != NO_ARC], minlength=len(trunk_spare_kbps)).clip(1)
        spare_kbps, moved_kbps = (
            np.append(trunk_spare_kbps / divisors, 0)[self._trees] for divisors in (tree_counts, np.sqrt(tree_counts))
        )
        # An origin sends for its own site.
        spare_kbps[np.append(self._graph.sources, NO_INDEX)[self._trees] == self._roots[:, None]] = 0
        is_hub, free_kbps = self._limiter.limit_fan_out(self._trees, spare_kbps, moved_kbps, budgets_kbps)
        self._closing_factors[is_hub[self._graph.sources]] = _CLOSED_COST_FACTOR
        self._closing_factors[self._trees[self._trees != NO_ARC]] = 1
        return free_kbps

    def _get_main_egress_kbps(self) -> Floats:
        state = self._network.state
        return np.where(
            state.main_standbys == NO_NODE, np.inf, state.nodes["egress_kbps"].take(state.main_standbys, mode="clip")
        )

    def _count_max_standbys(self) -> NDArray[Any]:
        """Return the standbys that each site can have: a quarter of its edges, or all but one gateway per lane."""
        edge_counts, lanes = np.diff(self._network.state.site_offsets), self._network.state.channels["lane"]
        return np.asarray(np.maximum(edge_counts - 1 - lanes.max(initial=0), edge_counts // 4).clip(1))

    def find_default_routes(self, node: int, parent_sites: NDArray[Any]) -> NDArray[np.bool_]:
        """Return, by channel, whether the branch into `node` from `parent_sites` is that of the saved standby plane."""
        state = self._network.state
        site = state.nodes["site"][node]
        trunks = self._trees[self._root_indexes[state.channels["origin_slot"]], site]
        # A gateway has such a route only if the main standby has it too.
        standby = (self._standbys[site] or [node])[0]
        is_standby = state.parents[:, standby] == state.parents[:, node]
        tree_sites = np.append(self._graph.sources, NO_INDEX)[trunks]
        is_entry_route = np.isin(state.parents[:, node], [standbys[0] for standbys in self._standbys if standbys])
        is_entry_route &= tree_sites == state.nodes["site"][state.channels["origin"]]
        # A join relay is the parent of the standby, and the standby is that of other edges.
        edges = state.site_edges[state.site_offsets[site] : state.site_offsets[site + 1]]
        is_idle = (state.parents[:, node] == state.channels["origin"]) & (state.parents[:, standby] == node)
        is_idle[is_idle] = (state.parents[np.ix_(is_idle, edges)] == standby).any(axis=1)
        return np.asarray(is_idle | (is_standby & (is_entry_route | (tree_sites == parent_sites))))

    def assign_roles(self, is_lost: NDArray[np.bool_], is_drained: NDArray[np.bool_]) -> None:
        """Write each node's `rank` and `local_backup`. A standby keeps its role while it is available."""
        state = self._network.state
        self._loss_ages[is_lost] = 0
        ranks = np.where(is_lost, UNUSABLE, np.where(is_drained & state.nodes["is_edge"], DRAINED, PREFERRED_RELAY))
        egress_kbps, used_kbps = state.nodes["egress_kbps"].tolist(), state.nodes["used_kbps"].tolist()
        min_egress_kbps, drain_levels = state.channels["rate_kbps"].max(initial=0), state.nodes["drain_level"].tolist()
        local_backups, max_counts = np.full(len(ranks), NO_NODE), self._count_max_standbys().tolist()
        trunk_kbps = np.bincount(self._graph.sources, self._estimate_trunk_spare(), len(self._standbys)).tolist()
        channel_count = max(int(np.count_nonzero(~self._network.is_channel_removed)), 1)
        max_group_size = int(np.clip(_MAX_GROUP_ROUTE_COUNT // channel_count, *_GROUP_SIZE_RANGE))
        for site, edges in enumerate(np.split(state.site_edges, state.site_offsets[1:-1])):
            usable_edges = sorted(
                edges[ranks[edges] < UNUSABLE].tolist(),
                key=lambda edge: (ranks[edge], drain_levels[edge], -egress_kbps[edge]),
            )
            relays = [edge for edge in usable_edges if ranks[edge] < DRAINED]
            capable_edges = [edge for edge in relays if egress_kbps[edge] >= min_egress_kbps]
            typical_kbps = min([egress_kbps[edge] for edge in self._standbys[site] or capable_edges[:2]], default=0)
            required_count, main_share = self._size_groups(site, typical_kbps, trunk_kbps[site])
            min_count = max(math.ceil(len(edges) / max_group_size), min(required_count, max_counts[site]))
            count = min(max(min_count, self._min_standby_counts[site]), len(capable_edges) // 2)
            standbys = [edge for edge in self._standbys[site] if edge in capable_edges][:count]
            candidates = [edge for edge in reversed(capable_edges[1:]) if edge not in standbys]
            candidates.sort(key=lambda edge: used_kbps[edge] - egress_kbps[edge])
            standbys += candidates[: count - len(standbys)]
            ranks[self._select_reserve_relays([edge for edge in relays if edge not in standbys])] = RESERVE_RELAY
            if self._settings.protection != Protection.NONE:
                ranks[standbys] = STANDBY
            if usable_edges:  # A site that cannot spare an edge uses its best relay.
                self._standbys[site], standbys = standbys, standbys or usable_edges[:1]
            else:
                standbys = self._select_lost_standbys(site, edges)
            state.main_standbys[site] = standbys[0] if standbys else NO_NODE
            if standbys:
                # After a shortage, the main standby's egress is left to its trunks and to the other standbys.
                is_short = len(standbys) > max(min_count, _MIN_GROUP_COUNT_WITHOUT_MAIN)
                can_delegate = 0 < self._expected_kbps[site, 0] <= (len(standbys) - 1) * _MAX_UTILIZATION * typical_kbps
                is_short |= can_delegate and len(standbys) > min_count
                # Without lanes, it also passes on many joins of the other groups, and feeds their deputies.
                is_short |= len(standbys) > _MIN_GROUP_COUNT_WITHOUT_MAIN and not self._expected_kbps[site, 0]
                is_short |= main_share < _MIN_MAIN_SHARE and len(standbys) > 1
                main_count = 0 if is_short else round(min(main_share, 1 / len(standbys)) * len(edges))
                local_backups[edges] = np.resize(standbys[1:] or standbys, len(edges))
                # Gateways, whose spare can be the largest, are neighbours.
                local_backups[edges[np.arange(main_count) * len(edges) // max(main_count, 1)]] = standbys[0]
                local_backups[standbys], local_backups[standbys[0]] = standbys[0], INGRESS
        self._has_new_backups |= not np.array_equal(local_backups, state.nodes["local_backup"])
        state.nodes["rank"], state.nodes["local_backup"] = ranks, local_backups

    def age_losses(self) -> None:
        """Call this once in each full plan."""
        self._loss_ages += 1

    def _select_reserve_relays(self, relays: list[int]) -> list[int]:
        """Return those of a site's `relays` that get channels only if the others are full.

        A recently lost edge has no load, so it would get most new channels, although it may be starved again.
        """
        egress_kbps, is_recent = self._network.state.nodes["egress_kbps"], self._loss_ages < _RECENT_LOSS_PLAN_COUNT
        recent_edges = [edge for edge in relays if is_recent[edge]]
        if len(relays) < max(_MIN_SELECTIVE_RELAY_COUNT, 2 * len(recent_edges)):
            recent_edges = []
        # Consecutive edges often share a machine, and the golden ratio spreads any prefix evenly over them.
        relays = sorted(set(relays) - set(recent_edges), key=lambda edge: (-egress_kbps[edge], edge * 0.618034 % 1))
        return recent_edges + relays[self._settings.max_relays_per_site :]

    def _select_lost_standbys(self, site: int, edges: NDArray[Any]) -> list[int]:
        """A lost site keeps its standbys, so that its edges can join after a heal without a new epoch."""
        edges = edges[~self._network.is_node_removed[edges]]
        edges = edges[np.argsort(-self._network.state.nodes["egress_kbps"][edges], kind="stable")]
        return [edge for edge in self._standbys[site] if edge in edges] or edges[:1].tolist()

    def _compute_bounds_ms(self, is_terminal: NDArray[np.bool_]) -> Floats:
        """Return each tree's delay bound, which includes the margin of every hop."""
        max_delay_ms = min(
            _MAX_TREE_DELAY_MS + _MARGIN_HOP_COUNT * self._graph.hop_margin_ms, _MAX_DELAY_WITH_MARGINS_MS
        )
        fastest_ms = self._graph.fastest_with_margin_ms[np.unique(self._root_indexes, return_index=True)[1]]
        required_ms = np.where(is_terminal & np.isfinite(fastest_ms), fastest_ms, 0).max(axis=1, initial=0)
        bounds_ms = np.maximum(required_ms + _MIN_TREE_SLACK_MS, max_delay_ms)
        return np.where(np.isfinite(fastest_ms).any(axis=1), bounds_ms, np.inf)

    def _solve_trees(self, is_terminal: NDArray[np.bool_], is_optimizing: bool) -> None:
        state, graph, old_trees = self._network.state, self._graph, self._trees.copy()
        margin_ms, bounds_ms = graph.hop_margin_ms, self._compute_bounds_ms(is_terminal)
        # The failure of a standby that also relays interrupts both planes.
        is_shared = (self._network.sum_by_site(state.nodes["rank"] == STANDBY) == 0) & (graph.relay_counts > 0)
        costs = graph.compute_standby_prices() * self._cost_factors * (1 + is_shared[graph.sources])
        plain_graph, avoidance_factors = (
            graph.create_graph(costs, margin_ms),
            1 + _PRIMARY_COST_WEIGHT * np.maximum(self._primary_shares, self._is_opposed),
        )
        root_costs = np.reshape(
            [graph.add_drain_costs(costs, root, is_standby=True) for root in self._roots.tolist()],
            avoidance_factors.shape,
        )
        limiter_bounds_ms = bounds_ms
        # A tree keeps the paths that the load or the limiter has made somewhat slower.
        latest_ms = np.array(
            [
                compute_arrivals_ms(plain_graph, tree, root)[is_terminal[0]].max(initial=0)
                for root, tree in zip(self._roots.tolist(), self._trees, strict=True)
            ]
        )
        are_trees_valid = (latest_ms < MAX_BOUND_FACTOR * bounds_ms).all()
        bounds_ms = np.where(
            latest_ms < np.inf,
            latest_ms.clip(bounds_ms, MAX_BOUND_FACTOR * bounds_ms),
            np.maximum(bounds_ms, self._bounds_ms),
        )
        self._bounds_ms = np.nan_to_num(bounds_ms, posinf=0)
        is_avoided = np.pad(graph.is_avoided | (root_costs > costs), ((0, 0), (0, 1)))
        start_count = _START_COUNT * bool(is_optimizing or np.take_along_axis(is_avoided, self._trees, 1).any())
        if is_optimizing and graph.start_count and (self._trees == NO_ARC).all():
            start_count = _FIRST_START_COUNT
        # Trees that are solved in turn converge on the same trunks.
        group_count = len(self._roots) if graph.avoidances else min(len(self._roots), _MAX_TREE_GROUP_COUNT)
        shared_factor = _SHARED_COST_FACTOR if (old_trees == NO_ARC).all() else _WARM_SHARED_COST_FACTOR
        groups = np.array_split(np.arange(len(self._roots)), max(group_count, 1))
        # A further lease costs less than spare that does not fit, or that a cut interrupts with its primary tree.
        can_restrict = graph.is_unleased.any() and self._settings.protection != Protection.TRUNK
        can_restrict &= self._cost_factors.max(initial=1) < _MAX_COST_FACTOR

        def solve_group(rows: NDArray[np.intp], start_count: int) -> None:
            tree_counts, group_counts = (
                np.bincount(trees[trees != NO_ARC], minlength=len(costs)) for trees in (self._trees, self._trees[rows])
            )
            factors = np.where(tree_counts > group_counts.clip(max=1), shared_factor, 1.0)
            factors *= avoidance_factors[rows].max(axis=0, initial=1)
            group_costs = root_costs[rows].max(axis=0, initial=0) * factors * self._closing_factors
            roots, terminals, group_bounds_ms = self._roots[rows], is_terminal[rows], bounds_ms[rows]
            if start_count and can_restrict and len(rows):
                max_bounds_ms = MAX_BOUND_FACTOR * limiter_bounds_ms[rows]
                group_costs, group_bounds_ms = graph.restrict_to_leases(
                    group_costs, roots, terminals, group_bounds_ms, max_bounds_ms
                )
            arguments = roots, terminals, group_bounds_ms, self._trees[rows], start_count, _MINIMUM_GAIN
            self._trees[rows] = solve_trees(graph.create_graph(group_costs, margin_ms), *arguments)[0]

        for rows in groups * (1 + is_optimizing):
            solve_group(rows, start_count)
        for rows in groups * (_MAX_OPPOSITION_ROUND_COUNT * is_optimizing):
            old_count = self._is_opposed.sum()
            for row in rows:
                trunks = find_opposed_trunks(plain_graph, self._trees[row], self._primary_shares[row])
                self._is_opposed[row, trunks], avoidance_factors[row, trunks] = True, 1 + _PRIMARY_COST_WEIGHT
            if self._is_opposed.sum() > old_count:
                solve_group(rows, start_count)
        root_costs *= avoidance_factors
        self._limiter = FanOutLimiter(plain_graph, self._roots, limiter_bounds_ms, root_costs, graph.is_unleased)
        self._limit_expected_fan_out()
        # After that limit, the optimized trees can cost more than the old ones.
        if are_trees_valid and self._closing_factors.max(initial=1) > 1:
            old_cost, cost = (
                np.take_along_axis(np.pad(root_costs, ((0, 0), (0, 1))), trees, 1)[is_terminal].sum()
                for trees in (old_trees, self._trees)
            )
            if cost > (1 - _MINIMUM_GAIN) * old_cost:
                self._trees = old_trees.copy()
                self._limit_expected_fan_out()

    def update_trees(self, is_optimizing: bool) -> bool:
        """Repair or improve the trees, and return whether any backup route changed since the last call."""
        state, graph = self._network.state, self._graph
        has_standby, old_trees = state.main_standbys != NO_NODE, self._trees.copy()
        is_usable = state.nodes["rank"].take(state.main_standbys, mode="clip") < UNUSABLE
        is_terminal = np.tile(has_standby & is_usable, (len(self._roots), 1))
        self._solve_trees(is_terminal, is_optimizing)
        # A site that is lost or cut off keeps its last trunk. No reachable site is below it.
        self._trees = np.where((self._trees == NO_ARC) & has_standby, old_trees, self._trees)
        graph.standby_trunks = {
            root: [trunk for trunk in tree.tolist() if trunk != NO_ARC and shares[trunk] < _MAX_AVOIDED_SHARE]
            for root, tree, shares in zip(self._roots.tolist(), self._trees, self._primary_shares, strict=True)
            if shares.any() and self._settings.protection != Protection.NONE
        }
        trees, origins = self._trees[self._root_indexes], self._network.origins[:, None]
        parent_sites = np.append(graph.sources, 0)[trees]
        sources = np.where(parent_sites == graph.roots[:, None], origins, state.main_standbys[parent_sites])
        sources[trees == NO_ARC] = NO_NODE
        has_edges = state.main_standbys[graph.roots] != NO_NODE
        sources[np.arange(len(origins)), graph.roots] = np.where(has_edges, origins[:, 0], NO_NODE)
        is_changed, self._has_new_backups = self._has_new_backups, False
        if not np.array_equal(sources, state.standby_sources):
            state.standby_sources[:], is_changed = sources, True
            self._index_exposures()
        elif self._is_following_lanes != state.channels["follows_lane"].any():
            self._index_exposures()
        entry_sites = select_entry_sites(self._network, graph)
        is_changed |= not np.array_equal(entry_sites, state.entry_sites)
        state.entry_sites[:] = entry_sites
        return is_changed

    def relieve_shortage(self, is_short: NDArray[np.bool_], join_kbps: Floats | float = 0.0) -> tuple[bool, bool]:
        """React to links whose failure spare does not fit: avoid their full trunks, or divide their sender's group.

        `join_kbps` has further headroom that must fit, by link.
        Returns whether `assign_roles` might now give a better plane, and whether an optimizing `update_trees` might.
        """
        state, links = self._network.state, self._network.links
        spare_kbps = links["required_kbps"] + state.headrooms["protection_kbps"][: len(links)] + join_kbps
        is_hop_full = np.bincount(links["hop"], spare_kbps, len(state.hops)) > state.hops["capacity_kbps"]
        short_trunks = np.unique(links["hop"][is_short & is_hop_full[links["hop"]]])
        # A trunk that could not take their spare either is no alternative.
        trunks, hop_spare_kbps = self._network.trunks, np.bincount(links["hop"], spare_kbps - links["required_kbps"])
        free_kbps = trunks["capacity_kbps"] - trunks["used_kbps"]
        is_avoided = free_kbps < hop_spare_kbps[short_trunks].max(initial=-np.inf)
        self._cost_factors[is_avoided] = (self._cost_factors[is_avoided] * _SHORT_TRUNK_COST_FACTOR).clip(
            max=_MAX_COST_FACTOR
        )
        senders = np.unique(links["source"][is_short & ~is_hop_full[links["hop"]]])
        short_sites = set(state.nodes["site"][senders[state.nodes["rank"][senders] == STANDBY]].tolist())
        # Each further standby is one relay less, and does not help a main standby that its trunks fill.
        old_trees, node_kbps = self._trees.copy(), np.bincount(links["source"], spare_kbps, len(state.nodes))
        is_main = state.nodes["local_backup"][links["source"]] == INGRESS
        main_spare_kbps = (spare_kbps - links["required_kbps"]) * is_main
        trunk_kbps = np.bincount(links["hop"], main_spare_kbps, len(state.hops)).astype(np.float64)[: len(trunks)]
        site_kbps = np.bincount(self._graph.sources, trunk_kbps, len(self._standbys))
        local_kbps = node_kbps.take(state.main_standbys, mode="clip") - site_kbps
        # A standby that has lost trunks would otherwise take back the group of a further standby.
        self._min_standby_counts = [len(standbys) for standbys in self._standbys]
        is_local = is_main & (links["hop"] >= len(trunks)) & (state.nodes["rank"][links["target"]] != STANDBY)
        group_kbps = self._network.sum_by_site(np.bincount(links["source"], spare_kbps * is_local, len(state.nodes)))
        if len(short_trunks) or any(site_kbps[site] > group_kbps[site] for site in short_sites):
            # A further standby holds join headroom for less than a further lease.
            is_lease_avoided = np.any(join_kbps) and self._graph.is_unleased.any()
            is_closed = is_avoided | (self._graph.is_unleased & is_lease_avoided)
            self._limiter.set_shortage(short_trunks, is_closed, _SHORTAGE_MARGIN * self._get_main_egress_kbps())
            budgets_kbps = _MAX_UTILIZATION * self._get_main_egress_kbps() - local_kbps
            free_kbps = self._limit_fan_out(trunk_kbps, np.maximum(budgets_kbps, site_kbps * (site_kbps <= group_kbps)))
            expected_kbps = np.bincount(self._graph.sources, self._estimate_trunk_spare(), len(free_kbps))
            self._error_kbps[:] = 0
            expected_free_kbps = self._estimate_trunk_budgets_kbps() - expected_kbps
            np.subtract(expected_free_kbps, free_kbps, self._error_kbps, where=free_kbps < np.inf)
            self._error_kbps *= expected_kbps.any()
            if not is_lease_avoided:
                self._detach_subtrees(free_kbps < (_MAX_UTILIZATION - 1) * self._get_main_egress_kbps(), trunk_kbps)
            short_sites = {site for site in short_sites if free_kbps[site] < 0 or site_kbps[site] <= group_kbps[site]}
        sites = [site for site in short_sites if 4 * len(self._standbys[site]) < np.diff(state.site_offsets)[site]]
        # A main standby without a group of edges would only have one more standby to feed.
        sites = [site for site in sites if group_kbps[site] > 0 or np.isin(self._standbys[site][1:], senders).any()]
        utilizations = node_kbps / state.nodes["egress_kbps"].clip(1)
        for site in sites:
            # At best, a standby's load is inversely proportional to their number.
            count, edge_count = len(self._standbys[site]), np.diff(state.site_offsets)[site]
            min_count = min(count * utilizations[self._standbys[site]].max(), edge_count / 4)
            self._min_standby_counts[site] = max(count + 1, math.ceil(min_count))
        # An earlier shortage, such as that of a site with few working relays, may have added more than it can feed.
        for site in short_sites.difference(sites):
            standbys, main_kbps = self._standbys[site], state.nodes["egress_kbps"][state.main_standbys[site]]
            is_filled = local_kbps[site] > max(main_kbps, 2 * group_kbps[site])
            if is_filled and not np.isin(standbys[1:], senders).any():
                self._min_standby_counts[site] = int(_MAX_UTILIZATION * len(standbys) / utilizations[standbys[0]])
                sites.append(site)
        self._graph.lease_trunks(self._trees[(self._trees != old_trees) & (self._trees != NO_ARC)])
        return bool(sites) or not np.array_equal(old_trees, self._trees), bool(np.isin(short_trunks, self._trees).any())

    def add_standbys_for_joins(self) -> bool:
        """Add standbys, or move trunks, where a standby lacks egress for its join headroom. Return whether any did."""
        network, state, links = self._network, self._network.state, self._network.links
        headrooms, nodes = state.headrooms[: len(links)], state.nodes
        rates_kbps = links["required_kbps"] + headrooms["protection_kbps"] + headrooms["join_kbps"]
        is_group = (links["hop"] >= len(network.trunks)) & (nodes["rank"][links["target"]] != STANDBY)
        node_kbps, group_kbps = (np.bincount(links["source"], rates_kbps * each, len(nodes)) for each in (1, is_group))
        # A further standby takes only a part of the group of edges.
        is_short = (nodes["rank"] == STANDBY) & (node_kbps > nodes["egress_kbps"]) & (2 * group_kbps > node_kbps)
        counts = np.array([len(standbys) for standbys in self._standbys])
        sites = np.flatnonzero((network.sum_by_site(is_short) > 0) & (4 * (counts + 1) <= np.diff(state.site_offsets)))
        for site in sites:
            self._min_standby_counts[site] = int(counts[site]) + 1
        if len(sites) or not self._is_following_lanes:
            return len(sites) > 0
        # The spare of whole lanes can fill a main standby with its trunks and the further standbys.
        is_full = (nodes["rank"] == STANDBY) & (node_kbps > _MAX_JOIN_UTILIZATION * nodes["egress_kbps"])
        is_hop_full = np.bincount(links["hop"], rates_kbps, len(state.hops)) > state.hops["capacity_kbps"]
        is_short = is_full[links["source"]] & ~is_hop_full[links["hop"]] & (headrooms["join_kbps"] > 0)
        return bool(is_short.any()) and self.relieve_shortage(is_short, headrooms["join_kbps"].astype(np.float64))[0]

    def _detach_subtrees(self, is_overloaded: NDArray[np.bool_], trunk_kbps: Floats) -> None:
        """Remove one trunk of each overloaded site from the trees, once. `update_trees` builds other subtrees."""
        is_open = (self._cost_factors < _MAX_COST_FACTOR) & np.isin(np.arange(len(trunk_kbps)), self._trees)
        for site in np.flatnonzero(is_overloaded):
            if (rates_kbps := trunk_kbps * (is_open & (self._graph.sources == site))).any():
                self._cost_factors[rates_kbps.argmax()] = _MAX_COST_FACTOR
                self._trees[self._trees == rates_kbps.argmax()] = NO_ARC

    def _index_exposures(self) -> None:
        state = self._network.state
        has_source = state.standby_sources != NO_NODE
        self._is_following_lanes = bool(state.channels["follows_lane"].any())  # Then no relay is chosen by its spare.
        if self._settings.protection == Protection.NONE or self._is_following_lanes:
            has_source[:] = False
        keys = state.standby_sources.astype(np.int64) * len(state.main_standbys) + np.arange(len(state.main_standbys))
        unique_keys, rows = np.unique(keys[has_source], return_inverse=True)
        state.exposure_rows[:] = NO_INDEX
        state.exposure_rows[has_source] = rows
        compute_exposures(self._network, len(unique_keys))
