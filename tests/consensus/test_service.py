import asyncio
import os
import resource
import shutil
import threading
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from relaytree.consensus import arrival_time
from relaytree.consensus.epoch_skips import MAX_EPOCHS_PER_S
from relaytree.consensus.log import Log
from relaytree.consensus.protocol import Message
from relaytree.consensus.storage import DAMAGED_SUFFIX, DATABASE_FILE, Storage
from relaytree.consensus.transport import PROTOCOL, Transport
from relaytree.consensus.witness_file import WitnessFile
from relaytree.model.errors import InputError
from relaytree.runtime.config import load_config
from tests.support.replicas import RecordingApplication, ReplicaGroup, flip_write_ahead_log_bit
from tests.support.waiting import wait_until

# Longer than an election takes, so a replica that has not acted by then is waiting.
OBSERVATION_TIME_S = 1.0


@pytest.fixture
async def group(tmp_path: Path) -> AsyncIterator[ReplicaGroup]:
    group = ReplicaGroup(tmp_path)
    group.start_replicas(0, 1, 2, is_first_start=True)
    await group.save_payload(b"first")
    await group.wait_for_convergence(1)
    yield group
    await group.stop_replicas(*group.tasks)


async def get_leader_and_followers(group: ReplicaGroup) -> tuple[int, int, int]:
    leader = await group.wait_for_leader()
    return leader, (leader + 1) % 3, (leader + 2) % 3


async def assert_all_recovering(group: ReplicaGroup) -> None:
    await asyncio.sleep(OBSERVATION_TIME_S)
    for service in group.services.values():
        assert service.get_status().role == "recovering"
        assert service.get_status().saved_epoch is None
        assert await service.confirm_epoch() is None


async def test_every_replica_applies_saved_epochs_with_one_hash(group: ReplicaGroup) -> None:
    entry = await group.save_payload(b"second")
    await group.wait_for_convergence(2)
    for index, service in group.services.items():
        assert group.applications[index].payloads == [b"first", b"second"]
        assert service.get_status().epoch_hash == service.get_epoch(2).epoch_hash == entry.epoch_hash
        assert service.get_epoch(3) is None


async def test_new_leader_continues_from_the_saved_epoch(group: ReplicaGroup) -> None:
    await group.stop_replicas(await group.wait_for_leader())
    assert (await group.save_payload(b"second")).epoch == 2


async def test_new_leader_measures_the_age_of_the_last_epoch_with_its_own_clock(
    group: ReplicaGroup, monkeypatch: pytest.MonkeyPatch
) -> None:
    create_entry = Log.create_entry
    monkeypatch.setattr(Log, "create_entry", lambda log, epoch, _, payload: create_entry(log, epoch, 1000.0, payload))
    start_time_s = time.monotonic()
    await group.save_payload(b"from a leader whose clock is wrong")
    await group.wait_for_convergence(2)
    await asyncio.sleep(0.2)
    await group.stop_replicas(await group.wait_for_leader())
    assert 0.2 < group.services[await group.wait_for_leader()].get_last_entry_age_s() < time.monotonic() - start_time_s


@pytest.mark.parametrize(("is_rebooted", "expected_offset_s"), [(False, 0), (True, 3600)])
async def test_outage_of_all_replicas_is_measured_by_the_wall_clock_only_after_a_reboot(
    group: ReplicaGroup, monkeypatch: pytest.MonkeyPatch, is_rebooted: bool, expected_offset_s: float
) -> None:
    start_time_s, get_time_s = time.monotonic(), time.time
    await group.save_payload(b"second")
    await group.wait_for_convergence(2)
    await asyncio.sleep(0.2)
    await group.stop_replicas(0, 1, 2)
    monkeypatch.setattr(time, "time", lambda: get_time_s() + 3600)
    if is_rebooted:
        monkeypatch.setattr(arrival_time, "read_boot_id", lambda: "another boot")
    group.start_replicas(0, 1, 2)
    age_s = group.services[await group.wait_for_leader()].get_last_entry_age_s()
    assert 0.2 < age_s - expected_offset_s < time.monotonic() - start_time_s + 0.1


async def test_leader_without_a_majority_saves_and_confirms_nothing(group: ReplicaGroup) -> None:
    leader, *followers = await get_leader_and_followers(group)
    service = group.services[leader]
    assert await asyncio.gather(service.confirm_epoch(), service.confirm_epoch()) == [1, 1]
    await group.stop_replicas(*followers)
    assert await asyncio.gather(service.propose(2, b"second"), service.confirm_epoch()) == [None, None]
    await wait_until(lambda: group.applications[leader].leadership_changes[-1] is False, 20)
    assert group.applications[leader].payloads == [b"first"]


