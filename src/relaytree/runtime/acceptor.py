"""Accepts connections within `input_limits`. `loop.create_server` bounds neither its accepts nor its TLS handshakes."""

import asyncio
import asyncio.sslproto
import math
import socket
import ssl
from collections.abc import Callable
from typing import Any

import structlog
import uvloop

from relaytree.runtime.input_limits import CONNECTION_DURATION_S, CpuBudget, InputBudgets, LimitedConnection

HANDSHAKE_TIMEOUT_S = 10.0
_ACCEPT_RETRY_DELAY_S = 0.1
_TLS_SIZE_BYTES = 128 << 10  # An estimate of the resident memory of one connection.

_logger = structlog.get_logger()


async def accept_within_budget(listener: socket.socket, budget: CpuBudget) -> socket.socket:
    """Return the next connection, and charge `CONNECTION_DURATION_S` for it. Others wait in the kernel's backlog."""
    while True:
        await budget.wait_until_available()
        try:
            tcp_socket, _ = await asyncio.get_running_loop().sock_accept(listener)
        except OSError as error:  # No descriptor is free.
            _logger.warning("accept_failed", error=str(error))
            await asyncio.sleep(_ACCEPT_RETRY_DELAY_S)
        else:
            budget.record_work(CONNECTION_DURATION_S)
            return tcp_socket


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
        listener.setblocking(False)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Connections inherit it.
        self._budgets, self._create_protocol = budgets, create_protocol
        self._get_ssl_context, self._get_handshake_limit = get_ssl_context, get_handshake_limit
        self._listener, self._loop = listener, asyncio.get_running_loop()
        self._handshakes: set[asyncio.Task[None]] = set()
        self._accept_task = asyncio.create_task(self._accept_connections())
        self._accept_task.add_done_callback(lambda _task: listener.close())

    def close(self) -> None:
        """The address is free when this returns."""
        if not self._accept_task.cancelling():
            self._loop.remove_reader(self._listener)
            self._listener.shutdown(socket.SHUT_RDWR)
        for task in (self._accept_task, *self._handshakes):
            task.cancel()

    async def _accept_connections(self) -> None:
        while True:
            tcp_socket = await accept_within_budget(self._listener, self._budgets.new_connections)
            if self._get_ssl_context is not None and len(self._handshakes) >= self._get_handshake_limit():
                tcp_socket.close()
            else:
                task = asyncio.create_task(self._start_connection(tcp_socket))
                self._handshakes.add(task)
                task.add_done_callback(self._handshakes.remove)

    async def _start_connection(self, tcp_socket: socket.socket) -> None:
        try:
            if self._get_ssl_context is None:
                connection = LimitedConnection(self._budgets, self._create_protocol())
                await self._loop.connect_accepted_socket(lambda: connection, tcp_socket)
            else:
                await self._run_handshake(tcp_socket, self._get_ssl_context())
        except OSError:
            pass  # The transport has closed the socket.

    async def _run_handshake(self, tcp_socket: socket.socket, context: ssl.SSLContext) -> None:
        """The loop's `ssl` parameter would put TLS below the limits."""
        module: Any = uvloop.loop if isinstance(self._loop, uvloop.Loop) else asyncio.sslproto
        handshake = self._loop.create_future()
        tls_protocol = module.SSLProtocol(
            self._loop,
            self._create_protocol(),
            context,
            handshake,
            server_side=True,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
        )
        connection = LimitedConnection(self._budgets, tls_protocol, _TLS_SIZE_BYTES)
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
