"""The counterpart of `testbed.run.record_run`, which itself runs as a simulated process."""

import asyncio
import time
import traceback
from dataclasses import replace
from multiprocessing.connection import Connection
from operator import methodcaller
from pathlib import Path
from typing import Any

import msgspec

from relaytree.model.errors import OperationError
from relaytree.planning.engine import compile_kernels
from relaytree.testbed.cluster.launcher import check_not_running, wait_until_ready
from relaytree.testbed.cluster_layout import StateDirectory
from relaytree.testbed.history import manifest
from relaytree.testbed.history.lag import record_scheduling_lag
from relaytree.testbed.history.tables import LINK_BYTES
from relaytree.testbed.load.jobs import WorkerJob, create_jobs
from relaytree.testbed.load.publisher import create_job_streams
from relaytree.testbed.load.timing import PUBLISHER_LEAD_S, sleep_until
from relaytree.testbed.load.worker import run_job
from relaytree.testbed.report import create_report
from relaytree.testbed.run import STATE_DIRECTORY_NAME, ActiveRun, play_scenario
from relaytree.testbed.virtual_time.cluster import VirtualCluster
from relaytree.testbed.virtual_time.launcher import RunResult, VirtualRun
from relaytree.testbed.virtual_time.network import Network
from relaytree.testbed.virtual_time.patches import install_patches, redirect_logs
from relaytree.testbed.virtual_time.scheduler import Machine, Process, Scheduler

LOG_FILE_NAME = "log.jsonl"
CLIENT_CPU_TIME_SCALE = 0.1  # One load worker stands for many machines.
_NETWORK_NAME = "network"  # The writer of the link records.
_POLL_INTERVAL_S = 0.1


class _ParentProgress:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def show_status(self, status: str) -> None:
        self._connection.send(methodcaller("show_status", status))

    def show_event(self, message: str) -> None:
        self._connection.send(methodcaller("show_event", message))


class _VirtualLoad:
    def __init__(self, scheduler: Scheduler, cluster: VirtualCluster, run: VirtualRun, directory: Path) -> None:
        self.start_time_s = time.time() + PUBLISHER_LEAD_S + run.settings.load.warm_up_s
        self.end_time_s = self.start_time_s + run.settings.duration_s
        base_job = WorkerJob("local", str(directory), run.settings.duration_s, run.settings.load, "")
        self._workers = [
            Process(
                scheduler,
                Machine(job.name, cpu_time_scale=CLIENT_CPU_TIME_SCALE),
                run_job(job, create_job_streams(job), self.start_time_s, asyncio.Event()),
            )
            for job in create_jobs(
                base_job, run.scenario, cluster.urls, cluster.tokens["publish"], cluster.tokens["view"]
            )
        ]

    async def wait_until_finished(self) -> None:
        for worker in self._workers:
            while worker.is_alive:
                await asyncio.sleep(_POLL_INTERVAL_S)
            if worker.exit_error:
                raise OperationError(f"load worker {worker.machine.name} failed: {worker.exit_error}")


def serve_run(scheduler: Scheduler, connection: Connection) -> None:
    """Receive a run, and send calls for its `ProgressListener`, and then a `RunResult` or an exception."""
    run, directory = connection.recv()
    progress = _ParentProgress(connection)
    try:
        check_not_running(directory / STATE_DIRECTORY_NAME)
        manifest.create_run_directory(directory, run.scenario)
        progress.show_status("Compiling the planner (only the first start after an installation is slow)")
        compile_kernels()
        network = Network(scheduler, run.conditions, run.settings.load.seed)
        redirect_logs(scheduler, directory / LOG_FILE_NAME)
        install_patches(network, run.settings.load.seed)
        machine = Machine("driver", cpu_time_scale=CLIENT_CPU_TIME_SCALE)
        driver = Process(scheduler, machine, _record_run(network, run, directory, progress))
        with LINK_BYTES.open_file(directory, _NETWORK_NAME) as network.link_file:
            scheduler.run_until_exit(driver)
        script_result = driver.task.result()
        progress.show_status("Checking the histories")
        connection.send(RunResult(create_report(directory), script_result))
    except Exception as error:
        error.add_note(traceback.format_exc())  # A traceback is not pickled.
        connection.send(error)


async def _record_run(network: Network, run: VirtualRun, directory: Path, progress: _ParentProgress) -> Any:
    """Return the result of the script."""
    script_result: Any = None
    cpu_times_s: dict[str, float] = {}

    async def run_script(active_run: ActiveRun) -> None:
        nonlocal script_result
        assert run.script is not None
        script_result = await run.script(active_run)

    async def measure_cpu_times() -> None:
        await sleep_until(load.start_time_s)
        initial_times_s = cluster.sum_cpu_times_s()
        await sleep_until(load.end_time_s)
        cpu_times_s.update((role, time_s - initial_times_s[role]) for role, time_s in cluster.sum_cpu_times_s().items())

    state, settings = StateDirectory(directory / STATE_DIRECTORY_NAME), run.settings
    cluster_settings = replace(settings.cluster, history_directory=directory)
    cluster = VirtualCluster(network, state, run.scenario.topology, cluster_settings, settings.load.seed)
    lag_task = asyncio.create_task(record_scheduling_lag(directory, _NETWORK_NAME))
    await wait_until_ready(cluster, list(cluster.urls))
    load = _VirtualLoad(network.scheduler, cluster, run, directory)
    script = run_script if run.script else None
    run_manifest = await play_scenario(
        run.scenario, directory, settings, cluster, load, progress, script, required=[measure_cpu_times()]
    )
    manifest.write_manifest(directory, msgspec.structs.replace(run_manifest, cpu_time_s_by_role=cpu_times_s))
    lag_task.cancel()
    await asyncio.wait([lag_task])
    return script_result
