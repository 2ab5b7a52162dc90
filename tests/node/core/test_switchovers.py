"""The timeouts of a change of origin, and the requests around one."""

import pytest
from msgspec.structs import replace

from relaytree.model.node_plan import Directory, encode_directory
from relaytree.model.origin_assignment import FinalSequence, OriginAssignment, Switchover
from tests.node.core.test_origin_changes import EDGES, ORIGINS, TwoOriginOverlay
from tests.support.forwarding.overlay import DEFAULT_CHANNEL

MAIN, BACKUP = ORIGINS


class SwitchoverOverlay(TwoOriginOverlay):
    def __init__(self, delay_bound_ms=400, is_silent=False, seed=1):
        self._channel = replace(DEFAULT_CHANNEL, delay_bound_ms=delay_bound_ms)
        super().__init__(seed)
        self.is_silent = is_silent
        self.network.run_for(0.5)
        self.origin = self.get_process(MAIN).core
        self.report_input(is_flowing=not is_silent)

    def _adopt_epoch(self, process, epoch, create):
        nodes = process.core.plan.directory.nodes
        directory = encode_directory(Directory(nodes, (self._channel,)))
        super()._adopt_epoch(process, epoch, lambda data: create(data or directory))

    def report_input(self, is_flowing):
        self.origin.report_input(0, self.origin.plan.get_descriptor(0), is_flowing)

    def run_switchover(self, duration_s):
        self.begin_switchover(BACKUP)
        self.network.run_for(0.01)
        final_sequence = self.request_stop(is_answer_lost=True)
        self.network.run_for(duration_s - 0.01)
        self.complete_switchover(final_sequence)
        return final_sequence


def test_switchover_with_a_long_delay_bound_ends_no_stream():
    overlay = SwitchoverOverlay(delay_bound_ms=2000)
    sinks = [overlay.add_viewer(edge) for edge in EDGES]
    overlay.network.run_for(1.5)
    overlay.begin_switchover(BACKUP)
    overlay.network.run_for(2.3)
    overlay.request_stop()
    overlay.network.run_for(2)
    assert all(not (sink.refusal or sink.gaps) and sink.frame_time_s > overlay.network.now_s - 0.3 for sink in sinks)


def test_successor_that_never_got_the_final_sequence_number_returns_the_channel_without_a_gap():
    overlay = SwitchoverOverlay()
    sinks = [overlay.add_viewer(edge) for edge in EDGES]
    overlay.network.run_for(1.5)
    overlay.begin_switchover(BACKUP)
    overlay.network.run_for(0.1)
    final_sequence = overlay.request_stop(is_answer_lost=True)
    reversal = Switchover(BACKUP, overlay.epoch, is_ready=True, is_urgent=True, preceding_sequence=final_sequence)
    overlay.assign_origin(OriginAssignment(MAIN, overlay.epoch + 1, switchover=reversal))
    overlay.network.run_for(0.1)
    assert overlay.request_stop() == final_sequence
    overlay.network.run_for(2)
    assert all(not (sink.refusal or sink.gaps) and sink.frame_time_s > overlay.network.now_s - 0.3 for sink in sinks)


def test_channel_that_the_origin_never_served_is_handed_over():
    overlay = SwitchoverOverlay(is_silent=True)
    overlay.run_switchover(0.65)
    overlay.is_silent = False
    overlay.network.run_for(1)
    sink = overlay.add_viewer(EDGES[0])
    overlay.network.run_for(1)
    assert sink.refusal is None and sink.frame_time_s > overlay.network.now_s - 0.3


@pytest.mark.parametrize(
    ("delay_s", "frame_count", "expected"), [(0.3, 3, ("capacity", 0)), (0.3, 35, (None, 1)), (3.0, 3, (None, 1))]
)
def test_resume_before_a_switchover_gets_a_gap_only_after_its_frames_have_expired(delay_s, frame_count, expected):
    overlay = SwitchoverOverlay()
    overlay.network.run_for(4)
    final_sequence = overlay.run_switchover(0.65)
    overlay.network.run_for(delay_s)
    sink = overlay.add_viewer(EDGES[0], after_sequence=final_sequence - frame_count)
    overlay.network.run_for(2)
    assert (sink.refusal and sink.refusal.reason, len(sink.gaps)) == expected


def resume_without_a_former_link():
    """The epochs of this overlay release the links of the former tree at once."""
    overlay = SwitchoverOverlay()
    overlay.network.run_for(4)
    final_sequence = overlay.run_switchover(0.65)
    overlay.network.run_for(0.3)
    sink = overlay.add_viewer(EDGES[0], after_sequence=final_sequence - 3)
    overlay.network.run_for(2)
    return sink, final_sequence


def test_refusal_of_a_resume_names_the_frames_that_only_the_former_origin_has():
    sink, final_sequence = resume_without_a_former_link()
    assert f"former origin, which numbered frames {final_sequence - 2} to {final_sequence} " in sink.refusal.message


@pytest.mark.xfail(reason="SW3", strict=True, raises=AssertionError)
def test_resume_without_a_former_link_gets_the_frames_of_the_former_origin():
    sink, _ = resume_without_a_former_link()
    assert (sink.refusal, sink.gaps) == (None, [])


