"""After `apply`, the confirmed edges of all events fit together."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin.event_confirmations import estimate_confirmations
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.planning.settings import PlannerSettings
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

EARLY, FINAL = AudienceEvent("early", 1, (1,), 9, 1e11, 2e11), AudienceEvent("final", 0, (2,), 9, 3e11, 4e11)


async def estimate_capacity_change(directives: Directives, capacity_mbps: float) -> tuple[list[str], list[str]]:
    """Return the names of the events with an unconfirmed edge, and of those that the preview lists."""
    topology = create_topology([2], [create_trunk(0, 1, capacity_mbps=50)], map(create_channel, range(2)))
    driver = EngineDriver(topology)
    driver.engine.set_directives(directives)
    driver.settle()
    topology = replace(topology, trunks=(create_trunk(0, 1, capacity_mbps=capacity_mbps),))
    demand = DemandRows(*np.empty((3, 0), np.int32))
    events, refused_edges = await estimate_confirmations(driver.plan, demand, topology, directives, PlannerSettings())
    return [each.name for each in events.values() if each.unconfirmed_edges], [each.event for each in refused_edges]


@pytest.mark.parametrize(("capacity_mbps", "expected"), [(3, []), (1.8, ["early"])])
async def test_edge_is_confirmed_only_if_it_fits_beside_the_confirmed_ones(capacity_mbps, expected) -> None:
    directives = Directives(events=(replace(EARLY, unconfirmed_edges=(1,)), FINAL))
    assert await estimate_capacity_change(directives, capacity_mbps) == (expected, [])


async def test_later_event_loses_its_confirmation_on_capacity_for_one() -> None:
    assert await estimate_capacity_change(Directives(events=(FINAL, EARLY)), 1.8) == (["final"], ["final"])


async def test_edge_that_a_drain_refuses_stays_confirmed() -> None:
    directives = Directives(drained_trunks=frozenset([(0, 1)]), events=(FINAL,))
    assert await estimate_capacity_change(directives, 40) == ([], [])
