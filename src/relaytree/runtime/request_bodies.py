"""Adapts aiohttp's protocol: the size of headers, the state of `input_limits`, and bodies that end irregularly.

aiohttp queues a body's framing error as the connection's next request, so the handler that reads it would wait forever.
When a connection closes, it cancels the handler and discards the unread part of the body.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any, cast

from aiohttp import StreamReader, hdrs, http_parser, web
from aiohttp.http_exceptions import BadHttpMessage, HttpProcessingError

from relaytree.runtime.chunked_bodies import ChunkDecoder
from relaytree.runtime.input_limits import LIMITS_KEY, InputState, LimitedConnection
from relaytree.runtime.tasks import escalate_core_error

MAX_HEADERS_BYTES = 32 << 10  # aiohttp limits only each line and their number, which allows 1 MiB.
_REQUEST_DURATION_S = 0.0002  # An estimate for routing and answering.
_MIN_DIRECT_CHUNK_BYTES = 128  # On average. Smaller chunks count toward the connection's CPU budget.
# The other parser ends a chunk before its line end.
_IS_PARSER_COMPILED = http_parser.HttpRequestParser is not vars(http_parser)["HttpRequestParserPy"]
_PUBLISHER_PATH_PREFIX = "/v1/channels/"


class _ChunkedBody(StreamReader):
    __slots__ = ()

    def begin_http_chunk_receiving(self) -> None:
        super().begin_http_chunk_receiving()
        cast(_ReportingParser, self._protocol._parser).has_ended_chunk = False

    def end_http_chunk_receiving(self) -> None:
        super().end_http_chunk_receiving()
        cast(_ReportingParser, self._protocol._parser).has_ended_chunk = True


class _BodyFeeder:
    """A `BodyReader`. Waking the handler's task for each chunk would resume every coroutine of the middleware."""

    __slots__ = ("_body", "_is_scheduled", "_loop", "_parser", "_receive_chunk", "result")

    def __init__(self, parser: "_ReportingParser", body: StreamReader, receive_chunk: Callable[[bytes], bool]) -> None:
        self._parser, self._body, self._receive_chunk = parser, body, receive_chunk
        self._loop = asyncio.get_running_loop()
        self.result: asyncio.Future[bool] = self._loop.create_future()
        self._is_scheduled = False

    def schedule_read(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self.read_body)

    def read_body(self) -> None:
        self._is_scheduled = False
        if self.result.done():
            return
        try:
            if (chunk := self._body.read_nowait()) and not self._receive_chunk(chunk):
                self.result.set_result(True)
            elif self._body.at_eof():
                self.result.set_result(False)
            elif not self._is_scheduled and self._parser.decoder is None:  # No pause has left data in the parser.
                self._parser.start_decoder()
        except Exception as error:
            self._fail_handler(error)

    def can_read_directly(self) -> bool:
        return self._parser.decoder is not None and not self._is_scheduled and not self.result.done()

    def read_directly(self, data: memoryview) -> bool:
        if (decoder := self._parser.decoder) is None or self.result.done():
            return False
        if (result := decoder.decode_data(data, 1 + len(data) // _MIN_DIRECT_CHUNK_BYTES)) is None:
            return False
        try:
            if result[0] and not self._receive_chunk(result[0]):
                self.result.set_result(True)
        except Exception as error:
            self._fail_handler(error)
        return True

    def _fail_handler(self, error: Exception) -> None:
        escalate_core_error(error)
        if not self.result.done():
            self.result.set_exception(error)


class _ReportingParser:
    def __init__(self, parser: Any) -> None:
        self._parser = parser
        self._body: StreamReader | None = None  # Of the latest request.
        self.published_body: StreamReader | None = None  # The same, if that request is a publisher's.
        self.feeder: _BodyFeeder | None = None
        self.decoder: ChunkDecoder | None = None  # While it is set, `_parser` is between two chunks of `_body`.
        self.has_ended_chunk = self._has_ended_line = False  # With the latest callback, and with the latest data.
        self._is_connection_lost = False
        self._headers_size_bytes = 0  # Of the incomplete request.
        for name in dir(parser):  # `__getattr__` would slow every access to an attribute.
            if not name.startswith("_") and not hasattr(self, name):
                setattr(self, name, getattr(parser, name))

    def start_decoder(self) -> None:
        if self.has_ended_chunk and self._has_ended_line and self._body is not None and not self._body.is_eof():
            self.decoder = ChunkDecoder()

    def pause_reading(self) -> None:
        if not self._is_connection_lost and self.decoder is None:
            self._parser.pause_reading()

    def parse_remaining_data(self) -> None:
        """Pass the data that a pause has left in the parser to the body."""
        self._is_connection_lost = True
        with contextlib.suppress(HttpProcessingError):
            for _ in range(2):  # A pause that is still pending ends the first call.
                self.feed_data(b"")

    def feed_data(self, data: bytes) -> Any:
        if self.feeder is not None:
            self.feeder.schedule_read()
        if data and self.decoder is not None and self._body is not None:
            payload, data = cast(tuple[bytes, bytes], self.decoder.decode_data(data))
            self._body.feed_data(payload)
            if not data:
                return (), False, b""
            self.decoder = None
        self._has_ended_line = data.endswith(b"\n") if data else self._has_ended_line
        is_in_headers = self._body is None or self._body.is_eof()
        try:
            result = messages, _, _ = self._parser.feed_data(data)
        except HttpProcessingError:
            body, self._body = self._body, None
            if body is not None and not body.is_eof():
                error = web.RequestPayloadError("the body's chunked encoding is invalid")
                # The handler first reads the valid chunks of `data`.
                asyncio.get_running_loop().call_soon(self._fail_body, body, error)
            raise
        self._headers_size_bytes = self._headers_size_bytes + len(data) if is_in_headers and not messages else 0
        if self._headers_size_bytes > MAX_HEADERS_BYTES:
            raise BadHttpMessage(f"the request line and the headers exceed {MAX_HEADERS_BYTES} bytes")
        if messages:
            (message, self._body), self.has_ended_chunk = messages[-1], False
            is_upload = message.method in (hdrs.METH_PUT, hdrs.METH_POST)
            self.published_body = self._body if is_upload and message.path.startswith(_PUBLISHER_PATH_PREFIX) else None
        return result

    def _fail_body(self, body: StreamReader, error: Exception) -> None:
        body.set_exception(error)
        if self.feeder is not None:
            self.feeder.schedule_read()


class _DrainingRequestHandler(web.RequestHandler):
    __slots__ = ()

    def data_received(self, data: bytes) -> None:
        previous_count = self._request_count
        super().data_received(data)
        if self._request_count > previous_count and (connection := self._get_limited_connection()) is not None:
            connection.record_work((self._request_count - previous_count) * _REQUEST_DURATION_S)
            connection.set_state(InputState.SUSPENDED)

    def resume_reading(self, resume_parser: bool = True) -> None:
        """A body calls this for each chunk that is read, which would take longer than parsing the chunk."""
        if self._reading_paused:
            super().resume_reading(resume_parser)

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if has_unread_body := not request.content.is_eof():
            resp.force_close()
        result = await super().finish_response(request, resp, start_time)
        if not self._messages and (connection := self._get_limited_connection()) is not None:
            connection.finish_request(has_unread_body)
        return result

    def _get_limited_connection(self) -> LimitedConnection | None:
        return None if self.transport is None else self.transport.get_extra_info(LIMITS_KEY)

    def handle_error(
        self, request: web.BaseRequest, status: int = 500, exc: BaseException | None = None, message: str | None = None
    ) -> web.StreamResponse:
        """Answer an error of the parser with JSON. No middleware gets such a request."""
        response = super().handle_error(request, status, exc, message)
        if status == 400:
            response = web.json_response({"reason": "bad_request", "message": message}, status=status)
            response.force_close()
        return response

    def connection_lost(self, exc: BaseException | None) -> None:
        """Let a publisher's handler read what has arrived."""
        body, task, finish = getattr(self._parser, "published_body", None), self._task_handler, super().connection_lost
        if body is None or task is None or task.done():
            finish(exc)
            return
        cast(_ReportingParser, self._parser).parse_remaining_data()
        if not body.is_eof():
            body.feed_eof()
        self.close()
        task.add_done_callback(lambda _task: finish(exc))


async def feed_request_body(request: web.Request, receive_chunk: Callable[[bytes], bool]) -> bool:
    """Pass on the chunks of the body as they arrive. Return True once `receive_chunk` has not, and False at the end."""
    parser = cast(_ReportingParser, request.protocol._parser)
    parser.feeder = feeder = _BodyFeeder(parser, request.content, receive_chunk)
    connection: LimitedConnection | None = request.get_extra_info(LIMITS_KEY)
    is_plain_chunked = hdrs.TRANSFER_ENCODING in request.headers and hdrs.CONTENT_ENCODING not in request.headers
    if is_plain_chunked and _IS_PARSER_COMPILED:
        request.content.__class__ = _ChunkedBody
    if connection is not None:
        connection.set_body_reader(feeder)
    try:
        feeder.read_body()
        return await feeder.result
    finally:
        parser.feeder = None
        if connection is not None:
            connection.set_body_reader(None)


def report_body_errors(protocol: Any) -> asyncio.Protocol:
    """Make the reader of a body on aiohttp's `protocol` raise `RequestPayloadError` at an invalid chunk."""
    protocol._parser = _ReportingParser(protocol._parser)
    protocol.__class__ = _DrainingRequestHandler
    return cast(asyncio.Protocol, protocol)
