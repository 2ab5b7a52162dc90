"""Where a request starts at an edge that has not had the channel."""

import pytest
from msgspec.structs import replace

from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.output.subscriptions import PLAYER_KEYFRAME_TIMEOUT_S
from relaytree.node.timing import ADMISSION_TIMEOUT_S
from tests.node.core.test_origin_changes import EDGES, ORIGINS, TwoOriginOverlay
from tests.support.forwarding.checks import RecordingSink
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay


def create_overlay():
    overlay = Overlay(3, [replace(DEFAULT_CHANNEL, keyframe_interval_s=1000)])
    overlay.set_plan([{1: (0, 0), 2: (1, 1)}], 20_000)
    overlay.start_publishers()
    overlay.network.run_for(4)
    return overlay


@pytest.mark.parametrize(("age_s", "expected_reason"), [(2, None), (5, "no_keyframe")])
def test_keyframe_that_has_expired_upstream_is_not_requested(age_s, expected_reason):
    overlay = create_overlay()
    overlay.send_frame(overlay.get_process(0), 0, is_keyframe=True)
    overlay.network.run_for(age_s)
    sink = RecordingSink(overlay.network.get_time_s, overlay.published[0])
    overlay.get_process(2).get_feed(0).add_viewer(Viewer(sink, 1, None, ADMISSION_TIMEOUT_S))
    overlay.network.run_for(2)
    assert (sink.refusal and sink.refusal.reason) == expected_reason


@pytest.mark.parametrize("step_s", [0, 2, 5])
def test_resume_across_a_step_of_the_origin_clock_loses_no_frame(step_s):
    overlay = create_overlay()
    origin, sequence = overlay.get_process(0), max(overlay.published[0])
    overlay.network.run_for(0.5)
    overlay.add_viewer(2)
    overlay.network.run_for(0.5)
    get_wall_time_s = origin.get_wall_time_s
    origin.get_wall_time_s = lambda: get_wall_time_s() + step_s
    overlay.network.run_for(0.5)
    sink = overlay.add_viewer(2, after_sequence=sequence)
    overlay.network.run_for(2)
    assert (sink.refusal, sink.gaps) == (None, [])


@pytest.mark.parametrize("seed", range(4))
def test_switchover_refuses_no_player_that_waits_for_a_keyframe(seed):
    overlay = TwoOriginOverlay(seed)
    overlay.network.run_for(0.5)
    sinks = [RecordingSink(overlay.network.get_time_s, overlay.published[0]) for _ in EDGES]
    for edge, sink in zip(EDGES, sinks, strict=True):
        overlay.get_process(edge).get_feed(0).add_viewer(Viewer(sink, 1, None, PLAYER_KEYFRAME_TIMEOUT_S))
    overlay.network.run_for(2)
    origin = overlay.get_process(ORIGINS[0]).core
    origin.report_input(0, origin.plan.get_descriptor(0), is_flowing=True)
    overlay.draw_adoption_delay_s = lambda _node: overlay.generator.uniform(0, 0.15)
    overlay.begin_switchover(ORIGINS[1])
    overlay.network.run_for(0.2)
    overlay.complete_switchover(overlay.request_stop())
    overlay.network.run_for(2.5)
    assert [sink.refusal for sink in sinks] == [None] * len(sinks)


def test_player_that_waits_for_a_keyframe_is_refused_within_2_s_of_an_outage():
    overlay = create_overlay()
    sink = RecordingSink(overlay.network.get_time_s, overlay.published[0])
    overlay.get_process(2).get_feed(0).add_viewer(Viewer(sink, 1, None, PLAYER_KEYFRAME_TIMEOUT_S))
    overlay.network.run_for(3)
    assert (sink.refusal, sink.frame_count) == (None, 0)
    overlay.network.pause_process(0, 5)
    overlay.network.run_for(1.8)
    assert sink.refusal.reason == "unreachable"


@pytest.mark.xfail(reason="V11", strict=True, raises=AssertionError)
def test_player_gets_a_frame_or_a_refusal_in_2_s_although_the_latest_keyframe_is_5_s_old():
    overlay = create_overlay()
    overlay.send_frame(overlay.get_process(0), 0, is_keyframe=True)
    overlay.network.run_for(5)
    sink = RecordingSink(overlay.network.get_time_s, overlay.published[0])
    overlay.get_process(2).get_feed(0).add_viewer(Viewer(sink, 1, None, PLAYER_KEYFRAME_TIMEOUT_S))
    overlay.network.run_for(2)
    assert sink.frame_count or sink.refusal
