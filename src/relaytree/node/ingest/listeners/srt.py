"""A channel's SRT input. Each caller is a publisher, and its stream ID holds a token."""

import asyncio
import math
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from relaytree.model.addresses import join_address
from relaytree.model.errors import InputError
from relaytree.model.input_urls import InputUrl, IpAddress
from relaytree.node.ingest.channel_input import Role
from relaytree.node.ingest.input_monitor import MonitoredInput
from relaytree.node.ingest.listeners.libsrt import MAX_MESSAGE_SIZE, Option, load_library
from relaytree.node.ingest.listeners.picture_buffer import (
    MAX_POLL_BYTES,
    PictureBuffer,
    allocate_pages,
    append_and_select_chunk,
)
from relaytree.node.ingest.listeners.sessions import Session, log_rejection
from relaytree.node.ingest.listeners.udp_sockets import (
    decode_socket_address,
    open_address_socket,
    open_udp_socket,
    read_local_address,
    request_local_addresses,
    restrict_sender,
)
from relaytree.node.ingest.publishing import PublishingService, Sender, parse_role
from relaytree.node.interface import FrameSource
from relaytree.runtime.authorization import Permission
from relaytree.runtime.http import HANDLER_ERRORS, HttpError, describe_error

PASSPHRASE_FILE = "srt-passphrase.txt"  # In an origin's process directory.

_PASSPHRASE_SIZES = range(10, 80)
_KEY_VALUE_PREFIX = "#!::"  # Of a stream ID that follows SRT's access control guidelines.
_REJECTION_LOG_INTERVAL_S = 1.0  # A caller repeats its handshake several times a second.
_MAX_ADDRESS_COUNT = 16  # Of a wildcard URL. Each has its own threads in libsrt.
_EXPOSED_TOKEN_MESSAGE = (
    "the unencrypted stream ID has exposed a token that is also valid for HTTP, so rotate it; "
    "expected a token from `relaytree token issue publish --srt --channel CHANNEL`"
)
_messages = allocate_pages(MAX_POLL_BYTES)  # Of one connection in one poll.
_MESSAGES_ADDRESS = _messages.ctypes.data


class SrtSettings(NamedTuple):
    # Raises `HttpError` unless the token may publish the channel with that name. Any thread may call it.
    check_token: Callable[[str, str], Permission]
    process_directory: Path
    requires_encryption: bool  # Except on loopback. A stream ID then needs a token that only SRT accepts.


def parse_stream_id(stream_id: bytes, channel_name: str) -> tuple[str, Role]:
    """Return the token and the role. An error quotes no part of `stream_id`."""
    text = stream_id.decode(errors="replace")
    if not text.startswith(_KEY_VALUE_PREFIX):
        return text, "main"
    values = dict(item.partition("=")[::2] for item in text.removeprefix(_KEY_VALUE_PREFIX).split(","))
    if (values.get("m", "publish"), values.get("r", channel_name)) != ("publish", channel_name):
        raise InputError(f"the stream ID has another mode or resource; expected m=publish and r={channel_name}")
    try:
        return values.get("s", ""), parse_role(values.get("role", "main"))
    except InputError:
        raise InputError("the stream ID has an unknown role; expected main or backup") from None


class _Connection:
    def __init__(self, srt_socket: int, session: Session, monitored: MonitoredInput) -> None:
        self._library, self._socket, self._session = load_library(), srt_socket, session
        self._buffer, self._drop_count = PictureBuffer(), 0
        self._drained_time_s = time.monotonic()  # Of the latest poll that has read all messages that were due.
        self.is_draining = False  # The caller has closed, and its last messages are not due yet.
        self._tracking = monitored.track_counts(self._get_counts)
        self._tracking.__enter__()

    def poll_messages(self, ready_sockets: set[int], now_s: float) -> bool:
        """Return False once the connection or its publisher has ended."""
        if self._session.task.done():
            return False
        size, is_ended = 0, False
        if self._socket in ready_sockets or self.is_draining:
            size, is_closed = self._library.read_messages(self._socket, _MESSAGES_ADDRESS, MAX_POLL_BYTES)
            self.is_draining |= is_closed
            is_ended = is_closed and not self._library.has_unread_messages(self._socket)
        self._push_messages(size, now_s)
        if size + MAX_MESSAGE_SIZE <= MAX_POLL_BYTES:
            self._drained_time_s = now_s
        if is_ended:
            self._push_messages(0, math.inf)
        return not is_ended

    def close(self) -> None:
        self._tracking.__exit__(None, None, None)
        self._library.close_socket(self._socket)
        self._session.end_stream()

    def _push_messages(self, size: int, now_s: float) -> None:
        if chunk_size := append_and_select_chunk(self._buffer.address, _messages[:size], now_s):
            self._session.push_chunk(self._buffer.data[:chunk_size].tobytes(), self._drained_time_s)

    def _get_counts(self) -> dict[str, int]:
        self._drop_count = max(self._drop_count, self._library.read_drop_count(self._socket))
        return {"lost_datagrams": self._drop_count}


class _Endpoint(NamedTuple):
    """The listener at one local address."""

    srt_socket: int
    udp_socket: socket.socket
    connections: list[_Connection]


