"""A poll reads every connection, but only as much as the node can forward in a short time."""

import contextlib
import itertools
import socket
from types import SimpleNamespace

import pytest

from relaytree.node.io import reader as reader_module
from relaytree.node.io.receive_arena import MIN_READ_SIZE
from relaytree.node.io.socket_state import SocketState
from tests.support.connections import Reader

CONNECTION_COUNT = 40


@contextlib.contextmanager
def connect_local_sockets():
    """Unlike TCP, they have delivered when `sendall` returns."""
    own_socket, peer_socket = socket.socketpair()
    own_socket.setblocking(False)
    with own_socket, peer_socket:
        yield own_socket, peer_socket


def test_slow_polls_read_less_of_each_connection_and_quick_ones_more():
    reader = Reader()
    with contextlib.ExitStack() as stack:
        pairs = [stack.enter_context(connect_local_sockets()) for _ in range(CONNECTION_COUNT)]
        states = [SocketState(descriptor=own_socket.fileno()) for own_socket, _ in pairs]

        def read_after_polls(duration_s: float, poll_count: int) -> list[int]:
            for _, peer_socket in pairs:
                peer_socket.sendall(bytes(MIN_READ_SIZE + 1000))
            for _ in range(poll_count):
                reader.adjust_poll_size(duration_s)
            return list(map(len, reader.read_states(states)))

        assert read_after_polls(1.0, poll_count=1) == [MIN_READ_SIZE + 1000] * CONNECTION_COUNT
        assert not reader.has_unread_input
        assert read_after_polls(0.1, poll_count=10) == [MIN_READ_SIZE] * CONNECTION_COUNT
        assert reader.has_unread_input
        assert read_after_polls(0.001, poll_count=20) == [MIN_READ_SIZE + 2000] * CONNECTION_COUNT
        assert not reader.has_unread_input


@pytest.mark.parametrize(("round_duration_s", "expected_size"), [(0.001, MIN_READ_SIZE + 1000), (0.1, MIN_READ_SIZE)])
def test_poll_after_other_work_reads_more_until_its_duration_is_over(round_duration_s, expected_size, monkeypatch):
    clock = SimpleNamespace(monotonic=itertools.count(step=round_duration_s).__next__)
    monkeypatch.setattr(reader_module, "time", clock)
    reader = Reader()
    for _ in range(10):
        reader.adjust_poll_size(0.1)
    reader.other_duration_s = 1.0
    with contextlib.ExitStack() as stack:
        pairs = [stack.enter_context(connect_local_sockets()) for _ in range(10)]
        for _, peer_socket in pairs:
            peer_socket.sendall(bytes(MIN_READ_SIZE + 1000))
        states = [SocketState(descriptor=own_socket.fileno()) for own_socket, _ in pairs]
        assert list(map(len, reader.read_states(states))) == [expected_size] * 10


def test_connection_that_a_handler_removes_is_not_read_again():
    """Its descriptor and its state may already be released when the poll continues in the next block."""
    reader = Reader()
    with connect_local_sockets() as (first_socket, first_peer), connect_local_sockets() as (last_socket, last_peer):
        states = [SocketState(descriptor=own_socket.fileno()) for own_socket in (first_socket, last_socket)]
        for state, peer_socket in zip(states, (first_peer, last_peer), strict=True):
            reader.add_connection(state)
            peer_socket.sendall(b"data")
        reader._arena.take_data(reader._arena.max_offset, now_s=0.0)
        reader.handle_read = lambda *_: reader.remove_connection(states[1])
        reader.read_connections(now_s=0.0)
        assert last_socket.recv(10) == b"data"
        with pytest.raises(BlockingIOError):
            first_socket.recv(10)
