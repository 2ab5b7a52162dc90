"""One client's socket, its encryption and the output that the kernel has not accepted."""

import asyncio
import os
import socket
import struct
from collections.abc import Sequence
from typing import TYPE_CHECKING, Protocol

import msgspec

from relaytree.node.interface import Buffer
from relaytree.node.workers.messages import READ_WINDOW_BYTES, StreamFormat

if TYPE_CHECKING:
    from relaytree.node.io.tls.records import PlainRecords, RecordSealer
    from relaytree.node.io.tls.session import TlsSession

# The most that is encrypted at once, which bounds the output that a blocked connection does not share with others.
# It is at most `records.MAX_SPLIT_BYTES`.
MAX_SEGMENT_BYTES = 192 << 10
# tcpi_snd_mss, tcpi_unacked, tcpi_notsent_bytes and tcpi_snd_wnd of `struct tcp_info` (Linux 5.4).
_TCP_INFO = struct.Struct("=16xI4xI116xI80xI")
_ZERO_LINGER = struct.pack("ii", 1, 0)


class Segment(msgspec.Struct, gc=False):
    """The plaintext of one write, which connections share."""

    data: bytes
    records: "PlainRecords | None" = None


class Chunk(msgspec.Struct, eq=False, gc=False):
    """A frame or another part of a body. `origin_time_s` is 0 unless it is a live frame."""

    data: bytes
    arrival_time_s: float
    origin_time_s: float = 0.0
    # The latest encoding that began with this chunk, and the other chunks in it.
    segments: Sequence[Segment] = ()
    following_chunks: "list[Chunk] | None" = None


def split_segments(data: bytes) -> list[Segment]:
    if len(data) <= MAX_SEGMENT_BYTES:
        return [Segment(data)]
    return [Segment(data[offset : offset + MAX_SEGMENT_BYTES]) for offset in range(0, len(data), MAX_SEGMENT_BYTES)]


class ConnectionListener(Protocol):
    def handle_readable(self, connection: "Connection") -> None:
        """Call `read_data`, now or later."""

    def handle_writable(self, connection: "Connection") -> None:
        """Call `resume_writing`, now or later."""

    def handle_closed(self, connection: "Connection") -> None: ...


