"""Three shopping channels do not keep an emergency channel off a full trunk."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from tests.support.recorded_load import create_topology
from tests.support.virtual_time import assert_live_after, read_streams, simulate_scenario

JOIN_TIME_S = 6


@pytest.mark.parametrize(("edge_count", "emergency_edge"), [(1, 1), (3, 1), (3, 3)])
def test_emergency_channel_displaces_one_shopping_channel(tmp_path, edge_count, emergency_edge) -> None:
    topology = create_topology({"a": edge_count}, [("cloud", "a", 10, 0.5)], bitrate_kbps=1000, capacity_mbps=4)
    topology = replace(topology, channels=(*topology.channels[:3], replace(topology.channels[3], priority=1)))
    rows = [(0, channel, 1, 3 - channel) for channel in range(3)] + [(JOIN_TIME_S, 3, emergency_edge, 1)]
    report, _ = simulate_scenario(Scenario(topology, np.array(rows, DEMAND_DTYPE)), tmp_path, 16)
    assert not report.violations
    streams = [[] for _ in topology.channels]
    for stream in read_streams(tmp_path):
        streams[stream.request.channel].append(stream)
    (emergency_stream,) = streams[3]
    assert_live_after(emergency_stream, JOIN_TIME_S + 1.5)
    for stream in streams[0] + streams[1]:
        assert_live_after(stream, 3)
    first_request, *later_requests = (stream.request for stream in streams[2])
    assert (first_request.outcome, first_request.reason) == ("ended", "capacity"), first_request
    assert {(request.outcome, request.reason) for request in later_requests[:-1]} == {("refused", "capacity")}


@pytest.mark.parametrize("edge_count", [1, 2])
def test_repair_of_an_emergency_channel_displaces_one_shopping_channel(tmp_path, edge_count) -> None:
    trunks = [("cloud", "a", 10, 0.5), ("cloud", "b", 10, 0.5), ("a", "b", 10, 0.1)]
    topology = create_topology({"a": edge_count, "b": edge_count}, trunks, bitrate_kbps=1000, capacity_mbps=4)
    topology = replace(topology, channels=(*topology.channels[:3], replace(topology.channels[3], priority=1)))
    rows = [(0, channel, 1, 3 - channel) for channel in range(3)] + [(0, 3, 1 + edge_count, 1)]
    scenario = Scenario(topology, np.array(rows, DEMAND_DTYPE), (Fault(JOIN_TIME_S, "cut", "trunk:cloud/b", None),))
    report, _ = simulate_scenario(scenario, tmp_path, 16)
    assert not report.violations
    streams = read_streams(tmp_path)
    (ended_channel,) = {stream.request.channel for stream in streams if stream.request.outcome == "ended"}
    assert ended_channel != 3
    for stream in streams:
        if stream.request.channel != ended_channel:
            assert_live_after(stream, JOIN_TIME_S + 2)
    assert {stream.request.channel for stream in streams} == {0, 1, 2, 3}


@pytest.mark.parametrize("delay_ms", [85, 150])
def test_first_request_of_an_emergency_channel_outlasts_the_detour_of_a_shopping_channel(tmp_path, delay_ms) -> None:
    trunks = [("cloud", "a", 5, 0.1), ("cloud", "b", delay_ms, 0.5), ("b", "a", delay_ms, 0.5)]
    topology = create_topology({"a": 1, "b": 1}, trunks, bitrate_kbps=1000, capacity_mbps=1.5)
    trunks = (replace(topology.trunks[0], capacity_mbps=2.9), *topology.trunks[1:])
    channels = (*topology.channels[:2], replace(topology.channels[2], priority=1, delay_bound_ms=120))
    rows = [(0, 0, 1, 1), (0, 1, 1, 1), (JOIN_TIME_S, 2, 1, 1)]
    scenario = Scenario(replace(topology, trunks=trunks, channels=channels), np.array(rows, DEMAND_DTYPE))
    report, _ = simulate_scenario(scenario, tmp_path, 12)
    streams = read_streams(tmp_path)
    assert len(streams) == 3
    assert not report.violations
    for stream in streams:
        assert_live_after(stream, JOIN_TIME_S + 2)