def test_new_origin_numbers_its_retained_frames_only_for_a_child_or_after_a_timeout():
    for has_viewer in (True, False):
        overlay = SwitchoverOverlay()
        sinks = [overlay.add_viewer(EDGES[0])] if has_viewer else []
        overlay.network.run_for(1.5)
        backup, overlay.is_silent = overlay.get_process(BACKUP), True
        backup.core.set_publisher_state(0, True)
        backup.core.report_input(0, backup.core.plan.get_descriptor(0), is_flowing=True)
        overlay.draw_adoption_delay_s = lambda node: 0.01 if node == BACKUP else 0.1
        overlay.assign_origin(OriginAssignment(BACKUP, overlay.epoch + 1))
        overlay.network.run_for(0.02)
        for index in range(10):
            overlay.send_frame(backup, 0, is_keyframe=index == 0)
        overlay.network.run_for(0.05)
        assert not overlay.sources[0].numbering_times_s
        overlay.network.run_for(1.5)
        assert len(overlay.sources[0].numbering_times_s) == 10
        assert all(sink.refusal is None and len(sink.gaps) == 1 for sink in sinks)


def test_planner_has_time_to_fail_over_a_stream_with_rare_frames():
    overlay = SwitchoverOverlay()
    sink = overlay.add_viewer(EDGES[0])
    overlay.origin.set_standby_channels(BACKUP, {0})
    overlay.network.run_for(1.5)
    overlay.is_silent = True
    overlay.network.run_for(2.6)
    overlay.report_input(is_flowing=False)
    overlay.network.run_for(0.7)
    assert sink.refusal is None
    overlay.network.run_for(0.4)
    assert sink.refusal.reason == "no_publisher"


@pytest.mark.parametrize(("has_leader", "expected_reason"), [(False, "no_publisher"), (True, None)])
def test_publisher_of_an_unreachable_origin_counts_only_without_a_leader(has_leader, expected_reason):
    overlay = SwitchoverOverlay()
    sink = overlay.add_viewer(EDGES[0])
    overlay.origin.set_standby_channels(BACKUP, {0})
    overlay.origin.mark_origin_unreachable(BACKUP)
    overlay.origin.set_leader_contact(has_leader)
    overlay.network.run_for(1.5)
    overlay.is_silent = True
    overlay.report_input(is_flowing=False)
    overlay.network.run_for(1.9)
    assert (sink.refusal and sink.refusal.reason) == expected_reason


def test_edge_that_restarts_after_a_switchover_answers_an_expired_resume_with_a_gap():
    overlay = SwitchoverOverlay()
    overlay.network.run_for(4)
    final_sequence = overlay.run_switchover(0.65)
    overlay.network.run_for(3.5)
    overlay.restart_node(EDGES[0])
    overlay.network.run_for(0.3)
    sink = overlay.add_viewer(EDGES[0], after_sequence=final_sequence - 3)
    overlay.network.run_for(1)
    assert (sink.refusal, [gap.first_sequence for gap in sink.gaps]) == (None, [final_sequence - 2])


def start_switchover():
    overlay = SwitchoverOverlay()
    sinks = [overlay.add_viewer(edge) for edge in EDGES]
    overlay.network.run_for(1.5)
    overlay.begin_switchover(BACKUP)
    overlay.network.run_for(0.3)
    return overlay, sinks


@pytest.mark.parametrize("has_stopped", [False, True])
def test_cancellation_gives_a_gap_only_after_the_stop_and_repeats_no_sequence_number(has_stopped):
    overlay, sinks = start_switchover()
    switchover_epoch = overlay.epoch
    if has_stopped:
        overlay.request_stop()
        overlay.network.run_for(0.5)
    overlay.draw_adoption_delay_s = lambda node: 100 if node == BACKUP else 0.01
    overlay.assign_origin(OriginAssignment(MAIN, overlay.epoch + 1, resumed_epoch=0))
    overlay.network.run_for(2)
    assert overlay.origin.switchovers.answer_request(BACKUP, {0: switchover_epoch}) == []
    for sink in sinks:
        assert (sink.refusal, len(sink.gaps)) == (None, has_stopped) and sink.frame_time_s > overlay.network.now_s - 0.3


@pytest.mark.parametrize("origin", ORIGINS)
def test_origin_that_restarts_after_the_stop_takes_no_part_in_the_switchover(origin):
    overlay, _ = start_switchover()
    final_sequence = FinalSequence(0, overlay.epoch, overlay.request_stop())
    overlay.network.run_for(0.5)
    overlay.assignments[overlay.epoch + 1] = overlay.assignments[overlay.epoch]
    overlay.restart_node(origin)
    overlay.network.run_for(0.1)
    core = overlay.get_process(origin).core
    core.switchovers.continue_channel(final_sequence)
    assert core.switchovers.answer_request(BACKUP, {0: final_sequence.epoch}) == []
    assert not core.plan.can_publish(0) and core.create_report(False).failed_switchovers == (0,)
