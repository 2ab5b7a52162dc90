"""Simulated nodes for benchmarks/control_plane.py: the real control client and TLS, without a data plane."""

import asyncio
import gc
import random
import time
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.report_storm import STORM_REPORT_INTERVAL_S, ReportStorm
from relaytree.model.node_plan import LINK_FORMAT, Directory, Link, NodePlan, NodeUpdate
from relaytree.model.reports import NodeReport
from relaytree.model.scenario import Scenario
from relaytree.node.control.client import run_control_connection
from relaytree.runtime.config import ProcessOptions, load_config
from relaytree.runtime.logs import configure_logging
from tests.support.simulated_node import SimulatedNode

DEMAND_INTERVAL_S = 0.1
START_BATCH_SIZE = 50  # More concurrent handshakes would time out in this process, which real nodes do not share.
OBSERVER_COUNT = 12  # In each process: the edges that hold a whole plan, and measure joins and repairs.


class EpochOnlyPlan(NodePlan):
    """Keeps only the epoch of each decoded update: 12,000 copies of the directory would not fit in memory."""

    def __init__(self, directory: Directory, index: int) -> None:
        super().__init__(directory.nodes[index].name)
        self.index, self._shared_directory = index, directory

    def apply_update(self, update: NodeUpdate) -> None:
        self.directory, self.epoch, self.epoch_hash = self._shared_directory, update.epoch, update.epoch_hash
        self.may_defer_confirmations = update.may_defer_confirmations


@dataclass
class Measurements:
    """Delays in seconds, and each node's Unix times of adoption by epoch."""

    join_delays_s: list[float] = field(default_factory=list)
    repair_delays_s: list[float] = field(default_factory=list)
    adoption_times_s: dict[int, dict[int, float]] = field(default_factory=dict)


class BenchmarkNode(SimulatedNode):
    """Like a real node, it confirms each change of its links, unless it may defer that."""

    def __init__(self, plan: NodePlan, failed_nodes: set[int]) -> None:
        super().__init__(plan, lambda node: node not in failed_nodes)
        self.published_channels: list[int] = []
        self.storm: ReportStorm | None = None
        self.links: dict[tuple[int, int], Link] | None = None  # Kept only for a storm.
        self.new_channels: list[int] = []  # They count as blocked until the next epoch.
        # By channel: the start of the wait for another primary parent, the old one, and where the delay is recorded.
        self.waits: dict[int, tuple[float, int, list[float]]] = {}

    def apply_update(self, update: NodeUpdate) -> None:
        was_deferring = self.plan.may_defer_confirmations
        super().apply_update(update)
        if self.links is not None:
            self.links |= {row[:2]: Link._make(row) for row in LINK_FORMAT.iter_unpack(update.links)}
        is_report_due = not update.may_defer_confirmations and (bool(update.links) or was_deferring)
        is_report_due |= bool(self.new_channels)
        self.new_channels = []
        for channel, (start_time_s, parent, delays_s) in list(self.waits.items()):
            if self.plan.get_parents(channel)[0] != parent:
                delays_s.append(time.monotonic() - start_time_s)
                self.suspected_sources, is_report_due = (
                    [node for node in self.suspected_sources if node != parent],
                    True,
                )
                del self.waits[channel]
        if is_report_due:
            self.request_report()

    def wait_for_parent(self, channel: int, delays_s: list[float]) -> None:
        self.waits[channel] = time.monotonic(), self.plan.get_parents(channel)[0], delays_s
        self.request_report()

    def create_report(self, is_snapshot: bool) -> NodeReport:
        self.blocked_channels = [*self.waits, *self.new_channels]
        report = super().create_report(is_snapshot)
        report.published_channels = self.published_channels
        if self.storm is not None:
            self.storm.complete_report(report)
        return report

    def is_peer_refusing(self, node: int) -> bool:
        return not self._is_reachable(node)


