"""What counts toward an edge's capacity, and how requests and connections end at its limits."""

import asyncio
import contextlib
import time
from functools import partial

import aiohttp
import msgspec
import pytest

from relaytree.client import RequestError
from relaytree.model.node_plan import NodeUpdate
from relaytree.model.records import KEYFRAME_FLAG
from relaytree.model.sizing import compute_declared_descriptor
from relaytree.node.core.streams import rate_meter
from relaytree.node.output import subscriptions
from relaytree.node.output.steering import Router
from relaytree.node.workers import pool
from relaytree.node.workers.load import WorkerLoad
from relaytree.runtime.http import HttpError, HttpLimits, HttpServer
from tests.node.output.test_capacity import assert_edge_is_full
from tests.support.edges import read_frames, serve_live_edge
from tests.support.fake_data_plane import CHANNEL, FIRST_SEQUENCE, FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until

WATCH_TARGET = "/v1/watch/channel-1/frames?token=view-token"
PLAYER_TARGET = "/v1/channels/channel-1/stream.ts?token=view-token"


def set_viewer_egress(node, limit_mbps: float) -> None:
    plan = node.data_plane.plan
    nodes = tuple(msgspec.structs.replace(each, viewer_egress_mbps=limit_mbps) for each in plan.directory.nodes)
    plan.directory = msgspec.structs.replace(plan.directory, nodes=nodes)


def set_connection_limit(monkeypatch, max_connection_count: int) -> None:
    create_server = partial(HttpServer, limits=HttpLimits(max_connection_count))
    monkeypatch.setattr("tests.support.fake_data_plane.HttpServer", create_server)


async def fetch_statuses(node, target: str, request_count: int) -> list[int]:
    """The requests are simultaneous, and their streams stay open until the last answer."""
    async with aiohttp.ClientSession(node.url, connector=aiohttp.TCPConnector(limit=0)) as session:
        responses = await asyncio.gather(*(session.get(target, allow_redirects=False) for _ in range(request_count)))
        for response in responses:
            response.close()
    return sorted(response.status for response in responses)


@pytest.fixture
def overflow_edge(monkeypatch) -> None:
    """The served edge is the home edge, and node 0 takes any number of its viewers."""

    async def select_edge(router, channel, excluded_edges, is_last_redirect=False) -> int:
        router.plan.site_edges = [0, router.plan.index]
        return 0 if router.plan.index in excluded_edges else router.plan.index

    monkeypatch.setattr(Router, "select_edge", select_edge)


async def test_excess_of_a_burst_is_redirected(overflow_edge, monkeypatch) -> None:
    monkeypatch.setattr(subscriptions.SubscriptionService, "get_free_share", lambda _service: 1.0)  # As at its arrival.
    async with serve_live_edge() as edge:
        set_viewer_egress(edge.node, 41)
        assert await fetch_statuses(edge.node, WATCH_TARGET, 60) == [200] * 10 + [307] * 50


async def test_reserved_capacity_is_kept_for_last_redirects_until_it_expires(overflow_edge) -> None:
    async with serve_live_edge() as edge:
        set_viewer_egress(edge.node, 41)
        load = edge.node.data_plane.viewer_load
        assert [load.reserve_capacity(0) for _ in range(11)] == [True] * 10 + [False]
        assert load.get_free_share() < 0.1
        await wait_until(lambda: load.get_free_share() > 0.9)
        assert all(load.reserve_capacity(0) for _ in range(10))
        assert await fetch_statuses(edge.node, f"{WATCH_TARGET}&via=4&via=5&via=6", 10) == [200] * 10


async def test_request_that_waits_for_a_cpu_measurement_is_redirected_in_time(overflow_edge, monkeypatch) -> None:
    monkeypatch.setattr(WorkerLoad, "is_awaiting_measurement", lambda _load: True)
    async with serve_live_edge() as edge:
        assert await fetch_statuses(edge.node, WATCH_TARGET, 1) == [307]


async def test_edge_at_its_connection_limit_reports_no_capacity_and_redirects(overflow_edge, monkeypatch) -> None:
    set_connection_limit(monkeypatch, 3)
    async with serve_live_edge() as edge:
        node = edge.node
        await asyncio.gather(*(edge.subscribe() for _ in range(3)))
        assert node.data_plane.viewer_load.get_free_share() == 0
        assert await fetch_statuses(node, WATCH_TARGET, 2) == [307] * 2
        assert await fetch_statuses(node, "/readyz", 2) == [503] * 2
        with pytest.raises(RequestError, match="503 connection_limit"):
            await edge.subscribe()


