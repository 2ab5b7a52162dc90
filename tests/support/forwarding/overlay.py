"""A simulated overlay with publishers, viewers and a minimal planner. Node 0 is the origin; each node is one site."""

import math
import random
from array import array
from collections.abc import Callable, Container
from functools import partial

import msgspec

from relaytree.model.admission import NO_LOAD, add_load, compute_link_requirement_kbps
from relaytree.model.node_plan import (
    INGRESS,
    LINK_FORMAT,
    NO_NODE,
    Directory,
    Link,
    NodeUpdate,
    OriginStart,
    SiteUpdate,
    encode_directory,
)
from relaytree.model.sizing import Descriptor, compute_channel_load, compute_declared_descriptor
from relaytree.model.topology import Channel, Node
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.interface import FrameSource
from tests.support.forwarding.checks import RecordingSink, require
from tests.support.forwarding.network import Network, Process

QUEUE_DELAY_MS = 50.0
HOP_DELAY_MS = 20.0
DEFAULT_CHANNEL = Channel("channel", 0, bitrate_kbps=800, fps=10, keyframe_interval_s=1, keyframe_ratio=4)

Parents = dict[int, tuple[int, int]]  # By node: the primary and the backup parent.
LinkKey = tuple[int, int]


def create_directory(node_count: int, channels: list[Channel], addresses: list[str] | None = None) -> bytes:
    nodes = [
        Node(f"node-{index}", index, "edge" if index else "origin", 1e6, addresses[index] if addresses else None)
        for index in range(node_count)
    ]
    return encode_directory(Directory(tuple(nodes), tuple(channels)))


def create_update(
    epoch: int, node: int, directory: bytes | None, routes: list[Parents], links: list[Link], start: OriginStart | None
) -> NodeUpdate:
    """Return the snapshot of `node`. `routes` has one entry per channel."""
    fields = array("H")
    for parents in routes:
        for parent in parents.get(node, (NO_NODE, NO_NODE)):
            fields.extend((NO_NODE if parent == NO_NODE else 0, parent))
    site = SiteUpdate(None, fields.tobytes(), array("H", [INGRESS]).tobytes())
    rows = b"".join(LINK_FORMAT.pack(*link) for link in links if node in (link.source, link.target))
    return NodeUpdate(epoch, str(epoch), None, directory, site, rows, origin_start=start if node == 0 else None)


def compute_descriptor(channel: Channel, size_deviation: float) -> Descriptor:
    """Describe a stream whose frame sizes have the relative standard deviation `size_deviation`."""
    mean_kbps, burst_kbit, _ = msgspec.structs.astuple(compute_declared_descriptor(channel))
    deviation_kbps = mean_kbps * size_deviation / math.sqrt(channel.fps)
    return Descriptor(mean_kbps, burst_kbit * (1 + 2 * size_deviation), deviation_kbps)


def compute_limit_kbps(channel: Channel, channel_count: int = 1, size_deviation: float = 0.0) -> int:
    """Return the lowest limit that admits `channel_count` channels like `channel`."""
    load = add_load(NO_LOAD, compute_channel_load(compute_descriptor(channel, size_deviation)), channel_count)
    return compute_link_requirement_kbps(Link(0, 0, 0, 0, 0, QUEUE_DELAY_MS, QUEUE_DELAY_MS + HOP_DELAY_MS), load)


def draw_tree(generator: random.Random, node_count: int) -> Parents:
    """Return acyclic primary and backup parents. A fresh order in each epoch reverses parents and children."""
    order = [0, *generator.sample(range(1, node_count), node_count - 1)]
    parents = {}
    for position, node in enumerate(order[1:], 1):
        primary = order[position - 1] if generator.random() < 0.6 else generator.choice(order[:position])
        others = [other for other in order[:position] if other != primary]
        parents[node] = primary, generator.choice(others or [primary])
    return parents


def get_route_links(routes: list[Parents]) -> list[LinkKey]:
    keys = {(parent, node) for parents in routes for node, pair in parents.items() for parent in pair}
    return sorted(key for key in keys if key[0] != NO_NODE)


class TimedSource(FrameSource, kw_only=True):
    get_time_s: Callable[[], float]
    numbering_times_s: dict[int, float] = msgspec.field(default_factory=dict)

    def record_sequence(self, sequence: int) -> None:
        self.numbering_times_s[sequence] = self.get_time_s()


