"""Requests do not wait behind connections whose headers are incomplete (IN2)."""

import asyncio
import contextlib

from relaytree.node.workers import request_queue
from tests.support.edges import read_frames, serve_live_edge
from tests.support.waiting import wait_until

REQUEST_START = b"GET /v1/channels/channel-1/frames?token=view-token HTTP/1.1\r\nHost: x\r\n"


async def start_request(edge, stack, data=REQUEST_START):
    reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
    stack.callback(writer.close)
    writer.write(data)
    return reader, writer


async def test_requests_overtake_incomplete_ones_and_keep_their_own_start(monkeypatch):
    monkeypatch.setattr(request_queue, "_INCOMPLETE_INPUT_SHARE", 0.001)
    async with serve_live_edge() as edge, contextlib.AsyncExitStack() as stack:
        queue = edge.node.pool.requests
        queue._incomplete_budget.record_work(1)  # It is exhausted for the rest of the test.
        connections = [await start_request(edge, stack) for _ in range(50)]
        await wait_until(lambda: len(queue._incomplete_input) == 50)
        await read_frames(await edge.subscribe(), 1)
        reader, writer = connections[-1]
        writer.write(b"\r\n")
        assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
        assert len(queue._incomplete_input) == 49
        for _, writer in connections:
            writer.close()
        await wait_until(lambda: not queue._incomplete_input)


async def test_headers_above_the_read_window_and_invalid_input_are_still_answered():
    large_headers = b"".join(b"X-%d: %b\r\n" % (index, b"a" * 6000) for index in range(3))
    async with serve_live_edge() as edge, contextlib.AsyncExitStack() as stack:
        for data, expected_status in ((REQUEST_START + large_headers + b"\r\n", b"200"), (b"\x01invalid\r\n", b"400")):
            reader, _ = await start_request(edge, stack, data)
            assert (await asyncio.wait_for(reader.readline(), 20)).split()[1] == expected_status
