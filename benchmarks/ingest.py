"""The CPU time of one origin that receives many channels of x264 video, as records and as MPEG-TS. Requires ffmpeg.

    python -m benchmarks.ingest [--channel-count 190] [--format frames] [--duration 6]

Each picture is one write. No edge watches, so the figure excludes forwarding.
"""

import argparse
import asyncio
import itertools
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from relaytree.model.records import RecordKind, encode_record
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.node.ingest.mpegts import TransportStreamSegmenter
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.cluster.launcher import start_cluster

FPS, BITRATE_KBPS, WARM_UP_S = 25, 4000, 4
FORMATS = "frames", "stream.ts"


def encode_chunks(resource: str) -> list[bytes]:
    """Return one HTTP chunk for each picture of a clip."""
    inputs = f"-f lavfi -i testsrc2=size=1280x720:rate={FPS} -f lavfi -i sine -t 4"
    encoders = f"-c:v libx264 -preset ultrafast -g {2 * FPS} -b:v {BITRATE_KBPS - 200}k -c:a aac -f mpegts"
    clip = subprocess.run(["ffmpeg", *inputs.split(), *encoders.split(), "-"], check=True, capture_output=True).stdout
    bodies = [
        payload if resource == "stream.ts" else encode_record(RecordKind.FRAME, payload, is_keyframe)
        for payload, is_keyframe, *_ in TransportStreamSegmenter().parse_chunk(clip)
    ]
    return [b"%x\r\n%b\r\n" % (len(body), body) for body in bodies]


def measure_origin(cluster: LocalCluster, resource: str, duration_s: int) -> None:
    chunks, url, connections = encode_chunks(resource), urlsplit(cluster.urls["origin"]), []
    origin = psutil.Process(cluster.file.select_processes("origin")[0].pid)
    with ExitStack() as stack:
        for channel in cluster.topology.channels:
            connections.append(stack.enter_context(socket.create_connection((url.hostname, url.port))))
            connections[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            target = f"/v1/channels/{channel.name}/{resource}?token={cluster.tokens['publish']}"
            connections[-1].sendall(f"PUT {target} HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n".encode())
        start_time_s, start_cpu_s = time.monotonic(), 0.0
        for frame_index, index in itertools.product(range((WARM_UP_S + duration_s) * FPS), range(len(connections))):
            if (frame_index, index) == (WARM_UP_S * FPS, 0):
                start_cpu_s = sum(origin.cpu_times()[:2])
            if (delay_s := start_time_s + (frame_index + index / len(connections)) / FPS - time.monotonic()) > 0:
                time.sleep(delay_s)
            connections[index].sendall(chunks[(frame_index + index) % len(chunks)])
        share = (sum(origin.cpu_times()[:2]) - start_cpu_s) / duration_s
    print(f"{resource}: {share:.0%} of a core, {share * 1e6 / FPS / len(connections):.0f} us per picture", flush=True)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--channel-count", type=int, default=190)
    parser.add_argument("--format", choices=FORMATS, action="append", help="default: both")
    parser.add_argument("--duration", type=int, default=6)
    arguments = parser.parse_args()
    topology = Topology(
        (Site("cloud", 0.5, 0.01), Site("metro", 0.5, 0.01)),
        (Node("origin", 0, "origin", 10_000), Node("edge", 1, "edge", 10_000)),
        (Trunk(0, 1, 5.0, 0.1, 10_000),),
        tuple(Channel(f"channel-{index}", 0, BITRATE_KBPS, FPS, 2, 8) for index in range(arguments.channel_count)),
    )
    with tempfile.TemporaryDirectory() as directory:
        async with start_cluster(topology, Path(directory) / "cluster") as cluster:
            for resource in arguments.format or FORMATS:
                await asyncio.to_thread(measure_origin, cluster, resource, arguments.duration)


if __name__ == "__main__":
    asyncio.run(main())
