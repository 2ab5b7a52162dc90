"""Viewers and publishers that the scenario load does not imitate: cached starts, rejoins and undeclared rates."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import pytest

from relaytree.client import Client, Frame, RequestError, Subscription
from relaytree.model.records import Record, RecordKind
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.model.topology import Channel
from relaytree.testbed.cluster.handle import LocalCluster
from tests.support.cluster import create_scenario
from tests.support.waiting import wait_until


@pytest.fixture
def scenario():
    """One origin for all channels, with an egress that a single publisher can exceed."""
    return create_scenario(origin_site_count=1, origin_egress_mbps=12)


@pytest.fixture
async def viewer(cluster) -> AsyncIterator[Client]:
    async with Client(cluster.tokens["view"]) as client:
        yield client


@asynccontextmanager
async def run_publisher(cluster: LocalCluster, channel: Channel, scale: float = 1.0) -> AsyncIterator[asyncio.Task]:
    """Publish the declared stream, with frames `scale` times as large."""

    async def generate_frames() -> AsyncIterator[Frame]:
        start_time_s = time.monotonic()
        for index in itertools.count():
            await asyncio.sleep(start_time_s + index / channel.fps - time.monotonic())
            is_keyframe = index % channel.frames_per_keyframe == 0
            size_bytes = channel.keyframe_size_bytes if is_keyframe else channel.frame_size_bytes
            yield Frame(bytes(int(size_bytes * scale)), is_keyframe)

    async with Client(cluster.tokens["publish"]) as client:
        origin_url = cluster.urls[cluster.topology.nodes[channel.origin].name]
        task = asyncio.create_task(client.publish(origin_url, channel.name, generate_frames()))
        try:
            yield task
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)


async def read_frames(subscription: Subscription, frame_count: float) -> list[Record]:
    """Return at least `frame_count` consecutive frames; a gap or an end fails the test."""
    frames: list[Record] = []
    while len(frames) < frame_count:
        records = await subscription.read_records()
        assert records
        assert [record for record in records if record.kind in (RecordKind.GAP, RecordKind.END)] == []
        frames += [record for record in records if record.kind == RecordKind.FRAME]
    assert [frame.sequence - frames[0].sequence for frame in frames] == list(range(len(frames)))
    return frames


async def test_cached_starts_at_cold_edges_have_no_gap_and_branches_are_released(cluster, viewer) -> None:
    channel = cluster.topology.channels[0]
    async with run_publisher(cluster, channel):
        async with viewer.subscribe(cluster.urls["chicago-001"], channel.name) as subscription:
            after = (await read_frames(subscription, 2 * channel.fps))[round(channel.fps / 2)].sequence
        async with viewer.subscribe(cluster.urls["houston-002"], channel.name, after=after) as subscription:
            assert (await read_frames(subscription, 3 * channel.fps))[0].sequence == after + 1
        async with viewer.subscribe(cluster.urls["dallas-003"], channel.name, start_at_keyframe=True) as subscription:
            assert (await read_frames(subscription, 2 * channel.fps))[0].is_keyframe
        await asyncio.sleep(REPLAY_DURATION_S)  # A relay keeps a replayed frame for this long after the replay.
        async with viewer.subscribe(cluster.urls["dallas-002"], channel.name, after=after) as subscription:
            gap = (await subscription.read_records())[0]
            assert (gap.kind, gap.sequence) == (RecordKind.GAP, after + 1)
        for delay_s in (0, 0.001, 0.003, 0.01, 0.03, 0.1):  # Rejoins at each stage of the release.
            await asyncio.sleep(delay_s)
            async with viewer.subscribe(cluster.urls["houston-001"], channel.name) as subscription:
                await read_frames(subscription, 1)

        async def are_branches_released() -> bool:
            edges = [node.name for node in cluster.topology.nodes if node.role == "edge"]
            statuses = await cluster.fetch_statuses(edges)
            return len(statuses) == len(edges) and not any(status["channels"] for status in statuses.values())

        await wait_until(are_branches_released)


async def test_publisher_above_what_can_be_reserved_gets_an_error_and_disturbs_no_other(cluster, viewer) -> None:
    channel, other_channel = cluster.topology.channels[:2]
    edge_url = cluster.urls["houston-001"]
    egress_kbps = cluster.topology.nodes[channel.origin].egress_mbps * 1000
    async with (
        run_publisher(cluster, channel),
        run_publisher(cluster, other_channel),
        viewer.subscribe(edge_url, channel.name) as subscription,
        viewer.subscribe(edge_url, other_channel.name),
        run_publisher(cluster, other_channel, scale=2 * egress_kbps / other_channel.bitrate_kbps) as excess_publisher,
    ):
        frame_count = 0
        while not excess_publisher.done() or frame_count < 2 * channel.fps:
            frames = await read_frames(subscription, 1)
            assert time.time() - frames[-1].origin_time_us / 1e6 < 0.4
            frame_count += len(frames)
            assert frame_count < 10 * channel.fps
        with pytest.raises(RequestError, match=r"503 capacity: .*\d+ kbit/s"):
            await excess_publisher
