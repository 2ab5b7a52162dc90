"""Production forwarding cores and viewer feeds on a virtual clock, joined by simulated TCP connections."""

import heapq
import itertools
import math
import random
from array import array
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from functools import partial

from relaytree.node.core.buffers.send_queue import NOT_SENT, SENT_SIZE, WRITE_FIELD_COUNT
from relaytree.node.core.forwarding_core import ForwardingCore
from relaytree.node.core.links.handshake import CHALLENGE_SIZE
from relaytree.node.core.links.shaper import Buffer
from relaytree.node.core.streams.feed import ChannelFeed
from relaytree.node.core.wire import LinkProtocolError
from tests.support.forwarding.bottleneck import SEGMENT_SIZE_BYTES, Bottleneck
from tests.support.forwarding.checks import ByteAuditor, LoopChecker

SOCKET_BUFFER_BYTES = 200_000
CONNECT_TIMEOUT_S = 1.0  # In addition to the round trip of a path that is longer than the default ones.
HANDSHAKE_POLL_INTERVAL_S = 0.02
MIN_PROCESSING_INTERVAL_S = 0.002
TRAFFIC_WINDOW_S = 2.0
MIN_THROTTLED_BYTES_PER_S = 2000.0
_TICK_PHASE_STEP = 0.618

Path = tuple[int | None, int | None]  # The sender and the receiver; None stands for every node.


class Network:
    def __init__(self, node_count: int, generator: random.Random, max_delay_s: float = 0.015) -> None:
        self.now_s, self.generator = 0.0, generator
        self.processes: list[Process | None] = [None] * node_count
        self.loop_checker, self.byte_auditor = LoopChecker(), ByteAuditor()
        self.closes_invalid_connections = False  # Otherwise a protocol error, which no correct node causes, is raised.
        self.node_names = [f"node-{node}" for node in range(node_count)]
        self.tick_s = 0.0  # If positive, a node reads its sockets only at this interval.
        self.jitter_share = 0.5  # Each delay is up to this share longer than its entry of `delays_s`.
        self.delays_s = {}
        for first, second in itertools.combinations(range(node_count), 2):
            self.delays_s[first, second] = self.delays_s[second, first] = generator.uniform(0.0005, max_delay_s)
        self.socket_buffer_bytes = SOCKET_BUFFER_BYTES
        self.bottlenecks: dict[Path, Bottleneck] = {}
        self._writes: dict[tuple[int, int], list[tuple[float, int]]] = defaultdict(list)  # Time and size.
        self._heal_times_s: dict[tuple[int, int], float] = {}
        self._events: list[tuple[float, int, Process | None, Callable[[], None]]] = []
        self._event_numbers = itertools.count()

    def get_time_s(self) -> float:
        return self.now_s

    def schedule(self, time_s: float, process: "Process | None", callback: Callable[[], None]) -> None:
        """Call `callback` at `time_s`, or when `process` resumes; never if it is killed."""
        heapq.heappush(self._events, (time_s, next(self._event_numbers), process, callback))

    def run_until(self, end_time_s: float) -> None:
        events = self._events
        while events and events[0][0] <= end_time_s:
            time_s, _, process, callback = heapq.heappop(events)
            self.now_s = max(self.now_s, time_s)
            if process is None or process.resume_time_s <= self.now_s:
                callback()
            elif process.resume_time_s < math.inf:
                self.schedule(process.resume_time_s, process, callback)
        self.now_s = end_time_s

    def run_for(self, duration_s: float) -> None:
        self.run_until(self.now_s + duration_s)

    def start_process(self, node: int) -> "Process":
        process = self.processes[node] = Process(self, node)
        return process

    def kill_process(self, node: int) -> None:
        process, self.processes[node] = self.processes[node], None
        if process is not None:
            process.resume_time_s = math.inf
            self.loop_checker.remove_node(process.core.plan.name)
            for socket in list(process.sockets):
                socket.close()

    def pause_process(self, node: int, duration_s: float) -> None:
        if (process := self.processes[node]) is not None:
            process.resume_time_s = max(process.resume_time_s, self.now_s + duration_s)

    def slow_process(self, node: int, level: float, period_s: float, duration_s: float) -> None:
        """Let `node` run for only the share `level` of each `period_s`."""
        for index in range(int(duration_s / period_s)):
            self.call_later(index * period_s, partial(self.pause_process, node, (1 - level) * period_s))

    def throttle_path(self, path: Path, level: float, duration_s: float, is_fair: bool = False) -> None:
        """Limit `path` to the share `level` of its traffic in the last `TRAFFIC_WINDOW_S`."""
        size = sum(
            size
            for key, writes in self._writes.items()
            if path in (key, (key[0], None), (None, key[1]))
            for time_s, size in writes
            if time_s > self.now_s - TRAFFIC_WINDOW_S
        )
        bytes_per_s = max(level * size / TRAFFIC_WINDOW_S, MIN_THROTTLED_BYTES_PER_S)
        if path not in self.bottlenecks:
            self.bottlenecks[path] = Bottleneck(bytes_per_s, is_fair, self.call_later)
            self.call_later(duration_s, lambda: self.bottlenecks.pop(path).flush_segments())

    def throttle_node(self, node: int, level: float, duration_s: float, is_fair: bool = False) -> None:
        self.throttle_path((node, None), level, duration_s, is_fair)
        self.throttle_path((None, node), level, duration_s, is_fair)

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self.schedule(self.now_s + delay_s, None, callback)

    def record_write(self, sender: int, receiver: int, size: int) -> None:
        self.byte_auditor.record_bytes(sender, receiver, size, self.now_s)
        self._writes[sender, receiver].append((self.now_s, size))

    def reset_connections(self, node: int) -> None:
        """Break each connection of `node`, as a firewall that loses its state does."""
        if (process := self.processes[node]) is not None:
            for socket in list(process.sockets):
                socket.reset()

    def cut_path(self, sender: int, receiver: int, duration_s: float) -> None:
        """Hold what `sender` sends to `receiver` from now on, as TCP does by retransmission."""
        heal_time_s = max(self._heal_times_s.get((sender, receiver), 0.0), self.now_s + duration_s)
        self._heal_times_s[sender, receiver] = heal_time_s

    def isolate_node(self, node: int, duration_s: float) -> None:
        for peer in range(len(self.processes)):
            self.cut_path(node, peer, duration_s)
            self.cut_path(peer, node, duration_s)

    def compute_arrival_time_s(self, sender: int, receiver: int) -> float:
        send_time_s = max(self.now_s, self._heal_times_s.get((sender, receiver), 0.0))
        return send_time_s + self.delays_s[sender, receiver] * (1 + self.jitter_share * self.generator.random())


