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
from urllib.parse import unquote

from relaytree.node.workers import hls_messages
from relaytree.node.workers.connection import Connection, Segment, split_segments
from relaytree.node.workers.hls_messages import (
    LEASE_DURATION_S,
    NO_POSITION,
    HlsCommand,
    HlsEvent,
    LeaseKey,
    PlayerPosition,
    ResourceKey,
)
from relaytree.node.workers.messages import READ_WINDOW_BYTES

REQUEST_PREFIXES = (b"GET /v1/hls/", b"HEAD /v1/hls/")
# The groups are the method, the session, the channel, the resource, and the minor version. Only a playlist has a query.
_REQUEST_LINE = re.compile(
    r"(GET|HEAD) /v1/hls/([\w-]+)/([^/? ]+)/([\d.-]+(?:ts|m4s|mp4)|[^/? ]+(?:\?\S*)?)(?:\?\S*)? HTTP/1\.([01])\r\n",
    re.ASCII,
)
# The usual resources. `_REQUEST_LINE` reads each of them unchanged.
_PLAIN_RESOURCE = re.compile(rb"[\d.-]+(?:ts|m4s|mp4)|[\w-]+\.m3u8(?:\?[\w=&]*)?")
_BODY_HEADER = re.compile(r"\n(?:content-length:(?![ \t]*0+[ \t]*\r)|transfer-encoding:)")
_END_OF_HEADERS = b"\r\n\r\n"
# In seconds of media: the least that a response costs its session, and the cost of a message to the relay process.
_RESPONSE_COST_S, _FETCH_COST_S = 0.002, 0.01
_MAX_REFUSED_CLIENT_COUNT = 32  # For one message.
_CACHE_DURATION_S = 0.5  # Low-latency players fetch a part within a round trip of each other.
_ACTIVE_DURATION_S = 7.0  # A player requests a segment at least this often.
_IDLE_TIMEOUT_S = 120.0
_IDLE_CHECK_INTERVAL_S = 5.0
_SLICE_DURATION_S = 0.002


@dataclass(slots=True, eq=False)
class _Response:
    head: bytes
    segments: Sequence[Segment]  # With the head.
    size_bytes: int  # Of the body.
    duration_s: float = 0.0
    segment_index: int = 0


@dataclass(slots=True, eq=False)
class _Client:
    """A connection that the worker serves. It has at most one open request."""

    connection: Connection
    time_s: float  # Of its latest request.
    input: bytes = b""  # After the open request.
    has_request: bool = False
    # The next six fields are from the latest request. The first two are its bytes before and after the resource.
    request_start: bytes = b""
    request_end: bytes = b""
    lease_key: LeaseKey = "", ""
    resource: str = ""
    is_head: bool = False
    is_persistent: bool = True
    is_detached: bool = False
    response: _Response | None = None


