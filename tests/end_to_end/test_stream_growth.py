"""A stream that outgrows one trunk."""

import asyncio
import dataclasses

import msgspec
import pytest

from relaytree.client import Client, Subscription
from relaytree.model.records import RecordKind
from tests.end_to_end.test_viewer_api import read_frames, run_publisher
from tests.support.cluster import create_scenario


@pytest.fixture(params=[1.4, 2])
def scenario(request):
    """Houston's trunks carry `request.param` times the declared rate of the first channel."""
    scenario = create_scenario(origin_site_count=1)
    topology = scenario.topology
    trunks = tuple(
        msgspec.structs.replace(trunk, capacity_mbps=request.param * topology.channels[0].bitrate_kbps / 1000)
        if topology.sites[trunk.target_site].name == "houston"
        else trunk
        for trunk in topology.trunks
    )
    return dataclasses.replace(scenario, topology=msgspec.structs.replace(topology, trunks=trunks))


async def read_end_reason(subscription: Subscription) -> str:
    while records := await subscription.read_records():
        if records[-1].kind == RecordKind.END:
            return str(msgspec.json.decode(records[-1].payload)["reason"])
    return "the stream closed without an end record"


async def test_only_the_viewer_behind_the_trunk_is_ended(cluster) -> None:
    topology, channel = cluster.topology, cluster.topology.channels[0]
    other_edge = next(node.name for node in topology.nodes if node.role == "edge" and "houston" not in node.name)
    async with (
        Client(cluster.tokens["view"]) as viewer,
        run_publisher(cluster, channel),
        viewer.subscribe(cluster.urls["houston-001"], channel.name) as limited_subscription,
        viewer.subscribe(cluster.urls[other_edge], channel.name) as subscription,
    ):
        await read_frames(subscription, 2 * channel.fps)
        async with run_publisher(cluster, channel, scale=3) as publisher, asyncio.timeout(15):
            reason, _ = await asyncio.gather(
                read_end_reason(limited_subscription), read_frames(subscription, 5 * channel.fps)
            )
            assert reason == "capacity" and not publisher.done()
