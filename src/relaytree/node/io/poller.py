"""Drives the core from the event loop, and batches reads and writes on a tick when the node is busy.

The link sockets are in their own epoll instance. While events are rare the event loop watches that instance, and each
event is handled at once. When they average more than one per tick, a timer polls it instead, so that one system call
per link moves many frames. An edge never blocks the event loop, so its viewers do not wait for a tick. A busy origin
sleeps through each tick, and then reads all of its publishers at once. See journal/ingest-cpu.md.
"""

import asyncio
import math
import select
import time
from collections.abc import Callable
from dataclasses import dataclass
from select import EPOLLOUT, EPOLLRDHUP
from typing import Any

import structlog

from relaytree.node.core.forwarding.frames import Read
from relaytree.node.core.forwarding_core import ForwardingCore
from relaytree.node.core.state import IncomingLink, OutgoingLink
from relaytree.node.core.wire import LinkProtocolError
from relaytree.node.io.connections import READ_EVENTS, PlainConnection
from relaytree.node.io.receive_arena import ReceiveArena
from relaytree.node.io.splicer import Splicer
from relaytree.node.io.tick import EXTENDED_TICK_S, MIN_TICK_S, TickController, read_scheduler_times_ns
from relaytree.node.timing import SUSPICION_TIMEOUT_S

# This many polls may follow each other without a tick between them.
POLL_BURST_COUNT = 4
MAX_MEAN_READ_COUNT = 8  # Per connection and poll.
TIMER_RESOLUTION_S = 0.001
# An origin sleeps through a tick after one with this many published frames.
MIN_BATCHED_FRAME_COUNT = 4

_logger = structlog.get_logger()


@dataclass(slots=True)
class _Registration:
    connection: PlainConnection
    receive_into: Callable[[memoryview], int]
    full_read_divisor: int
    link: IncomingLink | OutgoingLink
    reads: list[Any]  # The poller's list for the direction of `link`.


