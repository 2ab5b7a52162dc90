import itertools
from contextlib import suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.errors import InputError
from relaytree.node.ingest.mpegts import (
    MAX_SEGMENT_SIZE_BYTES,
    NULL_PACKET,
    PACKET_SIZE,
    Segment,
    TransportStreamSegmenter,
)

PMT_PID, VIDEO_PID, AUDIO_PID = 0x1000, 0x100, 0x101
H264, AAC = 0x1B, 0x0F
PES_HEADER = b"\0\0\x01\xe0\0\0\x80\0\0"


def create_packet(pid: int, payload: bytes, is_start: bool = False, is_random_access: bool = False) -> bytes:
    header = bytes([0x47, is_start << 6 | pid >> 8, pid & 0xFF]) + (b"\x30\x01\x40" if is_random_access else b"\x10")
    return (header + payload).ljust(PACKET_SIZE, b"\xff")


def create_section(table_id: int, body: bytes, extension: int = 1, number: int = 0) -> bytes:
    header = (
        bytes([table_id]) + (0xB000 | len(body) + 9).to_bytes(2) + extension.to_bytes(2) + bytes([0xC1, number, number])
    )
    crc = 0xFFFFFFFF
    for byte in header + body:
        crc ^= byte << 24
        for _ in range(8):
            crc = crc << 1 ^ (0x104C11DB7 if crc >> 31 else 0)
    return header + body + crc.to_bytes(4)


def create_table(pid: int, table_id: int, body: bytes, **fields: int) -> bytes:
    data = b"\0" + create_section(table_id, body, **fields)
    return b"".join(create_packet(pid, data[offset : offset + 184], offset == 0) for offset in range(0, len(data), 184))


def create_tables(streams: list[tuple[int, int]], descriptor_size: int = 0) -> bytes:
    pmt_body = b"\xe1\0" + (0xF000 | descriptor_size).to_bytes(2) + bytes(descriptor_size)
    pmt_body += b"".join(bytes([kind]) + (0xE000 | pid).to_bytes(2) + b"\xf0\0" for kind, pid in streams)
    return create_table(0, 0, b"\0\0\xe0\x10\0\x01" + (0xE000 | PMT_PID).to_bytes(2)) + create_table(
        PMT_PID, 2, pmt_body
    )


TABLES = create_tables([(AAC, AUDIO_PID), (H264, VIDEO_PID)])
CONTINUATION = create_packet(VIDEO_PID, b"data")
KEYFRAME = create_packet(VIDEO_PID, PES_HEADER, True, True) + CONTINUATION
PICTURE = create_packet(VIDEO_PID, PES_HEADER + b"\0\0\x01\x41", True) + CONTINUATION
AUDIO = create_packet(AUDIO_PID, b"\0\0\x01\xc0", True, True)


def segment_stream(*chunks: bytes) -> list[Segment]:
    segmenter = TransportStreamSegmenter()
    return [segment for chunk in chunks for segment in segmenter.parse_chunk(chunk)] + segmenter.close_segment()


def split_packets(data: bytes) -> list[bytes]:
    return [data[offset : offset + PACKET_SIZE] for offset in range(0, len(data), PACKET_SIZE)]


@given(st.lists(st.integers(0, 3000)))
def test_stream_with_tables_before_keyframes_is_unchanged_for_any_chunking(offsets: list[int]) -> None:
    expected = [(TABLES + KEYFRAME + AUDIO, True), (PICTURE, False), (TABLES + KEYFRAME, True), (PICTURE, False)]
    data = b"".join(payload for payload, _ in expected)
    segments = segment_stream(*(data[start:end] for start, end in itertools.pairwise([0, *sorted(offsets), None])))
    assert [(segment.payload, segment.is_keyframe) for segment in segments] == expected


@pytest.mark.parametrize("descriptor_size", [0, 400])
def test_tables_are_repeated_before_a_keyframe_with_continuous_counters(descriptor_size: int) -> None:
    source_packets = split_packets(create_tables([(H264, VIDEO_PID)], descriptor_size))
    counters = {b"\0": itertools.count(), b"\x10": itertools.count()}

    def number_tables() -> bytes:
        return b"".join(
            p[:3] + bytes([0x10 | next(counters[bytes([p[1] & 0x1F])]) % 16]) + p[4:] for p in source_packets
        )

    segments = segment_stream(*(number_tables() + PICTURE + KEYFRAME for _ in range(20)))
    keyframes = [segment.payload for segment in segments if segment.is_keyframe]
    assert len(keyframes) == 20
    for keyframe in keyframes:
        leading_packets = split_packets(keyframe)[: len(source_packets)]
        assert [packet[4:] for packet in leading_packets] == [packet[4:] for packet in source_packets]
    packets = split_packets(b"".join(segment.payload for segment in segments))
    for pid in (0, PMT_PID):
        values = [packet[3] & 0x0F for packet in packets if int.from_bytes(packet[1:3]) & 0x1FFF == pid]
        assert values == [index % 16 for index in range(len(values))]


