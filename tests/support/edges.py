"""An edge above a fake data plane with a live channel, and clients of it."""

import asyncio
import contextlib
import random
import ssl
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass

from relaytree.client import Client, Subscription
from relaytree.model.records import Record, RecordKind
from relaytree.runtime.https_certificate import ServerCertificate
from tests.support.fake_data_plane import FakeDataPlane, ServedNode, serve_fake_node


@dataclass
class LiveEdge:
    node: ServedNode
    client: Client
    _stack: contextlib.AsyncExitStack

    async def subscribe(self, **options) -> Subscription:
        return await self._stack.enter_async_context(self.client.subscribe(self.node.url, "channel-1", **options))


async def read_frames(subscription: Subscription, frame_count: int) -> list[Record]:
    """Return at least `frame_count` frames, and check that they are consecutive and unchanged."""
    frames: list[Record] = []
    while len(frames) < frame_count:
        records = await subscription.read_records()
        assert records and all(record.kind in (RecordKind.FRAME, RecordKind.KEEPALIVE) for record in records)
        frames += [record for record in records if record.kind == RecordKind.FRAME]
    for sequence, frame in enumerate(frames, frames[0].sequence):
        assert frame.sequence == sequence
        assert frame.payload == random.Random(sequence).randbytes(len(frame.payload))
    return frames


@contextlib.asynccontextmanager
async def serve_live_edge(
    max_worker_count: int = 0,
    frame_sizes_bytes: tuple[int, ...] = (100,),
    certificate: ServerCertificate | None = None,
    client_context: ssl.SSLContext | None = None,
) -> AsyncIterator[LiveEdge]:
    async def publish_frames(origin: FakeDataPlane) -> None:
        while True:
            sequence = origin.last_sequence + 1
            payload = random.Random(sequence).randbytes(frame_sizes_bytes[sequence % len(frame_sizes_bytes)])
            origin.publish_frame(0, payload, 0, time.time_ns() // 1000)
            await asyncio.sleep(0.02)

    async with contextlib.AsyncExitStack() as stack:
        node = await stack.enter_async_context(serve_fake_node(FakeDataPlane("edge-1"), max_worker_count, certificate))
        client = await stack.enter_async_context(Client("view-token", client_context, silence_timeout_s=10))
        stack.callback(asyncio.create_task(publish_frames(FakeDataPlane("origin-1", child=node.data_plane))).cancel)
        yield LiveEdge(node, client, stack)
