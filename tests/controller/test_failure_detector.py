"""The failure detector against a model of frontends, nodes and trunks, on a virtual clock."""

import random
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from relaytree.controller.failure_detection.detector import FailureDetector
from relaytree.controller.failure_detection.probe_router import ProbeRouter
from relaytree.controller.failure_detection.site_partitions import MAX_CHECK_COUNT
from relaytree.controller.timing import FIRST_CONNECTION_TIMEOUT_S, TRUNK_CHECK_INTERVAL_S
from relaytree.model.control_messages import FrontendState, Probe, ProbeOutcome, ProbeResult
from tests.support.plans import create_topology

TOPOLOGY = create_topology((1, 3, 3, 1))
ORIGIN, SITE_1, SITE_2, SINGLE_NODE = 0, (1, 2, 3), (4, 5, 6), 7
ALL_NODES = range(len(TOPOLOGY.nodes))
FRONTENDS = ("a", "b", "c")
STEP_S = 0.025


class Cluster:
    def __init__(self, seed: int = 1, started_nodes=ALL_NODES, topology=TOPOLOGY) -> None:
        self._topology = topology
        self.now_s = 0.0
        self.router = ProbeRouter()
        self.detector = FailureDetector(self.router, random.Random(seed))
        self.detector.set_topology(topology, self.now_s)
        self.silent_nodes: set[int] = set(ALL_NODES) - set(started_nodes)
        self.unmanaged_nodes: set[int] = set()  # Only their control connections are silent.
        self.silent_frontends: set[str] = set()
        self.cut_trunks: set[frozenset[int]] = set()
        self.cut_links: set[frozenset[int]] = set()
        self.answer_delay_s = 0.02
        self.control_delays_s: dict[int, float] = {}  # By node: the round trip to the leader.
        self.leader_contact_time_s: float | None = None  # None while the detector's own replica leads.
        self.verdicts: list[tuple[frozenset, frozenset]] = [(frozenset(), frozenset())]
        self.probe_count = 0
        self.sent_probes: list[Probe] = []
        self._probes: list[tuple[str, Probe, float]] = []
        for node in started_nodes:
            self.set_connected(node, True)

    def set_connected(self, node: int, is_connected: bool) -> None:
        for name in {FRONTENDS[node % 3], FRONTENDS[(node + 1) % 3]} - self.silent_frontends:
            self.router.handle_frontend_state(name, FrontendState(1, {node: is_connected}), self.now_s)

    def kill_node(self, node: int) -> None:
        self.silent_nodes.add(node)
        self.set_connected(node, False)

    def kill_frontend(self, name: str) -> None:
        self.silent_frontends.add(name)
        self.router.remove_frontend(name, self.now_s)

    def run_for(self, duration_s: float) -> None:
        for _ in range(round(duration_s / STEP_S)):
            self.now_s += STEP_S
            results = {name: [] for name in FRONTENDS}
            probes, self._probes = self._probes, []
            for name, probe, start_time_s in probes:
                if (outcome := self._get_outcome(probe, self.now_s - start_time_s)) is None:
                    self._probes.append((name, probe, start_time_s))
                else:
                    results[name].append(ProbeResult(probe.probe_id, outcome))
            for name in set(FRONTENDS) - self.silent_frontends:
                self.router.handle_frontend_state(name, FrontendState(1, probe_results=results[name]), self.now_s)
            if self.leader_contact_time_s is None:
                self.detector.advance_probes(self.now_s)
            else:
                silence_s = self.now_s - self.leader_contact_time_s
                self.detector.advance_as_follower(frozenset(), frozenset(), silence_s, self.now_s)
            for name, probes in self.router.take_unsent_probes().items():
                self.probe_count += len(probes)
                self.sent_probes += probes
                self._probes += [(name, probe, self.now_s) for probe in probes]
            if (self.detector.lost_nodes, self.detector.lost_trunks) != self.verdicts[-1]:
                self.verdicts.append((self.detector.lost_nodes, self.detector.lost_trunks))

    def assert_verdicts(self, *expected: tuple) -> None:
        """Compare every change of the verdict since the start, so that flapping fails."""
        assert self.verdicts[1:] == [(set(nodes), set(trunks)) for nodes, trunks in expected]

    def _get_outcome(self, probe: Probe, elapsed_s: float) -> ProbeOutcome | None:
        elapsed_s -= self.control_delays_s.get(probe.node, 0.0)
        if probe.node in self.silent_nodes | self.unmanaged_nodes:
            is_expired = elapsed_s >= probe.timeout_s + (0.02 if probe.peer is None else 0.32)
            return ProbeOutcome.NO_ANSWER if is_expired else None
        if probe.peer is not None:
            sites = frozenset(self._topology.nodes[node].site for node in (probe.node, probe.peer))
            if (
                probe.peer in self.silent_nodes
                or sites in self.cut_trunks
                or {probe.node, probe.peer} in self.cut_links
            ):
                return ProbeOutcome.FAILURE if elapsed_s >= probe.timeout_s + 0.02 else None
        return ProbeOutcome.SUCCESS if elapsed_s >= self.answer_delay_s else None


