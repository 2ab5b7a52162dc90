"""Timing that publishers and viewers share."""

import asyncio
import time

RETRY_INTERVAL_S = 0.2
# Publishers connect this long before the warm-up, so that its requests find them.
PUBLISHER_LEAD_S = 1.0


async def sleep_until(unix_time_s: float) -> None:
    await asyncio.sleep(max(0.0, unix_time_s - time.time()))
