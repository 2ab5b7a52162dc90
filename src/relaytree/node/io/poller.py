"""Drives the core from the event loop, and batches reads and writes on a tick when the node is busy.

The link sockets are in their own epoll instance. While events are rare the event loop watches that instance, and each
event is handled at once. When they average more than one per tick, a timer polls it instead, so that one system call
per link moves many frames. No poll blocks the event loop, so requests do not wait for a tick. An origin reads its
publishers at the start of each poll; see journal/ingest-cpu.md. A *steady* poll finds only steady frames, and skips the
core's other steps; see journal/steady-polls.md.
"""

import asyncio
import math
import select
import time
from array import array
from collections.abc import Callable

import structlog

from relaytree.node.core.forwarding.frames import deliver_frames
from relaytree.node.core.forwarding_core import ForwardingCore
from relaytree.node.core.links.cpu_pressure import CpuTimes
from relaytree.node.core.state import IncomingLink, OutgoingLink
from relaytree.node.core.wire import LinkProtocolError
from relaytree.node.io.collection_pause import CollectionPause
from relaytree.node.io.connections import READ_EVENTS, PlainConnection
from relaytree.node.io.host_load import read_host_load
from relaytree.node.io.read_kernel import HAS_OUTPUT, HAS_REST
from relaytree.node.io.reader import BatchReader
from relaytree.node.io.receive_arena import ReceiveArena
from relaytree.node.io.tick import (
    EXTENDED_TICK_S,
    MAX_LOADED_TICK_S,
    MAX_TICK_S,
    MIN_TICK_S,
    TickController,
    can_use_sparse_tick,
    compute_min_ticks,
    read_scheduler_times,
)
from relaytree.node.io.writer import BatchWriter
from relaytree.node.timing import SUSPICION_TIMEOUT_S
from relaytree.runtime.limits import count_available_cpus

# This many polls may follow each other without a tick between them. A sparse node's long tick allows no such burst,
# because its events are too rare to ever exhaust one.
POLL_BURST_COUNT = 4
TIMER_RESOLUTION_S = 0.001
# Between two polls without a pause, the event loop gets enough iterations to accept a probe and to answer it.
# They end early after this much CPU time, because a poll's own duration is limited and each may start other work.
_YIELDED_ITERATION_COUNT, _MAX_YIELDED_CPU_TIME_S = 8, 0.002

_logger = structlog.get_logger()


