"""Publish and subscribe from Python.

async with Client(publish_token) as client:
    await client.publish(origin_url, "channel-1", generate_frames())

async with Client(view_token) as client:
    async for record in client.follow_channel([edge_url, other_edge_url], "channel-1", start_at_keyframe=True):
        ...
"""

import asyncio
import itertools
import math
import socket
import ssl
import time
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable, Callable, Sequence
from contextlib import ExitStack, aclosing, asynccontextmanager, closing, suppress
from functools import partial
from typing import NamedTuple, Self
from urllib.parse import quote

import aiohttp
import msgspec
from aiohttp.abc import ResolveResult
from aiohttp.connector import Connection
from yarl import URL

from relaytree.model.node_plan import NO_NODE
from relaytree.model.records import (
    KEYFRAME_FLAG,
    RECORD_HEADER,
    GapPayload,
    LatePayload,
    Record,
    RecordKind,
    RecordParser,
    encode_record,
)
from relaytree.model.refusal import Refusal

# An edge answers within 2 s and sends a record at least every 2 s, so a longer silence means that it has failed.
DEFAULT_SILENCE_TIMEOUT_S = 2.5
# After this share of the timeout, `follow_channel` also asks the next edge, so that it is live again within 2 s.
_FAILOVER_SILENCE_SHARE = 0.4
_FAILOVER_CHECK_INTERVAL_S = 0.05
# A gap within the first duration after a silence waits for another edge, which may have its frames. The second duration
# counts from the silence's detection, so that the stream is still live again within 2 s.
_GAP_AFTER_SILENCE_S, _GAP_RECOVERY_TIMEOUT_S = 0.5, 0.9
# A request without any response for this share of the failover delay is hedged by one to the next edge.
_HEDGE_DELAY_SHARE = 0.75
_MAX_HEDGE_COUNT = 3  # Per resume or move, which bounds the load that slow edges cause.
# After this share of the timeout, `subscribe` probes the edge's host, which has as long again to acknowledge that.
_HOST_PROBE_SHARE = 0.25
_RETRY_INTERVAL_S = 0.2
# Once `no_publisher` or 429 has lasted longer than a recovery, the interval is the `Retry-After` of those answers.
_BACKOFF_DELAY_S, _BACKOFF_INTERVAL_S = 2.0, 1.0
_MAX_REDIRECT_COUNT = 10
_MAX_PREFETCH_BYTES = 64 << 20  # Above what socket buffers and an edge hold for a lagging consumer.
_AVOIDANCE_DURATION_S = 3.0  # After a stream has failed, its address is the last of its host name for this long.
_PROXY_ERROR_REASON = "http_error"
_NETWORK_ERRORS = (aiohttp.ClientError, TimeoutError)


class RequestError(Exception):
    """The node answered with an HTTP error."""

    def __init__(self, status: int, refusal: Refusal) -> None:
        super().__init__(f"HTTP {status} {refusal.reason}: {refusal.message}")
        self.status, self.refusal = status, refusal


class Frame(NamedTuple):
    payload: bytes
    is_keyframe: bool = False


class _StreamOptions(NamedTuple):
    channel: str
    viewer_count: int | None
    start_at_keyframe: bool
    is_steered: bool


def decode_gap(record: Record) -> GapPayload:
    return msgspec.json.decode(record.payload, type=GapPayload)


def decode_late(record: Record) -> LatePayload:
    return msgspec.json.decode(record.payload, type=LatePayload)


def decode_end(record: Record) -> Refusal:
    return msgspec.json.decode(record.payload, type=Refusal)


