"""A frontend's delivery of saved epochs to its nodes."""

import asyncio
import math
import time
from dataclasses import dataclass
from itertools import chain, islice

from msgspec.structs import replace

from relaytree.controller.frontend.update_builder import UpdateBuilder
from relaytree.controller.timing import BATCH_DELAY_S, TICK_INTERVAL_S
from relaytree.model.control_messages import (
    MAX_BROADCAST_NODE_COUNT,
    REPORT_INTERVAL_S,
    NodeMessage,
    ReportRequest,
    StartRequest,
)
from relaytree.model.credentials import SignedCredentials
from relaytree.model.lost_epochs import EpochSkip
from relaytree.model.plan_delta import PlanDelta, PlanDeltaError
from relaytree.model.reports import NodeReport
from relaytree.runtime.messages import MessageConnection, encode_message

# How long sending holds the event loop. Updates get as much time as the loop's other work took meanwhile: a
# repair epoch is due just when the nodes of a lost frontend arrive with their TLS handshakes.
_MIN_SEND_DURATION_S = BATCH_DELAY_S
_MAX_SEND_DURATION_S = 2 * TICK_INTERVAL_S
_MAX_PRIORITIZED_PATH_COUNT = 100
# A release takes several epochs in a row, and the primary frontend may be on the longer path. So up to this many
# waiting secondary sessions get those epochs at once too. More indicate an overload, which the copies would prolong.
MAX_DUPLICATED_UPDATE_COUNT = 16
# A paced update follows the session's previous update by this time, so at most one lies between two periodic reports.
PACED_UPDATE_INTERVAL_S = REPORT_INTERVAL_S / 2


@dataclass(eq=False, slots=True)
class NodeSession:
    connection: MessageConnection[NodeMessage]
    incarnation: int
    epoch: int | None  # The latest epoch that the node holds or was sent.
    last_message_time_s: float
    periodic_time_s: float = math.inf  # Of the latest periodic report or heartbeat.
    node: int | None = None  # None until a saved topology has the node's name.
    round_trip_s: float | None = None
    held_epoch: tuple[int, str] = (0, "")  # The epoch and the hash in the node's hello.
    has_received_update: bool = False
    sent_credentials: SignedCredentials | None = None
    is_secondary: bool = False  # As in `SessionRole`.
    changed_epoch: int = 0  # The latest epoch that affects the node.
    update_time_s: float = -math.inf  # Of the latest update, by `time.monotonic`.
    periodic_epoch: int = 0  # The frontend's epoch at the latest periodic report or heartbeat.
    awaited_epoch: int = 0  # As in the latest report.
    is_requesting_rate: bool = False  # The latest report asks for a higher limit of a link.