class Poller:
    def __init__(self, core: ForwardingCore) -> None:
        self.deferrable_cpu_time_s = 0.0
        self._core = core
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._registrations: dict[int, _Registration] = {}
        # The link, block, offset and end of each read of the current poll.
        self._source_reads: list[Read] = []
        self._target_reads: list[tuple[OutgoingLink, memoryview, int, int]] = []
        self._arena, self._splicer = ReceiveArena(), Splicer()
        self._timer: asyncio.Handle | None = None
        self._timer_time_s = math.inf
        self._next_poll_time_s = 0.0  # The earliest that the rate limit allows.
        self._ticks = TickController()
        self._cpu_time_s = 0.0  # At the end of the previous poll.
        self._request_count = 0  # Calls of `schedule_poll` since the previous poll.
        self._is_watching = False
        self._is_closed = False
        self._set_watching(True)

    def register_connection(self, connection: PlainConnection, link: IncomingLink | OutgoingLink) -> None:
        descriptors = []

        def register_descriptor(descriptor: int) -> None:
            descriptors.append(descriptor)
            self._registrations[descriptor] = registration
            self._epoll.register(descriptor, READ_EVENTS)

        def unregister_connection() -> None:
            for descriptor in descriptors:
                self._epoll.unregister(descriptor)
                del self._registrations[descriptor]

        reads = self._source_reads if isinstance(link, IncomingLink) else self._target_reads
        registration = _Registration(connection, connection.get_reader(), connection.FULL_READ_DIVISOR, link, reads)
        register_descriptor(connection.socket.fileno())
        connection.epoll, connection.close_callback = self._epoll, unregister_connection
        connection.register_descriptor, connection.splicer = register_descriptor, self._splicer

    def schedule_poll(self) -> None:
        self._request_count += 1
        if self._timer_time_s > self._next_poll_time_s and not self._is_closed:
            self._set_timer(self._next_poll_time_s)

    def close(self) -> None:
        self._is_closed = True
        self._set_watching(False)
        self._set_timer(math.inf)
        for registration in list(self._registrations.values()):
            registration.connection.close()
        self._epoll.close()
        self._splicer.close()

    def _handle_timer(self) -> None:
        self._timer, self._timer_time_s = None, math.inf
        self._poll_connections()

    def _poll_connections(self) -> None:
        now_s, overload = self._core.observe_time(), self._core.state.overload
        if now_s >= self._ticks.adjustment_time_s:
            self._ticks.adjust_tick(now_s, *read_scheduler_times_ns())
            overload.record_host_load(self._ticks.was_host_saturated, now_s)
            overload.record_cpu_time(time.thread_time() - self.deferrable_cpu_time_s, now_s)
            self._arena.release_idle_blocks(now_s)
        has_events = self._handle_events(now_s)
        if time.monotonic() > now_s + SUSPICION_TIMEOUT_S:  # The process was paused, and children may have left.
            self._handle_events(self._core.observe_time())
        deadline_s = self._core.process_events()
        # The CPU time since the previous poll includes the writes to viewers, which follow each poll.
        previous_cpu_time_s, self._cpu_time_s = self._cpu_time_s, time.thread_time()
        tick_s = self._ticks.compute_tick_s(max(time.monotonic() - now_s, self._cpu_time_s - previous_cpu_time_s))
        if tick_s > MIN_TICK_S and (self._core.is_awaiting_answer() or self._core.is_awaiting_tokens()):
            tick_s = MIN_TICK_S
        tick_s = self._ticks.extend_busy_tick_s(tick_s, self._cpu_time_s - previous_cpu_time_s)
        # A full socket holds only `UNSENT_DURATION_S` of its link's rate, so a long tick would cap that rate.
        links = self._core.state.active_outgoing_links
        if tick_s > EXTENDED_TICK_S and any(link.shaper.is_socket_limited(now_s) for link in links):
            tick_s = MIN_TICK_S
        is_ticking, request_count, self._request_count = False, self._request_count, 0
        if has_events or request_count:
            self._next_poll_time_s = max(self._next_poll_time_s, now_s - POLL_BURST_COUNT * tick_s) + tick_s
            is_ticking = self._next_poll_time_s > now_s or not self._is_watching
        self._set_watching(not is_ticking)
        if is_ticking:
            self._next_poll_time_s = now_s + tick_s
            if request_count >= MIN_BATCHED_FRAME_COUNT and self._is_origin():
                self._sleep_until_next_poll()
            else:
                self._set_timer(self._next_poll_time_s)
        elif (deadline_s := max(deadline_s, now_s + tick_s)) != self._timer_time_s:
            self._set_timer(deadline_s)

    def _is_origin(self) -> bool:
        plan = self._core.plan
        return plan.epoch is not None and plan.directory.nodes[plan.index].role == "origin"

    def _sleep_until_next_poll(self) -> None:
        """Frames that arrive meanwhile would wait for that poll anyway."""
        self._set_timer(math.inf)
        time.sleep(max(0.0, self._next_poll_time_s - time.monotonic()))
        self._timer, self._timer_time_s = self._loop.call_soon(self._poll_after_tasks), self._next_poll_time_s

    def _poll_after_tasks(self) -> None:
        """The event loop has read the publishers' sockets, and has queued the tasks that publish their frames."""
        self._timer = self._loop.call_soon(self._handle_timer)

    def _handle_events(self, now_s: float) -> bool:
        """Return whether any connection had an event."""
        events = self._epoll.poll(0)
        if not events:
            return False
        # All reads come first, because each system call displaces the interpreter from the CPU's caches.
        ended_registrations, links = self._read_connections(events, now_s), self._core.links
        try:
            links.incoming.receive_from_sources(self._source_reads, now_s)
        except LinkProtocolError as error:
            _logger.warning("link_protocol_error", error=str(error))
        self._source_reads.clear()
        for link, data, offset, end in self._target_reads:
            try:
                if link.shaper.connection is not None:  # Earlier data may have closed it.
                    links.outgoing.receive_from_target(link, data, offset, end, now_s)
            except LinkProtocolError as error:
                _logger.warning("link_protocol_error", error=str(error))
                links.outgoing.close_link(link)
        self._target_reads.clear()
        for registration in ended_registrations:
            if registration.connection.socket.fileno() >= 0:
                links.close_link(registration.link)
        return True

    def _read_connections(self, events: list[tuple[int, int]], now_s: float) -> list[_Registration]:
        """Read into the arena. Return the connections that have reached their end, or have an error."""
        arena, registrations, ended_registrations = self._arena, self._registrations, []
        max_read_count = len(events) * MAX_MEAN_READ_COUNT
        for descriptor, event_mask in events:  # A connection that may have more data is appended.
            registration, data, offset = registrations[descriptor], arena.view, arena.offset
            if event_mask & EPOLLOUT:
                registration.connection.handle_writable()
            free_space = data[offset:]
            try:
                size = registration.receive_into(free_space)
            except BlockingIOError:
                continue
            except OSError:
                size = 0
            if not size:
                ended_registrations.append(registration)
                continue
            registration.reads.append((registration.link, data, offset, offset + size))
            arena.take_data(size, now_s)
            # A short read has emptied the socket, but leaves the end of the stream unread. That must be seen at once,
            # because a closed link's reservation may be released.
            if (size * registration.full_read_divisor >= len(free_space) or event_mask & EPOLLRDHUP) and (
                len(events) < max_read_count
            ):
                events.append((descriptor, event_mask & EPOLLRDHUP))
        return ended_registrations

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
