import itertools
import shutil
import subprocess

import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.errors import InputError
from relaytree.node.ingest.mpegts import (
    MAX_SEGMENT_SIZE_BYTES,
    NULL_PACKET,
    Segment,
    TransportStreamSegmenter,
)
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE, is_unit_start, read_pid, split_packets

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
    return [segment for chunk in chunks for segment in segmenter.parse_chunk(chunk)] + segmenter.close_stream()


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


def test_audio_only_stream_has_a_keyframe_after_its_tables() -> None:
    tables = create_tables([(AAC, AUDIO_PID)])
    segments = segment_stream(tables + AUDIO + AUDIO + tables + AUDIO)
    assert [segment.is_keyframe for segment in segments] == [True, False, True]


@pytest.mark.parametrize("packet", [CONTINUATION, NULL_PACKET, create_packet(0, b"\0")])
def test_stream_without_picture_starts_is_not_accumulated(packet: bytes) -> None:
    segments = segment_stream(TABLES, KEYFRAME, packet * 20_000)
    assert max(len(segment.payload) for segment in segments) <= MAX_SEGMENT_SIZE_BYTES
    assert sum(segment.is_keyframe for segment in segments) == 1


@pytest.mark.parametrize("chunks", [[b"FLV"], [bytes(1000)], [TABLES, bytes(70_000)]])
def test_input_that_is_no_transport_stream_is_rejected(chunks: list[bytes]) -> None:
    with pytest.raises(InputError, match="bytes of the body are not MPEG-TS"):
        segment_stream(*chunks)


@given(st.lists(st.tuples(st.integers(0, 11), st.integers(0, 30), st.integers(0, 255)), max_size=12))
def test_mutated_stream_gives_whole_packets_and_recovers(mutations: list[tuple[int, int, int]]) -> None:
    data = bytearray(TABLES + KEYFRAME + TABLES + PICTURE + AUDIO + KEYFRAME + NULL_PACKET)
    for packet_index, offset, value in mutations:
        data[packet_index * PACKET_SIZE + offset] = value
    segments = segment_stream(bytes(data), NULL_PACKET + TABLES + IDR_PICTURE + PICTURE)
    assert all(segment.payload and len(segment.payload) % PACKET_SIZE == 0 for segment in segments)
    assert segments[-2].is_keyframe and segments[-2].payload.endswith(IDR_PICTURE) and segments[-1].payload == PICTURE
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


IDR_PICTURE = create_packet(VIDEO_PID, PES_HEADER + b"\0\0\x01\x67\0\0\x01\x65\x88", True) + CONTINUATION
GOP = TABLES + IDR_PICTURE + PICTURE * 3


def list_keyframe_times_s(chunks: list[bytes]) -> list[int]:
    """Send one chunk a second."""
    times_s = [0]
    segmenter, keyframe_times_s = TransportStreamSegmenter(lambda: times_s[-1]), []
    for time_s, chunk in enumerate(chunks):
        times_s.append(time_s)
        segments = segmenter.parse_chunk(chunk) + segmenter.close_segment()
        keyframe_times_s += [time_s for segment in segments if segment.is_keyframe]
    return keyframe_times_s


def create_multiplex_tables(first_program: list[tuple[int, int]] | None) -> bytes:
    """The second program has `VIDEO_PID`. None omits the first program's PMT."""
    pat = create_table(0, 0, b"\0\x01\xf0\x00\0\x02\xf0\x01")
    first_pmt = b"" if first_program is None else create_tables(first_program)[PACKET_SIZE:]
    return pat + first_pmt + AUDIO + create_table(PMT_PID + 1, 2, create_pmt_body(VIDEO_PID), extension=2)


@pytest.mark.parametrize("first_program", [None, [], [(AAC, AUDIO_PID)], [(H264, 0x300)], [(0x06, AUDIO_PID)]])
def test_keyframes_are_those_of_the_first_video_that_has_packets(first_program) -> None:
    chunks = [create_multiplex_tables(first_program) + PICTURE, *[AUDIO + IDR_PICTURE, AUDIO + PICTURE] * 3]
    assert list_keyframe_times_s(chunks) == [1, 3, 5]


def test_audio_has_the_keyframes_while_the_listed_video_is_absent() -> None:
    chunks = [TABLES + AUDIO, AUDIO, AUDIO, IDR_PICTURE + AUDIO, PICTURE + AUDIO, *[AUDIO] * 6]
    assert list_keyframe_times_s(chunks) == [1, 2, 3, 9, 10]


