"""What one process observed in each second of a run."""

import asyncio
import gzip
import json
import time
from collections import Counter, defaultdict
from pathlib import Path

PAIR_INTERVAL_S = 10
MAX_INCIDENTS_PER_S = 10  # Of one name. The counts are exact.


class Recorder:
    def __init__(self, start_time_s: float, host: str) -> None:
        self.start_time_s, self.host = start_time_s, host
        self.counts: defaultdict[int, Counter] = defaultdict(Counter)
        # By name and second: the number of samples of each whole millisecond.
        self.histograms: defaultdict[str, defaultdict[int, defaultdict[int, int]]] = defaultdict(
            lambda: defaultdict(lambda: defaultdict(int))
        )
        # By the start of an interval and by pair: the numbers of frames, late frames, keyframes and late keyframes.
        self.pair_counts: defaultdict[int, defaultdict[str, list[int]]] = defaultdict(
            lambda: defaultdict(lambda: [0] * 4)
        )
        self.incidents: list[tuple[float, str, str]] = []

    def get_time_s(self) -> float:
        return time.time() - self.start_time_s

    async def sleep_until(self, time_s: float) -> None:
        if (delay_s := time_s - self.get_time_s()) > 0:
            await asyncio.sleep(delay_s)

    def add_count(self, name: str, amount: float = 1, message: str = "") -> None:
        now_s = self.get_time_s()
        counts = self.counts[int(now_s // 1)]
        counts[name] += amount
        if message and counts[name] <= MAX_INCIDENTS_PER_S:
            self.incidents.append((round(now_s, 3), name, message))

    def add_duration(self, name: str, now_s: float, duration_s: float) -> None:
        self.histograms[name][int(now_s // 1)][int(duration_s * 1000)] += 1

    async def measure_lag(self, name: str) -> None:
        while True:
            due_time_s = self.get_time_s() + 0.05
            await self.sleep_until(due_time_s)
            self.add_duration(name, due_time_s, self.get_time_s() - due_time_s)

    def write_record(self, directory: Path, name: str) -> None:
        (directory / f"record-{self.host}-{name}.json.gz").write_bytes(gzip.compress(json.dumps(vars(self)).encode()))


def read_records(directory: Path) -> list[dict]:
    return [json.loads(gzip.decompress(path.read_bytes())) for path in directory.rglob("record-*.json.gz")]
