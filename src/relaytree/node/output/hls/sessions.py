"""An edge's HLS sessions. A session is one viewer of each channel that it fetches.

state     entered by                                          left by
open      the multivariant playlist, or a transfer            `SESSION_TIMEOUT_S` without a lease
unknown   (the other edge has it, or it has expired)          a transfer, if the other edge confirms it or has failed
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from relaytree.model.node_plan import NodePlan
from relaytree.model.records import LatePayload
from relaytree.model.refusal import Refusal
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.control.peers import PeerConnection, PeerService, SessionQuery
from relaytree.node.core.streams.ordering import Gap
from relaytree.node.interface import Buffer
from relaytree.node.output.hls.session_tokens import SessionClaims
from relaytree.node.output.steering import PROBE_TIMEOUT_S
from relaytree.node.workers.hls_messages import LEASE_DURATION_S

SESSION_TIMEOUT_S = 20.0
# A rendition is released once its session has fetched only others for this long.
RENDITION_TIMEOUT_S = 2 * LEASE_DURATION_S
# A session may fetch each channel's media at this multiple of real time, after a burst of several playlists.
MAX_FETCH_SPEED = 1.5
MAX_FETCH_BURST_S = 30.0
# Without the other edge's confirmation, a session is transferred only up to this age.
MAX_UNCONFIRMED_AGE_S = 24 * 3600.0
_RESTART_GRACE_S = 60.0  # For this long, a restarted edge takes the sessions of its previous process for open.
_MAX_CLOSED_SESSION_COUNT = 65_536
_answer_decoder = msgspec.msgpack.Decoder(bool)


class Hold:
    """One session's viewer of one channel. As a `Sink` it gets no output, and is closed when the edge sheds it."""

    def __init__(self, now_s: float) -> None:
        self.lease_time_s = now_s
        self.is_closed = False
        self.release: Callable[[], None] = lambda: None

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
    is_unconfirmed: bool = False  # It came from an edge that did not answer.
    holds: dict[int, Hold] = field(default_factory=dict)  # By channel.
    budgets: dict[int, TokenBucket] = field(default_factory=dict)  # In seconds of media, by channel.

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
        self._closed_ids: dict[bytes, None] = {}  # Of unconfirmed sessions, which their other edge cannot refuse.
        peers.handlers[SessionQuery] = self._answer_query

    def add_session(self, claims: SessionClaims, scope: str, is_steered: bool) -> Session:
        return self.sessions.setdefault(claims.session_id, Session(claims, scope, is_steered, time.monotonic()))

    async def transfer_session(self, claims: SessionClaims, scope: str) -> Session | None:
        """Open a session that this process does not have, unless it has expired."""
        edges = claims.first_edge, claims.second_edge
        if self._plan.index not in edges:
            return None
        is_open: bool | None = None
        if not self._may_be_of_previous_process(claims.start_time_s):
            is_open = await self._query_edge(edges[1 - edges.index(self._plan.index)], claims)
        if is_open is None:
            is_recent = time.time() < claims.start_time_s + MAX_UNCONFIRMED_AGE_S
            if not is_recent or claims.session_id in self._closed_ids:
                return None
        elif not is_open:
            return None
        session = self.add_session(claims, scope, is_steered=True)
        session.is_unconfirmed = is_open is None
        return session

    def release_idle_sessions(self, now_s: float) -> None:
        for session in list(self.sessions.values()):
            is_expired = now_s >= session.lease_time_s + SESSION_TIMEOUT_S
            min_time_s = session.lease_time_s - RENDITION_TIMEOUT_S
            for channel, hold in list(session.holds.items()):
                if is_expired or hold.is_closed or hold.lease_time_s < min_time_s:
                    session.release_channel(channel)
            if is_expired:
                del self.sessions[session.claims.session_id]
                if session.is_unconfirmed:
                    self._closed_ids[session.claims.session_id] = None
        while len(self._closed_ids) > _MAX_CLOSED_SESSION_COUNT:
            del self._closed_ids[next(iter(self._closed_ids))]

    def _may_be_of_previous_process(self, start_time_s: int) -> bool:
        """`start_time_s` is rounded down."""
        return start_time_s < self._start_wall_time_s - 1 and time.monotonic() < self._start_time_s + _RESTART_GRACE_S

    async def _query_edge(self, edge: int, claims: SessionClaims) -> bool | None:
        """Return whether `edge` has the session, or None if it cannot tell."""
        nodes = self._plan.directory.nodes
        if edge >= len(nodes) or (address := nodes[edge].address) is None:
            return False
        with contextlib.suppress(OSError):
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                query = SessionQuery(claims.session_id, claims.start_time_s)
                with contextlib.closing(await self._peers.send_request(nodes[edge].name, address, query)) as connection:
                    return await connection.receive_message(_answer_decoder)
        return None

    async def _answer_query(self, connection: PeerConnection, query: SessionQuery) -> None:
        is_open = query.session_id in self.sessions
        if is_open or not self._may_be_of_previous_process(query.start_time_s):
            connection.send_message(is_open)
