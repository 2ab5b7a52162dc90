"""A node's side of the control plane: it adopts epochs, sends reports and answers probes."""

import asyncio
import random
import time
from collections.abc import Callable
from functools import partial
from typing import Protocol

import msgspec

from relaytree.model.confirmation_messages import Confirmation, ConfirmationRequest
from relaytree.model.control_messages import (
    MIN_REPORTED_LAG_S,
    REPORT_INTERVAL_S,
    DelayReport,
    Heartbeat,
    MessageToNode,
    NodeHello,
    Probe,
    ProbeOutcome,
    ProbeResult,
    ReportRequest,
    SequencedReport,
    SilentSiteNotice,
)
from relaytree.model.credentials import SignedCredentials, has_later_rotation
from relaytree.model.neighbors import Neighbor
from relaytree.model.node_plan import NodePlan, NodeUpdate, StaleIndexes, decompress_update
from relaytree.model.reports import NodeReport, pack_channel_values
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.control.peers import PeerService, TunnelRequest
from relaytree.node.control.sessions import (
    RESPONSE_CHECK_INTERVAL_S,
    Connect,
    MeasureHostDelay,
    Route,
    Session,
    SessionPool,
)
from relaytree.node.control.tunnels import Tunnels
from relaytree.node.timing import PARENT_TIMEOUT_S
from relaytree.runtime.config import ClusterConfig, Endpoint, ProcessOptions, load_current_endpoint, load_process_config
from relaytree.runtime.confirmations import EpochConfirmations
from relaytree.runtime.control_protocols import NODE_PROTOCOL
from relaytree.runtime.messages import MessageConnection, MessageError, connect, encode_message
from relaytree.runtime.tls import Credentials, Identity, load_credentials

MIN_URGENT_REPORT_INTERVAL_S = 0.025
# After a burst, a node whose state keeps changing sends this many reports per second.
URGENT_REPORTS_PER_S, URGENT_REPORT_BURST_COUNT = 8, 12
DELAY_REPORT_INTERVAL_S = 5.0
# Every planner replica sends its own probes through both frontends. Those within this time share one attempt.
PROBE_SHARING_DURATION_S = 0.05

_ENCODED_HEARTBEAT = encode_message(Heartbeat())


class ControlledNode(Protocol):
    """The part of `interface.DataPlane` that this module uses."""

    @property
    def plan(self) -> NodePlan: ...

    @property
    def incarnation(self) -> int: ...

    def apply_update(self, update: NodeUpdate) -> None: ...

    def create_report(self, is_snapshot: bool) -> NodeReport: ...

    def set_report_callback(self, callback: Callable[[], None]) -> None: ...

    def record_silent_site(self, site: int) -> None: ...

    def set_leader_contact(self, has_leader: bool) -> None: ...

    async def probe_peer(self, node: int, timeout_s: float) -> bool | None: ...

    def is_peer_refusing(self, node: int) -> bool: ...


async def run_control_connection(
    data_plane: ControlledNode,
    config: ClusterConfig,
    options: ProcessOptions,
    take_delay_histogram: Callable[[], list[int]] = list,
    peers: PeerService | None = None,
    complete_report: Callable[[NodeReport], None] = lambda _report: None,
    confirmations: EpochConfirmations | None = None,
    measure_host_delay: MeasureHostDelay | None = None,
) -> None:
    """Run until cancelled. Without `peers`, the node neither uses nor offers tunnels."""
    credentials = load_credentials(options.config_directory, options.name)

    async def connect_frontend(frontend: Endpoint, timeout_s: float) -> MessageConnection[MessageToNode]:
        frontend = load_current_endpoint(options.config_directory, frontend)
        return await open_frontend_connection(credentials, options.source_host, frontend, timeout_s)

    async def find_current_route(site: str) -> Route:
        route = await client.find_route(site)
        return load_current_endpoint(options.config_directory, route) if isinstance(route, Endpoint) else route

    process, tunnels = load_process_config(options.config_directory, options.name), None
    if peers is not None:
        tunnels = Tunnels(peers, credentials, process.site, config.frontends)
        tunnels.neighbors = process.neighbors
    client = ControlClient(data_plane, process.site, config.frontends, connect_frontend, take_delay_histogram, tunnels)
    if measure_host_delay is not None:
        client.pool.measure_host_delay = measure_host_delay
    client.complete_report = complete_report
    if confirmations is not None:
        client.confirmations, confirmations.send_request = confirmations, client.send_confirmation_request
    if peers is not None and tunnels is not None:
        peers.handlers[TunnelRequest] = partial(tunnels.serve_tunnel, find_current_route)
    await client.run()


