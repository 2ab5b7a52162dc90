"""Publishers and delay probes that the viewer benchmarks share."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator, Iterable

from relaytree.client import Client, Frame
from relaytree.model.topology import Channel
from relaytree.testbed.cluster.handle import LocalCluster

STALL_INTERVAL_S = 7.3


def create_periodic_frames(channel: Channel) -> Iterable[Frame]:
    keyframe, frame = Frame(bytes(int(channel.keyframe_size_bytes)), True), Frame(bytes(int(channel.frame_size_bytes)))
    return itertools.cycle([keyframe] + [frame] * (channel.frames_per_keyframe - 1))


async def publish_frames(
    cluster: LocalCluster, channel: Channel, frames: Iterable[Frame], delay_s: float = 0, stall_duration_s: float = 0
) -> None:
    """Publish `frames` at the channel's frame rate, the first after `delay_s`, and stall every `STALL_INTERVAL_S`."""

    async def pace_frames() -> AsyncIterator[Frame]:
        start_time_s = time.monotonic() + delay_s
        for index, frame in enumerate(frames):
            stream_time_s = index / channel.fps
            stall_end_s = stream_time_s // STALL_INTERVAL_S * STALL_INTERVAL_S + stall_duration_s
            due_time_s = max(stream_time_s, stall_end_s) if stream_time_s >= STALL_INTERVAL_S else stream_time_s
            await asyncio.sleep(start_time_s + due_time_s - time.monotonic())
            yield frame

    async with Client(cluster.tokens["publish"]) as client:
        await client.publish(cluster.urls[cluster.topology.nodes[channel.origin].name], channel.name, pace_frames())
