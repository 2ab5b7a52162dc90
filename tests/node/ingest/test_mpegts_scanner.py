"""The compiled scan with arbitrary input. It checks every index, so a read outside the data raises `IndexError`."""

import contextlib
import itertools
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.model.errors import InputError
from relaytree.node.ingest.mpegts import TransportStreamSegmenter
from relaytree.node.ingest.mpegts_packets import (
    PACKET_SIZE,
    add_to_counter,
    get_payload,
    has_clock_reference,
    has_random_access_indicator,
    is_unit_start,
    read_pid,
    split_packets,
)
from relaytree.node.ingest.mpegts_scanner import NO_TIME, PID_COUNT, find_next_event, is_synchronized
from relaytree.node.ingest.mpegts_tables import TableVersions
from tests.node.ingest.test_mpegts import (
    AUDIO,
    CONTINUATION,
    H264,
    KEYFRAME,
    PICTURE,
    TABLES,
    VIDEO_PID,
    create_packet,
    create_tables,
)

IS_TABLE_PID = bytes(pid in (0, 0x1000) for pid in range(PID_COUNT))


@st.composite
def draw_packets(draw) -> bytes:
    """A packet with any header, any adaptation field, and possibly the start of a PES packet."""
    header = draw(st.sampled_from([b"\0\0", b"\x01\0", b"\x41\0", b"\x10\0"]) | st.binary(min_size=2, max_size=2))
    flags = draw(st.sampled_from([0x10, 0x30]) | st.integers(0, 255))
    field_size = draw(st.sampled_from([0, 1, 7, 164, 165, 183]) | st.integers(0, 255))
    field = bytes([field_size]) + draw(st.binary(max_size=7)).ljust(field_size, b"\xff")[:field_size]
    payload = draw(st.sampled_from([b"", b"\0\0\1\xe0\0\0\x80"])) + draw(st.binary(min_size=12, max_size=24))
    packet = b"\x47" + header + bytes([flags]) + field * bool(flags & 0x20) + payload
    return packet.ljust(PACKET_SIZE, b"\xff")[:PACKET_SIZE]


def read_decoding_time(packet: bytes) -> int:
    """ISO/IEC 13818-1, 2.4.3.6."""
    payload = get_payload(packet)
    if not is_unit_start(packet) or packet[3] >> 6 or len(payload) < 19 or payload[:3] != b"\0\0\1" or payload[7] < 128:
        return NO_TIME
    bits = f"{int.from_bytes(payload[14:19] if payload[7] & 0x40 else payload[9:14]):040b}"
    return int(bits[4:7] + bits[8:23] + bits[24:39], 2)


@settings(max_examples=500)
@given(st.lists(draw_packets(), max_size=6), st.binary(max_size=PACKET_SIZE - 1))
def test_events_are_the_packets_that_start_or_announce_something(packets: list[bytes], tail: bytes) -> None:
    expected = [
        (
            index * PACKET_SIZE,
            read_pid(packet),
            int.from_bytes(packet[6:11]) >> 7 if has_clock_reference(packet) else NO_TIME,
            read_decoding_time(packet),
        )
        for index, packet in enumerate(packets)
        if is_unit_start(packet)
        or has_clock_reference(packet)
        or has_random_access_indicator(packet)
        or IS_TABLE_PID[read_pid(packet)]
    ]
    data, events, offset = b"".join(packets) + tail, [], 0
    while (event := find_next_event(data, offset, IS_TABLE_PID))[0] < len(data):
        events.append(event)
        offset = event[0] + PACKET_SIZE
    assert events == expected
    assert is_synchronized(data) == (not tail)


@settings(max_examples=500)
@given(
    st.lists(st.sampled_from([TABLES, KEYFRAME, PICTURE, AUDIO]) | draw_packets(), max_size=20),
    st.lists(st.integers(0, 5000) | st.integers(0, 25).map(lambda count: count * PACKET_SIZE)),
)
def test_arbitrary_packets_give_the_same_segments_for_any_chunking(parts: list[bytes], offsets: list[int]) -> None:
    def list_segments(chunks):
        segmenter = TransportStreamSegmenter(lambda: 0.0)
        return [segment for chunk in chunks for segment in segmenter.parse_chunk(chunk)] + segmenter.close_stream()

    data = b"".join(parts)
    chunks = [data[start:end] for start, end in itertools.pairwise([0, *sorted(offsets), None])]
    assert list_segments(chunks) == list_segments([data])


