"""What-if planning. It runs in processes of its own, so that it never delays a repair."""

import asyncio
import dataclasses
import math
import os
import time
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from relaytree.controller.admin.topology_changes import merge_topology
from relaytree.controller.planner.worker import WorkerState
from relaytree.controller.planner.worker_process import start_worker
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.plan import Plan, Table, compute_pair_keys, compute_table_keys
from relaytree.model.plan_delta import select_rows
from relaytree.model.refusal import Refusal, describe_refusal
from relaytree.model.topology import Topology
from relaytree.planning.bill import Bill, compute_bill, compute_plan_bill, list_leases
from relaytree.planning.origins.virtual_origins import Publishers
from relaytree.planning.result import PlanResult
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.topology_transition import compute_target_topology

# After the second full plan, the overlap of the change's moves has expired and the unused reservations are released.
_FULL_PLAN_COUNT = 2
# Leases fall while full plans move channels off them. At most this many follow, while each saves this share.
_MAX_LEASE_PLAN_COUNT, _MIN_LEASE_SAVING = 10, 0.002
# A join is served or refused within this time.
_JOIN_DURATION_S = 2.0
# The overlaps of a full plan's moves are released within this time.
_RELEASE_DURATION_S = 5.0
# The active origin stops in one epoch, and its successor starts in another.
_NICENESS = 5
_MAX_LISTED_PAIR_COUNT = 1000


@dataclass(frozen=True)
class Change:
    topology: Topology | None = None
    directives: Directives | None = None


class Outcome(msgspec.Struct, frozen=True):
    bill: Bill
    refused_pair_count: int
    unprotected_pair_count: int


class EndedPair(msgspec.Struct, frozen=True):
    channel: str
    edge: str
    viewer_count: int
    reason: str
    message: str


class RefusedEventEdge(msgspec.Struct, frozen=True):
    event: str
    edge: str
    reason: str
    message: str


class Preview(msgspec.Struct, frozen=True):
    """`before` is the cheapest plan found without the change, so it has every saving that re-planning alone gives."""

    before: Outcome
    after: Outcome
    ended_viewer_count: int  # Served now, and not after the change.
    ended_pair_count: int
    ended_pairs: list[EndedPair]  # The most watched of them.
    # The channels that stay at their active origin, because the new one cannot serve all of their viewers.
    blocked_channels: list[str] = []
    refused_event_edges: list[RefusedEventEdge] = []  # Confirmed now, and without capacity or a path after the change.
    unreported_edge_count: int = 0  # The leader has no report of these working edges, so their viewers are omitted.


class _Estimate(NamedTuple):
    outcome: Outcome
    plan: Plan
    unchanged_outcomes: list[Outcome]  # Of the same routes without the change.
    enforced_refusals: Table  # Those that end admitted streams.


async def estimate_change(
    plan: Plan, demand: DemandRows, change: Change, settings: PlannerSettings, publishers: Publishers | None = None
) -> tuple[Preview, Plan]:
    """Return the preview, and the plan that would follow the change."""
    async with start_worker() as first_worker, start_worker() as second_worker:
        baseline, changed = await asyncio.gather(
            first_worker.call(_estimate_in_worker, plan, demand, Change(), settings, publishers),
            second_worker.call(_estimate_in_worker, plan, demand, change, settings, publishers),
        )
    return await asyncio.to_thread(_create_preview, plan, demand, baseline.outcome, changed), changed.plan


async def estimate_plan(
    plan: Plan, demand: DemandRows, added_demand: DemandRows, settings: PlannerSettings, publishers: Publishers
) -> Plan:
    """Return the plan that would answer `added_demand` at once, before any full plan."""
    async with start_worker() as worker:
        return await worker.call(_add_demand_in_worker, plan, demand, added_demand, settings, publishers)


async def estimate_event_refusals(
    plan: Plan, demand: DemandRows, event_sets: list[list[AudienceEvent]], settings: PlannerSettings
) -> Table:
    """Return the refusals of the last event of each of `event_sets`, when the others have started before it."""
    async with start_worker() as worker:
        return np.concatenate(
            [await worker.call(_run_events_in_worker, plan, demand, each, settings) for each in event_sets]
        )