class Connection:
    __slots__ = (
        "_descriptor",
        "_is_closing",
        "_is_read_deferred",
        "_is_reset_on_close",
        "_listener",
        "_loop",
        "_read_size_bytes",
        "_sealer",
        "_segments",
        "_socket",
        "_tls",
        "_unsent",
        "chunks",
        "format",
        "id",
        "is_blocked",
        "is_buffering",
        "is_handshaking",
        "is_starting",
    )

    def __init__(
        self, connection_id: int, descriptor: int, tls: "TlsSession | None", listener: ConnectionListener
    ) -> None:
        self.id, self._descriptor, self._tls, self._listener = connection_id, descriptor, tls, listener
        self.is_blocked = False  # Output is queued until `resume_writing`, or the connection is closed.
        self.is_buffering = False  # The client has closed its receive window since the present backlog began.
        self.is_handshaking = False  # From the answer to its ClientHello until its first plaintext.
        # `OutputScheduler` owns these three.
        self.format: StreamFormat | None = None
        self.chunks: list[Chunk] = []
        self.is_starting = False  # The stream's cached frames have not all been written.
        self._socket = socket.SocketType(fileno=descriptor)
        self._socket.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._sealer: RecordSealer | None = None  # Of `_tls`.
        self._unsent = b""  # Encrypted already. It precedes `_segments`.
        self._segments: list[Segment] = []
        self._read_size_bytes = 0
        self._is_closing = self._is_read_deferred = self._is_reset_on_close = False
        self.resume_reading()

    def resume_reading(self) -> None:
        """Open the next read window, once the client has read the responses to its earlier requests."""
        self._read_size_bytes, self._is_read_deferred = 0, self.is_blocked
        if not self.is_blocked:
            self._loop.add_reader(self._descriptor, self._handle_readable)

    def read_data(self) -> bytes:
        """Return plaintext, or nothing. Close the connection at its end."""
        output = b""
        try:
            if not (data := self._socket.recv(READ_WINDOW_BYTES)):
                self.abort()
            elif self._tls is not None:
                data, output = self._tls.decrypt_data(data)
        except BlockingIOError:
            data = b""
        except OSError:
            self._send_final_alert()
            self.abort()
            return b""
        self.is_handshaking = not data and (self.is_handshaking or bool(output))
        if output:
            self._send_data(output)
        self._read_size_bytes += len(data)
        if self._read_size_bytes < READ_WINDOW_BYTES and self._descriptor >= 0:
            self._loop.add_reader(self._descriptor, self._handle_readable)
        return data

    def send_segments(self, segments: Sequence[Segment]) -> None:
        for segment in segments:
            if self.is_blocked:
                self._segments.append(segment)
            elif (sealer := self._sealer) is not None:
                if (records := segment.records) is None:
                    records = segment.records = sealer.split_records(segment.data)
                if sealer.is_key_update_due:
                    self._send_data(sealer.seal_key_update())
                sealer.seal_records(records)
                self._send_buffers(records.buffers, records.size_bytes)
            elif self._tls is None:
                self._send_buffers((segment.data,), len(segment.data))
            else:
                try:
                    self._send_data(self._tls.encrypt_data(segment.data))
                except ConnectionError:
                    self.abort()
                self._sealer = self._tls.sealer

    def send_body(self, data: Buffer, is_chunked: bool) -> None:
        """Write a part of the body that no other connection shares."""
        header, trailer = (b"%x\r\n" % len(data), b"\r\n") if is_chunked else (b"", b"")
        if self._tls is None:
            self._send_buffers((header, data, trailer), len(header) + len(data) + len(trailer))
        else:
            self.send_segments(split_segments(b"".join((header, data, trailer))))

    def resume_writing(self) -> None:
        if self._descriptor < 0:
            return
        unsent, segments = self._unsent, self._segments
        self.is_blocked, self._unsent, self._segments = False, b"", []
        if unsent:
            self._send_data(unsent)
        self.send_segments(segments)
        if self._is_closing:
            self.close()
        elif self._is_read_deferred:
            self.resume_reading()

    def count_congested_bytes(self) -> int:
        """Return the bytes that wait in the kernel for the network; none if they wait for the client to read."""
        segment_size, unacknowledged_count, unsent_bytes, window = self._read_tcp_info()
        return int(unsent_bytes) if window > (unacknowledged_count + 2) * segment_size else 0

    def detect_buffering(self) -> None:
        if not self.is_buffering:
            segment_size, _, _, window = self._read_tcp_info()
            self.is_buffering = window < segment_size

    def enable_reset_on_close(self) -> None:
        """Make every close an error for the peer, also that by the kernel after the death of this process."""
        self._is_reset_on_close = True
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ZERO_LINGER)

    def close(self) -> None:
        """Close the connection after its queued output."""
        self._is_closing = True
        if not self.is_blocked:
            self._send_final_alert()
            self.abort()

    def abort(self) -> None:
        if self._descriptor >= 0:
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._socket.close()
            self._descriptor, self.is_blocked = -1, True
            self._listener.handle_closed(self)

    def _read_tcp_info(self) -> tuple[int, ...]:
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))

    def _send_final_alert(self) -> None:
        if self._tls is not None and not self._is_reset_on_close:
            self._send_data(self._tls.encrypt_final_alert())

    def _send_data(self, data: bytes) -> None:
        self._send_buffers((data,), len(data))

    def _send_buffers(self, buffers: Sequence[Buffer], size_bytes: int) -> None:
        """Send or copy `buffers`, which are encrypted already and have `size_bytes` in total."""
        if self.is_blocked:
            self._unsent += b"".join(buffers)
            return
        try:
            if (sent_bytes := os.writev(self._descriptor, buffers)) == size_bytes:
                return
        except BlockingIOError:
            sent_bytes = 0
        except OSError:
            self.abort()
            return
        self.is_blocked, self._unsent = True, b"".join(buffers)[sent_bytes:]
        self._loop.add_writer(self._descriptor, self._handle_writable)
        self.detect_buffering()

    def _handle_readable(self) -> None:
        self._loop.remove_reader(self._descriptor)
        self._listener.handle_readable(self)

    def _handle_writable(self) -> None:
        self._loop.remove_writer(self._descriptor)
        self._listener.handle_writable(self)
