"""Selects each channel's active origin from the origins' reports, and from the viewers that each of them can serve."""

from collections.abc import Iterable, Mapping, Set
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from relaytree.model.origin_assignment import (
    OriginAssignment,
    OriginState,
    SuccessorStatus,
    select_assignment,
    select_successor,
)
from relaytree.model.plan import Plan, compute_pair_keys, compute_table_keys
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology
from relaytree.planning.availability.slow_links import MIN_RETENTION_S
from relaytree.planning.origins.programs import ProgramOrigins
from relaytree.planning.origins.shared_stalls import SharedStalls
from relaytree.planning.origins.switchovers import SwitchoverPlanner, add_missing_links, list_running_switchovers
from relaytree.planning.origins.tree_moves import (
    MoveCondition,
    compute_replay_limits_ms,
    find_long_links,
    is_lossless,
    move_channels,
    try_moves,
)
from relaytree.planning.planner import Planner
from relaytree.planning.routing.refusals import find_unserved_pairs
from relaytree.planning.routing.trials import UndoLog
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, WATCHED

# The repair of a fault waits for the trial of the channels that it has left without capacity, so that has a limit.
_MAX_TRIAL_BRANCH_COUNT = 50_000
# Longer than the time after which the plan tries a slow trunk again.
_RETURN_DELAY_S = 2 * MIN_RETENTION_S
# A new link takes five times its delay until its first grant. From this delay on, it is connected before a failover.
# The epoch of such early links precedes the verdict, so its step must be short.
_MIN_FAILOVER_LINK_DELAY_MS, _MAX_FAILOVER_LINK_BRANCH_COUNT = 40.0, 5_000
_EARLY_LINK_KBPS = 200  # It has to cover only heartbeats, but a smaller reservation takes longer to release.
_FAILOVER_RETRY_INTERVAL_S = 2.0  # Of a silent channel whose successor lacks the capacity.
# Its first trial is repeated about 1 s after its last frame. A stall is reported later than a disconnection.
_STALL_GRACE_S, _DISCONNECTION_GRACE_S = 0.5, 1.0


class OriginInputs(NamedTuple):
    """The planner's state for the epoch after `plan`."""

    planner: Planner
    plan: Plan
    lost_nodes: Set[int]
    lost_trunks: Set[tuple[int, int]]
    drained_nodes: Set[int]


def _is_report_current(report: NodeReport, plan: Plan) -> bool:
    """Return whether no later process of the origin has started since `report`.

    A delayed start request can name a process that has exited. The running one then adopts that epoch and reports it.
    """
    start = plan.origin_starts.get(report.node)
    return start is None or start.incarnation == report.incarnation or report.epoch >= start.epoch


def _classify_publishers(
    reports: Mapping[int, NodeReport],
) -> tuple[dict[int, frozenset[int]], dict[int, frozenset[int]], dict[int, frozenset[int]]]:
    """Return each origin's published, stalled and starting channels. The starting ones are among the stalled ones.

    Audio is stalled while the other origin has pictures.
    """
    video_channels = {
        index for report in reports.values() for index, has_video in report.has_video.items() if has_video
    }
    published_channels, stalled_channels, starting_channels = {}, {}, {}
    for node, report in reports.items():
        audio_channels = {index for index, has_video in report.has_video.items() if not has_video} & video_channels
        published_channels[node] = frozenset(report.published_channels) - audio_channels
        stalled_channels[node] = frozenset(report.stalled_channels) | audio_channels.intersection(
            report.published_channels
        )
        starting_channels[node] = frozenset(report.starting_channels) - audio_channels
    return published_channels, stalled_channels, starting_channels


def _is_loss_final(inputs: OriginInputs, channel: int, origin: int) -> bool:
    """Return whether `apply` has removed the lost `origin`, or takes `channel` from it in the next epoch."""
    topology, old_channels = inputs.planner.network.topology, inputs.plan.topology.channels
    is_moved = channel < len(old_channels) and old_channels[channel].origin != topology.channels[channel].origin
    return is_moved or topology.nodes[origin].is_removed or topology.nodes[origin].is_retiring


def _is_cut_off(planner: Planner, channel: int, origin: int) -> bool:
    """Return whether `channel` has viewers, and no path within its delay bound leads from `origin` to any of them."""
    slot, is_watched = np.searchsorted(planner.network.origins, origin), planner.demand.site_viewers[channel] > 0
    delays_ms = planner.graph.fastest_ms[slot, is_watched]
    return bool(len(delays_ms) and delays_ms.min() > planner.network.state.channels["delay_bound_ms"][channel])


def _select_trial_channels(planner: Planner, channels: NDArray[np.intp]) -> set[int]:
    """Return the most valuable of `channels`, up to `_MAX_TRIAL_BRANCH_COUNT`."""
    records = planner.network.state.channels[channels := planner.demand.sort_by_value(np.unique(channels))]
    branch_counts = records["branch_count"] + records["unserved_count"]
    return set(channels[np.cumsum(branch_counts) <= _MAX_TRIAL_BRANCH_COUNT].tolist())


