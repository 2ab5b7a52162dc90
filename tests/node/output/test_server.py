"""The HTTP API over real sockets, above a fake data plane."""

import asyncio
import gc
import os
import socket
import time
from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager

import aiohttp
import msgspec
import pytest

from relaytree.client import Client, Frame, RequestError, decode_end
from relaytree.model.records import (
    MAX_FRAME_SIZE_BYTES,
    RECORD_HEADER,
    LatePayload,
    RecordKind,
    RecordParser,
    encode_record,
)
from relaytree.model.reports import NodeReport
from relaytree.node.core.streams.feed import STALL_TIMEOUT_S
from relaytree.node.ingest import channel_input
from relaytree.node.ingest.mpegts import NULL_PACKET
from relaytree.node.output.responses import ResponseGroup
from relaytree.node.workers import pool
from tests.support.fake_data_plane import FIRST_SEQUENCE, FakeDataPlane, ServedNode, create_frame, serve_fake_node
from tests.support.waiting import wait_until

FRAMES_PATH = "/v1/channels/channel-1/frames"


@pytest.fixture(params=[0, 1], ids=["one_process", "worker_process"])
async def edge(request, monkeypatch) -> AsyncIterator[ServedNode]:
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    async with serve_fake_node(FakeDataPlane("edge-1"), max_worker_count=request.param) as node:
        yield node


@pytest.fixture
async def origin(edge: ServedNode) -> AsyncIterator[ServedNode]:
    async with serve_fake_node(FakeDataPlane("origin-1", child=edge.data_plane)) as node:
        yield node


@pytest.fixture
async def viewer() -> AsyncIterator[Client]:
    async with Client("view-token") as client:
        yield client


@pytest.fixture
async def session() -> AsyncIterator[aiohttp.ClientSession]:
    async with aiohttp.ClientSession() as client_session:
        yield client_session


@asynccontextmanager
async def open_publisher(origin: ServedNode) -> AsyncIterator[tuple[asyncio.Queue, asyncio.Task]]:
    """Publish the frames that are put in the queue; None ends the body."""
    queue: asyncio.Queue[Frame | None] = asyncio.Queue()

    async def generate_frames() -> AsyncIterator[Frame]:
        while (frame := await queue.get()) is not None:
            yield frame

    async with Client("publish-token") as client:
        task = asyncio.create_task(client.publish(origin.url, "channel-1", generate_frames()))
        await wait_until(lambda: origin.data_plane.has_publisher)
        yield queue, task
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


async def test_frames_arrive_unchanged_with_sequence_numbers(origin, edge, viewer) -> None:
    frames = [Frame(b"key", True), Frame(b""), Frame(os.urandom(MAX_FRAME_SIZE_BYTES)), Frame(b"last")]
    async with open_publisher(origin) as (queue, task), viewer.subscribe(edge.url, "channel-1") as subscription:
        for frame in [*frames, None]:
            queue.put_nowait(frame)
        await task
        received = []
        while len(received) < len(frames):
            received += [record for record in await subscription.read_records() if record.kind == RecordKind.FRAME]
    assert [Frame(record.payload, record.is_keyframe) for record in received] == frames
    assert [record.sequence - FIRST_SEQUENCE for record in received] == [0, 1, 2, 3]
    await wait_until(lambda: sum(edge.pool.delay_frame_counts) >= 4)  # Workers report periodically.
    assert sum(edge.api.take_delay_histogram()) == 4
    assert sum(edge.api.take_delay_histogram()) == 0


