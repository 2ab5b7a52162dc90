"""Writing viewers' responses: shared frame bytes go directly to transports, in slices that keep the event loop free."""

import asyncio
import functools
import os
import socket
import time
from collections import Counter, deque
from collections.abc import Callable

import msgspec

from relaytree.model.records import KEYFRAME_FLAG, RECORD_HEADER, GapPayload, RecordKind, encode_record
from relaytree.model.refusal import Refusal
from relaytree.node.ingest.mpegts import NULL_PACKET
from relaytree.node.interface import RECORD_OFFSET, Buffer
from relaytree.node.io.connections import TCP_NOTSENT_LOWAT
from relaytree.node.viewers.ordering import Gap

# A viewer is too slow if bytes that were queued this long ago are still in the process, or if this many bytes are.
MAX_BACKLOG_AGE_S = 2.5
MAX_BACKLOG_SIZE_BYTES = 32 << 20
# The kernel closes a connection that accepts nothing for this long. Until then a stalled viewer can read `end`.
STALLED_CONNECTION_TIMEOUT_S = 120.0

# Keeps a stalled viewer's backlog in the process, where it is measured and shared, instead of in the kernel.
_MAX_UNSENT_KERNEL_BYTES = 128 << 10
# One slice of writes takes about 1 ms; a write costs as much as copying `_WRITE_COST_BYTES`.
_SLICE_SIZE_BYTES = 2 << 20
_WRITE_COST_BYTES = 24 << 10
_KEEPALIVE_RECORD = encode_record(RecordKind.KEEPALIVE)


class BodyEncoder:
    """Encodes output for one response format. The viewers of a channel share the encoding of its latest frame."""

    __slots__ = ("_encoded_frame", "_frame", "_is_chunked", "_offset", "_wrapped_frame", "_wrapped_parts")

    def __init__(self, offset: int, is_chunked: bool) -> None:
        self._offset, self._is_chunked = offset, is_chunked
        self._wrapped_frame: Buffer = b""
        self._wrapped_parts: tuple[Buffer, ...] = ()
        self._frame: Buffer = b""
        self._encoded_frame = b""

    def encode_frame(self, frame: Buffer) -> bytes:
        if frame is not self._frame:
            self._frame, self._encoded_frame = frame, self.encode_data(memoryview(frame)[self._offset :])
        return self._encoded_frame

    def wrap_frame(self, frame: Buffer) -> tuple[Buffer, ...]:
        """Return the encoding without a copy. A view per viewer would cause garbage collections of about 100 ms."""
        if frame is not self._wrapped_frame:
            self._wrapped_frame, self._wrapped_parts = frame, self.wrap_data(frame[self._offset :])
        return self._wrapped_parts

    def encode_data(self, data: Buffer) -> bytes:
        return b"".join(self.wrap_data(data))

    def wrap_data(self, data: Buffer) -> tuple[Buffer, ...]:
        return (b"%x\r\n" % len(data), data, b"\r\n") if self._is_chunked else (data,)


class OutputScheduler:
    """Flushes responses in FIFO order, one slice per loop iteration, so that overlay links are served in between.

    A response that waits for its turn accumulates frames, so the number of system calls falls as the load rises.
    """

    def __init__(self) -> None:
        self.sent_bytes = 0
        self.gap_count = 0
        self.end_counts: Counter[str] = Counter()
        self._loop = asyncio.get_running_loop()
        self._queue: deque[RecordResponse] = deque()
        self.get_encoder = functools.cache(BodyEncoder)

    def schedule_flush(self, response: "RecordResponse") -> None:
        if not self._queue:
            self._loop.call_soon(self._flush_slice)
        self._queue.append(response)

    def _flush_slice(self) -> None:
        cost_bytes = 0
        while self._queue and cost_bytes < _SLICE_SIZE_BYTES:
            size_bytes = self._queue.popleft().flush()
            self.sent_bytes += size_bytes
            cost_bytes += size_bytes + _WRITE_COST_BYTES
        if self._queue:
            self._loop.call_soon(self._flush_slice)


