import socket

import pytest

from relaytree.node.connections import TCP_NOTSENT_LOWAT, PlainConnection


def test_unsent_limit_is_set_on_a_python_without_the_constant(monkeypatch: pytest.MonkeyPatch) -> None:
    kernel_option = getattr(socket, "TCP_NOTSENT_LOWAT", TCP_NOTSENT_LOWAT)
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with socket.socket() as tcp_socket:
        PlainConnection(tcp_socket).set_unsent_limit(12_345)
        assert tcp_socket.getsockopt(socket.IPPROTO_TCP, kernel_option) == 12_345