def test_node_with_a_new_address_loses_no_trunk_before_its_restart():
    cluster = Cluster()
    nodes = replace(TOPOLOGY.nodes[ORIGIN], address="other:1"), *TOPOLOGY.nodes[1:]
    cluster.detector.set_topology(replace(TOPOLOGY, nodes=nodes), cluster.now_s)
    cluster.cut_links = {frozenset({ORIGIN, node}) for node in ALL_NODES}
    cluster.run_for(20)
    cluster.assert_verdicts()
    for is_connected, duration_s in ((False, 0.2), (True, 20)):
        cluster.set_connected(ORIGIN, is_connected)
        cluster.run_for(duration_s)
    assert cluster.detector.lost_trunks


def test_idle_cluster_sends_only_one_probe_per_trunk_and_interval():
    cluster = Cluster()
    cluster.run_for(2 * FIRST_CONNECTION_TIMEOUT_S)
    trunk_count = len({frozenset(trunk.sites) for trunk in TOPOLOGY.trunks})
    round_count = 2 * FIRST_CONNECTION_TIMEOUT_S / TRUNK_CHECK_INTERVAL_S
    assert cluster.probe_count <= 2 * trunk_count * round_count  # Each passes through two frontends.
    cluster.assert_verdicts()
    assert all(probe.peer is not None for probe in cluster.sent_probes)
    nodes = TOPOLOGY.nodes
    probe_counts = Counter(frozenset((nodes[each.node].site, nodes[each.peer].site)) for each in cluster.sent_probes)
    assert probe_counts.keys() == {frozenset(trunk.sites) for trunk in TOPOLOGY.trunks}
    assert max(probe_counts.values()) <= 2 * round_count


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("disconnected_nodes", [(), SITE_2])
def test_cut_trunk_that_nobody_reports_is_lost_and_returns(seed, disconnected_nodes):
    cluster = Cluster(seed)
    cluster.cut_trunks.add(frozenset({1, 2}))
    for node in disconnected_nodes:
        cluster.set_connected(node, False)
    cluster.run_for(5)
    cluster.assert_verdicts(([], [(1, 2), (2, 1)]))
    cluster.cut_trunks.clear()
    for node in disconnected_nodes:
        cluster.set_connected(node, True)
    cluster.run_for(5)
    cluster.assert_verdicts(([], [(1, 2), (2, 1)]), ([], []))


@pytest.mark.parametrize("paused_nodes", [SITE_1[:1], SITE_1[:2], SITE_1, [SINGLE_NODE], [SITE_1[0], SITE_2[0]]])
def test_trunk_checks_blame_nothing_for_paused_nodes(paused_nodes):
    cluster = Cluster()
    cluster.silent_nodes.update(paused_nodes)
    cluster.run_for(60)
    cluster.assert_verdicts()


def test_blocked_edge_is_partitioned_only_while_its_live_parent_is_unreachable():
    cluster, (parent, paused_parent, edge) = Cluster(), SITE_1
    cluster.silent_nodes.add(paused_parent)
    cluster.detector.set_suspicions(edge, [parent, paused_parent], is_blocked=True)
    for _ in range(80):
        cluster.run_for(STEP_S)
        assert not cluster.detector.partitioned_nodes
    cluster.cut_links.add(frozenset({parent, edge}))
    for duration_s in (0.8, 5):
        cluster.run_for(duration_s)
        assert cluster.detector.partitioned_nodes == {edge}
        cluster.detector.set_suspicions(edge, [])
    cluster.cut_links.clear()
    cluster.run_for(0.6)
    assert not cluster.detector.partitioned_nodes
    cluster.assert_verdicts(([paused_parent], []))


