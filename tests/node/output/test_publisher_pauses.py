"""A publisher that sends its frames in bursts does not shorten the time for a later recovery."""

import pytest

from tests.node.output.test_feed import Edge


@pytest.mark.parametrize("burst_count", range(3, 9))
def test_replay_after_an_outage_has_its_whole_timeout(burst_count):
    edge = Edge()
    sink = edge.add_viewer()
    for _ in range(burst_count):
        edge.clock.advance(0.18)
        edge.create_frames(2)
    missed_sequences = edge.create_frames(20, is_delivered=False)
    edge.create_frames(10)
    for sequence in missed_sequences:
        edge.data_plane.receive_frame(sequence, edge.origin_frames[sequence])
    edge.create_frames(10)
    assert sink.refusal is None and not sink.gap_reasons and sink.items[-1] == edge.next_sequence - 1
