"""Floors of correlated channels on a full trunk."""

from tests.support.planning import ORIGIN, EngineDriver, create_channel, create_topology, create_trunk


def test_new_pair_cannot_take_the_capacity_of_a_floor() -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=4)], map(create_channel, range(3)))
    driver = EngineDriver(topology, [(0, 1), (1, 1)])
    driver.settle()
    driver.engine.set_floors(ORIGIN, {1: 3500})
    driver.settle()
    driver.set_viewers([(2, 1)], 100, is_blocked=True)
    assert driver.settle(35).served_pairs == {(0, 1), (1, 1)}
    driver.engine.set_floors(ORIGIN, {})
    assert not driver.settle(35).refused_pairs
