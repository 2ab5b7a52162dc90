"""Host name lookups that outlast the timeout of the connection that began them."""

import asyncio
import contextlib
import ipaddress
import socket
from dataclasses import dataclass, field
from typing import Any

from relaytree.runtime.tasks import start_task

# A connection waits this long for a new lookup, and then uses the previous result.
_REFRESH_TIMEOUT_S = 0.05


@dataclass
class _Lookup:
    addresses: list[Any] = field(default_factory=list)  # Of the latest lookup that succeeded.
    error: str = ""
    is_answered: bool = False  # A name server has returned addresses, or has said that there are none.
    task: asyncio.Task[None] | None = None

    async def refresh_addresses(self, host: str, port: int) -> None:
        try:
            results = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
            self.addresses = [result[4] for result in results]
            self.is_answered = True
        except OSError as error:
            self.error = str(error)
            self.is_answered |= error.errno != socket.EAI_AGAIN
        except UnicodeError as error:  # A label is empty or too long.
            self.error, self.is_answered = str(error), True


_lookups: dict[tuple[str, int], _Lookup] = {}


def get_address_family(socket_address: tuple[Any, ...]) -> socket.AddressFamily:
    """As a sort key, it puts IPv4 first."""
    return socket.AF_INET6 if ":" in socket_address[0] else socket.AF_INET


def is_lookup_unanswered(host: str, port: int) -> bool:
    lookup = _lookups.get((host, port))
    return lookup is not None and not lookup.is_answered


async def resolve_host(host: str, port: int) -> list[Any]:
    """Return at least one socket address, or raise OSError."""
    with contextlib.suppress(ValueError):
        return [(str(ipaddress.ip_address(host)), port)]
    lookup = _lookups.setdefault((host, port), _Lookup())
    if lookup.task is None or lookup.task.done():
        lookup.task = start_task(lookup.refresh_addresses(host, port))
        await asyncio.wait([lookup.task], timeout=_REFRESH_TIMEOUT_S)
    if not lookup.addresses:
        await asyncio.wait([lookup.task])
    if not lookup.addresses:
        raise OSError(f"cannot resolve {host!r}: {lookup.error}")
    return lookup.addresses
