"""The resource limits of a process."""

import contextlib
import math
import os
import re
import resource
from pathlib import Path

# Descriptors that HTTP connections leave free for overlay links, control connections and files.
RESERVED_DESCRIPTOR_COUNT = 512
_PROC_DIRECTORY = Path("/proc")
_CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


def raise_descriptor_limit() -> int:
    """Raise the soft limit on open files, which child processes inherit, to the hard limit and return it."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    return limit


def count_available_cpus() -> int:
    """Return the CPUs that the affinity mask and the control groups' quotas allow."""
    cpu_count = len(os.sched_getaffinity(0))
    for directory in _list_cgroup_directories():
        with contextlib.suppress(OSError, ValueError):  # The group has no quota.
            quota_us, period_us = map(int, (directory / "cpu.max").read_text().split())
            cpu_count = min(cpu_count, math.ceil(quota_us / period_us))
    return cpu_count


def read_available_memory_bytes() -> int | None:
    """Return what the machine and the control groups' limits leave, or None if no figure can be read."""
    sizes_bytes = []
    with contextlib.suppress(OSError, ValueError):
        sizes_bytes.append(_read_field(_PROC_DIRECTORY / "meminfo", "MemAvailable:") << 10)
    for directory in _list_cgroup_directories():
        with contextlib.suppress(OSError, ValueError):  # The group has no limit.
            free_bytes = int((directory / "memory.max").read_text()) - int((directory / "memory.current").read_text())
            sizes_bytes.append(free_bytes + _read_field(directory / "memory.stat", "inactive_file"))
    return min(sizes_bytes, default=None)


def _read_field(path: Path, name: str) -> int:
    words = path.read_text().split()
    return int(words[words.index(name) + 1])


def _list_cgroup_directories() -> list[Path]:
    """Return the process's control group (version 2) and its ancestors."""
    try:
        paths = map(Path, re.findall(r"^0::/(.*)$", (_PROC_DIRECTORY / "self/cgroup").read_text(), re.MULTILINE))
    except OSError:
        return []
    return [_CGROUP_DIRECTORY / each for path in paths for each in (path, *path.parents)]
