"""A channel stays at its former origin through short interruptions, while its new `origin` has no publisher (CC1)."""

import asyncio
import signal

import pytest
from msgspec.structs import replace

from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import write_scenario
from tests.end_to_end.test_origin_changes import CHANNEL, RECOVERY_LIMIT_S, broadcast, scenario
from tests.support.operator import Operator
from tests.support.waiting import wait_until

__all__ = ["broadcast", "scenario"]


@pytest.mark.parametrize(("is_paused", "is_removed"), [(False, False), (False, True), (True, False)])
async def test_interruption_does_not_disconnect_the_only_publisher(
    cluster, broadcast, scenario, tmp_path, is_paused, is_removed
) -> None:
    broadcast.tasks["backup"].cancel()
    topology = replace(scenario.topology, channels=(replace(CHANNEL, origin=1, backup_origin=None),))
    write_scenario(Scenario(topology, scenario.demand), tmp_path / "scenario")
    if is_removed:
        path = tmp_path / "scenario" / "nodes.csv"
        path.write_text("".join(row for row in path.read_text().splitlines(True) if not row.startswith("main,")))
    await Operator("--state-directory", cluster.state.path).run_command("apply", tmp_path / "scenario")
    broadcast.silent_origins = {"main"}
    if is_paused:
        cluster.signal_process("main", signal.SIGSTOP)
    await asyncio.sleep(2)
    cluster.signal_process("main", signal.SIGCONT)
    broadcast.silent_origins = set()
    await asyncio.sleep(RECOVERY_LIMIT_S)
    assert not broadcast.tasks["main"].done()
    broadcast.tasks["east"].cancel()
    broadcast.records["east"].clear()
    broadcast.tasks["retry"] = asyncio.create_task(broadcast.watch_channel("east"))
    await wait_until(lambda: len(broadcast.records["east"]) > CHANNEL.fps)
