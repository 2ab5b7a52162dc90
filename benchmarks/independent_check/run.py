"""Starts a cluster, plays the workload and writes the observations."""

import asyncio
import multiprocessing
import os
import random
import shutil
import subprocess
import time
from argparse import Namespace
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .clients import run_worker
from .cluster import CLUSTER_COMMAND, Cluster
from .machine import raise_priority, sample_cpu
from .network import add_backup_origins, read_network, read_rows
from .record import SLOWDOWN_ACTIONS, Observations, write_observations
from .video import create_clip, read_traces
from .workload import plan_faults, plan_publishers, plan_viewers, select_channels, steer_viewers

VIEWER_PLANS_PER_WORKER = 500
PUBLISHER_WORKER_COUNT = 2


def record_run(options: Namespace) -> None:
    directory: Path = options.directory
    directory.mkdir(parents=True)
    shutil.copytree(options.scenario, directory / "scenario")
    add_backup_origins(directory / "scenario", options.backup_share, random.Random(options.seed))
    state_option = ["--state-directory", directory / "cluster"]
    history_option = ["--history-directory", directory / "history"]
    subprocess.run([*CLUSTER_COMMAND, "up", directory / "scenario", *state_option, *history_option], check=True)
    try:
        observations = asyncio.run(play_local_cluster(options))
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        subprocess.run([*CLUSTER_COMMAND, "down", *state_option], check=True)
    write_observations(observations, directory / "observations.pickle")


async def play_local_cluster(options: Namespace) -> Observations:
    network = read_network(options.directory / "scenario")
    cluster = Cluster(options.directory / "cluster", network, Observations(), options.seed)
    await play_workload(cluster, options)
    return cluster.observations


async def play_workload(cluster: Cluster, options: Namespace) -> None:
    """Play the clients of `cluster.local_names`, from the start time of its observations if that is set."""
    generator, duration_s = random.Random(options.seed), options.duration
    network, observations, demand = cluster.network, cluster.observations, read_rows(options.scenario, "demand")
    channels = select_channels(network, demand, options.load_share, generator)
    traces = read_traces(options.frame_traces) if options.frame_traces else []
    clips = [create_clip(each, options.video, traces, options.aligned_keyframes, generator) for each in channels]
    publishers = plan_publishers(channels, clips, duration_s, generator)
    viewers = plan_viewers(network, channels, demand, duration_s, generator)
    steer_viewers(network, viewers, options.steered_share, generator)
    faults = plan_faults(duration_s, options.fault_interval, generator) if options.fault_interval else []
    faults = [plan for plan in faults if not (options.no_slowdowns and plan.action in SLOWDOWN_ACTIONS)]
    viewers = [plan for plan in viewers if plan.edges[0] in cluster.local_names]
    publishers = [plan for plan in publishers if plan.channel.origin in cluster.local_names]
    viewer_worker_count = 1 + len(viewers) // VIEWER_PLANS_PER_WORKER
    jobs = {f"viewers-{index}": viewers[index::viewer_worker_count] for index in range(viewer_worker_count)}
    jobs |= {
        f"publishers-{index}": publishers[index::PUBLISHER_WORKER_COUNT] for index in range(PUBLISHER_WORKER_COUNT)
    }

    start_time_s = observations.start_time_s = observations.start_time_s or time.time() + 5
    observations.end_time_s, observations.core_count = start_time_s + duration_s, len(os.sched_getaffinity(0))
    cluster.copy_planner_disks()
    for pid in [0, *(cluster.processes[name]["pid"] for name in cluster.list_names("emulator"))]:
        raise_priority(pid)
    urls = {name: process["http_url"] for name, process in cluster.processes.items()}
    loop = asyncio.get_running_loop()
    async with cluster.session:
        with ProcessPoolExecutor(len(jobs), multiprocessing.get_context("spawn")) as pool:
            pollers = [
                asyncio.create_task(cluster.poll_status(name)) for name in [*network.node_sites, *cluster.planners]
            ]
            pollers.append(asyncio.create_task(sample_cpu(cluster.get_pids, observations.cpu_samples)))
            results = [
                loop.run_in_executor(pool, run_worker, name, plans, urls, cluster.tokens, start_time_s)
                for name, plans in jobs.items()
                if plans
            ]
            await asyncio.gather(*map(cluster.play_fault, faults))
            for result in await asyncio.gather(*results):
                observations.requests += result.requests
                observations.publications += result.publications
                observations.lags |= result.lags
        await asyncio.sleep(observations.end_time_s - time.time())  # A host may have no client.
        for poller in pollers:
            poller.cancel()
        await cluster.record_final_state()
