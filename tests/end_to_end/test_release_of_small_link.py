"""`apply` removes a trunk whose link needs over 15 s to refill its token bucket."""

import asyncio

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate, record_stream

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50", "studio,far,5,0.1,50"]
NETWORK = SmallNetwork(NODES, TRUNKS, ["news,origin,8,25,1,1"])
deployment = NETWORK.create_fixture()


async def test_apply_waits_for_the_release_of_a_small_reservation(deployment: Deployment) -> None:
    async with publish_at_rate(deployment, "news", 8), record_stream(deployment, "news"):
        await asyncio.sleep(4)
        await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment, trunks=TRUNKS[:2]))