@settings(max_examples=500)
@given(st.lists(st.sampled_from([TABLES, KEYFRAME, PICTURE * 4]) | draw_packets() | st.binary(), max_size=20))
def test_arbitrary_bytes_give_whole_packets_or_an_input_error(chunks: list[bytes]) -> None:
    segmenter, segments = TransportStreamSegmenter(lambda: 0.0), []
    with contextlib.suppress(InputError):
        for chunk in chunks:
            segments += segmenter.parse_chunk(chunk)
        segments += segmenter.close_stream()
    packets = [packet for segment in segments for packet in split_packets(segment.payload)]
    assert all(len(packet) == PACKET_SIZE and packet[0] == 0x47 for packet in packets)


def create_picture(units: bytes, ticks: int, flags: int = 0x10) -> bytes:
    """It has a PTS, and with `flags` 0x10 a PCR."""
    timestamp = (0x21_0001_0001 | ticks >> 15 << 17 | (ticks & 0x7FFF) << 1).to_bytes(5)
    header = b"\x47\x41\x00\x30\x07" + bytes([flags]) + (ticks << 15).to_bytes(6)
    return (header + b"\0\0\1\xe0\0\0\x80\x80\5" + timestamp + b"\0\0\1\x09\xf0" + units).ljust(PACKET_SIZE, b"\xff")


@pytest.mark.parametrize("seed", range(40))
def test_steady_chunks_give_the_same_segments_and_health_as_the_interpreted_pass(monkeypatch, seed: int) -> None:
    generator, now_s, steady_count = random.Random(seed), 0.0, 0
    key_units, other_tables = b"\0\0\1\x67sps\0\0\1\x68pps\0\0\1\x65\x88", create_tables([(H264, VIDEO_PID)])
    rare_units = [b"\0\0\1\x65\x88", b"\0\0\1\x68new\0\0\1\x41\x9a", b"\0\0\1\x06sei", b"\0\0\1\x41\x88\0\0\1\x67x"]
    steady, interpreted = (TransportStreamSegmenter(lambda: now_s, TableVersions(16 * (seed < 3))) for _ in range(2))
    monkeypatch.setattr(interpreted, "_allow_steady_chunks", lambda _video: None)
    take_chunk = steady._take_steady_chunk

    def count_chunk(*arguments) -> bool:
        nonlocal steady_count
        steady_count += (is_taken := take_chunk(*arguments))
        return is_taken

    monkeypatch.setattr(steady, "_take_steady_chunk", count_chunk)
    for number in range(1500):
        tables = b"".join(add_to_counter(packet, number % 16) for packet in split_packets(TABLES))
        picture = create_picture(b"\0\0\1\x41\x9a", 3600 * number, generator.choices([0, 0x10, 0x50], [30, 30, 1])[0])
        choices = {
            picture + CONTINUATION: 300,
            CONTINUATION: 40,
            AUDIO: 40,
            tables: 40,
            tables * (seed % 2) + create_picture(key_units, 3600 * number) + CONTINUATION: 6
            * (number < 600 or seed % 3 > 0),
            create_picture(generator.choice(rare_units), 3600 * number): 2 * (number > 500),
            create_packet(VIDEO_PID, b"", is_random_access=True): 1,
            other_tables: 0.3 * (number > 1000),
            picture[:100]: 0.3,
        }
        chunk = b"".join(generator.choices(list(choices), list(choices.values()), k=generator.choice([1, 1, 2, 3])))
        now_s += generator.choices([0.04, 0.5, 3, 7], [500, 5, 1, 1])[0]
        assert steady.parse_chunk(chunk) == interpreted.parse_chunk(chunk)
        if generator.random() < 0.5:
            assert steady.close_segment() == interpreted.close_segment()
    assert steady.get_health_counts() == interpreted.get_health_counts() and steady_count > 50
