"""Faults of the leader's planning worker alone."""

import asyncio
import contextlib
import signal

import psutil
import pytest

from tests.support.operator import Operator
from tests.support.waiting import wait_until


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
async def test_leader_without_a_working_worker_yields_to_a_follower(cluster, signal_number):
    planners = [process.name for process in cluster.file.select_processes("planner")]

    async def find_ready_leader(names):
        statuses = await cluster.fetch_statuses(names)
        return next(
            (name for name, each in statuses.items() if each["role"] == "leader" and each["is_worker_ready"]), None
        )

    async def pause_workers():
        while True:
            await asyncio.sleep(0.02)
            for worker in leader_process.children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    worker.suspend()

    leader = await wait_until(lambda: find_ready_leader(planners))
    leader_process = psutil.Process(cluster.file.get_process(leader).pid)
    leader_process.children()[0].send_signal(signal_number)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(pause_workers())  # Replacements never become ready.
        await wait_until(lambda: find_ready_leader(set(planners) - {leader}))
        await Operator("--state-directory", cluster.state.path).run_command("drain", "node:chicago-002")
        task.cancel()

    async def is_former_leader_ready():
        return await cluster.fetch_unready_reason(leader) is None

    await wait_until(is_former_leader_ready, 60)
