"""What the planner and frontend processes share: their start, their exit and the supervision of their tasks."""

import asyncio
import gc
import signal
import sys
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress

import structlog
import uvloop

from relaytree.model.errors import unwrap_expected_errors
from relaytree.runtime.logs import reopen_event_logs_on_sighup

# A full collection walks every connection and report, and stalls the event loop; this makes it rare.
_GARBAGE_COLLECTION_THRESHOLDS = (50_000, 10, 20)
# The event loop and its threads each wait this long for the interpreter's lock after a system call or a numpy call.
_SWITCH_INTERVAL_S = 0.0005
TASK_RESTART_DELAY_S = 1.0

_logger = structlog.get_logger()


def reduce_garbage_collection() -> None:
    """Exclude all current objects from collections, and make those rare."""
    gc.freeze()
    gc.set_threshold(*_GARBAGE_COLLECTION_THRESHOLDS)


async def supervise_tasks(*functions: Callable[[], Awaitable[None]]) -> None:
    """Run `functions` concurrently, and call each again after an exception, which is logged.

    This is for tasks that only observe. An exception in a task that changes the log or the plan must end the process.
    """

    async def restart_after_errors(function: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                return await function()
            except Exception:
                _logger.exception("task_failed", task=function.__qualname__)
            await asyncio.sleep(TASK_RESTART_DELAY_S)

    async with asyncio.TaskGroup() as tasks:
        for function in functions:
            tasks.create_task(restart_after_errors(function))


def run_until_terminated(coroutine: Coroutine[None, None, None]) -> None:
    """Run `coroutine` on uvloop, and cancel it on SIGTERM or SIGINT."""

    async def run_with_signal_handlers() -> None:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        reopen_event_logs_on_sighup()
        with suppress(asyncio.CancelledError):
            await task

    reduce_garbage_collection()
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    with unwrap_expected_errors():
        uvloop.run(run_with_signal_handlers())
