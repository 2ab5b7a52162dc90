"""The detector's verdicts and number of probes while faults overlap, and while the host is contended."""

import pytest

from relaytree.controller.timing import PING_TIMEOUT_S
from relaytree.model.control_messages import ProbeOutcome
from tests.controller.test_failure_detector import ORIGIN, SITE_1, SITE_2, STEP_S, Cluster


class ContendedCluster(Cluster):
    """Probers extend their timeouts beyond the frontends' deadline. A data probe takes `probe_duration_s`."""

    probe_duration_s = 0.1

    def _get_outcome(self, probe, elapsed_s):
        outcome = super()._get_outcome(probe, elapsed_s)
        if probe.peer is None or (outcome == ProbeOutcome.SUCCESS and elapsed_s >= self.probe_duration_s):
            return outcome
        return ProbeOutcome.NO_ANSWER if elapsed_s >= probe.timeout_s + PING_TIMEOUT_S else None


class RefusingCluster(Cluster):
    """The host of a killed node refuses probes at once."""

    def _get_outcome(self, probe, elapsed_s):
        is_refused = probe.peer in self.router.closed_nodes
        return ProbeOutcome.FAILURE if is_refused else super()._get_outcome(probe, elapsed_s)


@pytest.mark.parametrize("seed", range(3))
def test_cut_trunk_is_lost_although_its_probers_extend_their_timeouts(seed):
    cluster = ContendedCluster(seed)
    cluster.cut_trunks.add(frozenset({1, 2}))
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]])
    cluster.run_for(0.6)
    cluster.assert_verdicts(([], [(1, 2), (2, 1)]))


@pytest.mark.parametrize("probe_duration_s", [0.3, 0.5, 0.65, 1.0])
def test_working_trunk_is_not_lost_while_all_probes_are_slow(probe_duration_s):
    cluster = ContendedCluster()
    cluster.probe_duration_s = probe_duration_s
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]], is_blocked=True)
    cluster.run_for(5)
    cluster.assert_verdicts()


def test_trunk_is_not_lost_if_the_probers_answer_no_ping():
    cluster = ContendedCluster()
    cluster.unmanaged_nodes.update(SITE_2)
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]])
    cluster.run_for(5)
    cluster.assert_verdicts()


@pytest.mark.parametrize("delay_step_count", [0, 1, 4])
def test_crash_does_not_wait_for_the_probes_of_another_suspect(delay_step_count):
    cluster, (relay, crashed_relay, edge) = RefusingCluster(), SITE_1
    cluster.cut_links.add(frozenset({relay, SITE_2[0]}))
    cluster.detector.set_suspicions(SITE_2[0], [relay])
    cluster.run_for(delay_step_count * STEP_S)
    cluster.kill_node(crashed_relay)
    cluster.detector.set_suspicions(edge, [crashed_relay])
    cluster.run_for(0.1)
    cluster.assert_verdicts(([crashed_relay], []))


def test_suspicions_that_outlast_a_restart_cause_few_probes():
    cluster, relay = ContendedCluster(), SITE_1[0]
    cluster.probe_duration_s = 0.2
    for reporter in (*SITE_1[1:], SITE_2[0]):
        cluster.detector.set_suspicions(reporter, [relay])
    cluster.detector.set_lost(frozenset({relay}), frozenset())
    cluster.run_for(1)
    data_probes = {probe.probe_id for probe in cluster.sent_probes if probe.peer is not None and probe.timeout_s < 1}
    assert not cluster.detector.lost_nodes and len(data_probes) <= 6


def test_blocked_reporter_is_probed_again_at_once_after_a_successful_probe():
    cluster = Cluster()
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]], is_blocked=True)
    cluster.run_for(0.2)
    cluster.silent_nodes.add(SITE_1[0])
    cluster.run_for(0.6)
    cluster.assert_verdicts(([SITE_1[0]], []))


def test_follower_stops_probing_in_the_silences_of_a_slow_leader_until_an_election_is_due():
    cluster, probe_counts = Cluster(), []
    cluster.detector.set_suspicions(SITE_1[0], [ORIGIN], is_blocked=True)
    for silence_s in (0.3, 0.3, 0.3, 0.6):
        cluster.leader_contact_time_s, cluster.probe_count = cluster.now_s, 0
        cluster.run_for(silence_s)
        probe_counts.append(cluster.probe_count)
    assert [count > 0 for count in probe_counts] == [True, False, False, True]


def test_follower_does_not_probe_after_its_own_stall():
    cluster = Cluster()
    cluster.detector.set_suspicions(SITE_1[0], [ORIGIN])
    for now_s, leader_silence_s in ((0.025, 0.02), (0.085, 0.5)):
        cluster.detector.advance_as_follower(frozenset(), frozenset(), leader_silence_s, now_s)
    assert not cluster.router.take_unsent_probes()
