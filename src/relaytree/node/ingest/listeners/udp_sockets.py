"""The UDP socket of an input URL. The kernel discards other senders' datagrams before they take any buffer space."""

import ctypes
import socket
import struct
from ipaddress import ip_address

from relaytree.model.input_urls import InputUrl, IpAddress
from relaytree.node.ingest.listeners.routes import find_route_interface

# A keyframe of an encoder that does not pace arrives at once. The kernel limits this to net.core.rmem_max.
RECEIVE_BUFFER_BYTES = 4 << 20

SO_MEMINFO = 55
_SO_ATTACH_FILTER, _MCAST_JOIN_SOURCE_GROUP, _IP_MULTICAST_ALL = 26, 46, 49
_IP_PKTINFO, _MAX_CONTROL_SIZE = 8, 64
_DROP_COUNT = struct.Struct("=32xI")  # SK_MEMINFO_DROPS
_GROUP_SOURCE_REQUEST = struct.Struct("=I4x128s128s")
# Classic BPF. Offset 0 is the UDP header.
_INSTRUCTION = struct.Struct("=HBBI")
_LOAD_WORD, _LOAD_HALF_WORD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x28, 0x15, 0x06
_IP_HEADER_OFFSET = (1 << 32) - 0x10_0000
_INTERFACE_INDEX_OFFSET = (1 << 32) - 0x1000 + 8  # SKF_AD_OFF + SKF_AD_IFINDEX
_SOURCE_ADDRESS_OFFSETS = {4: 12, 6: 8}


def find_group_interface(url: InputUrl) -> int | None:
    """Return the index of the interface on which routers now deliver the group of `url`. None: it has no group."""
    if not url.host.is_multicast:
        return None
    assert url.source is not None
    return socket.if_nametoindex(url.interface) if url.interface else find_route_interface(url.source)


def open_udp_socket(url: InputUrl, interface_index: int | None = None, is_shared: bool = False) -> socket.socket:
    """`interface_index` is the result of `find_group_interface`. With `is_shared`, the caller binds the socket."""
    udp_socket = socket.socket(socket.AF_INET if url.host.version == 4 else socket.AF_INET6, socket.SOCK_DGRAM)
    try:
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, url.host.is_multicast or is_shared)
        if url.host.version == 6:
            udp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, True)
        restrict_sender(udp_socket, interface_index, url.source)
        if interface_index is not None:
            _join_group(udp_socket, url, interface_index)
        elif not is_shared:
            udp_socket.bind((str(url.host), url.port))
    except OSError:
        udp_socket.close()
        raise
    return udp_socket


def request_local_addresses(wildcard_socket: socket.socket) -> None:
    """Prepare for `read_local_address`."""
    if wildcard_socket.family == socket.AF_INET:
        wildcard_socket.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, True)
    else:
        wildcard_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, True)


def read_local_address(wildcard_socket: socket.socket) -> tuple[IpAddress, int]:
    """Discard a datagram, and return the address at which it has arrived, with its IPv6 scope ID or 0."""
    ((_, _, data),) = wildcard_socket.recvmsg(1, _MAX_CONTROL_SIZE, socket.MSG_DONTWAIT)[1]
    if wildcard_socket.family == socket.AF_INET:
        return ip_address(data[4:8]), 0  # ipi_spec_dst
    address = ip_address(data[:16])
    return address, struct.unpack_from("=I", data, 16)[0] if address.is_link_local else 0


def open_address_socket(wildcard_socket: socket.socket, url: InputUrl, host: IpAddress, scope_id: int) -> socket.socket:
    """Return a socket that takes the datagrams for `host` from `wildcard_socket`. No later one can share the port."""
    with open_udp_socket(url, is_shared=True) as udp_socket:
        port = wildcard_socket.getsockname()[1]
        wildcard_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        try:
            udp_socket.bind((str(host), port) if host.version == 4 else (str(host), port, 0, scope_id))
        finally:
            for each_socket in udp_socket, wildcard_socket:
                each_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, False)
        return udp_socket.dup()


def restrict_sender(
    udp_socket: socket.socket, interface_index: int | None, address: IpAddress | None, port: int | None = None
) -> None:
    """Accept datagrams only from that interface, `address` and `port`. None permits any."""
    comparisons = [] if port is None else [(_LOAD_HALF_WORD, 0, port)]
    # An IPv6 membership admits its group from every interface, whatever IPV6_MULTICAST_ALL is.
    if interface_index is not None and udp_socket.family == socket.AF_INET6:
        comparisons.append((_LOAD_WORD, _INTERFACE_INDEX_OFFSET, interface_index))
    if address is not None:
        offset = _IP_HEADER_OFFSET + _SOURCE_ADDRESS_OFFSETS[address.version]
        words = struct.iter_unpack("!I", address.packed)
        comparisons += [(_LOAD_WORD, offset + 4 * index, word) for index, (word,) in enumerate(words)]
    instructions: list[tuple[int, int, int, int]] = []
    for load, offset, value in comparisons:
        instructions += (load, 0, 0, offset), (_JUMP_IF_EQUAL, 1, 0, value), (_RETURN, 0, 0, 0)
    instructions.append((_RETURN, 0, 0, 0xFFFF_FFFF))
    program = ctypes.create_string_buffer(b"".join(_INSTRUCTION.pack(*fields) for fields in instructions))
    description = struct.pack("HP", len(instructions), ctypes.addressof(program))
    udp_socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, description)


def read_drop_count(udp_socket: socket.socket) -> int:
    """Return the datagrams that the filter has discarded, or that found the receive buffer full."""
    count: int = _DROP_COUNT.unpack(udp_socket.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, _DROP_COUNT.size))[0]
    return count


def decode_socket_address(data: bytes) -> tuple[IpAddress, int]:
    is_ipv4 = struct.unpack_from("H", data)[0] == socket.AF_INET
    return ip_address(data[4:8] if is_ipv4 else data[8:24]), int.from_bytes(data[2:4])


def _encode_socket_address(address: IpAddress) -> bytes:
    if address.version == 4:
        return struct.pack("H2x", socket.AF_INET) + address.packed
    return struct.pack("H6x", socket.AF_INET6) + address.packed


def _join_group(udp_socket: socket.socket, url: InputUrl, index: int) -> None:
    """The join names the source, which IGMPv3 and MLDv2 routers use, and older ones ignore."""
    assert url.source is not None
    if url.host.version == 4:  # By default, a socket also gets its group from the interfaces of other memberships.
        udp_socket.setsockopt(socket.IPPROTO_IP, _IP_MULTICAST_ALL, False)
    udp_socket.bind((str(url.host), url.port) if url.host.version == 4 else (str(url.host), url.port, 0, index))
    request = _GROUP_SOURCE_REQUEST.pack(index, _encode_socket_address(url.host), _encode_socket_address(url.source))
    level = socket.IPPROTO_IP if url.host.version == 4 else socket.IPPROTO_IPV6
    udp_socket.setsockopt(level, _MCAST_JOIN_SOURCE_GROUP, request)
