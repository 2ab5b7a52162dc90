"""The processes of one run: real nodes without an emulator, publishers and viewers."""

import asyncio
import contextlib
import multiprocessing
import os
import re
import socket
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest.mock import patch

import aiohttp
import msgspec
import numpy as np
import psutil

from benchmarks.edge.servers import CHANNEL, Nats, Nginx, Relaytree, publish_channels
from benchmarks.edge.viewers import Job, Outcome, Request, run_viewers
from relaytree.model.addresses import split_address
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from tests.support.operator import Deployment
from tests.support.waiting import wait_until

CHANNELS_PER_ORIGIN = 64
PROBE_COUNT = 32
_CONTEXT = multiprocessing.get_context("spawn")


class Harness:
    """Every process runs on `load_cpus`, except those that are started within `pin_to`."""

    def __init__(self, deployment: Deployment, stack: contextlib.ExitStack, load_cpus: Sequence[int]) -> None:
        self.deployment, self.stack, self._load_cpus = deployment, stack, load_cpus

    @contextlib.contextmanager
    def pin_to(self, cpus: Sequence[int]):
        os.sched_setaffinity(0, cpus)
        yield
        os.sched_setaffinity(0, self._load_cpus)

    async def create_cluster(
        self,
        channel_count: int,
        child_count: int = 0,
        channels_per_origin: int = CHANNELS_PER_ORIGIN,
        options: Sequence[str] = ("--data-tls", "--http-tls"),
        channel: Channel = CHANNEL,
    ) -> None:
        """Configure origins, the edge `edge` below them, and `child_count` edges that only it can reach."""
        host, self.children = self.deployment.host, [f"child-{index}" for index in range(child_count)]
        self.origins = {
            f"origin-{index}": range(start, min(start + channels_per_origin, channel_count))
            for index, start in enumerate(range(0, channel_count, channels_per_origin))
        }
        sites = ["studio", "edge", *self.children]
        rows = [(name, 0, "origin") for name in self.origins] + [
            (name, sites.index(name), "edge") for name in sites[1:]
        ]
        topology = Topology(
            tuple(Site(f"{name}-site", 1, 0.01) for name in sites),
            tuple(Node(*row, 1e5, f"{host}:{9000 + index}") for index, row in enumerate(rows)),
            (Trunk(0, 1, 1, 1, 1e5), *(Trunk(1, site, 1, 1, 1e5) for site in range(2, len(sites)))),
            tuple(
                msgspec.structs.replace(channel, name=f"c{index}", origin=index // channels_per_origin)
                for index in range(channel_count)
            ),
        )
        write_scenario(Scenario(topology, np.empty(0, DEMAND_DTYPE)), self.deployment.directory / "scenario")
        await self.deployment.initialize(self.deployment.directory / "scenario", f"--frontend={host}:7200", *options)

    async def start_cluster(
        self, cpus: Sequence[int], *options: str, measured_node: str = "edge", source_directory: str = ""
    ) -> psutil.Process:
        """`measured_node` runs the package in `source_directory`, if that is set. It needs the same protocols."""
        deployment, nodes = self.deployment, [*self.origins, "edge", *self.children]
        for planner in deployment.planners:
            deployment.start_process(planner, "--first-start")
        for name in {"frontend-1", *nodes} - {measured_node}:
            deployment.start_process(name)
        with self.pin_to(cpus), patch.dict(os.environ, {"PYTHONPATH": source_directory} if source_directory else {}):
            deployment.start_process(measured_node, *options)
        await deployment.wait_until_ready(*deployment.planners, *nodes)
        return psutil.Process(deployment.get_pid(measured_node))

    async def publish_to_origins(self) -> None:
        for origin, channels in self.origins.items():
            await self.start_publisher(self.get_server(origin, self.deployment.tokens.publish), channels)

    async def describe_errors(self, node: str) -> str:
        url, connector = (
            f"{self.deployment.get_url(node)}/metrics",
            aiohttp.TCPConnector(ssl=self.deployment.ssl_context),
        )
        async with aiohttp.ClientSession(connector=connector) as session, session.get(url) as response:
            pattern = r"^relaytree_((?:viewer_ends|http_errors|shed_channels|link_failures)_total.*)"
            return ", ".join(re.findall(pattern, await response.text(), re.MULTILINE))

    def get_server(self, node: str, token: str | None = None) -> Relaytree:
        deployment = self.deployment
        address = split_address(deployment.get_url(node).partition("//")[2])
        authority_path = deployment.config_directory / "ca.pem" if deployment.config.http_tls else None
        return Relaytree(address, token or deployment.tokens.view, authority_path)

    async def start_publisher(self, server: Relaytree | Nats | Nginx, channels: range) -> None:
        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(server.address) == 0

        await wait_until(is_listening)
        self.start_process(publish_channels, server, channels)

    def start_process(self, function, *arguments: object) -> multiprocessing.Process:
        process = _CONTEXT.Process(target=function, args=arguments)
        process.start()
        self.stack.callback(process.kill)
        return process

    async def create_audience(self, process_count: int, niceness: int = 0) -> "Audience":
        executors = [
            self.stack.enter_context(ProcessPoolExecutor(1, _CONTEXT, os.nice, (niceness,)))
            for _ in range(process_count)
        ]
        await asyncio.gather(*(asyncio.wrap_future(each.submit(run_viewers, Job([], 0, 0))) for each in executors))
        return Audience(executors)


class Audience:
    """Viewer processes that have started already, so that their requests are on time."""

    def __init__(self, executors: list[ProcessPoolExecutor]) -> None:
        self._executors = executors

    def start_viewers(
        self, requests: list[Request], ramp_s: float, warm_up_s: float, duration_s: float, should_retry: bool = False
    ) -> None:
        """Spread `requests` over `ramp_s`. Rates are measured from `warm_up_s` after the call, for `duration_s`."""
        now_s, count, self._duration_s = time.monotonic(), len(self._executors), duration_s
        probe_interval = max(len(requests) // PROBE_COUNT, 1) | 1
        rows = [
            (now_s + ramp_s * index / len(requests), request, index % probe_interval == 0)
            for index, request in enumerate(requests)
        ]
        jobs = [
            Job(rows[index::count], now_s + warm_up_s, now_s + warm_up_s + duration_s, should_retry)
            for index in range(count)
        ]
        self._futures = [each.submit(run_viewers, job) for each, job in zip(self._executors, jobs, strict=True)]

    async def collect_outcomes(self) -> None:
        results = await asyncio.gather(*map(asyncio.wrap_future, self._futures))
        self.outcomes: list[Outcome] = [outcome for outcomes in results for outcome in outcomes]

    def count_served(self) -> int:
        """Return the viewers that received their full rate, within the error of one keyframe."""
        size_bytes = CHANNEL.bitrate_kbps * 125 * self._duration_s - 2 * CHANNEL.keyframe_size_bytes
        return sum(outcome.is_streaming and outcome.size_bytes > size_bytes for outcome in self.outcomes)

    def compute_delays_ms(self, start_time_s: float, end_time_s: float) -> np.ndarray:
        """Return the median, the 99th percentile and the maximum for the frames that were sent between the times."""
        delays_s = [
            delay_s for each in self.outcomes for time_s, delay_s in each.delays if start_time_s <= time_s < end_time_s
        ]
        return np.percentile(delays_s or [np.nan], [50, 99, 100]) * 1000

    def format_delays(self, start_time_s: float, end_time_s: float) -> str:
        return "delay p50 {:.0f}, p99 {:.0f}, max {:.0f} ms".format(*self.compute_delays_ms(start_time_s, end_time_s))

    def format_answers(self) -> str:
        outcomes = self.outcomes
        statuses = dict(Counter(status for each in outcomes for status in each.statuses))
        refusals = Counter(message for each in outcomes for message in each.refusals)
        times_s = [time_s for each in outcomes for time_s in each.answer_times_s or [np.inf]] or [np.nan]
        return (
            f"{self.count_served()} of {len(outcomes)} at full rate, {sum(each.has_ended for each in outcomes)} ended, "
            f"statuses {statuses}, answers p50 {np.median(times_s):.2f}, max {max(times_s):.2f} s, "
            f"{sum(each.statuses[:1] == [200] and each.answer_times_s[0] < 2 for each in outcomes)} started within 2 s"
        ) + "".join(f'\n    {count} times "{message}"' for message, count in refusals.most_common(3))


@contextlib.asynccontextmanager
async def open_harness(load_cpus: Sequence[int]) -> AsyncIterator[Harness]:
    os.sched_setaffinity(0, load_cpus)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        yield Harness(stack.enter_context(contextlib.closing(Deployment(directory))), stack, load_cpus)


def draw_channels(viewer_count: int, channel_count: int, seed: int = 1) -> list[int]:
    """Give every channel one viewer, and draw the others from Zipf(1.1)."""
    generator, weights = np.random.default_rng(seed), np.arange(1, channel_count + 1) ** -1.1
    drawn = generator.choice(channel_count, max(viewer_count - channel_count, 0), p=weights / weights.sum())
    return generator.permutation([*range(channel_count), *drawn])[:viewer_count].tolist()


async def measure_cpu(process: psutil.Process, duration_s: float) -> list[float]:
    """Return the cores that `process` uses, and then those of each of its children."""
    processes = [process, *process.children()]
    for each in processes:
        each.cpu_percent()
    await asyncio.sleep(duration_s)
    return [each.cpu_percent() / 100 for each in processes]


def format_usage(process: psutil.Process, cores: list[float]) -> str:
    size_mib = sum(each.memory_info().rss for each in (process, *process.children())) >> 20
    return f"{sum(cores):.2f} cores ({' '.join(f'{each:.2f}' for each in cores)}), {size_mib} MiB"
