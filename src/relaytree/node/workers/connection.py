"""One client's socket, its encryption and the output that the kernel has not accepted."""

import asyncio
import math
import os
import socket
import struct
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING, Protocol

import msgspec

from relaytree.node.interface import Buffer
from relaytree.node.io.record_kernels import MAX_SEGMENT_BYTES
from relaytree.node.workers.messages import READ_WINDOW_BYTES, StreamFormat

if TYPE_CHECKING:
    from relaytree.node.io.tls.session import TlsSession

# tcpi_snd_mss, tcpi_unacked, tcpi_notsent_bytes and tcpi_snd_wnd of `struct tcp_info` (Linux 5.4).
_TCP_INFO = struct.Struct("=16xI4xI116xI80xI")
_ZERO_LINGER = struct.pack("ii", 1, 0)
# Key updates and empty records cost CPU time, but fill no read window. A record of one byte fits the second size.
_MAX_TLS_OVERHEAD_BYTES, _MAX_EXPANSION = 64 << 10, 32

# The plaintext of one write, which connections share. Its size bounds what a blocked one does not share.
Segment = Buffer


class Chunk(msgspec.Struct, eq=False, gc=False):
    """A frame or another part of a body. Only a live frame has `origin_time_s` and the next two fields."""

    data: bytes
    arrival_time_s: float
    origin_time_s: float = 0.0
    ingest_time_s: float = 0.0
    delay_bound_s: float = math.inf
    # The latest encoding that began with this chunk, and the other chunks in it.
    segments: Sequence[Segment] = ()
    following_chunks: "list[Chunk] | None" = None


def split_segments(data: bytes) -> list[Segment]:
    if len(data) <= MAX_SEGMENT_BYTES:
        return [data]
    view = memoryview(data)
    return [view[offset : offset + MAX_SEGMENT_BYTES] for offset in range(0, len(data), MAX_SEGMENT_BYTES)]


class ConnectionListener(Protocol):
    def handle_readable(self, connection: "Connection") -> None:
        """Call `read_data`, now or later."""

    def handle_writable(self, connection: "Connection") -> None:
        """Call `resume_writing`, now or later."""

    def handle_closed(self, connection: "Connection") -> None: ...


