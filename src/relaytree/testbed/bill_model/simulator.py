"""Plays a scenario's demand through the planning engine and the nodes' admission rules, in virtual time.

Reports, planning, saving and distribution each take time, so joins race with epochs as in a cluster. Nodes and trunks
do not fail; `relaytree run` plays faults.
"""

import math
import sched
import statistics
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.link_floor import WINDOW_S
from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import Plan, create_empty_plan, find_refused_pairs
from relaytree.model.scenario import Scenario
from relaytree.model.sizing import Descriptor
from relaytree.node.timing import OVERLAP_DURATION_S
from relaytree.planning.bill import list_leases
from relaytree.planning.demand.counts import count_by_site
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.origins.virtual_origins import list_declared_publishers
from relaytree.planning.planner import BRANCHES_PER_SIZING_STEP
from relaytree.planning.result import PlanResult
from relaytree.planning.steiner.lease_bound import LeaseBound
from relaytree.planning.steiner.lower_bound import LowerBound
from relaytree.testbed.bill_model.billing import BillMeter
from relaytree.testbed.bill_model.frames import FramePlayer
from relaytree.testbed.bill_model.link_monitors import LinkMonitors, RatesBySource
from relaytree.testbed.bill_model.network import Indexes, Network
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.bill_model.policing import Policers
from relaytree.testbed.bill_model.repairs import find_unrepaired_pairs
from relaytree.testbed.bill_model.report import (
    DelayCheck,
    FullPlan,
    Outage,
    Overload,
    PlanningTimes,
    Sample,
    SimulationReport,
)
from relaytree.testbed.bill_model.snapshot import apply_active_origins, compute_first_plan
from relaytree.testbed.bill_model.steering import Steering, add_viewer_capacities
from relaytree.testbed.bill_model.viewers import Viewers
from relaytree.testbed.load.timing import PUBLISHER_LEAD_S
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S, VideoSettings, scale_bitrates

_TICK_S = 0.1
# The lower bound of a sample takes time in proportion to channels times sites, so large scenarios get fewer samples.
_SAMPLE_INTERVAL_COUNT_RANGE, _MAX_SAMPLED_CELL_COUNT = (3, 120), 20_000_000
_TICKS_PER_REPORT = round(REPORT_INTERVAL_S / _TICK_S)
_REPORT_LATENCY_S = 0.05
_SAVE_LATENCY_S = 0.02
_DISTRIBUTION_LATENCY_S = 0.05
_OVERLAP_DURATION_S = 0.2  # For which a moved branch keeps its old subscription.
# Planning time is modelled, so that a run is reproducible: a fixed part, and a part per (channel, edge) pair.
_BASE_PLANNING_TIME_S = 0.01
_STEP_TIME_PER_PAIR_S = 0.06e-6
_SIZING_TIME_PER_PAIR_S = 0.2e-6  # Of a step that sizes all of the headroom.

_RouteReport = tuple[int, list[tuple[int, int, int]]]  # The arguments of `PlanningEngine.report_routes`.


@dataclass(frozen=True)
class SimulationSettings:
    duration_s: float
    outage_start_s: float = math.inf  # The planner neither receives reports nor plans from then on ...
    outage_duration_s: float = 30.0  # ... for this long.
    delay_check_count: int = 2  # The number of equal intervals whose delays are reported. 0 sends no frames.
    video: VideoSettings = field(default_factory=VideoSettings)
    stream_age_s: float = DEFAULT_STREAM_AGE_S
    node_delay_s: float = 0.0  # Added to the planned scheduling delay at every node.
    is_steered: bool = False  # Read by `simulate_scenario`.
    # If positive, the cluster starts without streams and viewers, as in `relaytree run`. It replaces `stream_age_s`.
    warm_up_s: float = 0.0

    @property
    def start_time_s(self) -> float:
        return -round(self.warm_up_s + PUBLISHER_LEAD_S, 1) if self.warm_up_s else 0.0


