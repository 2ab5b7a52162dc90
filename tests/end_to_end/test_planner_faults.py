"""Faults of planner replicas under load, while epochs are saved back to back. None may affect a viewer."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator

import aiohttp
import numpy as np

from relaytree.consensus.storage import DATABASE_FILE
from relaytree.model.scenario import Fault, Scenario
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.cluster.launcher import wait_until_ready
from relaytree.testbed.faults.targets import find_planner
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.load.timing import sleep_until
from relaytree.testbed.run import ActiveRun
from tests.support.cluster import assert_passed, create_scenario, run_scenario
from tests.support.waiting import wait_until

PLANNERS = ["planner-1", "planner-2", "planner-3"]
MAX_FAILOVER_S = 1.5


def create_steady_scenario(*faults: Fault) -> Scenario:
    scenario = create_scenario()
    return Scenario(scenario.topology, scenario.get_demand_at(0), faults)


@contextlib.asynccontextmanager
async def request_epochs(cluster: LocalCluster) -> AsyncIterator[None]:
    """Undrain a node that is in service, repeatedly and at every planner; the leader saves an epoch for each call."""

    async def call_planner(name: str) -> None:
        url = f"{cluster.urls[name]}/v1/drains/node:chicago-001"
        while True:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with asyncio.timeout(1), cluster.session.delete(url) as response:
                    await response.read()
            await asyncio.sleep(0.02)

    async with asyncio.TaskGroup() as task_group:
        tasks = [task_group.create_task(call_planner(name)) for name in PLANNERS]
        yield
        for task in tasks:
            task.cancel()


async def fetch_epoch_hashes(cluster: LocalCluster, planner: str, last_epoch: int) -> list[str]:
    hashes = []
    for epoch in range(1, last_epoch + 1):
        async with cluster.session.get(f"{cluster.urls[planner]}/v1/epochs/{epoch}", raise_for_status=True) as response:
            hashes.append((await response.json())["epoch_hash"])
    return hashes


def measure_longest_epoch_interval_s(run_directory) -> float:
    observations = Observations(read_run_history(run_directory))
    save_times_s = np.append(observations.epochs.save_times_s, observations.manifest.end_time_s)
    return np.diff(save_times_s[save_times_s > observations.manifest.start_time_s]).max()


async def test_leader_is_paused_isolated_and_killed_while_it_saves_epochs(tmp_path):
    async def save_epochs(run: ActiveRun) -> None:
        async with request_epochs(run.cluster):
            await sleep_until(run.end_time_s)

    actions = ("pause", "isolate", "kill")
    faults = [Fault(1 + 4 * index, action, "planner:leader", 2) for index, action in enumerate(actions)]
    report = await run_scenario(create_steady_scenario(*faults), tmp_path, 12, save_epochs)
    assert_passed(report)
    assert (report.gap_frame_count, report.retry_count) == (0, 0)
    assert report.epoch_count > 50
    assert measure_longest_epoch_interval_s(tmp_path) < MAX_FAILOVER_S


async def test_two_replicas_keep_their_majority_through_a_frontend_while_their_trunk_is_cut(tmp_path):
    async def inject_faults(run: ActiveRun) -> None:
        async with request_epochs(run.cluster):
            await run.injector.apply_fault("kill", "planner:follower", ["planner-3"])
            await asyncio.sleep(2)
            await run.injector.apply_fault("cut", "trunk:chicago/dallas")
            await sleep_until(run.end_time_s)

    report = await run_scenario(create_steady_scenario(), tmp_path, 9, inject_faults)
    assert_passed(report)
    assert report.retry_count == 0
    assert measure_longest_epoch_interval_s(tmp_path) < MAX_FAILOVER_S


async def test_wiped_replica_leads_while_a_cut_trunk_separates_the_other_two(tmp_path):
    async def inject_faults(run: ActiveRun) -> None:
        run.cluster.signal_process("frontend-3", signal.SIGSTOP)  # It would connect the other two.
        wipe = await run.injector.apply_fault("kill_wipe", "planner:follower", ["planner-3"])
        await run.injector.apply_fault("cut", "trunk:chicago/dallas")
        statuses = await run.cluster.fetch_statuses(PLANNERS[:2])
        last_epoch = max(status["saved_epoch"] for status in statuses.values())
        await run.injector.undo_fault(wipe)

        async def has_planned_epoch() -> bool:
            status = (await run.cluster.fetch_statuses(["planner-3"])).get("planner-3", {})
            return status.get("role") == "leader" and status["saved_epoch"] > last_epoch + 2

        async with request_epochs(run.cluster):
            await wait_until(has_planned_epoch, 20)
        run.cluster.signal_process("frontend-3", signal.SIGCONT)

    assert_passed(await run_scenario(create_steady_scenario(), tmp_path, 10, inject_faults))


async def test_no_epoch_is_lost_after_an_empty_an_old_and_a_corrupt_disk_and_the_death_of_all_replicas(tmp_path):
    async def inject_faults(run: ActiveRun) -> None:
        cluster = run.cluster
        await run.injector.copy_planner_disks()
        for action, target, is_corrupted in (
            ("kill_wipe", "planner:follower", False),
            ("kill_rollback", "planner:leader", False),
            ("kill", "planner:leader", True),
            ("kill", "planner:all", False),
        ):
            async with request_epochs(cluster):
                await asyncio.sleep(0.5)
                leader = await find_planner(cluster, "leader")
                last_epoch = (await cluster.fetch_status(leader))["saved_epoch"]
                expected_hashes = await fetch_epoch_hashes(cluster, leader, last_epoch)
                fault = await run.injector.apply_fault(action, target)
            if is_corrupted:
                for path in cluster.state.get_data_directory(fault.names[0]).glob(f"{DATABASE_FILE}*"):
                    content = np.fromfile(path, np.uint8)
                    content[::997] ^= 0xFF
                    content.tofile(path)
            await run.injector.undo_fault(fault)
            await wait_until_ready(cluster, PLANNERS)
            for planner in PLANNERS:
                assert await fetch_epoch_hashes(cluster, planner, last_epoch) == expected_hashes

    report = await run_scenario(create_steady_scenario(), tmp_path, 20, inject_faults)
    assert_passed(report)
    assert (len(report.faults), report.gap_frame_count, report.retry_count) == (4, 0, 0)
    assert list((tmp_path / "cluster" / "data").glob("*/*.damaged"))
