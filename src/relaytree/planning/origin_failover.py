"""Selects each channel's active origin from the origins' reports, and from the viewers that each of them can serve."""

import math
from collections.abc import Iterable, Mapping, Set
from functools import cache, partial
from itertools import filterfalse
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
from relaytree.model.topology import DEFAULT_DELAY_BOUND_MS, Topology
from relaytree.planning.failures.slow_links import MIN_RETENTION_S
from relaytree.planning.origin_moves import (
    MoveCondition,
    compute_tree_delay_ms,
    find_long_links,
    find_tree_trunks,
    move_channels,
    try_moves,
)
from relaytree.planning.planner import Planner
from relaytree.planning.routing.refusals import find_unserved_pairs
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_LINK, WATCHED

# The repair of a fault waits for the trial of the channels that it has left without capacity, so that has a limit.
_MAX_TRIAL_BRANCH_COUNT = 50_000
# Longer than the time after which the plan tries a slow trunk again.
_RETURN_DELAY_S = 2 * MIN_RETENTION_S
# A new link takes five times its delay until its first grant. From this delay on, that does not fit a handover's pause.
_MIN_EARLY_LINK_DELAY_MS = 40.0
# The same for a failover. The epoch of its early links precedes the verdict, so its step must be short.
_MIN_FAILOVER_LINK_DELAY_MS, _MAX_FAILOVER_LINK_BRANCH_COUNT = 100.0, 5_000
_EARLY_LINK_KBPS = 200  # It has to cover only heartbeats, but a smaller reservation takes longer to release.


class OriginInputs(NamedTuple):
    """The planner's state for the epoch after `plan`."""

    planner: Planner
    plan: Plan
    lost_nodes: Set[int]
    lost_trunks: Set[tuple[int, int]]
    drained_nodes: Set[int]


