"""Drives the worker: on a follower it keeps an engine at the saved plan, and on the leader it proposes epochs.

The leader has one proposer at a time: the engine while it runs, and otherwise `_save_direct_epochs`.

The repair of a large site takes as long as its pings, so it is planned *speculatively* while they run. That epoch is
proposed only after the verdict. Without one, the engine is discarded. See journal/site-loss-repair.md.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from typing import Protocol, TypeVar

import msgspec
import structlog

from relaytree.controller.planner.report_queue import ReportQueue
from relaytree.controller.planner.saved_epochs import SavedEpochs
from relaytree.controller.planner.worker import PlanningInputs, WorkerState
from relaytree.controller.planner.worker_process import WorkerError, WorkerProcess, start_worker
from relaytree.controller.report_table import ReportTable, remove_stale_publishers, restrict_report
from relaytree.controller.timing import (
    BATCH_DELAY_S,
    TICK_INTERVAL_S,
    WORKER_CPU_LIMIT_PER_ROUTE_S,
    WORKER_CPU_LIMIT_S,
)
from relaytree.model.control_messages import REPORT_INTERVAL_S, SequencedReport
from relaytree.model.credentials import Credential, SignedCredentials, merge_credentials
from relaytree.model.errors import OperationError
from relaytree.model.lost_epochs import EpochSkip
from relaytree.model.node_plan import OriginStart
from relaytree.model.origin_assignment import SuccessorStatus
from relaytree.model.plan import Plan
from relaytree.model.plan_delta import PlanDelta, compute_delta, compute_snapshot, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology
from relaytree.planning.lease_times import LeaseClock, shift_lease_times
from relaytree.planning.result import DelayedPath
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.logs import EventLog

WORKER_RESTART_DELAY_S = 0.2
# A follower builds a new engine this long after it has lost one, when the repair that caused that is over.
FOLLOWER_REBUILD_DELAY_S = 3.0
# A new engine takes as long as a new leader's, so no repair is planned speculatively for this long after a wrong one.
SPECULATION_BACKOFF_S = 60.0
# After a loss of epochs, running nodes keep their plans for up to this long until all others have reported.
ALL_REPORTS_TIMEOUT_S = 2 * REPORT_INTERVAL_S
# Each epoch permits a channel `1 << EPOCH_SHIFT` further frames, which last 9 hours at the highest frame rate.
MAX_EPOCH_INTERVAL_S = 3600.0
# A standby origin reports a stall 0.1 s before the active one. This part of that may be lost on its way to the leader.
_MAX_REPORT_LEAD_S, _MAX_REPORT_HOLD_S = 0.05, 0.15

Lost = tuple[frozenset[int], frozenset[tuple[int, int]]]
_Result = TypeVar("_Result")

_logger = structlog.get_logger()


class EpochLog(Protocol):
    async def propose(self, epoch: int, payload: bytes) -> object | None: ...

    def get_last_entry_time(self) -> tuple[float | None, float | None]:
        """Return the Unix time of the last saved epoch and its age, each None if it is unknown."""


@dataclass(eq=False)
class _EngineRun:
    """One engine's period as the proposer. Its unsaved changes end with it, so no other proposer may confirm them."""

    requests: list[asyncio.Future[int | None]] = field(default_factory=list)  # For the next step.
    included_requests: list[asyncio.Future[int | None]] = field(default_factory=list)  # In a step that has started.


