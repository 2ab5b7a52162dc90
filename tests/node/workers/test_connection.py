"""A connection's reader stays in the event loop between reads, but must not make the loop spin."""

import asyncio
import socket
from unittest.mock import Mock

from relaytree.node.workers.connection import Connection
from relaytree.node.workers.messages import READ_WINDOW_BYTES


async def run_iterations() -> None:
    for _ in range(10):
        await asyncio.sleep(0)


async def test_input_is_reported_once_for_each_read_and_only_within_the_window(monkeypatch) -> None:
    handle_event = Mock(side_effect=Connection._handle_readable)
    monkeypatch.setattr(Connection, "_handle_readable", lambda connection: handle_event(connection))
    own_socket, peer_socket = socket.socketpair()
    listener = Mock()
    connection = Connection(0, own_socket, None, listener)
    with peer_socket:
        peer_socket.sendall(b"request")
        await run_iterations()
        connection.resume_reading()
        await run_iterations()
        assert listener.handle_readable.call_count == 1
        assert handle_event.call_count <= 3
        assert connection.read_data() == b"request"

        peer_socket.sendall(bytes(READ_WINDOW_BYTES + 1))
        await run_iterations()
        assert listener.handle_readable.call_count == 2
        assert len(connection.read_data()) == READ_WINDOW_BYTES
        await run_iterations()
        assert listener.handle_readable.call_count == 2

        connection.resume_reading()
        await run_iterations()
        assert listener.handle_readable.call_count == 3
        assert connection.read_data() == bytes(1)
    await run_iterations()
    assert connection.read_data() == b""
    listener.handle_closed.assert_called_once_with(connection)
