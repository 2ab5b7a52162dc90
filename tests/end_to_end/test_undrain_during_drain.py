"""`drain` ends when another command has undrained its target (DF2)."""

import asyncio

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "far-1,far,edge,100"]
NETWORK = SmallNetwork(NODES, ["studio,far,5,1,50"], ["a,origin,200,25,1,1"])
deployment = NETWORK.create_fixture()


async def test_drain_exits_1_without_waiting_for_its_timeout(deployment: Deployment) -> None:
    async def is_drained() -> bool:
        documents = [await deployment.fetch_document(name, "/v1/drains/node:new") for name in deployment.planners]
        return any(each and each["is_drained"] for each in documents)

    operator = deployment.operator
    # An origin that has not started confirms no epoch, so its drain waits.
    await operator.run_command("apply", NETWORK.write_scenario_files(deployment, [*NODES, "new,studio,origin,100"]))
    task = asyncio.create_task(operator.run_command("drain", "node:new", "--timeout-s", 30, expected_status=1))
    await wait_until(is_drained)
    await operator.run_command("undrain", "node:new")
    assert "it is in service" in await asyncio.wait_for(task, 10)
