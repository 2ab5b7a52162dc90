"""Requests without a token, on many connections that pipeline them."""

import asyncio
import contextlib
import time

import pytest

from relaytree.runtime import http
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.config import hash_token
from relaytree.runtime.http import HttpError, HttpServer
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node

CONNECTION_COUNT = 20


async def send_requests(port: int, path: str, request_count: int, status: int) -> None:
    reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
    with contextlib.closing(writer):
        writer.write(f"GET {path} HTTP/1.1\r\nHost: node\r\n\r\n".encode() * request_count)
        for _ in range(request_count):
            await reader.readuntil(b"HTTP/1.1 %d" % status)


async def measure_flood_duration_s(server: HttpServer, path: str, request_count: int, status: int) -> float:
    port, start_time_s = await server.start("127.0.0.1:0"), time.monotonic()
    try:
        await asyncio.gather(*(send_requests(port, path, request_count, status) for _ in range(CONNECTION_COUNT)))
        return time.monotonic() - start_time_s
    finally:
        await server.close()


async def test_metrics_take_a_small_share_of_the_time_and_answer_every_request() -> None:
    render_duration_s, request_count, render_times_s = 0.005, 100, []

    def compute_value() -> float:
        render_times_s.append(time.monotonic())
        end_time_s = time.thread_time() + render_duration_s
        while time.thread_time() < end_time_s:
            pass
        return 1.0

    server = HttpServer(Authorizer({}), lambda: None)
    server.metrics.add_gauge("expensive", "A value that takes CPU time.", compute_value)
    duration_s = await measure_flood_duration_s(server, "/metrics", request_count, 200)
    assert len(render_times_s) * render_duration_s < 0.15 * duration_s
    assert duration_s < CONNECTION_COUNT * request_count * render_duration_s  # No request waits for a rendering.


async def test_requests_that_no_rate_limit_counts_are_paced() -> None:
    request_count = 200
    duration_s = await measure_flood_duration_s(HttpServer(Authorizer({}), lambda: None), "/none", request_count, 404)
    assert CONNECTION_COUNT * request_count / duration_s < 2600


async def test_requests_of_over_a_thousand_connections_are_paced() -> None:
    connection_count, request_count = 1500, 4
    server = HttpServer(Authorizer({}), lambda: None)
    port, start_time_s = await server.start("127.0.0.1:0"), time.monotonic()
    try:
        await asyncio.gather(*(send_requests(port, "/metrics", request_count, 200) for _ in range(connection_count)))
        assert connection_count * request_count / (time.monotonic() - start_time_s) < 2600
    finally:
        await server.close()


async def test_request_beyond_the_queue_limit_is_answered_and_frees_its_connection(monkeypatch) -> None:
    assert http._PACING_TIMEOUT_S < 5  # The limit of the read below also holds for the real value.
    monkeypatch.setattr(http, "_PACING_TIMEOUT_S", 1.0)
    monkeypatch.setattr(http, "_REQUEST_DURATION_S", 100.0)
    server = HttpServer(Authorizer({}), lambda: None)
    port = await server.start("127.0.0.1:0")
    try:
        await send_requests(port, "/healthz", 1, 200)
        waiting_request = asyncio.create_task(send_requests(port, "/healthz", 1, 200))
        await asyncio.sleep(0.5)
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            writer.write(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
            assert (await asyncio.wait_for(reader.read(), 5)).startswith(b"HTTP/1.1 200")
        waiting_request.cancel()
    finally:
        await server.close()


async def test_paced_error_reaches_a_client_whose_body_is_incomplete(monkeypatch) -> None:
    monkeypatch.setattr(http, "_PACING_TIMEOUT_S", 1.5 * http._LINGERING_TIME_S)
    monkeypatch.setattr(http, "_REQUEST_DURATION_S", 100.0)
    server = HttpServer(Authorizer({}), lambda: None)
    port = await server.start("127.0.0.1:0")
    try:
        await send_requests(port, "/healthz", 1, 200)
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            writer.write(b"PUT /none HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n")
            assert (await asyncio.wait_for(reader.read(), 5)).startswith(b"HTTP/1.1 404")
    finally:
        await server.close()


@pytest.fixture
def verification_duration_s(monkeypatch) -> float:
    """Add this CPU time to each verification of a token, as signatures do."""
    duration_s, verify_token = 0.002, Authorizer.verify_token

    def verify_token_slowly(authorizer: Authorizer, token: str):
        end_time_s = time.thread_time() + duration_s
        while time.thread_time() < end_time_s:
            pass
        return verify_token(authorizer, token)

    monkeypatch.setattr(Authorizer, "verify_token", verify_token_slowly)
    return duration_s


@pytest.mark.parametrize(("token", "status", "max_share"), [("unknown", 401, 0.55), ("view", 409, 0.25)])
async def test_verification_of_refused_requests_is_paced(verification_duration_s, token, status, max_share) -> None:
    """DB3."""

    async def refuse_request(request):
        raise HttpError(409, "wrong_node", "expected a request to an edge")

    server, request_count = HttpServer(Authorizer({hash_token("view"): "view"}), lambda: None), 15
    server.add_route("GET", "/frames", "view", refuse_request)
    duration_s = await measure_flood_duration_s(server, f"/frames?token={token}", request_count, status)
    assert CONNECTION_COUNT * request_count * verification_duration_s < max_share * duration_s


async def test_edge_paces_stream_requests_with_an_invalid_token(verification_duration_s) -> None:
    """DB3. The requests are not pipelined, because those would go to the routes."""
    request_count = 15

    async def repeat_request(port: int) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            for _ in range(request_count):
                writer.write(b"GET /v1/channels/news/frames?token=unknown HTTP/1.1\r\nHost: node\r\n\r\n")
                await reader.readuntil(b"HTTP/1.1 401")

    async with serve_fake_node(FakeDataPlane("edge-1")) as node, asyncio.timeout(30):
        start_time_s = time.monotonic()
        await asyncio.gather(*(repeat_request(node.port) for _ in range(CONNECTION_COUNT)))
        assert CONNECTION_COUNT * request_count * verification_duration_s < 0.55 * (time.monotonic() - start_time_s)
