"""The descriptor of a published stream does not depend on the publisher's jitter, or on one outsized frame."""

import itertools
import random

import pytest

from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.model.sizing import compute_channel_load, compute_declared_descriptor, compute_required_kbps
from relaytree.model.topology import Channel
from relaytree.node.ingest.mpegts import NULL_PACKET, Segment
from relaytree.node.ingest.stream_meter import StreamMeter

CHANNEL = Channel("channel-1", origin=0, bitrate_kbps=4000, fps=30, keyframe_interval_s=2, keyframe_ratio=8)
DECLARED = compute_declared_descriptor(CHANNEL)


class PeriodicStream:
    def __init__(self, channel: Channel = CHANNEL, fps: float | None = None) -> None:
        self.channel, self.fps = channel, fps or channel.fps
        self.meter = StreamMeter(channel, compute_declared_descriptor(channel))
        self.frame_index, self.now_s = 0, 0.0
        self.descriptors = set()

    def publish_frames(self, duration_s: float, scale: float = 1.0, get_lateness_s=lambda: 0.0) -> None:
        for _ in range(round(duration_s * self.fps)):
            is_keyframe = self.frame_index % self.channel.frames_per_keyframe == 0
            size_bytes = self.channel.keyframe_size_bytes if is_keyframe else self.channel.frame_size_bytes
            self.now_s = max(self.now_s, self.frame_index / self.fps + get_lateness_s())
            self.frame_index += 1
            self.meter.record_frame(round(size_bytes * scale), is_keyframe, True, self.now_s)
            self.descriptors.add(self.meter.descriptor)


@pytest.mark.parametrize("channel", [CHANNEL, Channel("low-rate", 0, 20, 2, 2, 8), Channel("flat", 0, 500, 25, 1, 1)])
@pytest.mark.parametrize("seed", range(5))
def test_declared_stream_with_jitter_and_stalls_keeps_its_descriptor(channel: Channel, seed: int) -> None:
    generator, stream = random.Random(seed), PeriodicStream(channel)

    def get_lateness_s() -> float:
        is_stalled = stream.frame_index and generator.random() < 0.003
        return generator.uniform(0, 3 if is_stalled else 0.2)

    stream.publish_frames(200, get_lateness_s=get_lateness_s)
    assert stream.descriptors == {compute_declared_descriptor(channel)}


@pytest.mark.parametrize("start_s", [0, 10.5])
@pytest.mark.parametrize("pause_s", [2, 4.8, 8, 20])
def test_frames_that_waited_for_a_paused_origin_keep_the_declared_descriptor(start_s: float, pause_s: float) -> None:
    stream = PeriodicStream()
    stream.publish_frames(start_s)
    stream.now_s = start_s + pause_s
    stream.publish_frames(40)
    assert stream.descriptors == {DECLARED}


@pytest.mark.parametrize(("pause_s", "speed"), [(7, 2), (8, 4), (12, 10), (20, 4)])
def test_slow_backlog_of_a_long_stall_keeps_the_declared_descriptor(pause_s: float, speed: float) -> None:
    stream = PeriodicStream()
    stream.publish_frames(10)
    delays_s = (max(pause_s - index * (1 - 1 / speed) / CHANNEL.fps, 0.0) for index in itertools.count())
    stream.publish_frames(60, get_lateness_s=lambda: next(delays_s))
    assert stream.descriptors == {DECLARED}


def test_long_pause_without_a_backlog_does_not_hide_a_higher_frame_rate() -> None:
    stream = PeriodicStream(fps=60)
    stream.publish_frames(0.1)
    stream.frame_index += 3600 * 60
    stream.publish_frames(13)
    assert stream.meter.descriptor.deviation_kbps > 0


def test_long_period_below_the_declared_frame_rate_does_not_hide_a_higher_one() -> None:
    stream = PeriodicStream(fps=15)
    stream.publish_frames(600)
    stream.fps, stream.frame_index = 60, 600 * 60
    stream.publish_frames(11)
    assert stream.meter.descriptor.deviation_kbps > 0


@pytest.mark.parametrize("pause_s", [1.8, 7.8])
def test_encoder_that_drops_pictures_keeps_the_declared_descriptor(pause_s: float) -> None:
    stream = PeriodicStream()
    stream.publish_frames(10.1)
    stream.frame_index += round(pause_s * CHANNEL.fps)
    stream.publish_frames(20)
    assert stream.descriptors == {DECLARED}


@pytest.mark.parametrize("start_s", [0, 0.5, 100])
@pytest.mark.parametrize("size_bytes", [1_100_000, MAX_FRAME_SIZE_BYTES])
def test_one_outsized_frame_keeps_the_declared_descriptor(start_s: float, size_bytes: int) -> None:
    stream = PeriodicStream()
    stream.publish_frames(start_s)
    stream.meter.record_frame(size_bytes, False, True, stream.now_s)
    stream.publish_frames(40)
    assert stream.descriptors == {DECLARED}


