"""Faults that leave both origins of a channel running."""

import asyncio
import signal
import time

import pytest

from relaytree.model.records import RecordKind
from relaytree.testbed.faults.injector import FaultInjector
from tests.end_to_end.test_origin_changes import RECOVERY_LIMIT_S, broadcast, scenario
from tests.support.waiting import wait_until

__all__ = ["broadcast", "scenario"]


@pytest.mark.parametrize(
    ("action", "target", "level"), [("cut", "trunk:main/west", None), ("throttle", "node:main", 0.3)]
)
async def test_backup_takes_over_from_an_origin_that_cannot_deliver(cluster, broadcast, action, target, level) -> None:
    await asyncio.sleep(RECOVERY_LIMIT_S)  # A new stream is shed as a failed join.
    await FaultInjector(cluster).apply_fault(action, target, level=level)
    await broadcast.assert_takeover("backup", expected_gap_count=1)


async def test_without_planners_streams_end_although_the_backup_origin_does_not_answer(cluster, broadcast) -> None:
    for name in ("backup", *(process.name for process in cluster.file.select_processes("planner"))):
        cluster.signal_process(name, signal.SIGSTOP)
    await asyncio.sleep(1.5)  # The connection between the origins times out.
    broadcast.silent_origins, silence_time_s = {"main"}, time.monotonic()
    await wait_until(lambda: all(records[-1][1].kind == RecordKind.END for records in broadcast.records.values()))
    for time_s, record in (records[-1] for records in broadcast.records.values()):
        assert time_s - silence_time_s < RECOVERY_LIMIT_S and b"no_publisher" in record.payload
