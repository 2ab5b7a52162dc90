"""The CPU time of a join and of a departure, on real processes: python -m benchmarks.joins

An origin sends small frames through a relay, which has a viewer of every channel, to an edge. Rounds of viewers join
the edge and leave again. A round's cost is its CPU time less that of the steady periods before and after it. The edge
gets the first CPU of the affinity mask, the relay the second, and all other processes the rest.

| case    | request                                                                  |
| ------- | ------------------------------------------------------------------------ |
| join    | for a channel that the edge lacks                                        |
| resume  | the same, with an `after` that is three frames old                       |
| viewer  | for a channel that the edge receives                                     |
| refusal | with an invalid parameter, which is refused before it reaches a channel  |
| limit   | to a server that only accepts, parses and answers, with the same library |
"""

import asyncio
import contextlib
import os
import random
import re
import ssl
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import Annotated
from unittest.mock import patch

import psutil
import typer
import uvloop
from aiohttp.base_protocol import BaseProtocol
from aiohttp.http import HttpRequestParser

from benchmarks.edge.harness import Harness, open_harness
from benchmarks.edge.servers import Relaytree
from relaytree.model.records import RECORD_HEADER, RecordKind
from relaytree.model.topology import Channel
from relaytree.runtime.config import get_process_directory
from relaytree.runtime.limits import raise_descriptor_limit
from tests.support.waiting import wait_until

CPUS = sorted(os.sched_getaffinity(0))
RELAY, EDGE = "edge", "child-0"  # The harness's names.
STEADY_DURATION_S, SETTLING_DURATION_S = 2.0, 2.0
LIMIT_PORT = 8999
PUBLISHERS_PER_S = 100


def publish_small_frames(server: Relaytree, channel_count: int, channel: Channel) -> None:
    raise_descriptor_limit()
    frames = [server.encode_frame(0, 0, is_key, bytes(int(channel.frame_size_bytes))) for is_key in (False, True)]
    connections, time_s, number = [], time.monotonic(), 0
    while True:
        for index in range(channel_count):
            if index == len(connections) and index < PUBLISHERS_PER_S * (1 + number / channel.fps):
                connections.append(server.open_publisher(index))
            time_s += 1 / channel.fps / channel_count
            if (wait_s := time_s - time.monotonic()) > 0.002:
                time.sleep(wait_s)
            if index < len(connections):
                connections[index].sendall(frames[(number + index) % channel.frames_per_keyframe == 0])
        number += 1


def serve_bare_requests(host: str, identity_path: Path | None) -> None:
    class BareProtocol(asyncio.Protocol):
        def connection_made(self, transport) -> None:
            self.transport = transport

        def data_received(self, data: bytes) -> None:
            loop = asyncio.get_running_loop()
            HttpRequestParser(BaseProtocol(loop), loop, len(data)).feed_data(data)
            self.transport.write(b"HTTP/1.1 200 OK\r\n\r\n" + RECORD_HEADER.pack(RecordKind.FRAME, 0, 0, 1, 0))

    async def serve_forever() -> None:
        context = None
        if identity_path is not None:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.num_tickets = 0
            context.load_cert_chain(identity_path)
        server = await asyncio.get_running_loop().create_server(BareProtocol, host, LIMIT_PORT, ssl=context)
        await server.serve_forever()

    uvloop.run(serve_forever())


class Viewer(asyncio.Protocol):
    def __init__(self, target: str) -> None:
        self._target, self._buffer, self.status, self.sequence, self.is_closed = target, bytearray(), 0, 0, False

    def connection_made(self, transport) -> None:
        self.transport = transport
        transport.write(f"GET {self._target} HTTP/1.0\r\n\r\n".encode())

    def data_received(self, data: bytes) -> None:
        buffer = self._buffer
        buffer += data
        if not self.status and (end := buffer.find(b"\r\n\r\n")) >= 0:
            self.status = int(buffer[9:12])
            del buffer[: end + 4]
        while self.status == 200 and len(buffer) >= RECORD_HEADER.size:
            kind, _, length, sequence, _ = RECORD_HEADER.unpack_from(buffer)
            if len(buffer) < RECORD_HEADER.size + length:
                break
            self.sequence = sequence if kind == RecordKind.FRAME else self.sequence
            if kind == RecordKind.END:
                return
            del buffer[: RECORD_HEADER.size + length]

    def describe_failure(self) -> str:
        return re.sub(r"\d+", "N", self._buffer[self._buffer.rfind(b'{"') :].decode(errors="replace"))

    def connection_lost(self, error: Exception | None) -> None:
        self.is_closed = True


