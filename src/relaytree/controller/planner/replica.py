"""A planner replica without its network listeners: the epoch log's application, and the peer of the frontends.

Every replica receives all reports and connection changes, so a new leader has nothing to collect.
"""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable, Collection
from itertools import filterfalse

import msgspec
import structlog

from relaytree.consensus.log import Entry
from relaytree.controller.clock import StallAwareClock
from relaytree.controller.failure_detection.child_sites import has_child_in_site
from relaytree.controller.failure_detection.detector import FailureDetector
from relaytree.controller.failure_detection.probe_router import ProbeRouter
from relaytree.controller.planner.frontend_peer import FrontendPeer
from relaytree.controller.planner.planning_loop import EpochLog, PlanningLoop
from relaytree.controller.planner.saved_epochs import SavedEntry, SavedEpochs
from relaytree.controller.report_table import DemandRows, compute_current_demand
from relaytree.controller.timing import MIN_LEADER_SILENCE_S, TICK_INTERVAL_S
from relaytree.model.control_messages import (
    MAX_RECEIPT_COUNT,
    EpochReceipt,
    FrontendMessage,
    FrontendState,
    ProbeBatch,
    SequencedReport,
)
from relaytree.model.delay_histogram import add_histograms
from relaytree.model.lost_epochs import EpochLoss
from relaytree.model.plan import Plan, create_empty_plan
from relaytree.model.plan_delta import compute_snapshot, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.logs import EventLog
from relaytree.runtime.messages import MessageConnection

RECOVERING_MESSAGE = "the replica has not caught up with a majority since its start"

# Of the event loop's time, for the detector's runs between ticks. Each run visits every suspicion and probe round.
_MAX_DETECTOR_SHARE = 0.1

_logger = structlog.get_logger()
_report_decoder = msgspec.msgpack.Decoder(SequencedReport)


