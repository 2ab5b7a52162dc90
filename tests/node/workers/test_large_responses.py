"""Responses of the relay process share the workers' pipes with live frames (LM2)."""

import asyncio
import contextlib
import time

from relaytree.node.io.child_process import SILENCE_TIMEOUT_S
from relaytree.node.workers import messages, pool, worker
from relaytree.node.workers.load import WorkerLoad
from tests.support.edges import read_frames, serve_live_edge
from tests.support.waiting import wait_until


async def open_idle_connection(edge, stack):
    """Return the client's reader and the edge's transport."""
    workers = edge.node.pool.list_workers
    old_transports = {transport for handle in workers() for transport in handle.transports.values()}
    reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
    stack.callback(writer.close)
    writer.write(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
    await reader.readuntil(b"}")
    (transport,) = {transport for handle in workers() for transport in handle.transports.values()} - old_transports
    return reader, transport


async def test_response_goes_only_to_the_worker_of_its_connection(monkeypatch):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    monkeypatch.setattr(WorkerLoad, "is_below_target", lambda _load, connection_count: connection_count == 0)
    async with serve_live_edge(max_worker_count=2) as edge, contextlib.AsyncExitStack() as stack:
        subscription, other_output = await edge.subscribe(), []
        reader, transport = await open_idle_connection(edge, stack)
        (pipe,) = (process.child.pipe for process in edge.node.pool.processes if process is not transport.worker)
        send_encoded = pipe.send_encoded
        monkeypatch.setattr(pipe, "send_encoded", lambda data: (other_output.append(data), send_encoded(data)))
        transport.write(bytes(1 << 20))
        await asyncio.gather(reader.readexactly(1 << 20), read_frames(subscription, 10))
        assert 0 < sum(map(len, other_output)) < 1 << 20


async def test_worker_that_reads_a_backlog_is_not_silent(monkeypatch):
    def apply_slowly(self, connection, command, time_s):
        time.sleep(0.05 * (isinstance(command, messages.Write) and len(command.data) > 1000))
        apply_command(self, connection, command, time_s)

    apply_command, response_count = worker.Worker._apply_connection_command, round(2 * SILENCE_TIMEOUT_S / 0.05)
    monkeypatch.setattr(worker.Worker, "_apply_connection_command", apply_slowly)
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    async with serve_live_edge(max_worker_count=1) as edge, contextlib.AsyncExitStack() as stack:
        reader, transport = await open_idle_connection(edge, stack)
        for _ in range(response_count):
            transport.write(bytes(100_000))
            transport.worker.queue.flush_commands()
        await reader.readexactly(response_count * 100_000)
        assert edge.node.pool.failure_count == 0 and edge.node.pool.processes == [transport.worker]


async def test_oldest_unread_responses_are_dropped_at_the_memory_limit(monkeypatch):
    monkeypatch.setattr(worker, "MAX_UNREAD_RESPONSE_BYTES", 70 << 20)
    async with serve_live_edge() as edge, contextlib.AsyncExitStack() as stack:
        connections = [await open_idle_connection(edge, stack) for _ in range(3)]
        for _, transport in connections:
            transport.write(bytes(32 << 20))
        await wait_until(connections[0][1].is_closing)
        await asyncio.gather(*(reader.readexactly(32 << 20) for reader, _ in connections[1:]))
