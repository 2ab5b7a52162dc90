"""The commitments that serve and protect several days of demand, as `relaytree order` computes them.

The planner plans each peak in turn, with the leases of the earlier ones as commitments, until none exceeds them.
Those plans have a margin, and so other routes than the real ones. Every day is therefore verified without it.
See journal/leases.md.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from relaytree.model.errors import InputError
from relaytree.model.plan import Plan, create_empty_plan
from relaytree.model.scenario import Scenario
from relaytree.model.topology import Topology, Trunk
from relaytree.planning.availability.site_graph import MAX_LEASE_UTILIZATION
from relaytree.planning.bill import sum_by_trunk
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.result import PlanResult
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tariffs import Tariffs
from relaytree.testbed.bill_model.demand_peaks import Peak, select_peaks
from relaytree.testbed.bill_model.snapshot import compute_first_plan
from relaytree.testbed.video.settings import VideoSettings

# Another day loads the trunks differently, and a running cluster also reserves for moves and for a growing audience.
MARGIN_FACTOR = 1.1
_MAX_PLAN_COUNT = 18  # In all passes over the peaks.
_MAX_SEARCHED_PEAK_COUNT = 6  # The others raise the commitments only where their verification requires that.
_MAX_VERIFICATION_PASS_COUNT = 8
# With the commitments as capacities, a trunk from this utilization on may be the cause of a shortage.
_MIN_FULL_UTILIZATION = 0.9
_MAX_BISECTION_COUNT = 7
# An order is lowered to its use at most this often. A trunk whose smallest sufficient size is emptier is removed.
_MAX_LOWERING_COUNT, _MIN_KEPT_UTILIZATION = 3, 0.2
# Today's trunks are kept unless others save this share.
_MIN_GAIN = 0.03
_ROUNDING_KBPS = 1e-3


@dataclass(frozen=True)
class OrderSettings:
    planner: PlannerSettings
    video: VideoSettings
    growth_factor: float = 1.0
    budget: float = math.inf  # Per month, for the commitments.


class OrderedTrunk(msgspec.Struct):
    source_site: str
    target_site: str
    committed_mbps: float
    monthly_cost: float
    peak_mbps: float  # The highest reservation of the planned peaks, without growth.
    change_mbps: float  # From today's commitment.


class RefusedChannel(msgspec.Struct):
    channel: str
    priority: int
    viewer_count: int  # At its largest peak.


class Order(msgspec.Struct):
    monthly_cost: float
    previous_monthly_cost: float
    unlimited_monthly_cost: float  # Without the budget.
    trunks: list[OrderedTrunk]  # Those that today's contract or the order has.
    refused_channels: list[RefusedChannel]  # For the budget, in the order in which they were left out.
    # The most of any peak, with `capacity_mbps` as it is or lowered to the commitments.
    refused_pair_count: int
    unprotected_pair_count: int
    exceeded_trunk_count: int  # Those on which a peak still reserves or leases more than the commitment.


class _Commitments(NamedTuple):
    rates_kbps: Floats  # By trunk.
    peak_kbps: Floats
    cost: float
    refused_pair_count: int = 0
    unprotected_pair_count: int = 0
    exceeded_trunk_count: int = 0


def compute_order(
    days: Sequence[Scenario], settings: OrderSettings, report_progress: Callable[[str], None]
) -> tuple[Topology, Order]:
    """Return the topology of the first day with the ordered `committed_mbps`, and the description of that order."""
    topology = days[0].topology
    for number, day in enumerate(days, 1):
        if [site.name for site in day.topology.sites] != [site.name for site in topology.sites]:
            raise InputError(f"scenario {number} has other sites than the first; expected the same rows in sites.csv")
    report_progress("Finding the peaks of the demand")
    peaks, day_peaks = select_peaks(days, settings.video)
    all_peaks, peaks = peaks + day_peaks, peaks[:_MAX_SEARCHED_PEAK_COUNT]
    search = _OrderSearch(topology.trunks, settings, report_progress)
    unlimited = best = search.verify_commitments(all_peaks, search.find_commitments(peaks).rates_kbps, math.inf)
    contract_kbps = Tariffs(topology.trunks).committed_kbps
    if 0 < search.compute_cost(contract_kbps) <= settings.budget < best.cost:
        contract = search.verify_commitments(all_peaks, contract_kbps, settings.budget)
        if contract.cost <= settings.budget and _is_as_complete(contract, best):
            unlimited = best = contract
    channels, refused_count = _list_channels_by_value(all_peaks), 0
    if best.cost > settings.budget:
        refused_count, best = _fit_budget(search, all_peaks, channels, settings.budget, unlimited)
    ordered_trunks, rows = [], []
    for trunk, rate_kbps, peak_kbps in zip(
        topology.trunks, best.rates_kbps.tolist(), best.peak_kbps.tolist(), strict=True
    ):
        ordered_trunks.append(replace(trunk, committed_mbps=(rate_mbps := rate_kbps / 1000)))
        if rate_mbps or trunk.committed_mbps:
            values = rate_mbps, rate_mbps * trunk.price_per_mbps, peak_kbps / 1000, rate_mbps - trunk.committed_mbps
            rows.append(
                OrderedTrunk(topology.sites[trunk.source_site].name, topology.sites[trunk.target_site].name, *values)
            )
    previous_cost = sum(trunk.committed_mbps * trunk.price_per_mbps for trunk in topology.trunks)
    counts = best.refused_pair_count, best.unprotected_pair_count, best.exceeded_trunk_count
    order = Order(best.cost, previous_cost, unlimited.cost, rows, channels[:refused_count], *counts)
    return replace(topology, trunks=tuple(ordered_trunks)), order


def _is_as_complete(commitments: _Commitments, other: _Commitments) -> bool:
    return commitments[3:5] <= other[3:5] and commitments.exceeded_trunk_count <= other.exceeded_trunk_count


def _fit_budget(
    search: "_OrderSearch",
    peaks: Sequence[Peak],
    channels: list[RefusedChannel],
    budget: float,
    unlimited: _Commitments,
) -> tuple[int, _Commitments]:
    """Return how many of the first `channels` are left out, and the commitments for the others."""
    no_kbps = np.zeros(len(unlimited.rates_kbps))
    min_count, refused_count, best = 0, len(channels), _Commitments(no_kbps, no_kbps, 0.0)
    for _ in range(_MAX_BISECTION_COUNT):
        if (count := (min_count + refused_count) // 2) == min_count:
            break
        names = {channel.channel for channel in channels[:count]}
        reduced_peaks = [_remove_channels(peak, names) for peak in peaks]
        trial = search.raise_commitments(reduced_peaks[:_MAX_SEARCHED_PEAK_COUNT], budget)
        if trial.cost <= budget:
            trial = search.verify_commitments(reduced_peaks, trial.rates_kbps, budget)
        if trial.cost > budget:
            min_count = count
        else:
            refused_count, best = count, trial
    return refused_count, best


def _list_channels_by_value(peaks: Sequence[Peak]) -> list[RefusedChannel]:
    """Return the watched channels in the planner's order of refusal: by priority, then by viewers per kbit/s."""
    viewer_counts = Counter[str]()
    for topology, demand, _ in peaks:
        counts = np.bincount(demand["channel"], demand["viewers"], len(topology.channels)).astype(np.int64).tolist()
        viewer_counts |= Counter(
            {channel.name: count for channel, count in zip(topology.channels, counts, strict=True)}
        )
    channels = {channel.name: channel for peak in reversed(peaks) for channel in peak.topology.channels}
    names = sorted(
        viewer_counts, key=lambda name: (channels[name].priority, viewer_counts[name] / channels[name].bitrate_kbps)
    )
    return [RefusedChannel(name, channels[name].priority, viewer_counts[name]) for name in names]