class Poller:
    def __init__(self, core: ForwardingCore) -> None:
        self.deferrable_cpu_time_s = 0.0
        self.has_unread_input = False  # After the latest poll.
        self.poll_time_s = 0.0  # When that poll began.
        self._core = core
        core.state.read_cpu_time_s = time.thread_time
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._registrations: dict[int, tuple[PlainConnection, IncomingLink | OutgoingLink]] = {}  # By descriptor.
        self.arena = ReceiveArena()
        self._reader = BatchReader(self._epoll.fileno(), self.arena, core.state.channel_table, self)
        self.writer = BatchWriter(core.state.channel_table.ranges, count_available_cpus())
        self._timer: asyncio.Handle | None = None
        self._timer_time_s = math.inf
        self._next_poll_time_s = 0.0  # The earliest that the rate limit allows.
        self._interim_flush_time_s = math.inf  # Finite once a published frame has found the next poll overdue.
        self._request_time_s = 0.0  # The same for `schedule_poll`, which waits for no sparse node's tick.
        self._ticks, self._min_ticks = TickController(), compute_min_ticks(0.0)
        self._has_sparse_tick = False
        self._forwarding_end_s = 0.0  # The previous poll's start, plus the duration of its reads and writes.
        self._cpu_time_s: float | None = None  # At the end of the previous `_finish_poll`, unless the core was settled.
        # Until then, a poll that finds only steady frames skips the core, and repeats the previous ticks.
        self._steady_end_s = self._steady_tick_s = self._steady_request_tick_s = 0.0
        self._steady_check_time_s = 0.0  # The `deadline_s` of the checks from which that time is derived.
        self._steady_poll_count = 0  # Since `_cpu_time_s`.
        self._request_count = 0  # Calls of `schedule_poll` since the previous poll.
        self._yield_count, self._yield_end_cpu_time_s = 0, 0.0
        self._collection_pause = CollectionPause()
        self._read_publishers: Callable[[], bool] | None = None
        self._is_watching = False
        self._is_closed = False
        self._set_watching(True)

    def register_connection(self, connection: PlainConnection, link: IncomingLink | OutgoingLink) -> None:
        descriptor = connection.socket.fileno()

        def unregister_connection() -> None:
            self._epoll.unregister(descriptor)
            self._reader.remove_connection(connection.state)
            del self._registrations[descriptor]

        self._registrations[descriptor] = connection, link
        connection.state.link_address = link.address if isinstance(link, IncomingLink) else 0
        self._reader.add_connection(connection.state)
        self._epoll.register(descriptor, READ_EVENTS)
        connection.epoll, connection.close_callback = self._epoll, unregister_connection
        connection.set_writer(self.writer)

    def watch_publishers(self, descriptor: int, read_publishers: Callable[[], bool]) -> None:
        """Implements `DataPlane.watch_publishers`. The batch reader skips the events of `descriptor`."""
        self._read_publishers = read_publishers
        self._epoll.register(descriptor, select.EPOLLIN)

    def schedule_poll(self) -> None:
        self._request_count, self._steady_end_s = self._request_count + 1, 0.0
        if self._timer_time_s > self._request_time_s and not self._is_closed:
            self._set_timer(self._request_time_s)

    def is_interim_flush_due(self) -> bool:
        """Return whether publishers have kept an overdue poll waiting for another `MAX_LOADED_TICK_S`.

        A socket and a token bucket take little at once, so rare writes would limit a link's rate.
        See journal/bugs/HE1-rare-writes-of-a-busy-origin.md.
        """
        if (now_s := time.monotonic()) < self._timer_time_s:
            return False
        is_due = now_s >= self._interim_flush_time_s
        if is_due or self._interim_flush_time_s == math.inf:
            self._interim_flush_time_s = now_s + MAX_LOADED_TICK_S
        return is_due

    def measure_load(self, now_s: float) -> None:
        if now_s >= self._ticks.adjustment_time_s:
            run_time_ns, wait_time_ns, slice_count = read_scheduler_times()
            self._ticks.adjust_tick(now_s, run_time_ns, wait_time_ns)
            node = self._core.state
            node.is_batching = self._ticks.relay_tick_s > MAX_TICK_S and node.has_only_sparse_channels()
            required_s = time.thread_time() - self.deferrable_cpu_time_s - node.subscription_cpu_time_s
            times = CpuTimes(required_s, wait_time_ns / 1e9, slice_count, *read_host_load())
            self._core.record_cpu_times(times, now_s)
            self._has_sparse_tick = can_use_sparse_tick(node)
            self._min_ticks = compute_min_ticks(node.overload.cpu.crowding_delay_s, self._has_sparse_tick)
            node.leaf_tick_s = max(self._ticks.leaf_tick_s, self._min_ticks.leaf_s)
            self.arena.release_idle_blocks(now_s)

    def close(self) -> None:
        self._is_closed = True
        self._collection_pause.close()
        self._set_watching(False)
        self._set_timer(math.inf)
        for connection, _ in list(self._registrations.values()):
            connection.close()
        self._epoll.close()
        self.writer.close()

    def _handle_timer(self) -> None:
        if self._yield_count and time.thread_time() < self._yield_end_cpu_time_s:
            self._yield_count -= 1
            self._timer = self._loop.call_soon(self._handle_timer)
            return
        self._timer, self._timer_time_s = None, math.inf
        self._poll_connections()

    def _poll_connections(self) -> None:
        has_unread_publishers = False
        if (now_s := time.monotonic()) >= self._steady_end_s:
            has_unread_publishers = self._read_publishers is not None and self._read_publishers()
            now_s, self._interim_flush_time_s = self._core.observe_time(), math.inf
            if now_s >= self._ticks.adjustment_time_s:
                self.measure_load(now_s)
        self.poll_time_s, self._reader.other_duration_s = now_s, now_s - self._forwarding_end_s
        has_events = self._reader.read_connections(now_s)
        if not (has_events and self._finish_steady_poll(now_s)):
            self._finish_poll(has_events, has_unread_publishers, now_s)

    def _finish_steady_poll(self, poll_time_s: float) -> bool:
        """Set the timer and return True, unless the poll or anything since the previous one requires the core."""
        node, now_s, next_poll_time_s = self._core.state, time.monotonic(), poll_time_s + self._steady_tick_s
        has_work = node.updates.requests or node.pending_outboxes or node.checks.deadline_s < self._steady_check_time_s
        if now_s >= self._steady_end_s or now_s >= next_poll_time_s or has_work:
            return False
        self._core.record_poll(now_s)
        self._forwarding_end_s, self._request_time_s = now_s, poll_time_s + self._steady_request_tick_s
        self._next_poll_time_s, self._steady_poll_count = next_poll_time_s, self._steady_poll_count + 1
        self._set_timer(next_poll_time_s)
        return True

    def _finish_poll(self, has_events: bool, has_unread_publishers: bool, now_s: float) -> None:
        core, read_end_s, self._steady_end_s = self._core, time.monotonic(), 0.0
        if read_end_s > now_s + SUSPICION_TIMEOUT_S:  # The process was paused, and children may have left.
            self._reader.read_connections(core.observe_time())
        self.has_unread_input = core.has_unread_input = self._reader.has_unread_input
        deadline_s = core.process_events()
        if core.state.checks.is_settled and not core.state.channel_deadlines_s:
            tick_s, burst_s, self._cpu_time_s = self._ticks.tick_s, POLL_BURST_COUNT * MIN_TICK_S, None
            relay_tick_s = max(self._ticks.relay_tick_s, self._min_ticks.relay_s)
            max_tick_s = relay_tick_s if core.state.active_outgoing_links else core.state.leaf_tick_s
        elif core.state.is_batching or (self._has_sparse_tick and not core.is_awaiting_tokens()):
            # A short tick for each join would take the CPU time that all of them wait for.
            is_urgent = self._ticks.unsettled_tick_s <= MAX_TICK_S and core.state.has_pending_repair()
            tick_s = MIN_TICK_S if is_urgent else max(self._ticks.unsettled_tick_s, self._min_ticks.relay_s)
            max_tick_s = tick_s
            burst_s, self._cpu_time_s = POLL_BURST_COUNT * MIN_TICK_S, None
        else:
            tick_s = max_tick_s = self._compute_tick_s(now_s)
            burst_s = POLL_BURST_COUNT * tick_s
        duration_s, has_updates = time.monotonic() - now_s, bool(core.state.updates)
        forwarding_duration_s = duration_s - (core.links.flush_start_s - read_end_s)
        self._forwarding_end_s = now_s + forwarding_duration_s
        self._reader.adjust_poll_size(forwarding_duration_s)
        self._collection_pause.update_collector(has_updates, now_s)
        if has_backlog := self.has_unread_input or has_updates or has_unread_publishers:
            tick_s = max_tick_s = burst_s = 0.0
        self._yield_count = _YIELDED_ITERATION_COUNT if duration_s > max_tick_s else 0
        if self._yield_count:
            self._yield_end_cpu_time_s = time.thread_time() + _MAX_YIELDED_CPU_TIME_S
        self._steady_poll_count = 0
        is_ticking, request_count, self._request_count = False, self._request_count, 0
        if has_events or request_count or has_backlog:
            self._next_poll_time_s = max(self._next_poll_time_s, now_s - burst_s) + max_tick_s
            is_ticking = self._next_poll_time_s > now_s or not self._is_watching or has_backlog
        if is_ticking == self._is_watching:
            self._set_watching(not is_ticking)
        if is_ticking:
            self._next_poll_time_s = max(now_s + tick_s, min(now_s + max_tick_s, deadline_s))
        self._request_time_s = min(self._next_poll_time_s, now_s + tick_s)
        if is_ticking:
            self._set_timer(self._next_poll_time_s)
            if not (has_backlog or self._read_publishers or core.state.holding_links):
                self._allow_steady_polls(tick_s, max(tick_s, max_tick_s), deadline_s)
        elif (deadline_s := max(deadline_s, now_s + tick_s)) != self._timer_time_s:
            self._set_timer(deadline_s)

    def _allow_steady_polls(self, request_tick_s: float, tick_s: float, deadline_s: float) -> None:
        checks = self._core.state.checks
        self._steady_end_s = min(deadline_s - tick_s, checks.earliest_time_s, self._ticks.adjustment_time_s)
        self._steady_request_tick_s, self._steady_tick_s = request_tick_s, tick_s
        self._steady_check_time_s = checks.deadline_s

    def _compute_tick_s(self, poll_time_s: float) -> float:
        # The CPU time of a poll includes the writes to viewers, which follow it.
        previous_cpu_time_s, self._cpu_time_s = self._cpu_time_s, time.thread_time()
        cpu_duration_s = 0.0 if previous_cpu_time_s is None else self._cpu_time_s - previous_cpu_time_s
        cpu_duration_s /= 1 + self._steady_poll_count
        is_waiting = self._core.is_awaiting_answer() or self._core.is_awaiting_tokens()
        tick_s = max(self._ticks.tick_s, self._min_ticks.dense_s, EXTENDED_TICK_S)
        tick_s = self._min_ticks.waiting_s if is_waiting else tick_s
        tick_s = self._ticks.extend_busy_tick_s(tick_s, cpu_duration_s)
        # A full socket holds only `UNSENT_DURATION_S` of its link's rate, so a long tick would cap that rate.
        links = self._core.state.active_outgoing_links
        if tick_s > MAX_LOADED_TICK_S and any(link.shaper.is_socket_limited(poll_time_s) for link in links):
            return self._min_ticks.waiting_s
        return tick_s

    # ReadHandler.

    def handle_routed_frames(self, block: memoryview, size: int, watched_count: int, flags: int) -> None:
        node, now_s = self._core.state, self.poll_time_s
        node.counters.received_bytes += size
        if flags & HAS_REST:
            self._steady_end_s = 0.0
        if flags & HAS_OUTPUT and now_s < self._steady_end_s:
            delay_s = self._core.links.outgoing.flush_links(time.monotonic(), read_time_s=now_s)
            if delay_s < math.inf:
                self._steady_end_s = 0.0
        if watched_count:
            deliver_frames(node, block, node.channel_table.watched_offsets[:watched_count])

    def handle_source_reads(self, block: memoryview, reads: "array[int]", now_s: float) -> None:
        try:
            self._core.links.incoming.receive_from_sources(block, reads, now_s)
        except LinkProtocolError as error:
            _logger.warning("link_protocol_error", error=str(error))

    def handle_read(self, descriptor: int, block: memoryview, offset: int, end: int, now_s: float) -> None:
        if descriptor in self._registrations and isinstance(link := self._registrations[descriptor][1], OutgoingLink):
            try:
                self._core.links.outgoing.receive_from_target(link, block, offset, end, now_s)
            except LinkProtocolError as error:
                _logger.warning("link_protocol_error", error=str(error))
                self._core.links.outgoing.close_link(link)

    def handle_writable(self, descriptor: int) -> None:
        if descriptor in self._registrations:
            self._registrations[descriptor][0].handle_writable()

    def handle_end(self, descriptor: int) -> None:
        if descriptor in self._registrations:
            self._core.links.close_link(self._registrations[descriptor][1])

    def _set_watching(self, is_watching: bool) -> None:
        if is_watching and not self._is_watching:
            self._loop.add_reader(self._epoll.fileno(), self._poll_connections)
        elif self._is_watching and not is_watching:
            self._loop.remove_reader(self._epoll.fileno())
        self._is_watching = is_watching

    def _set_timer(self, time_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_time_s = None, time_s
        if time_s < math.inf:
            # The loop rounds the delay and floors its start; with the added half, it is on time on average.
            delay_s = time_s - time.monotonic()
            self._timer = self._loop.call_later(
                delay_s + TIMER_RESOLUTION_S / 2 if delay_s > 0 else 0, self._handle_timer
            )
