import os
import random
import shutil
import sqlite3
import struct
from contextlib import closing, suppress
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.consensus.backup import read_backup
from relaytree.consensus.epoch_skips import compute_skip_epoch
from relaytree.consensus.log import (
    EPOCH_LIMIT,
    HISTORY_RETENTION_S,
    MIN_HISTORY_ROW_COUNT,
    EpochRecord,
    Log,
    Snapshot,
    create_initial_snapshot,
)
from relaytree.consensus.protocol import Ballot, Write
from relaytree.consensus.state import DurableState
from relaytree.consensus.storage import DATABASE_FILE, DamagedStorageError, Storage, encode_with_checksum
from relaytree.model.errors import InputError
from relaytree.model.origin_assignment import EPOCH_SHIFT
from tests.support.replicas import flip_write_ahead_log_bit

CLUSTER_ID = "cluster"
BALLOT = Ballot(1, 0, 7)


def describe_state(state: DurableState) -> tuple[object, ...]:
    return state.promised_ballot, state.accepted_ballot, state.log.snapshot, state.log.entries


def load_state(directory: Path, cluster_id: str = CLUSTER_ID) -> DurableState:
    with closing(Storage(directory, cluster_id)) as storage:
        return storage.open()


def append_entry(state: DurableState, payload: bytes) -> None:
    last_epoch = state.log.last.epoch
    state.store_entries(state.promised_ballot, last_epoch, [state.log.create_entry(last_epoch + 1, 1.5, payload)])


def sync_state(storage: Storage, state: DurableState) -> None:
    if state.pending_writes:
        storage.store_writes(state.pending_writes)
        state.complete_writes(len(state.pending_writes))


def write_example_log(directory: Path) -> DurableState:
    with closing(Storage(directory, CLUSTER_ID)) as storage:
        state = storage.open()
        state.promise_ballot(BALLOT)
        for size_bytes in (10, 20_000, 30, 20_000, 50):
            append_entry(state, random.Random(size_bytes).randbytes(size_bytes))
        state.compact_log(2, b"application state" * 1000)
        sync_state(storage, state)
    return state


@settings(deadline=None, max_examples=40)
@given(st.lists(st.tuples(st.sampled_from(["append", "promise", "truncate", "compact", "sync"]), st.integers(0, 99))))
def test_file_equals_memory_after_any_changes(tmp_path_factory, operations: list[tuple[str, int]]) -> None:
    directory = tmp_path_factory.mktemp("storage")
    with closing(Storage(directory, CLUSTER_ID)) as storage:
        state = storage.open()
        for operation, number in operations:
            entries = state.log.entries
            if operation == "append":
                append_entry(state, bytes([number]) * number)
            elif operation == "promise":
                state.promise_ballot(Ballot(number, 0, 1))
            elif operation == "truncate" and entries:
                state.store_entries(state.promised_ballot, entries[number % len(entries)].epoch - 1, [])
            elif operation == "compact" and entries:
                state.compact_log(entries[number % len(entries)].epoch, bytes([number]))
            else:
                sync_state(storage, state)
        sync_state(storage, state)
    assert describe_state(load_state(directory)) == describe_state(state)


def test_damage_is_detected_or_changes_nothing(tmp_path: Path) -> None:
    expected = describe_state(write_example_log(tmp_path / "intact"))
    content = (tmp_path / "intact" / DATABASE_FILE).read_bytes()
    used_offsets = [offset for offset, value in enumerate(content) if value]
    generator, detected_count = random.Random(1), 0
    # The file header, the schema and the page headers are a small share of the bytes, so they are all tried.
    page_header_offsets = [page + offset for page in range(16384, 65536, 16384) for offset in range(12)]
    for offset in [*range(112), *range(16000, 16384, 3), *page_header_offsets, *generator.sample(used_offsets, 150)]:
        damaged = bytearray(content)
        damaged[offset] ^= 1 << generator.randrange(8)
        shutil.rmtree(tmp_path / "damaged", ignore_errors=True)
        (tmp_path / "damaged").mkdir()
        (tmp_path / "damaged" / DATABASE_FILE).write_bytes(damaged)
        try:
            assert describe_state(load_state(tmp_path / "damaged")) == expected, f"offset {offset}"
        except DamagedStorageError:
            detected_count += 1
    assert detected_count > 150


