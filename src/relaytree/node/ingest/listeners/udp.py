"""A channel's UDP or RTP input. A sender is its publisher from its first datagram until it is silent or replaced."""

import asyncio
import math
import socket
import time
from collections import Counter

import structlog

from relaytree.model.addresses import join_address
from relaytree.model.input_urls import InputUrl
from relaytree.node.ingest.channel_input import PUBLISHER_IDLE_TIMEOUT_S
from relaytree.node.ingest.listeners.datagram_order import DatagramOrder
from relaytree.node.ingest.listeners.datagram_reader import UNLOCKED, SocketInput, measure_buffer
from relaytree.node.ingest.listeners.picture_buffer import PictureBuffer
from relaytree.node.ingest.listeners.sessions import Session
from relaytree.node.ingest.listeners.udp_sockets import (
    RECEIVE_BUFFER_BYTES,
    decode_socket_address,
    find_group_interface,
    open_udp_socket,
    read_drop_count,
    restrict_sender,
)
from relaytree.node.ingest.publishing import PublishingService, Sender
from relaytree.node.interface import FrameSource

# A sender cannot be told of a rejection. Its datagrams are discarded for this long, and then start a new publisher.
REJECTION_PAUSE_S = 1.0

_logger = structlog.get_logger()


class UdpListener:
    def __init__(self, publishing: PublishingService, channel_name: str, url: InputUrl) -> None:
        self._publishing, self._channel_name, self._url = publishing, channel_name, url
        self._interface_index = find_group_interface(url)
        self._socket = open_udp_socket(url, self._interface_index)
        self._order, self._buffer = DatagramOrder(), PictureBuffer()
        self.state = SocketInput(
            self._socket.fileno(), url.protocol == "rtp", self._order.address, self._buffer.address
        )
        self.state.drained_time_s = time.monotonic()
        self._session: Session | None = None
        self._session_number = self._locked_number = UNLOCKED
        self._idle_timer: asyncio.TimerHandle | None = None
        self._restart_time_s = -math.inf
        self._drop_count = self._overflow_count = 0
        self._counts, self._order_counts = Counter(self._order.get_counts()), self._order.get_counts()

    def get_counts(self) -> dict[str, int]:
        """The faults of a sender that is no publisher harm no stream, and do not count."""
        previous_counts, self._order_counts = self._order_counts, self._order.get_counts()
        if self._session is not None:
            self._counts.update({name: count - previous_counts[name] for name, count in self._order_counts.items()})
        self._count_drops()
        rejected_count = self.state.rejected_count + self._drop_count - self._overflow_count
        return {**self._counts, "rejected_datagrams": rejected_count, "overflow_datagrams": self._overflow_count}

    def change_parameters(self, url: InputUrl) -> bool:
        """Return whether the socket and its sender can continue with the `source` and `interface` of `url`."""
        if url.host.is_multicast and (url.source, find_group_interface(url)) != (
            self._url.source,
            self._interface_index,
        ):
            return False
        if self._session_number != UNLOCKED and url.source not in (
            None,
            decode_socket_address(bytes(self.state.sender))[0],
        ):
            return False
        self._url = url
        if self._locked_number == UNLOCKED:
            restrict_sender(self._socket, self._interface_index, url.source)
        return True

    def has_stale_membership(self) -> bool:
        """Return whether a silent input's group now belongs on another interface. Raise OSError if on none."""
        return self._locked_number == UNLOCKED and find_group_interface(self._url) != self._interface_index

    def handle_event(self, chunk_size: int, session_number: int) -> None:
        """Take an event of `DatagramReader.read_sockets`."""
        if session_number != self._locked_number:
            self._change_lock(session_number)
        if chunk_size and (session := self._session or self._start_session()) is not None:
            session.push_chunk(self._buffer.data[:chunk_size].tobytes(), self.state.previous_drained_time_s)

    def close(self) -> None:
        self._socket.close()
        if self._session is not None:
            self._session.end_stream()

    def _count_drops(self) -> None:
        """The kernel has one count for the filter and for a full buffer, so the buffer's use tells them apart."""
        previous_count, self._drop_count = self._drop_count, read_drop_count(self._socket)
        has_drops = self._session is not None and self._drop_count > previous_count
        if has_drops and (self.state.was_buffer_full or measure_buffer(self._socket.fileno())[1]):
            if not self._overflow_count:
                size_bytes = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 2
                error = f"the buffer has {size_bytes} of {RECEIVE_BUFFER_BYTES} bytes; net.core.rmem_max limits it"
                _logger.error("input_overflow", channel=self._channel_name, error=error)
            self._overflow_count += self._drop_count - previous_count
        self.state.was_buffer_full = False

    def _change_lock(self, number: int) -> None:
        """While a sender is locked, the kernel also discards the datagrams of other ports at its address."""
        if self._locked_number != UNLOCKED and self._session is not None:
            loop = asyncio.get_running_loop()
            self._idle_timer = loop.call_later(PUBLISHER_IDLE_TIMEOUT_S, self._session.end_stream)
        self._locked_number = number
        if number == UNLOCKED:
            restrict_sender(self._socket, self._interface_index, self._url.source)
            return
        restrict_sender(self._socket, self._interface_index, *decode_socket_address(bytes(self.state.sender)))
        if number != self._session_number:  # Its publisher replaces that of the previous session.
            self._session_number, self._session, self._restart_time_s = number, None, -math.inf
        elif self._idle_timer is not None:
            self._idle_timer.cancel()

    def _start_session(self) -> Session | None:
        """A new sender replaces an HTTP publisher. One that was itself replaced waits until that has stopped."""
        now_s, is_new = time.monotonic(), self._restart_time_s == -math.inf
        if now_s < self._restart_time_s or not self._publishing.can_start_publisher(self._channel_name, is_new):
            return None
        address, port = decode_socket_address(bytes(self.state.sender))
        sender = Sender(self._url.protocol, join_address(str(address), port), None, FrameSource(now_s))
        self._session = Session(self._publishing, self._channel_name, "main", sender)
        self._session.task.add_done_callback(self._handle_session_end)
        return self._session

    def _handle_session_end(self, task: "asyncio.Task[None]") -> None:
        if self._session is not None and self._session.task is task:
            pause_s = REJECTION_PAUSE_S if self._locked_number != UNLOCKED else 0.0
            self._session, self._restart_time_s = None, time.monotonic() + pause_s
