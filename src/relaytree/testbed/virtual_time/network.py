"""The network between virtual sockets: ordered flows with the emulator's delays, partitions and rate limits."""

import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from functools import partial
from typing import BinaryIO

from relaytree.testbed.cluster_layout import ProcessLayout
from relaytree.testbed.emulator.network import EmulatedNetwork, NetworkFaults
from relaytree.testbed.emulator.rate_limits import BURST_DURATION_S
from relaytree.testbed.history.tables import LINK_BYTES
from relaytree.testbed.virtual_time.conditions import Conditions
from relaytree.testbed.virtual_time.congestion import CongestionWindow
from relaytree.testbed.virtual_time.scheduler import Scheduler

CLIENT_DELAY_S = 0.0001
MAX_IN_FLIGHT_BYTES = 8 << 20
RECEIVE_BUFFER_BYTES = 2 << 20  # A partition holds as much.
SEND_BUFFER_BYTES = 256 << 10  # A throttled flow queues as much, whatever its `unsent_limit_bytes`.
THROTTLE_TICK_S = 0.001

Endpoints = tuple[ProcessLayout, ProcessLayout]  # The sender and the receiver.


class Network:
    def __init__(self, scheduler: Scheduler, conditions: Conditions, seed: int) -> None:
        self.scheduler, self.conditions = scheduler, conditions
        self.paths: EmulatedNetwork  # Set by the cluster.
        self.link_file: BinaryIO  # Receives rows of LINK_BYTES. Set by the cluster.
        self.link_bytes: Counter[tuple[int, int]] = Counter()
        self.cluster_flows: list[Flow] = []  # Those that faults affect.
        self._jitter_generator = random.Random(f"jitter {seed}")
        self._throttled_flows: dict[Flow, None] = {}
        self._bucket_empty_times_s: defaultdict[int, float] = defaultdict(float)

    def set_faults(self, faults: NetworkFaults) -> None:
        self.paths.faults = faults
        for flow in self.cluster_flows:
            flow.apply_faults()

    def update_delays(self) -> None:
        """Apply the present delays of `paths` to the later packets of every connection."""
        for flow in self.cluster_flows:
            assert flow.endpoints is not None
            flow.delay_s = self.paths.get_delay_s(*flow.endpoints)

    def draw_jitter_s(self) -> float:
        return self._jitter_generator.random() * self.conditions.jitter_ms / 1000

    def record_link_bytes(self, link: tuple[int, int], size: int) -> None:
        self.link_bytes[link] += size
        time_s = self.scheduler.get_true_unix_time_s()
        self.link_file.write(LINK_BYTES.pack_row(*link, size, time_s, time_s))

    def add_throttled_flow(self, flow: "Flow") -> None:
        if not self._throttled_flows:
            self.scheduler.call_at(self.scheduler.now_s + THROTTLE_TICK_S, self._distribute_tokens)
        self._throttled_flows[flow] = None

    def _distribute_tokens(self) -> None:
        """Give each waiting flow an equal share of its buckets."""
        flows, self._throttled_flows, now_s = self._throttled_flows, {}, self.scheduler.now_s
        rates = {limit.bucket_index: limit.bytes_per_s for limit in self.paths.faults.rate_limits}
        empty_times_s = self._bucket_empty_times_s
        tokens = {index: min(now_s - empty_times_s[index], BURST_DURATION_S) * rates[index] for index in rates}
        flow_counts = Counter(index for flow in flows for index in flow.buckets)
        for flow in flows:
            shares = [tokens[index] / flow_counts[index] for index in flow.buckets]
            size = flow.transmit_bytes(int(min(shares, default=MAX_IN_FLIGHT_BYTES)))
            for index in flow.buckets:
                tokens[index] -= size
                flow_counts[index] -= 1
        for index, rate in rates.items():
            empty_times_s[index] = now_s - tokens[index] / rate


