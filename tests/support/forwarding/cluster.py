"""A scenario on the virtual clock: the planning engine, every node's forwarding core, video and retrying viewers.

The control plane is reduced to its delays. The failure detector is replaced by its duration on a live cluster.
"""

import itertools
import math
import random
from collections.abc import Callable, Collection
from functools import partial

import numpy as np

from relaytree.controller.frontend.update_builder import UpdateBuilder
from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.node_plan import decompress_update
from relaytree.model.plan import create_empty_plan
from relaytree.model.plan_delta import PlanDelta, compute_delta, compute_snapshot
from relaytree.model.reports import NodeReport
from relaytree.model.scenario import Scenario
from relaytree.node.control.client import MIN_URGENT_REPORT_INTERVAL_S
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.interface import FrameSource
from relaytree.node.io.tick import EXTENDED_TICK_S
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.result import PlanResult
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.load.timing import RETRY_INTERVAL_S
from relaytree.testbed.video.settings import VideoSettings
from relaytree.testbed.video.streams import create_streams
from tests.support.forwarding.checks import RecordingSink
from tests.support.forwarding.network import Network, Process

CONTROL_DELAY_S = 0.025  # Between a node and the leader.
EPOCH_DURATION_S = 0.06  # For planning and saving.
KILL_DETECTION_S, SILENCE_DETECTION_S, RETURN_DETECTION_S = 0.1, 0.7, 0.4
SOCKET_BUFFER_BYTES = 4 << 20  # Linux's default limit.
METER_INTERVAL_S = 0.25
MIN_STREAM_AGE_S = 20.0

Pair = tuple[int, int]  # The channel and the edge.
Trunks = Collection[tuple[int, int]]


