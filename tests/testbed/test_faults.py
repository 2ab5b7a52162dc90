"""Fault schedules and targets."""

import dataclasses
import itertools

from relaytree.model.scenario_files import read_scenario, write_scenario
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.faults.random_schedule import FINAL_RECOVERY_TIME_S, REPLICA_RECOVERY_TIME_S, generate_faults
from relaytree.testbed.faults.targets import count_downstream_edges
from relaytree.testbed.faults.throttling import create_rate_limits

SCENARIO = load_scenario("curlew-24")


def test_random_schedule_depends_only_on_its_seed():
    schedules = [generate_faults(SCENARIO.topology, 60, seed) for seed in (1, 1, 2)]
    assert schedules[0] == schedules[1] != schedules[2]


def test_random_schedule_is_valid_overlaps_and_covers_every_action_and_target(tmp_path):
    faults = generate_faults(SCENARIO.topology, 600, seed=1)
    write_scenario(dataclasses.replace(SCENARIO, faults=faults), tmp_path)
    assert read_scenario(tmp_path).faults == faults
    assert max(fault.time_s + fault.duration_s for fault in faults) <= 600 - FINAL_RECOVERY_TIME_S + 0.01
    assert any(second.time_s < first.time_s + first.duration_s for first, second in itertools.pairwise(faults))
    kinds = {
        (fault.action, fault.target if fault.target.startswith("planner") else fault.target.partition(":")[0])
        for fault in faults
    }
    actions = ("kill", "kill_wipe", "kill_rollback", "pause", "isolate", "slow")
    targets = ("node", "site", "relay", "planner:leader", "planner:follower", "planner:all")
    majority_disk_losses = {("kill_wipe", "planner:all"), ("kill_rollback", "planner:all")}
    throttles = {("throttle", target) for target in ("node", "site", "relay", "trunk")}
    assert kinds == {("cut", "trunk"), *throttles, *itertools.product(actions, targets)} - majority_disk_losses


def test_random_schedule_lets_a_replica_recover_its_disk_before_another_loses_one():
    for seed in range(50):
        losses = [
            fault
            for fault in generate_faults(SCENARIO.topology, 200, seed, mean_interval_s=2)
            if fault.action in ("kill_wipe", "kill_rollback") and fault.target.startswith(("planner", "site"))
        ]
        assert losses
        for first, second in itertools.pairwise(losses):
            assert second.time_s >= first.time_s + first.duration_s + REPLICA_RECOVERY_TIME_S - 0.02


def test_downstream_edges_are_counted_transitively_once_and_per_channel():
    children = {
        "a": {"one": ["b"], "two": ["b"]},
        "b": {"one": ["c", "d"], "two": [], "three": ["e"]},
        "c": {"one": ["b"]},
    }
    statuses = {
        node: {"channels": {channel: {"children": names} for channel, names in channels.items()}}
        for node, channels in children.items()
    }
    assert count_downstream_edges(statuses) == {"a": 3, "b": 3, "c": 2}


def test_throttle_limits_both_directions_to_a_share_of_the_busier_one():
    name, rates = SCENARIO.topology.nodes[5].name, {(4, 5): 100_000, (5, 6): 100_000, (5, 7): 60_000, (4, 7): 900_000}
    egress, ingress = create_rate_limits(SCENARIO.topology, f"node:{name}", [name], 0.5, rates, itertools.count())
    assert egress.sources == ingress.targets == {5}
    assert egress.bytes_per_s == ingress.bytes_per_s == 80_000
    assert egress.bucket_index != ingress.bucket_index
