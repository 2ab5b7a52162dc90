import socket

import pytest

from relaytree.node.io import connections
from relaytree.node.io.connections import (
    MIN_RETRANSMISSION_TIMEOUT_US,
    TCP_NOTSENT_LOWAT,
    TCP_RTO_MIN_US,
    PlainConnection,
    avoid_pacing,
    get_congestion_control,
    restart_bbr,
    restore_pacing,
)

TCP_CC_INFO = 26  # From linux/tcp.h.


def test_unsent_limit_is_set_on_a_python_without_the_constant(monkeypatch: pytest.MonkeyPatch) -> None:
    kernel_option = getattr(socket, "TCP_NOTSENT_LOWAT", TCP_NOTSENT_LOWAT)
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with socket.socket() as tcp_socket:
        PlainConnection(tcp_socket).set_unsent_limit(12_345)
        assert tcp_socket.getsockopt(socket.IPPROTO_TCP, kernel_option) == 12_345


def test_link_retransmits_sooner_than_the_kernel_default() -> None:
    with socket.socket() as tcp_socket:
        PlainConnection(tcp_socket)
        try:
            timeout_us = tcp_socket.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US)
        except OSError:
            pytest.skip("the kernel has no TCP_RTO_MIN_US")
        assert timeout_us == MIN_RETRANSMISSION_TIMEOUT_US


@pytest.mark.parametrize("is_near", [False, True])
def test_only_a_near_peer_replaces_a_default_congestion_control_that_paces(
    monkeypatch: pytest.MonkeyPatch, is_near: bool
) -> None:
    monkeypatch.setattr(connections, "MAX_UNPACED_ROUND_TRIP_US", 10_000_000 if is_near else 0)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        default = get_congestion_control(listener)
        paced_default = avoid_pacing(listener)
        with socket.create_connection(listener.getsockname()), listener.accept()[0] as tcp_socket:
            if paced_default is not None:
                restore_pacing(tcp_socket, paced_default)
            expected = b"reno" if is_near and default.startswith(b"bbr") else default
            assert get_congestion_control(tcp_socket) == expected


@pytest.mark.parametrize("name", [b"bbr", b"reno"])
def test_restart_resets_the_state_of_bbr_and_keeps_the_congestion_control(name: bytes) -> None:
    def has_bandwidth_estimate() -> bool:
        return any(sender.getsockopt(socket.IPPROTO_TCP, TCP_CC_INFO, 8))

    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as sender:
        try:
            sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
        except OSError:
            pytest.skip(f"the kernel does not offer {name.decode()}")
        sender.connect(listener.getsockname())
        with listener.accept()[0] as receiver:
            sender.sendall(b"x")
            receiver.sendall(receiver.recv(1))
            assert sender.recv(1) == b"x"
            assert has_bandwidth_estimate() == (name == b"bbr")
            restart_bbr(sender)
            assert get_congestion_control(sender) == name
            assert not has_bandwidth_estimate()
