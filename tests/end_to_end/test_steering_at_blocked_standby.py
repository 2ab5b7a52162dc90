"""A standby that cannot receive a channel redirects to the nearly full home edge (CH2)."""

import asyncio
from contextlib import AsyncExitStack

from msgspec.structs import replace

from relaytree.client import Client, Subscription
from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.recorded_load import create_topology, record_load

CHANNEL_COUNT = 12


async def discard_records(subscription: Subscription) -> None:
    while await subscription.read_records():
        pass


async def test_steered_request_is_served_if_only_the_nearly_full_home_edge_receives_its_channel(tmp_path) -> None:
    async def open_stream(edge_url: str, index: int, is_steered: bool) -> Subscription:
        request = client.subscribe(edge_url, f"c{index % CHANNEL_COUNT}", is_steered=is_steered)
        subscription = await stack.enter_async_context(request)
        stack.callback(asyncio.create_task(discard_records(subscription)).cancel)
        return subscription

    topology = create_topology({"a": 2}, [("cloud", "a", 8, 0.55)], CHANNEL_COUNT, 200, capacity_mbps=3.3)
    edges = [replace(node, egress_mbps=0.5, viewer_egress_mbps=30) for node in topology.nodes[1:]]
    channels = tuple(replace(each, fps=10, keyframe_ratio=1) for each in topology.channels)
    topology = replace(topology, nodes=(topology.nodes[0], *edges), channels=channels)
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
        Client(cluster.tokens["view"]) as client,
        AsyncExitStack() as stack,
    ):
        await load.start_publishers()
        home_url = (await open_stream(cluster.urls["a-0"], 0, is_steered=True)).edge_url
        (standby_url,) = {cluster.urls[edge.name] for edge in edges} - {home_url}
        for index in range(1, 136):  # The edge has capacity for 150 viewers.
            await open_stream(home_url, index, is_steered=False)
        await asyncio.sleep(1)
        for index in range(CHANNEL_COUNT):
            subscription = await open_stream(standby_url, index, is_steered=True)
        assert subscription.edge_url == home_url
