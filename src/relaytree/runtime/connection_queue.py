"""Accepted connections wait here for their listener's CPU budget, in turn by client. See journal/connection-floods.md.

In the kernel's backlog, a valid connection could only wait behind all earlier ones.
"""

import asyncio
import resource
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
# A connection is overdue after the first duration, or after the second while another one is.
_MAX_ORDERED_WAIT_S, _MAX_OVERLOADED_WAIT_S = 1.0, 0.25
_SPARE_BUDGET_KEY = b"spare"  # No client has it.
_MAX_EVICTIONS_PER_S, _MAX_EVICTION_BURST_COUNT = 4000, 64  # With its accept, each takes about 25 µs.
_MAX_CREDIT_RATIO = 4  # Of the credit of all clients to that of one.
_MAX_EARNED_COUNT = 4096


class AcceptedConnection(NamedTuple):
    socket: Any  # A `socket.SocketType`, or its subclass.
    address: Any
    arrival_time_s: float


class _Client:
    def __init__(self, key: bytes, take_turn: Callable[["_Client"], None]) -> None:
        self.key, self.take_turn = key, partial(take_turn, self)
        self.unpaid_count = 0  # Of its started connections.
        self.earned_count = 0  # Further credit, from those that have authenticated.
        # Both are oldest first.
        self.recent: OrderedDict[AcceptedConnection, None] = OrderedDict()
        self.overdue: OrderedDict[AcceptedConnection, None] = OrderedDict()


class ConnectionQueue:
    """Charges `duration_s` to `budget` for each connection, and calls `start_connection`, which then owns the socket.

    Clients with recent connections take turns. The budget that they leave goes to the overdue ones, newest first, and
    then to debts. Up to `credit_count` connections of a client start before their charge. Each refund adds one, so the
    rate of a proxy's burst grows with each round of requests.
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
        self._clients: dict[bytes, _Client] = {}  # Those with a waiting or an unpaid connection.
        # All three are oldest first. `_overdue` is a part of `_connections`.
        self._connections: OrderedDict[AcceptedConnection, _Client] = OrderedDict()
        self._overdue: OrderedDict[AcceptedConnection, None] = OrderedDict()
        self._debtors: OrderedDict[_Client, None] = OrderedDict()
        self._max_descriptor = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - RESERVED_DESCRIPTOR_COUNT
        self._latest_descriptor = 0  # The kernel assigns the lowest free one.
        self._evictions = TokenBucket(time.monotonic(), _MAX_EVICTION_BURST_COUNT)
        self._evictions.rate = _MAX_EVICTIONS_PER_S

    def ensure_capacity(self) -> bool:
        """Return whether another connection may be accepted. If the queue is full, that closes an overdue one."""
        capacity = _MAX_CAPACITY if self._latest_descriptor < self._max_descriptor else _MIN_CAPACITY
        if len(self._connections) < capacity:
            return True
        connection, now_s = next(iter(self._connections)), time.monotonic()
        if now_s < connection.arrival_time_s + _MAX_ORDERED_WAIT_S or self._evictions.refill_tokens(now_s) < 1:
            return False
        self._evictions.tokens -= 1
        self._update_client(self._remove_connection(connection))
        connection.socket.close()
        return True

    def add_connection(self, connection: AcceptedConnection) -> None:
        self._latest_descriptor = connection.socket.fileno()
        if self._budget.is_available():
            self._budget.record_work(self._duration_s)
            self._start_connection(connection)
            return
        if (client := self._clients.get(key := get_client_key(connection.address))) is None:
            client = self._clients[key] = _Client(key, self._take_turn)
        client.recent[connection], self._connections[connection] = None, client
        self._use_credit(client)
        self._update_client(client)

    def refund_connections(self, address: Any, connection_count: int) -> None:
        """Like `refund_connection`, but `start_connection` is called only in a later iteration of the loop."""
        if not self._clients:
            self._budget.record_work(-connection_count * self._duration_s)
            return
        for _ in range(connection_count):
            asyncio.get_running_loop().call_soon(self.refund_connection, address)

    def refund_connection(self, address: Any) -> None:
        """A connection from `address` has authenticated. Its charge pays for the next one of the same client."""
        if (client := self._clients.get(get_client_key(address))) is None:
            self._budget.record_work(-self._duration_s)
            return
        if not self._start_next_connection(client):
            self._add_debt(client, -1)
        client.earned_count = min(client.earned_count + 1, _MAX_EARNED_COUNT)
        self._use_credit(client)
        self._update_client(client)

    def close(self) -> None:
        for connection in list(self._connections):
            self._update_client(self._remove_connection(connection))
            connection.socket.close()

    def _take_turn(self, client: _Client) -> None:
        if (connection := self._find_recent_connection(client)) is not None:
            self._budget.record_work(self._duration_s)
            self._start_waiting_connection(connection)
        self._update_client(client)

    def _use_spare_budget(self) -> None:
        if len(self._connections) > len(self._overdue):
            self._budget.add_waiter(self._use_spare_budget, _SPARE_BUDGET_KEY)
        elif self._overdue:
            self._budget.record_work(self._duration_s)
            self._update_client(self._start_waiting_connection(next(reversed(self._overdue))))
        elif self._debtors:
            self._budget.record_work(self._duration_s)
            self._add_debt(client := next(iter(self._debtors)), -1)
            self._update_client(client)

    def _update_client(self, client: _Client) -> None:
        """Make the waiters of the budget match the state of `client`. One that is already there keeps its turn."""
        if client.recent:
            self._budget.add_waiter(client.take_turn, client.key)
        else:
            self._budget.remove_waiter(client.take_turn, client.key)
            if not (client.overdue or client.unpaid_count):
                del self._clients[client.key], client.take_turn  # The latter ends a reference cycle.
        if self._overdue or self._debtors:
            self._budget.add_waiter(self._use_spare_budget, _SPARE_BUDGET_KEY)

    def _use_credit(self, client: _Client) -> None:
        has_free_credit = self._unpaid_count < _MAX_CREDIT_RATIO * self._credit_count + client.earned_count
        has_credit = has_free_credit and client.unpaid_count < self._credit_count + client.earned_count
        if has_credit and self._start_next_connection(client):
            self._add_debt(client, 1)

    def _add_debt(self, client: _Client, connection_count: int) -> None:
        client.unpaid_count += connection_count
        self._unpaid_count += connection_count
        self._debtors.pop(client, None)
        if client.unpaid_count:
            self._debtors[client] = None

    def _start_next_connection(self, client: _Client) -> bool:
        if (connection := self._find_recent_connection(client) or next(reversed(client.overdue), None)) is not None:
            self._start_waiting_connection(connection)
        return connection is not None

    def _find_recent_connection(self, client: _Client) -> AcceptedConnection | None:
        """Return the oldest one of `client` that is not overdue, and mark those that are."""
        min_time_s = time.monotonic() - (_MAX_OVERLOADED_WAIT_S if self._overdue else _MAX_ORDERED_WAIT_S)
        while (connection := next(iter(client.recent), None)) is not None and connection.arrival_time_s < min_time_s:
            del client.recent[connection]
            client.overdue[connection] = self._overdue[connection] = None
        return connection

    def _start_waiting_connection(self, connection: AcceptedConnection) -> _Client:
        client = self._remove_connection(connection)
        self._start_connection(connection)
        return client

    def _remove_connection(self, connection: AcceptedConnection) -> _Client:
        client = self._connections.pop(connection)
        for connections in (client.recent, client.overdue, self._overdue):
            connections.pop(connection, None)
        return client
