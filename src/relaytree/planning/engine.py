"""The planner as a sans-I/O state machine. The live worker, `plan` and `simulate` all drive this class."""

import math
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.control_messages import MAX_BROADCAST_NODE_COUNT
from relaytree.model.credentials import Credential
from relaytree.model.directives import CapacityChange, Directives
from relaytree.model.node_plan import NO_NODE, OriginStart
from relaytree.model.origin_assignment import OriginAssignment, SuccessorStatus
from relaytree.model.plan import Plan, Table, compute_pair_keys, compute_table_keys, create_empty_plan
from relaytree.model.plan_delta import PlanDelta
from relaytree.model.rate_requests import Purpose, RateRequest
from relaytree.model.refusal import Resource
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.capacity.descriptor_raises import DescriptorRaises
from relaytree.planning.capacity.lease_rises import LeaseRequirements
from relaytree.planning.capacity.reservations import (
    Acknowledgements,
    estimate_lease_requirements,
    issue_reservations,
    release_earlier_limits,
    release_reservations,
    tabulate_rates,
)
from relaytree.planning.capacity.temporary_rates import TemporaryRates
from relaytree.planning.capacity.unadmitted_pairs import UnadmittedPairs
from relaytree.planning.capacity_migration import CapacityMigration
from relaytree.planning.delivery import list_confirming_nodes, list_path_nodes
from relaytree.planning.demand.reported_routes import ReportedRoutes
from relaytree.planning.epoch_schedule import Cause, Schedule, Timers
from relaytree.planning.follower import PlanFollower
from relaytree.planning.lease_times import shift_lease_times
from relaytree.planning.moves.overlaps import Moves
from relaytree.planning.origins.failover import OriginFailover, OriginInputs
from relaytree.planning.origins.tree_moves import set_active_origins
from relaytree.planning.origins.virtual_origins import Publishers, create_publisher_reports
from relaytree.planning.planner import Planner
from relaytree.planning.protection.failure_spare import raise_leaf_spare
from relaytree.planning.protection.heals import compute_resume_rates_kbps
from relaytree.planning.result import DelayedPath, DrainProgress, PlanResult, PlanStatistics
from relaytree.planning.routing.descriptors import select_measured_descriptors
from relaytree.planning.routing.refusals import create_refusals, find_unserved_pairs
from relaytree.planning.routing.relief import Relief
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.planning.strategy import Strategy
from relaytree.planning.tables.route_tables import encode_routes
from relaytree.planning.tables.state import ACTIVE, ADMITTED, WATCHED
from relaytree.planning.topology_transition import (
    compute_target_topology,
    create_transition,
    list_address_successors,
    list_exceeded_resources,
    list_retiring_nodes,
    retain_active_origins,
    retain_loaded_relays,
)

# Time budgets of the headroom sizing, in branches. An epoch waits for this much of it; more runs in the background.
_EPOCH_SIZING_BUDGET = 50_000
_ROUTES_PER_BRANCH = 20  # Sizing visits this many (channel, node) routes in the time of one branch.
# Each pair that starts or ends adds this much to the budget, up to this mean rate.
_SIZING_BUDGET_PER_CHANGE, _SIZING_BUDGET_PER_S = 100, 1e6
# A surging channel's tree is solved again after this time, when its first viewers have been served.
_SURGE_DELAY_S = 3.0
_SURGE_ROUND_INTERVAL_S = 1.5
_SURGE_STEP_COUNT = 10  # Of a round in a network that sizes its headroom in the background.
# Then the limits are renewed too, if the number of pairs has grown by this share since they last were.
_RENEWAL_GROWTH_FRACTION = 0.25
_RENEWAL_MOVED_FRACTION = 0.02  # Or if surges have moved this share of them.
_MIN_RENEWAL_INTERVAL_S = 5.0
_REPAIR_DURATION_S = 2.0  # After a change of availability, running streams replay what they have missed.
# An epoch serves the new viewers of this many channels. In a cold start, origins and repairs wait for each epoch.
_MAX_SERVED_CHANNEL_COUNT = 6000
_MAX_CLOCK_DRIFT_S = 0.5
_MAX_REFUSAL_ERROR = 0.1  # Of the available rate, as a share of the required one.
_RECENT_EPOCH_COUNT = 8  # More than are saved until a node's acknowledgement arrives.


