"""Accepted connections wait here for their listener's CPU budget, in turn by client. See journal/connection-floods.md.

In the kernel's backlog, a valid connection could only wait behind all earlier ones.
"""

import resource
import socket
import time
from collections import OrderedDict
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from relaytree.model.token_bucket import TokenBucket
from relaytree.runtime.input_limits import CpuBudget, get_client_key
from relaytree.runtime.limits import RESERVED_DESCRIPTOR_COUNT

FULL_QUEUE_DELAY_S = 0.01  # Until a listener tries again.
_MIN_CAPACITY, _MAX_CAPACITY = 64, 16_384  # In connections. Between these, the free descriptors decide.
# A client's connections start in order, unless one has waited for the first duration. Until none is that old, those
# that have waited for less than the second go first.
_MAX_ORDERED_WAIT_S, _MAX_OVERLOADED_WAIT_S = 1.0, 0.1
_MAX_EVICTIONS_PER_S, _MAX_EVICTION_BURST_COUNT = 4000, 64  # With its accept, each takes about 25 µs.
_MAX_CREDIT_RATIO = 4  # Of the credit of all clients to that of one.
_MAX_EARNED_COUNT = 4096


class AcceptedConnection(NamedTuple):
    socket: socket.socket
    address: Any
    arrival_time_s: float


class _Client:
    def __init__(self, take_turn: Callable[[], None]) -> None:
        self.take_turn = take_turn
        self.unpaid_count = 0  # Of its started connections.
        self.earned_count = 0  # Further credit, from those that have authenticated.
        # Both are oldest first.
        self.recent: OrderedDict[AcceptedConnection, None] = OrderedDict()
        self.overdue: OrderedDict[AcceptedConnection, None] = OrderedDict()

    def pop_connection(self) -> AcceptedConnection | None:
        min_time_s = time.monotonic() - (_MAX_OVERLOADED_WAIT_S if self.overdue else _MAX_ORDERED_WAIT_S)
        while self.recent:
            if (connection := self.recent.popitem(last=False)[0]).arrival_time_s >= min_time_s:
                return connection
            self.overdue[connection] = None
        return self.overdue.popitem()[0] if self.overdue else None


class ConnectionQueue:
    """Charges `duration_s` to `budget` for each connection, and calls `start_connection`, which then owns the socket.

    Up to `credit_count` connections of a client start before their charge. Each refund adds one, so the rate of a
    proxy's burst doubles with each round of requests.
    """

    def __init__(
        self,
        budget: CpuBudget,
        duration_s: float,
        start_connection: Callable[[AcceptedConnection], None],
        credit_count: int = 0,
    ) -> None:
        self._budget, self._duration_s, self._start_connection = budget, duration_s, start_connection
        self._credit_count, self._unpaid_count = credit_count, 0
        self._clients: dict[bytes, _Client] = {}  # Each is a waiter of `budget`.
        self._connections: OrderedDict[AcceptedConnection, _Client] = OrderedDict()  # Oldest first.
        self._max_descriptor = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - RESERVED_DESCRIPTOR_COUNT
        self._latest_descriptor = 0  # The kernel assigns the lowest free one.
        self._evictions = TokenBucket(time.monotonic(), _MAX_EVICTION_BURST_COUNT)
        self._evictions.rate = _MAX_EVICTIONS_PER_S

    def ensure_capacity(self) -> bool:
        """Return whether another connection may be accepted. If the queue is full, that closes an overdue one."""
        if len(self._connections) < (
            _MAX_CAPACITY if self._latest_descriptor < self._max_descriptor else _MIN_CAPACITY
        ):
            return True
        (connection, client), now_s = next(iter(self._connections.items())), time.monotonic()
        if now_s < connection.arrival_time_s + _MAX_ORDERED_WAIT_S or self._evictions.refill_tokens(now_s) < 1:
            return False
        self._evictions.tokens -= 1
        del (
            self._connections[connection],
            (client.recent if connection in client.recent else client.overdue)[connection],
        )
        connection.socket.close()
        return True

    def add_connection(self, connection: AcceptedConnection) -> None:
        self._latest_descriptor = connection.socket.fileno()
        if self._budget.is_available():
            self._budget.record_work(self._duration_s)
            self._start_connection(connection)
            return
        if (client := self._clients.get(key := get_client_key(connection.address))) is None:
            client = self._clients[key] = _Client(partial(self._take_turn, key))
            self._budget.add_waiter(client.take_turn, key)
        client.recent[connection], self._connections[connection] = None, client
        self._use_credit(client)

    def refund_connection(self, address: Any) -> None:
        """A connection from `address` has authenticated. Its charge pays for the next one of the same client."""
        if (client := self._clients.get(get_client_key(address))) is None or not self._use_charge(client):
            self._budget.record_work(-self._duration_s)
        else:
            client.earned_count = min(client.earned_count + 1, _MAX_EARNED_COUNT)
            self._use_credit(client)

    def close(self) -> None:
        for key, client in self._clients.items():
            self._budget.remove_waiter(client.take_turn, key)
        self._clients.clear()
        while self._connections:
            self._connections.popitem()[0].socket.close()

    def _take_turn(self, key: bytes) -> None:
        client = self._clients[key]
        if self._use_charge(client):
            self._budget.record_work(self._duration_s)
        if client.unpaid_count or client.recent or client.overdue:
            self._budget.add_waiter(client.take_turn, key)
        else:
            del self._clients[key]

    def _use_credit(self, client: _Client) -> None:
        has_free_credit = self._unpaid_count < _MAX_CREDIT_RATIO * self._credit_count + client.earned_count
        has_credit = has_free_credit and client.unpaid_count < self._credit_count + client.earned_count
        if has_credit and self._start_next_connection(client):
            client.unpaid_count += 1
            self._unpaid_count += 1

    def _start_next_connection(self, client: _Client) -> bool:
        if (connection := client.pop_connection()) is not None:
            del self._connections[connection]
            self._start_connection(connection)
        return connection is not None

    def _use_charge(self, client: _Client) -> bool:
        """Return False if `client` has neither a waiting connection nor an unpaid one."""
        if not self._start_next_connection(client):
            if not client.unpaid_count:
                return False
            client.unpaid_count -= 1
            self._unpaid_count -= 1
        return True
