"""Schedules in which a replay or a short outage empties a token bucket on a link without spare."""

import pytest

from relaytree.model.topology import Channel
from tests.support.forwarding.outages import run_outages
from tests.support.forwarding.overlay import Overlay, compute_limit_kbps


def test_backlog_of_a_short_outage_is_not_dropped_after_the_recovery_bound():
    run_outages(101764)


@pytest.mark.parametrize("seed", [100087, 100773, 101167])
def test_move_during_a_replay_delays_no_frame(seed):
    run_outages(seed)


@pytest.mark.parametrize("move_delay_s", [0.0, 0.05, 0.1])
def test_move_does_not_wait_for_a_backlog_that_the_previous_parent_has_dropped(move_delay_s):
    channel = Channel("video", 0, bitrate_kbps=700, fps=60, keyframe_interval_s=2, keyframe_ratio=1)
    overlay, limit_kbps = Overlay(3, [channel], max_delay_s=0.005), compute_limit_kbps(channel)
    limits_kbps = {(0, 1): 10 * limit_kbps, (1, 2): 10 * limit_kbps, (0, 2): limit_kbps}
    overlay.set_plan([{1: (0, 0), 2: (0, 0)}], limits_kbps)
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    sink, _ = overlay.add_viewer(2), overlay.add_viewer(1)
    overlay.network.run_for(2.0)
    # A replay has emptied the bucket, and its rate has ended with a backlog of 0.33 s.
    bucket = overlay.get_process(0).core.state.outgoing_links[2].shaper.bucket
    for _ in range(3):
        bucket.tokens = -0.11 * bucket.rate
        overlay.network.run_for(0.13)
    overlay.network.run_for(move_delay_s)
    overlay.set_plan([{1: (0, 0), 2: (1, 1)}], limits_kbps)
    overlay.network.run_for(2.0)
    assert (sink.gaps, sink.refusal) == ([], None) and sink.max_delay_s < 0.4


@pytest.mark.parametrize("seed", [100647, 101019])
def test_move_after_a_short_outage_without_granted_rate_causes_no_late_gap(seed):
    run_outages(seed)
