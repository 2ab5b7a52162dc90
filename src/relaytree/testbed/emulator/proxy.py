"""A TCP proxy that behaves like a network path.

Bytes, ends of stream and resets arrive after the path's delay. A partition holds all three until it heals, as TCP
retransmission does. A receiver that stops reading eventually blocks the sender. So does a rate limit, which the
overlay links that it covers share equally.

The proxy polls its own epoll instance once per tick. Its cost is then two system calls per write of the sender, and
each poll proves that the sockets which it does not report were empty, which bounds the send time of later bytes.
"""

import contextlib
import errno
import heapq
import itertools
import select
import socket
import struct
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator

import structlog

from relaytree.node.core.links.handshake import MANAGEMENT_MAGIC
from relaytree.testbed.cluster_layout import ADVERTISED_PORT, LISTEN_PORT, ProcessLayout
from relaytree.testbed.emulator.network import EmulatedNetwork, NetworkFaults
from relaytree.testbed.emulator.rate_limits import SharedBuckets

# Reading stops at these queue sizes. The first is the bandwidth-delay product of 1 Gbit/s and 64 ms.
MAX_IN_FLIGHT_BYTES = 8 << 20
MAX_STALLED_BYTES = 256 << 10
RECEIVE_BUFFER_SIZE_BYTES = 1 << 20
# The queue in front of a rate limit. The kernel doubles it. With less, loopback's 64 KiB segments stall a connection.
THROTTLED_BUFFER_SIZE_BYTES = 128 << 10
# That queue can drop segments. Until they are retransmitted, an empty socket does not bound the send time.
RETRANSMISSION_TIME_S = 1.0
# After a read of this size the receive window may have been closed, so more can be waiting at the sender.
LARGE_READ_SIZE_BYTES = 64 << 10
MAX_EVENT_COUNT = 4096
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_END_OF_STREAM = b""

# The source node, the target node, the byte count, and the earliest and the latest time at which they were sent.
LinkBytesRecorder = Callable[[int, int, int, float, float], object]

_logger = structlog.get_logger()


class _Side:
    """The proxy's socket to one process of a connection, and what is on its way to that process."""

    __slots__ = (
        *("process", "socket", "other", "link", "event_mask", "delay_s", "open_time_s", "reset_time_s", "queue"),
        *("queued_bytes", "pause_time_s", "is_partitioned", "is_write_blocked", "is_at_end", "is_shut_down"),
        *("is_closed", "buckets", "throttle_interval_s", "is_classified"),
    )
    other: "_Side"

    def __init__(self, process: ProcessLayout, delay_s: float, open_time_s: float) -> None:
        self.process = process
        self.socket: socket.socket | None = None
        self.link: tuple[int, int] | None = None  # The overlay link whose bytes are read from this socket.
        self.buckets: tuple[int, ...] = ()  # Of the rate limits on that link.
        self.throttle_interval_s = 0.0, 0.0  # The Unix times between which bytes may be retransmitted ones.
        self.event_mask = 0
        self.delay_s = delay_s
        self.open_time_s = open_time_s  # The TCP handshake lets no byte arrive earlier.
        self.reset_time_s: float | None = None
        self.queue: deque[tuple[float, bytes | memoryview]] = deque()
        self.queued_bytes = 0
        self.pause_time_s: float | None = None  # The Unix time at which backpressure stopped reading.
        self.is_partitioned = self.is_write_blocked = False
        self.is_at_end = False  # The process has ended its stream.
        self.is_shut_down = False  # The other process's end of stream has been delivered.
        self.is_closed = False
        self.is_classified = True  # False until the first bytes show whether the client opens an overlay link.

    def is_full(self) -> bool:
        is_stalled = self.is_partitioned or self.is_write_blocked
        return self.queued_bytes >= (MAX_STALLED_BYTES if is_stalled else MAX_IN_FLIGHT_BYTES)


