"""The plan avoids a gateway that cannot reach its running parent, on the virtual clock."""

import pytest

from relaytree.planning.availability.slow_links import MIN_RETENTION_S
from tests.controller.test_link_failures import DEAD_LINK_DETECTION_S
from tests.planning.test_lagging_links import count_slow_resources
from tests.support.forwarding.small_clusters import start_cluster
from tests.support.planning import ORIGIN, create_trunk


def start_watched_cluster():
    """Return the cluster and the gateway of channel 0."""
    cluster = start_cluster([4, 2], [create_trunk(0, 1), create_trunk(1, 2)], channel_count=16)
    for edge in range(1, 7):
        cluster.add_viewers(0, edge)
    cluster.network.run_for(4.0)
    return cluster, next(iter(cluster.network.processes[ORIGIN].core.state.channels[0].children.downstreams))


@pytest.mark.parametrize(("delay_s", "is_probed"), [(5.0, False), (MIN_RETENTION_S + 5.0, False), (2.0, True)])
def test_joins_avoid_a_dead_link(delay_s, is_probed):
    cluster, gateway = start_watched_cluster()
    for path in ((ORIGIN, gateway), (gateway, ORIGIN)):
        cluster.network.cut_path(*path, 100.0)
    cluster.network.run_for(DEAD_LINK_DETECTION_S)
    if is_probed:
        cluster.engine.set_dead_links(frozenset({(ORIGIN, gateway)}))
        cluster._schedule_planning()
    cluster.network.run_for(delay_s - DEAD_LINK_DETECTION_S)
    assert all(each.core.plan.get_parents(0)[0] != gateway for each in cluster.network.processes[1:])
    for channel in range(1, 16):
        cluster.add_viewers(channel, 6, delay_s=0.2 * channel)
    cluster.network.run_for(5.0)
    assert {(sinks[0].frame_count > 0, sinks[0].refusal) for sinks in cluster.sinks.values()} == {(True, None)}


@pytest.mark.parametrize("duration_s", [3.0, 8.0])
@pytest.mark.parametrize(("nodes", "trunks"), [([ORIGIN], []), ([], [(1, 2)])], ids=["origin", "trunk"])
def test_fault_with_a_verdict_makes_no_gateway_slow(nodes, trunks, duration_s):
    cluster, _ = start_watched_cluster()
    cluster.partition_network(nodes, trunks, duration_s)
    cluster.network.run_for(duration_s + 5.0)
    assert count_slow_resources(cluster.engine.plan) == 0


@pytest.mark.xfail(reason="CA1", strict=True, raises=AssertionError)
def test_plan_avoids_a_third_dead_link():
    cluster = start_cluster([6], [create_trunk(0, 1)], channel_count=1)
    edges, dead_targets = range(1, 7), set()

    def list_gateways():
        return [edge for edge in edges if cluster.network.processes[edge].core.plan.get_parents(0)[0] == ORIGIN]

    for edge in edges:
        cluster.add_viewers(0, edge)
    cluster.network.run_for(4.0)
    for _ in range(3):
        (gateway,) = list_gateways()
        dead_targets.add(gateway)
        for path in ((ORIGIN, gateway), (gateway, ORIGIN)):
            cluster.network.cut_path(*path, 100.0)
        cluster.network.run_for(5.0)
    assert len(dead_targets) == 3 and dead_targets.isdisjoint(list_gateways())
