"""A node's connections to frontends: which frontends it uses, and when it replaces a connection.

A node keeps two connections and uses both at once, so the loss of one delays nothing and needs no fast heartbeat.
It prefers frontends in two different sites other than its own: its two paths to the leader then share no trunk.
Timeouts are short only while neither connection reaches a leader. See journal/control-connections.md.
If one of them is silent then, the node also asks its neighbors for a *tunnel*, which it uses until they work again.
In a large network, the first session that reaches a leader is the *primary* one. See journal/epoch-delivery.md.
"""

import asyncio
import itertools
import math
import random
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Protocol

import structlog

from relaytree.model.control_messages import (
    MAX_BROADCAST_NODE_COUNT,
    NODE_SILENCE_TIMEOUT_S,
    REPORT_INTERVAL_S,
    Acknowledgement,
    MessageToNode,
    SequencedReport,
    SessionRole,
)
from relaytree.model.neighbors import Neighbor
from relaytree.node.control.report_merging import merge_reports
from relaytree.runtime.config import Endpoint
from relaytree.runtime.messages import MessageConnection, MessageError, encode_message

SHORT_RESPONSE_TIMEOUT_S = 0.5
SHORT_CONNECT_TIMEOUT_S = 0.7
LONG_TIMEOUT_S = NODE_SILENCE_TIMEOUT_S
# Slow answers mean overload, which reconnections would worsen. Short timeouts therefore grow by this multiple of the
# recent maximum of the response time, which decays with each answer.
RESPONSE_TIME_MULTIPLE = 4
RESPONSE_TIME_DECAY = 0.8
MAX_RESPONSE_TIME_S = LONG_TIMEOUT_S / RESPONSE_TIME_MULTIPLE
# A frontend that is saturated by handshakes completes none if nodes abandon and repeat them. So while a node starts, an
# attempt that fails slowly doubles the next one's timeout, and slot 1 pauses for up to that time.
MAX_CONNECT_TIMEOUT_S = 20.0
RESPONSE_CHECK_INTERVAL_S = 0.1
MIN_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 0.4
# While its other connection works, a node spreads its reconnection so that the cluster makes this many per second.
RECONNECTIONS_PER_S = 1000
# A node whose frontends all lack a leader tries another frontend at an interval that doubles between these values.
MIN_ROTATION_INTERVAL_S = 1.0
MAX_ROTATION_INTERVAL_S = 30.0
# A node that fell back to a frontend in its own site tries the preferred ones again after this time.
FALLBACK_DURATION_S = 5.0
# A starting node waits this long for its first epoch, because a second connection would fetch a second snapshot.
SECOND_CONNECTION_DELAY_S = 0.4
_TIMER_RESOLUTION_S = 0.002
# An event loop runs its timers before it reads. So after a wait for a CPU, the first check misses answers that arrived.
_SILENT_CHECK_COUNT = 2

Connect = Callable[[Endpoint, float], Awaitable[MessageConnection[MessageToNode]]]
# It returns how long other processes of the host can delay a message, from a sample of at most the given age.
MeasureHostDelay = Callable[[float], float]
OpenTunnel = Callable[[float, bool], Awaitable[tuple[MessageConnection[MessageToNode], Neighbor]]]
Route = Endpoint | Neighbor  # The next hop of a session.

_logger = structlog.get_logger()


