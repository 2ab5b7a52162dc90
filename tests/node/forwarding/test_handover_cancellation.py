"""Handovers whose second epoch is late (B5). The overlay checks that no sequence number gets two frames."""

import pytest
from msgspec.structs import replace

from relaytree.model.origin_assignment import OriginAssignment
from tests.node.forwarding.test_handovers import BACKUP, MAIN, HandoverOverlay
from tests.node.forwarding.test_origin_changes import EDGES, LIMIT_KBPS
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S


class CancellationOverlay(HandoverOverlay):
    def __init__(self, backup_origin=BACKUP):
        super().__init__()
        self.set_backup_origin(backup_origin)
        self.sinks = [self.add_viewer(edge) for edge in EDGES]
        self.network.run_for(1)
        self.assign_origin(OriginAssignment(MAIN, handover_epoch=self.epoch + 1))
        self.network.run_for(0.65)
        self.final_sequence = self.origin.create_report(False).final_sequences[0]

    def set_backup_origin(self, node):
        self._channel = replace(self._channel, backup_origin=node)
        self.assignments[self.epoch + 1] = self.assignments[self.epoch]
        self.set_plan(self.routes, LIMIT_KBPS)
        self.network.run_for(0.2)

    def exchange_requests(self, duration_s, has_leader=False):
        for _ in range(round(duration_s / 0.05)):
            requests = self.origin.collect_cancellations(has_leader).get(BACKUP, [])
            self.network.run_for(0.05)
            for request in filter(self.get_process(BACKUP).core.add_handover_fence, requests):
                self.origin.confirm_cancellation(BACKUP, request)

    def complete_handover(self, node):
        self.assign_origin(OriginAssignment(node, self.epoch + 1, self.final_sequence))

    def assert_live_streams(self, gap_count):
        assert [(sink.refusal, len(sink.gaps)) for sink in self.sinks] == [(None, gap_count)] * len(EDGES)
        assert min(sink.frame_time_s for sink in self.sinks) > self.network.now_s - DELAY_BOUND_S
        assert max(sink.max_stall_s for sink in self.sinks) < RECOVERY_BOUND_S


@pytest.mark.parametrize("has_leader", [False, True])
def test_stream_continues_if_no_epoch_completes_its_handover(has_leader):
    overlay = CancellationOverlay()
    overlay.exchange_requests(5, has_leader)
    overlay.assert_live_streams(gap_count=0)
    assert overlay.origin.create_report(False).canceled_handovers == (0,)
    overlay.complete_handover(MAIN)
    overlay.network.run_for(2)
    overlay.assign_origin(replace(overlay.assignments[overlay.epoch], handover_epoch=overlay.epoch + 1))
    overlay.exchange_requests(0.65, has_leader)
    overlay.final_sequence = overlay.origin.create_report(False).final_sequences[0]
    overlay.complete_handover(BACKUP)
    overlay.network.run_for(2)
    overlay.assert_live_streams(gap_count=0)


def test_epoch_that_completes_a_canceled_handover_is_a_failover():
    overlay = CancellationOverlay()
    overlay.exchange_requests(3)
    overlay.complete_handover(BACKUP)
    overlay.network.run_for(2)
    overlay.assert_live_streams(gap_count=1)


@pytest.mark.xfail(reason="B5", strict=True)
def test_epoch_that_completes_a_canceled_handover_causes_no_gap():
    overlay = CancellationOverlay()
    overlay.exchange_requests(3)
    overlay.complete_handover(BACKUP)
    overlay.network.run_for(2)
    overlay.assert_live_streams(gap_count=0)


@pytest.mark.xfail(reason="B5", strict=True)
def test_stream_continues_if_no_epoch_completes_its_handover_and_the_successor_is_unreachable():
    overlay = CancellationOverlay()
    for _ in range(100):
        overlay.origin.collect_cancellations(has_leader=False)
        overlay.network.run_for(0.05)
    overlay.assert_live_streams(gap_count=0)


@pytest.mark.xfail(reason="DA3", strict=True)
def test_slow_epoch_of_a_working_leader_causes_no_gap():
    overlay = CancellationOverlay()
    overlay.exchange_requests(1.3, has_leader=True)
    overlay.complete_handover(BACKUP)
    overlay.network.run_for(2)
    overlay.assert_live_streams(gap_count=0)


def test_successor_that_has_continued_refuses_the_cancellation():
    overlay = CancellationOverlay()
    overlay.draw_adoption_delay_s = lambda node: 100 if node == MAIN else 0.01
    overlay.complete_handover(BACKUP)
    overlay.exchange_requests(3)
    assert not overlay.origin.plan.can_publish(0)
    overlay.assert_live_streams(gap_count=0)


def test_origin_that_is_added_during_a_handover_does_not_continue_its_numbers():
    overlay = CancellationOverlay(backup_origin=EDGES[0])
    overlay.network.run_for(0.6)
    (request,) = overlay.origin.collect_cancellations(has_leader=False)[EDGES[0]]
    overlay.origin.confirm_cancellation(EDGES[0], request)
    overlay.set_backup_origin(BACKUP)
    overlay.complete_handover(BACKUP)
    overlay.network.run_for(2)
    overlay.assert_live_streams(gap_count=1)


def test_slow_leader_completes_the_second_handover():
    overlay = CancellationOverlay()
    overlay.exchange_requests(2, has_leader=True)
    overlay.complete_handover(MAIN)
    overlay.network.run_for(1)
    overlay.assign_origin(replace(overlay.assignments[overlay.epoch], handover_epoch=overlay.epoch + 1))
    overlay.exchange_requests(3, has_leader=True)
    assert not overlay.origin.create_report(False).canceled_handovers
