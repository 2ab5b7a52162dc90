"""/v1/watch without planners, after the supervisor has restarted a killed home edge, which then has no epoch."""

import asyncio
import signal
from contextlib import AsyncExitStack, suppress

import aiohttp
import pytest

from relaytree.client import Client, RequestError, Subscription
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.cluster.launcher import start_cluster
from tests.end_to_end.test_viewer_api import run_publisher
from tests.support.waiting import wait_until

TOPOLOGY = Topology(
    sites=(Site("cloud", 0.5, 0.01), Site("metro", 0.5, 0.01)),
    nodes=(
        Node("origin", 0, "origin", 1000),
        *(Node(f"edge-{number}", 1, "edge", 1000, viewer_egress_mbps=500) for number in range(1, 5)),
    ),
    trunks=(Trunk(0, 1, 8, 0.5, 1000),),
    channels=tuple(Channel(f"channel-{number}", 0, 500, 10, 1, 2) for number in range(48)),
)
KILLED_EDGE, ASKED_EDGE, STANDBY_EDGE = "edge-1", "edge-3", "edge-4"


async def discard_records(subscription: Subscription) -> None:
    with suppress(aiohttp.ClientError):
        while await subscription.read_records():
            pass


@pytest.mark.parametrize("is_restarted", [True, False])
async def test_viewers_are_steered_to_the_standby_that_has_their_channel(tmp_path, is_restarted) -> None:
    async def watch_channel(channel: Channel) -> str:
        """Return the serving edge, or the refusal."""
        try:
            request = client.subscribe(cluster.urls[ASKED_EDGE], channel.name, is_steered=True)
            subscription = await stack.enter_async_context(request)
        except RequestError as error:
            return str(error)
        stack.callback(asyncio.create_task(discard_records(subscription)).cancel)
        return next(name for name, url in cluster.urls.items() if url == subscription.edge_url)

    async def is_waiting_for_epoch() -> bool:
        return "not_ready" in await cluster.fetch_unready_reason(KILLED_EDGE)

    async with start_cluster(TOPOLOGY, tmp_path / "cluster") as cluster, AsyncExitStack() as stack:
        for channel in TOPOLOGY.channels:
            await stack.enter_async_context(run_publisher(cluster, channel))
            await asyncio.sleep(0.023)  # The keyframes are not aligned.
        client = await stack.enter_async_context(Client(cluster.tokens["view"]))
        await asyncio.sleep(1)
        channels = [channel for channel in TOPOLOGY.channels if await watch_channel(channel) == KILLED_EDGE]
        await asyncio.sleep(25)
        for name in ("planner-1", "planner-2", "planner-3", KILLED_EDGE):
            cluster.signal_process(name, signal.SIGKILL)
        await asyncio.sleep(0.3)
        first_answers = await asyncio.gather(*map(watch_channel, channels))
        assert STANDBY_EDGE in first_answers
        if is_restarted:
            await cluster.start_process(KILLED_EDGE)
            await wait_until(is_waiting_for_epoch)
        await asyncio.sleep(2)
        second_answers = [await watch_channel(channel) for channel in channels]
    answers = [second for first, second in zip(first_answers, second_answers, strict=True) if first == STANDBY_EDGE]
    assert set(answers) == {STANDBY_EDGE}, f"the channels are live at {STANDBY_EDGE}, but their viewers got {answers}"