class Session:
    def __init__(self, connection: MessageConnection[MessageToNode], route: Route) -> None:
        self.connection, self.route = connection, route
        self.has_leader = False
        self.is_cut_off = self.is_throttled = False  # As in `Acknowledgement`.
        self.is_rotated = False  # It works, and ends so that another frontend is tried.
        self.is_reporting = False  # The frontend asked for reports.
        self.is_secondary = False  # As in the latest `SessionRole`.
        self.deferred_report: SequencedReport | None = None  # The merged reports that only the primary session has.
        self.request_times_s: deque[float] = deque()  # Of the unacknowledged requests.
        # While the frontend is behind, the reports are merged until it has acknowledged this many more requests.
        self.waiting_report: SequencedReport | None = None
        self.awaited_request_count = 0
        self.response_timer: asyncio.TimerHandle | None = None
        self.missed_check_count = 0  # The checks that have found the oldest request overdue.
        self.last_response_time_s, self.min_response_time_s = math.inf, math.inf
        self.progress_time_s = -math.inf  # Of the latest part of a large message, behind which acknowledgements wait.
        connection.progress_callback = self._record_progress

    def _record_progress(self) -> None:
        self.progress_time_s = asyncio.get_running_loop().time()

    def get_waiting_time_s(self, now_s: float) -> float:
        return now_s - self.request_times_s[0] if self.request_times_s else 0.0

    def cancel_response_timer(self) -> None:
        if self.response_timer is not None:
            self.response_timer.cancel()
            self.response_timer = None


class SessionListener(Protocol):
    def handle_connection(self, session: Session) -> None: ...

    def handle_message(self, session: Session, message: MessageToNode) -> None: ...

    def get_node_count(self) -> int:
        """Return the size of the cluster, or 0 until the node has adopted an epoch."""


