"""Asks the kernel for the interface of a route, as `ip route get` does (rtnetlink(7))."""

import os
import socket
import struct

from relaytree.model.input_urls import IpAddress

_HEADER = struct.Struct("=IHHII")  # struct nlmsghdr
_ROUTE = struct.Struct("=BB5xBI")  # The family, prefix length, type and flags of struct rtmsg.
_ATTRIBUTE = struct.Struct("=HH")  # struct rtattr
_NLMSG_ERROR, _RTM_GETROUTE, _NLM_F_REQUEST = 2, 26, 1
_RTA_DST, _RTA_OIF, _RTN_LOCAL, _RTM_F_FIB_MATCH = 1, 4, 2, 0x2000
_MAX_REPLY_SIZE = 8192


def find_route_interface(address: IpAddress, flags: int = 0) -> int:
    """Return the index of the interface that leads to `address`, or that has it. Raise OSError without a route."""
    family = socket.AF_INET if address.version == 4 else socket.AF_INET6
    body = _ROUTE.pack(family, address.max_prefixlen, 0, flags)
    body += _ATTRIBUTE.pack(_ATTRIBUTE.size + len(address.packed), _RTA_DST) + address.packed
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, socket.NETLINK_ROUTE) as netlink:
        netlink.send(_HEADER.pack(_HEADER.size + len(body), _RTM_GETROUTE, _NLM_F_REQUEST, 0, 0) + body)
        reply = netlink.recv(_MAX_REPLY_SIZE)  # The kernel has answered within `send`.
    if _HEADER.unpack_from(reply)[1] == _NLMSG_ERROR:
        raise OSError(f"no route to {address}: {os.strerror(-struct.unpack_from('=i', reply, _HEADER.size)[0])}")
    if _ROUTE.unpack_from(reply, _HEADER.size)[2] == _RTN_LOCAL and not flags:
        return find_route_interface(address, _RTM_F_FIB_MATCH)  # Every local route leads to the loopback interface.
    offset = _HEADER.size + _ROUTE.size
    while offset < len(reply):
        size, kind = _ATTRIBUTE.unpack_from(reply, offset)
        if kind == _RTA_OIF:
            return int(struct.unpack_from("=I", reply, offset + _ATTRIBUTE.size)[0])
        offset += (size + 3) & ~3
    raise OSError(f"the route to {address} has no interface; set ?interface=NAME")
