"""The CPU time of joins, repairs and moves between nodes: python -m benchmarks.subscription_costs [--fps FPS].

Production cores and feeds run in one process, on links in memory. Each node has its own simulated CPU: its clock
advances by the time that its polls take, so a busy standby delays its answers. Viewers' sockets are omitted.

    origin -> gateway -> relay, spare relay, standby -> leaves

Each result is the excess over steady forwarding, divided by the pairs. Every leaf watches every channel.

join    the leaves subscribe at the relay, which subscribes at the gateway, which subscribes at the origin
repair  the relay pauses for 1 s, so the leaves repair at the standby
move    an epoch names the spare relay as the primary parent
both    that one pauses, and an epoch names the relay again after 0.4 s
"""

import gc
import heapq
import itertools
import math
import random
import time
from array import array
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

import typer

from relaytree.model.node_plan import (
    INGRESS,
    LINK_FORMAT,
    NO_NODE,
    Directory,
    NodeUpdate,
    OriginStart,
    SiteUpdate,
    encode_directory,
)
from relaytree.model.records import LatePayload
from relaytree.model.refusal import Refusal
from relaytree.model.topology import Channel, Node
from relaytree.node.core.buffers.send_queue import SENT_SIZE, WRITE_FIELD_COUNT
from relaytree.node.core.forwarding_core import ForwardingCore
from relaytree.node.core.state import IncomingLink, OutgoingLink
from relaytree.node.core.streams.feed import ChannelFeed
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.core.streams.steady_feeds import SteadyFeeds
from relaytree.node.core.streams.viewer import SinkGroup, Viewer
from relaytree.node.interface import Buffer

ORIGIN, GATEWAY, RELAY, SPARE_RELAY, STANDBY, FIRST_LEAF = range(6)
ROLE_NAMES = "origin", "gateway", "relay", "spare relay", "standby", "leaves"
TICK_S, LINK_DELAY_S, EPOCH_INTERVAL_S, PAUSE_DURATION_S, PHASE_DURATION_S = 0.005, 0.001, 0.07, 1.0, 3.0
BITRATE_KBPS, LIMIT_SHARE = 60, 2.0


class CountingSink:
    def __init__(self, counts: Counter[str]) -> None:
        self._counts = counts

    def write_frame(self, frame: Buffer) -> None:
        pass

    def write_gap(self, gap: Gap, reason: str) -> None:
        self._counts["gaps"] += 1

    def write_keepalive(self) -> None:
        pass

    def write_lateness(self, lateness: LatePayload) -> None:
        pass

    def close(self, refusal: Refusal) -> None:
        self._counts["ends"] += 1


class SteadyGroup(SinkGroup):
    def get_id(self) -> int:
        return 0


class MemoryConnection:
    record_size_bytes, record_overhead_bytes = 1, 0

    def __init__(self, node: "MemoryNode") -> None:
        self.handle, self.node, self.is_closed = id(self), node, False
        self.peer = self
        self.link: IncomingLink | OutgoingLink | None = None
        self.inbox: list[tuple[float, bytes]] = []
        node.connections[self.handle] = self

    def send_buffers(self, buffers: Sequence[Buffer]) -> int:
        self.peer.inbox.append((self.node.get_time_s() + LINK_DELAY_S, data := b"".join(buffers)))
        return len(data)

    def set_unsent_limit(self, size: int) -> None:
        pass

    def get_buffered_size(self) -> int:
        return 0

    def read_slow_start_window(self) -> None:
        return None

    def confirm_consumption(self, size: int) -> None:
        pass

    def close(self) -> None:
        self.is_closed = True
        del self.node.connections[self.handle]


