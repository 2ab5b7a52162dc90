"""The HTTP exchange below /v1/hls/, in the relay process and in a worker process, with and without TLS."""

import asyncio
import contextlib
import itertools
import os
import shutil
import time
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from urllib.parse import urljoin

import aiohttp
import pytest
from yarl import URL

from relaytree.node.output.hls import budgets, channel_list, part_subscriptions, streams
from relaytree.node.workers import hls_cache, hls_messages, pool
from relaytree.node.workers.hls_cache import HlsCache
from relaytree.node.workers.load import WorkerLoad
from relaytree.node.workers.messages import Congestion, Report
from relaytree.runtime.config import hash_token
from relaytree.runtime.https_certificate import ServerCertificate
from relaytree.runtime.tls import create_http_client_context
from tests.support.fake_data_plane import FakeDataPlane, ServedNode, serve_fake_node
from tests.support.hls import sources
from tests.support.hls.clients import check_playlist, fetch, open_session, parse_playlist
from tests.support.replicas import create_replica_config
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

PART_FRAME_COUNT = 5


@pytest.fixture(scope="module")
def payloads(tmp_path_factory):
    options = sources.VIDEO_OPTIONS.replace("300k", "1500k")
    clip_path = sources.encode_clip(tmp_path_factory.mktemp("hls") / "clip.ts", 10, options)
    frames = itertools.dropwhile(lambda frame: not frame.is_keyframe, sources.split_clip(clip_path))
    return [frame.payload for frame in frames]


@dataclass
class Edge:
    """Its publisher sends frames only when the test says so."""

    node: ServedNode
    http: aiohttp.ClientSession
    queue: asyncio.Queue
    payloads: list[bytes]
    url: str = ""  # Of a session's media playlist.

    def publish_frames(self, frame_count: int) -> None:
        self.queue.put_nowait(b"".join(self.payloads[:frame_count]))
        del self.payloads[:frame_count]

    async def fetch(self, name: str) -> tuple[int, bytes]:
        return await fetch(self.http, urljoin(self.url, name))

    async def fetch_hint(self) -> str:
        return check_playlist((await self.fetch("media.m3u8"))[1].decode()).preload_hint.uri


@contextlib.asynccontextmanager
async def serve_edge(payloads, worker_count=0, certificate=None, client_context=True):
    async def generate_chunks():
        while True:
            yield await queue.get()

    def count_waiting_sessions() -> int:
        return sum(worker.load.waiting_session_count for worker in node.pool.list_workers())

    queue = asyncio.Queue()
    async with (
        serve_fake_node(FakeDataPlane("edge-1"), worker_count, certificate) as node,
        serve_fake_node(FakeDataPlane("origin-1", child=node.data_plane)) as origin,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=client_context)) as http,
    ):
        edge = Edge(node, http, queue, list(payloads))
        url = f"{origin.url}/v1/channels/channel-1/stream.ts?token=publish-token"
        publisher = asyncio.ensure_future(http.put(url, data=generate_chunks()))
        try:
            edge.publish_frames(1)
            await wait_until(lambda: node.data_plane.frames)
            index_url = f"{node.url}/v1/channels/channel-1/index.m3u8?token=view-token"
            opening = asyncio.create_task(open_session(http, index_url))
            await wait_until(lambda: node.data_plane.history_requests, 30)
            await wait_until(lambda: count_waiting_sessions() == 1)
            edge.publish_frames(31 * PART_FRAME_COUNT + 3)
            (edge.url,) = await opening
            assert not count_waiting_sessions()

            async def has_all_parts() -> bool:
                return (await edge.fetch_hint()).endswith(".1.ts")

            await wait_until(has_all_parts)
            yield edge
        finally:
            publisher.cancel()


async def test_worker_reports_the_connection_of_a_session_for_the_congested_share(payloads):
    async with serve_edge(payloads) as edge:
        await wait_until(lambda: any(worker.congestion.hls_count for worker in edge.node.pool.list_workers()))


