"""Senders of UDP, RTP and SRT, and a stream in which every packet differs."""

import asyncio
import itertools
import socket
import struct
from collections import defaultdict

from relaytree.model.addresses import split_address
from relaytree.node.ingest.mpegts_packets import create_packet, read_pid, split_packets
from tests.node.ingest.test_mpegts import H264, IDR_PICTURE, PMT_PID, VIDEO_PID, create_tables
from tests.support.addresses import allocate_addresses

AUDIO_PID, CUE_PID = 0x1F3, 0x1F4
DATAGRAM_SIZE = 7 * 188


def allocate_udp_address() -> str:
    """Its host is random, so no other test takes the port."""
    return allocate_addresses(1)[0]


def create_pictures(picture_count: int, packet_count: int = 30, label: bytes = b"main") -> list[bytes]:
    """Return pictures with audio and cues. Every tenth is a keyframe, which starts with its tables."""
    tables = split_packets(create_tables([(H264, VIDEO_PID), (0x0F, AUDIO_PID), (0x86, CUE_PID)]))
    delta_start = create_packet(VIDEO_PID, 0, b"\0\0\1\xe0\0\0\x80\0\0\0\0\1\x41\x9a".ljust(184, b"x"), is_start=True)
    counters, numbers, pictures = defaultdict(itertools.count), itertools.count(), []

    def create_payload(prefix: bytes = b"") -> bytes:
        return prefix + (b"%b %d" % (label, next(numbers))).rjust(184 - len(prefix), b".")

    for index in range(picture_count):
        packets = [delta_start] if index % 10 else [*tables, *split_packets(IDR_PICTURE)]
        packets += [create_packet(VIDEO_PID, 0, create_payload()) for _ in range(packet_count)]
        packets.append(create_packet(AUDIO_PID, 0, create_payload(b"\0\0\1\xc0"), is_start=True))
        packets += [create_packet(CUE_PID, 0, create_payload(b"\0\xfc\x30\x11"), is_start=True)] * (index % 7 == 3)
        packets += tables * (index % 10 in (3, 6))
        pictures.append(b"".join(set_counter(packet, next(counters[read_pid(packet)])) for packet in packets))
    return pictures


def set_counter(packet: bytes, counter: int) -> bytes:
    return packet[:3] + bytes([packet[3] & 0xF0 | counter % 16]) + packet[4:]


def split_datagrams(data: bytes, protocol: str = "udp", first_sequence: int = 65_500, size: int = DATAGRAM_SIZE):
    payloads = [data[offset : offset + size] for offset in range(0, len(data), size)]
    if protocol == "udp":
        return payloads
    return [
        struct.pack("!BBHII", 0x80, 33, sequence % 65_536, 0, 1234) + payload
        for sequence, payload in enumerate(payloads, first_sequence)
    ]


async def send_datagrams(sender: socket.socket, datagrams, group_count: int = 40, pause_s: float = 0.02) -> None:
    """Pause after each group, but not after tables. A stall before a keyframe would make the origin repeat those."""
    unpaused_count = 0
    for datagram in datagrams:
        sender.send(datagram)
        unpaused_count += 1
        if unpaused_count >= group_count and not any(
            b"\x47" + (0x4000 | pid).to_bytes(2) in datagram for pid in (0, PMT_PID)
        ):
            unpaused_count = 0
            await asyncio.sleep(pause_s)


def open_sender(address: str, source_host: str = "127.0.0.1", is_connected: bool = True) -> socket.socket:
    """Return a socket that sends to `address`, and a group's datagrams only to the loopback interface."""
    sender = socket.socket(socket.AF_INET6 if ":" in source_host else socket.AF_INET, socket.SOCK_DGRAM)
    sender.bind((source_host, 0))
    if sender.family == socket.AF_INET:
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("127.0.0.1"))
    if is_connected:  # It then raises an error while nothing listens.
        sender.connect(split_address(address))
    return sender
