"""One viewer's connections. It checks the order of the records and reads each frame's send time, but no payload."""

import asyncio
import json
import random
import socket
import struct
import time
from collections.abc import Awaitable, Callable
from urllib.parse import urlsplit

import msgspec

from benchmarks.full_load.recorder import PAIR_INTERVAL_S, Recorder
from relaytree.model.topology import DEFAULT_DELAY_BOUND_MS

HEADER, SEND_TIME = struct.Struct("!BBIQQ"), struct.Struct("!d")
RETRY_INTERVAL_S, SILENCE_TIMEOUT_S, MIN_STALL_S, RECOVERY_BOUND_S = 0.2, 2.5, 0.1, 2.0
_DELAY_BOUND_S = DEFAULT_DELAY_BOUND_MS / 1000
# Viewers share one address here. A reset frees its port even if the edge has not closed the connection.
_NO_LINGERING = struct.pack("ii", 1, 0)
_RECEIVE_BUFFER = memoryview(bytearray(1 << 20))


class Position(msgspec.Struct, array_like=True):
    """What a viewer keeps from one connection to the next."""

    live_time_s: float  # Of the last live frame, or else of the first request.
    last_sequence: int | None = None
    edge_address: str | None = None  # Of the last live frame.


# Plays one request until its response ends, and returns the location of a redirect.
RequestSender = Callable[[str, Position], Awaitable[str | None]]


async def follow_channel(send_request: RequestSender, edge_urls: list[str], path: str, position: Position) -> None:
    """Ask `edge_urls[0]` first, and retry at the edge whose last failure is oldest."""
    url, edge_urls = edge_urls[0] + path, random.sample(edge_urls, len(edge_urls))
    while True:
        if (location := await send_request(url, position)) is None:
            edge_urls.sort(key=lambda edge_url: url.startswith(f"{edge_url}/"))
            await asyncio.sleep(RETRY_INTERVAL_S)
        after = f"&after={position.last_sequence}" if position.last_sequence else ""
        url = location or edge_urls[0] + path + after


async def send_request(recorder: Recorder, url: str, position: Position) -> str | None:
    parts = urlsplit(url)
    response = Response(recorder, position, parts.netloc, parts.path.split("/")[3])
    try:
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            loop = asyncio.get_running_loop()
            transport, _ = await loop.create_connection(lambda: response, parts.hostname, parts.port)
    except OSError as error:
        recorder.add_count("connection_failure", message=f"{response.pair} {error!r}")
        return None
    try:
        transport.write(f"GET {parts.path}?{parts.query} HTTP/1.0\r\n\r\n".encode())
        while not response.closed.done() and (timeout_s := response.deadline_s - recorder.get_time_s()) > 0:
            await asyncio.wait([response.closed], timeout=timeout_s)
    finally:
        transport.abort()
    if not response.closed.done():
        recorder.add_count("silence" if response.status else "no_answer", message=response.pair)
    elif response.status == 307:
        recorder.add_count("second_redirect" if "via=" in parts.query else "redirect")
    elif response.status not in (None, 200) and response.remainder:
        refusal = json.loads(response.remainder)
        recorder.add_count(f"refused_{refusal['reason']}", message=f"{response.pair} {refusal['message']}")
    elif not response.has_end_record:
        recorder.add_count("disconnection", message=f"{response.pair} status={response.status}")
    return response.headers.get("Location")


class Response(asyncio.BufferedProtocol):
    def __init__(self, recorder: Recorder, position: Position, edge_address: str, channel: str) -> None:
        self.status, self.headers, self.remainder, self.has_end_record = None, {}, b"", False
        self.closed = asyncio.get_running_loop().create_future()
        self.pair, self.deadline_s = f"{channel}@{edge_address}", recorder.get_time_s() + SILENCE_TIMEOUT_S
        self._recorder, self._position, self._edge_address = recorder, position, edge_address
        self._missing_bytes = self._sequence = self._flags = 0  # Of the current frame.
        self._send_time_s = self._cached_until_s = self._second_end_s = -float("inf")

    def connection_made(self, transport: asyncio.Transport) -> None:
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGERING)

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set_result(None)

    def get_buffer(self, size_hint: int) -> memoryview:
        return _RECEIVE_BUFFER

    def buffer_updated(self, size_bytes: int) -> None:
        data, now_s = _RECEIVE_BUFFER[:size_bytes], time.time() - self._recorder.start_time_s
        self.deadline_s = now_s + SILENCE_TIMEOUT_S
        if self.remainder or self.status is None:
            data = self.remainder + data
        if self.status is None and b"\r\n\r\n" in data:
            head, data = data.split(b"\r\n\r\n", 1)
            self.status = int(head[9:12])
            self.headers = dict(line.split(": ", 1) for line in head.decode().split("\r\n")[1:])
            if self._position.last_sequence is not None:
                self._cached_until_s = now_s
        offset = self._parse_records(data, now_s) if self.status == 200 else 0
        self.remainder = bytes(data[offset:]) if offset < len(data) else b""

    def _parse_records(self, data: bytes | memoryview, now_s: float) -> int:
        offset, size_bytes, position = 0, len(data), self._position
        while True:
            if self._missing_bytes:
                offset += self._missing_bytes
                if offset > size_bytes:
                    self._missing_bytes = offset - size_bytes
                    return size_bytes
                self._missing_bytes, position.last_sequence = 0, self._sequence
                if self._send_time_s >= self._cached_until_s:
                    self._record_live_frame(now_s)
            if (start := offset + HEADER.size) > size_bytes:
                return offset
            kind, self._flags, length, sequence, _ = HEADER.unpack_from(data, offset)
            if start + (length if kind else SEND_TIME.size) > size_bytes:
                return offset
            if kind <= 1 and position.last_sequence not in (sequence - 1, None):
                self._recorder.add_count("order_violation", message=f"{self.pair} {position.last_sequence}, {sequence}")
            if kind == 0:
                (self._send_time_s,) = SEND_TIME.unpack_from(data, start)
                offset, self._missing_bytes, self._sequence = start, length, sequence
                continue
            offset = start + length
            if kind <= 2:
                payload, self.has_end_record = json.loads(bytes(data[start:offset])), kind == 2
                name = f"{'gap' if kind == 1 else 'end'}_{payload['reason']}"
                self._recorder.add_count(name, message=f"{self.pair} {payload.get('message', '')}")
                position.last_sequence = payload.get("last_sequence", position.last_sequence)

    def _record_live_frame(self, now_s: float) -> None:
        position, recorder, delay_s = self._position, self._recorder, now_s - self._send_time_s
        if now_s >= self._second_end_s:
            second = int(now_s // 1)
            self._second_end_s, self._delay_histogram = second + 1, recorder.histograms["delay"][second]
            self._pair_counts = recorder.pair_counts[second - second % PAIR_INTERVAL_S][self.pair]
        self._delay_histogram[int(delay_s * 1000)] += 1
        for index in (0, 2) if self._flags else (0,):
            self._pair_counts[index] += 1
            self._pair_counts[index + 1] += delay_s >= _DELAY_BOUND_S
        wait_s, position.live_time_s = now_s - position.live_time_s, now_s
        if wait_s > MIN_STALL_S or position.edge_address != self._edge_address:
            name = {None: "first_frame", self._edge_address: "stall"}.get(position.edge_address, "edge_change")
            position.edge_address = self._edge_address
            recorder.add_duration(name, now_s, wait_s)
            if wait_s > RECOVERY_BOUND_S:
                recorder.add_count(f"long_{name}", message=f"{self.pair} {wait_s:.2f} s")
