"""MPEG-TS as real encoders and multiplexers write it."""

import itertools
import shutil
import subprocess

import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.errors import InputError
from relaytree.node.ingest import mpegts_packets
from relaytree.node.ingest.mpegts import NULL_PACKET, TransportStreamSegmenter
from relaytree.node.ingest.mpegts_packets import (
    add_to_counter,
    get_payload,
    has_random_access_indicator,
    is_unit_start,
    read_pid,
    split_packets,
)
from relaytree.node.ingest.mpegts_scanner import PID_COUNT, find_next_event
from relaytree.node.ingest.mpegts_tables import Table, TableVersions
from tests.node.ingest.test_mpegts import (
    AAC,
    AUDIO,
    AUDIO_PID,
    H264,
    IDR_PICTURE,
    PES_HEADER,
    PMT_PID,
    TABLES,
    VIDEO_PID,
    create_packet,
    create_table,
    create_tables,
)

DATA_PID = 0x102
requires_ffmpeg = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")


def run_ffmpeg(arguments, data=b""):
    return subprocess.check_output(["ffmpeg", "-v", "fatal", *arguments.split()], input=data)


def segment_chunks(chunks, interval_s, versions=None):
    now_s, segments = 0.0, []
    segmenter = TransportStreamSegmenter(lambda: now_s, versions)
    for chunk in chunks:
        segments += segmenter.parse_chunk(chunk) + segmenter.close_segment()
        now_s += interval_s
    return segments


def join_payloads(segments):
    return b"".join(segment.payload for segment in segments)


def list_packets(data, pid):
    return [packet for packet in split_packets(data) if read_pid(packet) == pid]


def assert_continuous_counters(data, pid):
    counters = [packet[3] & 15 for packet in list_packets(data, pid) if packet[3] & 0x10]
    assert {(second - first) % 16 for first, second in itertools.pairwise(counters)} == {1}


def create_described_tables(*streams):
    """Each stream is a stream_type, a PID and descriptors."""
    body = b"".join(bytes([kind]) + pid.to_bytes(2) + len(data).to_bytes(2) + data for kind, pid, data in streams)
    return TABLES[:188] + create_table(PMT_PID, 2, b"\xe1\0\xf0\0" + body)


def join_units(*units):
    return b"".join(b"\0\0\1" + unit for unit in units)


def list_picture_checksums(data):
    lines = run_ffmpeg("-f mpegts -i - -an -vsync passthrough -f framecrc -", data).splitlines()
    return [line.split()[-1] for line in lines if not line.startswith(b"#")]


@requires_ffmpeg
@pytest.mark.parametrize("has_length", [False, True])
@pytest.mark.parametrize(
    ("encoder", "unit_types"),
    [("libx264 -sc_threshold 0", "7|8"), ("libx265 -x265-params scenecut=0:open-gop=0:log-level=none", "32|33|34")],
)
def test_every_keyframe_is_decodable_if_only_the_first_has_parameter_sets(encoder, unit_types, has_length):
    source = run_ffmpeg(f"-f lavfi -i testsrc2=size=160x96 -f lavfi -i sine -t 2 -g 10 -c:v {encoder} -f mpegts -")
    options = f"-bsf:v filter_units=remove_types={unit_types} -omit_video_pes_length {int(not has_length)}"
    stripped = run_ffmpeg(f"-i - -c copy {options} -f mpegts -", source)
    segments = segment_chunks([source, stripped], 0.1)[len(segment_chunks([source], 0.1)) :]
    starts = [index for index, segment in enumerate(segments) if segment.is_keyframe]
    assert len(starts) == 5
    assert len(list_packets(join_payloads(segments), VIDEO_PID)) == len(list_packets(stripped, VIDEO_PID)) + 5
    assert list_picture_checksums(join_payloads(segments[starts[2] :])) == list_picture_checksums(source)[20:]
    assert_continuous_counters(join_payloads(segments), VIDEO_PID)


