"""Streams do not depend on the wall clocks of their origins."""

from functools import partial

import pytest
from msgspec.structs import replace

from relaytree.model.origin_assignment import OriginAssignment
from tests.node.core.test_origin_changes import EDGES
from tests.node.core.test_switchovers import BACKUP, MAIN, SwitchoverOverlay
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay, compute_limit_kbps

CHANNEL = replace(DEFAULT_CHANNEL, fps=30, bitrate_kbps=3000, keyframe_ratio=1)


def start_batched_stream(batch_size):
    overlay = Overlay(4, [CHANNEL])
    overlay.set_plan([{1: (0, 0), 2: (1, 1), 3: (2, 2)}], compute_limit_kbps(CHANNEL))
    network, origin = overlay.network, overlay.get_process(0)
    network.run_for(0.1)
    origin.core.set_publisher_state(0, True)
    for index in range(300):
        time_s = network.now_s + index // batch_size * batch_size / CHANNEL.fps
        network.schedule(time_s, origin, partial(overlay.send_frame, origin, 0, False))
    sink = overlay.add_viewer(3)
    network.run_for(3)
    return overlay, sink


@pytest.mark.parametrize("step_s", [0, -0.3, -0.7, -3])
@pytest.mark.parametrize(("batch_size", "outage_duration_s"), [(1, 0.9), (3, 1.1), (3, 1.2), (5, 0.6), (5, 1.0)])
def test_backward_step_among_lost_frames_ends_no_stream(batch_size, outage_duration_s, step_s):
    overlay, sink = start_batched_stream(batch_size)
    network, origin = overlay.network, overlay.get_process(0)
    network.isolate_node(1, outage_duration_s)
    network.run_for(0.3)
    origin.wall_clock_offset_s += step_s
    network.run_for(4)
    assert sink.refusal is None and sink.gaps
    time_s, send_time_s = sink.frame_times_s[-1]
    assert time_s > network.now_s - 0.3 and time_s - send_time_s < CHANNEL.delay_bound_ms / 1000


@pytest.mark.parametrize("step_s", [0, -0.7])
def test_backward_step_in_an_outage_of_one_second_ends_no_stream_of_short_batches(step_s):
    test_backward_step_among_lost_frames_ends_no_stream(3, 1.0, step_s)


@pytest.mark.parametrize("clock_offset_s", [0, -0.4, -0.5, -0.7, -2, 0.6])
@pytest.mark.parametrize("is_switchover", [False, True])
def test_change_to_an_origin_with_an_offset_clock_ends_no_stream(is_switchover, clock_offset_s):
    overlay = SwitchoverOverlay()
    overlay.get_process(BACKUP).wall_clock_offset_s += clock_offset_s
    sinks = [overlay.add_viewer(edge) for edge in EDGES]
    overlay.network.run_for(3)
    if is_switchover:
        overlay.run_switchover(0.65)
    else:
        overlay.network.pause_process(MAIN, 10)
        overlay.network.run_for(0.8)
        overlay.assign_origin(OriginAssignment(BACKUP, overlay.epoch + 1))
    overlay.network.run_for(4)
    assert [sink.refusal for sink in sinks] == [None] * len(sinks)
    assert min(sink.frame_time_s for sink in sinks) > overlay.network.now_s - 0.3


@pytest.mark.parametrize("step_s", [0, -0.7])
def test_backward_step_during_a_pause_of_the_origin_ends_no_stream(step_s):
    overlay, sink = start_batched_stream(3)
    overlay.network.pause_process(0, 1.2)
    overlay.get_process(0).wall_clock_offset_s += step_s
    overlay.network.run_for(5)
    assert sink.refusal is None and sink.frame_time_s > overlay.network.now_s - 0.3
