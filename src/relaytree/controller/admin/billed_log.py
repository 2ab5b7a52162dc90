"""The layer between the epoch log and the planner that adds the ledger, problems and timeline to the saved state."""

import asyncio
import dataclasses
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.consensus.log import Entry, Log
from relaytree.consensus.service import ReplicaService
from relaytree.controller.admin.estimates import create_first_viewers
from relaytree.controller.admin.late_epochs import LateEpochs
from relaytree.controller.admin.ledger import Charge, Correction, Ledger
from relaytree.controller.admin.live_demand import get_live_demand
from relaytree.controller.admin.peak_recorder import PeakRecorder
from relaytree.controller.admin.problems import ProblemTable
from relaytree.controller.admin.timeline.changes import has_changes, list_epoch_changes
from relaytree.controller.admin.timeline.entry import ChangeKind, TimelineEntry
from relaytree.controller.admin.timeline.store import SavedTimeline, Timeline, decode_entries, encode_entries
from relaytree.controller.admin.usage_history import PeakDemand
from relaytree.controller.lifecycle import supervise_tasks
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.report_table import DemandRows
from relaytree.controller.timing import FRONTEND_SILENCE_TIMEOUT_S
from relaytree.model.directives import EVENT_LEAD_TIME_S
from relaytree.model.errors import InputError
from relaytree.model.lost_epochs import EpochLoss, EpochSkip
from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan import (
    LINK_DTYPE,
    Plan,
    compute_pair_keys,
    compute_table_keys,
    find_keys,
    find_refused_pairs,
    iterate_used_parents,
)
from relaytree.model.plan_delta import ENTRY_VERSION, apply_delta, decode_delta
from relaytree.planning.bill import LinkPricing

MIN_SHARE_INTERVAL_S = 2.0
MAX_SHARE_CPU_FRACTION = 0.02

Result = TypeVar("Result")


class _LateSave(msgspec.Struct, frozen=True, array_like=True):
    """Only in logs of version 0.1.0: the epoch before `epoch` stayed in force for `delay_s` after that proposal."""

    epoch: int
    delay_s: float
    previous_links: bytes  # `Plan.links`.


class _Payload(msgspec.Struct, frozen=True, array_like=True):
    delta: bytes
    channel_shares: bytes | None  # float32 by channel; None: unchanged.
    elapsed_s: float | None = None  # Monotonic time since the previous epoch, unless the leader has restarted.
    epoch_loss: EpochLoss | None = None  # The latest that the leader knows.
    late_save: _LateSave | None = None  # Of the previous epoch.
    problems: bytes | None = None  # From `ProblemTable.encode_rows`; None: unchanged.
    correction: Correction | None = None
    is_estimated: bool = False  # Of the charge since the previous epoch.
    timeline_entries: bytes = b""  # From `encode_entries`.
    peak_demand: PeakDemand | None = None


class _SnapshotData(msgspec.Struct, frozen=True, array_like=True):
    plan: bytes
    ledger: bytes
    epoch_loss: EpochLoss | None = None
    problems: bytes = b""
    timeline: SavedTimeline = SavedTimeline()


