"""A capacity that lasting evidence has shown is remembered and reported, until the path refutes it."""

import asyncio

import numpy as np
import pytest

from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from tests.support.recorded_load import create_topology
from tests.support.virtual_time import simulate_scenario


async def fetch_measured_capacities(run) -> list[dict[str, str]]:
    samples = []
    for delay_s in (4, 24, 10):
        await asyncio.sleep(delay_s)
        async with run.cluster.session.get(run.cluster.urls["planner-1"] + "/v1/cluster") as response:
            problems = (await response.json())["problems"]
        rows = [row for problem in problems if problem["kind"] == "measured_capacity" for row in problem["rows"]]
        samples.append({row["name"]: row["detail"] for row in rows})
    return samples


def test_status_shows_a_measured_capacity_until_the_limit_has_ended(tmp_path) -> None:
    """From 10 to 31 s, the demand fits the throttled trunk, so nothing confirms the measurement."""
    topology = create_topology({"a": 1}, [("cloud", "a", 10, 0.5)], channel_count=6, bitrate_kbps=2000)
    rows = [(0, channel, 1, 1) for channel in range(6)]
    rows += [(time_s, channel, 1, count) for time_s, count in ((10, 0), (31, 1)) for channel in range(1, 6)]
    scenario = Scenario(topology, np.array(rows, DEMAND_DTYPE), (Fault(5, "throttle", "trunk:cloud/a", 25, 0.5),))
    _, (before, during, after) = simulate_scenario(scenario, tmp_path, 39, fetch_measured_capacities)
    assert (before, list(during), after) == ({}, ["origin/a-0"], {})
    assert float(during["origin/a-0"].removesuffix(" Mbit/s")) == pytest.approx(6, rel=0.2)
