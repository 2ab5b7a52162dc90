"""The detector tells a dead link from a lost node, a cut trunk and one failed probe."""

import pytest

from relaytree.node.timing import SUSPICION_TIMEOUT_S
from tests.controller.test_failure_detector import SITE_1, SITE_2, STEP_S, Cluster

DEAD_LINK_DETECTION_S = 1.2  # From the fault.
SOURCE, TARGET = SITE_1[0], SITE_2[0]


def test_link_is_dead_after_two_probe_rounds_until_its_suspicion_ends():
    cluster = Cluster()
    cluster.cut_links.add(frozenset({SOURCE, TARGET}))
    cluster.detector.set_suspicions(TARGET, [SOURCE])
    cluster.run_for(DEAD_LINK_DETECTION_S - SUSPICION_TIMEOUT_S)
    assert cluster.detector.link_failures.dead_links == {(SOURCE, TARGET)}
    cluster.detector.set_suspicions(TARGET, [])
    cluster.run_for(STEP_S)
    assert not cluster.detector.link_failures.dead_links
    cluster.assert_verdicts()


@pytest.mark.parametrize("fault", ["node", "trunk", "one_probe"])
def test_other_faults_make_no_link_dead(fault):
    cluster = Cluster()
    cluster.silent_nodes = {SOURCE} if fault == "node" else set()
    cluster.cut_trunks = {frozenset({1, 2})} if fault == "trunk" else set()
    cluster.cut_links.add(frozenset({SOURCE, TARGET}))
    cluster.detector.set_suspicions(TARGET, [SOURCE])
    for step in range(80):
        cluster.run_for(STEP_S)
        if step == 24:  # The second probe is pending.
            cluster.cut_links.clear()
        assert not cluster.detector.link_failures.dead_links