class BilledLog:
    """The log's `Application`, and the `EpochLog` to which the planner proposes.

    An epoch holds no demand, so the leader adds the channels' shares of the bill and the day's peak to some proposals.
    """

    def __init__(self, replica: PlannerReplica, frontend_count: int) -> None:
        self._timeline = Timeline()
        self.problems = ProblemTable(self._timeline)
        self._resignation_time_s = -math.inf  # Monotonic.
        self._replica = replica
        self._ledger, self._ledger_lock = Ledger(), asyncio.Lock()
        # This thread does all work on the ledger, in order, so that the next epoch is planned during a charge.
        self._ledger_thread = ThreadPoolExecutor(1, "ledger")
        self._charge: asyncio.Future[Charge | None] | None = None
        self._unsaved_shares: bytes | None = None
        self._peaks = PeakRecorder()
        self._late_epochs, self._is_charge_estimated = LateEpochs(frontend_count), False
        # The monotonic time at which the last entry was proposed. It arrives much later at a paused or cut-off replica.
        self._proposal_time_s = math.inf
        self._entry_time_s: float | None = None  # Its Unix time.

    async def run(self, log: ReplicaService) -> None:
        self._log = log
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._replica.run(self))
            tasks.create_task(supervise_tasks(self._sample_demand, self._timeline.compress_entries))

    def get_last_entry_time(self) -> tuple[float | None, float | None]:
        if (age_s := self._log.get_last_entry_age_s()) is not None:
            age_s = max(age_s, time.monotonic() - self._proposal_time_s)
        return self._entry_time_s, age_s

    async def propose(self, epoch: int, payload: bytes) -> object | None:
        shares, self._unsaved_shares = self._unsaved_shares, None
        _, elapsed_s = self.get_last_entry_time()
        problems = self.problems.encode_rows() if self.problems.has_unsaved_changes() else None
        replica = self._replica
        correction = self._late_epochs.find_correction(replica.receipts, self._ledger.corrected_epoch, time.monotonic())
        is_estimated = self._is_charge_estimated or replica.has_nodes_with_lost_epoch()
        entry = _Payload(payload, shares, elapsed_s, replica.epoch_loss, None, problems, correction, is_estimated)
        entry = msgspec.structs.replace(entry, peak_demand=self._peaks.pop_peak(time.monotonic()))
        if self._timeline.unsaved_entries:
            entry = msgspec.structs.replace(entry, timeline_entries=encode_entries(self._timeline.unsaved_entries))
        return await self._log.propose(epoch, msgspec.msgpack.encode(entry))

    async def read_ledger(self, function: Callable[[Ledger, Plan], Result]) -> Result:
        """Call `function` in a thread, with a copy of the ledger and the plan of the same epoch."""
        async with self._ledger_lock:
            plan, encoded_ledger = self._replica.saved.plan, await self._encode_ledger()
        assert plan is not None
        return await asyncio.to_thread(lambda: function(Ledger.decode(encoded_ledger), plan))

    async def apply_entry(self, entry: Entry) -> None:
        payload, previous_plan = msgspec.msgpack.decode(entry.payload, type=_Payload), self._replica.saved.plan
        _check_entry_version(payload.delta)
        self._replica.record_epoch_loss(payload.epoch_loss)
        self._timeline.add_saved_entries(decode_entries(payload.timeline_entries))
        if payload.problems is not None:
            self.problems.load_saved_rows(payload.problems)
        elapsed_s = math.inf if payload.elapsed_s is None else payload.elapsed_s
        self._proposal_time_s = min(self._proposal_time_s + elapsed_s, time.monotonic())
        self._entry_time_s = entry.time_s
        async with self._ledger_lock:
            await self._replica.apply_entry(msgspec.structs.replace(entry, payload=payload.delta))
            self._is_charge_estimated = False
            await self._finish_charge()
            arguments = self._ledger, entry.time_s, payload, previous_plan
            self._charge = asyncio.get_running_loop().run_in_executor(self._ledger_thread, _record_entry, *arguments)
            self._charge.add_done_callback(partial(self._record_charge, entry.epoch))
        if previous_plan is not None and (plan := self._replica.saved.plan) and has_changes(previous_plan, plan):
            self._timeline.add_saved_entries(
                await asyncio.to_thread(list_epoch_changes, previous_plan, plan, entry.time_s)
            )

    async def load_snapshot(self, epoch: int, epoch_hash: str, data: bytes) -> None:
        snapshot = msgspec.msgpack.decode(data, type=_SnapshotData)
        _check_entry_version(snapshot.plan)
        self._replica.record_epoch_loss(snapshot.epoch_loss)
        self._timeline.saved = snapshot.timeline
        self.problems.load_saved_rows(snapshot.problems)
        previous_epoch, previous_skip = self._replica.saved.epoch, self._replica.saved.skip
        async with self._ledger_lock:
            await self._replica.load_snapshot(epoch, epoch_hash, snapshot.plan)
            self._ledger = Ledger.decode(snapshot.ledger)
            self._entry_time_s = self._ledger.time_s
            # Across a skip, epochs may be lost, and the duration rests on wall clocks if the machines have rebooted.
            self._is_charge_estimated = (skip := self._replica.saved.skip) is not None and skip.epoch == epoch
            if skip != previous_skip:
                self._peaks = PeakRecorder()  # Its indexes may be those of a lost topology.
            if skip != EpochSkip(previous_epoch, epoch):
                self._proposal_time_s = math.inf
                await self._finish_charge()
                self._late_epochs.discard_charges()

    async def create_snapshot(self) -> bytes:
        encoded_ledger, problems, timeline = self._encode_ledger(), self.problems.saved_data, self._timeline.saved
        plan = await self._replica.create_snapshot()
        snapshot = _SnapshotData(plan, await encoded_ledger, self._replica.epoch_loss, problems, timeline)
        await self._finish_charge()
        return msgspec.msgpack.encode(snapshot)

    def is_ready_to_lead(self) -> bool:
        return self._replica.planning.is_worker_ready

    def has_frontend_contact(self) -> bool:
        return any(
            frontend.has_node_contact and not frontend.is_silent(FRONTEND_SILENCE_TIMEOUT_S)
            for frontend in self._replica.frontends.values()
        )

    async def handle_leadership(self, is_leader: bool) -> None:
        self._unsaved_shares = None
        self._peaks.handle_leadership()
        self.problems.discard_unsaved_changes()
        if not is_leader:
            self._resignation_time_s = time.monotonic()
        elif self._replica.saved.plan is not None:
            self._record_leader_change()
        await self._replica.handle_leadership(is_leader)

    def _record_leader_change(self) -> None:
        """The entry starts when this replica last knew a leader, unless it has known none since its own start."""
        vacancy_s = min(self._replica.get_leader_silence_s(), time.monotonic() - self._resignation_time_s)
        now_s, name = time.time(), self._replica.get_leader_name() or ""
        start_time_s = now_s - vacancy_s if math.isfinite(vacancy_s) else now_s
        entry = TimelineEntry(ChangeKind.LEADER_CHANGE.value, name, int(start_time_s), int(now_s))
        self._timeline.add_unsaved_entries([entry])

    def _record_charge(self, next_epoch: int, future: asyncio.Future[Charge | None]) -> None:
        if not future.cancelled() and (charge := future.result()) is not None:
            self._late_epochs.record_charge(charge, next_epoch, time.monotonic())

    def _encode_ledger(self) -> asyncio.Future[bytes]:
        return asyncio.get_running_loop().run_in_executor(self._ledger_thread, self._ledger.encode)

    async def _finish_charge(self) -> None:
        """Wait for the charge of the last entry, and raise its exception."""
        if self._charge is not None:
            await asyncio.shield(self._charge)

    def _is_following(self) -> bool:
        """Return whether this replica has the current plan and reports of another leader."""
        status = self._log.get_status()
        return status.role == "follower" and status.leader_name is not None and self.has_frontend_contact()

    async def _sample_demand(self) -> None:
        while True:
            # CPU time, because a wait for a busy host would leave the shares outdated for 50 times as long.
            start_time_s, plan, planning = time.process_time(), self._replica.saved.plan, self._replica.planning
            if planning.is_leader and self._peaks.is_peak_due(time.monotonic()):  # No epoch has followed its sample.
                await planning.request_epoch()
            is_leader, is_following = planning.is_leader, self._is_following()
            if is_following:
                self._peaks.discard_old_peak(time.time())
            if (is_leader or is_following) and plan is not None:
                peaks, demand = self._peaks, await get_live_demand(self._replica, plan.topology)
                await asyncio.to_thread(peaks.record_demand, plan, demand, self._ledger.usage.peaks, time.time())
                if is_leader:
                    self._unsaved_shares = (await asyncio.to_thread(compute_channel_shares, plan, demand)).tobytes()
            await asyncio.sleep(
                max(MIN_SHARE_INTERVAL_S, (time.process_time() - start_time_s) / MAX_SHARE_CPU_FRACTION)
            )