class _EdgeResolver(aiohttp.ThreadedResolver):
    """Orders the addresses of a metro's name: the least recently used is first, and those that failed are last."""

    def __init__(self) -> None:
        super().__init__()
        self.address_counts: dict[str | None, int] = {}  # By host name.
        self._avoidance_end_times_s: dict[str | None, float] = {}  # By address.
        self._use_times_s: dict[str, float] = {}  # By address. A DNS server may change the order in each answer.
        self._lookups: dict[tuple[str, int, int], asyncio.Task[list[ResolveResult]]] = {}  # In progress.

    def record_failure(self, address: str | None) -> None:
        self._avoidance_end_times_s[address] = time.monotonic() + _AVOIDANCE_DURATION_S

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        if (key := (host, port, family)) not in self._lookups:  # Concurrent lookups would queue for the few threads.
            self._lookups[key] = asyncio.create_task(super().resolve(host, port, family))
            self._lookups[key].add_done_callback(partial(self._remove_lookup, key))
        results, now_s = list(await asyncio.shield(self._lookups[key])), time.monotonic()
        self.address_counts[host] = len(results)
        results.sort(key=lambda result: self._use_times_s.get(result["host"], 0))
        results.sort(key=lambda result: now_s < self._avoidance_end_times_s.get(result["host"], 0))
        self._use_times_s.update((result["host"], now_s) for result in results[:1])
        return results

    def _remove_lookup(self, key: tuple[str, int, int], lookup: asyncio.Task[list[ResolveResult]]) -> None:
        del self._lookups[key]
        if not lookup.cancelled():
            lookup.exception()  # Otherwise asyncio logs an error whose requests were all cancelled.


class _Response(aiohttp.ClientResponse):
    peer_address: str | None = None

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        if connection.transport is not None and (peer := connection.transport.get_extra_info("peername")):
            self.peer_address = peer[0]
        return await super().start(connection)


class _PrefetchBuffer:
    """Reads a stream before its consumer does, so that the edge does not end it with `slow_viewer`."""

    def __init__(self, receive_batch: Callable[[], Awaitable[list[Record]]]) -> None:
        self.has_failed = False  # By an end record or an error.
        self._size_bytes, self._max_size_bytes = 0, _MAX_PREFETCH_BYTES
        self._batches: asyncio.Queue[tuple[list[Record], int]] = asyncio.Queue()  # With their sizes in bytes.
        self._batch_removed = asyncio.Event()
        self._error: Exception | None = None
        self._task = asyncio.create_task(self._receive_batches(receive_batch))

    async def take_batch(self) -> list[Record]:
        """Return the next records. After the last, return an empty list or raise the stream's error."""
        await asyncio.sleep(0)  # Otherwise a consumer that never suspends would stop the prefetch.
        is_exhausted = self._task.done() and self._batches.empty()
        records, size_bytes = ([], 0) if is_exhausted else await self._batches.get()
        self._size_bytes -= size_bytes
        self._batch_removed.set()
        if not records and self._error is not None:
            raise self._error
        return records

    def limit_to_present_size(self) -> None:
        self._max_size_bytes = self._size_bytes

    def close(self) -> None:
        self._task.cancel()

    async def _receive_batches(self, receive_batch: Callable[[], Awaitable[list[Record]]]) -> None:
        try:
            while records := await receive_batch():
                self.has_failed |= records[-1].kind == RecordKind.END
                size_bytes = sum(RECORD_HEADER.size + len(record.payload) for record in records)
                self._size_bytes += size_bytes
                self._batches.put_nowait((records, size_bytes))
                while self._size_bytes > self._max_size_bytes:
                    self._batch_removed.clear()
                    await self._batch_removed.wait()
        except Exception as error:
            self.has_failed, self._error = True, error
        self._batches.put_nowait(([], 0))


