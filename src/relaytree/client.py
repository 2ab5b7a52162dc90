"""Publish and subscribe from Python.

async with Client(publish_token) as client:
    await client.publish(origin_url, "channel-1", generate_frames())

async with Client(view_token) as client:
    async for record in client.follow_channel([edge_url, other_edge_url], "channel-1", start_at_keyframe=True):
        ...
"""

import asyncio
import itertools
import ssl
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from typing import NamedTuple, Self
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from relaytree.model.records import KEYFRAME_FLAG, GapPayload, Record, RecordKind, RecordParser, encode_record
from relaytree.model.refusal import Refusal

# An edge answers within 2 s and sends a record at least every 2 s, so a longer silence means that it has failed.
DEFAULT_SILENCE_TIMEOUT_S = 2.5
_RETRY_INTERVAL_S = 0.2
_MAX_REDIRECT_COUNT = 10


class RequestError(Exception):
    """The node answered with an HTTP error."""

    def __init__(self, status: int, refusal: Refusal) -> None:
        super().__init__(f"HTTP {status} {refusal.reason}: {refusal.message}")
        self.status, self.refusal = status, refusal


class Frame(NamedTuple):
    payload: bytes
    is_keyframe: bool = False


def decode_gap(record: Record) -> GapPayload:
    return msgspec.json.decode(record.payload, type=GapPayload)


def decode_end(record: Record) -> Refusal:
    return msgspec.json.decode(record.payload, type=Refusal)


class Subscription:
    """An open stream. Iteration yields records of every kind, and stops when the edge closes the stream."""

    def __init__(self, session: aiohttp.ClientSession, edge_url: str, response: aiohttp.ClientResponse) -> None:
        self.id = response.headers["Subscription-Id"]
        self.edge_url = edge_url
        self._session, self._response = session, response
        self._parser = RecordParser()
        self._unread_records: deque[Record] = deque()

    async def read_records(self) -> list[Record]:
        """Return all records that have arrived, waiting for at least one; an empty list at the end of the stream."""
        await self._receive_records()
        records = list(self._unread_records)
        self._unread_records.clear()
        return records

    async def __aiter__(self) -> AsyncIterator[Record]:
        while self._unread_records or await self._receive_records():
            yield self._unread_records.popleft()

    async def _receive_records(self) -> bool:
        """Wait for an unread record, and return False at the end of the stream."""
        while not self._unread_records and (chunk := await self._response.content.readany()):
            self._unread_records.extend(self._parser.parse_chunk(chunk))
        return bool(self._unread_records)

    async def set_viewer_count(self, viewer_count: int) -> None:
        url = f"{self.edge_url}/v1/subscriptions/{self.id}"
        async with self._session.patch(url, json={"viewers": viewer_count}) as response:
            await _raise_for_error(response)
            await response.read()


class Client:
    """A connection pool with one token. Network failures raise `aiohttp.ClientError` or `TimeoutError`."""

    def __init__(
        self,
        token: str,
        ssl_context: ssl.SSLContext | None = None,
        silence_timeout_s: float | None = DEFAULT_SILENCE_TIMEOUT_S,
    ) -> None:
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=ssl_context or True),
            headers={"Authorization": f"Bearer {token}"},
            timeout=aiohttp.ClientTimeout(sock_connect=silence_timeout_s, sock_read=silence_timeout_s),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._session.close()

    async def publish(self, origin_url: str, channel: str, frames: AsyncIterable[Frame]) -> None:
        """Send each frame as `frames` yields it. Raise `RequestError` if the origin rejects or replaces the stream."""
        body = _encode_frames(frames)
        timeout = aiohttp.ClientTimeout(sock_connect=self._session.timeout.sock_connect)
        async with self._session.put(_get_frames_url(origin_url, channel), data=body, timeout=timeout) as response:
            await _raise_for_error(response)

    @asynccontextmanager
    async def subscribe(
        self,
        edge_url: str,
        channel: str,
        *,
        viewer_count: int = 1,
        after: int | None = None,
        start_at_keyframe: bool = False,
        is_steered: bool = False,
        on_redirect: Callable[[str], None] = lambda edge_url: None,
    ) -> AsyncIterator[Subscription]:
        """Open one stream. Raise `RequestError` if the edge refuses it.

        With `is_steered`, the edge may redirect to another edge of its site; see `Subscription.edge_url`.
        """
        parameters = {"viewers": str(viewer_count)}
        if after is not None:
            parameters["after"] = str(after)
        elif start_at_keyframe:
            parameters["start"] = "keyframe"
        url = URL(_get_frames_url(edge_url, channel, "watch" if is_steered else "channels")).with_query(parameters)
        # aiohttp would drop the Authorization header on a redirect to another host.
        for _ in range(_MAX_REDIRECT_COUNT + 1):
            async with self._session.get(url, allow_redirects=False) as response:
                await _raise_for_error(response)
                if response.status == 200:
                    yield Subscription(self._session, edge_url, response)
                    return
                url = url.join(URL(response.headers.get("Location", ""), encoded=True))
                edge_url = str(url.with_query(None)).rpartition("/v1/")[0]
                on_redirect(edge_url)
        raise aiohttp.TooManyRedirects(response.request_info, ())

    async def follow_channel(
        self,
        edge_urls: Sequence[str],
        channel: str,
        *,
        viewer_count: int = 1,
        after: int | None = None,
        start_at_keyframe: bool = False,
        is_steered: bool = False,
    ) -> AsyncGenerator[Record, None]:
        """Yield frame and gap records without end, each sequence number once and in order.

        After an end record, a refusal or a network failure, resume at the next of `edge_urls`; with `is_steered`, also
        after an invitation to move.
        Raise `RequestError` only for errors that a retry cannot correct, such as an unknown channel or token.
        """
        for edge_url in itertools.cycle(edge_urls):
            retry_delay_s = _RETRY_INTERVAL_S
            try:
                async with self.subscribe(
                    edge_url,
                    channel,
                    viewer_count=viewer_count,
                    after=after,
                    start_at_keyframe=start_at_keyframe,
                    is_steered=is_steered,
                ) as subscription:
                    async for record in subscription:
                        if record.kind == RecordKind.FRAME:
                            after = record.sequence
                            yield record
                        elif record.kind == RecordKind.GAP:
                            after = decode_gap(record).last_sequence
                            yield record
                        elif record.kind == RecordKind.MOVE:
                            retry_delay_s = 0
                            break
            except RequestError as error:
                if error.status not in (429, 503):
                    raise
            except (aiohttp.ClientError, TimeoutError):
                pass
            await asyncio.sleep(retry_delay_s)


async def _encode_frames(frames: AsyncIterable[Frame]) -> AsyncIterator[bytes]:
    # aiohttp sends the request headers with the first chunk, and the origin should know the publisher at once.
    yield encode_record(RecordKind.KEEPALIVE)
    async for frame in frames:
        yield encode_record(RecordKind.FRAME, frame.payload, KEYFRAME_FLAG if frame.is_keyframe else 0)


def _get_frames_url(node_url: str, channel: str, collection: str = "channels") -> str:
    return f"{node_url}/v1/{collection}/{quote(channel, safe='')}/frames"


async def _raise_for_error(response: aiohttp.ClientResponse) -> None:
    if response.ok:
        return
    body = await response.read()
    try:
        refusal = msgspec.json.decode(body, type=Refusal)
    except msgspec.DecodeError:  # A proxy answered.
        refusal = Refusal("http_error", body[:200].decode(errors="replace"))
    raise RequestError(response.status, refusal)
