"""TCP's slow start on long links. See also the stored scenario `first-keyframe-during-slow-start`."""

import asyncio
import contextlib
import math
import time
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.client import Client, RequestError
from relaytree.model.records import RecordKind
from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from tests.support.cluster import assert_passed
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import simulate_scenario


def test_first_viewers_of_idle_links_get_no_late_frame_at_any_keyframe_phase(tmp_path):
    trunks = [create_trunk(0, site, delay_ms=100) for site in range(1, 6)]
    topology = create_topology([1] * 5, trunks, [replace(create_channel(bitrate_kbps=4000), keyframe_ratio=15.0)])
    demand = np.array([(1 + 0.4 * edge, 0, edge, 1) for edge in range(1, 6)], DEMAND_DTYPE)
    assert_passed(simulate_scenario(Scenario(topology, demand), tmp_path, 7, has_slow_start=True).report)


async def time_replay_start(age_s, run):
    """Return the wait of a viewer at the last edge, or inf after a refusal. `age_s` is None for a keyframe start."""
    topology, urls = run.cluster.topology, run.cluster.urls
    name, after = topology.channels[0].name, None
    await asyncio.sleep(3)
    async with Client(run.cluster.tokens["view"]) as client:
        if age_s is not None:
            async with client.subscribe(urls[topology.nodes[1].name], name) as subscription:
                after = (await anext(aiter(subscription))).sequence
            await asyncio.sleep(age_s)
        url, start_time_s = urls[topology.nodes[-1].name], time.monotonic()
        with contextlib.suppress(RequestError):
            async with client.subscribe(url, name, after=after, start_at_keyframe=age_s is None) as subscription:
                record = await anext(aiter(subscription))
                assert record.kind == RecordKind.FRAME and (after is None or record.sequence == after + 1)
                return time.monotonic() - start_time_s
    return math.inf


@pytest.mark.parametrize(
    ("delay_ms", "age_s", "max_wait_s"), [(50, None, 0.6), (58, 1.9, 2.0)], ids=["keyframe", "resume"]
)
def test_replay_does_not_wait_for_the_probe_of_a_cold_link(tmp_path, delay_ms, age_s, max_wait_s):
    trunks = [create_trunk(0, 1), create_trunk(1, 2, delay_ms=delay_ms), create_trunk(2, 3)]
    channel = replace(create_channel(bitrate_kbps=4000), keyframe_ratio=10.0)
    scenario = Scenario(create_topology([1] * len(trunks), trunks, [channel]), np.array([(0, 0, 1, 1)], DEMAND_DTYPE))
    _, wait_s = simulate_scenario(scenario, tmp_path, 8, partial(time_replay_start, age_s), has_slow_start=True)
    assert wait_s < max_wait_s


@pytest.mark.xfail(reason="VT7", strict=True, raises=AssertionError)
def test_repair_on_an_idle_link_keeps_every_promise(tmp_path):
    trunks = [create_trunk(0, 1, delay_ms=140), create_trunk(1, 2, delay_ms=5)]
    topology = create_topology([2, 1], trunks, [create_channel(index, 8000) for index in range(4)])
    demand = np.array([(0.5 * channel, channel, 3, 1) for channel in range(4)], DEMAND_DTYPE)
    scenario = Scenario(topology, demand, (Fault(7.0, "kill", "relay:busiest", None),))
    assert_passed(simulate_scenario(scenario, tmp_path, 11, has_slow_start=True).report)