async def test_query_with_a_slash_keeps_its_directives(payloads):
    async with serve_edge(payloads) as edge:
        url = f"{edge.url}?referrer=a/b&_HLS_msn={10**11}"
        status, body = await fetch(edge.http, url)
        assert status == 400 and b"_HLS_msn" in body


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize("uses_tls", [False, True])
async def test_blocked_requests_get_the_next_part(payloads, tmp_path, monkeypatch, worker_count, uses_tls):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    create_replica_config(tmp_path)
    tls = (
        (ServerCertificate(tmp_path / "processes/planner-1"), create_http_client_context(tmp_path)) if uses_tls else ()
    )
    async with serve_edge(payloads, worker_count, *tls) as edge:
        hint = await edge.fetch_hint()
        reload_name = format_reload_name(hint)
        requests = [asyncio.create_task(edge.fetch(name)) for name in (reload_name, *[hint] * 12)]
        assert not (await asyncio.wait(requests, timeout=0.3))[0]
        edge.publish_frames(PART_FRAME_COUNT)
        (status, text), *parts = await asyncio.gather(*requests)
        assert status == 200 and check_playlist(text.decode()).segments[-1].parts[-1].uri == hint
        assert parts == [(200, b"".join(payloads[31 * PART_FRAME_COUNT : 32 * PART_FRAME_COUNT]))] * 12
        segment_name = check_playlist(text.decode()).segments[0].uri
        assert await edge.fetch(segment_name) == (200, b"".join(payloads[: 10 * PART_FRAME_COUNT]))
        assert len(edge.node.pool.processes) == worker_count
        assert edge.node.data_plane.viewer_count == 1


def format_reload_name(hint: str, query: str = "") -> str:
    return "media.m3u8?{}_HLS_msn={}&_HLS_part={}".format(query, *hint.split("."))


def record_fetches(edge) -> list[str]:
    """Return a list to which the resource of each later `Fetch` is appended."""
    resources, handle_event = [], edge.node.pool.handle_hls_event

    def record_event(worker, event):
        resources.extend([event.key[1]] if isinstance(event, hls_messages.Fetch) else [])
        handle_event(worker, event)

    edge.node.pool.handle_hls_event = record_event
    return resources


async def play_next_part(edge, hint: str, queries=("",), requests_hint=False) -> tuple[str, bytes]:
    """Block for the part `hint` with each query, and publish it. Return the next hint and the part."""
    names = [format_reload_name(hint, query) for query in queries] + [hint] * requests_hint
    requests = [asyncio.create_task(edge.fetch(name)) for name in names]
    assert not (await asyncio.wait(requests, timeout=0.15))[0]
    edge.publish_frames(PART_FRAME_COUNT)
    answers = await asyncio.gather(*requests)
    assert {status for status, _ in answers} == {200}
    (next_hint,) = {parse_playlist(text.decode()).preload_hint.uri for _, text in answers[: len(queries)]}
    return next_hint, (answers[-1] if requests_hint else await edge.fetch(hint))[1]


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize("requests_hint", [False, True])
async def test_low_latency_players_cause_no_fetch_for_each_part(payloads, monkeypatch, worker_count, requests_hint):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    monkeypatch.setattr(streams, "_SUBSCRIPTION_TIMEOUT_S", 60)
    monkeypatch.setattr(hls_cache, "_CACHE_DURATION_S", 60)
    async with serve_edge(payloads, worker_count) as edge:
        hint, resources, queries = await edge.fetch_hint(), record_fetches(edge), ("", "other_edge=1&")
        for number in range(31, 43):  # They cross the end of a segment.
            hint, part = await play_next_part(edge, hint, queries, requests_hint)
            assert part == b"".join(payloads[number * PART_FRAME_COUNT : (number + 1) * PART_FRAME_COUNT])
        assert len(resources) <= 2 * (len(queries) + requests_hint)


