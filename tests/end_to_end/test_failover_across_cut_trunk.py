"""A failover avoids a trunk of the backup origin that was cut while it was idle."""

import asyncio
import signal

import pytest
from msgspec.structs import replace

from relaytree.model.scenario import Scenario
from relaytree.model.topology import Trunk
from relaytree.testbed.emulator.network import NetworkFaults
from tests.end_to_end.test_origin_changes import broadcast
from tests.end_to_end.test_origin_changes import scenario as path_scenario

__all__ = ["broadcast", "path_scenario"]


@pytest.fixture
def scenario(path_scenario) -> Scenario:
    """The backup origin also has a more expensive trunk to west."""
    topology = path_scenario.topology
    return Scenario(replace(topology, trunks=(*topology.trunks, Trunk(1, 2, 10.0, 0.5, 1000))), path_scenario.demand)


async def test_failover_takes_the_other_path(cluster, broadcast) -> None:
    await cluster.set_network_faults(NetworkFaults(cut_trunks=(("backup", "east"),)))
    await asyncio.sleep(0.5)
    cluster.signal_process("main", signal.SIGSTOP)
    await broadcast.assert_takeover("backup", expected_gap_count=1)
