"""A trunk of a ring is throttled to half of its traffic, and the other direction is idle and within the bound."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.history.manifest import LoadSettings
from tests.planning.test_drains import create_ring
from tests.support.cluster import assert_passed
from tests.support.planning import create_channel
from tests.support.virtual_time import simulate_scenario


async def throttle_trunk(run):
    await asyncio.sleep(4)
    await run.injector.apply_fault("throttle", "trunk:site-1/site-2", level=0.5)


def simulate_ring(directory, seed, **conditions):
    topology = replace(create_ring(9, edge_count=2), channels=tuple(create_channel(index, 2000) for index in range(6)))
    scenario = Scenario(topology, np.array([(0, channel, 3, 1) for channel in range(6)], DEMAND_DTYPE))
    load = LoadSettings(warm_up_s=1, seed=seed)
    return simulate_scenario(scenario, directory, 10, throttle_trunk, load, **conditions)[0]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("cpu_time_scale", [1, 4])
def test_streams_survive_a_throttled_trunk(tmp_path, cpu_time_scale, seed):
    assert_passed(simulate_ring(tmp_path, seed, cpu_time_scale=cpu_time_scale))


@pytest.mark.xfail(reason="D5", strict=True, raises=AssertionError)
def test_throttled_trunk_ends_no_stream_on_busy_hosts(tmp_path):
    for seed in range(4):
        report = simulate_ring(tmp_path / str(seed), seed, cpu_time_scale=30, jitter_ms=10)
        assert "interruption" not in report.violation_counts
