"""A resume whose first batch of frames expires during the join."""

import pytest

from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay


@pytest.mark.parametrize("age_s", [2.5, pytest.param(2.999, marks=pytest.mark.xfail(reason="CB4", strict=True))])
def test_resume_of_a_buffered_batch_gets_no_gap(age_s):
    edge = 8
    overlay = Overlay(edge + 1, [DEFAULT_CHANNEL], max_delay_s=0.03)
    limits_kbps = {(node, node + 1): 100_000 for node in range(edge)}
    overlay.set_plan([{node + 1: (node, node) for node in range(edge)}], limits_kbps)
    overlay.network.run_for(0.1)
    overlay.get_process(0).core.set_publisher_state(0, True)
    last_sequences = []
    for index in range(10):
        for _ in range(round(DEFAULT_CHANNEL.fps)):
            overlay.send_frame(overlay.get_process(0), 0, is_keyframe=False)
        overlay.network.run_for(age_s - 2)
        last_sequences.append(max(overlay.published[0]))
        if index == 7:
            sink = overlay.add_viewer(edge, after_sequence=last_sequences[4])
        overlay.network.run_for(3 - age_s)
    assert (sink.frame_count or sink.refusal.reason == "capacity") and not sink.gaps
