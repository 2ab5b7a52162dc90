"""An origin that `drain` has called safe to stop."""

import asyncio
import contextlib
import os
import signal

import pytest

from relaytree.client import Client, RequestError
from relaytree.model.records import RecordKind
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, record_stream, restore_after_loss_of_all_disks
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "backup,studio,origin,100", "far-1,far,edge,100"]
NETWORK = SmallNetwork(NODES, ["studio,far,5,1,50"], ["a,origin,200,25,1,1,backup"])
deployment = NETWORK.create_fixture()


async def is_served(deployment: Deployment) -> bool:
    try:
        async with Client(deployment.tokens.view) as client, client.subscribe(deployment.get_url("far-1"), "a"):
            return True
    except RequestError:
        return False


@pytest.mark.parametrize(("origin", "other_origin"), [("origin", "backup"), ("backup", "origin")])
async def test_safe_origin_serves_no_channel_that_starts_later(deployment: Deployment, origin, other_origin) -> None:
    await deployment.operator.run_command("drain", f"node:{origin}")
    async with deployment.publish_frames(origin, "a"), Client(deployment.tokens.view) as client:
        await asyncio.sleep(2)  # Longer than a failover.
        with pytest.raises(RequestError):
            async with client.subscribe(deployment.get_url("far-1"), "a"):
                pass
        await deployment.operator.run_command("drain", f"node:{origin}")
        async with deployment.publish_frames(other_origin, "a"):
            await wait_until(lambda: is_served(deployment))
            async with deployment.watch_without_gaps("far-1", "a"):
                os.kill(deployment.get_pid(origin), signal.SIGSTOP)


@pytest.mark.parametrize("channel_row", ["a,origin,200,25,1,1,backup", "a,backup,200,25,1,1,"])
async def test_safe_origin_serves_no_channel_that_apply_gives_it(deployment: Deployment, channel_row: str) -> None:
    operator = deployment.operator
    await operator.run_command("apply", NETWORK.write_scenario_files(deployment, channels=["a,origin,200,25,1,1,"]))
    await operator.run_command("drain", "node:backup")
    await operator.run_command("apply", NETWORK.write_scenario_files(deployment, channels=[channel_row]))
    await asyncio.sleep(2)  # Longer than the switchover of an idle channel.
    async with deployment.publish_frames("backup", "a"):
        await asyncio.sleep(2)
        assert not await is_served(deployment)
        await operator.run_command("undrain", "node:backup")
        await wait_until(lambda: is_served(deployment))


async def test_drained_backup_origin_that_apply_adds_ends_no_stream(deployment: Deployment) -> None:
    operator = deployment.operator
    await operator.run_command("apply", NETWORK.write_scenario_files(deployment, channels=["a,origin,200,25,1,1,"]))
    await operator.run_command("drain", "node:backup")
    async with deployment.publish_frames("origin", "a"), deployment.watch_without_gaps("far-1", "a"):
        await operator.run_command("apply", NETWORK.write_scenario_files(deployment))
        await asyncio.sleep(1)


async def test_undrain_starts_the_publisher_and_an_unsafe_drain_lets_it_reconnect(deployment: Deployment) -> None:
    await deployment.operator.run_command("drain", "node:origin")
    async with deployment.publish_frames("origin", "a"):
        await deployment.operator.run_command("undrain", "node:origin")
        await wait_until(lambda: is_served(deployment))
        async with deployment.watch_without_gaps("far-1", "a"):
            await deployment.operator.run_command("drain", "node:origin", expected_status=1)
    await asyncio.sleep(1)
    async with deployment.publish_frames("origin", "a"), deployment.watch_without_gaps("far-1", "a"):
        pass
    await asyncio.sleep(1)
    await deployment.operator.run_command("drain", "node:backup")
    async with deployment.publish_frames("backup", "a"):
        await asyncio.sleep(2)
        assert not await is_served(deployment)
        await deployment.operator.run_command("undrain", "node:backup")
        await wait_until(lambda: is_served(deployment), 3)


@pytest.mark.parametrize("is_drained_first", [True, False])
async def test_safe_origin_serves_no_channel_that_starts_again(deployment: Deployment, is_drained_first) -> None:
    """CC3, and CO2: its publisher does not end the open streams of that idle channel either."""
    async with contextlib.AsyncExitStack() as publisher:
        if is_drained_first:
            await deployment.operator.run_command("drain", "node:origin")
        await publisher.enter_async_context(deployment.publish_frames("backup", "a"))
        await wait_until(lambda: is_served(deployment))
        async with record_stream(deployment, "a") as records:
            await deployment.operator.run_command("drain", "node:origin")
            await publisher.aclose()
            await asyncio.sleep(1)
            async with deployment.publish_frames("origin", "a"):
                records.clear()
                await asyncio.sleep(4)
                assert {record.kind for record in records} == {RecordKind.KEEPALIVE}
                async with deployment.publish_frames("backup", "a"):
                    await wait_until(lambda: records[-1].kind == RecordKind.FRAME)


async def test_drain_of_the_idle_backup_does_not_stop_the_channel_of_a_paused_origin(deployment: Deployment) -> None:
    """DD2."""
    async with deployment.publish_frames("origin", "a"):
        await wait_until(lambda: is_served(deployment))
        await deployment.operator.run_command("drain", "node:origin", expected_status=1)
        os.kill(deployment.get_pid("origin"), signal.SIGSTOP)
        while "lost_nodes" not in [
            each["kind"] for each in (await deployment.operator.fetch_json("status"))["problems"]
        ]:
            await is_served(deployment)  # A child's request makes the origin a suspect.
        await deployment.operator.run_command("drain", "node:backup")
        os.kill(deployment.get_pid("origin"), signal.SIGCONT)
        await asyncio.sleep(4)  # Until it has adopted the epochs of both drains.
        async with deployment.watch_without_gaps("far-1", "a"):
            pass


async def test_restore_of_a_drain_does_not_stop_a_channel_that_started_after_undrain(deployment, tmp_path) -> None:
    """DC4."""
    for arguments in (("drain", "node:origin"), ("backup", tmp_path / "backup"), ("undrain", "node:origin")):
        await deployment.operator.run_command(*arguments)
    async with deployment.publish_frames("origin", "a"), deployment.watch_without_gaps("far-1", "a"):
        await restore_after_loss_of_all_disks(deployment, tmp_path / "backup")
        await deployment.operator.run_command("drain", "node:origin", expected_status=1)
        await asyncio.sleep(3)
