"""The last report of a removed origin does not count when `apply` adds that origin again (CO1)."""

import asyncio
import contextlib

import pytest

from relaytree.model.records import RecordKind
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, record_stream

NODES = ["origin,studio,origin,100", "far-1,far,edge,100", "backup,studio,origin,100"]
NETWORK = SmallNetwork(NODES, ["studio,far,5,1,50"], ["news,origin,500,25,1,1,backup"])
deployment = NETWORK.create_fixture()


async def remove_backup_with_publisher(deployment: Deployment) -> None:
    with contextlib.suppress(ExceptionGroup):  # The publisher loses its connection.
        async with deployment.publish_frames("backup", "news"):
            await asyncio.sleep(3)
            deployment.kill_process("backup")
    directory = NETWORK.write_scenario_files(deployment, NODES[:-1], None, ["news,origin,500,25,1,1"])
    await deployment.operator.run_command("apply", directory)


async def kill_leader(deployment: Deployment) -> None:
    statuses = {name: await deployment.fetch_document(name, "/v1/status") for name in deployment.planners}
    deployment.kill_process(next(name for name, status in statuses.items() if status["role"] == "leader"))


@pytest.mark.parametrize("has_new_leader", [False, True])
async def test_idle_channel_does_not_fail_over_to_a_stopped_origin(deployment: Deployment, has_new_leader) -> None:
    async with contextlib.AsyncExitStack() as publisher:
        await publisher.enter_async_context(deployment.publish_frames("origin", "news"))
        await remove_backup_with_publisher(deployment)
        if has_new_leader:
            await kill_leader(deployment)
        async with record_stream(deployment, "news") as records:
            await publisher.aclose()
            await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment))
            await asyncio.sleep(3)
            async with deployment.publish_frames("origin", "news"):
                await asyncio.sleep(1)
                assert {record.kind for record in records} == {RecordKind.FRAME, RecordKind.KEEPALIVE}
                assert records[-1].kind == RecordKind.FRAME
