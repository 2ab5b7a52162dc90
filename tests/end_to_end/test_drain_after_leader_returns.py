"""A second drain of a trunk, during which the planner that led during the first one leads again."""

import asyncio
import os
import signal

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50", "studio,far,5,20,50"]
CHANNELS = ["news,origin,200,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def fetch_leader(deployment: Deployment) -> str:
    return (await deployment.operator.fetch_json("status"))["leader"]


async def change_leader(deployment: Deployment, leader: str) -> str:
    os.killpg(deployment.get_pid(leader), signal.SIGSTOP)
    await asyncio.sleep(1)
    new_leader = await fetch_leader(deployment)
    os.killpg(deployment.get_pid(leader), signal.SIGCONT)
    await asyncio.sleep(1)
    return new_leader


async def assert_used_trunk_is_not_safe_to_stop(deployment: Deployment, has_earlier_drain: bool) -> None:
    async def is_trunk_used() -> bool:
        parents = (await deployment.fetch_document("far-1", "/v1/status"))["channels"]["news"]["parents"]
        return parents in (["hub-1"], ["hub-2"])

    operator, target = deployment.operator, "trunk:hub/far"
    first_leader = await fetch_leader(deployment)
    if has_earlier_drain:
        await operator.run_command("drain", target)
    leader = await change_leader(deployment, first_leader)
    await operator.run_command("undrain", target)
    async with deployment.publish_frames("origin", "news"), deployment.watch_without_gaps("far-1", "news"):
        await operator.run_command("drain", "trunk:studio/far")
        await operator.run_command("undrain", "trunk:studio/far")
        await wait_until(is_trunk_used)
        os.killpg(deployment.get_pid("frontend-1"), signal.SIGSTOP)  # No node receives the drain's epoch.
        await operator.run_command("drain", target, "--timeout-s", 1, expected_status=1)
        while leader != first_leader:
            leader = await change_leader(deployment, leader)
        status = await deployment.fetch_document(leader, f"/v1/drains/{target}")
        assert await is_trunk_used()
    assert not status["is_safe_to_stop"], status


async def test_second_drain_waits_for_the_nodes(deployment: Deployment) -> None:
    await assert_used_trunk_is_not_safe_to_stop(deployment, has_earlier_drain=True)


async def test_first_drain_waits_for_the_nodes(deployment: Deployment) -> None:
    await assert_used_trunk_is_not_safe_to_stop(deployment, has_earlier_drain=False)
