"""Virtual time, and one asyncio event loop for each simulated process.

Each process has its own core, unless its machine has `shared_cores`. An iteration of its event loop is one event,
during which `Scheduler.now_s` advances by the CPU time that the process is charged. The next event sets `now_s` to its
own time, so processes run in parallel.
"""

import asyncio
import heapq
import itertools
import math
import selectors
import signal
import traceback
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any, Protocol, TypeVarTuple

from relaytree.testbed.virtual_time.cores import TIME_SLICE_S, SharedCores

if TYPE_CHECKING:
    from relaytree.testbed.cluster_layout import ProcessLayout

# CPU time is a function of the work, never a measurement. journal/virtual-time.md compares it with real processes.
ITERATION_CPU_TIME_S = 30e-6
CALLBACK_CPU_TIME_S = 20e-6
THREAD_CALL_DURATION_S = 0.002  # Also of a write to the epoch log.
START_TIME_S = 1000.0
UNIX_TIME_OFFSET_S = 1_700_000_000.0
FIRST_DESCRIPTOR = 1 << 24  # Above every real descriptor.

_Arguments = TypeVarTuple("_Arguments")


class Closable(Protocol):
    def close(self) -> None: ...


@dataclass(slots=True)
class Machine:
    """What the incarnations of one process share. `layout` is None for clients, which no fault affects."""

    name: str
    layout: "ProcessLayout | None" = None
    monotonic_offset_s: float = 0.0  # From `Scheduler.now_s`, like the next one.
    wall_offset_s: float = UNIX_TIME_OFFSET_S
    cpu_time_scale: float = 1.0
    shared_cores: SharedCores | None = None


class Scheduler:
    def __init__(self) -> None:
        self.now_s = START_TIME_S
        self.files: dict[int, Any] = {}  # Virtual sockets and epoll instances, by descriptor.
        self.descriptors = itertools.count(FIRST_DESCRIPTOR)
        self.processes: list[Process] = []  # Also the dead ones, whose `finally` blocks must never run.
        self.current_process: Process  # The one that runs, or that ran last.
        self.current_machine = Machine("")
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._event_numbers = itertools.count()

    def get_monotonic_time_s(self) -> float:
        return self.now_s + self.current_machine.monotonic_offset_s

    def get_wall_time_s(self) -> float:
        return self.now_s + self.current_machine.wall_offset_s

    def get_true_unix_time_s(self) -> float:
        return self.now_s + UNIX_TIME_OFFSET_S

    def block_process(self, duration_s: float) -> None:
        self.now_s += duration_s

    def call_at(self, time_s: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._events, (time_s, next(self._event_numbers), callback))

    def run_until_exit(self, process: "Process") -> None:
        while process.is_alive:
            self.now_s, _, callback = heapq.heappop(self._events)
            callback()


