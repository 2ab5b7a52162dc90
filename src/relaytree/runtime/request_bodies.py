"""Framing errors in request bodies.

aiohttp queues such an error as the connection's next request, so the handler that reads the body would wait forever.
"""

import asyncio
from typing import Any, cast

from aiohttp import StreamReader, web
from aiohttp.http_exceptions import HttpProcessingError


class _ReportingParser:
    def __init__(self, parser: Any) -> None:
        self._parser = parser
        self._body: StreamReader | None = None  # Of the latest request.

    def __getattr__(self, name: str) -> Any:
        return getattr(self._parser, name)

    def feed_data(self, data: bytes) -> Any:
        try:
            result = messages, _, _ = self._parser.feed_data(data)
        except HttpProcessingError:
            body, self._body = self._body, None
            if body is not None and not body.is_eof():
                error = web.RequestPayloadError("the body's chunked encoding is invalid")
                # The handler first reads the valid chunks of `data`.
                asyncio.get_running_loop().call_soon(body.set_exception, error)
            raise
        if messages:
            self._body = messages[-1][1]
        return result


def report_body_errors(protocol: Any) -> asyncio.Protocol:
    """Make the reader of a body on aiohttp's `protocol` raise `RequestPayloadError` at an invalid chunk."""
    protocol._parser = _ReportingParser(protocol._parser)
    return cast(asyncio.Protocol, protocol)
