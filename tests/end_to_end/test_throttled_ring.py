"""A trunk of a ring is throttled to half of its traffic, and the other direction is idle and within the bound."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.run import ActiveRun
from tests.planning.test_drains import create_ring
from tests.support.cluster import assert_passed, run_scenario
from tests.support.planning import create_channel


@pytest.mark.xfail(reason="D5")
async def test_streams_survive_a_throttled_trunk(tmp_path) -> None:
    async def throttle_trunk(run: ActiveRun) -> None:
        await asyncio.sleep(4)
        await run.injector.apply_fault("throttle", "trunk:site-1/site-2", level=0.5)

    topology = replace(create_ring(9, edge_count=2), channels=tuple(create_channel(index, 2000) for index in range(6)))
    demand = np.array([(0, channel, 3, 1) for channel in range(6)], DEMAND_DTYPE)
    report = await run_scenario(Scenario(topology, demand), tmp_path, 10, throttle_trunk)
    assert_passed(report)
