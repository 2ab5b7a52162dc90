"""Nodes report a floor for correlated channels, and for nothing else."""

from functools import partial

import msgspec
import pytest

from relaytree.model.topology import Channel
from relaytree.node.core.forwarding import rate_requests
from relaytree.node.core.shortage import floors
from tests.support.forwarding.overlay import Overlay, compute_limit_kbps

CHANNEL_COUNT = 10
CHANNEL = Channel("video", 0, bitrate_kbps=1000, fps=10, keyframe_interval_s=2, keyframe_ratio=4)
LIMIT_KBPS = compute_limit_kbps(CHANNEL, CHANNEL_COUNT)
ROUTES = [{1: (0, 0), 2: (1, 1)}] * CHANNEL_COUNT


def create_overlay(phase_step_s: float, size_deviation: float = 0.0) -> Overlay:
    channels = [msgspec.structs.replace(CHANNEL, name=f"channel-{index}") for index in range(CHANNEL_COUNT)]
    overlay = Overlay(3, channels, max_delay_s=0.002, size_deviation=size_deviation)
    overlay.set_plan(ROUTES, LIMIT_KBPS)
    network, origin = overlay.network, overlay.get_process(0)
    network.run_for(0.5)
    for channel in range(CHANNEL_COUNT):
        origin.core.set_publisher_state(channel, True)
        overlay.add_viewer(2, channel)
        for index in range(200):
            send_frame = partial(overlay.send_frame, origin, channel, index % CHANNEL.frames_per_keyframe == 10)
            network.schedule(network.now_s + channel * phase_step_s + index / CHANNEL.fps, origin, send_frame)
    return overlay


def get_floors_kbps(overlay: Overlay) -> dict[tuple[int, int], int]:
    reports = [overlay.get_process(node).core.create_report(is_snapshot=True) for node in (0, 1)]
    return {(report.node, target): rate_kbps for report in reports for target, rate_kbps in report.floor_kbps.items()}


def test_first_aligned_keyframes_give_each_link_of_the_path_a_sufficient_floor():
    overlay = create_overlay(phase_step_s=0.0)
    overlay.network.run_for(2.0)
    floors_kbps, first_delay_s = get_floors_kbps(overlay), max(sink.max_delay_s for sink in overlay.viewers)
    assert list(floors_kbps) == [(0, 1), (1, 2)]
    assert floors_kbps[0, 1] == pytest.approx(floors_kbps[1, 2], rel=0.1)
    overlay.set_plan(ROUTES, floors_kbps)
    overlay.network.run_for(0.5)
    for sink in overlay.viewers:
        sink.max_delay_s = 0.0
    overlay.network.run_for(16.0)
    assert max(sink.max_delay_s for sink in overlay.viewers) < 0.07 < first_delay_s / 2
    assert list(get_floors_kbps(overlay)) == [(0, 1), (1, 2)]


@pytest.mark.parametrize("disturbance", ["paused relay", "paused origin", "outsized frame"])
def test_independent_channels_get_no_floor(disturbance):
    overlay = create_overlay(phase_step_s=0.21)
    overlay.network.run_for(4.0)
    if disturbance == "outsized frame":
        overlay.size_factors[0] = 100.0
        overlay.send_frame(overlay.get_process(0), 0, is_keyframe=False)
        overlay.size_factors[0] = 1.0
    else:
        overlay.network.pause_process(int(disturbance == "paused relay"), 0.35)
    overlay.network.run_for(3.0)
    assert all(rate_kbps < 1.15 * LIMIT_KBPS for rate_kbps in get_floors_kbps(overlay).values())


def test_variable_channels_that_start_together_get_no_floor(monkeypatch):
    monkeypatch.setattr(floors, "_has_burst", lambda _link: True)
    monkeypatch.setattr(rate_requests, "is_link_settled", lambda _link, _now_s: False)
    overlay = create_overlay(phase_step_s=0.01, size_deviation=0.3)
    for _ in range(9):  # Until just before the first keyframes.
        overlay.network.run_for(0.1)
        assert get_floors_kbps(overlay) == {}


def test_backlog_that_precedes_the_first_viewer_gives_no_floor_for_its_whole_size(monkeypatch):
    """The origin does not pace a channel without a subscription, so the replay buffer has 4 s in one instant."""
    monkeypatch.setattr(floors, "_has_burst", lambda _link: True)
    monkeypatch.setattr(rate_requests, "is_link_settled", lambda _link, _now_s: False)
    overlay = Overlay(3, [msgspec.structs.replace(CHANNEL, name=f"channel-{index}") for index in range(CHANNEL_COUNT)])
    overlay.set_plan(ROUTES, LIMIT_KBPS)
    network, origin = overlay.network, overlay.get_process(0)
    network.run_for(0.5)
    for channel in range(CHANNEL_COUNT):
        origin.core.set_publisher_state(channel, True)
        for index in range(80):
            send_frame = partial(overlay.send_frame, origin, channel, False)
            network.schedule(network.now_s + max(index / CHANNEL.fps - 4, 0), origin, send_frame)
    network.run_for(0.2)
    for channel in range(CHANNEL_COUNT):
        overlay.add_viewer(2, channel)
    network.run_for(2.0)
    assert max(get_floors_kbps(overlay).values(), default=0) < 10 * LIMIT_KBPS  # All 4 s require 38 times.


@pytest.mark.parametrize(("batch_count", "has_floor"), [(1, False), (8, True)])
def test_only_recurring_batches_give_a_floor(monkeypatch, batch_count, has_floor):
    """Only the first batch shows a burst, as on a link that has the rate for a catch-up before each later one."""
    channel = msgspec.structs.replace(CHANNEL, bitrate_kbps=3000, fps=25)
    overlay = Overlay(3, [channel], max_delay_s=0.002)
    overlay.set_plan(ROUTES[:1], 12_000)
    network, origin = overlay.network, overlay.get_process(0)
    network.run_for(0.5)
    origin.core.set_publisher_state(0, True)
    overlay.add_viewer(2, 0)
    start_s = network.now_s
    monkeypatch.setattr(floors, "_has_burst", lambda _link: network.now_s < start_s + 4.5)
    for index in range(18 * 25):
        time_s = 2 * (index // 50 + 1) if 1 <= index // 50 <= batch_count else index / 25
        network.schedule(
            start_s + time_s + index * 1e-6, origin, partial(overlay.send_frame, origin, 0, index % 50 == 0)
        )
    network.run_for(17.0)
    assert bool(get_floors_kbps(overlay)) == has_floor
