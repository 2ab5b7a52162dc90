"""Seeded outages and heals on links with little spare, checked against the deadlines of promises 1 and 2.

A planner routes around failed nodes. In half of the schedules it grants the rate that nodes request; the others are a
fully reserved network. Viewers retry with `after`, and the publisher keeps sending while its origin is paused.
"""

import itertools
import math
import random
from functools import partial
from typing import NamedTuple

from relaytree.model.topology import Channel
from relaytree.node.core.origin.origin import EPOCH_SHIFT
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S, RecordingSink, require
from tests.support.forwarding.network import Process
from tests.support.forwarding.overlay import Overlay, Parents, compute_limit_kbps, draw_tree

CHANNELS = [
    Channel("channel", 0, bitrate_kbps=bitrate_kbps, fps=fps, keyframe_interval_s=2, keyframe_ratio=5)
    for bitrate_kbps, fps in ((2000, 30), (6000, 30), (8000, 60))
]
POLL_INTERVAL_S = 0.1  # Of the clients, and on average of the planner.
DETECTION_DURATION_S = 0.4
VARIABLE_SIZE_DEVIATION = 0.4


class Fault(NamedTuple):
    action: str
    node: int
    start_time_s: float
    end_time_s: float


class Request(NamedTuple):
    process: Process
    start_time_s: float
    sink: RecordingSink


