"""The bill for a planner outage in whose first second the leader has proposed an epoch (DC1)."""

import asyncio
import contextlib
import os
import signal

import pytest

from relaytree.client import Client, RequestError
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

CHANNELS = [f"c{index},origin,2000,25,1,1" for index in range(12)]
NETWORK = SmallNetwork(["origin,studio,origin,100", "far-1,far,edge,100"], ["studio,far,5,1,100"], CHANNELS)
deployment = NETWORK.create_fixture()


@pytest.mark.parametrize(
    ("is_leader_killed", "is_resume_simultaneous"),
    [(False, False), *(pytest.param(each, True, marks=pytest.mark.xfail(reason="DC1")) for each in (False, True))],
)
async def test_outage_is_billed_at_the_rate_of_the_epoch_in_force(
    deployment: Deployment, is_leader_killed, is_resume_simultaneous
) -> None:
    async def fetch_bill() -> dict:
        await operator.run_command("undrain", "node:far-1")  # Saves an epoch.
        return await operator.fetch_json("bill")

    async def request_channel(name: str) -> None:
        with contextlib.suppress(RequestError, TimeoutError):
            async with asyncio.timeout(3), client.subscribe(deployment.get_url("far-1"), name):
                await asyncio.sleep(3)

    operator = deployment.operator
    async with contextlib.AsyncExitStack() as stack:
        client = await stack.enter_async_context(Client(deployment.tokens.view))
        names = [row.split(",")[0] for row in CHANNELS]
        for name in names:
            await stack.enter_async_context(deployment.publish_frames("origin", name))
        await stack.enter_async_context(deployment.watch_without_gaps("far-1", names[0]))
        await asyncio.sleep(4)
        first_bill, status = await fetch_bill(), await operator.fetch_json("status")
        followers = [name for name in deployment.planners if name != status["leader"]]
        for name in followers:
            os.killpg(deployment.get_pid(name), signal.SIGSTOP)
        await asyncio.gather(*map(request_channel, names[1:]))
        if is_leader_killed:
            deployment.kill_process(status["leader"])
        await asyncio.sleep(20)
        if not is_resume_simultaneous:  # Two followers can elect one of them without the proposer.
            os.killpg(deployment.get_pid(followers[0]), signal.SIGCONT)
            await deployment.wait_until_ready(status["leader"], followers[0])
        for name in followers:
            os.killpg(deployment.get_pid(name), signal.SIGCONT)
        await deployment.wait_until_ready(*followers)
        await asyncio.sleep(1)
        bill = await fetch_bill()
    cost_s = bill["total"] * bill["duration_s"] - first_bill["total"] * first_bill["duration_s"]
    assert cost_s / (bill["duration_s"] - first_bill["duration_s"]) < 2 * status["bill"]["total"]
