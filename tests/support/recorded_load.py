"""Hand-written topologies, and publishers and viewers that record what a cluster of real processes answers."""

import asyncio
import contextlib
import itertools
import struct
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import aiohttp

from relaytree.client import Client, Frame, RequestError, decode_end, decode_gap
from relaytree.model.records import RecordKind
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk

SEND_TIME = struct.Struct("d")
RETRY_INTERVAL_S = 0.1

Pacing = Callable[[int, float], float]  # From a channel index and a frame's stream time to its send time.


def create_topology(
    edge_counts: Mapping[str, int],
    trunks: Sequence[tuple[str, str, float, float]],
    channel_count: int = 4,
    bitrate_kbps: float = 800,
    capacity_mbps: float = 1000,
) -> Topology:
    """Return `origin` in the site `cloud`, the edges SITE-0, SITE-1, ... and the channels c0, c1, ...

    `trunks` are (site, site, delay_ms, price_per_mbps). Each has both directions, unless it starts at `cloud`.
    """
    names = ["cloud", *edge_counts]
    edges = [
        Node(f"{site}-{index}", names.index(site), "edge", 10_000)
        for site, count in edge_counts.items()
        for index in range(count)
    ]
    rows = [*trunks, *((target, source, *values) for source, target, *values in trunks if source != "cloud")]
    return Topology(
        tuple(Site(name, 0.5, 0.01) for name in names),
        (Node("origin", 0, "origin", 10_000), *edges),
        tuple(Trunk(names.index(row[0]), names.index(row[1]), *row[2:], capacity_mbps) for row in rows),
        tuple(Channel(f"c{index}", 0, bitrate_kbps, 30, 2, 6) for index in range(channel_count)),
    )


class Delivery(NamedTuple):
    time_s: float
    delay_s: float
    sequence: int


@dataclass
class ViewerHistory:
    """Times are those of `RecordedLoad.get_time_s`."""

    edge: str
    channel: str
    frames: list[Delivery] = field(default_factory=list, repr=False)
    gaps: list[str] = field(default_factory=list)
    ends: list[str] = field(default_factory=list)
    refusals: list[str] = field(default_factory=list)


class RecordedLoad:
    def __init__(self, topology: Topology, urls: Mapping[str, str], publisher: Client, viewer: Client) -> None:
        self.tasks: list[asyncio.Task] = []
        self.viewer = viewer
        self._topology, self._urls, self._publisher = topology, urls, publisher
        self._start_time_s = time.monotonic()

    def get_time_s(self) -> float:
        return time.monotonic() - self._start_time_s

    def start_task(self, coroutine: Coroutine) -> asyncio.Task:
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    async def start_publishers(self, get_send_time_s: Pacing = lambda channel, time_s: time_s) -> None:
        """Publish every channel as declared, with keyframes that are not aligned."""
        for index, channel in enumerate(self._topology.channels):
            for origin in {channel.origin, channel.backup_origin} - {None}:
                url = self._urls[self._topology.nodes[origin].name]
                self.start_task(
                    self._publisher.publish(url, channel.name, self._generate_frames(index, get_send_time_s))
                )
        await asyncio.sleep(1)

    def start_viewer(self, edge: str, channel: str) -> ViewerHistory:
        """The viewer resumes with `after` following each refusal, end record or broken connection."""
        history = ViewerHistory(edge, channel)
        self.start_task(self._record_streams(history))
        return history

    def start_viewers(self, *edges: str) -> list[ViewerHistory]:
        return [self.start_viewer(edge, channel.name) for edge in edges for channel in self._topology.channels]

    async def _generate_frames(self, channel_index: int, get_send_time_s: Pacing) -> AsyncIterator[Frame]:
        channel, phase, start_time_s = self._topology.channels[channel_index], 7 * channel_index, self.get_time_s()
        for index in itertools.count():
            await asyncio.sleep(start_time_s + get_send_time_s(channel_index, index / channel.fps) - self.get_time_s())
            is_keyframe = (index + phase) % channel.frames_per_keyframe == 0
            size_bytes = channel.keyframe_size_bytes if is_keyframe else channel.frame_size_bytes
            yield Frame(SEND_TIME.pack(self.get_time_s()).ljust(int(size_bytes), b"\0"), is_keyframe)

    async def _record_streams(self, history: ViewerHistory) -> None:
        def describe_event(detail: object) -> str:
            return f"t={self.get_time_s():.2f} s, {history.channel} at {history.edge}: {detail}"

        after = None
        while True:
            try:
                async with self.viewer.subscribe(self._urls[history.edge], history.channel, after=after) as stream:
                    async for record in stream:
                        if record.kind == RecordKind.FRAME:
                            after, now_s = record.sequence, self.get_time_s()
                            delay_s = now_s - SEND_TIME.unpack_from(record.payload)[0]
                            history.frames.append(Delivery(now_s, delay_s, record.sequence))
                        elif record.kind == RecordKind.GAP:
                            after = decode_gap(record).last_sequence
                            history.gaps.append(describe_event(f"{after - record.sequence + 1} frames"))
                        elif record.kind == RecordKind.END:
                            history.ends.append(describe_event(decode_end(record)))
            except (RequestError, aiohttp.ClientError) as error:
                history.refusals.append(describe_event(error))
            await asyncio.sleep(RETRY_INTERVAL_S)


@contextlib.asynccontextmanager
async def record_load(
    topology: Topology, urls: Mapping[str, str], tokens: Mapping[str, str]
) -> AsyncIterator[RecordedLoad]:
    async with Client(tokens["publish"]) as publisher, Client(tokens["view"], silence_timeout_s=None) as viewer:
        load = RecordedLoad(topology, urls, publisher, viewer)
        try:
            yield load
        finally:
            for task in load.tasks:
                task.cancel()
            await asyncio.gather(*load.tasks, return_exceptions=True)
