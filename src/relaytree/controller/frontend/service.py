"""The frontend: it holds node connections, forwards their reports to every planner replica and times probes."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import msgspec
import structlog

from relaytree.controller.clock import StallAwareClock
from relaytree.controller.frontend.distributor import Distributor, NodeSession
from relaytree.controller.frontend.planner_link import PlannerLink
from relaytree.controller.frontend.silent_sites import SilentSiteDetector, list_child_nodes
from relaytree.controller.report_table import (
    ReportTable,
    count_report_entries,
    encode_report,
    find_report_error,
    restrict_report,
)
from relaytree.controller.timing import BATCH_DELAY_S, DISCONNECTION_TIMEOUT_S, PING_TIMEOUT_S, TICK_INTERVAL_S
from relaytree.model.confirmation_messages import Confirmation, ConfirmationRequest
from relaytree.model.control_messages import (
    MAX_BROADCAST_NODE_COUNT,
    MAX_RECEIPT_COUNT,
    NODE_SILENCE_TIMEOUT_S,
    REPORT_INTERVAL_S,
    Acknowledgement,
    ConfirmationBatch,
    DelayReport,
    EntryChunk,
    EpochReceipt,
    Heartbeat,
    NodeHello,
    NodeMessage,
    PlannerMessage,
    Probe,
    ProbeBatch,
    ProbeOutcome,
    ProbeResult,
    ReportRequest,
    SequencedReport,
    SessionRole,
    SilentSiteNotice,
    StartGrant,
)
from relaytree.model.credentials import Credential, SignedCredentials, has_later_rotation, merge_credentials
from relaytree.model.delay_histogram import add_histograms
from relaytree.model.lost_epochs import EpochSkip
from relaytree.model.plan_delta import PlanDelta, PlanDeltaError
from relaytree.model.token_bucket import TokenBucket
from relaytree.runtime.config import Endpoint
from relaytree.runtime.confirmations import EpochConfirmations
from relaytree.runtime.messages import HANDSHAKE_TIMEOUT_S, MessageConnection, MessageError, encode_message

ConnectPlanner = Callable[[Endpoint, float], Awaitable[MessageConnection[PlannerMessage]]]
_OWN_REQUESTER_NAME = ""  # In a `ConfirmationBatch`. No node has this name.

# Reports with more entries than the first value share a budget, whose burst holds the reports after a site's loss.
_MAX_SMALL_REPORT_ENTRY_COUNT, _MAX_REPORT_ENTRY_COUNT, _REPORT_ENTRIES_PER_S = 32, 100_000, 50_000
# Above this share of a core, a frontend with many nodes takes only one urgent report between two periodic ones.
_MAX_UTILIZATION = 0.85

_logger = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class _ForwardedProbe:
    session: NodeSession
    start_time_s: float
    deadline_s: float
    # Where the result goes; None for the frontend's own measurement of the round trip.
    requester: tuple[PlannerLink, MessageConnection[PlannerMessage] | None, int] | None


class Frontend:
    def __init__(self, planners: list[Endpoint], connect_planner: ConnectPlanner) -> None:
        self.distributor = Distributor()
        self.confirmations = EpochConfirmations(self.get_epoch)
        self.confirmations.send_request = partial(self._request_confirmation, _OWN_REQUESTER_NAME)
        self.has_leader = self._is_cut_off = self._is_saturated = False
        self._set_acknowledgement(Acknowledgement(has_leader=False))
        self._report_budget = TokenBucket(0.0, _MAX_REPORT_ENTRY_COUNT)
        self._report_budget.rate = _REPORT_ENTRIES_PER_S
        self.credentials: tuple[Credential, ...] | None = None  # The latest that were saved; None without an epoch.
        self._node_credentials: tuple[Credential, ...] = ()  # The latest that nodes have returned.
        self.is_signed_by_planner: Callable[[SignedCredentials], bool] = lambda _signed: False
        self.received_report_count = 0
        self._clock = StallAwareClock()
        self.links = [
            PlannerLink(planner.name, partial(connect_planner, planner), self, self._clock) for planner in planners
        ]
        self._sessions: dict[str, NodeSession] = {}  # By name, including nodes that the topology does not have.
        self._receipts: deque[EpochReceipt] = deque(maxlen=MAX_RECEIPT_COUNT)
        self._reports = ReportTable()
        self._silent_sites = SilentSiteDetector()
        self._probes: dict[int, _ForwardedProbe] = {}
        self._probe_ids = itertools.count()
        self._flush_timer: asyncio.TimerHandle | None = None
        self._now_s = 0.0  # As of the last tick.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.distributor.run())
            tasks.create_task(self._close_silent_sessions())
            tasks.create_task(self._measure_utilization())
            for link in self.links:
                tasks.create_task(link.run())
            while True:
                await asyncio.sleep(TICK_INTERVAL_S)
                self._handle_tick()

    # Nodes.

    async def handle_node_connection(self, connection: MessageConnection[NodeMessage]) -> None:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            hello = await connection.receive()
        if not isinstance(hello, NodeHello):
            raise MessageError(f"the first message is {type(hello).__name__}; expected NodeHello")
        name, session = connection.peer.name, NodeSession(connection, hello.incarnation, hello.epoch, self._now_s)
        session.held_epoch = hello.epoch or 0, hello.epoch_hash
        for link in self.links:
            link.pending.held_epochs.append(session.held_epoch)
        if hello.signed_credentials is not None:
            self._add_node_credentials(name, hello.signed_credentials)
        if name in self._sessions:
            self._remove_session(self._sessions[name])
        self._sessions[name] = session
        try:
            connection.send_encoded(self._encoded_acknowledgements[False])
            self._admit_session(session)
            await connection.dispatch_messages(partial(self._handle_node_message, session))
        finally:
            self._remove_session(session)

    def _add_node_credentials(self, name: str, signed: SignedCredentials) -> None:
        if not has_later_rotation(signed.credentials, self._get_latest_credentials()):
            return
        if not self.is_signed_by_planner(signed):
            _logger.warning("credential_signature_invalid", node=name)
            return
        self._node_credentials = merge_credentials(self._get_latest_credentials(), signed.credentials)
        if self.credentials is not None:
            self.credentials = self._node_credentials
        for link in self.links:
            link.pending.credentials = self._node_credentials
        self._schedule_flush()

    def _get_latest_credentials(self) -> tuple[Credential, ...]:
        return self.credentials or self._node_credentials

    def _admit_session(self, session: NodeSession) -> None:
        builder = self.distributor.builder
        node = None if builder is None else builder.node_indexes.get(session.connection.peer.name)
        if node is not None:
            self._forward_probe(session, Probe(0, node, None, NODE_SILENCE_TIMEOUT_S), None)
            self.distributor.add_session(node, session)
            self._record_connection(node, is_connected=True)
        elif builder is not None:
            _logger.warning("node_not_in_topology", node=session.connection.peer.name, epoch=builder.plan.epoch)
            if session.epoch is not None and session.epoch < self.distributor.skip.epoch:
                peer, session.epoch = session.connection.peer, builder.plan.epoch
                session.connection.send(
                    builder.create_exclusion(peer.name, "edge" if peer.role == "edge" else "origin")
                )
            elif session.epoch is not None and session.epoch < builder.plan.epoch:
                # A removed node that still runs ends its streams when it adopts an epoch that says so.
                names = [each.name for each in builder.plan.topology.nodes]
                if session.connection.peer.name in names:
                    session.connection.send(builder.create_update(names.index(session.connection.peer.name), None))
                    session.epoch = builder.plan.epoch

    def _remove_session(self, session: NodeSession) -> None:
        session.connection.close()
        name = session.connection.peer.name
        if self._sessions.get(name) is session:
            del self._sessions[name]
            if session.node is not None:
                self.distributor.remove_session(session.node)
                self._reports.reports.pop(session.node, None)
                self._record_connection(session.node, is_connected=False)

    def _record_connection(self, node: int, is_connected: bool) -> None:
        for link in self.links:
            link.pending.connections[node] = is_connected
        self._schedule_flush()

    def _handle_node_message(self, session: NodeSession, message: NodeMessage) -> None:
        if session.connection.is_closed:
            return  # The message was buffered, and another session may have the node by now.
        session.last_message_time_s = self._now_s
        if isinstance(message, SequencedReport | Heartbeat):
            if is_periodic := isinstance(message, Heartbeat) or message.is_periodic:
                session.periodic_time_s = self._now_s
            if isinstance(message, SequencedReport):
                self._handle_report(session, message)
            is_throttled = isinstance(message, SequencedReport) and not self._charge_report(session, message)
            self.distributor.answer_request(session, self._encoded_acknowledgements[is_throttled], is_periodic)
        elif isinstance(message, SessionRole):
            self.distributor.set_role(session, message.is_secondary)
        elif isinstance(message, ProbeResult):
            self._handle_probe_result(session, message)
        elif isinstance(message, ConfirmationRequest):
            self._request_confirmation(session.connection.peer.name, message)
        elif isinstance(message, DelayReport):
            for link in self.links:
                link.pending.delay_frame_counts = add_histograms(link.pending.delay_frame_counts, message.frame_counts)
        else:
            raise MessageError(f"{session.connection.peer.name} sent a second NodeHello")

    def _handle_report(self, session: NodeSession, report: SequencedReport) -> None:
        builder, node, state = self.distributor.builder, session.node, report.state
        if builder is None or node is None or session.epoch is None:
            raise MessageError(f"{session.connection.peer.name} sent a report before it was asked to")
        if self.distributor.skip.epoch and not builder.has_directory(state.epoch):
            report = restrict_report(report, node, builder.plan.topology)
        error = find_report_error(report, node, builder.plan.topology)
        if error is not None or not self._reports.is_next(report):
            raise MessageError(f"report {report.sequence} of node {node} is invalid: {error or 'it is out of order'}")
        self.received_report_count += 1
        self._reports.add_report(report)
        forwarded_report, is_origin = encode_report(report), session.connection.peer.role == "origin"
        for link in self.links:
            if link.connection is not None:
                link.reports.add_report(report, is_origin, forwarded_report)
        is_waiting = self.distributor.record_report(session, state)
        if is_waiting or is_origin or state.quiet_sources:  # A failover or a verdict may wait for the last two.
            self._schedule_flush()

    def _charge_report(self, session: NodeSession, report: SequencedReport) -> bool:
        """Return whether the budget allows the node further urgent reports."""
        if session.connection.peer.role == "origin":
            return True
        if self._is_saturated and not report.is_periodic:
            return False
        if (entry_count := count_report_entries(report.state)) <= _MAX_SMALL_REPORT_ENTRY_COUNT:
            return True
        is_allowed = self._report_budget.refill_tokens(self._now_s) >= entry_count
        self._report_budget.tokens -= entry_count * is_allowed
        return is_allowed

    def _set_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        """Encode it without and with `is_throttled`."""
        throttled = msgspec.structs.replace(acknowledgement, is_throttled=True)
        self._encoded_acknowledgements = encode_message(acknowledgement), encode_message(throttled)

    async def _measure_utilization(self) -> None:
        while True:
            start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
            await asyncio.sleep(REPORT_INTERVAL_S)
            utilization = (time.thread_time() - start_cpu_time_s) / (time.monotonic() - start_time_s)
            self._is_saturated = utilization > _MAX_UTILIZATION and len(self._sessions) > MAX_BROADCAST_NODE_COUNT

    async def _close_silent_sessions(self) -> None:
        while True:
            await asyncio.sleep(NODE_SILENCE_TIMEOUT_S / 10)
            for session in self._sessions.values():
                if self._now_s - session.last_message_time_s > NODE_SILENCE_TIMEOUT_S:
                    session.connection.close()

    # Planners.

    def get_epoch(self) -> int:
        return self.distributor.epoch

    def handle_planner_connection(self, link: PlannerLink) -> None:
        assert link.connection is not None
        link.pending.connections = dict.fromkeys(self.distributor.sessions, True)
        link.pending.credentials = self._get_latest_credentials()
        for node, report in self._reports.reports.items():
            link.reports.add_report(report, self.distributor.sessions[node].connection.peer.role == "origin")
        link.pending.receipts = list(self._receipts)
        link.pending.held_epochs = list({session.held_epoch for session in self._sessions.values()})
        if (builder := self.distributor.builder) is not None:
            link.pending.held_epochs.append((builder.plan.epoch, builder.epoch_hash))
        link.flush_pending()
        link.connection.send(self.distributor.start_request)

    def handle_delta(self, delta: PlanDelta, last_chunk: EntryChunk) -> None:
        if delta.epoch <= self.distributor.epoch:
            return  # Two leaders in succession may send the same epoch.
        builder, previous_hash = self.distributor.builder, last_chunk.previous_hash
        if builder is not None and not delta.is_snapshot and previous_hash not in (None, builder.epoch_hash):
            raise PlanDeltaError(f"epoch {delta.epoch} follows hash {previous_hash}; expected {builder.epoch_hash}")
        held_epochs = (session.held_epoch[0] for session in self._sessions.values())
        receipt = EpochReceipt(self.distributor.epoch or max(held_epochs, default=0), delta.epoch, time.monotonic())
        self.distributor.apply_delta(delta, last_chunk.epoch_hash or "")
        self._receipts.append(receipt)
        for link in self.links:
            link.pending.receipts.append(receipt)
        credentials = delta.directives.credentials if delta.directives else ()
        if (signed := last_chunk.signed_credentials) is not None:
            self.distributor.signed_credentials = signed
            credentials = merge_credentials(credentials, signed.credentials)
        self.credentials = merge_credentials(credentials, self._get_latest_credentials())
        self.confirmations.handle_epoch()
        self.distributor.skip = last_chunk.skip or EpochSkip()
        if delta.is_snapshot and (builder := self.distributor.builder) is not None:
            for link in self.links:
                link.topology_epoch = delta.epoch
            for name, session in list(self._sessions.items()):
                if session.node not in (None, builder.node_indexes.get(name)):
                    self._remove_session(session)
            for session in self._sessions.values():
                if session.node is None:
                    self._admit_session(session)

    def handle_planner_message(self, link: PlannerLink, message: StartGrant | ProbeBatch | ConfirmationBatch) -> None:
        if isinstance(message, StartGrant):
            self.distributor.grant_start(message.request_id, message.epoch)
            return
        if isinstance(message, ConfirmationBatch):
            self._forward_confirmations(message)
            return
        for probe in message.probes:
            session = self.distributor.sessions.get(probe.node)
            if session is None:
                link.pending.probe_results.append(ProbeResult(probe.probe_id, ProbeOutcome.NOT_CONNECTED))
                self._schedule_flush()
            else:
                self._forward_probe(session, probe, link)

    def _request_confirmation(self, requester_name: str, request: ConfirmationRequest) -> None:
        for link in self.links:
            link.pending.confirmation_requests[requester_name] = request.request_id
        self._schedule_flush()

    def _forward_confirmations(self, batch: ConfirmationBatch) -> None:
        for name, request_id in batch.request_ids.items():
            if name == _OWN_REQUESTER_NAME:
                self.confirmations.handle_confirmation(Confirmation(request_id, batch.epoch))
            elif (session := self._sessions.get(name)) is not None and session.node is not None:
                session.connection.send(Confirmation(request_id, batch.epoch))
                self.distributor.schedule_updates([session])

    def _handle_tick(self) -> None:
        now_s = self._now_s = self._clock.get_time_s()
        self._update_leader_contact(now_s)
        for probe_id, probe in list(self._probes.items()):
            if probe.session.connection.is_closed:
                self._complete_probe(probe_id, ProbeOutcome.NOT_CONNECTED)
            elif now_s >= probe.deadline_s:
                self._complete_probe(probe_id, ProbeOutcome.NO_ANSWER)
        self._report_silent_sites(now_s)
        self.distributor.handle_tick()
        has_new_request = self.distributor.update_start_request()
        earliest_time_s = now_s - DISCONNECTION_TIMEOUT_S
        has_node_contact = any(session.last_message_time_s > earliest_time_s for session in self._sessions.values())
        for link in self.links:
            link.has_node_contact = has_node_contact
            link.handle_tick(now_s)
            if has_new_request and link.connection is not None:
                link.flush_pending()  # The planner learns of a node's connection before it grants its start.
                link.connection.send(self.distributor.start_request)

    def _report_silent_sites(self, now_s: float) -> None:
        if (builder := self.distributor.builder) is None:
            return
        plan, sessions = builder.plan, self.distributor.sessions
        if suspects := self._silent_sites.find_suspects(sessions, plan.topology.nodes, now_s):
            for link in self.links:
                link.pending.silent_nodes += suspects
                link.flush_pending()
        for site in sorted({plan.topology.nodes[node].site for node in suspects}) if self.has_leader else ():
            notice = encode_message(SilentSiteNotice(site))
            for node in filter(sessions.__contains__, list_child_nodes(plan, site)):
                sessions[node].connection.send_encoded(notice)

    def _update_leader_contact(self, now_s: float) -> None:
        self.has_leader = any(link.is_leader(now_s) for link in self.links)
        silent_links = [link for link in self.links if link.is_silent(now_s) and self.distributor.epoch]
        for link in self.links:  # Every follower, because some may be cut off too and not know it yet.
            link.set_epochs_required(any(map(link.is_following, silent_links)))
        was_cut_off = self._is_cut_off
        self._is_cut_off = any(link.is_cut_off_leader(other, now_s) for link in self.links for other in self.links)
        self._set_acknowledgement(Acknowledgement(self.has_leader and not self._is_cut_off, self._is_cut_off))
        if self._is_cut_off and not was_cut_off:  # An idle node would get its next acknowledgement up to 1 s later.
            for session in self.distributor.sessions.values():
                if session.epoch is not None:
                    session.connection.send(ReportRequest())

    def _schedule_flush(self) -> None:
        if self._flush_timer is None:
            self._flush_timer = asyncio.get_running_loop().call_later(BATCH_DELAY_S, self._flush_links)

    def _flush_links(self) -> None:
        self._flush_timer = None
        for link in self.links:
            link.flush_pending()

    # Probes.

    def _forward_probe(self, session: NodeSession, probe: Probe, link: PlannerLink | None) -> None:
        probe_id, now_s = next(self._probe_ids), self._clock.get_time_s()
        timeout_s = probe.timeout_s + (PING_TIMEOUT_S if session.round_trip_s is None else session.round_trip_s)
        timeout_s += 0 if probe.peer is None else PING_TIMEOUT_S
        requester = None if link is None else (link, link.connection, probe.probe_id)
        self._probes[probe_id] = _ForwardedProbe(session, now_s, now_s + timeout_s, requester)
        session.connection.send(Probe(probe_id, probe.node, probe.peer, probe.timeout_s))

    def _handle_probe_result(self, session: NodeSession, result: ProbeResult) -> None:
        probe = self._probes.get(result.probe_id)
        if probe is not None and probe.session is session:
            elapsed_s = self._clock.get_time_s() - probe.start_time_s
            session.round_trip_s = min(elapsed_s, session.round_trip_s or PING_TIMEOUT_S)
            self._complete_probe(result.probe_id, result.outcome, result.is_refused)

    def _complete_probe(self, probe_id: int, outcome: ProbeOutcome, is_refused: bool = False) -> None:
        requester = self._probes.pop(probe_id).requester
        if requester is not None:
            link, connection, planner_probe_id = requester
            if link.connection is connection:  # A restarted planner reuses its identifiers.
                link.pending.probe_results.append(ProbeResult(planner_probe_id, outcome, is_refused))
                self._schedule_flush()