class SrtListener:
    """libsrt would answer from a wildcard socket with the route's address, which a caller of another one ignores.

    So that socket only learns the called addresses. Each gets its own listener, for the caller's repeated handshake.
    """

    def __init__(
        self, publishing: PublishingService, channel: int, name: str, url: InputUrl, settings: SrtSettings
    ) -> None:
        self._publishing, self._channel, self._channel_name = publishing, channel, name
        self._settings, self._requires_encryption = settings, settings.requires_encryption and not url.host.is_loopback
        self._loop, self._library = asyncio.get_running_loop(), load_library()
        self._url = url
        self._endpoints: dict[tuple[IpAddress, int], _Endpoint] = {}  # By address and scope ID, oldest first.
        self._wildcard_socket: socket.socket | None = None
        self._monitored, self._log_time_s = publishing.monitor.get_input(channel, "main"), -math.inf
        self._read_passphrase()
        with open_udp_socket(url) as udp_socket:
            if url.host.is_unspecified:
                request_local_addresses(udp_socket)
                self._wildcard_socket = udp_socket.dup()
                self._loop.add_reader(self._wildcard_socket, self._listen_at_called_address, self._wildcard_socket)
            else:
                self._endpoints[url.host, 0] = self._open_endpoint(udp_socket)

    def change_parameters(self, url: InputUrl) -> bool:
        """The connection of a caller that `url` excludes times out."""
        self._url = url
        for udp_socket in filter(
            None, (self._wildcard_socket, *(each.udp_socket for each in self._endpoints.values()))
        ):
            restrict_sender(udp_socket, None, url.source)
        return True

    def poll_connections(self, ready_sockets: set[int], now_s: float) -> None:
        for _, _, connections in self._endpoints.values():
            for connection in [item for item in connections if not item.poll_messages(ready_sockets, now_s)]:
                connections.remove(connection)
                connection.close()
        for endpoint in self._endpoints.values():
            if endpoint.srt_socket in ready_sockets:
                self._accept_caller(endpoint, now_s)

    def close(self) -> None:
        for endpoint in self._endpoints.values():
            self._close_endpoint(endpoint)
        if self._wildcard_socket is not None:
            self._loop.remove_reader(self._wildcard_socket)
            self._wildcard_socket.close()

    def _accept_caller(self, endpoint: _Endpoint, now_s: float) -> None:
        # A caller that reconnects would replace its previous connection, whose last messages are due before its first.
        if any(item.is_draining for each in self._endpoints.values() for item in each.connections):
            return
        if (caller := self._library.accept_caller(endpoint.srt_socket)) is not None:
            srt_socket, address, stream_id = caller
            token, role = parse_stream_id(stream_id, self._channel_name)
            sender = Sender("srt", _format_address(address), token, FrameSource(now_s))
            session = Session(self._publishing, self._channel_name, role, sender)
            monitored = self._publishing.monitor.get_input(self._channel, role)
            endpoint.connections.append(_Connection(srt_socket, session, monitored))

    def _listen_at_called_address(self, wildcard_socket: socket.socket) -> None:
        with suppress(OSError):  # The caller repeats its handshake.
            address = read_local_address(wildcard_socket)
            if address in self._endpoints or address[0].is_multicast:
                return
            with open_address_socket(wildcard_socket, self._url, *address) as udp_socket:
                self._endpoints[address] = self._open_endpoint(udp_socket)
            if len(self._endpoints) > _MAX_ADDRESS_COUNT:
                idle_address = next(key for key, endpoint in self._endpoints.items() if not endpoint.connections)
                self._close_endpoint(self._endpoints.pop(idle_address))

    def _open_endpoint(self, udp_socket: socket.socket) -> _Endpoint:
        return _Endpoint(self._library.open_listener(udp_socket.dup(), self._check_caller), udp_socket.dup(), [])

    def _close_endpoint(self, endpoint: _Endpoint) -> None:
        for connection in endpoint.connections:
            connection.close()
        self._library.close_socket(endpoint.srt_socket)
        endpoint.udp_socket.close()

    def _check_caller(self, srt_socket: int, address: bytes, stream_id: bytes) -> int | None:
        """Implements `CheckCaller`. libsrt then rejects a caller whose passphrase differs, or that alone has one."""
        try:
            token, _ = parse_stream_id(stream_id, self._channel_name)
            if not self._settings.check_token(token, self._channel_name).is_srt_only and self._requires_encryption:
                raise HttpError(403, "forbidden", _EXPOSED_TOKEN_MESSAGE)
            self._library.set_option(srt_socket, Option.PASSPHRASE, self._read_passphrase())
        except (*HANDLER_ERRORS, OSError) as cause:
            error = HttpError(
                *((503, "unavailable", str(cause)) if isinstance(cause, OSError) else describe_error(cause))
            )
            if (now_s := time.monotonic()) >= self._log_time_s + _REJECTION_LOG_INTERVAL_S:
                self._log_time_s = now_s
                self._loop.call_soon_threadsafe(self._record_rejection, _format_address(address), error)
            return error.status
        return None

    def _record_rejection(self, address: str, error: HttpError) -> None:
        log_rejection(self._channel_name, address, error)
        self._monitored.record_rejection(f"{address}: {error.message}")

    def _read_passphrase(self) -> bytes:
        """Return nothing if the origin has none. Each handshake reads the file, so a change requires no restart."""
        path = self._settings.process_directory / PASSPHRASE_FILE
        try:
            passphrase = path.read_text("utf-8-sig").strip().encode()
        except FileNotFoundError:
            if self._requires_encryption:
                raise OSError(
                    f"the cluster encrypts its publishers' streams; expected a passphrase in {path}"
                ) from None
            return b""
        except UnicodeDecodeError:
            raise OSError(f"{path} is not UTF-8 text") from None
        if len(passphrase) not in _PASSPHRASE_SIZES:
            raise OSError(f"{path} has {len(passphrase)} bytes; expected a passphrase of 10 to 79")
        return passphrase


def _format_address(socket_address: bytes) -> str:
    address, port = decode_socket_address(socket_address)
    return join_address(str(address), port)
