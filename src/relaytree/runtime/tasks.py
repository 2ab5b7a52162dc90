"""What an unexpected exception stops. See journal/failure-policy.md.

| raised by                                             | effect                    |
| ----------------------------------------------------- | ------------------------- |
| a callback, or a task of `start_task`                 | a node exits              |
| a client's input, in or through the forwarding core   | the node exits            |
| a client's input, anywhere else                       | only that client fails    |
"""

import asyncio
import math
import time
import traceback
from collections.abc import Coroutine
from typing import Any, TypeVar

import structlog

_CORE_PACKAGE_PREFIX = "relaytree.node.core."
_LOG_INTERVAL_S = 1.0  # For each kind of error, which a client can repeat.

_Result = TypeVar("_Result")
_tasks: set[asyncio.Task[Any]] = set()  # The event loop has only weak references.
_log_times_s: dict[tuple[str, type], float] = {}
_logger = structlog.get_logger()


def start_task(coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
    """Return the task. Its exception reaches the event loop's handler, which stops a node."""
    task = asyncio.create_task(coroutine)
    _tasks.add(task)
    task.add_done_callback(_finish_task)
    return task


def has_interrupted_core(error: BaseException) -> bool:
    """Return whether `error` has unwound a function of the forwarding core, whose state is then unknown."""
    frames = traceback.walk_tb(error.__traceback__)
    return any(frame.f_globals.get("__name__", "").startswith(_CORE_PACKAGE_PREFIX) for frame, _ in frames)


def escalate_core_error(error: Exception) -> None:
    """Stop the node if `error` has interrupted the core. Call this wherever any exception is caught."""
    if has_interrupted_core(error):
        asyncio.get_running_loop().call_exception_handler({"message": "the core has failed", "exception": error})


def report_client_error(event: str, error: Exception) -> None:
    """Log an unexpected `error` of one client's input. Its text may quote a token, so the log has only its location."""
    escalate_core_error(error)
    if (now_s := time.monotonic()) >= _log_times_s.get(key := (event, type(error)), -math.inf) + _LOG_INTERVAL_S:
        _log_times_s[key] = now_s
        _logger.error(event, error=type(error).__name__, stack="".join(traceback.format_tb(error.__traceback__)))


def _finish_task(task: asyncio.Task[Any]) -> None:
    _tasks.remove(task)
    if not task.cancelled():
        task.result()
