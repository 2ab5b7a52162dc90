"""The supervisor of tasks that nothing awaits."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

_Result = TypeVar("_Result")
_tasks: set[asyncio.Task[Any]] = set()  # The event loop has only weak references.


def start_task(coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
    """Return the task. Its exception reaches the event loop's handler, which stops a node."""
    task = asyncio.create_task(coroutine)
    _tasks.add(task)
    task.add_done_callback(_finish_task)
    return task


def _finish_task(task: asyncio.Task[Any]) -> None:
    _tasks.remove(task)
    if not task.cancelled():
        task.result()