def replay_log(log: Log) -> tuple[Ledger, Plan | None]:
    """Return the ledger and the plan that a replica has after applying `log`."""
    ledger, plan = Ledger(), None
    if log.snapshot.last.epoch:
        snapshot = msgspec.msgpack.decode(log.snapshot.data, type=_SnapshotData)
        _check_entry_version(snapshot.plan)
        delta = msgspec.structs.replace(decode_delta(snapshot.plan), epoch=log.snapshot.last.epoch)
        ledger, plan = Ledger.decode(snapshot.ledger), apply_delta(None, delta)
    for entry in log.entries:
        if entry.payload:
            payload = msgspec.msgpack.decode(entry.payload, type=_Payload)
            _check_entry_version(payload.delta)
            _record_entry(ledger, entry.time_s, payload, plan)
            plan = apply_delta(plan, decode_delta(payload.delta), overwrite_routes=True)
        elif plan is not None:
            plan = dataclasses.replace(plan, epoch=entry.epoch)
    return ledger, plan


def compute_channel_shares(plan: Plan, demand: DemandRows) -> NDArray[np.float32]:
    """Divide each link's cost among its channels by their rates. Links that carry none belong to no channel."""
    topology, link_count = plan.topology, len(plan.links)
    rates_kbps = np.array([plan.get_descriptor(channel).mean_kbps for channel in range(len(topology.channels))])
    demand = _add_event_pairs(plan, demand, time.time())
    is_served = ~find_refused_pairs(plan, demand.channels, demand.edges)
    link_keys, branches = compute_table_keys(plan.links), []
    for first_channel, parents in iterate_used_parents(plan, demand.channels[is_served], demand.edges[is_served]):
        rows, nodes = np.nonzero(parents != NO_NODE)
        links, is_reserved = find_keys(link_keys, compute_pair_keys(parents[rows, nodes], nodes))
        branches.append(np.stack([first_channel + rows, links])[:, is_reserved])
    channels, links = np.concatenate([np.empty((2, 0), np.intp), *branches], axis=1)
    costs = LinkPricing(topology).compute_costs(plan.links["source"], plan.links["target"], plan.links["reserved_kbps"])
    link_rates_kbps = np.bincount(links, rates_kbps[channels], link_count)
    branch_costs = costs[links] * rates_kbps[channels] / link_rates_kbps[links]
    return (np.bincount(channels, branch_costs, len(rates_kbps)) / (costs.sum() or 1)).astype(np.float32)


