"""Whole metros of curlew at full bitrate on many machines, and a comparison of releases on one.

For many machines: `prepare`, copy the directory to each, `probe` and then `run` on each, and `summarize` their output.
Synchronize the clocks first. Delays and faults come from the network and the machines.
"""

import csv
import dataclasses
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Annotated
from urllib.request import urlopen

import numpy as np
import typer
import uvloop
from msgspec.structs import asdict, replace

from benchmarks.full_load.machine import monitor_machine
from benchmarks.full_load.plain_tcp import measure_kernel_cores_per_gbps, measure_network
from benchmarks.full_load.player import Job, play_shard
from benchmarks.full_load.recorder import Recorder, read_records
from benchmarks.full_load.summary import summarize_period
from benchmarks.many_machines import FIRST_NODE_PORT, HTTP_PORT_OFFSET, initialize_cluster, start_processes
from relaytree.cli.video_options import FrameTracesOption, VideoOption, create_video_settings
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import read_scenario, write_scenario
from relaytree.runtime.config import load_tokens
from relaytree.runtime.limits import raise_descriptor_limit
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.streams import create_streams

application = typer.Typer(help=__doc__, pretty_exceptions_enable=False)
ChannelStride = Annotated[int, typer.Option(help="Keep one channel in this many, and that of the kick-off.")]
StartTime = Annotated[float, typer.Option(help="The Unix time of scenario time 0.")]
MACHINES_FILE_NAME = "machines.csv"


def read_machines(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def select_channels(scenario: Scenario, stride: int) -> Scenario:
    channels, demand = scenario.topology.channels, scenario.demand
    first_counts, last_counts = (
        np.bincount(rows["channel"], rows["viewers"], len(channels))
        for rows in map(scenario.get_demand_at, (0, np.inf))
    )
    is_kept = np.arange(len(channels)) % stride == 0
    is_kept[np.argmax(last_counts - first_counts)] = True
    channels = tuple(replace(each, is_removed=not is_kept[index]) for index, each in enumerate(channels))
    return Scenario(replace(scenario.topology, channels=channels), demand[is_kept[demand["channel"]]])


def start_players(job: Job, process_count: int, directory: Path) -> list[multiprocessing.Process]:
    raise_descriptor_limit()
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=play_shard, args=(job, shard, process_count, directory))
        for shard in range(process_count)
    ]
    for process in processes:
        process.start()
    return processes


def join_players(processes: list[multiprocessing.Process]) -> None:
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        raise typer.Exit(1)


@application.command("prepare")
def prepare_cluster(
    machines_file: Annotated[Path, typer.Argument(help="CSV: host, site, role (origin, edge or planner).")],
    directory: Path,
    seed: int = 1,
    channel_stride: ChannelStride = 1,
    trunk_delay_ms: Annotated[float, typer.Option(help="The one-way delay between the machines' sites.")] = 7,
    skip_s: Annotated[float, typer.Option(help="Begin at this time of curlew, whose kick-off peaks at 210 s.")] = 0,
    viewer_egress_mbps: Annotated[float | None, typer.Option(help="Of each edge. Steering plans with it.")] = None,
) -> None:
    """Keep the metros that have edge machines, and every origin. Each edge keeps its demand."""
    machines = read_machines(machines_file)
    scenario = select_channels(load_scenario("curlew", seed), channel_stride)
    topology, nodes = scenario.topology, []
    node_counts = {row["host"]: 0 for row in machines}
    for node in topology.nodes:
        rows = [row for row in machines if row["role"] == node.role]
        hosts = [row["host"] for row in rows if node.role == "origin" or row["site"] == topology.sites[node.site].name]
        if not hosts:
            nodes.append(replace(node, is_removed=True))
            continue
        host = min(hosts, key=node_counts.get)
        port = FIRST_NODE_PORT + node_counts[host]
        node_counts[host] += 1
        node = replace(node, viewer_egress_mbps=viewer_egress_mbps if node.role == "edge" else None)
        nodes.append(replace(node, address=f"{host}:{port}", http_url=f"http://{host}:{port + HTTP_PORT_OFFSET}"))
    sites = {node.site for node in nodes if not node.is_removed}
    trunks = tuple(replace(trunk, delay_ms=trunk_delay_ms) for trunk in topology.trunks if set(trunk.sites) <= sites)
    demand = np.concatenate([scenario.get_demand_at(skip_s), scenario.demand[scenario.demand["time_s"] > skip_s]])
    demand = demand[~np.array([node.is_removed for node in nodes])[demand["edge"]]]
    demand["time_s"] = np.maximum(demand["time_s"] - skip_s, 0)
    topology = replace(topology, nodes=tuple(nodes), trunks=trunks)
    write_scenario(dataclasses.replace(scenario, topology=topology, demand=demand), directory / "scenario")
    initialize_cluster(directory, machines)
    shutil.copy(machines_file, directory / MACHINES_FILE_NAME)


@application.command("probe")
def probe_machine(
    directory: Path,
    host: str,
    start_time: StartTime,
    rate_mbps: Annotated[list[float], typer.Option(help="What each edge's machine sends; repeat it for steps.")],
    duration: int = 8,
) -> None:
    """Send plain TCP to the other edges of HOST's metro. Print each round trip's median, p99 and maximum, in ms."""
    raise_descriptor_limit()
    sites = {row["host"]: row["site"] for row in read_machines(directory / MACHINES_FILE_NAME) if row["role"] == "edge"}
    targets = [other for other, site in sites.items() if site == sites[host] and other != host]
    for step, rate in enumerate(rate_mbps):
        recorder = Recorder(start_time + step * (duration + 2), host)
        print(json.dumps(uvloop.run(measure_network(recorder, targets, rate, duration))))
    print(json.dumps({"kernel_cores_per_gbps": round(measure_kernel_cores_per_gbps(), 3)}))


