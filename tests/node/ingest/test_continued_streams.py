"""A channel keeps its measured rate when another publisher continues it, and its minimum contains no guess."""

import random

import pytest

from relaytree.model.sizing import Descriptor, compute_channel_load, compute_declared_descriptor, compute_required_kbps
from relaytree.model.topology import Channel
from relaytree.node.ingest.stream_meter import StreamMeter
from relaytree.testbed.video.settings import VideoKind, VideoSettings
from relaytree.testbed.video.streams import create_streams

CHANNEL = Channel("channel", 0, bitrate_kbps=2000.0, fps=25.0, keyframe_interval_s=2.0, keyframe_ratio=8.0)
DECLARED = compute_declared_descriptor(CHANNEL)


def compute_rate_kbps(descriptor):
    return compute_required_kbps(*compute_channel_load(descriptor), 150.0)


def measure_stream(planned, duration_s, get_frame, first_index=0, is_padded=False):
    """Return the descriptor after each frame."""
    meter, descriptors = (
        StreamMeter(CHANNEL, Descriptor(planned.mean_kbps, planned.burst_kbit, planned.deviation_kbps)),
        [],
    )
    if is_padded:
        meter.record_padding(0.0)
    for index in range(round(duration_s * CHANNEL.fps)):
        size_bytes, is_keyframe = get_frame(first_index + index)
        meter.record_frame(round(size_bytes), is_keyframe, True, index / CHANNEL.fps)
        descriptors.append(meter.descriptor)
    return descriptors


def create_steady_stream(seed, scale=1.0):
    generator, sizes_bytes = random.Random(seed), (CHANNEL.frame_size_bytes, CHANNEL.keyframe_size_bytes)
    return lambda index: (scale * generator.uniform(0.7, 1.3) * sizes_bytes[index % 50 == 0], index % 50 == 0)


@pytest.mark.parametrize("scale", [0.5, 1.0, 2.0])
@pytest.mark.parametrize("seed", range(3))
def test_unchanged_stream_keeps_its_rate_after_a_reconnection(seed, scale):
    settled = measure_stream(DECLARED, 300, create_steady_stream(seed, scale))[-1]
    descriptors = measure_stream(settled, 300, create_steady_stream(seed + 100, scale))
    assert max(map(compute_rate_kbps, descriptors)) < 1.1 * compute_rate_kbps(settled)
    assert max(compute_rate_kbps(getattr(each, "minimum", each)) for each in descriptors) <= compute_rate_kbps(settled)


@pytest.mark.parametrize("seed", range(5))
def test_minimum_of_continued_video_rises_no_more_than_without_a_reconnection(seed):
    get_frame = create_streams(VideoSettings(kind=VideoKind.VBR, seed=seed), [CHANNEL])[0].get_frame
    uninterrupted = measure_stream(DECLARED, 700, get_frame)[15_000:]
    continued = measure_stream(uninterrupted[0], 100, get_frame, 15_000)
    minimums = [getattr(descriptor, "minimum", descriptor) for descriptor in continued]
    assert max(map(compute_rate_kbps, minimums)) < 1.05 * max(map(compute_rate_kbps, uninterrupted))


def test_inherited_guess_settles_like_a_new_one():
    first = measure_stream(DECLARED, 130, create_steady_stream(1))
    continued = measure_stream(first[25], 130, create_steady_stream(2))
    assert compute_rate_kbps(continued[-1]) < 1.1 * compute_rate_kbps(first[-1]) < 0.5 * compute_rate_kbps(first[25])


def test_continued_stream_that_has_grown_raises_its_minimum():
    settled = measure_stream(DECLARED, 300, create_steady_stream(1))[-1]
    assert compute_rate_kbps(measure_stream(settled, 3, create_steady_stream(2, 3.0))[-1].minimum) > 3 * 2000


@pytest.mark.parametrize("factor", [1.0, 0.5])
def test_padded_stream_above_its_declaration_keeps_its_rate_unless_that_has_fallen(factor):
    settled = measure_stream(DECLARED, 20, lambda index: (40_000, index % 50 == 0), is_padded=True)[-1]
    descriptors = measure_stream(settled, 20, lambda index: (40_000 * factor, index % 50 == 0), is_padded=True)
    assert max(descriptors, key=compute_rate_kbps) == settled
    assert descriptors[-1].mean_kbps == pytest.approx(1.03 * 8000 * factor, rel=0.02)


def test_publisher_that_stands_by_requires_no_more_than_the_plan():
    meter, get_frame, planned = StreamMeter(CHANNEL, DECLARED), create_steady_stream(1, 1.2), Descriptor(2400, 900, 100)
    for index in range(100):
        meter.record_frame(round(get_frame(index)[0]), index % 50 == 0, True, index / CHANNEL.fps)
    meter.reset_minimum(planned)
    assert (
        compute_rate_kbps(meter.descriptor.minimum) <= compute_rate_kbps(planned) < compute_rate_kbps(meter.descriptor)
    )


@pytest.mark.parametrize("quiet_duration_s", range(4, 64, 8))
def test_return_of_the_program_after_a_reconnection_in_a_still_picture_requires_no_more_than_without(quiet_duration_s):
    def get_frame(index):
        size_bytes, is_keyframe = get_program_frame(index)
        return size_bytes / (60 if 25 * 60 <= index < 25 * (100 + quiet_duration_s) else 1), is_keyframe

    get_program_frame = create_steady_stream(1)
    uninterrupted = measure_stream(DECLARED, 240, get_frame)
    continued = measure_stream(uninterrupted[2500], 140, get_frame, 2500)
    assert max(map(compute_rate_kbps, continued)) < 1.2 * max(map(compute_rate_kbps, uninterrupted))
