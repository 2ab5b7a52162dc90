"""How long the nodes of a local cluster wait for a CPU.

Timers do not show this. The scheduler serves a nearly idle or prioritized process at once, while busy nodes wait.
"""

import asyncio
import contextlib
import time
from collections import deque
from pathlib import Path

from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.history.manifest import CPU_WAIT_WINDOW_S, CpuWait
from relaytree.testbed.load.timing import sleep_until

_SAMPLES_PER_WINDOW = 4


class CpuWaitMonitor:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._wait_times_ns: dict[int, int] = {}  # By pid. A killed node keeps its last value.
        self.peak = CpuWait()

    async def record_peak(self, start_time_s: float, end_time_s: float) -> None:
        await sleep_until(start_time_s)
        samples: deque[tuple[float, float]] = deque(maxlen=_SAMPLES_PER_WINDOW + 1)
        while (time_s := time.time()) < end_time_s:
            samples.append((time_s, wait_time_s := await asyncio.to_thread(self._read_mean_wait_time_s)))
            first_time_s, first_wait_time_s = samples[0]
            share = (wait_time_s - first_wait_time_s) / max(CPU_WAIT_WINDOW_S, time_s - first_time_s)
            if share > self.peak.share:
                self.peak = CpuWait(share, first_time_s)
            await asyncio.sleep(CPU_WAIT_WINDOW_S / _SAMPLES_PER_WINDOW)

    def _read_mean_wait_time_s(self) -> float:
        pids = [record.pid for record in self._cluster.file.processes if record.role in ("origin", "edge")]
        for pid in pids:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self._wait_times_ns[pid] = int(Path(f"/proc/{pid}/schedstat").read_bytes().split()[1])
        return sum(self._wait_times_ns.values()) * 1e-9 / len(pids)