class Socket:
    """One end of a connection; implements `shaper.Connection`."""

    record_size_bytes, record_overhead_bytes = 1, 0

    def __init__(self, process: "Process", is_source: bool) -> None:
        self.handle = id(self)
        self.process, self.is_source, self.is_closed = process, is_source, False
        self.peer: Socket
        self._handle_data: Callable[[bytes, int, int, float], None] | None = None
        self._handle_failure: Callable[[], None] = lambda: None
        self._inbox: deque[bytes] = deque()  # An empty item is the end of the stream.
        self._arrived_count = self._unread_bytes = self._read_bytes = 0
        self._arrival_time_s = 0.0
        process.sockets[self] = None

    def start_reading(
        self, handle_data: Callable[[bytes, int, int, float], None], handle_failure: Callable[[], None]
    ) -> None:
        self._handle_data, self._handle_failure = handle_data, handle_failure
        self._read_inbox()

    def send_buffers(self, buffers: Sequence[Buffer]) -> int:
        assert not self.is_closed
        network = self.process.network
        data = b"".join(buffers)[: network.socket_buffer_bytes - self.peer._unread_bytes]
        if data and not self.peer.is_closed:
            if self.is_source:
                network.record_write(self.process.node, self.peer.process.node, len(data))
            self._send_data(data)
        return len(data)

    def get_buffered_size(self) -> int:
        return 0

    def set_unsent_limit(self, size: int) -> None:
        pass

    def read_slow_start_window(self) -> None:
        return None

    def confirm_consumption(self, size: int) -> None:
        assert size <= self.peer._read_bytes or self.process.network.closes_invalid_connections

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            del self.process.sockets[self]
            self._send_data(b"")

    def reset(self) -> None:
        self._send_data(b"")
        self.peer._send_data(b"")

    def _send_data(self, data: bytes) -> None:
        sender, receiver, bottlenecks = self.process.node, self.peer.process.node, self.process.network.bottlenecks
        paths = [path for path in ((sender, None), (sender, receiver), (None, receiver)) if path in bottlenecks]
        self.peer._unread_bytes += len(data)
        segment_size = SEGMENT_SIZE_BYTES if paths else len(data) + 1
        for offset in range(0, len(data) or 1, segment_size):
            self.peer._inbox.append(segment := data[offset : offset + segment_size])
            self._forward_segment(len(segment), paths)

    def _forward_segment(self, size: int, paths: list[Path]) -> None:
        network, peer = self.process.network, self.peer
        for index, path in enumerate(paths):
            if path in network.bottlenecks:
                forward_segment = partial(self._forward_segment, size, paths[index + 1 :])
                network.bottlenecks[path].add_segment(self, size, forward_segment)
                return
        time_s = network.compute_arrival_time_s(self.process.node, peer.process.node)
        if network.tick_s:
            phase = peer.process.node * _TICK_PHASE_STEP % 1
            time_s = (math.ceil(time_s / network.tick_s - phase) + phase) * network.tick_s
        peer._arrival_time_s = max(peer._arrival_time_s, time_s)
        network.schedule(peer._arrival_time_s, peer.process, peer._handle_arrival)

    def _handle_arrival(self) -> None:
        self._arrived_count += 1
        self._read_inbox()

    def _read_inbox(self) -> None:
        now_s = self.process.core.observe_time()
        while self._handle_data is not None and self._arrived_count and not self.is_closed:
            self._arrived_count -= 1
            data = self._inbox.popleft()
            self._unread_bytes -= len(data)
            self._read_bytes += len(data)
            if not data:
                self._handle_failure()
                break
            split = int(self.process.network.generator.random() * 200)  # Some reads end inside a header.
            for part in (data[:split], data[split:]) if 0 < split < min(40, len(data)) else (data,):
                try:
                    self._handle_data(part, 0, len(part), now_s)
                except LinkProtocolError:
                    if not self.process.network.closes_invalid_connections:
                        raise
                    self._handle_failure()
                    break
        if self.process.network.tick_s:
            self.process.schedule_processing()
        else:
            self.process.process_events()