def print_failures(viewers: list[Viewer], kind: str) -> None:
    for message, count in Counter(viewer.describe_failure() for viewer in viewers).most_common(3):
        print(f"{count} {kind} requests have no stream: {message}")


def read_cpu_time_s(process: psutil.Process) -> float:
    paths = [path for each in (process, *process.children()) for path in Path(f"/proc/{each.pid}/task").iterdir()]
    return sum(int((path / "schedstat").read_text().split()[0]) for path in paths) / 1e9


class Benchmark:
    def __init__(self, harness: Harness, rate: float) -> None:
        self._harness, self._deployment, self._rate = harness, harness.deployment, rate
        self.relay_viewers: dict[int, Viewer] = {}
        self.addresses = {name: harness.get_server(name).address for name in (RELAY, EDGE)}
        self.processes = {"edge": psutil.Process(harness.deployment.get_pid(EDGE))}
        self.processes["relay"] = psutil.Process(harness.deployment.get_pid(RELAY))
        self.ssl_context = harness.deployment.ssl_context if harness.deployment.config.http_tls else None
        if self.ssl_context is not None:
            self.ssl_context.set_ecdh_curve("X25519")  # As browsers do. The server pays for the client's choice.

    async def open_viewer(self, node: str, channel: int, query: str = "") -> Viewer:
        viewer = Viewer(f"/v1/channels/c{channel}/frames?token={self._deployment.tokens.view}&viewers=3{query}")
        await asyncio.get_running_loop().create_connection(lambda: viewer, *self.addresses[node], ssl=self.ssl_context)
        return viewer

    async def open_all_viewers(self, node: str, channels: list[int]) -> dict[int, Viewer]:
        """Retry until each has a frame."""
        viewers: dict[int, Viewer] = {}
        while not all(channel in viewers and viewers[channel].sequence for channel in channels):
            for channel in [each for each in channels if each not in viewers or viewers[each].is_closed]:
                viewers[channel] = await self.open_viewer(node, channel)
                await asyncio.sleep(0.004)
            await asyncio.sleep(0.5)
        return viewers

    async def measure_period(self, actions: list, duration_s: float) -> tuple[list[float], float]:
        """Return the CPU time of each process, and the duration. `duration_s` follows the last action."""
        start_times_s = [read_cpu_time_s(process) for process in self.processes.values()]
        start_time_s = time.monotonic()
        for index, action in enumerate(actions):
            await asyncio.sleep(start_time_s + index / self._rate - time.monotonic())
            await action()
        await asyncio.sleep(duration_s)
        times_s = [
            read_cpu_time_s(each) - time_s for each, time_s in zip(self.processes.values(), start_times_s, strict=True)
        ]
        return times_s, time.monotonic() - start_time_s

    async def measure_steady_cores(self) -> list[float]:
        times_s, duration_s = await self.measure_period([], STEADY_DURATION_S)
        return [time_s / duration_s for time_s in times_s]

    async def measure_round(self, actions: list, previous_cores: list[float]) -> tuple[list[float], list[float]]:
        """Return the milliseconds of one action in each process, and the steady cores afterwards."""
        times_s, duration_s = await self.measure_period(actions, SETTLING_DURATION_S)
        cores, ramp_s = await self.measure_steady_cores(), duration_s - SETTLING_DURATION_S
        costs_ms = [
            1000 * (time_s - ramp_s * (before + after) / 2 - SETTLING_DURATION_S * after) / len(actions)
            for time_s, before, after in zip(times_s, previous_cores, cores, strict=True)
        ]
        return costs_ms, cores

    async def start_bare_server(self) -> psutil.Process:
        deployment = self._deployment
        identity_path = get_process_directory(deployment.config_directory, EDGE) / "identity.pem"
        with self._harness.pin_to(CPUS[:1]):
            pid = self._harness.start_process(
                serve_bare_requests, deployment.host, self.ssl_context and identity_path
            ).pid
        self.addresses["limit"] = deployment.host, LIMIT_PORT
        await wait_until(psutil.Process(pid).net_connections)
        return psutil.Process(pid)

    async def run_case(self, case: str, channels: list[int], repeats: int) -> None:
        if case == "limit":
            self.processes["limit"] = await self.start_bare_server()
        costs_ms, cores, viewers = defaultdict(list), await self.measure_steady_cores(), []

        async def open_viewer(channel: int) -> None:
            queries = {"resume": f"&after={self.relay_viewers[channel].sequence - 3}", "refusal": "&start=never"}
            viewers.append(await self.open_viewer(case if case == "limit" else EDGE, channel, queries.get(case, "")))

        async def close_viewer() -> None:
            viewers.pop().transport.close()

        for _ in range(repeats):
            round_ms, cores = await self.measure_round([partial(open_viewer, each) for each in channels], cores)
            costs_ms[case].append(round_ms)
            if case == "refusal":
                assert all(viewer.status == 400 for viewer in viewers)
                viewers.clear()
                continue
            print_failures([viewer for viewer in viewers if viewer.is_closed or not viewer.sequence], case)
            round_ms, cores = await self.measure_round([close_viewer] * len(viewers), cores)
            costs_ms["  departure"].append(round_ms)
        for name, rounds in costs_ms.items():
            columns = [
                f"{process} {statistics.median(values):5.2f} ms ({min(values):5.2f} to {max(values):5.2f}; "
                f"steady {steady:.3f} cores)"
                for process, values, steady in zip(self.processes, zip(*rounds, strict=True), cores, strict=True)
            ]
            print(f"{name:12}", "   ".join(columns), flush=True)
        if case == "limit":
            self.processes.pop("limit").kill()


