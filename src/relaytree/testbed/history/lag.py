"""The evidence of machine overload: how late the timers of the test bed's own processes run."""

import asyncio
import time
from pathlib import Path

from relaytree.testbed.history.tables import SCHEDULING_LAG

SAMPLE_PERIOD_S = 0.05


async def record_scheduling_lag(directory: Path, process_name: str) -> None:
    """Sample the lag of the running event loop until this task is cancelled."""
    with SCHEDULING_LAG.open_file(directory, process_name) as file:
        while True:
            due_time_s = time.monotonic() + SAMPLE_PERIOD_S
            await asyncio.sleep(SAMPLE_PERIOD_S)
            file.write(SCHEDULING_LAG.pack_row(time.time(), max(0.0, time.monotonic() - due_time_s)))
