"""A repair gets the trunk capacity that was reserved for a paused relay, on the virtual clock."""

import itertools
import random

import pytest

from relaytree.testbed.video.settings import VideoKind
from tests.support.forwarding.small_clusters import start_cluster
from tests.support.planning import create_trunk


@pytest.mark.parametrize(("seed", "relay", "delay_ms"), [(3, 3, 10), (1, 3, 100), (2, 1, 100), (2, 3, 100)])
def test_pause_of_a_relay_behind_a_full_trunk_ends_no_stream(seed, relay, delay_ms):
    trunks = [create_trunk(0, 1, 0.5, delay_ms, 22), create_trunk(0, 2, 0.6, delay_ms, 22)]
    trunks += [create_trunk(1, 2, 0.1, 8, 22), create_trunk(2, 1, 0.1, 8, 22)]
    cluster = start_cluster([2, 2], trunks, 8, seed, VideoKind.VBR, bitrate_kbps=1500)
    cluster.control_delays_s[:] = [0.002] + [delay_ms / 1000] * 4
    for edge, channel in random.Random(seed).sample(list(itertools.product(range(1, 5), range(8))), 18):
        cluster.add_viewers(channel, edge)
        cluster.network.run_for(0.5)
    cluster.network.run_for(5.0)
    sinks = [sinks[-1] for (_, edge), sinks in cluster.sinks.items() if edge != relay]
    cluster.pause_nodes([relay], 4.0)
    cluster.network.run_for(3.5)
    assert [sink.refusal for sink in sinks if sink.refusal] == []
    assert min(sink.frame_time_s for sink in sinks) > cluster.network.now_s - 0.4


@pytest.mark.parametrize(
    ("seed", "delay_ms", "verdict_delay_s"),
    [
        (1, 10, 1.05),
        (2, 100, 0.9),
        (2, 100, 1.05),
        pytest.param(15, 100, 1.05, marks=pytest.mark.xfail(reason="X6", strict=True, raises=AssertionError)),
    ],
)
def test_pause_with_a_slow_verdict_ends_no_stream(monkeypatch, seed, delay_ms, verdict_delay_s):
    monkeypatch.setattr("tests.support.forwarding.cluster.SILENCE_DETECTION_S", verdict_delay_s)
    test_pause_of_a_relay_behind_a_full_trunk_ends_no_stream(seed, 3, delay_ms)
