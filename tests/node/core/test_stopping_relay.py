"""A relay stops on trunks that cannot hold one more copy of a channel. The planner and the nodes run together."""

import math

import pytest
from msgspec.structs import replace

from benchmarks.stopping_relays import stop_relay
from relaytree.model.directives import Directives
from relaytree.planning.engine import PlanningEngine
from tests.support.forwarding.cluster import SimulatedCluster
from tests.support.forwarding.convergence import is_served, start_cluster
from tests.support.planning import create_channel, create_topology, create_trunk

DRAIN_TIMEOUT_S = 10.0


def start_full_chain(
    channel_count: int, rate_kbps: int, keyframe_ratio: int, relay_count: int, capacity_mbps: float, seed: int
) -> tuple[SimulatedCluster, int]:
    """Return the cluster and its busiest relay, which has begun to stop."""
    channels = [
        replace(create_channel(index, rate_kbps), keyframe_ratio=keyframe_ratio) for index in range(channel_count)
    ]
    trunks = [create_trunk(site, site + 1, capacity_mbps=capacity_mbps, delay_ms=5) for site in range(2)]
    cluster = start_cluster(create_topology([relay_count, 1], trunks, channels), seed)
    for channel in range(channel_count):
        cluster.add_viewers(channel, relay_count + 1, delay_s=0.05 * channel)
    cluster.network.run_for(14)
    assert all(map(is_served, cluster.sinks.values()))
    relays = cluster.network.processes[1 : relay_count + 1]
    relay = max(relays, key=lambda process: process.core.count_child_subscriptions())
    relay.core.start_draining()
    return cluster, relay.node


def check_lossless_stop(cluster: SimulatedCluster, relay: int) -> None:
    network, streams = cluster.network, [sinks[-1] for sinks in cluster.sinks.values()]
    deadline_s = network.now_s + DRAIN_TIMEOUT_S
    while (child_count := network.processes[relay].core.count_child_subscriptions()) and network.now_s < deadline_s:
        network.run_for(0.02)
    assert child_count == 0
    cluster.kill_nodes([relay])
    network.run_for(4)
    assert not any(sink.gaps or sink.refusal for sink in streams)


def test_backlog_of_a_transfer_completes_with_little_spare() -> None:
    check_lossless_stop(*start_full_chain(12, 3000, 10, 4, 37.6, seed=30))


def test_channels_that_share_burst_headroom_take_their_transfer_together() -> None:
    check_lossless_stop(*start_full_chain(20, 3000, 10, 4, 61.33, seed=44))


def test_many_small_channels_leave_within_the_timeout() -> None:
    check_lossless_stop(*start_full_chain(78, 200, 1, 3, 16.8, seed=1))


def test_drain_relieves_a_relay_behind_a_full_trunk() -> None:
    cluster, relay = start_full_chain(6, 3000, 10, 2, 19.5, seed=1)
    cluster.network.processes[relay].core.state.is_draining = False
    cluster.change_engine(PlanningEngine.set_directives, Directives(drained_nodes=frozenset([relay])))
    check_lossless_stop(cluster, relay)


def test_new_leader_completes_the_transfer_of_a_large_channel() -> None:
    cluster, relay = start_full_chain(6, 3000, 10, 2, 19.5, seed=1)
    while not cluster.engine.plan.directives.transferred_channels:
        cluster.network.run_for(0.01)
    cluster.is_planner_running = False
    cluster.network.run_for(0.8)
    cluster.is_planner_running, cluster._planning_time_s = True, math.inf
    cluster.replace_leader()
    check_lossless_stop(cluster, relay)


@pytest.mark.xfail(reason="J4", strict=True, raises=AssertionError)
def test_transfer_of_large_keyframes_with_little_spare_makes_no_frame_late() -> None:
    for _, _, max_delay_s in filter(None, map(stop_relay, (5032, 5020, 5006))):
        assert max_delay_s < 0.4


def test_loss_of_the_leader_during_a_transfer_ends_no_stream() -> None:
    cluster, _ = start_full_chain(24, 200, 1, 2, 5.23, seed=1)
    streams = [sinks[-1] for sinks in cluster.sinks.values()]
    deadline_s = cluster.network.now_s + DRAIN_TIMEOUT_S
    while not cluster.engine.plan.directives.transferred_channels and cluster.network.now_s < deadline_s:
        cluster.network.run_for(0.01)
    cluster.is_planner_running = False
    cluster.network.run_for(3)
    assert not any(sink.refusal for sink in streams)
