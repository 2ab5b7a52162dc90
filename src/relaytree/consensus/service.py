"""A replica on asyncio: it connects the core to the network, the disk and the application."""

import asyncio
import math
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal, Protocol

import msgspec
import structlog

from relaytree.consensus.arrival_time import load_arrival_time_s, store_arrival_time
from relaytree.consensus.log import Entry, EpochRecord, Log, create_initial_snapshot
from relaytree.consensus.protocol import (
    EMPTY_BALLOT,
    Ballot,
    Heartbeat,
    Probe,
    ProbeReply,
    ReadReply,
    ReadRequest,
    ServiceMessage,
    Write,
)
from relaytree.consensus.replica import Replica
from relaytree.consensus.state import DurableState
from relaytree.consensus.storage import DamagedStorageError, Storage
from relaytree.consensus.timing import COMPACTION_DELAY_S, QUORUM_TIMEOUT_S, TICK_INTERVAL_S
from relaytree.consensus.transport import PROTOCOL, Transport
from relaytree.consensus.witness_file import MAX_WITNESS_LAG, WITNESS_INTERVAL_S, WitnessFile
from relaytree.consensus.witnesses import Witnesses
from relaytree.model.confirmation_messages import Confirmation, ConfirmationRequest
from relaytree.model.credentials import Credential
from relaytree.model.errors import InputError, unwrap_expected_errors
from relaytree.model.lost_epochs import EpochLoss
from relaytree.runtime.config import ProcessOptions, get_process_directory, load_config
from relaytree.runtime.confirmations import EpochConfirmations
from relaytree.runtime.logs import EventLog
from relaytree.runtime.messages import Handler, MessageProtocol

STORAGE_RETRY_DELAY_S = 1.0
# A snapshot is taken when the entries after the last one exceed its size and MIN_COMPACTED_BYTES, or MAX_ENTRY_COUNT.
MIN_COMPACTED_BYTES = 1 << 20
MAX_ENTRY_COUNT = 500

_logger = structlog.get_logger()


class Application(Protocol):
    """Receives saved epochs only, in order, one call at a time, on the leader and on followers."""

    async def apply_entry(self, entry: Entry) -> None: ...

    async def load_snapshot(self, epoch: int, epoch_hash: str, data: bytes) -> None:
        """Replace the whole state. After a skip entry, `epoch` is higher than when `data` was created."""

    async def create_snapshot(self) -> bytes:
        """Capture the state before the first suspension. Later calls do not wait for the encoding.

        If the log begins with a skip entry, this is called before any entry is applied.
        """

    def is_ready_to_lead(self) -> bool:
        """While this is False, the replica stands for election later than the others."""

    def has_frontend_contact(self) -> bool:
        """While this is False, a leader yields to a follower for which it is True."""

    async def handle_leadership(self, is_leader: bool) -> None:
        """Leadership starts after every earlier epoch is applied. This call must not wait for a proposal."""


class PeerStatus(msgspec.Struct, frozen=True):
    name: str
    stored_epoch: int | None
    is_recovering: bool
    silence_s: float
    is_disk_stalled: bool

    @property
    def is_healthy(self) -> bool:
        return self.silence_s < QUORUM_TIMEOUT_S and not (self.is_recovering or self.is_disk_stalled)


class ReplicaStatus(msgspec.Struct, frozen=True):
    role: Literal["leader", "follower", "recovering"]
    saved_epoch: int | None  # None while the replica recovers, because its disk may be old.
    epoch_hash: str | None
    leader_name: str | None
    replicas: list[PeerStatus]  # On the leader only.


