"""Moves the encryption of a busy node's data links to link workers, and supervises those.

Only the direction that carries frames moves. A worker's failure closes its links, which then reconnect. The backlog of
a worker's stall is left to the shapers, because only they request more rate, drop late frames and report the wait.
"""

import asyncio
import contextlib
import ctypes
import itertools
import socket
import time
from collections.abc import Sequence
from dataclasses import dataclass

import structlog

from relaytree.model.token_bucket import TokenBucket
from relaytree.node.interface import Buffer
from relaytree.node.io.child_process import REPORT_INTERVAL_S, RESTART_DELAY_S, ChildProcess
from relaytree.node.io.connections import PlainConnection, avoid_pacing
from relaytree.node.io.frame_store import FrameStore
from relaytree.node.io.tls import link_worker
from relaytree.node.io.tls.link import TlsConnection
from relaytree.runtime.config import LOOPBACK_HOST

# Workers start at this total rate, whose TLS takes about a tenth of a core. A link moves at the second.
MIN_TOTAL_MBPS = 1000.0
MIN_LINK_MBPS = 8.0
CPUS_PER_WORKER = 4
MAX_WORKER_COUNT = 2

_logger = structlog.get_logger()


class _Worker:
    child: ChildProcess

    def __init__(self, report_number: int) -> None:
        self.report_number, self.has_reported = report_number, False
        self.is_stalled = False  # A report is overdue, so its links accept no data, like full sockets.
        self.commands: list[link_worker.Command] = []


@dataclass(eq=False, slots=True)
class _Link:
    id: int
    connection: TlsConnection
    bucket: TokenBucket | None  # The shaper's, if the link is outgoing.
    worker: _Worker | None = None
    is_blocked: bool = False
    accepted_bytes: int = 0  # Of all `Send` commands so far.
    rate_mbps: float = 0.0  # Last measured before the move.


