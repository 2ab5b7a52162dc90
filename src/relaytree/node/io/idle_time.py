"""The idle time of the CPUs that the process may use."""

import functools
import os


@functools.cache
def _list_cpu_labels() -> frozenset[bytes]:
    return frozenset(b"cpu%d" % cpu for cpu in os.sched_getaffinity(0))


@functools.cache
def _open_statistics() -> tuple[int, bool]:
    """Return a descriptor, and whether it has one sum for all CPUs. Reading that takes a tenth of the time."""
    has_all_cpus = len(_list_cpu_labels()) == os.cpu_count()
    return os.open("/proc/uptime" if has_all_cpus else "/proc/stat", os.O_RDONLY), has_all_cpus


def read_idle_time_s() -> float:
    """Return the mean since the start of the host, or 0 if the kernel does not tell. Waits alone then limit joins."""
    try:
        (descriptor, is_sum), labels = _open_statistics(), _list_cpu_labels()
        data = os.pread(descriptor, 100 if is_sum else 1 << 16, 0)
    except OSError:
        return 0.0
    if is_sum:
        return float(data.split()[1]) / len(labels)
    rows = (line.split() for line in data.partition(b"\nintr")[0].splitlines())
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in labels) / os.sysconf("SC_CLK_TCK") / len(labels)
