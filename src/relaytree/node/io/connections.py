"""Non-blocking TCP connections, plain and with TLS.

They bypass asyncio's transports because the shaper must know exactly when, and how many, bytes reach the kernel.
"""

import asyncio
import contextlib
import functools
import math
import os
import select
import socket
import struct
from array import array
from collections.abc import Callable, Sequence
from pathlib import Path

from relaytree.node.core.buffers.send_queue import NO_QUEUE, SENT_SIZE
from relaytree.node.core.links.shaper import TcpWindow
from relaytree.node.interface import Buffer
from relaytree.node.io.socket_state import SocketState
from relaytree.node.io.writer import BatchWriter

READ_EVENTS = select.EPOLLIN | select.EPOLLRDHUP
TCP_KEEPALIVE_IDLE_S = 60
# From linux/tcp.h. A Python that was built against old headers, as conda-forge's is, lacks it in `socket`.
TCP_NOTSENT_LOWAT = 25
TCP_CC_INFO = 26
TCP_RTO_MIN_US = 45  # Since Linux 6.15. It also bounds the socket's own delayed acknowledgements.
# With the default of 200 ms, two lost packets on a thin link exceed the delay bound. See journal/many-machines.md.
MIN_RETRANSMISSION_TIMEOUT_US = 20_000
MAX_UNPACED_ROUND_TRIP_US = 200
BBR_RESTART_INTERVAL_S = 5.0  # Half of the time from a start of BBR to its first PROBE_RTT phase.
_TCP_INFO_ROUND_TRIP = struct.Struct("=148xI")  # tcpi_min_rtt
BBR_CHECK_INTERVAL_S = 0.1
_BBR_INFO = struct.Struct("=II4xI4x")  # tcp_bbr_info: bbr_bw_lo, bbr_bw_hi, bbr_pacing_gain
_MIN_STARTUP_PACING_GAIN = 2 << 8
_MAX_JUMBO_FRAME_BYTES = 9216
# tcpi_ca_state, _rto, _snd_mss, _unacked, _last_data_sent, _rtt, _snd_ssthresh, _snd_cwnd, _notsent_bytes, _min_rtt
# and _snd_wnd
_TCP_INFO_WINDOW = struct.Struct("=xB6xI4xI4xI16xI20xI4xII60xII76xI")
_INITIAL_WINDOW_SEGMENT_COUNT = 10


def get_congestion_control(tcp_socket: socket.socket) -> bytes:
    return tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0")


def _uses_bbr(tcp_socket: socket.socket) -> bool:
    return get_congestion_control(tcp_socket).startswith(b"bbr")


def avoid_pacing(listener: socket.socket) -> bytes | None:
    """If the default congestion control paces, make accepted sockets start with Reno, and return the default.

    BBR arms a timer for each 64 KiB, and a socket that began with BBR keeps doing so. See journal/zero-copy-output.md.
    """
    default = get_congestion_control(listener)
    if not default.startswith(b"bbr"):
        return None
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    return default


def restore_pacing(tcp_socket: socket.socket, congestion_control: bytes) -> bool:
    """Give an accepted socket `congestion_control` and return True, unless its round trip is a local network's."""
    (round_trip_us,) = _TCP_INFO_ROUND_TRIP.unpack(
        tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_ROUND_TRIP.size)
    )
    if 0 < round_trip_us <= MAX_UNPACED_ROUND_TRIP_US:
        return False
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control)
    return True


def restart_bbr(tcp_socket: socket.socket) -> None:
    """If `tcp_socket` uses BBR, return it to the STARTUP phase. The congestion window stays.

    Every 10 s, PROBE_RTT would limit a link that is never idle to four segments in flight for 200 ms, which is half of
    the delay bound. See journal/many-machines.md.
    """
    if (congestion_control := get_congestion_control(tcp_socket)).startswith(b"bbr"):
        for name in (b"reno", congestion_control):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)


def is_bbr_limited_below(tcp_socket: socket.socket, rate_kbps: float) -> bool:
    """Return whether BBR has left its STARTUP phase with a bandwidth estimate below `rate_kbps`.

    After a loss in a quiet scene, that estimate is the scene's rate, and grows by only 25% in eight round trips. See
    journal/admission-by-lasting-evidence.md.
    """
    state = tcp_socket.getsockopt(socket.IPPROTO_TCP, TCP_CC_INFO, _BBR_INFO.size)
    low_bytes_per_s, high_bytes_per_s, pacing_gain = _BBR_INFO.unpack(state)
    return bool(pacing_gain < _MIN_STARTUP_PACING_GAIN and high_bytes_per_s << 32 | low_bytes_per_s < 125 * rate_kbps)


@functools.cache
def read_idle_restart_setting() -> bool:
    """Return whether the kernel reduces the congestion window of an idle connection. That is its default."""
    with contextlib.suppress(OSError):
        return Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle").read_text().strip() != "0"
    return True