def test_trunk_verdict_waits_for_no_ping_or_witness():
    cluster = Cluster()
    cluster.cut_trunks.add(frozenset({1, 2}))
    cluster.control_delays_s = {ORIGIN: 0.8, SINGLE_NODE: 0.8}
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]])
    cluster.run_for(0.5)
    cluster.assert_verdicts(([], [(1, 2), (2, 1)]))


def test_relay_that_is_killed_with_its_only_child_is_lost_soon_after_it():
    cluster = Cluster()
    cluster.kill_node(SITE_1[0])
    cluster.kill_node(SITE_2[0])
    cluster.detector.set_suspicions(SITE_2[1], [SITE_2[0]])
    cluster.run_for(1)
    assert cluster.detector.lost_nodes == {SITE_1[0], SITE_2[0]}


@pytest.mark.parametrize("is_node_flapping", [False, True])
def test_flapping_resource_does_not_delay_other_verdicts(is_node_flapping):
    cluster = Cluster()
    cluster.detector.set_suspicions(SINGLE_NODE, [ORIGIN])
    faults, fault = (cluster.silent_nodes, ORIGIN) if is_node_flapping else (cluster.cut_trunks, frozenset({0, 3}))
    for duration_s in (1, 1.2, 1.5, 1.8, 2, 2, 2):
        faults.add(fault)
        cluster.run_for(duration_s)
        faults.clear()
        cluster.run_for(1)
    cluster.cut_trunks.add(frozenset({1, 2}))
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]])
    cluster.run_for(0.6)
    assert cluster.detector.lost_trunks == {(1, 2), (2, 1)}


@pytest.mark.parametrize("reporter", [SITE_1[1], SITE_2[0], SINGLE_NODE])
def test_paused_node_is_lost_and_returns(reporter):
    cluster = Cluster()
    cluster.silent_nodes.add(SITE_1[0])
    cluster.detector.set_suspicions(reporter, [SITE_1[0]])
    cluster.run_for(0.5)
    cluster.assert_verdicts(([SITE_1[0]], []))
    cluster.run_for(3)
    cluster.silent_nodes.clear()  # The reporter's suspicion stays, as it does until its link is open again.
    cluster.run_for(0.5)
    assert not cluster.detector.lost_nodes
    cluster.run_for(3)
    cluster.assert_verdicts(([SITE_1[0]], []), ([], []))


def test_verdict_is_likely_only_while_probes_are_overdue():
    cluster = Cluster()
    cluster.detector.set_suspicions(SITE_1[1], [SITE_1[0]])
    likely_times_s = []
    while not cluster.detector.lost_nodes:
        cluster.run_for(STEP_S)
        likely_times_s += [cluster.now_s] * cluster.detector.is_verdict_likely(cluster.now_s)
        if cluster.now_s > 2:
            cluster.silent_nodes.add(SITE_1[0])
    assert 2 < likely_times_s[0] < cluster.now_s - 0.2
    assert not cluster.detector.is_verdict_likely(cluster.now_s)


def test_killed_node_that_nobody_suspects_is_lost():
    cluster = Cluster()
    cluster.kill_node(SINGLE_NODE)
    cluster.run_for(2.2)
    cluster.assert_verdicts(([SINGLE_NODE], []))


def test_one_suspicion_finds_a_relay_and_its_backup():
    cluster = Cluster()
    cluster.silent_nodes.update(SITE_1[:2])
    cluster.detector.set_suspicions(SITE_1[2], [SITE_1[0]])
    cluster.run_for(0.5)
    cluster.assert_verdicts((SITE_1[:2], []))


