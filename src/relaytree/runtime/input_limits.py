"""Bounds the CPU time and the memory that a listener's input takes. See journal/input-limits.md.

A `LimitedConnection` lies between a transport and its protocol, below TLS, and measures the CPU time of each read.
Input beyond a budget is not read, so it waits in the kernel and TCP slows its sender.

| connection                                  | CPU budget                | memory budget                |
| ------------------------------------------- | ------------------------- | ---------------------------- |
| unauthenticated, until its first answer     | shared, also by accepting | shared; the oldest is closed |
| unauthenticated, later or after much input  | shared                    | the same                     |
| authenticated by a publish or admin token   | its own                   | the route's limits           |
| authenticated by a certificate              | none                      | the message size             |
"""

import asyncio
import socket
import sys
import time
from collections import OrderedDict
from collections.abc import Callable
from enum import Enum, auto
from typing import Any, Protocol, cast

from relaytree.model.token_bucket import TokenBucket
from relaytree.runtime.tasks import report_client_error
from relaytree.runtime.tls_input import TlsInput

MAX_UNAUTHENTICATED_BYTES = 128 << 20
LIMITS_KEY = "limited_connection"  # For `get_extra_info`, which also passes through TLS.
_MEMORY_BYTES_PER_INPUT_BYTE = 8  # A parser's objects for the shortest headers or chunks.
_UNAUTHENTICATED_READ_BYTES, _AUTHENTICATED_READ_BYTES = 8 << 10, 64 << 10
_NEW_CONNECTIONS_SHARE, _OTHER_CONNECTIONS_SHARE = 0.2, 0.3
_MAX_NEW_CONNECTION_DURATION_S = 0.01  # Several times a handshake and a request.
# An authenticated connection may take this CPU time per byte, which ordinary framing and TLS stay far below, and
# this share of the time in addition.
_AUTHENTICATED_BYTE_DURATION_S, _AUTHENTICATED_SHARE = 20e-9, 0.03
CONNECTION_DURATION_S, _READ_DURATION_S = 200e-6, 40e-6  # Estimates of the event loop's own work.
_MAX_READ_DURATION_S = 0.005  # A longer read has included a garbage collection, which its connection did not cause.
_MAX_SMALL_READ_DURATION_S = _AUTHENTICATED_BYTE_DURATION_S * _UNAUTHENTICATED_READ_BYTES
_MAX_BURST_DURATION_S = 4 * _MAX_READ_DURATION_S
_TIMER_RESOLUTION_S = 0.001

_Waiters = OrderedDict[bytes, OrderedDict[Callable[[], None], None]]  # By client.


def get_client_key(address: Any) -> bytes:
    """Return the IPv4 address or the IPv6 subnet of the socket address `address`, which may be None."""
    host: str = address[0] if address else ""
    return host.encode() if "." in host or not host else socket.inet_pton(socket.AF_INET6, host.partition("%")[0])[:8]


class CpuBudget:
    """Calls its waiters at a rate at which the recorded work takes `max_share` of the time.

    Clients take turns, and the waiters of one client are called in order. Connections that continue a request have
    their own queue, with up to half of the time. Otherwise their refunds would wait for all other handshakes.
    """

    def __init__(self, max_share: float) -> None:
        self._bucket = TokenBucket(time.monotonic(), _MAX_BURST_DURATION_S)
        self._bucket.rate = max_share
        self._new_waiters: _Waiters = OrderedDict()
        self._continuing_waiters: _Waiters = OrderedDict()
        self._continuing_lead_s = 0.0  # Their time minus that of the new ones, since both queues have had waiters.
        self._timer: asyncio.TimerHandle | None = None

    def is_available(self) -> bool:
        if self._new_waiters or self._continuing_waiters:
            return False
        return self._bucket.tokens >= 0 or self._bucket.refill_tokens(time.monotonic()) >= 0

    def record_work(self, duration_s: float) -> None:
        """A negative `duration_s` is a refund."""
        had_debt = self._bucket.tokens < 0
        self._bucket.consume_tokens(time.monotonic(), duration_s)
        if had_debt and duration_s < 0 and self._timer is not None:
            self._timer.cancel()
            self._set_timer()

    def add_waiter(self, callback: Callable[[], None], client_key: bytes, is_continuing: bool = False) -> None:
        waiters = self._continuing_waiters if is_continuing else self._new_waiters
        waiters.setdefault(client_key, OrderedDict())[callback] = None
        if self._timer is None:
            self._set_timer()

    def remove_waiter(self, callback: Callable[[], None], client_key: bytes) -> None:
        for waiters in (self._new_waiters, self._continuing_waiters):
            if (callbacks := waiters.get(client_key)) is not None:
                callbacks.pop(callback, None)
                if not callbacks:
                    del waiters[client_key]

    def _set_timer(self) -> None:
        delay_s = self._bucket.compute_wait_s(0) + _TIMER_RESOLUTION_S
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._call_waiters)

    def _call_waiters(self) -> None:
        new_waiters, continuing_waiters, now_s = self._new_waiters, self._continuing_waiters, time.monotonic()
        end_time_s = now_s + _MAX_BURST_DURATION_S  # Refunds must not prolong this call.
        while (new_waiters or continuing_waiters) and now_s < end_time_s and self._bucket.refill_tokens(now_s) >= 0:
            is_contended = bool(new_waiters and continuing_waiters)
            is_continuing = self._continuing_lead_s <= 0 if is_contended else not new_waiters
            waiters = continuing_waiters if is_continuing else new_waiters
            client_key, callbacks = waiters.popitem(last=False)
            callback, _ = callbacks.popitem(last=False)
            if callbacks:
                waiters[client_key] = callbacks
            callback()
            start_time_s, now_s = now_s, time.monotonic()
            lead_s = self._continuing_lead_s + (now_s - start_time_s if is_continuing else start_time_s - now_s)
            self._continuing_lead_s = lead_s if is_contended else 0.0
        if self._timer is not None:
            self._timer.cancel()  # A waiter's refund has set it.
        self._timer = None
        if new_waiters or continuing_waiters:
            self._set_timer()