class Overlay:
    def __init__(
        self,
        node_count: int,
        channels: list[Channel],
        seed: int = 0,
        max_delay_s: float = 0.015,
        first_epoch: int = 1,
        size_deviation: float = 0.0,
    ) -> None:
        self.generator = random.Random(seed)
        self.network = Network(node_count, self.generator, max_delay_s)
        self.channels, self._size_deviation = channels, size_deviation
        self.descriptors = {index: compute_descriptor(each, size_deviation) for index, each in enumerate(channels)}
        self.routes: list[Parents] = [{} for _ in channels]
        self.links: dict[LinkKey, Link] = {}
        self.epoch = first_epoch - 1
        self.draw_adoption_delay_s: Callable[[int], float] = lambda _node: 0.005
        self.published: list[dict[int, tuple[float, bytes]]] = [{} for _ in channels]
        self.sources = [TimedSource(get_time_s=self.network.get_time_s) for _ in channels]
        self.size_factors = [1.0] * len(channels)  # 0: the publisher is idle. Above 1: it exceeds its envelope.
        self.viewers: dict[RecordingSink, tuple[Process, int, Viewer]] = {}
        self._directory = create_directory(node_count, channels)
        self._lowering_epochs: dict[LinkKey, int] = {}
        self._origin_start: OriginStart | None = None
        for node in range(node_count):
            self.network.start_process(node)

    def get_process(self, node: int) -> Process:
        process = self.network.processes[node]
        assert process is not None
        return process

    def get_parents(self, node: int, channel: int = 0) -> list[int]:
        status = self.get_process(node).core.get_status().channels.get(self.channels[channel].name)
        return [] if status is None else [int(name.removeprefix("node-")) for name in status.parents]

    def set_plan(self, routes: list[Parents], limits_kbps: int | dict[LinkKey, int]) -> None:
        """Save an epoch. Links that the routes do not use get the limit 0, and keep their reservation."""
        if isinstance(limits_kbps, int):
            limits_kbps = dict.fromkeys(get_route_links(routes), limits_kbps)
        self.routes = routes
        for key in sorted(self.links.keys() | limits_kbps.keys()):
            link = self.links.get(key, Link(*key, 0, 0, 0, QUEUE_DELAY_MS, QUEUE_DELAY_MS + HOP_DELAY_MS))
            limit_kbps = limits_kbps.get(key, 0)
            if limit_kbps < link.limit_kbps:
                self._lowering_epochs[key] = self.epoch + 1
            reserved_kbps = max(link.reserved_kbps, limit_kbps)
            self.links[key] = Link(*key, reserved_kbps, limit_kbps, limit_kbps, *link[-2:])
        self.save_epoch()

    def add_requested_rates(
        self, limits_kbps: dict[LinkKey, int], unreachable_nodes: Container[int] = ()
    ) -> dict[LinkKey, int]:
        """Return `limits_kbps`, raised to what the running nodes request."""
        limits_kbps = dict(limits_kbps)
        for process in filter(None, self.network.processes):
            is_running = process.resume_time_s <= self.network.now_s and process.core.is_ready()
            if is_running and process.node not in unreachable_nodes:
                report = process.core.create_report(is_snapshot=True)
                for target, limit_kbps in report.speculative_limits_kbps.items():
                    limits_kbps[process.node, target] = max(limits_kbps[process.node, target], limit_kbps)
                for target, request in report.rate_requests.items():
                    limits_kbps[process.node, target] = max(limits_kbps[process.node, target], *request)
        return limits_kbps

    def release_reservations(self) -> None:
        """The second phase: lower each reservation to what its source, or else its target, has acknowledged."""
        reports = {
            process.node: process.core.create_report(is_snapshot=True)
            for process in self.network.processes
            if process is not None and process.core.plan.epoch and process.resume_time_s <= self.network.now_s
        }
        for (source, target), link in self.links.items():
            epoch = self._lowering_epochs.get((source, target), 0)
            if source in reports and reports[source].epoch >= epoch:
                rate_kbps = max(link.limit_kbps, reports[source].excess_kbps.get(target, 0))
            elif target in reports and reports[target].epoch >= epoch and source in reports[target].closed_sources:
                rate_kbps = link.limit_kbps
            else:
                continue
            self.links[source, target] = link._replace(reserved_kbps=min(link.reserved_kbps, rate_kbps))
        self.save_epoch()

    def save_epoch(self) -> None:
        self.epoch += 1
        network, origin = self.network, self.network.processes[0]
        for key, link in self.links.items():
            network.byte_auditor.set_reservation(*key, link.reserved_kbps, network.now_s)
        self.links = {key: link for key, link in self.links.items() if link.reserved_kbps}
        if origin is not None and (self._origin_start or OriginStart(-1, 0)).incarnation != origin.core.incarnation:
            self._origin_start = OriginStart(origin.core.incarnation, self.epoch)
        for process in filter(None, network.processes):
            self._send_epoch(process)

    def restart_node(self, node: int) -> None:
        self.network.kill_process(node)
        process = self.network.start_process(node)
        if node == 0:
            self.save_epoch()
        else:
            self._send_epoch(process)

    def start_publishers(self) -> None:
        for channel, definition in enumerate(self.channels):
            start_time_s = self.network.now_s + self.generator.random() / definition.fps
            frame_index = self.generator.randrange(definition.frames_per_keyframe)
            self.network.schedule(start_time_s, None, partial(self._publish_frame, channel, frame_index, None))

    def add_viewer(
        self, node: int, channel: int = 0, after_sequence: int | None = None, viewer_count: int = 1
    ) -> RecordingSink:
        process, sink = self.get_process(node), RecordingSink(self.network.get_time_s, self.published[channel])
        viewer = Viewer(sink, viewer_count, after_sequence)
        sink.next_sequence = None if after_sequence is None else after_sequence + 1
        self.viewers[sink] = process, channel, viewer
        process.get_feed(channel).add_viewer(viewer)
        return sink

    def remove_viewer(self, sink: RecordingSink) -> None:
        process, channel, viewer = self.viewers.pop(sink)
        self.network.schedule(self.network.now_s, process, partial(process.get_feed(channel).remove_viewer, viewer))

    def _send_epoch(self, process: Process) -> None:
        # `set_plan` replaces `routes`, so a late update still has the content of its own epoch.
        links = list(self.links.values())
        update = partial(create_update, self.epoch, process.node, routes=self.routes, links=links)
        adopt_epoch = partial(self._adopt_epoch, process, self.epoch, partial(update, start=self._origin_start))
        self.network.schedule(self.network.now_s + self.draw_adoption_delay_s(process.node), process, adopt_epoch)

    def _adopt_epoch(self, process: Process, epoch: int, create: Callable[[bytes | None], NodeUpdate]) -> None:
        if epoch > (process.core.plan.epoch or 0):
            update = create(None if process.core.plan.epoch else self._directory)
            process.core.apply_update(msgspec.structs.replace(update, descriptors=self.descriptors))

    def _publish_frame(self, channel: int, frame_index: int, connected_process: Process | None) -> None:
        network, definition, process = self.network, self.channels[channel], self.network.processes[0]
        if process is not None and process.resume_time_s <= network.now_s and process.core.is_ready():
            if process is not connected_process:
                process.core.set_publisher_state(channel, True)
                connected_process = process
            if self.size_factors[channel]:
                self.send_frame(process, channel, is_keyframe=frame_index % definition.frames_per_keyframe == 0)
        publish_next_frame = partial(self._publish_frame, channel, frame_index + 1, connected_process)
        network.schedule(network.now_s + 1 / definition.fps, None, publish_next_frame)

    def send_frame(self, process: Process, channel: int, is_keyframe: bool, send_time_s: float | None = None) -> None:
        definition, published = self.channels[channel], self.published[channel]
        size = definition.keyframe_size_bytes if is_keyframe else definition.frame_size_bytes
        if self._size_deviation:
            size *= self.generator.lognormvariate(-(self._size_deviation**2) / 2, self._size_deviation)
        payload = self.generator.randbytes(8) * int(size * self.size_factors[channel] / 8)
        time_us = int(process.get_wall_time_s() * 1e6)
        sequence = process.core.publish_frame(channel, payload, is_keyframe, time_us, self.sources[channel])
        if isinstance(sequence, int):
            last_sequence = next(reversed(published), 0)
            require(sequence > last_sequence, "sequence", lambda: f"{sequence} was assigned after {last_sequence}")
            published[sequence] = send_time_s or self.network.now_s, payload
