"""Limits the time that requests take from a process's event loop, which also forwards frames or saves epochs."""

import asyncio
import time

from relaytree.model.token_bucket import TokenBucket

_MAX_BURST_DURATION_S = 0.01


class RequestPacer:
    """Requests pass in order, at a rate at which their recorded work takes `max_share` of the time."""

    def __init__(self, max_share: float) -> None:
        self._bucket, self._lock = TokenBucket(time.monotonic(), _MAX_BURST_DURATION_S), asyncio.Lock()
        self._bucket.rate = max_share

    def has_budget(self) -> bool:
        return self._bucket.refill_tokens(time.monotonic()) >= 0

    async def wait_for_budget(self) -> None:
        """Call `record_work` before the next `await`. A request that is cancelled here costs nothing."""
        async with self._lock:
            if not self.has_budget():
                await asyncio.sleep(self._bucket.compute_wait_s(0))

    def record_work(self, duration_s: float) -> None:
        self._bucket.consume_tokens(time.monotonic(), duration_s)