async def estimate_refusals_after_change(
    plan: Plan, demand: DemandRows, change: Change, stages: list[list[AudienceEvent]], settings: PlannerSettings
) -> Table:
    """Return all refusals after `change`, when the events of each of `stages` have started in that order."""
    async with start_worker() as worker:
        return await worker.call(_run_stages_in_worker, plan, demand, change, stages, settings)


class _VirtualCluster:
    """An engine in virtual time, with nodes that acknowledge every epoch at once.

    An origin that `publishers` omits is assumed to publish the channels that are active at it, and no others.
    """

    def __init__(
        self, plan: Plan, demand: DemandRows, settings: PlannerSettings, publishers: Publishers | None = None
    ) -> None:
        from relaytree.planning.engine import PlanningEngine  # It loads numba, which would delay a replica's start.

        os.nice(max(0, _NICENESS - os.nice(0)))
        self.engine, self._now_s = PlanningEngine(plan, settings), time.time()
        self.enforced_refusals, self._enforcement_end_s = plan.refusals[:0], -math.inf
        self._publishers = {node: set(channels) for node, channels in (publishers or {}).items()}
        self.engine.update_demand(*demand)
        self.run_until_settled(full_plan_count=0)

    def apply_change(self, change: Change) -> None:
        if change.topology is not None:
            self.engine.set_topology(change.topology)
        if change.directives is not None:
            self.engine.set_directives(change.directives)
        origins = [(each.origin, each.backup_origin) for each in self.engine.plan.topology.channels]
        new_channels = () if change.topology is None else change.topology.channels
        if any(old != (new.origin, new.backup_origin) for old, new in zip(origins, new_channels, strict=False)):
            self.complete_switchovers()

    def start_events(self, directives: Directives, events: list[AudienceEvent], demand: DemandRows) -> None:
        self.engine.set_directives(msgspec.structs.replace(directives, events=tuple(events)))
        self.engine.disable_preemption()  # The viewers below stand for reservations, which preempt nothing.
        for event in events:  # Only a pair with a viewer is refused, or makes other channels move.
            self.engine.update_demand(*create_first_viewers(demand, event.channel, list(event.edges)))

    def complete_switchovers(self) -> None:
        """Let a publisher start at the new origin of each channel, after the change itself has taken effect."""
        assignments = None
        while True:
            self.run_until_settled(full_plan_count=0)
            plan = self.engine.plan
            if plan.origin_assignments == assignments or not (channels := _list_moving_channels(plan)):
                return
            assignments = plan.origin_assignments
            for channel in channels:
                for node in (plan.get_active_origin(channel), plan.topology.channels[channel].origin):
                    if node not in self._publishers:
                        indexes = range(len(plan.topology.channels))
                        self._publishers[node] = {each for each in indexes if plan.get_active_origin(each) == node}
                    self._publishers[node].add(channel)

    def _acknowledge_plan(self) -> None:
        self.engine.acknowledge_epoch(self.engine.plan.epoch)
        self.engine.acknowledge_publishers(self.engine.plan, self._publishers)

    def run_until_settled(self, full_plan_count: int) -> Outcome:
        engine, end_time_s, last_result = self.engine, self._now_s + _JOIN_DURATION_S, None
        self._acknowledge_plan()
        engine.request_epoch()
        while last_result is None or full_plan_count > 0 or engine.get_deadline_s() <= end_time_s:
            self._now_s = max(self._now_s, engine.get_deadline_s())
            if (result := engine.compute_plan(self._now_s)) is None:
                continue
            self._acknowledge_plan()
            last_result = result
            if result.statistics.is_full and full_plan_count > 0:
                full_plan_count, end_time_s = full_plan_count - 1, self._now_s + _RELEASE_DURATION_S
            if engine.is_migration_running():
                end_time_s = max(end_time_s, self._now_s + _JOIN_DURATION_S)
            if result.plan.directives.capacity_change is not None:
                # Real senders release capacity only after the refusals, which are withheld while channels move.
                self._enforcement_end_s = self._now_s + _JOIN_DURATION_S
            if self._now_s <= self._enforcement_end_s:
                refusals = _merge_refusals(result.plan.refusals, engine.withheld_refusals)
                self.enforced_refusals = _merge_refusals(self.enforced_refusals, refusals)
        return _describe_outcome(last_result)

    def settle_leases(self, outcome: Outcome) -> Outcome:
        """Return what follows the latest `outcome`, once the leases without a running term have fallen."""
        old_total = math.inf
        for index in range(_MAX_LEASE_PLAN_COUNT):
            if not any(
                lease.leased_mbps > lease.committed_mbps and (lease.term_end_time_s or 0) <= self._now_s
                for lease in list_leases(self.engine.plan)
            ):
                break
            self.run_until_settled(full_plan_count=min(index, 1))
            self.engine.expire_lease_hold_times()
            outcome = self.run_until_settled(full_plan_count=0)
            if outcome.bill.total > (1 - _MIN_LEASE_SAVING) * old_total:
                break
            old_total = outcome.bill.total
        return outcome