@given(st.integers(), st.sampled_from(FRONTENDS))
def test_isolated_site_with_a_frontend_is_lost_as_a_whole_and_no_trunk_is(seed, frontend):
    cluster = Cluster(seed)
    cluster.silent_nodes.update(SITE_1)
    cluster.silent_frontends.add(frontend)
    cluster.run_for(0.3)
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]])
    cluster.run_for(0.5)
    cluster.assert_verdicts((SITE_1, []))
    cluster.silent_nodes.clear()
    cluster.silent_frontends.clear()
    for node in SITE_1:
        cluster.detector.set_suspicions(node, [ORIGIN, SITE_2[0]])  # Delayed by the partition.
    cluster.run_for(3)
    assert cluster.verdicts[-1] == (set(), set())
    assert all(nodes <= set(SITE_1) and not trunks for nodes, trunks in cluster.verdicts)


@pytest.mark.parametrize(
    ("source", "target", "expected_trunks"),
    [(SITE_1[0], SITE_2[0], [(1, 2), (2, 1)]), (ORIGIN, SINGLE_NODE, [(0, 3)])],
)
def test_cut_trunk_is_lost_without_its_end_nodes_and_returns(source, target, expected_trunks):
    cluster = Cluster()
    cluster.cut_trunks.add(frozenset(expected_trunks[0]))
    cluster.detector.set_suspicions(target, [source])
    cluster.run_for(0.5)
    cluster.detector.set_suspicions(target, [])
    cluster.run_for(5)
    cluster.assert_verdicts(([], expected_trunks))
    cluster.cut_trunks.clear()
    cluster.run_for(0.6)
    cluster.assert_verdicts(([], expected_trunks), ([], []))


@given(st.integers())
def test_trunk_that_also_carried_the_control_connections_makes_no_node_lost(seed):
    cluster = Cluster(seed)
    cluster.cut_trunks.add(frozenset({1, 2}))
    cluster.unmanaged_nodes.update(SITE_1)
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]])
    cluster.run_for(3)
    cluster.assert_verdicts(([], [(1, 2), (2, 1)]))


@pytest.mark.parametrize("killed_frontends", ["a", "ab", "abc"])
def test_killed_frontends_make_no_node_lost(killed_frontends):
    cluster = Cluster()
    for name in killed_frontends:
        cluster.kill_frontend(name)
    cluster.detector.set_suspicions(SITE_1[1], [SITE_1[2]])
    cluster.run_for(10)
    cluster.assert_verdicts()


def test_node_without_frontends_is_not_lost_with_a_dead_neighbor():
    cluster = Cluster()
    cluster.kill_frontend("a")
    cluster.kill_frontend("b")  # Node 3 had connections to both.
    cluster.kill_node(1)
    cluster.detector.set_suspicions(2, [1])
    cluster.run_for(10)
    cluster.assert_verdicts(([1], []))


def test_false_suspicions_of_slow_nodes_lose_nothing():
    cluster = Cluster()
    cluster.answer_delay_s = 0.28
    for node in ALL_NODES:
        cluster.detector.set_suspicions(node, [source for source in ALL_NODES if source != node])
    cluster.run_for(5)
    cluster.assert_verdicts()


def test_overloaded_machine_stops_causing_verdicts_and_detection_is_fast_again_afterwards():
    cluster = Cluster()
    cluster.detector.set_suspicions(SITE_1[1], [SITE_1[0]])
    for _ in range(30):  # The suspect runs only once a second.
        cluster.silent_nodes.add(SITE_1[0])
        cluster.run_for(0.9)
        cluster.silent_nodes.clear()
        cluster.run_for(0.1)
    assert sum(bool(nodes) for nodes, _ in cluster.verdicts) <= 8
    cluster.detector.set_suspicions(SITE_1[1], [])
    cluster.run_for(60)
    cluster.silent_nodes.add(SITE_2[0])
    cluster.detector.set_suspicions(SITE_2[1], [SITE_2[0]])
    cluster.run_for(0.5)
    assert cluster.detector.lost_nodes == {SITE_2[0]}


def test_node_that_never_starts_is_lost_only_after_the_first_connection_timeout():
    cluster = Cluster(started_nodes=ALL_NODES[:-1])
    cluster.run_for(FIRST_CONNECTION_TIMEOUT_S - 1)
    cluster.assert_verdicts()
    cluster.run_for(2)
    cluster.assert_verdicts(([SINGLE_NODE], []))


