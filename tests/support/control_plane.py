"""Planners, frontends and simulated nodes as tasks of the test's event loop, connected over loopback."""

import asyncio
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import aiohttp

from relaytree.controller.process.frontend import serve_frontend
from relaytree.controller.process.planner import serve_planner
from relaytree.model.node_plan import NodePlan
from relaytree.model.topology import Topology
from relaytree.node.control.client import run_control_connection
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.config import Endpoint, ProcessOptions, load_tokens
from relaytree.runtime.identity import create_cluster_directory
from tests.support.addresses import allocate_addresses
from tests.support.simulated_node import SimulatedNode
from tests.support.waiting import wait_until

START_TIMEOUT_S = 300  # The first start of a worker compiles the planner's kernels.


class ControlPlane:
    def __init__(self, directory: Path, topology: Topology, session: aiohttp.ClientSession) -> None:
        self.directory, self.topology, self._session = directory, topology, session
        addresses = allocate_addresses(12)
        self.planners, self.frontends = (
            [Endpoint(f"{role}-{index}", f"site-{index}", addresses.pop(), addresses.pop()) for index in (1, 2, 3)]
            for role in ("planner", "frontend")
        )
        self.config = create_cluster_directory(directory, topology, self.planners, self.frontends)
        self.nodes: dict[int, SimulatedNode] = {}
        self.tasks: dict[str, asyncio.Task] = {}

    def start_planner(self, planner: Endpoint, is_first_start: bool = False) -> None:
        options, data_directory = self.get_options(planner), self.directory / planner.name
        self._start_task(planner.name, serve_planner(options, data_directory, is_first_start, PlannerSettings()))

    def start_frontend(self, frontend: Endpoint) -> None:
        self._start_task(frontend.name, serve_frontend(self.get_options(frontend)))

    def start_node(self, index: int) -> SimulatedNode:
        name = self.topology.nodes[index].name
        node = SimulatedNode(NodePlan(name), lambda peer: self.topology.nodes[peer].name in self.tasks)
        self._start_task(name, run_control_connection(node, self.config, ProcessOptions(self.directory, name, "", "")))
        self.nodes[index] = node
        return node

    async def stop_process(self, name: str) -> None:
        task = self.tasks.pop(name)
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task

    def get_options(self, endpoint: Endpoint) -> ProcessOptions:
        return ProcessOptions(self.directory, endpoint.name, endpoint.address, endpoint.http_address)

    async def fetch_json(self, endpoint: Endpoint, path: str = "/v1/status") -> dict:
        """Return the body, or an empty dictionary if the process does not listen."""
        with suppress(aiohttp.ClientConnectionError):
            url, token = f"http://{endpoint.http_address}{path}", load_tokens(self.directory).admin
            async with self._session.get(url, params={"token": token}) as response:
                return await response.json()
        return {}

    async def wait_for_leader(self, predicate=lambda _status: True, timeout_s: float = 20) -> tuple[Endpoint, dict]:
        async def find_leader():
            for planner in self.planners:
                status = await self.fetch_json(planner)
                if status.get("role") == "leader" and status["saved_epoch"] and predicate(status):
                    return planner, status
            return None

        return await wait_until(find_leader, timeout_s)

    async def wait_for_adoption(self, epoch: int, timeout_s: float = 20) -> None:
        running_nodes = [node for node in self.nodes.values() if node.plan.name in self.tasks]
        await wait_until(lambda: all((node.plan.epoch or 0) >= epoch for node in running_nodes), timeout_s)

    def _start_task(self, name: str, coroutine: Coroutine) -> None:
        assert name not in self.tasks
        self.tasks[name] = asyncio.create_task(coroutine)


@asynccontextmanager
async def create_control_plane(directory: Path, topology: Topology) -> AsyncIterator[ControlPlane]:
    """Yield a control plane in which nothing runs yet. An exception in any of its tasks is raised at the end."""
    async with aiohttp.ClientSession() as session:
        control_plane = ControlPlane(directory, topology, session)
        try:
            yield control_plane
        finally:
            await asyncio.gather(*map(control_plane.stop_process, list(control_plane.tasks)))
