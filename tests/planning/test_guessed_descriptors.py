"""A guess about a stream ends no admitted one."""

import pytest

from relaytree.model.sizing import Descriptor
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

GUESS, MINIMUM = Descriptor(1000.0, 800.0, 300.0), Descriptor(1000.0, 300.0, 50.0)
PAIRS = {(0, 1), (1, 1)}


def create_driver(capacity_mbps):
    trunks, channels = [create_trunk(0, 1, capacity_mbps=capacity_mbps)], [create_channel(0), create_channel(1)]
    driver = EngineDriver(create_topology([1], trunks, channels), PAIRS)
    assert driver.settle().served_pairs == PAIRS
    return driver


@pytest.mark.parametrize(("capacity_mbps", "expected"), [(3, MINIMUM), (10, GUESS)])
def test_minimum_applies_only_where_the_guess_does_not_fit(capacity_mbps, expected):
    driver = create_driver(capacity_mbps)
    driver.engine.set_descriptors({0: GUESS}, {0: MINIMUM})
    assert (driver.settle().served_pairs, driver.plan.get_descriptor(0)) == (PAIRS, expected)


def test_adopted_guess_yields_to_the_measured_growth_of_another_channel():
    driver = create_driver(5.2)
    driver.engine.set_descriptors({0: GUESS}, {0: MINIMUM})
    driver.settle()
    assert driver.plan.get_descriptor(0) == GUESS
    driver.engine.set_descriptors({1: Descriptor(3500.0, 300.0, 50.0)})
    assert (driver.settle().served_pairs, driver.plan.get_descriptor(0)) == (PAIRS, MINIMUM)


def test_stream_that_a_cut_interrupts_gets_its_minimum_on_a_thinner_path():
    trunks = [create_trunk(0, 1), create_trunk(0, 2, capacity_mbps=2), create_trunk(2, 1)]
    driver = EngineDriver(create_topology([1, 1], trunks), [(0, 1)])
    driver.engine.set_descriptors({0: GUESS}, {0: MINIMUM})
    driver.settle()
    driver.engine.set_lost(frozenset(), frozenset([(0, 1)]))
    assert (driver.settle().served_pairs, driver.plan.get_descriptor(0)) == ({(0, 1)}, MINIMUM)
