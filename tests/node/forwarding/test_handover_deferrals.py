"""The active origin stops for a handover only when it can end before the successor's keyframe (K24)."""

import math

import pytest
from msgspec.structs import replace

from relaytree.model.origin_assignment import KeyframeSchedule, OriginAssignment
from tests.node.forwarding.test_handovers import BACKUP, MAIN, HandoverOverlay
from tests.node.forwarding.test_origin_changes import EDGES

INTERVAL_S, ACCEPTANCE_LEAD_S, STEP_S = 2.0, 0.89, 0.01


class DeferralOverlay(HandoverOverlay):
    """Its handover was accepted `epoch_latency_s` ago, and the active origin has just adopted the first epoch."""

    def __init__(self, epoch_latency_s, is_poll_answered=True):
        super().__init__()
        self._channel, self.draw_adoption_delay_s = replace(self._channel, backup_origin=BACKUP), lambda node: 0.001
        self.sinks = [self.add_viewer(edge) for edge in EDGES]
        self.origin.set_leader_contact(True)
        self.assign_origin(OriginAssignment(MAIN, is_offered=True))
        self.network.run_for(1)
        assert self.origin.collect_keyframe_polls() == {BACKUP: [0]}
        self.keyframe_time_s = self.origin.state.clock() + ACCEPTANCE_LEAD_S - epoch_latency_s
        if is_poll_answered:
            self.answer_poll(self.keyframe_time_s)
        self.assign_origin(OriginAssignment(MAIN, handover_epoch=self.epoch + 1))
        self.network.run_for(STEP_S)

    def answer_poll(self, keyframe_time_s):
        self.origin.record_keyframe_schedules(BACKUP, {0: KeyframeSchedule(keyframe_time_s, INTERVAL_S)})

    def run_until_stop(self, timeout_s=3.0):
        """Return the elapsed time, or infinity if the origin still publishes after `timeout_s`."""
        for step_count in range(round(timeout_s / STEP_S)):
            if not self.origin.plan.can_publish(0):
                return step_count * STEP_S
            self.network.run_for(STEP_S)
        return math.inf

    def compute_pause_s(self):
        return (self.keyframe_time_s - self.origin.state.clock()) % INTERVAL_S


@pytest.mark.parametrize("epoch_latency_s", [-0.05, 0.0, 0.12])
def test_fast_epoch_stops_the_origin_at_once(epoch_latency_s):
    assert DeferralOverlay(epoch_latency_s).run_until_stop() == 0


@pytest.mark.parametrize("epoch_latency_s", [0.2, 0.4, 0.7, 1.5])
def test_second_epoch_may_take_as_long_as_the_first(epoch_latency_s):
    overlay, second_latency_s = DeferralOverlay(epoch_latency_s), min(epoch_latency_s, 0.7)
    assert 0 < overlay.run_until_stop() < INTERVAL_S
    assert 0.5 + second_latency_s < overlay.compute_pause_s() < 1.36
    edge = overlay.get_process(EDGES[0]).core
    stop_time_s = edge.state.clock()
    overlay.network.run_for(0.45 + second_latency_s)
    final_sequence = overlay.origin.create_report(False).final_sequences[0]
    overlay.assign_origin(OriginAssignment(BACKUP, overlay.epoch + 1, final_sequence))
    overlay.network.run_for(1)
    assert edge.get_handover_time_s(0) >= stop_time_s  # Otherwise a buffered resume would count as expired.
    for sink in overlay.sinks:
        assert not (sink.refusal or sink.gaps) and sink.frame_time_s > overlay.network.now_s - 0.3
    assert not overlay.origin.collect_keyframe_polls()


def test_origin_awaits_the_first_answer_of_its_successor():
    overlay = DeferralOverlay(0.4, is_poll_answered=False)
    assert overlay.run_until_stop(0.3) == math.inf
    overlay.answer_poll(overlay.keyframe_time_s)
    overlay.run_until_stop()
    assert 0.95 < overlay.compute_pause_s() < 1.15


def test_scene_cut_defers_the_stop_until_the_new_schedule_is_known():
    overlay = DeferralOverlay(0.4)
    overlay.answer_poll(None)
    assert overlay.run_until_stop(2) == math.inf
    overlay.keyframe_time_s += 0.7
    overlay.answer_poll(overlay.keyframe_time_s)
    overlay.run_until_stop()
    assert 0.95 < overlay.compute_pause_s() < 1.15


def test_unpredictable_keyframes_do_not_block_the_handover():
    overlay = DeferralOverlay(0.4)
    overlay.answer_poll(None)
    assert overlay.run_until_stop(10) < 9


def test_origin_does_not_stop_without_a_leader():
    overlay = DeferralOverlay(0.4)
    overlay.origin.set_leader_contact(False)
    assert overlay.run_until_stop(10) == math.inf
    overlay.origin.set_leader_contact(True)
    overlay.run_until_stop()
    assert 0.95 < overlay.compute_pause_s() < 1.15


@pytest.mark.parametrize("is_successor_silent", [True, False], ids=["silent successor", "silent publisher"])
def test_deferral_ends_if_either_stream_is_missing(is_successor_silent):
    overlay = DeferralOverlay(0.4)
    if is_successor_silent:
        overlay.origin.record_keyframe_schedules(BACKUP, {})
    else:
        overlay.report_input(is_flowing=False)
    assert overlay.run_until_stop() < 0.1


@pytest.mark.xfail(reason="DF6", strict=True)
def test_pause_after_a_slow_first_epoch_is_about_0_8_s():
    overlay = DeferralOverlay(0.7)
    overlay.run_until_stop()
    assert overlay.compute_pause_s() < 1.0
