"""A resume whose `after` precedes the gap of an origin failover."""

import pytest

from relaytree.model.origin_assignment import OriginAssignment
from tests.node.forwarding.test_origin_changes import EDGES, ORIGINS, TwoOriginOverlay


@pytest.mark.parametrize(
    "is_buffered_at_edge", [True, pytest.param(False, marks=pytest.mark.xfail(reason="E3", strict=True))]
)
def test_buffered_frames_precede_the_gap(is_buffered_at_edge):
    overlay = TwoOriginOverlay(seed=1)
    overlay.network.run_for(0.5)
    first_sink = overlay.add_viewer(EDGES[0])
    overlay.network.run_for(2)
    other_edge = next(edge for edge in EDGES if not overlay.get_process(edge).core.get_status().channels)
    overlay.assign_origin(OriginAssignment(ORIGINS[1], overlay.epoch + 1))
    overlay.network.run_for(0.8)
    (expected_gap,) = first_sink.gaps
    edge = EDGES[0] if is_buffered_at_edge else other_edge
    sink = overlay.add_viewer(edge, after_sequence=expected_gap.first_sequence - 6)
    overlay.network.run_for(1)
    assert (sink.refusal, sink.gaps) == (None, [expected_gap])