@pytest.mark.parametrize("is_leader_stalled", [False, True])
async def test_idle_replica_whose_sync_blocks_is_unavailable_and_does_not_lead(group, monkeypatch, is_leader_stalled):
    leader, follower, _ = await get_leader_and_followers(group)
    stalled, may_sync, store_writes = leader if is_leader_stalled else follower, threading.Event(), Storage.store_writes

    def store_when_allowed(storage, writes):
        if storage is group.services[stalled]._storage:
            may_sync.wait()
        store_writes(storage, writes)

    def list_unavailable_replicas():
        leaders = [service for index, service in group.services.items() if service.is_leader and index != stalled]
        return leaders[0].list_unavailable_replicas() if leaders else None

    monkeypatch.setattr(Storage, "store_writes", store_when_allowed)
    try:
        await wait_until(lambda: list_unavailable_replicas() == [group.planners[stalled].name], 30)
        await group.save_payload(b"second")
    finally:
        may_sync.set()
        monkeypatch.undo()
    await wait_until(lambda: list_unavailable_replicas() == [])


async def test_replica_that_catches_up_learns_the_age_of_the_last_epoch(group: ReplicaGroup) -> None:
    _, follower, _ = await get_leader_and_followers(group)
    await group.stop_replicas(follower)
    await group.save_payload(b"second")
    save_time_s = time.monotonic()
    await asyncio.sleep(2)
    group.start_replicas(follower)
    await group.wait_for_convergence(2)
    await wait_until(lambda: group.services[follower].get_last_entry_age_s() > time.monotonic() - save_time_s - 0.5)


async def test_follower_restart_does_not_interrupt_leadership(group: ReplicaGroup) -> None:
    leader, follower, _ = await get_leader_and_followers(group)
    await group.stop_replicas(follower)
    group.start_replicas(follower)
    service, application = group.services[leader], group.applications[leader]
    while group.services[follower].get_status().role == "recovering":
        assert await service.propose(application.epoch + 1, b"next") is not None


@pytest.mark.parametrize("restarted_count", [1, 3])
async def test_restarted_replica_reports_no_older_epoch(group: ReplicaGroup, restarted_count: int) -> None:
    for epoch in range(2, 21):
        await group.save_payload(bytes([epoch]))
    await group.wait_for_convergence(20)
    await group.stop_replicas(*range(restarted_count))
    group.start_replicas(*range(restarted_count))
    while group.services[0].get_status().role == "recovering":
        await asyncio.sleep(0)
    saved_epoch = group.services[0].get_status().saved_epoch
    assert saved_epoch == 20 if restarted_count == 1 else saved_epoch > 20  # The restart of a majority skips numbers.
    assert len(group.applications[0].payloads) == 20


@pytest.mark.parametrize("disk", ["old", "empty", "damaged", "damaged WAL"])
async def test_epoch_held_by_one_stopped_replica_is_not_lost(group: ReplicaGroup, disk: str) -> None:
    leader, restored, lagging = await get_leader_and_followers(group)
    directory, old_directory = group.get_data_directory(restored), group.directory / "old"
    shutil.copytree(directory, old_directory)
    await group.stop_replicas(lagging)
    entry = await group.save_payload(b"second")
    if disk == "damaged WAL":  # A copy is what SIGKILL leaves; a regular stop removes the write-ahead log.
        shutil.copytree(directory, old_directory, dirs_exist_ok=True)
        flip_write_ahead_log_bit(old_directory, 0.7)
    await group.stop_replicas(leader, restored)
    if disk == "damaged":
        path = directory / DATABASE_FILE
        path.write_bytes(path.read_bytes().replace(b"second", b"secoNd"))
    else:
        shutil.rmtree(directory)
    if disk in ("old", "damaged WAL"):
        old_directory.rename(directory)

    group.start_replicas(restored, lagging)
    await assert_all_recovering(group)
    group.start_replicas(leader)
    await group.wait_for_skip(2)
    assert {service.get_epoch(2).epoch_hash for service in group.services.values()} == {entry.epoch_hash}
    assert (directory / (DATABASE_FILE + DAMAGED_SUFFIX)).exists() == disk.startswith("damaged")


