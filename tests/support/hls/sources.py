"""A small network with video, a program and radio, and real MPEG-TS for its channels."""

import asyncio
import subprocess
import time
from pathlib import Path
from urllib.parse import quote

import aiohttp
import numpy as np

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.node.ingest.mpegts import TransportStreamSegmenter

FFMPEG = ("ffmpeg", "-nostdin", "-loglevel", "error")
FPS = 25
EDGES = ("edge-1", "edge-2", "edge-3")
VIDEO_OPTIONS = "-c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -b:v 300k -c:a aac -b:a 48k"
HEVC_OPTIONS = (
    "-c:v libx265 -preset ultrafast -x265-params keyint=50:scenecut=0:log-level=none -b:v 300k -c:a aac -b:a 48k"
)


def create_scenario(
    viewer_egress_mbps=None, bitrate_kbps=450, fps=FPS, keyframe_interval_s=2, trunk_capacity_mbps=400
) -> Scenario:
    """Both origins reach the metro of `EDGES` only through a transit site. Each has demand for the first channel."""
    sites = tuple(Site(name, 0.5, 0.01) for name in ("east", "west", "transit", "metro"))
    nodes = (
        Node("origin-1", 0, "origin", 400),
        Node("origin-2", 1, "origin", 400),
        *(Node(f"relay-{number}", 2, "edge", 400) for number in (1, 2)),
        *(Node(name, 3, "edge", 400, viewer_egress_mbps=viewer_egress_mbps) for name in EDGES),
    )
    trunks = tuple(
        Trunk(*pair, 8, 1, trunk_capacity_mbps) for ends in ((0, 2), (1, 2), (2, 3)) for pair in (ends, ends[::-1])
    )
    channels = (
        Channel("records", 0, 200, FPS, 1, 4),
        Channel("news", 0, bitrate_kbps, fps, keyframe_interval_s, 8, backup_origin=1),
        Channel("sport-high", 0, bitrate_kbps, FPS, keyframe_interval_s, 8, backup_origin=1, program="sport"),
        Channel("sport-low", 0, 250, FPS, keyframe_interval_s, 8, backup_origin=1, program="sport"),
        Channel("radio 1", 0, 160, 5, 1, 1),
    )
    demand = np.zeros(len(EDGES), DEMAND_DTYPE)
    demand["edge"], demand["viewers"] = range(len(nodes) - len(EDGES), len(nodes)), 1
    return Scenario(Topology(sites, nodes, trunks, channels), demand)


def encode_clip(path: Path, duration_s: float, options=VIDEO_OPTIONS, size="320x180", fps=FPS) -> Path:
    inputs = f"-f lavfi -i testsrc2=size={size}:rate={fps} -f lavfi -i anoisesrc=seed=1 -t {duration_s}"
    subprocess.run([*FFMPEG, *inputs.split(), *options.split(), "-f", "mpegts", path], check=True)
    return path


def split_clip(path: Path) -> list:
    """Return the frames into which an origin cuts the clip, if it arrives at once."""
    segmenter = TransportStreamSegmenter(lambda: 0.0)
    return segmenter.parse_chunk(path.read_bytes()) + segmenter.close_stream()


def read_first_decoding_time_s(data: bytes) -> float:
    return TransportStreamSegmenter(lambda: 0.0).parse_chunk(data)[0].decoding_time_s


def get_index_url(cluster, edge: str, name: str, collection="channels") -> str:
    return f"{cluster.urls[edge]}/v1/{collection}/{quote(name)}/index.m3u8?token={cluster.tokens['view']}"


def get_publisher_url(cluster, origin: str, channel: str) -> str:
    return f"{cluster.urls[origin]}/v1/channels/{quote(channel)}/stream.ts?token={cluster.tokens['publish']}"


async def publish_clip(url: str, path: Path, send_times_s: list[float] | None = None) -> None:
    """Send the clip in real time, and append each picture's Unix time. Unlike ffmpeg, it works on virtual time."""

    async def generate_chunks():
        start_time_s = None
        for frame in split_clip(path):
            if frame.decoding_time_s is not None:
                start_time_s = start_time_s or time.monotonic() - frame.decoding_time_s
                await asyncio.sleep(start_time_s + frame.decoding_time_s - time.monotonic())
                if send_times_s is not None:
                    send_times_s.append(time.time())
            yield frame.payload

    async with aiohttp.request("PUT", url, data=generate_chunks(), timeout=aiohttp.ClientTimeout()) as response:
        response.raise_for_status()
