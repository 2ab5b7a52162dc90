"""The parts of `socket` and `select.epoll` that the product and asyncio use, in memory."""

import errno
import os
import select
import socket
import struct
from collections import deque
from collections.abc import Iterable
from functools import partial
from selectors import EVENT_READ, EVENT_WRITE
from typing import Any, ClassVar, Self

from relaytree.node.core.links.handshake import MANAGEMENT_MAGIC
from relaytree.testbed.cluster_layout import ADVERTISED_PORT, LISTEN_PORT
from relaytree.testbed.virtual_time.congestion import MIN_RETRANSMISSION_TIMEOUT_S, SEGMENT_BYTES
from relaytree.testbed.virtual_time.network import RECEIVE_BUFFER_BYTES, SEND_BUFFER_BYTES, Endpoints, Flow, Network
from relaytree.testbed.virtual_time.scheduler import Process

# Of a read or a write, with the work that the process does for it.
CALL_CPU_TIME_S = 30e-6
BYTE_CPU_TIME_S = 0.5e-9

_TCP_NOTSENT_LOWAT = socket.IPPROTO_TCP, 25
_LINGER, _ZERO_LINGER = (socket.SOL_SOCKET, socket.SO_LINGER), struct.pack("ii", 1, 0)
# tcpi_rto, _snd_mss, _unacked, _last_data_sent, _last_data_recv, _rtt, _snd_ssthresh, _snd_cwnd, _notsent_bytes,
# _min_rtt and _snd_wnd
_TCP_INFO = struct.Struct("=8xI4xI4xI16xI4xI12xI4xII60xII76xI")
_INFINITE_THRESHOLD = 2**31 - 1

Address = tuple[str, int]


