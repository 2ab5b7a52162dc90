"""The SQLite file of one replica. A call returns only after its transaction is synced.

SQLite does not detect damaged page content, so everything is checked on load: the header and the snapshot by their
checksums, and the entries by a hash chain whose end is in the header. A damaged file is never used in part, because a
log that lost entries but kept its accepted ballot could win an election.

SQLite takes a damaged frame of the write-ahead log for an interrupted write, and drops every later commit. A second
file therefore counts the commits. It is written after each and never synced, so it may be behind but never ahead.
"""

import contextlib
import errno
import hashlib
import os
import sqlite3
import struct
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from relaytree.consensus.log import Entry, Log, Snapshot, create_initial_snapshot, is_hash_chain_valid
from relaytree.consensus.protocol import Ballot, Write
from relaytree.consensus.state import DurableState
from relaytree.model.errors import InputError
from relaytree.model.format_versions import check_format_version
from relaytree.runtime.private_files import create_private_directory, sync_directory

DATABASE_FILE = "epoch-log.sqlite"
COMMIT_COUNT_FILE = DATABASE_FILE + "-commits"
DAMAGED_SUFFIX = ".damaged"
FORMAT_VERSION = 2  # Of the file and of a backup, with the payloads in them.
CHECKSUM_SIZE_BYTES = hashlib.sha256().digest_size
COMMIT_COUNT_FORMAT = struct.Struct("<QQ")  # The count twice; the lower one is valid if the other is damaged.
WRITE_VERSION_OFFSET, MAX_WRITE_VERSION = 18, 2  # In the header of an SQLite file.
SCHEMA = """
PRAGMA page_size = 16384;
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA journal_size_limit = 8388608;
PRAGMA wal_autocheckpoint = 256;
CREATE TABLE IF NOT EXISTS header (id INTEGER PRIMARY KEY, content BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS snapshot (id INTEGER PRIMARY KEY, content BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS entries (epoch INTEGER PRIMARY KEY, time_s REAL, epoch_hash TEXT, payload BLOB);
"""
# The errors of a file that is intact but cannot be used now. Any other error means damage.
UNAVAILABLE_ERROR_NUMBERS = {
    **dict.fromkeys((sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_PERM), errno.EACCES),
    sqlite3.SQLITE_FULL: errno.ENOSPC,
    sqlite3.SQLITE_IOERR: errno.EIO,
    sqlite3.SQLITE_NOMEM: errno.ENOMEM,
}

Document = TypeVar("Document")


class DamagedStorageError(Exception):
    """The content of a file fails its checks."""


class Header(msgspec.Struct, frozen=True):
    format_version: int
    cluster_id: str
    promised_ballot: Ballot
    accepted_ballot: Ballot
    last_hash: str
    commit_count: int = 0


