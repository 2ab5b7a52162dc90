"""A failover avoids a trunk of the backup origin that was cut while it was idle."""

import asyncio
import signal

import pytest
from msgspec.structs import replace

from relaytree.model.scenario import Scenario
from relaytree.model.topology import Node, Trunk
from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.end_to_end.test_origin_changes import broadcast
from tests.end_to_end.test_origin_changes import scenario as path_scenario
from tests.support.recorded_load import create_topology, record_load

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


async def test_failover_avoids_a_cut_trunk_below_the_first_hop(tmp_path) -> None:
    """`origin` reaches d directly. The path of `backup` is a, b, d, and its detour passes c."""
    trunks = [("cloud", "d", 10, 0.01), ("a", "b", 10, 0.1), ("b", "d", 10, 0.1), ("b", "c", 10, 0.1)]
    topology = create_topology({"a": 2, "b": 2, "c": 2, "d": 1}, [*trunks, ("c", "d", 10, 0.3)], channel_count=1)
    channel = replace(topology.channels[0], backup_origin=len(topology.nodes))
    topology = replace(topology, nodes=(*topology.nodes, Node("backup", 1, "origin", 10_000)), channels=(channel,))
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewer = load.start_viewer("d-0", channel.name)
        await asyncio.sleep(4)
        await cluster.set_network_faults(NetworkFaults(cut_trunks=(("b", "d"),)))
        await asyncio.sleep(1)
        cluster.signal_process("origin", signal.SIGSTOP)
        await asyncio.sleep(4)
        assert (viewer.ends, len(viewer.gaps)) == ([], 1) and viewer.frames[-1].time_s > load.get_time_s() - 1