async def test_subscription_ends_after_its_parts_and_has_a_bounded_number_of_playlists(payloads, monkeypatch):
    monkeypatch.setattr(part_subscriptions, "SUBSCRIBED_PART_COUNT", 3)
    monkeypatch.setattr(part_subscriptions, "MAX_PLAYLIST_COUNT", 2)
    monkeypatch.setattr(streams, "_SUBSCRIPTION_TIMEOUT_S", 60)
    async with serve_edge(payloads) as edge:
        hint, queries = await edge.fetch_hint(), [f"other_edge={index}&" for index in range(3)]
        for _ in range(6):
            hint, _ = await play_next_part(edge, hint, queries)
        commands, queue = [], edge.node.pool.local_worker.queue
        hint, _ = await play_next_part(edge, hint, queries)
        monkeypatch.setattr(queue, "add_command", partial(record_command, commands, queue.add_command))
        edge.publish_frames(8 * PART_FRAME_COUNT)

        async def has_all_parts() -> bool:
            return (await edge.fetch_hint()).endswith(".6.ts")

        await wait_until(has_all_parts)
        keys = [command.key for command in commands if isinstance(command, hls_messages.Resource)]
        assert sum(key[1] != "media.m3u8" for key in keys) <= 2 * 3


def record_command(commands, add_command, command) -> None:
    commands.append(command)
    add_command(command)


async def test_request_that_joins_a_subscription_has_the_timeout_of_a_blocking_reload(payloads):
    async with serve_edge(payloads) as edge:
        start_time_s = time.monotonic()
        hint, _ = await play_next_part(edge, await edge.fetch_hint())
        answers = await asyncio.wait_for(asyncio.gather(edge.fetch(format_reload_name(hint)), edge.fetch(hint)), 20)
        assert [status for status, _ in answers] == [503, 503] and time.monotonic() - start_time_s >= 6
        assert (await play_next_part(edge, hint))[1]


async def test_request_like_the_previous_one_is_parsed_anew_if_its_resource_has_other_characters(payloads):
    async with serve_edge(payloads) as edge:
        start = f"GET {URL(edge.url).raw_path.removesuffix('media.m3u8')}".encode()
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
        segment_name = (await fetch_segment_name(edge)).encode()
        pipelined_name = b"media.m3u8 HTTP/1.1\r\n\r\n" + start + b"1.ts"
        with contextlib.closing(writer):
            for name, expected_statuses in [
                (b"media.m3u8", [200]),
                (segment_name + b"?player=1", [200]),
                (segment_name, [200]),
                (pipelined_name, [200, 404]),
                (b"media.m3u8", [200]),
            ]:
                writer.write(start + name + b" HTTP/1.1\r\n\r\n")
                for expected_status in expected_statuses:
                    head = await reader.readuntil(b"\r\n\r\n")
                    await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))
                    assert int(head[9:12]) == expected_status, name


async def test_headers_permit_other_origins_and_no_shared_cache(payloads):
    async with serve_edge(payloads) as edge:
        segment_name = check_playlist((await edge.fetch("media.m3u8"))[1].decode()).segments[0].uri
        index_url = f"{edge.node.url}/v1/channels/channel-1/index.m3u8?token=view-token"
        for method, name, expected in [
            ("GET", index_url, (200, "application/vnd.apple.mpegurl", "no-store")),
            ("HEAD", index_url, (200, "application/vnd.apple.mpegurl", "no-store")),
            ("GET", "media.m3u8", (200, "application/vnd.apple.mpegurl", "no-store")),
            ("HEAD", segment_name, (200, "video/mp2t", "private, max-age=60")),
            ("GET", segment_name + "?player=1", (200, "video/mp2t", "private, max-age=60")),
            ("GET", "1.ts", (404, "application/json", "no-store")),
            ("GET", "other.txt", (404, "application/json", "no-store")),
            ("GET", "media.m3u8?_HLS_part=1", (400, "application/json", "no-store")),
            ("GET", "media.m3u8?_HLS_msn=x", (400, "application/json", "no-store")),
            ("GET", f"media.m3u8?_HLS_msn={int(segment_name[:-3]) + 6}", (400, "application/json", "no-store")),
            ("GET", "../../AAAA/channel-1/media.m3u8", (403, "application/json", None)),
            ("OPTIONS", "media.m3u8", (204, None, None)),
            ("GET", "/v1/channels.m3u?token=view-token", (200, "audio/x-mpegurl; charset=utf-8", "no-store")),
        ]:
            async with edge.http.request(method, URL(urljoin(edge.url, name), encoded=True)) as response:
                headers = response.headers
                assert (response.status, headers.get("Content-Type")) == expected[:2], name
                assert expected[2] in (None, headers.get("Cache-Control")), name
                assert headers["Access-Control-Allow-Origin"] == "*", name
                assert (len(await response.read()) > 0) == (method == "GET"), name
        assert edge.node.data_plane.viewer_count == 2


