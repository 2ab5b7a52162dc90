"""CODECS and RESOLUTION of real encoders' keyframes."""

import shutil

import pytest

from relaytree.node.ingest.media_description import describe_keyframe
from tests.support.hls import sources

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")


def read_first_keyframe(path):
    return next(frame.payload for frame in sources.split_clip(path) if frame.is_keyframe)


@pytest.mark.parametrize(
    ("options", "size", "expected_codecs"),
    [
        ("-c:v libx264 -level 4.0 -c:a aac", (1920, 1080), "avc1.640028,mp4a.40.2"),
        ("-c:v libx264 -profile:v baseline -level 3.0 -an", (426, 240), "avc1.42c01e"),
        ("-c:v libx264 -profile:v main -level 4.0 -flags +ildct -c:a libmp3lame", (720, 484), "avc1.4d4028,mp4a.40.34"),
        ("-c:v libx264 -pix_fmt yuv444p -level 3.1 -x264-params cqm=jvt -c:a ac3", (322, 182), "avc1.f4001f,ac-3"),
        ("-c:v libx265 -x265-params log-level=0:level-idc=3.1 -c:a eac3", (854, 482), "hvc1.1.6.L93.90,ec-3"),
        ("-c:v libx265 -x265-params log-level=0:level-idc=3:temporal-layers=1 -an", (320, 180), "hvc1.1.6.L90.90"),
        ("-c:v libx264 -level 3.0 -c:a ac3 -mpegts_flags system_b", (320, 180), "avc1.64001e,ac-3"),
        ("-c:v libx264 -level 3.0 -c:a eac3 -mpegts_flags system_b", (320, 180), "avc1.64001e,ec-3"),
        ("-vn -c:a aac", (0, 0), "mp4a.40.2"),
        ("-c:v mpeg2video -c:a aac", (0, 0), ""),
        ("-c:v libx264 -c:a libopus", (320, 180), ""),
    ],
)
def test_description_has_the_encoders_settings(tmp_path, options, size, expected_codecs):
    path = sources.encode_clip(tmp_path / "clip.ts", 0.4, options, "{}x{}".format(*size if all(size) else (64, 64)))
    assert describe_keyframe(read_first_keyframe(path))[:3] == (expected_codecs, *size)


def test_damaged_sps_gives_no_error(tmp_path):
    keyframe = read_first_keyframe(sources.encode_clip(tmp_path / "clip.ts", 0.2))
    start = keyframe.index(b"\0\0\1\x67") + 4
    descriptions = {
        describe_keyframe(keyframe[:offset] + bytes([value]) + keyframe[offset + 1 :])[:3]
        for offset in range(start, start + 12)
        for value in range(0, 256, 5)
    }
    assert ("", 0, 0) in descriptions
    assert all(width < 65536 and height < 65536 for _, width, height in descriptions)
