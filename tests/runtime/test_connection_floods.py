"""Connections without a token neither exclude valid new ones (U11) nor fill an edge's relay process (LM8)."""

import asyncio
import contextlib
import random
import socket
import time

import pytest

from relaytree.node.workers import pool
from relaytree.runtime import connection_queue, http, input_limits
from relaytree.runtime.connection_queue import AcceptedConnection, ConnectionQueue
from relaytree.runtime.https_certificate import ServerCertificate
from relaytree.runtime.input_limits import CpuBudget
from relaytree.runtime.tls import create_http_client_context
from tests.runtime.test_http import create_replica_config
from tests.runtime.test_input_limits import measure_cpu_share, send_request
from tests.support.edges import read_frames, serve_live_edge
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until

STATUS_REQUEST = b"GET /v1/status?token=admin-token HTTP/1.0\r\n\r\n"


@pytest.fixture
def certificate(tmp_path):
    create_replica_config(tmp_path)
    return ServerCertificate(tmp_path / "processes" / "planner-1")


async def open_flood(port, stack, connection_count):
    """Return the readers of connections that never complete a request."""
    readers = []
    for _ in range(connection_count):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        stack.callback(writer.close)
        writer.write(b"GET /")
        readers.append(reader)
    return readers


async def request_status(port, source_host):
    reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(source_host, 0))
    with contextlib.closing(writer):
        writer.write(STATUS_REQUEST)
        return int((await reader.readline()).split()[1])


@pytest.mark.parametrize("name", ["origin-1", "edge-1"])
@pytest.mark.parametrize("source_host", ["127.0.0.2", "127.0.0.1"])
async def test_valid_connection_overtakes_a_flood(monkeypatch, name, source_host):
    """The budgets admit 20 connections a second, so the flood's last one waits for over 20 s."""
    monkeypatch.setattr(input_limits.InputBudgets.__init__, "__defaults__", (0.004,))
    monkeypatch.setattr(pool, "_MAX_UNAUTHENTICATED_SHARE", 0.004, raising=False)
    monkeypatch.setattr(pool, "_CLIENT_CREDIT_COUNT", 100, raising=False)
    async with serve_fake_node(FakeDataPlane(name)) as node, contextlib.AsyncExitStack() as stack:
        await open_flood(node.port, stack, 900)
        await asyncio.sleep(1.5 * (source_host == "127.0.0.1"))
        assert await asyncio.wait_for(request_status(node.port, source_host), 10) == 200
        assert node.api._server._count_connections() < 700


@pytest.mark.parametrize("name", ["origin-1", "edge-1"])
async def test_connections_without_a_token_cannot_fill_the_connection_limit(monkeypatch, name):
    monkeypatch.setattr(http, "_MIN_UNAUTHENTICATED_COUNT", 1, raising=False)
    monkeypatch.setattr(http, "raise_descriptor_limit", lambda: 512 + 40)
    async with serve_fake_node(FakeDataPlane(name)) as node, contextlib.AsyncExitStack() as stack:
        for _ in range(6):
            readers = await open_flood(node.port, stack, 10)
            await asyncio.sleep(0.05)
            await wait_until(lambda: node.api._server._count_connections() <= 20, 5)
        assert await request_status(node.port, "127.0.0.1") == 200 and not readers[-1].at_eof()


async def test_authenticated_connections_of_one_address_use_no_budget(monkeypatch):
    monkeypatch.setattr(pool, "_MAX_UNAUTHENTICATED_SHARE", 1e-6)
    monkeypatch.setattr(pool, "_CLIENT_CREDIT_COUNT", 4)
    async with serve_live_edge() as edge, asyncio.timeout(30):
        statuses = await asyncio.gather(*(request_status(edge.node.port, "127.0.0.1") for _ in range(300)))
        assert set(statuses) == {200}
        for _ in range(150):
            subscription = await edge.subscribe()
        await read_frames(subscription, 1)


async def test_viewer_also_pays_for_the_connection_of_its_preflight(monkeypatch):
    """RE1."""
    monkeypatch.setattr(pool, "_MAX_UNAUTHENTICATED_SHARE", 1e-6)
    monkeypatch.setattr(pool, "_CLIENT_CREDIT_COUNT", 4)
    monkeypatch.setattr(connection_queue, "_MAX_EARNED_COUNT", 0)
    async with serve_live_edge() as edge, asyncio.timeout(30):
        for _ in range(200):
            preflight = b"OPTIONS /v1/channels/channel-1/frames HTTP/1.0\r\n\r\n"
            assert b" 204 " in await send_request(edge.node.port, preflight)
            assert await request_status(edge.node.port, "127.0.0.1") == 200


