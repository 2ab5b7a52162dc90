"""Faults and changes that leave both origins of a channel running."""

import asyncio
import signal
import time

import pytest
from msgspec.structs import replace

from relaytree.client import RequestError
from relaytree.model.records import RecordKind
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.testbed.faults.injector import FaultInjector
from tests.end_to_end.test_origin_changes import CHANNEL, RECOVERY_LIMIT_S, Broadcast, broadcast, scenario
from tests.support.operator import Operator
from tests.support.waiting import wait_until

__all__ = ["broadcast", "scenario"]


@pytest.mark.parametrize(
    ("action", "target", "level"), [("cut", "trunk:main/west", None), ("throttle", "node:main", 0.3)]
)
async def test_backup_takes_over_from_an_origin_that_cannot_deliver(cluster, broadcast, action, target, level) -> None:
    await asyncio.sleep(RECOVERY_LIMIT_S)  # A new stream is shed as a failed join.
    await FaultInjector(cluster).apply_fault(action, target, level=level)
    await broadcast.assert_takeover("backup", expected_gap_count=1)


async def test_replacement_with_a_late_first_frame_causes_no_failover(cluster, broadcast) -> None:
    replacement = Broadcast(cluster)
    replacement.silent_origins = {"main"}
    broadcast.tasks["replacement"] = asyncio.create_task(replacement.publish_frames("main"))
    await asyncio.sleep(1.5)
    replacement.silent_origins = set()
    with pytest.raises(RequestError, match="409 replaced"):
        await asyncio.wait_for(broadcast.tasks["main"], 10)
    records = broadcast.records["west"]
    record_count = len(records)
    await wait_until(lambda: len(records) > record_count + CHANNEL.fps)
    assert all(record.payload.startswith(b"main") for _, record in records)


async def test_apply_that_removes_the_origin_hands_over_without_a_gap(cluster, broadcast, scenario, tmp_path) -> None:
    channels = (replace(CHANNEL, origin=0, backup_origin=None),)
    topology = replace(scenario.topology, nodes=scenario.topology.nodes[1:], channels=channels)
    write_scenario(Scenario(topology, scenario.demand), tmp_path / "scenario")
    await Operator("--state-directory", cluster.state.path).run_command("apply", tmp_path / "scenario")
    await broadcast.assert_takeover("backup", expected_gap_count=0)
    records = broadcast.records["west"]
    await wait_until(lambda: len(records) > 2 * CHANNEL.fps)  # The removal takes effect meanwhile.
    assert all(record.payload.startswith(b"backup") for _, record in records)


async def test_without_planners_streams_end_although_the_backup_origin_does_not_answer(cluster, broadcast) -> None:
    for name in ("backup", *(process.name for process in cluster.file.select_processes("planner"))):
        cluster.signal_process(name, signal.SIGSTOP)
    await asyncio.sleep(1.5)  # The connection between the origins times out.
    broadcast.silent_origins, silence_time_s = {"main"}, time.monotonic()
    await wait_until(lambda: all(records[-1][1].kind == RecordKind.END for records in broadcast.records.values()))
    for time_s, record in (records[-1] for records in broadcast.records.values()):
        assert time_s - silence_time_s < RECOVERY_LIMIT_S and b"no_publisher" in record.payload