class MemoryNode:
    """The `Environment` of a core, and the `Clock` of its feeds."""

    def __init__(self, network: "MemoryNetwork", index: int) -> None:
        self.network, self.index = network, index
        self.poll_time_s, self.cpu_time_s, self._clock_offset_s = index * TICK_S / 8, 0.0, 0.0
        self.connections: dict[int, MemoryConnection] = {}
        self._timers: list[tuple[float, int, list[Callable[[], None]]]] = []
        self._timer_numbers = itertools.count()
        self._time_scale = network.time_scale if index != ORIGIN else 0.0
        self.core = ForwardingCore(f"node-{index}", self.get_time_s, self, random.Random(index))
        self.core.state.read_cpu_time_s = lambda: self._time_scale * time.thread_time()
        self._steady_feeds = SteadyFeeds(self.get_time_s, lambda _data, _records: None)
        self.core.set_frame_filter(self._steady_feeds.write_frames)
        self._clock_offset_s = -self._time_scale * time.perf_counter()

    def get_time_s(self) -> float:
        return self._clock_offset_s + self._time_scale * time.perf_counter()

    def set_timer(self, deadline_s: float, callback: Callable[[], None]) -> Callable[[], None]:
        heapq.heappush(self._timers, (deadline_s, next(self._timer_numbers), callbacks := [callback]))
        return callbacks.clear

    def add_viewer(self, channel: int) -> None:
        feed = ChannelFeed(channel, self.core, self, SteadyGroup, self._steady_feeds)
        feed.add_viewer(Viewer(CountingSink(self.network.counts)))

    def poll(self) -> None:
        start_cpu_time_s = time.thread_time()
        self._clock_offset_s = self.poll_time_s - self._time_scale * time.perf_counter()
        self._read_connections(self.core.observe_time())
        while self._timers and self._timers[0][0] <= self.poll_time_s:
            for callback in heapq.heappop(self._timers)[2]:
                callback()
        self.core.process_events()
        self.poll_time_s = max(self.get_time_s(), self.poll_time_s + TICK_S * (not self.core.state.updates))
        self.cpu_time_s += time.thread_time() - start_cpu_time_s

    def _read_connections(self, now_s: float) -> None:
        links, chunks, reads, offset = self.core.links, list[bytes](), array("q"), 0
        for connection in list(self.connections.values()):
            if connection.link is None or not (connection.inbox or connection.peer.is_closed):
                continue
            data = b"".join(chunk for time_s, chunk in connection.inbox if time_s <= now_s)
            connection.inbox = [item for item in connection.inbox if item[0] > now_s]
            if connection.peer.is_closed:
                links.close_link(connection.link)
            elif data and isinstance(connection.link, OutgoingLink):
                links.outgoing.receive_from_target(connection.link, memoryview(data), 0, len(data), now_s)
            elif data and isinstance(connection.link, IncomingLink):
                chunks.append(data)
                reads.extend((connection.link.address, offset, offset := offset + len(data)))
        if reads:
            links.incoming.receive_from_sources(memoryview(b"".join(chunks)), reads, now_s)

    def connect_to_source(self, source: int, epoch: int) -> None:
        parent = self.network.nodes[source]

        def attach_target() -> None:
            own_end, parent_end = MemoryConnection(self), MemoryConnection(parent)
            own_end.peer, parent_end.peer = parent_end, own_end
            parent_end.link = parent.core.links.outgoing.attach_target(self.index, epoch, parent_end)
            self.set_timer(parent.get_time_s(), partial(attach_source, own_end))

        def attach_source(connection: MemoryConnection) -> None:
            connection.link = self.core.links.incoming.attach_source(source, epoch, connection)

        parent.set_timer(self.get_time_s() + 2 * TICK_S, attach_target)

    def send_writes(self, writes: "array[int]", buffers: Sequence[Buffer], deadline_s: float) -> None:
        table, start = self.core.state.channel_table.ranges, 0
        for row in range(0, len(writes), WRITE_FIELD_COUNT):
            handle, count, queue = writes[row : row + 3]
            data = [*buffers[start : (start := start + count)], *table.list_staged_buffers(queue)]
            writes[row + SENT_SIZE] = self.connections[handle].send_buffers(data)

    def join_frame(self, header: bytes, payload: Buffer) -> Buffer:
        return header + payload

    def schedule_processing(self) -> None:
        pass

    def record_event(self, event: str, **fields: object) -> None:
        pass


