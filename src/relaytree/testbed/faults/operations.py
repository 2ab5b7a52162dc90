"""Playing the planned operations of operations.csv through signals and the admin API, as an operator would."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Callable, Sequence
from datetime import UTC, datetime
from typing import Any
from urllib.parse import quote

import aiohttp
from msgspec.structs import replace

from relaytree.model.errors import OperationError
from relaytree.model.scenario import Operation
from relaytree.model.scenario_files import encode_topology_files
from relaytree.model.topology import Topology
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.faults.injector import FaultInjector
from relaytree.testbed.history.manifest import AppliedOperation
from relaytree.testbed.load.timing import RETRY_INTERVAL_S, sleep_until


class Operator:
    """It repeats each request until a leader has saved the change."""

    def __init__(self, cluster: LocalCluster, injector: FaultInjector) -> None:
        self.applied_operations: list[AppliedOperation] = []
        self._cluster, self._injector = cluster, injector
        self._topology_changes: list[Operation] = []
        self._event_numbers = itertools.count(1)
        self._lock = asyncio.Lock()  # A later request must not overtake an earlier one.

    async def play_operations(
        self, operations: Sequence[Operation], start_time_s: float, show_event: Callable[[str], object]
    ) -> None:
        """Return when every operation is applied and undone. The publishers play `stall`."""

        async def play_operation(operation: Operation) -> None:
            await sleep_until(start_time_s + operation.time_s)
            show_event(f"{operation.time_s:6.1f} s  {operation.action} {operation.target}")
            self.applied_operations.append(record := AppliedOperation(operation.action, operation.target, time.time()))
            async with self._apply_operation(operation):
                await (asyncio.Event().wait() if operation.duration_s is None else asyncio.sleep(operation.duration_s))
            record.end_time_s = time.time()
            show_event(f"{record.end_time_s - start_time_s:6.1f} s  end of {operation.action} {operation.target}")

        await asyncio.gather(*map(play_operation, operations))

    @contextlib.asynccontextmanager
    async def _apply_operation(self, operation: Operation) -> AsyncIterator[None]:
        """The operation is in effect inside the block."""
        match operation.action:
            case "drain":
                await self._send_request("PUT", path := f"drains/{quote(operation.target)}")
                yield
                await self._send_request("DELETE", path)
            case "terminate":
                fault = await self._injector.terminate_process(operation.target)
                yield
                await self._injector.undo_fault(fault)
            case "set_price" | "swap_origins":
                self._topology_changes.append(operation)
                await self._send_request("PUT", "topology", self._encode_topology)
                yield
                self._topology_changes.remove(operation)
                await self._send_request("PUT", "topology", self._encode_topology)
            case "event":
                path = f"events/operation-{next(self._event_numbers)}"
                await self._send_request("PUT", path, lambda: _encode_event(operation))
                yield
            case "stall":
                yield

    async def _send_request(self, method: str, path: str, create_body: Callable[[], object] = lambda: None) -> None:
        async with self._lock:
            while True:
                (leader,) = await self._injector.resolve_target("planner:leader")
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    url = f"{self._cluster.urls[leader]}/v1/{path}"
                    async with self._cluster.session.request(method, url, json=create_body()) as response:
                        if response.ok:
                            return
                        if response.status != 503:
                            raise OperationError(f"{method} {url} got {response.status}: {await response.text()}")
                await asyncio.sleep(RETRY_INTERVAL_S)

    def _encode_topology(self) -> dict[str, str]:
        topology = self._cluster.topology
        for operation in self._topology_changes:
            topology = _change_topology(topology, operation)
        return encode_topology_files(topology)


def _change_topology(topology: Topology, operation: Operation) -> Topology:
    name = operation.target.partition(":")[2]
    if operation.action == "set_price":
        trunks = (
            replace(trunk, price_per_mbps=operation.value)
            if name in map(topology.format_trunk, (trunk.sites, trunk.sites[::-1]))
            else trunk
            for trunk in topology.trunks
        )
        return replace(topology, trunks=tuple(trunks))
    channels = (
        replace(channel, origin=channel.backup_origin, backup_origin=channel.origin)
        if channel.name == name
        else channel
        for channel in topology.channels
    )
    return replace(topology, channels=tuple(channels))


def _encode_event(operation: Operation) -> dict[str, Any]:
    assert operation.duration_s is not None and operation.value is not None
    return {
        "channel": operation.target.removeprefix("channel:"),
        "viewer_count": int(operation.value),
        "start_time": datetime.fromtimestamp(time.time(), UTC).isoformat(),
        "end_time": datetime.fromtimestamp(time.time() + operation.duration_s, UTC).isoformat(),
    }