def simulate_scenario(
    scenario: Scenario,
    settings: SimulationSettings,
    create_engine: Callable[[Plan], PlanningEngine] = PlanningEngine,
    report_progress: Callable[[float], None] = lambda time_s: None,
) -> SimulationReport:
    """`create_engine` takes an empty plan. `report_progress` is called with the virtual time of each tick."""
    home_plan = None
    if settings.is_steered:
        scenario = add_viewer_capacities(scenario)
        home_plan = create_empty_plan(scenario.topology)
    if settings.is_steered and not settings.warm_up_s:
        descriptors = Origins(scenario.topology.channels, settings.video, settings.stream_age_s).pop_descriptors()
        home_plan = compute_steered_plan(scenario, create_engine, descriptors).plan
    # The saved state has the lanes, so the first plan keeps their gateways, which have the viewers.
    planner_state = b"" if home_plan is None else home_plan.planner_state
    engine = create_engine(replace(create_empty_plan(scenario.topology), planner_state=planner_state))
    return Simulator(scenario, engine, settings, home_plan).run_scenario(report_progress)


def compute_steered_plan(
    scenario: Scenario, create_engine: Callable[[Plan], PlanningEngine], descriptors: dict[int, Descriptor]
) -> PlanResult:
    """Return a first plan for viewers that are steered to the home edges of the unsteered first plan."""
    empty_plan = create_empty_plan(scenario.topology)
    result = compute_first_plan(create_engine(empty_plan), scenario.get_demand_at(0.0), descriptors)
    demand = Steering(scenario, result.plan).place_initial_viewers()
    return compute_first_plan(_declare_steering(create_engine(empty_plan)), demand, descriptors)


def _declare_steering(engine: PlanningEngine) -> PlanningEngine:
    for node in range(len(engine.plan.topology.nodes)):
        engine.set_steered_percent(node, 100)
    return engine


def _spread_initial_demand(scenario: Scenario, settings: SimulationSettings) -> Scenario:
    """Move the rows of time 0 to random times in the first half of the warm-up."""
    rows = scenario.get_demand_at(0.0)
    rows = rows[np.random.default_rng(settings.video.seed).permutation(len(rows))]
    rows["time_s"] = np.linspace(-settings.warm_up_s, -settings.warm_up_s / 2, len(rows))
    return Scenario(scenario.topology, np.concatenate([rows, scenario.demand[scenario.demand["time_s"] > 0]]))


