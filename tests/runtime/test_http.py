import asyncio
import logging
import random
import socket
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import aiohttp
import pytest
import structlog
import uvloop
from aiohttp import web

from relaytree.model.errors import OperationError
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.config import hash_token
from relaytree.runtime.http import HttpLimits, HttpServer, create_json_response, read_json_body
from relaytree.runtime.https_certificate import ServerCertificate
from relaytree.runtime.tls import create_http_client_context
from tests.support.replicas import create_replica_config
from tests.support.waiting import wait_until

TOKEN_ROLES = {hash_token("admin-secret"): "admin", hash_token("view-secret"): "view"}


async def echo_numbers(request: web.Request) -> web.Response:
    return create_json_response(await read_json_body(request, list[int]))


@asynccontextmanager
async def serve(limits: HttpLimits = HttpLimits()) -> AsyncIterator[tuple[aiohttp.ClientSession, int]]:  # noqa: B008
    server = HttpServer(Authorizer(TOKEN_ROLES), lambda: None, limits)
    server.add_route("POST", "/echo", "admin", echo_numbers)
    port = await server.start("127.0.0.1:0")
    async with aiohttp.ClientSession(f"http://127.0.0.1:{port}") as session:
        yield session, port
    await server.close()


@pytest.mark.parametrize(
    ("target", "authorization", "body", "expected_status"),
    [
        ("/echo", "Bearer admin-secret", b"[1]", 200),
        ("/echo", "bearer admin-secret", b"[1]", 200),
        ("/echo?token=admin-secret", "", b"[1]", 200),
        ("/echo", "", b"[1]", 401),
        ("/echo", "Basic admin-secret", b"[1]", 401),
        ("/echo?token=%ff", "", b"[1]", 401),
        ("/echo", "Bearer view-secret", b"[1]", 403),
        ("/echo", "Bearer admin-secret", b"[\xff", 400),
        ("/echo", "Bearer admin-secret", b" " * 2000, 413),
        ("/missing?token=admin-secret", "", b"", 404),
        ("/healthz", "", b"", 405),
    ],
)
async def test_status_and_json_error(target: str, authorization: str, body: bytes, expected_status: int) -> None:
    async with serve(HttpLimits(max_body_size_bytes=1000)) as (session, _):
        response = await session.post(target, data=body, headers={"Authorization": authorization})
        assert response.status == expected_status
        assert "secret" not in await response.text()
        assert set(await response.json()) == ({1} if expected_status == 200 else {"reason", "message"})


async def test_requests_without_a_token_do_not_use_the_rate_of_a_role() -> None:
    async with serve(HttpLimits(requests_per_s=0.001, request_burst_count=3)) as (session, _):
        assert [(await session.post("/echo")).status for _ in range(4)] == [401, 401, 401, 429]
        assert (await session.post("/echo?token=admin-secret", json=[])).status == 200
        assert 'relaytree_http_errors_total{reason="rate_limit"} 1.0' in await (await session.get("/metrics")).text()