@pytest.mark.parametrize(
    ("stream", "delimiter", "parameter_sets", "picture"),
    [
        ((0x02, b""), [], [b"\xb3size", b"\xb5extension"], [b"\xb8time", b"\0\0\x08"]),
        ((0x10, b""), [], [b"\xb0\1", b"\x20layer"], [b"\xb3time", b"\xb6\x10"]),
        ((0x1B, b""), [b"\x09\xf0"], [b"\x67sps", b"\x68first", b"\x68second"], [b"\x65\x88"]),
        ((0x24, b""), [b"\x46\1\x50"], [b"\x40\1vps", b"\x42\1sps", b"\x44\1pps"], [b"\x26\1"]),
        ((0x33, b""), [b"\0\xa1\x88"], [b"\0\x79sps", b"\0\x81pps"], [b"\0\x41slice"]),
        ((0x06, b"\5\4AV01"), [b"\x12\0"], [b"\x0a\3seq"], [b"\x32\x81\2\x10"]),
    ],
    ids=["mpeg2", "mpeg4", "h264", "h265", "h266", "av1"],
)
@given(first_size=st.integers(1, 184), added_size=st.integers(0, 500))
def test_parameter_sets_are_inserted_after_the_delimiter(
    stream, delimiter, parameter_sets, picture, first_size, added_size
):
    counters, parameter_sets = itertools.count(), [*parameter_sets[:-1], parameter_sets[-1] + b"p" * added_size]

    def create_pes_packet(units):
        body = PES_HEADER[6:] + join_units(*units) + b"d" * 600
        data = PES_HEADER[:4] + len(body).to_bytes(2) + body
        ranges = itertools.pairwise([0, *range(first_size, len(data), 184), len(data)])
        return AUDIO.join(
            mpegts_packets.create_packet(VIDEO_PID, next(counters), data[start:end], not start) for start, end in ranges
        )

    tables = create_described_tables((stream[0], VIDEO_PID, stream[1]), (AAC, AUDIO_PID, b""))
    chunks = [tables, create_pes_packet(delimiter + parameter_sets + picture)]
    segments = segment_chunks([*chunks, *(create_pes_packet(delimiter + picture) for _ in range(2))], 0.1)
    assert [segment.is_keyframe for segment in segments[1:]] == [True] * 3
    first, _, last = (b"".join(map(get_payload, list_packets(segment.payload, VIDEO_PID))) for segment in segments[1:])
    assert int.from_bytes(last[4:6]) == len(last) - 6
    first_units, last_units = ([unit.rstrip(b"\0") for unit in data[6:].split(b"\0\0\1")] for data in (first, last))
    assert last_units == first_units
    assert_continuous_counters(join_payloads(segments), VIDEO_PID)


def test_video_that_never_has_parameter_sets_has_no_keyframe_and_is_rejected():
    chunks = [TABLES + create_packet(VIDEO_PID, PES_HEADER + join_units(b"\x65\x88"), True, True)] * 14
    assert not any(segment.is_keyframe for segment in segment_chunks(chunks[:-1], 1))
    with pytest.raises(InputError, match=r"PID 256 .* no SPS"):
        segment_chunks(chunks, 1)


def test_missing_parameter_sets_are_reported_to_the_request_and_not_to_the_timer():
    now_s = 0.0
    segmenter = TransportStreamSegmenter(lambda: now_s)
    segmenter.parse_chunk(TABLES + create_packet(VIDEO_PID, PES_HEADER + join_units(b"\x65\x88"), True))
    segmenter.parse_chunk(create_packet(VIDEO_PID, PES_HEADER, True))
    now_s = 13.0
    segmenter.close_segment()
    with pytest.raises(InputError):
        segmenter.parse_chunk(NULL_PACKET)


@requires_ffmpeg
@pytest.mark.parametrize("encoder", ["libaom-av1 -cpu-used 8 -usage realtime", "libvpx-vp9 -deadline realtime"])
def test_video_of_an_unlisted_type_starts_at_the_indicator(encoder):
    inputs = "-f lavfi -i sine -f lavfi -i testsrc2=size=96x64 -map 0 -map 1 -streamid 0:257 -streamid 1:256"
    source = run_ffmpeg(f"{inputs} -t 2 -g 10 -c:v {encoder} -f mpegts -")
    expected = [
        has_random_access_indicator(packet) for packet in filter(is_unit_start, list_packets(source, VIDEO_PID))
    ]
    segments = segment_chunks([source], 0)
    assert [segment.is_keyframe for segment in segments if list_packets(segment.payload, VIDEO_PID)] == expected
    assert sum(expected) == 5


def test_av1_starts_at_key_frames_without_the_indicator():
    key_frame, inter_frame = (
        PES_HEADER + join_units(b"\x12\0", b"\x0a\1s", b"\x32\x40" + bits) for bits in (b"\x10", b"\x30")
    )
    chunks = [create_packet(VIDEO_PID, payload, True) for payload in (key_frame, inter_frame, key_frame)]
    segments = segment_chunks([create_described_tables((0x06, VIDEO_PID, b"\5\4AV01")), *chunks], 0.04)
    assert [segment.is_keyframe for segment in segments[1:]] == [True, False, True]


@requires_ffmpeg
@pytest.mark.parametrize("encoder", ["aac", "mp2", "ac3", "eac3 -mpegts_flags system_b", "libopus"])
@pytest.mark.parametrize("table_period_s", [0.3, 100])
def test_radio_keeps_its_rate_and_has_a_keyframe_every_second(encoder, table_period_s):
    options = f"-pes_payload_size 0 -pat_period {table_period_s}"
    source = run_ffmpeg(f"-f lavfi -i sine=sample_rate=48000 -t 10 -c:a {encoder} -b:a 64k {options} -f mpegts -")
    segments = segment_chunks(split_packets(source), 10 * 188 / len(source))
    assert len(source) <= len(join_payloads(segments)) < 1.05 * len(source)
    assert sum(segment.is_keyframe for segment in segments) >= 10
    times_s = [segment.decoding_time_s for segment in segments if segment.is_picture_start]
    assert times_s[-1] - times_s[0] == pytest.approx(10, abs=0.1)


