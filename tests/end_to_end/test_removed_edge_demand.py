"""The planner's demand after `apply` removes an edge that was stopped."""

import asyncio

import aiohttp

from relaytree.client import Client
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,200,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def count_pairs_after_removal(deployment: Deployment, has_viewer_at_stop: bool) -> float:
    async with deployment.publish_frames("origin", "news"), Client(deployment.tokens.view) as client:
        async with client.subscribe(deployment.get_url("far-1"), "news"):
            await asyncio.sleep(3)
            if has_viewer_at_stop:
                deployment.kill_process("far-1")
        await asyncio.sleep(3)
        if not has_viewer_at_stop:
            deployment.kill_process("far-1")
    await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment, NODES[:-1], TRUNKS[:-1]))
    await asyncio.sleep(3)
    status = await deployment.operator.fetch_json("status")
    assert status["pair_count"] == 0
    async with aiohttp.request("GET", f"{deployment.get_url(status['leader'])}/metrics") as response:
        lines = (await response.text()).splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith('relaytree_planner_pairs{state="watched"}'))


async def test_edge_that_stopped_with_a_viewer_leaves_no_pair(deployment: Deployment) -> None:
    assert await count_pairs_after_removal(deployment, has_viewer_at_stop=True) == 0


async def test_edge_that_stopped_without_a_viewer_leaves_no_pair(deployment: Deployment) -> None:
    assert await count_pairs_after_removal(deployment, has_viewer_at_stop=False) == 0
