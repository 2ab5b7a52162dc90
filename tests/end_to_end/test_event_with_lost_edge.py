"""`event add` of a 4 Mbit/s channel, for an edge behind a trunk of 2 Mbit/s."""

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,2"]
CHANNELS = ["film,origin,4000,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def assert_event_is_refused(deployment: Deployment) -> None:
    options = ("--channel", "film", "--viewers", 1000, "--start", "2999-01-01T20:00Z", "--duration-s", 600)
    result = await deployment.operator.fetch_json("event", "add", "final", *options, expected_status=1)
    assert list(result["refusals"]) == ["far-1"]


async def test_event_names_an_unservable_edge_that_is_down(deployment: Deployment) -> None:
    async def fetch_lost_nodes() -> list[str]:
        return (await deployment.operator.fetch_json("status"))["lost_nodes"]

    deployment.kill_process("far-1")
    await wait_until(fetch_lost_nodes)
    await assert_event_is_refused(deployment)


async def test_event_names_an_unservable_edge_that_runs(deployment: Deployment) -> None:
    await assert_event_is_refused(deployment)