class PlannerReplica:
    """Operator calls and the dashboard read `saved`, `get_reports`, `get_demand`, `router` and `delay_frame_counts`.

    They act through `planning.call_worker` and `planning.submit_change`.
    """

    def __init__(
        self,
        initial_topology: Topology,
        settings: PlannerSettings,
        event_log: EventLog,
        frontend_sites: Collection[str] = (),
    ) -> None:
        self.saved = SavedEpochs(event_log)
        self.planning = PlanningLoop(self.saved, initial_topology, settings, event_log)
        self.router = ProbeRouter()
        self.frontends: dict[str, FrontendPeer] = {}
        self.receipts: dict[str, deque[EpochReceipt]] = {}  # By frontend, from its latest connection.
        self.delay_frame_counts: list[int] = []  # A delay_histogram of all edges, since the start of this process.
        self.received_report_count = 0
        self._detector_resume_time_s = 0.0
        self.handle_frontend_epoch: Callable[[int, str], None] = lambda _epoch, _epoch_hash: None
        self.epoch_loss: EpochLoss | None = None  # The latest that is known.
        self._initial_topology = initial_topology
        self.get_leader_silence_s: Callable[[], float] = lambda: math.inf
        self.handle_origin_report: Callable[[NodeReport, NodeReport], None] = lambda _previous, _report: None
        self.get_leader_name: Callable[[], str | None] = lambda: None
        self._clock = StallAwareClock()
        self._detector = FailureDetector(self.router, random.Random(), frontend_sites)
        self._detector.has_child_in_site = self._has_child_in_site
        self._published_lost = (self._detector.lost_nodes, self._detector.lost_trunks)

    async def run(self, log: EpochLog) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.planning.run(log))
            while True:
                await asyncio.sleep(TICK_INTERVAL_S)
                self._advance_detector()
                now_s = self._clock.get_time_s()
                leader_name = self.get_leader_name() if self.get_leader_silence_s() < MIN_LEADER_SILENCE_S else None
                for frontend in self.frontends.values():
                    frontend.handle_tick(now_s, leader_name)

    def get_reports(self) -> dict[int, NodeReport]:
        """Return each node's latest report, without viewer counts; `NodeReport.epoch` is the epoch that it adopted."""
        return {node: report.state for node, report in self.get_sequenced_reports().items()}

    def get_sequenced_reports(self) -> dict[int, SequencedReport]:
        """Return the reports with their viewer counts, except the last ones of nodes that `apply` has removed.

        The saved topology has each of their indexes. A replica that lacks the frontends' topology returns none.
        """
        if self.planning.are_reports_ahead:
            return {}
        nodes = self.saved.plan.topology.nodes if self.saved.plan else ()
        removed_nodes = {index for index, node in enumerate(nodes) if node.is_removed}
        return {node: report for node, report in self.planning.reports.reports.items() if node not in removed_nodes}

    async def get_demand(self) -> DemandRows:
        """Return the (channel, edge) pairs that have viewers, without those of lost nodes."""
        lost_nodes = self.saved.plan.lost_nodes if self.saved.plan else frozenset()
        reports = [report for node, report in self.planning.reports.reports.items() if node not in lost_nodes]
        return await asyncio.to_thread(compute_current_demand, reports)

    def _has_child_in_site(self, node: int, site: int) -> bool:
        plan = self.saved.plan
        return plan is not None and has_child_in_site(plan, self.planning.reports.reports, node, site)

    def has_nodes_with_lost_epoch(self) -> bool:
        """Return whether a working node still follows the reservations of an epoch that the log has lost."""
        plan, reports = self.saved.plan, self.planning.reports.reports
        if plan is None or self.epoch_loss is None:
            return False
        return any(
            report.state.is_epoch_lost and node not in plan.lost_nodes and self.router.is_connected(node)
            for node, report in reports.items()
        )

    def record_epoch_loss(self, loss: EpochLoss | None) -> None:
        if loss is not None and (self.epoch_loss is None or loss.last_epoch > self.epoch_loss.last_epoch):
            _logger.warning("epochs_lost", first_epoch=loss.first_epoch, last_epoch=loss.last_epoch)
            self.epoch_loss = loss

    # consensus.service.Application

    async def apply_entry(self, entry: Entry) -> None:
        previous_plan = self.saved.plan
        await self.saved.apply_entry(SavedEntry(entry.epoch, entry.epoch_hash, entry.payload))
        self._handle_saved_epoch(previous_plan)

    async def load_snapshot(self, epoch: int, epoch_hash: str, data: bytes) -> None:
        previous_plan, previous_skip = self.saved.plan, self.saved.skip
        await self.saved.load_snapshot(SavedEntry(epoch, epoch_hash, data))
        if self.saved.skip != previous_skip:
            self._detector.set_lost(frozenset(), frozenset())  # `previous_plan` may be a lost one, from an old disk.
            self._detector.discard_probes(self._clock.get_time_s())
            self.planning.handle_skip()
        self._handle_saved_epoch(previous_plan)

    async def create_snapshot(self) -> bytes:
        if self.saved.plan is None:
            return encode_delta(compute_snapshot(create_empty_plan(self._initial_topology)))
        return (await self.saved.get_snapshot()).data

    async def handle_leadership(self, is_leader: bool) -> None:
        self.planning.set_leadership(is_leader)
        if is_leader and self.saved.plan is not None:
            self._detector.set_lost(self.saved.plan.lost_nodes, self.saved.plan.lost_trunks)
        self._advance_detector()
        for frontend in self.frontends.values():
            frontend.handle_leadership()

    def _handle_saved_epoch(self, previous_plan: Plan | None) -> None:
        plan = self.saved.plan
        assert plan is not None
        if previous_plan is None or plan.topology is not previous_plan.topology:
            self._detector.set_topology(plan.topology, self._clock.get_time_s())
            self.planning.handle_topology(plan)
        if previous_plan is not None and self.planning.is_leader:
            assignments = plan.origin_assignments.values()
            for node in {each.node for each in assignments if each.epoch == plan.epoch and each.is_failover}:
                self._detector.check_successor_trunks(node, self._clock.get_time_s())
        self.planning.add_credentials(plan.directives.credentials)
        self.planning.notify_saved_epoch()
        for frontend in self.frontends.values():
            frontend.notify_saved_epoch()

    # Frontends.

    async def handle_frontend_connection(self, connection: MessageConnection[FrontendMessage]) -> None:
        name = connection.peer.name
        if name in self.frontends:
            self._remove_frontend(name, self.frontends[name])
        self.receipts.pop(name, None)
        frontend = self.frontends[name] = FrontendPeer(connection, self.saved, self.planning, self._clock)
        try:
            await frontend.run(lambda state: self._handle_frontend_state(name, state))
        finally:
            self._remove_frontend(name, frontend)

    def _remove_frontend(self, name: str, frontend: FrontendPeer) -> None:
        frontend.connection.close()
        if self.frontends.get(name) is frontend:
            del self.frontends[name]
            self.router.remove_frontend(name, self._clock.get_time_s())

    def _handle_frontend_state(self, name: str, state: FrontendState) -> None:
        for epoch, epoch_hash in ((state.epoch, ""), *state.held_epochs):
            self.handle_frontend_epoch(epoch, epoch_hash)
        self.receipts.setdefault(name, deque(maxlen=MAX_RECEIPT_COUNT)).extend(state.receipts)
        if state.credentials:
            self.planning.add_credentials(state.credentials)
        self.router.handle_frontend_state(name, state, self._clock.get_time_s())
        if state.reports:
            self.planning.report_topology_epoch = max(self.planning.report_topology_epoch, state.topology_epoch)
        for forwarded_report in filterfalse(self.planning.reports.is_outdated, state.reports):
            report = _report_decoder.decode(forwarded_report.data)
            previous = self.planning.reports.reports.get(report.state.node)
            if self.planning.add_report(report):
                self.received_report_count += 1
                if previous is not None and (previous.state.published_channels or report.state.published_channels):
                    self.handle_origin_report(previous.state, report.state)
                    lead_s = self._detector.compute_report_lead_s(report.state.node)
                    self.planning.hold_stall_report(previous.state, report.state, lead_s)
                is_blocked, is_unserved = bool(report.state.blocked_channels), bool(report.state.unserved_channels)
                sources = report.state.suspected_sources
                self._detector.set_suspicions(report.state.node, sources, is_blocked, is_unserved)
                if quiet_sources := report.state.quiet_sources:
                    self._detector.record_silent_nodes(quiet_sources, self._clock.get_time_s(), report.state.node)
                if report.lag_ms:
                    self._detector.record_lag(report.state.node, report.lag_ms / 1000)
                if report.cut_sites:
                    self._detector.record_cut_sites(report.state.node, report.cut_sites, self._clock.get_time_s())
        if state.delay_frame_counts:
            self.delay_frame_counts = add_histograms(self.delay_frame_counts, state.delay_frame_counts)
        if state.silent_nodes:
            self._detector.record_silent_nodes(state.silent_nodes, self._clock.get_time_s())
        has_input = state.reports or state.probe_results or state.connections or state.silent_nodes
        if has_input and time.monotonic() >= self._detector_resume_time_s:  # Otherwise the next tick handles it.
            self._advance_detector()

    def _advance_detector(self) -> None:
        now_s, detector, plan = self._clock.get_time_s(), self._detector, self.saved.plan
        start_time_s = time.monotonic()
        if self.planning.is_leader:
            detector.advance_probes(now_s)
            self._publish_verdicts(now_s)
        elif plan is not None:
            detector.advance_as_follower(plan.lost_nodes, plan.lost_trunks, self.get_leader_silence_s(), now_s)
        self._detector_resume_time_s = start_time_s + (time.monotonic() - start_time_s) / _MAX_DETECTOR_SHARE
        for name, probes in self.router.take_unsent_probes().items():
            self.frontends[name].connection.send(ProbeBatch(probes))

    def _publish_verdicts(self, now_s: float) -> None:
        detector = self._detector
        self.planning.set_verdict_likely(detector.is_verdict_likely(now_s))
        self.planning.set_likely_lost_nodes(detector.find_likely_lost_nodes())
        self.planning.set_partitioned_nodes(detector.partitioned_nodes)
        status = detector.successor_checks.check_successors(self.planning.switchover_trunks, now_s)
        self.planning.set_successor_status(status)
        self.planning.set_delay_results(detector.delay_checks.check_paths(self.planning.delayed_paths, now_s))
        self.planning.set_dead_links(detector.link_failures.dead_links)
        self.planning.set_crashed_nodes(detector.crash_checks.crashed_nodes)
        lost = detector.lost_nodes, detector.lost_trunks
        if lost != self._published_lost:
            _logger.info(
                "lost_set_changed",
                node_count=len(lost[0]),
                trunk_count=len(lost[1]),
                changed_nodes=sorted(lost[0] ^ self._published_lost[0]),
                changed_trunks=sorted(lost[1] ^ self._published_lost[1]),
                timeout_scale=round(detector.timeout_scale, 2),
            )
            self._published_lost = lost
            self.planning.set_lost(lost)
