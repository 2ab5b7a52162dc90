"""Whole metros of curlew at full bitrate on many machines, and a comparison of releases on one.

For many machines: `prepare`, copy the directory to each, `python -m benchmarks.many_machines start` and `play` on each,
then `summarize` their output. Synchronize the clocks first. Delays and faults come from the network and the machines.
"""

import csv
import dataclasses
import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Annotated
from urllib.request import urlopen

import numpy as np
import typer
from msgspec.structs import asdict, replace

from benchmarks.full_load.player import Job, play_shard
from benchmarks.full_load.summary import read_records, summarize_period
from benchmarks.many_machines import FIRST_NODE_PORT, HTTP_PORT_OFFSET, initialize_cluster
from relaytree.cli.video_options import FrameTracesOption, VideoOption, create_video_settings
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import read_scenario, write_scenario
from relaytree.runtime.config import load_tokens
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.streams import create_streams

application = typer.Typer(help=__doc__, pretty_exceptions_enable=False)
ChannelStride = Annotated[int, typer.Option(help="Keep one channel in this many.")]


def select_channels(scenario: Scenario, stride: int) -> Scenario:
    channels = [replace(each, is_removed=index % stride > 0) for index, each in enumerate(scenario.topology.channels)]
    demand = scenario.demand[scenario.demand["channel"] % stride == 0]
    return Scenario(replace(scenario.topology, channels=tuple(channels)), demand)


def start_players(job: Job, process_count: int, directory: Path) -> list[multiprocessing.Process]:
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(
            target=play_shard, args=(job, shard, process_count, directory / f"load-{job.nodes[0]}-{shard}.json")
        )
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
) -> None:
    """Keep the metros that have edge machines, and every origin. Each edge keeps its demand."""
    machines = list(csv.DictReader(machines_file.read_text().splitlines()))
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
        nodes.append(replace(node, address=f"{host}:{port}", http_url=f"http://{host}:{port + HTTP_PORT_OFFSET}"))
    sites = {node.site for node in nodes if not node.is_removed}
    trunks = tuple(replace(trunk, delay_ms=trunk_delay_ms) for trunk in topology.trunks if set(trunk.sites) <= sites)
    demand = np.concatenate([scenario.get_demand_at(skip_s), scenario.demand[scenario.demand["time_s"] > skip_s]])
    demand = demand[~np.array([node.is_removed for node in nodes])[demand["edge"]]]
    demand["time_s"] = np.maximum(demand["time_s"] - skip_s, 0)
    topology = replace(topology, nodes=tuple(nodes), trunks=trunks)
    write_scenario(dataclasses.replace(scenario, topology=topology, demand=demand), directory / "scenario")
    initialize_cluster(directory, machines)


@application.command("play")
def play_load(
    directory: Path,
    host: str,
    output_directory: Path,
    start_time: Annotated[float, typer.Option(help="The Unix time of scenario time 0.")],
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
    """Play the publishers and viewers of the nodes of HOST."""
    scenario, tokens = read_scenario(directory / "scenario"), asdict(load_tokens(directory / "config"))
    urls = [node.http_url for node in scenario.topology.nodes]
    nodes = [index for index, url in enumerate(urls) if f"//{host}:" in url]
    streams = create_streams(create_video_settings(video, frame_traces, seed), scenario.topology.channels)
    job = Job(
        scenario, streams, urls, tokens, nodes, start_time, duration, warm_up, steering, tuple(connection_factor or ())
    )
    output_directory.mkdir(parents=True, exist_ok=True)
    join_players(start_players(job, process_count, output_directory))


@application.command("summarize")
def print_summary(directory: Path, start: int = 0, end: int = 60, interval: int = 10) -> None:
    """Print one line for each interval. A duration is given as its median, p99, p99.9 and maximum, in ms."""
    records = read_records(directory)
    for second in range(start, end, interval):
        print(second, json.dumps(summarize_period(records, range(second, second + interval))))
    for name, message in dict(itertools.chain(*(record["messages"].items() for record in records))).items():
        print(name, message)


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
