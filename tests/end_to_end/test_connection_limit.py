"""Simultaneous requests to a node whose HTTP connections are all in use."""

import asyncio
import resource
import socket
from collections import Counter
from contextlib import ExitStack, closing

import pytest
from yarl import URL

REQUEST_COUNT = 300


async def fetch_status_line(url: URL) -> str:
    try:
        reader, writer = await asyncio.open_connection(url.host, url.port)
        with closing(writer):
            writer.write(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
            return (await asyncio.wait_for(reader.readline(), 5)).decode().strip() or "closed without a response"
    except OSError as error:
        return type(error).__name__


@pytest.mark.parametrize("role", ["edge", "origin"])
async def test_every_connection_above_the_limit_gets_503(cluster, role) -> None:
    url = URL(cluster.urls[next(node.name for node in cluster.topology.nodes if node.role == role)])
    connection_limit = min(16_384, resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 512)
    with ExitStack() as stack:
        for index in range(connection_limit):
            stack.enter_context(socket.create_connection((url.host, url.port)))
            if index % 100 == 0:
                await asyncio.sleep(0.01)
        await asyncio.sleep(1)
        assert await fetch_status_line(url) == "HTTP/1.1 503 Service Unavailable"
        status_lines = await asyncio.gather(*(fetch_status_line(url) for _ in range(REQUEST_COUNT)))
    assert dict(Counter(status_lines)) == {"HTTP/1.1 503 Service Unavailable": REQUEST_COUNT}