class RecordResponse:
    """The `Sink` of a frames request. Output is queued until `attach_transport` provides the transport.

    `check_stall` is called before each write, and closes the response if the process was paused for too long.
    """

    content_type = "application/octet-stream"
    _frame_offset = RECORD_OFFSET

    def __init__(self, scheduler: OutputScheduler, is_chunked: bool, check_stall: Callable[[], None]) -> None:
        self.decided = asyncio.Event()  # Set by the first write, or by a refusal.
        self.closed = asyncio.Event()
        self.refusal: Refusal | None = None  # Set if the response was closed before its first write.
        self._scheduler, self._check_stall = scheduler, check_stall
        self._transport: asyncio.WriteTransport | None = None
        self._encoder = scheduler.get_encoder(self._frame_offset, is_chunked)
        self._is_closed = False
        self._descriptor: int | None = None  # Of the socket, unless the transport encrypts.
        self._is_direct = False  # Frames go to `_descriptor` without a copy, because the transport has no backlog.
        self._parts: list[Buffer] = []
        self._written_bytes = 0
        self._checkpoint_bytes = 0  # The value of `_written_bytes` at `_checkpoint_time_s`.
        self._checkpoint_time_s = 0.0

    def attach_transport(self, transport: asyncio.WriteTransport) -> None:
        """Start to write to `transport`, on which the response headers have been sent."""
        connection = transport.get_extra_info("socket")
        connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, _MAX_UNSENT_KERNEL_BYTES)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(STALLED_CONNECTION_TIMEOUT_S * 1000))
        self._transport = transport
        if transport.get_extra_info("sslcontext") is None:
            self._descriptor = connection.fileno()
        self._scheduler.schedule_flush(self)

    def write_frame(self, frame: Buffer) -> None:
        if self._is_direct:
            self._add_parts(self._encoder.wrap_frame(frame))
        else:
            self._add_parts((self._encoder.encode_frame(frame),))

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._scheduler.gap_count += 1
        payload = msgspec.json.encode(GapPayload(gap.last_sequence, reason))
        self._write_data(encode_record(RecordKind.GAP, payload, sequence=gap.first_sequence))

    def write_keepalive(self) -> None:
        self._write_data(_KEEPALIVE_RECORD)

    def close(self, refusal: Refusal) -> None:
        if self._is_closed:
            return
        if self.decided.is_set():
            self._scheduler.end_counts[refusal.reason] += 1
            self._parts.clear()  # They may have waited through a pause. The viewer resumes before them.
            self._write_end(refusal)
        else:
            self.refusal = refusal
            self.decided.set()
        self._is_closed = True
        self.closed.set()

    def flush(self) -> int:
        """Write the queued output, and return its size."""
        transport, parts = self._transport, self._parts
        if not parts or transport is None or transport.is_closing():
            return 0
        backlog_bytes = transport.get_write_buffer_size()
        self._check_stall()  # As late as possible, because a pause after it lets `parts` through.
        sent_bytes = 0 if backlog_bytes or self._descriptor is None else _write_parts(self._descriptor, parts)
        size_bytes = sum(map(len, parts))
        if sent_bytes < size_bytes:
            # A backlog must hold no view of a received frame. From here on it holds copies that viewers share.
            transport.writelines([b"".join(parts)[sent_bytes:]] if self._is_direct or sent_bytes else parts)
        self._is_direct = sent_bytes == size_bytes
        parts.clear()
        if backlog_bytes:
            self._check_backlog(backlog_bytes)
        self._written_bytes += size_bytes
        return size_bytes

    def _check_backlog(self, backlog_bytes: int) -> None:
        now_s = time.monotonic()
        if backlog_bytes > MAX_BACKLOG_SIZE_BYTES:
            self._close_slow_viewer(backlog_bytes)
        elif self._written_bytes - backlog_bytes >= self._checkpoint_bytes or not self._checkpoint_time_s:
            self._checkpoint_bytes, self._checkpoint_time_s = self._written_bytes, now_s
        elif now_s - self._checkpoint_time_s > MAX_BACKLOG_AGE_S:
            self._close_slow_viewer(backlog_bytes)

    def _close_slow_viewer(self, backlog_bytes: int) -> None:
        limits = f"{MAX_BACKLOG_AGE_S:g} s and {MAX_BACKLOG_SIZE_BYTES} bytes"
        self.close(Refusal("slow_viewer", f"the viewer is {backlog_bytes} bytes behind; the limits are {limits}"))

    def _write_end(self, refusal: Refusal) -> None:
        self._write_data(encode_record(RecordKind.END, msgspec.json.encode(refusal)))

    def _write_data(self, data: bytes) -> None:
        self._add_parts((self._encoder.encode_data(data),))

    def _add_parts(self, parts: tuple[Buffer, ...]) -> None:
        if self._is_closed:
            return
        if not self._parts:
            if self._transport is None:
                self.decided.set()
            else:
                self._scheduler.schedule_flush(self)
        self._parts += parts


def _write_parts(descriptor: int, parts: list[Buffer]) -> int:
    """Return the number of bytes that the kernel accepted. The transport meets any error again, and handles it."""
    try:
        return os.writev(descriptor, parts)
    except OSError:
        return 0


class TransportStreamResponse(RecordResponse):
    """The `Sink` of a stream.ts request: payloads only. After a gap it resumes at a keyframe."""

    content_type = "video/mp2t"
    _frame_offset = RECORD_OFFSET + RECORD_HEADER.size
    _requires_keyframe = False

    def write_frame(self, frame: Buffer) -> None:
        if self._requires_keyframe and not frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG:
            return
        self._requires_keyframe = False
        if len(frame) > self._frame_offset:  # An empty HTTP chunk would end the response.
            super().write_frame(frame)

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._scheduler.gap_count += 1
        self._requires_keyframe = True

    def write_keepalive(self) -> None:
        if self.decided.is_set():
            self._write_data(NULL_PACKET)

    def _write_end(self, refusal: Refusal) -> None:
        """MPEG-TS has no end record; the response just ends."""