@pytest.mark.parametrize(("scale", "fps"), [(1.05, 30), (1.0, 31.5), (3.0, 30), (7.0, 30)])
def test_steady_stream_above_its_declaration_settles(scale: float, fps: float) -> None:
    stream = PeriodicStream(fps=fps)
    stream.publish_frames(200, scale)
    assert stream.meter.descriptor.mean_kbps == pytest.approx(4000 * scale * fps / 30, rel=0.09)
    assert stream.meter.descriptor.burst_kbit >= scale * DECLARED.burst_kbit


@pytest.mark.parametrize("start_probability", [0.25, 0.0])
def test_constant_rate_multiplex_requires_about_its_rate(start_probability: float) -> None:
    """A segment arrives every 10 ms. A multiplex without a reference stream has no picture starts."""
    channel = Channel("multiplex", 0, 43_000, 25, 1, 1)
    meter = StreamMeter(channel, compute_declared_descriptor(channel))
    generator, now_s = random.Random(0), 0.0
    for index in range(3500):
        is_picture_start = generator.random() < start_probability
        now_s = max(now_s, index / 100 + generator.uniform(0, 0.5 if generator.random() < 0.003 else 0.03))
        meter.record_frame(53_768, is_picture_start and index % 25 == 1, is_picture_start, now_s)
    assert 43_000 < compute_required_kbps(*compute_channel_load(meter.descriptor), 100.0) < 1.1 * 43_000


@pytest.mark.parametrize("declared_kbps", [4000, 40_000, 43_000])
def test_padded_multiplex_that_arrives_by_picture_requires_about_its_rate(declared_kbps: float) -> None:
    channel, generator, now_s = Channel("multiplex", 0, declared_kbps, 25, 1, 1), random.Random(0), 0.0
    meter = StreamMeter(channel, compute_declared_descriptor(channel))
    for index in range(1000):
        if index == 10:
            meter.record_padding(now_s)
        duration_s = generator.uniform(0.01, 0.07)
        now_s += duration_s
        meter.record_frame(round(43_000 * 125 * duration_s), index % 25 == 0, True, now_s)
        assert (
            now_s < 4 or 43_000 < compute_required_kbps(*compute_channel_load(meter.descriptor), 150.0) < 1.1 * 43_000
        )


@pytest.mark.parametrize("scale", [0.5, 1])
def test_equal_frames_that_are_all_keyframes_keep_the_declared_descriptor(scale: float) -> None:
    channel = Channel("intra", 0, 500, 25, 1, 1)
    stream_meter = StreamMeter(channel, compute_declared_descriptor(channel))
    for index in range(250):
        arrival_time_s = index // 10 * 10 / channel.fps
        stream_meter.record_frame(round(scale * channel.frame_size_bytes), True, True, arrival_time_s)
        assert stream_meter.descriptor == compute_declared_descriptor(channel)


def count_pictures_until_padded(count_packets) -> int | None:
    """`count_packets` returns the other and the null packets of a picture. Each keyframe gets two tables."""
    meter = StreamMeter(CHANNEL, DECLARED)
    for index in range(3000):
        is_keyframe, (other_count, null_count) = index % 30 == 0, count_packets()
        payload = bytes(188 * (other_count + 2 * is_keyframe)) + NULL_PACKET * null_count
        meter.announce_segment(Segment(payload, is_keyframe, True, True, False, index / 30, index / 30), index / 30)
        if meter.is_padded:
            return index + 1
    return None


@pytest.mark.parametrize("datagram_size", [4, 5, 7])
def test_null_packets_that_fill_datagrams_are_no_constant_rate(datagram_size: int) -> None:
    generator = random.Random(0)
    assert count_pictures_until_padded(lambda: (count := generator.randint(20, 200), -count % datagram_size)) is None


@pytest.mark.parametrize(("null_counts", "max_picture_count"), [([7], 1), ([1], 100), ([0, 1, 2, 5], 50)], ids=str)
@pytest.mark.parametrize("seed", range(5))
def test_few_null_packets_at_any_position_are_a_constant_rate(seed, null_counts, max_picture_count) -> None:
    generator = random.Random(seed)
    picture_count = count_pictures_until_padded(lambda: (generator.randint(20, 200), generator.choice(null_counts)))
    assert picture_count <= max_picture_count


@pytest.mark.parametrize("packet_count", range(60, 78))
def test_periodic_stream_that_fills_its_datagrams_keeps_the_declared_descriptor(packet_count) -> None:
    meter, fill_counts = StreamMeter(CHANNEL, DECLARED), []
    for index in range(1200):
        is_keyframe = index % 60 == 0
        count = packet_count * (8 if is_keyframe else 1) + 2 * (index % 5 == 0)
        fill_counts.append(-count % 7)
        payload = bytes(188 * count) + NULL_PACKET * fill_counts[-1]
        meter.announce_segment(Segment(payload, is_keyframe, True, True, False, index / 30, index / 30), index / 30)
        meter.record_frame(len(payload), is_keyframe, True, index / 30)
    assert any(fill_counts) and meter.descriptor == DECLARED
