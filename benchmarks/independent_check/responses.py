"""Reads viewer responses from non-blocking sockets, and stamps each record with the kernel's receive time."""

import asyncio
import json
import select
import socket
import struct
import time
import zlib
from urllib.parse import urlsplit

from .record import END, FRAME, GAP, Request

HEADER = struct.Struct("!BBIQQ")
FRAME_NUMBER = struct.Struct("!I")
PACKED_RECEIVED_ROW = struct.Struct("<dBBqqI")
PACKED_LAG_ROW = struct.Struct("<df")
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")
# A read has the time of its last byte, so a record is stamped late only if the next one arrives before the poll.
POLL_PERIOD_S = 0.004


class Response:
    """The answer to one GET. It fills in the status, outcome, error and close time of `request`."""

    def __init__(self, request: Request) -> None:
        self.request = request
        self.socket = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.headers: dict[str, str] = {}
        self.packed_rows = bytearray()
        self.has_headers, self.is_finished = asyncio.Event(), asyncio.Event()
        self.unparsed, self.body = bytearray(), bytearray()
        self.is_chunked = False

    async def send_request(self, url: str, token: str) -> None:
        parts = urlsplit(url)
        message = f"GET {parts.path}?{parts.query} HTTP/1.1\r\nHost: {parts.netloc}\r\n"
        message += f"Authorization: Bearer {token}\r\nConnection: close\r\n\r\n"
        self.request.start_time_s = time.time()
        try:
            # On loopback the handshake completes within the call, unless the server's backlog is full.
            self.socket.connect_ex((parts.hostname, parts.port))
            while True:
                try:
                    self.socket.sendall(message.encode())
                    return
                except BlockingIOError:
                    await asyncio.sleep(POLL_PERIOD_S)
        except OSError as error:
            self.set_outcome("broken", {"message": repr(error)}, time.time())

    def set_outcome(self, outcome: str, error: dict, time_s: float) -> None:
        self.request.outcome, self.request.error, self.request.close_time_s = outcome, error, time_s
        self.has_headers.set()
        self.is_finished.set()

    def read_socket(self, buffer: memoryview) -> None:
        try:
            byte_count, ancillary_data, _, _ = self.socket.recvmsg_into([buffer], 64)
        except BlockingIOError:
            return
        except OSError as error:
            self.set_outcome("broken", {"message": repr(error)}, time.time())
            return
        if not byte_count:
            self.set_outcome("broken", {"message": "the body ended without an end record"}, time.time())
            return
        if ancillary_data:
            seconds, nanoseconds = TIMESPEC.unpack(ancillary_data[0][2])
            time_s = seconds + nanoseconds * 1e-9
        else:  # The kernel enables timestamps shortly after the first socket asks for them.
            time_s = time.time()
        self.unparsed += buffer[:byte_count]
        if self.request.status is not None or self.parse_headers():
            self.parse_body(time_s)

    def parse_headers(self) -> bool:
        head, separator, rest = self.unparsed.partition(b"\r\n\r\n")
        if separator:
            status_line, *lines = head.decode().split("\r\n")
            self.headers = {name.lower(): value.strip() for name, value in (line.split(":", 1) for line in lines)}
            self.is_chunked = self.headers.get("transfer-encoding") == "chunked"
            self.request.status, self.unparsed = int(status_line.split()[1]), rest
            self.has_headers.set()
        return bool(separator)

    def parse_body(self, time_s: float) -> None:
        unparsed, body = self.unparsed, self.body
        if not self.is_chunked:
            body += unparsed
            unparsed.clear()
        while (line_size := unparsed.find(b"\r\n")) >= 0:
            end = line_size + 2 + int(unparsed[:line_size], 16)
            if len(unparsed) < end + 2:
                break
            body += unparsed[line_size + 2 : end]
            del unparsed[: end + 2]
        if self.request.status == 307:
            self.set_outcome("redirected", {}, time_s)
            return
        if self.request.status != 200:
            if len(body) >= int(self.headers["content-length"]):
                self.set_outcome("refused", json.loads(body), time_s)
            return
        while len(body) >= HEADER.size:
            kind, flags, length, sequence, _ = HEADER.unpack_from(body)
            if len(body) < HEADER.size + length:
                return
            payload = body[HEADER.size : HEADER.size + length]
            del body[: HEADER.size + length]
            number = 0
            if kind == FRAME:
                (number,) = FRAME_NUMBER.unpack_from(payload)
            elif kind == GAP:
                number = json.loads(payload)["last_sequence"]
            self.packed_rows += PACKED_RECEIVED_ROW.pack(time_s, kind, flags, sequence, number, zlib.crc32(payload))
            if kind == END:
                self.set_outcome("ended", json.loads(payload), time_s)
                return


class ResponsePoller:
    """Polls at a fixed period, so that an edge's write does not pay for waking the client."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self.responses: dict[int, Response] = {}
        self.buffer = memoryview(bytearray(1 << 20))
        self.poll_time_s = time.time()
        self.packed_lag_rows = bytearray()

    def add_response(self, response: Response) -> None:
        self.responses[response.socket.fileno()] = response
        self.epoll.register(response.socket, select.EPOLLIN)

    def remove_response(self, response: Response) -> None:
        del self.responses[response.socket.fileno()]
        self.epoll.unregister(response.socket)

    def close_response(self, response: Response) -> None:
        self.poll_if_due()
        if response.socket.fileno() in self.responses:
            self.remove_response(response)
            if not response.is_finished.is_set():
                response.read_socket(self.buffer)
        if not response.is_finished.is_set():
            response.set_outcome("left", {}, time.time())
        response.socket.close()

    def poll_if_due(self) -> None:
        """Call this during long bursts of work too, such as hundreds of new requests."""
        time_s = time.time()
        if (lag_s := time_s - self.poll_time_s - POLL_PERIOD_S) >= 0:
            self.poll_time_s = time_s
            self.packed_lag_rows += PACKED_LAG_ROW.pack(time_s, lag_s)
            for descriptor, _ in self.epoll.poll(0):
                if not (response := self.responses[descriptor]).is_finished.is_set():
                    response.read_socket(self.buffer)

    async def poll_responses(self) -> None:
        while True:
            self.poll_if_due()
            await asyncio.sleep(max(0.001, self.poll_time_s + POLL_PERIOD_S - time.time()))
