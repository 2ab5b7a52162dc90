"""Retries that cannot succeed have a budget for each link, and all return soon after the shortage has ended."""

import pytest

from relaytree.node.core.links.cpu_pressure import SAMPLE_INTERVAL_S, CpuTimes
from relaytree.node.core.links.retry_budget import BATCH_INTERVAL_S, BATCH_SIZE, RetryBudget
from tests.planning.test_shortages import create_chain
from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.convergence import is_served
from tests.support.forwarding.small_clusters import start_cluster

MAX_RETRY_RATE, CHANNEL_COUNT = BATCH_SIZE / BATCH_INTERVAL_S, 150


def start_chain():
    """Return the cluster, and the counters of the nodes that can refuse the requests of edge 2."""
    cluster = start_cluster([1, 1], create_chain(2), channel_count=CHANNEL_COUNT, bitrate_kbps=50)
    return cluster, cluster.network.processes[1].core.state.counters


def add_viewers(cluster):
    for channel in range(CHANNEL_COUNT):
        cluster.add_viewers(channel, 2)


def test_retries_fill_batches_in_their_order():
    budget = RetryBudget()
    times_s = [budget.reserve_retry(1.02) for _ in range(2 * BATCH_SIZE + 1)]
    assert times_s == pytest.approx([1 + index // BATCH_SIZE * BATCH_INTERVAL_S for index in range(len(times_s))])
    assert budget.reserve_retry(5.0) == pytest.approx(5.0)


def test_unreachable_pairs_retry_within_the_budget_and_return_after_the_heal():
    cluster, counters = start_chain()
    add_viewers(cluster)
    cluster.network.run_for(3.0)
    cluster.partition_network([], [(0, 1)], 8.0)
    cluster.network.run_for(4.0)
    refusal_count = counters.refused_subscription_count
    cluster.network.run_for(4.0)
    assert counters.refused_subscription_count - refusal_count <= 4.1 * MAX_RETRY_RATE
    assert {sinks[-2].refusal.reason for sinks in cluster.sinks.values()} == {"unreachable"}
    cluster.network.run_for(RECOVERY_BOUND_S)
    assert all(map(is_served, cluster.sinks.values()))


def test_repairs_behind_a_cut_retry_within_the_budgets_of_their_links():
    cluster = start_cluster([2, 2], create_chain(2), channel_count=CHANNEL_COUNT, bitrate_kbps=50)
    counters = [process.core.state.counters for process in cluster.network.processes]
    for channel in range(CHANNEL_COUNT):
        cluster.add_viewers(channel, 3)
    cluster.network.run_for(3.0)
    cluster.partition_network([], [(0, 1)], 8.0)
    cluster.network.run_for(4.0)
    previous_counts = [node_counters.refused_subscription_count for node_counters in counters]
    cluster.network.run_for(4.0)
    refusal_counts = [
        node_counters.refused_subscription_count - previous_count
        for node_counters, previous_count in zip(counters, previous_counts, strict=True)
    ]
    assert max(refusal_counts) <= 4.1 * MAX_RETRY_RATE * (len(counters) - 1)  # At most one link to each other node.


def test_joins_at_a_full_relay_retry_within_the_budget_and_return_once_it_has_time():
    cluster, counters = start_chain()
    network, relay = cluster.network, cluster.network.processes[1].core

    def use_cpu(utilization, duration_s):
        for _ in range(round(duration_s / SAMPLE_INTERVAL_S)):
            relay.record_cpu_times(CpuTimes(utilization * network.now_s, 0.0, 0), network.now_s)
            network.run_for(SAMPLE_INTERVAL_S)

    use_cpu(1.0, 1.0)
    add_viewers(cluster)
    use_cpu(1.0, 2.0)
    refusal_count, epoch_count = counters.refused_subscription_count, len(cluster.epochs)
    use_cpu(1.0, 4.0)
    assert 0 < counters.refused_subscription_count - refusal_count <= 4.1 * MAX_RETRY_RATE
    assert len(cluster.epochs) - epoch_count <= 4
    assert all("CPU of node-1" in sinks[-2].refusal.message for sinks in cluster.sinks.values())
    use_cpu(0.5, RECOVERY_BOUND_S)
    assert all(map(is_served, cluster.sinks.values()))


def cut_contended_chain():
    """Return the cluster 4 s into a cut of 8 s. Each node runs for 10% of the time, and waits 7 ms at each wake-up."""
    cluster = start_cluster([2, 2], create_chain(2), channel_count=4, bitrate_kbps=200)
    network = cluster.network

    def record_contention():
        now_s = network.now_s
        for process in network.processes:
            process.core.record_cpu_times(CpuTimes(0.1 * now_s, 0.8 * now_s, round(115 * now_s)), now_s)
        network.call_later(SAMPLE_INTERVAL_S, record_contention)

    record_contention()
    for channel in range(4):
        cluster.add_viewers(channel, 3)
    network.run_for(3.0)
    cluster.partition_network([], [(0, 1)], 8.0)
    network.run_for(4.0)
    return cluster


def test_unreachable_pairs_on_a_contended_host_return_after_the_heal():
    cluster = cut_contended_chain()
    cluster.network.run_for(4.0)
    assert {sinks[-2].refusal.reason for sinks in cluster.sinks.values()} == {"unreachable"}
    cluster.network.run_for(RECOVERY_BOUND_S)
    assert all(map(is_served, cluster.sinks.values()))


def test_unreachable_pairs_on_a_contended_host_ask_their_parents_without_a_leader():
    cluster = cut_contended_chain()
    cores, cluster.is_planner_running = [process.core for process in cluster.network.processes], False
    refusal_count = sum(core.state.counters.refused_subscription_count for core in cores)
    for core in cores:
        core.set_leader_contact(False)
    cluster.network.run_for(0.5)
    assert sum(core.state.counters.refused_subscription_count for core in cores) > refusal_count
