"""The bill for a planner outage in whose first second the leader has proposed an epoch."""

import asyncio
import contextlib
import json
import os
import signal
import time

import pytest

from relaytree.client import Client, RequestError
from relaytree.consensus.arrival_time import ARRIVAL_FILE
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

CHANNELS = [f"c{index},origin,2000,25,1,1" for index in range(12)]
NETWORK = SmallNetwork(["origin,studio,origin,100", "far-1,far,edge,100"], ["studio,far,5,1,100"], CHANNELS)
deployment = NETWORK.create_fixture()


@pytest.mark.parametrize(
    ("is_leader_killed", "is_resume_simultaneous"),
    [(False, False), (False, True), (True, True)],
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
    assert bill["estimated_duration_s"] == first_bill["estimated_duration_s"]


async def test_time_across_a_reboot_of_all_planners_is_marked_as_estimated(deployment: Deployment) -> None:
    assert (await deployment.operator.fetch_json("bill"))["estimated_duration_s"] == 0
    for name in deployment.planners:
        deployment.kill_process(name)
        path = deployment.get_data_directory(name) / ARRIVAL_FILE
        path.write_text(
            json.dumps(json.loads(path.read_text()) | {"boot_id": "earlier", "unix_time_s": time.time() - 500})
        )
    for name in deployment.planners:
        deployment.start_process(name)
    await deployment.wait_until_ready(*deployment.planners)
    await deployment.operator.run_command("undrain", "node:far-1")
    bill = await deployment.operator.fetch_json("bill", "--by", "interval", "--interval-s", 60)
    assert sum(row["estimated_duration_s"] for row in bill["rows"]) == pytest.approx(bill["estimated_duration_s"])
    assert 500 < bill["estimated_duration_s"] < bill["duration_s"]
    assert "of that time are estimated" in await deployment.operator.run_command("bill")