@contextlib.asynccontextmanager
async def open_cluster(channel_count: int, fps: float, has_tls: bool) -> AsyncIterator[Harness]:
    """Start the publishers, and all processes but the relay and the edge."""
    channel = Channel("", origin=0, bitrate_kbps=10 * fps, fps=fps, keyframe_interval_s=2, keyframe_ratio=1)
    async with open_harness(CPUS[2:] or CPUS) as harness:
        deployment = harness.deployment
        await harness.create_cluster(channel_count, 1, channel_count, ["--data-tls", "--http-tls"] * has_tls, channel)
        for name in (*deployment.planners, "frontend-1", *harness.origins):
            deployment.start_process(name, *["--first-start"] * (name in deployment.planners))
        await deployment.wait_until_ready(*deployment.planners, *harness.origins)
        origin = harness.get_server("origin-0", deployment.tokens.publish)
        harness.start_process(publish_small_frames, origin, channel_count, channel)
        await asyncio.sleep(max(channel_count / PUBLISHERS_PER_S - 8, 0))
        yield harness


@contextlib.asynccontextmanager
async def run_nodes(
    harness: Harness, source: str, worker_count: int, channels: list[int], pair_count: int, rate: float
) -> AsyncIterator[Benchmark]:
    """Run the relay with a viewer of each of `channels`, and the edge with one of the first `pair_count`."""
    deployment = harness.deployment
    for name, cpus in ((EDGE, CPUS[:1]), (RELAY, CPUS[1:2] or CPUS)):
        with harness.pin_to(cpus), patch.dict(os.environ, {"PYTHONPATH": source}):
            deployment.start_process(name, "--viewer-workers", str(worker_count))
    await deployment.wait_until_ready(RELAY, EDGE)
    benchmark = Benchmark(harness, rate)
    benchmark.relay_viewers = await benchmark.open_all_viewers(RELAY, sorted(channels))
    viewers = [
        *benchmark.relay_viewers.values(),
        *(await benchmark.open_all_viewers(EDGE, channels[:pair_count])).values(),
    ]
    print(source, {name: process.pid for name, process in benchmark.processes.items()}, flush=True)
    await asyncio.sleep(SETTLING_DURATION_S)
    yield benchmark
    print_failures([viewer for viewer in viewers if viewer.is_closed], "steady")
    for name in (EDGE, RELAY):
        deployment.kill_process(name)


def main(
    cases: Annotated[list[str], typer.Argument(help="join, resume, viewer, refusal or limit.")],
    pairs: Annotated[int, typer.Option(help="The edge's steady channels.")] = 1400,
    joins: Annotated[int, typer.Option(help="In each round.")] = 300,
    rate: Annotated[float, typer.Option(help="Joins a second.")] = 100,
    repeats: int = 3,
    fps: float = 5,
    viewer_workers: int = 0,
    tls: bool = False,
    source: Annotated[list[str] | None, typer.Option(help="src directories for both nodes, to run in turn.")] = None,
) -> None:
    async def run_cases() -> None:
        channels = random.Random(1).sample(range(pairs + joins), pairs + joins)
        async with open_cluster(len(channels), fps, tls) as harness:
            for directory in source or [""]:
                async with run_nodes(harness, directory, viewer_workers, channels, pairs, rate) as benchmark:
                    for case in cases:
                        await benchmark.run_case(
                            case, channels[:joins] if case == "viewer" else channels[pairs:], repeats
                        )

    raise_descriptor_limit()
    uvloop.run(run_cases())


if __name__ == "__main__":
    typer.run(main)
