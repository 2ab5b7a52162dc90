"""The gradual backlog of many stalled publishers, with the temporary rate that the planning engine grants."""

from functools import partial

import pytest
from msgspec.structs import replace

from tests.support.forwarding import small_clusters
from tests.support.forwarding.checks import DELAY_BOUND_S, RecordingSink
from tests.support.forwarding.small_clusters import start_cluster
from tests.support.planning import create_channel, create_trunk

CHANNEL_COUNT, STALL_S, BACKLOG_SPEED = 30, 30, 3


@pytest.fixture
def use_large_keyframes(monkeypatch) -> None:
    """With these channels, the link's scene headroom exceeds 30% of its lease."""

    def create_low_fps_channel(index: int, **fields: float):
        return replace(create_channel(index, **fields), fps=10.0, keyframe_ratio=6.0)

    monkeypatch.setattr(small_clusters, "create_channel", create_low_fps_channel)


def run_backlog(capacity_mbps: float, duration_s: float) -> list[RecordingSink]:
    """Return each channel's first viewer, `duration_s` after the end of the stall."""
    cluster = start_cluster([1], [create_trunk(0, 1, capacity_mbps=capacity_mbps)], CHANNEL_COUNT, bitrate_kbps=400)
    network, send_frame = cluster.network, cluster._send_frame
    requests = [cluster.add_viewers(channel, 1) for channel in range(CHANNEL_COUNT)]
    stall_time_s = network.now_s + 4

    def send_or_delay_frame(channel: int, index: int) -> None:
        delay_s = STALL_S - (network.now_s - stall_time_s) * (1 - 1 / BACKLOG_SPEED)
        if 0 < delay_s < STALL_S:
            network.call_later(delay_s, partial(send_frame, channel, index))
        else:
            send_frame(channel, index)

    cluster._send_frame = send_or_delay_frame
    network.run_until(stall_time_s + STALL_S + duration_s)
    return [sinks[0] for sinks in requests]


@pytest.mark.usefixtures("use_large_keyframes")
def test_backlog_that_takes_over_ten_seconds_ends_no_stream_on_an_idle_trunk() -> None:
    for sink in run_backlog(capacity_mbps=1000, duration_s=25):
        assert (sink.gaps, sink.refusal) == ([], None)
        arrival_time_s, send_time_s = sink.frame_times_s[-1]
        assert arrival_time_s - send_time_s < DELAY_BOUND_S


def test_backlog_with_small_keyframes_ends_no_stream_on_an_idle_trunk() -> None:
    assert not any(sink.gaps or sink.refusal for sink in run_backlog(capacity_mbps=1000, duration_s=25))


@pytest.mark.usefixtures("use_large_keyframes")
def test_stall_does_not_extend_the_timeout_of_a_narrow_trunk() -> None:
    assert {sink.refusal and sink.refusal.reason for sink in run_backlog(18, duration_s=16)} == {"capacity"}
