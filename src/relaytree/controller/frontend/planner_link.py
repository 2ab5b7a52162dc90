"""A frontend's connection to one planner replica."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Protocol

import structlog

from relaytree.controller.clock import StallAwareClock
from relaytree.controller.frontend.report_window import ReportWindow
from relaytree.controller.timing import (
    CUT_OFF_TIMEOUT_S,
    FOLLOWER_FALLBACK_TIMEOUT_S,
    LEADER_SILENCE_TIMEOUT_S,
    PLANNER_CONNECT_TIMEOUT_S,
    PLANNER_SILENCE_TIMEOUT_S,
)
from relaytree.model.control_messages import (
    PLANNER_HEARTBEAT_INTERVAL_S,
    ConfirmationBatch,
    EntryChunk,
    ForwardedReport,
    FrontendState,
    PlannerHeartbeat,
    PlannerMessage,
    ProbeBatch,
    ReportAcknowledgement,
    StartGrant,
)
from relaytree.model.plan_delta import MAX_DECOMPRESSED_SIZE_BYTES, PlanDelta, PlanDeltaError, decode_delta
from relaytree.runtime.messages import MessageConnection, MessageError

MAX_BATCH_SIZE_BYTES = 256 << 10
_MIN_THREAD_DECODE_BYTES = 1 << 20

_logger = structlog.get_logger()


class PlannerLinkListener(Protocol):
    def get_epoch(self) -> int: ...

    def handle_planner_connection(self, link: "PlannerLink") -> None:
        """Queue the frontend's whole state on `link`."""

    def handle_delta(self, delta: PlanDelta, last_chunk: EntryChunk) -> None: ...

    def handle_planner_message(
        self, link: "PlannerLink", message: StartGrant | ProbeBatch | ConfirmationBatch
    ) -> None: ...


class PlannerLink:
    """Collects changes in `pending` and `reports`, and sends them in batches."""

    def __init__(
        self,
        name: str,
        connect: Callable[[float], Awaitable[MessageConnection[PlannerMessage]]],
        listener: PlannerLinkListener,
        clock: StallAwareClock,
    ) -> None:
        self.name = name
        self.connection: MessageConnection[PlannerMessage] | None = None
        self.pending, self.reports = FrontendState(0), ReportWindow()
        self.has_node_contact = self._requires_epochs = False
        self.topology_epoch = 0  # As in `FrontendState`.
        self._connect, self._listener, self._clock = connect, listener, clock
        self._is_leader = False
        self._last_message_time_s = self._next_heartbeat_time_s = 0.0
        self._leader_name: str | None = None  # As in the latest `PlannerHeartbeat`.

    def is_cut_off_leader(self, follower: "PlannerLink", now_s: float) -> bool:
        """Return whether this planner is silent although `follower` hears it lead."""
        min_time_s = max(self._last_message_time_s + CUT_OFF_TIMEOUT_S, now_s - CUT_OFF_TIMEOUT_S)
        return follower._leader_name == self.name and follower._last_message_time_s > min_time_s

    def is_leader(self, now_s: float) -> bool:
        return self._is_leader and now_s - self._last_message_time_s < LEADER_SILENCE_TIMEOUT_S

    def is_silent(self, now_s: float) -> bool:
        return self.connection is None or now_s - self._last_message_time_s > FOLLOWER_FALLBACK_TIMEOUT_S

    def is_following(self, leader: "PlannerLink") -> bool:
        return self._leader_name == leader.name

    def set_epochs_required(self, requires_epochs: bool) -> None:
        if requires_epochs != self._requires_epochs:
            self._requires_epochs = requires_epochs
            self.flush_pending()

    async def run(self) -> None:
        while True:
            try:
                await self._run_connection()
            except (MessageError, PlanDeltaError) as error:
                _logger.warning("planner_rejected", planner=self.name, error=str(error))
            except OSError as error:
                _logger.debug("planner_unavailable", planner=self.name, error=str(error))
            await asyncio.sleep(PLANNER_HEARTBEAT_INTERVAL_S)

    def handle_tick(self, now_s: float) -> None:
        is_overdue = now_s - self._last_message_time_s > PLANNER_SILENCE_TIMEOUT_S
        if (
            self.connection is not None
            and is_overdue
            and not self.connection.has_recent_data(PLANNER_SILENCE_TIMEOUT_S)
        ):
            self.connection.close()
        if now_s >= self._next_heartbeat_time_s:
            self.flush_pending()

    def flush_pending(self) -> None:
        state, self.pending = self.pending, FrontendState(0)
        state.reports = self.reports.take_reports()
        self._next_heartbeat_time_s = self._clock.get_time_s() + PLANNER_HEARTBEAT_INTERVAL_S
        if self.connection is not None:
            state.reports, *other_batches = _split_reports(state.reports)
            for message in (state, *(FrontendState(0, reports=reports) for reports in other_batches)):
                message.epoch, message.requires_epochs = self._listener.get_epoch(), self._requires_epochs
                message.has_node_contact, message.topology_epoch = self.has_node_contact, self.topology_epoch
                self.connection.send(message)

    async def _run_connection(self) -> None:
        connection = self.connection = await self._connect(PLANNER_CONNECT_TIMEOUT_S)
        connection.progress_callback = self._record_progress
        try:
            self._record_progress()
            self.pending, self.reports = FrontendState(0), ReportWindow()
            self._listener.handle_planner_connection(self)
            entry = bytearray()
            while True:
                message = await connection.receive()
                self._record_progress()
                if isinstance(message, PlannerHeartbeat):
                    self._is_leader, self._leader_name = message.is_leader, message.leader_name
                elif isinstance(message, EntryChunk):
                    await self._handle_chunk(entry, message)
                elif isinstance(message, ReportAcknowledgement):
                    self.reports.acknowledge_bytes(message.size_bytes)
                    self.flush_pending()
                else:
                    self._listener.handle_planner_message(self, message)
        finally:
            self.connection, self._is_leader, self._leader_name = None, False, None
            connection.close()

    def _record_progress(self) -> None:
        self._last_message_time_s = self._clock.get_time_s()

    async def _handle_chunk(self, entry: bytearray, chunk: EntryChunk) -> None:
        entry += chunk.data
        if len(entry) > MAX_DECOMPRESSED_SIZE_BYTES:
            raise MessageError(f"an entry exceeds {MAX_DECOMPRESSED_SIZE_BYTES} bytes")
        if chunk.epoch_hash is not None:
            data = bytes(entry)
            entry.clear()
            is_large = len(data) >= _MIN_THREAD_DECODE_BYTES
            delta = await asyncio.to_thread(decode_delta, data) if is_large else decode_delta(data)
            self._listener.handle_delta(delta, chunk)


def _split_reports(reports: list[ForwardedReport]) -> list[list[ForwardedReport]]:
    """Return at least one batch, each of about `MAX_BATCH_SIZE_BYTES` at most."""
    batches: list[list[ForwardedReport]] = [[]]
    size_bytes = 0
    for report in reports:
        if size_bytes > MAX_BATCH_SIZE_BYTES:
            batches.append([])
            size_bytes = 0
        batches[-1].append(report)
        size_bytes += len(report.data)
    return batches
