"""Any valid stream, in any division into PES packets and chunks, arrives unchanged and has only true keyframes."""

import itertools
import random
from collections import defaultdict

import pytest

from relaytree.node.ingest.mpegts import TransportStreamSegmenter
from relaytree.node.ingest.mpegts_packets import create_packet, get_payload, is_unit_start, read_pid, split_packets
from tests.node.ingest import test_mpegts
from tests.node.ingest.test_mpegts import AAC, AUDIO_PID, H264, IDR_PICTURE, TABLES, VIDEO_PID, create_tables
from tests.support.headends import set_counter

H265, CUE_PID, SUBTITLE_PID, UNLISTED_PID = 0x24, 0x1F4, 0x1F5, 0x1F6
PICTURE_COUNT, GOP_SIZE = 24, 6
# The delimiter, the parameter sets, a message, filler data, and the headers of the slices of a keyframe and another.
UNITS = {
    H264: (b"\x09\xf0", [b"\x67sps", b"\x68pps"], b"\x06\x05", b"\x0c", b"\x65", b"\x41"),
    H265: (b"\x46\1\x50", [b"\x40\1vps", b"\x42\1sps", b"\x44\1pps"], b"\x4e\1\5", b"\x4c\1", b"\x26\1", b"\2\1"),
}


def create_pes_packets(pid, data, has_indicator=False):
    data = b"\0\0\1" + (b"\xe0" if pid == VIDEO_PID else b"\xc0") + (len(data) + 3).to_bytes(2) + b"\x80\0\0" + data
    first_packet = bytearray(create_packet(pid, 0, data[:182], is_start=True))
    first_packet[5] = has_indicator << 6
    return [bytes(first_packet), *(create_packet(pid, 0, data[at : at + 184]) for at in range(182, len(data), 184))]


def create_pictures(generator, codec, division_share, repeats_parameters=True):
    """Like mpegtsmux, set the indicator at every delimiter, and repeat the parameter sets before each slice."""
    delimiter, parameter_sets, message, filler, key_slice, other_slice = UNITS[codec]
    tables = create_tables([(codec, VIDEO_PID), (AAC, AUDIO_PID), (0x86, CUE_PID), (0x06, SUBTITLE_PID)])
    counters, pictures = defaultdict(itertools.count), []
    for index in range(PICTURE_COUNT):
        is_keyframe = index % GOP_SIZE == 0
        units = [delimiter, message + b"m" * generator.randrange(1, 700)]
        for slice_index in range(generator.randint(1, 4)):
            units += parameter_sets * (is_keyframe and (repeats_parameters or not index))
            header = (key_slice if is_keyframe else other_slice) + (b"\x07" if slice_index else b"\x9a")
            units.append(header + b"s" * generator.randrange(900))
        units += [filler + b"\xff" * generator.randrange(300)] * generator.randint(0, 1)
        groups = []
        for unit in units:
            groups += [b""] * (not groups or generator.random() < division_share)
            groups[-1] += b"\0\0\0\1" + unit
        packets = split_packets(tables) * is_keyframe
        for group in groups:
            packets += create_pes_packets(VIDEO_PID, group, has_indicator=is_keyframe or group is groups[0])
            if generator.random() < 0.3:
                pid = generator.choice([AUDIO_PID, CUE_PID, SUBTITLE_PID, UNLISTED_PID])
                packets += create_pes_packets(pid, b"a" * generator.randrange(400))
        pictures.append(b"".join(set_counter(packet, next(counters[read_pid(packet)])) for packet in packets))
    return pictures


def segment_chunks(chunks, is_timer_due):
    segmenter, segments = TransportStreamSegmenter(lambda: 0.0), []
    for chunk in chunks:
        segments += segmenter.parse_chunk(chunk) + (segmenter.close_segment() if is_timer_due else [])
    return segments + segmenter.close_stream()


def divide_data(data, generator, sizes):
    chunks, offset = [], 0
    while offset < len(data):
        chunks.append(data[offset : (offset := offset + generator.choice(sizes))])
    return chunks


def select_packets(data, is_selected):
    return [packet for packet in split_packets(data) if is_selected(read_pid(packet))]


