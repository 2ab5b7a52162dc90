"""One viewer's connection. It checks the order of the records and reads each frame's send time, but no payload."""

import asyncio
import json
import random
import struct
from urllib.parse import quote, urlsplit

from benchmarks.full_load.recorder import Recorder

HEADER, SEND_TIME = struct.Struct("!BBIQQ"), struct.Struct("!d")
RETRY_INTERVAL_S, SILENCE_TIMEOUT_S, MIN_STALL_S = 0.2, 2.5, 0.1
_RECEIVE_BUFFER = memoryview(bytearray(1 << 20))


class Viewer:
    """Asks `urls[0]` first. A steered viewer retries at any of `urls`."""

    def __init__(self, recorder: Recorder, urls: list[str], channel: str, query: str, is_steered: bool) -> None:
        self.recorder = recorder
        self.last_sequence: int | None = None
        self.live_time_s = recorder.get_time_s()
        path = f"/v1/{'watch' if is_steered else 'channels'}/{quote(channel, safe='')}/frames?{query}"
        self.task = asyncio.create_task(self._follow_channel(urls if is_steered else urls[:1], path))

    async def _follow_channel(self, urls: list[str], path: str) -> None:
        url = urls[0] + path
        while True:
            if (url := await self._send_request(url)) is None:
                await asyncio.sleep(RETRY_INTERVAL_S)
                url = random.choice(urls) + path + (f"&after={self.last_sequence}" if self.last_sequence else "")

    async def _send_request(self, url: str) -> str | None:
        """Return the location of a redirect."""
        parts, response = urlsplit(url), Response(self)
        try:
            async with asyncio.timeout(1):
                loop = asyncio.get_running_loop()
                transport, _ = await loop.create_connection(lambda: response, parts.hostname, parts.port)
        except OSError:
            return None
        try:
            transport.write(f"GET {parts.path}?{parts.query} HTTP/1.0\r\n\r\n".encode())
            while not response.closed.done() and response.has_new_data:
                response.has_new_data = False
                await asyncio.wait([response.closed], timeout=SILENCE_TIMEOUT_S)
        finally:
            transport.abort()
        if not response.closed.done():
            self.recorder.add_count("silence", message=parts.netloc)
        elif response.status == 307:
            self.recorder.add_count("second_redirect" if "via=" in parts.query else "redirect")
        elif response.status not in (None, 200) and response.remainder:
            refusal = json.loads(response.remainder)
            self.recorder.add_count(f"refused_{refusal['reason']}", message=refusal["message"])
        return response.headers.get("Location")


class Response(asyncio.BufferedProtocol):
    def __init__(self, viewer: Viewer) -> None:
        self.status, self.headers, self.remainder, self.has_new_data = None, {}, b"", True
        self.closed = asyncio.get_running_loop().create_future()
        self._viewer, self._recorder = viewer, viewer.recorder
        self._missing_bytes = self._sequence = 0  # Of the current frame.
        self._send_time_s = self._cached_until_s = -float("inf")

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set_result(None)

    def get_buffer(self, size_hint: int) -> memoryview:
        return _RECEIVE_BUFFER

    def buffer_updated(self, size_bytes: int) -> None:
        data, self.has_new_data = _RECEIVE_BUFFER[:size_bytes], True
        if self.remainder or self.status is None:
            data = self.remainder + data
        if self.status is None and b"\r\n\r\n" in data:
            head, data = data.split(b"\r\n\r\n", 1)
            self.status = int(head[9:12])
            self.headers = dict(line.split(": ", 1) for line in head.decode().split("\r\n")[1:])
            if self._viewer.last_sequence is not None:
                self._cached_until_s = self._recorder.get_time_s()
        self.remainder = bytes(data[self._parse_records(data) if self.status == 200 else 0 :])

    def _parse_records(self, data: bytes | memoryview) -> int:
        offset = 0
        while True:
            if self._missing_bytes:
                size_bytes = min(self._missing_bytes, len(data) - offset)
                offset, self._missing_bytes = offset + size_bytes, self._missing_bytes - size_bytes
                if self._missing_bytes:
                    return offset
                self._record_frame()
            if (start := offset + HEADER.size) > len(data):
                return offset
            kind, _, length, sequence, _ = HEADER.unpack_from(data, offset)
            if start + (length if kind else SEND_TIME.size) > len(data):
                return offset
            if kind <= 1 and self._viewer.last_sequence not in (None, sequence - 1):
                self._recorder.add_count("order_violation")
            if kind == 0:
                (self._send_time_s,) = SEND_TIME.unpack_from(data, start)
                offset, self._missing_bytes, self._sequence = start, length, sequence
                continue
            offset = start + length
            if kind <= 2:
                payload = json.loads(bytes(data[start:offset]))
                self._recorder.add_count(f"{'gap' if kind == 1 else 'end'}_{payload['reason']}", message=str(payload))
                self._viewer.last_sequence = payload.get("last_sequence", self._viewer.last_sequence)

    def _record_frame(self) -> None:
        viewer, recorder = self._viewer, self._recorder
        now_s, is_first, viewer.last_sequence = recorder.get_time_s(), viewer.last_sequence is None, self._sequence
        if self._send_time_s < self._cached_until_s:
            return
        recorder.add_duration("delay", now_s, now_s - self._send_time_s)
        if is_first or now_s - viewer.live_time_s > MIN_STALL_S:
            recorder.add_duration("first_frame" if is_first else "stall", now_s, now_s - viewer.live_time_s)
        viewer.live_time_s = now_s