def test_saved_verdict_lasts_until_the_node_answers():
    cluster = Cluster(started_nodes=ALL_NODES[:-1])
    cluster.detector.set_lost(frozenset({SITE_1[0], SINGLE_NODE}), frozenset({(1, 2), (2, 1)}))
    cluster.run_for(1)
    assert cluster.verdicts[-1] == ({SINGLE_NODE}, set())


def create_follower_of_a_silent_site() -> Cluster:
    cluster = Cluster()
    cluster.leader_contact_time_s = cluster.now_s
    cluster.silent_nodes.update(SITE_1)
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]])
    return cluster


def test_new_leader_continues_the_probe_round_that_it_began_during_the_election():
    cluster = create_follower_of_a_silent_site()
    cluster.run_for(0.5)
    cluster.assert_verdicts()
    cluster.leader_contact_time_s = None
    cluster.run_for(0.2)
    cluster.assert_verdicts((SITE_1, []))


def test_follower_sends_no_probe_while_it_hears_its_leader():
    cluster = create_follower_of_a_silent_site()
    for _ in range(20):
        cluster.leader_contact_time_s = cluster.now_s
        cluster.run_for(0.1)
    assert cluster.probe_count == 0


@pytest.mark.parametrize("election_duration_s", [0.7, 3])
def test_new_leader_takes_no_verdict_from_its_time_as_a_follower(election_duration_s):
    cluster = create_follower_of_a_silent_site()
    cluster.run_for(election_duration_s)
    cluster.silent_nodes.clear()
    cluster.leader_contact_time_s = None
    cluster.run_for(2)
    cluster.assert_verdicts()


@settings(deadline=None, max_examples=200)
@given(
    st.integers(),
    st.sets(st.sampled_from([ORIGIN, *SITE_1[1:], *SITE_2[1:], SINGLE_NODE])),
    st.sets(st.sampled_from([(trunk.source_site, trunk.target_site) for trunk in TOPOLOGY.trunks]), max_size=3),
)
def test_overlapping_faults_blame_only_what_failed_and_all_of_it_returns(seed, silent_nodes, cut_trunks):
    cluster = Cluster(seed)
    cluster.silent_nodes.update(silent_nodes)
    cluster.cut_trunks.update(map(frozenset, cut_trunks))
    for node in set(ALL_NODES[1:]) - silent_nodes:
        site = TOPOLOGY.nodes[node].site
        sources = [
            source
            for source in ALL_NODES
            if source in silent_nodes or frozenset({TOPOLOGY.nodes[source].site, site}) in cluster.cut_trunks
        ]
        cluster.detector.set_suspicions(node, sources)
    cluster.run_for(3)
    assert cluster.detector.lost_nodes == silent_nodes
    cluster.silent_nodes.clear()
    cluster.cut_trunks.clear()
    cluster.run_for(1.5)
    assert cluster.verdicts[-1] == (set(), set())
    for nodes, trunks in cluster.verdicts:
        assert nodes <= silent_nodes
        assert set(map(frozenset, trunks)) <= set(map(frozenset, cut_trunks))


def test_trunks_that_a_tunnel_reports_as_cut_are_lost_at_once_and_return_for_good():
    cluster, names = Cluster(), [TOPOLOGY.sites[site].name for site in (2, 3)]
    cluster.cut_trunks = {frozenset((1, 2)), frozenset((1, 3))}
    cluster.detector.record_cut_sites(SITE_1[0], names, cluster.now_s)
    cluster.run_for(STEP_S)
    cluster.assert_verdicts(([], [(1, 2), (2, 1), (1, 3), (3, 1)]))
    cluster.cut_trunks.clear()
    cluster.run_for(0.3)
    cluster.detector.record_cut_sites(SITE_1[1], names, cluster.now_s)
    cluster.run_for(2)
    cluster.assert_verdicts(([], [(1, 2), (2, 1), (1, 3), (3, 1)]), ([], []))


@pytest.mark.parametrize("seed", range(10))
def test_site_behind_two_cuts_is_not_lost_although_it_answers_no_ping(seed):
    cluster = Cluster(seed)
    cluster.cut_trunks, cluster.unmanaged_nodes = {frozenset((1, 2)), frozenset((1, 3))}, set(SITE_1)
    cluster.detector.set_suspicions(SITE_2[0], [SITE_1[0]])
    cluster.run_for(0.6)
    cluster.assert_verdicts(([], [(1, 2), (2, 1)]))


