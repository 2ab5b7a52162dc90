"""Connections by host name while the resolver is slow or fails."""

import asyncio
import contextlib
import socket

from relaytree.runtime.streams import open_streams
from tests.support.waiting import wait_until


async def test_lookup_that_exceeds_the_connect_timeout_serves_later_attempts(monkeypatch):
    hosts = ["127.0.0.1"]

    async def resolve_slowly(_host, port, **_options):
        await asyncio.sleep(1)
        if not hosts:
            raise socket.gaierror("no name server")
        return socket.getaddrinfo(hosts.pop(), port, type=socket.SOCK_STREAM)

    async def try_connection():
        with contextlib.suppress(OSError):
            async with asyncio.timeout(0.8):
                (await open_streams(f"edge.localhost:{server.sockets[0].getsockname()[1]}", None)).writer.close()
                return True
        return False

    async with await asyncio.start_server(lambda _reader, writer: writer.close(), "127.0.0.1", 0) as server:
        monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_slowly)
        await wait_until(try_connection)
        await asyncio.sleep(1.2)  # The second lookup fails.
        await wait_until(try_connection)
