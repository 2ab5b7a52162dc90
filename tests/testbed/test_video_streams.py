"""The generated and recorded frame sizes of the test bed."""

from pathlib import Path

import numpy as np
import pytest

from relaytree.cli.video_options import create_video_settings
from relaytree.model.errors import InputError
from relaytree.model.topology import Channel
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from relaytree.testbed.video.streams import Stream, create_streams

CHANNELS = [Channel(f"channel-{index}", 0, 1000.0 * (index + 1), 30.0, 2.0, 8.0, 400.0) for index in range(4)]


def get_frames(stream: Stream, count: int) -> np.ndarray:
    return np.array([stream.get_frame(index) for index in range(-count // 2, count // 2)])


@pytest.mark.parametrize("kind", VideoKind)
def test_stream_has_declared_bitrate_and_keyframe_interval(kind: VideoKind) -> None:
    for channel, stream in zip(CHANNELS, create_streams(VideoSettings(kind=kind), CHANNELS), strict=True):
        sizes_bytes, is_keyframe = get_frames(stream, 600 * 30).T
        assert sizes_bytes.sum() / 125 / 600 == pytest.approx(channel.bitrate_kbps, rel=0.001)
        assert set(np.diff(np.flatnonzero(is_keyframe))) == {60}


def test_vbr_varies_more_than_cbr_and_periodic_does_not_vary() -> None:
    variations = {}
    for kind in VideoKind:
        sizes_bytes = get_frames(create_streams(VideoSettings(kind=kind), CHANNELS)[0], 600 * 30)[:, 0]
        group_sizes_bytes = sizes_bytes.reshape(-1, 60).sum(axis=1)
        variations[kind] = group_sizes_bytes.std() / group_sizes_bytes.mean()
    assert variations[VideoKind.PERIODIC] == 0
    assert 0.05 < variations[VideoKind.CBR] < 0.1 < 0.17 < variations[VideoKind.VBR] < 0.3


def test_seed_determines_frames() -> None:
    first, repeated, other = (
        get_frames(create_streams(VideoSettings(kind=VideoKind.VBR, seed=seed), CHANNELS)[1], 100) for seed in (1, 1, 2)
    )
    assert np.array_equal(first, repeated) and not np.array_equal(first, other)


@pytest.mark.parametrize("kind", VideoKind)
def test_aligned_streams_have_keyframe_at_time_zero(kind: VideoKind) -> None:
    streams = create_streams(VideoSettings(kind=kind, has_aligned_keyframes=True), CHANNELS)
    assert all(stream.get_frame(0)[1] and stream.get_time_s(0) == 0 for stream in streams)


def test_trace_is_looped_and_scaled_to_declared_bitrate(tmp_path: Path) -> None:
    (tmp_path / "clip.csv").write_text("time_s,size_bytes,keyframe\n0,10,0\n0,40,1\n0,10,0\n")
    stream = create_streams(create_video_settings(None, tmp_path, 1, has_aligned_keyframes=True), CHANNELS)[2]
    expected_frames = [(25_000, True), (6250, False), (6250, False), (25_000, True)]
    assert [stream.get_frame(index) for index in range(4)] == expected_frames


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (None, "has no"),
        ("size_bytes\n5\n", "'keyframe' is missing"),
        ("size_bytes,keyframe\n", "at least one keyframe"),
        ("size_bytes,keyframe\n0,1\n", "positive bitrate"),
        ("size_bytes,keyframe\n5,1\n-5,0\n", "clip.csv:3"),
    ],
)
def test_invalid_trace_is_rejected(tmp_path: Path, content: str | None, expected_message: str) -> None:
    if content is not None:
        (tmp_path / "clip.csv").write_text(content)
    with pytest.raises(InputError, match=expected_message):
        create_video_settings(None, tmp_path, 1)


def test_video_and_traces_exclude_each_other(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="only one"):
        create_video_settings(VideoKind.VBR, tmp_path, 1)
