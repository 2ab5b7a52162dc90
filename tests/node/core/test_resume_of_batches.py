"""A resume whose first batch of frames expires around the time of the join."""

import pytest

from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay

BATCH_SIZE = round(DEFAULT_CHANNEL.fps)


def resume_in_batch(age_s, frame_index=0, max_delay_s=0.03):
    """Return the sink of a resume at `frame_index` of a batch that is `age_s` old. A batch is sent every second."""
    edge = 8
    overlay = Overlay(edge + 1, [DEFAULT_CHANNEL], max_delay_s=max_delay_s)
    limits_kbps = {(node, node + 1): 100_000 for node in range(edge)}
    overlay.set_plan([{node + 1: (node, node) for node in range(edge)}], limits_kbps)
    overlay.network.run_for(0.1)
    overlay.get_process(0).core.set_publisher_state(0, True)
    last_sequences = []
    for index in range(12):
        for _ in range(BATCH_SIZE):
            overlay.send_frame(overlay.get_process(0), 0, is_keyframe=False)
        overlay.network.run_for(age_s % 1)
        last_sequences.append(max(overlay.published[0]))
        if index == 5 + int(age_s):
            sink = overlay.add_viewer(edge, after_sequence=last_sequences[4] + frame_index)
        overlay.network.run_for(1 - age_s % 1)
    return sink


@pytest.mark.parametrize("age_s", [2.5, 2.999])
def test_resume_of_a_buffered_batch_gets_no_gap(age_s):
    sink = resume_in_batch(age_s)
    assert (sink.frame_count or sink.refusal.reason == "capacity") and not sink.gaps


@pytest.mark.parametrize("frame_index", [0, BATCH_SIZE - 1])
def test_resume_of_an_expired_batch_gets_one_gap(frame_index):
    sink = resume_in_batch(3.6, frame_index, max_delay_s=0.06)
    assert (sink.refusal, len(sink.gaps)) == (None, 1)
