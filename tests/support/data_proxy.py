"""A deployment in which every node's data address is a TCP proxy, for faults that the link emulator lacks."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Topology
from tests.support.operator import Deployment

FIRST_PROXY_PORT, FIRST_LISTEN_PORT = 10_000, 11_000


class ProxiedCluster:
    """`is_blocked` and `get_delay_s` take the names of the sender and the receiver. Control connections are direct."""

    def __init__(self, topology: Topology, deployment: Deployment) -> None:
        self.topology, self.deployment = topology, deployment
        self.urls = {node.name: deployment.get_url(node.name) for node in topology.nodes}
        self.tokens = msgspec.structs.asdict(deployment.tokens)
        self.is_blocked: Callable[[str, str], bool] = lambda sender, receiver: False
        self.get_delay_s: Callable[[str, str], float] = lambda sender, receiver: 0.0
        self.source_hosts = {node.name: f"127.0.1.{index + 1}" for index, node in enumerate(topology.nodes)}
        self.tasks: list[asyncio.Task] = []

    async def fetch_route(self, edge: str, channel: str) -> tuple[str, str]:
        """Return the current parent and the backup parent."""
        status = (await self.deployment.fetch_document(edge, "/v1/status"))["channels"][channel]
        return status["parents"][0], status["backup_parent"]

    def accept_connection(self, node: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.tasks.append(asyncio.create_task(self._forward_connection(node, reader, writer)))

    async def _forward_connection(self, node: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server, client_host = self.topology.nodes[node].name, writer.get_extra_info("peername")[0]
        client = next(name for name, host in self.source_hosts.items() if host == client_host)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(self.deployment.host, FIRST_LISTEN_PORT + node)
            await asyncio.gather(
                self._forward_bytes(reader, server_writer, client, server),
                self._forward_bytes(server_reader, writer, server, client),
            )

    async def _forward_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, *names: str) -> None:
        """Like the link emulator, hold bytes and closes while the pair is blocked."""
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    queue.put_nowait((time.monotonic() + self.get_delay_s(*names), data))
            queue.put_nowait((0.0, b""))

        self.tasks.append(asyncio.create_task(read_chunks()))
        with contextlib.closing(writer):
            while True:
                due_time_s, data = await queue.get()
                await asyncio.sleep(due_time_s - time.monotonic())
                while self.is_blocked(*names):
                    await asyncio.sleep(0.05)
                if not data or writer.is_closing():
                    return
                writer.write(data)


@contextlib.asynccontextmanager
async def start_proxied_cluster(topology: Topology, directory: Path) -> AsyncIterator[ProxiedCluster]:
    deployment = Deployment(directory)
    nodes = tuple(
        msgspec.structs.replace(node, address=f"{deployment.host}:{FIRST_PROXY_PORT + index}")
        for index, node in enumerate(topology.nodes)
    )
    topology = msgspec.structs.replace(topology, nodes=nodes)
    write_scenario(Scenario(topology, np.zeros(0, DEMAND_DTYPE)), directory / "scenario")
    await deployment.initialize(directory / "scenario")
    cluster = ProxiedCluster(topology, deployment)
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [task.cancel() for task in cluster.tasks])
        stack.callback(deployment.close)
        for name in deployment.planners:
            deployment.start_process(name, "--first-start")
        for frontend in deployment.config.frontends:
            deployment.start_process(frontend.name)
        for index, node in enumerate(nodes):
            handler = partial(cluster.accept_connection, index)
            stack.callback((await asyncio.start_server(handler, deployment.host, FIRST_PROXY_PORT + index)).close)
            address, source_host = f"{deployment.host}:{FIRST_LISTEN_PORT + index}", cluster.source_hosts[node.name]
            deployment.start_process(node.name, "--listen-address", address, "--source-host", source_host)
        await deployment.wait_until_ready(*deployment.planners, *cluster.urls)
        yield cluster
