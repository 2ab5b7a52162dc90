"""Real frontends and control clients against a scripted leader."""

import asyncio
import dataclasses
import random
import time
from collections import defaultdict
from contextlib import suppress

import msgspec
import numpy as np
import pytest

from relaytree.controller.frontend import service as frontend_service
from relaytree.controller.report_table import ReportTable, compute_current_demand
from relaytree.model.control_messages import (
    MIN_REPORTED_LAG_S,
    REPORT_INTERVAL_S,
    REPORT_WINDOW_SIZE_BYTES,
    Acknowledgement,
    DelayReport,
    EntryChunk,
    Heartbeat,
    NodeHello,
    PlannerHeartbeat,
    ProbeOutcome,
    ProbeResult,
    ReportAcknowledgement,
    SequencedReport,
    StartGrant,
    StartRequest,
)
from relaytree.model.node_plan import NodeUpdate, OriginStart
from relaytree.model.plan import create_empty_plan
from relaytree.model.plan_delta import compute_delta, compute_snapshot, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.node.control import client as control_client
from relaytree.node.control import sessions as control_sessions
from relaytree.node.control.client import open_frontend_connection
from relaytree.runtime.control_protocols import FRONTEND_PROTOCOL
from relaytree.runtime.messages import LENGTH_PREFIX, encode_message, serve
from relaytree.runtime.tls import load_credentials
from tests.support.control_plane import ControlPlane, create_control_plane
from tests.support.plans import create_topology
from tests.support.waiting import wait_until

ORIGIN, EDGE, OTHER_EDGE = 0, 1, 2
CHANNEL_COUNT = 20_000


class ScriptedLeader:
    def __init__(self, control_plane: ControlPlane) -> None:
        self.control_plane = control_plane
        self.plan = dataclasses.replace(create_empty_plan(control_plane.topology), epoch=1)
        self.connections = {}
        self.start_requests: dict[str, StartRequest] = {}
        self.connected_nodes: dict[str, set[int]] = {}
        self.reports = ReportTable()
        self.is_granting = self.is_acknowledging = True
        self.unacknowledged_bytes: dict[str, int] = {}

    async def handle_connection(self, connection) -> None:
        name = connection.peer.name
        self.connections[name], self.connected_nodes[name] = connection, set()
        self.unacknowledged_bytes[name] = 0
        connection.send(EntryChunk(encode_delta(compute_snapshot(self.plan)), "hash"))
        while True:
            message = await connection.receive()
            connection.send(PlannerHeartbeat(is_leader=True))
            if isinstance(message, StartRequest):
                self.start_requests[name] = message
                if self.is_granting:
                    connection.send(StartGrant(message.request_id, self.plan.epoch))
                continue
            for node, is_connected in message.connections.items():
                (self.connected_nodes[name].add if is_connected else self.connected_nodes[name].discard)(node)
            reports = (msgspec.msgpack.decode(report.data, type=SequencedReport) for report in message.reports)
            for report in filter(self.reports.is_next, reports):
                self.reports.add_report(report)
            self.unacknowledged_bytes[name] += sum(len(report.data) for report in message.reports)
            if self.is_acknowledging and self.unacknowledged_bytes[name]:
                connection.send(ReportAcknowledgement(self.unacknowledged_bytes[name]))
                self.unacknowledged_bytes[name] = 0

    def publish_epoch(self, **changes) -> None:
        base, self.plan = self.plan, dataclasses.replace(self.plan, epoch=self.plan.epoch + 1, **changes)
        entry = encode_delta(compute_delta(base, self.plan))
        for connection in self.connections.values():
            connection.send(EntryChunk(entry[:5]))
            connection.send(EntryChunk(entry[5:], "hash"))

    def get_frontends(self, node: int) -> list[str]:
        return [name for name, nodes in self.connected_nodes.items() if node in nodes]

    def get_viewer_count(self) -> int:
        return compute_current_demand(list(self.reports.reports.values())).viewer_counts.sum()

    async def start_edge(self, index: int = EDGE):
        node = self.control_plane.start_node(index)
        await wait_until(lambda: len(self.get_frontends(index)) == 2)
        return node

    async def connect_as_node(self, index: int):
        credentials = load_credentials(self.control_plane.directory, self.control_plane.topology.nodes[index].name)
        return await open_frontend_connection(credentials, None, self.control_plane.frontends[0], 5)