async def test_empty_replica_leads_two_that_cannot_reach_each_other(
    group: ReplicaGroup, monkeypatch: pytest.MonkeyPatch
) -> None:
    payloads = [b"first", os.urandom(11_000_000), b"third", b"fourth"]
    await group.save_payload(payloads[1])
    await wait_until(lambda: is_compacted(group), 20)
    await group.save_payload(payloads[2])
    leader, emptied, follower = await get_leader_and_followers(group)
    transports = {index: service.handlers[PROTOCOL].__self__ for index, service in group.services.items()}
    cut_links = {(transports[leader], follower), (transports[follower], leader)}
    send_message = Transport.send_message

    def send_unless_cut(transport: Transport, peer: int, message: Message) -> None:
        if (transport, peer) not in cut_links:
            send_message(transport, peer, message)

    monkeypatch.setattr(Transport, "send_message", send_unless_cut)
    await group.stop_replicas(emptied)
    shutil.rmtree(group.get_data_directory(emptied))
    group.start_replicas(emptied)
    assert (await group.save_payload(payloads[3])).epoch == 4
    assert group.services[emptied].is_leader

    await group.stop_replicas(0, 1, 2)
    group.start_replicas(0, 1, 2)
    await group.wait_for_skip(4)
    assert group.applications[emptied].payloads == payloads
    assert not (group.get_data_directory(emptied) / (DATABASE_FILE + DAMAGED_SUFFIX)).exists()


async def test_empty_disks_never_initialize_without_first_start(group: ReplicaGroup) -> None:
    await group.stop_replicas(0, 1, 2)
    for index in range(3):
        shutil.rmtree(group.get_data_directory(index))
    group.start_replicas(0, 1, 2)
    await assert_all_recovering(group)


async def test_epoch_numbers_are_skipped_after_a_majority_of_disks_is_lost(group: ReplicaGroup) -> None:
    leader, follower, survivor = await get_leader_and_followers(group)
    await group.stop_replicas(survivor)
    lost_entry = await group.save_payload(b"lost")
    await group.stop_replicas(leader, follower)
    for index in (leader, follower):
        shutil.rmtree(group.get_data_directory(index))
    group.start_replicas(0, 1, 2)
    entry = await group.save_payload(b"next")
    await group.wait_for_convergence(entry.epoch)
    for index, service in group.services.items():
        assert service.get_epoch(lost_entry.epoch) is None
        assert group.applications[index].payloads == [b"first", b"next"]


async def test_leader_skips_past_an_epoch_that_only_a_witness_holds(group: ReplicaGroup) -> None:
    leader = await group.wait_for_leader()
    group.services[leader].handle_witnessed_epoch(1)
    assert (await group.save_payload(b"second")).epoch == 2
    group.services[leader].handle_witnessed_epoch(50_000)
    await wait_until(lambda: all(application.epoch > 50_000 for application in group.applications.values()), 20)
    assert (await group.save_payload(b"third")).epoch > 50_001
    assert group.applications[leader].leadership_changes[-3:] == [True, False, True]


async def replace_data_directories(group: ReplicaGroup, copy_name: str | None) -> None:
    """Restart every replica from its copy `copy_name`, or with an empty disk and `--first-start`."""
    await group.stop_replicas(*group.tasks)
    for index in range(3):
        shutil.rmtree(group.get_data_directory(index))
        if copy_name is not None:
            shutil.copytree(group.directory / f"{copy_name}-{index}", group.get_data_directory(index))
    group.start_replicas(0, 1, 2, is_first_start=copy_name is None)


@pytest.mark.parametrize("kept_index", range(3))
@pytest.mark.parametrize("second_copy_name", ["later", None])
async def test_second_recovery_reuses_no_number_if_one_planner_keeps_its_process_directory(
    group: ReplicaGroup, monkeypatch: pytest.MonkeyPatch, second_copy_name: str | None, kept_index: int
) -> None:
    get_time_s = time.time
    for copy_name, offset_s in (("earlier", 0), ("later", 3600)):
        monkeypatch.setattr(time, "time", lambda offset_s=offset_s: get_time_s() + offset_s)
        await group.stop_replicas(*group.tasks)
        group.start_replicas(0, 1, 2)
        await group.wait_for_convergence((await group.save_payload(copy_name.encode())).epoch)
        await group.stop_replicas(0, 1, 2)
        for index in range(3):
            shutil.copytree(group.get_data_directory(index), group.directory / f"{copy_name}-{index}")
    monkeypatch.setattr(time, "time", lambda: get_time_s() + 3650)  # Within the permitted clock offset.
    await replace_data_directories(group, "earlier")
    used_epoch = (await group.save_payload(b"first recovery")).epoch
    await group.wait_for_convergence(used_epoch)
    await asyncio.sleep(0.2)
    await group.stop_replicas(0, 1, 2)
    for index in {0, 1, 2} - {kept_index}:
        (group.config_directory / f"processes/planner-{index}/highest-epoch.json").write_bytes(b"damaged")
    monkeypatch.setattr(time, "time", lambda: get_time_s() + 3600)
    await replace_data_directories(group, second_copy_name)
    assert (await group.save_payload(b"second recovery")).epoch > used_epoch