class OutageSchedule:
    def __init__(self, seed: int, size_deviation: float = 0.0) -> None:
        self.generator = random.Random(seed)
        self.node_count = self.generator.randint(4, 7)
        self.channel = self.generator.choice(CHANNELS)
        self.overlay = Overlay(self.node_count, [self.channel], seed, max_delay_s=0.02, size_deviation=size_deviation)
        self.overlay.draw_adoption_delay_s = lambda _node: self.generator.uniform(0.005, 0.04)
        self.network = self.overlay.network
        self.faults: list[Fault] = []
        self.requests: dict[int, list[Request]] = {}  # By node, in order.
        self._base_limit_kbps = int(
            compute_limit_kbps(self.channel, 1, size_deviation) * self.generator.choice((1.0, 1.1, 1.5))
        )
        self._planned_nodes: list[int] = []
        self._parents: Parents = {}
        self._limits_kbps: dict[tuple[int, int], int] = {}
        self._replanning_end_s = 0.0
        self.grants_rate = self.generator.random() < 0.5
        self._connected_origin: Process | None = None

    def run_faults(self) -> None:
        generator, network = self.generator, self.network
        self._update_plan()
        network.run_for(0.1)
        self._publish_frame(generator.randrange(self.channel.frames_per_keyframe))
        self.requests = {node: [] for node in range(1, self.node_count) if generator.random() < 0.7}
        for node in self.requests:
            network.schedule(network.now_s + generator.random() * 0.3, None, partial(self._poll_client, node))
        network.run_for(1.0)
        for node in generator.sample(range(self.node_count), generator.randint(1, 2)):
            is_origin_fault = generator.random() < 0.3 and all(fault.node for fault in self.faults)
            if is_origin_fault or all(fault.node != node for fault in self.faults):
                self._inject_fault(0 if is_origin_fault else node)
            network.run_for(generator.random() * 2)
        network.run_until(max(network.now_s, *(fault.end_time_s + 3.0 for fault in self.faults)))

    def check_deadlines(self, heal_timeout_s: float = RECOVERY_BOUND_S) -> None:
        for node, requests in self.requests.items():
            for request in requests:
                self._check_gaps(node, request.sink)
                if request.sink.frame_times_s:
                    self._check_stream(node, request)
            self._check_heal(node, requests, heal_timeout_s)

    def _inject_fault(self, node: int) -> None:
        network, action = self.network, self.generator.choice(("kill", "pause", "isolate"))
        duration_s = self.generator.uniform(0.1, 4.5)
        self.faults.append(Fault(action, node, network.now_s, network.now_s + duration_s))
        if action == "kill":
            network.kill_process(node)
            network.schedule(network.now_s + duration_s, None, partial(self.overlay.restart_node, node))
        elif action == "pause":
            network.pause_process(node, duration_s)
        else:
            network.isolate_node(node, duration_s)

    def _update_plan(self) -> None:
        """Trees change when a node fails or returns, and at random for the next 0.6 s."""
        now_s, old_plan = self.network.now_s, (self._parents, self._limits_kbps)
        self.network.schedule(now_s + POLL_INTERVAL_S * self.generator.uniform(0.3, 1.7), None, self._update_plan)
        faults = [fault for fault in self.faults if now_s < fault.end_time_s]
        failed_nodes = {fault.node for fault in faults if now_s >= fault.start_time_s + DETECTION_DURATION_S}
        nodes = [node for node in range(self.node_count) if node not in failed_nodes]
        if nodes != self._planned_nodes and self.faults:
            self._replanning_end_s = now_s + 0.6
        if nodes != self._planned_nodes or (now_s < self._replanning_end_s and self.generator.random() < 0.5):
            self._planned_nodes, tree_nodes = nodes, sorted({0, *nodes})
            tree = draw_tree(self.generator, len(tree_nodes)).items()
            self._parents = self._parents | {
                tree_nodes[node]: (tree_nodes[primary], tree_nodes[backup]) for node, (primary, backup) in tree
            }
        self._limits_kbps = dict.fromkeys(itertools.permutations(range(self.node_count), 2), self._base_limit_kbps)
        if self.grants_rate:
            self._limits_kbps = self.overlay.add_requested_rates(self._limits_kbps, {fault.node for fault in faults})
        if (self._parents, self._limits_kbps) != old_plan:
            self.overlay.set_plan([self._parents], self._limits_kbps)

    def _publish_frame(self, frame_index: int) -> None:
        now_s, process = self.network.now_s, self.network.processes[0]
        self.network.schedule(now_s + 1 / self.channel.fps, None, partial(self._publish_frame, frame_index + 1))
        if process is not None:
            self.network.schedule(now_s, process, partial(self._read_frame, process, frame_index, now_s))

    def _read_frame(self, process: Process, frame_index: int, send_time_s: float) -> None:
        if process.core.is_ready():
            if process is not self._connected_origin:
                self._connected_origin = process
                process.core.set_publisher_state(0, True)
            self.overlay.send_frame(process, 0, frame_index % self.channel.frames_per_keyframe == 0, send_time_s)

    def _poll_client(self, node: int) -> None:
        now_s, process, requests = self.network.now_s, self.network.processes[node], self.requests[node]
        self.network.schedule(now_s + POLL_INTERVAL_S, None, partial(self._poll_client, node))
        if process is None or process.resume_time_s > now_s or not process.core.is_ready():
            return
        if not requests or requests[-1].process is not process or requests[-1].sink.refusal is not None:
            next_sequence = requests[-1].sink.next_sequence if requests else None
            sink = self.overlay.add_viewer(node, 0, next_sequence and next_sequence - 1)
            requests.append(Request(process, now_s, sink))

    def _check_gaps(self, node: int, sink: RecordingSink) -> None:
        first_time_s = sink.frame_times_s[0][0] if sink.frame_times_s else math.inf
        for index, (gap, (time_s, reason)) in enumerate(zip(sink.gaps, sink.gap_records, strict=True)):
            is_expired_resumption = index == 0 and time_s <= first_time_s and reason == "not_buffered"
            is_restart = gap.first_sequence >> EPOCH_SHIFT != (gap.last_sequence + 1) >> EPOCH_SHIFT
            is_exempt = is_expired_resumption or is_restart or self._is_after_fault(node, time_s)
            require(is_exempt, "gap", partial("node {} has a gap at {:.3f} s".format, node, time_s))

    def _check_stream(self, node: int, request: Request) -> None:
        sink, first_time_s = request.sink, request.sink.frame_times_s[0][0]
        live_times_s = [first_time_s]
        for time_s, publish_time_s in sink.frame_times_s:
            if time_s - publish_time_s < DELAY_BOUND_S:
                live_times_s.append(time_s)
            else:
                is_exempt = publish_time_s < first_time_s or self._is_after_fault(node, time_s)
                require(is_exempt, "delay", partial("node {} has a late frame at {:.3f} s".format, node, time_s))
        own_faults = [fault for fault in self.faults if fault.node == node and fault.start_time_s > first_time_s]
        kill_times_s = [fault.start_time_s for fault in own_faults if fault.action == "kill"]
        live_times_s.append(min(sink.close_time_s, self.network.now_s, *kill_times_s))
        for start_time_s, end_time_s in itertools.pairwise(live_times_s):
            is_exempt = end_time_s - start_time_s < DELAY_BOUND_S or self._is_after_fault(node, end_time_s)
            require(is_exempt, "stall", partial("node {} has no live frame until {:.3f} s".format, node, end_time_s))

    def _check_heal(self, node: int, requests: list[Request], timeout_s: float) -> None:
        heal_time_s = max(fault.end_time_s for fault in self.faults)
        frame_times_s = itertools.chain.from_iterable(request.sink.frame_times_s for request in requests)
        time_s = next((time_s for time_s, publish_time_s in frame_times_s if publish_time_s > heal_time_s), math.inf)
        message = f"node {node} serves {time_s - heal_time_s:.3f} s after the heal"
        require(time_s < heal_time_s + timeout_s, "slow_heal", lambda: message)

    def _is_after_fault(self, node: int, time_s: float) -> bool:
        """Return whether `time_s` is within 2 s of a fault's start, or within 0.5 s of the end of the node's pause."""
        return any(
            0 <= time_s - fault.start_time_s < RECOVERY_BOUND_S
            or ((fault.action, fault.node) == ("pause", node) and 0 <= time_s - fault.end_time_s < 0.5)
            for fault in self.faults
        )


def run_outages(seed: int, size_deviation: float = 0.0, heal_timeout_s: float = RECOVERY_BOUND_S) -> None:
    """Raise `ViolationError`, with the seed and the faults in a note, if the schedule misses a deadline."""
    schedule = OutageSchedule(seed, size_deviation)
    try:
        schedule.run_faults()
        schedule.check_deadlines(heal_timeout_s)
    except Exception as error:
        faults = ", ".join("{} {} from {:.2f} to {:.2f} s".format(*fault) for fault in schedule.faults)
        error.add_note(f"seed {seed} ({faults})")
        raise
