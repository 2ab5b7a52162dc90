"""A worker answers requests below /v1/hls/ as a caching proxy of the relay process. See journal/hls-serving.md.

A request needs a *lease* of its session for its channel, and then the resource. Requests that lack the same one share a
message to the relay process, which holds a blocking request until its part exists.
"""

import asyncio
import os
import re
import time
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from relaytree.node.workers import hls_messages
from relaytree.node.workers.connection import Connection, Segment, split_segments
from relaytree.node.workers.hls_messages import LEASE_DURATION_S, HlsCommand, HlsEvent
from relaytree.node.workers.messages import READ_WINDOW_BYTES

REQUEST_PREFIXES = (b"GET /v1/hls/", b"HEAD /v1/hls/")
# The groups are the method, SESSION/CHANNEL, CHANNEL, the resource, and the minor version. Only a playlist has a query.
_REQUEST_LINE = re.compile(
    rb"(GET|HEAD) /v1/hls/([\w-]+/([^/? ]+))/([\d.]+(?:ts|m4s)|[^/ ]+)(?:\?\S*)? HTTP/1\.([01])\r\n"
)
_END_OF_HEADERS = b"\r\n\r\n"
_CACHE_DURATION_S = 0.5  # Low-latency players fetch a part within a round trip of each other.
_IDLE_TIMEOUT_S = 120.0
_IDLE_CHECK_INTERVAL_S = 5.0
_SLICE_DURATION_S = 0.002


@dataclass(slots=True, eq=False)
class _Response:
    head: bytes
    segments: Sequence[Segment]  # With the head.
    size_bytes: int  # Of the body.
    cost_s: float


@dataclass(slots=True, eq=False)
class _Client:
    """A connection that the worker serves. It has at most one open request."""

    connection: Connection
    time_s: float  # Of its latest request.
    input: bytes = b""  # After the open request.
    lease_key: bytes = b""  # Empty without an open request.
    resource_key: bytes = b""
    is_head: bool = False
    is_persistent: bool = True
    response: _Response | None = None


@dataclass(slots=True, eq=False)
class _Lease:
    expiry_time_s: float = 0.0
    spent_s: float = 0.0
    waiting_clients: list[_Client] = field(default_factory=list)


