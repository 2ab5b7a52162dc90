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
    (tmp_path / "clip.csv").write_text("time_s,size_bytes,keyframe\n0,10,0\n0.033,40,1\n0.067,10,0\n")
    stream = create_streams(create_video_settings(None, tmp_path, 1, has_aligned_keyframes=True), CHANNELS)[2]
    expected_frames = [(25_000, True), (6250, False), (6250, False), (25_000, True)]
    assert [stream.get_frame(index) for index in range(4)] == expected_frames


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (None, "has no"),
        ("time_s,size_bytes\n0,5\n", "'keyframe' is missing"),
        ("time_s,size_bytes,keyframe\n", "at least one keyframe"),
        ("time_s,size_bytes,keyframe\n0,0,1\n", "positive bitrate"),
        ("time_s,size_bytes,keyframe\n0,5,1\n1,-5,0\n", "clip.csv:3"),
        ("time_s,size_bytes,keyframe\n0,5,1\n0,5,0\n", "frames per second"),
    ],
)
def test_invalid_trace_is_rejected(tmp_path: Path, content: str | None, expected_message: str) -> None:
    if content is not None:
        (tmp_path / "clip.csv").write_text(content)
    with pytest.raises(InputError, match=expected_message):
        create_video_settings(None, tmp_path, 1)


@pytest.mark.parametrize("fps", [1, 10, 25, 60])
def test_keyframe_size_does_not_depend_on_channel_frame_rate(tmp_path: Path, fps: int) -> None:
    rows = [f"{index / 25},{49 if index % 50 == 0 else 3},{int(index % 50 == 0)}" for index in range(100)]
    (tmp_path / "clip.csv").write_text("\n".join(["time_s,size_bytes,keyframe", *rows]))
    settings = create_video_settings(None, tmp_path, 1, has_aligned_keyframes=True)
    (stream,) = create_streams(settings, [Channel("channel", 0, 1000.0, fps, 2.0, 8.0)])
    sizes_bytes, is_keyframe = get_frames(stream, 4 * fps).T
    assert np.flatnonzero(is_keyframe).tolist() == [0, 2 * fps]
    assert sizes_bytes[0] == pytest.approx(62_500, abs=1)


def test_channels_of_one_feed_become_proportional_at_correlation_start() -> None:
    settings = VideoSettings(kind=VideoKind.VBR, channels_per_feed=2, correlation_start_s=0.0)
    streams = create_streams(settings, CHANNELS)
    first, second, third = (get_frames(streams[index], 200)[:, 0] / (index + 1) for index in range(3))
    assert np.allclose(first[100:], second[100:], atol=1)
    assert not np.allclose(first[:100], second[:100], atol=1) and not np.allclose(first[100:], third[100:], atol=1)
    for stream in streams:
        assert [stream.get_next_index(stream.get_time_s(index) - 1e-6) for index in range(-3, 3)] == [*range(-3, 3)]


def test_video_and_traces_exclude_each_other(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="only one"):
        create_video_settings(VideoKind.VBR, tmp_path, 1)
