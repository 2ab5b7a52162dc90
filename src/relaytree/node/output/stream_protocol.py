"""The HTTP exchange of a request for a stream, outside aiohttp's server. See journal/viewer-requests.md.

An edge's connection begins with a `StreamProtocol`. If its input is anything but one complete request for a stream, it
goes to aiohttp's server, whose stream route hands it back. So this module writes each answer to such a request.
"""

import asyncio
import functools
import re
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from email.utils import formatdate
from http.client import responses
from urllib.parse import unquote

from aiohttp import EMPTY_PAYLOAD, HttpVersion11, hdrs, web
from aiohttp.base_protocol import BaseProtocol
from aiohttp.http import HttpProcessingError, HttpRequestParser
from yarl import URL

from relaytree.node.timing import RESPONSE_MARGIN_S
from relaytree.node.workers.handle import WorkerTransport
from relaytree.node.workers.request_queue import QUEUE_TIMEOUT_S
from relaytree.runtime.authorization import Permission
from relaytree.runtime.http import (
    CORS_HEADERS,
    HANDLER_ERRORS,
    PERMISSION_KEY,
    HttpError,
    HttpServer,
    UnauthenticatedError,
    read_token,
)
from relaytree.runtime.input_limits import LIMITS_KEY
from relaytree.runtime.tasks import report_client_error

STREAM_ROUTE = r"/v1/{collection:channels|watch}/{channel:[^/]+}/{resource:frames|stream\.ts|index\.m3u8}"
SESSION_RESOURCE = "index.m3u8"
_MAX_PLAIN_REQUEST_BYTES = 8000
_PLAIN_PATH = re.compile(r"/v1/(channels|watch)/([\w.~%-]+)/(frames|stream\.ts|index\.m3u8)", re.ASCII)
_REQUEST_PREFIXES = (b"GET /v1/channels/", b"GET /v1/watch/")
_LAST_CHUNK = b"0\r\n\r\n"
# The connection closes after these refusals, so that a client's pool does not take the retry to the same edge.
_EDGE_FAILURE_REASONS = frozenset({"unreachable", "not_ready", "draining", "shutdown"})


@dataclass(slots=True)
class StreamRequest:
    url: URL  # The path and the query.
    collection: str
    channel_name: str
    resource: str
    authorization: str  # The header.
    is_chunked: bool
    is_persistent: bool = False  # The connection stays open after a refusal or a redirect.
    is_head: bool = False
    headers: Mapping[str, str] = field(default_factory=dict)
    starts_at_keyframe: bool = False  # For an HLS session whose channel has no segments at this edge.


# It writes the response and returns None, returns the URL of a redirect, or raises one of `HANDLER_ERRORS`.
OpenStream = Callable[[StreamRequest, Permission, "StreamProtocol"], Awaitable[str | None]]


def parse_plain_request(data: bytes) -> StreamRequest | None:
    """Return None unless `data` is exactly one valid GET request for a stream, without a body."""
    if not data.startswith(b"GET /v1/") or not 0 < data.find(b"\r\n\r\n") == len(data) - 4 < _MAX_PLAIN_REQUEST_BYTES:
        return None
    loop = asyncio.get_running_loop()
    try:
        ((message, body),), _, _ = HttpRequestParser(BaseProtocol(loop), loop, len(data)).feed_data(data)
    except (HttpProcessingError, ValueError):
        return None
    if body is not EMPTY_PAYLOAD or (match := _PLAIN_PATH.fullmatch(message.url.raw_path)) is None:
        return None
    (collection, channel_name, resource), is_chunked = match.groups(), message.version >= HttpVersion11
    authorization, is_persistent = message.headers.get(hdrs.AUTHORIZATION, ""), is_chunked and not message.should_close
    fields = message.url, collection, unquote(channel_name), resource, authorization, is_chunked, is_persistent
    return StreamRequest(*fields, headers=message.headers)


