"""Refuses the retries of requests that the edge has no CPU time for, before they cost a worker, a parser or a task.

It holds each connection until the answer is due, which limits the rate of a client that retries at once. Meanwhile the
listener is polled, because a wake-up for each connection would cost more than its refusal. See
journal/cpu-admission.md.
"""

import asyncio
import re
import socket
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress

from relaytree.model.refusal import Refusal
from relaytree.node.interface import DataPlane
from relaytree.node.output.stream_protocol import format_response_head
from relaytree.node.timing import ADMISSION_TIMEOUT_S
from relaytree.node.workers.pool import WorkerPool
from relaytree.runtime.http import HttpError, HttpServer

_POLL_COUNT = 5  # From the arrival of a request to its answer. The first may be spent in the listener's backlog.
POLL_INTERVAL_S = ADMISSION_TIMEOUT_S / _POLL_COUNT
_MAX_HELD_COUNT = 256
_MAX_REQUEST_BYTES = 4000
_REQUEST_LINE = re.compile(rb"GET /v1/channels/([\w.~-]+)/(?:frames|stream\.ts)[? ]")
_PEEK_FLAGS = int(socket.MSG_PEEK | socket.MSG_DONTWAIT)


class RetryFilter:
    def __init__(
        self, data_plane: DataPlane, server: HttpServer, pool: WorkerPool, record_refusal: Callable[[int, str], None]
    ) -> None:
        self._data_plane, self._server, self._pool, self._record_refusal = data_plane, server, pool, record_refusal
        self._held: deque[tuple[float, socket.SocketType, Refusal]] = deque()  # With the time of the answer.
        self._timer: asyncio.TimerHandle | None = None

    def take_connection(self, client_socket: socket.SocketType) -> bool:
        """Return whether the new, unencrypted `client_socket` has such a retry. The filter then owns it."""
        try:
            data = client_socket.recv(_MAX_REQUEST_BYTES, _PEEK_FLAGS)
        except OSError:
            return False
        if (match := _REQUEST_LINE.match(data)) is None or not data.endswith(b"\r\n\r\n"):
            return False
        channel = self._data_plane.plan.channel_indexes.get(match[1].decode())
        if channel is None or (refusal := self._data_plane.refuse_retry(channel)) is None:
            return False
        self._record_refusal(channel, refusal.reason)
        self._held.append((time.monotonic() + (_POLL_COUNT - 1.5) * POLL_INTERVAL_S, client_socket, refusal))
        if len(self._held) > _MAX_HELD_COUNT:
            self._answer_oldest_request()
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(POLL_INTERVAL_S, self._poll_listener)
            self._pool.set_polled(True)
        return True

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        while self._held:
            self._answer_oldest_request()

    def _poll_listener(self) -> None:
        self._pool.accept_connections()
        now_s = time.monotonic()
        while self._held and self._held[0][0] <= now_s:
            self._answer_oldest_request()
        if self._held:
            self._timer = asyncio.get_running_loop().call_later(POLL_INTERVAL_S, self._poll_listener)
        else:
            self._timer = None
            self._pool.set_polled(False)

    def _answer_oldest_request(self) -> None:
        _, client_socket, refusal = self._held.popleft()
        status, headers, body = self._server.encode_error(HttpError(503, refusal.reason, refusal.message))
        headers["Content-Length"] = str(len(body))
        with closing(client_socket), suppress(OSError):
            client_socket.recv(_MAX_REQUEST_BYTES)  # With unread input, the close would be a reset.
            client_socket.send(format_response_head(status, headers, is_persistent=False) + body)