@pytest.mark.parametrize(("max_worker_count", "min_rate"), [(0, 300), (1, 500), (3, 900)])
async def test_rate_of_unauthenticated_https_connections_follows_the_workers(certificate, max_worker_count, min_rate):
    """RE1: 250 a second, as from players with an expired token, starved the valid clients of their proxy."""
    async with serve_fake_node(FakeDataPlane("edge-1"), max_worker_count, certificate) as node:
        assert pool._MAX_UNAUTHENTICATED_SHARE / node.pool._accepted._duration_s > min_rate


@pytest.mark.parametrize("credit_count", [0, 100])
async def test_new_address_does_not_wait_behind_a_backlog_of_many_others(credit_count):
    """RE4. At 20 connections a second, the backlog takes 45 s, and the debts of its first 400 take 20 s."""
    started, now_s = [], time.monotonic()
    with contextlib.closing(ConnectionQueue(CpuBudget(0.02), 0.001, started.append, credit_count)) as queue:
        for index in range(900):
            queue.add_connection(
                AcceptedConnection(socket.socket(), (f"10.0.{index >> 8}.{index & 255}", 1), now_s - 2)
            )
        queue.add_connection(connection := AcceptedConnection(socket.socket(), ("192.0.2.1", 1), time.monotonic()))
        await wait_until(lambda: connection in started, 10)
    for connection in started:
        connection.socket.close()


async def test_every_connection_starts_and_every_debt_is_paid_after_an_overload():
    started, generator, budget = [], random.Random(1), CpuBudget(1)
    with contextlib.closing(ConnectionQueue(budget, 0.001, started.append, credit_count=3)) as queue:
        for _ in range(800):
            address, age_s = (f"10.0.0.{generator.randrange(20)}", 1), generator.choice((0, 0.5, 2))
            queue.add_connection(AcceptedConnection(socket.socket(), address, time.monotonic() - age_s))
            if generator.random() < 0.1:
                queue.refund_connection(address)
        await wait_until(budget.is_available)
        assert len(set(started)) == len(started) == 800 and not queue._clients
    for connection in started:
        connection.socket.close()


async def test_each_authentication_starts_two_waiting_connections():
    (budget := CpuBudget(1e-6)).record_work(1)
    started, address = [], ("192.0.2.1", 1)
    with contextlib.closing(ConnectionQueue(budget, 1, started.append, credit_count=2)) as queue:
        for _ in range(20):
            queue.add_connection(AcceptedConnection(socket.socket(), address, time.monotonic()))
        assert len(started) == 2
        for _ in range(6):
            queue.refund_connection(address)
        assert len(started) == 14
    for connection in started:
        connection.socket.close()


async def test_full_queue_closes_only_an_overdue_connection(monkeypatch):
    monkeypatch.setattr(connection_queue, "_MAX_CAPACITY", 2)
    monkeypatch.setattr(connection_queue, "_MIN_CAPACITY", 2)
    (budget := CpuBudget(1e-6)).record_work(1)
    with contextlib.closing(ConnectionQueue(budget, 1, pytest.fail)) as queue:
        sockets = [socket.socket() for _ in range(3)]
        for tcp_socket, age_s in zip(sockets, (2, -60, -60), strict=True):
            assert queue.ensure_capacity()
            queue.add_connection(AcceptedConnection(tcp_socket, ("192.0.2.1", 1), time.monotonic() - age_s))
        assert not queue.ensure_capacity()
        assert [tcp_socket.fileno() < 0 for tcp_socket in sockets] == [True, False, False]


def test_addresses_of_one_ipv6_subnet_are_one_client():
    hosts = ["2001:db8::1", "2001:db8::2:3", "2001:db8:0:1::1", "::ffff:192.0.2.1", "::ffff:192.0.2.2", "fe80::1%eth0"]
    keys = [input_limits.get_client_key((host, 1)) for host in hosts]
    assert keys[0] == keys[1] and len(set(keys)) == 5


async def test_handshakes_without_a_token_take_a_bounded_share_of_an_edge(tmp_path, certificate, monkeypatch):
    monkeypatch.setattr(pool, "_CLIENT_CREDIT_COUNT", 4, raising=False)
    monkeypatch.setattr(pool, "_LOCAL_HANDSHAKES_PER_S", 20, raising=False)
    async with serve_fake_node(FakeDataPlane("edge-1"), 0, certificate) as node:
        await measure_cpu_share(node.port, 4, b"", b"", create_http_client_context(tmp_path))
        assert 20 < next(node.pool._connection_ids) < 150


async def test_handshakes_beyond_the_relay_process_budget_start_a_worker(tmp_path, certificate, monkeypatch):
    monkeypatch.setattr(pool, "_MAX_LOCAL_READ_SHARE", 1e-6, raising=False)
    context = create_http_client_context(tmp_path)
    async with serve_fake_node(FakeDataPlane("edge-1"), 1, certificate) as node:
        for _ in range(200):
            reader, writer = await asyncio.open_connection("127.0.0.1", node.port, ssl=context)
            writer.write(STATUS_REQUEST)
            assert b" 200 " in await reader.read()
            writer.close()
        assert len(node.pool.processes) == 1
