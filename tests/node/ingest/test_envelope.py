import random

import pytest

from relaytree.model.refusal import Refusal
from relaytree.model.sizing import FRAME_OVERHEAD_BYTES, Envelope, compute_declared_envelope
from relaytree.model.topology import Channel
from relaytree.node.ingest.envelope import EnvelopeMeter

CHANNEL = Channel("channel-1", origin=0, bitrate_kbps=4000, fps=30, keyframe_interval_s=2, keyframe_ratio=8)
DECLARED = compute_declared_envelope(CHANNEL)


class Stream:
    """A periodic stream whose requests are granted at once, up to `available_kbps`."""

    def __init__(self, channel: Channel = CHANNEL, fps: float | None = None, available_kbps: float = 1e9) -> None:
        self.channel, self.fps, self.available_kbps = channel, fps or channel.fps, available_kbps
        self.granted = compute_declared_envelope(channel)
        self.meter = EnvelopeMeter(channel, self.granted)
        self.frame_index, self.now_s = 0, 0.0
        self.envelopes: list[Envelope] = []

    def publish(self, duration_s: float, scale: float = 1.0, get_lateness_s=lambda: 0.0) -> Refusal | None:
        for _ in range(round(duration_s * self.fps)):
            is_keyframe = self.frame_index % self.channel.frames_per_keyframe == 0
            size_bytes = self.channel.keyframe_size_bytes if is_keyframe else self.channel.frame_size_bytes
            self.now_s = max(self.now_s, self.frame_index / self.fps + get_lateness_s())
            self.frame_index += 1
            if refusal := self.meter.record_frame(
                round(size_bytes * scale), is_keyframe, True, self.granted, self.now_s
            ):
                return refusal
            if self.meter.requested_envelope.rate_kbps <= self.available_kbps:
                self.granted = self.meter.requested_envelope
            self.envelopes.append(self.meter.requested_envelope)
        return None


@pytest.mark.parametrize("channel", [CHANNEL, Channel("low-rate", 0, 20, 2, 2, 8), Channel("flat", 0, 500, 25, 1, 1)])
@pytest.mark.parametrize("seed", range(5))
def test_declared_stream_with_jitter_and_stalls_keeps_its_envelope(channel: Channel, seed: int) -> None:
    generator, stream = random.Random(seed), Stream(channel)

    def get_lateness_s() -> float:
        is_stalled = stream.frame_index and generator.random() < 0.003
        return generator.uniform(0, 3 if is_stalled else 0.2)

    assert stream.publish(200, get_lateness_s=get_lateness_s) is None
    assert set(stream.envelopes) == {compute_declared_envelope(channel)}


@pytest.mark.parametrize("start_s", [0, 10.5])
@pytest.mark.parametrize("pause_s", [2, 4.8, 8, 20])
def test_frames_that_waited_for_a_paused_origin_keep_the_declared_envelope(start_s: float, pause_s: float) -> None:
    stream = Stream()
    stream.publish(start_s)
    stream.now_s = start_s + pause_s
    assert stream.publish(40) is None
    assert set(stream.envelopes) == {DECLARED}


@pytest.mark.parametrize("pause_s", [1.8, 7.8])
def test_encoder_that_drops_pictures_keeps_the_declared_envelope(pause_s: float) -> None:
    stream = Stream()
    stream.publish(10.1)
    stream.frame_index += round(pause_s * CHANNEL.fps)
    assert stream.publish(20) is None
    assert set(stream.envelopes) == {DECLARED}


def test_envelope_follows_the_stream_up_and_down() -> None:
    stream = Stream()
    stream.publish(10)
    stream.publish(0.2, scale=3)
    assert stream.granted.burst_bytes > 3 * CHANNEL.keyframe_size_bytes + FRAME_OVERHEAD_BYTES
    assert stream.publish(10, scale=3) is None
    assert 3 * 4000 < stream.granted.rate_kbps < 4 * 4000
    stream.publish(90, scale=1.5)
    assert 1.5 * 4000 < stream.granted.rate_kbps < 1.9 * 4000
    stream.publish(80)
    assert stream.granted == DECLARED


# At the higher frame rate some windows of one declared keyframe interval contain two keyframes.
@pytest.mark.parametrize(("scale", "fps", "max_rate_ratio"), [(1.05, 30, 1.15), (1.0, 31.5, 1.35)])
def test_steady_stream_above_its_declaration_settles(scale: float, fps: float, max_rate_ratio: float) -> None:
    stream = Stream(fps=fps)
    assert stream.publish(200, scale) is None
    assert 1.05 * 4000 < stream.granted.rate_kbps < max_rate_ratio * 4000
    assert len(set(stream.envelopes)) <= 5


def test_sustained_excess_without_a_grant_is_refused_with_both_values() -> None:
    stream = Stream(available_kbps=0)
    refusal = stream.publish(10, scale=3)
    assert refusal.reason == "capacity"
    assert f"{stream.meter.requested_envelope.rate_kbps:.0f} kbit/s" in refusal.message
    assert "only 4012 kbit/s" in refusal.message
    assert stream.now_s < 3


def test_stream_that_fits_only_without_headroom_is_not_refused() -> None:
    stream = Stream(available_kbps=8400)
    assert stream.publish(200, scale=2) is None
    assert stream.granted.rate_kbps > 8000


def test_variable_stream_gets_headroom_before_it_exceeds_its_envelope_and_returns_what_it_does_not_use() -> None:
    stream = Stream()
    for index in range(80 * 30):
        stream.publish(1 / 30, scale=0.2 if index % 2 else 0.4)
    assert stream.envelopes[5].burst_bytes == 2 * DECLARED.burst_bytes
    assert stream.granted == DECLARED


def test_short_excess_without_a_grant_is_not_refused() -> None:
    stream = Stream(available_kbps=0)
    assert stream.publish(0.5, scale=2) is None
    assert stream.publish(30, scale=0.9) is None
