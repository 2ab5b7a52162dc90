"""The CPU time of an origin that receives x264 video, as records and as MPEG-TS. Requires ffmpeg and three CPUs.

    python -m benchmarks.ingest [--profile busiest] [--format stream.ts] [--tls] [--duration 6] [--source DIRECTORY]

Each picture is one write. `unwatched` and `dense` exclude forwarding. `busiest` is the load of curlew's busiest origin;
an edge takes every channel, and its viewers verify every byte outside the PAT and the PMT, which may be repeated.
"""

import argparse
import asyncio
import itertools
import os
import socket
import subprocess
import time
from collections import Counter
from typing import NamedTuple

import aiohttp
import msgspec
import uvloop

from benchmarks.edge.harness import Harness, measure_cpu, open_harness
from benchmarks.edge.servers import CHANNEL, Relaytree
from benchmarks.headend import remove_tables
from relaytree.model.records import RecordKind, RecordParser, encode_record
from relaytree.node.ingest.mpegts import Segment, TransportStreamSegmenter

CPUS = sorted(os.sched_getaffinity(0))
FORMATS = "frames", "stream.ts"
WARM_UP_S = 8  # Before and after the viewers join. The origin's memory grows until its HLS history is full.


class Profile(NamedTuple):
    channel_count: int
    fps: int
    is_watched: bool
    bitrate_kbps: float = CHANNEL.bitrate_kbps


PROFILES = {
    "unwatched": Profile(190, 25, is_watched=False),
    "busiest": Profile(189, 40, is_watched=True),
    "dense": Profile(1000, 30, is_watched=False, bitrate_kbps=500),
}


def encode_pictures(profile: Profile) -> list[Segment]:
    fps, video_kbps = profile.fps, profile.bitrate_kbps - 200
    inputs = f"-f lavfi -i testsrc2=size=1280x720:rate={fps} -f lavfi -i sine -t 4"
    encoders = f"-c:v libx264 -preset ultrafast -g {2 * fps} -b:v {video_kbps}k -c:a aac -f mpegts"
    clip = subprocess.run(["ffmpeg", *inputs.split(), *encoders.split(), "-"], check=True, capture_output=True).stdout
    segmenter = TransportStreamSegmenter()
    return [segment for segment in segmenter.parse_chunk(clip) + segmenter.close_stream() if segment.is_picture_start]


def publish_pictures(server: Relaytree, resource: str, profile: Profile, pictures: list[Segment]) -> None:
    """Publish until the process is ended. The channels' frame times and keyframes are spread evenly."""
    bodies = [
        encode_record(RecordKind.FRAME, picture.payload, picture.is_keyframe)
        if resource == "frames"
        else picture.payload
        for picture in pictures
    ]
    chunks = [b"%x\r\n%b\r\n" % (len(body), body) for body in bodies]
    connections = [server.open_publisher(channel, resource) for channel in range(profile.channel_count)]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_time_s = time.monotonic()
    for number in itertools.count():
        for index, connection in enumerate(connections):
            if (wait_s := start_time_s + (number + index / len(connections)) / profile.fps - time.monotonic()) > 0:
                time.sleep(wait_s)
            connection.sendall(chunks[(number + index) % len(chunks)])


async def verify_stream(session: aiohttp.ClientSession, url: str, clip: bytes, record_counts: Counter[int]) -> None:
    """Raise an error unless the payloads, from the first keyframe on, continue `clip` in a loop."""
    parser, offset, looped_clip = RecordParser(), None, 2 * clip
    while (response := await session.get(url)).status == 503:
        response.release()  # A busy origin admits a burst of channels gradually.
        await asyncio.sleep(1)
    async with response:
        response.raise_for_status()
        async for chunk in response.content.iter_any():
            for record in parser.parse_chunk(chunk):
                record_counts[record.kind] += 1
                if record.kind in (RecordKind.GAP, RecordKind.END):
                    raise ValueError(f"a viewer got a record of kind {record.kind}: {record.payload!r}")
                if record.kind != RecordKind.FRAME or (offset is None and not record.is_keyframe):
                    continue
                payload = remove_tables(record.payload)[0]
                offset = looped_clip.index(payload) if offset is None else offset
                if not looped_clip.startswith(payload, offset):
                    raise ValueError(f"frame {record.sequence} differs from the published bytes")
                offset = (offset + len(payload)) % len(clip)
    raise ConnectionResetError("a stream has ended")


async def measure_origin(harness: Harness, profile: Profile, resource: str, arguments: argparse.Namespace) -> str:
    async def count_published_frames() -> int:
        status = await deployment.fetch_document("origin-0", "/v1/status")
        return sum(publisher["frame_count"] for publisher in status["publishers"].values())

    deployment, pictures = harness.deployment, encode_pictures(profile)
    channel = msgspec.structs.replace(CHANNEL, fps=profile.fps, bitrate_kbps=profile.bitrate_kbps)
    options = ("--data-tls", "--http-tls") if arguments.tls else ()
    await harness.create_cluster(profile.channel_count, 0, profile.channel_count, options, channel)
    origin = await harness.start_cluster(CPUS[:1], measured_node="origin-0", source_directory=arguments.source)
    server = harness.get_server("origin-0", deployment.tokens.publish)
    harness.start_process(publish_pictures, server, resource, profile, pictures)
    await asyncio.sleep(WARM_UP_S)
    clip, record_counts = remove_tables(b"".join(picture.payload for picture in pictures))[0], Counter()
    connector = aiohttp.TCPConnector(ssl=deployment.ssl_context, limit=0)
    async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as group:
        urls = [
            f"{deployment.get_url('edge')}/v1/channels/c{index}/frames?token={deployment.tokens.view}"
            for index in range(profile.channel_count * profile.is_watched)
        ]
        tasks = [group.create_task(verify_stream(session, url, clip, record_counts)) for url in urls]
        await asyncio.sleep(WARM_UP_S)
        start_count, start_time_s = await count_published_frames(), time.monotonic()
        record_counts.clear()
        cores = sum(await measure_cpu(origin, arguments.duration))
        verified_rate = record_counts[RecordKind.FRAME] / (time.monotonic() - start_time_s)
        published_rate = (await count_published_frames() - start_count) / (time.monotonic() - start_time_s)
        for task in tasks:
            task.cancel()
    picture_rate = profile.fps * profile.channel_count
    if published_rate < 0.97 * picture_rate:
        return f"failed: {published_rate:.0f} of {picture_rate} pictures/s were published, with {cores:.2f} cores"
    return (
        f"{cores:.2f} cores, {cores * 1e6 / picture_rate:.0f} us per picture; {picture_rate} pictures/s, "
        f"{verified_rate:.0f} frames/s verified, {record_counts[RecordKind.LATE]} late records"
    )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--profile", choices=PROFILES, action="append", help="default: all")
    parser.add_argument("--format", choices=FORMATS, action="append", help="default: both")
    parser.add_argument("--tls", action="store_true", help="for publishers and links")
    parser.add_argument("--duration", type=int, default=6)
    parser.add_argument("--source", default="", help="another source tree for the origin")
    arguments = parser.parse_args()
    for name, resource in itertools.product(arguments.profile or PROFILES, arguments.format or FORMATS):
        async with open_harness(CPUS[1:]) as harness:
            result = await measure_origin(harness, PROFILES[name], resource, arguments)
        print(f"{name}, {resource}: {result}", flush=True)


if __name__ == "__main__":
    uvloop.run(main())
