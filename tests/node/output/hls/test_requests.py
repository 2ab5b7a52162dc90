"""The HTTP exchange below /v1/hls/, in the relay process and in a worker process, with and without TLS."""

import asyncio
import contextlib
import itertools
import shutil
import time
from dataclasses import dataclass
from urllib.parse import urljoin

import aiohttp
import pytest
from yarl import URL

from relaytree.node.workers import pool
from relaytree.runtime.https_certificate import ServerCertificate
from relaytree.runtime.tls import create_http_client_context
from tests.support.fake_data_plane import FakeDataPlane, ServedNode, serve_fake_node
from tests.support.hls import sources
from tests.support.hls.clients import check_playlist, fetch, open_session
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
            edge.publish_frames(31 * PART_FRAME_COUNT + 3)
            (edge.url,) = await opening

            async def has_all_parts() -> bool:
                return (await edge.fetch_hint()).endswith(".1.ts")

            await wait_until(has_all_parts)
            yield edge
        finally:
            publisher.cancel()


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
        reload_name = "media.m3u8?_HLS_msn={}&_HLS_part={}".format(*hint.split("."))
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