class SessionPool:
    """Two *slots*, each of which holds a session or tries to open one, and the tunnel."""

    def __init__(
        self,
        name: str,
        site: str,
        frontends: list[Endpoint],
        connect: Connect,
        listener: SessionListener,
        open_tunnel: OpenTunnel | None = None,
    ) -> None:
        self._avoided_site = site if len({frontend.site for frontend in frontends} - {site}) >= 2 else None
        self._random = random.Random(name)
        self._frontends = self._random.sample(frontends, len(frontends))
        self._connect, self._listener = connect, listener
        self._loop = asyncio.get_running_loop()
        self._sessions: list[Session | None] = [None, None]
        self._endpoints: list[Endpoint | None] = [None, None]
        self._rotation_interval_s = MIN_ROTATION_INTERVAL_S
        self._rotation_time_s: float | None = None
        self._response_time_s = 0.0
        self.measure_host_delay: MeasureHostDelay = lambda _max_age_s: 0.0
        self.host_delay_s = 0.0
        self._long_connect_timeouts_s = [LONG_TIMEOUT_S, LONG_TIMEOUT_S]
        self._has_epoch = asyncio.Event()
        self._open_tunnel = open_tunnel
        self._tunnels: list[Session] = []  # Also the session of `_run_local_session`.
        self._opening_task: asyncio.Task[None] | None = None  # Of the next tunnel.
        self._is_tunnel_required = asyncio.Event()
        self._is_cut_off = True  # No frontend of a preferred site answers directly.
        self._route_requests: dict[asyncio.Future[Route], str] = {}  # With the site that each excludes.
        # Those that no frontend of a preferred site has answered since their last failure.
        self._failed_slots = set(range(min(len(frontends), len(self._sessions))))
        self._timed_out_frontends: set[Route] = set()

    @property
    def has_tunnel(self) -> bool:
        return bool(self._tunnels)

    @property
    def ping_timeout_s(self) -> float:
        return self._extend_timeout(RESPONSE_CHECK_INTERVAL_S)

    def get_silent_sites(self) -> set[str]:
        """Return the sites of the frontends that have stopped answering on direct connections."""
        routes = [each.route for each in self._sessions if each is not None and not self._is_answering(each)]
        return {route.site for route in (*routes, *self._timed_out_frontends)}

    def get_sessions(self) -> list[Session]:
        return [session for session in (*self._sessions, *self._tunnels) if session is not None]

    def has_responsive_leader(self) -> bool:
        """A session stays open for several seconds after its path is cut."""
        return any(session.has_leader and self._is_responsive(session) for session in self.get_sessions())

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_slot(0))
            if local_frontends := [each for each in self._frontends if each.site == self._avoided_site]:
                tasks.create_task(self._run_local_session(local_frontends))
            with suppress(TimeoutError):
                async with asyncio.timeout(SECOND_CONNECTION_DELAY_S):
                    await self._has_epoch.wait()
            if len(self._frontends) > 1:
                tasks.create_task(self._run_slot(1))
            if self._open_tunnel is not None:
                tasks.create_task(self._open_tunnels(self._open_tunnel, tasks))

    def send_request(self, session: Session, encoded_message: bytes) -> None:
        """Send a message that the frontend acknowledges."""
        session.connection.send_encoded(encoded_message)
        session.request_times_s.append(self._loop.time())
        if session.response_timer is None:
            self._start_response_timer(session, self._get_answer_timeout_s() + _TIMER_RESOLUTION_S)

    def send_report(self, session: Session, report: SequencedReport, encoded_report: bytes) -> None:
        """Send `report`, or keep it while the frontend is behind by `REPORT_INTERVAL_S`. A later one replaces it."""
        if session.deferred_report is not None:
            report, session.deferred_report = merge_reports(session.deferred_report, report), None
            encoded_report = encode_message(report)
        if session.waiting_report is not None:
            session.waiting_report = merge_reports(session.waiting_report, report)
        elif session.get_waiting_time_s(self._loop.time()) > REPORT_INTERVAL_S:
            session.waiting_report, session.awaited_request_count = report, len(session.request_times_s)
        else:
            self.send_request(session, encoded_report)

    def defer_report(self, session: Session, report: SequencedReport) -> None:
        """Keep `report` until the secondary `session` gets a later one, or ceases to be secondary."""
        previous = session.deferred_report
        session.deferred_report = report if previous is None else merge_reports(previous, report)

    def _update_roles(self) -> None:
        if self._listener.get_node_count() <= MAX_BROADCAST_NODE_COUNT:
            primary = None
        else:
            sessions = (each for each in self.get_sessions() if each.is_reporting and each.has_leader)
            primary = next(filter(self._is_answering, sessions), None)
        for session in self.get_sessions():
            if (is_secondary := primary not in (None, session)) != session.is_secondary:
                session.is_secondary = is_secondary
                session.connection.send(SessionRole(is_secondary))
                if (report := session.deferred_report) is not None:
                    session.deferred_report = None
                    self.send_report(session, report, encode_message(report))

    @contextmanager
    def request_route(self, excluded_site: str) -> Iterator[asyncio.Future[Route]]:
        """Yield the route of the next acknowledgement from a frontend that has a leader, outside `excluded_site`."""
        request: asyncio.Future[Route] = self._loop.create_future()
        self._route_requests[request] = excluded_site
        try:
            yield request
        finally:
            del self._route_requests[request]

    async def _open_tunnels(self, open_tunnel: OpenTunnel, session_tasks: asyncio.TaskGroup) -> None:
        async def open_next_tunnel() -> None:
            timeout_s = self._extend_timeout(SHORT_CONNECT_TIMEOUT_S)
            try:
                timeout_s = timeout_s if self._has_epoch.is_set() else MAX_CONNECT_TIMEOUT_S
                session = Session(*await open_tunnel(timeout_s, self._is_cut_off))
            except OSError as error:
                _logger.debug("tunnel_unavailable", error=str(error))
            else:
                _logger.info("tunnel_opened", neighbor=session.route.name, frontend=session.connection.peer.name)
                session.has_leader = True  # As the neighbor has just heard.
                self._tunnels.append(session)
                self._listener.handle_connection(session)
                session_tasks.create_task(self._run_tunnel(session))

        while True:
            await asyncio.sleep(MIN_RETRY_DELAY_S)
            self._update_tunnel_requirement()
            while not self._is_tunnel_required.is_set():
                await self._is_tunnel_required.wait()
            async with asyncio.TaskGroup() as tasks:
                self._opening_task = tasks.create_task(open_next_tunnel())

    async def _run_local_session(self, frontends: list[Endpoint]) -> None:
        """Get the first epoch from one of `frontends`, in the node's own site, if the slots reach no leader.

        The slots of a starting node have long timeouts, and tunnels exclude that site. It ends as a tunnel does.
        """
        delay_s = RESPONSE_CHECK_INTERVAL_S
        for endpoint in itertools.cycle(frontends):
            await asyncio.sleep(delay_s)
            if self._has_epoch.is_set():
                return
            if endpoint not in self._endpoints and not (self.has_responsive_leader() or self._is_loading_snapshot()):
                delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
                with suppress(OSError):
                    session = Session(await self._connect(endpoint, MAX_CONNECT_TIMEOUT_S), endpoint)
                    self._tunnels.append(session)
                    self._listener.handle_connection(session)
                    await self._run_tunnel(session)

    async def _run_tunnel(self, session: Session) -> None:
        with suppress(OSError):
            await self._receive_messages(session, lambda: False)
        self._tunnels.remove(session)
        self._update_roles()
        self._update_tunnel_requirement()

    def _update_tunnel_requirement(self) -> None:
        """A tunnel helps only against a failed path. Without a leader, every node would otherwise ask for one.

        A frontend of the node's own site is no route: the cuts that silence the others affect it too.
        """
        sessions = self.get_sessions()
        answering = [each for each in sessions if self._is_answering(each) and not each.is_cut_off]
        direct = [each for each in answering if each not in self._tunnels and each.route.site != self._avoided_site]
        if any(each.has_leader for each in direct):
            for tunnel in self._tunnels:
                tunnel.connection.close()
        has_route = any(each.has_leader for each in answering if each in direct or isinstance(each.route, Neighbor))
        has_failed_path = bool(self._failed_slots) or answering != sessions
        is_required = not has_route and has_failed_path and not self._is_loading_snapshot()
        was_cut_off, self._is_cut_off = self._is_cut_off, not direct
        (self._is_tunnel_required.set if is_required else self._is_tunnel_required.clear)()
        if self._opening_task is not None and (not is_required or (self._is_cut_off and not was_cut_off)):
            self._opening_task.cancel()

    def _is_loading_snapshot(self) -> bool:
        """Return whether the first epoch is arriving, which delays the acknowledgements on a slow path.

        A further route would cancel that transfer, because a frontend keeps one session per node.
        """
        return not self._has_epoch.is_set() and any(
            session.has_leader and session.request_times_s and session.connection.has_recent_data(REPORT_INTERVAL_S)
            for session in self.get_sessions()
        )

    def _is_answering(self, session: Session) -> bool:
        """A stricter `_is_responsive`. Asking for a tunnel can start early, because it closes no connection."""
        return session.missed_check_count < _SILENT_CHECK_COUNT

    def _get_answer_timeout_s(self) -> float:
        return max(RESPONSE_CHECK_INTERVAL_S + self.host_delay_s, self.ping_timeout_s / 2)

    async def _run_slot(self, slot: int) -> None:
        retry_delay_s = MIN_RETRY_DELAY_S
        for endpoint in self._iterate_frontends(slot):
            self._endpoints[slot], start_time_s = endpoint, self._loop.time()
            try:
                await self._run_session(slot, endpoint)
            except OSError as error:
                self._failed_slots.add(slot)
                self._update_tunnel_requirement()
                _logger.debug("frontend_unavailable", frontend=endpoint.name, error=str(error))
            self._endpoints[slot] = None
            if self._loop.time() - start_time_s > MAX_RETRY_DELAY_S:
                retry_delay_s = MIN_RETRY_DELAY_S
            delay_s, retry_delay_s = retry_delay_s, min(2 * retry_delay_s, MAX_RETRY_DELAY_S)
            delay_s += RESPONSE_TIME_MULTIPLE * self.host_delay_s
            if self._reaches_leader(1 - slot):
                delay_s = max(4 * delay_s, self._listener.get_node_count() / RECONNECTIONS_PER_S)
            if slot == 1 and not self._has_epoch.is_set() and self._long_connect_timeouts_s[slot] > LONG_TIMEOUT_S:
                with suppress(TimeoutError):
                    async with asyncio.timeout(self._random.uniform(0, self._long_connect_timeouts_s[slot])):
                        await self._has_epoch.wait()
            await asyncio.sleep(self._random.uniform(0, delay_s))

    def _iterate_frontends(self, slot: int) -> Iterator[Endpoint]:
        """Yield the frontends in rounds, in the order of preference and without the other slot's."""
        previous = None
        while True:
            other = self._endpoints[1 - slot]
            ranks = {
                endpoint: (
                    endpoint == previous,
                    other is not None and endpoint.site == other.site,
                    endpoint.site == self._avoided_site,
                )
                for endpoint in self._frontends
            }
            for endpoint in sorted(ranks, key=ranks.__getitem__):
                if endpoint != self._endpoints[1 - slot]:
                    previous = endpoint
                    yield endpoint

    async def _open_connection(self, slot: int, endpoint: Endpoint) -> MessageConnection[MessageToNode]:
        if self._has_short_timeouts(slot):
            return await self._connect(endpoint, self._extend_timeout(SHORT_CONNECT_TIMEOUT_S))
        timeout_s, start_time_s = self._long_connect_timeouts_s[slot], self._loop.time()
        self._long_connect_timeouts_s[slot] = LONG_TIMEOUT_S
        try:
            return await self._connect(endpoint, timeout_s)
        except OSError:
            if not self._has_epoch.is_set() and self._loop.time() - start_time_s > LONG_TIMEOUT_S / 2:
                self._long_connect_timeouts_s[slot] = min(2 * timeout_s, MAX_CONNECT_TIMEOUT_S)
            raise

    async def _run_session(self, slot: int, endpoint: Endpoint) -> None:
        session = self._sessions[slot] = Session(await self._open_connection(slot, endpoint), endpoint)
        end_time_s = self._loop.time() + FALLBACK_DURATION_S if endpoint.site == self._avoided_site else math.inf
        try:
            self._listener.handle_connection(session)
            await self._receive_messages(
                session,
                lambda: session.is_rotated or (self._loop.time() >= end_time_s and self._reaches_leader(1 - slot)),
            )
        finally:
            self._sessions[slot] = None
            self._update_roles()

    async def _receive_messages(self, session: Session, is_obsolete: Callable[[], bool]) -> None:
        def handle_message(message: MessageToNode) -> bool:
            if isinstance(message, Acknowledgement):
                self._handle_acknowledgement(session, message)
            else:
                self._listener.handle_message(session, message)
                if self._listener.get_node_count():
                    self._has_epoch.set()
            return is_obsolete()

        try:
            await session.connection.dispatch_messages(handle_message)
        finally:
            session.cancel_response_timer()
            session.connection.progress_callback = None  # Ends the reference cycle.
            session.connection.close()

    def _handle_acknowledgement(self, session: Session, acknowledgement: Acknowledgement) -> None:
        if not session.request_times_s:
            raise MessageError("an acknowledgement answers no request")
        self._record_response_time(session, self._loop.time() - session.request_times_s.popleft())
        if session.get_waiting_time_s(self._loop.time()) < self._get_answer_timeout_s():
            session.missed_check_count = 0
        if not session.request_times_s:
            session.cancel_response_timer()
        if session.waiting_report is not None:
            session.awaited_request_count -= 1
            if not session.awaited_request_count:
                self.send_request(session, encode_message(session.waiting_report))
                session.waiting_report = None
        session.has_leader, session.is_cut_off = acknowledgement.has_leader, acknowledgement.is_cut_off
        session.is_throttled = acknowledgement.is_throttled
        for request, excluded_site in self._route_requests.items():
            is_excluded = isinstance(session.route, Endpoint) and session.route.site == excluded_site
            if session.has_leader and not is_excluded and not request.done():
                request.set_result(session.route)
        if session not in self._tunnels:
            self._timed_out_frontends.discard(session.route)
            if session.route.site != self._avoided_site:
                self._failed_slots.discard(self._sessions.index(session))
            self._rotate_if_leaderless(session)
        self._update_roles()
        self._update_tunnel_requirement()

    def _record_response_time(self, session: Session, response_time_s: float) -> None:
        """An answer counts as slower than its session's best only as far as the other sessions are slow too."""
        session.last_response_time_s, now_s = response_time_s, self._loop.time()
        self.host_delay_s = self.measure_host_delay(2 * REPORT_INTERVAL_S)
        session.min_response_time_s = min(session.min_response_time_s, response_time_s)
        times_s = (max(each.last_response_time_s, each.get_waiting_time_s(now_s)) for each in self.get_sessions())
        sample_s = min(max(min(times_s), session.min_response_time_s), MAX_RESPONSE_TIME_S)
        self._response_time_s = max(sample_s, self._response_time_s * RESPONSE_TIME_DECAY)

    def _start_response_timer(self, session: Session, delay_s: float) -> None:
        due_time_s = self._loop.time() + delay_s
        session.response_timer = self._loop.call_at(due_time_s, self._check_response, session, due_time_s)

    def _check_response(self, session: Session, due_time_s: float) -> None:
        now_s = self._loop.time()
        self.host_delay_s = self.measure_host_delay(RESPONSE_CHECK_INTERVAL_S)
        is_short = session in self._tunnels or self._has_short_timeouts(self._sessions.index(session))
        timeout_s = self._extend_timeout(SHORT_RESPONSE_TIMEOUT_S) if is_short else LONG_TIMEOUT_S
        lateness_s = max(0.0, now_s - due_time_s)
        if session.get_waiting_time_s(now_s) >= self._get_answer_timeout_s():
            session.missed_check_count += 1
        # On a saturated host, the request and its answer have probably waited for as long as this timer.
        is_first_miss = session.missed_check_count == 1
        delay_s = _TIMER_RESOLUTION_S + RESPONSE_TIME_MULTIPLE * lateness_s if is_first_miss else math.inf
        self._start_response_timer(session, min(delay_s, RESPONSE_CHECK_INTERVAL_S))
        if lateness_s < RESPONSE_CHECK_INTERVAL_S:  # After a stall, the answer may be waiting to be read.
            self._update_roles()
            self._update_tunnel_requirement()
            is_overdue = min(session.get_waiting_time_s(now_s), now_s - session.progress_time_s) >= timeout_s
            if is_overdue and (is_short or not session.connection.has_recent_data(timeout_s)):
                if session not in self._tunnels:
                    self._timed_out_frontends.add(session.route)
                session.connection.close()

    def _extend_timeout(self, timeout_s: float) -> float:
        return min(timeout_s + RESPONSE_TIME_MULTIPLE * self._response_time_s + 2 * self.host_delay_s, LONG_TIMEOUT_S)

    def _is_responsive(self, session: Session | None) -> bool:
        timeout_s = self._extend_timeout(SHORT_RESPONSE_TIMEOUT_S) / 2
        return session is not None and session.get_waiting_time_s(self._loop.time()) < timeout_s

    def _has_short_timeouts(self, slot: int) -> bool:
        """While no frontend responds, slot 1 keeps long timeouts, so that overloaded frontends still make progress."""
        if len(self._frontends) == 1 or not self._has_epoch.is_set() or self._reaches_leader(1 - slot):
            return False
        return slot == 0 or self._is_responsive(self._sessions[0])

    def _reaches_leader(self, slot: int) -> bool:
        session = self._sessions[slot]
        return session is not None and session.has_leader and self._is_responsive(session)

    def _rotate_if_leaderless(self, session: Session) -> None:
        now_s = self._loop.time()
        if self._reaches_leader(0) or self._reaches_leader(1):
            self._rotation_time_s, self._rotation_interval_s = None, MIN_ROTATION_INTERVAL_S
        elif self._rotation_time_s is None:
            self._rotation_time_s = now_s + self._rotation_interval_s * self._random.uniform(1, 2)
        elif now_s >= self._rotation_time_s and len(self._frontends) > len(self.get_sessions()):
            self._rotation_time_s = None
            self._rotation_interval_s = min(2 * self._rotation_interval_s, MAX_ROTATION_INTERVAL_S)
            session.is_rotated = True
