"""A publisher that stands by at an origin that `drain` has called safe to stop (DF1)."""

import asyncio

from tests.end_to_end.test_drained_origin_reuse import is_served
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "backup,cloud,origin,100", "near-1,near,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,near,5,1,50", "cloud,far,5,1,50", "far,near,5,1,50"]
deployment = SmallNetwork(NODES, TRUNKS, ["a,origin,200,25,1,1,backup"]).create_fixture()


async def test_join_that_only_the_safe_origin_reaches_is_refused_until_undrain(deployment: Deployment) -> None:
    async with deployment.publish_frames("origin", "a"), deployment.publish_frames("backup", "a"):
        await asyncio.sleep(2)  # Until the planner knows the backup's publisher.
        await deployment.operator.run_command("drain", "node:backup")
        assert [await is_served(deployment) for _ in range(2)] == [False] * 2
        assert (await deployment.operator.fetch_json("explain", "a", "near-1"))["origin"] == "origin"
        await deployment.operator.run_command("undrain", "node:backup")
        await wait_until(lambda: is_served(deployment))
