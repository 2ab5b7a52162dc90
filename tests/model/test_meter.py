from collections.abc import Callable

import pytest

from relaytree.model.meter import create_meter, get_descriptor, record_frame
from relaytree.model.sizing import FRAME_OVERHEAD_BYTES, KBIT_PER_BYTE, Descriptor, compute_envelope
from relaytree.model.topology import Channel
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from relaytree.testbed.video.streams import create_streams

CHANNEL = Channel("channel", 0, bitrate_kbps=4000.0, fps=25.0, keyframe_interval_s=2.0, keyframe_ratio=6.0)


def measure_stream(
    kind: VideoKind, duration_s: int, scale_size: Callable[[float, int], float] = lambda _, size_bytes: size_bytes
) -> dict[float, Descriptor]:
    """Return the published descriptors by time. `scale_size` maps a frame's time and size to its new size."""
    stream, meter, descriptors = create_streams(VideoSettings(kind=kind), [CHANNEL])[0], create_meter(CHANNEL), {}
    for index in range(round(duration_s * CHANNEL.fps)):
        time_s, (size_bytes, is_keyframe) = index / CHANNEL.fps, stream.get_frame(index)
        size_kbit = (scale_size(time_s, size_bytes) + FRAME_OVERHEAD_BYTES) * KBIT_PER_BYTE
        if record_frame(meter, size_kbit, (index > 0) / CHANNEL.fps, is_keyframe):
            descriptors[time_s] = get_descriptor(meter)
    return descriptors


def test_stream_that_conforms_to_its_declaration_publishes_nothing() -> None:
    assert measure_stream(VideoKind.PERIODIC, 300) == {}


@pytest.mark.parametrize("kind", [VideoKind.CBR, VideoKind.VBR])
def test_video_gets_the_prior_at_once_and_settles_with_few_updates(kind: VideoKind) -> None:
    descriptors = measure_stream(kind, 900)
    assert min(descriptors) < 0.5 and descriptors[min(descriptors)].deviation_kbps > 0.25 * CHANNEL.bitrate_kbps
    assert descriptors[max(descriptors)].mean_kbps == pytest.approx(CHANNEL.bitrate_kbps, rel=0.1)
    assert sum(time_s > 241 for time_s in descriptors) <= 3


@pytest.mark.parametrize("kind", list(VideoKind))
def test_one_outsized_frame_raises_nothing(kind: VideoKind) -> None:
    descriptors = measure_stream(kind, 110, lambda time_s, size_bytes: 4 << 20 if time_s == 70 else size_bytes)
    assert descriptors.keys() == measure_stream(kind, 110).keys()


@pytest.mark.parametrize("factor", [0.1, 0.9, 1.5])
def test_isolated_frames_of_another_size_keep_the_declared_descriptor(factor: float) -> None:
    assert measure_stream(VideoKind.PERIODIC, 60, lambda time_s, size: size * factor ** (time_s in (5.2, 35.2))) == {}


def test_repeated_outsized_frames_raise_the_burst() -> None:
    descriptors = measure_stream(VideoKind.PERIODIC, 12, lambda time_s, size: size if time_s % 10 else 2_000_000)
    assert compute_envelope(descriptors[max(descriptors)]).burst_bytes > 2_000_000


@pytest.mark.parametrize("kind", list(VideoKind))
def test_envelope_follows_a_step_of_the_rate_within_two_seconds(kind: VideoKind) -> None:
    descriptors = measure_stream(kind, 400, lambda time_s, size_bytes: size_bytes * (4 if time_s >= 300 else 1))
    stream, backlog_bytes = create_streams(VideoSettings(kind=kind), [CHANNEL])[0], 0.0
    for index in range(302 * 25, 400 * 25):
        descriptor = descriptors[max(time_s for time_s in descriptors if time_s <= index / CHANNEL.fps)]
        envelope = compute_envelope(descriptor)
        backlog_bytes = max(backlog_bytes - 125 * envelope.rate_kbps / CHANNEL.fps, 0) + 4 * stream.get_frame(index)[0]
        assert backlog_bytes <= envelope.burst_bytes
    assert descriptor.mean_kbps == pytest.approx(4 * CHANNEL.bitrate_kbps, rel=0.2)


def test_idle_stream_may_return_to_its_declared_rate() -> None:
    descriptors = measure_stream(VideoKind.VBR, 300, lambda _, size_bytes: size_bytes / 4)
    assert descriptors[max(descriptors)].mean_kbps < CHANNEL.bitrate_kbps / 3
    assert compute_envelope(descriptors[max(descriptors)]).rate_kbps >= CHANNEL.bitrate_kbps


def test_descriptor_of_a_busy_scene_is_replaced_within_12_s_of_its_end() -> None:
    descriptors = measure_stream(VideoKind.CBR, 319, lambda time_s, size_bytes: size_bytes * (1 + (302 < time_s < 306)))
    max_deviation_kbps = max(item.deviation_kbps for time_s, item in descriptors.items() if time_s > 302)
    assert descriptors[max(descriptors)].deviation_kbps < 0.5 * max_deviation_kbps