class Process:
    """One run of a node: the core's `Environment`, and the `Clock` of its feeds."""

    def __init__(self, network: Network, node: int) -> None:
        self.network, self.node = network, node
        self.resume_time_s = 0.0
        self.wall_clock_offset_s = 1e9
        self.sockets: dict[Socket, None] = {}
        self.core = ForwardingCore(network.node_names[node], network.get_time_s, self, network.generator)
        self.timer_time_s = math.inf
        self._feeds: dict[int, ChannelFeed] = {}

    def get_feed(self, channel: int) -> ChannelFeed:
        if channel not in self._feeds:
            self._feeds[channel] = ChannelFeed(channel, self.core, self)
        return self._feeds[channel]

    def get_time_s(self) -> float:
        return self.network.now_s

    def get_wall_time_s(self) -> float:
        return self.network.now_s + self.wall_clock_offset_s

    def set_timer(self, deadline_s: float, callback: Callable[[], None]) -> Callable[[], None]:
        callbacks = [callback]
        self.network.schedule(deadline_s + 1e-9, self, lambda: callbacks[0]() if callbacks else None)
        return callbacks.clear

    def record_event(self, event: str, **fields: object) -> None:
        self.network.loop_checker.record_event(event, fields)

    def join_frame(self, header: bytes, payload: Buffer) -> bytes:
        return header + payload

    def send_writes(self, writes: array, buffers: Sequence[Buffer], deadline_s: float) -> None:
        table, is_late = self.core.state.channel_table.ranges, self.core.state.clock() > deadline_s
        sockets = {socket.handle: socket for socket in self.sockets}
        for row in range(0, len(writes), WRITE_FIELD_COUNT):
            handle, buffer_count, queue, *_ = writes[row : row + WRITE_FIELD_COUNT]
            data, buffers = [*buffers[:buffer_count], *table.list_staged_buffers(queue)], buffers[buffer_count:]
            writes[row + SENT_SIZE] = NOT_SENT if is_late else sockets[handle].send_buffers(data)

    def schedule_processing(self) -> None:
        self._set_processing_timer(self.network.now_s)

    def process_events(self) -> None:
        self._set_processing_timer(max(self.core.process_events(), self.network.now_s + MIN_PROCESSING_INTERVAL_S))

    def _set_processing_timer(self, time_s: float) -> None:
        if time_s < self.timer_time_s:
            self.timer_time_s = time_s
            self.network.schedule(time_s, self, partial(self._handle_processing_timer, time_s))

    def _handle_processing_timer(self, time_s: float) -> None:
        if time_s == self.timer_time_s:
            self.timer_time_s = math.inf
            self.process_events()

    def connect_to_source(self, source: int, epoch: int) -> None:
        ConnectionAttempt(self, source, epoch)


