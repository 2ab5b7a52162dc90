"""A leader whose only frontend reaches no node (DF5)."""

import asyncio
import contextlib
import json
import shutil

import pytest

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NETWORK = SmallNetwork(
    ["origin,studio,origin,100", "far-1,far,edge,100"], ["studio,far,5,1,50"], ["a,origin,200,25,1,1"]
)


def start_without_route(deployment: Deployment, name: str, unreachable_names: set[str]) -> None:
    """Start the process `name` with a config.json in which `unreachable_names` have a closed port."""
    shared_directory = deployment.config_directory
    directory = shutil.copytree(shared_directory, deployment.directory / f"config-{name}")
    config = json.loads((directory / "config.json").read_text())
    for index, endpoint in enumerate((*config["planners"], *config["frontends"])):
        if endpoint["name"] in unreachable_names:
            endpoint["address"] = f"{deployment.host}:{6000 + index}"
    (directory / "config.json").write_text(json.dumps(config))
    deployment.config_directory = directory
    deployment.start_process(name)
    deployment.config_directory = shared_directory


@pytest.mark.parametrize("planner_count", [3, 5])
async def test_only_planner_that_reaches_the_nodes_becomes_leader_and_stays(tmp_path, planner_count: int) -> None:
    async def is_leader(name: str) -> bool:
        return (await deployment.fetch_document(name, "/v1/status"))["role"] == "leader"

    with contextlib.closing(Deployment(tmp_path)) as deployment:
        options = [f"--planner={deployment.host}:{7000 + index}" for index in range(3, planner_count)]
        options += [f"--frontend={deployment.host}:{port}" for port in (7200, 7201)]
        await deployment.initialize(NETWORK.write_scenario_files(deployment), *options)
        for name in deployment.planners:
            deployment.start_process(name, "--first-start")
        for name in ("frontend-1", "frontend-2"):
            deployment.start_process(name)
        for name in ("origin", "far-1"):
            start_without_route(deployment, name, {"frontend-2"})
        await deployment.wait_until_ready(*deployment.planners, "origin", "far-1")
        successor = [name for name in deployment.planners if not await is_leader(name)][-1]
        deployment.kill_process("frontend-1")
        start_without_route(deployment, "frontend-1", set(deployment.planners) - {successor})
        await wait_until(lambda: is_leader(successor), 15)
        await asyncio.sleep(2)
        async with deployment.publish_frames("origin", "a"), deployment.watch_without_gaps("far-1", "a"):
            assert await is_leader(successor)
