"""An edge's HLS sessions. A session is one viewer of each channel that it fetches.

state     entered by                                          left by
open      the multivariant playlist, or a transfer            `SESSION_TIMEOUT_S` without a lease, or a revocation
unknown   (the other edge has it, or it has expired)          a transfer, if the other edge confirms it or has failed

A session that is open at both of its edges is *shared*. Each then also charges what the other one has served.
"""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from relaytree.model.node_plan import NodePlan
from relaytree.model.records import LatePayload
from relaytree.model.refusal import Refusal
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.control.peers import PeerConnection, PeerService, SessionQuery, SessionUsage
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.interface import Buffer
from relaytree.node.output.hls.session_tokens import SessionClaims
from relaytree.node.output.hls.streams import HlsStream
from relaytree.node.output.steering import PROBE_TIMEOUT_S
from relaytree.node.workers.hls_messages import LEASE_DURATION_S, PlayerPosition
from relaytree.runtime.tasks import start_task

SESSION_TIMEOUT_S = 20.0
# A rendition is released once its session has fetched only others for this many target durations.
_RENDITION_TIMEOUT_TARGET_COUNT = 2
# A session may fetch each channel's media at this multiple of real time, after a burst of several playlists.
MAX_FETCH_SPEED = 1.5
MAX_FETCH_BURST_S = 30.0
# Without the other edge's confirmation, a session is transferred only up to this age.
MAX_UNCONFIRMED_AGE_S = 24 * 3600.0
CHECK_INTERVAL_S = 1.0  # Of `SessionTable.release_idle_sessions`.
_RESTART_GRACE_S = 60.0  # For this long, a restarted edge takes the sessions of its previous process for open.
_MAX_CLOSED_SESSION_COUNT = 65_536
_MAX_USAGE_COUNT = 4096  # Of one message.
_answer_decoder, _ids_decoder = msgspec.msgpack.Decoder(bool), msgspec.msgpack.Decoder(list[bytes])
_Answer = TypeVar("_Answer")


class Hold:
    """One session's viewer of one channel. As a `Sink` it gets no output, and is closed when the edge sheds it."""

    stream: HlsStream

    def __init__(self, now_s: float) -> None:
        self.lease_time_s = now_s
        self.is_closed = False
        self.release: Callable[[], None] = lambda: None
        self.segment_index = 0  # Of the latest media that the session has fetched.
        self.prefetch_end_s = -math.inf  # Until then, the player may be reading the segment before that one.

    def get_position(self, now_s: float) -> PlayerPosition:
        return self.segment_index, now_s < self.prefetch_end_s

    def get_timeout_s(self) -> float:
        """ffmpeg loads the playlists of all renditions before any media, and each can wait at a cold edge."""
        if not self.segment_index:
            return SESSION_TIMEOUT_S
        return _RENDITION_TIMEOUT_TARGET_COUNT * (self.stream.packager.target_duration_s or LEASE_DURATION_S)

    def write_frame(self, frame: Buffer) -> None: ...

    def write_gap(self, gap: Gap, reason: str) -> None: ...

    def write_keepalive(self) -> None: ...

    def write_lateness(self, lateness: LatePayload) -> None: ...

    def close(self, refusal: Refusal) -> None:
        self.is_closed = True


