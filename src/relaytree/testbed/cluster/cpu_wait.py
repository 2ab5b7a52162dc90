"""How long the nodes of a local cluster wait for a CPU.

Timers do not show this. The scheduler serves a nearly idle or prioritized process at once, while busy nodes wait.
"""

import asyncio
import contextlib
import statistics
import time
from pathlib import Path
from typing import NamedTuple

from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.history.manifest import CPU_WAIT_WINDOW_S, CpuWait
from relaytree.testbed.load.timing import sleep_until

_SAMPLES_PER_WINDOW = 4


class _Sample(NamedTuple):
    """The mean node's times: totals at `time_s`, or amounts per second in the window that begins then."""

    time_s: float
    cpu_time_s: float
    wait_time_s: float


class CpuWaitMonitor:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._times_ns: dict[int, tuple[int, int]] = {}  # Run and wait time, by pid. A killed node keeps its last ones.
        self._samples: list[_Sample] = []

    @property
    def peak(self) -> CpuWait:
        windows = [
            _Sample(
                first.time_s,
                (last.cpu_time_s - first.cpu_time_s) / (last.time_s - first.time_s),
                (last.wait_time_s - first.wait_time_s) / max(CPU_WAIT_WINDOW_S, last.time_s - first.time_s),
            )
            for index, last in enumerate(self._samples[1:], 1)
            for first in [self._samples[max(0, index - _SAMPLES_PER_WINDOW)]]
        ]
        if not windows:
            return CpuWait()
        peak = max(windows, key=lambda window: window.wait_time_s)
        median_s = statistics.median(window.cpu_time_s for window in windows)
        return CpuWait(peak.wait_time_s, peak.time_s, peak.cpu_time_s / median_s if median_s else 1.0)

    async def record_peak(self, start_time_s: float, end_time_s: float) -> None:
        await sleep_until(start_time_s)
        while time.time() < end_time_s:
            self._samples.append(await asyncio.to_thread(self._read_sample))
            await asyncio.sleep(CPU_WAIT_WINDOW_S / _SAMPLES_PER_WINDOW)

    def _read_sample(self) -> _Sample:
        time_s = time.time()
        pids = [record.pid for record in self._cluster.file.processes if record.role in ("origin", "edge")]
        for pid in pids:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = Path(f"/proc/{pid}/schedstat").read_bytes().split()
                self._times_ns[pid] = int(fields[0]), int(fields[1])
        cpu_time_ns, wait_time_ns = (sum(each[index] for each in self._times_ns.values()) for index in (0, 1))
        return _Sample(time_s, cpu_time_ns * 1e-9 / len(pids), wait_time_ns * 1e-9 / len(pids))
