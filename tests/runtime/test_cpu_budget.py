"""The order in which a `CpuBudget` serves handshakes and the requests that follow them (LM5)."""

import asyncio
import time
from functools import partial

import pytest

from relaytree.runtime.input_limits import CpuBudget, InputBudgets, InputState, LimitedConnection
from tests.support.waiting import wait_until

HANDSHAKE_DURATION_S = 0.002


class Transport:
    def __init__(self, host: str) -> None:
        self.get_extra_info = lambda *_: (host, 1)
        self.write = self.pause_reading = self.resume_reading = self.is_closing = lambda: False


class Client(asyncio.Protocol):
    """Its first message is expensive. The second one follows the answer to that, and has a valid token."""

    def __init__(self, budgets: InputBudgets, host: str, events: list[bytes]) -> None:
        self._events, self._connection = events, LimitedConnection(budgets, self)
        self._connection.connection_made(Transport(host))
        self._connection.data_received(b"hello")

    def data_received(self, data: bytes) -> None:
        self._events.append(data)
        if data == b"hello":
            self._connection.record_work(HANDSHAKE_DURATION_S)
            asyncio.get_running_loop().call_soon(self._connection.data_received, b"request")
        else:
            self._connection.set_state(InputState.AUTHENTICATED)


@pytest.mark.parametrize("host_count", [1, 200])
async def test_requests_do_not_wait_for_the_handshakes_of_all_other_connections(host_count):
    budgets, events = InputBudgets(), []
    for index in range(200):
        Client(budgets, f"192.0.2.{index % host_count}", events)
    await wait_until(lambda: len(events) == 400)
    assert events[:200].count(b"request") > 40


async def test_continuing_connections_leave_half_of_the_time_to_new_ones():
    budget, durations_s = CpuBudget(1.0), {False: [], True: []}

    def run_waiter(is_continuing: bool, _index: int) -> None:
        start_time_s = time.monotonic()
        time.sleep(0.005 if is_continuing else 0.001)
        if len(durations_s[False]) < 50:
            durations_s[is_continuing].append(time.monotonic() - start_time_s)

    for index in range(200):
        budget.add_waiter(partial(run_waiter, index % 2 == 0, index), b"client %d" % index, index % 2 == 0)
    await wait_until(lambda: len(durations_s[False]) == 50)
    assert sum(durations_s[True][:-1]) < 1.5 * sum(durations_s[False])
