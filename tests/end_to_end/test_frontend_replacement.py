"""`replace` for the frontend of a lost machine."""

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NETWORK = SmallNetwork(
    ["origin,studio,origin,100", "far-1,far,edge,100"], ["studio,far,5,1,50"], ["a,origin,200,25,1,1"]
)
deployment = NETWORK.create_fixture()


async def test_running_nodes_connect_to_a_replaced_frontend(deployment: Deployment) -> None:
    async def has_all_nodes() -> bool:
        return (await deployment.fetch_document("frontend-1", "/v1/status"))["node_count"] == len(NETWORK.nodes)

    async with deployment.publish_frames("origin", "a"), deployment.watch_without_gaps("far-1", "a"):
        deployment.kill_process("frontend-1")
        await deployment.operator.run_command("replace", "frontend-1", "--address", f"{deployment.host}:7250")
        deployment.start_process("frontend-1")
        await deployment.wait_until_ready("frontend-1")
        await wait_until(has_all_nodes, 30)
