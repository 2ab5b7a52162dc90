"""Bounds the relay process's CPU time for requests below /v1/hls/. See journal/bugs/HS3-hls-requests-have-no-budget.md.

A connection has one open request, so a late answer slows its client.
"""

import time
from collections.abc import Callable
from functools import partial

from relaytree.model.token_bucket import TokenBucket
from relaytree.runtime.http import HttpError, HttpServer
from relaytree.runtime.input_limits import CpuBudget

_MAX_SESSION_SHARE = 0.6  # For the leases and the resources of signed sessions.
_MESSAGE_DURATION_S = 20e-6  # An estimate for a worker's message and its answer.
_CLIENT_DURATION_S = 200e-6  # An estimate for each further request that one refusal answers.


class HlsBudgets:
    def __init__(self, server: HttpServer) -> None:
        self._server, self._session_budget = server, CpuBudget(_MAX_SESSION_SHARE)
        self._refusal_bucket = TokenBucket(time.monotonic(), server.limits.request_burst_count)
        self._refusal_bucket.rate = server.limits.requests_per_s

    def run_session_work(self, session_token: str, callback: Callable[[], None]) -> None:
        """Call `callback` now, or once there is CPU time. The waiting sessions take turns."""
        if self._session_budget.is_available():
            self._measure_work(callback)
        else:
            self._session_budget.add_waiter(partial(self._measure_work, callback), session_token.encode())

    async def pace_refusal(self, error: HttpError, client_count: int) -> tuple[HttpError, bool]:
        """Return the answer once it is due, and whether the connections may stay open.

        A refused lease shares the budget of requests without a valid token, so it takes none from the sessions.
        """
        if error.status == 403 and self._refusal_bucket.refill_tokens(time.monotonic()) < client_count:
            message = f"over {self._refusal_bucket.rate:g} requests per second have no valid session"
            error = HttpError(429, "rate_limit", message)
        elif error.status == 403:
            self._refusal_bucket.tokens -= client_count
        return error, await self._server.pace_stream_error(max(client_count - 1, 0) * _CLIENT_DURATION_S)

    def _measure_work(self, callback: Callable[[], None]) -> None:
        start_time_s = time.thread_time()
        callback()
        self._session_budget.record_work(time.thread_time() - start_time_s + _MESSAGE_DURATION_S)
