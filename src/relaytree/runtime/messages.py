"""Management connections: length-prefixed MessagePack messages over mutual TLS.

The client's first message is the name of its protocol, which includes the version, so one listener can serve several
protocols. Every failure, a malformed or oversized message included, is raised as an `OSError`.
"""

import asyncio
import socket
import ssl
import struct
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, Generic, TypeVar
from weakref import WeakSet

import msgspec
import structlog

from relaytree.model.errors import OperationError
from relaytree.runtime.acceptor import HANDSHAKE_TIMEOUT_S as HANDSHAKE_TIMEOUT_S
from relaytree.runtime.acceptor import Acceptor
from relaytree.runtime.input_limits import InputBudgets
from relaytree.runtime.listeners import create_listener
from relaytree.runtime.streams import Streams, forward_streams, open_streams
from relaytree.runtime.tls import Credentials, Identity, get_peer_identity

LENGTH_PREFIX = struct.Struct("!I")
MAX_PROTOCOL_NAME_BYTES = 256
LISTEN_BACKLOG = 4096
_MAX_HANDSHAKE_SHARE = 0.5  # The nodes of a lost frontend arrive together, and each counts until its handshake ends.
SLICE_SIZE_BYTES = 1 << 20
TLS_RECORD_SIZE_BYTES = 16 << 10

Received = TypeVar("Received")
ClientMessage = TypeVar("ClientMessage")
ServerMessage = TypeVar("ServerMessage")

_TCP_INFO_RECEIVE_AGE = struct.Struct("=52xI")  # tcpi_last_data_recv
_encoder = msgspec.msgpack.Encoder()
_protocol_name_decoder = msgspec.msgpack.Decoder(str)
_read_buffer = memoryview(bytearray(256 << 10))  # All connections share it, because each read is copied at once.
_logger = structlog.get_logger()


class MessageError(ConnectionError):
    """The peer violated the protocol or has the wrong identity."""


@dataclass(frozen=True, eq=False)
class MessageProtocol(Generic[ClientMessage, ServerMessage]):
    name: str  # With the version, such as "epoch-log/1".
    client_roles: frozenset[str]
    client_decoder: "msgspec.msgpack.Decoder[ClientMessage]"
    server_decoder: "msgspec.msgpack.Decoder[ServerMessage]"
    max_client_message_bytes: int
    max_server_message_bytes: int


