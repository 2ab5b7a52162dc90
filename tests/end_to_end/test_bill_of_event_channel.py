"""`bill --by channel` while an event reserves a channel's branches."""

import asyncio
import contextlib
from typing import Any

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,200,25,1,1", "film,origin,4000,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def measure_channel_costs(deployment: Deployment, has_film_viewer: bool) -> dict[str, float]:
    """Return each channel's mean cost over 6 s of an event for `film`, while `news` has a viewer."""

    async def save_epoch_and_fetch_bill() -> dict[str, Any]:
        await asyncio.sleep(5)
        await deployment.operator.run_command("undrain", "node:far-1")
        return await deployment.operator.fetch_json("bill", "--by", "channel")

    options = ("--channel", "film", "--edge", "far-1", "--viewers", 1000, "--start", "now", "--duration-s", 600)
    await deployment.operator.run_command("event", "add", "final", *options)
    async with contextlib.AsyncExitStack() as stack:
        for channel, bitrate_kbps in [("news", 200), ("film", 4000)][: 1 + has_film_viewer]:
            await stack.enter_async_context(publish_at_rate(deployment, channel, bitrate_kbps))
            await stack.enter_async_context(deployment.watch_without_gaps("far-1", channel))
        first, last = await save_epoch_and_fetch_bill(), await save_epoch_and_fetch_bill()
    duration_s = last["duration_s"] - first["duration_s"]
    return {
        new["channel"]: (new["cost"] * last["duration_s"] - old["cost"] * first["duration_s"]) / duration_s
        for old, new in zip(first["rows"], last["rows"], strict=True)
    }


async def test_event_without_a_viewer_is_billed_to_its_channel(deployment: Deployment) -> None:
    costs = await measure_channel_costs(deployment, has_film_viewer=False)
    assert costs["film"] > 10 * costs["news"], costs


async def test_event_with_a_viewer_is_billed_to_its_channel(deployment: Deployment) -> None:
    costs = await measure_channel_costs(deployment, has_film_viewer=True)
    assert costs["film"] > 10 * costs["news"], costs