@pytest.fixture
async def leader(tmp_path):
    async with create_control_plane(tmp_path, create_topology(channel_count=CHANNEL_COUNT)) as control_plane:
        leader, planner = ScriptedLeader(control_plane), control_plane.planners[0]
        credentials = load_credentials(tmp_path, planner.name)
        server = await serve(planner.address, credentials, {FRONTEND_PROTOCOL: leader.handle_connection})
        for frontend in control_plane.frontends:
            control_plane.start_frontend(frontend)
        await wait_until(lambda: len(leader.start_requests) == 3)
        yield leader
        server.close()


async def test_starting_origin_gets_nothing_before_a_granted_epoch_names_it(leader, monkeypatch):
    async def wait_for_request(after_request_id: int):
        return await wait_until(
            lambda: [
                (leader.connections[name], request)
                for name, request in leader.start_requests.items()
                if request.origin_incarnations and request.request_id > after_request_id
            ]
        )

    monkeypatch.setattr(control_sessions, "SECOND_CONNECTION_DELAY_S", 60)
    leader.is_granting = False
    origin = leader.control_plane.start_node(ORIGIN)
    [(connection, request)] = await wait_for_request(0)
    assert request.origin_incarnations == {ORIGIN: origin.incarnation}
    connection.send(StartGrant(request.request_id - 1, 1))  # For nodes that started earlier.
    leader.publish_epoch(origin_starts={ORIGIN: OriginStart(origin.incarnation + 1, 2)})
    connection.send(StartGrant(request.request_id, 2))
    [(connection, request)] = await wait_for_request(request.request_id)
    connection.send(StartGrant(request.request_id, 4))
    leader.publish_epoch(origin_starts={ORIGIN: OriginStart(origin.incarnation, 3)})
    await asyncio.sleep(0.5)
    assert origin.plan.epoch is None

    leader.publish_epoch()
    await leader.control_plane.wait_for_adoption(4)
    leader.publish_epoch(origin_starts={ORIGIN: OriginStart(origin.incarnation + 1, 5)})
    await leader.control_plane.wait_for_adoption(5)
    assert origin.plan.origin_start == OriginStart(origin.incarnation, 3)


async def test_starting_node_does_not_wait_for_a_frontend_without_a_grant(leader):
    leader.is_granting = False
    node = leader.control_plane.start_node(EDGE)
    [first_frontend] = await wait_until(lambda: leader.get_frontends(EDGE))
    await wait_until(lambda: leader.start_requests[first_frontend].node_count)
    leader.is_granting = True
    await leader.control_plane.wait_for_adoption(1, timeout_s=3)

    leader.connections[first_frontend].send(StartGrant(leader.start_requests[first_frontend].request_id, 1))
    [second_frontend] = set(leader.get_frontends(EDGE)) - {first_frontend}
    await leader.control_plane.stop_process(second_frontend)
    node.set_viewer_count(1, 10)
    await wait_until(lambda: leader.get_viewer_count() == 10)
    assert list(node.adoption_times_s) == [1]


async def test_node_keeps_its_epochs_and_reports_through_the_loss_of_both_frontends(leader):
    node = await leader.start_edge()
    for viewer_count, name in enumerate(leader.get_frontends(EDGE), start=1):
        await leader.control_plane.stop_process(name)
        node.set_viewer_count(viewer_count, 10)
        leader.publish_epoch()
        await leader.control_plane.wait_for_adoption(leader.plan.epoch)
        await wait_until(lambda expected=10 * viewer_count: leader.get_viewer_count() == expected)
    assert list(node.adoption_times_s) == [1, 2, 3]


async def test_reconnected_planner_receives_the_whole_state(leader):
    node = await leader.start_edge()
    for channel in range(3):
        node.set_viewer_count(channel, 10)
        node.request_report()
        await wait_until(lambda expected=10 * (channel + 1): leader.get_viewer_count() == expected)
    leader.reports, leader.connected_nodes = ReportTable(), {}
    for connection in leader.connections.values():
        connection.close()
    await wait_until(lambda: leader.get_viewer_count() == 30 and len(leader.get_frontends(EDGE)) == 2)


