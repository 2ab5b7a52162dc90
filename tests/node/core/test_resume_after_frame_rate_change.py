"""Resumes whose replay a full link starves, so that the edge has none of the frames by which to tell their age."""

import pytest
from msgspec.structs import replace

from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay, compute_limit_kbps

CHANNEL = replace(DEFAULT_CHANNEL, bitrate_kbps=8000, fps=60, keyframe_ratio=1)
EDGE = 3


def publish_frames(overlay, fps, duration_s):
    """The bitrate is the declared one at each frame rate."""
    overlay.size_factors[0] = CHANNEL.fps / fps
    for _ in range(round(duration_s * fps)):
        overlay.send_frame(overlay.get_process(0), 0, is_keyframe=False)
        overlay.network.run_for(1 / fps)


def start_overlay(full_link):
    overlay = Overlay(EDGE + 1, [CHANNEL], max_delay_s=0.005)
    limits_kbps = {(node - 1, node): 100_000 for node in range(1, EDGE + 1)} | {full_link: compute_limit_kbps(CHANNEL)}
    overlay.set_plan([{node: (node - 1, node - 1) for node in range(1, EDGE + 1)}], limits_kbps)
    overlay.network.run_for(0.1)
    overlay.get_process(0).core.set_publisher_state(0, True)
    publish_frames(overlay, CHANNEL.fps, duration_s=4)
    return overlay


@pytest.mark.parametrize("full_link", [(0, 1), (2, 3)])
def test_resume_gets_a_gap_only_after_its_frames_have_expired(full_link):
    overlay = start_overlay(full_link)
    overlay.add_viewer(EDGE, after_sequence=max(overlay.published[0]) - 10)  # Its replay takes all spare tokens.
    publish_frames(overlay, fps=10, duration_s=0.1)
    after_sequence, request_time_s = max(overlay.published[0]) - 45, overlay.network.now_s
    expiry_time_s = overlay.published[0][after_sequence + 1][0] + 3
    sink = overlay.add_viewer(EDGE, after_sequence=after_sequence)
    while not sink.frame_count and overlay.network.now_s < expiry_time_s + 2:
        publish_frames(overlay, fps=10, duration_s=0.1)
        if sink.refusal is not None:
            assert sink.refusal.reason == "capacity"
            sink, request_time_s = overlay.add_viewer(EDGE, after_sequence=after_sequence), overlay.network.now_s
    assert sink.frame_count and (not sink.gaps or request_time_s > expiry_time_s)