class NodeHost:
    """One process that runs the nodes in `indexes`. It answers each (name, arguments) with that method's result."""

    def __init__(self, config_directory: Path, scenario: Scenario, indexes: range, keeps_links: bool) -> None:
        self._config_directory, self._scenario, self._indexes = config_directory, scenario, indexes
        self._keeps_links, self._rng = keeps_links, random.Random(indexes.start)
        self._measurements, self._failed_nodes = Measurements(), set[int]()
        self._nodes: dict[int, BenchmarkNode] = {}
        self._observers: list[BenchmarkNode] = []
        self._node_tasks: dict[int, asyncio.Task] = {}
        self._tasks = asyncio.TaskGroup()

    def run(self, connection: Connection) -> None:
        configure_logging("nodes")
        gc.disable()  # One collection would stall thousands of nodes at once, which real nodes never do.
        uvloop.run(self._serve_commands(connection))

    async def _serve_commands(self, connection: Connection) -> None:
        topology = self._scenario.topology
        directory, edges = Directory(topology.nodes, topology.channels), self._list_edges()
        observers = self._rng.sample(edges, min(OBSERVER_COUNT, len(edges)))
        for index in self._indexes:
            plan = NodePlan(topology.nodes[index].name) if index in observers else EpochOnlyPlan(directory, index)
            self._nodes[index] = BenchmarkNode(plan, self._failed_nodes)
            self._nodes[index].links = {} if self._keeps_links else None
        for index, channel in enumerate(topology.channels):
            if channel.origin in self._nodes:
                self._nodes[channel.origin].published_channels.append(index)
        self._observers = [self._nodes[index] for index in observers]
        async with self._tasks:
            while True:
                name, arguments = await asyncio.to_thread(connection.recv)
                connection.send(await getattr(self, name)(*arguments))

    async def start_nodes(self) -> None:
        config, indexes = load_config(self._config_directory), list(self._nodes)
        for start in range(0, len(indexes), START_BATCH_SIZE):
            for index in (batch := indexes[start : start + START_BATCH_SIZE]):
                options = ProcessOptions(self._config_directory, self._nodes[index].plan.name, "", "")
                coroutine = run_control_connection(self._nodes[index], config, options)
                self._node_tasks[index] = self._tasks.create_task(coroutine)
            while any(self._nodes[index].plan.epoch is None for index in batch):
                await asyncio.sleep(0.02)

    async def start_viewers(self, time_s: float, duration_s: float) -> None:
        """Add the viewers that the scenario has at `time_s`, in random order. Each new pair is blocked."""
        rows = np.random.default_rng(1).permutation(self._select_rows(self._scenario.get_demand_at(time_s)))
        rows["time_s"] = np.linspace(0, duration_s, len(rows))
        self._tasks.create_task(self._play_demand(rows, are_joins_blocked=True))

    async def start_load(self, time_s: float, duration_s: float, joins_per_s: float) -> None:
        """Play the demand from `time_s` on, and for `duration_s` add blocked joins at random times."""
        rows = self._select_rows(self._scenario.demand[self._scenario.demand["time_s"] > time_s])
        rows["time_s"] -= time_s
        self._tasks.create_task(self._play_demand(rows, are_joins_blocked=False))
        self._tasks.create_task(self._add_blocked_joins(time.monotonic() + duration_s, joins_per_s))

    async def start_storm(self, duration_s: float) -> None:
        for index in self._list_edges():
            self._tasks.create_task(self._play_storm(self._nodes[index], time.monotonic() + duration_s))

    async def select_relay(self) -> int:
        """Return the parent from which a random observer receives a random channel."""
        nodes = self._scenario.topology.nodes
        while True:
            observer = self._rng.choice(self._observers)
            relay = observer.plan.get_parents(self._rng.choice(list(observer.viewer_counts)))[0]
            if relay < len(nodes) and nodes[relay].role == "edge" and relay not in self._failed_nodes:
                return relay

    async def fail_node(self, index: int) -> None:
        """End the node like a crash. The observers among its children report it, and wait for their epoch."""
        self._failed_nodes.add(index)
        if index in self._node_tasks:
            self._node_tasks[index].cancel()
            self._nodes[index].waits.clear()
        self._observers = [node for node in self._observers if node.plan.index != index]
        for node in self._observers:
            channels = (channel for channel in node.viewer_counts if node.plan.get_parents(channel)[0] == index)
            if (
                moved_channel := next((channel for channel in channels if channel not in node.waits), None)
            ) is not None:
                node.suspected_sources = [*node.suspected_sources, index]
                node.wait_for_parent(moved_channel, self._measurements.repair_delays_s)

    async def get_measurements(self) -> Measurements:
        """A wait that has not ended counts with its duration so far."""
        for start_time_s, _, delays_s in (wait for node in self._observers for wait in node.waits.values()):
            delays_s.append(time.monotonic() - start_time_s)
        nodes = {index: node for index, node in self._nodes.items() if index not in self._failed_nodes}
        self._measurements.adoption_times_s = {index: node.adoption_times_s for index, node in nodes.items()}
        return self._measurements

    def _list_edges(self) -> list[int]:
        return [index for index in self._indexes if self._scenario.topology.nodes[index].role == "edge"]

    def _select_rows(self, rows: np.ndarray) -> np.ndarray:
        return rows[rows["edge"] % self._indexes.step == self._indexes.start]

    async def _play_demand(self, rows: np.ndarray, are_joins_blocked: bool) -> None:
        start_time_s, position, times_s = time.monotonic(), 0, rows["time_s"].copy()
        while position < len(rows):
            await asyncio.sleep(DEMAND_INTERVAL_S)
            end = np.searchsorted(times_s, time.monotonic() - start_time_s)
            for _, channel, edge, viewer_count in rows[position:end].tolist():
                node = self._nodes[edge]
                node.set_viewer_count(channel, viewer_count)
                if are_joins_blocked and node.plan.epoch is not None:
                    if not node.new_channels:
                        node.request_report()
                    node.new_channels.append(channel)
            position = end

    async def _add_blocked_joins(self, end_time_s: float, joins_per_s: float) -> None:
        """Each joins a channel that its site lacks, so the epoch that serves it has another parent for the edge."""
        topology, demand = self._scenario.topology, self._scenario.demand
        sites = np.array([node.site for node in topology.nodes])
        is_used = np.zeros((len(topology.sites), len(topology.channels)), np.bool_)
        is_used[sites[demand["edge"]], demand["channel"]] = True
        is_used[:, np.arange(len(topology.channels)) % self._indexes.step != self._indexes.start] = True
        start_time_s = time.monotonic()
        while (start_time_s := start_time_s + self._rng.expovariate(joins_per_s)) < end_time_s:
            await asyncio.sleep(start_time_s - time.monotonic())
            for _ in range(len(topology.channels)):
                node, channel = self._rng.choice(self._observers), self._rng.randrange(len(topology.channels))
                if not is_used[sites[node.plan.index], channel] and len({*node.plan.get_parents(channel)}) == 1:
                    is_used[sites[node.plan.index], channel] = True
                    node.set_viewer_count(channel, 1)
                    node.wait_for_parent(channel, self._measurements.join_delays_s)
                    break

    async def _play_storm(self, node: BenchmarkNode, end_time_s: float) -> None:
        await asyncio.sleep(self._rng.uniform(0, STORM_REPORT_INTERVAL_S))
        links = [link for link in node.links.values() if link.limit_kbps]
        storm = node.storm = ReportStorm(node.plan.index, node.viewer_counts, links)
        while time.monotonic() < end_time_s:
            node.request_report()
            await asyncio.sleep(STORM_REPORT_INTERVAL_S)
        node.storm = None
        for channel, viewer_count in storm.end_reconnects().items():
            node.set_viewer_count(channel, viewer_count)
