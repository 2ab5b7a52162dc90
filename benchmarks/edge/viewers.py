"""Thousands of TLS viewers per process. Probes decrypt and measure delay; the others discard their ciphertext."""

import asyncio
import contextlib
import re
import select
import socket
import struct
import time
from dataclasses import dataclass, field

import uvloop
from OpenSSL import SSL

from relaytree.runtime.limits import raise_descriptor_limit

STAMP_MARKER = b"sent-at:"  # Every frame ends with this and its monotonic send time.
RETRY_INTERVAL_S = 0.2
_STAMP = re.compile(STAMP_MARKER + b"(.{8})", re.DOTALL)
_POLL_INTERVAL_S = 0.02  # A reader that waits in epoll would charge its wake-ups to the server, as no real viewer does.


@dataclass(frozen=True)
class Request:
    address: tuple[str, int]
    # What to send, and the pattern that ends each answer.
    exchanges: tuple[tuple[bytes, bytes], ...]
    has_plain_greeting: bool = False


@dataclass
class Outcome:
    answer_times_s: list[float] = field(default_factory=list)  # From the start of each attempt.
    statuses: list[int] = field(default_factory=list)  # 0 for a connection error.
    refusals: list[str] = field(default_factory=list)  # Their messages, without the numbers.
    is_streaming: bool = False
    has_ended: bool = False  # The server closed a stream.
    size_bytes: int = 0  # Within the measured interval.
    delays: list[tuple[float, float]] = field(default_factory=list)  # The send time and delay of each live frame.


@dataclass(frozen=True)
class Job:
    requests: list[tuple[float, Request, bool]]  # With its start time, and whether it is a probe.
    measurement_time_s: float
    end_time_s: float
    should_retry: bool = False


class _Viewers:
    def __init__(self, job: Job) -> None:
        self._job, self._loop = job, asyncio.get_running_loop()
        self._context = SSL.Context(SSL.TLS_CLIENT_METHOD)  # Faster than the standard library's. It verifies nothing.
        self._poller = select.epoll()
        self._streams: dict[int, tuple[socket.socket, Outcome, asyncio.Event]] = {}

    async def run_job(self) -> list[Outcome]:
        job, buffer = self._job, bytearray(4 << 20)
        outcomes = [Outcome() for _ in job.requests]
        tasks = [
            asyncio.create_task(self._run_viewer(*row, each)) for row, each in zip(job.requests, outcomes, strict=True)
        ]
        while (now_s := time.monotonic()) < job.end_time_s:
            for descriptor, _ in self._poller.poll(0, len(tasks) + 1):
                connection, outcome, closed = self._streams[descriptor]
                size_bytes = 0
                with contextlib.suppress(ConnectionError):
                    size_bytes = connection.recv_into(buffer, len(buffer), socket.MSG_TRUNC)
                if not size_bytes:
                    self._poller.unregister(descriptor)
                    closed.set()
                outcome.size_bytes += size_bytes * (now_s >= job.measurement_time_s)
            await asyncio.sleep(_POLL_INTERVAL_S)
        for task in tasks:
            if not task.cancel():
                task.result()
        return outcomes

    async def _run_viewer(self, start_time_s: float, request: Request, is_probe: bool, outcome: Outcome) -> None:
        while True:
            await asyncio.sleep(start_time_s - time.monotonic())
            try:
                with socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection:
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
                    connection.connect_ex(request.address)
                    await self._wait_for_socket(connection, is_write=not request.has_plain_greeting)
                    if request.has_plain_greeting:
                        connection.recv(1 << 16)
                    session = SSL.Connection(self._context, connection)
                    session.set_connect_state()
                    while True:
                        answer = await self._send_request(connection, session, request)
                        outcome.statuses.append(int(answer[9:12]) if answer.startswith(b"HTTP/") else 200)
                        if outcome.statuses[-1] != 200:
                            outcome.refusals.append(re.sub(r"\d[\d.]*", "N", answer.decode().rpartition('":"')[2][:-2]))
                        outcome.answer_times_s.append(time.monotonic() - start_time_s)
                        if outcome.statuses[-1] == 200 or not self._job.should_retry:
                            break
                        start_time_s = time.monotonic() + RETRY_INTERVAL_S
                        await asyncio.sleep(RETRY_INTERVAL_S)
                    outcome.is_streaming = outcome.statuses[-1] == 200
                    if outcome.is_streaming:
                        await (
                            self._read_stamps(connection, session, outcome)
                            if is_probe
                            else self._discard_stream(connection, outcome)
                        )
            except (OSError, SSL.Error):
                outcome.statuses += [] if outcome.is_streaming else [0]
            outcome.has_ended, outcome.is_streaming = outcome.has_ended or outcome.is_streaming, False
            if not self._job.should_retry:
                return
            start_time_s = time.monotonic() + RETRY_INTERVAL_S

    async def _send_request(self, connection: socket.socket, session: SSL.Connection, request: Request) -> bytes:
        for data, pattern in request.exchanges:
            while True:
                with contextlib.suppress(SSL.WantReadError):
                    session.sendall(data)
                    break
                await self._wait_for_socket(connection)
            answer = b""
            while not re.search(pattern, answer, re.DOTALL):
                answer += await self._read_data(connection, session)
        return answer

    async def _discard_stream(self, connection: socket.socket, outcome: Outcome) -> None:
        self._streams[connection.fileno()] = connection, outcome, (closed := asyncio.Event())
        self._poller.register(connection, select.EPOLLIN)
        await closed.wait()

    async def _read_stamps(self, connection: socket.socket, session: SSL.Connection, outcome: Outcome) -> None:
        data, start_time_s = b"", time.monotonic()
        while True:
            new_data = await self._read_data(connection, session)
            data, now_s = data[-15:] + new_data, time.monotonic()
            outcome.size_bytes += len(new_data) * (now_s >= self._job.measurement_time_s)
            send_times_s = (struct.unpack("d", stamp)[0] for stamp in _STAMP.findall(data))
            outcome.delays += [(time_s, now_s - time_s) for time_s in send_times_s if time_s > start_time_s]

    async def _read_data(self, connection: socket.socket, session: SSL.Connection) -> bytes:
        while True:
            with contextlib.suppress(SSL.WantReadError):
                return session.recv(1 << 14)
            await self._wait_for_socket(connection)

    async def _wait_for_socket(self, connection: socket.socket, is_write: bool = False) -> None:
        loop, is_ready = self._loop, asyncio.Event()
        (loop.add_writer if is_write else loop.add_reader)(connection.fileno(), is_ready.set)
        try:
            await is_ready.wait()
        finally:
            (loop.remove_writer if is_write else loop.remove_reader)(connection.fileno())


def run_viewers(job: Job) -> list[Outcome]:
    async def run_job() -> list[Outcome]:
        return await _Viewers(job).run_job()

    raise_descriptor_limit()
    return uvloop.run(run_job())
