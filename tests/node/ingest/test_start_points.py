"""What a player gets after a keyframe must be decodable."""

import pytest

from relaytree.node.ingest.mpegts_packets import read_pid, split_packets
from tests.node.ingest.test_mpegts import (
    H264,
    KEYFRAME,
    PES_HEADER,
    VIDEO_PID,
    create_packet,
    create_tables,
    segment_stream,
)

MPEG2, OTHER_VIDEO_PID = 0x02, 0x200


@pytest.mark.xfail(reason="K37", strict=True)
def test_second_video_starts_at_its_own_keyframe() -> None:
    tables = create_tables([(H264, VIDEO_PID), (H264, OTHER_VIDEO_PID)])
    picture = create_packet(OTHER_VIDEO_PID, PES_HEADER + b"\0\0\x01\x41", True)
    output = b"".join(segment.payload for segment in segment_stream(tables, KEYFRAME, picture))
    assert OTHER_VIDEO_PID not in map(read_pid, split_packets(output))


@pytest.mark.xfail(reason="K37", strict=True)
def test_open_gop_starts_without_its_leading_pictures() -> None:
    keyframe = create_packet(VIDEO_PID, PES_HEADER + b"\0\0\x01\xb3" + b"\0\0\x01\x00\x00\x88", True)
    leading_picture = create_packet(VIDEO_PID, PES_HEADER + b"\0\0\x01\x00\x00\x18", True)
    segments = segment_stream(create_tables([(MPEG2, VIDEO_PID)]), keyframe, leading_picture)
    assert not any(leading_picture in segment.payload for segment in segments)