def test_one_way_trunk_is_checked_from_its_target_site(monkeypatch):
    cluster = Cluster()
    trunks = tuple(trunk for trunk in TOPOLOGY.trunks if trunk.target_site != TOPOLOGY.nodes[ORIGIN].site)
    cluster.detector.set_topology(replace(TOPOLOGY, trunks=trunks), 0.0)
    get_outcome = cluster._get_outcome

    def fail_probes_from_origin(probe, elapsed_s):
        is_blocked = probe.node == ORIGIN and probe.peer is not None
        return ProbeOutcome.FAILURE if is_blocked else get_outcome(probe, elapsed_s)

    monkeypatch.setattr(cluster, "_get_outcome", fail_probes_from_origin)
    cluster.run_for(20)
    cluster.assert_verdicts()


def silence_origin(cluster):
    cluster.silent_nodes.add(ORIGIN)
    for reporter in (SITE_1[0], SITE_2[0], SINGLE_NODE):
        cluster.detector.set_suspicions(reporter, [ORIGIN])


@pytest.mark.parametrize("seed", range(5))
def test_node_verdict_waits_for_no_prober_behind_a_long_trunk(seed):
    cluster = Cluster(seed)
    trunks = tuple(replace(each, delay_ms=150) if 3 in each.sites else each for each in TOPOLOGY.trunks)
    cluster.detector.set_topology(replace(TOPOLOGY, trunks=trunks), cluster.now_s)
    silence_origin(cluster)
    cluster.run_for(0.6)
    cluster.assert_verdicts(([ORIGIN], []))


@pytest.mark.parametrize("seed", range(5))
def test_node_verdict_waits_for_no_prober_that_has_stalled_before(seed):
    cluster, (relay, child, _) = Cluster(seed), SITE_1
    for _ in range(7):
        cluster.silent_nodes.add(relay)
        cluster.detector.set_suspicions(child, [relay])
        while not cluster.detector.lost_nodes:
            cluster.run_for(STEP_S)
        cluster.silent_nodes.clear()
        cluster.detector.set_suspicions(child, [])
        cluster.run_for(0.5)
    silence_origin(cluster)
    cluster.run_for(0.8)
    assert cluster.detector.lost_nodes == {ORIGIN}


@pytest.mark.parametrize("seed", range(5))
def test_distant_witness_still_clears_a_node_that_only_one_site_cannot_reach(seed):
    cluster = Cluster(seed)
    trunks = tuple(each if 1 in each.sites else replace(each, delay_ms=150) for each in TOPOLOGY.trunks)
    cluster.detector.set_topology(replace(TOPOLOGY, trunks=trunks), cluster.now_s)
    cluster.unmanaged_nodes.add(ORIGIN)
    cluster.cut_trunks.add(frozenset({0, 1}))
    cluster.control_delays_s = dict.fromkeys((*SITE_2, SINGLE_NODE), 0.6)
    cluster.detector.set_suspicions(SITE_1[0], [ORIGIN])
    cluster.run_for(2)
    assert not any(nodes for nodes, _ in cluster.verdicts)


@pytest.mark.parametrize("seed", range(5))
def test_distant_site_that_still_receives_frames_is_awaited(seed):
    cluster = Cluster(seed)
    trunks = tuple(replace(each, delay_ms=150) if 3 in each.sites else each for each in TOPOLOGY.trunks)
    cluster.detector.set_topology(replace(TOPOLOGY, trunks=trunks), cluster.now_s)
    cluster.detector._frontend_sites = [TOPOLOGY.sites[site].name for site in (1, 2)]
    cluster.detector.has_child_in_site = lambda node, _site: node == ORIGIN
    cluster.unmanaged_nodes.add(ORIGIN)
    cluster.cut_trunks |= {frozenset({0, 1}), frozenset({0, 2})}
    cluster.control_delays_s = {SINGLE_NODE: 0.8}
    for reporter in (SITE_1[0], SITE_2[0]):
        cluster.detector.set_suspicions(reporter, [ORIGIN])
    cluster.run_for(2)
    assert not any(nodes for nodes, _ in cluster.verdicts)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_lost", [True, False])