class LinkOffload:
    def __init__(self, cpu_count: int) -> None:
        self._worker_count = min(cpu_count // CPUS_PER_WORKER, MAX_WORKER_COUNT)
        self._loop = asyncio.get_running_loop()
        self._links: dict[int, _Link] = {}
        self._link_ids = itertools.count()
        self._workers: list[_Worker] = []
        self._store: FrameStore | None = None
        # The buffers of the current batch, which the links of several children share. By identity and by memory.
        self._stored_buffers: dict[int | tuple[int, int], tuple[tuple[int, int], Buffer]] = {}
        self._report_number = 0
        self._has_commands = False

    def add_connection(self, connection: PlainConnection, bucket: TokenBucket | None) -> None:
        """`connection` is registered with the poller. `bucket` is the shaper's, or None for an incoming link."""
        assert isinstance(connection, TlsConnection)
        link, unregister_connection = _Link(next(self._link_ids), connection, bucket), connection.close_callback

        def remove_link() -> None:
            unregister_connection()
            del self._links[link.id]
            if link.worker is not None:
                _shut_down_socket(link)
                self._add_command(link.worker, link_worker.Close(link.id))

        self._links[link.id], connection.close_callback = link, remove_link

    async def run_workers(self) -> None:
        """Run until cancelled."""
        measurement_time_s = time.monotonic()
        async with asyncio.TaskGroup() as self._tasks:
            try:
                while self._worker_count:
                    await asyncio.sleep(REPORT_INTERVAL_S if self._workers else RESTART_DELAY_S)
                    if (duration_s := time.monotonic() - measurement_time_s) >= RESTART_DELAY_S - REPORT_INTERVAL_S:
                        measurement_time_s += duration_s
                        try:
                            self._move_busy_links(duration_s)
                        except OSError as error:
                            _logger.error("link_not_offloaded", error=str(error))
                    self._request_reports()
            finally:
                workers, self._workers = self._workers, []
                await asyncio.gather(*(worker.child.stop() for worker in workers))
                if self._store is not None:
                    self._store.close()

    def _move_busy_links(self, duration_s: float) -> None:
        local_links = [link for link in self._links.values() if link.worker is None]
        for link in local_links:
            link.rate_mbps = link.connection.take_processed_bytes() * 8e-6 / duration_s
        if self._workers or sum(link.rate_mbps for link in local_links) >= MIN_TOTAL_MBPS:
            while len(self._workers) < self._worker_count:
                self._start_worker()
        if not self._workers or not all(worker.has_reported and not worker.is_stalled for worker in self._workers):
            return
        rates_mbps = {
            worker: sum(link.rate_mbps for link in self._links.values() if link.worker is worker)
            for worker in self._workers
        }
        for link in sorted(local_links, key=lambda link: -link.rate_mbps):
            if link.rate_mbps >= MIN_LINK_MBPS and not link.connection.sender.unsent:
                worker = min(rates_mbps, key=lambda worker: rates_mbps[worker])
                self._move_link(link, worker)
                rates_mbps[worker] += link.rate_mbps

    def _move_link(self, link: _Link, worker: _Worker) -> None:
        connection, bucket, descriptor_socket = link.connection, link.bucket, worker.child.descriptor_socket
        command: link_worker.Command
        if bucket is None:
            reading_end, writing_end = _create_loopback_pair()
            with writing_end:
                socket.send_fds(descriptor_socket, [b"\0"], [connection.socket.fileno(), writing_end.fileno()])
            command = link_worker.AdoptReceiver(link.id, *connection.delegate_receiving(reading_end))
        else:
            socket.send_fds(descriptor_socket, [b"\0"], [connection.socket.fileno()])
            key = connection.delegate_sending(lambda buffers: self._send_buffers(link, worker, bucket, buffers))
            command = link_worker.AdoptSender(link.id, key, bucket.tokens, bucket.capacity)
        link.worker = worker
        self._add_command(worker, command)

    def _send_buffers(self, link: _Link, worker: _Worker, bucket: TokenBucket, buffers: Sequence[Buffer]) -> int:
        if link.is_blocked or worker.is_stalled or self._store is None:
            return 0
        stored_buffers, ranges = self._stored_buffers, []
        for buffer in buffers:
            if (entry := stored_buffers.get(id(buffer))) is None:
                if (entry := stored_buffers.get(key := _identify_memory(buffer))) is None:
                    offset = self._store.store_data(buffer)
                    entry = stored_buffers[key] = (offset, offset + len(buffer)), buffer
                stored_buffers[id(buffer)] = entry[0], buffer
            ranges.append(entry[0])
        self._add_command(worker, link_worker.Send(link.id, ranges, bucket.rate, bucket.capacity))
        link.accepted_bytes += (size := sum(map(len, buffers)))
        return size

    def _add_command(self, worker: _Worker, command: link_worker.Command) -> None:
        worker.commands.append(command)
        if not self._has_commands:
            self._has_commands = True
            self._loop.call_soon(self._flush_commands)

    def _flush_commands(self) -> None:
        self._has_commands = False
        self._stored_buffers.clear()
        for worker in self._workers:
            if worker.commands:
                worker.child.pipe.send_message(worker.commands)
                worker.commands.clear()

    def _request_reports(self) -> None:
        self._report_number += 1
        for worker in self._workers:
            unanswered_count = self._report_number - worker.report_number
            worker.is_stalled = unanswered_count > 1
            worker.child.kill_if_silent(unanswered_count, worker.has_reported)
            self._add_command(worker, link_worker.Report(self._report_number))
        self._flush_commands()
        if self._store is not None:
            answered_number = min((worker.report_number for worker in self._workers), default=self._report_number)
            self._store.record_reports(self._report_number, answered_number)

    def _start_worker(self) -> None:
        def handle_event(event: link_worker.Event) -> None:
            if isinstance(event, link_worker.Report):
                worker.report_number, worker.has_reported, worker.is_stalled = event.number, True, False
            elif (link := self._links.get(event.link_id)) is None:
                return
            elif isinstance(event, link_worker.SocketState):
                link.is_blocked = event.is_blocked
            else:
                _apply_token_shortage(link, event)

        def handle_exit() -> None:
            if worker in self._workers:
                self._workers.remove(worker)
                for link in self._links.values():
                    if link.worker is worker:
                        _shut_down_socket(link)
                self._tasks.create_task(report_failure())

        async def report_failure() -> None:
            _logger.error("link_worker_failed", pid=worker.child.process.pid, exit_status=await worker.child.stop())

        self._store, worker = self._store or FrameStore(self._report_number), _Worker(self._report_number)
        event_type: type[link_worker.Event] = link_worker.Event  # type: ignore[assignment]
        worker.child = ChildProcess(link_worker.__name__, self._store.descriptor, event_type, handle_event, handle_exit)
        self._workers.append(worker)
        _logger.info("link_worker_started", pid=worker.child.process.pid)


def _apply_token_shortage(link: _Link, shortage: link_worker.TokenShortage) -> None:
    """Lower the shaper's balance to the worker's, which earned no tokens beyond its capacity during a stall."""
    bucket, now_s = link.bucket, time.monotonic()
    assert bucket is not None
    in_flight_bytes = link.accepted_bytes - shortage.accepted_bytes
    balance = shortage.balance + bucket.rate * (now_s - shortage.time_s) - in_flight_bytes
    bucket.tokens = min(bucket.refill_tokens(now_s), balance)


def _identify_memory(buffer: Buffer) -> int | tuple[int, int]:
    """Each link with a backlog has its own view of a frame. A copy for each would make a late relay later still."""
    if isinstance(buffer, memoryview) and buffer and not buffer.readonly:
        return ctypes.addressof(ctypes.c_char.from_buffer(buffer)), len(buffer)
    return id(buffer)


def _shut_down_socket(link: _Link) -> None:
    """End the connection at once, although two processes have its socket."""
    link.is_blocked = True
    with contextlib.suppress(OSError):
        link.connection.socket.shutdown(socket.SHUT_RDWR)


def _create_loopback_pair() -> tuple[socket.socket, socket.socket]:
    """Return the reading and the writing end. Unlike those of a Unix socket, their buffers grow with the rate."""
    with socket.create_server((LOOPBACK_HOST, 0)) as listener:
        avoid_pacing(listener)
        listener.settimeout(REPORT_INTERVAL_S)
        reading_end = socket.create_connection(listener.getsockname(), REPORT_INTERVAL_S)
        writing_end, address = listener.accept()
    if address != reading_end.getsockname():
        raise ConnectionError(f"{address} connected to a private socket; expected {reading_end.getsockname()}")
    reading_end.setblocking(False)
    writing_end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return reading_end, writing_end