@dataclass(slots=True, eq=False)
class _Lease:
    expiry_time_s: float = 0.0
    spent_s: float = 0.0
    position: PlayerPosition = NO_POSITION  # For all workers, as of the lease.
    segment_index: int = 0  # Of the latest media from this worker.
    request: hls_messages.RequestLease | None = None  # Until its answer.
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
        self._leases: dict[LeaseKey, _Lease] = {}
        self._responses: dict[ResourceKey, _Response] = {}
        self._expiries = deque[tuple[float, ResourceKey]]()  # Of `_responses`.
        self._fetching_clients: dict[ResourceKey, list[_Client]] = {}
        self._ready_clients = deque[_Client]()
        self._is_slice_scheduled = False
        self._idle_check_time_s = 0.0

    def receive_input(self, connection: Connection, data: bytes, read_time_s: float) -> None:
        """`data` has one of `REQUEST_PREFIXES`, or `connection` is in `clients`. Its read began at `read_time_s`.

        A session's requests take a third of its CPU time, so they count toward the worker's load.
        """
        if (client := self.clients.get(connection.id)) is None:
            client = self.clients[connection.id] = _Client(connection, time.monotonic())
        client.input += data
        if client.has_request or not self._parse_request(client):
            return
        now_s, sent_bytes = time.monotonic(), 0
        start_time_s = read_time_s if client.is_detached else now_s
        if self._ready_clients:
            self._ready_clients.append(client)
        else:
            sent_bytes = self._advance_request(client, now_s)
            self._schedule_slice()
        self._record_work(time.monotonic() - start_time_s, sent_bytes)

    def apply_command(self, command: HlsCommand) -> None:
        if command.pid != self._pid:
            return
        if isinstance(command, hls_messages.Resource):
            self._receive_resource(command)
        elif isinstance(command, hls_messages.Lease):
            self._receive_lease(command)
        else:
            self._receive_refusal(command)
        self._schedule_slice()

    def list_active_connections(self, now_s: float) -> list[Connection]:
        """Return those with a recent request of an admitted session."""
        min_time_s = now_s - _ACTIVE_DURATION_S
        return [each.connection for each in self.clients.values() if each.is_detached and each.time_s > min_time_s]

    def remove_expired_entries(self, now_s: float) -> None:
        while self._expiries and self._expiries[0][0] <= now_s:
            self._responses.pop(self._expiries.popleft()[1], None)
        if now_s < self._idle_check_time_s:
            return
        self._idle_check_time_s, min_time_s = now_s + _IDLE_CHECK_INTERVAL_S, now_s - _IDLE_TIMEOUT_S
        for key, lease in list(self._leases.items()):
            if lease.expiry_time_s < min_time_s and lease.request is None:
                del self._leases[key]
        for client in [client for client in self.clients.values() if client.time_s < min_time_s]:
            client.connection.abort()

    def _parse_request(self, client: _Client) -> bool:
        """Open the client's next request, if its input has a complete one that this cache can answer."""
        data, request_start, request_end = client.input, client.request_start, client.request_end
        is_similar = request_start and data.startswith(request_start) and data.endswith(request_end)
        if is_similar and (match := _PLAIN_RESOURCE.fullmatch(data, len(request_start), len(data) - len(request_end))):
            client.input, client.resource, client.has_request = b"", match[0].decode(), True
            return True
        if (end := data.find(_END_OF_HEADERS) + len(_END_OF_HEADERS)) < len(_END_OF_HEADERS):
            is_possible = any(prefix.startswith(data[: len(prefix)]) for prefix in REQUEST_PREFIXES)
            if is_possible and len(data) < READ_WINDOW_BYTES:
                return False
        head = data[:end].decode("latin-1")
        if (line := _REQUEST_LINE.match(head)) and not _BODY_HEADER.search(head := head.lower()):
            method, token, channel, client.resource, minor_version = line.groups()
            client.input, client.lease_key, client.has_request = data[end:], (token, unquote(channel)), True
            client.request_start, client.request_end = (
                data[: line.start(4)],
                data[line.start(5) - len(" HTTP/1.") : end],
            )
            client.is_head = method == "HEAD"
            client.is_persistent = minor_version == "1" and "\nconnection: close" not in head
            return True
        del self.clients[client.connection.id]
        self._pass_on_input(client.connection, data)
        return False

    def _request_lease(self, key: LeaseKey, lease: _Lease, segment_index: int = 0) -> None:
        client_count = min(len(lease.waiting_clients), _MAX_REFUSED_CLIENT_COUNT)
        lease.request = hls_messages.RequestLease(key, lease.spent_s, segment_index, client_count)
        lease.expiry_time_s = lease.spent_s = 0.0
        self._add_event(lease.request)

    def _receive_lease(self, command: hls_messages.Lease) -> None:
        lease = self._leases[command.key]
        lease.expiry_time_s, lease.position = time.monotonic() + command.duration_s, command.position
        self._ready_clients += lease.waiting_clients
        lease.waiting_clients, lease.request = [], None

    def _receive_refusal(self, command: hls_messages.LeaseRefusal) -> None:
        """Only the requests that the relay process has charged are answered. The others ask again."""
        lease, response = (
            self._leases[command.key],
            _Response(command.head, split_segments(command.head + command.body), 0),
        )
        assert lease.request is not None
        clients = lease.waiting_clients[: lease.request.client_count]
        del lease.waiting_clients[: len(clients)]
        if lease.waiting_clients:
            self._request_lease(command.key, lease)
        else:
            del self._leases[command.key]
        for client in clients:
            client.is_persistent &= command.is_persistent
            self._send_response(client, response)

    def _receive_resource(self, command: hls_messages.Resource) -> None:
        start_time_s, memory = time.monotonic(), self._frame_memory
        chunks = [memory[item[0] : item[0] + item[1]] if isinstance(item, tuple) else item for item in command.body]
        data = b"".join((command.head, *chunks))
        size_bytes = len(data) - len(command.head)
        response = _Response(command.head, split_segments(data), size_bytes, command.duration_s, command.segment_index)
        if command.is_cacheable:
            self._responses[command.key] = response
            self._expiries.append((start_time_s + _CACHE_DURATION_S, command.key))
        for client in self._fetching_clients.pop(command.key, ()):
            client.response = response
            self._ready_clients.append(client)
        if command.next_resource:
            self._fetching_clients.setdefault((command.key[0], command.next_resource, False, NO_POSITION), [])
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
        client.time_s, key = now_s, client.lease_key
        if (lease := self._leases.get(key)) is None:
            lease = self._leases[key] = _Lease()
        if lease.expiry_time_s <= now_s or lease.spent_s >= LEASE_DURATION_S:
            lease.waiting_clients.append(client)
            if lease.request is None:
                self._request_lease(key, lease)
            return 0
        if not client.is_detached:
            client.is_detached = True
            self._add_event(hls_messages.Detached(client.connection.id))
        if (response := client.response or self._find_response(client, key, lease)) is None:
            return 0
        lease.spent_s += max(response.duration_s, _RESPONSE_COST_S)
        if response.segment_index not in (0, lease.segment_index):  # The next playlist may come from another worker.
            lease.segment_index = response.segment_index
            self._request_lease(key, lease, response.segment_index)
        self._send_response(client, response)
        return response.size_bytes

    def _find_response(self, client: _Client, lease_key: LeaseKey, lease: _Lease) -> _Response | None:
        """Return the cached response, or make `client` wait for it."""
        resource, (session_token, channel_name) = client.resource, lease_key
        is_reload = "_HLS_msn=" not in resource and ".m3u8" in resource
        key = channel_name, resource, client.is_head, lease.position if is_reload else NO_POSITION
        if (response := self._responses.get(key)) is None:
            if (clients := self._fetching_clients.get(key)) is None:
                clients = self._fetching_clients[key] = []
                lease.spent_s += _FETCH_COST_S
                self._add_event(hls_messages.Fetch(key, session_token))
            clients.append(client)
        return response

    def _send_response(self, client: _Client, response: _Response) -> None:
        connection, client.response = client.connection, None
        connection.send_segments(split_segments(response.head) if client.is_head else response.segments)
        if not client.is_persistent:
            connection.close()
        elif connection.id in self.clients:  # Otherwise it has closed.
            client.has_request = False
            if client.input and self._parse_request(client):
                self._ready_clients.append(client)
            else:
                connection.resume_reading()
