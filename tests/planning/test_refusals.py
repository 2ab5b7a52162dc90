"""Which pairs a shortage refuses, and the values that the refusal gives."""

import pytest
from msgspec.structs import replace

from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk, create_video_descriptors


@pytest.mark.parametrize("served_count", [0, 1])
@pytest.mark.parametrize("resource", ["trunk", "egress"])
def test_required_rate_of_a_refusal_is_the_least_that_admits_the_pair(resource, served_count):
    def request_pairs(capacity_mbps):
        channels = [create_channel(0, 2000), replace(create_channel(1, 4000), keyframe_ratio=25.0)]
        trunks = [create_trunk(0, 1), create_trunk(1, 2, capacity_mbps=capacity_mbps if resource == "trunk" else 100)]
        topology = create_topology([1, 1], trunks, channels, {1: capacity_mbps if resource == "egress" else 100})
        driver = EngineDriver(topology, [(0, 2)][:served_count])
        driver.settle()
        driver.set_viewers([(1, 2)], 1, is_blocked=True)
        return driver.settle().plan.refusals

    (refusal,) = request_pairs(4.5)
    capacity_mbps = 4.5 + float(refusal["required"] - refusal["available"])
    assert (len(request_pairs(capacity_mbps - 0.1)), len(request_pairs(capacity_mbps + 0.01))) == (1, 0)


@pytest.mark.parametrize("most_watched_channel", range(3))
def test_growth_ends_the_least_watched_streams_and_admits_no_refused_pair_instead(most_watched_channel):
    channels = [create_channel(index, 4000) for index in range(4)]
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=16)], channels)
    driver = EngineDriver(topology, [(channel, 1) for channel in range(3)])
    driver.set_viewers([(most_watched_channel, 1)], 10)
    driver.settle()
    driver.set_viewers([(3, 1)], 1000, is_blocked=True)
    assert driver.settle().refused_pairs == {(3, 1)}
    driver.engine.set_descriptors(create_video_descriptors(topology) | {3: create_video_descriptors(topology, 0.24)[3]})
    assert driver.settle().served_pairs == {(most_watched_channel, 1)}