class _Selector(selectors._BaseSelectorImpl):
    """Level-triggered. It examines only the descriptors that changed, or were ready in the previous call."""

    _fd_to_key: dict[int, selectors.SelectorKey]

    def __init__(self, files: dict[int, Any]) -> None:
        super().__init__()
        self._files = files
        self._changed_descriptors: dict[int, None] = {}

    def register(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        key = super().register(fileobj, events, data)
        self._changed_descriptors[key.fd] = None
        return key

    def record_change(self, descriptor: int) -> bool:
        """Return whether `descriptor` is registered."""
        self._changed_descriptors[descriptor] = None
        return descriptor in self._fd_to_key

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if not self._changed_descriptors:
            return []
        ready_keys = []
        for descriptor in self._changed_descriptors:
            key, file = self._fd_to_key.get(descriptor), self._files.get(descriptor)
            if key and file and (events := key.events & file.get_ready_events()):
                ready_keys.append((key, events))
        self._changed_descriptors = {key.fd: None for key, _ in ready_keys}
        return ready_keys


class _Task(asyncio.Task[Any]):
    """Its hash is its creation number, so that the order of a set of tasks does not depend on memory addresses."""

    _numbers = itertools.count()

    def __init__(self, loop: asyncio.AbstractEventLoop, coroutine: Any, /, **options: Any) -> None:
        self._number = next(self._numbers)
        super().__init__(coroutine, loop=loop, **options)

    def __hash__(self) -> int:
        return self._number


class _EventLoop(asyncio.selector_events.BaseSelectorEventLoop):
    """The only user of the private parts of asyncio's event loop."""

    _ready: list[asyncio.Handle]
    _scheduled: list[asyncio.TimerHandle]
    _run_once: Callable[[], None]

    def __init__(self, selector: _Selector) -> None:
        super().__init__(selector)
        self.set_task_factory(_Task)
        self.selector = selector
        self.signal_handlers: dict[int, Callable[[], object]] = {}
        self._executor_end_times_s: dict[object, float] = {}

    def run_iteration(self) -> None:
        asyncio._set_running_loop(self)
        try:
            self._run_once()
        finally:
            asyncio._set_running_loop(None)

    def count_ready_callbacks(self) -> int:
        return len(self._ready) + len(self.selector.select())

    def get_next_timer_time_s(self) -> float:
        return self._scheduled[0].when() if self._scheduled else math.inf

    def add_signal_handler(self, sig: int, callback: Callable[[*_Arguments], object], *args: *_Arguments) -> None:
        self.signal_handlers[sig] = lambda: callback(*args)

    def run_in_executor(
        self, executor: Any, func: Callable[[*_Arguments], Any], *args: *_Arguments
    ) -> asyncio.Future[Any]:
        """Each executor runs its calls in order, on this thread."""

        def run_call() -> None:
            if not future.cancelled():
                try:
                    future.set_result(func(*args))
                except Exception as error:
                    future.set_exception(error)

        future = self.create_future()
        end_time_s = max(self._executor_end_times_s.get(executor, 0.0), self.time()) + THREAD_CALL_DURATION_S
        self._executor_end_times_s[executor] = end_time_s
        self.call_at(end_time_s, run_call)
        return future

    def _make_self_pipe(self) -> None:
        """No thread has to wake this loop."""

    _write_to_self = _make_self_pipe


class Process:
    def __init__(self, scheduler: Scheduler, machine: Machine, main: Coroutine[Any, Any, Any]) -> None:
        self.machine = machine
        self.is_alive = True
        self.exit_error: str | None = None  # None also after a signal has ended the process.
        self.cpu_time_s = self.wait_time_s = 0.0  # On a core, and in the queue for one.
        self.slice_count = 0
        self.open_files: dict[Closable, None] = {}  # Closed at the exit, as the kernel would.
        self.loop = _EventLoop(_Selector(scheduler.files))
        self.task = self.loop.create_task(main)
        self._scheduler = scheduler
        self._is_paused = False
        self._slice_end_s: float | None = None  # While it has a shared core.
        self._wake_time_s, self._busy_end_time_s = math.inf, 0.0
        self._abandoned_tasks: set[asyncio.Task[Any]] = set()
        scheduler.processes.append(self)
        self._schedule_iteration(scheduler.now_s)

    def charge_cpu_time(self, duration_s: float) -> None:
        duration_s *= self.machine.cpu_time_scale
        self.cpu_time_s += duration_s
        self._scheduler.now_s += duration_s

    def notify_change(self, descriptor: int) -> None:
        if self.loop.selector.record_change(descriptor):
            self._schedule_iteration(self._scheduler.now_s)

    def send_signal(self, signal_number: int) -> None:
        """The caller waits for the end of the latest iteration, whose effects must precede the signal."""
        self._scheduler.now_s = max(self._scheduler.now_s, self._busy_end_time_s)
        if signal_number in (signal.SIGSTOP, signal.SIGCONT):
            self._is_paused = signal_number == signal.SIGSTOP
        elif (handler := self.loop.signal_handlers.get(signal_number)) is not None:
            self.loop.call_soon(handler)
        else:
            self._exit_process(None)
        self._schedule_iteration(self._scheduler.now_s)

    def _exit_process(self, error: BaseException | None) -> None:
        if self.is_alive:
            self.is_alive = False
            self.exit_error = None if error is None else "".join(traceback.format_exception(error))
            self._abandoned_tasks = asyncio.all_tasks(self.loop)
            for file in list(self.open_files):
                file.close()

    def _schedule_iteration(self, time_s: float) -> None:
        if (time_s := max(time_s, self._busy_end_time_s)) < self._wake_time_s:
            self._wake_time_s = time_s
            self._scheduler.call_at(time_s, self._run_iteration)

    def _start_slice(self, request_time_s: float) -> None:
        now_s = self._wake_time_s = max(self._scheduler.now_s, request_time_s)
        self.wait_time_s, self.slice_count = self.wait_time_s + now_s - request_time_s, self.slice_count + 1
        self._slice_end_s = now_s + TIME_SLICE_S
        self._scheduler.call_at(now_s, self._run_iteration)

    def _release_core(self, time_s: float) -> None:
        if self.machine.shared_cores is not None and self._slice_end_s is not None:
            self._slice_end_s = None
            self._scheduler.call_at(time_s, self.machine.shared_cores.release_core)

    def _run_iteration(self) -> None:
        scheduler, loop = self._scheduler, self.loop
        if scheduler.now_s != self._wake_time_s:  # An earlier iteration has superseded this one.
            return
        self._wake_time_s = math.inf
        if self._is_paused or not self.is_alive:
            self._release_core(scheduler.now_s)
            return
        if self.machine.shared_cores is not None and self._slice_end_s is None:
            self._wake_time_s = -math.inf
            self.machine.shared_cores.acquire_core(partial(self._start_slice, scheduler.now_s))
            return
        core_offset_s = scheduler.now_s - self.cpu_time_s  # A blocking sleep takes time, but no core.
        scheduler.current_process, scheduler.current_machine = self, self.machine
        self._wake_time_s = -math.inf  # The iteration's own changes schedule nothing before its end is known.
        self.charge_cpu_time(ITERATION_CPU_TIME_S + CALLBACK_CPU_TIME_S * loop.count_ready_callbacks())
        try:
            loop.run_iteration()
        except SystemExit as error:
            self._exit_process(error)
        self._wake_time_s, self._busy_end_time_s = math.inf, scheduler.now_s
        if self.task.done() or not (loop.count_ready_callbacks() and scheduler.now_s < (self._slice_end_s or 0.0)):
            self._release_core(core_offset_s + self.cpu_time_s)
        if self.task.done():
            self._exit_process(None if self.task.cancelled() else self.task.exception())
        elif loop.count_ready_callbacks():
            self._schedule_iteration(scheduler.now_s)
        else:
            self._schedule_iteration(loop.get_next_timer_time_s() - self.machine.monotonic_offset_s)