class DelayProxy:
    def __init__(
        self, network: EmulatedNetwork, buckets: SharedBuckets, record_link_bytes: LinkBytesRecorder | None = None
    ) -> None:
        self.forwarded_bytes = self.descriptor_shortage_count = 0
        self.link_bytes: Counter[tuple[int, int]] = Counter()
        self._network, self._buckets, self._record_link_bytes = network, buckets, record_link_bytes
        self._throttled_sides: set[_Side] = set()  # Readable, and waiting for tokens.
        self._epoll = select.epoll()
        self._listeners: dict[int, tuple[socket.socket, ProcessLayout]] = {}  # By descriptor.
        self._registered_sides: dict[int, _Side] = {}  # By descriptor.
        self._open_sides: set[_Side] = set()
        self._timers: list[tuple[float, int, _Side]] = []
        self._timer_numbers = itertools.count()
        self._buffer = memoryview(bytearray(2 * RECEIVE_BUFFER_SIZE_BYTES))
        self._drain_time_s = time.time()  # Every socket that is being read was empty at or after this time.

    def count_sockets(self) -> int:
        return len(self._open_sides)

    def listen(self, process: ProcessLayout) -> None:
        """Accept connections at the advertised address of `process`."""
        listener = socket.create_server((process.host, ADVERTISED_PORT), backlog=socket.SOMAXCONN)
        listener.setblocking(False)
        self._listeners[listener.fileno()] = listener, process
        self._epoll.register(listener, select.EPOLLIN)

    def set_network_faults(self, faults: NetworkFaults) -> None:
        self._network.faults = faults
        now_s = time.monotonic()
        for side in self._open_sides:
            self._update_buckets(side)
            was_partitioned = side.is_partitioned
            side.is_partitioned = self._network.is_partitioned(side.process, side.other.process)
            if was_partitioned and not side.is_partitioned:
                self._add_timer(now_s + side.delay_s, side)
        for side in list(self._open_sides):
            if side.is_at_end and side.is_partitioned and side.other.link is not None:
                self._propagate_reset(side)  # As in `_read_side`: the target's close was still on its way.

    def run_tick(self) -> None:
        """Read everything that has arrived, and deliver everything that is due."""
        poll_time_s = time.time()
        events = self._epoll.poll(0, MAX_EVENT_COUNT)
        now_s = time.monotonic()
        for descriptor, mask in events:
            side = self._registered_sides.get(descriptor)
            if side is not None:
                if side.event_mask & select.EPOLLIN and mask != select.EPOLLOUT:
                    self._read_side(side, self._drain_time_s)
                if side.is_write_blocked and mask != select.EPOLLIN:
                    side.is_write_blocked = False
                    self._update_events(side)
                    self._add_timer(now_s, side)
            elif descriptor in self._listeners:
                self._accept_connections(*self._listeners[descriptor])
        if self._throttled_sides:
            self._read_throttled_sides(now_s)
        if len(events) < MAX_EVENT_COUNT:
            self._drain_time_s = poll_time_s
        now_s, timers = time.monotonic(), self._timers
        while timers and timers[0][0] <= now_s:
            self._deliver_due(heapq.heappop(timers)[2], now_s)

    def close(self) -> None:
        for side in list(self._open_sides):
            self._close_side(side)
        for listener, _ in self._listeners.values():
            listener.close()
        self._epoll.close()

    def _accept_connections(self, listener: socket.socket, server: ProcessLayout) -> None:
        with contextlib.suppress(BlockingIOError), self._suppress_descriptor_shortage():
            while True:
                client_socket, (host, _) = listener.accept()
                client = self._network.processes_by_host.get(host)
                if client is None:
                    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
                    client_socket.close()
                else:
                    self._open_connection(client_socket, client, server)

    @contextlib.contextmanager
    def _suppress_descriptor_shortage(self) -> Iterator[None]:
        """In a storm of connections, new ones wait or are reset, and the established ones continue."""
        try:
            yield
        except OSError as error:
            if error.errno != errno.EMFILE:
                raise
            if not self.descriptor_shortage_count:
                _logger.warning("descriptor_limit_reached", socket_count=self.count_sockets())
            self.descriptor_shortage_count += 1

    def _open_connection(self, client_socket: socket.socket, client: ProcessLayout, server: ProcessLayout) -> None:
        now_s = time.monotonic()
        request_delay_s = self._network.get_delay_s(client, server)
        response_delay_s = self._network.get_delay_s(server, client)
        server_side = _Side(server, request_delay_s, now_s + 2 * request_delay_s + response_delay_s)
        client_side = _Side(client, response_delay_s, server_side.open_time_s + response_delay_s)
        server_side.other, client_side.other = client_side, server_side
        server_side.is_partitioned = client_side.is_partitioned = self._network.is_partitioned(client, server)
        # The target of an overlay link opens the connection.
        if server.node is not None and client.node is not None:
            server_side.link, client_side.is_classified = (server.node, client.node), False
        self._open_sides.update((server_side, client_side))
        self._attach_socket(client_side, client_socket)
        self._update_events(client_side)
        self._add_timer(now_s + request_delay_s, server_side)

    def _connect_side(self, side: _Side) -> None:
        server_socket = None
        with self._suppress_descriptor_shortage():
            server_socket = socket.socket()
        if server_socket is None:
            self._propagate_reset(side)
            return
        self._attach_socket(side, server_socket)
        self._update_buckets(side)
        server_socket.bind((side.other.process.host, 0))
        if server_socket.connect_ex((side.process.host, LISTEN_PORT)) in (0, errno.EINPROGRESS):
            self._update_events(side)
        else:
            self._propagate_reset(side)

    def _attach_socket(self, side: _Side, connected_socket: socket.socket) -> None:
        connected_socket.setblocking(False)
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connected_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_SIZE_BYTES)
        side.socket = connected_socket

    def _update_buckets(self, side: _Side) -> None:
        if side.link is not None and side.socket is not None:
            side.buckets = self._network.select_buckets(*side.link)
            size_bytes = THROTTLED_BUFFER_SIZE_BYTES if side.buckets else RECEIVE_BUFFER_SIZE_BYTES
            side.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size_bytes)

    def _read_throttled_sides(self, now_s: float) -> None:
        """Give each waiting socket an equal share of its buckets. What one leaves goes to the following ones."""
        sides, self._throttled_sides = self._throttled_sides, set()
        side_counts = Counter(bucket for side in sides for bucket in side.buckets)
        with self._buckets.lock_tokens(self._network.faults.rate_limits, now_s) as tokens:
            for side in sides:
                shares = (tokens[bucket] / side_counts[bucket] for bucket in side.buckets)
                max_byte_count, previous_bytes = int(min([len(self._buffer), *shares])), self.forwarded_bytes
                if max_byte_count > 0:
                    self._resume_reading(side, max_byte_count)
                else:
                    self._throttled_sides.add(side)
                for bucket in side.buckets:
                    tokens[bucket] -= self.forwarded_bytes - previous_bytes
                    side_counts[bucket] -= 1

    def _read_side(self, side: _Side, earliest_time_s: float, max_byte_count: int = 0) -> None:
        """Read until the socket is empty. Under a rate limit, read at most `max_byte_count` and wait for tokens."""
        assert side.socket is not None
        receiver = side.other
        if earliest_time_s < side.throttle_interval_s[1]:
            earliest_time_s = side.throttle_interval_s[0]
        if side.buckets:
            side.throttle_interval_s = earliest_time_s, time.time() + RETRANSMISSION_TIME_S
        while True:
            if side.buckets and not max_byte_count:
                side.pause_time_s = earliest_time_s
                self._throttled_sides.add(side)
                self._update_events(side)
                return
            try:
                byte_count = side.socket.recv_into(self._buffer, max_byte_count if side.buckets else 0)
            except BlockingIOError:
                return
            except OSError:
                self._propagate_reset(side)
                return
            if byte_count == 0 and receiver.is_partitioned and (receiver.socket is None or receiver.link is not None):
                # The client abandoned an attempt of which the server has seen nothing, or the target closed a link.
                # Whatever the source still writes never crosses that link, and draws a reset after the heal.
                self._propagate_reset(side)
                return
            if not side.is_classified:
                side.is_classified = True
                if self._buffer[:byte_count][: len(MANAGEMENT_MAGIC)] == MANAGEMENT_MAGIC:
                    receiver.link, receiver.buckets = None, ()
            due_time_s = max(time.monotonic() + receiver.delay_s, receiver.open_time_s)
            receiver.queue.append((due_time_s, self._buffer[:byte_count].tobytes()))
            receiver.queued_bytes += byte_count
            self._add_timer(due_time_s, receiver)
            if byte_count == 0:
                side.is_at_end = True
                self._update_events(side)
                return
            self.forwarded_bytes += byte_count
            if side.link is not None:
                self.link_bytes[side.link] += byte_count
                if self._record_link_bytes is not None:
                    self._record_link_bytes(*side.link, byte_count, earliest_time_s, time.time())
            if receiver.is_full():
                side.pause_time_s = earliest_time_s
                self._update_events(side)
                return
            if side.buckets:
                max_byte_count -= byte_count
            elif byte_count < LARGE_READ_SIZE_BYTES:
                return

    def _deliver_due(self, side: _Side, now_s: float) -> None:
        if side.is_closed or side.is_partitioned:
            return
        if side.socket is None:
            self._connect_side(side)
        queue = side.queue
        while queue and queue[0][0] <= now_s and not side.is_write_blocked:
            self._write_next(side)
        sender = side.other
        if side.reset_time_s is not None and side.reset_time_s <= now_s:
            self._close_side(side, is_reset=True)
        elif sender.pause_time_s is not None and sender not in self._throttled_sides:
            self._resume_reading(sender)

    def _resume_reading(self, side: _Side, max_byte_count: int = 0) -> None:
        if side.pause_time_s is not None and not side.is_closed and not side.other.is_full():
            earliest_time_s, side.pause_time_s = side.pause_time_s, None
            self._read_side(side, earliest_time_s, max_byte_count)
            if not side.is_closed:
                self._update_events(side)

    def _write_next(self, side: _Side) -> None:
        assert side.socket is not None
        due_time_s, data = side.queue.popleft()
        try:
            if data == _END_OF_STREAM:
                self._shut_down_side(side)
                return
            sent_count = side.socket.send(data)
        except BlockingIOError:
            sent_count = 0
        except OSError:
            self._propagate_reset(side)
            return
        side.queued_bytes -= sent_count
        if sent_count < len(data):
            side.queue.appendleft((due_time_s, memoryview(data)[sent_count:]))
            side.is_write_blocked = True
            self._update_events(side)

    def _shut_down_side(self, side: _Side) -> None:
        assert side.socket is not None
        side.socket.shutdown(socket.SHUT_WR)
        side.is_shut_down = True
        if side.other.is_shut_down:
            self._close_side(side)
            self._close_side(side.other)

    def _propagate_reset(self, side: _Side) -> None:
        self._close_side(side)
        receiver = side.other
        if receiver.socket is None:
            self._close_side(receiver)
        else:
            receiver.reset_time_s = time.monotonic() + receiver.delay_s
            self._add_timer(receiver.reset_time_s, receiver)
            self._update_events(receiver)

    def _close_side(self, side: _Side, is_reset: bool = False) -> None:
        if side.is_closed:
            return
        side.is_closed = True
        side.queue.clear()
        self._open_sides.remove(side)
        if side.socket is not None:
            self._update_events(side)
            if is_reset:
                side.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            side.socket.close()

    def _update_events(self, side: _Side) -> None:
        assert side.socket is not None
        is_reading = side.pause_time_s is None and not side.is_at_end and not side.other.is_closed
        mask = 0 if side.is_closed else select.EPOLLIN * is_reading | select.EPOLLOUT * side.is_write_blocked
        if mask == side.event_mask:
            return
        descriptor = side.socket.fileno()
        if mask == 0:
            self._epoll.unregister(descriptor)
            del self._registered_sides[descriptor]
        elif side.event_mask == 0:
            self._epoll.register(descriptor, mask)
            self._registered_sides[descriptor] = side
        else:
            self._epoll.modify(descriptor, mask)
        side.event_mask = mask

    def _add_timer(self, due_time_s: float, side: _Side) -> None:
        heapq.heappush(self._timers, (due_time_s, next(self._timer_numbers), side))