async def test_highest_epoch_is_written_in_batches_and_lags_by_less_than_a_skip_allows(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("relaytree.consensus.service.WITNESS_INTERVAL_S", 3600, raising=False)
    group, recorded_epochs = ReplicaGroup(tmp_path), set()
    process_directory = group.config_directory / "processes/planner-0"
    cluster_id = load_config(group.config_directory).cluster_id
    group.start_replicas(0, 1, 2, is_first_start=True)
    for _ in range(MAX_EPOCHS_PER_S + 10):
        epoch = (await group.save_payload(b"payload")).epoch
        recorded_epochs.add(WitnessFile(process_directory, cluster_id).epoch)
    await group.wait_for_convergence(epoch)
    await wait_until(lambda: WitnessFile(process_directory, cluster_id).epoch > epoch - 50)
    await group.stop_replicas(0, 1, 2)
    assert len(recorded_epochs) < 10


async def test_unwritable_record_of_the_highest_epoch_stops_nothing(tmp_path: Path) -> None:
    group = ReplicaGroup(tmp_path)
    for planner in group.planners:
        (group.config_directory / "processes" / planner.name / "highest-epoch.json").mkdir()
    group.start_replicas(0, 1, 2, is_first_start=True)
    for payload in (b"first", b"second"):
        await group.wait_for_convergence((await group.save_payload(payload)).epoch)
    await group.stop_replicas(0, 1, 2)


async def test_first_start_is_refused_on_an_existing_log(group: ReplicaGroup) -> None:
    await group.stop_replicas(0)
    group.start_replicas(0, is_first_start=True)
    with pytest.raises(InputError, match="without --first-start"):
        await group.tasks.pop(0)


async def test_empty_replica_gets_a_large_snapshot_and_the_hashes_before_it(group: ReplicaGroup) -> None:
    entries = [await group.save_payload(os.urandom(5_000_000)) for _ in range(4)]
    await wait_until(lambda: is_compacted(group), 20)
    _, follower, _ = await get_leader_and_followers(group)
    await group.stop_replicas(follower)
    shutil.rmtree(group.get_data_directory(follower))
    group.start_replicas(follower)
    await group.wait_for_convergence(5)
    assert group.applications[follower].snapshot_load_count >= 1
    assert group.applications[follower].payloads[1:] == [entry.payload for entry in entries]
    for entry in entries:
        assert group.services[follower].get_epoch(entry.epoch).epoch_hash == entry.epoch_hash


async def test_epochs_are_delivered_while_a_snapshot_is_encoded(
    group: ReplicaGroup, monkeypatch: pytest.MonkeyPatch
) -> None:
    create_snapshot, may_finish = RecordingApplication.create_snapshot, asyncio.Event()

    async def create_slow_snapshot(application: RecordingApplication) -> bytes:
        data = await create_snapshot(application)
        await may_finish.wait()
        return data

    monkeypatch.setattr(RecordingApplication, "create_snapshot", create_slow_snapshot)
    async with asyncio.timeout(20):
        await group.save_payload(os.urandom(11_000_000))
        await group.wait_for_convergence(2)
        await group.save_payload(b"third")
    await group.wait_for_convergence(3)
    may_finish.set()
    await wait_until(lambda: is_compacted(group), 20)
    assert {service.get_saved_log().snapshot.last.epoch for service in group.services.values()} == {2}


def is_compacted(group: ReplicaGroup) -> bool:
    return all(len(service.get_saved_log().snapshot.data) > 10_000_000 for service in group.services.values())


async def test_full_disks_save_nothing_and_recover_when_space_returns(group: ReplicaGroup) -> None:
    leader = await group.wait_for_leader()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2_000_000, limits[1]))
    try:
        assert await group.services[leader].propose(2, bytes(3_000_000)) is None
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    entry = await group.save_payload(b"next")
    await group.wait_for_convergence(entry.epoch)
    assert len({tuple(application.payloads) for application in group.applications.values()}) == 1
    assert group.applications[0].payloads[0] == b"first"


async def test_leader_that_awaits_its_first_sync_has_the_whole_log_for_a_backup(group: ReplicaGroup) -> None:
    leader, _, _ = await get_leader_and_followers(group)
    entry, service = await group.save_payload(b"second"), group.services[leader]
    service._replica.is_recovering = True  # As when the followers have synced a new ballot before the leader.
    assert service.is_leader
    assert service.get_saved_log().last.epoch == entry.epoch
