"""IPv6 on loopback."""

import socket
from pathlib import Path

import pytest

_ADDRESSES_PATH = Path("/proc/net/if_inet6")
_resolve_host = socket.getaddrinfo

requires_ipv6 = pytest.mark.skipif(
    not _ADDRESSES_PATH.exists() or "lo" not in _ADDRESSES_PATH.read_text().split(), reason="loopback has no IPv6"
)


def resolve_names_to(hosts):
    """Return a replacement of `socket.getaddrinfo` for which every name has the addresses `hosts`."""
    return lambda _name, port, **options: [result for host in hosts for result in _resolve_host(host, port, **options)]