@pytest.mark.parametrize(
    ("data_type", "descriptors"), [(0x86, b""), (0x15, b""), (0x06, b"\x56\0"), (0x06, b""), (0xC0, b"")]
)
@pytest.mark.parametrize(("audio_type", "audio_descriptors"), [(AAC, b""), (0x06, b"\x6a\1\0"), (0x06, b"\5\4Opus")])
def test_radio_starts_at_audio_that_is_listed_after_data(data_type, descriptors, audio_type, audio_descriptors):
    tables = create_described_tables((data_type, DATA_PID, descriptors), (audio_type, AUDIO_PID, audio_descriptors))
    data, audio = (create_packet(pid, b"\0\0\1\xbd", True) for pid in (DATA_PID, AUDIO_PID))
    segments = segment_chunks([tables + data, audio, data, audio], 0.6)
    assert [segment.payload[-188:] for segment in segments if segment.is_keyframe] == [audio, audio]


def create_timed_picture(time_s):
    ticks = round(time_s * 90_000)
    timestamp = (0x21_0001_0001 | ticks >> 15 << 17 | (ticks & 0x7FFF) << 1).to_bytes(5)
    return create_packet(VIDEO_PID, PES_HEADER[:7] + b"\x80\5" + timestamp + join_units(b"\x67", b"\x65\x88"), True)


@pytest.mark.parametrize(
    ("data", "picture_interval_s", "expected"),
    [
        pytest.param(NULL_PACKET, 0.04, False, id="padding"),
        pytest.param(b"\x47\x01\0\x20\xb7\x10".ljust(188, b"\0"), 0.04, False, id="clock_reference"),
        pytest.param(create_packet(DATA_PID, b"\0\xfc", True), 2, False, id="cue"),
        pytest.param(AUDIO, 0.04, False, id="audio_of_stopped_video"),
        pytest.param(AUDIO, 2, True, id="audio_between_slides"),
        pytest.param(create_packet(VIDEO_PID, b"data"), 0.04, True, id="rest_of_picture"),
    ],
)
def test_output_of_a_multiplexer_without_input_has_no_media(data, picture_interval_s, expected):
    tables = create_tables([(H264, VIDEO_PID), (AAC, AUDIO_PID), (0x86, DATA_PID)])
    chunks = [tables + create_timed_picture(0), create_timed_picture(picture_interval_s), tables + data]
    assert [segment.has_media for segment in segment_chunks(chunks, 0.04)] == [True, True, expected]


@pytest.mark.parametrize("descriptor_size", [0, 400])
def test_different_tables_of_two_publishers_have_different_versions(descriptor_size):
    versions, version_numbers = TableVersions(), []
    for audio_pid in (0x101, 0x201, 0x101, 0x301):
        counters = {0: itertools.count(), PMT_PID: itertools.count()}
        packets = split_packets(create_tables([(H264, VIDEO_PID), (AAC, audio_pid)], descriptor_size))
        chunks = [
            b"".join(add_to_counter(packet, next(counters[read_pid(packet)])) for packet in packets) + IDR_PICTURE * 2
            for _ in range(9)
        ]
        output = join_payloads(segment_chunks(chunks, 0.1, versions))
        assert_continuous_counters(output, PMT_PID)
        (section,) = filter(None, map(Table(PMT_PID, 2, TableVersions()).add_packet, list_packets(output, PMT_PID)))
        assert section.body[-4:-2] == (0xE000 | audio_pid).to_bytes(2)
        version_numbers.append(section.data[5] >> 1 & 31)
    assert version_numbers == [0, 1, 0, 2]


def test_renumbered_table_keeps_its_clock_reference():
    pmt_packet = (b"\x47\x50\0\x30\x07\x10" + (90_000 << 15).to_bytes(6) + TABLES[192:])[:188]
    output = join_payloads(segment_chunks([TABLES[:188] + pmt_packet + IDR_PICTURE], 0, TableVersions(16)))
    clock_packet, section_packet, _ = list_packets(output, PMT_PID)
    assert (find_next_event(clock_packet, 0, bytes(PID_COUNT))[2], get_payload(clock_packet)) == (90_000, b"")
    assert section_packet[10] >> 1 & 31 == 16


@pytest.mark.parametrize(
    "is_reported",
    [True, pytest.param(False, marks=pytest.mark.xfail(reason="PV1", strict=True, raises=AssertionError))],
)
def test_different_tables_at_two_successive_origins_have_different_versions(is_reported):
    chunks = [create_tables([(H264, VIDEO_PID), (AAC, audio_pid)]) + IDR_PICTURE for audio_pid in (0x101, 0x201)]
    first_versions, second_versions = TableVersions(), TableVersions()
    outputs = [join_payloads(segment_chunks(chunks[:1], 0, first_versions))]
    second_versions.peer_versions = first_versions.used_versions if is_reported else {}
    outputs.append(join_payloads(segment_chunks(chunks[1:], 0, second_versions)))
    assert len({list_packets(output, PMT_PID)[0][10] for output in outputs}) == 2
