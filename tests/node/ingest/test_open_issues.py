"""Open defects of ingest. docs/known-issues.md describes them."""

import socket
import struct
import time
from ipaddress import ip_address

import pytest

from relaytree.model.input_urls import InputUrl
from relaytree.model.sizing import compute_declared_descriptor
from relaytree.model.topology import Channel
from relaytree.node.ingest.input_monitor import MonitoredInput
from relaytree.node.ingest.listeners.libsrt import load_library
from relaytree.node.ingest.listeners.udp_sockets import open_udp_socket
from relaytree.node.ingest.mpegts import NULL_PACKET, Segment
from relaytree.node.ingest.stream_meter import StreamMeter
from tests.node.ingest.test_mpegts import IDR_PICTURE, PES_HEADER, TABLES, VIDEO_PID, create_packet, segment_stream
from tests.support.srt import requires_srt_tools


@requires_srt_tools
@pytest.mark.xfail(reason="IG9", strict=True, raises=AssertionError)
def test_srt_listener_on_every_address_answers_from_the_called_one():
    udp_socket = open_udp_socket(InputUrl("srt", ip_address("0.0.0.0"), 0, ip_address("127.0.0.1"), None))
    address, library = ("127.0.0.2", udp_socket.getsockname()[1]), load_library()
    listener = library.open_listener(udp_socket, lambda *_: None)
    induction = struct.pack("!4I2I2H7I", 1 << 31, 0, 0, 0, 4, 2, 0, 1, 1500, 8192, 1, 1, 0, 0, 0) + bytes(8)
    try:
        with socket.socket(type=socket.SOCK_DGRAM) as caller:
            caller.settimeout(20)
            caller.bind(("127.0.0.1", 0))
            caller.sendto(induction, address)
            assert caller.recvfrom(1500)[1] == address
    finally:
        library.close_socket(listener)


@pytest.mark.xfail(reason="IG11", strict=True, raises=AssertionError)
def test_later_slice_of_an_idr_picture_in_its_own_pes_packet_is_no_keyframe():
    second_slice = create_packet(VIDEO_PID, PES_HEADER + b"\0\0\1\x65\x40", is_start=True)
    assert sum(segment.is_keyframe for segment in segment_stream(TABLES + IDR_PICTURE + second_slice)) == 1


@pytest.mark.xfail(reason="IG19", strict=True, raises=AssertionError)
def test_errors_within_one_second_are_not_repeated_across_a_sample():
    monitored, counts, now_s = MonitoredInput(), {"continuity_errors": 0}, time.monotonic()
    with monitored.track_counts(counts.copy):
        for time_s in now_s, now_s + 0.9:
            counts["continuity_errors"] += 1
            health = monitored.take_sample(0, "main", "active", time_s)
    assert not health.has_repeated_errors


@pytest.mark.xfail(reason="IG21", strict=True, raises=AssertionError)
def test_null_packet_that_fills_a_datagram_keeps_the_declared_descriptor():
    channel = Channel("channel", 0, 4000, 25, 2, 20)
    meter = StreamMeter(channel, compute_declared_descriptor(channel))
    meter.announce_segment(Segment(IDR_PICTURE + NULL_PACKET, True, True, True, False, 0.0, 0.0), 0.0)
    assert meter.descriptor == compute_declared_descriptor(channel)
