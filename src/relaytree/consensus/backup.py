"""Backups of the saved part of a log."""

from contextlib import closing
from pathlib import Path

import msgspec

from relaytree.consensus.log import Entry, Log, Snapshot
from relaytree.consensus.protocol import EMPTY_BALLOT, RESTORED_BALLOT
from relaytree.consensus.storage import (
    FORMAT_VERSION,
    DamagedStorageError,
    Storage,
    decode_versioned_document,
    encode_with_checksum,
)
from relaytree.model.errors import InputError


class Backup(msgspec.Struct, frozen=True):
    format_version: int
    cluster_id: str
    snapshot: Snapshot
    entries: list[Entry]

    @property
    def log(self) -> Log:
        return Log(self.snapshot, self.entries)


def encode_backup(cluster_id: str, log: Log) -> bytes:
    return encode_with_checksum(Backup(FORMAT_VERSION, cluster_id, log.snapshot, log.entries))


def read_backup(path: Path) -> Backup:
    try:
        return decode_versioned_document(path, path.read_bytes(), Backup)
    except (OSError, DamagedStorageError, msgspec.DecodeError) as error:
        raise InputError(f"{path} is not a readable backup: {error}") from error


def restore_backup(backup: Backup, data_directory: Path, cluster_id: str) -> None:
    """Write `backup` to an empty directory, with a ballot that loses against the log of any replica that has one.

    If it wins an election, the leader skips every number that a later epoch can have had.
    """
    if backup.cluster_id != cluster_id:
        raise InputError(f"the backup belongs to cluster {backup.cluster_id}; the configuration is of {cluster_id}")
    try:
        with closing(Storage(data_directory, cluster_id)) as storage:
            state = storage.open()
            if state.accepted_ballot != EMPTY_BALLOT:
                raise InputError(f"{data_directory} already holds an epoch log; expected an empty directory")
            state.replace_log(backup.snapshot)
            state.store_entries(RESTORED_BALLOT, backup.snapshot.last.epoch, backup.entries)
            storage.store_writes(state.pending_writes)
    except DamagedStorageError as error:
        raise InputError(f"{data_directory} holds a damaged epoch log; expected an empty directory") from error
