"""Operator commands whose request is in progress when the leader is paused."""

import asyncio
import contextlib
import os
import signal
from collections.abc import AsyncIterator
from pathlib import Path

from tests.support.cluster import RELAYTREE_COMMAND
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,200,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


def list_child_pids(pid: int) -> list[int]:
    return [int(text) for text in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


@contextlib.asynccontextmanager
async def start_command(deployment: Deployment, *arguments: str) -> AsyncIterator[asyncio.subprocess.Process]:
    options = ("--config-directory", deployment.config_directory)
    process = await asyncio.create_subprocess_exec(
        *RELAYTREE_COMMAND, *arguments, *options, stderr=asyncio.subprocess.PIPE
    )
    try:
        yield process
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


async def assert_drain_exits(deployment: Deployment, leader_signal: signal.Signals) -> None:
    leader_pid = deployment.get_pid((await deployment.operator.fetch_json("status"))["leader"])
    # The planning worker stops first, so that the request is in progress when the leader receives `leader_signal`.
    os.kill(list_child_pids(leader_pid)[0], signal.SIGSTOP)
    async with start_command(deployment, "drain", "node:hub-1", "--timeout-s", "5") as process:
        await asyncio.sleep(3)
        os.killpg(leader_pid, leader_signal)
        await deployment.operator.run_command("status")
        await wait_until(lambda: process.returncode is not None, timeout_s=20)


async def test_drain_exits_by_its_timeout_if_the_leader_is_paused(deployment: Deployment) -> None:
    await assert_drain_exits(deployment, signal.SIGSTOP)


async def test_drain_exits_by_its_timeout_if_the_leader_is_killed(deployment: Deployment) -> None:
    await assert_drain_exits(deployment, signal.SIGKILL)


async def test_apply_continues_at_the_new_leader(deployment: Deployment) -> None:
    leader_pid = deployment.get_pid((await deployment.operator.fetch_json("status"))["leader"])
    scenario_directory = NETWORK.write_scenario_files(deployment, trunks=["studio,hub,5,2,50", "hub,far,5,1,50"])
    async with start_command(deployment, "apply", str(scenario_directory)) as process:
        await wait_until(lambda: len(list_child_pids(leader_pid)) > 1)  # The preview is being computed.
        os.killpg(leader_pid, signal.SIGSTOP)
        await asyncio.sleep(6)
        os.killpg(leader_pid, signal.SIGCONT)
        _, error_output = await process.communicate()
        assert process.returncode == 0, error_output