async def test_idle_node_sends_no_report(leader):
    await leader.start_edge()
    await asyncio.sleep(1.2)
    sequence = leader.reports.reports[EDGE].sequence
    await asyncio.sleep(2.2)
    assert leader.reports.reports[EDGE].sequence == sequence
    assert len(leader.get_frontends(EDGE)) == 2


async def test_node_that_stops_reading_skips_epochs_and_delays_no_other_node(leader, monkeypatch):
    monkeypatch.setattr("relaytree.controller.frontend.update_builder._MIN_COMPRESSED_ROUTE_BYTES", 1 << 30)
    node, connection = await leader.start_edge(), await leader.connect_as_node(OTHER_EDGE)
    connection.send(NodeHello(incarnation=1, epoch=1))
    for value in range(200):  # 32 MB for each node of the site.
        routes = leader.plan.routes.copy()
        routes[1] = value
        leader.publish_epoch(routes=routes)
        connection.send(Heartbeat())
        async with asyncio.timeout(5):
            while node.plan.epoch < leader.plan.epoch:
                await asyncio.sleep(0.001)
    updates = []
    while not updates or updates[-1].epoch < leader.plan.epoch:
        if isinstance(message := await connection.receive(), NodeUpdate):
            updates.append(message)
    connection.close()
    assert len(updates) < 150
    assert set(np.frombuffer(updates[-1].site.routes, np.uint16)) == {199}


VALID_MESSAGES = [
    NodeHello(1, 1),
    SequencedReport(1, 1, NodeReport(OTHER_EDGE, 1, 1, True, blocked_channels=[3], excess_kbps={0: 5}), bytes(8)),
    ProbeResult(0, ProbeOutcome.SUCCESS),
    DelayReport([1, 2]),
]


async def test_malformed_input_closes_only_its_own_connection(leader):
    node, generator = await leader.start_edge(), random.Random(1)
    loop_errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _loop, context: loop_errors.append(context))
    for _ in range(300):
        bodies = [bytearray(msgspec.msgpack.encode(message)) for message in VALID_MESSAGES]
        body = generator.choice(bodies)
        position = generator.randrange(len(body))
        body[position : position + generator.randrange(3)] = generator.randbytes(generator.randrange(3))
        connection = await leader.connect_as_node(OTHER_EDGE)
        connection.send_encoded(b"".join(LENGTH_PREFIX.pack(len(body)) + body for body in bodies))
        connection.send_encoded(generator.choice([LENGTH_PREFIX.pack(1 << 30), encode_message(NodeHello(1, 1))]))
        async with asyncio.timeout(3):
            with suppress(ConnectionError):
                while True:
                    await connection.receive()
        connection.close()
    leader.publish_epoch()
    await leader.control_plane.wait_for_adoption(leader.plan.epoch)
    assert list(node.adoption_times_s) == [1, 2]
    assert loop_errors == []


async def test_node_whose_reports_exceed_the_budget_sends_only_periodic_ones(leader):
    node = await leader.start_edge()
    node.blocked_channels = list(range(CHANNEL_COUNT)) * 6
    for viewer_count in (1, 2):  # The second report follows the acknowledgement of the first.
        node.set_viewer_count(0, viewer_count)
        await wait_until(lambda expected=viewer_count: leader.get_viewer_count() == expected)
    first_sequence, start_time_s = leader.reports.reports[EDGE].sequence, time.monotonic()
    for viewer_count in range(3, 23):
        node.set_viewer_count(0, viewer_count)
        node.request_report()
        await asyncio.sleep(0.05)
    await wait_until(lambda: leader.get_viewer_count() == viewer_count)
    report_count = leader.reports.reports[EDGE].sequence - first_sequence
    assert report_count <= 3 + (time.monotonic() - start_time_s) / REPORT_INTERVAL_S


