"""A resume whose `after` precedes the gap of an origin failover."""

import pytest

from relaytree.model.origin_assignment import OriginAssignment
from tests.node.core.test_origin_changes import EDGES, LIMIT_KBPS, ORIGINS, TwoOriginOverlay
from tests.node.core.test_switchovers import BACKUP, SwitchoverOverlay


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
    edge = EDGES[0] if is_buffered_at_edge else other_edge
    sink = overlay.add_viewer(edge, after_sequence=expected_gap.first_sequence - 6)
    overlay.network.run_for(0.4)
    return overlay, expected_gap, sink


@pytest.mark.xfail(reason="E3", strict=True, raises=AssertionError)
def test_resume_at_an_edge_outside_the_former_tree_is_not_refused():
    assert [resume_after_failover(False, seed)[2].refusal for seed in range(1, 9)] == [None] * 8


@pytest.mark.parametrize("seed", range(1, 9))
@pytest.mark.parametrize("is_buffered_at_edge", [True, False])
def test_buffered_frames_precede_the_gap(is_buffered_at_edge, seed):
    overlay, expected_gap, sink = resume_after_failover(is_buffered_at_edge, seed)
    if sink.refusal is not None:  # The client asks another edge.
        assert (is_buffered_at_edge, sink.refusal.reason, sink.gaps) == (False, "capacity", [])
        sink = overlay.add_viewer(EDGES[0], after_sequence=expected_gap.first_sequence - 6)
    overlay.network.run_for(1)
    (gap,) = sink.gaps  # An ancestor may have a frame that was still on its way to the first viewer.
    assert sink.refusal is None and gap.last_sequence == expected_gap.last_sequence
    assert gap.first_sequence >= expected_gap.first_sequence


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