async def test_one_connection_carries_split_pipelined_and_other_requests(payloads):
    async with serve_edge(payloads) as edge:
        request = f"GET {URL(edge.url).raw_path} HTTP/1.1\r\nHost: edge\r\n\r\n".encode()
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)

        async def read_body() -> bytes:
            head = await reader.readuntil(b"\r\n\r\n")
            return await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))

        for chunk in (request[:30], request[30:] + request * 2 + request[:3], request[3:]):
            writer.write(chunk)
            await asyncio.sleep(0.02)
        assert [(await read_body())[:7] for _ in range(4)] == [b"#EXTM3U"] * 4
        writer.write(b"GET /healthz HTTP/1.1\r\nHost: edge\r\n\r\n")
        assert await read_body() == b'{"status":"alive"}'
        writer.write(request.replace(b"HTTP/1.1", b"HTTP/1.0"))
        assert (await read_body()).startswith(b"#EXTM3U") and await reader.read() == b""
        writer.close()


async def test_blocking_reload_ends_after_three_target_durations(payloads):
    async with serve_edge(payloads) as edge:
        start_time_s, hint = time.monotonic(), await edge.fetch_hint()
        status, _ = await edge.fetch("media.m3u8?_HLS_msn={}&_HLS_part={}".format(*hint.split(".")))
        assert status == 503 and time.monotonic() - start_time_s >= 6
        assert await edge.fetch_hint() == hint


async def fetch_segment_name(edge) -> str:
    return check_playlist((await edge.fetch("media.m3u8"))[1].decode()).segments[0].uri


async def test_rate_limit_covers_every_spelling_of_a_path(payloads):
    async with serve_edge(payloads) as edge:
        name, statuses, start_time_s = await fetch_segment_name(edge), [], time.monotonic()
        assert (await edge.fetch(f"0{name}"))[0] == 404
        for number in range(100):
            letters = (f"%{ord(char):X}" if number >> index & 1 else char for index, char in enumerate("channel-1"))
            statuses.append((await edge.fetch(f"../{''.join(letters)}/{name}"))[0])
        assert 28 <= 2 * statuses.count(200) <= 34 + 1.5 * (time.monotonic() - start_time_s) and 429 in statuses


async def test_head_requests_and_empty_bodies_cost_no_session(payloads):
    async with serve_edge(payloads) as edge:
        url = urljoin(edge.url, await fetch_segment_name(edge))
        async with edge.http.get(url, headers={"Content-Length": "0"}) as response:
            assert response.status == 200 and (size_bytes := len(await response.read()))
        for _ in range(50):
            async with edge.http.head(url) as response:
                assert (response.status, response.content_length) == (200, size_bytes)


async def test_requests_that_miss_the_cache_are_charged_before_their_answer():
    events = []
    cache = HlsCache(memoryview(b""), events.append, None, lambda *_: None)
    for number in range(500):
        request = f"GET /v1/hls/token/channel-1/media.m3u8?number={number} HTTP/1.1\r\n\r\n"
        cache.receive_input(SimpleNamespace(id=number), request.encode(), time.monotonic())
    cache.apply_command(hls_messages.Lease(os.getpid(), events.pop().key, 60, hls_messages.NO_POSITION))
    await wait_until(lambda: events and isinstance(events[-1], hls_messages.RequestLease))
    assert sum(isinstance(event, hls_messages.Fetch) for event in events) <= 201


async def test_read_counts_toward_the_load_once_its_connection_has_a_session():
    events, durations_s = [], []
    cache = HlsCache(memoryview(b""), events.append, None, lambda duration_s, _: durations_s.append(duration_s))
    connection = SimpleNamespace(id=1, send_segments=lambda _: None, resume_reading=lambda: None)
    request = b"GET /v1/hls/token/channel-1/1.ts HTTP/1.1\r\n\r\n"
    cache.receive_input(connection, request, time.monotonic() - 100)
    cache.apply_command(hls_messages.Lease(os.getpid(), events.pop().key, 60, hls_messages.NO_POSITION))
    await wait_until(lambda: events)
    cache.apply_command(hls_messages.Resource(os.getpid(), events[-1].key, b"head", []))
    await wait_until(lambda: not cache.clients[1].has_request)
    assert sum(durations_s) < 100
    cache.receive_input(connection, request, time.monotonic() - 100)
    assert 100 <= sum(durations_s) < 200