def _remove_channels(peak: Peak, names: set[str]) -> Peak:
    channels = tuple(replace(channel, is_removed=channel.name in names) for channel in peak.topology.channels)
    is_removed = np.array([channel.is_removed for channel in channels])
    return peak._replace(
        topology=replace(peak.topology, channels=channels), demand=peak.demand[~is_removed[peak.demand["channel"]]]
    )


class _OrderSearch:
    def __init__(
        self, trunks: Sequence[Trunk], settings: OrderSettings, report_progress: Callable[[str], None]
    ) -> None:
        self._trunks, self._settings, self._report_progress = trunks, settings, report_progress
        self._tariffs = Tariffs([replace(trunk, committed_mbps=0) for trunk in trunks])
        self._prices = np.array([trunk.price_per_mbps for trunk in trunks])
        self._capacities_kbps = np.array([1000 * trunk.capacity_mbps for trunk in trunks])
        self._factor, self._plan_count = settings.growth_factor * MARGIN_FACTOR, 0

    def find_commitments(self, peaks: Sequence[Peak]) -> _Commitments:
        """Return the cheaper of an order from nothing and of one that starts from the trunks of today's contract."""
        best = self.raise_commitments(peaks, math.inf)
        for _ in range(_MAX_LOWERING_COUNT):
            if (trial := self._lower_commitments(peaks, best)) is best:
                break
            best = trial
        if not (contract_kbps := Tariffs(self._trunks).committed_kbps).any():
            return best
        max_cost = min(best.cost / (1 - _MIN_GAIN), max(self._settings.budget, best.cost))
        trials = (
            self.raise_commitments(peaks, max_cost, min_kbps=contract_kbps),
            self.raise_commitments(peaks, max_cost, contract_kbps > 0),
        )
        kept = [trial for trial in trials if trial.cost <= max_cost and _is_as_complete(trial, best)]
        return min(kept, key=lambda trial: trial.cost, default=best)

    def verify_commitments(self, peaks: Sequence[Peak], rates_kbps: Floats, max_cost: float) -> _Commitments:
        """Raise `rates_kbps` until the real plans of all `peaks` fit them, or until they cost more than `max_cost`.

        A raise changes the routes, so every peak is planned again after the last one.
        """
        results = list[_Commitments]()
        for index, peak in enumerate(itertools.cycle(peaks)):
            result, required_kbps = self._verify_peak(peak, rates_kbps)
            results.append(result)
            if index < _MAX_VERIFICATION_PASS_COUNT * len(peaks) and (required_kbps > rates_kbps).any():
                rates_kbps, results = np.maximum(rates_kbps, required_kbps), []
                if (cost := self.compute_cost(rates_kbps)) > max_cost:
                    return _Commitments(rates_kbps, rates_kbps, cost)
            if len(results) == len(peaks):
                break
        peak_kbps = np.max([result.peak_kbps for result in results], axis=0)
        counts = np.max([result[3:] for result in results], axis=0).tolist()
        return _Commitments(rates_kbps, peak_kbps, self.compute_cost(rates_kbps), *counts)

    def compute_cost(self, rates_kbps: Floats) -> float:
        return float(self._prices @ rates_kbps) / 1000

    def _verify_peak(self, peak: Peak, rates_kbps: Floats) -> tuple[_Commitments, Floats]:
        """Plan `peak` on the commitments `rates_kbps`, also as capacities. The second result has required raises."""
        growth_factor = self._settings.growth_factor
        result = self._plan_peak(peak, rates_kbps, growth_factor, has_terms=True)
        reserved_kbps, counts = sum_by_trunk(result.plan), _count_failed_pairs(result)
        billed_kbps = growth_factor * self._compute_billed_kbps(result.plan)
        is_short = is_exceeded = billed_kbps > rates_kbps + growth_factor * _ROUNDING_KBPS
        required_kbps = np.where(self._tariffs.has_sizes, billed_kbps - _ROUNDING_KBPS, MARGIN_FACTOR * billed_kbps)
        limited = self._plan_peak(peak, rates_kbps, growth_factor, has_terms=True, is_limited=True)
        if not is_exceeded.any() and _count_failed_pairs(limited) > counts:
            # A full trunk costs more, so these routes differ. Without a full one, the first plan's fullest get room.
            used_kbps = growth_factor * np.maximum(sum_by_trunk(limited.plan), reserved_kbps)
            utilizations = used_kbps / rates_kbps.clip(1) * (rates_kbps < self._capacities_kbps)
            is_short = (utilizations > 0) & (utilizations >= _MIN_FULL_UTILIZATION * min(utilizations.max(), 1))
            required_kbps = np.where(self._tariffs.has_sizes, rates_kbps + 1, MARGIN_FACTOR * rates_kbps)
        required_kbps = self._tariffs.round_up(np.minimum(required_kbps, self._capacities_kbps) * is_short)
        refused_count, unprotected_count = map(max, counts, _count_failed_pairs(limited))
        values = refused_count, unprotected_count, int(is_exceeded.sum())
        return _Commitments(rates_kbps, reserved_kbps, self.compute_cost(rates_kbps), *values), required_kbps

    def _lower_commitments(self, peaks: Sequence[Peak], old: _Commitments) -> _Commitments:
        """Start again from what the last plans have used, and return the result if it costs less.

        Each raise stays, although later plans may take other trunks. A plan also divides an origin site's channels to
        avoid a larger size, which a later peak may require anyway. That site then keeps only its largest trunk.
        """
        sources, targets = np.array([trunk.sites for trunk in self._trunks], np.intp).reshape(-1, 2).T
        used_kbps = self._tariffs.round_up(self._factor * old.peak_kbps / MAX_LEASE_UTILIZATION)
        is_used = old.peak_kbps > _MIN_KEPT_UTILIZATION * used_kbps
        rates_kbps = np.minimum(old.rates_kbps, used_kbps) * is_used
        for site in np.setdiff1d(sources[rates_kbps > 0], targets[rates_kbps > 0]):
            trunks = np.flatnonzero(sources == site)
            largest_trunk = trunks[rates_kbps[trunks].argmax()]
            if self._factor * old.peak_kbps[trunks].sum() <= rates_kbps[largest_trunk]:
                rates_kbps[trunks[trunks != largest_trunk]] = 0
        if np.array_equal(rates_kbps, old.rates_kbps):
            return old
        trial = self.raise_commitments(peaks, old.cost, min_kbps=rates_kbps)
        return trial if trial.cost < old.cost and _is_as_complete(trial, old) else old

    def raise_commitments(
        self, peaks: Sequence[Peak], max_cost: float, is_preferred: Any = False, min_kbps: Floats | float = 0.0
    ) -> _Commitments:
        """Return commitments from `min_kbps` that hold every peak, or the first ones that cost more than `max_cost`."""
        rates_kbps = np.zeros(len(self._trunks)) + min_kbps
        for _ in range(_MAX_PLAN_COUNT // len(peaks)):
            old_kbps, results = rates_kbps, []
            for peak in peaks:
                # The least commitment makes the planner prefer a trunk.
                planned_kbps = rates_kbps if rates_kbps.any() else rates_kbps + is_preferred
                results.append(result := self._plan_peak(peak, planned_kbps, self._factor))
                rates_kbps = np.maximum(rates_kbps, self._compute_required_kbps(result.plan))
                if (cost := self.compute_cost(rates_kbps)) > max_cost:
                    return _Commitments(rates_kbps, rates_kbps, cost)
            if np.array_equal(old_kbps, rates_kbps):
                break
        return _Commitments(
            rates_kbps,
            np.max([sum_by_trunk(result.plan) for result in results], axis=0),
            cost,
            max(result.statistics.refused_pair_count for result in results),
            max(result.statistics.unprotected_pair_count for result in results),
        )

    def _plan_peak(
        self, peak: Peak, committed_kbps: Floats, factor: float, has_terms: bool = False, is_limited: bool = False
    ) -> PlanResult:
        """Traffic that is larger by `factor` is planned as leases that are smaller by it.

        With `is_limited`, no trunk has more capacity than its commitment.
        """
        self._plan_count += 1
        cost, growth_factor = self.compute_cost(committed_kbps), self._settings.growth_factor
        self._report_progress(f"Planning the peaks: plan {self._plan_count}, with commitments of {cost:,.0f} per month")
        trunks = tuple(
            replace(
                trunk,
                capacity_mbps=min(trunk.capacity_mbps, rate_kbps / 1000 if is_limited else math.inf) / growth_factor,
                lease_sizes_mbps=tuple(size_mbps / factor for size_mbps in trunk.lease_sizes_mbps),
                min_term_s=trunk.min_term_s * has_terms,
                committed_mbps=rate_kbps / 1000 / factor,
            )
            for trunk, rate_kbps in zip(self._trunks, committed_kbps.tolist(), strict=True)
        )
        engine = PlanningEngine(create_empty_plan(replace(peak.topology, trunks=trunks)), self._settings.planner)
        return compute_first_plan(engine, peak.demand, peak.descriptors)

    def _compute_billed_kbps(self, plan: Plan) -> Floats:
        leased_kbps = {(source, target): rate_kbps for source, target, rate_kbps, _ in plan.leases.tolist()}
        return np.asarray(np.maximum([leased_kbps.get(trunk.sites, 0.0) for trunk in self._trunks], sum_by_trunk(plan)))

    def _compute_required_kbps(self, plan: Plan) -> Floats:
        """Return the commitments that correspond to the leases and reservations of a plan with the margin."""
        required_kbps = np.minimum(self._factor * self._compute_billed_kbps(plan), self._capacities_kbps)
        return self._tariffs.round_up(np.floor(required_kbps + _ROUNDING_KBPS) * (sum_by_trunk(plan) > 0))


def _count_failed_pairs(result: PlanResult) -> tuple[int, int]:
    return int(result.statistics.refused_pair_count), int(result.statistics.unprotected_pair_count)
