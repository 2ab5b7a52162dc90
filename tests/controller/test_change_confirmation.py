"""Operator calls that overlap a planning step."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from relaytree.controller.admin.routes import AdminApi
from relaytree.controller.planner.worker import WorkerState
from relaytree.model.directives import Directives
from relaytree.model.errors import OperationError
from relaytree.planning.settings import PlannerSettings
from tests.support.inline_planner import run_inline_planner
from tests.support.plans import create_topology
from tests.support.waiting import wait_until

EDGE = 1
DRAIN = Directives(drained_nodes=frozenset({EDGE}))


async def test_change_during_a_stall_is_confirmed_by_an_epoch_that_contains_it():
    async with run_inline_planner(create_topology()) as planner:
        planning = planner.replica.planning
        planner.worker.is_stalled = True  # The flag outlasts the stall until the monitor's next sample.
        epoch = await planning.submit_change(WorkerState.apply_change, None, DRAIN)
        assert planner.plans[epoch].directives.drained_nodes == {EDGE}


async def test_request_during_a_stalled_step_does_not_take_the_number_of_that_step():
    async with run_inline_planner(create_topology()) as planner:
        planning = planner.replica.planning
        planner.worker.stall()
        first_request = asyncio.create_task(planning.request_epoch())
        await wait_until(lambda: planner.worker.is_call_waiting)
        planner.worker.is_stalled = True
        second_request = asyncio.create_task(planning.request_epoch())
        await asyncio.sleep(0.1)
        planner.worker.resume()
        assert await first_request < await second_request


async def test_change_of_an_engine_from_an_earlier_leadership_is_not_confirmed():
    async with run_inline_planner(create_topology()) as planner:
        planner.worker.stall()
        change = asyncio.create_task(planner.replica.planning.submit_change(WorkerState.apply_change, None, DRAIN))
        await wait_until(lambda: planner.worker.is_call_waiting)
        for is_leader in (False, True):
            await planner.replica.handle_leadership(is_leader)
        planner.worker.resume()
        with pytest.raises(OperationError, match="may or may not"):
            await change


async def test_site_drain_includes_the_edge_of_an_apply_that_was_unsaved_at_its_arrival():
    topology = create_topology()
    site = topology.sites[topology.nodes[EDGE].site].name
    added_edge = msgspec.structs.replace(topology.nodes[EDGE], name="added", address="added:1")
    extended_topology = msgspec.structs.replace(topology, nodes=(*topology.nodes, added_edge))
    async with run_inline_planner(topology) as planner:
        api = AdminApi(SimpleNamespace(), PlannerSettings(), planner.replica, None, planner, None)
        request = make_mocked_request("PUT", "/", match_info={"target": f"site:{site}"})
        planner.worker.stall()
        calls = asyncio.gather(
            api._save_change(request, lambda plan: (extended_topology, plan.directives)), api._handle_drain(request)
        )
        await wait_until(lambda: planner.worker.is_call_waiting)
        planner.worker.resume()
        await calls
        assert len(topology.nodes) in planner.replica.saved.plan.directives.drained_nodes
