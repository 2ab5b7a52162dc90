"""Unauthenticated and badly framed input at each listener: python -m benchmarks.floods [--tls] [CASE...]

Each case floods one listener of a deployment on loopback, while a viewer watches one channel and others join.
"""

import argparse
import asyncio
import contextlib
import gc
import multiprocessing
import os
import ssl
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import uvloop

from relaytree.client import Client, RequestError
from relaytree.model.records import RECORD_HEADER, RecordKind
from relaytree.runtime.config import load_process_config
from relaytree.runtime.limits import raise_descriptor_limit
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

DURATION_S, JOIN_COUNT = 10, 8
CHANNELS = [f"c{index}" for index in range(JOIN_COUNT + 2)]
NETWORK = SmallNetwork(
    ["origin,cloud,origin,1000", "edge,metro,edge,1000"],
    ["cloud,metro,1,0.5,1000"],
    [f"{channel},origin,200,25,0.04,1" for channel in CHANNELS],
)
UPLOAD = b"PUT /v1/channels/c1/frames?token=%b HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"
SMALL_CHUNKS = b"1\r\nx\r\n" * (1 << 20)


class Flood(NamedTuple):
    process: str
    is_http: bool
    connection_count: int
    data: bytes
    is_repeated: bool = False  # After each answer, on the same connection.


def list_floods(publish_token: str) -> dict[str, Flood]:
    header = RECORD_HEADER.pack(RecordKind.FRAME, 1, 4 << 20, 0, 0)
    publication = UPLOAD % publish_token.encode() + b"%x\r\n%b\r\n" % (len(header), header) + 4 * SMALL_CHUNKS
    headers = b"GET /healthz HTTP/1.1\r\n" + b"".join(b"X-%d: %b\r\n" % (index, b"a" * 8000) for index in range(3))
    floods = {"publisher-chunks": Flood("origin", True, 1, publication)}
    for name in ("origin", "edge"):
        floods[f"{name}-chunks"] = Flood(name, True, 64, UPLOAD % b"" + SMALL_CHUNKS)
        floods[f"{name}-headers"] = Flood(name, True, 14_000, headers)
        floods[f"{name}-polls"] = Flood(name, True, 14_000, b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n", True)
    for name in ("origin", "frontend-1", "planner-1"):
        floods[f"{name}-garbage"] = Flood(name, False, 500, bytes(1000))
        floods[f"{name}-silence"] = Flood(name, False, 14_000, b"\x16")
    return floods


async def send_flood(flood: Flood, host: str, port: int, context: ssl.SSLContext | None) -> None:
    async def repeat_connections() -> None:
        while True:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(host, port, ssl=context)
                try:
                    while not writer.is_closing():
                        writer.write(flood.data)
                        if not await reader.read(1 << 16) or not flood.is_repeated:
                            break
                    await reader.read()
                finally:
                    writer.transport.abort()

    gc.disable()
    await asyncio.gather(*(repeat_connections() for _ in range(flood.connection_count)))


def run_flood(flood: Flood, host: str, port: int, authority_path: Path | None) -> None:
    uvloop.run(send_flood(flood, host, port, authority_path and ssl.create_default_context(cafile=authority_path)))


def read_usage(pid: int) -> tuple[float, int]:
    """Return the CPU time in seconds and the resident memory in MiB."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) >> 8


async def measure_flood(deployment: Deployment, flood: Flood) -> str:
    delays_s, refusal_count, edge_url = [0.0], 0, deployment.get_url("edge")

    async def watch_channel() -> None:
        async with client.subscribe(edge_url, "c0") as subscription:
            async for record in subscription:
                delays_s.extend([time.time() - record.origin_time_us / 1e6] * (record.kind == RecordKind.FRAME))

    config, pid = load_process_config(deployment.config_directory, flood.process), deployment.get_pid(flood.process)
    port = int((config.http_address if flood.is_http else config.address).rpartition(":")[2])
    authority_path = deployment.config_directory / "ca.pem" if flood.is_http and deployment.config.http_tls else None
    arguments = flood, deployment.host, port, authority_path
    sender = multiprocessing.get_context("spawn").Process(target=run_flood, args=arguments)
    async with Client(deployment.tokens.view, deployment.ssl_context) as client:
        viewer = asyncio.create_task(watch_channel())
        sender.start()
        try:
            await asyncio.sleep(2)
            start_cpu_time_s, start_time_s = read_usage(pid)[0], time.monotonic()
            for channel in CHANNELS[2:]:
                await asyncio.sleep(DURATION_S / JOIN_COUNT)
                try:
                    async with asyncio.timeout(2.5), client.subscribe(edge_url, channel):
                        pass
                except (RequestError, OSError):
                    refusal_count += 1
            cpu_time_s, memory_mib = read_usage(pid)
        finally:
            sender.kill()
        cpu_share = (cpu_time_s - start_cpu_time_s) / (time.monotonic() - start_time_s)
        stream = f"worst delay {1000 * max(delays_s):.0f} ms" if viewer.cancel() else "the stream ended"
    return f"CPU {cpu_share:.0%}, {memory_mib} MiB, {refusal_count} of {JOIN_COUNT} joins failed, {stream}"


async def run_case(name: str, options: list[str]) -> None:
    with tempfile.TemporaryDirectory() as directory, contextlib.closing(Deployment(Path(directory))) as deployment:
        scenario_directory = NETWORK.write_scenario_files(deployment)
        await deployment.initialize(scenario_directory, f"--frontend={deployment.host}:7200", *options)
        for process in (*deployment.planners, "frontend-1", "origin", "edge"):
            deployment.start_process(process, *["--first-start"] * (process in deployment.planners))
        await deployment.wait_until_ready("origin", "edge")
        async with contextlib.AsyncExitStack() as stack:
            for channel in ("c0", *CHANNELS[2:]):
                await stack.enter_async_context(deployment.publish_frames("origin", channel))
            print(
                f"{name}: {await measure_flood(deployment, list_floods(deployment.tokens.publish)[name])}", flush=True
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("cases", nargs="*", default=list(list_floods("")))
    arguments = parser.parse_args()
    raise_descriptor_limit()
    for name in arguments.cases:
        uvloop.run(run_case(name, ["--data-tls", "--http-tls"] * arguments.tls))


if __name__ == "__main__":
    main()
