"""Chooses the trunks to lease. See journal/leases.md.

The first size of a trunk is a fixed charge, so a cheap network has few trunks. Trees take the others, which are
*unleased*, only if those are too slow, full or lost. Simulated annealing opens, closes and swaps single trunks. It
prices a set by routing each origin site's channels along its fastest tree, which also shows whether the bounds hold.
"""

import math
from collections.abc import Generator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.planning.availability.site_graph import MARGIN_SHARES, SiteGraph
from relaytree.planning.lanes.costs import LaneCosts
from relaytree.planning.lanes.demand import LaneDemand
from relaytree.planning.steiner.graph import NO_ARC, Floats
from relaytree.planning.steiner.solver import find_fastest_paths
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import Positions, inline_kernel

_SEED = 1
_SAMPLE_SIZE = 63  # Channels of each origin site: one bit each.
_CANDIDATES_PER_SITE, _RATE_COUNT = 14, 256
# A move takes time in proportion to origin sites times sites. These limit that work in a search and in one step of it.
_MOVES_PER_CANDIDATE, _MAX_SEARCH_WORK, _STEP_WORK = 600, 1.5e8, 2e6
# The first and the last temperature, as shares of the mean cost of a trunk into a site.
_TEMPERATURES = (1.5, 0.03)
# The first and the last cost of a late path in the same unit, and the summed lateness that a result may have.
_LATE_COSTS_PER_MS, _MAX_LATE_MS, _UNREACHABLE_DELAY_MS = (0.015, 0.2), 5.0, 1000.0
# The model misses a trunk's rate by some percent, and a small excess is moved to other trunks later. So a lease is
# priced at the mean over these factors.
_RATE_FACTORS = (0.85, 0.9, 0.95, 1.0, 1.05)
_SPARE_FACTOR = 1.15
_MAX_UTILIZATION, _OVERLOAD_WEIGHT = 0.88, 30.0
# A standby holds the spare of its site's trunks, which may take this share of its free egress.
_MAX_STANDBY_SHARE = 0.45
# Each further lane of a gateway raises the spare below it, by this share of the price of its trunks.
_TRANSIT_WEIGHT = 0.3
# The trunks must suffice when the relays have their load, which lengthens each hop.
_LOADED_SCHEDULING_MS = 17.0
_DETOUR_SHARE = 0.75  # Of the detour that a tree may take. The rest is for slower relays.
# In a running cluster, a further trunk counts with this factor, and other trunks must save this share of the cost.
_NEW_TRUNK_FACTOR, _MIN_GAIN = 1.5, 0.03
# Its search starts at this temperature, which keeps most trunks. A higher one would replace all for a small gain.
_WARM_START_TEMPERATURE = 0.15
_MIN_STEP_COUNT = 20
# A move closes a trunk, swaps it for one with its target, swaps it for one with its source, or opens one.
_CLOSING_SHARE, _TARGET_SWAP_SHARE, _OPENING_SHARE = 0.15, 0.5, 0.1


class _Problem(NamedTuple):
    # By candidate trunk.
    sources: Positions
    targets: Positions
    delays_ms: Floats  # [origin site, candidate]
    costs: Floats  # [candidate, mean rate in units of `rate_step_kbps`]
    # By origin site.
    roots: Positions
    bounds_ms: Floats  # [origin site, site]; infinite where no path is required.
    channel_masks: Positions  # [origin site, site]: the sampled channels that the site requests.
    channel_kbps: Floats  # The mean rate for which each of those stands.
    max_output_kbps: Floats  # By site.
    rate_step_kbps: float
    output_cost_per_kbps: float


@inline_kernel
def _count_bits(word: int) -> int:
    word -= word >> 1 & 0x5555555555555555
    word = (word & 0x3333333333333333) + (word >> 2 & 0x3333333333333333)
    return ((word + (word >> 4) & 0x0F0F0F0F0F0F0F0F) * 0x0101010101010101) >> 56


