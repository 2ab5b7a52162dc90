"""Changes of origin during which the active origin has no contact with a leader."""

import pytest

from relaytree.model.node_plan import NO_NODE
from relaytree.model.origin_assignment import EPOCH_SHIFT, OriginAssignment
from relaytree.node.ingest.mpegts import NULL_PACKET
from tests.node.core.test_origin_changes import LIMIT_KBPS
from tests.node.core.test_switchovers import BACKUP, MAIN, SwitchoverOverlay
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S
from tests.support.forwarding.overlay import DEFAULT_CHANNEL

PARTITIONED_EDGES = 1, 2, 3


def run_missed_failover(duration_s, has_leader=False):
    """`MAIN` and its edges adopt a failover `duration_s` late. Return their sinks and the time of the failover."""
    overlay = SwitchoverOverlay()
    network = overlay.network
    overlay.assignments[overlay.epoch + 1] = OriginAssignment(MAIN)
    overlay.set_plan([{edge: (edge - 1, NO_NODE) for edge in PARTITIONED_EDGES}], LIMIT_KBPS)
    network.run_for(0.5)
    sinks = [overlay.add_viewer(edge) for edge in PARTITIONED_EDGES]
    network.run_for(1)
    for edge in PARTITIONED_EDGES:
        overlay.get_process(edge).core.set_leader_contact(has_leader)
    overlay.draw_adoption_delay_s = lambda node: 100 if node in (MAIN, *PARTITIONED_EDGES) else 0.005
    assignment, failover_time_s = OriginAssignment(BACKUP, overlay.epoch + 1), network.now_s
    overlay.assign_origin(assignment)
    network.run_for(duration_s)
    overlay.draw_adoption_delay_s = lambda _node: overlay.generator.uniform(0, 0.1)
    overlay.assign_origin(assignment)
    network.run_for(3)
    assert all((sink.refusal, len(sink.gaps)) == (None, 1) for sink in sinks)
    assert all(sink.frame_time_s > network.now_s - DELAY_BOUND_S for sink in sinks)
    return sinks, failover_time_s


@pytest.mark.parametrize("duration_s", [2.5, 6])
def test_edges_that_missed_a_failover_continue_with_live_frames(duration_s):
    sinks, _ = run_missed_failover(duration_s)
    assert max(sink.max_delay_s for sink in sinks) < DELAY_BOUND_S


@pytest.mark.parametrize("duration_s", [0.6, 1.2, 2.5])
def test_edges_that_did_not_notice_their_partition_continue_with_live_frames(duration_s):
    sinks, _ = run_missed_failover(duration_s, has_leader=True)
    assert max(sink.max_delay_s for sink in sinks) < DELAY_BOUND_S


def test_edges_that_only_skip_the_epoch_of_a_failover_get_its_first_frame():
    sinks, _ = run_missed_failover(0.2, has_leader=True)
    assert all((sink.gaps[0].last_sequence + 1) % 2**EPOCH_SHIFT == 0 for sink in sinks)


@pytest.mark.xfail(reason="B1", strict=True, raises=AssertionError)
def test_gap_of_a_missed_failover_is_within_the_recovery_bound():
    sinks, failover_time_s = run_missed_failover(6)
    assert all(sink.gap_records[0][0] < failover_time_s + RECOVERY_BOUND_S for sink in sinks)


def run_missed_transport_stream_failover(monkeypatch, frames_per_keyframe, duration_s):
    def send_frame(overlay, node):
        process, payload = overlay.get_process(node), 5 * NULL_PACKET
        if process.core.plan.can_publish(0):
            channel = process.core.state.get_or_create_channel(0)
            if not channel.stream.has_publisher:
                process.core.set_publisher_state(0, True)
            is_keyframe = (channel.buffer.last_sequence + 1) % 2**EPOCH_SHIFT % frames_per_keyframe == 0
            sequence = process.core.publish_frame(0, payload, is_keyframe, int(process.get_wall_time_s() * 1e6))
            overlay.published[0][sequence] = overlay.network.now_s, payload

    monkeypatch.setattr(SwitchoverOverlay, "_send_frame", send_frame)
    return run_missed_failover(duration_s)[0]


def test_transport_stream_continues_at_the_latest_keyframe_after_a_missed_failover(monkeypatch):
    transport_stream_sinks = run_missed_transport_stream_failover(monkeypatch, 40, 5)
    assert all(sink.late_records[0][1].is_late for sink in transport_stream_sinks)
    assert [(sink.gaps[0].last_sequence + 1) % 2**EPOCH_SHIFT for sink in transport_stream_sinks] == [40] * 3


@pytest.mark.parametrize("duration_s", [4.3, 4.6, 4.9])
def test_transport_stream_waits_for_a_keyframe_that_is_due_after_a_missed_failover(monkeypatch, duration_s):
    sinks = run_missed_transport_stream_failover(monkeypatch, DEFAULT_CHANNEL.frames_per_keyframe, duration_s)
    assert max(sink.max_delay_s for sink in sinks) < DELAY_BOUND_S