class VirtualSocket:
    network: ClassVar[Network]
    _listeners: ClassVar[dict[Address, "VirtualSocket"]] = {}
    family, type, proto = socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP

    def __init__(self, *_arguments: object, process: Process | None = None, **_options: object) -> None:
        self._scheduler = scheduler = self.network.scheduler
        self._process = process or scheduler.current_process
        self._descriptor = next(scheduler.descriptors)
        scheduler.files[self._descriptor], self._process.open_files[self] = self, None
        self.epolls: dict[VirtualEpoll, int] = {}  # With their event masks.
        self.is_at_end = False
        self._peer: VirtualSocket | None = None
        self._output: Flow  # Set by `connect`, or for an accepted socket.
        self._passed_sockets: deque[VirtualSocket] = deque()  # For `accept` or `receive_descriptors`.
        self._reference_count = 1
        self._options: dict[tuple[int, int], Any] = {}
        self._address = self._peer_address = ("127.0.0.1", self._descriptor % 30_000 + 32_768)
        self._unread_parts: deque[bytes | memoryview] = deque()
        self._error_number = 0
        self._send_time_s = self._receive_time_s = scheduler.now_s
        self._is_connected = self._is_hello_pending = False

    @classmethod
    def create_server(cls, address: Address, **_options: object) -> Self:
        listener = cls()
        listener.bind(address)
        listener.listen()
        return listener

    @classmethod
    def create_pair(cls, *_arguments: object, **_options: object) -> tuple[Self, Self]:
        """The pair carries descriptors only."""
        first, second = cls(), cls()
        first._passed_sockets = second._passed_sockets
        return first, second

    def send_descriptors(self, _buffers: object, descriptors: Iterable[int]) -> None:
        for descriptor in descriptors:
            self._scheduler.files[descriptor]._reference_count += 1
            self._passed_sockets.append(self._scheduler.files[descriptor])

    def receive_descriptors(self, _size: int, count: int) -> tuple[bytes, list[int]]:
        return b"\0", [self._passed_sockets.popleft().fileno() for _ in range(count)]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception_info: object) -> None:
        self.close()

    def fileno(self) -> int:
        return self._descriptor

    def setblocking(self, _is_blocking: bool) -> None:
        """No call ever blocks."""

    def gettimeout(self) -> float:
        return 0.0

    def setsockopt(self, level: int, option: int, value: Any) -> None:
        self._options[level, option] = value
        if self._is_connected:
            self._apply_unsent_limit()

    def getsockopt(self, level: int, option: int, size: int = 0) -> Any:
        if (level, option) == (socket.IPPROTO_TCP, socket.TCP_INFO):
            return self._encode_tcp_info().ljust(size, b"\0")[:size]
        if (level, option) == (socket.SOL_SOCKET, socket.SO_ERROR):
            return self._error_number
        if (level, option) == (socket.SOL_SOCKET, socket.SO_RCVBUF):
            return 2 * RECEIVE_BUFFER_BYTES  # As in Linux, the window is half of it.
        is_congestion_control = (level, option) == (socket.IPPROTO_TCP, socket.TCP_CONGESTION)
        return self._options.get((level, option), b"cubic" if is_congestion_control else 0)

    def getsockname(self) -> Address:
        return self._address

    def getpeername(self) -> Address:
        return self._peer_address

    def bind(self, address: Address) -> None:
        self._address = address[0], address[1] or self._address[1]

    def listen(self, _backlog: int = 0) -> None:
        self._listeners[self._address] = self

    def accept(self) -> tuple["VirtualSocket", Address]:
        if not self._passed_sockets:
            raise BlockingIOError
        accepted_socket = self._passed_sockets.popleft()
        return accepted_socket, accepted_socket._peer_address

    def _accept(self) -> tuple[int, Address]:
        accepted_socket, address = self.accept()
        return accepted_socket.fileno(), address

    def connect(self, address: Address) -> None:
        self._peer_address = host, port = address[:2]
        endpoints: Endpoints | None = None
        if port == ADVERTISED_PORT:  # The address of an emulator.
            port, layout = LISTEN_PORT, self._process.machine.layout
            endpoints = None if layout is None else (layout, self.network.paths.processes_by_host[host])
        self._output = Flow(self.network, endpoints, self._notify_process)
        self._output.send_packet(partial(self._handle_syn, (host, port)))
        raise BlockingIOError

    def send(self, data: bytes | bytearray | memoryview) -> int:
        self._raise_error()
        assert self._peer is not None
        if not (free_bytes := self._output.count_free_bytes()):
            raise BlockingIOError
        data = bytes(data[:free_bytes])
        if self._is_hello_pending:
            self._classify_connection(data)
        self._charge_cpu_time(self._output, len(data))
        self._send_time_s = self._scheduler.now_s
        if self._output.link is not None and self._peer._descriptor >= 0:
            self.network.record_link_bytes(self._output.link, len(data))
        self._output.write_data(data)
        return len(data)

    def sendmsg(self, buffers: Iterable[bytes | memoryview]) -> int:
        return self.send(b"".join(buffers))

    def recv(self, max_size: int, flags: int = 0) -> bytes:
        if flags & socket.MSG_PEEK and self._unread_parts:
            return b"".join(self._unread_parts)[:max_size]
        return b"".join(self._take_unread_parts(max_size))

    def recv_into(self, buffer: Any) -> int:
        offset = 0
        for part in self._take_unread_parts(len(buffer)):
            buffer[offset : offset + len(part)] = part
            offset += len(part)
        return offset

    def shutdown(self, _how: int) -> None:
        if self._peer is not None:
            self._output.send_final_packet(self._peer._handle_end)

    def close(self) -> None:
        self._reference_count -= 1
        if self._descriptor < 0 or (self._reference_count and self._process.is_alive):
            return
        del self._scheduler.files[self._descriptor], self._process.open_files[self]
        self._descriptor = -1
        if self._listeners.get(self._address) is self:
            del self._listeners[self._address]
            while self._passed_sockets:
                self._passed_sockets.popleft().close()
        if self._peer is None:
            return
        if self._unread_parts or self._options.get(_LINGER) == _ZERO_LINGER:
            self._unread_parts.clear()
            self._send_reset()
        else:
            self.shutdown(socket.SHUT_WR)

    def count_unread_bytes(self) -> int:
        return sum(map(len, self._unread_parts))

    def get_epoll_events(self) -> int:
        has_hung_up = self.is_at_end or bool(self._error_number)
        return select.EPOLLIN * self.is_readable() | select.EPOLLRDHUP * has_hung_up

    def is_readable(self) -> bool:
        return bool(self._unread_parts or self.is_at_end or self._passed_sockets or self._error_number)

    def get_ready_events(self) -> int:
        is_writable = self._error_number or (self._is_connected and self._output.count_free_bytes())
        return EVENT_READ * self.is_readable() | (EVENT_WRITE if is_writable else 0)

    def _apply_unsent_limit(self) -> None:
        self._output.unsent_limit_bytes = self._options.get(_TCP_NOTSENT_LOWAT, SEND_BUFFER_BYTES)

    def _classify_connection(self, hello: bytes) -> None:
        """The target of an overlay link opens the connection, so the link is the peer's output."""
        assert self._output.endpoints is not None and self._peer is not None
        self._is_hello_pending = False
        target, source = (layout.node for layout in self._output.endpoints)
        if source is not None and target is not None and not hello.startswith(MANAGEMENT_MAGIC):
            self._peer._output.set_link((source, target))

    def _charge_cpu_time(self, flow: Flow, size: int) -> None:
        """The bytes of management connections are free, because the sizes of TLS signatures differ between runs."""
        is_management = flow.endpoints is not None and flow.link is None
        self._process.charge_cpu_time(CALL_CPU_TIME_S + (0 if is_management else BYTE_CPU_TIME_S * size))

    def _encode_tcp_info(self) -> bytes:
        now_s, output = self._scheduler.now_s, self._output
        ages_ms = [max(0, int(1000 * (now_s - time_s))) for time_s in (self._send_time_s, self._receive_time_s)]
        round_trip_us, window_bytes = int(2e6 * output.delay_s), max(0, RECEIVE_BUFFER_BYTES - output.unread_bytes)
        segment_count, unacknowledged_count = (-(-size // SEGMENT_BYTES) for size in output.get_window_sizes())
        timeout_us = round_trip_us + int(1e6 * MIN_RETRANSMISSION_TIMEOUT_S)
        values = timeout_us, SEGMENT_BYTES, unacknowledged_count, *ages_ms, round_trip_us
        threshold_count = _INFINITE_THRESHOLD if segment_count else 0
        return _TCP_INFO.pack(
            *values, threshold_count, segment_count, len(output.unsent_data), round_trip_us, window_bytes
        )

    def _raise_error(self) -> None:
        if error_number := errno.EBADF if self._descriptor < 0 else self._error_number:
            raise OSError(error_number, os.strerror(error_number))

    def _take_unread_parts(self, max_size: int) -> list[bytes | memoryview]:
        if not self._unread_parts:
            if self.is_at_end:
                return []
            self._raise_error()
            raise BlockingIOError
        assert self._peer is not None
        parts, size = [], 0
        while self._unread_parts and size < max_size:
            if size + len(part := self._unread_parts.popleft()) > max_size:
                self._unread_parts.appendleft(memoryview(part)[max_size - size :])
                part = memoryview(part)[: max_size - size]
            parts.append(part)
            size += len(part)
        self._charge_cpu_time(self._peer._output, size)
        self._peer._output.record_read(size)
        return parts

    def _notify_process(self) -> None:
        if self._descriptor < 0:
            return
        if not self.epolls:
            self._process.notify_change(self._descriptor)
        for epoll in self.epolls:
            epoll.notify_change(self)

    def _send_reset(self) -> None:
        assert self._peer is not None
        self._output.unsent_data.clear()
        self._output.send_final_packet(partial(self._peer._handle_error, errno.ECONNRESET))

    def _handle_syn(self, address: Address) -> None:
        """Act as the kernel of the host at `address`, which also accepts connections for a paused process."""
        if self._descriptor < 0:
            return
        endpoints = self._output.endpoints and self._output.endpoints[::-1]
        if (listener := self._listeners.get(address)) is None:
            Flow(self.network, endpoints, lambda: None).send_packet(partial(self._handle_error, errno.ECONNREFUSED))
            return
        self._peer = server = VirtualSocket(process=listener._process)
        server._peer, server._address, server._peer_address = self, address, self._address
        server._options, server._is_connected = listener._options.copy(), True
        server._output = Flow(self.network, endpoints, server._notify_process)
        server._apply_unsent_limit()
        self._output.handle_data, server._output.handle_data = server._handle_data, self._handle_data
        server._output.send_packet(self._handle_syn_ack)
        listener._passed_sockets.append(server)
        listener._notify_process()

    def _handle_syn_ack(self) -> None:
        self._is_connected, self._is_hello_pending = True, self._output.endpoints is not None
        self._apply_unsent_limit()
        self._notify_process()

    def _handle_data(self, data: bytes) -> None:
        if self._descriptor < 0:
            self._send_reset()
            return
        self._unread_parts.append(data)
        self._receive_time_s = self._scheduler.now_s
        self._notify_process()

    def _handle_end(self) -> None:
        self.is_at_end = True
        self._notify_process()

    def _handle_error(self, error_number: int) -> None:
        self._error_number = error_number
        self._output.unsent_data.clear()
        self._notify_process()


class VirtualEpoll:
    """Reports readable sockets and epoll instances only, which is enough for publishers and links without TLS."""

    def __init__(self) -> None:
        scheduler = VirtualSocket.network.scheduler
        self._files, self._process = scheduler.files, scheduler.current_process
        self._descriptor = next(scheduler.descriptors)
        self._files[self._descriptor] = self
        self.epolls: dict[VirtualEpoll, int] = {}  # Those that watch this one.
        self._changed_files: dict[VirtualSocket | VirtualEpoll, None] = {}

    def fileno(self) -> int:
        return self._descriptor

    def register(self, descriptor: int, event_mask: int) -> None:
        self._files[descriptor].epolls[self] = event_mask
        self.notify_change(self._files[descriptor])

    def unregister(self, descriptor: int) -> None:
        self._files[descriptor].epolls.pop(self, None)
        self._changed_files.pop(self._files[descriptor], None)

    def poll(self, _timeout_s: float, max_count: int | None = None) -> list[tuple[int, int]]:
        self.get_ready_events()
        return [(file.fileno(), self._get_events(file)) for file in self._changed_files][:max_count]

    def close(self) -> None:
        del self._files[self._descriptor]

    def notify_change(self, changed_file: "VirtualSocket | VirtualEpoll") -> None:
        self._changed_files[changed_file] = None
        if not self.epolls:
            self._process.notify_change(self._descriptor)
        for epoll in self.epolls:
            epoll.notify_change(self)

    def get_ready_events(self) -> int:
        self._changed_files = dict.fromkeys(filter(self._get_events, self._changed_files))
        return EVENT_READ if self._changed_files else 0

    def get_epoll_events(self) -> int:
        return select.EPOLLIN if self.get_ready_events() else 0

    def _get_events(self, file: "VirtualSocket | VirtualEpoll") -> int:
        return file.get_epoll_events() & file.epolls[self]
