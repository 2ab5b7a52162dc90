"""Connections above the limit of an HTTP listener. Each gets one answer, without a parser."""

import asyncio
from collections.abc import Callable
from http import HTTPStatus
from typing import cast

_REQUEST_TIMEOUT_S = 0.2  # At the highest rate of accepting, the waiting connections fit the reserved descriptors.
_CLOSE_DELAY_S = 0.05  # Closing with a part of the request unread would reset the connection before the response.

# Takes the request's target. Returns the status, the headers and the body.
GetAnswer = Callable[[bytes], tuple[int, dict[str, str], bytes]]


class ExcessConnection(asyncio.Protocol):
    def __init__(self, get_answer: GetAnswer) -> None:
        self._get_answer, self._is_answered = get_answer, False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        asyncio.get_running_loop().call_later(_REQUEST_TIMEOUT_S, self.data_received, b"")

    def data_received(self, data: bytes) -> None:
        if self._is_answered or self._transport.is_closing():
            return
        self._is_answered = True
        method, _, rest = data.partition(b" ")
        status, headers, body = self._get_answer(rest.partition(b" ")[0])
        headers = headers | {"Connection": "close", "Content-Length": str(len(body))}
        lines = [f"HTTP/1.1 {status} {HTTPStatus(status).phrase}", *map(": ".join, headers.items()), "\r\n"]
        self._transport.write("\r\n".join(lines).encode() + (b"" if method == b"HEAD" else body))
        asyncio.get_running_loop().call_later(_CLOSE_DELAY_S, self._transport.close)