async def test_each_format_gets_its_own_encoding_of_frames_and_gaps(origin, edge, session) -> None:
    def publish_frames(*frames: tuple[bytes, bool]) -> None:
        for payload, is_keyframe in frames:
            origin.data_plane.publish_frame(0, payload, is_keyframe, time.time_ns() // 1000)

    origin.data_plane.has_publisher = True
    publish_frames((b"K1", True))
    async with aiohttp.ClientSession(version=aiohttp.HttpVersion10) as unchunked_session:
        responses = [
            await each.get(f"{edge.url}/v1/channels/channel-1/{resource}?token=view-token&start=keyframe")
            for resource in ("frames", "stream.ts")
            for each in (session, session, unchunked_session)
        ]
        publish_frames((b"a", False), (b"", False))
        origin.data_plane.last_sequence += 1
        edge.data_plane.replay_limit = origin.data_plane.last_sequence + 1
        publish_frames((b"b", False), (b"K2", True), (b"c", False), (b"final", False))
        bodies = [await response.content.readuntil(b"final") for response in responses]
    for body in bodies[:3]:
        records = [record for record in RecordParser().parse_chunk(body) if record.kind != RecordKind.KEEPALIVE]
        payloads = [None if record.kind == RecordKind.GAP else record.payload for record in records]
        assert payloads == [b"K1", b"a", b"", None, b"b", b"K2", b"c", b"final"]
    assert {body.replace(NULL_PACKET, b"") for body in bodies[3:]} == {b"K1aK2cfinal"}


async def test_frame_that_was_queued_before_a_pause_is_not_written(origin, edge, viewer) -> None:
    async with open_publisher(origin), viewer.subscribe(edge.url, "channel-1") as subscription:
        origin.data_plane.send_keepalive()  # The frame waits behind it for the next iteration of the loop.
        origin.data_plane.publish_frame(0, b"stale", 0, time.time_ns() // 1000)
        time.sleep(STALL_TIMEOUT_S + 0.1)  # Blocks the event loop, as SIGSTOP does.
        kinds = [record.kind async for record in subscription if record.kind != RecordKind.KEEPALIVE]
    assert kinds == [RecordKind.END]


async def test_frame_that_a_pause_interrupts_in_the_feed_is_not_written(origin, edge, monkeypatch) -> None:
    write_frame = ResponseGroup.write_frame

    def write_after_pause(group: ResponseGroup, frame: bytes) -> None:
        time.sleep(STALL_TIMEOUT_S + 1)
        write_frame(group, frame)

    monkeypatch.setattr(ResponseGroup, "write_frame", write_after_pause)
    viewer = Client("view-token", silence_timeout_s=30)
    async with viewer, open_publisher(origin), viewer.subscribe(edge.url, "channel-1") as subscription:
        await subscription.read_records()
        origin.data_plane.publish_frame(0, b"stale", 0, time.time_ns() // 1000)
        kinds = [record.kind async for record in subscription if record.kind != RecordKind.KEEPALIVE]
    assert kinds == [RecordKind.END]


@pytest.mark.parametrize("edge", [0], ids=["one_process"], indirect=True)
@pytest.mark.parametrize("pause_s", [0.6, STALL_TIMEOUT_S + 1])
@pytest.mark.parametrize("is_pause_in_write", [False, True], ids=["before_the_read", "after_the_feed"])
async def test_direct_write_emits_no_backlog_as_live_after_a_pause(
    origin, edge, monkeypatch, pause_s, is_pause_in_write
) -> None:
    """A steady stream of the relay process gets its frames in the call that receives them, without a command."""
    queue, direct_write_count = edge.pool.local_worker.queue, 0
    write_records = queue._write_records

    def write_after_pause(data, records, is_immediate: bool) -> None:
        nonlocal direct_write_count
        direct_write_count += is_immediate
        time.sleep(pauses_s.pop() if pauses_s else 0)
        write_records(data, records, is_immediate)

    def receive_frame(payload: bytes, ingest_time_s: float) -> None:
        sequence = origin.data_plane.last_sequence = origin.data_plane.last_sequence + 1
        edge.data_plane.receive_frame(sequence, create_frame(sequence, 1, payload, 0, ingest_time_s))

    pauses_s: list[float] = []
    monkeypatch.setattr(queue, "_write_records", write_after_pause)
    viewer = Client("view-token", silence_timeout_s=30)
    async with viewer, open_publisher(origin), viewer.subscribe(edge.url, "channel-1") as subscription:
        await wait_until(lambda: receive_frame(b"live", time.monotonic()) or direct_write_count >= 3)
        queue.flush_commands()
        pause_time_s = time.monotonic()
        if is_pause_in_write:
            pauses_s.append(pause_s)
        else:
            time.sleep(pause_s)
        for _ in range(5):
            receive_frame(b"stale", pause_time_s)
        receive_frame(b"last", time.monotonic())
        is_late = False
        async for record in subscription:
            if record.kind == RecordKind.LATE:
                is_late = msgspec.json.decode(record.payload, type=LatePayload).is_late
            assert record.payload != b"stale" or (is_late and pause_s < STALL_TIMEOUT_S)
            if record.payload == b"last":
                break


@pytest.mark.xfail(reason="K29", strict=True, raises=AssertionError)
@pytest.mark.parametrize("edge", [0], ids=["one_process"], indirect=True)
async def test_frame_that_a_pause_interrupts_before_writev_is_not_written(origin, edge, monkeypatch) -> None:
    writev = os.writev

    def write_after_pause(descriptor: int, buffers) -> int:
        if b"stale-payload" in b"".join(buffers):
            time.sleep(STALL_TIMEOUT_S + 1)
        return writev(descriptor, buffers)

    monkeypatch.setattr(os, "writev", write_after_pause)
    viewer = Client("view-token", silence_timeout_s=30)
    async with viewer, open_publisher(origin), viewer.subscribe(edge.url, "channel-1") as subscription:
        await subscription.read_records()
        send_time_s = time.monotonic()
        origin.data_plane.send_keepalive()  # The interpreter writes the frame after it, with `os.writev`.
        origin.data_plane.publish_frame(0, b"stale-payload", 0, time.time_ns() // 1000)
        kind = await anext(record.kind async for record in subscription if record.kind != RecordKind.KEEPALIVE)
        assert kind != RecordKind.FRAME or time.monotonic() - send_time_s < 2


async def test_viewer_counts_are_summed_and_a_disconnect_releases_the_channel(origin, edge, viewer) -> None:
    async with open_publisher(origin), viewer.subscribe(edge.url, "channel-1", viewer_count=10) as first:
        async with viewer.subscribe(edge.url, "channel-1") as second:
            await first.set_viewer_count(500)
            assert edge.data_plane.viewer_count == 501
        await wait_until(lambda: edge.data_plane.viewer_count == 500)
        with pytest.raises(RequestError, match="404 unknown_subscription"):
            await second.set_viewer_count(2)
        with pytest.raises(RequestError, match="400 bad_request"):
            await first.set_viewer_count(-1)
    await wait_until(lambda: edge.data_plane.listener is None)


async def test_viewer_that_rejoins_during_the_release_is_served(origin, edge, viewer) -> None:
    async with open_publisher(origin):
        for _ in range(10):
            async with viewer.subscribe(edge.url, "channel-1") as subscription:
                assert (await subscription.read_records())[0].kind == RecordKind.KEEPALIVE
    await wait_until(lambda: edge.data_plane.listener is None)


@pytest.mark.parametrize(
    ("method", "target", "expected_status", "expected_reason"),
    [
        ("GET", f"{FRAMES_PATH}?token=publish-token", 403, "forbidden"),
        ("GET", "/v1/status?token=view-token", 403, "forbidden"),
        ("PUT", f"{FRAMES_PATH}?token=admin-token", 403, "forbidden"),
        ("PUT", f"{FRAMES_PATH}?token=publish-token", 409, "wrong_node"),
        ("GET", "/v1/channels/other/frames", 401, "unauthorized"),
        ("GET", "/v1/channels/other/frames?token=view-token", 404, "unknown_channel"),
        ("GET", "/v1/channels/%7Bother%7D/stream.ts?token=view-token", 404, "unknown_channel"),
        ("GET", f"{FRAMES_PATH}?token=view-token&viewers=0", 400, "bad_request"),
        ("GET", f"{FRAMES_PATH}?token=view-token&after=-1", 400, "bad_request"),
        ("GET", f"{FRAMES_PATH}?token=view-token&after={1 << 64}", 400, "bad_request"),
        ("GET", f"{FRAMES_PATH}?token=view-token&start=now", 400, "bad_request"),
        ("GET", f"{FRAMES_PATH}?token=view-token", 503, "no_publisher"),
    ],
)
async def test_errors_have_a_status_and_a_reason(
    origin, edge, session, method, target, expected_status, expected_reason
) -> None:
    async with session.request(method, edge.url + target) as response:
        assert (response.status, (await response.json())["reason"]) == (expected_status, expected_reason)
    assert edge.data_plane.listener is None


async def test_report_lists_a_channel_as_streamless_until_a_stream_starts(origin, edge, session) -> None:
    url = f"{edge.url}{FRAMES_PATH}?token=view-token"
    async with session.get(url) as response:
        assert response.status == 503
    edge.api.complete_report(report := NodeReport(0, 0, 0))
    assert report.streamless_channels == (0,)
    async with open_publisher(origin), session.get(url) as response:
        edge.api.complete_report(report := NodeReport(0, 0, 0))
        assert (response.status, report.refused_requests, report.streamless_channels) == (
            200,
            ((0, "no_publisher"),),
            (),
        )


@pytest.mark.parametrize("resource", ["frames", "stream.ts"])
async def test_head_has_the_status_and_headers_of_get(origin, edge, session, resource) -> None:
    url = f"{edge.url}/v1/channels/channel-1/{resource}?token=view-token"
    async with session.head(url) as response:
        assert response.status == 503
    async with open_publisher(origin), session.head(url) as response:
        assert (response.status, response.headers["X-Accel-Buffering"], await response.read()) == (200, "no", b"")
        await wait_until(lambda: edge.data_plane.listener is None)


@pytest.mark.parametrize(
    ("method", "target", "expected_status", "expected_origin"),
    [
        ("OPTIONS", FRAMES_PATH, 204, "*"),
        ("OPTIONS", "/v1/subscriptions/1", 204, "*"),
        ("GET", FRAMES_PATH, 401, "*"),
        ("GET", f"{FRAMES_PATH}?token=view-token", 503, "*"),
        ("GET", "/v1/status?token=admin-token", 200, None),
        ("GET", "/metrics", 200, None),
        ("HEAD", "/readyz", 200, None),
    ],
)
async def test_only_viewer_routes_allow_other_origins(
    origin, edge, session, method, target, expected_status, expected_origin
) -> None:
    async with session.request(method, edge.url + target) as response:
        assert response.status == expected_status
        assert response.headers.get("Access-Control-Allow-Origin") == expected_origin


@pytest.mark.parametrize(
    "parts",
    [
        ["GET {path} HTTP/1.1\r\nHost: edge\r\nauthorization:  Bearer view-token \r\n\r\n"],
        ["GET {path} HTTP/1.1\r\nHost: edge\r\n", "Authorization: Bearer view-token\r\n\r\n"],
        ["GET {path}?token=view-token HTTP/1.1\r\nHost: edge\r\nContent-Length: 0\r\n\r\n"],
        ["GET /v1/channels/channel%2D1/frames?token=view%2Dtoken HTTP/1.1\r\nHost: edge\r\n\r\n"],
        ["GET {path} HTTP/1.1\r\nHost: edge\r\n\r\n", "GET {path}?token=view-token HTTP/1.1\r\nHost: edge\r\n\r\n"],
        ["GET /healthz HTTP/1.1\r\nHost: edge\r\n\r\nGET {path}?token=view-token HTTP/1.1\r\nHost: edge\r\n\r\n"],
    ],
    ids=["plain", "split", "with_length", "escaped", "after_an_error", "after_another_route"],
)
async def test_stream_is_the_same_for_every_form_of_its_request(origin, edge, parts) -> None:
    origin.data_plane.has_publisher = True
    reader, writer = await asyncio.open_connection("127.0.0.1", edge.port)
    for part in parts:
        writer.write(part.format(path=FRAMES_PATH).encode())
        await asyncio.sleep(0.05)
        if part.endswith("\r\n\r\n") and "token" not in part:
            assert b'"unauthorized"' in await reader.readuntil(b"}")
    await reader.readuntil(b"Subscription-Id")
    assert b"Transfer-Encoding: chunked" in await reader.readuntil(b"\r\n\r\n")
    assert await reader.readexactly(28) == b"16\r\n%b\r\n" % encode_record(RecordKind.KEEPALIVE)
    edge.api.close_streams()
    assert (await reader.read()).endswith(b'stopping"}\r\n0\r\n\r\n')
    await wait_until(lambda: edge.data_plane.listener is None)
    writer.close()


async def test_disconnect_of_a_waiting_viewer_releases_the_channel(edge, monkeypatch) -> None:
    monkeypatch.setattr("relaytree.node.core.streams.admission.ADMISSION_TIMEOUT_S", 1000)
    _, writer = await asyncio.open_connection("127.0.0.1", edge.port)
    writer.write(f"GET {FRAMES_PATH}?token=view-token HTTP/1.0\r\n\r\n".encode())
    await wait_until(lambda: edge.data_plane.viewer_count)
    writer.close()
    await wait_until(lambda: edge.data_plane.listener is None)


async def test_open_streams_count_toward_the_connection_limit(monkeypatch, viewer) -> None:
    monkeypatch.setattr("relaytree.runtime.http.raise_descriptor_limit", lambda: 513)
    async with (
        serve_fake_node(FakeDataPlane("edge-1")) as edge,
        serve_fake_node(FakeDataPlane("origin-1", child=edge.data_plane)) as origin,
    ):
        origin.data_plane.has_publisher = True
        async with viewer.subscribe(edge.url, "channel-1"):
            with pytest.raises(RequestError, match="503 connection_limit"):
                async with viewer.subscribe(edge.url, "channel-1"):
                    pass


async def test_node_without_an_epoch_refuses_service(edge, session) -> None:
    edge.data_plane.plan.epoch = None
    for target in ("/readyz", f"{FRAMES_PATH}?token=view-token"):
        async with session.get(edge.url + target) as response:
            assert (response.status, (await response.json())["reason"]) == (503, "not_ready")
    async with session.get(f"{edge.url}/v1/status?token=admin-token") as response:
        assert (await response.json())["epoch"] is None
    async with session.get(f"{edge.url}/metrics") as response:
        assert "relaytree_ready 0.0" in await response.text()


async def test_unknown_channels_leak_no_objects_tasks_or_descriptors(edge) -> None:
    async def measure_after_requests(request_count: int) -> tuple[int, int, int]:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True)) as session:
            for _ in range(request_count):
                url = f"{edge.url}/v1/channels/{os.urandom(8).hex()}/frames?token=view-token"
                async with session.get(url) as response:
                    assert response.status == 404
        await asyncio.sleep(0.05)
        gc.collect()
        return len(gc.get_objects()), len(asyncio.all_tasks()), len(os.listdir("/proc/self/fd"))

    before = await measure_after_requests(400)  # Fills the URL caches of aiohttp.
    after = await measure_after_requests(500)
    assert after[0] - before[0] < 400
    assert after[1:] == before[1:]


async def test_new_publisher_replaces_a_silent_one(origin, edge, viewer) -> None:
    async with open_publisher(origin) as (old_queue, old_task), viewer.subscribe(edge.url, "channel-1") as subscription:
        old_queue.put_nowait(Frame(b"old"))
        await wait_until(lambda: edge.data_plane.frames)
        async with open_publisher(origin) as (new_queue, _):
            with pytest.raises(RequestError, match="409 replaced"):
                await old_task
            assert origin.data_plane.has_publisher
            new_queue.put_nowait(Frame(b"new"))
            received = []
            while len(received) < 2:
                received += [record for record in await subscription.read_records() if record.payload]
    assert [(record.sequence - FIRST_SEQUENCE, record.payload) for record in received] == [(0, b"old"), (1, b"new")]
    await wait_until(lambda: not origin.data_plane.has_publisher)


async def test_silent_publisher_counts_as_absent_until_its_next_frame(origin, monkeypatch) -> None:
    monkeypatch.setattr(channel_input, "PUBLISHER_IDLE_TIMEOUT_S", 0.2)
    async with open_publisher(origin) as (queue, _):
        await wait_until(lambda: not origin.data_plane.has_publisher)
        queue.put_nowait(Frame(b"frame"))
        await wait_until(lambda: origin.data_plane.has_publisher)


@pytest.mark.parametrize(
    ("resource", "body", "expected_status"),
    [
        ("frames", RECORD_HEADER.pack(0, 0, MAX_FRAME_SIZE_BYTES + 1, 0, 0), 413),
        ("frames", encode_record(RecordKind.FRAME, b"truncated")[:-1], 400),
        ("frames", encode_record(77, b"unknown kind"), 200),
        ("stream.ts", b"not MPEG-TS" * 100, 400),
    ],
)
async def test_malformed_body_publishes_nothing(origin, edge, session, resource, body, expected_status) -> None:
    async with session.put(f"{origin.url}/v1/channels/channel-1/{resource}?token=publish-token", data=body) as response:
        assert response.status == expected_status
    assert not edge.data_plane.frames
    assert not origin.data_plane.has_publisher


async def test_stalled_viewer_gets_end_and_delays_nobody(origin, edge, viewer) -> None:
    loop = asyncio.get_running_loop()
    origin.data_plane.has_publisher = True
    with socket.create_connection(("127.0.0.1", edge.port)) as stalled_socket:
        stalled_socket.sendall(f"GET {FRAMES_PATH}?token=view-token HTTP/1.0\r\n\r\n".encode())
        stalled_socket.setblocking(False)
        async with viewer.subscribe(edge.url, "channel-1") as subscription, asyncio.timeout(20):
            await wait_until(lambda: edge.data_plane.viewer_count == 2)
            while edge.data_plane.viewer_count == 2:
                sequence = origin.data_plane.publish_frame(0, bytes(50_000), 0, time.time_ns() // 1000)
                while (await subscription.read_records())[-1].sequence != sequence:
                    pass
                await asyncio.sleep(0.02)
        data = b""
        while chunk := await loop.sock_recv(stalled_socket, 1 << 20):
            data += chunk
    *records, end = RecordParser().parse_chunk(data.partition(b"\r\n\r\n")[2])
    sequences = [record.sequence for record in records if record.kind == RecordKind.FRAME]
    assert sequences == list(range(FIRST_SEQUENCE, FIRST_SEQUENCE + len(sequences)))
    assert (end.kind, decode_end(end).reason) == (RecordKind.END, "slow_viewer")


async def test_connection_of_a_viewer_that_never_reads_is_closed(monkeypatch) -> None:
    monkeypatch.setattr(pool, "STALLED_CONNECTION_TIMEOUT_S", 0.3)
    async with (
        serve_fake_node(FakeDataPlane("edge-1")) as edge,
        serve_fake_node(FakeDataPlane("origin-1", child=edge.data_plane)) as origin,
    ):
        origin.data_plane.has_publisher = True
        with socket.create_connection(("127.0.0.1", edge.port)) as stalled_socket:
            descriptor_count = len(os.listdir("/proc/self/fd"))
            stalled_socket.sendall(f"GET {FRAMES_PATH}?token=view-token HTTP/1.0\r\n\r\n".encode())
            await wait_until(lambda: edge.data_plane.viewer_count)
            origin.data_plane.publish_frame(0, bytes(MAX_FRAME_SIZE_BYTES), 0, time.time_ns() // 1000)
            await wait_until(lambda: len(os.listdir("/proc/self/fd")) == descriptor_count)
        await wait_until(lambda: edge.data_plane.listener is None)


async def test_shutdown_ends_streams(origin, edge, viewer) -> None:
    async with open_publisher(origin), viewer.subscribe(edge.url, "channel-1") as subscription:
        edge.api.close_streams()
        records = [record async for record in subscription]
    assert decode_end(records[-1]).reason == "shutdown"


async def test_follow_resumes_after_an_end_without_loss_or_duplicates(origin, edge, viewer) -> None:
    origin.data_plane.has_publisher = True
    origin.data_plane.publish_frame(0, b"", 1, time.time_ns() // 1000)
    sequences = []
    async with aclosing(viewer.follow_channel([edge.url], "channel-1", start_at_keyframe=True)) as records:
        async for record in records:
            sequences.append(record.sequence - FIRST_SEQUENCE)
            if len(sequences) == 4:
                break
            edge.api.close_streams()
            origin.data_plane.publish_frame(0, b"", 0, time.time_ns() // 1000)
    assert sequences == [0, 1, 2, 3]
