"""Nodes on a saturated host omit the retries that cannot succeed, on the virtual clock."""

import pytest

from relaytree.node.core.links.overload import OverloadState
from relaytree.node.io.tick import ADJUSTMENT_INTERVAL_S, TickController
from tests.planning.test_shortages import create_chain
from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.convergence import is_served
from tests.support.forwarding.small_clusters import start_cluster

CUT_DURATION_S, SETTLING_DURATION_S = 8.0, 4.0


def cut_saturated_chain():
    """Return the cluster and its cores, `SETTLING_DURATION_S` after the cut of the origin's trunk."""
    cluster = start_cluster([2, 2], create_chain(2), channel_count=4, bitrate_kbps=200)
    cores = [process.core for process in cluster.network.processes]

    def record_saturation():
        for core in cores:
            core.state.overload.record_host_load(True, cluster.network.now_s)
        cluster.network.call_later(ADJUSTMENT_INTERVAL_S, record_saturation)

    record_saturation()
    for channel in range(4):
        cluster.add_viewers(channel, 3)
    cluster.network.run_for(3.0)
    cluster.partition_network([], [(0, 1)], CUT_DURATION_S)
    cluster.network.run_for(SETTLING_DURATION_S)
    return cluster, cores


def test_unreachable_pairs_cause_no_subscriptions_and_return_after_the_heal():
    cluster, cores = cut_saturated_chain()
    refusal_counts = [core.state.counters.refused_subscription_count for core in cores]
    cluster.network.run_for(CUT_DURATION_S - SETTLING_DURATION_S)
    assert [core.state.counters.refused_subscription_count for core in cores] == refusal_counts
    assert {sinks[-2].refusal.reason for sinks in cluster.sinks.values()} == {"unreachable"}
    cluster.network.run_for(RECOVERY_BOUND_S)
    assert all(map(is_served, cluster.sinks.values()))


def test_unreachable_pairs_ask_their_parents_without_a_leader():
    cluster, cores = cut_saturated_chain()
    refusal_count = sum(core.state.counters.refused_subscription_count for core in cores)
    cluster.is_planner_running = False
    for core in cores:
        core.set_leader_contact(False)
    cluster.network.run_for(0.5)
    assert sum(core.state.counters.refused_subscription_count for core in cores) > refusal_count


@pytest.mark.parametrize(
    ("run_share", "wait_share", "sample_count", "is_saturated"),
    [(0.1, 0.8, 2, True), (0.1, 0.8, 1, False), (0.1, 0.3, 4, False), (0.8, 0.1, 4, False)],
)
def test_only_a_lasting_wait_for_a_cpu_is_a_saturation(run_share, wait_share, sample_count, is_saturated):
    ticks, overload = TickController(), OverloadState("edge")
    for index in range(sample_count + 1):
        now_s = index * ADJUSTMENT_INTERVAL_S
        ticks.adjust_tick(now_s, int(1e9 * run_share * now_s), int(1e9 * wait_share * now_s))
        overload.record_host_load(ticks.was_host_saturated, now_s)
    assert (overload.is_host_saturated(now_s), overload.is_host_saturated(now_s + 5.0)) == (is_saturated, False)