@dataclass(eq=False)
class Session:
    claims: SessionClaims
    scope: str
    is_steered: bool
    lease_time_s: float
    is_unconfirmed: bool = False  # It came from an edge that did not answer, and has not confirmed it since.
    holds: dict[int, Hold] = field(default_factory=dict)  # By channel.
    budgets: dict[int, TokenBucket] = field(default_factory=dict)  # In seconds of media, by channel.
    unreported_s: dict[int, float] | None = None  # While it is shared: what this edge has served, by channel.
    start_index: int | None = None  # Of `select_position`, until `start_expiry_time_s`.
    start_expiry_time_s: float = -math.inf

    def select_position(self, hold: Hold, now_s: float) -> PlayerPosition:
        """Until its first media, the session starts each rendition at the segment of the first one that it fetches."""
        if any(each.segment_index for each in self.holds.values()):
            return hold.get_position(now_s)
        if self.start_index is None or now_s >= self.start_expiry_time_s:
            self.start_index = hold.stream.packager.find_start_index()
            self.start_expiry_time_s = now_s + LEASE_DURATION_S
        return -(self.start_index or 0), False

    def start_sharing(self, now_s: float) -> None:
        """The other edge also learns what the session has taken from its burst."""
        if self.unreported_s is None:
            budgets = self.budgets.items()
            self.unreported_s = {channel: budget.capacity - budget.refill_tokens(now_s) for channel, budget in budgets}

    def charge_local_media(self, channel: int, duration_s: float, now_s: float) -> bool:
        if self.unreported_s is not None and duration_s:
            self.unreported_s[channel] = self.unreported_s.get(channel, 0.0) + duration_s
        return self.charge_media(channel, duration_s, now_s)

    def charge_media(self, channel: int, duration_s: float, now_s: float) -> bool:
        """Return whether the session may fetch more of `channel`."""
        if (budget := self.budgets.get(channel)) is None:
            budget = self.budgets[channel] = TokenBucket(now_s, MAX_FETCH_BURST_S)
            budget.rate = MAX_FETCH_SPEED
        budget.consume_tokens(now_s, duration_s)
        return budget.tokens > 0

    def release_channel(self, channel: int) -> None:
        self.holds.pop(channel).release()


