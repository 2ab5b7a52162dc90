"""Management connections between two nodes. They use the data address, but are no overlay link and carry no frames.

The client sends a hello and one request. Each message is sealed under the link secret and all earlier bytes. The server
acts only once the client has sealed a message after one of the server's, which no recording can contain.
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from relaytree.node.core.links.handshake import Handshake, Hello
from relaytree.node.core.wire import LinkProtocolError
from relaytree.node.timing import CHILD_TIMEOUT_S
from relaytree.runtime.messages import MessageError, encode_message, read_message
from relaytree.runtime.streams import Streams, open_streams

_MAX_MESSAGE_BYTES = 256 << 10
MAX_BATCH_COUNT = 8192  # The entries of this many channels fit one message.
_bytes_decoder = msgspec.msgpack.Decoder(bytes)
_empty_decoder = msgspec.msgpack.Decoder(None)
_Message = TypeVar("_Message")


class TunnelRequest(msgspec.Struct, tag=True):
    site: str  # Of the node that reaches no leader.
    hop_count: int  # The nodes that the tunnel has passed.


class PingRequest(msgspec.Struct, tag=True):
    pass


class StandbyRequest(msgspec.Struct, tag=True):
    origin: int  # The requesting node.


class UsedNumbersRequest(msgspec.Struct, tag=True):
    """Batches with the HLS numbers and the table versions of the sender's channels follow."""


class SwitchoverRequest(msgspec.Struct, tag=True):
    """Maps from channel to the epoch of its switchover follow, and each is answered with new `FinalSequence`s."""

    successor: int  # The requesting node.


class RedirectNotice(msgspec.Struct, tag=True):
    redirect_count: int  # The viewers that the sender has redirected to the receiver since its previous notice.


class SessionQuery(msgspec.Struct, tag=True):
    """Answered with whether the HLS session is open. An edge that has just restarted gives no answer."""

    session_id: bytes
    start_time_s: int


class SessionUsage(msgspec.Struct, tag=True):
    """Answered with the ids of the HLS sessions that the receiver does not have."""

    durations_s: list[
        tuple[bytes, int, float]
    ]  # The session's id, a channel, and the media that the sender has served.


Request = (
    SessionQuery
    | SessionUsage
    | RedirectNotice
    | TunnelRequest
    | PingRequest
    | StandbyRequest
    | SwitchoverRequest
    | UsedNumbersRequest
)
# These save the round trip of a challenge. A ping has no effect, and a tunnel opens only after the client's acceptance.
_UNCHALLENGED_REQUESTS = (PingRequest, TunnelRequest)


class PeerConnection:
    def __init__(self, streams: Streams, exchange: Handshake) -> None:
        self.streams, self._send_exchange, self._receive_exchange = streams, exchange, exchange
        self.round_trip_s = 0.0  # At the client, from the request to its challenge.

    def enable_full_duplex(self, is_client: bool) -> None:
        """Give each direction its own keys, so that messages may cross. Both ends call this after the request."""
        labels = (b"client", b"server") if is_client else (b"server", b"client")
        self._send_exchange, self._receive_exchange = map(self._send_exchange.fork_transcript, labels)

    def send_message(self, message: object) -> None:
        if self.streams.writer.is_closing():
            raise ConnectionResetError("the connection was closed")
        self.streams.writer.write(encode_message(self._send_exchange.seal_message(msgspec.msgpack.encode(message))))

    async def receive_message(self, decoder: "msgspec.msgpack.Decoder[_Message]") -> _Message:
        data = await read_message(self.streams.reader, _bytes_decoder, _MAX_MESSAGE_BYTES)
        try:
            return decoder.decode(self._receive_exchange.open_message(data))
        except (LinkProtocolError, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise MessageError(f"a message is invalid: {error}") from error

    def close(self) -> None:
        self.streams.writer.transport.abort()


class PeerService:
    _request_decoder: "msgspec.msgpack.Decoder[object]" = msgspec.msgpack.Decoder(Request)

    def __init__(self, link_secret: bytes, source_host: str | None) -> None:
        self.handlers: dict[type, Callable[[PeerConnection, Any], Awaitable[None]]] = {}  # By the request's type.
        self.link_secret, self.source_host = link_secret, source_host

    async def send_request(self, name: str, address: str, request: Request) -> PeerConnection:
        streams, exchange = await open_streams(address, self.source_host), Handshake(self.link_secret, name)
        if not streams.writer.is_closing():
            streams.writer.write(exchange.create_hello(Hello(False, 0, 0, is_management=True)))
        connection = PeerConnection(streams, exchange)
        with contextlib.ExitStack() as stack:
            stack.callback(connection.close)
            connection.send_message(request)
            if not isinstance(request, _UNCHALLENGED_REQUESTS):
                send_time_s = time.monotonic()
                await connection.receive_message(_empty_decoder)
                connection.round_trip_s = time.monotonic() - send_time_s
                connection.send_message(None)
            stack.pop_all()
        return connection

    async def serve_connection(self, tcp_socket: socket.socket, exchange: Handshake) -> None:
        """Answer the request that follows a verified hello, and close `tcp_socket`."""
        with contextlib.suppress(OSError):
            streams = Streams(*await asyncio.open_connection(sock=tcp_socket))
            with contextlib.closing(PeerConnection(streams, exchange)) as connection:
                async with asyncio.timeout(CHILD_TIMEOUT_S):
                    request = await connection.receive_message(self._request_decoder)
                    if not isinstance(request, _UNCHALLENGED_REQUESTS):
                        connection.send_message(None)
                        await connection.receive_message(_empty_decoder)
                if isinstance(request, PingRequest):
                    connection.send_message(None)
                elif (handler := self.handlers.get(type(request))) is not None:
                    await handler(connection, request)
