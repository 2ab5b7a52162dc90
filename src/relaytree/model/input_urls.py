"""The `input_url` and `backup_input_url` of a channel: where an origin listens for its MPEG-TS."""

import re
from ipaddress import IPv4Address, IPv6Address, ip_address
from typing import Literal, NamedTuple, cast
from urllib.parse import parse_qsl

from relaytree.model.addresses import is_valid_address, split_address
from relaytree.model.errors import InputError

InputProtocol = Literal["udp", "rtp", "srt"]
IpAddress = IPv4Address | IPv6Address

# VLC and headend consoles write an @ before an address on which they listen.
_URL_PATTERN = re.compile(r"(?P<protocol>udp|rtp|srt)://@?(?P<address>[^/?]*)/?(\?(?P<query>.*))?", re.IGNORECASE)
_INTERFACE_PATTERN = re.compile(r"[\w.@-]{1,15}", re.ASCII)


class InputUrl(NamedTuple):
    protocol: InputProtocol
    host: IpAddress
    port: int
    source: IpAddress | None  # The only permitted sender.
    interface: str | None  # On which a multicast group is joined. None: the one that routes to `source`.

    def conflicts_with(self, other: "InputUrl") -> bool:
        """Return whether one machine cannot listen on both. Any number of listeners may join a multicast group."""
        if (self.port, self.host.version) != (other.port, other.host.version):
            return False
        if self.host.is_unspecified or other.host.is_unspecified:
            return True
        return self.host == other.host and not self.host.is_multicast


def parse_input_url(text: str) -> InputUrl:
    """The message of an `InputError` quotes no part of `text`, in which a user may have put a secret."""
    match = _URL_PATTERN.fullmatch(text)
    if match is None or not is_valid_address(match["address"], min_port=1):
        raise InputError("expected udp://HOST:PORT, rtp://HOST:PORT or srt://HOST:PORT, with a port from 1 to 65535")
    protocol, (host_text, port) = cast(InputProtocol, match["protocol"].lower()), split_address(match["address"])
    pairs = [(name.lower(), value) for name, value in parse_qsl(match["query"] or "", keep_blank_values=True)]
    parameters = dict(pairs)
    if parameters.keys() - {"source", "interface"} or len(parameters) < len(pairs):
        raise InputError("expected only the parameters source and interface, each at most once, and no secret")
    host, interface = _parse_ip_address("HOST", host_text), parameters.get("interface")
    source = _parse_ip_address("source", parameters["source"]) if "source" in parameters else None
    if protocol == "srt" and host.is_multicast:
        raise InputError("HOST is a multicast group; SRT expects an address of the origin")
    if protocol != "srt" and source is None and not host.is_loopback:
        raise InputError("expected ?source=ADDRESS with the sender's IP address, because HOST is not loopback")
    if source is not None and (source.is_multicast or source.is_unspecified or source.version != host.version):
        raise InputError(f"expected a source that is the sender's IPv{host.version} address")
    if interface is not None and not (host.is_multicast and _INTERFACE_PATTERN.fullmatch(interface)):
        raise InputError("expected an interface only for a multicast HOST, and as a name such as eth1")
    return InputUrl(protocol, host, port, source, interface)


def _parse_ip_address(name: str, text: str) -> IpAddress:
    try:
        return ip_address("127.0.0.1" if text.lower() == "localhost" else text.strip("[]"))
    except ValueError:
        raise InputError(f"expected an IP address as {name}") from None
