"""A resume whose `after` precedes the gap of an origin failover."""

import pytest

from relaytree.model.origin_assignment import OriginAssignment
from tests.node.core.test_origin_changes import EDGES, LIMIT_KBPS, ORIGINS, TwoOriginOverlay
from tests.node.core.test_switchovers import BACKUP, SwitchoverOverlay


def list_path_sequences(overlay, node):
    """Return the sequence numbers of the frames that `node` and its present ancestors have."""
    channel = overlay.get_process(node).core.state.channels[0]
    inherited = [] if channel.is_origin else list_path_sequences(overlay, channel.route.active.link.source)
    return [*channel.buffer, *inherited]


def resume_after_failover(is_buffered_at_edge, seed):
    """Return the overlay, the gap of an uninterrupted viewer, and a viewer that has resumed from before it."""
    overlay = TwoOriginOverlay(seed=seed)
    overlay.network.run_for(0.5)
    first_sink = overlay.add_viewer(EDGES[0])
    overlay.network.run_for(2)
    other_edge = min(EDGES, key=lambda edge: len(overlay.get_process(edge).core.get_status().channels))
    overlay.assign_origin(OriginAssignment(ORIGINS[1], overlay.epoch + 1))
    overlay.network.run_for(0.8)
    (expected_gap,) = first_sink.gaps
    edge, after_sequence = EDGES[0] if is_buffered_at_edge else other_edge, expected_gap.first_sequence - 6
    sink = overlay.add_viewer(edge, after_sequence=after_sequence)
    overlay.network.run_for(0.4)
    return overlay, expected_gap, sink, edge


@pytest.mark.xfail(reason="E3", strict=True, raises=AssertionError)
def test_gap_of_a_resume_outside_the_former_tree_covers_no_frame_that_another_edge_has():
    lost_frame_counts = []
    for seed in range(1, 9):
        overlay, expected_gap, sink, _ = resume_after_failover(False, seed)
        overlay.network.run_for(1)
        lost_frame_counts.append(max(0, expected_gap.first_sequence - sink.gaps[0].first_sequence))
    assert lost_frame_counts == [0] * 8


@pytest.mark.parametrize("seed", range(1, 9))
@pytest.mark.parametrize("is_buffered_at_edge", [True, False])
def test_resume_is_live_at_once_and_its_gap_covers_no_frame_of_its_path(is_buffered_at_edge, seed):
    overlay, expected_gap, sink, edge = resume_after_failover(is_buffered_at_edge, seed)
    after_sequence = expected_gap.first_sequence - 6
    assert sink.refusal is None
    path_sequences = list_path_sequences(overlay, edge)
    overlay.network.run_for(1)
    (gap,) = sink.gaps
    former_sequences = [sequence for sequence in path_sequences if sequence <= expected_gap.last_sequence]
    assert sink.refusal is None and sink.frame_time_s > overlay.network.now_s - 0.3
    assert gap.last_sequence == expected_gap.last_sequence
    # An ancestor may have a frame that was still on its way to the first viewer.
    assert gap.first_sequence >= expected_gap.first_sequence or not (is_buffered_at_edge or former_sequences)
    assert gap.first_sequence > after_sequence and gap.first_sequence not in former_sequences


class ChainOverlay(SwitchoverOverlay):
    """Each edge is the parent of the next one. Only the first has a viewer when the origin changes."""

    def __init__(self, is_switchover):
        super().__init__()
        self.first_sink = self.add_viewer(EDGES[0])
        self.network.run_for(4)
        if is_switchover:
            self.run_switchover(0.65)
        else:
            self.assign_origin(OriginAssignment(BACKUP, self.epoch + 1))
        self.last_former_sequence = max(self.published[0])
        self.network.run_for(0.8)

    def assign_origin(self, assignment):
        self.assignments[self.epoch + 1] = assignment
        self.set_plan([{edge: (edge - 1 or assignment.node,) * 2 for edge in EDGES}], LIMIT_KBPS)


@pytest.mark.parametrize("is_switchover", [False, True])
@pytest.mark.parametrize("edge", [EDGES[1], EDGES[3]])
@pytest.mark.parametrize("frame_count", [0, 6])
def test_resume_gets_the_frames_of_both_origins_from_an_ancestor(is_switchover, edge, frame_count):
    overlay = ChainOverlay(is_switchover)
    first_gaps = overlay.first_sink.gaps
    last_sequence = first_gaps[0].first_sequence - 1 if first_gaps else overlay.last_former_sequence
    sink = overlay.add_viewer(edge, after_sequence=last_sequence - frame_count)
    overlay.network.run_for(1)
    assert (sink.refusal, sink.gaps, len(first_gaps)) == (None, first_gaps, 0 if is_switchover else 1)
    assert sink.frame_time_s > overlay.network.now_s - 0.3


@pytest.mark.parametrize("subscription_age_s", [0, 1.5])
def test_resume_from_expired_frames_of_the_former_origin_gets_one_gap_at_once(subscription_age_s):
    overlay = ChainOverlay(is_switchover=False)
    overlay.add_viewer(EDGES[3])
    overlay.network.run_for(subscription_age_s)
    after_sequence = overlay.last_former_sequence - (12 if subscription_age_s else 28)
    sink = overlay.add_viewer(EDGES[3], after_sequence=after_sequence)
    overlay.network.run_for(0.5)
    assert (sink.refusal, [gap.first_sequence for gap in sink.gaps]) == (None, [after_sequence + 1])