def test_sessions_that_wait_for_their_first_playlist_do_not_lower_the_estimated_cost():
    load = WorkerLoad()
    load.admitted_load = load.streaming_load = load.admitted_count = load.waiting_session_count = 700
    for number in range(50):
        load.record_report(Report(number, 0.0, 0.0, 0.0, 0.0, 0.0, 1.0, Congestion(), 0, [], 0.0))
    assert not load.is_below_target(700)


@pytest.mark.parametrize("is_shared_key", [False, True])
async def test_requests_without_a_valid_session_are_paced(payloads, is_shared_key):
    async def repeat_requests(token):
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
        with contextlib.closing(writer):
            writer.write(f"GET /v1/hls/{token}/channel-1/media.m3u8 HTTP/1.1\r\n\r\n".encode() * 100)
            return [(await reader.readuntil(b"}"))[9:12] for _ in range(100)]

    async with serve_edge(payloads) as edge:
        start_time_s = time.monotonic()
        results = await asyncio.gather(*(repeat_requests(0 if is_shared_key else number) for number in range(30)))
        assert set(itertools.chain(*results)) == {b"403"}
        assert 3000 / (time.monotonic() - start_time_s) < 3000
        assert await edge.fetch_hint()


async def test_requests_of_sessions_wait_for_cpu_time(payloads, monkeypatch):
    monkeypatch.setattr(budgets, "_MESSAGE_DURATION_S", 0.02)
    async with serve_edge(payloads) as edge:
        start_time_s = time.monotonic()
        answers = await asyncio.gather(*(edge.fetch(f"media.m3u8?number={number}") for number in range(30)))
        assert {status for status, _ in answers} == {200} and time.monotonic() - start_time_s > 0.8


async def test_incomplete_request_has_the_timeout_of_a_first_request(payloads, monkeypatch):
    async with serve_edge(payloads) as edge:
        monkeypatch.setattr(pool, "FIRST_REQUEST_TIMEOUT_S", 0.2)
        reader, writer = await asyncio.open_connection("127.0.0.1", edge.node.port)
        with contextlib.closing(writer):
            writer.write(b"GET /v1/hls/a")
            assert await asyncio.wait_for(reader.read(), 10) == b""


async def test_revocation_ends_a_session_and_the_end_of_an_overlap_does_not(payloads):
    async with serve_edge(payloads) as edge:
        data_plane = edge.node.data_plane
        data_plane.rotate_credential("view", hash_token("second"), 0.01)
        data_plane.rotate_credential("publish", hash_token("other"), 0)
        await asyncio.sleep(2.1)
        assert await edge.fetch_hint() and data_plane.viewer_count == 1
        data_plane.rotate_credential("view", hash_token("third"), 0)
        assert data_plane.viewer_count == 0
        await asyncio.sleep(2.1)
        status, body = await edge.fetch("media.m3u8")
        assert status == 403 and b"revoked" in body


async def test_channel_list_is_rendered_once_and_has_the_token_of_each_request(monkeypatch):
    names = []
    monkeypatch.setattr(channel_list, "quote_name", lambda name: names.append(name) or name)
    async with serve_fake_node(FakeDataPlane("edge-1")) as node, aiohttp.ClientSession() as http:
        node.data_plane.rotate_credential("view", hash_token("second"), 60)
        for token in "view-token", "second", "view-token":
            lines = (await fetch(http, f"{node.url}/v1/channels.m3u?token={token}"))[1].decode().splitlines(True)
            assert lines[:2] == ["#EXTM3U\n", f"#EXTINF:-1,{names[0]}\n"]
            assert lines[2::2] == [f"{node.url}/v1/watch/{name}/index.m3u8?token={token}\n" for name in names]
