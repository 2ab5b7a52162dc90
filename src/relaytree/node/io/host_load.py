"""The load of the host, as the kernel reports it."""

import functools
import os
from typing import NamedTuple


class HostLoad(NamedTuple):
    idle_time_s: float  # Since the start of the host, as a mean over the CPUs that the process may use.
    runnable_count: float  # The present tasks for each CPU.


@functools.cache
def _list_cpu_labels() -> tuple[frozenset[bytes], int]:
    """Return the labels in /proc/stat of the CPUs that the process may use, and the number of all CPUs."""
    return frozenset(b"cpu%d" % cpu for cpu in os.sched_getaffinity(0)), os.cpu_count() or 1


@functools.cache
def _open_file(path: str) -> int:
    return os.open(path, os.O_RDONLY)


def read_host_load() -> HostLoad:
    """Return zeros if the kernel does not tell. The waits of the process alone then limit joins."""
    labels, cpu_count = _list_cpu_labels()
    try:
        runnable_count = int(os.pread(_open_file("/proc/loadavg"), 100, 0).split()[3].partition(b"/")[0]) / cpu_count
        if len(labels) == cpu_count:  # This sum takes a tenth of the time.
            return HostLoad(float(os.pread(_open_file("/proc/uptime"), 100, 0).split()[1]) / cpu_count, runnable_count)
        lines = os.pread(_open_file("/proc/stat"), 1 << 16, 0).partition(b"\nintr")[0].splitlines()
    except OSError:
        return HostLoad(0.0, 0.0)
    tick_count = sum(int(row[4]) + int(row[5]) for row in map(bytes.split, lines) if row[0] in labels)
    return HostLoad(tick_count / os.sysconf("SC_CLK_TCK") / len(labels), runnable_count)
