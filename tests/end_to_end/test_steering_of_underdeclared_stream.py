"""/v1/watch for a channel whose measured rate is above its declared `bitrate_kbps`."""

import asyncio
from contextlib import AsyncExitStack

import pytest

from relaytree.client import Client, Subscription
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.cluster.launcher import start_cluster
from tests.end_to_end.test_viewer_api import run_publisher

EDGES = [f"edge-{number}" for number in range(1, 7)]
STREAM_RATE_KBPS = 3000


async def discard_records(subscription: Subscription) -> None:
    while await subscription.read_records():
        pass


@pytest.mark.parametrize("bitrate_kbps", [1500, STREAM_RATE_KBPS])
async def test_viewer_is_redirected_to_the_edge_with_capacity_for_the_measured_rate(tmp_path, bitrate_kbps) -> None:
    """Five edges have under 2 Mbit/s of `viewer_egress_mbps` left, and the sixth has all 10."""
    news, film = Channel("news", 0, 1000, 25, 1, 2), Channel("film", 0, bitrate_kbps, 25, 1, 2)
    nodes = Node("origin", 0, "origin", 1000), *(Node(name, 1, "edge", 1000, viewer_egress_mbps=10) for name in EDGES)
    sites = Site("cloud", 0.5, 0.01), Site("metro", 0.5, 0.01)
    topology = Topology(sites, nodes, (Trunk(0, 1, 8, 0.5, 1000),), (news, film))
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        run_publisher(cluster, news),
        run_publisher(cluster, film, scale=STREAM_RATE_KBPS / bitrate_kbps),
        Client(cluster.tokens["view"]) as client,
        AsyncExitStack() as stack,
    ):
        await asyncio.sleep(1)
        for edge in EDGES[:-1] * 8:
            subscription = await stack.enter_async_context(client.subscribe(cluster.urls[edge], news.name))
            stack.callback(asyncio.create_task(discard_records(subscription)).cancel)
        await asyncio.sleep(10)
        async with client.subscribe(cluster.urls[EDGES[0]], film.name, is_steered=True) as subscription:
            assert subscription.edge_url == cluster.urls[EDGES[-1]]