class ConnectionAttempt:
    """The steps of `transport.NetworkNode`'s handshake, without the proofs."""

    def __init__(self, target: Process, source: int, epoch: int) -> None:
        self._network, self._target, self._source, self._epoch = target.network, target, source, epoch
        self._is_finished = False
        delay_s = self._network.delays_s[source, target.node]
        timeout_s = CONNECT_TIMEOUT_S + (2 * delay_s if 0.2 < delay_s < math.inf else 0.0)
        self._network.schedule(self._network.now_s + timeout_s, target, self._finish_attempt)
        arrival_time_s = self._network.compute_arrival_time_s(target.node, source)
        self._network.schedule(arrival_time_s, None, self._reach_source)

    def _reach_source(self) -> None:
        network, process = self._network, self._network.processes[self._source]
        if process is None:
            self._answer_target(self._finish_attempt)
        else:
            network.schedule(network.now_s, process, partial(self._send_challenge, process))

    def _send_challenge(self, process: Process) -> None:
        network, target = self._network, self._target.node
        if self._is_finished or self._target.resume_time_s == math.inf:
            return
        if process.core.links.outgoing.reserve_handshake_bytes(target, self._epoch, CHALLENGE_SIZE) == 0:
            self._answer_target(partial(self._finish_attempt, process))
        else:
            network.schedule(network.now_s + HANDSHAKE_POLL_INTERVAL_S, process, partial(self._send_challenge, process))

    def _answer_target(self, callback: Callable[[], None]) -> None:
        time_s = self._network.compute_arrival_time_s(self._source, self._target.node)
        self._network.schedule(time_s, self._target, callback)

    def _finish_attempt(self, process: Process | None = None) -> None:
        if self._is_finished:
            return
        self._is_finished = True
        network, links, socket = self._network, self._target.core.links, None
        if process is not None:
            socket, source_socket = Socket(self._target, is_source=False), Socket(process, is_source=True)
            socket.peer, source_socket.peer = source_socket, socket
            if process.resume_time_s == math.inf:
                source_socket.close()
            time_s = network.compute_arrival_time_s(self._target.node, self._source)
            network.schedule(time_s, process, partial(self._attach_target, source_socket))
        link = links.incoming.attach_source(self._source, self._epoch, socket)
        if link is not None and socket is not None:
            socket.start_reading(
                lambda data, offset, end, now_s: links.incoming.receive_from_sources(
                    data, array("q", [link.address, offset, end]), now_s
                ),
                partial(links.incoming.close_link, link),
            )
        self._target.schedule_processing()

    def _attach_target(self, socket: Socket) -> None:
        links = socket.process.core.links
        if (link := links.outgoing.attach_target(self._target.node, self._epoch, socket)) is not None:
            socket.start_reading(
                partial(links.outgoing.receive_from_target, link), partial(links.outgoing.close_link, link)
            )