class Subscription:
    """An open stream. Iteration yields records of every kind, and stops when the edge closes the stream."""

    def __init__(self, session: aiohttp.ClientSession, edge_url: str, response: aiohttp.ClientResponse) -> None:
        self.id = response.headers["Subscription-Id"]
        self.edge_url = edge_url
        assert isinstance(response, _Response)
        self.peer_address = response.peer_address
        self._session, self._response = session, response
        self._parser = RecordParser()
        self._unread_records: deque[Record] = deque()
        self._read_time_s: float | None = None  # The start of the pending read, until a probe follows it.
        self._prefetch_buffer: _PrefetchBuffer | None = None

    @property
    def received_bytes(self) -> int:
        return self._response.content.total_bytes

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
        if not self._unread_records:
            buffer = self._prefetch_buffer
            self._unread_records.extend(await (self._receive_batch() if buffer is None else buffer.take_batch()))
        return bool(self._unread_records)

    async def _receive_batch(self) -> list[Record]:
        while True:
            self._read_time_s = time.monotonic()
            try:
                chunk = await self._response.content.readany()
            finally:  # The edge may have closed a slow consumer's socket, and would answer a probe with a reset.
                self._read_time_s = None
            if not chunk:
                return []
            if records := self._parser.parse_chunk(chunk):
                return records

    async def _probe_silent_host(self, timeout_s: float) -> None:
        """After each silence of `timeout_s`, break the connection unless the host acknowledges a segment in that time.

        An edge that repairs its path is silent too. The segment is an empty line, which HTTP servers ignore.
        """
        while hasattr(socket, "TCP_USER_TIMEOUT") and (connection := self._response.connection) is not None:
            if connection.protocol is None or connection.transport is None or connection.transport.is_closing():
                return
            delay_s = timeout_s if self._read_time_s is None else self._read_time_s + timeout_s - time.monotonic()
            if delay_s > 0:
                await asyncio.sleep(delay_s)
                continue
            self._read_time_s = None
            connection.protocol.force_close()  # No later request may inherit the socket option.
            if (tcp_socket := connection.transport.get_extra_info("socket")) is not None:
                with suppress(OSError):  # The socket closes before its TLS transport.
                    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * timeout_s))
                    connection.transport.write(b"\r\n")

    async def set_viewer_count(self, viewer_count: int) -> None:
        # The host name may have the addresses of several edges, of which only one has the subscription.
        url = URL(f"{self.edge_url}/v1/subscriptions/{self.id}")
        async with self._session.patch(
            url.with_host(self.peer_address) if self.peer_address else url,
            json={"viewers": viewer_count},
            headers={"Host": url.host_port_subcomponent or ""},
            server_hostname=url.raw_host,
        ) as response:
            await _raise_for_error(response)
            await response.read()

    async def _find_initial_gap_end(self) -> int:
        """Return the last sequence number of the gap with which the unread records begin, or -1."""
        is_gap = await self._receive_records() and self._unread_records[0].kind == RecordKind.GAP
        return decode_gap(self._unread_records[0]).last_sequence if is_gap else -1

    def _start_prefetch(self) -> _PrefetchBuffer:
        self._prefetch_buffer = _PrefetchBuffer(self._receive_batch)
        self._prefetch_buffer.has_failed = any(record.kind == RecordKind.END for record in self._unread_records)
        return self._prefetch_buffer

    def close(self) -> None:
        if self._prefetch_buffer is not None:
            self._prefetch_buffer.close()
        self._response.close()


