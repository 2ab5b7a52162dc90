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
        self.send_encoded: Callable[[bytes], None] = self._early_output.extend

    def send_message(self, message: object) -> None:
        self.send_encoded(encode_message(message))

    def connection_made(self, transport: asyncio.WriteTransport) -> None:  # type: ignore[override]
        self.send_encoded = lambda data: None if transport.is_closing() else transport.write(data)
        self.send_encoded(bytes(self._early_output))

    def data_received(self, data: bytes) -> None:
        buffer = self._input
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
