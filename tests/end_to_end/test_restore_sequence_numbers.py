"""Sequence numbers after `restore`, for a channel that has failed over both before and after the backup."""

import asyncio
import contextlib

from relaytree.client import Client, RequestError
from relaytree.model.records import RecordKind
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, restore_after_loss_of_all_disks
from tests.support.waiting import wait_until

NODES = [
    "origin,studio,origin,100",
    "hub-1,hub,edge,100",
    "hub-2,hub,edge,100",
    "far-1,far,edge,100",
    "origin-2,studio,origin,100",
]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,200,25,1,1,origin-2"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def read_live_sequence(deployment: Deployment) -> int | None:
    with contextlib.suppress(RequestError):
        async with (
            Client(deployment.tokens.view) as client,
            client.subscribe(deployment.get_url("far-1"), "news") as stream,
        ):
            records = await stream.read_records()
            return next((record.sequence for record in records if record.kind == RecordKind.FRAME), None)
    return None


async def assert_sequences_increase(deployment: Deployment, is_backup_current: bool) -> None:
    backup_path = deployment.directory / "log.backup"
    async with deployment.publish_frames("origin-2", "news"):
        await wait_until(lambda: read_live_sequence(deployment))
        await deployment.operator.run_command("backup", backup_path)
    async with deployment.publish_frames("origin", "news"):
        await asyncio.sleep(3)
        async with deployment.publish_frames("origin-2", "news"):
            earlier_sequence = await wait_until(lambda: read_live_sequence(deployment))
            if is_backup_current:
                await deployment.operator.run_command("backup", backup_path)
            await restore_after_loss_of_all_disks(deployment, backup_path)
            await asyncio.sleep(2)
            later_sequence = await wait_until(lambda: read_live_sequence(deployment))
    assert later_sequence > earlier_sequence


async def test_sequences_are_not_reused_after_two_planned_switchovers(deployment: Deployment) -> None:
    operator, backup_path = deployment.operator, deployment.directory / "log.backup"
    async with deployment.publish_frames("origin", "news"), deployment.publish_frames("origin-2", "news"):
        await asyncio.sleep(3)
        await operator.run_command("drain", "node:origin")
        await operator.run_command("undrain", "node:origin")
        await operator.run_command("backup", backup_path)
        await operator.run_command("drain", "node:origin-2")
        await operator.run_command("undrain", "node:origin-2")
        first_sequence = await wait_until(lambda: read_live_sequence(deployment))
        await asyncio.sleep(15)
        last_sequence = await wait_until(lambda: read_live_sequence(deployment))
        await restore_after_loss_of_all_disks(deployment, backup_path)
        await asyncio.sleep(2)
        sequence = await wait_until(lambda: read_live_sequence(deployment))
    assert sequence > last_sequence, f"frames {first_sequence} to {last_sequence} preceded frame {sequence}"


async def test_sequences_increase_if_the_backup_precedes_the_second_failover(deployment: Deployment) -> None:
    await assert_sequences_increase(deployment, is_backup_current=False)


async def test_sequences_increase_if_the_backup_follows_the_second_failover(deployment: Deployment) -> None:
    await assert_sequences_increase(deployment, is_backup_current=True)
