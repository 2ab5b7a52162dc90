"""Starts a cluster, plays the workload and writes the observations."""

import asyncio
import multiprocessing
import random
import shutil
import subprocess
import time
from argparse import Namespace
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .clients import run_worker
from .cluster import CLUSTER_COMMAND, Cluster
from .network import read_network, read_rows
from .record import Observations, write_observations
from .workload import plan_faults, plan_publishers, plan_viewers

VIEWER_PLANS_PER_WORKER = 250
PUBLISHER_WORKER_COUNT = 2


def record_run(options: Namespace) -> None:
    directory: Path = options.directory
    directory.mkdir(parents=True)
    shutil.copytree(options.scenario, directory / "scenario")
    state_option = ["--state-directory", directory / "cluster"]
    history_option = ["--history-directory", directory / "history"]
    subprocess.run([*CLUSTER_COMMAND, "up", options.scenario, *state_option, *history_option], check=True)
    try:
        observations = asyncio.run(play_workload(options))
    finally:
        subprocess.run([*CLUSTER_COMMAND, "down", *state_option], check=True)
    write_observations(observations, directory)


async def play_workload(options: Namespace) -> Observations:
    generator, duration_s = random.Random(options.seed), options.duration
    network, demand = read_network(options.scenario), read_rows(options.scenario, "demand")
    # The scenario's flash crowd is on the channel with the largest viewer count, so that channel is always played.
    surge_channel = network.channels[max(demand, key=lambda row: int(row["viewers"]))["channel"]]
    others = [channel for channel in network.channels.values() if channel is not surge_channel]
    channels = generator.sample(others, round(len(others) * options.channel_share))
    channels.insert(2, surge_channel)
    publishers = plan_publishers(channels, duration_s, options.aligned_keyframes, generator)
    viewers = plan_viewers(network, channels, demand, duration_s, generator)
    faults = plan_faults(duration_s, options.fault_interval, generator) if options.fault_interval else []
    viewer_worker_count = 1 + len(viewers) // VIEWER_PLANS_PER_WORKER
    jobs = {f"viewers-{index}": viewers[index::viewer_worker_count] for index in range(viewer_worker_count)}
    jobs |= {
        f"publishers-{index}": publishers[index::PUBLISHER_WORKER_COUNT] for index in range(PUBLISHER_WORKER_COUNT)
    }

    start_time_s = time.time() + 5
    observations = Observations(start_time_s, start_time_s + duration_s)
    cluster = Cluster(options.directory / "cluster", network, observations, options.seed)
    cluster.copy_planner_disks()
    urls = {name: process["http_url"] for name, process in cluster.processes.items()}
    loop = asyncio.get_running_loop()
    async with cluster.session:
        with ProcessPoolExecutor(len(jobs), multiprocessing.get_context("spawn")) as pool:
            pollers = [
                asyncio.create_task(cluster.poll_status(name)) for name in [*network.node_sites, *cluster.planners]
            ]
            results = [
                loop.run_in_executor(pool, run_worker, name, plans, urls, cluster.tokens, start_time_s)
                for name, plans in jobs.items()
            ]
            await asyncio.gather(*map(cluster.play_fault, faults))
            for result in await asyncio.gather(*results):
                observations.requests += result.requests
                observations.publications += result.publications
                observations.lags_s |= result.lags_s
        for poller in pollers:
            poller.cancel()
        await cluster.record_final_state()
    return observations
