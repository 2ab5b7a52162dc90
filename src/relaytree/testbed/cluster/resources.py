"""Sampling the CPU time, memory, descriptors and disk use of a local cluster."""

import asyncio
import contextlib
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import psutil

from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.load.timing import sleep_until

RESOURCE_FILE_NAME = "resources.jsonl"
SAMPLE_PERIOD_S = 2.0


class RoleUsage(msgspec.Struct):
    """Sums over the processes of one role, their workers included."""

    process_count: int = 0
    cpu_time_s: float = 0.0  # Since the first sample, also of processes that have exited.
    resident_bytes: int = 0
    max_resident_bytes: int = 0  # Of one process.
    descriptor_count: int = 0
    disk_bytes: int = 0


class ResourceSample(msgspec.Struct):
    time_s: float
    roles: dict[str, RoleUsage]


class ResourceMonitor:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._cpu_times_s: dict[int, float] = {}  # By pid, at its latest sample.
        self.cpu_time_s_by_role: defaultdict[str, float] = defaultdict(float)

    async def record_samples(self, directory: Path, start_time_s: float, end_time_s: float) -> None:
        """Write one line per sample, the first at `start_time_s` and the last at `end_time_s`."""
        await sleep_until(start_time_s)
        await asyncio.to_thread(self._take_sample)
        self.cpu_time_s_by_role.clear()
        with (directory / RESOURCE_FILE_NAME).open("wb", buffering=0) as file:
            while (remaining_s := end_time_s - time.time()) > 0:
                await asyncio.sleep(min(SAMPLE_PERIOD_S, remaining_s))
                file.write(msgspec.json.encode(await asyncio.to_thread(self._take_sample)) + b"\n")

    def _take_sample(self) -> ResourceSample:
        roles: defaultdict[str, RoleUsage] = defaultdict(RoleUsage)
        children = defaultdict(list)
        for each in psutil.process_iter(["ppid"]):
            children[each.info["ppid"]].append(each)
        for record in self._cluster.file.processes:
            usage = roles[record.role]
            # A fault can remove a process or its files at any time.
            with contextlib.suppress(psutil.NoSuchProcess, psutil.AccessDenied, FileNotFoundError):
                for member in [psutil.Process(record.pid), *children[record.pid]]:
                    self._add_process(member, record.role, usage)
                usage.process_count += 1
                if record.data_directory is not None:
                    usage.disk_bytes += sum(path.stat().st_size for path in Path(record.data_directory).rglob("*"))
            usage.cpu_time_s = self.cpu_time_s_by_role[record.role]
        return ResourceSample(time.time(), roles)

    def _add_process(self, process: psutil.Process, role: str, usage: RoleUsage) -> None:
        cpu_time_s = sum(process.cpu_times()[:2])
        self.cpu_time_s_by_role[role] += max(0.0, cpu_time_s - self._cpu_times_s.get(process.pid, 0.0))
        self._cpu_times_s[process.pid] = cpu_time_s
        resident_bytes = process.memory_info().rss
        usage.resident_bytes += resident_bytes
        usage.max_resident_bytes = max(usage.max_resident_bytes, resident_bytes)
        usage.descriptor_count += process.num_fds()


def read_resource_samples(directory: Path) -> list[ResourceSample]:
    return msgspec.json.Decoder(ResourceSample).decode_lines((directory / RESOURCE_FILE_NAME).read_bytes())