def test_flipped_bit_in_the_file_header_is_damage_or_leaves_the_log_writable(tmp_path: Path) -> None:
    write_example_log(tmp_path / "intact")
    content = (tmp_path / "intact" / DATABASE_FILE).read_bytes()
    for bit_index in range(8 * 16, 8 * 100):
        damaged, directory = bytearray(content), tmp_path / "damaged"
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        directory.mkdir()
        (directory / DATABASE_FILE).write_bytes(damaged)
        with closing(Storage(directory, CLUSTER_ID)) as storage, suppress(DamagedStorageError):
            state = storage.open()
            append_entry(state, bytes(40_000))
            sync_state(storage, state)
            storage.close()
            assert describe_state(storage.open()) == describe_state(state), f"bit {bit_index}"
        shutil.rmtree(directory)


@pytest.mark.parametrize("offset_fraction", [0, 0.01, 0.3, 0.9999])
def test_flipped_bit_in_the_write_ahead_log_is_damage(tmp_path: Path, offset_fraction: float) -> None:
    with closing(Storage(tmp_path / "running", CLUSTER_ID)) as storage:
        state = storage.open()
        for _ in range(20):
            append_entry(state, b"payload")
            sync_state(storage, state)
        for name in ("intact", "damaged"):
            shutil.copytree(tmp_path / "running", tmp_path / name)
    assert describe_state(load_state(tmp_path / "intact")) == describe_state(state)
    flip_write_ahead_log_bit(tmp_path / "damaged", offset_fraction)
    with pytest.raises(DamagedStorageError):
        load_state(tmp_path / "damaged")


@pytest.mark.parametrize("kept_fraction", [0.01, 0.5, 0.9])
def test_truncated_file_is_damaged(tmp_path: Path, kept_fraction: float) -> None:
    write_example_log(tmp_path)
    os.truncate(tmp_path / DATABASE_FILE, int((tmp_path / DATABASE_FILE).stat().st_size * kept_fraction))
    with pytest.raises(DamagedStorageError):
        load_state(tmp_path)


def test_log_of_another_cluster_is_refused(tmp_path: Path) -> None:
    write_example_log(tmp_path)
    with pytest.raises(InputError, match="belongs to cluster cluster; expected other"):
        load_state(tmp_path, "other")


def test_two_replicas_cannot_share_a_directory(tmp_path: Path) -> None:
    with closing(Storage(tmp_path, CLUSTER_ID)) as storage:
        storage.open()
        with pytest.raises(InputError, match="in use"):
            load_state(tmp_path)


def test_disk_use_is_flat_under_compaction(tmp_path: Path) -> None:
    sizes_bytes = []
    with closing(Storage(tmp_path, CLUSTER_ID)) as storage:
        state = storage.open()
        for _ in range(30):
            for _ in range(20):
                append_entry(state, bytes(50_000))
                sync_state(storage, state)
            state.compact_log(state.log.last.epoch, bytes(1_000_000))
            sizes_bytes.append(sum(path.stat().st_size for path in tmp_path.iterdir()))
    assert sizes_bytes[-1] < 1.1 * sizes_bytes[9]


def test_backup_restored_twice_never_reuses_a_number() -> None:
    def compute_unused_epoch(epoch: int, elapsed_s: float) -> int:
        return compute_skip_epoch(EpochRecord(epoch, 100.0, ""), 0, 100 + elapsed_s, creation_time_s=0.0)

    first_start = compute_unused_epoch(500, elapsed_s=3600)
    assert first_start > 500 + 3600 * 20
    assert compute_unused_epoch(500, elapsed_s=7200) > first_start + 3600 * 20
    assert 500 < compute_unused_epoch(500, elapsed_s=-1e9) < compute_unused_epoch(500, elapsed_s=1e10) < EPOCH_LIMIT


