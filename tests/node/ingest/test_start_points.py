"""What a player gets after a keyframe must be decodable."""

import pytest

from relaytree.node.ingest.mpegts import Segment
from relaytree.node.ingest.mpegts_packets import read_pid, split_packets
from tests.node.ingest.test_mpegts import (
    H264,
    KEYFRAME,
    PES_HEADER,
    PICTURE,
    VIDEO_PID,
    create_packet,
    create_tables,
    segment_stream,
)

MPEG2, OTHER_VIDEO_PID = 0x02, 0x200
TWO_VIDEO_TABLES = create_tables([(H264, VIDEO_PID), (H264, OTHER_VIDEO_PID)])
OTHER_CONTINUATION = create_packet(OTHER_VIDEO_PID, b"data")
OTHER_KEYFRAME = create_packet(OTHER_VIDEO_PID, PES_HEADER + b"\0\0\x01\x67\0\0\x01\x65\x88", True) + OTHER_CONTINUATION
OTHER_PICTURE = create_packet(OTHER_VIDEO_PID, PES_HEADER + b"\0\0\x01\x41", True) + OTHER_CONTINUATION


def join_payloads(segments: list[Segment]) -> bytes:
    return b"".join(segment.payload for segment in segments)


def test_second_video_starts_at_its_own_keyframe() -> None:
    output = join_payloads(segment_stream(TWO_VIDEO_TABLES, KEYFRAME, OTHER_PICTURE))
    assert OTHER_VIDEO_PID not in map(read_pid, split_packets(output))


@pytest.mark.parametrize("separator", [b"", PICTURE], ids=["same_frame", "next_frame"])
def test_second_video_is_unchanged_from_its_first_keyframe_on(separator: bytes) -> None:
    start, rest = TWO_VIDEO_TABLES + KEYFRAME, separator + OTHER_KEYFRAME + PICTURE + OTHER_PICTURE
    assert join_payloads(segment_stream(start, OTHER_CONTINUATION, OTHER_PICTURE, rest)) == start + rest


def test_second_video_keeps_a_keyframe_that_precedes_the_first_one_of_the_reference_stream() -> None:
    output = join_payloads(segment_stream(TWO_VIDEO_TABLES, OTHER_KEYFRAME, PICTURE, KEYFRAME, OTHER_PICTURE))
    packets = [packet for packet in split_packets(output) if read_pid(packet) == OTHER_VIDEO_PID]
    assert b"".join(packets) == OTHER_KEYFRAME + OTHER_PICTURE


@pytest.mark.xfail(reason="K37", strict=True, raises=AssertionError)
def test_second_video_starts_at_its_own_keyframe_after_a_join() -> None:
    *_, last_gop = segment_stream(TWO_VIDEO_TABLES, KEYFRAME, OTHER_KEYFRAME, KEYFRAME, OTHER_PICTURE)
    assert OTHER_VIDEO_PID not in map(read_pid, split_packets(last_gop.payload))


@pytest.mark.xfail(reason="K37", strict=True, raises=AssertionError)
def test_open_gop_starts_without_its_leading_pictures() -> None:
    keyframe = create_packet(VIDEO_PID, PES_HEADER + b"\0\0\x01\xb3" + b"\0\0\x01\x00\x00\x88", True)
    leading_picture = create_packet(VIDEO_PID, PES_HEADER + b"\0\0\x01\x00\x00\x18", True)
    segments = segment_stream(create_tables([(MPEG2, VIDEO_PID)]), keyframe, leading_picture)
    assert not any(leading_picture in segment.payload for segment in segments)