class MessageConnection(Generic[Received]):
    def __init__(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        decoder: "msgspec.msgpack.Decoder[Received]",
        max_received_bytes: int,
        max_backlog_bytes: int,
    ) -> None:
        peer_certificate = writer.get_extra_info("peercert")
        self.peer: Identity = get_peer_identity(peer_certificate)
        self.peer_expiry_time_s = ssl.cert_time_to_seconds(peer_certificate["notAfter"])
        self._reader, self._writer, self._decoder = reader, writer, decoder
        self._max_received_bytes, self._max_backlog_bytes = max_received_bytes, max_backlog_bytes
        # Called for each part of a large message, so that its owner can tell a slow connection from a silent one.
        self.progress_callback: Callable[[], None] | None = None

    @property
    def backlog_bytes(self) -> int:
        """The bytes that were passed to `send` and that the kernel has not accepted."""
        return 0 if self.is_closed else self._writer.transport.get_write_buffer_size()

    @property
    def is_closed(self) -> bool:
        return self._writer.is_closing()

    async def receive(self) -> Received:
        """Return the next message. Close the connection after an exception or a cancellation."""
        return await read_message(self._reader, self._decoder, self._max_received_bytes, self.progress_callback)

    async def dispatch_messages(self, handle_message: Callable[[Received], bool | None]) -> None:
        """Pass each further message to `handle_message`, until it returns True. Close the connection afterwards.

        It is called from the transport's callback, which costs a third of a stream and a task's step.
        """
        receiver = _MessageReceiver(self, handle_message)
        is_closed = self.is_closed  # The stream may then be the one that is told so.
        if not is_closed:
            self._writer.transport.set_protocol(receiver)
        self._reader.feed_eof()
        receiver.handle_data(await self._reader.read())  # It returns what is buffered without suspending.
        if is_closed:
            receiver.connection_lost(None)
        await receiver.result

    def parse_messages(self, data: bytearray) -> Iterator[Received]:
        """Remove the complete messages from the start of `data`, and yield them."""
        while len(data) >= LENGTH_PREFIX.size:
            end = LENGTH_PREFIX.size + _parse_length(data, self._max_received_bytes)
            if len(data) < end:
                if self.progress_callback is not None:
                    self.progress_callback()
                return
            body = data[LENGTH_PREFIX.size : end]
            del data[:end]
            yield _decode_message(self._decoder, body)

    def send(self, message: object) -> None:
        """Queue `message` without blocking or raising. A peer whose backlog exceeds the bound is disconnected."""
        self.send_encoded(encode_message(message))

    def send_encoded(self, encoded_message: bytes) -> None:
        """Like `send`, for a result of `encode_message` that goes to several peers."""
        if self.backlog_bytes > self._max_backlog_bytes:
            _logger.warning("peer_too_slow", peer=self.peer.name, backlog_bytes=self.backlog_bytes)
            self.close()
        if len(encoded_message) <= TLS_RECORD_SIZE_BYTES and not self.is_closed:
            self._writer.write(encoded_message)
        elif not self.is_closed:
            # OpenSSL's output buffer keeps the size of the largest write for the life of the connection.
            for offset in range(0, len(encoded_message), TLS_RECORD_SIZE_BYTES):
                self._writer.write(memoryview(encoded_message)[offset : offset + TLS_RECORD_SIZE_BYTES])

    async def send_in_slices(self, message: object) -> None:
        """Send a message of any size without stalling the event loop. Nothing else may be sent until this returns."""
        encoded_message = memoryview(encode_message(message))
        for offset in range(0, len(encoded_message), SLICE_SIZE_BYTES):
            if self.is_closed:
                raise ConnectionResetError("the connection was closed")
            self._writer.write(encoded_message[offset : offset + SLICE_SIZE_BYTES])
            await self._writer.drain()
            await asyncio.sleep(0)

    def has_recent_data(self, max_age_s: float) -> bool:
        """Return whether a byte has arrived within `max_age_s`. On a slow path, even one TLS record takes longer."""
        if self.is_closed or (tcp_socket := self._writer.get_extra_info("socket")) is None:
            return False
        try:
            info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_RECEIVE_AGE.size)
        except OSError:  # The socket closes before its TLS transport.
            return False
        return bool(_TCP_INFO_RECEIVE_AGE.unpack(info)[0] < 1000 * max_age_s)

    def set_silence_timeout(self, timeout_s: int) -> None:
        """Make the kernel reset the connection once the peer's host has acknowledged nothing for `timeout_s`."""
        if not self.is_closed:
            tcp_socket = self._writer.get_extra_info("socket")
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_s * 1000)

    async def drain(self) -> None:
        await self._writer.drain()

    async def forward_bytes(self, address: str, source_host: str | None, timeout_s: float) -> None:
        """Act as a TCP proxy between the peer and `address`, until either closes its connection."""
        async with asyncio.timeout(timeout_s):
            streams = await open_streams(address, source_host)
        await forward_streams(streams, Streams(self._reader, self._writer))

    async def open_nested_connection(
        self, credentials: Credentials, protocol: MessageProtocol[Any, ServerMessage], expected_peer: Identity
    ) -> "MessageConnection[ServerMessage]":
        """Run a second TLS session through a peer that has called `forward_bytes`. It replaces this connection."""
        return await start_client_session(Streams(self._reader, self._writer), credentials, protocol, [expected_peer])

    def close(self) -> None:
        """Close at once and discard the backlog. A pending `receive` raises."""
        self._writer.transport.abort()