def get_full_packet_size(tcp_socket: socket.socket) -> int:
    """Return the payload of the largest packet of `tcp_socket`, or 0 on a loopback device, which drops none."""
    size = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
    return size if size <= _MAX_JUMBO_FRAME_BYTES else 0


class PlainConnection:
    """Implements `shaper.Connection`. An error in a write is not reported, because the next read repeats it."""

    __slots__ = ("close_callback", "epoll", "handle", "socket", "state", "writer")
    record_size_bytes, record_overhead_bytes = 1, 0

    def __init__(self, tcp_socket: socket.socket) -> None:
        self.socket = tcp_socket
        self.close_callback: Callable[[], None] = lambda: None
        # These two are set once the handshake is complete.
        self.epoll: select.epoll | None = None
        self.writer: BatchWriter | None = None
        self.state = SocketState()
        self.state.descriptor, self.handle = tcp_socket.fileno(), self.state.address
        tcp_socket.setblocking(False)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # An idle standby link carries no heartbeat. The kernel's probes keep it in the tables of firewalls.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, TCP_KEEPALIVE_IDLE_S)
        with contextlib.suppress(OSError):  # docs/deployment.md has the equivalent for older kernels.
            tcp_socket.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_US)

    async def connect(self, address: tuple[str, int]) -> None:
        """`address` has an IP address. The event loop's own method would pass it to a resolver thread."""
        loop, is_writable = asyncio.get_running_loop(), asyncio.Event()
        with contextlib.suppress(BlockingIOError):
            self.socket.connect(address)
        loop.add_writer(self.socket.fileno(), is_writable.set)
        try:
            await is_writable.wait()
        finally:
            loop.remove_writer(self.socket.fileno())
        if error_number := self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error_number, os.strerror(error_number))

    async def read_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            data += await self._read_some(size - len(data))
        return data

    async def write_all(self, data: bytes) -> None:
        await asyncio.get_running_loop().sock_sendall(self.socket, data)

    def set_writer(self, writer: BatchWriter) -> None:
        self.writer, writer.connections[self.handle] = writer, self

    def send_buffers(self, buffers: Sequence[Buffer]) -> int:
        assert self.writer is not None
        self.writer.send_writes(write := array("q", [self.handle, len(buffers), NO_QUEUE, 0, 0]), buffers, math.inf)
        return write[SENT_SIZE]

    def confirm_consumption(self, size: int) -> None:
        state = self.state
        state.consumed_size = max(state.consumed_size, min(size, state.sent_size))

    def wait_for_writability(self) -> None:
        """Have `handle_writable` called, because the socket has not accepted all TLS records."""
        if self.epoll is not None:
            self.epoll.modify(self.socket, READ_EVENTS | select.EPOLLOUT)

    def handle_writable(self) -> None:
        self.send_buffers([])
        if self.epoll is not None and not self.state.unsent_size:
            self.epoll.modify(self.socket, READ_EVENTS)

    def get_buffered_size(self) -> int:
        return int(self.state.unsent_size)

    def read_slow_start_window(self) -> TcpWindow | None:
        state = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_WINDOW.size)
        if len(state) < _TCP_INFO_WINDOW.size:  # Before Linux 5.4.
            return None
        congestion_state, timeout_us, segment_bytes, unacknowledged_count, idle_ms, *values = _TCP_INFO_WINDOW.unpack(
            state
        )
        round_trip_us, threshold_count, segment_count, unsent_bytes, min_round_trip_us, receiver_bytes = values
        # The kernel halves the window for each retransmission timeout without a write, but only at the next write.
        timeout_count = 0 if unacknowledged_count else 1000 * idle_ms // max(timeout_us, 1)
        has_expired = bool(timeout_count and read_idle_restart_setting() and not _uses_bbr(self.socket))
        if has_expired:
            threshold_count = max(threshold_count, segment_count * 3 // 4)
            segment_count = max(segment_count >> timeout_count, min(segment_count, _INITIAL_WINDOW_SEGMENT_COUNT))
        if congestion_state or segment_count >= threshold_count:
            return None
        size_bytes = min(segment_count * segment_bytes, receiver_bytes)
        free_bytes = size_bytes - unacknowledged_count * segment_bytes - unsent_bytes - self.get_buffered_size()
        return TcpWindow(
            size_bytes, free_bytes, min_round_trip_us / 1e6, (round_trip_us - min_round_trip_us) / 1e6, has_expired
        )

    def set_unsent_limit(self, size: int) -> None:
        self.socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, size)

    def enable_reset_on_close(self) -> None:
        """Make `close` send a reset, after which the peer's kernel discards every write, even one that has begun."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def close(self) -> None:
        if self.socket.fileno() >= 0:
            self.close_callback()
            if self.writer is not None:
                del self.writer.connections[self.handle]
            self.state.descriptor = -1
            self.socket.close()

    async def _read_some(self, max_size: int) -> bytes:
        data = await asyncio.get_running_loop().sock_recv(self.socket, max_size)
        if not data:
            raise ConnectionResetError("the peer closed the connection during the handshake")
        return data