def _list_moving_channels(plan: Plan) -> list[int]:
    """Return the channels that an `apply` has taken from their active origin, or whose switchover runs."""
    channels = plan.topology.channels
    return [
        index
        for index, each in plan.origin_assignments.items()
        if not channels[index].is_removed
        and (
            each.switchover
            or each.is_origin_pending
            or each.node not in (channels[index].origin, channels[index].backup_origin)
        )
    ]


def _add_demand_in_worker(
    _state: WorkerState,
    plan: Plan,
    demand: DemandRows,
    added_demand: DemandRows,
    settings: PlannerSettings,
    publishers: Publishers,
) -> Plan:
    cluster = _VirtualCluster(plan, demand, settings, publishers)
    cluster.engine.update_demand(*added_demand)
    cluster.run_until_settled(full_plan_count=0)
    return cluster.engine.plan


def _run_events_in_worker(
    _state: WorkerState, plan: Plan, demand: DemandRows, events: list[AudienceEvent], settings: PlannerSettings
) -> Table:
    cluster = _VirtualCluster(plan, demand, settings)
    for started_events, full_plan_count in ((events[:-1], 0), (events, 1)):
        cluster.start_events(plan.directives, started_events, demand)
        cluster.run_until_settled(full_plan_count)
    refusals = cluster.engine.plan.refusals
    return np.extract(
        (refusals["channel"] == events[-1].channel) & np.isin(refusals["edge"], events[-1].edges), refusals
    )


def _run_stages_in_worker(
    _state: WorkerState,
    plan: Plan,
    demand: DemandRows,
    change: Change,
    stages: list[list[AudienceEvent]],
    settings: PlannerSettings,
) -> Table:
    cluster = _VirtualCluster(plan, demand, settings)
    cluster.apply_change(change)
    cluster.run_until_settled(full_plan_count=0)
    for events in stages:
        cluster.start_events(change.directives or plan.directives, events, demand)
        cluster.run_until_settled(full_plan_count=1)
    return cluster.engine.plan.refusals


def create_first_viewers(demand: DemandRows, channel: int, edges: list[int]) -> DemandRows:
    """Return one viewer for each of `edges` that has none; an edge pulls one copy, whatever its audience."""
    new_edges = np.setdiff1d(edges, demand.edges[demand.channels == channel]).astype(np.int32)
    return DemandRows(np.full_like(new_edges, channel), new_edges, np.ones_like(new_edges))


def _estimate_in_worker(
    _state: WorkerState,
    plan: Plan,
    demand: DemandRows,
    change: Change,
    settings: PlannerSettings,
    publishers: Publishers | None,
) -> _Estimate:
    cluster, old_topology = _VirtualCluster(plan, demand, settings, publishers), compute_target_topology(plan)
    old_refusals = cluster.engine.plan.refusals  # `plan` omits those of new viewers, and all new ones during a relief.
    cluster.apply_change(change)
    outcome = cluster.settle_leases(cluster.run_until_settled(_FULL_PLAN_COUNT))
    settled_plan, unchanged_outcomes = cluster.engine.plan, []
    # Leases would differ for the same routes.
    has_leases = len(plan.leases) > 0 or any(trunk.is_leased for trunk in old_topology.trunks)
    if not has_leases and _is_at_least_as_capable(old_topology, settled_plan.topology):
        bill = compute_bill(old_topology, settled_plan.links)
        unchanged_outcomes.append(msgspec.structs.replace(outcome, bill=bill))
    if change != Change():
        reverted = _VirtualCluster(
            settled_plan, demand, dataclasses.replace(settings, max_moved_fraction=0), publishers
        )
        topology = change.topology and merge_topology(settled_plan.topology, old_topology)
        reverted.apply_change(Change(topology, plan.directives))
        unchanged_outcomes.append(reverted.run_until_settled(full_plan_count=1))
    refusals = cluster.enforced_refusals
    if added_nodes := _list_added_nodes(plan.topology, settled_plan.topology):
        # They can start only after the change, which issues their certificates.
        incomplete = _VirtualCluster(plan, demand, settings, publishers)
        incomplete.engine.set_lost(plan.lost_nodes | added_nodes, plan.lost_trunks)
        incomplete.apply_change(change)
        incomplete.run_until_settled(full_plan_count=0)
        refusals = _merge_refusals(incomplete.enforced_refusals, refusals)
    is_old = select_rows(old_refusals, compute_table_keys(refusals))[1]
    return _Estimate(outcome, cluster.engine.plan, unchanged_outcomes, refusals[~is_old])


