"""TLS termination in other processes, so that the load generator reads and writes plaintext."""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import ssl

import uvloop
from load import SINK_COUNT, Run

Tunnel = tuple[socket.socket, ssl.SSLContext, socket.socket]  # The TLS side, its context, and the plaintext side.


def start_proxies(run: Run, connections: list[socket.socket], contexts: list[ssl.SSLContext]) -> list[socket.socket]:
    """Return a plaintext socket for each of `connections`. One process runs on each CPU after those of the sinks."""
    cpus = run.cpus[2 + SINK_COUNT :]
    if not cpus:
        raise ValueError(f"cpus={run.cpus} leaves none for TLS; expected more than {2 + SINK_COUNT}")
    pairs = [tuple(map(run.resources.enter_context, socket.socketpair())) for _ in connections]
    tunnels = list(zip(connections, contexts, [pair[0] for pair in pairs], strict=True))
    for index, cpu in enumerate(cpus):
        process = multiprocessing.get_context("fork").Process(
            target=_run_proxy, args=(cpu, tunnels[index :: len(cpus)])
        )
        process.start()
        run.resources.callback(process.kill)
    for _, plaintext_socket in pairs:
        plaintext_socket.setblocking(False)
    return [pair[1] for pair in pairs]


def _run_proxy(cpu: int, tunnels: list[Tunnel]) -> None:
    async def serve_tunnels() -> None:
        await asyncio.gather(*(_serve_tunnel(*tunnel) for tunnel in tunnels))

    os.sched_setaffinity(0, [cpu])
    uvloop.run(serve_tunnels())


async def _serve_tunnel(tls_socket: socket.socket, context: ssl.SSLContext, plaintext_socket: socket.socket) -> None:
    loop, tls_reader = asyncio.get_running_loop(), asyncio.StreamReader(limit=1 << 20)
    protocol = asyncio.StreamReaderProtocol(tls_reader)
    if context.protocol == ssl.PROTOCOL_TLS_SERVER:
        transport, _ = await loop.connect_accepted_socket(lambda: protocol, tls_socket, ssl=context)
    else:
        host = tls_socket.getpeername()[0]
        transport, _ = await loop.create_connection(
            lambda: protocol, sock=tls_socket, ssl=context, server_hostname=host
        )
    reader, writer = await asyncio.open_unix_connection(sock=plaintext_socket, limit=1 << 20)
    await asyncio.gather(_copy_stream(tls_reader, writer.transport), _copy_stream(reader, transport))


async def _copy_stream(reader: asyncio.StreamReader, transport: asyncio.WriteTransport) -> None:
    with contextlib.suppress(ConnectionError):
        while data := await reader.read(1 << 20):
            transport.write(data)
