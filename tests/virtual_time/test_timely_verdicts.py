"""The leader's own verdict leaves time for the repair of a dead link, and of a cut trunk on a contended host."""

import asyncio
from functools import partial
from unittest import mock

import pytest

from relaytree.node.core.links.cpu_pressure import CpuPressure
from relaytree.testbed.emulator.network import EmulatedNetwork, NetworkFaults
from tests.support.recorded_load import create_topology
from tests.support.virtual_time import read_streams, simulate_scenario, simulate_viewers
from tests.virtual_time.test_open_issues import create_scenario
from tests.virtual_time.test_partition_inside_site import find_gateway

FAULT_TIME_S = 4


async def cut_link_to_gateway(run):
    await asyncio.sleep(FAULT_TIME_S)
    names = {"origin", await find_gateway(run)}
    mock.patch.object(EmulatedNetwork, "is_partitioned", lambda _, *ends: {each.name for each in ends} == names).start()
    await run.cluster.set_network_faults(NetworkFaults())


@pytest.mark.parametrize("delay_ms", [30, 60])
def test_dead_link_ends_no_stream_and_refuses_no_join_after_2_s(tmp_path, delay_ms):
    """XH4 and CA1."""
    trunks = [("cloud", site, delay_ms, 0.55) for site in "ab"]
    topology = create_topology({"a": 2, "b": 2}, trunks, channel_count=6, bitrate_kbps=300)
    demand = [(0 if channel < 3 else FAULT_TIME_S + 2, channel, edge, 1) for channel in range(6) for edge in (1, 2)]
    requests = simulate_viewers(tmp_path, topology, demand, FAULT_TIME_S + 5, cut_link_to_gateway)
    assert [stream.request.outcome for streams in requests.values() for stream in streams] == ["closed"] * 12


async def cut_trunk_on_contended_host(host_delay_s, run):
    await asyncio.sleep(FAULT_TIME_S - 1)
    mock.patch.object(CpuPressure, "host_delay_s", host_delay_s).start()
    await asyncio.sleep(1)
    await run.injector.apply_fault("cut", "trunk:cloud/a")


@pytest.mark.parametrize("host_delay_s", [0.2, 0.5])
def test_cut_trunk_ends_no_stream_while_nodes_extend_their_timeouts(tmp_path, host_delay_s):
    trunks = [("cloud", "a", 10, 0.5), ("cloud", "b", 10, 0.9), ("b", "c", 10, 0.5), ("c", "a", 10, 0.5)]
    topology = create_topology({"a": 3, "b": 2, "c": 2}, trunks, channel_count=3, bitrate_kbps=1000)
    script = partial(cut_trunk_on_contended_host, host_delay_s)
    simulate_scenario(create_scenario(topology, ["a-0", "a-1"]), tmp_path, FAULT_TIME_S + 3, script)
    assert [stream.request.outcome for stream in read_streams(tmp_path)] == ["closed"] * 6
