"""A planner replica's connection from one frontend. The leader sends it saved epochs and answers its start requests."""

import asyncio
from collections.abc import Callable

from relaytree.controller.clock import StallAwareClock
from relaytree.controller.planner.planning_loop import PlanningLoop
from relaytree.controller.planner.saved_epochs import SavedEntry, SavedEpochs
from relaytree.controller.timing import PLANNER_SILENCE_TIMEOUT_S, START_GRANT_INTERVAL_S, START_PLANNING_TIMEOUT_S
from relaytree.model.control_messages import (
    PLANNER_HEARTBEAT_INTERVAL_S,
    REPORT_WINDOW_SIZE_BYTES,
    ConfirmationBatch,
    EntryChunk,
    FrontendMessage,
    FrontendState,
    PlannerHeartbeat,
    ReportAcknowledgement,
    StartGrant,
    StartRequest,
)
from relaytree.model.credentials import SignedCredentials
from relaytree.runtime.messages import MessageConnection

CHUNK_SIZE_BYTES = 256 << 10

_MAX_NODE_RECONNECTION_S = 5.0


class FrontendPeer:
    """Entries are fetched when the connection can take them, so a slow frontend skips to a snapshot."""

    def __init__(
        self,
        connection: MessageConnection[FrontendMessage],
        saved: SavedEpochs,
        planning: PlanningLoop,
        clock: StallAwareClock,
    ) -> None:
        self.connection = connection
        self.epoch: int | None = None  # The latest epoch that the frontend holds or was sent.
        self.has_node_contact = False  # As in the latest `FrontendState`.
        self._saved, self._planning, self._clock = saved, planning, clock
        self._start_request: StartRequest | None = None
        self._confirmation_requests: dict[str, int] = {}
        self._has_confirmation_requests = asyncio.Event()
        self._requires_epochs = False
        self._sent_credentials: SignedCredentials | None = None
        self._last_message_time_s = self._connection_time_s = clock.get_time_s()
        self._next_heartbeat_time_s = 0.0
        self._may_send_entries, self._may_grant_start = asyncio.Event(), asyncio.Event()

    async def run(self, handle_state: Callable[[FrontendState], None]) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._send_entries())
                tasks.create_task(self._grant_starts())
                tasks.create_task(self._confirm_epochs())
                await self._receive_messages(handle_state)
        except* OSError as errors:
            raise errors.exceptions[0] from None

    def is_silent(self, timeout_s: float) -> bool:
        is_overdue = self._clock.get_time_s() - self._last_message_time_s > timeout_s
        return is_overdue and not self.connection.has_recent_data(timeout_s)

    def has_awaited_nodes(self) -> bool:
        """Return whether a running node that reaches the frontend would have reported by now."""
        return self._clock.get_time_s() > self._connection_time_s + _MAX_NODE_RECONNECTION_S

    def handle_tick(self, now_s: float, leader_name: str | None) -> None:
        if self.is_silent(PLANNER_SILENCE_TIMEOUT_S):
            self.connection.close()
        elif now_s >= self._next_heartbeat_time_s:
            self._next_heartbeat_time_s = now_s + PLANNER_HEARTBEAT_INTERVAL_S
            self.connection.send(PlannerHeartbeat(self._planning.is_leader, leader_name))

    def handle_leadership(self) -> None:
        self.connection.send(PlannerHeartbeat(self._planning.is_leader))
        self._may_send_entries.set()
        self._may_grant_start.set()

    def notify_saved_epoch(self) -> None:
        self._may_send_entries.set()

    async def _receive_messages(self, handle_state: Callable[[FrontendState], None]) -> None:
        unacknowledged_bytes = 0
        while True:
            message = await self.connection.receive()
            if self.connection.is_closed:
                raise ConnectionResetError("the connection was replaced")
            self._last_message_time_s = self._clock.get_time_s()
            if isinstance(message, StartRequest):
                self._start_request = message if message.node_count else None
                self._may_grant_start.set()
                continue
            self._requires_epochs, self.has_node_contact = message.requires_epochs, message.has_node_contact
            if self.epoch is None or message.requires_epochs:
                self._may_send_entries.set()
            self.epoch = max(self.epoch or 0, message.epoch)
            if message.confirmation_requests:
                self._confirmation_requests.update(message.confirmation_requests)
                self._has_confirmation_requests.set()
            handle_state(message)
            unacknowledged_bytes += sum(len(report.data) for report in message.reports)
            if unacknowledged_bytes >= REPORT_WINDOW_SIZE_BYTES // 4:
                self.connection.send(ReportAcknowledgement(unacknowledged_bytes))
                unacknowledged_bytes = 0
            await asyncio.sleep(0)  # A backlog of batches must not delay the epoch log's heartbeats.

    async def _send_entries(self) -> None:
        while True:
            await self._may_send_entries.wait()
            self._may_send_entries.clear()
            if (self._planning.is_leader or self._requires_epochs) and self.epoch is not None:
                for entry in await self._saved.get_entries_after(self.epoch):
                    await self._send_entry(entry)
                    self.epoch = max(self.epoch, entry.epoch)

    async def _send_entry(self, entry: SavedEntry) -> None:
        for offset in range(0, len(entry.data), CHUNK_SIZE_BYTES):
            is_last = offset + CHUNK_SIZE_BYTES >= len(entry.data)
            chunk = EntryChunk(entry.data[offset : offset + CHUNK_SIZE_BYTES])
            if is_last:
                chunk.epoch_hash, chunk.previous_hash, chunk.skip = entry.epoch_hash, entry.previous_hash, entry.skip
                if self._sent_credentials is not self._planning.signed_credentials:
                    chunk.signed_credentials = self._sent_credentials = self._planning.signed_credentials
            self.connection.send(chunk)
            if self.connection.is_closed:
                raise ConnectionResetError("the connection was closed")
            await self.connection.drain()
            if not is_last:
                await asyncio.sleep(0)

    async def _confirm_epochs(self) -> None:
        while await self._has_confirmation_requests.wait():
            self._has_confirmation_requests.clear()
            request_ids, self._confirmation_requests = self._confirmation_requests, {}
            if self._planning.is_leader and (epoch := await self._planning.confirm_epoch()):
                self.connection.send(ConfirmationBatch(request_ids, epoch))

    async def _grant_starts(self) -> None:
        while True:
            await self._may_grant_start.wait()
            self._may_grant_start.clear()
            while self._planning.is_leader and (request := self._start_request) is not None:
                if request.requires_demand:
                    await self._planning.wait_for_demand()
                    request = self._start_request or request
                try:
                    async with asyncio.timeout(None if request.requires_demand else START_PLANNING_TIMEOUT_S):
                        epoch = await self._planning.request_epoch(request.origin_incarnations)
                except TimeoutError:  # The frontend asks again for each origin that this epoch does not name.
                    epoch = await self._planning.confirm_epoch() or None
                if epoch is not None:
                    self.connection.send(StartGrant(request.request_id, epoch))
                    if self._start_request is request:
                        self._start_request = None
                await asyncio.sleep(START_GRANT_INTERVAL_S)
