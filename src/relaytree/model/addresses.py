"""Network addresses, written as `host:port` or `[IPv6 address]:port`."""

import ipaddress
import re

from relaytree.model.errors import InputError

_MAX_PORT = 65_535
_ADDRESS_PATTERN = re.compile(r"(?P<host>[\w.-]+|\[[\w:.%]+\]):(?P<port>[0-9]{1,5})")
_HTTP_URL_PATTERN = re.compile(r"https?://(?P<host>[\w.-]+|\[[\w:.]+\])(:(?P<port>[0-9]+))?(/[\w.~%/-]*)?", re.ASCII)


def is_valid_address(address: str, min_port: int = 0) -> bool:
    """A listener may have port 0, which selects a free port."""
    if not _can_split_address(address, min_port):
        return False
    try:
        if address.startswith("["):
            ipaddress.IPv6Address(address[1 : address.index("]")])
    except ValueError:
        return False
    return True


def _can_split_address(address: str, min_port: int = 0) -> bool:
    """A topology that 9b0c0df9 saved may have any host in brackets."""
    match = _ADDRESS_PATTERN.fullmatch(address)
    if match is None or not min_port <= int(match["port"]) <= _MAX_PORT:
        return False
    try:
        match["host"].encode("idna")
    except UnicodeError:  # An empty or overlong label. The resolver raises the same error, which is no OSError.
        return False
    return True


def is_valid_http_url(url: str) -> bool:
    """Return whether appending a path and a query to `url` gives a value for a Location header."""
    match = _HTTP_URL_PATTERN.fullmatch(url)
    return match is not None and is_valid_address(f"{match['host']}:{match['port'] or 80}", min_port=1)


def split_address(address: str) -> tuple[str, int]:
    if not _can_split_address(address):
        raise InputError(f"address {address!r} is invalid; expected HOST:PORT with a port of at most {_MAX_PORT}")
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def add_port_offset(address: str, offset: int) -> str:
    host, port = split_address(address)
    return join_address(host, port + offset)