class Distributor:
    """Sends each node at most one update at a time, built when its connection can take it, so nothing queues here.

    In a large network, an epoch's delay depends on the node. *Paced* means at once, unless the session has had an
    update within `PACED_UPDATE_INTERVAL_S`. A node's *request* is a report or a heartbeat, which is answered anyway.

    | the node                                        | primary frontend  | secondary frontend                    |
    | ----------------------------------------------- | ----------------- | ------------------------------------- |
    | is affected by a fault or an operator's change  | at once           | at once, after the primary sessions   |
    | waits, or a viewer or the planner waits for it  | at once           | paced, except around a release        |
    | is affected otherwise                           | paced             | on request, if the primary has failed |
    | is not affected                                 | on request        | likewise                              |

    A starting node first waits for an epoch that the leader planned after the node's hello. That epoch is at least as
    new as any that an earlier process of the node adopted, and it names an origin's incarnation.

    A node that holds a lost epoch waits likewise, and keeps serving. The plan that survived has outdated demand.
    """

    def __init__(self) -> None:
        self.builder: UpdateBuilder | None = None
        self.skip = EpochSkip()  # The latest one up to `epoch`.
        self.signed_credentials: SignedCredentials | None = None
        self.sessions: dict[int, NodeSession] = {}
        self.waiting_nodes: set[int] = set()  # Nodes that retry something with each epoch.
        self.blocked_channels: dict[int, list[int]] = {}  # By waiting node.
        self.start_request = StartRequest(0, 0, {})
        self.sent_update_count = self.sent_snapshot_count = 0
        # For each starting node, the first request that covers it, and then the epoch that was granted.
        self._start_request_ids: dict[NodeSession, int] = {}
        self._start_epochs: dict[NodeSession, int] = {}
        self._next_request_id = 1
        self._is_request_outdated = False
        # Ordered sets.
        self._first_sessions: dict[NodeSession, None] = {}  # Paths of blocked pairs, which precede a long queue.
        self._urgent_sessions: dict[NodeSession, None] = {}
        self._paced_sessions: dict[NodeSession, None] = {}
        self._congested_sessions: dict[NodeSession, None] = {}
        self._has_work = asyncio.Event()
        self._is_release_awaited = False  # The latest epoch has `confirming_nodes`.

    @property
    def epoch(self) -> int:
        return 0 if self.builder is None else self.builder.plan.epoch

    def add_session(self, node: int, session: NodeSession) -> None:
        session.node, self.sessions[node] = node, session
        if session.epoch is None:
            self._request_start(session)
        else:
            session.connection.send(ReportRequest())
            self.schedule_updates([session])

    def remove_session(self, node: int) -> None:
        session = self.sessions.pop(node)
        self.waiting_nodes.discard(node)
        self.blocked_channels.pop(node, None)
        self._paced_sessions.pop(session, None)
        self._is_request_outdated |= self._start_request_ids.pop(session, None) is not None
        self._start_epochs.pop(session, None)

    def record_report(self, session: NodeSession, state: NodeReport) -> bool:
        """Record what the node waits for; return whether that includes a new epoch."""
        session.epoch, session.awaited_epoch = max(session.epoch or 0, state.epoch), state.awaited_epoch
        session.is_requesting_rate = bool(
            state.rate_requests or state.speculative_limits_kbps or state.excess_kbps or state.floor_kbps
        )
        if state.blocked_channels:
            self.blocked_channels[state.node] = state.blocked_channels
        else:
            self.blocked_channels.pop(state.node, None)
        is_waiting = bool(state.blocked_channels or state.suspected_sources or state.descriptors or state.is_draining)
        (self.waiting_nodes.add if is_waiting else self.waiting_nodes.discard)(state.node)
        return is_waiting

    def apply_delta(self, delta: PlanDelta, epoch_hash: str) -> None:
        """Take a saved epoch that is newer than `epoch`."""
        if self.builder is None:
            self.builder = UpdateBuilder(delta, epoch_hash)
            return
        if not delta.is_snapshot and delta.epoch != self.epoch + 1:
            raise PlanDeltaError(f"the delta of epoch {delta.epoch} does not follow epoch {self.epoch}")
        has_loss_changed = delta.lost_trunks is not None or not self._have_only_edges_returned(delta)
        affected_nodes = self.builder.apply_delta(delta, epoch_hash) & self.sessions.keys()
        for node in affected_nodes:
            self.sessions[node].changed_epoch = delta.epoch
        # Any join may depend on a loss.
        is_broadcast = has_loss_changed or len(self.builder.plan.topology.nodes) <= MAX_BROADCAST_NODE_COUNT
        urgent_nodes = None if is_broadcast else self.builder.urgent_nodes
        # Waiting nodes come last, so that their parents have the epoch when they retry.
        sessions = self._select_urgent_sessions(urgent_nodes) + [self.sessions[node] for node in self.waiting_nodes]
        if len(sessions) > MAX_BROADCAST_NODE_COUNT:
            pairs = ((channel, node) for node, channels in self.blocked_channels.items() for channel in channels[:2])
            paths = (self.builder.list_path(*pair) for pair in islice(pairs, _MAX_PRIORITIZED_PATH_COUNT))
            first_sessions = filter(None, map(self.sessions.get, chain(*paths)))
            self._first_sessions |= {each: None for each in first_sessions if not each.is_secondary}
        if is_broadcast:
            sessions += self.sessions.values()
        self.schedule_updates([*(each for each in sessions if not each.is_secondary), *self._start_epochs])
        paced_sessions = [each for each in sessions if each.is_secondary]
        was_release_awaited, self._is_release_awaited = self._is_release_awaited, bool(delta.confirming_nodes)
        is_releasing = was_release_awaited or self._is_release_awaited
        if urgent_nodes is None or (is_releasing and len(paced_sessions) <= MAX_DUPLICATED_UPDATE_COUNT):
            self.schedule_updates(paced_sessions)
            paced_sessions = []
        if urgent_nodes is not None:
            paced_sessions += [each for each in map(self.sessions.__getitem__, affected_nodes) if not each.is_secondary]
            self._paced_sessions |= dict.fromkeys(paced_sessions)
            self._schedule_paced_updates()

    def _select_urgent_sessions(self, urgent_nodes: set[int] | None) -> list[NodeSession]:
        """Return the sessions that lack an urgent change, also of an earlier epoch, without `waiting_nodes`."""
        return [
            session
            for node, session in self.sessions.items()
            if (
                session.awaited_epoch > (epoch := session.epoch or 0)
                or (
                    session.changed_epoch > epoch
                    and (urgent_nodes is None or node in urgent_nodes or session.is_requesting_rate)
                )
            )
            and node not in self.waiting_nodes
        ]

    def _schedule_paced_updates(self) -> None:
        max_time_s = time.monotonic() - PACED_UPDATE_INTERVAL_S
        due_sessions = [session for session in self._paced_sessions if session.update_time_s <= max_time_s]
        for session in due_sessions:
            del self._paced_sessions[session]
        self.schedule_updates(due_sessions)

    def set_role(self, session: NodeSession, is_secondary: bool) -> None:
        session.is_secondary = is_secondary
        if not is_secondary and session.node is not None:
            self.schedule_updates([session])  # The previous primary frontend may have failed.

    def _have_only_edges_returned(self, delta: PlanDelta) -> bool:
        """The edges of a site return over many epochs, and the routes without them still work."""
        assert self.builder is not None
        old_nodes, nodes = self.builder.plan.lost_nodes, self.builder.plan.topology.nodes
        new_nodes = old_nodes if delta.lost_nodes is None else delta.lost_nodes
        return new_nodes <= old_nodes and all(nodes[node].role == "edge" for node in old_nodes - new_nodes)

    def grant_start(self, request_id: int, epoch: int) -> None:
        granted_sessions = [session for session, first_id in self._start_request_ids.items() if first_id <= request_id]
        for session in granted_sessions:
            del self._start_request_ids[session]
            self._start_epochs[session] = epoch
        self.schedule_updates(granted_sessions)

    def update_start_request(self) -> bool:
        """Set `start_request` to cover every waiting node; return whether the planners need the new one."""
        is_request_complete = self.start_request.node_count > 0 and not self._start_request_ids
        if not self._is_request_outdated and not is_request_complete:
            return False
        origin_incarnations = {
            session.node: session.incarnation
            for session in self._start_request_ids
            if session.node is not None and session.connection.peer.role == "origin"
        }
        self.start_request = StartRequest(self._next_request_id, len(self._start_request_ids), origin_incarnations)
        self.start_request.requires_demand = any(session.epoch is not None for session in self._start_request_ids)
        self._next_request_id += 1
        self._is_request_outdated = False
        return True

    def handle_tick(self) -> None:
        self._schedule_paced_updates()
        congested_sessions, self._congested_sessions = self._congested_sessions, {}
        self.schedule_updates(list(congested_sessions))

    async def run(self) -> None:
        sessions = self._urgent_sessions
        while True:
            await self._has_work.wait()
            duration_s = _MIN_SEND_DURATION_S
            while sessions:
                end_time_s = time.monotonic() + duration_s
                while sessions and time.monotonic() < end_time_s:
                    queue = self._first_sessions or sessions
                    del queue[session := next(iter(queue))]
                    if encoded_update := self._take_update(session):
                        session.connection.send_encoded(encoded_update)
                yield_time_s = time.monotonic()
                await asyncio.sleep(0)
                duration_s = min(max(time.monotonic() - yield_time_s, _MIN_SEND_DURATION_S), _MAX_SEND_DURATION_S)
            self._has_work.clear()

    def answer_request(self, session: NodeSession, encoded_acknowledgement: bytes, is_periodic: bool = False) -> None:
        """Send the acknowledgement in one write with the node's update, which must not overtake the urgent ones."""
        expected_epoch = self.epoch
        if is_periodic:
            previous_epoch, session.periodic_epoch = session.periodic_epoch, expected_epoch
            if session.is_secondary and session not in self._paced_sessions:
                expected_epoch = previous_epoch  # The primary frontend has answered the previous request with that one.
        is_behind = session.node is not None and (session.epoch or 0) < expected_epoch
        if is_behind and self._urgent_sessions:
            self._urgent_sessions[session], is_behind = None, False
        session.connection.send_encoded((self._take_update(session) if is_behind else b"") + encoded_acknowledgement)

    def _request_start(self, session: NodeSession) -> None:
        self._start_request_ids[session] = self._next_request_id
        self._is_request_outdated = True

    def schedule_updates(self, sessions: list[NodeSession]) -> None:
        if sessions:
            self._urgent_sessions.update(dict.fromkeys(sessions))
            self._has_work.set()

    def _take_update(self, session: NodeSession) -> bytes:
        """Return the encoded messages that the caller must send now, if any."""
        assert self.builder is not None and session.node is not None
        self._paced_sessions.pop(session, None)
        if session.connection.is_closed or (session.epoch is not None and session.epoch >= self.epoch):
            return b""
        if session.connection.backlog_bytes:
            self._congested_sessions[session] = None
            return b""
        is_starting = session.epoch is None
        if (is_starting or self._has_lost_epoch(session)) and not self._complete_start(session):
            return b""
        self._start_epochs.pop(session, None)
        is_base_valid = session.has_received_update or not session.held_epoch[1]
        base_epoch = session.epoch if is_base_valid or self.builder.has_recent_epoch(*session.held_epoch) else None
        update = self.builder.create_update(session.node, base_epoch)
        if session.sent_credentials is not self.signed_credentials:
            update = replace(update, signed_credentials=self.signed_credentials)
            session.sent_credentials = self.signed_credentials
        session.epoch, session.has_received_update, session.update_time_s = update.epoch, True, time.monotonic()
        self.sent_update_count += 1
        self.sent_snapshot_count += update.base_epoch is None
        return encode_message(update) + (encode_message(ReportRequest()) if is_starting else b"")

    def _has_lost_epoch(self, session: NodeSession) -> bool:
        """Return whether the node's epoch is lost, or the one that named a running origin's incarnation."""
        if not self.skip.epoch:
            return False
        epoch = session.epoch or 0
        may_be_unnamed = epoch < self.skip.epoch or not session.has_received_update
        return self.skip.is_skipped(epoch) or (may_be_unnamed and self._is_unnamed_origin(session))

    def _is_unnamed_origin(self, session: NodeSession) -> bool:
        assert self.builder is not None and session.node is not None
        origin_start = self.builder.plan.origin_starts.get(session.node)
        is_named = origin_start is not None and origin_start.incarnation == session.incarnation
        return session.connection.peer.role == "origin" and not is_named

    def _complete_start(self, session: NodeSession) -> bool:
        if session not in self._start_epochs and session not in self._start_request_ids:
            self._request_start(session)
        if session not in self._start_epochs or self._start_epochs[session] > self.epoch:
            return False
        del self._start_epochs[session]
        if self._is_unnamed_origin(session):
            self._request_start(session)  # A delayed request for an earlier process replaced this one's.
            return False
        return True