async def test_every_connection_above_the_limit_gets_503(monkeypatch) -> None:
    async def fetch_status_line(request: bytes) -> bytes:
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
        with contextlib.closing(writer):
            writer.write(request)
            return await reader.readline()

    set_connection_limit(monkeypatch, 1)
    async with serve_live_edge() as edge, asyncio.timeout(20):
        await edge.subscribe()
        status_lines = await asyncio.gather(*map(fetch_status_line, [b"", *[b"GET /readyz HTTP/1.0\r\n\r\n"] * 300]))
    assert set(status_lines) == {b"HTTP/1.1 503 Service Unavailable\r\n"}


async def test_admitted_viewers_count_with_the_current_rate_of_their_channel() -> None:
    def set_bitrate(bitrate_kbps: int) -> None:
        descriptor = compute_declared_descriptor(msgspec.structs.replace(CHANNEL, bitrate_kbps=bitrate_kbps))
        plan.apply_update(NodeUpdate(plan.epoch + 1, "", plan.epoch, descriptors={0: descriptor}))

    async with serve_live_edge() as edge:
        plan = edge.node.data_plane.plan
        set_viewer_egress(edge.node, 20)
        await asyncio.gather(*(edge.subscribe() for _ in range(2)))
        set_bitrate(8000)
        await assert_edge_is_full(edge, "24.0 Mbit/s required")
        set_bitrate(2000)
        await asyncio.gather(*(edge.subscribe() for _ in range(7)))


async def test_admitted_viewers_count_with_what_they_receive_before_the_plan_follows(monkeypatch) -> None:
    monkeypatch.setattr(rate_meter, "_MIN_WINDOW_US", 500_000)
    monkeypatch.setattr(rate_meter, "_MAX_WINDOW_US", 1_000_000)
    async with serve_live_edge(frame_sizes_bytes=(50_000,)) as edge:  # Up to 20 Mbit/s, of which 4 are declared.
        set_viewer_egress(edge.node, 10)
        await read_frames(await edge.subscribe(), 100)
        await assert_edge_is_full(edge, "viewer_egress_mbps")


async def test_requests_that_get_nothing_take_no_egress() -> None:
    async with serve_live_edge() as edge:
        set_viewer_egress(edge.node, 10)
        requests = asyncio.create_task(fetch_statuses(edge.node, PLAYER_TARGET, 2))  # The channel has no keyframe.
        await wait_until(lambda: edge.node.data_plane.viewer_count == 2)
        assert await fetch_statuses(edge.node, "/readyz", 1) == [200]
        await read_frames(await edge.subscribe(), 1)
        edge.node.data_plane.keyframe_sequence = max(edge.node.data_plane.frames)
        assert await requests == [200, 503]


async def test_audience_of_a_channel_without_publisher_takes_no_cpu_capacity() -> None:
    async with serve_fake_node(FakeDataPlane("edge-1")) as node:
        first_request = asyncio.create_task(fetch_statuses(node, PLAYER_TARGET, 1))
        await wait_until(lambda: node.data_plane.listener)
        node.data_plane.listener.handle_keepalive(FIRST_SEQUENCE, False, time.monotonic())
        requests, admitted_counts = asyncio.create_task(fetch_statuses(node, PLAYER_TARGET, 30)), []
        await wait_until(lambda: admitted_counts.append(node.pool.local_worker.load.admitted_count) or requests.done())
        assert await first_request + await requests == [503] * 31
        assert max(admitted_counts) <= 1


async def test_audience_of_an_unreachable_channel_leaves_the_egress_open_to_steering() -> None:
    async with serve_fake_node(FakeDataPlane("edge-1")) as node:
        set_viewer_egress(node, 10)
        assert await fetch_statuses(node, PLAYER_TARGET, 1) == [503]
        requests = asyncio.create_task(fetch_statuses(node, PLAYER_TARGET, 3))
        await wait_until(lambda: node.data_plane.viewer_count == 3)
        free_share = node.data_plane.viewer_load.get_free_share()
        assert await requests == [503] * 3
        assert free_share > 0.9


