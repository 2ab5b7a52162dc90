"""Reads the sockets of an origin's HTTP publishers in the node's polls. See journal/ingest-cpu.md.

The event loop would read 64 KiB of a socket in each iteration, and could not tell how long those bytes have waited.
"""

import asyncio
import contextlib
import fcntl
import os
import select
import socket
import termios
import time
from array import array
from collections.abc import Iterator

from relaytree.node.interface import DataPlane, FrameSource
from relaytree.node.timing import MAX_UNREAD_DURATION_S
from relaytree.runtime.input_limits import LimitedConnection

# In one round, which visits each readable socket once.
MAX_READ_BYTES = 2 << 20
# A longer round continues in the next poll, so that the links and the event loop are served in between.
MAX_POLL_DURATION_S = 0.01
# Polls are rare while no socket is readable. A check at this interval then bounds the wait of the next bytes.
_CHECK_INTERVAL_S = MAX_UNREAD_DURATION_S / 2
# The receive window is at least half of the buffer. Above this share, the publisher may have been unable to send.
_FULL_BUFFER_SHARE = 0.4


class _Body:
    """Stands in for the transport of `connection` as its reader."""

    __slots__ = ("_poller", "connection", "descriptor", "drained_time_s", "has_unread_input", "socket", "source")

    def __init__(self, poller: "BodyPoller", connection: LimitedConnection, source: FrameSource) -> None:
        self._poller, self.connection, self.source = poller, connection, source
        self.socket = connection.transport.get_extra_info("socket")
        self.descriptor: int = self.socket.fileno()
        self.drained_time_s = time.monotonic()  # Of the latest read that has emptied the socket.
        self.has_unread_input = False  # It may have had input ever since then.

    def pause_reading(self) -> None:
        self.has_unread_input = True
        self._poller.remove_body(self)

    def resume_reading(self) -> None:
        if not self._get_unread_size():  # No read follows that could end the wait.
            self.drained_time_s, self.has_unread_input = time.monotonic(), False
        self._poller.add_body(self)

    def is_window_full(self) -> bool:
        buffer_bytes: int = self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        return self._get_unread_size() >= _FULL_BUFFER_SHARE * buffer_bytes

    def _get_unread_size(self) -> int:
        fcntl.ioctl(self.descriptor, termios.FIONREAD, size_bytes := array("i", [0]))
        return size_bytes[0]


class BodyPoller:
    def __init__(self, data_plane: DataPlane) -> None:
        self._data_plane = data_plane
        self._bodies: dict[int, _Body] = {}  # By descriptor, unless they are paused.
        self._source_bodies: dict[FrameSource, _Body] = {}  # Until their handlers end.
        self._epoll: select.epoll | None = None
        self._round: list[tuple[int, int]] = []  # The events that remain, last one first.
        self._has_unread_input = False  # In a socket of the present round.
        # When the latest two rounds began. A socket without an event was empty then.
        self._round_time_s = self._previous_round_time_s = 0.0
        self._timer: asyncio.TimerHandle | None = None

    @contextlib.contextmanager
    def poll_connection(self, connection: LimitedConnection | None, source: FrameSource) -> Iterator[None]:
        """Read `connection` instead of the event loop, and record in `source` how long each read's bytes waited."""
        with contextlib.ExitStack() as stack:
            if connection is not None and not connection.transport.is_closing():  # Otherwise all input has been read.
                body = self._source_bodies[source] = _Body(self, connection, source)
                stack.callback(self._source_bodies.pop, source)
                connection.set_reader(body)
                stack.callback(connection.set_reader, None)
            yield

    def read_source(self, source: FrameSource) -> bool:
        """Read the socket of `source` before the next poll. Return whether it belongs to this poller."""
        if (body := self._source_bodies.get(source)) is not None and self._bodies.get(body.descriptor) is body:
            self._read_body(body, time.monotonic())
        return body is not None

    def add_body(self, body: _Body) -> None:
        if self._epoll is None:  # An edge never has a publisher.
            self._epoll, self._hangup_epoll = select.epoll(), select.epoll()
            self._data_plane.watch_publishers(self._epoll.fileno(), self._read_bodies)
            asyncio.get_running_loop().add_reader(self._hangup_epoll.fileno(), self._read_closed_bodies)
        self._bodies[body.descriptor] = body
        self._epoll.register(body.descriptor, select.EPOLLIN)
        self._hangup_epoll.register(body.descriptor, select.EPOLLRDHUP)
        if self._timer is None:
            self._check_sockets()

    def remove_body(self, body: _Body) -> None:
        assert self._epoll is not None
        del self._bodies[body.descriptor]
        self._epoll.unregister(body.descriptor)
        self._hangup_epoll.unregister(body.descriptor)

    def _check_sockets(self) -> None:
        assert self._epoll is not None
        now_s = time.monotonic()
        if not self._round and not self._epoll.poll(0, 1):
            self._round_time_s = now_s
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(_CHECK_INTERVAL_S, self._check_sockets) if self._bodies else None

    def _read_bodies(self) -> bool:
        """Return whether input remains unread."""
        assert self._epoll is not None
        now_s, bodies = time.monotonic(), self._bodies
        if not self._round:
            self._previous_round_time_s, self._round_time_s, self._has_unread_input = self._round_time_s, now_s, False
            self._round = self._epoll.poll(0, len(bodies) + 1)[::-1]
        if not (events := self._round):
            return False
        end_time_s = now_s + MAX_POLL_DURATION_S
        with self._data_plane.batch_frames():
            while events and now_s < end_time_s:
                if (body := bodies.get(events.pop()[0])) is not None:
                    self._read_body(body, now_s)
                    now_s = time.monotonic()
        return self._has_unread_input or bool(events)

    def _read_closed_bodies(self) -> None:
        """Within a tick, the publisher's next connection could replace this one, whose last frames would be lost."""
        for descriptor, _ in self._hangup_epoll.poll(0):
            if (body := self._bodies.get(descriptor)) is not None:
                self._read_body(body, time.monotonic())

    def _read_body(self, body: _Body, now_s: float) -> None:
        connection, source, drained_time_s = body.connection, body.source, body.drained_time_s
        if drained_time_s < self._previous_round_time_s and not body.has_unread_input:
            body.drained_time_s = drained_time_s = self._previous_round_time_s
        source.drained_time_s, remaining_bytes = drained_time_s, MAX_READ_BYTES
        source.is_throttled = now_s > drained_time_s + MAX_UNREAD_DURATION_S and body.is_window_full()
        while not connection.transport.is_closing():
            buffer = connection.get_buffer(0)
            try:
                size_bytes = os.readv(body.descriptor, (buffer,))
            except BlockingIOError:
                body.drained_time_s, body.has_unread_input = now_s, False
                return
            except OSError:
                break
            if not size_bytes:
                break
            if is_drained := size_bytes < len(buffer):
                body.drained_time_s = now_s
            body.has_unread_input = not is_drained
            connection.buffer_updated(size_bytes)
            if is_drained:
                return
            if (remaining_bytes := remaining_bytes - size_bytes) <= 0 or body.descriptor not in self._bodies:
                self._has_unread_input = True
                return
        connection.set_reader(None)  # The transport then finds the end of the stream.