@pytest.mark.parametrize("sizes", [[188], [1316], range(1, 3000), [1 << 20]], ids=str)
@pytest.mark.parametrize("division_share", [0, 0.5, 1])
@pytest.mark.parametrize("codec", UNITS)
def test_each_picture_starts_one_frame_and_the_stream_is_unchanged(codec, division_share, sizes):
    for seed in range(10):
        generator = random.Random(seed)
        pictures = create_pictures(generator, codec, division_share)
        segments = segment_chunks(divide_data(b"".join(pictures), generator, sizes), is_timer_due=False)
        expected = [(picture, index % GOP_SIZE == 0) for index, picture in enumerate(pictures)]
        assert [(segment.payload, segment.is_keyframe) for segment in segments] == expected


@pytest.mark.parametrize("division_share", [0, 0.5, 1])
@pytest.mark.parametrize("codec", UNITS)
def test_timer_between_any_packets_changes_no_keyframe(codec, division_share):
    for seed in range(10):
        generator = random.Random(seed)
        data = b"".join(create_pictures(generator, codec, division_share))
        segments = segment_chunks(divide_data(data, generator, [188, 376, 1316]), is_timer_due=True)
        is_stream_pid = range(VIDEO_PID, UNLISTED_PID + 1).__contains__  # The tables may be repeated.
        output = b"".join(segment.payload for segment in segments)
        assert select_packets(output, is_stream_pid) == select_packets(data, is_stream_pid)
        starts = [segment.is_keyframe for segment in segments if segment.is_picture_start]
        assert starts == [index % GOP_SIZE == 0 for index in range(PICTURE_COUNT)]


@pytest.mark.parametrize("codec", UNITS)
def test_divided_keyframe_gets_the_parameter_sets_that_it_lacks(codec):
    pictures = create_pictures(random.Random(0), codec, 1, repeats_parameters=False)
    packets = select_packets(segment_chunks(pictures, False)[GOP_SIZE].payload, VIDEO_PID.__eq__)
    starts = [index for index, packet in enumerate(packets) if is_unit_start(packet)]
    contents = [b"".join(map(get_payload, packets[start:end])) for start, end in itertools.pairwise([*starts, None])]
    assert all(int.from_bytes(content[4:6]) == len(content) - 6 for content in contents)
    assert [unit.rstrip(b"\0") for unit in contents[0].split(b"\0\0\1")[2:]] == [UNITS[codec][0], *UNITS[codec][1]]


def test_audio_behind_a_picture_without_a_slice_waits_only_briefly():
    now_s, segmenter = 0.0, TransportStreamSegmenter(lambda: now_s)
    data = b"".join(create_pes_packets(VIDEO_PID, b"\0\0\1\x09\xf0")) + test_mpegts.AUDIO
    segmenter.parse_chunk(TABLES + IDR_PICTURE + data)
    segmenter.close_segment()
    now_s = 0.11
    assert [segment.payload for segment in segmenter.close_segment()] == [data]


@pytest.mark.parametrize("is_timer_due", [False, True])
def test_packets_before_the_first_keyframe_are_discarded_only_if_they_are_video(is_timer_due):
    unlisted_packet, audio = create_packet(UNLISTED_PID, 0, b"private"), test_mpegts.AUDIO
    chunks = [unlisted_packet, audio, test_mpegts.PICTURE, TABLES, unlisted_packet, TABLES + IDR_PICTURE]
    output = b"".join(segment.payload for segment in segment_chunks(chunks, is_timer_due))
    assert output == b"".join(chunks).replace(test_mpegts.PICTURE, b"")


@pytest.mark.parametrize("sizes", [[188], [1316], [1 << 20]], ids=str)
@pytest.mark.parametrize("division_share", [0, 0.5, 1])
@pytest.mark.parametrize("codec", UNITS)
def test_pcr_packet_without_a_payload_starts_no_picture(codec, division_share, sizes):
    """At a constant bitrate, mpegtsmux sets payload_unit_start_indicator in such packets."""
    pcr_packet = (b"\x47" + (0x4000 | VIDEO_PID).to_bytes(2) + b"\x20\xb7\x10" + bytes(6)).ljust(188, b"\xff")
    for seed in range(5):
        generator = random.Random(seed)
        pictures = [
            b"".join(
                packet
                + set_counter(pcr_packet, packet[3]) * (read_pid(packet) == VIDEO_PID and generator.random() < 0.3)
                for packet in split_packets(picture)
            )
            for picture in create_pictures(generator, codec, division_share)
        ]
        segments = segment_chunks(divide_data(b"".join(pictures), generator, sizes), is_timer_due=False)
        expected = [(picture, index % GOP_SIZE == 0) for index, picture in enumerate(pictures)]
        assert [(segment.payload, segment.is_keyframe) for segment in segments] == expected