class SimulatedCluster:
    """The engine alone plays the demand until `start_time_s`. Then the nodes start, with the viewers of that time."""

    def __init__(self, scenario: Scenario, video: VideoSettings, start_time_s: float) -> None:
        self.topology = topology = scenario.topology
        self.network = network = Network(len(topology.nodes), random.Random(video.seed))
        self.engine = PlanningEngine(create_empty_plan(topology))
        self.is_planner_running = True
        self.control_delays_s = [CONTROL_DELAY_S] * len(topology.nodes)
        self.epochs: list[tuple[float, PlanResult]] = []  # With the time at which each was planned.
        self.sinks: dict[Pair, list[RecordingSink]] = {}  # One for each request.
        self._viewers: dict[Pair, Viewer] = {}  # The latest request.
        self._streams = create_streams(video, topology.channels)
        self._origins = Origins(topology.channels, video, MIN_STREAM_AGE_S)
        self._published: list[dict[int, tuple[float, bytes]]] = [{} for _ in topology.channels]
        self._sources: dict[int, FrameSource] = {}  # By channel, where it is not the origin's default.
        self._isolated_nodes: Collection[int] = ()
        self._planning_time_s, self._save_time_s = math.inf, 0.0
        self._plan_history(scenario, start_time_s)
        self._builder = UpdateBuilder(compute_snapshot(self.engine.plan), "")
        network.now_s, network.tick_s = start_time_s, EXTENDED_TICK_S
        network.socket_buffer_bytes = SOCKET_BUFFER_BYTES
        self._start_nodes()
        network.run_for(0.5)
        for channel, stream in enumerate(self._streams):
            self._get_origin(channel).core.set_publisher_state(channel, True)
            self._schedule_frame(channel, stream.get_next_index(network.now_s))
        self._report_descriptors()
        for _, channel, edge, viewer_count in scenario.get_demand_at(start_time_s).tolist():
            self.add_viewers(channel, edge, viewer_count, network.generator.random() * RETRY_INTERVAL_S)

    def add_viewers(self, channel: int, edge: int, viewer_count: int = 1, delay_s: float = 0.0) -> list[RecordingSink]:
        """Start one retrying subscription for a pair that has none, and return its entry of `sinks`."""
        sinks = self.sinks[channel, edge] = []
        self.network.call_later(delay_s, partial(self._poll_viewer, channel, edge, viewer_count, sinks))
        return sinks

    def remove_viewers(self, channel: int, edge: int) -> None:
        del self.sinks[channel, edge]
        process, viewer = self.network.processes[edge], self._viewers.pop((channel, edge), None)
        if process is not None and viewer is not None:
            process.get_feed(channel).remove_viewer(viewer)

    def change_engine(self, method: Callable[..., None], *arguments: object) -> None:
        """Call an input method of `PlanningEngine`, as an operator's request does."""
        method(self.engine, *arguments)
        self._schedule_planning()

    def replace_leader(self) -> None:
        """Continue with a new engine, which has only the latest plan and a snapshot report of each node."""
        self.engine = PlanningEngine(self.engine.plan)
        for process in filter(None, self.network.processes):
            self._handle_report(process.core.create_report(is_snapshot=True))

    def kill_nodes(self, nodes: Collection[int]) -> None:
        for node in nodes:
            self.network.kill_process(node)
        self.network.call_later(KILL_DETECTION_S, partial(self._set_lost, nodes, ()))

    def pause_nodes(self, nodes: Collection[int], duration_s: float) -> None:
        for node in nodes:
            self.network.pause_process(node, duration_s)
        self._schedule_verdicts(nodes, (), duration_s)

    def partition_network(self, nodes: Collection[int], trunks: Trunks, duration_s: float) -> None:
        """Separate `nodes` from the others and from the planner, and cut `trunks`."""
        sites, self._isolated_nodes = [node.site for node in self.topology.nodes], nodes
        for source, target in itertools.permutations(range(len(sites)), 2):
            if (source in nodes) != (target in nodes) or (sites[source], sites[target]) in trunks:
                self.network.cut_path(source, target, duration_s)
        self.network.call_later(duration_s, self._reconnect_nodes)
        self._schedule_verdicts(nodes, trunks, duration_s)

    def _schedule_verdicts(self, nodes: Collection[int], trunks: Trunks, duration_s: float) -> None:
        if duration_s > SILENCE_DETECTION_S:
            self.network.call_later(SILENCE_DETECTION_S, partial(self._set_lost, nodes, trunks))
            self.network.call_later(duration_s + RETURN_DETECTION_S, partial(self._set_lost, (), ()))

    def _set_lost(self, nodes: Collection[int], trunks: Trunks) -> None:
        self.engine.set_lost(frozenset(nodes), frozenset(trunks))
        self._schedule_planning()

    def _reconnect_nodes(self) -> None:
        nodes, self._isolated_nodes = self._isolated_nodes, ()
        for process in filter(None, map(self.network.processes.__getitem__, nodes)):
            self._send_update(process)
            self._send_report(process)

    def _plan_history(self, scenario: Scenario, end_time_s: float) -> None:
        engine, demand, first_row = self.engine, scenario.demand, 0
        for time_s in np.linspace(0, end_time_s, round(end_time_s / METER_INTERVAL_S) + 1):
            self._origins.publish_frames(time_s)
            engine.set_descriptors(self._origins.pop_descriptors())
            rows = demand[first_row : (first_row := np.searchsorted(demand["time_s"], time_s, side="right"))]
            engine.update_demand(rows["channel"], rows["edge"], rows["viewers"])
            while engine.get_deadline_s() <= time_s:
                if engine.compute_plan(time_s) is not None:
                    engine.acknowledge_epoch(engine.plan.epoch)

    def _start_nodes(self) -> None:
        network, topology = self.network, self.topology
        delays_ms = {(trunk.source_site, trunk.target_site): trunk.delay_ms for trunk in topology.trunks}
        delays_ms = {key[::-1]: value for key, value in delays_ms.items()} | delays_ms
        delays_ms |= {(index, index): site.local_delay_ms for index, site in enumerate(topology.sites)}
        for source, target in network.delays_s:
            sites = topology.nodes[source].site, topology.nodes[target].site
            network.delays_s[source, target] = delays_ms.get(sites, math.inf) / 1000
        network.node_names = [node.name for node in topology.nodes]
        self._reserved_kbps: dict[tuple[int, int], int] = {}
        self._audit_reservations()
        for process in map(network.start_process, range(len(topology.nodes))):
            process.core.set_report_callback(partial(self._schedule_urgent_report, process, [-math.inf]))
            if topology.nodes[process.node].role == "origin":
                self.engine.register_origin(process.node, process.core.incarnation)
            self._send_update(process)
            time_s = network.now_s + network.generator.random() * REPORT_INTERVAL_S
            network.schedule(time_s, process, partial(self._send_periodic_report, process))

    def _schedule_urgent_report(self, process: Process, report_times_s: list[float]) -> None:
        if report_times_s[0] <= self.network.now_s:
            report_times_s[0] = max(self.network.now_s + 1e-6, report_times_s[0] + MIN_URGENT_REPORT_INTERVAL_S)
            self.network.schedule(report_times_s[0], process, partial(self._send_report, process))

    def _send_periodic_report(self, process: Process) -> None:
        self._send_report(process)
        time_s = self.network.now_s + REPORT_INTERVAL_S
        self.network.schedule(time_s, process, partial(self._send_periodic_report, process))

    def _send_report(self, process: Process) -> None:
        if process.node not in self._isolated_nodes and process.core.plan.epoch:
            report = process.core.create_report(is_snapshot=False)
            self.network.call_later(self.control_delays_s[process.node], partial(self._handle_report, report))

    def _handle_report(self, report: NodeReport) -> None:
        self.engine.handle_report(report)
        self._schedule_planning()

    def _schedule_planning(self) -> None:
        time_s = max(self.engine.get_deadline_s(), self._save_time_s, self.network.now_s + 0.005)
        if time_s < self._planning_time_s:
            self._planning_time_s = time_s
            self.network.schedule(time_s, None, partial(self._plan_epoch, time_s))

    def _plan_epoch(self, time_s: float) -> None:
        if time_s != self._planning_time_s or not self.is_planner_running:
            return
        self._planning_time_s, base = math.inf, self.engine.plan
        if (result := self.engine.compute_plan(time_s)) is not None:
            self.epochs.append((time_s, result))
            self._save_time_s = time_s + EPOCH_DURATION_S
            self.network.schedule(self._save_time_s, None, partial(self._save_epoch, compute_delta(base, result.plan)))
        self._schedule_planning()

    def _save_epoch(self, delta: PlanDelta) -> None:
        self._builder.apply_delta(delta, "")
        self._audit_reservations()
        for process in filter(None, self.network.processes):
            if process.node not in self._isolated_nodes:
                self._send_update(process)

    def _audit_reservations(self) -> None:
        rows = self._builder.plan.links[["source", "target", "reserved_kbps"]].tolist()
        old_kbps, self._reserved_kbps = self._reserved_kbps, {row[:2]: row[2] for row in rows}
        for key, rate_kbps in (dict.fromkeys(old_kbps, 0) | self._reserved_kbps).items():
            if rate_kbps != old_kbps.get(key):
                self.network.byte_auditor.set_reservation(*key, rate_kbps, self.network.now_s)

    def _send_update(self, process: Process) -> None:
        update = decompress_update(self._builder.create_update(process.node, process.core.plan.epoch))

        def adopt_update() -> None:
            if update.epoch > (process.core.plan.epoch or 0):
                process.core.observe_time()
                process.core.apply_update(update)

        self.network.schedule(self.network.now_s + self.control_delays_s[process.node], process, adopt_update)

    def _get_origin(self, channel: int) -> Process:
        process = self.network.processes[self.topology.channels[channel].origin]
        assert process is not None
        return process

    def _report_descriptors(self) -> None:
        self._origins.publish_frames(self.network.now_s)
        for channel, descriptor in self._origins.pop_descriptors().items():
            self._get_origin(channel).core.report_input(channel, descriptor, is_flowing=True)
        self.network.call_later(METER_INTERVAL_S, self._report_descriptors)

    def _schedule_frame(self, channel: int, index: int) -> None:
        publish_frame = partial(self._publish_frame, channel, index)
        self.network.schedule(self._streams[channel].get_time_s(index), None, publish_frame)

    def _publish_frame(self, channel: int, index: int) -> None:
        self._send_frame(channel, index)
        self._schedule_frame(channel, index + 1)

    def _send_frame(self, channel: int, index: int) -> None:
        origin, (size_bytes, is_keyframe) = self._get_origin(channel), self._streams[channel].get_frame(index)
        payload, time_us = index.to_bytes(4) * (size_bytes // 4), int(origin.get_wall_time_s() * 1e6)
        sequence = origin.core.publish_frame(channel, payload, is_keyframe, time_us, self._sources.get(channel))
        assert isinstance(sequence, int), sequence
        self._published[channel][sequence] = self.network.now_s, payload

    def _poll_viewer(self, channel: int, edge: int, viewer_count: int, sinks: list[RecordingSink]) -> None:
        network, process = self.network, self.network.processes[edge]
        if process is None or self.sinks.get((channel, edge)) is not sinks:
            return
        if not sinks or sinks[-1].refusal is not None:
            sink = RecordingSink(network.get_time_s, self._published[channel])
            sink.next_sequence = sinks[-1].next_sequence if sinks else None
            sinks.append(sink)
            after_sequence = sink.next_sequence and sink.next_sequence - 1
            viewer = self._viewers[channel, edge] = Viewer(sink, viewer_count, after_sequence)
            process.get_feed(channel).add_viewer(viewer)
        poll_viewer = partial(self._poll_viewer, channel, edge, viewer_count, sinks)
        network.schedule(network.now_s + RETRY_INTERVAL_S, process, poll_viewer)
