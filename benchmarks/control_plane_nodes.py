"""Simulated nodes for benchmarks/control_plane.py: the real control client and TLS, without a data plane."""

import asyncio
import gc
import time
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import uvloop

from relaytree.model.node_plan import Directory, NodePlan, NodeUpdate
from relaytree.model.scenario import Scenario
from relaytree.node.control.client import run_control_connection
from relaytree.runtime.config import ProcessOptions, load_config
from relaytree.runtime.logs import configure_logging
from tests.support.simulated_node import SimulatedNode

DEMAND_INTERVAL_S = 0.1
START_BATCH_SIZE = 50  # More concurrent handshakes would time out in this process, which real nodes do not share.
INGEST_DURATION_S = 5.0  # The first viewers arrive in random order. A node has none until it has an epoch.


class EpochOnlyPlan(NodePlan):
    """Keeps only the epoch of each decoded update: 12,000 copies of the directory would not fit in memory."""

    def __init__(self, directory: Directory, index: int) -> None:
        super().__init__(directory.nodes[index].name)
        self.index, self._shared_directory = index, directory

    def apply_update(self, update: NodeUpdate) -> None:
        self.directory, self.epoch, self.epoch_hash = self._shared_directory, update.epoch, update.epoch_hash


class BlockingNode(SimulatedNode):
    """A blocked join stays blocked until the node's next epoch."""

    def apply_update(self, update: NodeUpdate) -> None:
        super().apply_update(update)
        self.blocked_channels = []


@dataclass(frozen=True)
class NodeHost:
    """One process that runs the nodes in `indexes`.

    It sends "ready" when all have an epoch. It then receives "ingest", "play", any number of blocked (edge,
    channel) joins and "stop", which it answers with the adoption times of its nodes.
    """

    config_directory: Path
    scenario: Scenario
    initial_demand: np.ndarray
    indexes: range

    def run(self, connection: Connection) -> None:
        configure_logging("nodes")
        gc.disable()  # One collection would stall thousands of nodes at once, which real nodes never do.
        uvloop.run(self._run_nodes(connection))

    async def _run_nodes(self, connection: Connection) -> None:
        topology, config = self.scenario.topology, load_config(self.config_directory)
        directory = Directory(topology.nodes, topology.channels)
        nodes = {index: BlockingNode(EpochOnlyPlan(directory, index)) for index in self.indexes}
        initial_rows = np.random.default_rng(1).permutation(self._select_rows(self.initial_demand))
        initial_rows["time_s"] = np.linspace(0, INGEST_DURATION_S, len(initial_rows))
        rows = self._select_rows(self.scenario.demand[np.searchsorted(self.scenario.demand["time_s"], 0, "right") :])
        tasks, all_nodes = [], list(nodes.values())
        for start in range(0, len(all_nodes), START_BATCH_SIZE):
            for node in (batch := all_nodes[start : start + START_BATCH_SIZE]):
                options = ProcessOptions(self.config_directory, node.plan.name, "", "")
                tasks.append(asyncio.create_task(run_control_connection(node, config, options)))
            while any(node.plan.epoch is None for node in batch):
                await asyncio.sleep(0.02)
        connection.send("ready")
        await asyncio.to_thread(connection.recv)
        await self._play_demand(nodes, initial_rows)
        await asyncio.to_thread(connection.recv)
        tasks.append(asyncio.create_task(self._play_demand(nodes, rows)))
        while (command := await asyncio.to_thread(connection.recv)) != "stop":
            edge, channel = command
            nodes[edge].set_viewer_count(channel, 1)
            nodes[edge].blocked_channels = [channel]
            nodes[edge].request_report()
        for task in tasks:
            if task.done():
                task.result()
        connection.send({index: node.adoption_times_s for index, node in nodes.items()})

    def _select_rows(self, rows: np.ndarray) -> np.ndarray:
        return rows[rows["edge"] % self.indexes.step == self.indexes.start]

    async def _play_demand(self, nodes: dict[int, BlockingNode], rows: np.ndarray) -> None:
        start_time_s, position, times_s = time.monotonic(), 0, rows["time_s"].copy()
        while position < len(rows):
            await asyncio.sleep(DEMAND_INTERVAL_S)
            end = np.searchsorted(times_s, time.monotonic() - start_time_s)
            for _, channel, edge, viewer_count in rows[position:end].tolist():
                nodes[edge].set_viewer_count(channel, viewer_count)
            position = end