def _list_added_nodes(old_topology: Topology, topology: Topology) -> set[int]:
    old_names = {node.name for node in old_topology.nodes if not node.is_removed}
    return {index for index, node in enumerate(topology.nodes) if not (node.is_removed or node.name in old_names)}


def _merge_refusals(preferred: Table, other: Table) -> Table:
    refusals = np.concatenate([preferred, other])
    return np.take(refusals, np.unique(compute_table_keys(refusals), return_index=True)[1])


def _is_at_least_as_capable(topology: Topology, other: Topology) -> bool:
    """Return whether the reservations of any plan for `other` fit `topology`, and carry its channels."""
    trunks = {trunk.sites: trunk for trunk in topology.trunks}
    return (
        topology.channels == other.channels[: len(topology.channels)]
        and [site.local_delay_ms for site in topology.sites] == [site.local_delay_ms for site in other.sites]
        and [node.is_removed for node in topology.nodes] == [node.is_removed for node in other.nodes]
        and all(node.egress_mbps >= each.egress_mbps for node, each in zip(topology.nodes, other.nodes, strict=True))
        and all(
            (trunk := trunks.get(each.sites))
            and trunk.capacity_mbps >= each.capacity_mbps
            and trunk.delay_ms <= each.delay_ms
            for each in other.trunks
        )
    )


def _describe_outcome(result: PlanResult) -> Outcome:
    bill = compute_plan_bill(result.plan)
    return Outcome(bill, len(result.plan.refusals), int(result.statistics.unprotected_pair_count))


def _create_preview(plan: Plan, demand: DemandRows, baseline: Outcome, changed: _Estimate) -> Preview:
    topology, keys = changed.plan.topology, compute_pair_keys(demand.edges, demand.channels)
    outcomes = [each for each in changed.unchanged_outcomes if each.refused_pair_count <= baseline.refused_pair_count]
    bill = min((each.bill for each in (baseline, *outcomes)), key=lambda bill: bill.total)
    refusals, is_refused = select_rows(changed.enforced_refusals, keys)
    is_removed = np.array([channel.is_removed for channel in topology.channels], np.bool_)[demand.channels]
    is_removed |= np.array([node.is_removed for node in topology.nodes], np.bool_)[demand.edges]
    rows = np.flatnonzero((is_refused | is_removed) & ~select_rows(plan.refusals, keys)[1])
    pairs = []
    for row in rows[np.argsort(-demand.viewer_counts[rows], kind="stable")[:_MAX_LISTED_PAIR_COUNT]]:
        refusal = Refusal("unreachable", "the channel or the edge is removed")
        if is_refused[row]:
            refusal = describe_refusal(topology, *refusals[row].tolist())
        names = topology.channels[demand.channels[row]].name, topology.nodes[demand.edges[row]].name
        pairs.append(EndedPair(*names, int(demand.viewer_counts[row]), refusal.reason, refusal.message))
    before = msgspec.structs.replace(baseline, bill=bill)
    assignments = changed.plan.origin_assignments
    blocked = [each for each in _list_moving_channels(changed.plan) if assignments[each].is_blocked]
    blocked_names = [topology.channels[each].name for each in blocked]
    return Preview(before, changed.outcome, int(demand.viewer_counts[rows].sum()), len(rows), pairs, blocked_names)
