"""Parallel runs. Each worker and its clusters get their own CPUs, so that no test disturbs another's deadlines."""

import os

import pytest
from hypothesis import settings

CPUS_PER_WORKER = 4

settings.register_profile("seeded", settings.get_profile("ci"), derandomize=False)  # For --hypothesis-seed.


def pytest_xdist_auto_num_workers() -> int:
    return max(len(os.sched_getaffinity(0)) // CPUS_PER_WORKER, 1)


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        cpus, worker_count = sorted(os.sched_getaffinity(0)), config.workerinput["workercount"]
        index, cpu_count = int(config.workerinput["workerid"].removeprefix("gw")), len(cpus) // worker_count
        if cpu_count >= CPUS_PER_WORKER:
            os.sched_setaffinity(0, cpus[index * cpu_count : (index + 1) * cpu_count])
