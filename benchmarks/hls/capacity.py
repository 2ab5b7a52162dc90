"""The CPU time of an edge with low-latency HLS viewers over HTTPS, and of nginx with static files of the same sizes.

python -m benchmarks.hls.capacity --cpus 0-3 --load-cpus 4-31 --viewers 2100 --channels 400 --children 40
python -m benchmarks.hls.capacity --cpus 0-1 --load-cpus 4-7 --viewers 600 --channels 1 --nginx
"""

import argparse
import asyncio
import itertools
import math
import re
import ssl
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import numpy as np
import psutil
import uvloop

from benchmarks.edge.harness import Harness, draw_channels, format_usage, measure_cpu, open_harness
from benchmarks.edge.servers import CHANNEL, Relaytree
from relaytree.client import Frame
from relaytree.runtime.config import IDENTITY_FILE
from relaytree.runtime.limits import raise_descriptor_limit
from relaytree.testbed.load.transport_stream import encode_frames

PART_DURATION_S, RAMP_S, WARM_UP_S, DURATION_S = 0.2, 15, 25, 10
CHILD_CHANNEL_COUNT = 40
CLIP_DURATION_S = 60
_HINT = re.compile(rb'HINT:TYPE=PART,URI="(\d+)\.(\d+)\.ts"')


async def create_chunks() -> list[bytes]:
    """Return a clip of `CLIP_DURATION_S` at the rate of `CHANNEL`, with its MPEG-TS overhead."""

    async def generate_frames():
        size_bytes = 0.97 * CHANNEL.keyframe_size_bytes
        for index in range(round(CLIP_DURATION_S * CHANNEL.fps)):
            is_keyframe = not index % CHANNEL.frames_per_keyframe
            yield Frame(b"\x55" * int(size_bytes / (1 if is_keyframe else CHANNEL.keyframe_ratio)), is_keyframe)

    return [chunk async for chunk in encode_frames(generate_frames(), 1 / CHANNEL.fps)]


def publish_clip(server: Relaytree, channels: range) -> None:
    """Keyframes and parts are spread evenly over the channels."""
    chunks = [b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in asyncio.run(create_chunks())]
    connections, start_time_s = {}, time.monotonic()
    for number in range(len(chunks)):
        for channel in channels:
            if (index := number - 7 * channel % CHANNEL.frames_per_keyframe) == 0:
                connections[channel] = server.open_publisher(channel, "stream.ts")
            if index >= 0:
                connections[channel].sendall(chunks[index])
        time.sleep(max(0.0, start_time_s + (number + 1) / CHANNEL.fps - time.monotonic()))


class Connection(asyncio.BufferedProtocol):
    """One request at a time. Only the start of a body is kept."""

    _buffer = memoryview(bytearray(1 << 18))

    def connection_made(self, transport) -> None:
        self._transport = transport

    def get_buffer(self, _size_hint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, size: int) -> None:
        if self._missing_size is None:
            self._data += self._buffer[: min(size, 8192)]
            head = self._data.partition(b"\r\n\r\n")[0]
            self._missing_size = len(head) + 4 + int(head.partition(b"Content-Length: ")[2].split()[0])
        self._missing_size -= size
        if not (self._missing_size or self._response.cancelled()):
            self._response.set_result(self._data)

    async def fetch(self, target: bytes) -> bytes:
        self._data, self._missing_size, self._response = b"", None, asyncio.get_running_loop().create_future()
        self._transport.write(b"GET %b HTTP/1.1\r\nHost: edge\r\nUser-Agent: benchmark\r\n\r\n" % target)
        return await self._response


async def watch_channel(server: Relaytree, context, channel: int | None, start_time_s: float, records: list) -> None:
    """Record the time and the duration of each part's transfer. Without `channel`, read nginx's files instead."""
    await asyncio.sleep(start_time_s - time.monotonic())
    while True:
        transport, connection = await asyncio.get_running_loop().create_connection(
            Connection, *server.address, ssl=context
        )
        base, query = b"/", b""
        if channel is not None:
            index = await connection.fetch(f"/v1/channels/c{channel}/index.m3u8?token={server.token}".encode())
            if (match := re.search(rb"\.\./\.\.(/hls/.*/)media", index)) is None:
                transport.close()
                await asyncio.sleep(1)
                continue
            base = b"/v1" + match[1]
        name = None
        while hint := _HINT.search(await connection.fetch(base + b"media.m3u8" + query)):
            list_time_s = time.monotonic()
            if name is not None and (await connection.fetch(base + name))[9:12] == b"200":
                records.append((list_time_s, time.monotonic() - list_time_s))
            name, query = b"%b.%b.ts" % hint.groups(), b"?_HLS_msn=%b&_HLS_part=%b" % hint.groups()
            if channel is None:  # All viewers of a channel are woken together.
                await asyncio.sleep(PART_DURATION_S - time.monotonic() % PART_DURATION_S + 0.002)
        transport.close()


