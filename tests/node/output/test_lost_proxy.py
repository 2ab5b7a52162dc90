"""Streams whose own network is lost affect no other viewer (LM3)."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import pytest

from relaytree.node.workers import pool
from relaytree.node.workers.congestion import compute_congested_share
from relaytree.node.workers.connection import Connection
from relaytree.node.workers.load import WorkerLoad
from relaytree.node.workers.worker import _measure_congestion
from tests.support.edges import LiveEdge, read_frames, serve_live_edge
from tests.support.waiting import wait_until

REQUEST = b"GET /v1/channels/channel-1/frames?token=view-token HTTP/1.0\r\n\r\n"


@pytest.fixture
def loss_marker_path(monkeypatch, tmp_path):
    """Once this file exists, each stream to an address other than 127.0.0.1 is congested, also in a forked worker."""

    def count_congested_bytes(connection: Connection) -> int:
        with contextlib.suppress(OSError):
            return (path.exists() and connection._socket.getpeername()[0] != "127.0.0.1") << 20
        return 0

    path = tmp_path / "lost"
    monkeypatch.setattr(Connection, "count_congested_bytes", count_congested_bytes)
    return path


async def open_streams(edge: LiveEdge, stack: contextlib.ExitStack, hosts: list[str]) -> None:
    async def open_stream(host: str) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port, local_addr=(host, 0))
        stack.callback(writer.close)
        writer.write(REQUEST)
        assert b" 200 " in await reader.readline()

    await asyncio.gather(*map(open_stream, hosts))


async def collect_shares(edge: LiveEdge, round_count: int) -> list[float]:
    worker_pool, shares = edge.node.pool, []
    handle_reports = worker_pool.handle_reports
    worker_pool.handle_reports = lambda: (shares.append(worker_pool.congested_share), handle_reports())
    await wait_until(lambda: len(shares) >= round_count, 30)
    return shares


@pytest.mark.parametrize("max_worker_count", [0, 1], ids=["mixed_worker", "separate_workers"])
async def test_congested_share_is_that_of_all_streams(monkeypatch, loss_marker_path, max_worker_count) -> None:
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", math.inf)
    monkeypatch.setattr(pool, "_BUSY_RELAY_SHARE", math.inf)
    monkeypatch.setattr(WorkerLoad, "record_report", lambda _load, _report: None)
    async with serve_live_edge(max_worker_count) as edge:
        with contextlib.ExitStack() as stack:
            await open_streams(edge, stack, ["127.0.0.1"] * 90)
            monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
            await open_streams(edge, stack, [f"127.0.1.{number}" for number in range(1, 36)])
            loss_marker_path.touch()
            assert 0.1 < max(await collect_shares(edge, 20)) <= 35 / 125
            assert edge.node.data_plane.viewer_count == 125


async def test_proxy_with_most_streams_causes_no_end_and_no_refusal(loss_marker_path) -> None:
    async with serve_live_edge() as edge:
        with contextlib.ExitStack() as stack:
            await open_streams(edge, stack, ["127.0.0.1"] * 32 + ["127.0.1.1"] * 60)
            loss_marker_path.touch()
            await collect_shares(edge, 6)
            await read_frames(await edge.subscribe(), 1)
            assert edge.node.data_plane.viewer_count == 93


@pytest.mark.parametrize(
    ("hls_count", "hls_unsent_bytes", "expected_share"), [(150, 0, 0), (32, 0, 0), (31, 0, 1), (150, 1000, 1)]
)
def test_hls_sessions_tell_a_lost_proxy_from_a_congested_edge(hls_count, hls_unsent_bytes, expected_share) -> None:
    def create_connections(count, unsent_bytes):
        fields = {"format": SimpleNamespace(rate_kbps=300), "is_starting": False}
        return [
            SimpleNamespace(id=index, count_congested_bytes=lambda: unsent_bytes, **fields) for index in range(count)
        ]

    congestion = _measure_congestion(create_connections(40, 1 << 20), create_connections(hls_count, hls_unsent_bytes))
    hosts = ["127.0.1.1"] * len(congestion.congested_ids)
    assert compute_congested_share(hosts, [congestion], lambda _host: 40) == expected_share


async def test_loss_of_many_addresses_ends_only_congested_streams(loss_marker_path) -> None:
    async with serve_live_edge() as edge:
        with contextlib.ExitStack() as stack:
            await open_streams(edge, stack, [f"127.0.1.{number}" for number in range(1, 61)])
            subscriptions = await asyncio.gather(*(edge.subscribe() for _ in range(10)))
            loss_marker_path.touch()
            await wait_until(lambda: edge.node.data_plane.viewer_count < 70)
            await asyncio.gather(*(read_frames(each, 100) for each in subscriptions))
