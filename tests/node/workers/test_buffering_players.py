"""A player that stops reading while its own buffer is full is neither a slow viewer nor a delay of the overlay."""

import asyncio
import socket
import time
from dataclasses import dataclass
from types import SimpleNamespace

import pytest

from relaytree.model.delay_histogram import DELAY_BUCKET_BOUNDS_MS
from relaytree.model.records import RECORD_HEADER
from relaytree.node.workers.connection import Chunk
from relaytree.node.workers.slow_viewers import list_slow_streams
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until


@dataclass(eq=False)
class BlockedStream:
    chunks: list[Chunk]
    format: SimpleNamespace
    is_buffering: bool


def create_stream(age_s, record_offset=RECORD_HEADER.size, is_buffering=True, latest_chunk=None):
    stream_format = SimpleNamespace(record_offset=record_offset, rate_kbps=80_000)
    return BlockedStream([Chunk(b"", -age_s), latest_chunk or Chunk(b"", 0)], stream_format, is_buffering)


@pytest.mark.parametrize(
    ("options", "limit_s"),
    [({}, 15), ({"record_offset": 0}, 3), ({"is_buffering": False}, 3)],
    ids=["player", "frames_api", "slow_network"],
)
def test_backlog_limit(options, limit_s):
    streams = [create_stream(limit_s - 0.1, **options), create_stream(limit_s + 0.1, **options)]
    ((stream, refusal),) = list_slow_streams(streams, 0)
    assert (stream, refusal.reason) == (streams[1], "slow_viewer")


def test_memory_limit_counts_a_channel_once_and_ends_the_players_that_are_furthest_behind():
    shared_chunk = Chunk(b"", 0)
    streams = [create_stream(14), create_stream(12), *(create_stream(13, latest_chunk=shared_chunk) for _ in range(50))]
    assert [stream for stream, _ in list_slow_streams(streams, 0)] == streams[:1]


async def test_player_that_reads_nothing_for_five_seconds_gets_every_frame_without_a_reported_delay():
    loop, frame_count, frame_size_bytes = asyncio.get_running_loop(), 50, 200_000
    async with (
        serve_fake_node(FakeDataPlane("edge-1")) as edge,
        serve_fake_node(FakeDataPlane("origin-1", child=edge.data_plane)) as origin,
    ):
        origin.data_plane.has_publisher = True
        with socket.create_connection(("127.0.0.1", edge.port)) as player:
            player.sendall(b"GET /v1/channels/channel-1/stream.ts?token=view-token HTTP/1.0\r\n\r\n")
            player.setblocking(False)
            await wait_until(lambda: edge.data_plane.viewer_count)
            for _ in range(frame_count):
                origin.data_plane.publish_frame(0, bytes(frame_size_bytes), 1, time.time_ns() // 1000)
                await asyncio.sleep(0.1)
            missing_bytes = frame_count * frame_size_bytes
            while missing_bytes and (data := await loop.sock_recv(player, 1 << 20)):
                missing_bytes -= data.count(0)
            assert missing_bytes == 0
            await wait_until(lambda: sum(edge.pool.delay_frame_counts) >= frame_count - 1)
        assert not any(edge.pool.delay_frame_counts[sum(bound_ms <= 2000 for bound_ms in DELAY_BUCKET_BOUNDS_MS) :])