def _is_lossless(_channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
    return not (was_served & ~is_served).any()


def _is_report_current(report: NodeReport, plan: Plan) -> bool:
    """Return whether no later process of the origin has started since `report`.

    A delayed start request can name a process that has exited. The running one then adopts that epoch and reports it.
    """
    start = plan.origin_starts.get(report.node)
    return start is None or start.incarnation == report.incarnation or report.epoch >= start.epoch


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


def _try_failover(planner: Planner, successors: Mapping[int, int]) -> set[tuple[int, int]]:
    """Return the long links that the channels would use from `successors`."""
    links: set[tuple[int, int]] = set()

    def record_links(channel: int, _was_served: NDArray[np.bool_], _is_served: NDArray[np.bool_]) -> bool:
        links.update(find_long_links(planner.network, channel, _MIN_FAILOVER_LINK_DELAY_MS))
        return True

    try_moves(planner, successors, record_links, is_kept=False)
    return links


class OriginFailover:
    def __init__(self, assignments: dict[int, OriginAssignment]) -> None:
        self.assignments = assignments  # Replaced, never modified, because plans share it.
        self._reports: dict[int, NodeReport] = {}  # By origin.
        self._published_channels: dict[int, frozenset[int]] = {}
        self._stalled_channels: dict[int, frozenset[int]] = {}
        self._limited_channels: set[int] = set()  # See `OriginState.is_limited`.
        self._tried_channels: set[int] = set()  # Those whose unserved viewers were tried at the successor.
        self._is_retry_due = True
        self._has_other_changes = False  # `replace_failed_origins` has left some to `update_working_origins`.
        self._conflicting_channels: set[int] = set()
        self._shed_sources: dict[int, tuple[int, ...]] = {}  # By reporting node.
        self._return_times_s: dict[int, float] = {}  # By channel: until when a shortage does not move it again.
        self._successor_status = SuccessorStatus()
        # By channel with an offered or running handover: the idle trunks that the successor's routes use.
        self._handover_trunks: dict[int, set[tuple[int, int]]] = {}
        self._handover_links: dict[int, set[tuple[int, int]]] = {}  # The same for the long links, by node indexes.
        self._failover_links: dict[int, set[tuple[int, int]]] = {}  # The same by active origin that misses its pings.
        self._accepted_channels: dict[int, set[int]] = {}  # By origin.

    def record_successor_status(self, status: SuccessorStatus) -> bool:
        """Record `status`, and return whether it can change an assignment."""
        old_status, self._successor_status = self._successor_status, status
        return status.unresponsive_origins != old_status.unresponsive_origins

    def find_handover_trunks(self) -> frozenset[tuple[int, int]]:
        """Return the trunks that handovers require in `SuccessorStatus.verified_trunks`."""
        self._handover_trunks = {
            index: trunks for index, trunks in self._handover_trunks.items() if self._is_moving(index)
        }
        return frozenset[tuple[int, int]]().union(*self._handover_trunks.values())

    def add_early_links(self, network: Network) -> NDArray[np.float64]:
        """Add the long links of the successors' routes. Return, by link, the rate that connects them before a pause."""
        self._handover_links = {index: each for index, each in self._handover_links.items() if self._is_moving(index)}
        pairs = sorted(set[tuple[int, int]]().union(*self._handover_links.values(), *self._failover_links.values()))
        sources, targets = np.array(pairs, np.uint16).reshape(-1, 2).T
        if (is_new := network.state.link_indexes[sources, targets] == NO_LINK).any():
            network.add_links(sources[is_new], targets[is_new])
        rates_kbps = np.zeros(network.link_count)
        rates_kbps[network.state.link_indexes[sources, targets]] = _EARLY_LINK_KBPS
        return rates_kbps

    def _is_moving(self, index: int) -> bool:
        return (each := self.assignments.get(index)) is not None and bool(each.is_offered or each.handover_epoch)

    def _has_unverified_trunks(self, index: int) -> bool:
        if (verified_trunks := self._successor_status.verified_trunks) is None:
            return False
        if index in self._handover_trunks:
            return not self._handover_trunks[index] <= verified_trunks
        # An earlier leader made the offer, and verified the trunks if the handover has begun.
        return index in self.assignments and self.assignments[index].is_offered

    def _has_untried_offers(self) -> bool:
        return any(each.is_offered and index not in self._handover_trunks for index, each in self.assignments.items())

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
        if changes:
            self.assignments = self.assignments | changes

    def record_report(self, report: NodeReport, plan: Plan) -> bool:
        """Record an origin's report, and return whether it can change an assignment."""
        old_report = self._reports.get(report.node)
        was_current = old_report is not None and _is_report_current(old_report, plan)
        old_channels = (
            (self._published_channels[report.node], self._stalled_channels[report.node]) if was_current else None
        )
        self._reports[report.node] = report
        if report.is_epoch_lost:
            self._reopen_channels(report)
        channels = frozenset(report.published_channels), frozenset(report.stalled_channels)
        self._published_channels[report.node], self._stalled_channels[report.node] = channels
        # An acceptance that waited for a probe would miss its keyframe, so the successor must repeat it.
        self._accepted_channels[report.node] = set(filterfalse(self._has_unverified_trunks, report.accepted_handovers))
        return channels != old_channels or bool(report.final_sequences or report.accepted_handovers)

    def _reopen_channels(self, report: NodeReport) -> None:
        """A lost epoch may have let the origin of `report` start these closed channels."""
        if changes := {
            index: replace(each, is_closed=False)
            for index in (*report.published_channels, *report.stalled_channels)
            if (each := self.assignments.get(index)) is not None and each.is_closed and each.node == report.node
        }:
            self.assignments = self.assignments | changes

    def keep_active_origins(self, old_topology: Topology, topology: Topology) -> None:
        """Let a channel whose `origin` differs in `topology` stay at the old one, until it can be handed over."""
        changes = {}
        for index, (old, new) in enumerate(zip(old_topology.channels, topology.channels, strict=False)):
            if old.origin != new.origin or index in self.assignments:
                current = self.assignments.get(index) or OriginAssignment(old.origin)
                is_pending = old.origin != new.origin or old.backup_origin is None or current.is_origin_pending
                is_pending &= new.backup_origin is not None and current.node != new.origin
                changes[index] = replace(current, is_origin_pending=is_pending)
        self.assignments = self.assignments | changes

    def close_channels(self, topology: Topology, indexes: Iterable[int]) -> None:
        self.assignments = self.assignments | {
            index: replace(
                self.assignments.get(index) or OriginAssignment(topology.channels[index].origin), is_closed=True
            )
            for index in indexes
        }

    def allow_retry(self) -> None:
        """Let the next `update_working_origins` repeat the trials that have failed."""
        self._is_retry_due = True

    def has_new_origins(self, plan: Plan) -> bool:
        """Return whether the epoch after `plan` assigns a channel anew, so that a later one may offer it."""
        return self.assignments is not plan.origin_assignments and any(
            each.epoch > plan.epoch for each in self.assignments.values()
        )

    def is_update_due(self, inputs: OriginInputs) -> bool:
        """Return whether the origins' reports can change an assignment."""
        has_new_suspects = self._find_likely_failovers(inputs).keys() != self._failover_links.keys()
        return (
            has_new_suspects
            or self._has_untried_offers()
            or bool(self._find_changes(inputs) or self._find_cut_off_channels(inputs).keys() - self._tried_channels)
        )

    def replace_failed_origins(self, inputs: OriginInputs) -> None:
        """Move the channels of origins that are lost or silent. Precedes `Planner.update_availability`."""
        all_changes = self._find_changes(inputs)
        changes = {index: each for index, each in all_changes.items() if not self._is_sending(inputs, index)}
        self._has_other_changes |= len(changes) < len(all_changes)
        if changes:
            self._store_changes(inputs, changes)
            move_channels(inputs.planner, {index: each.node for index, each in changes.items()})

    def update_working_origins(self, inputs: OriginInputs) -> bool:
        """Change the assignments that depend on the routes, which are up to date. Return whether a channel moved."""
        if self._is_retry_due:
            self._tried_channels.clear()
        has_moved = bool(self._move_failing_channels(inputs) | self._move_shed_channels(inputs))
        old_limited_channels = self._limited_channels
        self._update_limited_channels(inputs)
        self._has_other_changes |= self._has_untried_offers()
        if self._has_other_changes or self._is_retry_due or self._limited_channels != old_limited_channels:
            has_moved |= self._advance_handovers(inputs)
        self._is_retry_due = self._has_other_changes = False
        self._failover_links = {
            origin: self._failover_links[origin]
            if origin in self._failover_links
            else _try_failover(inputs.planner, successors)
            for origin, successors in self._find_likely_failovers(inputs).items()
        }
        return has_moved

    def _find_likely_failovers(self, inputs: OriginInputs) -> dict[int, dict[int, int]]:
        """Return by unresponsive origin the successors of its served channels, if the network has long trunks."""
        state, origins = inputs.planner.network.state, self._successor_status.unresponsive_origins - inputs.lost_nodes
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

    def _get_assignment(self, inputs: OriginInputs, index: int) -> OriginAssignment:
        return self.assignments.get(index) or OriginAssignment(inputs.planner.network.topology.channels[index].origin)

    def _get_state(self, inputs: OriginInputs, index: int, node: int, fields: Mapping[str, bool]) -> OriginState:
        """`fields` replace those of the active origin."""
        current = self._get_assignment(inputs, index)
        is_lost = node in inputs.lost_nodes or inputs.planner.network.topology.nodes[node].is_removed
        report, has_publisher, final_sequence, has_accepted = self._reports.get(node), None, None, False
        may_resume = False
        if report is not None and _is_report_current(report, inputs.plan):
            has_publisher = index in self._published_channels[node]
            may_resume = has_publisher or index in self._stalled_channels[node]
            may_resume &= not (is_lost and _is_loss_final(inputs, index, node))
            has_accepted = index in self._accepted_channels[node] and not self._has_unverified_trunks(index)
            final_sequence = report.final_sequences.get(index) if report.epoch >= current.handover_epoch else None
        # Its report may be old. Streams that a fault has interrupted have no better alternative.
        is_interrupted = current.node in inputs.lost_nodes or fields.get("is_failing")
        if node != current.node and node in self._successor_status.unresponsive_origins and not is_interrupted:
            has_publisher = None
        if current.is_closed and node in inputs.drained_nodes:
            has_publisher = may_resume = False
        fields = {"is_limited": index in self._limited_channels, "is_required": current.is_blocked, **fields}
        fields["has_canceled_handover"] = report is not None and index in report.canceled_handovers
        fields["has_unverified_trunks"] = self._has_unverified_trunks(index)
        values = is_lost, node in inputs.drained_nodes, has_publisher, final_sequence, has_accepted
        return OriginState(*values, may_resume=may_resume, **fields if node == current.node else {})

    def _is_sending(self, inputs: OriginInputs, index: int) -> bool:
        active = self._get_state(inputs, index, self._get_assignment(inputs, index).node, {})
        return not active.is_lost and active.has_publisher is not False

    def _is_idle_with_drained_successor(self, inputs: OriginInputs, index: int) -> bool:
        channel, active_origin = (
            inputs.planner.network.topology.channels[index],
            self._get_assignment(inputs, index).node,
        )
        origins = {active_origin, *(inputs.drained_nodes & {channel.origin, channel.backup_origin})}
        if len(origins) == 1 or active_origin in inputs.drained_nodes:
            return False
        states = [
            self._get_state(inputs, index, node, {})
            for node in origins
            if node == active_origin or node not in inputs.lost_nodes
        ]
        return all(each.has_publisher is False and not (each.may_resume or each.is_lost) for each in states)

    def _select_assignment(self, inputs: OriginInputs, index: int, **fields: bool) -> OriginAssignment:
        channel, current = inputs.planner.network.topology.channels[index], self._get_assignment(inputs, index)
        if current.is_closed:
            is_started = self._get_state(inputs, index, current.node, {}).has_publisher
            if is_started or inputs.drained_nodes.isdisjoint({current.node, channel.origin, channel.backup_origin}):
                current = replace(current, is_closed=False)
        elif self._is_idle_with_drained_successor(inputs, index):
            current = replace(current, is_closed=True)
        # One epoch may end a handover or begin one, but not both.
        if current.epoch > inputs.plan.epoch and self._is_sending(inputs, index):
            return current
        get_state = cache(partial(self._get_state, inputs, index, fields=fields))
        assignment = select_assignment(channel, current, get_state, inputs.plan.epoch + 1)
        is_failover = assignment.node != current.node and not current.handover_epoch
        # A silent publisher may resume before the streams end.
        if is_failover and not get_state(current.node).is_lost and _is_cut_off(inputs.planner, index, assignment.node):
            return current
        return assignment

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
        topology, drained_nodes, indexes = inputs.planner.network.topology, inputs.drained_nodes, []
        sent_channels = {
            node: self._published_channels[node]
            for node, report in self._reports.items()
            if not (node in inputs.lost_nodes or node in inputs.drained_nodes or topology.nodes[node].is_removed)
            and _is_report_current(report, inputs.plan)
        }
        published_channels = frozenset[int]().union(*self._published_channels.values())
        for index, channel in enumerate(topology.channels):
            node = channel.origin
            if (current := self.assignments.get(index)) is not None:
                is_moving = (
                    current.handover_epoch or current.is_offered or current.is_blocked or current.is_origin_pending
                )
                if (
                    is_moving
                    or current.is_closed
                    or (node := current.node) not in (channel.origin, channel.backup_origin)
                ):
                    indexes.append(index)
                    continue
            is_sent = index in sent_channels.get(node, ()) and index not in self._limited_channels
            may_change = (
                index in published_channels or channel.origin in drained_nodes or channel.backup_origin in drained_nodes
            )
            if channel.backup_origin is not None and may_change and not is_sent:
                indexes.append(index)
        return indexes

    def _store_changes(self, inputs: OriginInputs, changes: Mapping[int, OriginAssignment]) -> None:
        network, assignments = inputs.planner.network, dict(self.assignments)
        for index, assignment in changes.items():
            assignments[index], bound_ms = assignment, network.topology.channels[index].delay_bound_ms
            if (
                assignment.is_offered or assignment.handover_epoch > inputs.plan.epoch
            ) and bound_ms > DEFAULT_DELAY_BOUND_MS:
                # The margin is for the edges whose paths the plan does not have: new ones, and those on a backup path.
                delay_ms = compute_tree_delay_ms(network, index) + DEFAULT_DELAY_BOUND_MS
                assignments[index] = replace(assignment, handover_delay_ms=math.ceil(min(delay_ms, bound_ms)))
        if changes:
            self.assignments = assignments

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

    def _find_cut_off_channels(self, inputs: OriginInputs) -> dict[int, int]:
        """Return the successor of each channel with a viewer that only the successor has a path to."""
        successors, channels, edges = self._find_reachable_pairs(inputs)
        has_path = inputs.planner.graph.check_feasible(channels, inputs.planner.network.state.nodes["site"][edges])
        return {index: successors[index] for index in np.unique(channels[~has_path]).tolist()}

    def _move_failing_channels(self, inputs: OriginInputs) -> set[int]:
        """Fail over where that saves more admitted viewers from a new fault than it ends, or interrupts nobody."""
        planner, plan = inputs.planner, inputs.plan
        state, (successors, channels, edges) = planner.network.state, self._find_reachable_pairs(inputs)
        if not len(channels):
            return set()
        has_new_loss = not (inputs.lost_nodes <= plan.lost_nodes and inputs.lost_trunks <= plan.lost_trunks)
        is_interrupted = has_new_loss & ~np.isin(compute_pair_keys(edges, channels), compute_table_keys(plan.refusals))
        channels, edges = channels[is_interrupted], edges[is_interrupted]
        cut_off_channels = self._find_cut_off_channels(inputs).keys()
        interrupted_channels = planner.demand.sort_by_value(np.unique(channels))
        branch_counts = state.channels["branch_count"][interrupted_channels]
        candidates = set(interrupted_channels[np.cumsum(branch_counts) <= _MAX_TRIAL_BRANCH_COUNT].tolist())
        candidates |= cut_off_channels & interrupted_channels.tolist()
        candidates |= {
            each
            for each in cut_off_channels - self._tried_channels
            if not state.channels[each]["served_count"]
            and (has_new_loss or successors[each] not in inputs.drained_nodes)  # It may have been called safe to stop.
        }

        def is_improved(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
            counts, interrupted_edges = state.viewer_counts[channel].clip(1), edges[channels == channel]
            saved_count = counts[interrupted_edges[is_served[interrupted_edges]]].sum()
            return bool(saved_count > counts[was_served & ~is_served].sum() if was_served.any() else is_served.any())

        return self._fail_over(inputs, {each: successors[each] for each in sorted(candidates)}, is_improved)

    def _move_shed_channels(self, inputs: OriginInputs) -> set[int]:
        """Fail over from an origin whose children shed streams, if no route avoids the slow origin or trunk.

        A lag alone is no reason for a gap, because a short stall of a busy machine causes one too.
        """
        network, slowness = inputs.planner.network, inputs.planner.slow_links.slowness
        sources = {each for node, row in self._shed_sources.items() if node not in inputs.lost_nodes for each in row}
        indexes, now_s = [], inputs.planner.editor.now_s
        for origin in sorted(sources & self._reports.keys()):
            records, site = network.state.channels, network.state.nodes["site"][origin]
            own_channels = np.flatnonzero((records["origin"] == origin) & (records["branch_count"] > 0))
            if origin in slowness.nodes:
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
        moved = self._fail_over(inputs, successors, _is_lossless)
        self._return_times_s |= dict.fromkeys(moved, now_s + MIN_RETENTION_S)
        return moved

    def _fail_over(self, inputs: OriginInputs, successors: Mapping[int, int], condition: MoveCondition) -> set[int]:
        moved = try_moves(inputs.planner, successors, condition, is_kept=True)
        self._store_changes(inputs, {each: self._select_assignment(inputs, each, is_failing=True) for each in moved})
        return moved

    def _update_limited_channels(self, inputs: OriginInputs) -> None:
        def is_extended(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
            return _is_lossless(channel, was_served, is_served) and bool(is_served.sum() > was_served.sum())

        successors = self._find_cut_off_channels(inputs)
        untried = {index: node for index, node in successors.items() if index not in self._tried_channels}
        self._limited_channels = self._limited_channels & (successors.keys() - untried)
        self._limited_channels |= try_moves(inputs.planner, untried, is_extended, is_kept=False)
        self._tried_channels = set(successors)

    def _advance_handovers(self, inputs: OriginInputs) -> bool:
        """Offer and complete the handovers that end no viewer's stream. Return whether a channel moved."""
        changes = self._find_changes(inputs, **{"is_required": False} if self._is_retry_due else {})
        old = {index: self._get_assignment(inputs, index) for index in changes}
        origins = {index: each.node for index, each in changes.items() if each.node != old[index].node}
        completed = {index: node for index, node in origins.items() if self._is_sending(inputs, index)}
        blocked = completed.keys() - try_moves(inputs.planner, completed, _is_lossless, is_kept=True)
        if failovers := {index: node for index, node in origins.items() if index not in completed}:
            move_channels(inputs.planner, failovers)
        assignments = self.assignments | changes
        offered = {index for index, each in assignments.items() if each.is_offered}
        has_new_offer = any(index in offered and not old[index].is_offered for index in changes)
        if has_new_offer or (offered and (self._is_retry_due or self._has_untried_offers())):
            # The handovers that are under way need their capacity too.
            indexes = [index for index, each in assignments.items() if each.is_offered or each.handover_epoch]
            blocked |= self._try_handovers(inputs, self._find_successors(inputs, indexes), offered)
        changes |= {index: self._select_assignment(inputs, index, is_required=True) for index in blocked}
        self._store_changes(inputs, changes)
        return bool(origins.keys() - blocked)

    def _try_handovers(self, inputs: OriginInputs, successors: Mapping[int, int], offered: Set[int]) -> set[int]:
        """Record the trunks that the channels `offered` require. Return the channels that would lose a viewer."""
        network = inputs.planner.network
        used_trunks = {trunk for index in successors for trunk in find_tree_trunks(network, index)}
        used_trunks |= {(target, source) for source, target in used_trunks}  # A child reports the cut of these.

        def check_move(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
            if channel in offered:
                self._handover_trunks[channel] = find_tree_trunks(network, channel) - used_trunks
                self._handover_links[channel] = find_long_links(network, channel, _MIN_EARLY_LINK_DELAY_MS)
            return _is_lossless(channel, was_served, is_served)

        return successors.keys() - try_moves(inputs.planner, successors, check_move, is_kept=False)
