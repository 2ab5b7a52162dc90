"""Repairs over several thin links that are slower than planned, as on a busy host. No planner adds rate."""

import pytest

from relaytree.model.topology import Channel
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S
from tests.support.forwarding.overlay import Overlay, get_route_links

CHANNELS = [
    Channel(f"video-{index}", 0, bitrate_kbps=3000, fps=30, keyframe_interval_s=2, keyframe_ratio=6)
    for index in range(4)
]


@pytest.mark.parametrize(("hop_count", "delay_s", "rate_factor"), [(7, 0.028, 1.25), (7, 0.035, 1.35), (7, 0.035, 1.5)])
def test_repair_over_many_thin_links_ends_no_stream(hop_count, delay_s, rate_factor):
    edge = hop_count + 1
    parents = {1: (0, 0), 2: (0, 0), edge: (1, edge - 1)} | {node: (node - 1, node - 1) for node in range(3, edge)}
    overlay = Overlay(edge + 1, CHANNELS, max_delay_s=0.005)
    network = overlay.network
    for source, target in get_route_links([parents]):
        network.delays_s[source, target] = network.delays_s[target, source] = delay_s
    overlay.set_plan([parents] * len(CHANNELS), int(rate_factor * sum(each.bitrate_kbps for each in CHANNELS)))
    network.run_for(0.5)
    overlay.start_publishers()
    sinks = [overlay.add_viewer(edge, index) for index in range(len(CHANNELS))]
    network.run_for(3.0)
    deadline_s = network.now_s + RECOVERY_BOUND_S
    network.isolate_node(1, 9.0)
    network.run_for(3.0)
    for sink in sinks:
        assert sink.refusal is None
        assert all(time_s < deadline_s for time_s, _ in sink.gap_records)
        times_s = [each for each in sink.frame_times_s if deadline_s - 1 < each[0] < deadline_s]
        assert min(arrival_time_s - publish_time_s for arrival_time_s, publish_time_s in times_s) < DELAY_BOUND_S