class SessionTable:
    def __init__(self, plan: NodePlan, peers: PeerService) -> None:
        self.sessions: dict[bytes, Session] = {}  # By id.
        self._plan, self._peers = plan, peers
        self._start_time_s, self._start_wall_time_s = time.monotonic(), time.time()
        self._check_time_s = self._start_time_s
        self._closed_ids: dict[bytes, None] = {}  # Of unconfirmed sessions, which their other edge cannot refuse.
        peers.handlers[SessionQuery] = self._answer_query
        peers.handlers[SessionUsage] = self._receive_usage

    def add_session(self, claims: SessionClaims, scope: str, is_steered: bool) -> Session:
        return self.sessions.setdefault(claims.session_id, Session(claims, scope, is_steered, time.monotonic()))

    async def transfer_session(self, claims: SessionClaims, scope: str) -> Session | None:
        """Open a session that this process does not have, unless it has expired."""
        if self._plan.index not in (claims.first_edge, claims.second_edge):
            return None
        is_open: bool | None = None
        if not self._may_be_of_previous_process(claims.start_time_s):
            query = SessionQuery(claims.session_id, claims.start_time_s)
            is_open = await self._ask_edge(self._get_other_edge(claims), query, _answer_decoder, False)
        if is_open is None:
            is_recent = time.time() < claims.start_time_s + MAX_UNCONFIRMED_AGE_S
            if not is_recent or claims.session_id in self._closed_ids:
                return None
        elif not is_open:
            return None
        session = self.add_session(claims, scope, is_steered=True)
        session.is_unconfirmed = is_open is None
        session.start_sharing(time.monotonic())
        return session

    def release_revoked_sessions(self, is_revoked: Callable[[bytes], bool]) -> None:
        for session in [session for session in self.sessions.values() if is_revoked(session.claims.credential_id)]:
            for channel in list(session.holds):
                session.release_channel(channel)
            del self.sessions[session.claims.session_id]

    def release_idle_sessions(self, now_s: float) -> None:
        """A pause of this process is no idle time. The latest request may have come at the end of a lease."""
        pause_s, self._check_time_s = now_s - self._check_time_s - 2 * CHECK_INTERVAL_S, now_s
        for session in list(self.sessions.values()):
            if pause_s > 0:
                session.lease_time_s = min(session.lease_time_s + pause_s, now_s)
                for hold in session.holds.values():
                    hold.lease_time_s = min(hold.lease_time_s + pause_s, now_s)
            is_expired = now_s >= session.lease_time_s + LEASE_DURATION_S + SESSION_TIMEOUT_S
            for channel, hold in list(session.holds.items()):
                idle_s = session.lease_time_s - hold.lease_time_s
                if is_expired or hold.is_closed or (idle_s > LEASE_DURATION_S and idle_s > hold.get_timeout_s()):
                    session.release_channel(channel)
            if is_expired:
                del self.sessions[session.claims.session_id]
                if session.is_unconfirmed:
                    self._closed_ids[session.claims.session_id] = None
        while len(self._closed_ids) > _MAX_CLOSED_SESSION_COUNT:
            del self._closed_ids[next(iter(self._closed_ids))]

    def report_usage(self) -> None:
        """Tell the other edges what the shared sessions have fetched here, in one message for each edge."""
        durations_s: defaultdict[int, list[tuple[bytes, int, float]]] = defaultdict(list)
        for session_id, session in self.sessions.items():
            if (
                session.unreported_s
                and len(items := durations_s[self._get_other_edge(session.claims)]) < _MAX_USAGE_COUNT
            ):
                items += [(session_id, *item) for item in session.unreported_s.items()]
                session.unreported_s = {}
        for edge, items in durations_s.items():
            start_task(self._send_usage(edge, SessionUsage(items)))

    async def _send_usage(self, edge: int, usage: SessionUsage) -> None:
        """Without an answer, it is repeated without the durations, which would add up during a partition."""
        session_ids = [session_id for session_id, _, _ in usage.durations_s]
        answer = await self._ask_edge(edge, usage, _ids_decoder, session_ids)
        unknown_ids = set(answer or ())
        for session_id, channel, _ in usage.durations_s:
            if (session := self.sessions.get(session_id)) is None or session.unreported_s is None:
                continue
            if answer is None:
                session.unreported_s.setdefault(channel, 0.0)
            elif session_id in unknown_ids:
                session.unreported_s = None  # If that edge opens it again, it reports first.
            else:
                session.is_unconfirmed = False

    async def _receive_usage(self, connection: PeerConnection, usage: SessionUsage) -> None:
        now_s, unknown_ids = time.monotonic(), []
        for session_id, channel, duration_s in usage.durations_s:
            if (session := self.sessions.get(session_id)) is None:
                unknown_ids.append(session_id)
                self._closed_ids.pop(session_id, None)  # It continues at the other edge.
            else:
                session.is_unconfirmed = False
                session.start_sharing(now_s)
                session.charge_media(channel, duration_s, now_s)
        connection.send_message(unknown_ids)

    def _get_other_edge(self, claims: SessionClaims) -> int:
        return claims.second_edge if claims.first_edge == self._plan.index else claims.first_edge

    def _may_be_of_previous_process(self, start_time_s: int) -> bool:
        """`start_time_s` is rounded down."""
        return start_time_s < self._start_wall_time_s - 1 and time.monotonic() < self._start_time_s + _RESTART_GRACE_S

    async def _ask_edge(
        self,
        edge: int,
        request: SessionQuery | SessionUsage,
        decoder: "msgspec.msgpack.Decoder[_Answer]",
        default: _Answer,
    ) -> _Answer | None:
        """Return the answer of `edge`, `default` if there is no such edge, or None if it does not answer."""
        nodes = self._plan.directory.nodes
        if edge >= len(nodes) or (address := nodes[edge].address) is None:
            return default
        with contextlib.suppress(OSError):
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                connection = await self._peers.send_request(nodes[edge].name, address, request)
                with contextlib.closing(connection):
                    return await connection.receive_message(decoder)
        return None

    async def _answer_query(self, connection: PeerConnection, query: SessionQuery) -> None:
        is_open = query.session_id in self.sessions
        if is_open or not self._may_be_of_previous_process(query.start_time_s):
            connection.send_message(is_open)
