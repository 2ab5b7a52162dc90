"""The last report of a node that `apply` has removed."""

import asyncio
import contextlib

from relaytree.client import Client, RequestError
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "far-1,far,edge,100", "thin-1,thin,edge,100", "backup,studio,origin,100"]
TRUNKS = ["studio,far,5,1,50", "studio,thin,5,1,0.1"]
NETWORK = SmallNetwork(NODES, TRUNKS, ["news,origin,500,25,1,1,backup"])
deployment = NETWORK.create_fixture()


async def test_refused_viewer_of_a_removed_edge_does_not_impair_the_status(deployment: Deployment) -> None:
    async def repeat_request() -> None:
        while True:
            with contextlib.suppress(RequestError, OSError):
                async with client.subscribe(deployment.get_url("thin-1"), "news"):
                    pass
            await asyncio.sleep(0.2)

    async def fetch_state() -> str:
        return (await deployment.operator.fetch_json("status"))["state"]

    async def is_healthy() -> bool:
        return await fetch_state() == "healthy"

    async with deployment.publish_frames("origin", "news"), Client(deployment.tokens.view) as client:
        requests = asyncio.create_task(repeat_request())
        await asyncio.sleep(5)
        assert await fetch_state() == "impaired"
        directory = NETWORK.write_scenario_files(deployment)
        nodes_path = directory / "nodes.csv"
        nodes_path.write_text("".join(row for row in nodes_path.read_text().splitlines(True) if "thin-1" not in row))
        await deployment.operator.run_command("apply", directory)
        requests.cancel()
        await asyncio.gather(requests, return_exceptions=True)
        deployment.kill_process("thin-1")
        await asyncio.sleep(5)
        await wait_until(is_healthy, 45)


async def test_publisher_of_a_removed_origin_is_no_alternative_for_a_drain(deployment: Deployment) -> None:
    async with deployment.publish_frames("origin", "news"):
        with contextlib.suppress(ExceptionGroup):  # The publisher loses its connection.
            async with deployment.publish_frames("backup", "news"):
                await asyncio.sleep(3)
                deployment.kill_process("backup")
        nodes, channels = [*NODES[:-1], "spare,studio,origin,100"], ["news,origin,500,25,1,1,spare"]
        await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment, nodes, None, channels))
        deployment.start_process("spare")
        await deployment.wait_until_ready("spare")
        output = await deployment.operator.run_command("drain", "node:origin", "--timeout-s", "15", expected_status=1)
        assert "publisher" in output and "did not yet hand over" not in output