class PlanningLoop:
    def __init__(
        self, saved: SavedEpochs, initial_topology: Topology, settings: PlannerSettings, event_log: EventLog
    ) -> None:
        self._event_log = event_log
        self.reports = ReportTable()  # The whole state of every node that this replica has heard from.
        self.report_topology_epoch = 0  # The highest `FrontendState.topology_epoch` of `reports`.
        self.credentials: tuple[Credential, ...] = ()  # The latest that were saved, also in an epoch that is lost.
        self.signed_credentials: SignedCredentials | None = None
        self.handle_new_credentials: Callable[[], None] = lambda: None
        self.is_leader = False
        self._is_worker_initialized = False
        self.first_worker: WorkerProcess | None = None  # Started by the caller.
        self.confirm_epoch: Callable[[], Awaitable[int | None]] = self.request_epoch  # The log's needs no planning.
        self.worker_start_count = self._cpu_limit_count = 0
        self.planning_time_s = 0.0
        self._saved, self._initial_topology, self._settings = saved, initial_topology, settings
        self._worker: WorkerProcess | None = None
        self._leadership_count = 0  # Distinguishes consecutive periods of leadership.
        self._engine_run: _EngineRun | None = None
        self._new_reports = ReportQueue()
        self.partitioned_nodes: frozenset[int] = frozenset()  # Empty on a follower.
        self._crashed_nodes: frozenset[int] = frozenset()
        self._dead_links: frozenset[tuple[int, int]] = frozenset()
        self.switchover_trunks: frozenset[tuple[int, int]] = frozenset()  # Empty without a running engine.
        self.delayed_paths: frozenset[DelayedPath] = frozenset()  # Likewise.
        self._delay_results: dict[DelayedPath, bool] = {}
        self._successor_status = SuccessorStatus(verified_trunks=frozenset())
        self._lost: Lost = (frozenset(), frozenset())
        self._likely_lost_nodes: frozenset[int] = frozenset()
        self._speculation_resume_time_s = 0.0
        self._origin_incarnations: dict[int, int] = {}
        self._epoch_requests: list[asyncio.Future[int | None]] = []
        self._is_verdict_likely = False
        self._has_input = asyncio.Event()
        self._is_direct_epoch_due = asyncio.Event()
        self._is_saving_direct_epoch = False
        self._may_start_engine = False  # The current leadership has saved its first epoch and has lost no proposal.
        self._lease_clock = LeaseClock(0.0, 0.0, None, None)  # Each leadership's first epoch replaces it.

    @property
    def is_worker_ready(self) -> bool:
        return self._is_worker_initialized and self._worker is not None and not self._worker.is_stalled

    @property
    def are_reports_ahead(self) -> bool:
        """Whether `reports` may have indexes that the saved topology lacks, because this replica's log is behind."""
        return self.report_topology_epoch > self._saved.epoch

    def add_report(self, report: SequencedReport) -> bool:
        """Take `report` unless it is a duplicate or outdated; return whether it was taken."""
        plan, skip = self._saved.plan, self._saved.skip
        if plan is not None and skip is not None and report.state.epoch < skip.epoch:
            if report.state.node >= len(plan.topology.nodes):
                return False
            report = restrict_report(report, report.state.node, plan.topology)
            report.state.is_epoch_lost = skip.is_skipped(report.state.epoch)
        if not self.reports.is_next(report):
            return False
        self._store_report(report if plan is None else remove_stale_publishers(report, plan))
        return True

    def hold_stall_report(self, previous: NodeReport, report: NodeReport, lead_s: float) -> None:
        """Delay the report of an active origin's new stall until the standby origins' reports are as recent.

        Those take `lead_s` longer to arrive. Without them, the stall of a common source would cause a failover.
        """
        plan, stalled_channels = self._saved.plan, set(report.stalled_channels).difference(previous.stalled_channels)
        if plan is not None and any(
            index < len(plan.topology.channels)
            and plan.topology.channels[index].backup_origin is not None
            and plan.get_active_origin(index) == report.node
            for index in (stalled_channels if lead_s > _MAX_REPORT_LEAD_S else ())
        ):
            hold_s = min(lead_s - _MAX_REPORT_LEAD_S, _MAX_REPORT_HOLD_S)
            self._new_reports.hold_report(report.node, time.monotonic() + hold_s)

    def handle_topology(self, plan: Plan) -> None:
        """Discard the publishers of the origins that `plan` has removed."""
        for report in list(self.reports.reports.values()):
            if (new_report := remove_stale_publishers(report, plan)) is not report:
                self._store_report(new_report)

    def _store_report(self, report: SequencedReport) -> None:
        self._queue_report(report, self.reports.reports.get(report.state.node))
        self.reports.add_report(report)
        if self._engine_run is not None:
            self._has_input.set()

    def _queue_report(self, report: SequencedReport, previous: SequencedReport | None) -> None:
        node, nodes = report.state.node, self._get_topology().nodes
        self._new_reports.add_report(report, previous, is_origin=node >= len(nodes) or nodes[node].role == "origin")

    def handle_skip(self) -> None:
        """Take the reports again, because those that preceded the skip may have indexes of a lost topology."""
        self._new_reports = ReportQueue()
        for report in self.reports.take_reports():
            self.add_report(report)

    async def wait_for_demand(self) -> None:
        """Wait until the engine plans with the reports of all running nodes, or this replica does not lead."""
        deadline_s = time.monotonic() + ALL_REPORTS_TIMEOUT_S
        while self.is_leader:
            if self._engine_run is not None and (time.monotonic() > deadline_s or self._has_all_reports()):
                return
            await asyncio.sleep(TICK_INTERVAL_S)

    def add_credentials(self, credentials: tuple[Credential, ...]) -> None:
        """Take credentials that an epoch has had. If the saved plan's are older, the leader saves them again."""
        saved_credentials = self._saved.plan.directives.credentials if self._saved.plan else ()
        credentials = merge_credentials(saved_credentials, merge_credentials(self.credentials, credentials))
        if credentials != self.credentials:
            self.credentials = credentials
            self.handle_new_credentials()
        self._has_input.set()

    def set_lost(self, lost: Lost) -> None:
        if lost != self._lost:
            self._lost = lost
            self._has_input.set()

    def set_likely_lost_nodes(self, nodes: frozenset[int]) -> None:
        """Call this together with `set_lost`, so that the nodes of a verdict are always in one of the two sets."""
        if nodes != self._likely_lost_nodes:
            self._likely_lost_nodes = nodes
            self._has_input.set()

    def set_partitioned_nodes(self, nodes: frozenset[int]) -> None:
        if nodes != self.partitioned_nodes:
            _logger.info("partitioned_nodes_changed", nodes=sorted(nodes))
            self.partitioned_nodes = nodes
            self._has_input.set()

    def set_crashed_nodes(self, nodes: frozenset[int]) -> None:
        if nodes != self._crashed_nodes:
            self._crashed_nodes = nodes
            self._has_input.set()

    def set_dead_links(self, links: frozenset[tuple[int, int]]) -> None:
        if links != self._dead_links:
            _logger.info("dead_links_changed", links=sorted(links))
            self._dead_links = links
            self._has_input.set()

    def set_successor_status(self, status: SuccessorStatus) -> None:
        if status != self._successor_status:
            self._successor_status = status
            self._has_input.set()

    def set_delay_results(self, results: dict[DelayedPath, bool]) -> None:
        if results != self._delay_results:
            self._delay_results = dict(results)
            self._has_input.set()

    def set_verdict_likely(self, is_verdict_likely: bool) -> None:
        if self._is_verdict_likely and not is_verdict_likely:
            self._has_input.set()
        self._is_verdict_likely = is_verdict_likely

    def set_leadership(self, is_leader: bool) -> None:
        self.is_leader = is_leader
        self._leadership_count += 1
        self._may_start_engine = False
        self._end_engine_run()
        if is_leader:
            self._is_direct_epoch_due.set()
        else:
            _resolve_requests(self._epoch_requests, None)
            self._origin_incarnations.clear()
            self.partitioned_nodes = self._crashed_nodes = self._likely_lost_nodes = frozenset()
            self._dead_links = frozenset()
        self._has_input.set()

    def notify_saved_epoch(self) -> None:
        self._has_input.set()

    async def request_epoch(self, origin_incarnations: dict[int, int] | None = None) -> int | None:
        """Return a saved epoch that was planned after this call, or None if this replica does not or ceases to lead."""
        if not self.is_leader:
            return None
        request: asyncio.Future[int | None] = asyncio.get_running_loop().create_future()
        self._epoch_requests.append(request)
        self._origin_incarnations.update(origin_incarnations or {})
        self._is_direct_epoch_due.set()
        self._has_input.set()
        return await request

    async def call_worker(self, function: Callable[..., _Result], *arguments: object) -> _Result:
        """Return `function(worker_state, *arguments)` from the leader's worker. No epoch is planned meanwhile.

        `function` is a module-level function. It may raise `InputError`, and may use `worker_state.engine`.
        """
        if self._worker is None or self._engine_run is None:
            raise OperationError("this planner is not the leader, or its worker is starting")
        try:
            return await self._worker.call(function, *arguments)
        finally:
            self._has_input.set()

    async def submit_change(self, function: Callable[..., object], *arguments: object) -> int:
        """Call `function` like `call_worker`, and return the first saved epoch that reflects its engine inputs."""
        engine_run = self._engine_run
        await self.call_worker(function, *arguments)
        if engine_run is not None and engine_run is self._engine_run:
            engine_run.requests.append(request := asyncio.get_running_loop().create_future())
            epoch: int | None = await request
            if epoch is not None:
                return epoch
        raise OperationError("the leader or its worker changed; the change may or may not have been saved")

    async def run(self, log: EpochLog) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_direct_epochs(log))
            while True:
                self.worker_start_count += 1
                worker, self.first_worker = self.first_worker, None
                async with start_worker() if worker is None else nullcontext(worker) as self._worker:
                    # Without this, a follower would notice the end of its worker only with the next epoch.
                    exit_task = tasks.create_task(self._worker.process.wait())
                    exit_task.add_done_callback(lambda _: self._has_input.set())
                    try:
                        await self._drive_worker(self._worker, log)
                    except WorkerError as error:
                        _logger.error("worker_failed", error=str(error))
                        self._cpu_limit_count += self._worker.has_exceeded_cpu_limit
                    finally:
                        self._worker, self._is_worker_initialized = None, False
                        self._is_direct_epoch_due.set()
                await asyncio.sleep(WORKER_RESTART_DELAY_S)

    async def _save_direct_epochs(self, log: EpochLog) -> None:
        """Save epochs without planning: when a leadership begins, and on request while no engine can run."""
        while True:
            await self._is_direct_epoch_due.wait()
            self._is_direct_epoch_due.clear()
            is_requested = bool(self._epoch_requests) and not self.is_worker_ready and self._engine_run is None
            if not self.is_leader or (self._may_start_engine and not is_requested):
                continue
            leadership_count, plan = self._leadership_count, self._saved.plan
            if not self._may_start_engine:
                now_s = time.monotonic()
                self._lease_clock = LeaseClock(time.time() - now_s, now_s, *log.get_last_entry_time())
            self._is_saving_direct_epoch = True
            is_saved = plan is None or await self._save_direct_epoch(log, plan)
            self._is_saving_direct_epoch = False
            self._may_start_engine = is_saved and leadership_count == self._leadership_count
            self._has_input.set()

    async def _save_direct_epoch(self, log: EpochLog, plan: Plan) -> bool:
        epoch, requests = plan.epoch + 1, self._epoch_requests
        origin_starts = {
            node: OriginStart(incarnation, epoch)
            for node, incarnation in self._origin_incarnations.items()
            if node not in plan.origin_starts or plan.origin_starts[node].incarnation != incarnation
        }
        self._origin_incarnations, self._epoch_requests = {}, []
        clock = self._lease_clock
        step_s = clock.compute_step_s(clock.saved_offset_s, time.time() - time.monotonic())
        shifted_plan = shift_lease_times(plan, step_s)
        if self._saved.skip == EpochSkip(0, plan.epoch):  # A log that begins with a skip entry has no topology yet.
            delta = compute_snapshot(shifted_plan)
        else:
            delta = PlanDelta(epoch) if shifted_plan is plan else compute_delta(plan, shifted_plan)
        if (directives := plan.directives.add_credentials(self.credentials)) != plan.directives:
            delta = msgspec.structs.replace(delta, directives=directives)
        entry = encode_delta(
            msgspec.structs.replace(delta, epoch=epoch, origin_starts=origin_starts, time_s=time.time())
        )
        is_saved = await log.propose(epoch, entry) is not None
        clock.saved_offset_s += step_s * is_saved
        _resolve_requests(requests, epoch if is_saved else None)
        return is_saved

    async def _drive_worker(self, worker: WorkerProcess, log: EpochLog) -> None:
        await worker.call(WorkerState.initialize, self._settings)
        self._is_worker_initialized, worker.get_cpu_limit_s = True, self._compute_cpu_limit_s
        self._event_log.record_event("worker_ready")
        worker_epoch, has_engine, rebuild_time_s = 0, False, time.monotonic() + FOLLOWER_REBUILD_DELAY_S
        while worker.process.returncode is None:
            self._has_input.clear()
            if has_engine:
                rebuild_time_s = time.monotonic() + FOLLOWER_REBUILD_DELAY_S
            if entries := await self._saved.get_entries_after(worker_epoch):
                can_take_reports = has_engine and not self.are_reports_ahead
                reports = self._new_reports.take_batch(time.monotonic()) if can_take_reports else None
                has_engine = await worker.call(WorkerState.apply_entries, [entry.data for entry in entries], reports)
                worker_epoch = entries[-1].epoch
            elif self._may_start_engine and not self._is_saving_direct_epoch and worker_epoch == self._saved.epoch:
                await self._plan_epochs(worker, log, has_engine)
                await worker.call(WorkerState.stop_engine)
                worker_epoch, has_engine = 0, False  # The worker's plan may be unsaved, so a snapshot replaces it.
            elif not (has_engine or self.is_leader) and time.monotonic() >= rebuild_time_s and self._has_all_reports():
                await self._start_engine(worker)
                has_engine = await worker.call(WorkerState.apply_entries, [])
                rebuild_time_s = time.monotonic() + FOLLOWER_REBUILD_DELAY_S
            else:
                await self._wait_for_input(FOLLOWER_REBUILD_DELAY_S)
        raise worker.create_error(f"with status {worker.process.returncode}")

    def _get_topology(self) -> Topology:
        return self._initial_topology if self._saved.plan is None else self._saved.plan.topology

    def _compute_cpu_limit_s(self) -> float:
        topology = self._get_topology()
        limit_s = WORKER_CPU_LIMIT_S + WORKER_CPU_LIMIT_PER_ROUTE_S * len(topology.channels) * len(topology.nodes)
        return limit_s * 2.0**self._cpu_limit_count

    def _has_all_reports(self) -> bool:
        plan = self._saved.plan
        return (
            plan is not None
            and not self.are_reports_ahead
            and all(
                index in self.reports.reports or index in plan.lost_nodes or node.is_removed
                for index, node in enumerate(plan.topology.nodes)
            )
        )

    async def _start_engine(self, worker: WorkerProcess) -> None:
        self._new_reports = ReportQueue()
        for report in self.reports.reports.values():
            self._queue_report(report, None)
        await worker.call(WorkerState.start_engine, self._new_reports.take_batch())

    async def _plan_epochs(self, worker: WorkerProcess, log: EpochLog, has_engine: bool) -> None:
        epoch, clock, lease_offset_s = self._saved.epoch, self._lease_clock, self._lease_clock.saved_offset_s
        engine_run = self._engine_run = _EngineRun()
        try:
            if epoch == 0:
                await worker.call(WorkerState.create_first_plan, self._initial_topology)
            if not has_engine:
                await self._start_engine(worker)
            sent_lost, epoch_time_s = None, time.monotonic()
            while engine_run is self._engine_run:
                self._has_input.clear()
                speculative_nodes = self._select_speculative_nodes()
                planned_lost = self._lost[0] | speculative_nodes, self._lost[1]
                lost, sent_lost = None if planned_lost == sent_lost else planned_lost, planned_lost
                is_epoch_due = time.monotonic() >= epoch_time_s + MAX_EPOCH_INTERVAL_S
                inputs = PlanningInputs(
                    self._new_reports.take_batch(time.monotonic()),
                    lost,
                    self._origin_incarnations,
                    bool(self._epoch_requests or engine_run.requests or is_epoch_due),
                    self._is_verdict_likely,
                    self.credentials,
                    partitioned_nodes=self.partitioned_nodes,
                    crashed_nodes=self._crashed_nodes,
                    dead_links=self._dead_links,
                    successor_status=self._successor_status,
                    delay_results=self._delay_results,
                )
                inputs.lease_clock_step_s = clock.compute_step_s(lease_offset_s, inputs.unix_time_offset_s)
                lease_offset_s += inputs.lease_clock_step_s
                engine_run.included_requests += self._epoch_requests + engine_run.requests
                self._origin_incarnations, self._epoch_requests, engine_run.requests = {}, [], []
                start_time_s = time.monotonic()
                result = await worker.call(WorkerState.run_step, inputs)
                entry, delay_s, self.switchover_trunks, self.delayed_paths = result
                self.planning_time_s += (step_s := time.monotonic() - start_time_s)
                if speculative_nodes and not await self._wait_for_verdict(speculative_nodes):
                    return
                if entry is None:
                    has_backlog = self._new_reports.has_waiting_reports
                    await self._wait_for_input(min(delay_s, TICK_INTERVAL_S) if has_backlog else delay_s)
                elif engine_run is self._engine_run and await log.propose(epoch + 1, entry) is not None:
                    epoch, clock.saved_offset_s, epoch_time_s = epoch + 1, lease_offset_s, time.monotonic()
                    _resolve_requests(engine_run.included_requests, epoch)
                    if lost is not None:
                        _logger.info("lost_set_saved", epoch=epoch, node_count=len(lost[0]), step_s=round(step_s, 3))
                elif engine_run is self._engine_run:
                    self._may_start_engine = False
                    return
        finally:
            self._end_engine_run()

    def _select_speculative_nodes(self) -> frozenset[int]:
        """A verdict that no saved epoch has yet must not wait for another one."""
        plan = self._saved.plan
        is_current = plan is not None and (plan.lost_nodes, plan.lost_trunks) == self._lost
        is_allowed = is_current and time.monotonic() >= self._speculation_resume_time_s
        return self._likely_lost_nodes - self._lost[0] if is_allowed else frozenset()

    async def _wait_for_verdict(self, nodes: frozenset[int]) -> bool:
        """Return whether most of `nodes` are lost when their probe rounds end. The next epoch restores the others."""
        while not nodes.isdisjoint(self._likely_lost_nodes):
            self._has_input.clear()
            await self._has_input.wait()
        self._has_input.set()
        if 2 * len(nodes & self._lost[0]) > len(nodes):
            return True
        _logger.info("speculative_repair_discarded", node_count=len(nodes))
        self._speculation_resume_time_s = time.monotonic() + SPECULATION_BACKOFF_S
        return False

    def _end_engine_run(self) -> None:
        engine_run, self._engine_run = self._engine_run, None
        self.switchover_trunks, self.delayed_paths = frozenset(), frozenset()
        if engine_run is not None:
            _resolve_requests(engine_run.included_requests + engine_run.requests, None)

    async def _wait_for_input(self, timeout_s: float) -> None:
        if timeout_s > 0:
            with suppress(TimeoutError):
                async with asyncio.timeout(min(timeout_s, 1.0)):
                    await self._has_input.wait()
                    await asyncio.sleep(BATCH_DELAY_S)


def _resolve_requests(requests: list[asyncio.Future[int | None]], epoch: int | None) -> None:
    for request in requests:
        if not request.done():
            request.set_result(epoch)
    requests.clear()
