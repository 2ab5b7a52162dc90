"""The input of an edge's HTTP connections waits here for CPU time that forwarding and live output leave.

The start of a request whose headers are incomplete has a budget of its own, so that no request waits behind it.
See journal/viewer-requests.md and journal/input-limits.md.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from relaytree.node.io.tick import read_scheduler_times
from relaytree.node.timing import MAX_ADMISSION_LAG_S, RECOVERY_BOUND_S, REPAIR_DURATION_S
from relaytree.node.workers.handle import WorkerTransport
from relaytree.runtime.input_limits import CpuBudget, get_client_key
from relaytree.runtime.tasks import report_client_error

# In the long run, requests raise the share of the time that the process runs or waits for a CPU up to this.
MAX_CPU_SHARE = 0.8
_MAX_SAVED_CPU_TIME_S = 1.5 * (1 - MAX_CPU_SHARE) * RECOVERY_BOUND_S  # The viewers of a failed edge get all idle time.
_MAX_BATCH_SIZE = 32  # Per loop iteration, so that overlay links are served in between.
_MAX_ITERATION_DURATION_S = 0.7 * MAX_ADMISSION_LAG_S  # After a longer one, forwarding is behind.
EVENT_DURATION_S = 0.0002  # An estimate.
# Without spare time, this many events per interval keep health checks and refusals going.
_MIN_BATCH_SIZE = 1
# This many, after a longer wait. Clients that time out would otherwise add connections faster than they are handled.
_OVERDUE_BATCH_SIZE = 8
_MAX_WAIT_S = RECOVERY_BOUND_S / 4
_BUSY_INTERVAL_S = 0.005
# A request for a stream that has waited this long is refused without being parsed. That is cheap, so events of this
# age are dispatched for the second duration in each batch, even without spare time.
QUEUE_TIMEOUT_S = REPAIR_DURATION_S
_EXPIRED_BATCH_DURATION_S = 0.005
_INCOMPLETE_INPUT_SHARE = 0.1
# Reading the runnable time costs a tenth of a request. With this much spare time, it is read only at this interval.
_AMPLE_SPARE_TIME_S, _SAMPLE_INTERVAL_S = _MAX_SAVED_CPU_TIME_S / 2, RECOVERY_BOUND_S / 8


def _read_runnable_time_s() -> float:
    return time.thread_time() + read_scheduler_times().wait_time_ns / 1e9


class RequestQueue:
    def __init__(self) -> None:
        self.record_work: Callable[[float], None] = lambda _duration_s: None
        self.is_forwarding_behind: Callable[[], bool] = lambda: False
        self._loop = asyncio.get_running_loop()
        self._events: deque[tuple[WorkerTransport, bytes | None, float]] = deque()
        self._incomplete_input: dict[int, bytes] = {}  # By connection id.
        self._incomplete_budget = CpuBudget(_INCOMPLETE_INPUT_SHARE)
        self._spare_time_s, self._time_s, self._cpu_time_s = 0.0, time.monotonic(), _read_runnable_time_s()
        self._dispatch_time_s = self._time_s

    def add_event(self, transport: WorkerTransport, data: bytes | None, now_s: float) -> None:
        """`data` is None if the connection has closed."""
        if self._incomplete_input:
            earlier_data = self._incomplete_input.pop(transport.connection_id, b"")
            data = None if data is None else earlier_data + data
        if not self._events:
            self._loop.call_soon(self._dispatch_events)
        self._events.append((transport, data, now_s))

    def add_incomplete_input(self, transport: WorkerTransport, data: bytes) -> None:
        """With `data`, the headers of the connection's first request are still incomplete."""
        if not (earlier_data := self._incomplete_input.get(transport.connection_id, b"")):
            client_key = get_client_key(transport.get_extra_info("peername"))
            self._incomplete_budget.add_waiter(partial(self._dispatch_incomplete_input, transport), client_key)
        self._incomplete_input[transport.connection_id] = earlier_data + data

    def _dispatch_incomplete_input(self, transport: WorkerTransport) -> None:
        if (data := self._incomplete_input.pop(transport.connection_id, None)) is not None:
            start_time_s = time.thread_time()
            _dispatch_event(transport, data, time.monotonic())
            self._incomplete_budget.record_work(time.thread_time() - start_time_s + EVENT_DURATION_S)

    def _update_spare_time(self, now_s: float) -> None:
        interval_s, cpu_time_s = now_s - self._time_s, _read_runnable_time_s()
        spare_time_s = self._spare_time_s + MAX_CPU_SHARE * interval_s - (cpu_time_s - self._cpu_time_s)
        self._spare_time_s = min(max(spare_time_s, -_BUSY_INTERVAL_S), _MAX_SAVED_CPU_TIME_S)
        self._time_s, self._cpu_time_s = now_s, cpu_time_s

    def _dispatch_events(self) -> None:
        now_s = time.monotonic()
        interval_s, self._dispatch_time_s = now_s - self._dispatch_time_s, now_s
        if self._spare_time_s < _AMPLE_SPARE_TIME_S or now_s > self._time_s + _SAMPLE_INTERVAL_S:
            self._update_spare_time(now_s)
        batch_size = min(int(self._spare_time_s / EVENT_DURATION_S), _MAX_BATCH_SIZE)
        min_count = _OVERDUE_BATCH_SIZE if now_s > self._events[0][2] + _MAX_WAIT_S else _MIN_BATCH_SIZE
        is_behind = interval_s > _MAX_ITERATION_DURATION_S or self.is_forwarding_behind()
        max_count = _MIN_BATCH_SIZE if is_behind else max(batch_size, min_count)
        while self._events and self._events[0][2] < now_s - QUEUE_TIMEOUT_S:
            _dispatch_event(*self._events.popleft())
            if time.monotonic() > now_s + _EXPIRED_BATCH_DURATION_S:
                break
        expired_duration_s = min(time.monotonic() - now_s, _EXPIRED_BATCH_DURATION_S)
        self.record_work(expired_duration_s + (event_count := min(len(self._events), max_count)) * EVENT_DURATION_S)
        for _ in range(event_count):
            _dispatch_event(*self._events.popleft())
        if self._events:
            self._loop.call_later(0 if batch_size > _MIN_BATCH_SIZE else _BUSY_INTERVAL_S, self._dispatch_events)


def _dispatch_event(transport: WorkerTransport, data: bytes | None, time_s: float) -> None:
    if data is None:
        transport.handle_closed()
        return
    try:
        transport.receive_data(data, time_s)
    except Exception as error:  # As with a transport of the event loop, only this connection fails.
        report_client_error("http_protocol_failed", error)
        transport.close()