class Connection:
    __slots__ = (
        "_is_closing",
        "_is_read_deferred",
        "_is_read_pending",
        "_is_reset_on_close",
        "_is_watched",
        "_listener",
        "_loop",
        "_read_size_bytes",
        "_segments",
        "_socket",
        "_tls",
        "_tls_overhead_bytes",
        "_unsent",
        "chunks",
        "descriptor",
        "format",
        "id",
        "is_blocked",
        "is_buffering",
        "is_feed_late",
        "is_handshaking",
        "is_starting",
        "resume_time_s",
    )

    def __init__(
        self,
        connection_id: int,
        client_socket: socket.SocketType,
        tls: "TlsSession | None",
        listener: ConnectionListener,
    ) -> None:
        self.id, self.descriptor, self._tls, self._listener = connection_id, client_socket.fileno(), tls, listener
        self.is_blocked = False  # Output is queued until `resume_writing`, or the connection is closed.
        self.resume_time_s = 0.0  # Of the latest `resume_writing`.
        self.is_buffering = False  # The client has closed its receive window since the present backlog began.
        self.is_handshaking = False  # From the answer to its ClientHello until its first plaintext.
        # `OutputScheduler` owns these four.
        self.format: StreamFormat | None = None
        self.chunks: list[Chunk] = []
        self.is_starting = False  # The stream's cached frames have not all been written.
        self.is_feed_late = False  # By the feed's latest `late` record for the stream.
        self._socket = client_socket
        self._socket.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._unsent = b""  # Encrypted already. It precedes `_segments`.
        self._segments: list[Segment] = []
        self._read_size_bytes = self._tls_overhead_bytes = 0
        self._is_closing = self._is_read_deferred = self._is_reset_on_close = False
        self._is_read_pending = False  # From `handle_readable` until `read_data`.
        self._is_watched = False  # The event loop has a reader for the socket.
        self.resume_reading()

    def resume_reading(self) -> None:
        """Open the next read window, once the client has read the responses to its earlier requests."""
        self._read_size_bytes, self._is_read_deferred = 0, self.is_blocked
        if not self.is_blocked:
            self._set_watched(True)

    def read_data(self) -> bytes:
        """Return plaintext, or nothing. Close the connection at its end."""
        output, self._is_read_pending = b"", False
        try:
            if not (data := self._socket.recv(READ_WINDOW_BYTES)):
                self.abort()
            elif self._tls is not None:
                size_bytes, (data, output) = len(data), self._tls.decrypt_data(data)
                self._tls_overhead_bytes = max(self._tls_overhead_bytes + size_bytes - _MAX_EXPANSION * len(data), 0)
                if self._tls_overhead_bytes > _MAX_TLS_OVERHEAD_BYTES:
                    raise ConnectionAbortedError("the client's TLS records have no content")
        except BlockingIOError:
            data = b""
        except OSError:
            self._send_final_alert()
            self.abort()
            return b""
        self.is_handshaking = not data and (self.is_handshaking or bool(output))
        if output:
            self.send_encrypted(output)
        self._read_size_bytes += len(data)
        self._set_watched(self._read_size_bytes < READ_WINDOW_BYTES and self.descriptor >= 0)
        return data

    @property
    def key_address(self) -> int | None:
        """That of the sending `TrafficKey`; 0 without TLS, and None while only OpenSSL can encrypt."""
        if self._tls is None:
            return 0
        return None if self._tls.sending_key is None else self._tls.sending_key.address

    def send_segments(self, segments: Sequence[Segment]) -> None:
        for segment in segments:
            if self.is_blocked:
                self._segments.append(segment)
                continue
            try:
                self.send_encrypted(segment if self._tls is None else self._tls.encrypt_segment(segment))
            except ConnectionError:
                self.abort()

    def send_encrypted(self, data: Buffer) -> None:
        """Send or copy `data`."""
        if self.is_blocked:
            self._unsent += data
            return
        try:
            if (sent_bytes := os.writev(self.descriptor, (data,))) == len(data):
                return
        except BlockingIOError:
            sent_bytes = 0
        except OSError:
            self.abort()
            return
        self.is_blocked, self._unsent = True, bytes(data[sent_bytes:])
        self._loop.add_writer(self.descriptor, self._handle_writable)
        self.detect_buffering()

    def resume_writing(self) -> None:
        if self.descriptor < 0:
            return
        unsent, segments, self.resume_time_s = self._unsent, self._segments, time.monotonic()
        self.is_blocked, self._unsent, self._segments = False, b"", []
        if unsent:
            self.send_encrypted(unsent)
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
        if self.descriptor >= 0:
            self._set_watched(False)
            self._loop.remove_writer(self.descriptor)
            self._socket.close()
            self.descriptor, self.is_blocked = -1, True
            self._listener.handle_closed(self)

    def _read_tcp_info(self) -> tuple[int, ...]:
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))

    def _send_final_alert(self) -> None:
        if self._tls is not None and not self._is_reset_on_close:
            self.send_encrypted(self._tls.encrypt_final_alert())

    def _set_watched(self, is_watched: bool) -> None:
        if is_watched and not self._is_watched:
            self._loop.add_reader(self.descriptor, self._handle_readable)
        elif self._is_watched and not is_watched:
            self._loop.remove_reader(self.descriptor)
        self._is_watched = is_watched

    def _handle_readable(self) -> None:
        """The reader stays unless the read is late, because replacing it would cost more than the read."""
        if self._is_read_pending:
            self._set_watched(False)
        else:
            self._is_read_pending = True
            self._listener.handle_readable(self)

    def _handle_writable(self) -> None:
        self._loop.remove_writer(self.descriptor)
        self._listener.handle_writable(self)