async def test_connection_above_the_limit_gets_503() -> None:
    async with serve(HttpLimits(max_connection_count=1)) as (session, port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n")
        await reader.readuntil(b"}")
        assert await (await session.get("/healthz")).json() == {"status": "alive"}
        assert "relaytree_http_connections 1.0" in await (await session.get("/metrics")).text()
        response = await session.get("/readyz")
        assert (response.status, (await response.json())["reason"]) == (503, "connection_limit")
        writer.close()


@pytest.mark.parametrize("sent_bytes", [b"", b"GET /healthz HTTP/1.1\r\n"])
async def test_connection_without_a_complete_first_request_is_closed(sent_bytes: bytes) -> None:
    async with serve(HttpLimits(idle_timeout_s=0.1)) as (_, port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(sent_bytes)
        assert await asyncio.wait_for(reader.read(), 5) == b""
        writer.close()


async def test_address_in_use_is_an_operation_error() -> None:
    async with serve() as (_, port):
        server = HttpServer(Authorizer(TOKEN_ROLES), lambda: None)
        with pytest.raises(OperationError, match=f"127.0.0.1:{port}"):
            await server.start(f"127.0.0.1:{port}")
        await server.close()


async def test_mutated_requests_close_only_their_connection_and_log_no_token(caplog: pytest.LogCaptureFixture) -> None:
    caplog.set_level(logging.DEBUG)
    generator = random.Random(1)
    request = b"POST /echo?token=admin-secret HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer admin-secret\r\n"
    request += b"Transfer-Encoding: chunked\r\n\r\n3\r\n[1]\r\n0\r\n\r\n"
    async with serve() as (session, port):
        for _ in range(500):
            data = bytearray(request)
            for _ in range(generator.randint(1, 3)):
                data[generator.randrange(len(data))] = generator.randrange(256)
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(data)
            with suppress(TimeoutError, ConnectionResetError):
                assert b" 500 " not in await asyncio.wait_for(reader.readline(), 0.02)
            writer.close()
        assert (await session.get("/readyz")).status == 200
    assert "secret" not in caplog.text
    assert not [record for record in caplog.records if record.levelno >= logging.WARNING]


def test_unfinished_tls_handshakes_count_toward_the_connection_limit(tmp_path: Path) -> None:
    create_replica_config(tmp_path)

    async def open_silent_connections() -> None:
        server = HttpServer(Authorizer(TOKEN_ROLES), lambda: None, HttpLimits(max_connection_count=1))
        port = await server.start("127.0.0.1:0", ServerCertificate(tmp_path / "processes" / "planner-1"))
        connections = [await asyncio.open_connection("127.0.0.1", port) for _ in range(100)]
        await wait_until(lambda: sum(not reader.at_eof() for reader, _ in connections) == 1 + 64, timeout_s=5)
        for _, writer in connections:
            writer.close()

        async def fetch_status() -> int | None:
            url, context = f"https://127.0.0.1:{port}/healthz", create_http_client_context(tmp_path)
            with suppress(aiohttp.ClientError):
                async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
                    return response.status
            return None

        assert await wait_until(fetch_status) == 200
        await server.close()

    uvloop.run(open_silent_connections())


def test_rejected_https_publisher_is_logged_and_disconnected(tmp_path: Path) -> None:
    create_replica_config(tmp_path)

    def send_without_reading(port: int) -> None:
        tcp_socket = socket.create_connection(("127.0.0.1", port))
        with create_http_client_context(tmp_path).wrap_socket(tcp_socket, server_hostname="127.0.0.1") as connection:
            connection.sendall(b"PUT /news?token=view-secret HTTP/1.1\r\nHost: x\r\nContent-Length: 9999999\r\n\r\n")
            for _ in range(60):
                connection.sendall(bytes(1000))
                time.sleep(0.05)

    async def reject_publisher() -> None:
        server = HttpServer(Authorizer(TOKEN_ROLES), lambda: None)
        server.add_route("PUT", "/{channel}", "publish", echo_numbers)
        port = await server.start("127.0.0.1:0", ServerCertificate(tmp_path / "processes" / "planner-1"))
        with pytest.raises(OSError):
            await asyncio.to_thread(send_without_reading, port)
        await server.close()

    with structlog.testing.capture_logs() as events:
        uvloop.run(reject_publisher())
    (event,) = (event for event in events if event["event"] == "publisher_rejected")
    assert (event["channel"], event["peer"], event["status"], event["reason"]) == (
        "news",
        "127.0.0.1",
        403,
        "forbidden",
    )
    assert "secret" not in str(event)


async def test_rate_limited_publisher_is_logged_and_a_flood_is_counted() -> None:
    server = HttpServer(Authorizer(TOKEN_ROLES), lambda: None, HttpLimits(requests_per_s=0.001, request_burst_count=2))
    server.add_route("PUT", "/{channel}", "publish", echo_numbers)
    with structlog.testing.capture_logs() as events:
        async with aiohttp.ClientSession(f"http://127.0.0.1:{await server.start('127.0.0.1:0')}") as session:
            for token in [*["unknown"] * 7, "view-secret"]:
                await session.put("/news", params={"token": token})
    await server.close()
    rejections = [(event["status"], event["unlogged_count"]) for event in events]
    assert rejections == [(401, 0), (401, 0), (429, 0), (429, 0), (403, 3)]
