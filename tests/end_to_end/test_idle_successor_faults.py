"""A channel stays at its working origin if the other one has a fault that no stream has revealed."""

import asyncio
import signal

from relaytree.model.records import RecordKind
from relaytree.testbed.emulator.network import NetworkFaults
from tests.end_to_end.test_origin_changes import CHANNEL, Broadcast, broadcast, scenario
from tests.support.operator import Operator
from tests.support.waiting import wait_until

__all__ = ["broadcast", "scenario"]


async def assert_main_origin_continues(broadcast: Broadcast) -> None:
    rows = broadcast.records.values()
    min_count = max(map(len, rows)) + 3 * CHANNEL.fps
    await wait_until(lambda: all(len(row) > min_count or row[-1][1].kind == RecordKind.END for row in rows), 15)
    assert {(record.kind, bytes(record.payload[:4])) for row in rows for _, record in row} == {
        (RecordKind.FRAME, b"main")
    }


async def test_stall_causes_no_failover_to_a_silent_origin(cluster, broadcast) -> None:
    await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset(["backup"]),)))
    await asyncio.sleep(2)
    broadcast.silent_origins = {"main"}
    await asyncio.sleep(1.2)
    broadcast.silent_origins = set()
    await assert_main_origin_continues(broadcast)


async def test_drain_does_not_hand_over_across_a_cut_idle_trunk(cluster, broadcast) -> None:
    operator = Operator("--state-directory", cluster.state.path)
    await cluster.set_network_faults(NetworkFaults(cut_trunks=(("backup", "east"),)))
    await operator.run_command("drain", "node:main", "--timeout-s", 5, expected_status=1)
    await assert_main_origin_continues(broadcast)
    await cluster.set_network_faults(NetworkFaults())
    await wait_until(lambda: broadcast.records["west"][-1][1].payload.startswith(b"backup"), 15)
    await operator.run_command("drain", "node:main")
    await broadcast.assert_takeover("backup", expected_gap_count=0)


async def test_failover_to_an_origin_that_has_just_paused_twice_ends_no_stream(cluster, broadcast) -> None:
    await asyncio.sleep(1)  # Until the planner knows the backup's publisher.
    for signal_number in (signal.SIGSTOP, signal.SIGCONT) * 2:
        cluster.signal_process("backup", signal_number)
        await asyncio.sleep(0.5)
    cluster.signal_process("main", signal.SIGKILL)
    await broadcast.assert_takeover("backup", expected_gap_count=1)
