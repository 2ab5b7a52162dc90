"""The probes of standby origins and idle trunks, and the edges' confirmation of a drained origin's successor."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin import drains
from relaytree.controller.failure_detection.failover_trunks import MAX_DOWNSTREAM_TRUNK_COUNT, list_failover_trunks
from relaytree.controller.report_table import DemandRows
from relaytree.model.origin_assignment import SuccessorStatus
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Trunk
from relaytree.node.timing import RECOVERY_BOUND_S
from tests.controller.test_failure_detector import ORIGIN, SINGLE_NODE, SITE_1, STEP_S, TOPOLOGY, Cluster
from tests.planning.test_origin_selection import EAST_EDGE, WEST_EDGE, OriginDriver, create_network
from tests.support.plans import create_topology

TRUNKS = frozenset({(1, 2)})


def run_checks(cluster: Cluster, duration_s: float) -> list[SuccessorStatus]:
    statuses = []
    for _ in range(round(duration_s / STEP_S)):
        statuses.append(cluster.detector.successor_checks.check_successors(TRUNKS, cluster.now_s))
        cluster.run_for(STEP_S)
    return statuses


@pytest.mark.parametrize("answer_delay_s", [0.02, 0.8])
def test_silent_origin_and_cut_trunk_fail_their_checks_until_the_heal(answer_delay_s):
    cluster = Cluster()
    cluster.answer_delay_s = answer_delay_s
    channels = tuple(replace(each, backup_origin=SINGLE_NODE) for each in TOPOLOGY.channels)
    cluster.detector.set_topology(replace(TOPOLOGY, channels=channels), cluster.now_s)
    assert not run_checks(cluster, 1)[0].verified_trunks
    assert set(run_checks(cluster, 3)) == {SuccessorStatus(frozenset(), TRUNKS)}
    cluster.silent_nodes.add(SINGLE_NODE)
    cluster.cut_trunks.add(frozenset({1, 2}))
    run_checks(cluster, 0.5 + answer_delay_s)
    assert set(run_checks(cluster, 3)) == {SuccessorStatus(frozenset([SINGLE_NODE]), frozenset())}
    cluster.silent_nodes.clear()
    cluster.cut_trunks.clear()
    assert run_checks(cluster, 2)[-1] == SuccessorStatus(frozenset(), TRUNKS)


def test_drained_origin_is_required_until_each_edge_has_received_from_its_successor():
    driver = OriginDriver(create_network())
    driver.drain_origin()
    driver.run_switchovers()
    plan, confirmations = driver.plan, drains.SuccessorConfirmations()
    demand = DemandRows(*np.array([[0, 0], [WEST_EDGE, EAST_EDGE], [1, 1]], np.int32))
    reports = {ORIGIN: NodeReport(ORIGIN, 1, plan.epoch, published_channels=[0])}

    def describe_edges(west_epoch, unserved_edge=None):
        for edge, epoch in ((WEST_EDGE, west_epoch), (EAST_EDGE, plan.epoch)):
            reports[edge] = NodeReport(edge, 1, epoch, unserved_channels=(0,) if edge == unserved_edge else ())
        return confirmations.describe_unconfirmed_edges(plan, drains.DrainTarget(frozenset([ORIGIN])), reports, demand)

    expected = f"{plan.topology.nodes[WEST_EDGE].name} did not yet receive every channel from its new origin"
    assert describe_edges(plan.origin_assignments[0].epoch - 1) == expected
    assert describe_edges(plan.epoch, unserved_edge=WEST_EDGE) == expected
    assert describe_edges(plan.epoch, unserved_edge=EAST_EDGE) is None  # A later join.


@pytest.mark.parametrize("is_origin_silent", [True, False], ids=["silent origin", "silent publisher"])
def test_failover_finds_the_cut_of_its_successors_idle_trunk(is_origin_silent):
    cluster, successor = Cluster(), SITE_1[0]
    channels = tuple(replace(each, backup_origin=successor) for each in TOPOLOGY.channels)
    cluster.detector.set_topology(replace(TOPOLOGY, channels=channels), cluster.now_s)
    cluster.run_for(0.5)
    cluster.cut_trunks.add(frozenset({1, 2}))
    if is_origin_silent:
        cluster.silent_nodes.add(ORIGIN)
        cluster.detector.set_suspicions(SITE_1[1], [ORIGIN])
    else:
        cluster.detector.check_successor_trunks(successor, cluster.now_s)
    cluster.run_for(0.8)
    assert cluster.detector.lost_trunks == {(1, 2), (2, 1)}


@pytest.mark.parametrize(
    "site", [10, pytest.param(19, marks=pytest.mark.xfail(reason="B16", strict=True, raises=AssertionError))]
)
def test_failover_in_a_ring_of_40_sites_finds_a_cut_on_the_successors_shortest_path(site):
    topology = create_topology((1, *[2] * 39))
    pairs = [(index, (index + step) % 40) for index in range(40) for step in (-1, 1)]
    channels = tuple(replace(each, backup_origin=1) for each in topology.channels)
    topology = replace(topology, trunks=tuple(Trunk(*each, 2, 0.1, 1000) for each in pairs), channels=channels)
    cluster = Cluster(started_nodes=range(len(topology.nodes)), topology=topology)
    cluster.run_for(0.5)
    cluster.cut_trunks.add(frozenset({site, site + 1}))
    cluster.detector.check_successor_trunks(1, cluster.now_s)
    cluster.run_for(RECOVERY_BOUND_S)
    assert cluster.detector.lost_trunks == {(site, site + 1), (site + 1, site)}


def test_failover_trunks_of_a_full_mesh_include_its_cheapest_paths():
    topology = create_topology((1,) * 20)
    pairs = itertools.permutations(range(20), 2)
    topology = replace(topology, trunks=tuple(Trunk(*each, 10, (each[0] - each[1]) ** 2, 1000) for each in pairs))
    trunks = list_failover_trunks(topology, 0, lost_trunks={(5, 6)})
    assert {(site, site + 1) for site in range(19)} - set(trunks) == {(5, 6)}
    assert len(trunks) == len(set(map(frozenset, trunks))) == 19 + MAX_DOWNSTREAM_TRUNK_COUNT
