"""The commitments that serve and protect several days of demand, as `relaytree order` computes them.

The planner plans each peak in turn, with the leases of the earlier ones as commitments, until none exceeds them.
See journal/leases.md.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from relaytree.model.errors import InputError
from relaytree.model.plan import Plan, create_empty_plan
from relaytree.model.scenario import Scenario
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Topology, Trunk
from relaytree.planning.availability.site_graph import MAX_LEASE_UTILIZATION
from relaytree.planning.bill import sum_by_trunk
from relaytree.planning.demand.counts import compute_activity_changes, iterate_watching_edge_counts
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.result import PlanResult
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tariffs import Tariffs
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.bill_model.snapshot import compute_first_plan
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S, VideoSettings

# Another day loads the trunks differently, and a running cluster also reserves for moves and for a growing audience.
MARGIN_FACTOR = 1.1
_MAX_PLAN_COUNT = 18  # In all passes over the peaks.
# A further time is planned if a site receives, or an origin sends, this multiple of its rate at the planned ones.
_MIN_PEAK_FACTOR, _EXAMINED_TIME_COUNT, _MAX_PEAK_COUNT = 1.05, 100, 6
_MAX_BISECTION_COUNT = 7
# An order is lowered to its use at most this often. A trunk whose smallest sufficient size is emptier is removed.
_MAX_LOWERING_COUNT, _MIN_KEPT_UTILIZATION = 3, 0.2
# Today's trunks are kept unless others save this share.
_MIN_GAIN = 0.03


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
    # The most of any peak, for delay bounds, egress or `capacity_mbps`.
    refused_pair_count: int
    unprotected_pair_count: int


class _Peak(NamedTuple):
    topology: Topology
    demand: NDArray[Any]
    descriptors: dict[int, Descriptor]


class _Commitments(NamedTuple):
    rates_kbps: Floats  # By trunk.
    peak_kbps: Floats
    cost: float
    refused_pair_count: int = 0
    unprotected_pair_count: int = 0


def compute_order(
    days: Sequence[Scenario], settings: OrderSettings, report_progress: Callable[[str], None]
) -> tuple[Topology, Order]:
    """Return the topology of the first day with the ordered `committed_mbps`, and the description of that order."""
    topology = days[0].topology
    for number, day in enumerate(days, 1):
        if [site.name for site in day.topology.sites] != [site.name for site in topology.sites]:
            raise InputError(f"scenario {number} has other sites than the first; expected the same rows in sites.csv")
    report_progress("Finding the peaks of the demand")
    peaks, search = _select_peaks(days, settings.video), _OrderSearch(topology.trunks, settings, report_progress)
    unlimited = best = search.find_commitments(peaks)
    channels, refused_count = _list_channels_by_value(peaks), 0
    if best.cost > settings.budget:
        no_kbps = np.zeros(len(topology.trunks))
        min_count, refused_count, best = 0, len(channels), _Commitments(no_kbps, no_kbps, 0.0)
        for _ in range(_MAX_BISECTION_COUNT):
            if (count := (min_count + refused_count) // 2) == min_count:
                break
            names = {channel.channel for channel in channels[:count]}
            trial = search.raise_commitments([_remove_channels(peak, names) for peak in peaks], settings.budget)
            if trial.cost > settings.budget:
                min_count = count
            else:
                refused_count, best = count, trial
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
    counts = best.refused_pair_count, best.unprotected_pair_count
    order = Order(best.cost, previous_cost, unlimited.cost, rows, channels[:refused_count], *counts)
    return replace(topology, trunks=tuple(ordered_trunks)), order


def _select_peaks(days: Sequence[Scenario], video: VideoSettings) -> list[_Peak]:
    """Return the peak of all demand, and then the times at which single sites or origins exceed those before."""
    moments, rows, day_peaks = list[tuple[int, float]](), [], []
    for index, day in enumerate(days):
        rates_kbps = np.array([channel.bitrate_kbps for channel in day.topology.channels])
        roots = np.array([day.topology.nodes[channel.origin].site for channel in day.topology.channels], np.intp)
        row_times_s = np.append(0, day.demand["time_s"])
        sums_kbps = np.append(0, np.cumsum(compute_activity_changes(day) * rates_kbps[day.demand["channel"]]))
        peak_time_s = row_times_s[(sums_kbps * np.append(np.diff(row_times_s) > 0, True)).argmax()]
        times_s = np.unique(
            np.append(np.quantile(np.unique(row_times_s), np.linspace(0, 1, _EXAMINED_TIME_COUNT)), peak_time_s)
        )
        day_peaks.append(len(moments) + int(np.searchsorted(times_s, peak_time_s)))
        moments += [(index, time_s) for time_s in times_s.tolist()]
        for counts in iterate_watching_edge_counts(day, times_s):
            sent_kbps = np.bincount(roots, rates_kbps * counts.any(axis=1), counts.shape[1])
            rows.append(np.append(rates_kbps @ (counts > 0), sent_kbps))
    site_kbps = np.array(rows)
    selected = [max(day_peaks, key=lambda row: site_kbps[row].sum())]
    while len(selected) < _MAX_PEAK_COUNT:
        excess_kbps = (site_kbps - _MIN_PEAK_FACTOR * site_kbps[selected].max(axis=0)).clip(0).sum(axis=1)
        if not excess_kbps.any():
            break
        selected.append(int(excess_kbps.argmax()))
    descriptors = {
        index: Origins(days[index].topology.channels, video, DEFAULT_STREAM_AGE_S).pop_descriptors()
        for index in {moments[row][0] for row in selected}
    }
    return [
        _Peak(days[index].topology, days[index].get_demand_at(time_s), descriptors[index])
        for index, time_s in (moments[row] for row in selected)
    ]


def _list_channels_by_value(peaks: Sequence[_Peak]) -> list[RefusedChannel]:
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


def _remove_channels(peak: _Peak, names: set[str]) -> _Peak:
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

    def find_commitments(self, peaks: Sequence[_Peak]) -> _Commitments:
        """Return the cheaper of an order from nothing and of one that starts from the trunks of today's contract."""
        best = self.raise_commitments(peaks, math.inf)
        for _ in range(_MAX_LOWERING_COUNT):
            if (trial := self._lower_commitments(peaks, best)) is best:
                break
            best = trial
        is_contracted = np.array([trunk.committed_mbps > 0 for trunk in self._trunks], np.bool_)
        if is_contracted.any():
            kept = self.raise_commitments(peaks, max_cost := best.cost / (1 - _MIN_GAIN), is_contracted)
            if kept.cost <= max_cost and kept[3:] <= best[3:]:
                return kept
        return best

    def _lower_commitments(self, peaks: Sequence[_Peak], old: _Commitments) -> _Commitments:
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
        return trial if trial.cost < old.cost and trial[3:] <= old[3:] else old

    def raise_commitments(
        self, peaks: Sequence[_Peak], max_cost: float, is_preferred: Any = False, min_kbps: Floats | float = 0.0
    ) -> _Commitments:
        """Return commitments from `min_kbps` that hold every peak, or the first ones that cost more than `max_cost`."""
        rates_kbps = np.zeros(len(self._trunks)) + min_kbps
        for _ in range(_MAX_PLAN_COUNT // len(peaks)):
            old_kbps, results = rates_kbps, []
            for peak in peaks:
                # The least commitment makes the planner prefer a trunk.
                planned_kbps = rates_kbps if rates_kbps.any() else rates_kbps + is_preferred
                results.append(result := self._plan_peak(peak, planned_kbps))
                rates_kbps = np.maximum(rates_kbps, self._compute_required_kbps(result.plan))
                if (cost := float(self._prices @ rates_kbps) / 1000) > max_cost:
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

    def _plan_peak(self, peak: _Peak, committed_kbps: Floats) -> PlanResult:
        """Traffic that is larger by the growth and the margin is planned as leases that are smaller by that factor."""
        factor = self._factor
        self._plan_count += 1
        cost = self._prices @ committed_kbps / 1000
        self._report_progress(f"Planning the peaks: plan {self._plan_count}, with commitments of {cost:,.0f} per month")
        trunks = tuple(
            replace(
                trunk,
                capacity_mbps=trunk.capacity_mbps / self._settings.growth_factor,
                lease_sizes_mbps=tuple(size_mbps / factor for size_mbps in trunk.lease_sizes_mbps),
                min_term_s=0,
                committed_mbps=rate_kbps / 1000 / factor,
            )
            for trunk, rate_kbps in zip(self._trunks, committed_kbps.tolist(), strict=True)
        )
        engine = PlanningEngine(create_empty_plan(replace(peak.topology, trunks=trunks)), self._settings.planner)
        return compute_first_plan(engine, peak.demand, peak.descriptors)

    def _compute_required_kbps(self, plan: Plan) -> Floats:
        """Return the commitments that correspond to the leases and reservations of a result of `_plan_peak`."""
        leased_kbps = {(source, target): rate_kbps for source, target, rate_kbps, _ in plan.leases.tolist()}
        reserved_kbps = sum_by_trunk(plan)
        billed_kbps = np.maximum([leased_kbps.get(trunk.sites, 0.0) for trunk in self._trunks], reserved_kbps)
        required_kbps = np.minimum(self._factor * billed_kbps, self._capacities_kbps)
        return self._tariffs.round_up(np.floor(required_kbps + 1e-3) * (reserved_kbps > 0))
