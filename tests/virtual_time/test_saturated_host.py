"""Nodes that share one core refuse what it cannot carry, and the streams that they serve stay live."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import read_streams, simulate_scenario

FPS, CHANNEL_COUNT, RAMP_DURATION_S, DURATION_S = 10.0, 20, 8, 16
EDGE_COUNTS, MIN_LIVE_PAIR_COUNT = [4, 4, 4], 30


def simulate_demand(directory, pair_count):
    """Return the streams of a run in which `pair_count` pairs join."""
    channels = [replace(create_channel(index, 50), fps=FPS) for index in range(CHANNEL_COUNT)]
    topology = create_topology(EDGE_COUNTS, [create_trunk(site, site + 1) for site in range(3)], channels)
    rows = [(0, channel, edge, 1) for channel in range(CHANNEL_COUNT) for edge in range(1, sum(EDGE_COUNTS) + 1)]
    demand = np.random.default_rng(1).permutation(np.array(rows, DEMAND_DTYPE))[:pair_count]
    demand["time_s"] = np.linspace(0, RAMP_DURATION_S, pair_count)
    simulate_scenario(Scenario(topology, demand), directory, DURATION_S, cpu_time_scale=8, core_count=1)
    return read_streams(directory)


@pytest.mark.parametrize("pair_count", [120, 240])
def test_excess_demand_is_refused_and_admitted_streams_stay_live(tmp_path, pair_count):
    streams = simulate_demand(tmp_path, pair_count)
    start_time_s = streams[0].pair.observations.manifest.start_time_s + RAMP_DURATION_S
    is_live = np.concatenate([stream.is_live[stream.receive_times_s > start_time_s] for stream in streams])
    assert any(stream.is_refused for stream in streams)
    assert not any(stream.request.outcome == "ended" and not stream.is_refused for stream in streams)
    assert is_live.mean() > 0.99
    assert is_live.sum() / FPS / (DURATION_S - RAMP_DURATION_S) > MIN_LIVE_PAIR_COUNT
