"""Without planners, a relay fails and its repairs saturate the standby. A limit on its output stands for its CPU."""

from collections import Counter

import pytest

from relaytree.model.sizing import REPLAY_DURATION_S
from tests.support.forwarding.checks import RECOVERY_BOUND_S
from tests.support.forwarding.convergence import has_ended, is_served
from tests.support.forwarding.small_clusters import limit_rate, list_late_times_s, start_cluster
from tests.support.planning import ORIGIN, create_trunk


def pause_relay(capacity_share, is_fair):
    """Return the cluster and the other edges' requests. The standby can send `capacity_share` of the repaired rate."""
    cluster = start_cluster([5], [create_trunk(0, 1)], channel_count=16)
    processes = cluster.network.processes
    for channel in range(16):
        for edge in range(1, 6):
            cluster.add_viewers(channel, edge)
    cluster.network.run_for(4.0)
    routes = Counter(processes[edge].core.plan.get_parents(channel) for channel, edge in cluster.sinks)
    (relay, standby), repair_count = next(each for each in routes.most_common() if ORIGIN not in each[0])
    rate_kbps = repair_count * cluster.engine.plan.get_descriptor(0).mean_kbps
    limit_rate(cluster, [(standby, None)], capacity_share * rate_kbps, is_fair)
    cluster.is_planner_running = False
    for process in processes:
        process.core.set_leader_contact(False)
    cluster.pause_nodes([relay], 100.0)
    cluster.network.run_for(6.0)
    return cluster, [sinks for (_, edge), sinks in cluster.sinks.items() if edge != relay]


@pytest.mark.parametrize("is_fair", [False, True])
def test_replay_that_saturates_the_standby_ends_no_stream(is_fair):
    cluster, requests = pause_relay(1.1, is_fair)
    assert not any(map(has_ended, requests))
    assert max(list_late_times_s(sinks[0] for sinks in requests), default=0) < cluster.network.now_s - 4.0


@pytest.mark.parametrize("is_fair", [False, True])
def test_shed_repairs_return_once_the_standby_has_capacity(is_fair):
    cluster, requests = pause_relay(0.5, is_fair)
    assert not all(map(is_served, requests))
    cluster.network.bottlenecks.clear()
    cluster.network.run_for(RECOVERY_BOUND_S + REPLAY_DURATION_S)  # A resume can lack the rate for its replay.
    assert all(map(is_served, requests))
