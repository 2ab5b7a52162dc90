"""Each route's handler takes a bounded share of the time, also with a valid token (LM2)."""

import asyncio
import contextlib
import time

import aiohttp
import pytest
from aiohttp import web

from relaytree.runtime import http
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.config import hash_token
from relaytree.runtime.http import HttpServer

ROLES = ("view", "admin", "publish")
HANDLER_DURATION_S = 0.01


@contextlib.asynccontextmanager
async def serve_routes(role, **handlers):
    """Yield the function that requests the route of one of `handlers`, and returns the status."""

    async def fetch_status(name):
        async with session.get(f"http://127.0.0.1:{port}/v1/{name}/news?token={role}") as response:
            await response.read()
            return response.status

    server = HttpServer(Authorizer({hash_token(name): name for name in ROLES}), lambda: None)
    for name, handler in handlers.items():
        server.add_route("GET", f"/v1/{name}/{{channel}}", role, handler)
    port = await server.start("127.0.0.1:0")
    try:
        async with aiohttp.ClientSession() as session:
            yield fetch_status
    finally:
        await server.close()


async def compute_response(_request):
    end_time_s = time.thread_time() + HANDLER_DURATION_S
    while time.thread_time() < end_time_s:
        pass
    return web.Response()


async def compute_after_suspension(request):
    await asyncio.sleep(0)
    return await compute_response(request)


@pytest.mark.parametrize(
    ("role", "handler"), [*((role, compute_response) for role in (None, *ROLES)), ("admin", compute_after_suspension)]
)
async def test_expensive_handler_gets_a_bounded_share_of_the_time(monkeypatch, role, handler):
    monkeypatch.setattr(http, "_MAX_HANDLER_SHARES", dict.fromkeys((None, *ROLES), 0.05), raising=False)
    async with serve_routes(role, expensive=handler) as fetch_status:
        start_time_s = time.monotonic()
        for _ in range(4):
            assert await asyncio.gather(*(fetch_status("expensive") for _ in range(4))) == [200] * 4
        assert 16 * HANDLER_DURATION_S / (time.monotonic() - start_time_s) < 0.1


async def test_size_of_a_response_is_charged(monkeypatch):
    async def send_body(_request):
        return web.Response(body=bytes(1 << 20))

    monkeypatch.setitem(http._MAX_HANDLER_SHARES, "view", 1e-6)
    monkeypatch.setattr(http, "_PACING_TIMEOUT_S", 0.05)
    async with serve_routes("view", large=send_body) as fetch_status:
        statuses = [await fetch_status("large") for _ in range(8)]
    assert statuses[0] == 200 and statuses[5:] == [429] * 3


async def test_request_to_another_route_does_not_wait_behind_the_expensive_ones():
    async def answer_at_once(_request):
        return web.Response()

    async with serve_routes("admin", expensive=compute_response, cheap=answer_at_once) as fetch_status:
        requests = [asyncio.create_task(fetch_status("expensive")) for _ in range(80)]
        await requests[5]
        assert await fetch_status("cheap") == 200
        assert sum(request.done() for request in requests) < 60
        await asyncio.gather(*requests)