def _is_extended(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
    return is_lossless(channel, was_served, is_served) and bool(is_served.sum() > was_served.sum())


def _check_refused(plan: Plan, channels: NDArray[np.intp], edges: NDArray[np.intp]) -> NDArray[np.bool_]:
    return np.isin(compute_pair_keys(edges, channels), compute_table_keys(plan.refusals))


def _derive_closed_origins(plan: Plan) -> frozenset[int]:
    """Return the drained origins of the channels with `was_closed`, except those that another channel is active at."""
    closed_origins, active_origins = set[int | None](), set[int]()
    for index, channel in enumerate(plan.topology.channels):
        if index in plan.origin_assignments and plan.origin_assignments[index].was_closed:
            closed_origins |= {channel.origin, channel.backup_origin, plan.get_active_origin(index)}
        elif not channel.is_removed:
            active_origins.add(plan.get_active_origin(index))
    return plan.directives.drained_nodes.intersection(closed_origins) - active_origins


def _try_failover(planner: Planner, successors: Mapping[int, int]) -> set[tuple[int, int]]:
    """Return the long links that the channels would use from `successors`."""
    links: set[tuple[int, int]] = set()

    def record_links(channel: int, _was_served: NDArray[np.bool_], _is_served: NDArray[np.bool_]) -> bool:
        links.update(find_long_links(planner.network, channel, _MIN_FAILOVER_LINK_DELAY_MS))
        return True

    try_moves(planner, successors, record_links, is_kept=False)
    return links


class OriginFailover:
    def __init__(self, saved_plan: Plan) -> None:
        self.assignments = saved_plan.origin_assignments  # Replaced, never modified, because plans share it.
        self.closed_origins = saved_plan.directives.closed_origins
        if any(assignment.was_closed for assignment in self.assignments.values()):
            self.closed_origins = _derive_closed_origins(saved_plan)
            self.assignments = {index: replace(old, was_closed=False) for index, old in self.assignments.items()}
        self._reports: dict[int, NodeReport] = {}  # By origin.
        self._published_channels: dict[int, frozenset[int]] = {}
        self._stalled_channels: dict[int, frozenset[int]] = {}
        self._starting_channels: dict[int, frozenset[int]] = {}
        self._shared_stalls = SharedStalls()
        self._limited_channels: set[int] = set()  # See `OriginState.is_limited`.
        self._tried_counts: dict[int, int] = {}  # By channel: its unserved pairs when the successor was last tried.
        self._is_retry_due = True
        self._has_other_changes = False  # `replace_failed_origins` has left some to `update_working_origins`.
        self._conflicting_channels: set[int] = set()
        self._shed_sources: dict[int, tuple[int, ...]] = {}  # By reporting node.
        self._return_times_s: dict[int, float] = {}  # By channel: until when a shortage does not move it again.
        self._declined_failovers: dict[int, float] = {}  # By silent channel: the time of the successor's next trial.
        self._retried_failovers: set[int] = set()  # Those whose time has come in the current step.
        # By channel whose successor awaits a keyframe: that origin, and the edges that a fault has interrupted.
        self._deferred_failovers: dict[int, tuple[int, NDArray[np.intp]]] = {}
        self._unresponsive_origins: frozenset[int] = frozenset()
        # By active origin that misses its pings: the long links that its successors' routes use, by node indexes.
        self._failover_links: dict[int, set[tuple[int, int]]] = {}
        self._switchovers = SwitchoverPlanner()
        self._programs = ProgramOrigins()

    def record_successor_status(self, status: SuccessorStatus) -> bool:
        """Record `status`, and return whether it can change an assignment."""
        old_status = self._unresponsive_origins, self._switchovers.verified_trunks
        self._unresponsive_origins, self._switchovers.verified_trunks = status
        return status != old_status

    def find_switchover_trunks(self) -> frozenset[tuple[int, int]]:
        """Return the trunks that switchovers require in `SuccessorStatus.verified_trunks`."""
        return frozenset[tuple[int, int]]().union(*self._switchovers.idle_trunks.values())

    def get_deadline_s(self) -> float | None:
        times_s = [self._switchovers.get_deadline_s(), *self._declined_failovers.values()]
        return min((time_s for time_s in times_s if time_s is not None), default=None)

    def find_off_air_channels(self, inputs: OriginInputs) -> NDArray[np.bool_]:
        """Return whether the active origin of each channel is lost, or has reported that no publisher is connected."""
        origins = inputs.planner.network.state.channels["origin"]
        is_off_air = np.isin(origins, list(inputs.lost_nodes))
        for node, report in self._reports.items():
            if node not in inputs.lost_nodes and _is_report_current(report, inputs.plan):
                channels = np.array([*report.published_channels, *report.stalled_channels], np.intp)
                is_absent = origins == node
                is_absent[channels[channels < len(origins)]] = False
                is_off_air |= is_absent
        is_off_air[list(list_running_switchovers(self.assignments))] = False
        return is_off_air

    def has_running_switchover(self) -> bool:
        return any(assignment.switchover for assignment in self.assignments.values())

    def has_former_trees(self, now_s: float) -> bool:
        return now_s < self._switchovers.former_tree_end_s or self.has_running_switchover()

    def list_stopping_origins(self) -> set[int]:
        return {node for node, report in self._reports.items() if report.is_draining}

    def add_early_links(self, network: Network) -> NDArray[np.float64]:
        """Add the long links of the successors' routes. Return, by link, the rate that connects them before a pause."""
        self._switchovers.restore_lost_links(network)
        rows = add_missing_links(network, sorted(set[tuple[int, int]]().union(*self._failover_links.values())))
        rates_kbps = np.zeros(network.link_count)
        rates_kbps[rows] = _EARLY_LINK_KBPS
        return rates_kbps

    def update_readiness(self, inputs: OriginInputs) -> bool:
        """Set `Switchover.is_ready` from the latest limits and probes, and return whether that changes any."""
        self._store_changes(changes := self._switchovers.update_readiness(inputs.planner, self.assignments))
        return bool(changes)

    def _list_offered_channels(self) -> list[int]:
        return [index for index, assignment in self.assignments.items() if assignment.is_offered]

    def _has_untried_offers(self) -> bool:
        return any(index not in self._switchovers.idle_trunks for index in self._list_offered_channels())

    def _find_ready_offers(self, inputs: OriginInputs) -> dict[int, int]:
        """Return the successors of the offered channels whose switchovers may begin.

        The tables omit the former trees of running switchovers, so new ones wait for those. Both origins must hold the
        present assignment. Recent shedding at the successor would cancel the switchover, which can cause a gap.
        The repair of an unserved viewer would stop the predecessor at once, so its successor must be able to start.
        """
        if self.has_running_switchover() or list_running_switchovers(inputs.plan.origin_assignments):
            return {}
        if self._switchovers.is_release_pending(inputs.planner.network, inputs.planner.editor.now_s):
            return {}
        shed_sources = self._collect_shed_sources(inputs)
        return {
            index: successor
            for index, successor in self._find_successors(inputs, self._list_offered_channels()).items()
            if not self._switchovers.has_unverified_trunks(index)
            and successor not in shed_sources
            and not (index in self._limited_channels and index in self._reports[successor].keyframeless_channels)
            and all(
                node in self._reports and self._reports[node].epoch >= self.assignments[index].epoch
                for node in (self.assignments[index].node, successor)
            )
        }

    def _collect_shed_sources(self, inputs: OriginInputs) -> set[int]:
        return {source for node, row in self._shed_sources.items() if node not in inputs.lost_nodes for source in row}

    def record_shedding(self, report: NodeReport) -> bool:
        """Record `report.shed_sources` of any node, and return whether it has newly shed streams of an origin."""
        old_sources = self._shed_sources.pop(report.node, ())
        if report.shed_sources:
            self._shed_sources[report.node] = report.shed_sources
        return any(source in self._reports and source not in old_sources for source in report.shed_sources)

    def record_conflicts(self, report: NodeReport) -> bool:
        """Record `report.conflicting_channels` of any node, and return whether `resolve_conflicts` is due."""
        for index in report.conflicting_channels:
            if index not in self.assignments or self.assignments[index].epoch <= report.epoch:
                self._conflicting_channels.add(index)
        return bool(self._conflicting_channels)

    def resolve_conflicts(self, topology: Topology, epoch: int) -> None:
        """Assign each conflicting channel again in `epoch`, so that its counters exceed those of the lost epochs."""
        changes = {}
        while self._conflicting_channels:
            if (index := self._conflicting_channels.pop()) < len(topology.channels):
                current = self.assignments.get(index) or OriginAssignment(topology.channels[index].origin)
                changes[index] = OriginAssignment(current.node, epoch, is_origin_pending=current.is_origin_pending)
        self._store_changes(changes)

    def record_report(self, report: NodeReport, plan: Plan) -> bool:
        """Record an origin's report, and return whether it can change an assignment."""
        old_report = self._reports.get(report.node)
        was_current = old_report is not None and _is_report_current(old_report, plan)
        old_channels = self._published_channels, self._stalled_channels, self._starting_channels
        self._reports[report.node] = report
        channels = _classify_publishers(self._reports)
        self._published_channels, self._stalled_channels, self._starting_channels = channels
        self._shared_stalls.record_overlaps(self._stalled_channels)
        if report.is_epoch_lost and self._is_publishing(plan, report.node):  # A lost epoch may have undrained it.
            self.closed_origins -= {report.node}
        is_stop_changed = report.is_draining != (old_report is not None and old_report.is_draining)
        is_switching = bool(self._switchovers.idle_trunks) or self.has_running_switchover()
        is_switching |= bool(self._deferred_failovers)
        return not was_current or channels != old_channels or is_stop_changed or is_switching or report.is_epoch_lost

    def update_stall_times(self, now_s: float) -> None:
        """Record `now_s` as the start of the stalls that `record_report` has added."""
        silent_channels = {node: row - self._starting_channels[node] for node, row in self._stalled_channels.items()}
        self._shared_stalls.update_start_times(silent_channels, now_s)

    def _is_publishing(self, plan: Plan, origin: int) -> bool:
        return bool(self.find_published_channels(plan, [origin]))

    def find_published_channels(self, plan: Plan, origins: Iterable[int]) -> set[int]:
        """Return the channels whose active origin is one of `origins`, and has reported a connected publisher."""
        return {
            index
            for origin in self._reports.keys() & origins
            for index in self._published_channels[origin] | self._stalled_channels[origin]
            if index < len(plan.topology.channels) and plan.get_active_origin(index) == origin
        }

    def keep_active_origins(self, old_topology: Topology, topology: Topology) -> None:
        """Let a channel whose `origin` differs in `topology` stay at the old one, until its switchover."""
        changes = {}
        for index, (old, new) in enumerate(zip(old_topology.channels, topology.channels, strict=False)):
            if old.origin != new.origin or index in self.assignments:
                current = self.assignments.get(index) or OriginAssignment(old.origin)
                is_pending = old.origin != new.origin or old.backup_origin is None or current.is_origin_pending
                is_pending &= new.backup_origin is not None and current.node != new.origin
                changes[index] = replace(current, is_origin_pending=is_pending)
        self.assignments = self.assignments | changes

    def close_origins(self, plan: Plan, origins: Iterable[int]) -> None:
        self.closed_origins |= {
            origin for origin in origins if origin in plan.lost_nodes or not self._is_publishing(plan, origin)
        }

    def allow_retry(self) -> None:
        """Let the next `update_working_origins` repeat the trials that have failed."""
        self._is_retry_due = True

    def has_new_assignments(self, plan: Plan) -> bool:
        """Return whether the epoch after `plan` changes an assignment, so that a later one may begin a switchover."""
        return self.assignments is not plan.origin_assignments and self.assignments != plan.origin_assignments

    def is_update_due(self, inputs: OriginInputs) -> bool:
        """Return whether the origins' reports can change an assignment."""
        has_new_suspects = self._find_likely_failovers(inputs).keys() != self._failover_links.keys()
        return (
            has_new_suspects
            or self.closed_origins != inputs.plan.directives.closed_origins
            or self.update_readiness(inputs)
            or self._has_untried_offers()
            or any(not self._is_keyframeless(index, node) for index, (node, _) in self._deferred_failovers.items())
            or bool(self._find_ready_offers(inputs))
            or bool(self._find_changes(inputs) or self._select_untried(inputs, self._find_limited_channels(inputs)))
        )

    def replace_failed_origins(self, inputs: OriginInputs) -> None:
        """Move the channels that must leave a lost or silent origin. Precedes `Planner.update_availability`."""
        self._switchovers.record_lost_edges(inputs.planner, inputs.plan, inputs.lost_nodes)
        all_changes = self._find_changes(inputs)
        changes = {
            index: each
            for index, each in all_changes.items()
            if not (self._is_sending(inputs, index) or self._is_optional_failover(inputs, index, each))
        }
        self._has_other_changes |= len(changes) < len(all_changes)
        if changes:
            self._store_changes(changes)
            move_channels(inputs.planner, {index: each.node for index, each in changes.items()})

    def update_working_origins(self, inputs: OriginInputs) -> bool:
        """Change the assignments that depend on the routes, which are up to date. Return whether a channel moved."""
        if self._is_retry_due:
            self._tried_counts.clear()
        declined, now_s = self._declined_failovers, inputs.planner.editor.now_s
        self._declined_failovers = {index: time_s for index, time_s in declined.items() if now_s < time_s}
        self._retried_failovers = declined.keys() - self._declined_failovers.keys()
        self._has_other_changes |= bool(self._retried_failovers)
        has_moved = bool(self._move_failing_channels(inputs) | self._move_shed_channels(inputs))
        old_limited_channels = self._limited_channels
        self._update_limited_channels(inputs)
        self._has_other_changes |= self._has_untried_offers()
        if self._has_other_changes or self._is_retry_due or self._limited_channels != old_limited_channels:
            has_moved |= self._update_assignments(inputs)
        has_moved |= self._begin_switchovers(inputs)
        self._limit_replays(inputs)
        self._is_retry_due = self._has_other_changes = False
        self._failover_links = {
            origin: self._failover_links[origin]
            if origin in self._failover_links
            else _try_failover(inputs.planner, successors)
            for origin, successors in self._find_likely_failovers(inputs).items()
        }
        return has_moved

    def select_first_origins(self, inputs: OriginInputs, is_shortage_final: bool) -> bool:
        """Move the channels of a first plan whose successors serve more edges, and return whether there is one.

        No epoch has carried them, so they require no switchover.
        """
        successors = self._find_limited_channels(inputs, is_shortage_final)
        moved = try_moves(inputs.planner, successors, _is_extended, is_kept=True)
        self._store_changes({index: OriginAssignment(successors[index], inputs.plan.epoch + 1) for index in moved})
        return bool(moved)

    def _limit_replays(self, inputs: OriginInputs) -> None:
        """A new origin has no tree to poll before its first frame, so the plan tells it what that can drain."""
        if self.assignments is inputs.plan.origin_assignments:
            return
        if indexes := [index for index, each in self.assignments.items() if each.epoch > inputs.plan.epoch]:
            limits_ms = compute_replay_limits_ms(inputs.planner.network, indexes).items()
            self._store_changes({index: replace(self.assignments[index], max_replay_ms=ms) for index, ms in limits_ms})

    def _find_likely_failovers(self, inputs: OriginInputs) -> dict[int, dict[int, int]]:
        """Return by unresponsive origin the successors of its served channels, if the network has long trunks."""
        state, origins = inputs.planner.network.state, self._unresponsive_origins - inputs.lost_nodes
        if not origins or state.channels["branch_count"].sum() > _MAX_FAILOVER_LINK_BRANCH_COUNT:
            return {}
        if not (state.hops["is_usable"] & (state.hops["delay_ms"] >= _MIN_FAILOVER_LINK_DELAY_MS)).any():
            return {}
        failovers = {}
        for origin in origins:
            indexes = np.flatnonzero((state.channels["origin"] == origin) & (state.channels["branch_count"] > 0))
            if successors := self._find_successors(inputs, indexes.tolist()):
                failovers[origin] = successors
        return failovers

    def _find_separated_renditions(self, inputs: OriginInputs) -> Set[int]:
        return self._programs.find_separated_renditions(inputs.planner.network.topology, self.assignments)

    def _get_assignment(self, inputs: OriginInputs, index: int) -> OriginAssignment:
        return self.assignments.get(index) or OriginAssignment(inputs.planner.network.topology.channels[index].origin)

    def _get_state(self, inputs: OriginInputs, index: int, node: int, fields: Mapping[str, bool]) -> OriginState:
        """`fields` replace those of the active origin."""
        current = self._get_assignment(inputs, index)
        is_lost = node in inputs.lost_nodes or inputs.planner.network.topology.nodes[node].is_removed
        report, has_publisher, final_sequence, has_failed = self._reports.get(node), None, None, False
        may_resume = False
        if report is not None and _is_report_current(report, inputs.plan):
            has_publisher = index in self._published_channels[node]
            if node == current.node and index in report.starting_channels:  # It has not adopted its assignment yet.
                has_publisher = index in self._starting_channels[node]
            if not has_publisher and current.node in inputs.lost_nodes and report.has_video.get(index) is False:
                has_publisher = index in report.published_channels  # The pictures are lost with the active origin.
            may_resume = has_publisher or index in self._stalled_channels[node]
            may_resume &= not (is_lost and _is_loss_final(inputs, index, node))
            if report.epoch >= current.epoch:
                final_sequence, has_failed = report.final_sequences.get(index), index in report.failed_switchovers
        if node == current.node and self._switchovers.is_overdue(index, inputs.planner.editor.now_s):
            has_failed |= self._switchovers.has_unverified_trunks(index)
        # Its report may be old. Streams that a fault has interrupted have no better alternative.
        is_interrupted = current.node in inputs.lost_nodes or fields.get("is_failing")
        if node != current.node and node in self._unresponsive_origins and not is_interrupted:
            has_publisher = None
        if node != current.node and is_interrupted and may_resume and not has_publisher:
            # A change to a dead encoder would interrupt the viewers that a running origin still serves.
            if current.node in inputs.lost_nodes:
                is_stall_shared = index in self._shared_stalls.overlapping_channels
            else:
                is_stall_shared = self._shared_stalls.is_simultaneous(index, current.node, node)
            has_publisher = is_stall_shared or index in self._starting_channels[node]
        if node in self.closed_origins:
            has_publisher = may_resume = False
        is_limited = index in self._limited_channels or index in self._find_separated_renditions(inputs)
        is_stopping = report is not None and report.is_draining and has_publisher
        fields = {"is_limited": is_limited, "is_required": current.is_blocked and not is_stopping, **fields}
        fields["is_responsive"] = node not in self._unresponsive_origins
        values = is_lost, node in inputs.drained_nodes, has_publisher, final_sequence, has_failed
        return OriginState(*values, may_resume=may_resume, **fields if node == current.node else {})

    def _is_sending(self, inputs: OriginInputs, index: int) -> bool:
        active = self._get_state(inputs, index, self._get_assignment(inputs, index).node, {})
        return not active.is_lost and active.has_publisher is not False

    def _select_assignment(self, inputs: OriginInputs, index: int, **fields: bool) -> OriginAssignment:
        channel, current = inputs.planner.network.topology.channels[index], self._get_assignment(inputs, index)
        # One epoch changes a working origin at most once.
        if current.epoch > inputs.plan.epoch and (current.switchover or self._is_sending(inputs, index)):
            return current
        get_state = cache(partial(self._get_state, inputs, index, fields=fields))
        assignment = select_assignment(channel, current, get_state, inputs.plan.epoch + 1)
        # A silent publisher may resume before the streams end.
        if self._is_optional_failover(inputs, index, assignment):
            is_declined = index in self._declined_failovers and current.is_blocked and not fields.get("is_failing")
            if is_declined or _is_cut_off(inputs.planner, index, assignment.node):
                return replace(current, is_offered=False, is_blocked=True)
        return assignment

    def _is_optional_failover(self, inputs: OriginInputs, index: int, assignment: OriginAssignment) -> bool:
        """Return whether `assignment` leaves an origin that still runs, and so keeps the channel's streams open."""
        current, channel = self._get_assignment(inputs, index), inputs.planner.network.topology.channels[index]
        if assignment.node == current.node or (active := self._get_state(inputs, index, current.node, {})).is_lost:
            return False
        # A silent channel leaves for its program, a drain or an `apply` by a switchover that has no trial of its own.
        is_silent = active.has_publisher is False and current.switchover is None
        is_staying_allowed = not active.is_drained and current.node in (channel.origin, channel.backup_origin)
        is_following = active.is_limited and is_staying_allowed
        return assignment.is_failover or (is_silent and (is_following or active.may_resume))

    def _find_successors(self, inputs: OriginInputs, indexes: Iterable[int], **fields: bool) -> dict[int, int]:
        """Return the successor of each of the channels `indexes` that has one with a publisher."""
        successors, channels = {}, inputs.planner.network.topology.channels
        for index in indexes:
            current = self._get_assignment(inputs, index)
            get_state = partial(self._get_state, inputs, index, fields=fields)
            if channels[index].backup_origin is not None or current.node != channels[index].origin:
                node = select_successor(channels[index], current, get_state)
                if node is not None and get_state(node).has_publisher and current.epoch <= inputs.plan.epoch:
                    successors[index] = node
        return successors

    def _find_changes(self, inputs: OriginInputs, **fields: bool) -> dict[int, OriginAssignment]:
        """Return the assignments that change in the next epoch, unless a trial of their routes fails."""
        assignments = {
            index: self._select_assignment(inputs, index, **fields) for index in self._list_unsettled_channels(inputs)
        }
        return {index: each for index, each in assignments.items() if each != self._get_assignment(inputs, index)}

    def _list_unsettled_channels(self, inputs: OriginInputs) -> list[int]:
        """Return the channels with another origin, except those that stay where they are whatever its state."""
        topology, indexes = inputs.planner.network.topology, []
        sent_channels = {
            node: self._published_channels[node]
            for node, report in self._reports.items()
            if not (node in inputs.lost_nodes or node in inputs.drained_nodes or topology.nodes[node].is_removed)
            and _is_report_current(report, inputs.plan)
        }
        published_channels = self._shared_stalls.overlapping_channels.union(
            *self._published_channels.values(), *self._starting_channels.values()
        )
        limited_channels = self._limited_channels.union(self._find_separated_renditions(inputs))
        for index, channel in enumerate(topology.channels):
            node = channel.origin
            if (current := self.assignments.get(index)) is not None:
                is_moving = current.switchover or current.is_offered or current.is_blocked or current.is_origin_pending
                if is_moving or (node := current.node) not in (channel.origin, channel.backup_origin):
                    indexes.append(index)
                    continue
            is_sent = index in sent_channels.get(node, ()) and index not in limited_channels
            if channel.backup_origin is not None and index in published_channels and not is_sent:
                indexes.append(index)
        return indexes

    def _store_changes(self, changes: Mapping[int, OriginAssignment]) -> None:
        old_assignments = self.assignments
        if changes:
            self.assignments = {**self.assignments, **changes}
        for index, assignment in changes.items():
            if index in old_assignments and assignment.node != old_assignments[index].node:
                self._limited_channels = self._limited_channels - {index}
                self._tried_counts.pop(index, None)
            if not (assignment.is_offered or assignment.switchover):
                self._switchovers.idle_trunks.pop(index, None)

    def _find_reachable_pairs(self, inputs: OriginInputs) -> tuple[dict[int, int], NDArray[np.intp], NDArray[np.intp]]:
        """Return successors by channel, and the channels and edges of the unserved pairs with a path from those."""
        network = inputs.planner.network
        records = network.state.channels
        indexes = np.flatnonzero(records["unserved_count"]).tolist()
        successors = self._find_successors(inputs, indexes, is_failing=True)
        channels, edges = find_unserved_pairs(network, np.array(list(successors), np.intp), WATCHED)
        slots = np.zeros(len(records), np.intp)
        slots[list(successors)] = np.searchsorted(network.origins, list(successors.values()))
        fastest_ms = inputs.planner.graph.fastest_ms[slots[channels], network.state.nodes["site"][edges]]
        is_reachable = fastest_ms <= records["delay_bound_ms"][channels]
        return successors, channels[is_reachable], edges[is_reachable]

    def _find_limited_channels(self, inputs: OriginInputs, is_shortage_final: bool = False) -> dict[int, int]:
        """Return the successor of each channel with a viewer that the active origin has no path or no capacity for.

        While a channel has streams, a shortage counts only after its refusal, which follows the moves of other
        channels. It does not separate the renditions of a program.
        """
        planner, (successors, channels, edges) = inputs.planner, self._find_reachable_pairs(inputs)
        if not len(channels):
            return {}
        state, definitions = planner.network.state, planner.network.topology.channels
        has_path = planner.graph.check_feasible(channels, state.nodes["site"][edges])
        is_short = _check_refused(inputs.plan, channels, edges) | (state.channels["served_count"][channels] == 0)
        is_short |= is_shortage_final
        indexes = set(channels[~has_path].tolist())
        indexes.update(
            index
            for index in _select_trial_channels(planner, channels[is_short])
            if definitions[index].program is None and successors[index] not in inputs.drained_nodes
        )
        return {index: successors[index] for index in sorted(indexes)}

    def _select_untried(self, inputs: OriginInputs, successors: Mapping[int, int]) -> dict[int, int]:
        counts = inputs.planner.network.state.channels["unserved_count"]
        return {index: node for index, node in successors.items() if counts[index] > self._tried_counts.get(index, 0)}

    def _move_failing_channels(self, inputs: OriginInputs) -> set[int]:
        """Fail over where that saves more admitted viewers than it ends, or interrupts nobody.

        Those viewers have lost their routes to a new fault, or to the growth of their channel.
        """
        planner, plan = inputs.planner, inputs.plan
        state, (successors, channels, edges) = planner.network.state, self._find_reachable_pairs(inputs)
        deferred_failovers, self._deferred_failovers = self._deferred_failovers, {}
        if not len(channels):
            return set()
        has_new_loss = not (inputs.lost_nodes <= plan.lost_nodes and inputs.lost_trunks <= plan.lost_trunks)
        has_path = planner.graph.check_feasible(channels, state.nodes["site"][edges])
        grown_channels = [
            index
            for index in np.unique(channels[has_path]).tolist()
            if planner.descriptors.adopted.get(index) != plan.descriptors.get(index)
            and successors[index] not in inputs.drained_nodes
        ]
        is_interrupted = (has_new_loss | np.isin(channels, grown_channels)) & ~_check_refused(plan, channels, edges)
        for index, (_, deferred_edges) in deferred_failovers.items():
            rows = np.flatnonzero(channels == index)
            is_interrupted[rows] |= np.isin(edges[rows], deferred_edges)
        candidates = set(channels[is_interrupted & ~has_path].tolist())
        channels, edges = channels[is_interrupted], edges[is_interrupted]
        self._deferred_failovers = {
            index: (successors[index], edges[channels == index])
            for index in np.unique(channels).tolist()
            if self._is_keyframeless(index, successors[index])
        }
        candidates |= _select_trial_channels(planner, channels)
        candidates |= {
            index
            for index, node in self._select_untried(inputs, self._find_limited_channels(inputs)).items()
            if not state.channels[index]["served_count"]
            and (has_new_loss or node not in inputs.drained_nodes)  # It may have been called safe to stop.
        }

        def is_improved(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
            counts, interrupted_edges = state.viewer_counts[channel].clip(1), edges[channels == channel]
            saved_count = counts[interrupted_edges[is_served[interrupted_edges]]].sum()
            return bool(saved_count > counts[was_served & ~is_served].sum() if was_served.any() else is_served.any())

        successors = {index: successors[index] for index in sorted(candidates)}
        moved = self._fail_over(inputs, successors, is_improved)
        # Preemption on the present routes interrupts none of the channel's viewers, so it is tried first.
        indexes = np.array([index for index in successors if index not in moved], np.intp)
        if len(indexes := indexes[planner.preemption.can_preempt[indexes]]):
            planner.preemption.preempt_for_channels(indexes, True, UndoLog(planner.network, planner.editor))
            is_unserved = state.flags[channels, edges] & ACTIVE == 0
            channels, edges = channels[is_unserved], edges[is_unserved]
            is_failing = np.isin(indexes, channels) | (state.channels["served_count"][indexes] == 0)
            successors = {index: successors[index] for index in indexes[is_failing].tolist()}
            moved |= self._fail_over(inputs, successors, is_improved, can_preempt=True)
        return moved

    def _move_shed_channels(self, inputs: OriginInputs) -> set[int]:
        """Fail over from an origin whose children shed streams, if no route avoids the slow origin or trunk.

        A lag alone is no reason for a gap, because a short stall of a busy machine causes one too.
        """
        network, slowness = inputs.planner.network, inputs.planner.slow_links.slowness
        sources = self._collect_shed_sources(inputs)
        indexes, now_s = [], inputs.planner.editor.now_s
        for origin in sorted(sources & self._reports.keys()):
            records, site = network.state.channels, network.state.nodes["site"][origin]
            own_channels = np.flatnonzero((records["origin"] == origin) & (records["branch_count"] > 0))
            if is_stalling := origin in self._shed_sources.get(origin, ()):  # That is not common to both origins.
                for index in own_channels.tolist():
                    self._return_times_s.pop(index, None)
            if is_stalling or origin in slowness.nodes:
                indexes += own_channels.tolist()
                continue
            # A trunk gets the blame for its only sender, so even a successor behind the same trunk is tried, once.
            trunks = np.array([network.state.hop_indexes[each] for each in slowness.trunks if each[0] == site], np.intp)
            indexes += np.intersect1d(own_channels, network.find_channels_on(trunks[:0], trunks)).tolist()
        # A shortage that has followed its channel to the other origin is common to both, for as long as it lasts.
        barred = {index for index in indexes if now_s < self._return_times_s.get(index, now_s)}
        self._return_times_s |= dict.fromkeys(barred, now_s + _RETURN_DELAY_S)
        successors = self._find_successors(inputs, sorted(set(indexes) - barred), is_failing=True)
        successors = {index: node for index, node in successors.items() if node not in slowness.nodes | sources}
        moved = self._fail_over(inputs, successors, is_lossless)
        self._return_times_s |= dict.fromkeys(moved, now_s + MIN_RETENTION_S)
        return moved

    def _is_keyframeless(self, index: int, origin: int) -> bool:
        return index in self._reports[origin].keyframeless_channels

    def _fail_over(
        self, inputs: OriginInputs, successors: Mapping[int, int], condition: MoveCondition, can_preempt: bool = False
    ) -> set[int]:
        """A working origin is not stopped for a successor that cannot start. The trial follows at its keyframe."""
        successors = {
            index: node
            for index, node in successors.items()
            if not self._is_keyframeless(index, node)
            or self._get_assignment(inputs, index).node in self._unresponsive_origins
        }
        moved = try_moves(inputs.planner, successors, condition, is_kept=True, can_preempt=can_preempt)
        self._store_changes({index: self._select_assignment(inputs, index, is_failing=True) for index in moved})
        return moved

    def _update_limited_channels(self, inputs: OriginInputs) -> None:
        untried = self._select_untried(inputs, successors := self._find_limited_channels(inputs))
        self._limited_channels = self._limited_channels & (successors.keys() - untried)
        self._limited_channels |= try_moves(inputs.planner, untried, _is_extended, is_kept=False)
        counts = inputs.planner.network.state.channels["unserved_count"]
        self._tried_counts = {index: int(counts[index]) for index in successors}

    def _update_assignments(self, inputs: OriginInputs) -> bool:
        """End switchovers, and offer those that end no viewer's stream. Return whether a channel moved."""
        changes = self._find_changes(inputs, **{"is_required": False} if self._is_retry_due else {})
        for index in self._decline_failovers(inputs, changes):
            changes[index] = replace(self._get_assignment(inputs, index), is_offered=False, is_blocked=True)
        origins = {
            index: assignment.node
            for index, assignment in changes.items()
            if assignment.node != self._get_assignment(inputs, index).node
        }
        if origins:
            move_channels(inputs.planner, origins)
        self._store_changes(changes)
        if self._is_retry_due or self._has_untried_offers():
            successors = self._find_successors(inputs, self._list_offered_channels())
            condition = self._create_switchover_condition(successors)
            self._block_offers(self._switchovers.try_offers(inputs.planner, successors, condition))
        return bool(origins)

    def _decline_failovers(self, inputs: OriginInputs, changes: Mapping[int, OriginAssignment]) -> set[int]:
        """Move the silent channels of `changes` whose successors can carry them, and return the other silent ones.

        The publisher may return at once, so in the first trial the successor must keep more viewers than it would end.
        """
        planner, viewer_counts = inputs.planner, inputs.planner.network.state.viewer_counts
        successors = {
            index: assignment.node
            for index, assignment in changes.items()
            if self._is_optional_failover(inputs, index, assignment)
            and planner.network.state.channels["served_count"][index]
        }
        first_trials = successors.keys() - self._retried_failovers

        def is_carried(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
            ended_count = viewer_counts[channel, was_served & ~is_served].sum()
            kept_count = viewer_counts[channel, is_served].sum()
            return bool(ended_count == 0 or kept_count > ended_count * (channel in first_trials))

        declined = successors.keys() - try_moves(planner, successors, is_carried, is_kept=True, can_preempt=True)
        for index in declined:
            is_stalled = self._get_state(inputs, index, self._get_assignment(inputs, index).node, {}).may_resume
            grace_s = _STALL_GRACE_S if is_stalled else _DISCONNECTION_GRACE_S
            delay_s = grace_s if index in first_trials else _FAILOVER_RETRY_INTERVAL_S
            self._declined_failovers[index] = planner.editor.now_s + delay_s
        return declined

    def _begin_switchovers(self, inputs: OriginInputs) -> bool:
        """Return whether a channel moved."""
        if not (successors := self._find_ready_offers(inputs)):
            return False
        changes = self._switchovers.begin_switchovers(
            inputs.planner,
            self.assignments,
            successors,
            self._create_switchover_condition(successors),
            inputs.plan.epoch + 1,
        )
        self._store_changes(changes)
        self._block_offers(() if changes else successors)
        return bool(changes)

    def _create_switchover_condition(self, indexes: Iterable[int]) -> MoveCondition:
        """A switchover must end no stream, unless its origin is stopping: that exit would give the others a gap too."""
        stopping_origins = self.list_stopping_origins()
        forced_channels = {index for index in indexes if self.assignments[index].node in stopping_origins}
        return lambda channel, before, after: channel in forced_channels or is_lossless(channel, before, after)

    def _block_offers(self, indexes: Iterable[int]) -> None:
        self._store_changes(
            {index: replace(self.assignments[index], is_offered=False, is_blocked=True) for index in indexes}
        )