async def test_planner_that_is_behind_gets_one_window_of_reports_and_then_the_latest_state(leader):
    leader.is_acknowledging, connection = False, await leader.connect_as_node(EDGE)
    connection.send(NodeHello(incarnation=1, epoch=1))
    report_count, channels = 100, list(range(CHANNEL_COUNT))  # 6 MB in all.
    for sequence in range(report_count):
        state = NodeReport(EDGE, 1, 1, is_snapshot=not sequence, detoured_channels=channels)
        connection.send(SequencedReport(1, sequence, state, np.array([sequence, 1], np.uint32).tobytes()))
    for _ in range(1 + report_count):
        while not isinstance(await connection.receive(), Acknowledgement):
            pass
    name = connection.peer.name
    await wait_until(lambda: leader.unacknowledged_bytes[name] >= REPORT_WINDOW_SIZE_BYTES)
    await asyncio.sleep(0.3)
    assert leader.unacknowledged_bytes[name] < 2 * REPORT_WINDOW_SIZE_BYTES
    leader.connections[name].send(ReportAcknowledgement(leader.unacknowledged_bytes[name]))
    await wait_until(lambda: leader.get_viewer_count() == report_count)
    assert leader.unacknowledged_bytes[name] < 2 * REPORT_WINDOW_SIZE_BYTES
    connection.close()


async def test_node_reports_the_lag_of_its_event_loop(leader):
    await leader.start_edge()
    async with asyncio.timeout(20):
        while EDGE not in leader.reports.reports or not leader.reports.reports[EDGE].lag_ms:
            time.sleep(1.5 * MIN_REPORTED_LAG_S)
            await asyncio.sleep(0)
    assert leader.reports.reports[EDGE].lag_ms >= 1000 * MIN_REPORTED_LAG_S


async def test_saturated_frontend_takes_one_urgent_report_between_two_periodic_ones(leader, monkeypatch):
    monkeypatch.setattr(frontend_service, "_MAX_UTILIZATION", -1)
    monkeypatch.setattr(frontend_service, "MAX_BROADCAST_NODE_COUNT", 0)
    node = await leader.start_edge()
    await asyncio.sleep(2 * REPORT_INTERVAL_S)
    await wait_until(lambda: EDGE in leader.reports.reports)
    first_sequence, start_time_s = leader.reports.reports[EDGE].sequence, time.monotonic()
    for viewer_count in range(1, 31):
        node.set_viewer_count(0, viewer_count)
        node.request_report()
        await asyncio.sleep(0.05)
    await wait_until(lambda: leader.get_viewer_count() == viewer_count)
    report_count = leader.reports.reports[EDGE].sequence - first_sequence
    assert report_count <= 6 + 3 * (time.monotonic() - start_time_s) / REPORT_INTERVAL_S


async def test_urgent_reports_of_a_large_network_use_one_frontend_until_it_is_silent(leader, monkeypatch):
    monkeypatch.setattr(control_sessions, "MAX_BROADCAST_NODE_COUNT", 0)
    monkeypatch.setattr(control_client.ControlClient, "_send_periodic_reports", lambda _client: asyncio.sleep(0))
    received_reports, silent_frontends = defaultdict(list), set()
    handle_message = frontend_service.Frontend._handle_node_message

    def record_message(frontend, session, message):
        if frontend not in silent_frontends:
            handle_message(frontend, session, message)
            if isinstance(message, SequencedReport) and not (message.is_periodic or message.state.is_snapshot):
                received_reports[frontend].append(message)

    async def report_viewers(channel: int) -> None:
        node.set_viewer_count(channel, 1)
        node.request_report()
        await wait_until(lambda: leader.get_viewer_count() == channel + 1)

    monkeypatch.setattr(frontend_service.Frontend, "_handle_node_message", record_message)
    monkeypatch.setattr(control_sessions.SessionPool, "_get_answer_timeout_s", lambda _pool: 0.5)
    node = await leader.start_edge()
    await report_viewers(0)
    await asyncio.sleep(0.5)
    received_reports.clear()
    for channel in range(1, 6):
        await report_viewers(channel)
    (primary,) = received_reports
    silent_frontends.add(primary)
    await report_viewers(6)
    (secondary,) = received_reports.keys() - {primary}
    assert compute_current_demand([secondary._reports.reports[EDGE]]).channels.tolist() == list(range(7))