class PlanningEngine:
    """Turns reports and operator input into successive plans.

    Every plan that `compute_plan` returns is the base of the next one. If it cannot be saved, discard the engine and
    create another from the latest saved plan. `now_s` never decreases; `set_unix_time_offset` relates it to the
    times of audience events. Input methods only record; all planning happens in `compute_plan`.
    """

    def __init__(
        self, saved_plan: Plan, settings: PlannerSettings | None = None, strategy: Strategy | None = None
    ) -> None:
        """Continue from `saved_plan`, which is `create_empty_plan(topology)` for a new cluster."""
        self.plan = saved_plan
        self._settings, self._strategy = settings or PlannerSettings(), strategy or Strategy()
        self._failover = OriginFailover(saved_plan)
        self._retired_edges: set[int] = set()  # Retiring in the plan, and no further channel can leave them.
        self._planner = self._create_planner(compute_target_topology(saved_plan))
        self._topology_epoch = saved_plan.epoch  # The first epoch of the planner's topology, or a later one.
        self._migration: CapacityMigration | None = None  # While it runs, the planner has the old capacities.
        self._may_migrate = True  # The planner's first step has not yet shown whether the saved routes fit.
        self.withheld_refusals = saved_plan.refusals[:0]  # Those that `plan` omits while channels move.
        self._reviewed_refusals: Table | None = None
        self._unix_time_offset_s = 0.0
        self._acknowledgements = Acknowledgements()
        self._recent_links = deque[Table](maxlen=_RECENT_EPOCH_COUNT)  # `Plan.links`, the latest epoch's first.
        self._lost_nodes, self._lost_trunks = saved_plan.lost_nodes, saved_plan.lost_trunks
        self._directives = saved_plan.directives
        self._draining_nodes: set[int] = set()
        self._partitioned_nodes: frozenset[int] = frozenset()
        self._incarnations: dict[int, int] = {}
        self._floor_kbps: dict[int, dict[int, int]] = {}
        self._temporary_rates, self._descriptor_raises = TemporaryRates(), DescriptorRaises()
        self._unadmitted_pairs, self._reported_routes = UnadmittedPairs(), ReportedRoutes()
        self._moves = Moves(self._acknowledgements, self._reported_routes)
        self._new_blocked_pairs: list[tuple[int, int]] = []
        self._schedule, self._relief = Schedule(), Relief()
        self._follower: PlanFollower | None = None
        self._waiting_epoch = saved_plan.epoch  # The latest epoch in which a viewer or a repair waited for a route.
        # Timers; None is not set.
        self._full_plan_s: float | None = None
        self._event_s: float | None = None
        self._surge_s: float | None = None
        self._refill_s: float | None = None
        self._repair_end_s: float | None = None
        self._last_sizing_s: float | None = None
        self._renewal_s = math.inf
        self._renewed_pair_count = self._surge_moved_count = 0
        self._is_headroom_stale = self._has_new_headroom = self._is_renewal_due = False
        self._is_new_leader = saved_plan.epoch > 0  # It has not yet inferred which pairs are admitted.
        self._is_started = self._is_raise_waiting = self._has_unreleased_links = self._has_origin_report = False
        self._invalidate_availability()

    def handle_report(self, report: NodeReport) -> None:
        """Record a node's demand, blocked channels, acknowledgements, slow links, descriptors and drain request."""
        state, node = self._planner.network.state, report.node
        node_count = len(state.nodes)
        if not 0 <= node < node_count:
            return
        viewer_counts = report.viewer_counts
        if report.is_snapshot:
            viewer_counts = dict.fromkeys(np.flatnonzero(state.viewer_counts[:, node]).tolist(), 0) | viewer_counts
        if viewer_counts:
            channels, counts = np.array(list(viewer_counts.items())).T
            self.update_demand(channels, np.full(len(channels), node), counts)
        self.set_steered_percent(node, report.steered_percent)
        if report.blocked_channels:
            self.report_blocked(np.array(report.blocked_channels), np.full(len(report.blocked_channels), node))
        self._unadmitted_pairs.record_report(node, report.blocked_channels, report.detoured_channels)
        parents = dict.fromkeys((*report.blocked_channels, *report.unserved_channels), NO_NODE) | report.detour_parents
        if self._reported_routes.record_report(node, report.epoch, parents):
            self._moves.note_report()
            self._review_refusals()
        if self._reported_routes.record_streamless_channels(node, report.streamless_channels):
            self._review_refusals()
        excess_kbps = {target: rate for target, rate in report.excess_kbps.items() if 0 <= target < node_count}
        closed_sources = [source for source in report.closed_sources if 0 <= source < node_count]
        if self._acknowledgements.record_report(node, report.epoch, excess_kbps, closed_sources):
            self._note_acknowledgement()
        self.set_rate_requests(
            node, {key: value for key, value in report.rate_requests.items() if 0 <= key < node_count}
        )
        limits_kbps = {key: value for key, value in report.speculative_limits_kbps.items() if 0 <= key < node_count}
        self._set_speculative_limits(node, limits_kbps)
        self._planner.slow_links.record_report(report)
        if not state.nodes["is_edge"][node]:
            self._has_origin_report |= self._failover.record_report(report, self.plan)
        if self._failover.record_conflicts(report) | self._failover.record_shedding(report):
            self._invalidate_availability()
        if state.nodes["is_edge"][node] and report.is_draining != (node in self._draining_nodes):
            self._draining_nodes ^= {node}
            self._invalidate_availability()
        self.set_floors(node, {target: rate for target, rate in report.floor_kbps.items() if 0 <= target < node_count})
        if not state.nodes["is_edge"][node]:
            own_channels = set(np.flatnonzero(state.channels["origin"] == node).tolist())
            descriptors = {key: value for key, value in report.descriptors.items() if key in own_channels}
            minimums = {key: value for key, value in report.minimum_descriptors.items() if key in own_channels}
            self._planner.descriptors.forget_minimums(own_channels)
            self.set_descriptors(descriptors, minimums)

    def handle_acknowledgements(self, rows: NDArray[np.int64]) -> None:
        """Record (node, epoch, steered percent) rows: reports that, like each edge's previous one, say nothing else."""
        nodes, epochs, percents = rows[(rows[:, 0] >= 0) & (rows[:, 0] < len(self._planner.network.state.nodes))].T
        self._planner.demand.viewer_edges.set_steered_share(nodes, percents / 100)
        epochs_by_node = dict(zip(nodes.tolist(), epochs.tolist(), strict=True))
        self._reported_routes.record_epochs(epochs_by_node)
        if not epochs_by_node.items() <= self._acknowledgements.epochs.items():
            self._acknowledgements.epochs |= epochs_by_node
            self._note_acknowledgement()

    def update_demand(self, channels: NDArray[Any], edges: NDArray[Any], viewer_counts: NDArray[Any]) -> None:
        """Set the viewer count of each (channel, edge) pair; the last row of a pair wins."""
        demand = self._planner.demand
        old_count = demand.changed_pair_count
        demand.set_viewer_counts(channels, edges, viewer_counts)
        if demand.changed_pair_count > old_count:
            self._schedule.add_cause(Cause.DEMAND)
            self._review_refusals()

    def report_routes(self, epoch: int, rows: Iterable[tuple[int, int, int]]) -> None:
        """Record every node's `detour_parents` as (channel, node, parent), and its `unserved_channels` with NO_NODE."""
        if self._reported_routes.replace_reports(len(self.plan.topology.nodes), epoch, rows):
            self._moves.note_report()
            self._review_refusals()

    def set_steered_percent(self, edge: int, percent: int) -> None:
        """Replace `NodeReport.steered_percent` of the node `edge`."""
        self._planner.demand.viewer_edges.set_steered_share(edge, percent / 100)

    def report_blocked(self, channels: NDArray[Any], edges: NDArray[Any]) -> None:
        """Record pairs with viewers that no parent admitted; the array form of `NodeReport.blocked_channels`."""
        flags = self._planner.network.state.flags
        is_known = (
            (channels >= 0)
            & (channels < flags.shape[0])
            & (edges >= 0)
            & (edges < len(self._planner.network.state.nodes))
        )
        channels, edges = channels[is_known], edges[is_known]
        if (flags[channels, edges] & ACTIVE).any():
            self._waiting_epoch = self.plan.epoch
        # The plan already serves or refuses the pairs of an unchanged channel.
        is_new = self._planner.demand.check_pending(channels) & (flags[channels, edges] & ACTIVE == 0)
        if is_new.any():
            self._new_blocked_pairs += zip(channels[is_new].tolist(), edges[is_new].tolist(), strict=True)
            self._schedule.add_cause(Cause.BLOCKED)
            self._waiting_epoch = self.plan.epoch + 1

    def acknowledge_epoch(self, epoch: int, excess_kbps: dict[tuple[int, int], int] | None = None) -> None:
        """Record that every node adopted `epoch`; `excess_kbps` is `NodeReport.excess_kbps` by (source, target)."""
        self._acknowledgements.epochs = dict.fromkeys(range(len(self.plan.topology.nodes)), epoch)
        self._acknowledgements.excess_kbps, self._acknowledgements.closed_sources = {}, {}
        for (source, target), rate_kbps in (excess_kbps or {}).items():
            self._acknowledgements.excess_kbps.setdefault(source, {})[target] = rate_kbps
        self._note_acknowledgement()

    def acknowledge_publishers(self, plan: Plan, publishers: Publishers) -> None:
        """Record that origins with these `publishers` have adopted `plan`, and have completed its switchovers."""
        for report in create_publisher_reports(plan, publishers):
            self._has_origin_report |= self._failover.record_report(report, self.plan)

    def disable_preemption(self) -> None:
        """Let no request take another one's capacity, until the next `set_topology`."""
        self._planner.preemption.is_enabled = False

    def set_lost(self, nodes: frozenset[int], trunks: frozenset[tuple[int, int]]) -> None:
        """Replace the lost nodes and the lost (source_site, target_site) trunks. The caller decides what is lost."""
        if (nodes, trunks) != (self._lost_nodes, self._lost_trunks):
            self._lost_nodes, self._lost_trunks = nodes, trunks
            self._invalidate_availability()

    def set_partitioned_nodes(self, nodes: frozenset[int]) -> None:
        """Replace the edges that cannot reach a parent in their own site, and so require their own trunk branches."""
        if nodes != self._partitioned_nodes:
            self._partitioned_nodes = nodes
            self._invalidate_availability()

    def set_crashed_nodes(self, nodes: frozenset[int]) -> None:
        """Replace the lost nodes whose process is known to have exited, and so supplies no link."""
        if nodes != self._acknowledgements.crashed_nodes:
            self._acknowledgements.crashed_nodes = nodes
            self._note_acknowledgement()

    def set_descriptors(
        self, descriptors: dict[int, Descriptor], minimums: dict[int, Descriptor] | None = None
    ) -> None:
        """Record what the origins' meters have published, by channel."""
        if self._planner.descriptors.record_descriptors(descriptors, minimums or {}):
            # A stream's first descriptor must reach its links before its second keyframe does.
            is_measured = all(self.plan.get_descriptor(channel).deviation_kbps for channel in descriptors)
            self._schedule.add_cause(Cause.DEMAND if is_measured else Cause.RATE)

    def set_floors(self, source: int, floor_kbps: dict[int, int]) -> None:
        """Replace `NodeReport.floor_kbps` of the node `source`."""
        old_kbps = self._floor_kbps.pop(source, {})
        if floor_kbps:
            self._floor_kbps[source] = floor_kbps
        if floor_kbps != old_kbps:
            is_raised = any(rate_kbps > old_kbps.get(target, 0) for target, rate_kbps in floor_kbps.items())
            self._schedule.add_cause(Cause.RATE if is_raised else Cause.DEMAND)

    def set_rate_requests(self, source: int, requests: dict[int, RateRequest]) -> None:
        """Replace `NodeReport.rate_requests` of the node `source`."""
        is_changed, risen_purposes = self._temporary_rates.record_requests(source, requests)
        if risen_purposes:
            is_replay = self._repair_end_s is not None or risen_purposes - {Purpose.LIVE}
            self._schedule.add_cause(Cause.REPLAY if is_replay else Cause.RATE)
        elif is_changed:
            self._schedule.add_cause(Cause.RELEASE)

    def _set_speculative_limits(self, source: int, limits_kbps: dict[int, int]) -> None:
        old_kbps = self._temporary_rates.replace_speculative_limits(source, limits_kbps)
        if limits_kbps != old_kbps:
            is_raised = any(limit_kbps > old_kbps.get(target, 0) for target, limit_kbps in limits_kbps.items())
            self._schedule.add_cause(Cause.RATE if is_raised else Cause.RELEASE)

    def set_directives(self, directives: Directives) -> None:
        """Replace the operator's directives. The fields that the planner sets are ignored."""
        if directives != self._directives:
            self._directives = directives
            self._failover.closed_origins &= directives.drained_nodes
            self._invalidate_availability()
        self._planner.evacuation.restart_passes()  # An operator repeats a drain to try it again.

    def close_origins(self, origins: Iterable[int]) -> None:
        """Add those of `origins` to `Directives.closed_origins` that are still drained and publish no channel."""
        self._failover.close_origins(self.plan, self._directives.drained_nodes.intersection(origins))
        self._invalidate_availability()

    def get_drain_progress(self) -> DrainProgress:
        is_moving = self._is_availability_stale or self._planner.evacuation.is_running
        drains = self._planner.drains
        return DrainProgress(drains.evacuated_epoch, None if is_moving else self.plan.epoch, drains.interrupted)

    def add_credentials(self, credentials: tuple[Credential, ...]) -> None:
        if (directives := self._directives.add_credentials(credentials)) != self._directives:
            self.set_directives(directives)

    def set_unix_time_offset(self, offset_s: float) -> None:
        """Set the Unix time at `now_s` = 0. It changes when the wall clock is stepped, in either direction."""
        if abs(offset_s - self._unix_time_offset_s) > _MAX_CLOCK_DRIFT_S:
            self._unix_time_offset_s = offset_s
            self._schedule.add_cause(Cause.DEMAND)

    def shift_lease_times(self, step_s: float) -> None:
        """Move the leases' Unix times with a step of the wall clock, so that their remaining durations stay."""
        if (plan := shift_lease_times(self.plan, step_s)) is not self.plan:
            self.plan = plan
            self._planner.leases.restore_plan(plan)
            self.request_epoch()

    def expire_lease_hold_times(self) -> None:
        """For an estimate, which does not wait for a lease to fall."""
        self._planner.leases.expire_hold_times()
        self.request_epoch()

    def set_topology(self, topology: Topology) -> None:
        """Replace the topology by one with the same site, node and channel indexes, and possibly more."""
        self._migration, self._may_migrate = None, True
        pairs = np.nonzero(self._planner.network.state.viewer_counts)
        viewer_counts = self._planner.demand.count_viewers(pairs[0], pairs[1])
        old_precedence, old_growth = self._planner.precedence, self._planner.demand.growth
        self._failover.keep_active_origins(self._planner.network.topology, topology)
        steered_shares = self._planner.demand.viewer_edges.steered_shares
        self._planner = self._create_planner(topology)
        self._planner.demand.viewer_edges.set_steered_share(np.arange(len(steered_shares)), steered_shares)
        self._planner.demand.set_viewer_counts(pairs[0], pairs[1], viewer_counts)
        self._planner.demand.growth.copy_samples(old_growth, len(topology.sites))
        self._planner.precedence.copy_state(old_precedence, (pairs[0], pairs[1]))
        self._invalidate_availability()
        self._schedule.cancel_job()
        self._is_started, self._topology_epoch = False, self.plan.epoch + 1

    def is_migration_running(self) -> bool:
        """Return whether channels are moving to routes that fit lower capacities."""
        return self._migration is not None

    def register_origin(self, node: int, incarnation: int) -> None:
        """Make the next plan name `incarnation` in `origin_starts`, unless the current plan does."""
        start = self.plan.origin_starts.get(node)
        self._incarnations.pop(node, None)
        if start is None or start.incarnation != incarnation:
            self._incarnations[node] = incarnation
            self.request_epoch()

    def set_successor_status(self, status: SuccessorStatus) -> None:
        self._has_origin_report |= self._failover.record_successor_status(status)

    def find_switchover_trunks(self) -> frozenset[tuple[int, int]]:
        """Return the idle trunks whose probes the offered and running switchovers wait for."""
        return self._failover.find_switchover_trunks()

    def find_delayed_paths(self) -> frozenset[DelayedPath]:
        """Return the trunks and links for which the plan allows a measured delay, until a probe shows its end."""
        return self._planner.slow_links.find_delayed_paths()

    def record_delay_results(self, results: dict[DelayedPath, bool]) -> None:
        self._planner.slow_links.record_probe_results(results)

    def set_dead_links(self, links: frozenset[tuple[int, int]]) -> None:
        """Replace the (source, target) links whose probes fail, although their source and their trunk work."""
        self._planner.slow_links.dead_links.set_probed_links(links)

    def request_epoch(self) -> None:
        """Make the next `compute_plan` return an epoch, even if nothing changes."""
        self._schedule.add_cause(Cause.REQUEST)

    def set_verdict_likely(self, is_likely: bool, now_s: float) -> None:
        """Record whether `set_lost` will probably be called soon, so that no long step delays the repair."""
        self._schedule.set_verdict_likely(is_likely, now_s)

    def follow_plan(self, plan: Plan, deltas: Sequence[PlanDelta], now_s: float) -> bool:
        """Advance by the leader's `deltas` to `plan`, before any `compute_plan`. After False, discard the engine."""
        self._planner.editor.now_s = now_s = float(now_s)
        self._update_events(now_s)
        if self._follower is None:
            self._planner.pin_relays(self._find_unreported_nodes())
            self._restore_waiting_pairs()
            self._update_availability(now_s)
            self._follower = PlanFollower(self._planner, self.plan)
        self._planner.demand.record_growth(now_s)
        self.plan, self._new_blocked_pairs = plan, []
        return self._failover.assignments == plan.origin_assignments and self._follower.follow_plan(plan, deltas)

    def get_deadline_s(self) -> float:
        """Return the time at which `compute_plan` is next due; any input can move it. It may be -inf."""
        if self._has_origin_report or self._planner.slow_links.has_new_reports:
            return -math.inf
        return self._schedule.get_deadline_s(self._list_timers(), self._full_plan_s)

    def compute_plan(self, now_s: float) -> PlanResult | None:
        """Return the next epoch, or None if the deadline is in the future or nothing would change.

        Background work, such as a full plan, takes several calls, each of which does a short step and returns None.
        """
        self._finish_migration()
        self._remove_retired_origins(now_s)
        self._remove_retired_edges()
        planner = self._planner
        planner.editor.now_s = now_s = float(now_s)
        if self._follower is not None:
            self._close_evacuated_resources()
            planner.restore_leases(self.plan)
            self._follower.finish_following()
            self._follower = None
        planner.slow_links.start_timers(now_s)
        if self._has_origin_report:
            self._failover.update_stall_times(now_s)
        if self._has_origin_report and self._failover.is_update_due(self._get_origin_inputs()):
            self._invalidate_availability()
        elif self._has_origin_report and self._update_off_air_channels():
            self._schedule.add_cause(Cause.BLOCKED)
        self._has_origin_report = False
        if self._full_plan_s is not None and now_s >= self._full_plan_s and not self._schedule.has_job:
            self._schedule.start_job(self._iterate_full_plan(), Cause.INTERVAL)
        if not (causes := self._schedule.run_next_step(self._list_timers(), now_s)):
            return None
        self._reviewed_refusals = None
        if self.plan.epoch == 0:
            causes.add(Cause.INTERVAL)
        is_full = Cause.INTERVAL in causes
        if is_full or self._full_plan_s is None:
            self._full_plan_s = now_s + self._settings.full_plan_interval_s
        self._is_renewal_due |= is_full
        assignments = self._failover.assignments
        self._update_routes(causes, now_s)
        if self._start_migration(assignments):
            for cause in causes - {Cause.INTERVAL}:
                self._schedule.add_cause(cause)
            return None
        if self.plan.epoch == 0:
            planner.refine_first_plan()
            self._select_first_origins(now_s, is_shortage_final=True)
        self._is_headroom_stale |= planner.enforce_admission_order()
        ordered_count = self._count_unserved_pairs()
        with planner.precedence.hold_capacity_unless_repairing():
            self._is_headroom_stale |= (has_moved := self._serve_remaining_pairs(is_full, now_s))
        planner.reconciler.remove_excess_overlaps()
        self._is_renewal_due |= planner.demand.growth.pop_release(planner.demand.session_duration_s, now_s)
        is_renewing = self._update_headroom(now_s) and self._check_renewal(now_s)
        planner.editor.remove_widenings(lambda: self._estimate_lease_requirements(now_s, False).total_kbps)
        if planner.network.tariffs.has_terms:
            self._fit_demand_to_leases(is_full, now_s)
        if has_moved or self._count_unserved_pairs() < ordered_count:  # The sizing of the headroom serves pairs too.
            self._is_headroom_stale |= planner.enforce_admission_order()
        is_renewing &= not self._failover.has_former_trees(now_s)  # Those have only leases.
        if is_renewing:
            self._renewed_pair_count, self._is_renewal_due = planner.demand.pair_count, False
            self._surge_moved_count, self._renewal_s = 0, now_s
        if planner.evacuation.transfer is not None:
            planner.evacuation.transfer.assign_spare()
            self._is_headroom_stale = True
        result = self._create_result(causes, is_full, is_renewing)
        self._moves.start_moves(planner.network, self.plan.epoch, now_s)
        self._close_evacuated_resources()
        return result

    def _serve_remaining_pairs(self, is_full: bool, now_s: float) -> bool:
        """Make room for the pairs that no route with free capacity serves, and return whether a route has changed."""
        if self._migration is not None:
            self._full_plan_s = now_s + self._settings.full_plan_interval_s  # It would undo the moves.
            return self._migration.move_channels()
        has_changed = self._planner.preemption.preempt_channels()
        if self.plan.epoch == 0:
            return has_changed
        unserved_count = self._count_unserved_pairs()
        is_due = is_full or unserved_count > len(self.plan.refusals)
        return self._relief.move_channels(self._planner.resolver, unserved_count, is_due, now_s) or has_changed

    def _start_migration(self, assignments: dict[int, OriginAssignment]) -> bool:
        """Return to the old capacities and to `assignments`, if the planner's first step has displaced a pair."""
        may_migrate, self._may_migrate, network = self._may_migrate, False, self._planner.network
        if not may_migrate or network.topology is self.plan.topology or self._retiring_edges:
            return False
        channels, edges = find_unserved_pairs(network, self._planner.resolver.find_congested_channels(), WATCHED)
        is_displaced = ~np.isin(compute_pair_keys(edges, channels), compute_table_keys(self.plan.refusals))
        if not (is_displaced.any() and list_exceeded_resources(network.topology, self.plan.links)):
            return False
        if not self._can_size_in_epoch():  # Repairs would wait for two more planners.
            return False
        topology, change = create_transition(self.plan.topology, network.topology)
        self._failover.assignments, self._relief = assignments, Relief()
        self.set_topology(topology)
        self._migration, self._may_migrate = CapacityMigration(self._planner, change), False
        return True

    def _finish_migration(self) -> None:
        if self._migration is not None and self._migration.is_finished:
            self.set_topology(compute_target_topology(self.plan))
            self._may_migrate = False

    def _remove_retired_origins(self, now_s: float) -> None:
        """A new topology takes long to plan, so it waits until the last switchover's streams run again."""
        if (
            self._retiring_origins
            and self.plan.epoch >= self._topology_epoch
            and now_s >= (self._repair_end_s or now_s)
        ):
            target = compute_target_topology(self.plan)
            if list_retiring_nodes(retain_active_origins(target, self.plan), "origin") != self._retiring_origins:
                self.set_topology(target)

    def _is_retirement_due(self) -> bool:
        """Return whether no further channel can leave the retiring edges."""
        return bool(self._retiring_edges) and not (self._is_availability_stale or self._planner.evacuation.is_running)

    def _remove_retired_edges(self) -> None:
        if self._is_retirement_due():
            self._retired_edges = self._retiring_edges
            self.set_topology(compute_target_topology(self.plan))

    def _close_evacuated_resources(self) -> None:
        if self._planner.drains.close_evacuated(self.plan, self._planner.editor.now_s):
            self._invalidate_availability()

    def _create_planner(self, topology: Topology) -> Planner:
        topology = retain_loaded_relays(retain_active_origins(topology, self.plan), self.plan, self._retired_edges)
        self._retiring_origins = list_retiring_nodes(topology, "origin")
        self._retiring_edges, self._retired_edges = list_retiring_nodes(topology, "edge"), set()
        working_nodes = set(range(len(topology.nodes))) - self.plan.lost_nodes
        published_channels = self._failover.find_published_channels(self.plan, working_nodes)
        descriptors = select_measured_descriptors(self.plan, topology, published_channels)
        planner = Planner(topology, self.plan, descriptors, self._settings, self._strategy)
        set_active_origins(planner.network, {key: each.node for key, each in self._failover.assignments.items()})
        planner.demand.viewer_edges.restore_tables(self.plan)
        return planner

    def _invalidate_availability(self) -> None:
        self._is_availability_stale, self._waiting_epoch = True, self.plan.epoch + 1
        self._schedule.add_cause(Cause.AVAILABILITY)

    def _list_timers(self) -> Timers:
        planner, overlaps = self._planner, self._planner.network.overlaps
        evacuation_cause = Cause.AVAILABILITY if self._is_evacuation_urgent() else Cause.BLOCKED
        if len(overlaps):
            time_s = -math.inf if self._moves.has_acknowledged_move(planner.network) else overlaps["expiry_s"].min()
            yield time_s, evacuation_cause if self._is_move_awaited() else Cause.RELEASE
        yield self._refill_s, self._get_release_cause()
        yield self._repair_end_s, Cause.RELEASE
        yield self._event_s, Cause.DEMAND
        if self._is_retirement_due() or (self._migration is not None and self._migration.is_round_due()):
            yield -math.inf, Cause.REQUEST
        yield self._surge_s, Cause.DEMAND
        yield planner.demand.growth.get_deadline_s(), Cause.DEMAND
        yield planner.demand.viewer_edges.get_deadline_s(), Cause.DEMAND
        yield planner.drains.interruption_end_s, Cause.REQUEST
        yield planner.lost_origins.get_deadline_s(), Cause.RELEASE
        yield planner.precedence.get_deadline_s(), Cause.BLOCKED
        yield planner.preemption.get_deadline_s(), Cause.RELEASE
        yield planner.disconnected_pairs.get_deadline_s(), Cause.RELEASE
        yield planner.evacuation.get_deadline_s(), evacuation_cause
        transfer = planner.evacuation.transfer
        if transfer is not None and transfer.is_complete(self._moves, self._temporary_rates.live_requests):
            yield -math.inf, evacuation_cause
        yield planner.leases.rises.get_deadline_s(), Cause.BLOCKED
        yield self._relief.get_deadline_s(), Cause.BLOCKED
        yield self._unadmitted_pairs.get_deadline_s(), Cause.BLOCKED
        yield self._failover.get_deadline_s(), Cause.AVAILABILITY
        yield planner.slow_links.get_deadline_s(), Cause.AVAILABILITY

    def _is_move_awaited(self) -> bool:
        return bool(self._count_unserved_pairs()) or self._planner.evacuation.is_running or self._migration is not None

    def _count_unserved_pairs(self) -> int:
        return int(self._planner.network.state.channels["unserved_count"].sum())

    def _get_origin_inputs(self) -> OriginInputs:
        drained_nodes = self._directives.drained_nodes | self._failover.list_stopping_origins()
        return OriginInputs(self._planner, self.plan, self._lost_nodes, self._lost_trunks, drained_nodes)

    def _iterate_full_plan(self) -> Iterator[None]:
        planner, editor = self._planner, self._planner.editor
        planner.descriptors.adopt_pending()
        planner.serve_changed_demand()
        for _ in planner.iterate_full_plan():
            yield
            planner.serve_changed_demand()
        if not self._can_size_in_epoch():
            # The moves are reported with the full plan's epoch, not with those that pass between these steps.
            moved_count, moved_trunk_count = editor.moved_count, editor.moved_trunk_count
            editor.moved_count = editor.moved_trunk_count = 0
            yield from self._iterate_headroom(is_full=True)
            editor.moved_count += moved_count
            editor.moved_trunk_count += moved_trunk_count

    def _iterate_headroom(self, is_full: bool) -> Iterator[None]:
        self._is_headroom_stale = False
        yield from self._planner.iterate_headroom(is_full)
        yield
        self._has_new_headroom = True

    def _review_refusals(self) -> None:
        """A refusal for capacity binds its edge, so a viewer waits for the epoch that withdraws it."""
        if self._reviewed_refusals is not self.plan.refusals:  # The cause stays pending until the next planning run.
            self._reviewed_refusals = self.plan.refusals
            if (self.plan.refusals["resource"] >= Resource.TRUNK).any():
                self._schedule.add_cause(Cause.RATE)

    def _note_acknowledgement(self) -> None:
        self._moves.note_report()
        if self._has_unreleased_links or self._acknowledgements.excess_kbps:
            self._schedule.add_cause(self._get_release_cause())

    def _get_release_cause(self) -> Cause:
        if not self._is_raise_waiting:
            return Cause.RELEASE
        if self._is_evacuation_urgent():
            return Cause.AVAILABILITY
        return Cause.BLOCKED if self._waiting_epoch >= self.plan.epoch else Cause.RATE

    def _update_events(self, now_s: float) -> None:
        offset_s = self._unix_time_offset_s
        self._event_s = self._planner.events.update_events(self._directives.events, now_s + offset_s) - offset_s

    def _update_routes(self, causes: set[Cause], now_s: float) -> None:
        planner = self._planner
        if not self._is_started and (self.plan.epoch > 0 or not planner.demand.site_viewers.any()):
            # Nothing is known about which sites have been idle.
            planner.demand.last_viewer_times_s[:] = now_s
        if not self._is_started:
            self._restore_waiting_pairs()
            self._is_new_leader = False
        max_channel_count, self._is_started = _MAX_SERVED_CHANNEL_COUNT if self._is_started else None, True
        self._update_events(now_s)
        has_free_capacity = self._moves.release_overlaps(planner.network, now_s)
        has_free_capacity |= planner.precedence.expire_interruptions()
        planner.pin_relays(self._find_unreported_nodes())
        planner.floors.set_reported_floors(self._floor_kbps, self._temporary_rates.live_requests)
        if self.plan.epoch == 0:
            planner.descriptors.adopt_pending()
        self._update_availability(now_s)
        planner.precedence.mark_idle_pairs(self._reported_routes.list_streamless_pairs(len(planner.demand.priorities)))
        planner.descriptors.adopt_pending()
        planner.serve_changed_demand(max_channel_count)
        if planner.demand.has_toggled_pairs.any():
            self._schedule.add_cause(Cause.BLOCKED)
        planner.descriptors.restore_declarations(is_retry_due=Cause.INTERVAL in causes)
        self._update_origins(causes, now_s)
        if has_free_capacity or (Cause.DEMAND in causes and Cause.BLOCKED not in causes):
            unserved_count = self._count_unserved_pairs()
            with planner.precedence.hold_capacity_unless_repairing():
                planner.resolver.retry_congested_channels()
            # Like new pairs, those that are served only now require failure spare.
            planner.demand.changed_pair_count += max(unserved_count - self._count_unserved_pairs(), 0)
        elif Cause.DEMAND in causes and len(planner.resolver.find_congested_channels()):
            self._schedule.add_cause(Cause.DEMAND)  # The blocked viewers come first.
            self._review_refusals()
        if Cause.INTERVAL not in causes:  # These moves have no limit, so they are no part of a full plan.
            self._is_headroom_stale |= self._evacuate_channels()
            moved_count = planner.editor.moved_count
            planner.floors.displace_channels()
            self._is_headroom_stale |= planner.editor.moved_count > moved_count
            self._settle_surges(now_s)
        if Cause.INTERVAL not in causes and planner.leases.rises.pop_rebalancing(now_s):
            if self._migration is None and not planner.evacuation.is_running:
                planner.router.rebalance_relays(planner.leases.rises.has_fault_excess)
            self._is_headroom_stale = True
        expired_pairs = self._unadmitted_pairs.pop_expired(now_s, len(planner.network.state.channels))
        is_overdue = any(planner.network.state.flags[pair] & ACTIVE for pair in expired_pairs)
        if planner.evacuation.transfer is None:
            self._is_headroom_stale |= planner.reconciler.reconcile_routes(self._reported_routes, self.plan, is_overdue)
        for pairs, is_largest_added in ((self._new_blocked_pairs, False), (expired_pairs, True)):
            rows = np.array(pairs, np.intp).reshape(-1, 2)
            has_origin = ~np.isin(rows[:, 0], planner.lost_origins.find_retained_channels())
            planner.editor.widen_blocked_paths(rows[has_origin], is_largest_added)
        self._new_blocked_pairs = []
        if planner.demand.viewer_edges.update_tables(self.plan, planner.demand.site_viewers, now_s):
            planner.update_heal_headroom()

    def _restore_waiting_pairs(self) -> None:
        unserved_pairs = self._reported_routes.list_unserved_pairs(*self._planner.network.state.parents.shape)
        self._planner.precedence.restore_flags(self.plan.refusals, unserved_pairs, self._is_new_leader)

    def _update_off_air_channels(self) -> bool:
        """Return whether a change of a publisher or an origin may change a refusal."""
        is_off_air = self._failover.find_off_air_channels(self._get_origin_inputs())
        return self._planner.precedence.set_off_air_channels(is_off_air)

    def _evacuate_channels(self) -> bool:
        is_edge = self._planner.network.state.nodes["is_edge"]
        nodes = self._draining_nodes | self._retiring_edges | self._directives.drained_nodes
        edges = {node for node in nodes if node < len(is_edge) and is_edge[node]}
        return self._planner.evacuation.move_channels(edges, self._moves, self._temporary_rates.live_requests)

    def _is_evacuation_urgent(self) -> bool:
        """Return whether a stopping process, or the frames of a transfer, wait for the next epoch."""
        evacuation = self._planner.evacuation
        return evacuation.transfer is not None or bool(
            self._draining_nodes | self._retiring_edges and evacuation.is_running
        )

    def _update_availability(self, now_s: float) -> None:
        planner, directives, is_stale = self._planner, self._directives, self._is_availability_stale
        if (slowed_channels := planner.slow_links.update_delays(now_s, self._unix_time_offset_s)) is not None:
            planner.demand.is_changed[slowed_channels] = is_stale = True
        self._failover.resolve_conflicts(planner.network.topology, self.plan.epoch + 1)
        if is_stale:
            self._failover.replace_failed_origins(self._get_origin_inputs())
            self._update_off_air_channels()
        if planner.lost_origins.update_origins(self._lost_nodes, now_s) or is_stale:
            slowness, stopping_nodes = planner.slow_links.slowness, self._draining_nodes | self._retiring_edges
            if self._retiring_edges:
                stopping_nodes |= list_address_successors(planner.network.topology)
            impaired_nodes, impaired_trunks = frozenset(slowness.nodes | stopping_nodes), slowness.trunks
            planner.update_availability(
                self._lost_nodes, impaired_nodes, self._lost_trunks, impaired_trunks, directives
            )
            planner.set_partitioned_nodes(self._partitioned_nodes)
            self._is_availability_stale, self._is_headroom_stale = False, True
            self._repair_end_s = now_s + _REPAIR_DURATION_S
        elif self._repair_end_s is not None and now_s >= self._repair_end_s:
            self._repair_end_s = None

    def _select_first_origins(self, now_s: float, is_shortage_final: bool) -> None:
        if self._failover.select_first_origins(self._get_origin_inputs(), is_shortage_final):
            self._is_availability_stale = True
            self._update_availability(now_s)

    def _update_origins(self, causes: set[Cause], now_s: float) -> None:
        if self.plan.epoch == 0:
            self._select_first_origins(now_s, is_shortage_final=False)
        has_loss_changed = (self._lost_nodes, self._lost_trunks) != (self.plan.lost_nodes, self.plan.lost_trunks)
        if has_loss_changed or self.plan.epoch < self._topology_epoch or causes & {Cause.INTERVAL, Cause.REQUEST}:
            self._failover.allow_retry()
        if self._failover.update_working_origins(self._get_origin_inputs()):
            self._is_availability_stale, self._waiting_epoch = True, self.plan.epoch + 1
            self._update_availability(now_s)
        self._has_origin_report |= self._failover.has_new_assignments(self.plan)

    def _settle_surges(self, now_s: float) -> None:
        router = self._planner.router
        if self._surge_s is not None and now_s >= self._surge_s:
            if self._can_size_in_epoch():
                deque(self._iterate_surges(step_count=1), maxlen=0)
            elif not self._schedule.has_job:
                self._schedule.start_job(self._iterate_surges(_SURGE_STEP_COUNT), Cause.DEMAND)
        if not router.is_surging.any():
            self._surge_s = None
        elif self._surge_s is None:
            self._surge_s = now_s + _SURGE_DELAY_S

    def _iterate_surges(self, step_count: int) -> Iterator[None]:
        planner, editor = self._planner, self._planner.editor
        for _ in planner.router.iterate_surges(step_count):
            self._surge_moved_count += editor.moved_count
            yield
            self._surge_moved_count -= editor.moved_count  # It is 0 if an epoch has passed.
        self._surge_s = editor.now_s + _SURGE_ROUND_INTERVAL_S
        self._surge_moved_count += editor.moved_count
        is_grown = planner.demand.pair_count > (1 + _RENEWAL_GROWTH_FRACTION) * self._renewed_pair_count
        is_moved = self._surge_moved_count > _RENEWAL_MOVED_FRACTION * planner.demand.pair_count
        self._is_renewal_due |= (is_grown or is_moved) and not planner.router.is_surging.any()

    def _create_refusals(self, is_full: bool) -> Table:
        network, old_refusals = self._planner.network, self.plan.refusals
        channels, edges = find_unserved_pairs(network, np.arange(len(network.state.channels)), WATCHED)
        network.state.flags[channels, edges] &= ~np.uint8(ADMITTED)
        retained_channels = self._planner.lost_origins.find_retained_channels()
        with self._planner.precedence.hold_capacity():
            refusals = create_refusals(network, self._planner.graph, channels, edges, retained_channels)
        self._planner.precedence.mark_refusals(refusals)
        self._planner.preemption.mark_refusals(refusals, old_refusals)
        _, rows, old_rows = np.intersect1d(compute_table_keys(refusals), compute_table_keys(old_refusals), True, True)
        if self.plan.epoch >= self._topology_epoch:
            # The values of a refusal change with every join, and a small change does not justify an update.
            is_same = (refusals["resource"][rows] == old_refusals["resource"][old_rows]) & (not is_full)
            changes_mbps = abs(refusals["available"][rows] - old_refusals["available"][old_rows])
            is_same &= changes_mbps <= _MAX_REFUSAL_ERROR * refusals["required"][rows]
            is_same |= self._planner.precedence.check_kept_refusals(refusals[rows], old_refusals[old_rows])
            refusals[rows[is_same]] = old_refusals[old_rows[is_same]]
        is_published = ~np.isin(refusals["resource"], [Resource.TRUNK, Resource.EGRESS]) | (not self._relief.is_running)
        is_published[rows] = True
        # An edge ends its streams only for a refusal that closely follows a new descriptor.
        for row in np.flatnonzero(~is_published):
            channel = int(refusals["channel"][row])
            is_published[row] = self._planner.descriptors.adopted.get(channel) != self.plan.descriptors.get(channel)
        self.withheld_refusals = refusals[~is_published]
        published_refusals: Table = refusals[is_published]
        return published_refusals

    def _can_size_in_epoch(self) -> bool:
        state = self._planner.network.state
        work = max(state.channels["branch_count"].sum(), state.parents.size / _ROUTES_PER_BRANCH)
        return bool(work <= _EPOCH_SIZING_BUDGET or self.plan.epoch == 0)

    def _check_renewal(self, now_s: float) -> bool:
        """Return whether an epoch with new headroom lowers limits. A background sizing changes most links anyway."""
        is_steady = self._repair_end_s is None and not self._can_size_in_epoch()
        return self._is_renewal_due or (is_steady and now_s >= self._renewal_s + _MIN_RENEWAL_INTERVAL_S)

    def _update_headroom(self, now_s: float) -> bool:
        """Size the headroom or start that, if it is due. Returns whether the current epoch has new headroom."""
        planner, is_sized, self._has_new_headroom = self._planner, self._has_new_headroom, False
        if is_sized or self._last_sizing_s is None:
            self._last_sizing_s = now_s
        change_count, elapsed_s = planner.demand.changed_pair_count, now_s - self._last_sizing_s
        budget = _EPOCH_SIZING_BUDGET + min(_SIZING_BUDGET_PER_CHANGE * change_count, _SIZING_BUDGET_PER_S * elapsed_s)
        self._is_headroom_stale |= change_count > 0 and budget >= planner.network.state.channels["branch_count"].sum()
        self._is_headroom_stale |= self._is_renewal_due and not is_sized
        if self._is_headroom_stale and self._can_size_in_epoch():
            planner.compute_headroom(self._is_renewal_due)
            self._is_headroom_stale, self._last_sizing_s, is_sized = False, now_s, True
        elif self._is_headroom_stale and not self._schedule.has_job:
            self._schedule.start_job(self._iterate_headroom(self._is_renewal_due), Cause.HEADROOM)
        if self._settings.protection != Protection.NONE:
            raise_leaf_spare(planner.network)
        return is_sized

    def _fit_demand_to_leases(self, is_full: bool, now_s: float) -> None:
        """Requests without a publisher, and the guesses for new streams, must raise no lease that has a term."""
        planner, network, rises = self._planner, self._planner.network, self._planner.leases.rises
        unserved_pairs = self._reported_routes.list_unserved_pairs(*network.state.parents.shape)
        is_blocked = (network.state.flags[unserved_pairs] & ACTIVE != 0) & ~planner.demand.is_off_air[unserved_pairs[0]]
        backlog_kbps = tabulate_rates(network, self._temporary_rates.live_requests)
        rises.start_epoch(now_s, not self._find_unreported_nodes().any(), bool(is_blocked.any()), backlog_kbps)
        if len(planner.precedence.find_idle_pairs()[0]):
            is_exceeded = self._estimate_lease_requirements(now_s, False).total_kbps > network.lease_targets_kbps
            is_exceeded &= network.tariffs.terms_s > 0
            if is_exceeded.any():
                planner.precedence.withdraw_idle_pairs(is_exceeded)
                self._is_headroom_stale = True
                self._update_headroom(now_s)
                planner.precedence.withdraw_idle_pairs(is_exceeded)  # The sizing of the headroom serves pairs too.
        planner.descriptors.fit_guesses_to_leases(
            lambda has_changed: rises.select_covered_kbps(self._estimate_lease_requirements(now_s, has_changed)),
            is_full,
        )

    def _estimate_lease_requirements(self, now_s: float, has_new_descriptors: bool) -> LeaseRequirements:
        """Return the rates that each trunk requires, once the headroom fits the adopted descriptors."""
        planner = self._planner
        if has_new_descriptors:
            self._is_headroom_stale = True
            self._update_headroom(now_s)
        floor_kbps = planner.floors.compute_floors_kbps(self._floor_kbps)
        requirements = estimate_lease_requirements(planner.network, self.plan.epoch + 1, floor_kbps)
        unsized_kbps = planner.graph.estimate_unsized_headroom_kbps()
        return requirements._replace(
            steady_kbps=requirements.steady_kbps + unsized_kbps, total_kbps=requirements.total_kbps + unsized_kbps
        )

    def _find_unreported_nodes(self) -> NDArray[np.bool_]:
        is_unreported = ~self._planner.network.is_node_removed
        is_unreported[[*self._acknowledgements.epochs, *self._lost_nodes]] = False
        return is_unreported

    def _select_topology(self, links: Table, refusals: Table) -> tuple[Topology, CapacityChange | None]:
        """Return the next epoch's topology: the planner's, once `links` fit it and the refused edges know."""
        plan, target = self.plan, self._planner.network.topology
        if self._migration is not None:
            return target, self._migration.change
        if target is plan.topology:
            return target, None
        epochs = self._acknowledgements.epochs
        refused_edges = np.unique(refusals["edge"]).tolist()
        is_acknowledged = all(epochs.get(edge, 0) >= self._topology_epoch for edge in refused_edges)
        if is_acknowledged and not list_exceeded_resources(target, links):
            return target, None
        if plan.epoch < self._topology_epoch:
            return create_transition(plan.topology, target)
        return plan.topology, plan.directives.capacity_change

    def _create_result(self, causes: set[Cause], is_full: bool, is_renewing: bool) -> PlanResult | None:
        planner, old_plan, epoch = self._planner, self.plan, self.plan.epoch + 1
        network, editor, transfer = planner.network, planner.editor, planner.evacuation.transfer
        state, topology = network.state, network.topology
        self._refill_s = release_reservations(network, self._acknowledgements, editor.now_s, self._is_raise_waiting)
        if self._is_raise_waiting:
            release_earlier_limits(network, self._acknowledgements, old_plan.epoch, self._recent_links)
        # The demand of a node that has not reported is unknown, so no limit may fall.
        is_renewing &= not self._find_unreported_nodes().any()
        temporary_kbps = self._temporary_rates.grant_limits(network, editor.now_s)
        early_kbps = self._failover.add_early_links(network)
        resume_kbps = compute_resume_rates_kbps(network, planner.disconnected_pairs, editor.now_s)
        planner.leases.set_time(editor.now_s + self._unix_time_offset_s)
        had_fault_excess = planner.leases.rises.has_fault_excess
        links, components_kbps, self._is_raise_waiting = issue_reservations(
            network,
            planner.leases,
            planner.growth_headroom,
            epoch,
            is_renewing,
            temporary_kbps,
            resume_kbps,
            early_kbps,
            planner.floors.compute_floors_kbps(self._floor_kbps),
        )
        if (planner.leases.rises.has_fault_excess != had_fault_excess).any():  # For `unprotected_pair_count`.
            self._is_headroom_stale = True
            self.request_epoch()
        planner.events.lower_join_limits(links)
        planner.precedence.lower_join_limits(links, old_plan.refusals)
        self._failover.update_readiness(self._get_origin_inputs())
        self._has_unreleased_links = bool((links["reserved_kbps"] > links["limit_kbps"]).any())
        base = old_plan if epoch > self._topology_epoch else create_empty_plan(topology)
        routes, local_trees = encode_routes(state, base, np.flatnonzero(state.channels["is_changed"]).astype(np.int32))
        planner.precedence.record_epoch(planner.lost_origins.find_retained_channels())
        state.channels["is_changed"], state.channels["is_live"] = False, True
        switching_channels = () if transfer is None else transfer.list_switching_channels(epoch)
        preempted_event_pairs = planner.preemption.list_event_pairs(old_plan.directives.preempted_event_pairs)
        refusals = self._create_refusals(is_full)
        origin_starts = {node: OriginStart(incarnation, epoch) for node, incarnation in self._incarnations.items()}
        self._incarnations = {}
        topology, capacity_change = self._select_topology(links, refusals)
        drained_nodes = self._directives.select_drained_nodes(topology)  # A retiring node leaves it without an `apply`.
        plan = Plan(
            epoch,
            topology,
            routes,
            local_trees,
            links,
            refusals,
            self._descriptor_raises.select_descriptors(network, planner.descriptors.adopted, old_plan, refusals),
            old_plan.origin_starts | origin_starts,
            self._lost_nodes,
            self._lost_trunks,
            msgspec.structs.replace(
                self._directives,
                drained_nodes=drained_nodes,
                capacity_change=capacity_change,
                closed_origins=self._failover.closed_origins & drained_nodes,
                transferred_channels=(*switching_channels, *planner.preemption.list_urgent_channels()),
                are_events_early=planner.events.is_early,
                preempted_event_pairs=preempted_event_pairs,
            ),
            planner.encode_state(),
            self._failover.assignments,
            planner.demand.viewer_edges.tables,
            planner.leases.create_table(),
        )
        if not is_full and Cause.REQUEST not in causes and _is_same_content(plan, old_plan):
            return None
        self.plan = plan
        self._recent_links.appendleft(links)
        self._reported_routes.record_earlier_plan(old_plan)
        self._schedule.record_epoch()
        statistics = PlanStatistics(
            is_full=is_full,
            causes=tuple(sorted(cause.value for cause in causes)),
            pair_count=planner.demand.pair_count,
            refused_pair_count=len(refusals),
            unprotected_pair_count=planner.unprotected_pair_count,
            branch_count=int(state.channels["branch_count"].sum()),
            trunk_branch_count=int(state.channels["trunk_branch_count"].sum()),
            moved_branch_count=editor.moved_count,
            moved_trunk_branch_count=editor.moved_trunk_count,
            pending_channel_count=int(np.count_nonzero(planner.demand.has_toggled_pairs)),
        )
        editor.moved_count = editor.moved_trunk_count = 0
        rerouted_nodes, state.nodes["is_rerouted"] = np.flatnonzero(state.nodes["is_rerouted"]), False
        urgent_nodes, confirming_nodes = self._select_urgent_nodes(causes, old_plan)
        return PlanResult(
            plan, statistics, components_kbps, tuple(rerouted_nodes.tolist()), urgent_nodes, confirming_nodes
        )

    def _select_urgent_nodes(
        self, causes: set[Cause], old_plan: Plan
    ) -> tuple[tuple[int, ...] | None, tuple[int, ...] | None]:
        """Return `urgent_nodes` and `confirming_nodes` of the new `plan`."""
        plan, network = self.plan, self._planner.network
        is_changing = self._migration is not None or plan.topology is not network.topology
        if len(plan.topology.nodes) <= MAX_BROADCAST_NODE_COUNT or is_changing or self._is_evacuation_urgent():
            return None, None
        confirming_nodes = list_confirming_nodes(network, self._is_raise_waiting, self._is_move_awaited())
        # A stream's first descriptor must reach its links before its second keyframe does.
        if causes & {Cause.AVAILABILITY, Cause.REQUEST} or len(plan.descriptors) > len(old_plan.descriptors):
            return None, confirming_nodes
        pairs = self._reported_routes.list_unserved_pairs(len(plan.topology.channels), len(plan.topology.nodes))
        return list_path_nodes(network, *pairs), confirming_nodes