class MemoryNetwork:
    """With `time_scale=0` no work takes time, so every run has the same messages and updates."""

    def __init__(self, channel_count: int, leaf_count: int, fps: int, time_scale: float) -> None:
        self.time_scale, self.counts, self.now_s, self._epoch = time_scale, Counter[str](), 0.0, 0
        self._channel = Channel("", ORIGIN, bitrate_kbps=BITRATE_KBPS, fps=fps, keyframe_interval_s=2, keyframe_ratio=2)
        self._channel_count, self._fps = channel_count, fps
        self.nodes = [MemoryNode(self, index) for index in range(FIRST_LEAF + leaf_count)]
        self.leaves = self.nodes[FIRST_LEAF:]
        self.save_epoch(0.0, RELAY)
        self.nodes[ORIGIN].set_timer(0.1, partial(self._publish_frames, 0))

    def run_for(self, duration_s: float) -> None:
        self.now_s += duration_s
        while (node := min(self.nodes, key=lambda each: each.poll_time_s)).poll_time_s < self.now_s:
            node.poll()

    def save_epoch(self, time_s: float, relay: int | None) -> None:
        """`relay` becomes the primary parent of the leaves. With None, the epoch changes only the links."""
        self._epoch += 1
        keys = [(ORIGIN, GATEWAY), *((GATEWAY, target) for target in (RELAY, SPARE_RELAY, STANDBY))]
        keys += [(source, leaf.index) for source in (RELAY, SPARE_RELAY, STANDBY) for leaf in self.leaves]
        limit_kbps = int(LIMIT_SHARE * self._channel_count * (BITRATE_KBPS + self._fps)) + 1000 + self._epoch
        for node in self.nodes:
            is_leaf, is_first = node.index >= FIRST_LEAF, self._epoch == 1
            parents = (relay or NO_NODE, STANDBY) if is_leaf else (ORIGIN if node.index == GATEWAY else GATEWAY,) * 2
            routes = array("H", (0, parents[0], 0, parents[1]) if node.index else (NO_NODE,) * 4) * self._channel_count
            site = SiteUpdate(None, routes.tobytes(), array("H", [INGRESS]).tobytes())
            rows = (LINK_FORMAT.pack(*key, *[limit_kbps] * 3, 100.0, 110.0) for key in keys if node.index in key)
            update = NodeUpdate(
                self._epoch,
                str(self._epoch),
                None if is_first else self._epoch - 1,
                self._encode_directory() if is_first else None,
                site if is_first or (is_leaf and relay is not None) else None,
                b"".join(rows),
                origin_start=OriginStart(node.core.incarnation, 1) if is_first and node.index == ORIGIN else None,
            )
            node.set_timer(time_s, partial(node.core.apply_update, update))

    def add_viewers(self, duration_s: float) -> None:
        generator = random.Random(0)
        for leaf, channel in itertools.product(self.leaves, range(self._channel_count)):
            leaf.set_timer(self.now_s + duration_s * generator.random(), partial(leaf.add_viewer, channel))

    def pause_relay(self, relay: int, new_relay: int) -> None:
        """The planner saves many epochs after a failure. The first one replaces `relay`."""
        self.nodes[relay].poll_time_s += PAUSE_DURATION_S
        for index in range(int(PAUSE_DURATION_S / EPOCH_INTERVAL_S)):
            self.save_epoch(self.now_s + 0.4 + index * EPOCH_INTERVAL_S, None if index else new_relay)

    def _encode_directory(self) -> bytes:
        nodes = (Node(each.core.plan.name, each.index, "edge" if each.index else "origin", 1e6) for each in self.nodes)
        fields = self._channel.bitrate_kbps, self._fps, self._channel.keyframe_interval_s, self._channel.keyframe_ratio
        channels = (Channel(f"channel-{index}", ORIGIN, *fields) for index in range(self._channel_count))
        return encode_directory(Directory(tuple(nodes), tuple(channels)))

    def _publish_frames(self, first_number: int) -> None:
        origin, count = self.nodes[ORIGIN], self._channel_count
        end_number = math.ceil((origin.get_time_s() - 0.1) * self._fps * count)
        payloads = bytes(int(self._channel.frame_size_bytes)), bytes(int(self._channel.keyframe_size_bytes))
        with origin.core.batch_frames():
            for number in range(first_number, end_number):
                frame_index, channel = divmod(number, count)
                if not frame_index:
                    origin.core.set_publisher_state(channel, True)
                is_keyframe = (frame_index + channel) % self._channel.frames_per_keyframe == 0
                origin.core.publish_frame(channel, payloads[is_keyframe], is_keyframe, 0)
        origin.set_timer(origin.get_time_s() + TICK_S / 2, partial(self._publish_frames, end_number))


def measure_phase(network: MemoryNetwork, duration_s: float) -> list[float]:
    """Return the CPU time of each role. As in a node with a backlog, no garbage is collected meanwhile."""
    gc.collect()
    gc.disable()
    start_times_s = [node.cpu_time_s for node in network.nodes]
    network.run_for(duration_s)
    gc.enable()
    times_s = [node.cpu_time_s - time_s for node, time_s in zip(network.nodes, start_times_s, strict=True)]
    return [*times_s[:FIRST_LEAF], sum(times_s[FIRST_LEAF:])]


def main(channel_count: int = 800, leaf_count: int = 2, fps: int = 5, time_scale: float = 1.0) -> None:
    network, pair_count = MemoryNetwork(channel_count, leaf_count, fps, time_scale), channel_count * leaf_count
    network.run_for(1.0)
    starts: dict[str, Callable[[], None]] = {
        "join": partial(network.add_viewers, PHASE_DURATION_S - 1),
        "repair": partial(network.pause_relay, RELAY, NO_NODE),
        "move": lambda: network.save_epoch(network.now_s, SPARE_RELAY),
        "both": partial(network.pause_relay, SPARE_RELAY, RELAY),
    }
    print(f"us per pair {''.join(f'{name:>12}' for name in (*ROLE_NAMES[GATEWAY:], 'sum'))}  gaps  ends")
    steady_times_s = measure_phase(network, PHASE_DURATION_S)
    for name, start_phase in starts.items():
        network.counts.clear()
        start_phase()
        times_s, former_times_s = measure_phase(network, PHASE_DURATION_S), steady_times_s
        steady_times_s = measure_phase(network, PHASE_DURATION_S)
        rows = list(zip(times_s, former_times_s, steady_times_s, strict=True))[GATEWAY:]
        costs_us = [1e6 * (time_s - (before_s + after_s) / 2) / pair_count for time_s, before_s, after_s in rows]
        counts = f"{network.counts['gaps']:6}{network.counts['ends']:6}"
        print(f"{name:12}{''.join(f'{cost_us:12.0f}' for cost_us in (*costs_us, sum(costs_us)))}{counts}")


if __name__ == "__main__":
    typer.run(main)
