"""An event for all edges, and an edge that `apply` adds to the topology."""

import asyncio

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["a,origin,4000,25,1,1", "b,origin,4000,25,1,1", "c,origin,4000,25,1,1", "d,origin,4000,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def add_edge(deployment: Deployment) -> None:
    nodes, trunks = [*NODES, "new-1,new,edge,100"], [*TRUNKS, "studio,new,5,1,50"]
    await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment, nodes, trunks))
    deployment.start_process("new-1")
    await deployment.wait_until_ready("new-1")


async def add_events(deployment: Deployment) -> None:
    """Join headroom covers fewer than these four channels."""
    for channel in "abcd":
        options = ("--channel", channel, "--viewers", 1000, "--start", "now", "--duration-s", 600)
        await deployment.operator.run_command("event", "add", channel, *options)


async def assert_events_are_reserved(deployment: Deployment) -> None:
    await asyncio.sleep(5)
    links = (await deployment.fetch_document("origin", "/v1/status"))["links"]
    events = (await deployment.operator.fetch_json("event", "list"))["events"]
    assert sum(link["reserved_mbps"] for link in links if link["target"] == "new-1") >= 16
    assert [event["edge_count"] for event in events] == [4] * 4


async def test_event_covers_an_edge_that_is_added_later(deployment: Deployment) -> None:
    await add_events(deployment)
    await add_edge(deployment)
    await assert_events_are_reserved(deployment)


async def test_event_covers_an_edge_that_is_added_earlier(deployment: Deployment) -> None:
    await add_edge(deployment)
    await add_events(deployment)
    await assert_events_are_reserved(deployment)


async def test_event_covers_an_edge_that_is_added_during_its_estimate(deployment: Deployment) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(add_edge(deployment))
        await asyncio.sleep(1)  # The estimate of `apply` is running, and that of the event follows it.
        options = ("--channel", "a", "--viewers", 1000, "--start", "now", "--duration-s", 600)
        await deployment.operator.run_command("event", "add", "a", *options)
    assert (await deployment.operator.fetch_json("event", "list"))["events"][0]["edge_count"] == 4
