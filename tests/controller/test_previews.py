"""What `apply` and `event add` predict."""

import math
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin import drains
from relaytree.controller.admin.estimates import Change, Preview, estimate_change
from relaytree.controller.admin.routes import AdminApi
from relaytree.controller.planner.frontend_peer import FrontendPeer
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.reports import NodeReport
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.http import HttpError
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


async def create_preview(driver: EngineDriver, change: Change) -> Preview:
    """Channel i has i + 1 viewers at each of its edges."""
    channels, edges = np.array(sorted(driver.pairs), np.int32).T
    return (await estimate_change(driver.plan, DemandRows(channels, edges, channels + 1), change, PlannerSettings()))[0]


@pytest.fixture(scope="module")
def grown_driver() -> EngineDriver:
    """Its trees grew pair by pair, so re-planning lowers its bill."""
    scenario = load_scenario("curlew-24")
    driver, pairs = EngineDriver(scenario.topology), scenario.get_demand_at(0)[["channel", "edge"]].tolist()
    for offset in range(10):
        driver.set_viewers(pairs[offset::10], 1, is_blocked=True)
        driver.run_for(0.2)
    return driver


async def test_price_rise_shows_no_saving(grown_driver: EngineDriver) -> None:
    topology = grown_driver.plan.topology
    for index in (0, len(topology.trunks) // 2):
        trunks = list(topology.trunks)
        trunks[index] = replace(trunks[index], price_per_mbps=5 * trunks[index].price_per_mbps)
        preview = await create_preview(grown_driver, Change(replace(topology, trunks=tuple(trunks))))
        assert preview.after.bill.total >= preview.before.bill.total
        assert preview.ended_pairs == []


async def test_event_shows_a_cost(grown_driver: EngineDriver) -> None:
    topology = grown_driver.plan.topology
    edges = tuple(index for index, node in enumerate(topology.nodes) if node.role == "edge")
    event = AudienceEvent("final", len(topology.channels) - 1, edges, 1000, -math.inf, math.inf)
    preview = await create_preview(grown_driver, Change(directives=Directives(events=(event,))))
    assert preview.after.bill.total > preview.before.bill.total


async def test_lower_capacity_names_the_least_watched_pairs() -> None:
    topology = create_topology([1], [create_trunk(0, 1)], map(create_channel, range(3)))
    driver = EngineDriver(topology, [(channel, 1) for channel in range(3)])
    driver.settle()
    preview = await create_preview(driver, Change(replace(topology, trunks=(create_trunk(0, 1, capacity_mbps=1.9),))))
    assert [(pair.channel, pair.edge, pair.reason) for pair in preview.ended_pairs] == [
        ("channel-1", "node-1", "capacity"),
        ("channel-0", "node-1", "capacity"),
    ]
    assert preview.ended_viewer_count == 3


@pytest.mark.parametrize("edge", [1, 2, 3])
def test_only_watching_edge_of_a_site_has_an_alternative(edge: int) -> None:
    driver = EngineDriver(create_topology([3], [create_trunk(0, 1)]), [(0, edge)])
    driver.settle()
    target = drains.parse_target(driver.plan.topology, f"node:node-{edge}")
    driver.engine.set_directives(target.add_to(driver.plan.directives))
    assert driver.settle(0).served_pairs == {(0, edge)}
    assert drains.find_dependent_sites(driver.plan, target) == []


@pytest.mark.parametrize(
    ("bitrate_kbps", "capacity_mbps", "ended_counts"), [(250, 0.9, [0, 1]), (4000, 2, [1, 0])], ids=["lower", "higher"]
)
async def test_new_bitrate_applies_only_to_a_channel_without_a_publisher(bitrate_kbps, capacity_mbps, ended_counts):
    driver = EngineDriver(topology := create_topology([1], [create_trunk(0, 1)]), [(0, 1)])
    driver.settle()
    trunks, demand = (
        (create_trunk(0, 1, capacity_mbps=capacity_mbps),),
        DemandRows(*np.array([[0], [1], [1]], np.int32)),
    )
    change = Change(replace(topology, trunks=trunks, channels=(create_channel(0, bitrate_kbps),)))
    for channels, expected in zip([set(), {0}], ended_counts, strict=True):
        preview, _ = await estimate_change(driver.plan, demand, change, PlannerSettings(), {0: channels})
        assert preview.ended_viewer_count == expected


def create_api(plan, reports, frontends=()):
    """Return the calls of a leader that has saved `plan`, and has only these `reports`."""
    replica = Mock(saved=Mock(plan=plan), get_reports=lambda: reports, frontends=dict(enumerate(frontends)))
    replica.get_demand = AsyncMock(return_value=DemandRows(*np.empty((3, 0), np.int32)))
    return AdminApi(Mock(), PlannerSettings(), replica, Mock(), Mock(confirm_epoch=AsyncMock()), Mock())


async def test_estimate_fails_without_any_report_and_counts_the_missing_ones():
    driver = EngineDriver(create_topology([3], [create_trunk(0, 1)]), [(0, 1)])
    driver.engine.register_origin(0, 1)
    driver.engine.set_lost(frozenset([3]), frozenset())
    driver.settle()
    with pytest.raises(HttpError, match="viewers of 2 edges are unknown"):
        await create_api(driver.plan, {})._get_plan_and_demand()
    api = create_api(driver.plan, {2: NodeReport(2, 1, driver.plan.epoch)})
    preview, _ = await api._estimate_change(*await api._get_plan_and_demand(), Change())
    assert preview.unreported_edge_count == 1


async def test_estimate_proceeds_once_no_node_has_reached_a_running_frontend():
    driver = EngineDriver(create_topology([3], [create_trunk(0, 1)]), [(0, 1)])
    driver.engine.register_origin(0, 1)
    driver.settle()
    clock = Mock(get_time_s=lambda: 0.0)
    api = create_api(driver.plan, {}, [FrontendPeer(Mock(), Mock(), Mock(), clock)])
    with pytest.raises(HttpError, match="viewers of 3 edges are unknown"):
        await api._get_plan_and_demand()
    clock.get_time_s = lambda: 6.0
    preview, _ = await api._estimate_change(*await api._get_plan_and_demand(), Change())
    assert preview.unreported_edge_count == 3