@njit(cache=True, nogil=True)
def _evaluate_trunks(problem: _Problem, trunks: Positions) -> tuple[float, float]:
    """Return the cost of these candidates, and the summed time by which the origins' fastest paths are late."""
    sources, targets, site_count = problem.sources[trunks], problem.targets[trunks], len(problem.max_output_kbps)
    rates_kbps, late_ms = np.zeros(len(trunks)), 0.0
    arrivals_ms, tree, masks = np.empty(site_count), np.empty(site_count, np.int64), np.empty(site_count, np.int64)
    for row, root in enumerate(problem.roots):
        arrivals_ms[:], tree[:], masks[:], is_changed = math.inf, NO_ARC, 0, True
        arrivals_ms[root], delays_ms = 0.0, problem.delays_ms[row][trunks]
        while is_changed:
            is_changed = False
            for index in range(len(trunks)):
                arrival_ms = arrivals_ms[sources[index]] + delays_ms[index]
                if arrival_ms < arrivals_ms[targets[index]]:
                    arrivals_ms[targets[index]], tree[targets[index]], is_changed = arrival_ms, index, True
        for site in range(site_count):
            if arrivals_ms[site] > problem.bounds_ms[row, site]:
                late_ms += min(arrivals_ms[site] - problem.bounds_ms[row, site], _UNREACHABLE_DELAY_MS)
            mask, ancestor = problem.channel_masks[row, site], site
            while tree[ancestor] != NO_ARC and mask & ~masks[ancestor]:
                masks[ancestor] |= mask
                ancestor = sources[tree[ancestor]]
        for site in range(site_count):
            if tree[site] != NO_ARC:
                rates_kbps[tree[site]] += _count_bits(masks[site]) * problem.channel_kbps[row]
    cost, excess_kbps = 0.0, -problem.max_output_kbps
    for index, trunk in enumerate(trunks):
        cost += problem.costs[trunk, min(int(rates_kbps[index] / problem.rate_step_kbps + 0.5), _RATE_COUNT - 1)]
        excess_kbps[sources[index]] += rates_kbps[index]
    return cost + problem.output_cost_per_kbps * np.maximum(excess_kbps, 0.0).sum(), late_ms


@njit(cache=True, nogil=True)
def _anneal_trunks(
    problem: _Problem,
    trunks: Positions,
    best_trunks: Positions,
    temperature: float,
    late_cost_per_ms: float,
    draws: Floats,
) -> tuple[Positions, Positions]:
    """Try one move for each row of `draws`. Return the last candidates, and the cheapest ones that are not late."""
    cost, late_ms = _evaluate_trunks(problem, trunks)
    cost, best_cost = cost + late_cost_per_ms * late_ms, _evaluate_trunks(problem, best_trunks)[0]
    for kind, added_draw, removed_draw, acceptance_draw in draws:
        added = int(added_draw * len(problem.sources))
        ends = problem.targets if kind < _CLOSING_SHARE + _TARGET_SWAP_SHARE else problem.sources
        removable = trunks if kind < _CLOSING_SHARE else trunks[ends[trunks] == ends[added]]
        trial = trunks
        if kind < 1 - _OPENING_SHARE and len(removable):
            trial = trunks[trunks != removable[int(removed_draw * len(removable))]]
        if kind >= _CLOSING_SHARE and not (trunks == added).any():
            trial = np.append(trial, added)
        trial_cost, late_ms = _evaluate_trunks(problem, trial)
        if late_ms <= _MAX_LATE_MS and trial_cost < best_cost:
            best_trunks, best_cost = trial, trial_cost
        trial_cost += late_cost_per_ms * late_ms
        if trial_cost < cost - temperature * math.log1p(-acceptance_draw):
            trunks, cost = trial, trial_cost
    return trunks, best_trunks


