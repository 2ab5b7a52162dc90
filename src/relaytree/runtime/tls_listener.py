"""A TLS listener that bounds its unfinished handshakes, which `loop.create_server` neither counts nor reports."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable
from typing import Any, cast

from relaytree.runtime.messages import HANDSHAKE_TIMEOUT_S

_ACCEPT_RETRY_DELAY_S = 0.1


class TlsListener:
    """Closes a new connection at once while `get_handshake_limit()` handshakes are in progress."""

    def __init__(
        self,
        listener: socket.socket,
        get_ssl_context: Callable[[], ssl.SSLContext],
        create_protocol: Callable[[], asyncio.BaseProtocol],
        get_handshake_limit: Callable[[], int],
    ) -> None:
        listener.setblocking(False)
        self.sockets = (listener,)
        self._get_ssl_context, self._create_protocol = get_ssl_context, create_protocol
        self._get_handshake_limit = get_handshake_limit
        self._loop = asyncio.get_running_loop()
        self._handshakes: set[asyncio.Task[None]] = set()
        self._accept_task = asyncio.create_task(self._accept_connections(listener))
        self._accept_task.add_done_callback(lambda _task: listener.close())

    def close(self) -> None:
        for task in (self._accept_task, *self._handshakes):
            task.cancel()

    async def _accept_connections(self, listener: socket.socket) -> None:
        while True:
            try:
                tcp_socket, _ = await self._loop.sock_accept(listener)
            except OSError:  # No descriptor is free, or the client has left.
                await asyncio.sleep(_ACCEPT_RETRY_DELAY_S)
                continue
            if len(self._handshakes) >= self._get_handshake_limit():
                tcp_socket.close()
            else:
                task = asyncio.create_task(self._run_handshake(tcp_socket))
                self._handshakes.add(task)
                task.add_done_callback(self._handshakes.remove)

    async def _run_handshake(self, tcp_socket: socket.socket) -> None:
        with contextlib.suppress(OSError):  # The transport has closed the socket.
            transport, _ = await self._loop.connect_accepted_socket(
                self._create_protocol,
                tcp_socket,
                ssl=self._get_ssl_context(),
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
            )
            # uvloop discards the ciphertext that a paused transport holds when it reads the end of the TCP stream.
            if not transport.is_closing():
                cast(Any, transport).set_read_buffer_limits(high=1, low=0)
