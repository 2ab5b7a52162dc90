"""Keeps the instruments ahead of the nodes in the scheduler, and records whether the nodes still got the CPU."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from .record import CpuSample

SAMPLE_PERIOD_S = 0.25


def raise_priority(pid: int = 0) -> None:
    """Use real-time scheduling if permitted. Without it, the same limits on lag decide whether a run is valid."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(pid, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(1))


def read_unused_times_s() -> np.ndarray:
    """Return the idle time of the CPUs that this run may use, and the time that the hypervisor stole from them."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = [(int(row[4]) + int(row[5]), int(row[8])) for row in rows if row[0] in names]
    return np.sum(ticks, axis=0) / os.sysconf("SC_CLK_TCK")


async def sample_cpu(get_pids: Callable[[], dict[str, int]], samples: list[CpuSample]) -> None:
    previous_counters: dict[int, list[int]] = {}
    previous_time_s, previous_unused_times_s = time.time(), read_unused_times_s()
    while True:
        await asyncio.sleep(SAMPLE_PERIOD_S)
        time_s, unused_times_s, usage = time.time(), read_unused_times_s(), {}
        for name, pid in get_pids().items():
            with (
                contextlib.suppress(FileNotFoundError, ProcessLookupError),
                open(f"/proc/{pid}/schedstat", "rb") as file,
            ):
                counters = list(map(int, file.read().split()))
                if previous := previous_counters.get(pid):
                    run_ns, wait_ns, slice_count = (new - old for new, old in zip(counters, previous, strict=True))
                    usage[name] = run_ns * 1e-9, wait_ns * 1e-9, slice_count
                previous_counters[pid] = counters
        duration_s = time_s - previous_time_s
        idle_core_count, stolen_core_count = (unused_times_s - previous_unused_times_s) / duration_s
        samples.append(CpuSample(time_s, duration_s, idle_core_count, usage, stolen_core_count))
        previous_time_s, previous_unused_times_s = time_s, unused_times_s
