"""An origin that is stopped again and again, but never for long enough to be declared lost."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from relaytree.model.topology import Node, Site
from tests.support.cluster import assert_passed
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import assert_live_after, read_streams, simulate_scenario

BACKUP_SITE, BACKUP = 3, 5
FAULT_TIME_S = 3.0


def simulate_slowdown(directory, target, level, period_s, earlier_faults=(), time_s=FAULT_TIME_S):
    trunks = [create_trunk(0, 1), create_trunk(1, 2), create_trunk(2, 1), create_trunk(BACKUP_SITE, 2)]
    channels = [replace(create_channel(index, 500), backup_origin=BACKUP) for index in range(2)]
    topology = create_topology([2, 2], trunks, channels)
    sites, backup = (*topology.sites, Site("backup", 0.5, 0.01)), Node("backup", BACKUP_SITE, "origin", 1000)
    topology = replace(topology, sites=sites, nodes=(*topology.nodes, backup))
    demand = np.array([(0, channel, edge, 1) for channel in range(2) for edge in range(1, 5)], DEMAND_DTYPE)
    fault = Fault(time_s, "slow", target, 10.0, level, period_s)
    report, _ = simulate_scenario(Scenario(topology, demand, (*earlier_faults, fault)), directory, time_s + 12)
    return report, read_streams(directory)


@pytest.mark.parametrize(("level", "period_s"), [(0.5, 1.0), (0.1, 0.5), (0.3, 0.7)])
def test_origin_whose_stalls_lose_frames_is_replaced(tmp_path, level, period_s):
    report, streams = simulate_slowdown(tmp_path, "node:node-0", level, period_s)
    assert_passed(report)
    for stream in streams:
        assert_live_after(stream, FAULT_TIME_S + 2)


@pytest.mark.parametrize(("target", "level"), [("node:node-0", 0.6), ("node:backup", 0.1)])
def test_short_stalls_and_those_of_the_idle_origin_give_no_gap(tmp_path, target, level):
    report, streams = simulate_slowdown(tmp_path, target, level, 0.6)
    assert_passed(report)
    assert [stream.request.gaps for stream in streams] == [[]] * 8


def test_successor_that_stalls_later_is_replaced_too(tmp_path):
    earlier_fault = Fault(FAULT_TIME_S, "slow", "node:node-0", 2.0, 0.5, 1.0)
    _, streams = simulate_slowdown(tmp_path, "node:backup", 0.5, 1.0, (earlier_fault,), time_s=12.0)
    for stream in streams:
        assert_live_after(stream, 12.0 + 2)