async def test_player_with_an_expired_after_is_refused_if_no_keyframe_comes(monkeypatch) -> None:
    monkeypatch.setattr(subscriptions, "PLAYER_KEYFRAME_TIMEOUT_S", 2)
    async with serve_live_edge() as edge, aiohttp.ClientSession(edge.node.url) as session, asyncio.timeout(10):
        await wait_until(lambda: edge.node.data_plane.frames)
        edge.node.data_plane.replay_limit = FIRST_SEQUENCE
        async with session.get(f"{PLAYER_TARGET}&after={FIRST_SEQUENCE - 1000}") as response:
            assert (await response.json())["reason"] == "no_keyframe"
        edge.node.data_plane.keyframe_sequence = max(edge.node.data_plane.frames)
        assert await fetch_statuses(edge.node, f"{PLAYER_TARGET}&after={FIRST_SEQUENCE - 1000}", 1) == [200]


async def test_requests_are_answered_while_forwarding_leaves_no_cpu_time() -> None:
    """With iterations of 40 ms, the queue's minimum of one event in each would take 20 s."""

    async def block_event_loop() -> None:
        while True:
            time.sleep(0.04)
            await asyncio.sleep(0)

    async with serve_live_edge() as edge, asyncio.timeout(8), contextlib.AsyncExitStack() as stack:
        set_viewer_egress(edge.node, 1)
        stack.callback(asyncio.create_task(block_event_loop()).cancel)
        assert await fetch_statuses(edge.node, PLAYER_TARGET, 500) == [503] * 500


@pytest.mark.parametrize("data", [b"GET /v1/channels/channel-1/frames HTTP/1.1\r\nHost: edge\r\n", b"\r\n\r\n\r\n"])
async def test_partial_request_is_closed_at_the_first_request_timeout(monkeypatch, data) -> None:
    async with serve_live_edge() as edge:
        subscription = await edge.subscribe()
        monkeypatch.setattr(pool, "FIRST_REQUEST_TIMEOUT_S", 0.5)
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
        with contextlib.closing(writer):
            writer.write(data)
            assert await asyncio.wait_for(reader.read(), 10) == b""
        await read_frames(subscription, 80)


async def test_transport_stream_without_chunks_ends_with_a_reset() -> None:
    """nginx asks with HTTP/1.0, and would pass a regular close on as the end of the video."""
    async with serve_fake_node(FakeDataPlane("edge-1")) as node:
        reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
        with contextlib.closing(writer):
            writer.write(f"GET {PLAYER_TARGET} HTTP/1.0\r\n\r\n".encode())
            await wait_until(lambda: node.data_plane.listener)
            origin = FakeDataPlane("origin-1", child=node.data_plane)
            origin.publish_frame(0, b"picture", KEYFRAME_FLAG, time.time_ns() // 1000)
            await reader.readuntil(b"picture")
            node.api.close_streams()
            with pytest.raises(ConnectionResetError):
                await reader.read()


async def test_retries_for_a_refused_channel_leave_request_rate_for_another(monkeypatch) -> None:
    async def open_stream(_service, request, _permission, _protocol) -> str:
        if request.channel_name == "absent":
            raise HttpError(503, "no_publisher", "")
        return "/"

    async def fetch_channel_statuses(channel: str, request_count: int) -> list[int]:
        return await fetch_statuses(node, WATCH_TARGET.replace("channel-1", channel), request_count)

    create_server = partial(HttpServer, limits=HttpLimits(requests_per_s=10, request_burst_count=50))
    monkeypatch.setattr("tests.support.fake_data_plane.HttpServer", create_server)
    monkeypatch.setattr(subscriptions.SubscriptionService, "open_stream", open_stream)
    async with serve_fake_node(FakeDataPlane("edge-1")) as node, asyncio.timeout(20):
        statuses = await fetch_channel_statuses("absent", 100)
        assert statuses.count(503) >= 50 and 429 in statuses
        while set(await fetch_channel_statuses("absent", 10)) != {429, 503}:
            pass
        assert await fetch_channel_statuses("channel-1", 5) == [307] * 5
        assert 429 in await fetch_channel_statuses("channel-1", 50)


async def test_edge_at_its_connection_limit_answers_the_liveness_probe(monkeypatch) -> None:
    set_connection_limit(monkeypatch, 1)
    async with serve_live_edge() as edge:
        await edge.subscribe()
        assert await fetch_statuses(edge.node, "/healthz", 1) == [200]
        assert await fetch_statuses(edge.node, "/metrics", 1) == [200]
