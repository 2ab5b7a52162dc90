"""The CPU time and the delay of an origin that receives a headend's channels, beside MediaMTX and ffmpeg.

    python -m benchmarks.headend [--server relaytree] [--protocol udp] [--channels 190] [--watched N] [--mediamtx PATH]

Each channel is 720p25 at a constant 4 Mbit/s, in evenly paced datagrams of seven packets. The server gets the first
half of the CPUs. Viewers at an edge verify the bytes of the watched channels. The peers forward nothing.
"""

import argparse
import asyncio
import contextlib
import os
import socket
import subprocess
import time
from collections import Counter
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.edge.harness import Harness, measure_cpu, open_harness
from benchmarks.edge.servers import CHANNEL
from relaytree.model.records import RecordKind, RecordParser
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import read_topology, write_scenario
from relaytree.node.ingest.mpegts_packets import PACKET_SIZE
from tests.support.headends import DATAGRAM_SIZE, split_datagrams

CPUS = sorted(os.sched_getaffinity(0))
SERVER_CPUS, LOAD_CPUS = CPUS[: len(CPUS) // 2], CPUS[len(CPUS) // 2 :]
FPS, WARM_UP_S, CLIP_DURATION_S = 25, 8, 50
FIRST_PORT = 10_000 + 500 * (CPUS[0] % 40)  # ffmpeg binds every address, and runs on other CPUs may overlap.
DATAGRAM_INTERVAL_S = DATAGRAM_SIZE * 8 / (CHANNEL.bitrate_kbps * 1000)
SENDER_COUNT = max(1, len(LOAD_CPUS) // 4)
SENDER_CPUS = LOAD_CPUS[:SENDER_COUNT]  # A late sender would count as delay.


def encode_clip() -> bytes:
    inputs = f"-f lavfi -i testsrc2=size=1280x720:rate={FPS} -f lavfi -i sine -t {CLIP_DURATION_S}"
    video = f"-c:v libx264 -preset ultrafast -g {2 * FPS} -b:v 3500k -maxrate 3500k -bufsize 1500k"
    command = f"ffmpeg {inputs} {video} -c:a aac -muxrate {CHANNEL.bitrate_kbps}k -f mpegts -"
    return subprocess.run(command.split(), check=True, capture_output=True).stdout


def get_start_delay_s(channel: int, channel_count: int) -> float:
    """The channels' pictures and keyframes are spread evenly."""
    return channel / channel_count * CHANNEL.keyframe_interval_s * 1.013


def send_channels(clip: bytes, protocol: str, host: str, start_times_s: dict[int, float]) -> None:
    """`start_times_s` has Unix times by port."""
    datagrams, senders, indexes = split_datagrams(clip, protocol), [], [0] * len(start_times_s)
    for port, start_time_s in start_times_s.items():
        senders.append((socket.socket(type=socket.SOCK_DGRAM), start_time_s))
        senders[-1][0].connect((host, port))
    while min(indexes) < len(datagrams):
        for position, (sender, start_time_s) in enumerate(senders):
            end = max(int((time.time() - start_time_s) / DATAGRAM_INTERVAL_S + 1), 0)
            for datagram in datagrams[indexes[position] : end]:
                with contextlib.suppress(ConnectionRefusedError):
                    sender.send(datagram)
            indexes[position] = end
        time.sleep(0.001)


def start_senders(harness: Harness, clip: bytes, protocol: str, first_port: int, channel_count: int) -> list[float]:
    """Return the Unix time of each channel's first datagram."""
    times_s = [time.time() + 3 + get_start_delay_s(channel, channel_count) for channel in range(channel_count)]
    for index in range(SENDER_COUNT):
        ports = dict(list(enumerate(times_s, first_port))[index::SENDER_COUNT])
        with harness.pin_to(SENDER_CPUS):
            harness.start_process(send_channels, clip, protocol, harness.deployment.host, ports)
    return times_s


def start_program(harness: Harness, command: str) -> psutil.Process:
    process = subprocess.Popen(command.split(), stdin=subprocess.DEVNULL, cwd=harness.deployment.directory)
    harness.stack.callback(process.kill)
    return psutil.Process(process.pid)


def start_sources(harness: Harness, clip: bytes, arguments: argparse.Namespace, get_stream_id) -> list[float]:
    """An SRT source is srt-live-transmit behind a UDP sender."""
    if arguments.protocol != "srt":
        return start_senders(harness, clip, arguments.protocol, FIRST_PORT, arguments.channels)
    host = harness.deployment.host
    for channel in range(arguments.channels):
        port = FIRST_PORT + channel * (arguments.server != "mediamtx")
        urls = f"udp://{host}:{FIRST_PORT + 250 + channel} srt://{host}:{port}?streamid={get_stream_id(channel)}"
        start_program(harness, f"srt-live-transmit -q {urls}")
    return start_senders(harness, clip, "udp", FIRST_PORT + 250, arguments.channels)


def remove_tables(data: bytes) -> tuple[bytes, np.ndarray]:
    """Return the other packets and their indexes. The origin repeats the PAT and the PMT before each keyframe."""
    packets = np.frombuffer(data, np.uint8).reshape(-1, PACKET_SIZE)
    indexes = np.flatnonzero(packets[:, 1] & 0x0F | packets[:, 2])  # ffmpeg's PMT has the PID 0x1000.
    return packets[indexes].tobytes(), indexes


async def verify_stream(session: aiohttp.ClientSession, url: str, clip: tuple, start_time_s: float, delays_s: list):
    """Append the time that each frame's first and last byte waited at the origin, and the first's to the viewer."""
    parser, offset, (expected, packet_indexes) = RecordParser(), None, clip
    while (response := await session.get(url)).status == 503:
        response.release()
        await asyncio.sleep(0.5)
    async for chunk in response.content.iter_any():
        for record in parser.parse_chunk(chunk):
            if record.kind in (RecordKind.GAP, RecordKind.END):
                raise ValueError(f"{time.time() - start_time_s:.1f} s after the start, a viewer got {record.payload!r}")
            if record.kind != RecordKind.FRAME or (offset is None and not record.is_keyframe):
                continue
            if not (payload := remove_tables(record.payload)[0]):
                continue
            if offset is None:
                offset = expected.index(payload, int((time.time() - start_time_s - 5) * CHANNEL.bitrate_kbps * 120))
            if not expected.startswith(payload, offset):
                raise ValueError(f"frame {record.sequence} differs from the sent bytes")
            indexes = packet_indexes[offset // PACKET_SIZE], packet_indexes[(offset + len(payload)) // PACKET_SIZE - 1]
            first_s, last_s = (start_time_s + index // 7 * DATAGRAM_INTERVAL_S for index in indexes)
            origin_time_s = record.origin_time_us / 1e6
            delays_s.append((origin_time_s - first_s, origin_time_s - last_s, time.time() - first_s))
            offset += len(payload)
    raise ConnectionResetError(f"a stream with status {response.status} has ended")


async def measure_relaytree(harness: Harness, clip: bytes, arguments: argparse.Namespace) -> tuple[float, str]:
    async def count_frames() -> int:
        status = await deployment.fetch_document("origin-0", "/v1/status")
        return sum(publisher["frame_count"] for publisher in status["publishers"].values())

    deployment, count = harness.deployment, arguments.channels
    await harness.create_cluster(count, 0, count, (), msgspec.structs.replace(CHANNEL, fps=FPS))
    origin = await harness.start_cluster(SERVER_CPUS, measured_node="origin-0")
    topology = read_topology(deployment.directory / "scenario")
    channels = tuple(
        msgspec.structs.replace(channel, input_url=f"{arguments.protocol}://{deployment.host}:{port}")
        for port, channel in enumerate(topology.channels, FIRST_PORT)
    )
    scenario = Scenario(msgspec.structs.replace(topology, channels=channels), np.empty(0, DEMAND_DTYPE))
    write_scenario(scenario, deployment.directory / "next")
    await deployment.operator.run_command("apply", deployment.directory / "next")
    start_times_s, delays_s = start_sources(harness, clip, arguments, lambda _: deployment.tokens.publish), []
    await asyncio.sleep(WARM_UP_S)
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as group:
        tasks, expected = [], remove_tables(clip)
        for channel in range(arguments.watched):
            url = f"{deployment.get_url('edge')}/v1/channels/c{channel}/frames?token={deployment.tokens.view}"
            tasks.append(group.create_task(verify_stream(session, url, expected, start_times_s[channel], delays_s)))
            await asyncio.sleep(0.02)
        await asyncio.sleep(WARM_UP_S)
        start_count = await count_frames()
        delays_s.clear()
        cores = sum(await measure_cpu(origin, arguments.duration))
        frame_rate = (await count_frames() - start_count) / arguments.duration / count
        for task in tasks:
            task.cancel()
    rows, counts = (await deployment.operator.fetch_json("channels"))["inputs"], Counter()
    for row in rows:
        counts += Counter(row["counts"])
    text = f"{frame_rate:.1f} frames/s per channel, {Counter(row['state'] for row in rows)['active']} active, "
    text += f"counts {dict(counts)}, {len(delays_s)} frames verified"
    for name, values in zip(("first byte", "last byte", "to the viewer"), zip(*delays_s, strict=True), strict=False):
        text += "\n    {}: p50 {:.0f}, p99 {:.0f}, max {:.0f} ms".format(
            name, *np.percentile(values, [50, 99, 100]) * 1e3
        )
    return cores, text


async def measure_peer(harness: Harness, clip: bytes, arguments: argparse.Namespace) -> tuple[float, str]:
    directory, host, protocol = harness.deployment.directory, harness.deployment.host, arguments.protocol
    addresses = [f"{host}:{FIRST_PORT + channel}" for channel in range(arguments.channels)]
    if arguments.server == "mediamtx":
        lines = [f"{name}: no" for name in ("rtsp", "rtmp", "hls", "webrtc")] + ["logLevel: error", "paths:"]
        lines[:0] = [f"srtAddress: {addresses[0]}" if protocol == "srt" else "srt: no", f"apiAddress: {host}:9997"]
        for index, address in enumerate(addresses):
            lines.append(f"  c{index}: {{source: {'publisher' if protocol == 'srt' else f'udp+mpegts://{address}'}}}")
        (directory / "mediamtx.yml").write_text("\n".join(["api: yes", *lines]))
        commands = [f"{arguments.mediamtx.resolve()} mediamtx.yml"]
    else:  # The cheapest gateway: it parses nothing, and its output is discarded.
        query = "?mode=listener" * (protocol == "srt")
        command = "ffmpeg -nostdin -loglevel error -f data -i {} -map 0 -c copy -f data -y /dev/null"
        commands = [command.format(f"{protocol}://{address}{query}") for address in addresses]
    with harness.pin_to(SERVER_CPUS):
        processes = [start_program(harness, command) for command in commands]
    await asyncio.sleep(2 + len(processes) / 20)
    start_sources(harness, clip, arguments, lambda channel: f"publish:c{channel}")
    await asyncio.sleep(WARM_UP_S)
    start_s = sum(sum(process.cpu_times()[:2]) for process in processes)
    await asyncio.sleep(arguments.duration)
    cores = (sum(sum(process.cpu_times()[:2]) for process in processes) - start_s) / arguments.duration
    if arguments.server == "ffmpeg":
        return cores, f"{sum(process.io_counters().write_chars > 1e6 for process in processes)} active"
    async with aiohttp.request("GET", f"http://{host}:9997/v3/paths/list?itemsPerPage=1000") as response:
        return cores, f"{sum(path['ready'] for path in (await response.json())['items'])} active"


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--server", choices=("relaytree", "mediamtx", "ffmpeg"), default="relaytree")
    parser.add_argument("--protocol", choices=("udp", "rtp", "srt"), default="udp", help="rtp only for relaytree")
    parser.add_argument("--channels", type=int, default=190, choices=range(1, 251), metavar="COUNT")
    parser.add_argument("--watched", type=int, default=0, help="the channels that the origin also forwards")
    parser.add_argument("--duration", type=int, default=10, choices=range(1, 21), metavar="SECONDS")
    parser.add_argument("--mediamtx", type=Path, default=Path("mediamtx"))
    parser.add_argument("--clip", type=Path, help="a file that keeps the encoded clip between runs")
    arguments = parser.parse_args()
    if arguments.clip and not arguments.clip.exists():
        arguments.clip.write_bytes(encode_clip())
    clip = arguments.clip.read_bytes() if arguments.clip else encode_clip()
    async with open_harness(LOAD_CPUS[SENDER_COUNT:] or LOAD_CPUS) as harness:
        measure_server = measure_relaytree if arguments.server == "relaytree" else measure_peer
        cores, details = await measure_server(harness, clip, arguments)
    usage = f"{cores:.2f} cores, {100 * cores / arguments.channels:.2f}% of a core per channel"
    channels = f"{arguments.watched} of {arguments.channels} watched"
    print(f"{arguments.server}, {arguments.protocol}, {channels}: {usage}; {details}")


if __name__ == "__main__":
    uvloop.run(main())
