"""Commands from the relay process to a worker, and the worker's events. Both sides read the same monotonic clock.

All worker processes receive the same commands, and each ignores the connections of the others.
"""

import asyncio
import struct
from collections.abc import Callable
from typing import Generic, TypeVar

import msgspec

from relaytree.model.refusal import Refusal

# A worker stops reading a connection after this many bytes, until `ResumeReading`.
READ_WINDOW_BYTES = 8 << 10
_LENGTH_PREFIX = struct.Struct("=I")

# A whole record: itself within one process, and otherwise its offset in the `FrameStore`.
RecordReference = memoryview | int

_Received = TypeVar("_Received")


class _Message(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class SetCertificate(_Message):
    pem: bytes


class Adopt(_Message):
    """The descriptors are in the next message of the descriptor socket of process `pid`."""

    pid: int
    connection_ids: list[int]


class Write(_Message):
    connection_id: int
    data: bytes


class ResumeReading(_Message):
    connection_id: int


class Close(_Message):
    """Close the connection after its output."""

    connection_id: int


class StreamFormat(msgspec.Struct, frozen=True, array_like=True, gc=False):
    is_chunked: bool
    record_offset: int  # The viewer gets each record from this offset.
    delay_bound_s: float
    frame_interval_s: float
    rate_kbps: float


class StartStream(_Message):
    """The response headers have been written. `cached_output` has the records, and other bytes, that begin the body."""

    connection_id: int
    format: StreamFormat
    cached_output: list[RecordReference | tuple[bytes]]


class WriteFrame(_Message):
    """All of the streams have the same format."""

    connection_ids: list[int]
    record: RecordReference


class WriteToStream(_Message):
    connection_id: int
    data: bytes


class EndStream(_Message):
    """Replace the queued output by `data`. It may have waited through a pause, and the viewer resumes before it."""

    connection_id: int
    data: bytes


class RequestReport(_Message):
    number: int


class Received(_Message):
    connection_id: int
    data: bytes


class Closed(_Message):
    connection_id: int


class StreamFailed(_Message):
    """The worker writes no more frames to the stream, and waits for `EndStream`."""

    connection_id: int
    refusal: Refusal


class Report(_Message):
    """What happened since the previous report. The worker has copied every record that preceded request `number`."""

    number: int
    busy_share: float  # Of the time, spent on live output. It includes waiting for a CPU, and is smoothed.
    background_duration_s: float  # Spent on handshakes, answers and cached frames.
    batching_s: float
    min_lag_s: float  # The shortest time for which due output waited.
    start_lag_s: float  # For how long the next stream's cached frames have waited for their turn.
    live_share: float  # Of the streams: those that are neither starting nor blocked, and so cause `busy_share`.
    sampled_count: int  # Of streams' sockets.
    congested_count: int
    sent_bytes: int
    delay_frame_counts: list[int]
    delay_sum_s: float


Command = (
    WriteFrame
    | WriteToStream
    | Write
    | StartStream
    | EndStream
    | Close
    | ResumeReading
    | Adopt
    | SetCertificate
    | RequestReport
)
Event = Received | Closed | StreamFailed | Report


class CommandBatch(msgspec.Struct, array_like=True, gc=False):
    time_s: float  # Of the first command.
    commands: list[Command]
    send_time_s: float = 0.0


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
