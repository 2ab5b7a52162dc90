"""A delay that no bottleneck causes ends no stream. See also the stored scenario `pause-of-busy-relay`."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import read_streams, simulate_scenario


def list_losses(directory):
    requests = [stream.request for stream in read_streams(directory)]
    assert requests
    return [request for request in requests if request.outcome != "closed" or request.gaps]


@pytest.mark.parametrize(("delay_ms", "bitrate_kbps"), [(100, 4000), (100, 8000), (120, 4000)])
def test_slow_start_ends_no_first_viewer(tmp_path, delay_ms, bitrate_kbps):
    trunks = [create_trunk(0, 1), *(create_trunk(1, site, delay_ms=delay_ms) for site in range(2, 6))]
    topology = create_topology([1] * 5, trunks, [create_channel(bitrate_kbps=bitrate_kbps)])
    demand = np.array([(1.5 * edge - 2, 0, edge, 1) for edge in range(2, 6)], DEMAND_DTYPE)
    simulate_scenario(Scenario(topology, demand), tmp_path, 10, has_slow_start=True)
    assert list_losses(tmp_path) == []


def create_dense_scenario(fault):
    channels = [replace(create_channel(index, 100), fps=5.0, keyframe_ratio=3.0) for index in range(40)]
    rows = [(0.15 * channel, channel, edge, 1) for channel in range(40) for edge in range(1, 6)]
    return Scenario(create_topology([5], [create_trunk(0, 1)], channels), np.array(rows, DEMAND_DTYPE), (fault,))


def test_site_that_loses_half_of_its_cpu_time_ends_no_stream(tmp_path):
    fault = Fault(8.0, "slow", "site:site-1", 5.0, 0.5, 0.6)
    simulate_scenario(create_dense_scenario(fault), tmp_path, 15, message_cpu_time_us=1000)
    assert list_losses(tmp_path) == []


@pytest.mark.xfail(reason="FS1", strict=True, raises=AssertionError)
def test_repairs_beyond_the_cpu_time_of_the_standby_end_no_stream(tmp_path):
    fault = Fault(9.0, "pause", "relay:busiest", 1.0)
    simulate_scenario(create_dense_scenario(fault), tmp_path, 13, message_cpu_time_us=5000)
    assert not [request for request in list_losses(tmp_path) if request.outcome == "ended"]


@pytest.mark.parametrize(
    "delay_ms", [55, pytest.param(90, marks=pytest.mark.xfail(reason="FA5", strict=True, raises=AssertionError))]
)
def test_failover_to_a_cold_link_ends_no_stream(tmp_path, delay_ms):
    trunks = [create_trunk(0, 1, delay_ms=delay_ms), create_trunk(1, 2, delay_ms=delay_ms)]
    topology = create_topology(
        [3, 3], trunks, [replace(create_channel(index, 5000), backup_origin=7) for index in range(8)]
    )
    topology = replace(topology, nodes=(*topology.nodes, replace(topology.nodes[0], name="node-7")))
    demand = np.array([(0.7 * channel, channel, 5, 1) for channel in range(8)], DEMAND_DTYPE)
    fault = Fault(10.0, "kill", "node:node-0", None)
    simulate_scenario(Scenario(topology, demand, (fault,)), tmp_path, 14, has_slow_start=True)
    assert not [request for request in list_losses(tmp_path) if request.outcome == "ended"]