class Client:
    """A connection pool with one token. Network failures raise `aiohttp.ClientError` or `TimeoutError`."""

    def __init__(
        self,
        token: str,
        ssl_context: ssl.SSLContext | None = None,
        silence_timeout_s: float | None = DEFAULT_SILENCE_TIMEOUT_S,
    ) -> None:
        self._resolver = resolver = _EdgeResolver()
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=ssl_context or True, resolver=resolver, use_dns_cache=False),
            response_class=_Response,
            headers={"Authorization": f"Bearer {token}"},
            timeout=aiohttp.ClientTimeout(sock_connect=silence_timeout_s, sock_read=silence_timeout_s),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    @property
    def http_session(self) -> aiohttp.ClientSession:
        """For other requests with the same token, such as those of HLS."""
        return self._session

    async def close(self) -> None:
        await self._session.close()

    async def publish(self, origin_url: str, channel: str, frames: AsyncIterable[Frame]) -> None:
        """Send each frame as `frames` yields it. Raise `RequestError` if the origin rejects or replaces the stream."""
        await self._put_stream(_get_frames_url(origin_url, channel), _encode_frames(frames))

    async def publish_mpegts(self, origin_url: str, channel: str, chunks: AsyncIterable[bytes]) -> None:
        """Like `publish`, for a transport stream."""
        await self._put_stream(URL(_get_frames_url(origin_url, channel), encoded=True).with_name("stream.ts"), chunks)

    async def _put_stream(self, url: URL | str, body: AsyncIterable[bytes]) -> None:
        timeout = aiohttp.ClientTimeout(sock_connect=self._session.timeout.sock_connect)
        async with self._session.put(url, data=body, timeout=timeout) as response:
            await _raise_for_error(response)

    @asynccontextmanager
    async def subscribe(
        self,
        edge_url: str,
        channel: str,
        *,
        viewer_count: int | None = None,
        after: int | None = None,
        start_at_keyframe: bool = False,
        is_steered: bool = False,
        on_redirect: Callable[[str], None] = lambda edge_url: None,
    ) -> AsyncIterator[Subscription]:
        """Open one stream. Raise `RequestError` if the edge refuses it.

        Without `viewer_count`, the stream stands for the token's `viewers` claim, or for one viewer.
        With `is_steered`, the edge may redirect to another edge of its site; see `Subscription.edge_url`.
        """
        options = _StreamOptions(channel, viewer_count, start_at_keyframe, is_steered)
        subscription = await self._open_subscription(options, edge_url, after, on_redirect)
        with closing(subscription), ExitStack() as stack:
            if silence_timeout_s := self._session.timeout.sock_read:
                task = asyncio.create_task(subscription._probe_silent_host(_HOST_PROBE_SHARE * silence_timeout_s))
                stack.callback(task.cancel)
            yield subscription

    async def follow_channel(
        self,
        edge_urls: Sequence[str],
        channel: str,
        *,
        viewer_count: int | None = None,
        after: int | None = None,
        start_at_keyframe: bool = False,
        is_steered: bool = False,
        on_late: Callable[[LatePayload], None] = lambda lateness: None,
    ) -> AsyncGenerator[Record, None]:
        """Yield frame and gap records without end, each sequence number once and in order.

        After an end record, a refusal or a network failure, resume at the next of `edge_urls`. After a silence or an
        invitation to move, do so too, but keep the present stream until the next one is open.
        Call `on_late` before the first frame that exceeds the delay bound, and before the next one that does not.
        Raise `RequestError` only for errors that a retry cannot correct, such as an unknown channel or token.
        """
        if not edge_urls:
            raise ValueError("edge_urls is empty; expected at least one URL")
        options = _StreamOptions(channel, viewer_count, start_at_keyframe, is_steered)
        silence_timeout_s = self._session.timeout.sock_read
        failover_delay_s = _FAILOVER_SILENCE_SHARE * silence_timeout_s if silence_timeout_s else None
        open_subscription = partial(self._open_subscription, options)
        follower = _ChannelFollower(open_subscription, self._resolver, edge_urls, after, failover_delay_s)
        async with aclosing(follower.generate_records(on_late)) as records:
            async for record in records:
                yield record

    async def _open_subscription(
        self,
        options: _StreamOptions,
        edge_url: str,
        after: int | None,
        on_redirect: Callable[[str], None],
        avoids_redirect: bool = False,
    ) -> Subscription:
        parameters = {} if options.viewer_count is None else {"viewers": str(options.viewer_count)}
        if after is not None:
            parameters["after"] = str(after)
        elif options.start_at_keyframe:
            parameters["start"] = "keyframe"
        if avoids_redirect:  # An edge redirects a request with `via` only if it cannot serve it.
            parameters["via"] = str(NO_NODE)
        collection = "watch" if options.is_steered else "channels"
        url = URL(_get_frames_url(edge_url, options.channel, collection)).with_query(parameters)
        # aiohttp would drop the Authorization header on a redirect to another host.
        for _ in range(_MAX_REDIRECT_COUNT + 1):
            # A pooled connection would take every retry to the same one of the name's edges.
            headers = {"Connection": "close"} if self._resolver.address_counts.get(url.raw_host, 1) > 1 else {}
            response = await self._session.get(url, headers=headers, allow_redirects=False)
            if response.status == 200:
                return Subscription(self._session, edge_url, response)
            async with response:
                await _raise_for_error(response)
            url = url.join(URL(response.headers.get("Location", ""), encoded=True))
            edge_url = str(url.with_query(None)).rsplit("/", 4)[0]  # Without /v1/watch/{channel}/frames.
            on_redirect(edge_url)
        raise aiohttp.TooManyRedirects(response.request_info, ())