def scramble_packets(data: bytes) -> bytes:
    return b"".join(packet[:3] + bytes([packet[3] | 0x80]) + packet[4:] for packet in split_packets(data))


def test_scrambled_video_starts_at_the_indicator_and_otherwise_at_any_picture() -> None:
    picture, keyframe = scramble_packets(PICTURE), scramble_packets(KEYFRAME)
    assert list_keyframe_times_s([TABLES, picture, picture, keyframe, *[picture] * 14]) == [1, 2, 3, 16, 17]


def test_keyframes_are_recognized_after_the_indicator_stops() -> None:
    assert list_keyframe_times_s([TABLES, KEYFRAME, PICTURE, IDR_PICTURE, PICTURE]) == [1, 3]


def test_video_before_the_first_keyframe_is_discarded() -> None:
    segmenter = TransportStreamSegmenter(lambda: 0.0)
    chunks = [CONTINUATION + PICTURE, TABLES + PICTURE + AUDIO, GOP]
    segments = [each for chunk in chunks for each in segmenter.parse_chunk(chunk) + segmenter.close_segment()]
    assert b"".join(segment.payload for segment in segments) == TABLES + AUDIO + GOP


@given(st.integers(0, len(GOP)), st.integers(1, 400), st.integers(1, 2000))
def test_stream_continues_after_missing_bytes(offset: int, missing_bytes: int, chunk_size: int) -> None:
    data = (GOP * 4)[:offset] + (GOP * 4)[offset + missing_bytes :]
    segments = segment_stream(*(data[start : start + chunk_size] for start in range(0, len(data), chunk_size)))
    assert [segment.is_keyframe for segment in segments[-8:]] == [True, False, False, False] * 2
    packets = split_packets(b"".join(segment.payload for segment in segments[-8:]))
    assert [packet[4:] for packet in packets] == [packet[4:] for packet in split_packets(GOP * 2)]


@pytest.mark.parametrize(("prefix", "suffix"), [(bytes(4), b""), (b"", bytes(16)), (b"\x47\x01\x02\x03", b"")])
@pytest.mark.parametrize("chunk_size", [1, 190, 10_000])
def test_packets_of_192_and_204_bytes_give_the_same_frames(prefix: bytes, suffix: bytes, chunk_size: int) -> None:
    data = b"".join(prefix + packet + suffix for packet in split_packets(NULL_PACKET + GOP * 2))
    segments = segment_stream(*(data[start : start + chunk_size] for start in range(0, len(data), chunk_size)))
    assert segments[-8:] == segment_stream(GOP * 2)


@pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")
@pytest.mark.parametrize(
    "encoder",
    [
        "libx264 -sc_threshold 0",
        "libx264 -x264-params open-gop=1:scenecut=0",
        "libx264 -x264-params intra-refresh=1:scenecut=0",
        "libx265 -x265-params scenecut=0:log-level=none",
        "mpeg2video",
        "mpeg4",
    ],
)
def test_keyframes_of_real_video_do_not_depend_on_the_indicator(encoder: str) -> None:
    command = f"ffmpeg -v error -f lavfi -i testsrc2=rate=25 -f lavfi -i sine -t 4 -g 25 -c:v {encoder} -f mpegts -"
    packets = split_packets(subprocess.check_output(command.split(), stdin=subprocess.DEVNULL))
    starts = [index for index, packet in enumerate(packets) if read_pid(packet) == VIDEO_PID and is_unit_start(packet)]
    expected = [bool(packets[index][3] & 0x20 and packets[index][5] & 0x40) for index in starts]
    assert 3 <= sum(expected) <= 5
    for announcement in (b"", b"\x47\x01\0\x20\xb7\x40".ljust(PACKET_SIZE, b"\xff")):
        changed_packets = packets.copy()
        for index, is_keyframe in zip(starts, expected, strict=True):
            packet = packets[index]
            changed_packets[index] = announcement + packet[:5] + bytes([packet[5] ^ is_keyframe << 6]) + packet[6:]
        segments = segment_stream(*changed_packets)
        pictures = [each for each in segments if any(read_pid(p) == VIDEO_PID for p in split_packets(each.payload))]
        assert [picture.is_keyframe for picture in pictures] == expected
