"""Machines that an operator replaces, reuses or takes out of service."""

import asyncio
import os
import shutil
import signal

import pytest

from relaytree.client import Client, RequestError
from tests.support.operator import Deployment, Operator
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "backup,studio,origin,100", "far-1,far,edge,100", "near-1,near,edge,100"]
NETWORK = SmallNetwork(NODES, ["studio,far,5,1,50", "studio,near,5,1,50"], ["a,origin,200,25,1,1,backup"])
deployment = NETWORK.create_fixture()


async def test_replacement_of_a_hung_planner_recovers(deployment: Deployment) -> None:
    old_pid = deployment.get_pid("planner-1")
    os.killpg(old_pid, signal.SIGSTOP)
    try:
        deployment.get_data_directory("planner-1").rename(deployment.directory / "old-data")
        await deployment.operator.run_command("replace", "planner-1", "--address", f"{deployment.host}:7010")
        deployment.start_process("planner-1")
        await wait_until(lambda: deployment.fetch_document("planner-1", "/v1/status"), 25)
    finally:
        os.killpg(old_pid, signal.SIGKILL)


async def test_new_cluster_ignores_the_highest_epoch_of_the_previous_one(deployment: Deployment, tmp_path) -> None:
    deployment.close()
    planners = [f"--planner={planner.address}" for planner in deployment.config.planners]
    await Operator("--config-directory", tmp_path / "new").run_command("init", tmp_path / "scenario", *planners)
    shutil.copytree(tmp_path / "new", deployment.config_directory, dirs_exist_ok=True)
    shutil.rmtree(tmp_path / "data")
    deployment.load_configuration()
    for name in deployment.planners:
        deployment.start_process(name, "--first-start")
    await deployment.wait_until_ready(*deployment.planners)
    status = await deployment.operator.fetch_json("status")
    assert status["lost_epochs"] is None
    assert status["saved_epoch"] < 1 << 20


async def test_safe_origin_serves_no_channel_that_is_added_later(deployment: Deployment) -> None:
    await deployment.operator.run_command("drain", "node:origin")
    channels = [*NETWORK.channels, "b,origin,200,25,1,1,backup"]
    await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment, channels=channels))
    async with deployment.publish_frames("origin", "b"), Client(deployment.tokens.view) as client:
        await asyncio.sleep(1)
        with pytest.raises(RequestError):
            async with client.subscribe(deployment.get_url("far-1"), "b"):
                pass


async def test_site_without_nodes_can_be_undrained(deployment: Deployment) -> None:
    await deployment.operator.run_command("drain", "site:near")
    directory = NETWORK.write_scenario_files(deployment, NODES[:-1], NETWORK.trunks[:-1])
    await deployment.operator.run_command("apply", directory)
    assert "site:near" in await deployment.operator.run_command("status")
    assert not (await deployment.operator.fetch_json("undrain", "site:near"))["is_drained"]
    await deployment.operator.run_command("apply", NETWORK.write_scenario_files(deployment))
    status = await deployment.operator.fetch_json("status")
    assert status["drained_sites"] == status["drained_nodes"] == []