@application.command("run")
def run_machine(
    directory: Path,
    host: str,
    output_directory: Path,
    data_directory: Annotated[Path, typer.Argument(help="A new directory for a planner's epoch log.")],
    start_time: StartTime,
    duration: int = 60,
    warm_up: int = 30,
    video: VideoOption = None,
    frame_traces: FrameTracesOption = None,
    seed: int = 1,
    steering: bool = False,
    connection_factor: Annotated[
        list[float] | None,
        typer.Option(help="Connections for each viewer; repeat it for load steps.", show_default="one for each pair"),
    ] = None,
    process_count: int = 3,
) -> None:
    """Start the processes of HOST, play the publishers and viewers of its nodes, and stop the processes."""
    processes = start_processes(directory, host, output_directory, data_directory, first_start=True)
    scenario, tokens = read_scenario(directory / "scenario"), asdict(load_tokens(directory / "config"))
    urls = [node.http_url for node in scenario.topology.nodes]
    nodes = [index for index, url in enumerate(urls) if f"//{host}:" in url]
    streams = create_streams(create_video_settings(video, frame_traces, seed), scenario.topology.channels)
    factors, recorder = tuple(connection_factor or ()), Recorder(start_time, host)
    job = Job(scenario, streams, urls, tokens, nodes, start_time, duration + 1, warm_up, steering, factors, host)
    roles = {row["host"]: row["role"] for row in read_machines(directory / MACHINES_FILE_NAME)}
    role, pids = roles.pop(host), [process.pid for process in processes]
    try:
        players = start_players(job, process_count if nodes else 0, output_directory)
        uvloop.run(monitor_machine(recorder, role, list(roles), pids, range(-warm_up, duration)))
        recorder.write_record(output_directory, "machine")
        join_players(players)
        time.sleep(max(start_time + duration + 2 - time.time(), 0))
    finally:
        for process in processes:
            process.kill()


@application.command("summarize")
def print_summary(
    directory: Path,
    start: int = 0,
    end: int = 60,
    interval: int = 10,
    exclude_host: Annotated[list[str] | None, typer.Option(help="Such as the machine of a throttled edge.")] = None,
    by_host: bool = False,
    incidents: Annotated[bool, typer.Option(help="Also list ends, gaps, refusals and slow round trips.")] = False,
) -> None:
    """Print one line for each interval. A duration is given as its median, p99, p99.9 and maximum, in ms."""
    records = [record for record in read_records(directory) if record["host"] not in (exclude_host or ())]
    for host in sorted({record["host"] for record in records}) if by_host else [""]:
        selection = [record for record in records if host in ("", record["host"])]
        for second in range(start, end, interval):
            print(host, second, json.dumps(summarize_period(selection, range(second, second + interval))))
    for time_s, *fields in sorted((*row, record["host"]) for record in records for row in record["incidents"]):
        if incidents and start <= time_s < end:
            print(time_s, *fields)


@application.command("local")
def measure_release(
    relaytree: Annotated[str, typer.Argument(help="The command of the release to measure.")],
    scenario_name: str = "curlew-300",
    seed: int = 1,
    channel_stride: ChannelStride = 1,
    video: VideoOption = None,
    frame_traces: FrameTracesOption = None,
    duration: int = 40,
    process_count: int = 6,
) -> None:
    """Play a scenario's demand on a local cluster, then kill the edge that has the most children."""
    scenario = load_scenario(scenario_name, seed)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_scenario(select_channels(scenario, channel_stride), directory)
        scenario, state_option = read_scenario(directory), f"--state-directory={directory / 'cluster'}"
        nodes = scenario.topology.nodes
        streams = create_streams(create_video_settings(video, frame_traces, seed), scenario.topology.channels)
        subprocess.run([relaytree, "cluster", "up", directory, state_option], check=True, stdout=subprocess.DEVNULL)
        try:
            cluster = json.loads((directory / "cluster" / "cluster.json").read_text())
            processes, tokens = {each["name"]: each for each in cluster["processes"]}, cluster["tokens"]
            urls = [processes[node.name]["http_url"] for node in nodes]
            job = Job(scenario, streams, urls, tokens, list(range(len(nodes))), time.time() + 20, duration + 8, 15)
            players = start_players(job, process_count, directory)
            time.sleep(job.start_time_s + duration - time.time())

            def count_children(process: dict) -> int:
                with urlopen(f"{process['http_url']}/v1/status?token={tokens['admin']}") as response:
                    return sum(len(channel["children"]) for channel in json.load(response)["channels"].values())

            edges = [process for process in processes.values() if process["role"] == "edge"]
            os.killpg(max(edges, key=count_children)["pid"], signal.SIGKILL)
            join_players(players)
        finally:
            subprocess.run([relaytree, "cluster", "down", state_option], stdout=subprocess.DEVNULL)
        records = read_records(directory)
    print("steady", json.dumps(summarize_period(records, range(duration))))
    print("crash", json.dumps(summarize_period(records, range(duration, duration + 5))))


application()
