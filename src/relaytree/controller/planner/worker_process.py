"""A planner replica's handle on its worker process."""

import asyncio
import multiprocessing
import os
import sys
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from relaytree.model.errors import OperationError

_Result = TypeVar("_Result")


class WorkerError(OperationError):
    """The worker process ended."""


class WorkerProcess:
    def __init__(self, process: asyncio.subprocess.Process, connection: Connection, thread: ThreadPoolExecutor) -> None:
        self.process = process
        self._connection, self._thread = connection, thread

    async def call(self, function: Callable[..., _Result], *arguments: object) -> _Result:
        """Return `function(worker_state, *arguments)`. Calls run one at a time, and all values must be picklable."""
        loop = asyncio.get_running_loop()
        result: _Result = await loop.run_in_executor(self._thread, self._exchange, function, arguments)
        return result

    def _exchange(self, function: Callable[..., Any], arguments: tuple[object, ...]) -> Any:
        try:
            self._connection.send((function, arguments))
            result, input_error = self._connection.recv()
        except (EOFError, OSError) as error:
            raise WorkerError(f"the planning worker ended during {function.__name__}") from error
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
        try:
            yield WorkerProcess(process, connection, thread)
        finally:
            if process.returncode is None:
                process.kill()
            await process.wait()
