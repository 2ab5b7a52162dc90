"""A replica's latest saved plan, and the entries with which a frontend or the worker catches up to it."""

import asyncio
from collections import deque
from typing import NamedTuple

import msgspec
import numpy as np

from relaytree.model.lost_epochs import EpochSkip
from relaytree.model.plan import Plan
from relaytree.model.plan_delta import PlanDelta, TableDelta, apply_delta, compute_snapshot, decode_delta, encode_delta
from relaytree.planning.result import PlanStatistics
from relaytree.runtime.logs import EventLog

MAX_RECENT_ENTRY_COUNT = 128
MAX_RECENT_SIZE_BYTES = 32 << 20


class SavedEntry(NamedTuple):
    epoch: int
    epoch_hash: str
    data: bytes  # From plan_delta.encode_delta.
    previous_hash: str | None = None  # None in a snapshot.
    skip: EpochSkip | None = None  # The latest one up to `epoch`.


class SavedEpochs:
    """Decoding and encoding run in threads, because a large plan would delay the epoch log's heartbeats."""

    def __init__(self, event_log: EventLog) -> None:
        self.plan: Plan | None = None
        self.epoch_hash = ""
        self.skip: EpochSkip | None = None  # The latest one.
        self.statistics: PlanStatistics | None = None  # Of the latest epoch that the planning engine produced.
        self.saved_size_bytes = 0
        self._event_log = event_log
        self._recent_entries: deque[SavedEntry] = deque()
        self._snapshot: asyncio.Future[SavedEntry] | None = None

    @property
    def epoch(self) -> int:
        return 0 if self.plan is None else self.plan.epoch

    async def apply_entry(self, entry: SavedEntry) -> None:
        entry = entry._replace(previous_hash=self.epoch_hash, skip=self.skip)
        self._set_plan(*await asyncio.to_thread(self._decode_entry, entry), entry.epoch_hash)
        self.saved_size_bytes += len(entry.data)
        self._recent_entries.append(entry)
        while len(self._recent_entries) > MAX_RECENT_ENTRY_COUNT or (
            sum(len(recent.data) for recent in self._recent_entries) > MAX_RECENT_SIZE_BYTES + len(entry.data)
        ):
            self._recent_entries.popleft()

    async def load_snapshot(self, snapshot: SavedEntry) -> None:
        """Replace the plan. `snapshot.epoch` overrides the number in the data, which is lower after a skip."""
        self._set_plan(*await asyncio.to_thread(self._decode_entry, snapshot), snapshot.epoch_hash)
        self._recent_entries.clear()

    async def get_snapshot(self) -> SavedEntry:
        """Return a snapshot of the current epoch; concurrent callers share the work."""
        assert self.plan is not None
        if self._snapshot is None:
            arguments = self.plan, self.epoch_hash, self.statistics, self.skip
            self._snapshot = asyncio.get_running_loop().run_in_executor(None, _create_snapshot, *arguments)
        return await asyncio.shield(self._snapshot)

    async def get_entries_after(self, epoch: int) -> list[SavedEntry]:
        """Return the recent entries that follow `epoch`, or a snapshot if they do not reach back to it."""
        if epoch >= self.epoch:
            return []
        if self._recent_entries and self._recent_entries[0].epoch <= epoch + 1 and (epoch > 0 or self.epoch == 1):
            return [entry for entry in self._recent_entries if entry.epoch > epoch]
        return [await self.get_snapshot()]

    def _set_plan(self, plan: Plan, statistics: PlanStatistics | None, skip: EpochSkip | None, epoch_hash: str) -> None:
        self.plan, self.skip, self.epoch_hash, self._snapshot = plan, skip, epoch_hash, None
        self.statistics = statistics or self.statistics

    def _decode_entry(self, entry: SavedEntry) -> tuple[Plan, PlanStatistics | None, EpochSkip | None]:
        delta = decode_delta(entry.data)
        skip = (delta.skip or self.skip) if delta.epoch == entry.epoch else EpochSkip(delta.epoch, entry.epoch)
        delta = msgspec.structs.replace(delta, epoch=entry.epoch)
        plan = apply_delta(self.plan, delta)
        statistics = msgspec.convert(delta.statistics, PlanStatistics) if delta.statistics else None
        if self._event_log.is_enabled:
            self._event_log.record_event(
                "epoch_saved",
                epoch=entry.epoch,
                epoch_hash=entry.epoch_hash,
                is_snapshot=delta.is_snapshot,
                moved_branch_count=statistics.moved_branch_count if statistics else 0,
                causes=statistics.causes if statistics else (),
                lost_nodes=sorted(plan.topology.nodes[node].name for node in plan.lost_nodes),
                lost_trunks=sorted([plan.topology.sites[site].name for site in trunk] for trunk in plan.lost_trunks),
                links=_describe_links(plan, delta),
                leases=_describe_leases(plan) if delta.is_snapshot or delta.leases != TableDelta() else None,
            )
        return plan, statistics, skip


def _create_snapshot(
    plan: Plan, epoch_hash: str, statistics: PlanStatistics | None, skip: EpochSkip | None
) -> SavedEntry:
    snapshot = msgspec.structs.replace(
        compute_snapshot(plan), statistics=msgspec.to_builtins(statistics) or {}, skip=skip
    )
    return SavedEntry(plan.epoch, epoch_hash, encode_delta(snapshot), skip=skip)


def _describe_links(plan: Plan, delta: PlanDelta) -> list[tuple[str, str, int]]:
    nodes = plan.topology.nodes
    rows = np.frombuffer(delta.links.rows, plan.links.dtype)[["source", "target", "reserved_kbps"]].tolist()
    rows += [(key >> 16, key & 0xFFFF, 0) for key in np.frombuffer(delta.links.deleted_keys, np.uint32).tolist()]
    return [(nodes[source].name, nodes[target].name, reserved_kbps) for source, target, reserved_kbps in rows]


def _describe_leases(plan: Plan) -> list[tuple[str, str, float]]:
    sites = plan.topology.sites
    return [
        (sites[source].name, sites[target].name, rate_kbps) for source, target, rate_kbps, _ in plan.leases.tolist()
    ]
