"""The age and the policing of frames that an origin has left unread in their publisher's socket (LM1, LM9)."""

import math

import msgspec
import numpy as np
import pytest

from relaytree.model.refusal import Refusal
from relaytree.node.core.wire import FRAME_HEADER
from relaytree.node.interface import FrameSource
from relaytree.node.timing import MAX_UNREAD_DURATION_S
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay

INTERVAL_S = 0.04
CHANNEL = msgspec.structs.replace(DEFAULT_CHANNEL, bitrate_kbps=80_000, fps=1 / INTERVAL_S)
PAYLOAD = bytes(400_000)  # At the declared rate.


class SlowOrigin:
    """Its publisher sends a frame every `INTERVAL_S`, and each test decides when the origin reads it."""

    def __init__(self) -> None:
        self.overlay = overlay = Overlay(2, [CHANNEL], max_delay_s=0.01)
        overlay.size_factors[0] = 0.0
        overlay.set_plan([{1: (0, 0)}], 1_000_000)
        overlay.network.run_for(1.0)
        self.network, self._process, self.source = overlay.network, overlay.get_process(0), FrameSource()
        self._process.core.set_publisher_state(0, True)
        self.send_time_s = self.network.now_s
        for _ in range(50):
            self.source.drained_time_s = self.network.now_s + INTERVAL_S
            assert self.read_frame(INTERVAL_S) == pytest.approx(0, abs=1e-5)

    def read_frame(self, delay_s, payload=b"", interval_s=INTERVAL_S):
        """Return the age that the origin gives the next frame, which it reads after `delay_s`, or a refusal."""
        self.network.run_for(delay_s)
        self.send_time_s, core, time_us = self.send_time_s + interval_s, self._process.core, 1 << 40
        if isinstance(sequence := core.publish_frame(0, payload, 0, time_us, self.source), Refusal):
            return sequence
        self.overlay.published[0][sequence] = self.network.now_s, payload
        _, _, _, ingest_time_us, *_, origin_time_us = FRAME_HEADER.unpack_from(core.get_buffered_frames(0)[sequence])
        age_s = core.state.clock() - ingest_time_us / 1e6
        assert (time_us - origin_time_us) / 1e6 == pytest.approx(age_s, abs=1e-5)
        return age_s

    def assert_age(self, age_s) -> None:
        expected_s = max(0.0, self.network.now_s - self.send_time_s - MAX_UNREAD_DURATION_S)
        assert age_s == pytest.approx(expected_s, abs=0.01)


@pytest.fixture
def origin(monkeypatch) -> SlowOrigin:
    monkeypatch.setattr(Overlay, "_publish_frame", lambda *_: None)
    return SlowOrigin()


def test_age_grows_while_the_origin_reads_more_slowly_than_the_publisher_sends(origin):
    for _ in range(200):
        origin.assert_age(age_s := origin.read_frame(1.5 * INTERVAL_S))
    assert age_s > 3.9


def test_no_keepalive_claims_the_present_time_between_two_reads_of_a_backlog(origin):
    origin.overlay.add_viewer(1)
    for _ in range(10):
        origin.source.drained_time_s = origin.network.now_s + INTERVAL_S
        origin.read_frame(INTERVAL_S)
    for _ in range(30):
        origin.read_frame(1.5 * INTERVAL_S)
    stream = origin.overlay.get_process(0).core.state.channels[0].stream
    keepalive_time_ms = stream.keepalive_time_ms
    origin.network.run_for(0.7)
    assert stream.keepalive_time_ms == keepalive_time_ms
    origin.network.run_for(0.4)
    assert stream.keepalive_time_ms > keepalive_time_ms


def test_age_of_a_transport_stream_follows_its_timestamps(origin):
    """Half of the frames continue a picture."""
    origin.source.decoding_time_s = 5.0
    origin.read_frame(INTERVAL_S)
    for index in range(100):
        origin.source.decoding_time_s += (interval_s := 0.1 * (index % 2))
        age_s = origin.read_frame(0.07, interval_s=interval_s)
    origin.assert_age(age_s)
    assert age_s > 1.9


@pytest.mark.parametrize("speed", [2, 20])
def test_backlog_behind_a_full_window_has_its_age_although_each_read_empties_the_socket(origin, speed):
    origin.source.is_throttled = True
    for _ in range(50):
        origin.read_frame(2 * INTERVAL_S)
    origin.source.is_throttled = False
    while origin.network.now_s > origin.send_time_s + INTERVAL_S:
        origin.source.drained_time_s = origin.network.now_s
        origin.assert_age(origin.read_frame(INTERVAL_S / speed))


def test_pause_of_the_publisher_is_no_part_of_the_age(origin):
    origin.source.drained_time_s += 2.0
    ages_s = [origin.read_frame(delay_s) for delay_s in [2.2] + [0.0] * 10]
    assert max(ages_s) == pytest.approx(0.2 - MAX_UNREAD_DURATION_S, abs=0.001)