def run_viewers(server: Relaytree, viewers: list[tuple[float, int | None]], end_time_s: float) -> list:
    async def run_tasks() -> None:
        context = ssl.create_default_context(cafile=server.authority_path)
        context.check_hostname = False
        tasks = [
            asyncio.create_task(watch_channel(server, context, channel, time_s, records)) for time_s, channel in viewers
        ]
        for task in (await asyncio.wait(tasks, timeout=end_time_s - time.monotonic()))[0]:
            task.result()

    records = []
    uvloop.run(run_tasks())
    return records


async def measure_server(server: Relaytree, process: psutil.Process, channels: list, process_count: int) -> str:
    with ProcessPoolExecutor(process_count, get_context("spawn")) as executor:
        start_time_s = time.monotonic() + 3
        viewers = [(start_time_s + RAMP_S * index / len(channels), channel) for index, channel in enumerate(channels)]
        end_time_s = start_time_s + WARM_UP_S + DURATION_S
        futures = [
            asyncio.wrap_future(executor.submit(run_viewers, server, viewers[index::process_count], end_time_s))
            for index in range(process_count)
        ]
        await asyncio.sleep(end_time_s - DURATION_S - time.monotonic())
        usage = format_usage(process, cores := await measure_cpu(process, DURATION_S))
        records = [record for result in await asyncio.gather(*futures) for record in result]
    durations_s = [duration_s for time_s, duration_s in records if time_s >= end_time_s - DURATION_S]
    rate, expected_rate = len(durations_s) / DURATION_S, len(channels) / PART_DURATION_S
    return (
        f"{rate:.0f} of {expected_rate:.0f} parts/s, p99 {1000 * np.percentile(durations_s or [math.nan], 99):.0f} ms "
        f"after their listing; {usage}; {rate / sum(cores):.0f} parts per CPU second, each with its playlist"
    )


def start_nginx(harness: Harness, cpus: list[int], part_size_bytes: int) -> tuple[Relaytree, psutil.Process]:
    deployment = harness.deployment
    directory, identity_path = deployment.directory, deployment.config_directory / "processes/edge" / IDENTITY_FILE
    (directory / "media.m3u8").write_text("#" * 1300 + '\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI="1.1.ts"\n')
    (directory / "1.1.ts").write_bytes(bytes(part_size_bytes))
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid; error_log stderr;
        events {{ worker_connections 16384; }}
        http {{
            access_log off; open_file_cache max=16; keepalive_requests 1000000; output_buffers 1 256k;
            server {{
                listen {deployment.host}:7443 ssl; root {directory}; ssl_buffer_size 256k;
                ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
                ssl_certificate {identity_path}; ssl_certificate_key {identity_path};
            }}
        }}
    """)
    with harness.pin_to(cpus):
        process = subprocess.Popen(["nginx", "-e", "stderr", "-p", directory, "-c", directory / "nginx.conf"])
    harness.stack.callback(process.kill)
    return Relaytree((deployment.host, 7443), "", deployment.config_directory / "ca.pem"), psutil.Process(process.pid)


def parse_cpus(text: str) -> list[int]:
    first, _, last = text.partition("-")
    return list(range(int(first), int(last or first) + 1))


async def run_benchmark(options: argparse.Namespace) -> None:
    raise_descriptor_limit()
    async with open_harness(options.load_cpus) as harness:
        await harness.create_cluster(options.channels, options.children)
        process = await harness.start_cluster(options.cpus)
        relayed = await harness.create_audience(2) if options.children else None
        for origin, channels in harness.origins.items():
            server = harness.get_server(origin, harness.deployment.tokens.publish)
            harness.start_process(publish_clip, server, channels)
        await asyncio.sleep(8)
        channels, process_count = draw_channels(options.viewers, options.channels), len(options.load_cpus)
        if relayed is not None:
            channel_cycle = itertools.cycle(range(options.channels // 2, options.channels))
            servers = [
                server for server in map(harness.get_server, harness.children) for _ in range(CHILD_CHANNEL_COUNT)
            ]
            requests = [server.create_request(next(channel_cycle)) for server in servers]
            relayed.start_viewers(requests, RAMP_S / 2, WARM_UP_S + 3, DURATION_S, should_retry=True)
        print("relaytree:", await measure_server(harness.get_server("edge"), process, channels, process_count))
        if relayed is not None:
            await relayed.collect_outcomes()
            print(f"relay duty: {relayed.count_served()} of {len(requests)} streams at full rate")
        print("errors:", await harness.describe_errors("edge"))
        if options.nginx:
            part_size_bytes = round(sum(map(len, await create_chunks())) * PART_DURATION_S / CLIP_DURATION_S)
            server, process = start_nginx(harness, options.cpus, part_size_bytes)
            print("nginx:", await measure_server(server, process, [None] * options.viewers, process_count))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cpus", type=parse_cpus, required=True, help="of the edge, as FIRST-LAST")
    parser.add_argument("--load-cpus", type=parse_cpus, required=True, help="of all other processes")
    parser.add_argument("--viewers", type=int, default=600)
    parser.add_argument("--channels", type=int, default=1)
    parser.add_argument(
        "--children", type=int, default=0, help=f"edges to which it relays {CHILD_CHANNEL_COUNT} channels"
    )
    parser.add_argument("--nginx", action="store_true", help="also measure nginx")
    asyncio.run(run_benchmark(parser.parse_args()))
