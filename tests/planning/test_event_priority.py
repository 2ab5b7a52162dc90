"""An audience event never takes the capacity of an admitted viewer, and keeps its own."""

import math

import pytest
from msgspec.structs import replace

from relaytree.model.directives import AudienceEvent, Directives
from tests.support.plan_validation import validate_plan
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


@pytest.mark.parametrize("change", ["price", "leader"])
def test_unserved_edges_of_an_event_displace_no_viewer_when_the_routes_are_restored(change: str) -> None:
    trunks = (create_trunk(0, 1, capacity_mbps=1.8), create_trunk(0, 2), create_trunk(0, 3))
    topology = create_topology([3, 3, 3], trunks, map(create_channel, range(2)))
    driver = EngineDriver(topology, [(1, 2)])
    driver.set_viewers([(0, 4)], 500)
    driver.settle()
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, tuple(range(1, 10)), 9, 0, math.inf),)))
    driver.settle()
    event_paths = validate_plan(driver.plan, [(0, 7), (0, 8), (0, 9)]).paths
    if change == "price":
        driver.engine.set_topology(replace(topology, trunks=(trunks[0], create_trunk(0, 2, 0.2), trunks[2])))
    else:
        driver = EngineDriver(driver.plan, driver.pairs)
        driver.set_viewers([(0, 4)], 500)
    assert not any(len(result.plan.refusals) for result in driver.run_for(5))
    assert validate_plan(driver.plan, event_paths).paths == event_paths


@pytest.mark.xfail(reason="D13", strict=True)
def test_confirmed_event_has_its_capacity_after_a_join_before_its_lead_time() -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=1.8)], map(create_channel, range(2)))
    driver = EngineDriver(topology)
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 0, (1,), 9, 100, math.inf),)))
    driver.settle()
    driver.set_viewers([(1, 1)], 1, is_blocked=True)
    driver.settle(100)
    driver.set_viewers([(0, 1)], 9, is_blocked=True)
    assert (0, 1) in driver.settle().served_pairs