@pytest.mark.parametrize(("stream_type", "start_code"), [(H264, b"\x67"), (0x24, b"\x40\x01"), (0x02, b"\xb3")])
def test_keyframe_without_random_access_indicator_is_recognized(stream_type: int, start_code: bytes) -> None:
    keyframe = create_packet(VIDEO_PID, PES_HEADER + b"\0\0\0\x01" + start_code, True)
    segments = segment_stream(create_tables([(stream_type, VIDEO_PID)]), keyframe, PICTURE, keyframe)
    assert [segment.is_keyframe for segment in segments] == [True, False, True]


def test_audio_only_stream_has_keyframes() -> None:
    segments = segment_stream(create_tables([(AAC, AUDIO_PID)]), AUDIO, AUDIO)
    assert [segment.is_keyframe for segment in segments] == [True, True]


@pytest.mark.parametrize("packet", [CONTINUATION, NULL_PACKET, create_packet(0, b"\0")])
def test_stream_without_picture_starts_is_not_accumulated(packet: bytes) -> None:
    segments = segment_stream(TABLES, KEYFRAME, packet * 20_000)
    assert max(len(segment.payload) for segment in segments) <= MAX_SEGMENT_SIZE_BYTES
    assert sum(segment.is_keyframe for segment in segments) == 1


def test_lost_synchronization_names_the_offset() -> None:
    with pytest.raises(InputError, match="byte 376 of the body is 0x00"):
        segment_stream(TABLES, bytes(PACKET_SIZE))


@given(st.lists(st.tuples(st.integers(0, 11), st.integers(0, 30), st.integers(0, 255)), max_size=12))
def test_mutated_stream_gives_whole_packets_or_an_input_error(mutations: list[tuple[int, int, int]]) -> None:
    data = bytearray(TABLES + KEYFRAME + TABLES + PICTURE + AUDIO + KEYFRAME + NULL_PACKET)
    for packet_index, offset, value in mutations:
        data[packet_index * PACKET_SIZE + offset] = value
    with suppress(InputError):
        segments = segment_stream(bytes(data))
        assert all(segment.payload and len(segment.payload) % PACKET_SIZE == 0 for segment in segments)
        assert sum(len(segment.payload) for segment in segments) >= len(data)
        assert all(segment.payload[1] & 0x1F == segment.payload[2] == 0 for segment in segments if segment.is_keyframe)


def create_pmt_body(video_pid: int, descriptor_size: int = 0) -> bytes:
    program_info = (0xF000 | descriptor_size).to_bytes(2) + bytes(descriptor_size)
    return b"\xe1\0" + program_info + bytes([H264]) + (0xE000 | video_pid).to_bytes(2) + b"\xf0\0"


def list_keyframes(*chunks: bytes) -> list[bytes]:
    return [segment.payload for segment in segment_stream(*chunks) if segment.is_keyframe]


@pytest.mark.parametrize(
    "other_table",
    [
        pytest.param(create_table(PMT_PID, 2, create_pmt_body(0x200), extension=2), id="another program's PMT"),
        pytest.param(create_table(0, 0, b"\0\x09\xe3\0", number=1), id="the PAT's second section"),
        pytest.param(TABLES[PACKET_SIZE:].replace(b"\x1b\xe1", b"\x1b\xe2"), id="a wrong CRC"),
        pytest.param(create_table(PMT_PID, 2, create_pmt_body(VIDEO_PID, 400))[:PACKET_SIZE], id="an incomplete PMT"),
    ],
)
def test_keyframe_gets_the_valid_tables_of_the_first_program(other_table: bytes) -> None:
    (keyframe,) = list_keyframes(TABLES, PICTURE, other_table, KEYFRAME)
    assert [packet[4:] for packet in split_packets(keyframe)] == [each[4:] for each in split_packets(TABLES + KEYFRAME)]


def test_section_that_shares_its_packets_with_other_sections_is_found() -> None:
    other_section = create_section(2, create_pmt_body(0x200), extension=2)
    data = b"\0" + other_section + create_section(2, create_pmt_body(VIDEO_PID, 200))
    last_payload = bytes([len(data) - 184]) + data[184:] + other_section
    pmt_packets = create_packet(PMT_PID, data[:184], True) + create_packet(PMT_PID, last_payload, True)
    assert len(list_keyframes(TABLES[:PACKET_SIZE], pmt_packets, PICTURE, KEYFRAME)) == 1


def test_repeated_table_has_no_clock_reference() -> None:
    adaptation_field = b"\x07\x10" + bytes(6)
    pmt_packet = (b"\x47\x50\0\x30" + adaptation_field + TABLES[PACKET_SIZE + 4 :])[:PACKET_SIZE]
    (keyframe,) = list_keyframes(TABLES[:PACKET_SIZE], pmt_packet, PICTURE, KEYFRAME)
    assert not split_packets(keyframe)[1][3] & 0x20


def test_random_access_indicator_before_the_pes_packet_marks_it() -> None:
    clock_packet = b"\x47\x01\0\x20\xb7\x50".ljust(PACKET_SIZE, b"\0")
    flagged_continuation = create_packet(VIDEO_PID, b"data", is_random_access=True)
    segments = segment_stream(TABLES, PICTURE, clock_packet, PICTURE, flagged_continuation, PICTURE)
    assert [segment.is_keyframe for segment in segments] == [False, True, False]
