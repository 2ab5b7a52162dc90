"""`apply` changes `bitrate_kbps` of a channel that has had a publisher."""

import asyncio
import json

from relaytree.client import Client, RequestError
from tests.support.cluster import run_command
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,2"]
CHANNELS = ["news,origin,200,25,1,1", "film,origin,4000,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def assert_lower_bitrate_is_served(deployment: Deployment) -> None:
    channels = ["news,origin,200,25,1,1", "film,origin,200,25,1,1"]
    await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment, channels=channels))
    refusals = []
    async with publish_at_rate(deployment, "film", 200), Client(deployment.tokens.view) as client:
        for _ in range(5):
            await asyncio.sleep(1)
            try:
                async with client.subscribe(deployment.get_url("far-1"), "film") as subscription:
                    assert await subscription.read_records()
            except RequestError as error:
                refusals.append(str(error))
    assert refusals == []


async def assert_event_uses_higher_bitrate(deployment: Deployment) -> None:
    channels = ["news,origin,4000,25,1,1", "film,origin,4000,25,1,1"]
    await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment, channels=channels))
    await asyncio.sleep(3)
    arguments = ["event", "add", "final", "--channel", "news", "--viewers", 100, "--start", "now", "--duration-s", 600]
    result = await asyncio.to_thread(
        run_command, *arguments, "--json", "--config-directory", deployment.config_directory
    )
    assert list(json.loads(result.stdout)["refusals"]) == ["far-1"], "4 Mbit/s were confirmed on a trunk of 2 Mbit/s"


async def publish_and_wait_for_release(deployment: Deployment, channel: str, bitrate_kbps: int) -> None:
    """The declared values return 30 s after a stream ends."""
    async with publish_at_rate(deployment, channel, bitrate_kbps):
        pass
    await asyncio.sleep(32)


async def test_lower_bitrate_is_served_after_an_earlier_publisher(deployment: Deployment) -> None:
    await publish_and_wait_for_release(deployment, "film", 4000)
    await assert_lower_bitrate_is_served(deployment)


async def test_event_uses_higher_bitrate_after_an_earlier_publisher(deployment: Deployment) -> None:
    await publish_and_wait_for_release(deployment, "news", 200)
    await assert_event_uses_higher_bitrate(deployment)


async def test_applied_bitrates_are_used_without_an_earlier_publisher(deployment: Deployment) -> None:
    await assert_lower_bitrate_is_served(deployment)
    await assert_event_uses_higher_bitrate(deployment)
