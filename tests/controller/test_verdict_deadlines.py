"""Verdicts that must be in time although a neighbor has long timeouts, or no child reports a suspicion."""

import pytest
from msgspec.structs import replace

from relaytree.node.timing import ADMISSION_TIMEOUT_S, RECOVERY_BOUND_S
from tests.controller.test_failure_detector import SINGLE_NODE, SITE_1, SITE_2, STEP_S, TOPOLOGY, Cluster
from tests.controller.test_successor_checks import run_checks

SUSPECT, FLAPPING_NODE, _ = SITE_1


def create_cluster_with_long_timeouts(seed: int) -> Cluster:
    cluster = Cluster(seed)
    for _ in range(7):
        cluster.silent_nodes.add(FLAPPING_NODE)
        cluster.detector.set_suspicions(SITE_2[1], [FLAPPING_NODE])
        while not cluster.detector.lost_nodes:
            assert cluster.now_s < 60
            cluster.run_for(STEP_S)
        cluster.silent_nodes.clear()
        cluster.detector.set_suspicions(SITE_2[1], [])
        cluster.run_for(0.5)
    del cluster.verdicts[1:]
    return cluster


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_neighbor_suspected", [False, True])
def test_long_timeouts_of_a_node_delay_no_verdict_on_its_site(seed, is_neighbor_suspected):
    cluster = create_cluster_with_long_timeouts(seed)
    cluster.silent_nodes.update(SITE_1)
    cluster.detector.set_suspicions(SITE_2[1], [FLAPPING_NODE] if is_neighbor_suspected else [])
    cluster.run_for(STEP_S)
    cluster.detector.set_suspicions(SITE_2[0], [SUSPECT])
    cluster.run_for(0.8)
    assert cluster.detector.lost_nodes == set(SITE_1) - {FLAPPING_NODE}
    cluster.run_for(2)
    cluster.assert_verdicts((set(SITE_1) - {FLAPPING_NODE}, []), (SITE_1, []))


@pytest.mark.parametrize("seed", range(5))
def test_long_timeouts_of_a_node_delay_no_verdict_on_its_trunk(seed):
    cluster = create_cluster_with_long_timeouts(seed)
    cluster.cut_trunks.add(frozenset({1, 2}))
    cluster.detector.set_suspicions(SITE_2[0], [SUSPECT])
    cluster.run_for(0.8)
    cluster.assert_verdicts(([], [(1, 2), (2, 1)]))


def test_long_probe_round_does_not_repeat_the_verdict_on_a_node_that_has_returned():
    cluster = create_cluster_with_long_timeouts(seed=1)
    cluster.silent_nodes.update({SUSPECT, FLAPPING_NODE})
    cluster.detector.set_suspicions(SITE_2[0], [SUSPECT, FLAPPING_NODE])
    cluster.run_for(1)
    cluster.silent_nodes.remove(SUSPECT)
    cluster.detector.set_suspicions(SITE_2[0], [FLAPPING_NODE])
    cluster.run_for(4)
    cluster.assert_verdicts(([SUSPECT], []), ([], []), ([FLAPPING_NODE], []))


def create_cluster_with_idle_origins(seed: int) -> Cluster:
    cluster = Cluster(seed)
    channels = tuple(replace(each, origin=SUSPECT, backup_origin=SINGLE_NODE) for each in TOPOLOGY.channels)
    cluster.detector.set_topology(replace(TOPOLOGY, channels=channels), cluster.now_s)
    run_checks(cluster, 1)
    return cluster


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("silent_nodes", [[SUSPECT], SITE_1])
def test_silent_origin_without_children_is_lost_in_time_for_a_failover(seed, silent_nodes):
    cluster = create_cluster_with_idle_origins(seed)
    cluster.silent_nodes.update(silent_nodes)
    run_checks(cluster, 1.8)
    cluster.assert_verdicts((silent_nodes, []))


@pytest.mark.parametrize("silent_nodes", [[SUSPECT], SITE_1])
def test_pauses_of_an_idle_origin_delay_no_later_verdict(silent_nodes):
    """DM2."""
    cluster = create_cluster_with_idle_origins(seed=1)
    for _ in range(5):
        cluster.silent_nodes.update(silent_nodes)
        while not cluster.detector.lost_nodes:
            assert cluster.now_s < 60
            run_checks(cluster, STEP_S)
        cluster.silent_nodes.clear()
        run_checks(cluster, 1.5)
    cluster.silent_nodes.add(SUSPECT)
    cluster.detector.set_suspicions(SITE_2[0], [SUSPECT])
    run_checks(cluster, 0.6)
    assert cluster.detector.lost_nodes == {SUSPECT}


def test_origin_with_only_silent_control_connections_is_not_lost():
    cluster = create_cluster_with_idle_origins(seed=1)
    cluster.unmanaged_nodes.add(SUSPECT)
    run_checks(cluster, 10)
    cluster.assert_verdicts()


def test_idle_trunk_is_lost_in_time_for_a_join_2_s_after_its_cut():
    cluster = Cluster()
    cluster.run_for(0.2)
    cluster.cut_trunks.add(frozenset({1, 2}))
    cluster.run_for(RECOVERY_BOUND_S + ADMISSION_TIMEOUT_S)
    cluster.assert_verdicts(([], [(1, 2), (2, 1)]))