def test_frontends_notice_of_a_silent_site_starts_a_probe_round(seed, is_lost):
    cluster = Cluster(seed)
    (cluster.silent_nodes if is_lost else cluster.unmanaged_nodes).update(SITE_1)
    cluster.detector.record_silent_nodes(SITE_1[:2], cluster.now_s)
    cluster.run_for(0.6)
    cluster.assert_verdicts(*[(SITE_1, [])] * is_lost)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("reporters", "is_early"), [((SITE_2[0], SINGLE_NODE), True), (SITE_2, False)])
def test_silent_site_that_several_sites_suspect_is_lost_without_the_data_probes(seed, reporters, is_early):
    cluster = Cluster(seed)
    cluster.silent_nodes.update(SITE_1)
    cluster.detector.record_silent_nodes(SITE_1[:2], cluster.now_s)
    cluster.run_for(0.1)
    for reporter in reporters:
        cluster.detector.set_suspicions(reporter, [SITE_1[0]])
    cluster.run_for(0.3)
    cluster.assert_verdicts(*[(SITE_1, [])] * is_early)
    cluster.run_for(0.3)
    cluster.assert_verdicts((SITE_1, []))


@pytest.mark.parametrize(("answering_count", "first_count"), [(20, 10), (3, 3)])
def test_edges_of_a_large_site_return_once_half_of_them_answer_or_after_a_timeout(answering_count, first_count):
    cluster, site_nodes = Cluster(1, range(24), create_topology((1, 20, 3))), range(1, 21)
    cluster.silent_nodes.update(site_nodes)
    cluster.detector.set_lost(frozenset(site_nodes), frozenset())
    for node in site_nodes:
        cluster.silent_nodes -= {node} if node <= answering_count else set()
        cluster.run_for(STEP_S)
    cluster.run_for(2 * STEP_S)
    lost_counts = [len(nodes) for nodes, _ in cluster.verdicts[1:]]
    assert lost_counts[:2] == [20, 20 - first_count] and lost_counts[-1] == 20 - answering_count


def test_one_failed_probe_does_not_make_an_edge_partitioned():
    cluster, (parent, _, edge) = Cluster(), SITE_1
    cluster.cut_links.add(frozenset({parent, edge}))
    cluster.detector.set_suspicions(edge, [parent], is_blocked=True)
    for step in range(40):
        cluster.run_for(STEP_S)
        if step == 17:  # The first probe has just timed out.
            cluster.cut_links.clear()
        assert not cluster.detector.partitioned_nodes


def test_edge_is_not_partitioned_while_another_parent_serves_it():
    cluster, (parent, _, edge) = Cluster(), SITE_1
    cluster.cut_links.add(frozenset({parent, edge}))
    cluster.detector.set_suspicions(edge, [parent])
    cluster.run_for(3)
    assert not cluster.detector.partitioned_nodes


@pytest.mark.parametrize(("is_cut", "expected_count"), [(True, 40), (False, MAX_CHECK_COUNT)])
def test_only_a_partition_raises_the_limit_on_simultaneous_checks(is_cut, expected_count):
    parent, edges = 1, range(2, 42)
    cluster = Cluster(started_nodes=range(43), topology=create_topology((1, 41, 1)))
    cluster.cut_links = {frozenset({parent, edge}) for edge in edges if is_cut}
    cluster.answer_delay_s = 0.02 if is_cut else 0.3
    for edge in edges:
        cluster.detector.set_suspicions(edge, [parent], is_blocked=True)
    cluster.run_for(0.2)
    witnessed_edges = {probe.peer for probe in cluster.sent_probes if probe.timeout_s < 1} & set(edges)
    assert len(witnessed_edges) == expected_count


def test_edge_that_was_blocked_only_briefly_is_partitioned():
    cluster, (parent, _, edge) = Cluster(), SITE_1
    cluster.cut_links.add(frozenset({parent, edge}))
    for is_blocked, duration_s in ((False, 0.1), (True, 0.1), (False, 0.6)):
        cluster.detector.set_suspicions(edge, [parent], is_blocked)
        cluster.run_for(duration_s)
    assert cluster.detector.partitioned_nodes == {edge}
