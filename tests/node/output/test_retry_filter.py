"""An edge without CPU time holds a retry outside its workers, and answers other requests meanwhile."""

import asyncio
import contextlib
import socket
import time
from urllib.parse import urlsplit

from relaytree.model.refusal import Refusal
from relaytree.node.output.retry_filter import POLL_INTERVAL_S
from tests.support.edges import read_frames, serve_live_edge
from tests.support.fake_data_plane import CHANNEL

STREAM_PATH = f"/v1/channels/{CHANNEL.name}/frames?token=view-token"


async def send_request(edge, path):
    """Return the response up to the close of its connection. The request arrives before the edge accepts that."""
    url = urlsplit(edge.node.url)
    client_socket = socket.create_connection((url.hostname, url.port))
    client_socket.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
    reader, writer = await asyncio.open_connection(sock=client_socket)
    with contextlib.closing(writer):
        return await reader.read()


async def test_retry_is_refused_late_without_delaying_other_requests():
    async with serve_live_edge() as edge:
        data_plane = edge.node.data_plane
        data_plane.cpu_refusal = Refusal("capacity", "CPU of edge-1")
        first_response = await send_request(edge, STREAM_PATH)
        start_time_s, retry = time.monotonic(), asyncio.create_task(send_request(edge, STREAM_PATH))
        await asyncio.sleep(0.01)
        assert b" 404 " in await send_request(edge, "/v1/channels/missing/unknown")
        assert not retry.done()
        response = await retry
        assert time.monotonic() - start_time_s > 3 * POLL_INTERVAL_S
        assert response.startswith(b"HTTP/1.1 503 ") and b"Retry-After: 1\r\n" in response
        assert response.partition(b"\r\n\r\n")[2] == first_response.partition(b"\r\n\r\n")[2]
        data_plane.cpu_refusal = None
        await read_frames(await edge.subscribe(), 1)


async def test_held_retry_takes_no_connection_of_a_worker():
    async with serve_live_edge() as edge:
        edge.node.data_plane.cpu_refusal = Refusal("capacity", "CPU of edge-1")
        await send_request(edge, STREAM_PATH)
        retries = asyncio.gather(*(send_request(edge, STREAM_PATH) for _ in range(100)))
        await asyncio.sleep(2 * POLL_INTERVAL_S)
        assert not edge.node.pool.local_worker.transports
        assert all(b"CPU of edge-1" in response for response in await retries)
