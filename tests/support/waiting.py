"""Polling for a condition."""

import asyncio
import inspect
import time
from collections.abc import Callable


async def wait_until(get_value: Callable[[], object], timeout_s: float = 10):
    """Return the first true result of `get_value`. A coroutine function, which does I/O, is called less often."""
    deadline_s = time.monotonic() + timeout_s
    while True:
        value = get_value()
        is_awaitable = inspect.isawaitable(value)
        if value := await value if is_awaitable else value:
            return value
        assert time.monotonic() < deadline_s, f"{get_value} returned {value!r} for {timeout_s} s"
        await asyncio.sleep(0.02 if is_awaitable else 0.005)
