"""What one load process observed in each second of a run."""

import asyncio
import time
from collections import Counter, defaultdict


class Recorder:
    def __init__(self, start_time_s: float) -> None:
        self.start_time_s = start_time_s
        self.counts: defaultdict[int, Counter] = defaultdict(Counter)
        # By name and second: the number of samples of each whole millisecond.
        self.histograms: defaultdict[str, defaultdict[int, Counter]] = defaultdict(lambda: defaultdict(Counter))
        self.messages: dict[str, str] = {}

    def get_time_s(self) -> float:
        return time.time() - self.start_time_s

    async def sleep_until(self, time_s: float) -> None:
        if (delay_s := time_s - self.get_time_s()) > 0:
            await asyncio.sleep(delay_s)

    def add_count(self, name: str, amount: float = 1, message: str = "") -> None:
        self.counts[int(self.get_time_s() // 1)][name] += amount
        if message:
            self.messages[name] = f"t={self.get_time_s():.1f} {message}"

    def add_duration(self, name: str, now_s: float, duration_s: float) -> None:
        self.histograms[name][int(now_s // 1)][int(duration_s * 1000)] += 1

    async def measure_lag(self) -> None:
        while True:
            due_time_s = self.get_time_s() + 0.05
            await self.sleep_until(due_time_s)
            self.add_duration("client_lag", due_time_s, self.get_time_s() - due_time_s)
