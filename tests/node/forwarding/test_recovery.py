"""Frames that no stream waits for delay neither a move nor a new viewer. No link has spare, and no planner adds any."""

import itertools

import msgspec
import pytest

from relaytree.model.topology import Channel
from tests.support.forwarding.checks import DELAY_BOUND_S, RecordingSink
from tests.support.forwarding.overlay import Overlay, Parents, compute_limit_kbps

CHANNEL = Channel("video", 0, bitrate_kbps=4000, fps=60, keyframe_interval_s=1, keyframe_ratio=2)
# Relay 3 feeds edge 4. Its path through node 1 is several frames longer than that through node 2.
LONG_PATH = {1: (0, 0), 2: (0, 0), 3: (1, 1), 4: (3, 3)}
SHORT_PATH = LONG_PATH | {3: (2, 2)}
EDGE = 4


def create_overlay(channel: Channel = CHANNEL) -> Overlay:
    overlay = Overlay(EDGE + 1, [channel], max_delay_s=0.005)
    overlay.network.delays_s[0, 1] = 0.06
    set_route(overlay, LONG_PATH)
    overlay.network.run_for(0.5)
    overlay.start_publishers()
    return overlay


def set_route(overlay: Overlay, parents: Parents) -> None:
    keys = itertools.permutations(range(EDGE + 1), 2)
    overlay.set_plan([parents], dict.fromkeys(keys, compute_limit_kbps(overlay.channels[0])))


def assert_live(overlay: Overlay, sink: RecordingSink) -> None:
    assert (sink.gaps, sink.refusal) == ([], None)
    assert sink.max_delay_s < DELAY_BOUND_S and sink.frame_time_s > overlay.network.now_s - 0.2


@pytest.mark.parametrize("interval_s", [0.1, 0.25, 0.6])
def test_moves_between_paths_of_different_length_delay_no_frame(interval_s):
    overlay = create_overlay()
    sink = overlay.add_viewer(EDGE)
    for parents in [LONG_PATH, SHORT_PATH] * 6:
        set_route(overlay, parents)
        overlay.network.run_for(interval_s)
    overlay.network.run_for(2.0)
    assert_live(overlay, sink)
    assert overlay.get_process(EDGE).core.get_status().counters.duplicate_frame_count == 0


@pytest.mark.parametrize("move_delay_s", [0.1, 0.4, 0.8])
def test_hole_of_an_earlier_outage_does_not_delay_a_move(move_delay_s):
    overlay = create_overlay()
    earlier_sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(2.0)
    overlay.network.isolate_node(0, 0.9)
    overlay.network.run_for(1.7)
    assert earlier_sink.gaps
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(move_delay_s)
    set_route(overlay, SHORT_PATH)
    overlay.network.run_for(2.5)
    assert_live(overlay, sink)


@pytest.mark.parametrize("move_delay_s", [0.0, 0.1, 0.2, 0.4])
def test_stream_that_starts_beside_a_replay_as_its_origin_returns_survives_a_move(move_delay_s):
    overlay = create_overlay()
    ended_sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(2.0)
    overlay.network.isolate_node(0, 2.2)
    overlay.network.run_for(2.0)
    overlay.add_viewer(EDGE, after_sequence=ended_sink.next_sequence - 1)
    sink = overlay.add_viewer(EDGE)
    while not (sink.frame_count or sink.refusal):
        overlay.network.run_for(0.01)
    overlay.network.run_for(move_delay_s)
    set_route(overlay, SHORT_PATH)
    overlay.network.run_for(2.5)
    assert_live(overlay, sink)


def test_excess_frames_that_no_link_has_sent_do_not_delay_a_new_viewer():
    overlay = create_overlay()
    overlay.add_viewer(EDGE)
    for size_factor, duration_s in ((1.0, 1.0), (6.0, 1.2), (1.0, 1.5)):
        overlay.size_factors[0] = size_factor
        overlay.network.run_for(duration_s)
    assert overlay.get_process(0).core.get_status().counters.excess_frame_count > 30
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(0.5)
    assert_live(overlay, sink)


@pytest.mark.parametrize("step_s", [-3600, 3600])
@pytest.mark.parametrize("outage_s", [0.7, 3.0])
def test_edge_whose_wall_clock_steps_during_an_outage_serves_afterwards(outage_s, step_s):
    overlay = create_overlay(msgspec.structs.replace(CHANNEL, bitrate_kbps=800, fps=10))
    overlay.add_viewer(EDGE)
    overlay.network.run_for(2.0)
    overlay.network.isolate_node(EDGE, outage_s)
    overlay.network.run_for(0.3)
    overlay.get_process(EDGE).wall_clock_offset_s += step_s
    overlay.network.run_for(outage_s)
    sink = overlay.add_viewer(EDGE)
    overlay.network.run_for(1.7)
    assert_live(overlay, sink)
