"""After `apply`, the confirmed edges of all events fit together."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin.estimates import estimate_event_refusals
from relaytree.controller.admin.event_confirmations import estimate_confirmations, estimate_displacements
from relaytree.controller.admin.events import create_running_event, summarize_event
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.plan_delta import apply_delta, compute_snapshot
from relaytree.planning.engine import PlanningEngine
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


def create_priority_driver(pairs, *events):
    """The trunk holds one channel, and channel 1 has a higher priority."""
    channels = [create_channel(0), replace(create_channel(1), priority=1)]
    driver = EngineDriver(create_topology([2], [create_trunk(0, 1, capacity_mbps=1.8)], channels), pairs)
    driver.engine.set_directives(Directives(events=events))
    driver.settle()
    return driver, DemandRows(*np.array([(*pair, 1) for pair in pairs], np.int32).reshape(-1, 3).T)


async def test_event_is_not_confirmed_on_the_capacity_of_a_lower_priority_stream() -> None:
    driver, demand = create_priority_driver([(0, 2)])
    refusals = await estimate_event_refusals(driver.plan, demand, [[create_running_event(EARLY)]], PlannerSettings())
    assert refusals[["channel", "edge"]].tolist() == [(1, 1)]


@pytest.mark.parametrize(("end_time_s", "pairs", "expected"), [(4e11, [], 1), (4e11, [(0, 2)], 0), (2e11, [], 0)])
async def test_event_displaces_only_the_idle_edges_of_a_simultaneous_one(end_time_s, pairs, expected) -> None:
    driver, demand = create_priority_driver(pairs, FINAL)
    event = replace(EARLY, end_time_s=end_time_s)
    events, refused_edges = await estimate_displacements(driver.plan, demand, event, PlannerSettings())
    assert [(each.event, each.edge) for each in refused_edges] == [("final", "node-2")] * expected
    assert [each.unconfirmed_edges for each in events.values()] == [(2,)] * expected


def test_edge_is_listed_as_unconfirmed_while_a_higher_priority_has_its_capacity() -> None:
    driver, _ = create_priority_driver([], event := replace(FINAL, start_time_s=1e9, end_time_s=2e9))
    for viewer_count, has_new_leader in [(0, False), (1, False), (1, True), (0, False)]:
        if has_new_leader:
            driver.engine = PlanningEngine(apply_delta(None, compute_snapshot(driver.plan)))
            driver.engine.request_epoch()
        driver.set_viewers([(1, 1)], viewer_count, is_blocked=viewer_count > 0)
        assert len(driver.settle().served_pairs) == viewer_count
        summary = summarize_event(driver.plan.topology, event, driver.plan.directives.preempted_event_pairs)
        assert summary.unconfirmed_edge_count == viewer_count