class InputBudgets:
    """What the unauthenticated connections of one listener share."""

    def __init__(self, new_connections_share: float = _NEW_CONNECTIONS_SHARE) -> None:
        self.new_connections = CpuBudget(new_connections_share)
        self.other_connections = CpuBudget(_OTHER_CONNECTIONS_SHARE)
        self.plaintext_buffer = memoryview(bytearray(2 * _AUTHENTICATED_READ_BYTES))
        self.read_buffer = self.plaintext_buffer[:_AUTHENTICATED_READ_BYTES]
        self._sizes_bytes: OrderedDict[LimitedConnection, int] = OrderedDict()  # Oldest first.
        self._total_size_bytes = 0
        self.max_count = sys.maxsize  # Of the connections that hold memory.

    def add_memory(self, connection: "LimitedConnection", size_bytes: int) -> None:
        self._sizes_bytes[connection] = self._sizes_bytes.get(connection, 0) + size_bytes
        self._total_size_bytes += size_bytes
        while self._total_size_bytes > MAX_UNAUTHENTICATED_BYTES or len(self._sizes_bytes) > self.max_count:
            next(iter(self._sizes_bytes)).abort()

    def release_memory(self, connection: "LimitedConnection") -> None:
        self._total_size_bytes -= self._sizes_bytes.pop(connection, 0)


class InputState(Enum):
    UNAUTHENTICATED = auto()
    SUSPENDED = auto()  # A request awaits the check of its token, or its answer. Further input is not parsed.
    AUTHENTICATED = auto()
    DISCARDED = auto()  # The rest of an answered request. It is read only so that the client gets to read the answer.
    CLOSED = auto()


# Each read compares states several times, and an attribute of an enumeration takes a function call.
_UNAUTHENTICATED, _SUSPENDED, _AUTHENTICATED, _DISCARDED, _CLOSED = InputState


class SocketReader(Protocol):
    """Calls `get_buffer` and `buffer_updated` of a `LimitedConnection`, like a transport. It starts paused."""

    def pause_reading(self) -> None: ...

    def resume_reading(self) -> None: ...


class BodyReader(Protocol):
    def can_read_directly(self) -> bool:
        """Return whether the protocol holds no input, and need not see the next."""

    def read_directly(self, data: memoryview) -> bool:
        """Return whether it has consumed `data`, which requires that the bytes pay for their parsing."""

    def read_body(self) -> None:
        """Consume what the protocol has parsed."""


