"""Accepts connections within `input_limits`. `loop.create_server` bounds neither its accepts nor its TLS handshakes."""

import asyncio
import asyncio.sslproto
import math
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any

import structlog
import uvloop

from relaytree.runtime.connection_queue import FULL_QUEUE_DELAY_S, AcceptedConnection, ConnectionQueue
from relaytree.runtime.input_limits import CONNECTION_DURATION_S, CpuBudget, InputBudgets, LimitedConnection
from relaytree.runtime.tasks import report_client_error, start_task
from relaytree.runtime.tls_input import TlsInput

HANDSHAKE_TIMEOUT_S = 10.0
ACCEPT_BATCH_SIZE = 64  # Per loop iteration, so that overlay links are served in between.
_ACCEPT_RETRY_DELAY_S = 0.1
_PLAIN_SIZE_BYTES, _TLS_SIZE_BYTES = 8 << 10, 128 << 10  # Estimates of the resident memory of one connection.

_logger = structlog.get_logger()


class BudgetedListener:
    """Charges `CONNECTION_DURATION_S` to `budget` for each connection that it passes to `start_connection`."""

    def __init__(
        self, listener: socket.socket, budget: CpuBudget, start_connection: Callable[[socket.socket], None]
    ) -> None:
        self._listener, self._loop = listener, asyncio.get_running_loop()
        self._queue = ConnectionQueue(budget, CONNECTION_DURATION_S, lambda accepted: start_connection(accepted.socket))
        self._retry_timer: asyncio.TimerHandle | None = None
        listener.setblocking(False)
        self._resume_accepting()

    def close(self) -> None:
        """The address is free when this returns."""
        if self._listener.fileno() >= 0:
            if self._retry_timer is not None:
                self._retry_timer.cancel()
            self._loop.remove_reader(self._listener.fileno())
            self._listener.close()
            self._queue.close()

    def _resume_accepting(self) -> None:
        self._loop.add_reader(self._listener.fileno(), self._accept_connections)

    def _pause_accepting(self, delay_s: float) -> None:
        self._loop.remove_reader(self._listener.fileno())
        self._retry_timer = self._loop.call_later(delay_s, self._resume_accepting)

    def _accept_connections(self) -> None:
        for _ in range(ACCEPT_BATCH_SIZE):
            if not self._queue.ensure_capacity():
                self._pause_accepting(FULL_QUEUE_DELAY_S)
                return
            try:
                tcp_socket, address = self._listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:  # No descriptor is free.
                _logger.warning("accept_failed", error=str(error))
                self._pause_accepting(_ACCEPT_RETRY_DELAY_S)
                return
            tcp_socket.setblocking(False)
            self._queue.add_connection(AcceptedConnection(tcp_socket, address, time.monotonic()))


class Acceptor:
    """Closes a new connection at once while `get_handshake_limit()` TLS handshakes are in progress."""

    def __init__(
        self,
        listener: socket.socket,
        budgets: InputBudgets,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        get_ssl_context: Callable[[], ssl.SSLContext] | None,
        get_handshake_limit: Callable[[], float] = lambda: math.inf,
    ) -> None:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Connections inherit it.
        self._budgets, self._create_protocol = budgets, create_protocol
        self._get_ssl_context, self._get_handshake_limit = get_ssl_context, get_handshake_limit
        self._loop = asyncio.get_running_loop()
        self._handshakes: set[asyncio.Task[None]] = set()
        self._listener = BudgetedListener(listener, budgets.new_connections, self._start_connection)

    def close(self) -> None:
        """The address is free when this returns."""
        self._listener.close()
        for task in self._handshakes:
            task.cancel()

    def _start_connection(self, tcp_socket: socket.socket) -> None:
        if self._get_ssl_context is not None and len(self._handshakes) >= self._get_handshake_limit():
            tcp_socket.close()
        else:
            task = start_task(self._connect_protocol(tcp_socket))
            self._handshakes.add(task)
            task.add_done_callback(self._handshakes.remove)

    async def _connect_protocol(self, tcp_socket: socket.socket) -> None:
        try:
            if self._get_ssl_context is None:
                connection = LimitedConnection(self._budgets, self._create_protocol(), _PLAIN_SIZE_BYTES)
                await self._loop.connect_accepted_socket(lambda: connection, tcp_socket)
            else:
                await self._run_handshake(tcp_socket, self._get_ssl_context())
        except OSError:
            pass  # The transport has closed the socket.
        except Exception as error:
            report_client_error("handshake_failed", error)

    async def _run_handshake(self, tcp_socket: socket.socket, context: ssl.SSLContext) -> None:
        """The loop's `ssl` parameter would put TLS below the limits."""
        module: Any = uvloop.loop if isinstance(self._loop, uvloop.Loop) else asyncio.sslproto
        handshake, tls_input = self._loop.create_future(), TlsInput(context)
        tls_protocol = module.SSLProtocol(
            self._loop,
            self._create_protocol(),
            tls_input,
            handshake,
            server_side=True,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
        )
        connection = LimitedConnection(self._budgets, tls_protocol, _TLS_SIZE_BYTES)
        connection.tls_input = tls_input
        try:
            await self._loop.connect_accepted_socket(lambda: connection, tcp_socket)
            await asyncio.wait([handshake])  # A traceback would form a cycle, and delay the release of the TLS buffers.
        except BaseException:
            handshake.cancel()
            if hasattr(connection, "transport"):
                connection.abort()
            raise
        if handshake.exception() is not None:
            connection.transport.close()
        elif context.verify_mode == ssl.CERT_REQUIRED:
            connection.remove_limits()
        elif not connection.transport.is_closing():
            # uvloop discards the ciphertext that a paused transport holds when it reads the end of the TCP stream.
            tls_protocol._get_app_transport().set_read_buffer_limits(high=1, low=0)