@pytest.mark.parametrize("is_unread", [True, False])
def test_only_a_burst_that_the_origin_has_left_unread_conforms(origin, is_unread):
    origin.source.drained_time_s = origin.source.drained_time_s if is_unread else math.inf
    origin.network.run_for(2.5)
    results = [origin.read_frame(0.0, PAYLOAD) for _ in range(round(2.5 / INTERVAL_S))]  # 25 MB
    assert any(isinstance(result, Refusal) for result in results) != is_unread


def test_publisher_above_the_peak_rate_is_refused_while_the_origin_is_behind(origin):
    origin.source.is_throttled = True
    assert any(isinstance(origin.read_frame(0.001, PAYLOAD), Refusal) for _ in range(200))


@pytest.mark.parametrize("pause_s", [0.5, 0.8])
def test_keepalives_follow_a_pause_in_which_the_publisher_became_silent(origin, pause_s):
    """SA1: the last frame waited for the whole pause, but no other frame was unread."""
    origin.overlay.add_viewer(1)
    for _ in range(10):
        origin.source.drained_time_s = origin.network.now_s + INTERVAL_S
        origin.read_frame(INTERVAL_S)
    origin.network.pause_process(0, pause_s)
    assert origin.read_frame(pause_s - 0.001) > pause_s / 2
    stream = origin.overlay.get_process(0).core.state.channels[0].stream
    keepalive_time_ms = stream.keepalive_time_ms
    origin.network.run_for(0.4)
    assert stream.keepalive_time_ms > keepalive_time_ms


@pytest.mark.parametrize("batch_size", [3, 5])
def test_backlog_of_a_publisher_that_writes_in_batches_ends(origin, batch_size):
    """XA1: the wait falls within each batch, although the publisher holds no backlog."""

    def read_batch():
        origin.source.drained_time_s = origin.network.now_s + batch_size * INTERVAL_S
        return [origin.read_frame(0.0 if index else batch_size * INTERVAL_S) for index in range(batch_size)]

    for is_throttled in [False] * 20 + [True] + [False] * 10:
        origin.source.is_throttled = is_throttled
        ages_s = read_batch()
    assert ages_s == pytest.approx([0.0] * batch_size, abs=1e-5)


def test_keepalives_follow_a_pause_in_which_the_publisher_filled_the_window_and_became_silent(origin):
    """XA3: a backlog behind that window would have followed at once."""
    origin.overlay.add_viewer(1)
    for _ in range(10):
        origin.source.drained_time_s = origin.network.now_s + INTERVAL_S
        origin.read_frame(INTERVAL_S)
    origin.network.pause_process(0, 1.0)
    origin.source.is_throttled = True
    assert origin.read_frame(0.999) > 0.5
    stream = origin.overlay.get_process(0).core.state.channels[0].stream
    keepalive_time_ms = stream.keepalive_time_ms
    origin.network.run_for(0.4)
    assert stream.keepalive_time_ms > keepalive_time_ms


@pytest.mark.parametrize(("is_throttled", "is_keepalive_expected"), [(False, True), (True, False)])
def test_keepalive_soon_follows_a_stale_backlog_that_is_complete(origin, is_throttled, is_keepalive_expected):
    """XD5: the publisher's next batch can come after the deadline of its streams."""
    origin.overlay.add_viewer(1)
    for _ in range(10):
        origin.source.drained_time_s = origin.network.now_s + INTERVAL_S
        origin.read_frame(INTERVAL_S)
    origin.network.pause_process(0, 1.3)
    origin.source.is_throttled = is_throttled
    assert origin.read_frame(1.3) > 1
    stream = origin.overlay.get_process(0).core.state.channels[0].stream
    keepalive_time_ms = stream.keepalive_time_ms
    origin.network.run_for(0.12)
    assert (stream.keepalive_time_ms > keepalive_time_ms) == is_keepalive_expected


@pytest.mark.parametrize(("pause_s", "interval_s"), [(0.6, 0.25), (1.3, 0.05)])
def test_keepalives_are_frequent_only_after_a_pause_that_has_closed_the_links(origin, pause_s, interval_s):
    """XD5: a child that has subscribed again requires live data before the publisher's next batch."""
    origin.overlay.add_viewer(1)
    for _ in range(10):
        origin.source.drained_time_s = origin.network.now_s + INTERVAL_S
        origin.read_frame(INTERVAL_S)
    origin.network.pause_process(0, pause_s)
    origin.read_frame(pause_s)
    stream, times_ms = origin.overlay.get_process(0).core.state.channels[0].stream, set()
    origin.network.run_for(0.15)
    for _ in range(35):
        origin.network.run_for(0.01)
        times_ms.add(stream.keepalive_time_ms)
    intervals_s = np.diff(sorted(times_ms)) / 1000
    assert len(intervals_s) and intervals_s == pytest.approx(interval_s, abs=0.06)
