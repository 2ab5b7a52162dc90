"""The CPU time and the memory that a listener's input can take. Clients run in threads, which have their own clocks."""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator

import pytest
import uvloop
from aiohttp import web

from relaytree.runtime import input_limits, messages
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.config import hash_token
from relaytree.runtime.http import HttpServer
from relaytree.runtime.https_certificate import ServerCertificate
from relaytree.runtime.tls import create_http_client_context, load_credentials
from tests.runtime.test_http import create_replica_config
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until

UPLOAD = b"PUT /v1/channels/news?token=%b HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"
PROBE = b"GET /healthz HTTP/1.1\r\nHost: x\r\n"
SMALL_CHUNKS = b"1\r\nx\r\n" * 10_000
FLOOD_DURATION_S = 2.0


@contextlib.asynccontextmanager
async def serve_uploads(certificate=None) -> AsyncIterator[int]:
    async def count_bytes(request):
        return web.json_response(sum([len(data) async for data in request.content.iter_any()]))

    server = HttpServer(Authorizer({hash_token("valid"): "publish"}), lambda: None)
    server.add_route("PUT", "/v1/channels/{channel}", "publish", count_bytes)
    try:
        yield await server.start("127.0.0.1:0", certificate)
    finally:
        await server.close()


async def measure_cpu_share(port, client_count, first_data, repeated_data, context=None) -> float:
    """Without `repeated_data`, each client reconnects at once."""

    def send_flood() -> None:
        while time.monotonic() < end_time_s:
            with (
                contextlib.suppress(OSError),
                socket.create_connection(("127.0.0.1", port), FLOOD_DURATION_S) as client,
                context.wrap_socket(client, server_hostname="127.0.0.1") if context else client as connection,
            ):
                connection.sendall(first_data)
                while repeated_data and time.monotonic() < end_time_s:
                    connection.sendall(repeated_data)

    start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
    end_time_s = start_time_s + FLOOD_DURATION_S
    clients = asyncio.gather(*(asyncio.to_thread(send_flood) for _ in range(client_count)))
    await asyncio.sleep(FLOOD_DURATION_S)
    cpu_share = (time.thread_time() - start_cpu_time_s) / (time.monotonic() - start_time_s)
    await clients
    return cpu_share


async def send_request(port, data) -> bytes:
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        writer.write(data)
        return await asyncio.wait_for(reader.read(1000), 30)


def create_headers(header_count) -> bytes:
    return b"".join(b"X-%d: %b\r\n" % (index, b"a" * 8000) for index in range(header_count))


@pytest.mark.parametrize(("token", "client_count", "max_share"), [(b"", 4, 0.5), (b"valid", 1, 0.25)])
async def test_one_byte_chunks_take_a_bounded_share_of_the_time(token, client_count, max_share) -> None:
    async with serve_uploads() as port:
        assert await measure_cpu_share(port, client_count, UPLOAD % token, SMALL_CHUNKS) < max_share


async def test_slowed_publisher_loses_no_byte() -> None:
    async with serve_uploads() as port:
        assert (await send_request(port, UPLOAD % b"valid" + 15 * SMALL_CHUNKS + b"0\r\n\r\n")).endswith(b"150000")


def test_small_tls_records_of_a_publisher_take_a_bounded_share_of_the_time(tmp_path) -> None:
    async def measure_share() -> float:
        async with serve_uploads(ServerCertificate(tmp_path / "processes" / "planner-1")) as port:
            context = create_http_client_context(tmp_path)
            return await measure_cpu_share(port, 1, UPLOAD % b"valid" + b"fffffff\r\n", b"x", context)

    create_replica_config(tmp_path)
    assert uvloop.run(measure_share()) < 0.15


async def test_new_connections_without_a_token_are_accepted_at_a_bounded_rate() -> None:
    """CD5: clients whose paced requests timed out reconnected, and accepting them had no limit."""
    connection_count = 900
    async with serve_uploads() as port:
        start_time_s = time.monotonic()
        responses = await asyncio.gather(*(send_request(port, b"invalid\r\n") for _ in range(connection_count)))
        assert connection_count / (time.monotonic() - start_time_s) < 800
    assert all(b" 400 " in response for response in responses)


@pytest.mark.parametrize("name", ["origin-1", "edge-1"])
async def test_headers_have_a_total_size_limit(name) -> None:
    async with serve_fake_node(FakeDataPlane(name)) as node:
        assert b" 200 " in await send_request(node.port, PROBE + create_headers(4) + b"\r\n")
        assert b"exceed 32768 bytes" in await send_request(node.port, PROBE + create_headers(5))


@pytest.mark.parametrize("name", ["origin-1", "edge-1"])
async def test_oldest_incomplete_requests_are_closed_at_the_memory_limit(name, monkeypatch) -> None:
    monkeypatch.setattr(input_limits, "MAX_UNAUTHENTICATED_BYTES", 1 << 20)
    async with serve_fake_node(FakeDataPlane(name)) as node, contextlib.AsyncExitStack() as stack:
        reads = []
        for _ in range(50):
            reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
            stack.callback(writer.close)
            writer.write(PROBE + create_headers(1))
            reads.append(asyncio.gather(reader.read(), return_exceptions=True))
        await wait_until(lambda: sum(not read.done() for read in reads) == 16)
        assert b" 200 " in await send_request(node.port, PROBE + b"\r\n")


async def test_publisher_outlasts_incomplete_requests_at_the_memory_limit(monkeypatch) -> None:
    monkeypatch.setattr(input_limits, "MAX_UNAUTHENTICATED_BYTES", 150_000)
    async with serve_uploads() as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            writer.write(UPLOAD % b"valid" + SMALL_CHUNKS)
            assert b" 200 " in await send_request(port, PROBE + b"\r\n")
            with contextlib.suppress(ConnectionResetError):
                assert await send_request(port, PROBE + create_headers(3)) == b""
            writer.write(b"0\r\n\r\n")
            assert (await reader.read(1000)).endswith(b"10000")


async def test_unfinished_handshakes_neither_accumulate_nor_exclude_a_member(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(input_limits, "MAX_UNAUTHENTICATED_BYTES", 1 << 20)
    create_replica_config(tmp_path)
    credentials = load_credentials(tmp_path, "planner-1")
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(contextlib.closing(await messages.serve("127.0.0.1:0", credentials, {})))
        connections = [await asyncio.open_connection("127.0.0.1", server.port) for _ in range(50)]
        for _, writer in connections:
            stack.callback(writer.close)
        await wait_until(lambda: sum(not reader.at_eof() for reader, _ in connections) == 8, timeout_s=8)
        _, writer = await asyncio.open_connection("127.0.0.1", server.port, ssl=credentials.client_context)
        assert writer.get_extra_info("peercert")
        writer.transport.abort()