class Simulator:
    """One run. `engine` must be new. With a `home_plan`, viewers are steered, and were by that plan before time 0."""

    def __init__(
        self, scenario: Scenario, engine: PlanningEngine, settings: SimulationSettings, home_plan: Plan | None = None
    ) -> None:
        scenario = _spread_initial_demand(scenario, settings) if settings.warm_up_s else scenario
        self._scenario, self._engine, self._settings = scenario, engine, settings
        self._now_s, self._start_wall_time_s = settings.start_time_s, time.perf_counter()
        self._scheduler = sched.scheduler(lambda: self._now_s, self._advance_time)
        self._row_times_s = np.ascontiguousarray(scenario.demand["time_s"])
        self._played_row_count, self._unreported_rows = self._count_rows_until(self._now_s), scenario.demand[:0]
        self._publishers = list_declared_publishers(scenario.topology)
        self._metro_bounds: list[float] = []  # By sample, with steering.
        self._lease_bounds: list[float] = []
        self._samples: list[Sample] = []
        self._delay_checks: list[DelayCheck] = []
        self._full_plans: list[FullPlan] = []
        self._epoch_count = self._moved_branch_count = 0
        self._overloads: dict[tuple[int, int], Overload] = {}
        self._cause_counts: Counter[str] = Counter()
        self._planning_times_s: dict[bool, list[float]] = {True: [], False: []}  # By PlanStatistics.is_full.
        self._is_planning = self._has_excess = False
        self._outage = Outage(settings.outage_start_s, settings.outage_duration_s)
        self._deferred_inputs: list[tuple[Callable[..., None], tuple[Any, ...]]] = []

        stream_age_s = 0.0 if settings.warm_up_s else settings.stream_age_s
        history_s, channels = min(stream_age_s, WINDOW_S), scenario.topology.channels
        has_terms = any(trunk.min_term_s for trunk in scenario.topology.trunks)  # Guesses must not raise those leases.
        self._origins = Origins(channels, settings.video, stream_age_s - history_s, self._now_s - history_s, has_terms)
        earlier_frames = self._origins.publish_frames(self._now_s)
        self._steering = None if home_plan is None else Steering(scenario, home_plan)
        if self._steering is None:
            demand = scenario.get_demand_at(self._now_s)
        else:
            demand, engine = self._steering.place_initial_viewers(self._now_s), _declare_steering(engine)
        start_time_s = time.perf_counter()
        self._result = compute_first_plan(engine, demand, self._origins.pop_descriptors())
        self._first_planning_time_s = time.perf_counter() - start_time_s
        self._meter, self._network = BillMeter(self._result), Network(self._result.plan)
        self._acknowledged_plan = self._result.plan  # The latest one for which the planner has the senders' reports.
        self._count_epoch(self._result)
        self._create_bounds(self._result.plan)
        self._viewers = Viewers(self._network)
        is_refused = find_refused_pairs(self._result.plan, demand["channel"], demand["edge"])
        self._viewers.apply_demand(demand[~is_refused], 0.0)
        self._viewers.apply_demand(demand[is_refused], 0.0)
        self._viewers.retry_requests(0.0)
        self._frames = FramePlayer(self._network, settings.node_delay_s, self._now_s)
        self._policers = Policers(len(scenario.topology.channels))
        self._monitors = LinkMonitors(self._network, self._frames, self._now_s, earlier_frames)
        if self._steering is not None:
            self._steering.adopt_plan(self._result.plan)

    def run_scenario(self, report_progress: Callable[[float], None] = lambda time_s: None) -> SimulationReport:
        """Play the demand, and call `report_progress` with the virtual time of each tick."""
        duration_s, scheduler = self._settings.duration_s, self._scheduler
        self._schedule_call(-self._now_s, self._start_billing)
        self._schedule_call(0.0, self._handle_tick, round(self._now_s / _TICK_S), report_progress)
        self._schedule_call(0.0, self._send_acknowledgements)
        self._schedule_call(OVERLAP_DURATION_S, self._return_to_primary_parents)
        cell_count = max(len(self._scenario.topology.channels) * len(self._scenario.topology.sites), 1)
        interval_count = np.clip(_MAX_SAMPLED_CELL_COUNT // cell_count, *_SAMPLE_INTERVAL_COUNT_RANGE)
        for time_s in np.linspace(0, duration_s, min(interval_count, math.ceil(duration_s)) + 1).tolist():
            scheduler.enterabs(time_s, 1, self._record_sample)
        for time_s in np.unique(np.linspace(0, duration_s, self._settings.delay_check_count + 1)[1:]).tolist():
            scheduler.enterabs(time_s - _TICK_S / 100, 1, self._check_delays)
        if self._outage.start_s < duration_s:
            end_time_s = min(self._outage.start_s + self._outage.duration_s, duration_s)
            scheduler.enterabs(end_time_s - _TICK_S / 100, 1, self._check_repairs)
        scheduler.run()
        return self._create_report()

    def _advance_time(self, elapsed_s: float) -> None:
        self._now_s += elapsed_s

    def _schedule_call(self, delay_s: float, function: Callable[..., None], *arguments: Any) -> None:
        if self._now_s + delay_s <= self._settings.duration_s:
            self._scheduler.enter(delay_s, 0, function, arguments)

    def _count_rows_until(self, time_s: float) -> int:
        return int(np.searchsorted(self._row_times_s, time_s + 1e-9, side="right"))

    # The nodes.

    def _handle_tick(self, tick: int, report_progress: Callable[[float], None]) -> None:
        report_progress(self._now_s)
        viewers, row_count = self._viewers, self._count_rows_until(self._now_s)
        viewers.has_leader = not self._is_in_outage()
        viewers.end_refused_pairs([], self._now_s)
        viewers.retry_requests(self._now_s)
        request_count, blocked_count = viewers.request_count, viewers.blocked_count
        span, self._played_row_count = slice(self._played_row_count, row_count), row_count
        rows = self._scenario.demand[span] if self._steering is None else self._steering.steer_rows(span, self._now_s)
        viewers.apply_demand(rows, self._now_s)
        if self._is_in_outage():
            join_count = viewers.request_count - request_count
            self._outage.join_count += join_count
            self._outage.served_join_count += join_count - (viewers.blocked_count - blocked_count)
        self._unreported_rows = np.concatenate([self._unreported_rows, rows])
        self._send_demand_reports(tick)
        if self._has_excess and tick % _TICKS_PER_REPORT == 0:
            self._send_acknowledgements()
        self._send_descriptors()
        next_time_s = round((tick + 1) * _TICK_S, 6)
        self._play_frames(min(next_time_s, self._settings.duration_s))
        self._schedule_call(next_time_s - self._now_s, self._handle_tick, tick + 1, report_progress)

    def _play_frames(self, end_time_s: float) -> None:
        frames = self._origins.publish_frames(end_time_s)
        if self._settings.delay_check_count:
            self._policers.police_frames(frames, self._network.plan)
            self._frames.play_frames(frames, end_time_s)
            if any(changes := self._monitors.check_links(frames, end_time_s)):
                delay_s = end_time_s - self._now_s + _REPORT_LATENCY_S
                self._schedule_call(delay_s, self._receive_input, self._apply_link_reports, *changes)

    def _send_descriptors(self) -> None:
        if descriptors := self._origins.pop_descriptors():
            arguments = descriptors, self._origins.get_minimums(descriptors)
            self._schedule_call(_REPORT_LATENCY_S, self._receive_input, self._engine.set_descriptors, *arguments)

    def _send_demand_reports(self, tick: int) -> None:
        """Edges report in turn, each once per REPORT_INTERVAL_S, and at once if they have a blocked join."""
        rows, (blocked_channels, blocked_edges) = self._unreported_rows, self._viewers.get_waiting_pairs()
        is_due = (rows["edge"] % _TICKS_PER_REPORT == tick % _TICKS_PER_REPORT) | np.isin(rows["edge"], blocked_edges)
        self._unreported_rows = rows[~is_due]
        arguments = self._apply_report, rows[is_due], blocked_channels, blocked_edges, self._report_routes()
        self._schedule_call(_REPORT_LATENCY_S, self._receive_input, *arguments)

    def _report_routes(self) -> _RouteReport:
        rows = self._network.list_detours()
        rows += [(channel, edge, NO_NODE) for channel, edge in np.transpose(self._viewers.get_waiting_pairs()).tolist()]
        return self._network.plan.epoch, rows

    def _send_acknowledgements(self) -> None:
        excess_kbps = self._network.compute_excess_kbps()
        self._has_excess = bool(excess_kbps)
        arguments = self._apply_acknowledgements, self._network.plan, excess_kbps, self._report_routes()
        self._schedule_call(_REPORT_LATENCY_S, self._receive_input, *arguments)

    def _adopt_epoch(self, result: PlanResult, acknowledged_plan: Plan) -> None:
        network, old_descriptors = self._network, self._network.plan.descriptors
        if moved_channels := network.find_moved_channels(result.plan):  # Their viewers join the new trees below.
            self._viewers.end_channels(moved_channels, self._now_s)
            network.change_origins(result.plan, moved_channels)
            self._create_bounds(result.plan)
        network.adopt_plan(result.plan)
        if len(result.plan.refusals):
            is_same = result.plan.descriptors is old_descriptors
            changed_items = set() if is_same else result.plan.descriptors.items() - old_descriptors.items()
            self._viewers.end_refused_pairs([channel for channel, _ in changed_items], self._now_s)
        if self._steering is not None:
            self._steering.adopt_plan(result.plan)
        self._check_reservations(acknowledged_plan)
        self._move_branches()
        self._viewers.retry_requests(self._now_s)
        if self._settings.delay_check_count:
            self._frames.update_links()
        self._send_acknowledgements()

    def _move_branches(self) -> None:
        if len(old_branches := self._network.start_moves()):
            self._schedule_call(_OVERLAP_DURATION_S, self._finish_moves, old_branches)

    def _finish_moves(self, old_branches: Indexes) -> None:
        self._network.finish_moves(old_branches)
        if self._has_excess:
            self._send_acknowledgements()

    def _return_to_primary_parents(self) -> None:
        self._move_branches()
        self._schedule_call(OVERLAP_DURATION_S, self._return_to_primary_parents)

    # The planner.

    def _is_in_outage(self) -> bool:
        return self._outage.start_s <= self._now_s < self._outage.start_s + self._outage.duration_s

    def _apply_report(
        self, rows: NDArray[Any], blocked_channels: Indexes, blocked_edges: Indexes, routes: _RouteReport
    ) -> None:
        self._engine.report_routes(*routes)
        self._engine.update_demand(rows["channel"], rows["edge"], rows["viewers"])
        if len(blocked_channels):
            self._engine.report_blocked(blocked_channels, blocked_edges)

    def _apply_acknowledgements(
        self, plan: Plan, excess_kbps: dict[tuple[int, int], int], routes: _RouteReport
    ) -> None:
        self._engine.report_routes(*routes)
        self._acknowledged_plan = plan
        self._engine.acknowledge_epoch(plan.epoch, excess_kbps)
        if plan.origin_assignments:  # Otherwise the origins' reports have no new content.
            self._engine.acknowledge_publishers(plan, self._publishers)

    def _apply_link_reports(self, floors_kbps: RatesBySource, requests_kbps: RatesBySource) -> None:
        for source, rates_kbps in floors_kbps.items():
            self._engine.set_floors(source, rates_kbps)
        for source, rates_kbps in requests_kbps.items():
            self._engine.set_rate_requests(source, {target: (rate, rate, rate) for target, rate in rates_kbps.items()})

    def _receive_input(self, function: Callable[..., None], *arguments: Any) -> None:
        self._deferred_inputs.append((function, arguments))
        self._run_planner()

    def _run_planner(self) -> None:
        if self._is_planning or self._is_in_outage():
            return
        for function, arguments in self._deferred_inputs:
            function(*arguments)
        self._deferred_inputs.clear()
        uptime_s = self._now_s - self._settings.start_time_s
        if uptime_s < self._engine.get_deadline_s():
            return
        start_time_s = time.perf_counter()
        result = self._engine.compute_plan(uptime_s)
        is_full = result is not None and result.statistics.is_full
        self._planning_times_s[is_full].append(time.perf_counter() - start_time_s)
        is_sizing = is_full or (result is not None and "headroom" in result.statistics.causes)
        is_sizing &= self._result.statistics.branch_count < BRANCHES_PER_SIZING_STEP
        time_per_pair_s = _SIZING_TIME_PER_PAIR_S if is_sizing else _STEP_TIME_PER_PAIR_S
        planning_time_s = _BASE_PLANNING_TIME_S + time_per_pair_s * self._result.statistics.pair_count
        self._is_planning = True
        if result is None:  # Nothing changed, or this was one step of a full plan.
            self._schedule_call(planning_time_s, self._finish_planning)
        else:
            self._schedule_call(planning_time_s + _SAVE_LATENCY_S, self._save_epoch, result)

    def _finish_planning(self) -> None:
        self._is_planning = False
        self._run_planner()

    def _save_epoch(self, result: PlanResult) -> None:
        self._meter.advance_time(max(self._now_s, 0.0))
        self._meter.record_epoch(result)
        self._count_epoch(result)
        self._schedule_call(_DISTRIBUTION_LATENCY_S, self._adopt_epoch, result, self._acknowledged_plan)
        self._result = result
        self._finish_planning()

    # Measurements.

    def _create_bounds(self, plan: Plan) -> None:
        topology = scale_bitrates(apply_active_origins(plan), self._settings.video.bitrate_factor)
        self._lower_bound, self._lease_bound = LowerBound(topology), LeaseBound(topology)

    def _check_reservations(self, acknowledged_plan: Plan) -> None:
        plan = self._network.plan
        for row, required_kbps in self._network.find_overloaded_links(acknowledged_plan).items():
            source, target, reserved_kbps = plan.links[row].tolist()[:3]
            names = plan.topology.nodes[source].name, plan.topology.nodes[target].name
            overload = Overload(*names, round(self._now_s, 3), reserved_kbps / 1000, required_kbps / 1000)
            self._overloads.setdefault((source, target), overload)

    def _check_repairs(self) -> None:
        is_edge = np.array([node.role == "edge" for node in self._scenario.topology.nodes])
        pairs = find_unrepaired_pairs(self._network.overlay, is_edge)[:, 1:]
        self._outage.unrepaired_pair_count = len(np.unique(pairs, axis=0))

    def _start_billing(self) -> None:
        self._meter = BillMeter(self._result)

    def _count_epoch(self, result: PlanResult) -> None:
        counts = result.statistics
        self._epoch_count += 1
        self._moved_branch_count += counts.moved_branch_count
        self._cause_counts.update(counts.causes)
        if counts.is_full:
            moved_trunk_fraction = counts.moved_trunk_branch_count / max(counts.trunk_branch_count, 1)
            moved_fraction = counts.moved_branch_count / max(counts.branch_count, 1)
            self._full_plans.append(FullPlan(round(self._now_s, 3), moved_fraction, moved_trunk_fraction))

    def _record_sample(self) -> None:
        viewers = self._viewers
        channels, edges = viewers.get_served_pairs()
        required_counts = edge_counts = count_by_site(self._scenario.topology, channels, edges)
        if self._steering is not None:
            required_counts = self._steering.count_required_edges(channels, edges)
            self._metro_bounds.append(self._lower_bound.compute_bound(required_counts))
        if (lease_bound := self._lease_bound.compute_bound(required_counts)) is not None:
            self._lease_bounds.append(lease_bound)
        sample = Sample(
            time_s=round(self._now_s, 6),
            bill=self._meter.current_total,
            lower_bound=self._lower_bound.compute_bound(edge_counts),
            served_pair_count=len(channels),
            waiting_pair_count=len(viewers.get_waiting_pairs()[0]),
            unprotected_pair_count=self._result.statistics.unprotected_pair_count,
            detour_count=self._network.detour_count,
            link_count=len(self._result.plan.links),
            request_count=viewers.request_count,
            blocked_join_count=viewers.blocked_count,
            refusal_count=viewers.refusal_count,
            epoch_count=self._epoch_count,
            moved_branch_count=self._moved_branch_count,
        )
        self._samples.append(sample)

    def _check_delays(self) -> None:
        if (check := self._frames.finish_check()) is not None:
            self._delay_checks.append(check)

    def _count_late_pairs(self) -> tuple[int, int]:
        """Return the number of pairs whose p99 of frames or of keyframes is late, and of pairs with any late frame."""
        channels, edges, late_counts = self._frames.get_late_counts()
        durations_s = self._viewers.compute_served_durations_s(channels, edges, self._settings.duration_s)
        late_counts = np.stack([late_counts.sum(axis=1), late_counts[:, 1]], axis=1)
        is_late = 100 * late_counts > durations_s[:, None] * self._origins.frame_rates[channels]
        return int(is_late.any(axis=1).sum()), len(channels)

    def _create_report(self) -> SimulationReport:
        duration_s, meter, viewers = self._settings.duration_s, self._meter, self._viewers
        meter.advance_time(duration_s)
        bounds = [sample.lower_bound for sample in self._samples]
        incremental_times_s = self._planning_times_s[False] or [0.0]
        late_pair_count, late_frame_pair_count = self._count_late_pairs()
        return SimulationReport(
            duration_s=duration_s,
            video=self._settings.video,
            bill=meter.compute_average_bill(),
            bill_components=meter.compute_average_components(),
            peak_bill=meter.compute_peak_bill(),
            stepped_bill=meter.compute_stepped_bill(),
            trunk_count=meter.compute_trunk_count(),
            reservation_changes_per_minute=meter.compute_changes_per_minute(),
            lower_bound=_average_samples(bounds),
            metro_lower_bound=None if self._steering is None else _average_samples(self._metro_bounds),
            lease_lower_bound=_average_samples(self._lease_bounds) if self._lease_bounds else None,
            leases=list_leases(self._result.plan),
            lease_change_count=meter.lease_change_count,
            steering=None if self._steering is None else self._steering.summarize_arrivals(),
            request_count=viewers.request_count,
            refusal_count=viewers.refusal_count,
            blocked_join_count=viewers.blocked_count,
            max_join_wait_s=round(viewers.max_wait_s, 3),
            max_waiting_viewer_count=viewers.max_waiting_viewer_count,
            epoch_count=self._epoch_count,
            epoch_counts_by_cause=dict(self._cause_counts),
            moved_branch_count=self._moved_branch_count,
            overloaded_link_count=len(self._overloads),
            overloads=list(self._overloads.values()),
            outage=self._outage if self._outage.start_s < duration_s else None,
            late_pair_count=late_pair_count,
            late_frame_pair_count=late_frame_pair_count,
            last_late_frame_s=self._frames.last_late_frame_s,
            floor_raise_count=self._monitors.floor_raise_count,
            rate_request_count=self._monitors.rate_request_count,
            policed_frame_count=self._policers.excess_frame_count,
            delay_checks=self._delay_checks,
            longest_waits=self._frames.get_longest_waits(),
            full_plans=self._full_plans,
            samples=self._samples,
            planning_times=PlanningTimes(
                first_s=self._first_planning_time_s,
                max_full_s=max(self._planning_times_s[True], default=0.0),
                median_incremental_s=statistics.median(incremental_times_s),
                max_incremental_s=max(incremental_times_s),
            ),
            wall_time_s=time.perf_counter() - self._start_wall_time_s,
        )


def _average_samples(values: list[float]) -> float:
    return float(np.trapezoid(values)) / (len(values) - 1) if len(values) > 1 else values[0]