class ReplicaService:
    def __init__(
        self,
        options: ProcessOptions,
        data_directory: Path,
        is_first_start: bool,
        application: Application,
        event_log: EventLog,
    ) -> None:
        config = load_config(options.config_directory)
        self._names = [planner.name for planner in config.planners]
        self._index, self._creation_time_s = self._names.index(options.name), config.creation_time_s
        self._is_first_start, self._application, self._event_log = is_first_start, application, event_log
        self._data_directory, self._storage = data_directory, Storage(data_directory, config.cluster_id)
        self._storage_thread = ThreadPoolExecutor(1, "epoch-log-storage")
        self._transport = Transport(
            options, config, self._handle_message, self._handle_disconnection, self._handle_reconnection
        )
        self._replica: Replica | None = None  # None while the disk is unusable.
        self._initial_log = Log(create_initial_snapshot(config.cluster_id), [])
        self._applied = self._initial_log.snapshot.last
        self._recovered_epoch: int | None = None  # The log's last epoch when this incarnation's recovery ended.
        self._leadership: tuple[Replica, int] | None = None  # What the application was told; see `_get_leadership`.
        self._next_read: asyncio.Task[int | None] | None = None
        self._read_request_ids: dict[int, int] = {}  # The latest unanswered one, by replica.
        self._has_read_requests = asyncio.Event()
        self.confirmations = EpochConfirmations(lambda: self._applied.epoch)
        self.confirmations.send_request = self._request_read
        self._has_recovered = self._is_compacting = False
        self._checked_epoch = 0  # The last epoch at which the need for a snapshot was checked.
        self._last_hash = ""  # Of the log's end, which this process received at the monotonic `_last_entry_time_s`.
        self._last_entry_time_s: float | None = None
        self._changed = asyncio.Event()
        self._witnesses = Witnesses()
        process_directory = get_process_directory(options.config_directory, options.name)
        self._witness_file = WitnessFile(process_directory, config.cluster_id)
        self.handle_epoch_loss: Callable[[EpochLoss], None] = lambda _loss: None
        self.get_credentials: Callable[[], tuple[Credential, ...]] = tuple
        self.add_credentials: Callable[[tuple[Credential, ...]], None] = lambda _credentials: None
        self.handlers: dict[MessageProtocol[Any, Any], Handler] = {PROTOCOL: self._transport.handle_connection}

    @property
    def is_leader(self) -> bool:
        return self._leadership is not None and self._leadership == self._get_leadership()

    @property
    def is_disk_stalled(self) -> bool:
        return self._replica is not None and self._replica.is_disk_stalled

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            with unwrap_expected_errors():
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._transport.run())
                    tasks.create_task(self._run_ticks())
                    tasks.create_task(self._run_incarnations())
                    tasks.create_task(self._deliver_epochs(tasks))
                    tasks.create_task(self._answer_read_requests())
                    tasks.create_task(self._store_highest_epochs())
        finally:
            self._replica = None
            self._notify_change()
            self._storage_thread.submit(self._storage.close)
            self._storage_thread.shutdown()

    async def propose(self, epoch: int, payload: bytes) -> Entry | None:
        """Return the entry once it is saved and applied, or None if leadership ends first; it may still be saved."""
        leadership = self._leadership
        if leadership is None or not await self._wait_as_leader(leadership, lambda: leadership[0].leader is not None):
            return None
        replica = leadership[0]
        last_epoch = replica.state.log.last.epoch
        assert epoch == last_epoch + 1, f"proposed epoch {epoch} does not follow epoch {last_epoch}"
        entry = replica.propose_entry(payload, time.monotonic())
        self._flush_output()
        return entry if await self._wait_as_leader(leadership, lambda: self._applied.epoch >= epoch) else None

    async def confirm_epoch(self) -> int | None:
        """Return an applied epoch that includes every epoch saved before this call; None unless this is the leader."""
        if self._next_read is None:
            self._next_read = asyncio.create_task(self._confirm_read())
        return await asyncio.shield(self._next_read)

    def handle_witnessed_epoch(self, epoch: int, epoch_hash: str = "") -> None:
        """Record that another process holds the saved `epoch`, whose number must never be reused."""
        self._witnesses.add_epoch(epoch, epoch_hash)

    def get_leader_silence_s(self) -> float:
        """Return the time since the last message from another replica that led."""
        return math.inf if self._replica is None else time.monotonic() - self._replica.leader_contact_time_s

    def get_last_entry_age_s(self) -> float | None:
        """Return the monotonic time since the log's last entry arrived, or None if that is unknown."""
        return None if self._last_entry_time_s is None else time.monotonic() - self._last_entry_time_s

    def list_unavailable_replicas(self) -> list[str]:
        """Return the other replicas that are silent, and on the leader also those that cannot store epochs."""
        unhealthy_names = {peer.name for peer in self.get_status().replicas if not peer.is_healthy}
        return sorted(unhealthy_names.union(self._transport.list_silent_peers(QUORUM_TIMEOUT_S)))

    def get_status(self) -> ReplicaStatus:
        replica = self._replica
        if replica is None or not self._has_caught_up(replica):
            return ReplicaStatus("recovering", None, None, None, [])
        leader_name = None if replica.leader_index is None else self._names[replica.leader_index]
        peers = [
            PeerStatus(
                name,
                progress.acknowledged_epoch if progress.acknowledged_epoch >= 0 else None,
                progress.is_recovering,
                round(time.monotonic() - progress.contact_time_s, 3),
                progress.is_disk_stalled,
            )
            for name, progress in zip(self._names, replica.leader.progress if replica.leader else (), strict=False)
        ]
        role: Literal["leader", "follower"] = "leader" if self.is_leader else "follower"
        return ReplicaStatus(role, self._applied.epoch, self._applied.epoch_hash, leader_name, peers)

    def has_recovered(self) -> bool:
        """Return whether this process has ever held the current epoch."""
        self._has_recovered = self._has_recovered or (self._replica is not None and self._has_caught_up(self._replica))
        return self._has_recovered

    def get_epoch(self, epoch: int) -> EpochRecord | None:
        """Return the record of a saved epoch, unless its number was skipped or it has left the history."""
        return self._get_log().get_record(epoch) if epoch <= self._applied.epoch else None

    def get_saved_log(self) -> Log:
        """Return a copy of the log that ends at the last applied epoch or later, and has saved epochs only."""
        log = self._get_log()
        return Log(log.snapshot, [entry for entry in log.entries if entry.epoch <= self._applied.epoch])

    def _has_caught_up(self, replica: Replica) -> bool:
        """Return whether the recovered log is applied. Until then, `_applied` may precede an earlier process's."""
        recovered_epoch = self._recovered_epoch
        return recovered_epoch is not None and self._applied.epoch >= min(recovered_epoch, replica.state.log.last.epoch)

    def _get_log(self) -> Log:
        # A leader is recovering until its own disk has synced, but a majority already holds its log.
        is_current = self._replica is not None and (not self._replica.is_recovering or self.is_leader)
        return self._replica.state.log if self._replica is not None and is_current else self._initial_log

    def _get_leadership(self) -> tuple[Replica, int] | None:
        """Return a value that stays equal for as long as the core leads without interruption."""
        replica = self._replica
        return (replica, replica.resignation_count) if replica and replica.leader_index == self._index else None

    def _request_read(self, request: ConfirmationRequest) -> None:
        for index in range(len(self._names)):
            self._send_read_message(index, ReadRequest(request.request_id))

    def _send_read_message(self, index: int, message: ReadRequest | ReadReply) -> None:
        (self._handle_message if index == self._index else self._transport.send_message)(index, message)

    async def _answer_read_requests(self) -> None:
        while await self._has_read_requests.wait():
            self._has_read_requests.clear()
            request_ids, self._read_request_ids = self._read_request_ids, {}
            if (epoch := await self.confirm_epoch()) is not None:
                for index, request_id in request_ids.items():
                    self._send_read_message(index, ReadReply(request_id, epoch))

    async def _confirm_read(self) -> int | None:
        self._next_read = None  # Later callers need a heartbeat that is sent after their call.
        leadership = self._leadership
        while leadership and await self._wait_as_leader(leadership, lambda: leadership[0].leader is not None):
            read = leadership[0].start_read()
            self._flush_output()
            if await self._wait_for_read(leadership, read):
                return self._applied.epoch
        return None

    async def _wait_for_read(self, leadership: tuple[Replica, int], read: tuple[Ballot, int]) -> bool:
        replica, leader = leadership[0], leadership[0].leader
        await self._wait_as_leader(leadership, lambda: replica.leader is not leader or replica.is_read_confirmed(read))
        if not replica.is_read_confirmed(read):
            return False
        saved_epoch = replica.saved_epoch
        return await self._wait_as_leader(leadership, lambda: self._applied.epoch >= saved_epoch)

    async def _wait_as_leader(self, leadership: tuple[Replica, int], predicate: Callable[[], bool]) -> bool:
        await self._wait_until(lambda: self._get_leadership() != leadership or predicate())
        return self._get_leadership() == leadership

    async def _wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            await self._changed.wait()

    def _notify_change(self) -> None:
        self._changed.set()
        self._changed.clear()

    # Network.

    def _handle_message(self, peer: int, message: ServiceMessage) -> None:
        if isinstance(message, Probe | ProbeReply) and message.credentials:
            self.add_credentials(message.credentials)
        if isinstance(message, ReadRequest):
            self._read_request_ids[peer] = message.request_id
            self._has_read_requests.set()
        elif isinstance(message, ReadReply):
            self.confirmations.handle_confirmation(Confirmation(message.request_id, message.epoch))
        elif self._replica is not None:
            self._replica.handle_message(peer, message, time.monotonic())
            self._flush_output()
            if isinstance(message, Heartbeat) and message.saved_epoch == self._replica.state.log.last.epoch:
                self._record_last_entry_age(self._replica.state.log.last.epoch_hash, message.last_entry_age_s)

    def _record_last_entry_age(self, epoch_hash: str, age_s: float | None) -> None:
        """A replica that catches up receives the last entry long after its proposal."""
        if age_s is None:
            return
        if self._last_entry_time_s is None:
            self._last_hash, self._last_entry_time_s = epoch_hash, time.monotonic()
        self._last_entry_time_s = min(self._last_entry_time_s, time.monotonic() - age_s)

    def _handle_disconnection(self, peer: int) -> None:
        if self._replica is not None:
            self._replica.handle_disconnection(peer, time.monotonic())
            self._flush_output()

    def _handle_reconnection(self, peer: int) -> None:
        if self._replica is not None:
            self._replica.handle_reconnection(peer)

    async def _run_ticks(self) -> None:
        stall_share = (
            0.0  # A moving average. The process's own work is no stall, because a successor would have it too.
        )
        while True:
            start_time_s, start_cpu_time_s = time.monotonic(), time.process_time()
            await asyncio.sleep(TICK_INTERVAL_S)
            elapsed_s = time.monotonic() - start_time_s
            stall_s = max(0.0, elapsed_s - TICK_INTERVAL_S - (time.process_time() - start_cpu_time_s))
            stall_share += (stall_s - stall_share * elapsed_s) / max(elapsed_s, QUORUM_TIMEOUT_S)
            if self._replica is not None:
                self._replica.stall_share = stall_share
                self._replica.is_ready_to_lead = self._application.is_ready_to_lead()
                self._replica.has_frontend_contact = self._application.has_frontend_contact()
                self._check_witnesses(self._replica)
                self._replica.handle_tick(time.monotonic())
                self._flush_output()

    def _check_witnesses(self, replica: Replica) -> None:
        for loss in self._witnesses.check_epochs(replica, time.monotonic()):
            self.handle_epoch_loss(loss)

    def _flush_output(self) -> None:
        assert self._replica is not None
        for peer, message in self._replica.outbox:
            if isinstance(message, Heartbeat):
                message = msgspec.structs.replace(message, last_entry_age_s=self.get_last_entry_age_s())
            elif isinstance(message, Probe | ProbeReply):
                message = msgspec.structs.replace(message, credentials=self.get_credentials())
            self._transport.send_message(peer, message)
        self._replica.outbox.clear()
        if self._recovered_epoch is None and not self._replica.is_recovering:
            self._recovered_epoch = self._replica.state.log.last.epoch
            self._event_log.record_event("replica_recovered")
        last = self._replica.state.log.last
        is_new = last.epoch_hash != self._last_hash and not (isinstance(last, Entry) and not last.payload)
        # The first log that a replica receives may be a restored one of any age, so only a heartbeat can date it.
        is_proposal = isinstance(last, Entry) and self._replica.leader_index == self._index
        if is_new and (is_proposal or self._last_entry_time_s is not None):
            self._last_hash, self._last_entry_time_s = last.epoch_hash, time.monotonic()
        self._notify_change()

    # Disk.

    async def _run_incarnations(self) -> None:
        """After a failed write the disk's content is unknown, so the replica starts again, as after a crash."""
        loop = asyncio.get_running_loop()
        while True:
            try:
                state = await loop.run_in_executor(self._storage_thread, self._load_state)
                generator, self._last_hash = random.SystemRandom(), state.log.last.epoch_hash
                if self._last_entry_time_s is None:
                    self._last_entry_time_s = load_arrival_time_s(self._data_directory, self._last_hash)
                self._replica = Replica(
                    self._index,
                    len(self._names),
                    state,
                    self._is_first_start,
                    generator,
                    time.time,
                    time.monotonic(),
                    self._creation_time_s,
                )
                self._is_first_start = False
                self._witnesses.add_epoch(self._witness_file.epoch, self._witness_file.epoch_hash)
                self._check_witnesses(self._replica)  # Before its first vote.
                await self._store_writes(self._replica)
            except OSError as error:
                _logger.error("epoch_log_unavailable", error=str(error))
            self._has_recovered = self.has_recovered()
            self._replica = self._recovered_epoch = None
            self._notify_change()
            await loop.run_in_executor(self._storage_thread, self._storage.close)
            await asyncio.sleep(STORAGE_RETRY_DELAY_S)

    def _load_state(self) -> DurableState:
        try:
            state = self._storage.open()
        except DamagedStorageError as error:
            _logger.error("epoch_log_damaged", error=str(error))
            self._storage.discard_damaged_file()
            self._is_first_start = False
            state = self._storage.open()
        if self._is_first_start and state.accepted_ballot != EMPTY_BALLOT:
            raise InputError("the data directory already holds an epoch log; start without --first-start")
        # What was read may be unsynced data of a killed process. This write syncs it, and fails on a full disk.
        last = state.log.last
        self._storage.store_writes(
            [Write(state.promised_ballot, state.accepted_ballot, last.epoch, [], last.epoch_hash)]
        )
        self._record_stored_epochs(state.log.entries)
        return state

    async def _store_writes(self, replica: Replica) -> None:
        while True:
            await self._wait_until(lambda: replica.state.pending_writes)
            writes = list(replica.state.pending_writes)
            commit = self._storage_thread.submit(self._storage.store_writes, writes)
            if self._last_entry_time_s is not None:
                self._storage_thread.submit(
                    store_arrival_time, self._data_directory, self._last_hash, self._last_entry_time_s
                )
            await asyncio.wrap_future(commit)
            self._record_stored_epochs([entry for write in writes for entry in write.entries])
            replica.complete_writes(len(writes), time.monotonic())
            self._flush_output()

    async def _store_highest_epochs(self) -> None:
        while True:
            await self._wait_until(lambda: self._applied.epoch > self._witness_file.epoch)
            await asyncio.to_thread(self._witness_file.store_epoch, self._applied.epoch, self._applied.epoch_hash)
            with suppress(TimeoutError):
                async with asyncio.timeout(WITNESS_INTERVAL_S):
                    await self._wait_until(lambda: self._applied.epoch > self._witness_file.epoch + MAX_WITNESS_LAG)

    def _record_stored_epochs(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._event_log.record_event("epoch_stored", epoch=entry.epoch, epoch_hash=entry.epoch_hash)

    # Application.

    async def _deliver_epochs(self, tasks: asyncio.TaskGroup) -> None:
        while True:
            replica = self._replica
            if self._leadership is not None and not self.is_leader:
                await self._set_leadership(None)
            elif replica is not None and replica.saved_epoch > self._applied.epoch:
                await self._deliver_next_epoch(replica.state.log)
                self.confirmations.handle_epoch()
                self._notify_change()
                await asyncio.sleep(0)
            elif replica is not None and replica.is_leading and self._leadership is None:
                await self._set_leadership(self._get_leadership())
            elif replica is not None and not self._is_compacting and self._is_compaction_due(replica.state.log):
                self._is_compacting = True
                tasks.create_task(self._compact_log())
                await asyncio.sleep(0)  # The task captures the state of the applied epoch.
            else:
                await self._changed.wait()

    async def _set_leadership(self, leadership: tuple[Replica, int] | None) -> None:
        _logger.info("leadership_changed", is_leader=leadership is not None, epoch=self._applied.epoch)
        self._leadership = leadership
        await self._application.handle_leadership(leadership is not None)

    async def _deliver_next_epoch(self, log: Log) -> None:
        snapshot = log.snapshot
        if snapshot.last.epoch > self._applied.epoch:
            await self._application.load_snapshot(snapshot.last.epoch, snapshot.last.epoch_hash, snapshot.data)
            self._applied = snapshot.last
            return
        entry = log.get_entries_after(self._applied.epoch)[0]
        if entry.payload:
            await self._application.apply_entry(entry)
        else:
            _logger.warning("epochs_skipped", last_epoch=self._applied.epoch, next_epoch=entry.epoch)
            data = await self._application.create_snapshot()
            await self._application.load_snapshot(entry.epoch, entry.epoch_hash, data)
        self._applied = EpochRecord(entry.epoch, entry.time_s, entry.epoch_hash)

    def _is_compaction_due(self, log: Log) -> bool:
        if self._applied.epoch <= log.snapshot.last.epoch or self._applied.epoch == self._checked_epoch:
            return False
        self._checked_epoch = self._applied.epoch
        # Replicas use different thresholds, so that they seldom write their snapshots at the same time.
        factor = 1 + self._index / len(self._names) / 2
        max_size_bytes = factor * max(MIN_COMPACTED_BYTES, len(log.snapshot.data))
        size_bytes = sum(len(entry.payload) for entry in log.entries)
        return len(log.entries) > factor * MAX_ENTRY_COUNT or size_bytes > max_size_bytes

    async def _compact_log(self) -> None:
        epoch, data = self._applied.epoch, await self._application.create_snapshot()
        await asyncio.sleep(COMPACTION_DELAY_S)
        self._is_compacting = False
        if self._replica is not None:
            self._replica.compact_log(epoch, data)
            self._flush_output()
