"""The low-latency HLS player of one (channel, edge) pair. It has one session, whatever the pair's viewer count."""

import asyncio
import contextlib
import itertools
import re
import time
import zlib
from collections.abc import Iterator
from urllib.parse import quote, urljoin

import aiohttp
from yarl import URL

from relaytree.client import Client
from relaytree.testbed.history.clients import HlsFailure, HlsPart, HlsViewerRecord, WorkerHistory
from relaytree.testbed.load.jobs import DemandChange, WorkerJob
from relaytree.testbed.load.payloads import get_frame_number
from relaytree.testbed.load.timing import RETRY_INTERVAL_S
from relaytree.testbed.load.transport_stream import decode_payloads

_PLAYLIST_TIMEOUT = aiohttp.ClientTimeout(total=20)  # As in hls.js.
_TAG = re.compile(
    r'^#EXT-X-(?:DISCONTINUITY-SEQUENCE:(\d+)|DISCONTINUITY$|PART:.*URI="(\d+)\.(\d+)\.ts"(.*))', re.MULTILINE
)
_HINT = re.compile(r'PRELOAD-HINT:TYPE=PART,URI="(\d+)\.(\d+)\.ts"')


class _RequestError(Exception):
    """The failure is in the history."""


class HlsViewer:
    def __init__(self, job: WorkerJob, demand: DemandChange, history: WorkerHistory) -> None:
        self._job = job
        self._client: Client
        self._record = HlsViewerRecord(demand.channel, demand.edge, time.time())
        self._edges = {URL(url).origin(): edge for edge, url in job.edge_urls.items()}
        history.hls_viewers.append(self._record)

    def set_viewer_count(self, viewer_count: int) -> None:
        """A session is one viewer."""

    async def watch_channel(self, client: Client) -> None:
        """Watch until cancelled. After a failure, continue at the second edge, and then open another session."""
        job, record, self._client = self._job, self._record, client
        path = f"v1/{'watch' if job.settings.is_steered else 'channels'}/{quote(job.channels[record.channel].name, '')}"
        try:
            for edge in itertools.cycle(job.list_entry_edges(record.edge)):
                try:
                    index_url, body = await self._fetch(f"{job.edge_urls[edge]}/{path}/index.m3u8?token={job.token}")
                    lines = body.decode().splitlines()
                    urls = [urljoin(index_url, line) for line in lines if not line.startswith("#")]
                    urls = [
                        url
                        for url in urls
                        if f"/{path.rpartition('/')[2]}/" in url and URL(url).origin() in self._edges
                    ]
                    record.sessions.append((time.time(), [self._edges[URL(url).origin()] for url in urls]))
                    for url in urls:
                        await self._follow_playlist(url)
                except _RequestError:
                    pass
                await asyncio.sleep(RETRY_INTERVAL_S)
        finally:
            record.end_time_s = time.time()

    async def _follow_playlist(self, url: str) -> None:
        """Return after a failure."""
        parts, query, edge = self._record.parts, "", self._edges[URL(url).origin()]
        with contextlib.suppress(_RequestError):
            while True:
                text = (await self._fetch(url + query))[1].decode()
                listed_parts = list(_list_parts(text, edge, time.time()))
                if parts:
                    last_position = parts[-1].segment_index, parts[-1].part_index
                else:  # Begin with the newest segment.
                    last_position = listed_parts[-1].segment_index if listed_parts else 0, -1
                for part in listed_parts:
                    if (part.segment_index, part.part_index) > last_position:
                        if not part.is_gap:
                            _, data = await self._fetch(urljoin(url, f"{part.segment_index}.{part.part_index}.ts"))
                            part.checksum = zlib.crc32(data)
                            part.frames = [
                                (get_frame_number(payload), zlib.crc32(payload)) for payload in decode_payloads(data)
                            ]
                        parts.append(part)
                if hint := _HINT.search(text):
                    query = "?_HLS_msn={}&_HLS_part={}".format(*hint.groups())
                else:
                    await asyncio.sleep(RETRY_INTERVAL_S)

    async def _fetch(self, url: str) -> tuple[str, bytes]:
        """Return the URL after redirects, and the body."""
        try:
            async with self._client.http_session.get(URL(url, encoded=True), timeout=_PLAYLIST_TIMEOUT) as response:
                body = await response.read()
                if response.status == 200:
                    return str(response.url), body
                status, reason = response.status, (await response.json()).get("reason", "")
        except (aiohttp.ClientError, OSError) as error:
            status, reason = None, type(error).__name__
        self._record.failures.append(HlsFailure(time.time(), self._edges[URL(url).origin()], status, reason))
        raise _RequestError


def _list_parts(playlist: str, edge: int, time_s: float) -> Iterator[HlsPart]:
    discontinuity_index = 0
    for match in _TAG.finditer(playlist):
        if match[2] is None:
            discontinuity_index = discontinuity_index + 1 if match[1] is None else int(match[1])
        else:
            yield HlsPart(edge, int(match[2]), int(match[3]), discontinuity_index, time_s, "GAP=YES" in match[4])