@pytest.mark.parametrize("time_s", [0.0, 1.8e9, 1e10])
@pytest.mark.parametrize("epoch", [1, 10**6, 2**31 - 10**6])
def test_sequence_numbers_rise_across_the_upgrade_from_32_bit_epochs(epoch: int, time_s: float) -> None:
    skip_epoch = compute_skip_epoch(EpochRecord(epoch, 1.8e9, ""), 0, time_s, creation_time_s=None)
    assert (epoch + 1) << 32 <= skip_epoch << EPOCH_SHIFT < 1 << 63


def test_history_of_format_version_1_continues_with_wide_epochs() -> None:
    record = EpochRecord(7, 5.0, "ab" * 16)
    stored = msgspec.msgpack.encode([record, b"", struct.pack("<Id16s", 7, 5.0, b"\xab" * 16)])
    log = Log(msgspec.msgpack.decode(stored, type=Snapshot), [])
    log.entries.append(log.create_entry(1 << 35, 6.0, b""))
    log.compact_entries(1 << 35, b"")
    log = Log(msgspec.msgpack.decode(msgspec.msgpack.encode(log.snapshot), type=Snapshot), [])
    assert (log.get_record(7), log.get_record(1 << 35).time_s) == (record, 6.0)


def test_history_covers_a_day_and_is_bounded() -> None:
    log, records, interval_s = Log(create_initial_snapshot(CLUSTER_ID), []), {}, 0.5
    for epoch in range(1, 200_001):
        log.entries.append(log.create_entry(epoch, epoch * interval_s, b"x"))
        records[epoch] = log.last.epoch_hash
        if epoch % 10_000 == 0:
            log.compact_entries(epoch, b"")
    first_retained_epoch = 200_000 - int(HISTORY_RETENTION_S / interval_s) + 1
    assert log.get_record(first_retained_epoch - 1) is None
    for epoch in range(first_retained_epoch, 200_001, 997):
        assert log.get_record(epoch) == (epoch, epoch * interval_s, records[epoch])

    log.entries.append(log.create_entry(200_001, 1e9, b"after a step of the wall clock"))
    log.compact_entries(200_001, b"")
    assert log.get_record(200_002 - MIN_HISTORY_ROW_COUNT) is not None


def test_log_and_backup_of_another_version_are_refused_and_do_not_count_as_damaged(tmp_path: Path) -> None:
    write_example_log(tmp_path)
    document = encode_with_checksum({"format_version": 3, "unknown_field": 1})
    with closing(sqlite3.connect(tmp_path / DATABASE_FILE)) as connection, connection:
        connection.execute("UPDATE header SET content = ?", (document,))
        connection.execute("ALTER TABLE entries RENAME COLUMN payload TO content")
    with pytest.raises(InputError, match="format version 3; this release reads version 2"):
        load_state(tmp_path)
    (tmp_path / "backup").write_bytes(document)
    with pytest.raises(InputError, match="format version 3; this release reads version 2"):
        read_backup(tmp_path / "backup")


def test_unchanged_header_still_commits_to_the_write_ahead_log(tmp_path: Path) -> None:
    """A starting replica syncs what it read with such a write, and SQLite syncs nothing if no page is dirty."""
    write_example_log(tmp_path)
    with closing(Storage(tmp_path, CLUSTER_ID)) as storage:
        state = storage.open()
        last, wal_path = state.log.last, tmp_path / f"{DATABASE_FILE}-wal"
        size_bytes = wal_path.stat().st_size
        storage.store_writes([Write(state.promised_ballot, state.accepted_ballot, last.epoch, [], last.epoch_hash)])
        assert wal_path.stat().st_size > size_bytes