class Storage:
    """Methods may be called from any thread, one at a time. They raise `OSError` if the disk is full or fails."""

    def __init__(self, directory: Path, cluster_id: str) -> None:
        self._path = directory / DATABASE_FILE
        self._cluster_id = cluster_id
        self._connection: sqlite3.Connection | None = None
        self._commit_count = 0

    def open(self) -> DurableState:
        """Lock the file, which is created if necessary, and return its content."""
        create_private_directory(self._path.parent)
        sync_directory(self._path.parent.parent)  # Another program may have created the directory just now.
        self._check_write_version()
        try:
            self._connection = sqlite3.connect(self._path, timeout=1.0, check_same_thread=False)
            self._connection.executescript(SCHEMA)
            return self._read_state(self._connection)
        except (sqlite3.Error, msgspec.DecodeError, UnicodeDecodeError) as error:
            extended_code = getattr(error, "sqlite_errorcode", 0)
            error_code = extended_code & 0xFF
            if error_code == sqlite3.SQLITE_BUSY:
                raise InputError(f"{self._path} is in use by another process") from error
            # SQLite 3.54 reports a truncated file as a short read.
            if error_code in UNAVAILABLE_ERROR_NUMBERS and extended_code != sqlite3.SQLITE_IOERR_SHORT_READ:
                raise OSError(UNAVAILABLE_ERROR_NUMBERS[error_code], str(error), str(self._path)) from error
            raise DamagedStorageError(f"{self._path}: {error}") from error

    def store_writes(self, writes: Sequence[Write]) -> None:
        """Store `writes` in one transaction."""
        assert self._connection is not None, f"{self._path} is not open"
        last = writes[-1]
        ballots, commit_count = (last.promised_ballot, last.accepted_ballot), self._commit_count + 1
        header = Header(FORMAT_VERSION, self._cluster_id, *ballots, last.last_hash, commit_count)
        try:
            with self._connection as connection:
                for write in writes:
                    _store_log_changes(connection, write)
                connection.execute("REPLACE INTO header VALUES (1, ?)", (encode_with_checksum(header),))
        except sqlite3.Error as error:
            raise OSError(errno.EIO, str(error), str(self._path)) from error
        self._commit_count = commit_count
        with open(os.open(self._path.with_name(COMMIT_COUNT_FILE), os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(COMMIT_COUNT_FORMAT.pack(commit_count, commit_count))

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def discard_damaged_file(self) -> None:
        """Keep the file under another name for diagnosis, so that `open` finds an empty disk."""
        self.close()
        self._path.with_name(DATABASE_FILE + "-wal").unlink(missing_ok=True)
        self._path.replace(self._path.with_name(DATABASE_FILE + DAMAGED_SUFFIX))
        self._path.with_name(COMMIT_COUNT_FILE).unlink(missing_ok=True)

    def _check_write_version(self) -> None:
        """SQLite opens a file with an unknown write version as read-only, and reports it like a read-only disk."""
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            version = int.from_bytes(os.pread(file.fileno(), 1, WRITE_VERSION_OFFSET))
            if version > MAX_WRITE_VERSION:
                raise DamagedStorageError(f"{self._path} has write version {version}; expected {MAX_WRITE_VERSION}")

    def _check_commit_count(self) -> None:
        with contextlib.suppress(FileNotFoundError, struct.error):
            expected_count = min(COMMIT_COUNT_FORMAT.unpack(self._path.with_name(COMMIT_COUNT_FILE).read_bytes()))
            if self._commit_count < expected_count:
                raise DamagedStorageError(f"{self._path} has {self._commit_count} commits; expected {expected_count}")

    def _read_state(self, connection: sqlite3.Connection) -> DurableState:
        if (verdict := connection.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
            raise DamagedStorageError(f"{self._path}: {verdict}")
        header_row = connection.execute("SELECT content FROM header").fetchone()
        # The other tables of another version may have any layout, which must not count as damage.
        header = header_row and decode_versioned_document(self._path, header_row[0], Header)
        self._commit_count = header.commit_count if header else 0
        self._check_commit_count()
        snapshot_row = connection.execute("SELECT content FROM snapshot").fetchone()
        rows = connection.execute("SELECT epoch, time_s, epoch_hash, payload FROM entries ORDER BY epoch").fetchall()
        log = Log(create_initial_snapshot(self._cluster_id), msgspec.convert(rows, list[Entry]))
        if header is None:
            if rows or snapshot_row:
                raise DamagedStorageError(f"{self._path} has epochs and no header")
            return DurableState(log)
        if header.cluster_id != self._cluster_id:
            raise InputError(f"{self._path} belongs to cluster {header.cluster_id}; expected {self._cluster_id}")
        if snapshot_row is not None:
            log.snapshot = msgspec.msgpack.decode(_verify_checksum(snapshot_row[0], Snapshot), type=Snapshot)
        if log.last.epoch_hash != header.last_hash or not is_hash_chain_valid(
            log.snapshot.last.epoch_hash, log.entries
        ):
            raise DamagedStorageError(f"{self._path}: the entries up to epoch {log.last.epoch} fail their hashes")
        return DurableState(log, header.promised_ballot, header.accepted_ballot)


def encode_with_checksum(document: object) -> bytes:
    content = msgspec.msgpack.encode(document)
    return hashlib.sha256(content).digest() + content


def decode_versioned_document(path: Path, encoded_document: object, document_type: type[Document]) -> Document:
    content = _verify_checksum(encoded_document, document_type)
    check_format_version(path, content, msgspec.msgpack.decode, FORMAT_VERSION)
    return msgspec.msgpack.decode(content, type=document_type)


def _verify_checksum(encoded_document: object, document_type: type) -> memoryview:
    """Return the content after the checksum."""
    if isinstance(encoded_document, bytes):
        content = memoryview(encoded_document)[CHECKSUM_SIZE_BYTES:]
        if hashlib.sha256(content).digest() == encoded_document[:CHECKSUM_SIZE_BYTES]:
            return content
    raise DamagedStorageError(f"the {document_type.__name__.lower()} fails its checksum")


def _store_log_changes(connection: sqlite3.Connection, write: Write) -> None:
    if write.snapshot is not None:
        connection.execute("DELETE FROM entries WHERE epoch <= ?", (write.snapshot.last.epoch,))
        connection.execute("REPLACE INTO snapshot VALUES (1, ?)", (encode_with_checksum(write.snapshot),))
    connection.execute("DELETE FROM entries WHERE epoch > ?", (write.previous_epoch,))
    connection.executemany("INSERT INTO entries VALUES (?, ?, ?, ?)", map(msgspec.structs.astuple, write.entries))