class HlsCache:
    """`pass_on_input` sends input to the relay process. `record_work` takes a duration and the bytes of the bodies."""

    def __init__(
        self,
        frame_memory: memoryview,
        add_event: Callable[[HlsEvent], None],
        pass_on_input: Callable[[Connection, bytes], None],
        record_work: Callable[[float, int], None],
    ) -> None:
        self.clients: dict[int, _Client] = {}  # By connection id.
        self._frame_memory, self._add_event, self._pass_on_input = frame_memory, add_event, pass_on_input
        self._record_work, self._pid = record_work, os.getpid()
        self._leases: dict[bytes, _Lease] = {}
        self._responses: dict[bytes, _Response] = {}
        self._expiries = deque[tuple[float, bytes]]()  # Of `_responses`.
        self._fetching_clients: dict[bytes, list[_Client]] = {}  # By resource.
        self._ready_clients = deque[_Client]()
        self._is_slice_scheduled = False
        self._idle_check_time_s = 0.0

    def receive_input(self, connection: Connection, data: bytes) -> None:
        """`data` has one of `REQUEST_PREFIXES`, or `connection` is in `clients`."""
        if (client := self.clients.get(connection.id)) is None:
            client = self.clients[connection.id] = _Client(connection, time.monotonic())
            self._add_event(hls_messages.Detached(connection.id))
        client.input += data
        if not client.lease_key and self._parse_request(client):
            self._ready_clients.append(client)
            if not self._is_slice_scheduled:
                self._run_slice()

    def apply_command(self, command: HlsCommand) -> None:
        if command.pid != self._pid:
            return
        if isinstance(command, hls_messages.Resource):
            self._receive_resource(command)
        elif (lease := self._leases.get(command.key)) is not None:
            self._receive_lease(lease, command)
        self._schedule_slice()

    def remove_expired_entries(self, now_s: float) -> None:
        while self._expiries and self._expiries[0][0] <= now_s:
            self._responses.pop(self._expiries.popleft()[1], None)
        if now_s < self._idle_check_time_s:
            return
        self._idle_check_time_s, min_time_s = now_s + _IDLE_CHECK_INTERVAL_S, now_s - _IDLE_TIMEOUT_S
        for key, lease in list(self._leases.items()):
            if lease.expiry_time_s < min_time_s and not lease.waiting_clients:
                del self._leases[key]
        for client in [client for client in self.clients.values() if client.time_s < min_time_s]:
            client.connection.abort()

    def _parse_request(self, client: _Client) -> bool:
        """Open the client's next request, if its input has a complete one that this cache can answer."""
        data = client.input
        if (end := data.find(_END_OF_HEADERS) + len(_END_OF_HEADERS)) < len(_END_OF_HEADERS):
            is_possible = any(prefix.startswith(data[: len(prefix)]) for prefix in REQUEST_PREFIXES)
            if is_possible and len(data) < READ_WINDOW_BYTES:
                return False
        elif (match := _REQUEST_LINE.match(data)) is not None:
            headers = data[match.end() - 2 : end].lower()
            if b"\ncontent-length:" not in headers and b"\ntransfer-encoding:" not in headers:
                method, client.lease_key, channel, resource, minor_version = match.groups()
                client.input, client.resource_key, client.response = data[end:], b"%b/%b" % (channel, resource), None
                client.is_head = method == b"HEAD"
                client.is_persistent = minor_version == b"1" and b"\nconnection: close" not in headers
                return True
        del self.clients[client.connection.id]
        self._pass_on_input(client.connection, data)
        return False

    def _receive_lease(self, lease: _Lease, command: hls_messages.Lease) -> None:
        clients, lease.waiting_clients = lease.waiting_clients, []
        if not command.error_response:
            lease.expiry_time_s = time.monotonic() + LEASE_DURATION_S
            self._ready_clients += clients
            return
        del self._leases[command.key]
        head = command.error_response[: command.error_response.index(_END_OF_HEADERS) + len(_END_OF_HEADERS)]
        response = _Response(head, split_segments(command.error_response), 0, 0.0)
        for client in clients:
            self._send_response(client, response)

    def _receive_resource(self, command: hls_messages.Resource) -> None:
        start_time_s, memory = time.monotonic(), self._frame_memory
        chunks = [item if isinstance(item, bytes) else memory[item[0] : item[0] + item[1]] for item in command.body]
        data = b"".join((command.head, *chunks))
        response = _Response(command.head, split_segments(data), len(data) - len(command.head), command.cost_s)
        if command.is_cacheable:
            self._responses[command.key] = response
            self._expiries.append((start_time_s + _CACHE_DURATION_S, command.key))
        for client in self._fetching_clients.pop(command.key, ()):
            client.response = response
            self._ready_clients.append(client)
        self._record_work(time.monotonic() - start_time_s, 0)

    def _schedule_slice(self) -> None:
        if self._ready_clients and not self._is_slice_scheduled:
            self._is_slice_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_slice)

    def _run_slice(self) -> None:
        """A part can have thousands of waiting requests, which must not delay the live frames of streams."""
        start_time_s = now_s = time.monotonic()
        sent_bytes, self._is_slice_scheduled = 0, False
        while self._ready_clients and now_s < start_time_s + _SLICE_DURATION_S:
            sent_bytes += self._advance_request(self._ready_clients.popleft(), now_s)
            now_s = time.monotonic()
        self._record_work(now_s - start_time_s, sent_bytes)
        self._schedule_slice()

    def _advance_request(self, client: _Client, now_s: float) -> int:
        """Answer the open request, or make it wait for what it lacks. Return the size of the body that was sent."""
        client.time_s = now_s
        if (lease := self._leases.get(client.lease_key)) is None:
            lease = self._leases[client.lease_key] = _Lease()
        if lease.expiry_time_s <= now_s or lease.spent_s >= LEASE_DURATION_S:
            if not lease.waiting_clients:
                self._add_event(hls_messages.RequestLease(client.lease_key, lease.spent_s))
                lease.expiry_time_s = lease.spent_s = 0.0
            lease.waiting_clients.append(client)
            return 0
        if (response := client.response or self._responses.get(client.resource_key)) is None:
            if (clients := self._fetching_clients.get(client.resource_key)) is None:
                clients = self._fetching_clients[client.resource_key] = []
                self._add_event(hls_messages.Fetch(client.resource_key))
            clients.append(client)
            return 0
        lease.spent_s += response.cost_s
        size_bytes = 0 if client.is_head else response.size_bytes
        self._send_response(client, response)
        return size_bytes

    def _send_response(self, client: _Client, response: _Response) -> None:
        connection, client.response = client.connection, None
        connection.send_segments(split_segments(response.head) if client.is_head else response.segments)
        if not client.is_persistent:
            connection.close()
        elif connection.id in self.clients:  # Otherwise it has closed.
            client.lease_key = b""
            if client.input and self._parse_request(client):
                self._ready_clients.append(client)
            else:
                connection.resume_reading()
