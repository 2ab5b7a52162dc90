"""`apply` adds an edge to a drained site."""

import asyncio

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50", "studio,far,5,20,50"]
CHANNELS = ["news,origin,200,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def add_edge(deployment: Deployment) -> None:
    await deployment.operator.run_command(
        "apply", NETWORK.write_scenario_files(deployment, [*NODES, "hub-3,hub,edge,100"])
    )
    deployment.start_process("hub-3")
    await wait_until(lambda: deployment.fetch_document("hub-3", "/v1/status"), 90)  # A drained edge is never ready.


async def assert_site_has_no_transit(deployment: Deployment) -> None:
    async with deployment.publish_frames("origin", "news"), deployment.watch_without_gaps("far-1", "news"):
        await asyncio.sleep(35)  # This includes a full plan.
        parents = (await deployment.fetch_document("far-1", "/v1/status"))["channels"]["news"]["parents"]
    assert parents == ["origin"]


async def test_site_stays_drained_if_an_edge_is_added_later(deployment: Deployment) -> None:
    await deployment.operator.run_command("drain", "site:hub")
    await add_edge(deployment)
    await assert_site_has_no_transit(deployment)


async def test_site_stays_drained_if_an_edge_is_added_earlier(deployment: Deployment) -> None:
    await add_edge(deployment)
    await deployment.operator.run_command("drain", "site:hub")
    await assert_site_has_no_transit(deployment)