async def open_frontend_connection(
    credentials: Credentials, source_host: str | None, frontend: Endpoint, timeout_s: float
) -> MessageConnection[MessageToNode]:
    identity = Identity("frontend", frontend.name)
    return await connect(frontend.address, credentials, NODE_PROTOCOL, identity, source_host, timeout_s)


class ControlClient:
    def __init__(
        self,
        node: ControlledNode,
        site: str,
        frontends: list[Endpoint],
        connect_frontend: Connect,
        take_delay_histogram: Callable[[], list[int]] = list,
        tunnels: Tunnels | None = None,
    ) -> None:
        self._node, self._take_delay_histogram, self._tunnels = node, take_delay_histogram, tunnels
        open_tunnel = (
            None if tunnels is None else partial(self._open_tunnel, tunnels, {each.site for each in frontends})
        )
        self.pool = SessionPool(node.plan.name, site, frontends, connect_frontend, self, open_tunnel)
        self.complete_report: Callable[[NodeReport], None] = lambda _report: None
        self.confirmations = EpochConfirmations(lambda: node.plan.epoch)
        self._loop = asyncio.get_running_loop()
        self._tasks = asyncio.TaskGroup()
        self._start_epoch = 0
        self._sequence = time.time_ns() // 1000  # Two processes of the node can start in the same epoch.
        self._previous_encoded_state = b""
        self._urgent_report_timer: asyncio.TimerHandle | None = None
        self._next_urgent_report_time_s = 0.0
        self._urgent_report_budget = TokenBucket(self._loop.time(), URGENT_REPORT_BURST_COUNT)
        self._urgent_report_budget.set_rate(self._loop.time(), URGENT_REPORTS_PER_S, URGENT_REPORT_BURST_COUNT)
        self._peer_probes: dict[tuple[int, float], asyncio.Task[bool | None]] = {}
        self._is_verification_due = asyncio.Event()
        self._cut_sites: tuple[str, ...] = ()
        self._cut_sites_expiry_s = 0.0
        self._are_reports_stale = False
        self._signed_credentials: SignedCredentials | None = None
        node.plan.stale_index_callbacks.append(self._invalidate_reports)

    async def run(self) -> None:
        self._node.set_report_callback(self._schedule_urgent_report)
        async with self._tasks:
            self._tasks.create_task(self._send_periodic_reports())
            self._tasks.create_task(self._verify_connections())
            await self.pool.run()  # Its sessions add to `_tasks`, so a cancellation must end them before that group.

    async def find_route(self, excluded_site: str) -> Route:
        """Return the next hop toward a frontend outside `excluded_site` that reaches the leader now."""
        with self.pool.request_route(excluded_site) as request:
            end_time_s = self._loop.time() + PARENT_TIMEOUT_S  # It covers an election.
            while not request.done() and self._loop.time() < end_time_s:
                self._send_heartbeats()
                await asyncio.wait([request], timeout=RESPONSE_CHECK_INTERVAL_S)
            return await request

    def send_confirmation_request(self, request: ConfirmationRequest) -> None:
        for session in self.pool.get_sessions():
            session.connection.send(request)

    def get_node_count(self) -> int:
        return len(self._node.plan.directory.nodes)

    def handle_connection(self, session: Session) -> None:
        plan = self._node.plan
        hello = NodeHello(
            self._node.incarnation,
            plan.epoch,
            epoch_hash=plan.epoch_hash,
            signed_credentials=self._signed_credentials,
        )
        self.pool.send_request(session, encode_message(hello))

    def handle_message(self, session: Session, message: MessageToNode) -> None:
        if isinstance(message, NodeUpdate):
            self._adopt_update(message)
            self.confirmations.handle_epoch()
        elif isinstance(message, Confirmation):
            self.confirmations.handle_confirmation(message)
        elif isinstance(message, ReportRequest) and self._node.plan.epoch is not None:
            session.is_reporting = True
            self._send_report(is_snapshot=True)
        elif isinstance(message, SilentSiteNotice):
            self._node.record_silent_site(message.site)
        elif isinstance(message, Probe):
            self._answer_probe(session, message)
        else:
            raise MessageError(f"{type(message).__name__} is unexpected at epoch {self._node.plan.epoch}")

    def _adopt_update(self, update: NodeUpdate) -> None:
        plan, held, received = self._node.plan, self._signed_credentials, update.signed_credentials
        if received is not None and (held is None or not has_later_rotation(held.credentials, received.credentials)):
            self._signed_credentials = received
        if plan.epoch is not None and update.epoch <= plan.epoch:
            return  # The other frontend was faster.
        if update.base_epoch is not None:
            if plan.epoch is None or update.base_epoch > plan.epoch:
                raise MessageError(f"an update has base_epoch={update.base_epoch}; the node has epoch {plan.epoch}")
            # An update sets everything that changed after its base, so it also applies to each later epoch.
            update = msgspec.structs.replace(update, base_epoch=plan.epoch)
        if plan.origin_start is not None and update.origin_start is not None:
            # A delayed request of an earlier process of this origin must not renumber this process's frames.
            update = msgspec.structs.replace(update, origin_start=None)
            self._schedule_urgent_report()  # The planner ignores this process's reports of earlier epochs.
        if update.neighbors is not None and self._tunnels is not None:
            self._tunnels.neighbors = update.neighbors
        is_first_update, self._start_epoch = not self._start_epoch, self._start_epoch or update.epoch
        self._node.apply_update(decompress_update(update))
        if self._are_reports_stale:
            self._are_reports_stale, self._start_epoch = False, update.epoch
            self._send_report(is_snapshot=True)
        # An earlier process can have this `start_epoch` too, with higher sequences if the clock has stepped back.
        self._are_reports_stale = is_first_update

    def _invalidate_reports(self, _stale: StaleIndexes) -> None:
        """The next snapshot must replace this node's reports, and those of any node that had its index before."""
        self._are_reports_stale = True

    async def _send_periodic_reports(self) -> None:
        await asyncio.sleep(random.uniform(0, REPORT_INTERVAL_S))
        lag_s = timer_delay_s = 0.0
        while True:
            for _ in range(round(DELAY_REPORT_INTERVAL_S / REPORT_INTERVAL_S)):
                self._node.set_leader_contact(any(each.has_leader for each in self.pool.get_sessions()))
                has_sent_report = self._send_report(is_snapshot=False, is_periodic=True, lag_s=lag_s)
                for session in self.pool.get_sessions():
                    if not (has_sent_report and session.is_reporting and session.waiting_report is None):
                        self.pool.send_request(session, _ENCODED_HEARTBEAT)
                due_time_s = self._loop.time() + REPORT_INTERVAL_S
                await asyncio.sleep(REPORT_INTERVAL_S)
                previous_delay_s, timer_delay_s = timer_delay_s, self._loop.time() - due_time_s
                lag_s = min(previous_delay_s, timer_delay_s)  # One late timer is a pause, which is over.
            frame_counts = self._take_delay_histogram()
            sessions = [session for session in self.pool.get_sessions() if session.has_leader]
            if sessions and any(frame_counts):
                sessions[0].connection.send(DelayReport(frame_counts))

    async def _verify_connections(self) -> None:
        """Notice a cut quickly behind a tunnel, and at an origin, to which no failed parent would reveal it."""
        while await self._is_verification_due.wait():
            await asyncio.sleep(RESPONSE_CHECK_INTERVAL_S)
            self._send_heartbeats()

    async def _open_tunnel(
        self, tunnels: Tunnels, frontend_sites: set[str], timeout_s: float, is_cut_off: bool
    ) -> tuple[MessageConnection[MessageToNode], Neighbor]:
        """Meanwhile find the cut trunks, because no time is left for the leader's own probes."""

        async def report_cut_sites() -> None:
            silent_sites = await search
            if tunnels.is_local_neighbor(neighbor) and (
                silent_sites == sites or tunnels.get_frontend_site(connection.peer.name) in silent_sites
            ):
                return  # Only this node's own uplink may have failed.
            if cut_sites := silent_sites & self.pool.get_silent_sites():
                self._cut_sites, self._cut_sites_expiry_s, self._previous_encoded_state = (
                    tuple(cut_sites),
                    expiry_s,
                    b"",
                )
                self._send_report(is_snapshot=False)

        expiry_s = self._loop.time() + PARENT_TIMEOUT_S
        host_delay_s = self.pool.host_delay_s  # On a saturated host, a missed ping is no evidence of a cut.
        is_pinging = is_cut_off and host_delay_s < 2 * RESPONSE_CHECK_INTERVAL_S
        sites = tunnels.select_pinged_sites(frontend_sites) if is_pinging else set()
        search = self._tasks.create_task(tunnels.find_silent_sites(sites, self.pool.ping_timeout_s))
        connection, neighbor = await tunnels.open_tunnel(timeout_s, is_cut_off, host_delay_s)
        self._tasks.create_task(report_cut_sites())
        return connection, neighbor

    def _send_heartbeats(self) -> None:
        for session in self.pool.get_sessions():
            if not session.request_times_s:
                self.pool.send_request(session, _ENCODED_HEARTBEAT)

    def _schedule_urgent_report(self) -> None:
        if self._urgent_report_timer is None and not any(session.is_throttled for session in self.pool.get_sessions()):
            time_s = max(self._loop.time(), self._next_urgent_report_time_s)
            self._urgent_report_timer = self._loop.call_at(time_s, self._send_urgent_report)

    def _send_urgent_report(self) -> None:
        self._urgent_report_timer = None
        budget, now_s = self._urgent_report_budget, self._loop.time()
        budget.consume_tokens(now_s, self._send_report(is_snapshot=False))
        interval_s = max(MIN_URGENT_REPORT_INTERVAL_S, budget.compute_wait_s(1), self.pool.host_delay_s)
        self._next_urgent_report_time_s = now_s + interval_s

    def _send_report(self, is_snapshot: bool, is_periodic: bool = False, lag_s: float = 0.0) -> bool:
        """Send a report to each frontend that expects reports, unless nothing changed; return whether it was sent."""
        sessions = [session for session in self.pool.get_sessions() if session.is_reporting]
        if not sessions:
            return False
        plan, state = self._node.plan, self._node.create_report(is_snapshot)
        self.complete_report(state)
        is_origin = plan.directory.nodes[plan.index].role == "origin"
        if self.pool.has_tunnel or is_origin:
            self._is_verification_due.set()
        else:
            self._is_verification_due.clear()
        viewer_counts, state.viewer_counts = state.viewer_counts, {}
        encoded_state = msgspec.msgpack.encode(state)
        lag_ms = round(1000 * lag_s) if lag_s >= MIN_REPORTED_LAG_S else 0
        is_due = is_snapshot or lag_ms or (is_periodic and any(each.deferred_report for each in sessions))
        if not (is_due or viewer_counts) and encoded_state == self._previous_encoded_state:
            return False
        self._sequence += 1
        report = SequencedReport(self._start_epoch, self._sequence, state, pack_channel_values(viewer_counts))
        report.is_periodic, report.lag_ms = is_periodic, lag_ms
        if self._loop.time() < self._cut_sites_expiry_s:
            report.cut_sites = self._cut_sites
        encoded_report = encode_message(report)
        self._previous_encoded_state = encoded_state
        has_fault = state.suspected_sources or state.quiet_sources or state.is_draining or report.cut_sites
        is_deferrable = not (is_snapshot or is_periodic or is_origin or has_fault)
        for session in sessions:
            if session.is_secondary and is_deferrable:
                self.pool.defer_report(session, report)
            else:
                self.pool.send_report(session, report, encoded_report)
        return True

    def _answer_probe(self, session: Session, probe: Probe) -> None:
        def send_result(is_successful: bool) -> None:
            outcome = ProbeOutcome.SUCCESS if is_successful else ProbeOutcome.FAILURE
            is_refused = probe.peer is not None and not is_successful and self._node.is_peer_refusing(probe.peer)
            session.connection.send(ProbeResult(probe.probe_id, outcome, is_refused))

        async def await_result(peer_probe: asyncio.Task[bool | None]) -> None:
            if (is_successful := await peer_probe) is not None:
                send_result(is_successful)

        peer = probe.peer
        if peer is None:
            send_result(self._node.plan.epoch is not None)
        elif peer < self.get_node_count():
            # A probe round must not wait for the longer timeout of a routine check.
            if (key := (peer, probe.timeout_s)) not in self._peer_probes:
                # A failure counts toward a verdict, and both ends of the probe may wait for a CPU.
                timeout_s = probe.timeout_s + 2 * self.pool.host_delay_s
                self._peer_probes[key] = self._tasks.create_task(self._node.probe_peer(peer, timeout_s))
                self._loop.call_later(PROBE_SHARING_DURATION_S, self._peer_probes.pop, key)
            self._tasks.create_task(await_result(self._peer_probes[key]))
