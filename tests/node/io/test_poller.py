"""A poll has a limited duration, so other work of the event loop must leave forwarding enough of them."""

import asyncio
import math
import socket
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from relaytree.node.core.update_queue import UpdateQueue
from relaytree.node.io import poller
from relaytree.node.io.reader import BatchReader
from relaytree.node.io.tick import SchedulerTimes
from relaytree.node.timing import CHECK_INTERVAL_S, MAX_ADMISSION_LAG_S, MAX_LAG_S, RECOVERY_BOUND_S
from relaytree.node.workers import request_queue
from relaytree.node.workers.request_queue import RequestQueue

INPUT_BYTES_PER_S = 250e6
ITERATION_DURATION_S = 0.0001


class BusyRelay(BatchReader):
    """A real `Poller` on a clock that only work advances. Its links' input takes `forwarding_share` of the time."""

    def __init__(self, forwarding_share: float, monkeypatch) -> None:
        super().__init__(-1, MagicMock(), MagicMock(), MagicMock())
        self.check_duration_s = self._check_time_s = 0.0  # The core has work of this duration in each check.
        self.time_s = self.idle_time_s = self._read_time_s = self.max_lag_s = 0.0
        self.poll_count, self.has_unread_input, self._forwarding_share = 0, False, forwarding_share
        clock = SimpleNamespace(monotonic=lambda: self.time_s, thread_time=lambda: self.time_s - self.idle_time_s)
        monkeypatch.setattr(poller, "time", clock)
        monkeypatch.setattr(poller, "BatchReader", lambda *_: self)
        monkeypatch.setattr(poller, "BatchWriter", MagicMock())
        monkeypatch.setattr(poller, "read_scheduler_times", lambda: SchedulerTimes(0, 0, 0))
        monkeypatch.setattr(request_queue, "time", clock)
        monkeypatch.setattr(request_queue, "_read_runnable_time_s", clock.thread_time)
        self._core = MagicMock(observe_time=clock.monotonic, process_events=self._process_events)
        self._core.state.has_only_sparse_channels.return_value = self._core.state.checks.is_settled = False
        self._core.state.overload.cpu.crowding_delay_s = 0.0
        self._callback_errors: list[dict] = []
        self._core.is_awaiting_answer.return_value = self._core.is_awaiting_tokens.return_value = False

    def run_until_complete(self, coroutine) -> None:
        async def run_poller() -> None:
            self.poller = poller.Poller(self._core)
            with socket.socket() as ready_socket:  # Without a connection, it always has an event.
                self.poller._epoll.register(ready_socket)
                try:
                    await self.wait_until(lambda: self.poll_count > 20)
                    await coroutine
                finally:
                    self.poller.close()

        with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
            runner.get_loop().time = lambda: self.time_s
            runner.get_loop().set_exception_handler(lambda _loop, context: self._callback_errors.append(context))
            runner.run(run_poller())

    async def wait_until(self, condition) -> None:
        while not condition():
            assert not self._callback_errors
            self.time_s += ITERATION_DURATION_S
            self.idle_time_s += ITERATION_DURATION_S
            await asyncio.sleep(0)

    def read_connections(self, now_s: float) -> bool:
        lag_s, max_input_s = now_s - self._read_time_s, self.compute_max_size() / INPUT_BYTES_PER_S
        self.max_lag_s, self.has_unread_input = max(self.max_lag_s, lag_s), lag_s > max_input_s
        self._read_time_s += min(lag_s, max_input_s)
        self.time_s += self._forwarding_share * min(lag_s, max_input_s)
        self.poll_count += 1
        return True

    def _process_events(self) -> float:
        if self.time_s >= self._check_time_s:
            self._check_time_s = self.time_s + CHECK_INTERVAL_S
            self.time_s += self.check_duration_s
        self._core.links.flush_start_s = self.time_s
        return math.inf


@pytest.mark.parametrize("forwarding_share", [0.3, 0.5, 0.6])
def test_burst_of_requests_delays_no_frame_of_a_busy_relay(forwarding_share: float, monkeypatch) -> None:
    relay, answer_times_s = BusyRelay(forwarding_share, monkeypatch), []

    def handle_request(data: bytes, time_s: float) -> None:
        relay.time_s += 1.5 * request_queue.EVENT_DURATION_S
        answer_times_s.append(relay.time_s - time_s)

    async def send_requests() -> None:
        queue = RequestQueue()
        queue.is_forwarding_behind, start_time_s = lambda: relay.poller.has_unread_input, relay.time_s
        await relay.wait_until(lambda: relay.time_s > start_time_s + 2 * RECOVERY_BOUND_S)  # It saves idle time.
        for _ in range(1400):
            queue.add_event(SimpleNamespace(receive_data=handle_request), b"", relay.time_s)
        await relay.wait_until(lambda: len(answer_times_s) == 1400)

    relay.run_until_complete(send_requests())
    assert relay.max_lag_s < MAX_ADMISSION_LAG_S
    assert max(answer_times_s) < request_queue.QUEUE_TIMEOUT_S


@pytest.mark.parametrize("work_duration_s", [0.015, 0.03])
@pytest.mark.parametrize("is_in_core", [False, True], ids=["event_loop", "core"])
def test_other_work_does_not_limit_the_throughput_of_a_busy_relay(work_duration_s, is_in_core, monkeypatch) -> None:
    """Examples are the accepts and forks of a burst of viewers, and the updates of many channels."""
    relay = BusyRelay(0.6, monkeypatch)

    async def run_other_work() -> None:
        relay.check_duration_s, end_time_s = work_duration_s * is_in_core, relay.time_s + RECOVERY_BOUND_S
        while relay.time_s < end_time_s:
            relay.time_s += work_duration_s * (not is_in_core)
            await relay.wait_until(lambda count=relay.poll_count: relay.poll_count > count)

    relay.run_until_complete(run_other_work())
    assert relay.max_lag_s < MAX_LAG_S


def test_saturated_relay_runs_several_short_iterations_between_two_polls(monkeypatch) -> None:
    """The answer to a probe takes them."""
    relay, poll_counts = BusyRelay(1.5, monkeypatch), []

    async def count_polls() -> None:
        for _ in range(80):
            poll_counts.append(relay.poll_count)
            await asyncio.sleep(0)

    relay.run_until_complete(count_polls())
    assert relay.poller.has_unread_input
    assert 1 <= poll_counts[-1] - poll_counts[0] <= 10


@pytest.mark.parametrize(("has_unread_input", "expected_counts"), [(False, range(10, 21)), (True, range(100, 1001))])
def test_origin_reads_its_publishers_in_each_poll_and_never_blocks(has_unread_input, expected_counts, monkeypatch):
    """LM1 and LM5. The clock of `BusyRelay` has no `sleep`, and advances with each iteration of the event loop."""
    origin, read_times_s = BusyRelay(0.01, monkeypatch), []
    origin._core.state.updates, origin._core.plan.directory.nodes.__getitem__.return_value.role = (
        UpdateQueue(None, None),
        "origin",
    )

    def read_publishers() -> bool:
        read_times_s.append(origin.time_s)
        for _ in range(10):
            origin.poller.schedule_poll()
        return has_unread_input

    async def publish_frames() -> None:
        with socket.socket() as ready_socket:
            origin.poller.watch_publishers(ready_socket.fileno(), read_publishers)
            await origin.wait_until(lambda end_time_s=origin.time_s + 0.1: origin.time_s >= end_time_s)

    origin.run_until_complete(publish_frames())
    assert len(read_times_s) in expected_counts