class LeaseSearch:
    def __init__(
        self, network: Network, graph: SiteGraph, demand: LaneDemand, costs: LaneCosts, lane_count: int
    ) -> None:
        self._network, self._graph, self._costs, self._lane_count = network, graph, costs, lane_count
        self._rng, state = np.random.default_rng(_SEED), network.state
        channel_roots = state.nodes["site"][state.channels["origin"]]
        roots = np.unique(channel_roots[demand.channel_kbps > 0]).astype(np.int64)
        members = [np.flatnonzero((channel_roots == root) & (demand.channel_kbps > 0)) for root in roots]
        # An origin site's tightest channel must reach every site with edges, because any may get a viewer.
        channels = np.array([rows[state.channels["delay_bound_ms"][rows].argmin()] for rows in members], np.int32)
        is_terminal = np.tile(np.diff(state.site_offsets) > 0, (len(roots), 1))
        levels, tree_bounds_ms = graph.compute_tree_bounds_ms(channels, is_terminal)
        tree_bounds_ms += _DETOUR_SHARE * graph.compute_lease_detours_ms(channels, tree_bounds_ms) * (levels > 0)
        load_ms = (_LOADED_SCHEDULING_MS - graph.scheduling_ms).clip(0)[graph.sources]
        delays_ms = graph.delays_ms + np.outer(np.take(MARGIN_SHARES, levels), graph.hop_margin_ms + load_ms)
        is_fastest, bounds_ms = np.zeros(len(graph.sources), np.bool_), np.empty(is_terminal.shape)
        for row, root in enumerate(roots.tolist()):
            tree, arrivals_ms = find_fastest_paths(
                graph.create_graph(graph.prices, delays_ms[row] - graph.delays_ms), root
            )
            is_fastest[tree[tree != NO_ARC]] = True
            bounds_ms[row] = np.where(is_terminal[row], (arrivals_ms + 1).clip(tree_bounds_ms[row]), np.inf)
        is_leased = (graph.prepaid_kbps > 0) | (network.tariffs.has_sizes & ~graph.is_unleased)
        self._trunks = np.flatnonzero(
            (is_fastest | is_leased | self._select_cheap_trunks()) & np.isfinite(graph.prices)
        )
        self._fastest, self._current = (np.flatnonzero(values[self._trunks]) for values in (is_fastest, is_leased))
        masks, channel_kbps = zip(*(self._sample_channels(demand, rows) for rows in members), strict=True)
        rate_step_kbps = max(sum(channel_kbps) * _SAMPLE_SIZE, 1.0) / (_RATE_COUNT - 1)
        trunk_costs = self._tabulate_costs(rate_step_kbps)
        trunk_costs[graph.is_unleased[self._trunks]] *= _NEW_TRUNK_FACTOR if len(self._current) else 1
        site_costs = np.full(is_terminal.shape[1], np.inf)
        np.minimum.at(site_costs, graph.targets[self._trunks], trunk_costs[:, _RATE_COUNT // 4])
        self._cost_scale = float(np.mean(site_costs[np.isfinite(site_costs)].tolist() or [0])) or float(
            trunk_costs.max(initial=1)
        )
        self._problem = _Problem(
            sources=graph.sources[self._trunks].astype(np.int64),
            targets=graph.targets[self._trunks].astype(np.int64),
            delays_ms=np.ascontiguousarray(delays_ms[:, self._trunks]),
            costs=trunk_costs,
            roots=roots,
            bounds_ms=bounds_ms,
            channel_masks=np.array(masks),
            channel_kbps=np.array(channel_kbps),
            max_output_kbps=self._estimate_max_outputs_kbps(demand),
            rate_step_kbps=rate_step_kbps,
            output_cost_per_kbps=float(np.median(network.trunks["price"])),
        )

    def _estimate_max_outputs_kbps(self, demand: LaneDemand) -> Floats:
        """Return the mean rate on each site's trunks whose spare its main standby can send beside the local spare."""
        network, model, nodes = self._network, self._costs.model, self._network.state.nodes
        egress_kbps = network.find_max_by_site(nodes["egress_kbps"] * nodes["is_edge"])
        local_kbps = network.sum_by_site(model.size_spare(demand.edge_kbps.sum(axis=0), self._lane_count))
        lane_kbps = model.size_spare(demand.channel_kbps @ demand.site_probabilities, self._lane_count)
        # Further standbys take over the local spare, and each gets a lane's rate from the main one.
        free_kbps = egress_kbps - np.minimum(local_kbps, lane_kbps * np.ceil(local_kbps / egress_kbps.clip(1)))
        max_kbps = _MAX_STANDBY_SHARE * free_kbps.clip(0) / self._costs.compute_failure_shares(self._lane_count)
        return np.where(egress_kbps > 0, max_kbps, np.inf)

    def _select_cheap_trunks(self) -> NDArray[np.bool_]:
        """Return the cheapest trunks into each site, and out of each."""
        is_cheap, prices = np.zeros(len(self._graph.sources), np.bool_), self._network.trunks["price"]
        for sites in (self._graph.sources, self._graph.targets):
            order = np.lexsort((prices, sites))
            is_cheap[order] |= (
                np.arange(len(order)) - np.searchsorted(sites[order], sites[order]) < _CANDIDATES_PER_SITE
            )
        return is_cheap

    def _sample_channels(self, demand: LaneDemand, channels: NDArray[np.intp]) -> tuple[Positions, float]:
        """Return a row of `channel_masks` for `channels`, drawn in proportion to their rates, and its rate unit."""
        site_counts = demand.site_probabilities[channels].sum(axis=1)
        order = np.argsort(site_counts, kind="stable")
        sums_kbps = np.cumsum((demand.channel_kbps[channels] * (site_counts > 0))[order])
        channel_kbps = float(sums_kbps[-1]) / _SAMPLE_SIZE
        sample = channels[order[np.searchsorted(sums_kbps, (np.arange(_SAMPLE_SIZE) + 0.5) * channel_kbps)]]
        probabilities = demand.site_probabilities[sample]
        return (1 << np.arange(_SAMPLE_SIZE)) @ (self._rng.random(probabilities.shape) < probabilities), channel_kbps

    def _tabulate_costs(self, rate_step_kbps: float) -> Floats:
        """Return `_Problem.costs`, without those of the prepaid rates."""
        network, model, trunks, costs = self._network, self._costs.model, self._trunks, self._costs
        records, rates_kbps = network.trunks[trunks], rate_step_kbps * np.arange(_RATE_COUNT)[:, None]
        link_counts = np.ceil(rates_kbps / model.channel_kbps).clip(
            1, costs.count_trunk_links(self._lane_count)[trunks]
        )
        required_kbps = _SPARE_FACTOR * link_counts * model.size_links(rates_kbps / link_counts)
        required_kbps += model.estimate_joins(np.asarray(rates_kbps.T, np.float64))[:, None]
        prepaid_kbps = self._graph.prepaid_kbps[trunks]
        added_kbps = sum(
            (network.tariffs.round_up(factor * required_kbps, trunks) - prepaid_kbps).clip(0)
            for factor in _RATE_FACTORS
        ) / len(_RATE_FACTORS)
        excess_counts = (costs.compute_failure_shares(self._lane_count) * self._lane_count - 1)[records["source_site"]]
        added_kbps += _TRANSIT_WEIGHT * excess_counts.clip(max=1) * ~costs.is_origin_trunk[trunks] * rates_kbps
        added_kbps += _OVERLOAD_WEIGHT * (required_kbps - _MAX_UTILIZATION * records["capacity_kbps"]).clip(0)
        return np.ascontiguousarray((records["price"] * added_kbps).T)

    def iterate_search(self) -> Generator[None, None, NDArray[np.bool_] | None]:
        """Return whether to lease each trunk, or None if no change is worth its moves. Yields between short steps."""
        problem = self._problem
        if len(self._trunks) == 0:
            return None
        current_cost, late_ms = _evaluate_trunks(problem, self._current)
        # The model splits no site's traffic among trunks, so it may see an excess that the planner avoids.
        prepaid_kbps, trunks = self._graph.prepaid_kbps, self._trunks[self._current]
        is_prepaid = prepaid_kbps[trunks].all() and (self._network.lease_targets_kbps <= prepaid_kbps).all()
        if is_prepaid and late_ms < _UNREACHABLE_DELAY_MS:
            return None
        trunks = best_trunks = self._current if late_ms <= _MAX_LATE_MS else np.union1d(self._current, self._fastest)
        move_count = min(_MOVES_PER_CANDIDATE * len(self._trunks), _MAX_SEARCH_WORK / problem.bounds_ms.size)
        step_count = max(math.ceil(move_count * problem.bounds_ms.size / _STEP_WORK), _MIN_STEP_COUNT)
        temperatures, late_costs = _TEMPERATURES, _LATE_COSTS_PER_MS
        if late_ms < _UNREACHABLE_DELAY_MS:
            trunks = self._current
            temperatures, late_costs = (_WARM_START_TEMPERATURE, temperatures[1]), (late_costs[1], late_costs[1])
        schedule = [np.geomspace(*ends, step_count) * self._cost_scale for ends in (temperatures, late_costs)]
        for temperature, late_cost_per_ms in zip(*schedule, strict=True):
            draws = self._rng.random((math.ceil(move_count / step_count), 4))
            trunks, best_trunks = _anneal_trunks(problem, trunks, best_trunks, temperature, late_cost_per_ms, draws)
            yield
        prepaid_cost = float(self._network.trunks["price"] @ prepaid_kbps)
        gain = current_cost - _evaluate_trunks(problem, best_trunks)[0]
        if late_ms <= _MAX_LATE_MS and gain <= _MIN_GAIN * (current_cost + prepaid_cost):
            return None
        return np.isin(np.arange(len(self._graph.sources)), self._trunks[best_trunks])
