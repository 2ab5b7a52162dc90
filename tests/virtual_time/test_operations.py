"""The operations that change the saved configuration."""

from functools import partial

import numpy as np

from relaytree.model.scenario import DEMAND_DTYPE, Operation, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.faults.targets import find_planner
from relaytree.testbed.load.timing import sleep_until
from tests.support.cluster import assert_passed
from tests.support.virtual_time import simulate_scenario


async def fetch_samples(path, run):
    """Return the leader's answers before, during and after an operation that lasts from 1 s to 6 s."""
    samples = []
    for time_s in (0.5, 5.5, 10.5):
        await sleep_until(run.start_time_s + time_s)
        leader = await find_planner(run.cluster, "leader")
        async with run.cluster.session.get(f"{run.cluster.urls[leader]}/v1/{path}") as response:
            samples.append(await response.json())
    return samples


def play_operation(directory, path, action, target, value=None):
    nodes = Node("main", 0, "origin", 100), Node("backup", 0, "origin", 100), Node("edge", 1, "edge", 100)
    channels = (Channel("news", 0, 1000, 25, 1, 5, backup_origin=1),)
    topology = Topology((Site("cloud", 0.5, 0), Site("metro", 0.5, 0)), nodes, (Trunk(0, 1, 5, 0.01, 100),), channels)
    operations = (Operation(1, action, target, 5, value),)
    scenario = Scenario(topology, np.array([(0, 0, 2, 1)], DEMAND_DTYPE), operations=operations)
    report, samples = simulate_scenario(scenario, directory, 11, partial(fetch_samples, path))
    assert_passed(report)
    return samples


def test_price_is_applied_and_restored(tmp_path):
    samples = play_operation(tmp_path, "cluster", "set_price", "trunk:cloud/metro", 10)
    assert [status["bill"]["total"] > 10 for status in samples] == [False, True, False]


def test_event_lasts_for_its_duration(tmp_path):
    samples = play_operation(tmp_path, "events", "event", "channel:news", 500)
    assert [[event["viewer_count"] for event in answer["events"]] for answer in samples] == [[], [500], []]


def test_origins_are_swapped_and_restored(tmp_path):
    samples = play_operation(tmp_path, "explanation?channel=news&edge=edge", "swap_origins", "channel:news")
    assert [explanation["path"][0]["source"] for explanation in samples] == ["main", "backup", "main"]
