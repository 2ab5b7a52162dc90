"""The bill's duration after a replica that received the last epoch late becomes the leader."""

import asyncio
import os
import shutil
import signal

from relaytree.client import Client
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,200,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


async def measure_unbilled_duration_s(deployment: Deployment, has_pending_epoch: bool) -> float:
    """Pause both followers for 20 s, during which the leader is killed."""
    operator = deployment.operator
    async with deployment.publish_frames("origin", "news"), Client(deployment.tokens.view) as client:
        leader = (await operator.fetch_json("status"))["leader"]
        followers = [name for name in deployment.planners if name != leader]
        async with client.subscribe(deployment.get_url("far-1"), "news"):
            await asyncio.sleep(5)
            relay = (await deployment.fetch_document("far-1", "/v1/status"))["channels"]["news"]["parents"][0]
            for name in followers:
                os.killpg(deployment.get_pid(name), signal.SIGSTOP)
            if has_pending_epoch:  # The leader proposes an epoch before it resigns.
                os.kill(deployment.get_pid(relay), signal.SIGTERM)
            await asyncio.sleep(0.8)
            deployment.kill_process(leader)
            await asyncio.sleep(19.2)
            for name in followers:
                os.killpg(deployment.get_pid(name), signal.SIGCONT)
            await asyncio.sleep(3)
    bill = await operator.fetch_json("bill")
    first, last = [await deployment.fetch_document(followers[0], f"/v1/epochs/{each}") for each in (1, bill["epoch"])]
    return last["time_s"] - first["time_s"] - bill["duration_s"]


async def test_bill_covers_an_outage_with_a_pending_epoch(deployment: Deployment) -> None:
    assert abs(await measure_unbilled_duration_s(deployment, has_pending_epoch=True)) < 1


async def test_bill_covers_an_outage_without_a_pending_epoch(deployment: Deployment) -> None:
    assert abs(await measure_unbilled_duration_s(deployment, has_pending_epoch=False)) < 1


async def test_bill_covers_the_time_since_a_restored_backup(deployment: Deployment, tmp_path) -> None:
    """The restored replica starts last, so one with an empty disk is ready to plan first."""
    operator, (restored, *empty_replicas) = deployment.operator, deployment.planners
    await operator.run_command("backup", tmp_path / "backup")
    for name in deployment.planners:
        deployment.kill_process(name)
        shutil.rmtree(deployment.get_data_directory(name))
    data_directory = deployment.get_data_directory(restored)
    await operator.run_command("restore", tmp_path / "backup", "--data-directory", data_directory)
    for name in empty_replicas:
        deployment.start_process(name)
    await asyncio.sleep(15)
    deployment.start_process(restored)
    await deployment.wait_until_ready(*deployment.planners)
    await operator.run_command("undrain", "node:hub-1")  # Saves an epoch.
    bill = await operator.fetch_json("bill")
    assert bill["duration_s"] > 15
