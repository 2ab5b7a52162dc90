"""A replica's log in memory: a snapshot and the entries after it.

Each entry's hash covers the previous hash, so two logs that agree on one (epoch, hash) agree on everything before it.
Epochs are consecutive, except at a *skip entry*, which has no payload and only advances the number.
"""

import hashlib
import struct
from bisect import bisect_right
from operator import attrgetter
from typing import Annotated, NamedTuple

import msgspec

from relaytree.model.origin_assignment import EPOCH_SHIFT

EPOCH_LIMIT = 1 << (63 - EPOCH_SHIFT)  # Nodes store `epoch << EPOCH_SHIFT` as a signed 64-bit integer.
Epoch = Annotated[int, msgspec.Meta(ge=0, lt=EPOCH_LIMIT)]
EpochHash = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}\Z")]
HISTORY_ROW = struct.Struct("<Qd16s")  # epoch, time_s, hash
_VERSION_1_HISTORY_ROW = struct.Struct("<Id16s")
# A history row is deleted only when it is beyond both limits, so that a step of the wall clock cannot erase them all.
HISTORY_RETENTION_S = 25 * 3600
MIN_HISTORY_ROW_COUNT = 100_000

_get_epoch = attrgetter("epoch")


class EpochRecord(NamedTuple):
    epoch: Epoch
    time_s: float  # Unix time on the leader that proposed the epoch.
    epoch_hash: EpochHash


class Entry(msgspec.Struct, frozen=True, array_like=True):
    epoch: Epoch
    time_s: float
    epoch_hash: EpochHash
    payload: bytes


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """The application's state after the saved epoch `last`."""

    last: EpochRecord
    data: bytes
    history: bytes  # HISTORY_ROW rows in ascending order, up to `last`.
    history_row_size: int = _VERSION_1_HISTORY_ROW.size  # Files of format version 1 omit it.

    def __post_init__(self) -> None:
        if self.history_row_size not in (_VERSION_1_HISTORY_ROW.size, HISTORY_ROW.size):
            raise ValueError(f"unknown history_row_size {self.history_row_size}")
        if len(self.history) % self.history_row_size:
            raise ValueError(f"history has {len(self.history)} bytes, not a multiple of {self.history_row_size}")
        if self.history_row_size != HISTORY_ROW.size:
            rows = _VERSION_1_HISTORY_ROW.iter_unpack(self.history)
            msgspec.structs.force_setattr(self, "history", b"".join(HISTORY_ROW.pack(*row) for row in rows))
            msgspec.structs.force_setattr(self, "history_row_size", HISTORY_ROW.size)


def create_initial_snapshot(cluster_id: str) -> Snapshot:
    return Snapshot(EpochRecord(0, 0.0, compute_epoch_hash(cluster_id, 0, 0.0, b"")), b"", b"")


def compute_epoch_hash(previous_hash: str, epoch: int, time_s: float, payload: bytes) -> str:
    # Stored hashes of 32-bit epochs stay valid.
    digest = hashlib.sha256(previous_hash.encode() + struct.pack("<Id" if epoch < 1 << 32 else "<Qd", epoch, time_s))
    digest.update(payload)
    return digest.hexdigest()[:32]


def is_hash_chain_valid(previous_hash: str, entries: list[Entry]) -> bool:
    for entry in entries:
        if entry.epoch_hash != compute_epoch_hash(previous_hash, entry.epoch, entry.time_s, entry.payload):
            return False
        previous_hash = entry.epoch_hash
    return True


class Log:
    def __init__(self, snapshot: Snapshot, entries: list[Entry]) -> None:
        self.snapshot = snapshot
        self.entries = entries

    @property
    def last(self) -> Entry | EpochRecord:
        return self.entries[-1] if self.entries else self.snapshot.last

    def create_entry(self, epoch: int, time_s: float, payload: bytes) -> Entry:
        assert epoch > self.last.epoch, f"epoch {epoch} does not follow epoch {self.last.epoch}"
        return Entry(epoch, time_s, compute_epoch_hash(self.last.epoch_hash, epoch, time_s, payload), payload)

    def get_hash(self, epoch: int) -> str | None:
        """Return the hash of the snapshot's epoch or of an entry."""
        if epoch == self.snapshot.last.epoch:
            return self.snapshot.last.epoch_hash
        entry = self._find_entry(epoch)
        return entry.epoch_hash if entry else None

    def get_record(self, epoch: int) -> EpochRecord | None:
        """Return the record of an entry or of a compacted epoch that is still in the history."""
        record = self.find_record_until(epoch)
        return record if record and record.epoch == epoch > 0 else None

    def find_record_until(self, epoch: int) -> EpochRecord | None:
        """Return the last record at or before `epoch`, or None if that may have left the history."""
        if count := self._count_entries_until(epoch):
            entry = self.entries[count - 1]
            return EpochRecord(entry.epoch, entry.time_s, entry.epoch_hash)
        rows = range(len(self.snapshot.history) // HISTORY_ROW.size)
        if count := bisect_right(rows, epoch, key=lambda row: self._read_history_row(row).epoch):
            return self._read_history_row(count - 1)
        return EpochRecord(0, 0.0, "") if len(rows) < MIN_HISTORY_ROW_COUNT else None

    def list_epoch_times(self) -> list[tuple[int, float]]:
        """Return the number and the `time_s` of each epoch of the history and of each entry."""
        times = [(epoch, time_s) for epoch, time_s, _ in HISTORY_ROW.iter_unpack(self.snapshot.history)]
        return times + [(entry.epoch, entry.time_s) for entry in self.entries]

    def get_entries_after(self, epoch: int) -> list[Entry]:
        return self.entries[self._count_entries_until(epoch) :]

    def replace_entries_after(self, epoch: int, entries: list[Entry]) -> None:
        self.entries[self._count_entries_until(epoch) :] = entries

    def compact_entries(self, epoch: int, data: bytes) -> None:
        """Replace the entries up to `epoch` with a snapshot whose application state is `data`."""
        last = self.get_record(epoch)
        assert last is not None and epoch > self.snapshot.last.epoch, f"epoch {epoch} is not an entry"
        entry_count = self._count_entries_until(epoch)
        row_count = len(self.snapshot.history) // HISTORY_ROW.size
        deletable_rows = range(max(0, min(row_count, row_count + entry_count - MIN_HISTORY_ROW_COUNT)))
        first_row = next(
            (row for row in deletable_rows if self._read_history_row(row).time_s > last.time_s - HISTORY_RETENTION_S),
            len(deletable_rows),
        )
        new_rows = b"".join(
            HISTORY_ROW.pack(entry.epoch, entry.time_s, bytes.fromhex(entry.epoch_hash))
            for entry in self.entries[:entry_count]
        )
        self.snapshot = Snapshot(
            last, data, self.snapshot.history[first_row * HISTORY_ROW.size :] + new_rows, HISTORY_ROW.size
        )
        del self.entries[:entry_count]

    def _count_entries_until(self, epoch: int) -> int:
        return bisect_right(self.entries, epoch, key=_get_epoch)

    def _find_entry(self, epoch: int) -> Entry | None:
        count = self._count_entries_until(epoch)
        return self.entries[count - 1] if count and self.entries[count - 1].epoch == epoch else None

    def _read_history_row(self, row: int) -> EpochRecord:
        epoch, time_s, digest = HISTORY_ROW.unpack_from(self.snapshot.history, row * HISTORY_ROW.size)
        return EpochRecord(epoch, time_s, digest.hex())
