"""Plain TCP streams, and a proxy between two of them."""

import asyncio
import contextlib
import ssl
from functools import partial
from typing import NamedTuple

from relaytree.model.addresses import split_address
from relaytree.runtime.resolver import resolve_host

_READ_SIZE_BYTES = 1 << 20


class Streams(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter


async def open_streams(address: str, source_host: str | None, ssl_context: ssl.SSLContext | None = None) -> Streams:
    local_address = (source_host, 0) if source_host else None
    *first_addresses, last_address = await resolve_host(*split_address(address))
    open_connection = partial(asyncio.open_connection, ssl=ssl_context, local_addr=local_address)
    for socket_address in first_addresses:
        with contextlib.suppress(OSError):
            return Streams(*await open_connection(*socket_address[:2]))
    return Streams(*await open_connection(*last_address[:2]))


async def forward_streams(first: Streams, second: Streams, idle_timeout_s: float | None = None) -> None:
    """Copy bytes both ways, until either connection closes or is silent for `idle_timeout_s`. Then close both."""

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                async with asyncio.timeout(idle_timeout_s):
                    data = await reader.read(_READ_SIZE_BYTES)
                if not data or writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()
        finally:
            writer.transport.abort()

    await asyncio.gather(copy_bytes(first.reader, second.writer), copy_bytes(second.reader, first.writer))
