"""A planner replica's handle on its worker process."""

import asyncio
import math
import multiprocessing
import os
import pickle
import sys
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from multiprocessing.connection import Connection
from typing import Any, TypeVar

import psutil

from relaytree.controller.clock import StallAwareClock
from relaytree.controller.lifecycle import supervise_tasks
from relaytree.controller.timing import TICK_INTERVAL_S, WORKER_KILL_TIMEOUT_S, WORKER_STALL_TIMEOUT_S
from relaytree.model.errors import OperationError

_Result = TypeVar("_Result")


class WorkerError(OperationError):
    """The worker process ended."""


class WorkerProcess:
    def __init__(self, process: asyncio.subprocess.Process, connection: Connection, thread: ThreadPoolExecutor) -> None:
        self.process = process
        self._connection, self._thread = connection, thread
        self._is_answer_pending = False
        self._stall_duration_s = self._call_cpu_time_s = 0.0
        self.get_cpu_limit_s: Callable[[], float] = lambda: math.inf  # For one call; parallel threads count once.
        self.has_exceeded_cpu_limit = False

    @property
    def is_stalled(self) -> bool:
        return self._stall_duration_s > WORKER_STALL_TIMEOUT_S

    async def monitor_progress(self) -> None:
        """Kill the worker if it stays stopped, or during a call is blocked or exceeds its CPU limit."""
        clock, progress_time_s, cpu_time_s = StallAwareClock(), 0.0, 0.0
        with suppress(psutil.NoSuchProcess):
            process = psutil.Process(self.process.pid)
            while self._stall_duration_s < WORKER_KILL_TIMEOUT_S and not self.has_exceeded_cpu_limit:
                await asyncio.sleep(2 * TICK_INTERVAL_S)
                with process.oneshot():
                    status, cpu_times = process.status(), process.cpu_times()
                previous_cpu_time_s, cpu_time_s = cpu_time_s, cpu_times.user + cpu_times.system
                if self._is_answer_pending:
                    self._call_cpu_time_s += min(cpu_time_s - previous_cpu_time_s, 2 * TICK_INTERVAL_S)
                    self.has_exceeded_cpu_limit = self._call_cpu_time_s > self.get_cpu_limit_s()
                is_idle = not self._is_answer_pending and status == psutil.STATUS_SLEEPING
                now_s = clock.get_time_s()
                if is_idle or status == psutil.STATUS_RUNNING or cpu_time_s > previous_cpu_time_s:
                    progress_time_s = now_s
                self._stall_duration_s = now_s - progress_time_s
            process.kill()

    def create_error(self, context: str) -> WorkerError:
        stall = f", after {self._stall_duration_s:.1f} s without progress" if self.is_stalled else ""
        if self.has_exceeded_cpu_limit:
            stall = f", after {self._call_cpu_time_s:.0f} s of CPU time in one call"
        return WorkerError(f"the planning worker ended {context}{stall}")

    async def call(self, function: Callable[..., _Result], *arguments: object) -> _Result:
        """Return `function(worker_state, *arguments)`. Calls run one at a time, and all values must be picklable."""
        loop = asyncio.get_running_loop()
        result: _Result = await loop.run_in_executor(self._thread, self._exchange, function, arguments)
        return result

    def _exchange(self, function: Callable[..., Any], arguments: tuple[object, ...]) -> Any:
        request = pickle.dumps((function, arguments))
        self._call_cpu_time_s, self._is_answer_pending = 0.0, True
        try:
            self._connection.send_bytes(request)
            answer = self._connection.recv_bytes()
        except (EOFError, OSError) as error:
            raise self.create_error(f"during {function.__name__}") from error
        self._is_answer_pending = False
        result, input_error = pickle.loads(answer)
        if input_error is not None:
            raise input_error
        return result


@asynccontextmanager
async def start_worker() -> AsyncIterator[WorkerProcess]:
    connection, child_connection = multiprocessing.Pipe()
    with connection, ThreadPoolExecutor(1, "planning-worker") as thread:
        with child_connection:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-c", "from relaytree.controller.planner.worker import main; main()"),
                str(child_connection.fileno()),
                stdin=asyncio.subprocess.DEVNULL,
                pass_fds=[child_connection.fileno()],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            )
        worker = WorkerProcess(process, connection, thread)
        monitor = asyncio.create_task(supervise_tasks(worker.monitor_progress))
        try:
            yield worker
        finally:
            monitor.cancel()
            if process.returncode is None:
                process.kill()
            await process.wait()