def _is_same_content(plan: Plan, other: Plan) -> bool:
    values = (
        "descriptors",
        "origin_starts",
        "lost_nodes",
        "lost_trunks",
        "directives",
        "planner_state",
        "origin_assignments",
    )
    return (
        plan.topology is other.topology
        and all(getattr(plan, name) == getattr(other, name) for name in values)
        and plan.viewer_edges is other.viewer_edges
        and np.array_equal(plan.links.view(np.uint64), other.links.view(np.uint64))
        and plan.refusals.tobytes() == other.refusals.tobytes()
        and plan.leases.tobytes() == other.leases.tobytes()
        and (plan.routes is other.routes or np.array_equal(plan.routes, other.routes))
        and all(map(np.array_equal, plan.local_trees, other.local_trees))
    )


def compile_kernels() -> None:
    """Plan a tiny topology, so that numba has compiled or loaded every kernel before the first real plan."""
    topology = Topology(
        sites=(Site("a", 1.0, 0.01), Site("b", 1.0, 0.01)),
        nodes=(Node("origin", 0, "origin", 10.0), Node("edge", 1, "edge", 10.0, viewer_egress_mbps=10.0)),
        trunks=(Trunk(0, 1, 1.0, 0.1, 10.0),),
        channels=(Channel("channel", 0, 1000.0, 30.0, 2.0, 5.0),),
    )
    engine = PlanningEngine(create_empty_plan(topology))
    engine.update_demand(np.array([0]), np.array([1]), np.array([1]))
    engine.compute_plan(0.0)
    engine.set_descriptors({0: Descriptor(1000.0, 400.0, 100.0)})
    engine.handle_report(NodeReport(node=1, incarnation=0, epoch=1, blocked_channels=[0], steered_percent=100))
    for now_s in (1.0, 2.0):
        engine.compute_plan(now_s)
    PlanningEngine(engine.plan).follow_plan(engine.plan, [], 0.0)
    engine.set_descriptors({0: Descriptor(20_000.0, 400.0, 100.0)})
    engine.compute_plan(4.0)
    leased_trunks = (Trunk(0, 1, 1.0, 0.1, 10.0, lease_sizes_mbps=(5.0,)),)
    PlanningEngine(create_empty_plan(msgspec.structs.replace(topology, trunks=leased_trunks))).compute_plan(0.0)
