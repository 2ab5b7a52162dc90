"""Charges the measured CPU time of request handlers, and the size of their responses, to the budget of their role."""

import asyncio
import time
import types
from collections.abc import Awaitable, Callable, Generator
from typing import Any, TypeVar

from aiohttp import web

from relaytree.runtime.request_pacer import RequestPacer

_RESPONSE_BYTE_DURATION_S = 2e-9  # An estimate for its copies and its encryption, which follow the handler.
_MAX_STEP_DURATION_S = 0.1  # A longer step, as with a garbage collection, must not make later requests time out.

_Result = TypeVar("_Result")


class RouteBudget:
    """The routes that share `pacer` take turns, so an expensive one delays a request to another by only one request.

    With `is_streaming`, only the handler's first step is charged. `record_work` gets the duration of each such step.
    """

    def __init__(self, pacer: RequestPacer, is_streaming: bool, record_work: Callable[[float], None]) -> None:
        self._pacer, self._is_streaming, self._record_work = pacer, is_streaming, record_work
        self._lock = asyncio.Lock()

    async def wait_for_turn(self, timeout_s: float | None) -> None:
        """Call `run_handler` before the next `await`. Raise `TimeoutError` after `timeout_s`."""
        if self._lock.locked() or not self._pacer.has_budget():
            async with asyncio.timeout(timeout_s), self._lock:
                await self._pacer.wait_for_budget()

    async def run_handler(self, handler: Awaitable[web.StreamResponse], prior_duration_s: float) -> web.StreamResponse:
        self._pacer.record_work(prior_duration_s)
        response = await self._measure_steps(handler)
        self._pacer.record_work((response.content_length or 0) * _RESPONSE_BYTE_DURATION_S)
        return response

    @types.coroutine
    def _measure_steps(self, awaitable: Awaitable[_Result]) -> Generator[Any, Any, _Result]:
        """Like `await`. Other tasks run between two steps, so the clock is read around each."""
        steps, is_charged = awaitable.__await__(), True
        resume: Callable[[Any], Any] = steps.send
        argument: Any = None
        while True:
            start_time_s = time.thread_time()
            try:
                future = resume(argument)
            except StopIteration as stop:
                result: _Result = stop.value
                return result
            finally:
                if is_charged:
                    duration_s = time.thread_time() - start_time_s
                    self._pacer.record_work(min(duration_s, _MAX_STEP_DURATION_S))
                    self._record_work(duration_s)
                is_charged, argument = not self._is_streaming, None
            try:
                resume, argument = steps.send, (yield future)
            except BaseException as error:  # Such as a cancellation, which the handler must receive.
                resume, argument = steps.throw, error
