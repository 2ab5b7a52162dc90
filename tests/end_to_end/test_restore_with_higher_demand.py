"""`restore` of a backup that was taken before most of the current viewers joined."""

import asyncio
import contextlib

from relaytree.model.records import RecordKind
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate, record_stream, restore_after_loss_of_all_disks

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = [
    "a,origin,1000,25,1,1",
    "b,origin,1000,25,1,1",
    "c,origin,1000,25,1,1",
    "d,origin,1000,25,1,1",
    "e,origin,1000,25,1,1",
    "f,origin,1000,25,1,1",
]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def count_gaps_and_ends(deployment: Deployment, channel_count_at_backup: int) -> dict[str, int]:
    backup_path, streams = deployment.directory / "log.backup", {}
    async with contextlib.AsyncExitStack() as stack:
        for channel in "abcdef":
            await stack.enter_async_context(publish_at_rate(deployment, channel, 1000))
            streams[channel] = await stack.enter_async_context(record_stream(deployment, channel))
            if len(streams) == channel_count_at_backup:
                await asyncio.sleep(3)
                await deployment.operator.run_command("backup", backup_path)
        await asyncio.sleep(3)
        await restore_after_loss_of_all_disks(deployment, backup_path)
        await asyncio.sleep(4)
    kinds = (RecordKind.GAP, RecordKind.END)
    return {channel: sum(record.kind in kinds for record in records) for channel, records in streams.items()}


async def test_viewers_that_joined_after_the_backup_lose_no_frame(deployment: Deployment) -> None:
    counts = await count_gaps_and_ends(deployment, channel_count_at_backup=1)
    assert not any(counts.values()), counts


async def test_viewers_that_joined_before_the_backup_lose_no_frame(deployment: Deployment) -> None:
    counts = await count_gaps_and_ends(deployment, channel_count_at_backup=6)
    assert not any(counts.values()), counts