class _ChannelFollower:
    """The state of one `Client.follow_channel`."""

    def __init__(
        self,
        open_subscription: Callable[[str, int | None, Callable[[str], None], bool], Awaitable[Subscription]],
        resolver: _EdgeResolver,
        edge_urls: Sequence[str],
        after: int | None,
        failover_delay_s: float | None,
    ) -> None:
        self._open_subscription, self._resolver, self._after = open_subscription, resolver, after
        self._edge_urls, self._failover_delay_s = itertools.cycle(edge_urls), failover_delay_s
        self._edge_count, self._hosts = len(edge_urls), [URL(url).raw_host for url in set(edge_urls)]
        self._hedge_count = 0  # Of the present resume or move.
        self._redirect_target_url: str | None = None  # Of the latest request.
        self._failed_url: str | None = None  # Of the stream that has just ended or is silent.
        self._move_task: asyncio.Task[Subscription] | None = None  # Opens the next stream beside the present one.
        self._suspicion_time_s = self._silence_end_time_s = -math.inf  # Of the present stream's latest silence.
        self._move_gap_end = -1  # That stream lacks the frames up to this one, because the consumer is behind.
        self._move_buffer: _PrefetchBuffer | None = None  # Of that stream.
        self._unreachable_target_urls: set[str] = set()  # Of the redirects since the latest stream began.
        self._fallback_request_count = 0  # This many further requests avoid a redirect.

    async def generate_records(self, on_late: Callable[[LatePayload], None]) -> AsyncGenerator[Record, None]:
        was_late = False
        try:
            while True:
                subscription = await self._finish_move() or await self._retry_requests()
                self._silence_end_time_s = -math.inf
                has_progressed, self._failed_url, lateness = False, None, LatePayload(False, 0)
                with closing(subscription), suppress(*_NETWORK_ERRORS):
                    while records := await self._read_records(subscription):
                        should_move = any(record.kind == RecordKind.MOVE for record in records)
                        has_move_without_after = self._after is None and self._move_task is not None
                        for record in records:
                            if record.kind == RecordKind.LATE:
                                lateness = decode_late(record)
                            if lateness.is_late != was_late:
                                was_late = lateness.is_late
                                on_late(lateness)
                            if (new_record := self._accept_record(record)) is not None:
                                has_progressed = True
                                yield new_record
                        if has_move_without_after and self._after is not None:  # It may start above `_after` + 1.
                            await self._cancel_move()
                            should_move = True
                        if self._move_buffer and self._move_buffer.has_failed and records[-1].kind != RecordKind.END:
                            await self._cancel_move()
                        if self._check_move(should_move) and self._move_gap_end <= (self._after or 0):
                            break
                self._record_failure(subscription)
                if not has_progressed:
                    await asyncio.sleep(_RETRY_INTERVAL_S)
        finally:
            await self._cancel_move()

    async def _read_records(self, subscription: Subscription) -> list[Record]:
        """Start a move if the stream is silent. Return no record at its end, or once the next stream is open."""
        timeout_s, is_suspected = self._failover_delay_s, False
        while True:
            received_bytes = subscription.received_bytes
            try:
                async with asyncio.timeout(timeout_s) as timeout:
                    records = await subscription.read_records()
            except TimeoutError:
                if not timeout.expired():
                    raise
            else:
                if is_suspected:
                    self._silence_end_time_s = time.monotonic()
                if await self._recover_gap(subscription, records):
                    return []
                if is_suspected and records and records[-1].kind != RecordKind.END:
                    self._failed_url = None
                    await self._cancel_move()
                return records
            if subscription.received_bytes == received_bytes:
                if not is_suspected:
                    is_suspected, self._suspicion_time_s = True, time.monotonic()
                self._record_failure(subscription)
                if self._check_move(should_start=self._move_task is None):
                    return []
                timeout_s = _RETRY_INTERVAL_S if self._move_task is None else _FAILOVER_CHECK_INTERVAL_S

    async def _recover_gap(self, subscription: Subscription, records: list[Record]) -> bool:
        """Return whether `records` has a gap that follows a silence, and the next stream is open without one."""
        is_after_silence = time.monotonic() < self._silence_end_time_s + _GAP_AFTER_SILENCE_S
        if not is_after_silence or self._after is None or all(record.kind != RecordKind.GAP for record in records):
            return False
        if self._move_task is None:
            self._record_failure(subscription)
        self._check_move(should_start=True)
        assert self._move_task is not None
        timeout_s = self._suspicion_time_s + _GAP_RECOVERY_TIMEOUT_S - time.monotonic()
        await asyncio.wait([self._move_task], timeout=max(0.0, timeout_s))
        if self._check_move(should_start=False) and self._move_gap_end <= self._after:
            return True
        self._failed_url = None
        await self._cancel_move()
        return False

    def _accept_record(self, record: Record) -> Record | None:
        """Return the part of a frame or gap that no earlier record has covered. The two streams of a move overlap."""
        if record.kind not in (RecordKind.FRAME, RecordKind.GAP):
            return None
        last_sequence = decode_gap(record).last_sequence if record.kind == RecordKind.GAP else record.sequence
        if self._after is not None and record.sequence <= self._after:
            if last_sequence <= self._after:
                return None
            record = msgspec.structs.replace(record, sequence=self._after + 1)
        self._after = last_sequence
        return record

    def _check_move(self, should_start: bool) -> bool:
        """Start a move if `should_start`, and return whether its stream is open. A move asks each edge once."""
        if self._move_task is not None and self._move_task.done():
            if self._move_task.exception() is None:
                return True
            self._move_task = None
        if should_start and self._move_task is None:
            self._move_task = asyncio.create_task(self._open_next_stream())
        return False

    async def _cancel_move(self) -> None:
        if self._move_task is not None and not self._move_task.cancel() and (unused := await self._finish_move()):
            unused.close()
        self._move_task = None

    async def _finish_move(self) -> Subscription | None:
        task, self._move_task = self._move_task, None
        if task is not None:
            with suppress(RequestError, *_NETWORK_ERRORS):
                subscription = await task
                assert self._move_buffer is not None
                self._move_buffer.limit_to_present_size()  # It holds the consumer's lag, and TCP limits any further.
                self._move_buffer = None
                return subscription
        return None

    async def _retry_requests(self) -> Subscription:
        self._hedge_count, backoff_time_s = 0, time.monotonic() + _BACKOFF_DELAY_S
        while True:
            interval_s = _RETRY_INTERVAL_S
            try:
                return await self._send_hedged_request()
            except RequestError as error:
                if error.status not in (408, 429) and error.status < 500:  # A proxy answers 502 or 504 for a dead edge.
                    raise
                if (
                    error.status == 429 or error.refusal.reason == "no_publisher"
                ) and time.monotonic() > backoff_time_s:
                    interval_s = _BACKOFF_INTERVAL_S
            except _NETWORK_ERRORS:
                pass
            await asyncio.sleep(interval_s)

    async def _open_next_stream(self) -> Subscription:
        with ExitStack() as stack:
            subscription = stack.enter_context(closing(await self._request_each_edge()))
            self._move_gap_end = await subscription._find_initial_gap_end()
            self._move_buffer = subscription._start_prefetch()
            stack.pop_all()
        return subscription

    async def _request_each_edge(self) -> Subscription:
        self._hedge_count = 0
        for _ in range(self._edge_count - 1):
            with suppress(RequestError, *_NETWORK_ERRORS):
                return await self._send_hedged_request()
            await asyncio.sleep(_RETRY_INTERVAL_S)
        return await self._send_hedged_request()

    async def _send_hedged_request(self) -> Subscription:
        """Ask the next edge, and further ones while none responds. Return the first stream, or raise the last error."""
        delay_s = None if self._failover_delay_s is None else _HEDGE_DELAY_SHARE * self._failover_delay_s
        requests = {asyncio.create_task(self._request_next_edge())}
        try:
            while True:
                finished, _ = await asyncio.wait(requests, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED)
                for request in finished:
                    requests.remove(request)
                    if request.exception() is None or not requests:
                        return request.result()
                if not finished and self._can_hedge(len(requests)):
                    self._hedge_count += 1
                    requests.add(asyncio.create_task(self._request_next_edge()))
        finally:
            for request in requests:
                if not request.cancel() and not request.cancelled() and request.exception() is None:
                    request.result().close()

    def _can_hedge(self, pending_count: int) -> bool:
        """The target of a redirect has just answered a probe, and another edge would redirect there too."""
        is_redirected = self._redirect_target_url is not None
        return not is_redirected and pending_count < self._count_addresses() and self._hedge_count < _MAX_HEDGE_COUNT

    def _count_addresses(self) -> int:
        return sum(self._resolver.address_counts.get(host, 1) for host in self._hosts)

    async def _request_next_edge(self) -> Subscription:
        """Skip the edge whose stream has just failed, and the one to which the previous request was redirected."""
        if (edge_url := next(self._edge_urls)) in (self._failed_url, self._redirect_target_url):
            edge_url = next(self._edge_urls)
        if edge_url == self._failed_url:
            edge_url = next(self._edge_urls)
        self._failed_url = self._redirect_target_url = None
        avoids_redirect = self._fallback_request_count > 0
        self._fallback_request_count -= avoids_redirect
        try:
            subscription = await self._open_subscription(edge_url, self._after, self._record_redirect, avoids_redirect)
        except (RequestError, *_NETWORK_ERRORS) as error:
            if not isinstance(error, RequestError) or error.refusal.reason == _PROXY_ERROR_REASON:
                self._record_unreachable_target()
            raise
        self._unreachable_target_urls.clear()
        self._fallback_request_count = 0
        return subscription

    def _record_unreachable_target(self) -> None:
        """Edges soon skip a dead target. After a second redirect to one, ask each address to serve the stream."""
        if self._redirect_target_url in self._unreachable_target_urls:
            self._fallback_request_count = self._count_addresses()
        elif self._redirect_target_url is not None:
            self._unreachable_target_urls.add(self._redirect_target_url)

    def _record_failure(self, subscription: Subscription) -> None:
        self._failed_url = subscription.edge_url
        self._resolver.record_failure(subscription.peer_address)

    def _record_redirect(self, edge_url: str) -> None:
        self._redirect_target_url = edge_url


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
        refusal = Refusal(_PROXY_ERROR_REASON, body[:200].decode(errors="replace"))
    raise RequestError(response.status, refusal)
