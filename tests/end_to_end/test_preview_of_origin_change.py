"""The preview of an `apply` after which `film` must cross a trunk of 2 Mbit/s at 100 times the price."""

import asyncio
import contextlib
from pathlib import Path

from relaytree.model.records import RecordKind
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate, record_stream

NODES = [
    "origin,studio,origin,100",
    "hub-1,hub,edge,100",
    "hub-2,hub,edge,100",
    "far-1,far,edge,100",
    "origin-2,studio-2,origin,100",
]
TRUNKS = ["studio,hub,5,1,50", "studio-2,hub,5,100,2", "hub,far,5,1,50"]
CHANNELS = ["film,origin,4000,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def assert_preview_names_ended_viewers(deployment: Deployment, scenario_directory: Path) -> None:
    async with publish_at_rate(deployment, "film", 4000), record_stream(deployment, "film", 150) as records:
        await asyncio.sleep(2)
        preview = (await deployment.operator.fetch_json("apply", scenario_directory))["preview"]
        async with contextlib.AsyncExitStack() as stack:
            if "origin-2" in (scenario_directory / "channels.csv").read_text():
                await stack.enter_async_context(publish_at_rate(deployment, "film", 4000, "origin-2"))
            await asyncio.sleep(5)
    is_ended = any(record.kind == RecordKind.END for record in records)
    assert preview["ended_viewer_count"] == 150 * is_ended, preview


async def test_preview_names_viewers_that_a_new_origin_cannot_serve(deployment: Deployment) -> None:
    scenario_directory = NETWORK.write_scenario_files(deployment, channels=["film,origin-2,4000,25,1,1"])
    await assert_preview_names_ended_viewers(deployment, scenario_directory)


async def test_preview_names_viewers_that_a_lower_capacity_cannot_serve(deployment: Deployment) -> None:
    scenario_directory = NETWORK.write_scenario_files(deployment, trunks=["studio,hub,5,100,2", *TRUNKS[1:]])
    await assert_preview_names_ended_viewers(deployment, scenario_directory)
