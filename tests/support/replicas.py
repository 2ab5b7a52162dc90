"""Epoch log replicas on real sockets and disks, in the test's event loop."""

import asyncio
import contextlib
from pathlib import Path

import msgspec

from relaytree.consensus.log import Entry
from relaytree.consensus.service import ReplicaService
from relaytree.consensus.storage import DATABASE_FILE
from relaytree.model.topology import Node, Site, Topology
from relaytree.runtime.config import Endpoint, ProcessOptions
from relaytree.runtime.identity import create_cluster_directory
from relaytree.runtime.logs import EventLog
from relaytree.runtime.messages import serve
from relaytree.runtime.tls import load_credentials
from tests.support.addresses import allocate_addresses
from tests.support.waiting import wait_until

ONE_EDGE_TOPOLOGY = Topology((Site("site", 0.5, 0.01),), (Node("edge", 0, "edge", 100.0),), (), ())


def create_replica_config(directory: Path, replica_count: int = 3) -> list[Endpoint]:
    addresses = allocate_addresses(replica_count)
    planners = [Endpoint(f"planner-{index}", "", address, address) for index, address in enumerate(addresses)]
    create_cluster_directory(directory, ONE_EDGE_TOPOLOGY, planners, [])
    return planners


def flip_write_ahead_log_bit(data_directory: Path, offset_fraction: float) -> None:
    path = data_directory / f"{DATABASE_FILE}-wal"
    content = bytearray(path.read_bytes())
    content[int(offset_fraction * len(content))] ^= 4
    path.write_bytes(content)


class RecordingApplication:
    """Its state is the list of payloads."""

    def __init__(self) -> None:
        self.epoch = self.snapshot_load_count = 0
        self.payloads: list[bytes] = []
        self.leadership_changes: list[bool] = []

    async def apply_entry(self, entry: Entry) -> None:
        assert entry.epoch == self.epoch + 1
        self.epoch = entry.epoch
        self.payloads.append(entry.payload)

    async def load_snapshot(self, epoch: int, epoch_hash: str, data: bytes) -> None:
        assert epoch > self.epoch
        self.epoch, self.payloads = epoch, msgspec.msgpack.decode(data)
        self.snapshot_load_count += 1

    async def create_snapshot(self) -> bytes:
        return msgspec.msgpack.encode(self.payloads)

    def is_ready_to_lead(self) -> bool:
        return True

    def has_frontend_contact(self) -> bool:
        return True

    async def handle_leadership(self, is_leader: bool) -> None:
        self.leadership_changes.append(is_leader)


class ReplicaGroup:
    def __init__(self, directory: Path, replica_count: int = 3) -> None:
        self.directory, self.config_directory = directory, directory / "config"
        self.planners = create_replica_config(self.config_directory, replica_count)
        self.services: dict[int, ReplicaService] = {}
        self.applications: dict[int, RecordingApplication] = {}
        self.tasks: dict[int, asyncio.Task[None]] = {}

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"data-{index}"

    def start_replicas(self, *indexes: int, is_first_start: bool = False) -> None:
        for index in indexes:
            planner = self.planners[index]
            options = ProcessOptions(self.config_directory, planner.name, planner.address, planner.address)
            application = self.applications[index] = RecordingApplication()
            service = ReplicaService(
                options, self.get_data_directory(index), is_first_start, application, EventLog(None, planner.name)
            )
            self.services[index] = service
            self.tasks[index] = asyncio.create_task(self._run_replica(options, service))

    async def stop_replicas(self, *indexes: int) -> None:
        tasks = [self.tasks.pop(index) for index in indexes]
        for index, task in zip(indexes, tasks, strict=True):
            del self.services[index]
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def wait_for_leader(self) -> int:
        await wait_until(lambda: any(service.is_leader for service in self.services.values()), 20)
        return next(index for index, service in self.services.items() if service.is_leader)

    async def wait_for_convergence(self, epoch: int) -> None:
        await wait_until(
            lambda: all(service.get_status().saved_epoch == epoch for service in self.services.values()), 20
        )

    async def wait_for_skip(self, last_epoch: int) -> None:
        """Wait until every replica's log ends with `last_epoch` and the skip entries of a majority's restart."""
        leader = await self.wait_for_leader()
        await self.wait_for_convergence(self.applications[leader].epoch)
        for service in self.services.values():
            log = service.get_saved_log()
            assert log.get_record(last_epoch) and {entry.payload for entry in log.get_entries_after(last_epoch)} == {
                b""
            }

    async def save_payload(self, payload: bytes) -> Entry:
        while True:
            leader = await self.wait_for_leader()
            application = self.applications[leader]
            if application.payloads[-1:] == [payload]:  # An interrupted attempt was saved by the next leader.
                return self.services[leader].get_saved_log().entries[-1]
            if entry := await self.services[leader].propose(application.epoch + 1, payload):
                return entry

    async def _run_replica(self, options: ProcessOptions, service: ReplicaService) -> None:
        credentials = load_credentials(options.config_directory, options.name)
        with contextlib.closing(await serve(options.listen_address, credentials, service.handlers)):
            await service.run()
