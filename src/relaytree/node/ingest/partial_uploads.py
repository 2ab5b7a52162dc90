"""Joins consecutive requests with `Content-Range: bytes FIRST-LAST/*` into one body.

GStreamer's souphttpclientsink sends a stream that way.
"""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable, Coroutine, Hashable

from aiohttp import hdrs, web

from relaytree.node.ingest.channel_input import PUBLISHER_IDLE_TIMEOUT_S
from relaytree.node.interface import FrameSource
from relaytree.node.timing import MAX_UNREAD_DURATION_S
from relaytree.runtime.authorization import Permission
from relaytree.runtime.http import HANDLER_ERRORS, HttpError
from relaytree.runtime.tasks import report_client_error, start_task

# Returns the bytes, which are empty at the end of the body, and when the last one reached the machine.
ReadChunk = Callable[[], Awaitable[tuple[bytes, float]]]
FeedBody = Callable[[Callable[[bytes], bool]], Awaitable[bool]]  # Like `feed_request_body`.
ServeBody = Callable[[FeedBody], Coroutine[None, None, object]]

_RANGE_PATTERN = re.compile(r"bytes ([0-9]{1,20})-[0-9]{1,20}/\*")


def parse_range_start(request: web.Request) -> int | None:
    """Return None unless the body is a part of a stream of unknown length."""
    match = _RANGE_PATTERN.fullmatch(request.headers.get(hdrs.CONTENT_RANGE, ""))
    return int(match[1]) if match else None


class _Upload:
    """Its body ends after `PUBLISHER_IDLE_TIMEOUT_S` without data."""

    def __init__(self, serve_body: ServeBody, source: FrameSource, permission: Permission) -> None:
        self.permission = permission
        self._chunks, self._source = asyncio.Queue[tuple[bytes, float]](1), source
        self._error: Exception | None = None
        self._task = start_task(self._serve_until_error(serve_body))

    async def write_chunk(self, chunk: bytes, arrival_time_s: float) -> None:
        if self._error is None:
            await self._chunks.put((chunk, arrival_time_s))
            await asyncio.sleep(0)  # An error in `chunk` is then usually known.
        if self._error is not None:
            raise self._error

    async def _feed_body(self, receive_chunk: Callable[[bytes], bool]) -> bool:
        while True:
            try:
                async with asyncio.timeout(PUBLISHER_IDLE_TIMEOUT_S):
                    chunk, arrival_time_s = await self._chunks.get()
            except TimeoutError:
                return False
            # The sender waits for each answer, so a late one throttles it like a full receive window.
            self._source.drained_time_s = arrival_time_s
            self._source.is_throttled = time.monotonic() > arrival_time_s + MAX_UNREAD_DURATION_S
            if not receive_chunk(chunk):
                return True

    async def _serve_until_error(self, serve_body: ServeBody) -> None:
        try:
            await serve_body(self._feed_body)
            raise HttpError(408, "request_timeout", f"no data has arrived for {PUBLISHER_IDLE_TIMEOUT_S:g} s")
        except HANDLER_ERRORS as error:
            self._error = error
        except Exception as error:
            report_client_error("upload_failed", error)
            self._error = HttpError(500, "internal_server_error", "the origin has failed to process the stream")
        if self._chunks.full():  # A request may wait in `write_chunk`.
            self._chunks.get_nowait()


class PartialUploads:
    def __init__(self) -> None:
        # Between two requests, by target and next offset. A proxy may use a new connection for each request.
        self._idle_uploads: dict[tuple[Hashable, int], tuple[_Upload, asyncio.TimerHandle]] = {}

    def find_permission(self, target: Hashable, offset: int) -> Permission | None:
        """Return that with which the upload to `target` began, if it has reached `offset`."""
        upload, _ = self._idle_uploads.get((target, offset), (None, None))
        return None if upload is None else upload.permission

    async def append_body(
        self,
        target: Hashable,
        offset: int,
        read_chunk: ReadChunk,
        serve_body: ServeBody,
        source: FrameSource,
        permission: Permission,
    ) -> None:
        """Continue the upload to `target` that has reached `offset`, or else start one. Raise the upload's error."""
        upload = self._remove_upload(target, offset) or _Upload(serve_body, source, permission)
        while (item := await read_chunk())[0]:
            await upload.write_chunk(*item)
            offset += len(item[0])
        self._remove_upload(target, offset)
        timer = asyncio.get_running_loop().call_later(PUBLISHER_IDLE_TIMEOUT_S, self._remove_upload, target, offset)
        self._idle_uploads[target, offset] = upload, timer

    def _remove_upload(self, target: Hashable, offset: int) -> _Upload | None:
        upload, timer = self._idle_uploads.pop((target, offset), (None, None))
        if timer is not None:
            timer.cancel()
        return upload