class Flow:
    """One direction of a connection. `endpoints` is None if no emulator would carry it, as for HTTP.

    A packet is a callback of the receiver. Packets arrive in order, and a partition holds them until it heals.
    """

    def __init__(self, network: Network, endpoints: Endpoints | None, handle_writable: Callable[[], None]) -> None:
        self.endpoints = endpoints
        self.handle_data: Callable[[bytes], None]  # Set when the connection is established.
        self.buckets: tuple[int, ...] = ()
        self.unsent_data = bytearray()
        self.unsent_limit_bytes = SEND_BUFFER_BYTES
        self.unread_bytes = 0
        self.delay_s = CLIENT_DELAY_S if endpoints is None else network.paths.get_delay_s(*endpoints)
        self.link: tuple[int, int] | None = None  # The node indexes, if the flow is an overlay link.
        self._network, self._scheduler, self._handle_writable = network, network.scheduler, handle_writable
        self._window: CongestionWindow | None = None
        self._packets: deque[tuple[float, Callable[[], None]]] = deque()
        self._final_packet: Callable[[], None] | None = None
        self._in_flight_bytes = 0
        self._is_partitioned = self._is_sender_blocked = False
        if endpoints is not None:
            network.cluster_flows.append(self)
            self.apply_faults()

    def set_link(self, link: tuple[int, int]) -> None:
        self.link = link
        if self._network.conditions.has_slow_start:
            self._window = CongestionWindow(2 * self.delay_s)
        self.apply_faults()

    def apply_faults(self) -> None:
        assert self.endpoints is not None
        paths, was_partitioned = self._network.paths, self._is_partitioned
        self._is_partitioned = paths.is_partitioned(*self.endpoints)
        self.buckets = paths.select_buckets(*self.link) if self.link else ()
        if was_partitioned and not self._is_partitioned and self._packets:
            self._scheduler.call_at(self._scheduler.now_s + self.delay_s, self._deliver_packets)

    def count_free_bytes(self) -> int:
        """Return how much `write_data` accepts. If that is nothing, `handle_writable` reports the next change."""
        limit_bytes = SEND_BUFFER_BYTES if self.buckets else self.unsent_limit_bytes + self._count_window_bytes()
        self._is_sender_blocked = limit_bytes <= len(self.unsent_data)
        return max(0, limit_bytes - len(self.unsent_data))

    def get_window_sizes(self) -> tuple[int, int]:
        """Return the congestion window and the unacknowledged bytes. Without slow start, both are 0."""
        return (0, 0) if self._window is None else self._window.get_sizes(self._scheduler.now_s)

    def write_data(self, data: bytes) -> None:
        if self.buckets or self.unsent_data or len(data) > self._count_window_bytes():
            self.unsent_data += data
            self._resume_transmission()
        elif data:
            self._send_data(data)

    def record_read(self, size: int) -> None:
        self.unread_bytes -= size
        self._resume_transmission()

    def transmit_bytes(self, max_size: int) -> int:
        if data := bytes(self.unsent_data[: max(0, min(max_size, self._count_window_bytes()))]):
            del self.unsent_data[: len(data)]
            self._send_data(data)
        if self.unsent_data and self.buckets:
            self._network.add_throttled_flow(self)
        elif not self.unsent_data and self._final_packet is not None:
            self.send_final_packet(self._final_packet)
        if self._is_sender_blocked:
            self._handle_writable()
        return len(data)

    def send_final_packet(self, packet: Callable[[], None]) -> None:
        """Send `packet` after all unsent data."""
        self._final_packet = packet if self.unsent_data else None
        if not self.unsent_data:
            self.send_packet(packet)

    def send_packet(self, packet: Callable[[], None]) -> None:
        due_time_s = self._scheduler.now_s + self.delay_s + (self._network.draw_jitter_s() if self.endpoints else 0.0)
        self._packets.append((due_time_s, packet))
        self._scheduler.call_at(due_time_s, self._deliver_packets)

    def _count_window_bytes(self) -> int:
        max_in_flight_bytes = RECEIVE_BUFFER_BYTES if self._is_partitioned else MAX_IN_FLIGHT_BYTES
        size = min(max_in_flight_bytes - self._in_flight_bytes, RECEIVE_BUFFER_BYTES - self.unread_bytes)
        if self._window is not None:
            size = min(size, self._window.count_free_bytes(self._scheduler.now_s))
        return max(0, size)

    def _resume_transmission(self) -> None:
        if self.unsent_data:
            self.transmit_bytes(0 if self.buckets else MAX_IN_FLIGHT_BYTES)

    def _send_data(self, data: bytes) -> None:
        self._in_flight_bytes += len(data)
        if self._window is not None:
            self._window.record_send(len(data), self._scheduler.now_s)
        self.send_packet(partial(self._deliver_data, data))

    def _deliver_packets(self) -> None:
        while self._packets and not self._is_partitioned and self._packets[0][0] <= self._scheduler.now_s:
            self._packets.popleft()[1]()

    def _deliver_data(self, data: bytes) -> None:
        self._in_flight_bytes -= len(data)
        self.unread_bytes += len(data)
        self.handle_data(data)
        if self._window is None:
            self._resume_transmission()
        else:
            self._window.add_acknowledgement(len(data), arrival_time_s := self._scheduler.now_s + self.delay_s)
            self._scheduler.call_at(arrival_time_s, self._resume_transmission)
