"""A node's connections on loopback sockets, without a node."""

import contextlib
import os
import select
import socket
from collections import defaultdict

from relaytree.node.core.buffers.channel_table import ChannelTable
from relaytree.node.core.buffers.send_queue import RangeTable
from relaytree.node.io.connections import PlainConnection
from relaytree.node.io.reader import BatchReader
from relaytree.node.io.receive_arena import ReceiveArena
from relaytree.node.io.tls.link import TlsConnection
from relaytree.node.io.writer import BatchWriter


@contextlib.contextmanager
def connect_sockets():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname(), 10) as peer,
        listener.accept()[0] as own,
    ):
        yield own, peer


def create_key_state(cipher_suite="TLS_AES_128_GCM_SHA256"):
    return cipher_suite, os.urandom(48 if cipher_suite.endswith("384") else 32), 0


def create_connection(tcp_socket, key_state=None, writer=None):
    """With `key_state`, both directions use TLS records with that key."""
    connection = PlainConnection(tcp_socket) if key_state is None else TlsConnection(tcp_socket, None)
    if key_state is not None:
        connection.start_records(key_state, key_state)
    connection.set_writer(writer or BatchWriter(RangeTable(), 1))
    return connection


class Reader(BatchReader):
    """Also its handler."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        super().__init__(self.epoll.fileno(), ReceiveArena(), ChannelTable(), self)
        self.ended_descriptors, self._received_data = [], defaultdict(bytes)

    def add_connection(self, state) -> None:
        self.epoll.register(state.descriptor, select.EPOLLIN)
        super().add_connection(state)

    def remove_connection(self, state) -> None:
        self.epoll.unregister(state.descriptor)
        super().remove_connection(state)

    def handle_routed_frames(self, _block, size, watched_count, _flags) -> None:
        assert size == watched_count == 0

    def handle_read(self, descriptor, block, offset, end, _now_s) -> None:
        self._received_data[descriptor] += block[offset:end]

    def handle_end(self, descriptor) -> None:
        self.ended_descriptors.append(descriptor)

    def read_states(self, states) -> list[bytes]:
        """Return what one poll reads of each `SocketState`."""
        for state in states:
            self.add_connection(state)
        self.read_connections(0.0)
        for state in states:
            self.remove_connection(state)
        return [self._received_data.pop(state.descriptor, b"") for state in states]

    def read_bytes(self, connection) -> bytes:
        return self.read_states([connection.state])[0]
