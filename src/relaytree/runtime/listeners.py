"""Listening TCP sockets."""

import socket
from typing import Any

from relaytree.model.addresses import split_address
from relaytree.runtime.resolver import get_address_family

DUAL_STACK_HOST = "::"  # All addresses of IPv6 and of IPv4.


def create_listener(address: str, backlog: int) -> socket.socket:
    """Listen on `address` (host:port), or raise OSError. A host name means its IPv4 address if it has one."""
    results = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    socket_address = min((result[4] for result in results), key=get_address_family)
    family, is_dual_stack = get_address_family(socket_address), socket_address[0] == DUAL_STACK_HOST
    return socket.create_server(socket_address, family=family, backlog=backlog, dualstack_ipv6=is_dual_stack)


def accept_connection(listener: socket.socket, family: int) -> tuple[socket.SocketType, Any]:
    """Like `listener.accept`, whose subclass and enumerations cost more than the system call."""
    descriptor, address = listener._accept()  # type: ignore[attr-defined]
    return socket.SocketType(family, socket.SOCK_STREAM, 0, fileno=descriptor), address
