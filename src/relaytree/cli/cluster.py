"""`relaytree cluster up`, `start` and `down`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from relaytree.cli.testbed_options import DataTls, PlannerCount, ScenarioArgument
from relaytree.testbed.cluster.supervisor_protocol import ClusterNotRunningError, send_request
from relaytree.testbed.cluster_file import CLUSTER_FILE_NAME, read_cluster_file

command = typer.Typer(help="Run a cluster on this machine, with emulated links and no load.", no_args_is_help=True)

StateDirectoryOption = Annotated[
    Path, typer.Option(file_okay=False, help="Holds cluster.json, the keys, the planners' disks and the logs.")
]


@command.command("up")
def launch_cluster(
    scenario: ScenarioArgument,
    state_directory: StateDirectoryOption,
    planner_count: PlannerCount = 3,
    data_tls: DataTls = False,
    seed: Annotated[int, typer.Option(min=0, help="Seed of a built-in scenario.")] = 1,
    history_directory: Annotated[
        Path | None, typer.Option(file_okay=False, help="Record event logs and link bytes in this directory.")
    ] = None,
) -> None:
    """Start every process, write cluster.json, and return when all are ready."""
    # These load numpy and numba, which would delay `start` and `down` by a second.
    from relaytree.testbed.builtin_scenarios import load_scenario
    from relaytree.testbed.cluster.launcher import start_cluster
    from relaytree.testbed.cluster.provisioning import ClusterSettings
    from relaytree.testbed.history.manifest import create_run_directory
    from relaytree.testbed.progress import Progress

    async def start_detached_cluster(progress: Progress) -> int:
        settings = ClusterSettings(planner_count, data_tls=data_tls, history_directory=history_directory)
        progress.show_status("Loading the scenario")
        loaded_scenario = load_scenario(scenario, seed)
        if history_directory is not None:
            create_run_directory(history_directory, loaded_scenario)
        async with start_cluster(
            loaded_scenario.topology, state_directory, settings, progress.show_status, is_detached=True
        ) as cluster:
            return len(cluster.file.processes)

    with Progress() as progress:
        process_count = asyncio.run(start_detached_cluster(progress))
    print(
        f"{process_count} processes are ready; their addresses and tokens are in {state_directory / CLUSTER_FILE_NAME}"
    )
    planner = next(process for process in read_cluster_file(state_directory).processes if process.role == "planner")
    print(f"The dashboard is at {planner.http_url}/dashboard?token=ADMIN_TOKEN")


@command.command("start")
def restart_process(
    name: Annotated[str, typer.Argument(help="A process of cluster.json.")], state_directory: StateDirectoryOption
) -> None:
    """Start one process again at its address and update cluster.json, without waiting for its readiness."""
    cluster = read_cluster_file(state_directory)
    has_started = send_request(cluster, "start", cluster.get_process(name).name).has_started
    print(f"{name} started" if has_started else f"{name} is already running")


@command.command("down")
def stop_cluster(state_directory: StateDirectoryOption) -> None:
    """Stop every process. The logs remain."""
    try:
        send_request(read_cluster_file(state_directory), "stop")
    except ClusterNotRunningError as error:
        print(error)
    else:
        print("the cluster has stopped")