class _MessageReceiver(asyncio.BufferedProtocol, Generic[Received]):
    def __init__(
        self, connection: MessageConnection[Received], handle_message: Callable[[Received], bool | None]
    ) -> None:
        self._connection, self._handle_message, self._data = connection, handle_message, bytearray()
        self.result: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def get_buffer(self, _size_hint: int) -> memoryview:
        return _read_buffer

    def buffer_updated(self, size_bytes: int) -> None:
        self.handle_data(_read_buffer[:size_bytes])

    def handle_data(self, data: bytes | memoryview) -> None:
        if self.result.done():
            return
        self._data += data
        try:
            if any(map(self._handle_message, self._connection.parse_messages(self._data))):
                self.result.set_result(None)
        except Exception as error:
            self.result.set_exception(error)

    def connection_lost(self, error: Exception | None) -> None:
        if not self.result.done():
            self.result.set_exception(error or ConnectionResetError("the connection was closed"))


Handler = Callable[[MessageConnection[Any]], Awaitable[None]]


class MessageServer:
    """Runs a handler for each connection, and closes the connection when the handler returns or raises `OSError`."""

    def __init__(self, handlers: Mapping[MessageProtocol[Any, Any], Handler]) -> None:
        self._handlers = {protocol.name: (protocol, handler) for protocol, handler in handlers.items()}
        self._tasks: dict[asyncio.StreamWriter, asyncio.Task[None]] = {}
        self._connections: WeakSet[MessageConnection[Any]] = WeakSet()

    async def listen(self, address: str, credentials: Credentials) -> None:
        def create_protocol() -> asyncio.Protocol:
            return asyncio.StreamReaderProtocol(asyncio.StreamReader(), self._start_handler)

        try:
            listener = create_listener(address, LISTEN_BACKLOG)
        except OSError as error:
            raise OperationError(f"cannot listen on {address}: {error}") from error
        self.port = int(listener.getsockname()[1])
        self._acceptor = Acceptor(
            listener, InputBudgets(_MAX_HANDSHAKE_SHARE), create_protocol, lambda: credentials.server_context
        )

    def close(self) -> None:
        """Stop listening and close every connection."""
        self._acceptor.close()
        for writer in self._tasks:
            writer.transport.abort()

    def list_expired_peers(self) -> set[str]:
        """Return the names of the connected clients whose certificates have ended since their handshakes."""
        now_s = time.time()
        return {each.peer.name for each in self._connections if each.peer_expiry_time_s < now_s and not each.is_closed}

    def _start_handler(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # If `start_server` created the task, Python 3.11 would log its cancellation at exit as an error.
        self._tasks[writer] = asyncio.create_task(self._handle_connection(reader, writer))

    async def _handle_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                name = await read_message(reader, _protocol_name_decoder, MAX_PROTOCOL_NAME_BYTES)
            if name not in self._handlers:
                raise MessageError(f"protocol {name!r} is unknown; expected one of {sorted(self._handlers)}")
            protocol, handler = self._handlers[name]
            connection = MessageConnection(
                reader,
                writer,
                protocol.client_decoder,
                protocol.max_client_message_bytes,
                protocol.max_server_message_bytes,
            )
            if connection.peer.role not in protocol.client_roles:
                raise MessageError(f"{connection.peer} may not use protocol {name!r}")
            self._connections.add(connection)
            await handler(connection)
        except MessageError as error:
            _logger.warning("connection_rejected", peer_address=writer.get_extra_info("peername"), error=str(error))
        except OSError as error:
            _logger.debug("connection_closed", error=str(error))
        finally:
            del self._tasks[writer]
            writer.transport.abort()


async def serve(
    address: str, credentials: Credentials, handlers: Mapping[MessageProtocol[Any, Any], Handler]
) -> MessageServer:
    server = MessageServer(handlers)
    await server.listen(address, credentials)
    return server


async def connect(
    address: str,
    credentials: Credentials,
    protocol: MessageProtocol[ClientMessage, ServerMessage],
    expected_peer: Identity,
    source_host: str | None = None,
    timeout_s: float = HANDSHAKE_TIMEOUT_S,
) -> MessageConnection[ServerMessage]:
    async with asyncio.timeout(timeout_s):
        reader, writer = await open_streams(address, source_host, credentials.client_context)
    return _start_protocol(reader, writer, protocol, [expected_peer])


async def connect_with_retries(
    get_address: Callable[[], str],
    credentials: Credentials,
    protocol: MessageProtocol[ClientMessage, ServerMessage],
    expected_peer: Identity,
    source_host: str | None,
    retry_interval_s: float,
) -> MessageConnection[ServerMessage]:
    """Like `connect`, with a further attempt after each `retry_interval_s`. The first one that ends decides.

    A new attempt succeeds soon after a heal, and the earlier ones continue because a long path needs more time.
    """
    attempts: list[asyncio.Task[Streams]] = []
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            while not (finished := [each for each in attempts if each.done()]):
                opening = open_streams(get_address(), source_host, credentials.client_context)
                attempts.append(asyncio.create_task(opening))
                await asyncio.wait(attempts, timeout=retry_interval_s, return_when=asyncio.FIRST_COMPLETED)
        attempts.remove(finished[-1])
        # Only this attempt names its protocol, so no other one replaces it at the server.
        return _start_protocol(*finished[-1].result(), protocol, [expected_peer])
    finally:
        for attempt in attempts:
            if not attempt.cancel() and not attempt.cancelled() and attempt.exception() is None:
                attempt.result().writer.transport.abort()


async def start_client_session(
    streams: Streams,
    credentials: Credentials,
    protocol: MessageProtocol[Any, ServerMessage],
    expected_peers: Collection[Identity],
) -> MessageConnection[ServerMessage]:
    """Like `connect`, on streams that a proxy has connected to one of `expected_peers`."""
    if not streams.writer.is_closing():
        await streams.writer.start_tls(credentials.client_context)
    if streams.writer.transport is None or streams.writer.is_closing() or not streams.writer.get_extra_info("peercert"):
        raise ConnectionResetError("the connection was closed during the TLS handshake")
    return _start_protocol(*streams, protocol, expected_peers)


def _start_protocol(
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    protocol: MessageProtocol[Any, ServerMessage],
    expected_peers: Collection[Identity],
) -> MessageConnection[ServerMessage]:
    address = writer.get_extra_info("peername")
    connection = MessageConnection(
        reader, writer, protocol.server_decoder, protocol.max_server_message_bytes, protocol.max_client_message_bytes
    )
    if connection.peer not in expected_peers:
        connection.close()
        raise MessageError(f"{address} is {connection.peer}; expected {' or '.join(map(str, expected_peers))}")
    connection.send(protocol.name)
    return connection


def encode_message(message: object) -> bytes:
    body = _encoder.encode(message)
    return LENGTH_PREFIX.pack(len(body)) + body


async def read_message(
    reader: asyncio.StreamReader,
    decoder: "msgspec.msgpack.Decoder[Received]",
    max_size_bytes: int,
    progress_callback: Callable[[], None] | None = None,
) -> Received:
    try:
        size_bytes = _parse_length(await reader.readexactly(LENGTH_PREFIX.size), max_size_bytes)
        if progress_callback is None or size_bytes <= TLS_RECORD_SIZE_BYTES:
            return _decode_message(decoder, await reader.readexactly(size_bytes))
        parts = []
        for offset in range(0, size_bytes, TLS_RECORD_SIZE_BYTES):
            parts.append(await reader.readexactly(min(TLS_RECORD_SIZE_BYTES, size_bytes - offset)))
            progress_callback()
        return _decode_message(decoder, b"".join(parts))
    except asyncio.IncompleteReadError as error:
        raise ConnectionResetError("the connection was closed") from error


def _parse_length(data: bytes | bytearray, max_size_bytes: int) -> int:
    size_bytes: int = LENGTH_PREFIX.unpack_from(data)[0]
    if size_bytes > max_size_bytes:
        raise MessageError(f"a message has {size_bytes} bytes; expected at most {max_size_bytes}")
    return size_bytes


def _decode_message(decoder: "msgspec.msgpack.Decoder[Received]", body: bytes | bytearray) -> Received:
    try:
        return decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise MessageError(f"a message is malformed: {error}") from error
