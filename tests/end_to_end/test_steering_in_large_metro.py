"""/v1/watch in a metro that has more edges than one batch of probes."""

import asyncio
import signal
from contextlib import AsyncExitStack

import pytest

from relaytree.client import Client, RequestError, Subscription
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.cluster.launcher import start_cluster
from tests.end_to_end.test_viewer_api import run_publisher
from tests.support.operator import Operator

EDGES = [f"edge-{number}" for number in range(1, 19)]
FULL_EDGES = EDGES[:-2]
TOPOLOGY = Topology(
    sites=(Site("cloud", 0.5, 0.01), Site("metro", 0.5, 0.01)),
    nodes=(Node("origin", 0, "origin", 1000), *(Node(name, 1, "edge", 1000, viewer_egress_mbps=0.5) for name in EDGES)),
    trunks=(Trunk(0, 1, 8, 0.5, 1000),),
    channels=tuple(Channel(f"channel-{number}", 0, 200, 25, 1, 2) for number in range(16)),
)
VIEWERS_PER_FULL_EDGE = 2


async def discard_records(subscription: Subscription) -> None:
    while await subscription.read_records():
        pass


@pytest.mark.parametrize("paused_edges", [["edge-5"], []])
async def test_drained_edge_redirects_to_an_empty_edge(tmp_path, paused_edges) -> None:
    (popular_channel, *other_channels), refusals = TOPOLOGY.channels, {}
    async with start_cluster(TOPOLOGY, tmp_path / "cluster") as cluster, AsyncExitStack() as stack:
        for channel in TOPOLOGY.channels:
            await stack.enter_async_context(run_publisher(cluster, channel))
        client = await stack.enter_async_context(Client(cluster.tokens["view"]))
        await asyncio.sleep(1)
        for edge in FULL_EDGES * VIEWERS_PER_FULL_EDGE:
            subscription = await stack.enter_async_context(client.subscribe(cluster.urls[edge], popular_channel.name))
            stack.callback(asyncio.create_task(discard_records(subscription)).cancel)
        await Operator("--state-directory", tmp_path / "cluster").run_command("drain", "node:edge-10")
        for edge in paused_edges:
            cluster.signal_process(edge, signal.SIGSTOP)
            stack.callback(cluster.signal_process, edge, signal.SIGCONT)
        await asyncio.sleep(8)
        for channel in other_channels:
            try:
                async with client.subscribe(cluster.urls["edge-10"], channel.name, is_steered=True):
                    pass
            except RequestError as error:
                refusals[channel.name] = str(error)
            await asyncio.sleep(0.6)
    assert not refusals, f"{EDGES[-2:]} have no viewer, but {len(refusals)} requests were refused: {refusals}"
