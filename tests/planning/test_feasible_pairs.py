"""Pairs that an idle network can carry within their bound."""

import pytest

from relaytree.model.sizing import Descriptor
from tests.support.planning import EngineDriver, create_topology, create_trunk


@pytest.mark.parametrize("is_viewer_first", [True, False])
def test_variable_stream_within_its_declaration_is_served_where_that_fits(is_viewer_first: bool) -> None:
    driver = EngineDriver(create_topology([1], [create_trunk(0, 1, capacity_mbps=2)]), [(0, 1)] * is_viewer_first)
    driver.settle()
    driver.engine.set_descriptors({0: Descriptor(1000.0, 1000.0, 500.0)}, {0: driver.engine.plan.get_descriptor(0)})
    driver.settle()
    driver.set_viewers([(0, 1)], 1, is_blocked=not is_viewer_first)
    assert driver.settle().served_pairs == {(0, 1)}


@pytest.mark.parametrize("delay_ms", [347, 365, 377])
def test_two_idle_hops_within_the_delay_bound_are_served(delay_ms: float) -> None:
    trunks = [create_trunk(0, 1), create_trunk(1, 2, delay_ms=delay_ms)]
    assert EngineDriver(create_topology([1, 1], trunks), [(0, 2)]).settle().served_pairs == {(0, 2)}
