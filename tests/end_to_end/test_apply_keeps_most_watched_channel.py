"""`apply` lowers a trunk's capacity, so that it carries either of two channels, but not both."""

import asyncio

from relaytree.model.records import RecordKind
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate, record_stream

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,1000,25,1,1", "film,origin,4000,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def list_ended_channels(deployment: Deployment, film_viewer_count: int) -> list[str]:
    async with (
        publish_at_rate(deployment, "news", 1000),
        publish_at_rate(deployment, "film", 4000),
        record_stream(deployment, "news", 100) as news_records,
        record_stream(deployment, "film", film_viewer_count) as film_records,
    ):
        await asyncio.sleep(3)
        trunks = ["studio,hub,5,1,50", "hub,far,5,1,4.6"]
        await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment, trunks=trunks))
        await asyncio.sleep(3)
    streams = {"news": news_records, "film": film_records}
    return [channel for channel, records in streams.items() if records[-1].kind == RecordKind.END]


async def test_channel_with_three_times_the_viewers_keeps_its_capacity(deployment: Deployment) -> None:
    assert await list_ended_channels(deployment, film_viewer_count=300) == ["news"]


async def test_channel_with_five_times_the_viewers_keeps_its_capacity(deployment: Deployment) -> None:
    assert await list_ended_channels(deployment, film_viewer_count=500) == ["news"]
