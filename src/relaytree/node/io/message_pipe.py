"""The messages between the relay process and its child processes."""

import asyncio
import struct
from collections.abc import Callable
from typing import Generic, TypeVar

import msgspec

_LENGTH_PREFIX = struct.Struct("=I")

_Received = TypeVar("_Received")


def encode_message(message: object) -> bytes:
    body = msgspec.msgpack.encode(message)
    return _LENGTH_PREFIX.pack(len(body)) + body


class MessagePipe(asyncio.Protocol, Generic[_Received]):
    """Length-prefixed messages on a Unix socket. Those that are sent before it is connected are queued."""

    def __init__(
        self,
        received_type: type[_Received],
        handle_message: Callable[[_Received], None],
        handle_close: Callable[[], None],
    ) -> None:
        self._decoder = msgspec.msgpack.Decoder(received_type)
        self._handle_message, self._handle_close = handle_message, handle_close
        self._input, self._early_output = bytearray(), bytearray()
        self._transport: asyncio.WriteTransport | None = None
        self._has_received = False
        self._backlog_bytes = 0  # At the previous `take_peer_progress`, and if there was any, the later output.

    def send_message(self, message: object) -> None:
        self.send_encoded(encode_message(message))

    def send_encoded(self, data: bytes) -> None:
        if self._transport is None:
            self._early_output += data
        elif not self._transport.is_closing():
            self._transport.write(data)
            self._backlog_bytes += len(data) if self._backlog_bytes else 0

    def take_peer_progress(self) -> bool:
        """Return whether, since the previous call, the peer has sent anything or has read from a full socket."""
        backlog_bytes = 0 if self._transport is None else self._transport.get_write_buffer_size()
        has_progressed = self._has_received or backlog_bytes < self._backlog_bytes
        self._has_received, self._backlog_bytes = False, backlog_bytes
        return has_progressed

    def connection_made(self, transport: asyncio.WriteTransport) -> None:  # type: ignore[override]
        self._transport = transport
        self.send_encoded(bytes(self._early_output))

    def data_received(self, data: bytes) -> None:
        buffer, self._has_received = self._input, True
        buffer += data
        while len(buffer) >= _LENGTH_PREFIX.size:
            end = _LENGTH_PREFIX.size + _LENGTH_PREFIX.unpack_from(buffer)[0]
            if end > len(buffer):
                break
            message = self._decoder.decode(buffer[_LENGTH_PREFIX.size : end])
            del buffer[:end]
            self._handle_message(message)

    def connection_lost(self, exception: Exception | None) -> None:
        self._handle_close()
