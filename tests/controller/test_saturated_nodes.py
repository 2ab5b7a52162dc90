"""The failure detector's verdicts while the retries of refused viewers keep the nodes' CPUs saturated."""

import pytest

from relaytree.controller.timing import DATA_PROBE_TIMEOUT_S
from relaytree.model.control_messages import Probe, ProbeOutcome
from tests.controller.test_failure_detector import ORIGIN, TOPOLOGY, Cluster


class SaturatedCluster(Cluster):
    """A data probe takes `probe_duration_s`, and fails if that exceeds its timeout."""

    probe_duration_s = 0.0

    def _get_outcome(self, probe: Probe, elapsed_s: float) -> ProbeOutcome | None:
        if probe.peer is not None and elapsed_s < self.probe_duration_s:
            return ProbeOutcome.FAILURE if elapsed_s >= probe.timeout_s else None
        return super()._get_outcome(probe, elapsed_s)


@pytest.mark.parametrize("timeout_share", [0.5, 2.0])
def test_healed_trunk_returns_although_its_nodes_answer_slowly(timeout_share):
    cluster = SaturatedCluster()
    cluster.cut_trunks.add(frozenset({0, 1}))
    cluster.run_for(6)
    assert cluster.detector.lost_trunks
    cluster.cut_trunks.clear()
    cluster.probe_duration_s = timeout_share * DATA_PROBE_TIMEOUT_S
    cluster.run_for(10)
    assert not cluster.detector.lost_trunks


@pytest.mark.parametrize("lag_s", [0.15, 0.4])
def test_busy_nodes_that_report_their_lag_lose_nothing(lag_s):
    cluster = SaturatedCluster()
    cluster.run_for(1)
    cluster.answer_delay_s, cluster.probe_duration_s = 2 * lag_s, 4 * lag_s
    cluster.detector.set_suspicions(TOPOLOGY.group_nodes_by_site()[1][0], [ORIGIN])
    for _ in range(10):
        for node in range(len(TOPOLOGY.nodes)):
            cluster.detector.record_lag(node, lag_s)
        cluster.run_for(1)
    cluster.assert_verdicts()
    cluster.silent_nodes.add(ORIGIN)
    cluster.run_for(6)
    assert cluster.detector.lost_nodes == {ORIGIN}


@pytest.mark.xfail(reason="K6", strict=True, raises=AssertionError)
def test_working_trunk_is_not_lost_although_its_nodes_answer_slowly():
    cluster = SaturatedCluster()
    cluster.run_for(1)
    cluster.probe_duration_s = 2 * DATA_PROBE_TIMEOUT_S
    cluster.detector.set_suspicions(TOPOLOGY.group_nodes_by_site()[1][0], [ORIGIN])
    cluster.run_for(3)
    cluster.assert_verdicts()
