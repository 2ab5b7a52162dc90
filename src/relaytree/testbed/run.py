"""One run: a local cluster that plays a scenario's demand and faults, and records histories for the checker."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Protocol

import msgspec

from relaytree.model.errors import InputError
from relaytree.model.scenario import Scenario
from relaytree.testbed.cluster.cpu_wait import CpuWaitMonitor
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.cluster.launcher import check_not_running, start_cluster
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.cluster.resources import ResourceMonitor
from relaytree.testbed.faults.injector import FaultInjector
from relaytree.testbed.faults.operations import Operator
from relaytree.testbed.faults.player import play_faults
from relaytree.testbed.history import manifest
from relaytree.testbed.history.manifest import LoadSettings, RunManifest
from relaytree.testbed.load.launcher import start_load
from relaytree.testbed.load.timing import sleep_until
from relaytree.testbed.progress import ProgressListener

STATE_DIRECTORY_NAME = "cluster"
PROGRESS_INTERVAL_S = 0.5


@dataclass(frozen=True)
class RunSettings:
    duration_s: float
    load: LoadSettings = field(default_factory=LoadSettings)
    cluster: ClusterSettings = field(default_factory=ClusterSettings)

    def __post_init__(self) -> None:
        if not 0 < self.duration_s < float("inf"):
            raise InputError(f"the run would last {self.duration_s:g} s; expected a positive --duration")


class Load(Protocol):
    @property
    def start_time_s(self) -> float: ...

    @property
    def end_time_s(self) -> float: ...

    async def wait_until_finished(self) -> None: ...


@dataclass(frozen=True)
class ActiveRun:
    cluster: LocalCluster
    injector: FaultInjector
    start_time_s: float  # The Unix time of the scenario's time 0.
    end_time_s: float


# Runs beside the load from time 0, for what faults.csv cannot express, such as operator commands.
RunScript = Callable[[ActiveRun], Awaitable[None]]


async def record_run(
    scenario: Scenario,
    directory: Path,
    settings: RunSettings,
    progress: ProgressListener,
    script: RunScript | None = None,
) -> None:
    """Write the histories that `report.create_report` checks. The run lasts until `script` has returned too."""
    check_not_running(directory / STATE_DIRECTORY_NAME)
    manifest.create_run_directory(directory, scenario)
    cluster_settings = replace(settings.cluster, history_directory=directory)
    async with start_cluster(
        scenario.topology, directory / STATE_DIRECTORY_NAME, cluster_settings, progress.show_status
    ) as cluster:
        progress.show_status("Starting publishers and viewers")
        monitor, wait_monitor = ResourceMonitor(cluster), CpuWaitMonitor(cluster)
        node_urls = {node.name: cluster.urls[node.name] for node in scenario.topology.nodes}
        tokens = cluster.tokens["publish"], cluster.tokens["view"]
        async with start_load(directory, scenario, settings.duration_s, node_urls, *tokens, settings.load) as load:
            run_manifest = await play_scenario(
                *(scenario, directory, settings, cluster, load, progress, script),
                required=[monitor.record_samples(directory, load.start_time_s, load.end_time_s)],
                background=[wait_monitor.record_peak(load.start_time_s - settings.load.warm_up_s, load.end_time_s)],
            )
        run_manifest = msgspec.structs.replace(
            run_manifest, cpu_time_s_by_role=dict(monitor.cpu_time_s_by_role), peak_cpu_wait=wait_monitor.peak
        )
        manifest.write_manifest(directory, run_manifest)
        progress.show_status("Stopping the cluster")


async def play_scenario(
    scenario: Scenario,
    directory: Path,
    settings: RunSettings,
    cluster: LocalCluster,
    load: Load,
    progress: ProgressListener,
    script: RunScript | None,
    required: Sequence[Awaitable[None]] = (),
    background: Sequence[Awaitable[None]] = (),
) -> RunManifest:
    """Play faults and operations until `load`, `script` and `required` have finished. `background` runs meanwhile."""
    run = ActiveRun(cluster, FaultInjector(cluster), load.start_time_s, load.end_time_s)
    faults = [fault for fault in scenario.faults if fault.time_s < settings.duration_s]
    operations = [operation for operation in scenario.operations if operation.time_s < settings.duration_s]
    operator = Operator(cluster, run.injector)
    await _run_tasks(
        required=[load.wait_until_finished(), *required, *([_run_script(script, run)] if script else [])],
        background=[
            play_faults(run.injector, faults, load.start_time_s, progress.show_event),
            operator.play_operations(operations, load.start_time_s, progress.show_event),
            *background,
            _show_elapsed_time(load, progress),
        ],
    )
    manifest.write_applied_faults(directory, run.injector.list_applied_faults())
    # The checker knows only the prices of trunks.csv.
    may_change_prices = script or any(operation.action == "set_price" for operation in operations)
    return RunManifest(
        load.start_time_s,
        load.end_time_s,
        planners={process.name: process.site for process in cluster.file.select_processes("planner")},
        load=settings.load,
        unexpected_exits=tuple(await cluster.describe_unexpected_exits()),
        reported_bills=() if may_change_prices else await cluster.fetch_bills(),
        operations=tuple(operator.applied_operations),
        scenario_name=scenario.name,
    )


async def _run_tasks(required: list[Awaitable[None]], background: list[Awaitable[None]]) -> None:
    """Return when all of `required` have finished, and raise the first exception of any task."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in (*required, *background)]
    pending = set(tasks)
    try:
        while not pending.isdisjoint(tasks[: len(required)]):
            finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for task in finished:
                task.result()
    finally:
        for task in pending:
            task.cancel()
        await asyncio.gather(*pending, return_exceptions=True)


async def _run_script(script: RunScript, run: ActiveRun) -> None:
    await sleep_until(run.start_time_s)
    await script(run)


async def _show_elapsed_time(load: Load, progress: ProgressListener) -> None:
    duration_s = load.end_time_s - load.start_time_s
    while True:
        elapsed_s = min(time.time() - load.start_time_s, duration_s)
        progress.show_status(f"Playing: {elapsed_s:.0f} of {duration_s:.0f} s" if elapsed_s >= 0 else "Warming up")
        await asyncio.sleep(PROGRESS_INTERVAL_S)
