"""Observing and signalling the processes of a running local cluster."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterable
from typing import Any

import aiohttp
import msgspec
import psutil

from relaytree.model.errors import OperationError
from relaytree.model.topology import Topology
from relaytree.testbed.cluster.supervisor_protocol import send_request
from relaytree.testbed.cluster_file import ClusterFile, read_cluster_file
from relaytree.testbed.cluster_layout import StateDirectory
from relaytree.testbed.emulator.network import NetworkFaults
from relaytree.testbed.history.manifest import ReportedBill

REQUEST_TIMEOUT_S = 10
LOG_TAIL_LINE_COUNT = 12


class LocalCluster:
    """Created by `launcher.start_cluster`. `file` is the current content of cluster.json."""

    def __init__(self, state: StateDirectory, topology: Topology, file: ClusterFile | None = None) -> None:
        self.state, self.topology = state, topology
        self.file = file or read_cluster_file(state.path)
        self.tokens = self.file.tokens
        self.urls = {process.name: process.http_url for process in self.file.processes}
        self.session = aiohttp.ClientSession(  # It sends the admin token.
            connector=aiohttp.TCPConnector(limit=0),
            headers={"Authorization": f"Bearer {self.tokens['admin']}"},
            timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S),
        )
        self._terminated_pids: set[int] = set()

    async def fetch_status(self, name: str, timeout_s: float = 1.0) -> dict[str, Any] | None:
        """Return the process's `GET /v1/status`, or None if it does not answer."""
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(timeout_s), self.session.get(f"{self.urls[name]}/v1/status") as response:
                if response.status in (200, 503):  # A starting process answers 503, with its initial status.
                    return msgspec.json.decode(await response.read(), type=dict[str, Any])
        return None

    def read_cpu_time_s(self, name: str) -> float:
        """Return the CPU time of the running process `name` and of its workers."""
        process = psutil.Process(next(record.pid for record in self.file.processes if record.name == name))
        return sum(sum(member.cpu_times()[:2]) for member in (process, *process.children()))

    async def fetch_statuses(self, names: Iterable[str], timeout_s: float = 1.0) -> dict[str, dict[str, Any]]:
        """Return the status of each process that answers."""
        names = list(names)
        statuses = await asyncio.gather(*(self.fetch_status(name, timeout_s) for name in names))
        return {name: status for name, status in zip(names, statuses, strict=True) if status is not None}

    async def fetch_bills(self, timeout_s: float = 1.0) -> tuple[ReportedBill, ...]:
        """Return the bill in `GET /v1/cluster` of each planner that answers as the leader."""

        async def fetch_bill(url: str) -> ReportedBill | None:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with asyncio.timeout(timeout_s), self.session.get(url, allow_redirects=False) as response:
                    if response.status == 200:
                        status = await response.json()
                        return ReportedBill(status["saved_epoch"], status["bill"]["total"])
            return None

        urls = [f"{process.http_url}/v1/cluster" for process in self.file.select_processes("planner")]
        return tuple(filter(None, await asyncio.gather(*map(fetch_bill, urls))))

    async def fetch_unready_reason(self, name: str) -> str | None:
        try:
            async with self.session.get(f"{self.urls[name]}/readyz") as response:
                body = await response.text()
                return None if response.ok else body
        except (aiohttp.ClientError, TimeoutError) as error:
            return repr(error)

    def signal_process(self, name: str, signal_number: signal.Signals) -> None:
        """Signal the process group. An exit after SIGKILL or SIGTERM counts as expected."""
        pid = self.file.get_process(name).pid
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal_number)
            if signal_number in (signal.SIGKILL, signal.SIGTERM):
                self._terminated_pids.add(pid)

    def is_process_running(self, name: str) -> bool:
        return psutil.pid_exists(self.file.get_process(name).pid)

    async def start_process(self, name: str) -> None:
        """Start the process again, unless it is running. Do not wait for its readiness."""
        await asyncio.to_thread(send_request, self.file, "start", name)
        self.file = read_cluster_file(self.state.path)

    async def set_network_faults(self, faults: NetworkFaults) -> None:
        await self._call_emulators("PUT", "/v1/partitions", msgspec.json.encode(faults))

    async def fetch_link_rates(self) -> dict[tuple[int, int], float]:
        """Return the recent bytes per second of each overlay link, by (source, target) node indexes."""
        bodies = await self._call_emulators("GET", "/v1/link-rates")
        return {(source, target): rate for body in bodies for source, target, rate in msgspec.json.decode(body)}

    async def _call_emulators(self, method: str, path: str, body: bytes | None = None) -> list[bytes]:
        async def call_emulator(name: str) -> bytes:
            try:
                async with self.session.request(method, self.urls[name] + path, data=body) as response:
                    response.raise_for_status()
                    return await response.read()
            except (aiohttp.ClientError, TimeoutError) as error:
                raise OperationError(f"{method} {path} failed on {name}: {error!r}") from error

        return await asyncio.gather(*(call_emulator(each.name) for each in self.file.select_processes("emulator")))

    async def describe_unexpected_exits(self) -> list[str]:
        """Describe, with the end of its log, each process that exited without a signal from `signal_process`."""
        reply = await asyncio.to_thread(send_request, self.file, "list_exits")
        return [
            f"{item.name} exited with status {item.exit_code}: {read_log_tail(self.state, item.name)}"
            for item in reply.exits
            if item.pid not in self._terminated_pids
        ]


def read_log_tail(state: StateDirectory, name: str) -> str:
    path = state.get_log_path(name)
    return "\n".join([f"{path} ends with", *path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]])
