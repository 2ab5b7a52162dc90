"""A node's side of the control plane: it adopts epochs, sends reports and answers probes."""

import asyncio
import random
from array import array
from collections.abc import Callable
from functools import partial
from itertools import chain
from typing import Protocol

import msgspec

from relaytree.model.control_messages import (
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
)
from relaytree.model.node_plan import NodePlan, NodeUpdate, decompress_update
from relaytree.model.reports import NodeReport
from relaytree.node.control.sessions import Connect, Session, SessionPool
from relaytree.runtime.config import ClusterConfig, Endpoint, ProcessOptions, load_process_config
from relaytree.runtime.control_protocols import NODE_PROTOCOL
from relaytree.runtime.messages import MessageConnection, MessageError, connect, encode_message
from relaytree.runtime.tls import Credentials, Identity, load_credentials

MIN_URGENT_REPORT_INTERVAL_S = 0.025
DELAY_REPORT_INTERVAL_S = 5.0
# Every planner replica sends its own probes through both frontends. Those within this time share one attempt.
PROBE_SHARING_DURATION_S = 0.05
MAX_REPORTED_VIEWER_COUNT = (1 << 30) - 1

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

    async def probe_peer(self, node: int, timeout_s: float) -> bool: ...


async def run_control_connection(
    data_plane: ControlledNode,
    config: ClusterConfig,
    options: ProcessOptions,
    take_delay_histogram: Callable[[], list[int]] = list,
) -> None:
    """Run until cancelled."""
    credentials = load_credentials(options.config_directory, options.name)
    connect_frontend = partial(open_frontend_connection, credentials, options.source_host)
    site = load_process_config(options.config_directory, options.name).site
    await ControlClient(data_plane, site, config.frontends, connect_frontend, take_delay_histogram).run()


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
    ) -> None:
        self._node, self._take_delay_histogram = node, take_delay_histogram
        self._pool = SessionPool(node.plan.name, site, frontends, connect_frontend, self)
        self._loop = asyncio.get_running_loop()
        self._tasks = asyncio.TaskGroup()
        self._start_epoch = self._sequence = 0
        self._previous_encoded_state = b""
        self._urgent_report_timer: asyncio.TimerHandle | None = None
        self._next_urgent_report_time_s = 0.0
        self._peer_probes: dict[int, asyncio.Task[bool]] = {}

    async def run(self) -> None:
        self._node.set_report_callback(self._schedule_urgent_report)
        async with self._tasks:
            self._tasks.create_task(self._pool.run())
            self._tasks.create_task(self._send_periodic_reports())

    def get_node_count(self) -> int:
        return len(self._node.plan.directory.nodes)

    def handle_connection(self, session: Session) -> None:
        hello = NodeHello(self._node.incarnation, self._node.plan.epoch, accepts_compressed_site=True)
        self._pool.send_request(session, encode_message(hello))

    def handle_message(self, session: Session, message: MessageToNode) -> None:
        if isinstance(message, NodeUpdate):
            self._adopt_update(message)
        elif isinstance(message, ReportRequest) and self._node.plan.epoch is not None:
            session.is_reporting = True
            self._send_report(is_snapshot=True)
        elif isinstance(message, Probe):
            self._answer_probe(session, message)
        else:
            raise MessageError(f"{type(message).__name__} is unexpected at epoch {self._node.plan.epoch}")

    def _adopt_update(self, update: NodeUpdate) -> None:
        plan = self._node.plan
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
        self._start_epoch = self._start_epoch or update.epoch
        self._node.apply_update(decompress_update(update))

    async def _send_periodic_reports(self) -> None:
        await asyncio.sleep(random.uniform(0, REPORT_INTERVAL_S))
        while True:
            for _ in range(round(DELAY_REPORT_INTERVAL_S / REPORT_INTERVAL_S)):
                has_sent_report = self._send_report(is_snapshot=False)
                for session in self._pool.get_sessions():
                    if not (has_sent_report and session.is_reporting):
                        self._pool.send_request(session, _ENCODED_HEARTBEAT)
                await asyncio.sleep(REPORT_INTERVAL_S)
            frame_counts = self._take_delay_histogram()
            sessions = [session for session in self._pool.get_sessions() if session.has_leader]
            if sessions and any(frame_counts):
                sessions[0].connection.send(DelayReport(frame_counts))

    def _schedule_urgent_report(self) -> None:
        if self._urgent_report_timer is None:
            time_s = max(self._loop.time(), self._next_urgent_report_time_s)
            self._urgent_report_timer = self._loop.call_at(time_s, self._send_urgent_report)

    def _send_urgent_report(self) -> None:
        self._urgent_report_timer = None
        self._next_urgent_report_time_s = self._loop.time() + MIN_URGENT_REPORT_INTERVAL_S
        self._send_report(is_snapshot=False)

    def _send_report(self, is_snapshot: bool) -> bool:
        """Send a report to each frontend that expects reports, unless nothing changed; return whether it was sent."""
        sessions = [session for session in self._pool.get_sessions() if session.is_reporting]
        if not sessions:
            return False
        state = self._node.create_report(is_snapshot)
        viewer_counts, state.viewer_counts = state.viewer_counts, {}
        encoded_state = msgspec.msgpack.encode(state)
        if not is_snapshot and not viewer_counts and encoded_state == self._previous_encoded_state:
            return False
        self._sequence += 1
        pairs = ((channel, min(count, MAX_REPORTED_VIEWER_COUNT)) for channel, count in viewer_counts.items())
        report = SequencedReport(self._start_epoch, self._sequence, state, array("I", chain(*pairs)).tobytes())
        encoded_report = encode_message(report)
        self._previous_encoded_state = encoded_state
        for session in sessions:
            self._pool.send_request(session, encoded_report)
        return True

    def _answer_probe(self, session: Session, probe: Probe) -> None:
        def send_result(is_successful: bool) -> None:
            outcome = ProbeOutcome.SUCCESS if is_successful else ProbeOutcome.FAILURE
            session.connection.send(ProbeResult(probe.probe_id, outcome))

        async def await_result(peer_probe: asyncio.Task[bool]) -> None:
            send_result(await peer_probe)

        peer = probe.peer
        if peer is None:
            send_result(self._node.plan.epoch is not None)
        elif peer < self.get_node_count():
            if peer not in self._peer_probes:
                self._peer_probes[peer] = self._tasks.create_task(self._node.probe_peer(peer, probe.timeout_s))
                self._loop.call_later(PROBE_SHARING_DURATION_S, self._peer_probes.pop, peer)
            self._tasks.create_task(await_result(self._peer_probes[peer]))