class LimitedConnection(asyncio.BufferedProtocol):
    """Passes input to `protocol`, which holds `base_size_bytes` even without any."""

    def __init__(self, budgets: InputBudgets, protocol: asyncio.BaseProtocol, base_size_bytes: int = 0) -> None:
        self._budgets, self._base_size_bytes = budgets, base_size_bytes
        self._protocol: Any = protocol
        self._is_buffered = hasattr(protocol, "get_buffer")
        self._state, self._cpu_budget = _UNAUTHENTICATED, budgets.new_connections
        self._request_duration_s = CONNECTION_DURATION_S  # The CPU time since the previous answer.
        self._unparsed_data = b""  # While there is any, the transport is paused.
        self._is_paused_by_protocol = self._is_paused = self._is_refunded = self._has_begun_request = False
        self._reader: SocketReader | None = None  # Instead of the transport.
        self._body_reader: BodyReader | None = None
        self._direct_reader: BodyReader | None = None  # The same, while it gets the next read before `protocol`.
        self.tls_input: TlsInput | None = None  # If `protocol` is a TLS protocol.
        self._is_expensive = False  # Reads are then small, so that `_MAX_READ_DURATION_S` covers their whole cost.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._client_key = get_client_key(transport.get_extra_info("peername"))
        self._protocol.connection_made(_SharedTransport(self))
        self._add_memory(self._base_size_bytes)

    def connection_lost(self, exception: Exception | None) -> None:
        self._leave_budgets()
        self.set_reader(None)
        protocol, self._protocol = self._protocol, None  # Ends the reference cycle.
        protocol.connection_lost(exception)

    def get_buffer(self, _size_hint: int) -> memoryview:
        buffer = self._budgets.read_buffer
        has_large_reads = self._state is _AUTHENTICATED and not self._is_expensive
        return buffer if has_large_reads else buffer[:_UNAUTHENTICATED_READ_BYTES]

    def buffer_updated(self, size_bytes: int) -> None:
        data = self._budgets.read_buffer[:size_bytes]
        if (direct_reader := self._direct_reader) is None:
            self.data_received(data.tobytes())
        elif (tls_input := self.tls_input) is None:
            if direct_reader.read_directly(data):
                return
            self.data_received(data.tobytes())
        else:
            start_time_s = time.thread_time()
            plaintext = tls_input.decrypt_data(data, self._budgets.plaintext_buffer)
            duration_s = time.thread_time() - start_time_s
            is_consumed = direct_reader.read_directly(plaintext)
            if is_consumed and duration_s < _READ_DURATION_S and not tls_input.is_ended:
                return
            self._finish_decryption(b"" if is_consumed else plaintext.tobytes(), duration_s, size_bytes)
        if self._body_reader is not None and self._reader is not None:
            self._body_reader.read_body()
        self._direct_reader = self._body_reader if self._can_read_directly() else None

    def data_received(self, data: bytes) -> None:
        self._unparsed_data += data
        if self._state is not _AUTHENTICATED:
            self._add_memory(_MEMORY_BYTES_PER_INPUT_BYTE * len(data))
        self._schedule_parsing()

    def eof_received(self) -> Any:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def set_state(self, state: InputState) -> None:
        if self._state in (state, _DISCARDED, _CLOSED):
            return
        if state is _AUTHENTICATED:
            self.refund_request()
            self._budgets.release_memory(self)
            self._set_cpu_budget(CpuBudget(_AUTHENTICATED_SHARE))
        self._state = state
        self._schedule_parsing()

    def refund_request(self) -> None:
        """Valid clients do not slow each other, and their next request counts as a new connection."""
        self._cpu_budget.record_work(-self._request_duration_s)
        self._request_duration_s, self._is_refunded = 0.0, True

    def finish_request(self, has_unread_body: bool) -> None:
        """The next request must authenticate again."""
        self._budgets.release_memory(self)
        self._set_cpu_budget(self._budgets.new_connections if self._is_refunded else self._budgets.other_connections)
        self._request_duration_s, self._is_refunded, self._has_begun_request = 0.0, False, False
        self._add_memory(self._base_size_bytes + _MEMORY_BYTES_PER_INPUT_BYTE * len(self._unparsed_data))
        self.set_state(_DISCARDED if has_unread_body else _UNAUTHENTICATED)

    def remove_limits(self) -> None:
        """Connect the transport directly to the protocol, for a member of the cluster."""
        self.set_state(_AUTHENTICATED)
        if not self.transport.is_closing():
            self.transport.set_protocol(self._protocol)
            self._protocol = None

    def set_reader(self, reader: SocketReader | None) -> None:
        """Let `reader` read the socket, or the transport again.

        A `reader` bounds the rate of its small reads, so only the cost of their content is charged.
        """
        if reader is not self._reader:
            self._set_paused(True)
            self._reader, self._direct_reader = reader, None
            self._update_reading()

    def set_body_reader(self, reader: BodyReader | None) -> None:
        self._body_reader, self._direct_reader = reader, None

    def record_work(self, duration_s: float) -> None:
        """Charge CPU time that unauthenticated input has caused."""
        self._cpu_budget.record_work(duration_s)
        self._request_duration_s += duration_s
        is_new = self._cpu_budget is self._budgets.new_connections
        if is_new and self._request_duration_s > _MAX_NEW_CONNECTION_DURATION_S and not self._unparsed_data:
            self._cpu_budget = self._budgets.other_connections

    def set_paused_by_protocol(self, is_paused: bool) -> None:
        self._is_paused_by_protocol = is_paused
        self._update_reading()

    def abort(self) -> None:
        self._leave_budgets()
        self.transport.abort()

    def _add_memory(self, size_bytes: int) -> None:
        if size_bytes and self._state not in (_DISCARDED, _CLOSED):
            self._budgets.add_memory(self, size_bytes)

    def _leave_budgets(self) -> None:
        self._state, self._unparsed_data = _CLOSED, b""
        self.set_body_reader(None)
        self._budgets.release_memory(self)
        self._cpu_budget.remove_waiter(self._parse_data, self._client_key)

    def _set_cpu_budget(self, budget: CpuBudget) -> None:
        self._cpu_budget.remove_waiter(self._parse_data, self._client_key)
        self._cpu_budget = budget
        if self._unparsed_data:
            asyncio.get_running_loop().call_soon(self._schedule_parsing)

    def _schedule_parsing(self) -> None:
        if self._unparsed_data and self._state not in (_SUSPENDED, _CLOSED):
            if self._cpu_budget.is_available():
                self._parse_data()
                return
            self._cpu_budget.add_waiter(self._parse_data, self._client_key, self._has_begun_request)
        self._update_reading()

    def _can_read_directly(self) -> bool:
        return (
            self._reader is not None
            and self._state is _AUTHENTICATED
            and not (self._unparsed_data or self._is_expensive)
            and (self.tls_input is None or (self._cpu_budget.is_available() and not self.tls_input.has_unread_data()))
            and self._body_reader is not None
            and self._body_reader.can_read_directly()
        )

    def _finish_decryption(self, unread_plaintext: bytes, duration_s: float, size_bytes: int) -> None:
        self._charge_read(min(duration_s, _MAX_READ_DURATION_S), size_bytes)
        transport = self._protocol._get_app_transport()
        if unread_plaintext:
            self._run_protocol(transport.get_protocol().data_received, unread_plaintext)
        if self.tls_input is not None and self.tls_input.is_ended:
            transport.close()

    def _parse_data(self) -> None:
        data, self._unparsed_data, self._has_begun_request = self._unparsed_data, b"", True
        self._run_protocol(self._pass_data, data)
        self._update_reading()

    def _pass_data(self, data: bytes) -> None:
        if self._state is _DISCARDED:
            pass
        elif self._is_buffered:
            self._protocol.get_buffer(len(data))[: len(data)] = data
            self._protocol.buffer_updated(len(data))
        else:
            self._protocol.data_received(data)

    def _run_protocol(self, receive_data: Callable[[bytes], None], data: bytes) -> None:
        start_time_s = time.thread_time()
        try:
            receive_data(data)
        except Exception as error:  # As with a transport of the event loop, only this connection fails.
            report_client_error("protocol_failed", error)
            self.abort()
        self._charge_read(min(time.thread_time() - start_time_s, _MAX_READ_DURATION_S) + _READ_DURATION_S, len(data))

    def _charge_read(self, duration_s: float, size_bytes: int) -> None:
        if self._state is not _AUTHENTICATED:
            self.record_work(duration_s)
            return
        if (excess_duration_s := duration_s - _AUTHENTICATED_BYTE_DURATION_S * size_bytes) > 0:
            self._cpu_budget.record_work(excess_duration_s)
        self._is_expensive = duration_s >= (_MAX_SMALL_READ_DURATION_S if self._is_expensive else _MAX_READ_DURATION_S)

    def _update_reading(self) -> None:
        is_paused = self._is_paused_by_protocol or bool(self._unparsed_data)
        if is_paused != self._is_paused and self._state is not _CLOSED and not self.transport.is_closing():
            self._set_paused(is_paused)

    def _set_paused(self, is_paused: bool) -> None:
        if is_paused != self._is_paused:
            self._is_paused, reader = is_paused, self._reader or self.transport
            (reader.pause_reading if is_paused else reader.resume_reading)()


class _SharedTransport:
    """The transport as the protocol sees it. It reads only while neither the protocol nor the limits pause it."""

    def __init__(self, connection: LimitedConnection) -> None:
        self._connection, self.write = connection, connection.transport.write

    def __getattr__(self, name: str) -> Any:
        return getattr(self._connection.transport, name)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._connection if name == LIMITS_KEY else self._connection.transport.get_extra_info(name, default)

    def pause_reading(self) -> None:
        self._connection.set_paused_by_protocol(True)

    def resume_reading(self) -> None:
        self._connection.set_paused_by_protocol(False)
