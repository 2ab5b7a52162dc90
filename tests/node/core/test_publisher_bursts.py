"""Conforming publishers whose keyframes coincide."""

import msgspec
import pytest

from tests.support.forwarding.publishers import VIDEO, RelayChain, create_pictures


@pytest.mark.parametrize("capacity_factors", [[1, 1, 1], [1.3, 1.1, 1], [4, 1, 4]])
def test_publishers_that_start_together_lose_no_keyframe(capacity_factors):
    channel = msgspec.structs.replace(VIDEO, bitrate_kbps=1000, keyframe_ratio=40)
    chain = RelayChain(24, capacity_factors, channel)
    for index in range(24):
        chain.schedule_pictures(index, create_pictures(channel, 5))
    chain.network.run_for(7)
    chain.assert_complete_delivery()


def test_variable_streams_that_outgrow_a_full_link_get_an_end_and_no_gap():
    chain = RelayChain(8, [1, 1], deviation=0.8)
    for index in range(8):
        pictures = create_pictures(VIDEO, 10, phase=7 * index)
        chain.schedule_pictures(index, [each._replace(size_bytes=1.5 * each.size_bytes) for each in pictures])
    chain.network.run_for(10)
    assert not any(sink.gaps for sink in chain.sinks)
    assert {sink.refusal and sink.refusal.reason for sink in chain.sinks} == {None, "capacity"}