class StreamProtocol(asyncio.Protocol):
    __slots__ = (
        "_idle_timer",
        "_is_busy",
        "_open_stream",
        "_server",
        "_task",
        "handle_disconnect",
        "transport",
    )

    def __init__(self, server: HttpServer, open_stream: OpenStream) -> None:
        self._server, self._open_stream = server, open_stream
        self.handle_disconnect: Callable[[], None] | None = (
            None  # Until `open_stream` returns, it is cancelled instead.
        )
        self._task: asyncio.Task[None] | None = None
        self._idle_timer: asyncio.TimerHandle | None = None
        self._is_busy = False  # From a request until the end of its response.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, WorkerTransport)
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        self._cancel_idle_timer()
        if self._is_busy:  # The connection closes after the response, so the client repeats a pipelined request.
            self.transport.pause_reading()
        elif time.monotonic() > self.transport.receive_time_s + QUEUE_TIMEOUT_S and data.startswith(_REQUEST_PREFIXES):
            self._refuse_expired_request(data)
        elif (request := parse_plain_request(data)) and (request.collection == "watch" or not self.transport.refusal):
            self._start_request(request, None)
        elif (refusal := self.transport.refusal) is not None:
            self.transport.switch_protocol(self._server.create_rejecting_protocol(refusal)).data_received(data)
        else:
            self.transport.switch_protocol(self._server.create_protocol()).data_received(data)

    def connection_lost(self, exception: Exception | None) -> None:
        self._cancel_idle_timer()
        handle_disconnect, self.handle_disconnect = self.handle_disconnect, None
        if handle_disconnect is not None:
            handle_disconnect()
        elif self._task is not None:
            self._task.cancel()

    async def adopt_request(self, request: web.Request) -> web.StreamResponse:
        """Take over the connection of an authorized request to `STREAM_ROUTE`. aiohttp then cancels this handler."""
        connection = request.get_extra_info(LIMITS_KEY)
        if connection is None or not isinstance(transport := connection.transport, WorkerTransport):
            raise ConnectionResetError("the viewer disconnected before its request was handled")
        collection, channel_name, resource = (request.match_info[key] for key in ("collection", "channel", "resource"))
        is_chunked, is_head = request.version >= HttpVersion11, request.method == hdrs.METH_HEAD
        transport.switch_protocol(self)
        adopted = StreamRequest(request.rel_url, collection, channel_name, resource, "", is_chunked, is_head=is_head)
        adopted.headers = request.headers
        self._start_request(adopted, request[PERMISSION_KEY])
        return await asyncio.Future()

    def get_arrival_time_s(self) -> float:
        """The time in the edge's own queues counts toward the answer, but a connection may also have been idle."""
        transport = self.transport
        return max(transport.request_time_s, min(transport.receive_time_s, time.monotonic() - RESPONSE_MARGIN_S))

    def start_response(self, headers: dict[str, str], is_chunked: bool) -> None:
        self._write_response(200, headers | {"Transfer-Encoding": "chunked"} if is_chunked else headers, b"", False)

    def finish_response(self, has_last_chunk: bool) -> None:
        self.transport.write(_LAST_CHUNK if has_last_chunk else b"")
        self.transport.close()

    def _refuse_expired_request(self, data: bytes) -> None:
        values = f"{time.monotonic() - self.transport.receive_time_s:.1f} s; the limit is {QUEUE_TIMEOUT_S:g} s"
        error = HttpError(503, "capacity", f"CPU of the edge's relay process: the request has waited {values}")
        is_complete = data.find(b"\r\n\r\n") == len(data) - 4
        is_persistent = is_complete and b" HTTP/1.1\r\n" in data and b"close" not in data.lower()
        self.answer_request(is_persistent, *self._server.encode_error(error))

    def _start_request(self, request: StreamRequest, permission: Permission | None) -> None:
        # The task ends no later than this protocol, and raises nothing, so it requires no `start_task`.
        self._is_busy = True
        self._task = asyncio.get_running_loop().create_task(self._handle_request(request, permission))

    async def _handle_request(self, request: StreamRequest, permission: Permission | None) -> None:
        try:
            await self._serve_request(request, permission)
        except Exception as error:
            report_client_error("stream_request_failed", error)
            self.transport.close()
        finally:
            self._task = None

    async def _serve_request(self, request: StreamRequest, permission: Permission | None) -> None:
        server, duration_s = self._server, 0.0

        def open_stream() -> Awaitable[str | None]:
            nonlocal permission, duration_s
            start_time_s = time.thread_time()
            try:
                token = read_token(request.authorization, request.url)
                permission = permission or server.authorize_token(token, "view", request.channel_name)
            except UnauthenticatedError:
                duration_s += time.thread_time() - start_time_s
                raise
            return self._open_stream(request, permission, self)

        try:
            if (location := await server.run_until_final(open_stream)) is not None:
                headers = {"Location": location, "Cache-Control": "no-store"}
                self.answer_request(request.is_persistent, 307, headers, b"")
            server.view_reserve.clear_refusal(request.channel_name)
        except HANDLER_ERRORS as error:
            if isinstance(error, UnauthenticatedError):  # Its retries would fill the queue in which viewers wait.
                request.is_persistent &= await server.pace_stream_error(duration_s)
            request.is_persistent &= not (isinstance(error, HttpError) and error.reason in _EDGE_FAILURE_REASONS)
            status, headers, body = server.encode_error(error)
            if status == 503:
                server.view_reserve.record_refusal(request.channel_name, time.monotonic())
            self.answer_request(request.is_persistent, status, headers, body, request.is_head)

    def answer_request(
        self, is_persistent: bool, status: int, headers: dict[str, str], body: bytes, is_head: bool = False
    ) -> None:
        transport, headers["Content-Length"] = self.transport, str(len(body))
        is_persistent = is_persistent and transport.is_reading() and transport.refusal is None
        self._write_response(status, headers, b"" if is_head else body, is_persistent)
        if is_persistent:
            timeout_s, self._is_busy = self._server.limits.idle_timeout_s, False
            self._idle_timer = asyncio.get_running_loop().call_later(timeout_s, transport.close)
        else:
            transport.close()

    def _write_response(self, status: int, headers: Mapping[str, str], body: bytes, is_persistent: bool) -> None:
        self.transport.write(format_response_head(status, headers, is_persistent) + body)

    def _cancel_idle_timer(self) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
            self._idle_timer = None


def format_response_head(status: int, headers: Mapping[str, str], is_persistent: bool = True) -> bytes:
    head = f"HTTP/1.1 {status} {responses[status]}\r\n{_format_common_headers(int(time.time()))}"
    head += _format_headers(headers) + ("" if is_persistent else "Connection: close\r\n")
    return head.encode(errors="surrogateescape") + b"\r\n"


@functools.lru_cache(maxsize=1)
def _format_common_headers(time_s: int) -> str:
    return _format_headers({"Date": formatdate(time_s, usegmt=True), **CORS_HEADERS})


def _format_headers(headers: Mapping[str, str]) -> str:
    text = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
    if not text.count("\r") == text.count("\n") == len(headers):
        raise ValueError(f"a value of the response headers {list(headers)} has a line break")
    return text