def _add_event_pairs(plan: Plan, demand: DemandRows, now_s: float) -> DemandRows:
    """Return `demand` and the pairs for which an event reserves a branch at `now_s`."""
    lead_time_s = np.inf if plan.directives.are_events_early else EVENT_LEAD_TIME_S
    events = [each for each in plan.directives.events if each.start_time_s - lead_time_s <= now_s < each.end_time_s]
    rows = [create_first_viewers(demand, event.channel, list(event.edges)) for event in events]
    return DemandRows(*map(np.concatenate, zip(demand, *rows, strict=True)))


def _check_entry_version(entry: bytes) -> None:
    """Stop with status 2, which a service manager does not answer with a restart."""
    if entry[0] > ENTRY_VERSION:
        raise InputError(f"the log has a plan entry of version {entry[0]}; this release reads version {ENTRY_VERSION}")


def _record_entry(ledger: Ledger, time_s: float, payload: _Payload, previous_plan: Plan | None) -> Charge | None:
    elapsed_s, late_save = payload.elapsed_s, payload.late_save
    if late_save is not None and previous_plan is not None and late_save.epoch == previous_plan.epoch and elapsed_s:
        links, delay_s = np.frombuffer(late_save.previous_links, LINK_DTYPE), min(late_save.delay_s, elapsed_s)
        elapsed_s -= delay_s
        plan_in_force = dataclasses.replace(previous_plan, epoch=late_save.epoch - 1, links=links)
        ledger.charge_until(time_s - elapsed_s, plan_in_force, delay_s)
    charge = ledger.charge_until(time_s, previous_plan, elapsed_s, payload.is_estimated)
    if payload.correction is not None and previous_plan is not None:
        ledger.apply_correction(payload.correction, previous_plan.topology)
    if payload.channel_shares is not None:
        ledger.channel_shares = np.frombuffer(payload.channel_shares, np.float32)
    if payload.peak_demand is not None:
        ledger.usage.record_peak(payload.peak_demand)
    return charge
