"""A stream whose keyframes grow on a full trunk."""

import pytest

from relaytree.model.sizing import Descriptor, compute_channel_load, compute_required_kbps
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


@pytest.mark.parametrize(("queue_delay_ms", "is_served"), [(255, True), (350, False)])
def test_grown_stream_continues_if_a_queue_within_its_bound_holds_its_keyframes(queue_delay_ms, is_served):
    grown_descriptor = Descriptor(600.0, 1500.0, 100.0)
    capacity_mbps = compute_required_kbps(*compute_channel_load(grown_descriptor), queue_delay_ms) / 1000
    trunk = create_trunk(0, 1, delay_ms=60, capacity_mbps=capacity_mbps)
    driver = EngineDriver(create_topology([1], [trunk], [create_channel(0, 600)]), [(0, 1)])
    driver.engine.set_descriptors({0: Descriptor(600.0, 500.0, 100.0)})
    assert driver.settle(0).served_pairs == {(0, 1)}
    driver.engine.set_descriptors({0: grown_descriptor})
    assert bool(driver.settle().served_pairs) == is_served
