"""Decides which nodes and trunks are lost. Sans-I/O; see journal/failure-detection.md.

A suspicion only starts an *probe round* of the suspect's site. It pings the suspect through the frontends (and, if no
answer comes at once, the whole site), and lets the reporter probe the suspect's data address.
No single broken path makes a node lost:

    reporter's probe   ping, or a probe from a third site   verdict
    succeeds           any                                  nothing is lost
    fails              both fail                            the suspect is lost, with its site's other silent nodes
    fails              one succeeds                         the trunk is lost, unless a second pair of nodes can use it

A large site whose silence a frontend has noticed is lost once its pings fail and two other sites suspect it.
A node returns when it answers a ping, and a trunk when a data probe crosses it. A quick return shows that the verdict
came from an overloaded machine, and lengthens timeouts for a while. So does the lag that a busy node reports.

Each trunk is also *checked* periodically, because an idle one has no reporter. A check makes no node lost.
"""

import math
import random
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import filterfalse, product
from typing import NamedTuple

from relaytree.controller.failure_detection.crash_checks import CrashChecks
from relaytree.controller.failure_detection.delay_checks import DelayChecks
from relaytree.controller.failure_detection.failover_trunks import list_failover_trunks
from relaytree.controller.failure_detection.leader_silence import LeaderSilence
from relaytree.controller.failure_detection.link_failures import LinkFailures
from relaytree.controller.failure_detection.probe_router import ProbeRouter, ProbeState
from relaytree.controller.failure_detection.site_partitions import SitePartitions
from relaytree.controller.failure_detection.site_returns import SiteReturns
from relaytree.controller.failure_detection.successor_checks import SuccessorChecks
from relaytree.controller.failure_detection.timeout_scales import SitePair, TimeoutScales
from relaytree.controller.timing import (
    DATA_PROBE_TIMEOUT_S,
    DISCONNECTION_TIMEOUT_S,
    DISPROVED_SUSPICION_INTERVAL_S,
    FIRST_CONNECTION_TIMEOUT_S,
    MAX_LEADER_SILENCE_S,
    PING_TIMEOUT_S,
    PROBE_ROUND_INTERVAL_S,
    QUICK_RETURN_DURATION_S,
    RETURN_HOLD_S,
    SCAN_INTERVAL_S,
    SITE_PING_DELAY_S,
    SLOW_PROBER_TIMEOUT_S,
    TICK_INTERVAL_S,
    TRUNK_CHECK_INTERVAL_S,
    TRUNK_CHECK_TIMEOUT_S,
)
from relaytree.model.control_messages import ProbeOutcome
from relaytree.model.topology import Topology
from relaytree.planning.result import DelayedPath

DATA_PROBE_ROUND_TRIP_COUNT = 2  # TCP and the probe itself, which never uses TLS.
DELAY_PROBE_TIMEOUT_S = 0.08  # Beyond the declared round trips. The least delay that a plan allows for exceeds it.
PROBE_LAG_MULTIPLE = 5  # A data probe takes this many iterations of each end's event loop.
MAX_SUSPECTS_PER_PROBE_ROUND = 4
EXTRA_WITNESS_COUNT = 3
MAX_TRUNK_CHECKS_PER_SCAN = 10
MAX_DETOUR_TRUNK_COUNT = 10
MIN_SUSPECTING_SITE_COUNT = 2
MIN_WITNESS_DURATION_MULTIPLE = 2  # A pending probe counts as failed only after this multiple of the witness's time.

_SUCCESS = ProbeOutcome.SUCCESS
_ANSWERED_OUTCOMES = (ProbeOutcome.SUCCESS, ProbeOutcome.FAILURE)


class _Case(NamedTuple):
    """The data probes for one suspect. The last two exist only if the reporter is in another site."""

    probe: ProbeState  # From the reporter.
    trunk_probe: ProbeState | None  # Along the same trunk, between other nodes as far as the sites have any.
    witness_probe: ProbeState | None  # To the suspect, along another trunk.


class _ProbeRoundKey(NamedTuple):
    """Suspects with long timeouts have a separate probe round, so that they delay no other verdict on their site."""

    site: int
    has_long_timeouts: bool
    is_concurrent: bool = False  # For a further suspect, which the site's running or latest probe round lacks.


@dataclass
class _ProbeRound:
    start_time_s: float
    pings: dict[int, ProbeState]
    cases: list[_Case]
    prober_pings: list[ProbeState]  # They end the wait for a silent prober, and make no node lost.
    extra_probes: list[ProbeState]  # From further sites. Nothing waits for them, but a success shows a live suspect.
    # Only a missed origin ping has started it. A verdict after so long a silence is not premature.
    is_idle_origin_check: bool = False
    is_site_silent: bool = False  # A frontend has started it, because it misses the messages of the whole site.
    is_site_pinged: bool = False
    is_site_loss_likely: bool = False  # At some time, the loss of the whole site lacked only the timeouts of its pings.
    unawaited_nodes: frozenset[int] = frozenset()  # Their pings have long timeouts, and delay no verdict.
    returned_nodes: set[int] = field(default_factory=set)  # After another verdict, so their results are outdated.
    child_sites: dict[tuple[int, int], bool] = field(
        default_factory=dict
    )  # By (suspect, site): whether it has a child.

    def is_site_ping_due(self, now_s: float) -> bool:
        is_late = self.is_site_silent or now_s - self.start_time_s >= SITE_PING_DELAY_S
        return not self.is_site_pinged and any(
            ping.outcome not in _ANSWERED_OUTCOMES and (is_late or ping.is_complete) for ping in self.pings.values()
        )

    @property
    def is_complete(self) -> bool:
        return self.is_complete_without(frozenset())

    def is_complete_without(self, failed_suspects: Collection[int | None], is_node_verdict: bool = False) -> bool:
        """`is_node_verdict`: omit the probes of peers that have answered a ping, which cannot make a node lost."""
        if not all(ping.is_complete or node in self.unawaited_nodes for node, ping in self.pings.items()):
            return False
        pings = (*self.pings.values(), *self.prober_pings)
        # A prober that answered no ping will not answer its probe either.
        silent_nodes = {ping.node for ping in pings if ping.is_complete and ping.outcome not in _ANSWERED_OUTCOMES}
        cases = [case for case in self.cases if case.probe.peer not in silent_nodes.intersection(failed_suspects)]
        live_nodes = {ping.node for ping in pings if is_node_verdict and ping.outcome in _ANSWERED_OUTCOMES}
        return all(
            probe.is_complete or probe.node in silent_nodes or probe.peer in live_nodes
            for case in cases
            for probe in filter(None, case)
        )

    def is_probing_node(self, node: int) -> bool:
        """Return whether `node` is a suspect, or its ping has no answer yet, which makes it lost with a suspect."""
        ping = self.pings.get(node)
        is_silent = ping is not None and (not ping.is_complete or ping.outcome == ProbeOutcome.NO_ANSWER)
        return is_silent or any(case.probe.peer == node for case in self.cases)

    def have_trunk_probes_expired(self, case: _Case, now_s: float) -> bool:
        """A prober on a contended host extends its timeout by an estimate, which can exceed the frontend's deadline.

        The witness's probe measures the actual delay there, and the probers' pings show that a success would arrive.
        """
        probe, trunk_probe, witness_probe = case
        if trunk_probe is None or witness_probe is None or witness_probe.outcome != _SUCCESS:
            return False
        pings = {ping.node: ping for ping in self.prober_pings}
        return now_s >= self.start_time_s + MIN_WITNESS_DURATION_MULTIPLE * witness_probe.duration_s and all(
            each.outcome != _SUCCESS
            and (ping := pings.get(each.node)) is not None
            and ping.outcome in _ANSWERED_OUTCOMES
            and now_s >= self.start_time_s + each.timeout_s + ping.duration_s + TICK_INTERVAL_S
            for each in (probe, trunk_probe)
        )

    def have_most_pings_expired(self) -> bool:
        """A frontend's estimate of some round trips, and so their timeout, is too long."""
        return 2 * sum(ping.outcome == ProbeOutcome.NO_ANSWER for ping in self.pings.values()) > len(self.pings)

    def get_data_probes(self) -> list[ProbeState]:
        return [probe for case in self.cases for probe in case if probe is not None]

    def get_reached_nodes(self) -> set[int | None]:
        return {probe.peer for probe in (*self.get_data_probes(), *self.extra_probes) if probe.outcome == _SUCCESS}


@dataclass
class _FailoverCheck:
    """Probe rounds of the trunks that a successor may require."""

    probe_rounds: list[tuple[int, _ProbeRound]]  # With their source sites.
    suspect: int | None  # The origin whose loss would cause the failover, or None once that has happened.


class FailureDetector:
    """Feed `router` and `set_suspicions`, call `advance_probes` after each input and periodically, and send them."""

    def __init__(
        self, router: ProbeRouter, random_generator: random.Random, frontend_sites: Collection[str] = ()
    ) -> None:
        self.lost_nodes: frozenset[int] = frozenset()
        self.lost_trunks: frozenset[SitePair] = frozenset()
        self._scales, self._leader_silence = TimeoutScales(), LeaderSilence()
        self.has_child_in_site: Callable[[int, int], bool] = lambda _node, _site: False
        self._node_verdict_time_s = -math.inf
        self._router, self._random, self._frontend_sites = router, random_generator, frontend_sites
        self._topology = Topology((), (), (), ())
        self._site_nodes: list[list[int]] = []
        self._trunk_delays_s: dict[SitePair, float] = {}
        self._neighbor_sites: list[list[int]] = []
        self._source_sites: list[list[int]] = []  # By target site, the cheapest trunk's first.
        self._trunk_return_times_s: dict[SitePair, float] = {}
        self._cut_report_times_s: dict[SitePair, float] = {}
        self._suspicions: dict[int, list[int]] = {}  # Sources by reporter.
        # By (reporter, source): the suspicions that predate a return or a successful probe, and when to probe them.
        self._outdated_suspicions: dict[tuple[int, int], float] = {}
        self._silences: dict[tuple[int, int | None], float] = {}  # Times, by the arguments of `record_silent_nodes`.
        self._blocked_reporters: set[int] = set()
        self._unserved_reporters: set[int] = set()
        self._partitions = SitePartitions(self._start_data_probe, self._choose_remote_witness, self._is_in_service)
        self.link_failures = LinkFailures(self._start_data_probe)
        self.crash_checks = CrashChecks(self._start_witness_probe)
        self.successor_checks = SuccessorChecks(self._start_origin_ping, self._start_trunk_probe)
        self.delay_checks = DelayChecks(self._start_delay_probe)
        self._has_new_suspicion = False
        self._readdressed_nodes: set[int] = set()  # They listen on their old address until they restart.
        self._first_connection_deadlines_s: dict[int, float] = {}
        self._probe_rounds: dict[_ProbeRoundKey, _ProbeRound] = {}
        self._next_probe_round_times_s: dict[_ProbeRoundKey, float] = {}
        self._latest_probe_rounds: dict[_ProbeRoundKey, _ProbeRound] = {}  # Running or complete.
        # Pings with long timeouts that outlast their probe round, with the nodes of its verdict.
        self._pending_site_pings: dict[ProbeState, set[int]] = {}
        self._return_pings: dict[int, ProbeState] = {}
        self._site_returns = SiteReturns()
        self._return_probes: dict[tuple[SitePair, float], ProbeState] = {}  # By trunk and timeout.
        # By (the peer's site, the prober's site): a check's first probe with its start, and its round once overdue.
        self._check_probes: dict[SitePair, tuple[ProbeState, float]] = {}
        self._check_probe_rounds: dict[SitePair, _ProbeRound] = {}
        # By suspected trunk: the probe rounds of the trunks that its repair may use, with their source sites.
        self._detour_checks: dict[SitePair, list[tuple[int, _ProbeRound]]] = {}
        self._failover_checks: dict[int, _FailoverCheck] = {}  # By the successor's site.
        self._other_origins: dict[int, set[int]] = {}  # By origin: those that share a channel with it.
        self._unchecked_trunks: list[SitePair] = []  # The rest of the current round.
        self._next_scan_time_s = self._next_check_time_s = 0.0

    @property
    def partitioned_nodes(self) -> frozenset[int]:
        return frozenset(self._partitions.unreachable_parents)

    @property
    def timeout_scale(self) -> float:
        return self._scales.shared_scale

    def set_topology(self, topology: Topology, now_s: float) -> None:
        for node in range(len(self._topology.nodes), len(topology.nodes)):
            self._first_connection_deadlines_s[node] = now_s + FIRST_CONNECTION_TIMEOUT_S
        for node, (old, new) in enumerate(zip(self._topology.nodes, topology.nodes, strict=False)):
            if old.address != new.address:
                self._readdressed_nodes.add(node)
        self._topology = topology
        self._unchecked_trunks, self._check_probes, self._check_probe_rounds = [], {}, {}
        self._detour_checks, self._failover_checks, self._other_origins = {}, {}, {}
        for channel in topology.channels:
            if channel.backup_origin is not None and not channel.is_removed:
                self._other_origins.setdefault(channel.origin, set()).add(channel.backup_origin)
                self._other_origins.setdefault(channel.backup_origin, set()).add(channel.origin)
        self.successor_checks.origins = self._other_origins.keys()
        self._source_sites = [[] for _ in topology.sites]
        for trunk in sorted(topology.trunks, key=lambda trunk: trunk.price_per_mbps):
            self._source_sites[trunk.target_site].append(trunk.source_site)
        self._site_nodes = [
            [node for node in nodes if not topology.nodes[node].is_removed] for nodes in topology.group_nodes_by_site()
        ]
        self._trunk_delays_s = {
            (trunk.source_site, trunk.target_site): trunk.delay_ms / 1000 for trunk in topology.trunks
        }
        self._neighbor_sites = [[] for _ in topology.sites]
        for site, neighbor in sorted({*self._trunk_delays_s, *(trunk[::-1] for trunk in self._trunk_delays_s)}):
            self._neighbor_sites[site].append(neighbor)
        self.set_lost(self.lost_nodes, self.lost_trunks)

    def set_lost(self, nodes: frozenset[int], trunks: frozenset[SitePair]) -> None:
        self.lost_nodes = frozenset(node for node in nodes if not self._topology.nodes[node].is_removed)
        self.lost_trunks = frozenset(trunk for trunk in trunks if trunk in self._trunk_delays_s)

    def record_cut_sites(self, reporter: int, site_names: Collection[str], now_s: float) -> None:
        """These trunks become lost without a probe round, unless a probe has crossed them recently."""
        if reporter < len(self._topology.nodes):
            site = self._topology.nodes[reporter].site
            for neighbor in self._neighbor_sites[site]:
                if self._topology.sites[neighbor].name in site_names:
                    self._cut_report_times_s[site, neighbor] = now_s

    def record_silent_nodes(self, nodes: Collection[int], now_s: float, reporter: int | None = None) -> None:
        """Take an early sign from a child, or else from a frontend. It starts a probe round unless one is running."""
        self._silences |= {(node, reporter): now_s for node in nodes}
        self._has_new_suspicion = True

    def record_lag(self, node: int, lag_s: float) -> None:
        """Lengthen the timeouts of the probes from and to `node`, whose event loop runs `lag_s` late."""
        self._scales.raise_scale(node, PROBE_LAG_MULTIPLE * lag_s / PING_TIMEOUT_S)

    def set_suspicions(
        self, reporter: int, sources: list[int], is_blocked: bool = False, is_unserved: bool = False
    ) -> None:
        """`is_unserved`: the reporter has viewers without live data. `is_blocked`: no parent has admitted them."""
        (self._unserved_reporters.add if is_unserved and sources else self._unserved_reporters.discard)(reporter)
        self._has_new_suspicion |= bool(is_blocked and sources) and reporter not in self._blocked_reporters
        (self._blocked_reporters.add if is_blocked and sources else self._blocked_reporters.discard)(reporter)
        for source in set(self._suspicions.get(reporter, ())).difference(sources):
            self._outdated_suspicions.pop((reporter, source), None)
        if sources:
            self._has_new_suspicion |= sources != self._suspicions.get(reporter)
            self._suspicions[reporter] = sources
        else:
            self._suspicions.pop(reporter, None)

    def compute_report_lead_s(self, origin: int) -> float:
        """Return how much sooner a report of `origin` reaches the leader than one of its channels' other origins."""
        return self.successor_checks.compute_report_lead_s(origin, self._other_origins.get(origin, ()))

    def is_verdict_likely(self, now_s: float) -> bool:
        """Return whether a probe round is waiting for probes that a healthy path would have answered."""
        return any(now_s - running.start_time_s >= SCAN_INTERVAL_S for running in self._probe_rounds.values())

    def find_likely_lost_nodes(self) -> frozenset[int]:
        """Return the nodes of the silent sites whose running probe rounds will almost certainly end in their loss.

        A site with an origin that can fail over is omitted, because that plan requires the checks of further trunks.
        """
        site_nodes = (each.pings.keys() for each in self._probe_rounds.values() if each.is_site_loss_likely)
        return frozenset().union(*filter(self._other_origins.keys().isdisjoint, site_nodes))

    def advance_as_follower(
        self, lost_nodes: frozenset[int], lost_trunks: frozenset[SitePair], leader_silence_s: float, now_s: float
    ) -> None:
        """Keep the saved epoch's verdicts, but probe during an election: the leader's whole site may be lost.

        A new leader continues the running probe rounds, so its evidence is no older than any other leader's.
        """
        self.successor_checks.clear_results(now_s)
        self.delay_checks.check_paths(frozenset(), now_s)
        self._scales.decay_scales(now_s)
        if self._leader_silence.is_election_likely(leader_silence_s, now_s):
            self.set_lost(lost_nodes, lost_trunks)
            self.advance_probes(now_s, is_leader=False)
            self.set_lost(lost_nodes, lost_trunks)
        else:
            self.discard_probes(now_s)

    def discard_probes(self, now_s: float) -> None:
        """Call this before a `set_topology` that removes indexes, which a running probe may have."""
        for probes in (self._probe_rounds, self._pending_site_pings, self._return_pings, self._return_probes):
            probes.clear()
        self._site_returns.answer_times_s.clear()
        self._partitions.clear_verdicts()
        self._outdated_suspicions.clear()
        self.link_failures.evaluate_checks({}, now_s)
        self.crash_checks.check_nodes(frozenset(), now_s)
        self._detour_checks.clear()
        self._failover_checks.clear()
        self._check_probes.clear()
        self._check_probe_rounds.clear()

    def advance_probes(self, now_s: float, is_leader: bool = True) -> None:
        """Evaluate complete probes and start new ones."""
        self._router.abandon_silent_frontends(now_s)
        self._evaluate_return_probes(now_s)
        self._apply_cut_reports(now_s)
        self._partitions.evaluate_checks(self._blocked_reporters, self._unserved_reporters, now_s)
        unpinged_nodes = self.lost_nodes - self._return_pings.keys() - self._site_returns.answer_times_s.keys()
        for node in filter(self._router.is_connected, unpinged_nodes):
            self._return_pings[node] = self._start_ping(node, now_s)
        self._evaluate_pending_site_pings(now_s)
        for key, probe_round in list(self._probe_rounds.items()):
            site = key.site
            if probe_round.is_site_ping_due(now_s):
                probe_round.is_site_pinged = True
                probe_round.extra_probes = self._start_extra_probes(site, list(probe_round.pings), now_s)
                nodes = [node for node in self._site_nodes[site] if node not in probe_round.pings]
                probe_round.pings |= {
                    node: self._start_ping(node, now_s) for node in filter(self._is_in_service, nodes)
                }
                if not key.has_long_timeouts:
                    probe_round.unawaited_nodes = frozenset(filter(self._scales.has_long_timeouts, nodes))
            self._start_detour_checks(site, probe_round, now_s)
            self._start_failover_checks(probe_round, now_s)
            self._evaluate_trunks(site, probe_round, now_s)
            failed_suspects = self._find_failed_suspects(site, probe_round, now_s)
            is_site_suspected = self._is_whole_site_suspected(site, probe_round)
            probe_round.is_site_loss_likely |= is_site_suspected and now_s >= probe_round.start_time_s + SCAN_INTERVAL_S
            if is_site_suspected and probe_round.have_most_pings_expired():
                self._record_lost_nodes(self._probe_rounds.pop(key).pings.keys() - probe_round.returned_nodes, now_s)
            elif probe_round.is_complete_without(failed_suspects):
                self._evaluate_nodes(self._probe_rounds.pop(key), failed_suspects, now_s)
                self._record_disproved_suspicions(probe_round, now_s)
            elif probe_round.is_complete_without(failed_suspects, is_node_verdict=True):
                self._evaluate_nodes(probe_round, failed_suspects, now_s)
        self.link_failures.evaluate_checks(self._suspicions, now_s)
        self._evaluate_detour_checks(now_s)
        self._evaluate_failover_checks(now_s)
        is_scan_due = now_s >= self._next_scan_time_s
        if is_scan_due:
            self._next_scan_time_s = now_s + SCAN_INTERVAL_S * self.timeout_scale
            self._scales.decay_scales(now_s)
            self._evaluate_trunk_checks(now_s)
            if is_leader:  # A check outlasts an election.
                self._start_trunk_checks(now_s)
            self._start_return_probes(now_s)
            self.crash_checks.check_nodes(set(filterfalse(self._router.is_connected, self.lost_nodes)), now_s)
        if is_scan_due or self._has_new_suspicion:
            self._has_new_suspicion = False
            self._start_probe_rounds(now_s)
            self._partitions.start_checks(self._list_local_suspicions(), now_s)

    def _list_local_suspicions(self) -> list[tuple[int, int]]:
        nodes = self._topology.nodes
        pairs = [
            (reporter, source)
            for reporter in filter(self._is_available, self._suspicions)
            for source in filter(self._is_available, self._suspicions[reporter])
            if nodes[source].site == nodes[reporter].site
            and (reporter in self._blocked_reporters or (reporter, source) not in self._outdated_suspicions)
        ]
        return sorted(self._random.sample(pairs, len(pairs)), key=lambda pair: pair[0] not in self._blocked_reporters)

    def _choose_remote_witness(self, node: int) -> int | None:
        site = self._topology.nodes[node].site
        witness = self._choose_witness(site, excluded_site=site, is_nearest_preferred=True)
        return None if witness is None or self._topology.nodes[witness].site == site else witness

    def _apply_cut_reports(self, now_s: float) -> None:
        """A report is kept for the duration of an election, which the same cuts may have caused."""
        for trunk, time_s in list(self._cut_report_times_s.items()):
            return_time_s = self._trunk_return_times_s.get(trunk, -math.inf)
            if now_s > time_s + MAX_LEADER_SILENCE_S or time_s < return_time_s + QUICK_RETURN_DURATION_S:
                del self._cut_report_times_s[trunk]
            elif self.lost_trunks.isdisjoint({trunk, trunk[::-1]}):
                self.set_lost(self.lost_nodes, self.lost_trunks | {trunk, trunk[::-1]})

    def _start_probe_rounds(self, now_s: float) -> None:
        nodes = self._topology.nodes
        # By the suspect's key: one reporter, or None, for each (suspect, reporter's site).
        candidates: dict[_ProbeRoundKey, dict[tuple[int, int], int | None]] = {}
        for reporter, sources in self._suspicions.items():
            if self._is_available(reporter):
                reporter_site = nodes[reporter].site
                for source in filter(self._is_in_service, sources):
                    is_due = now_s >= self._outdated_suspicions.get((reporter, source), now_s)
                    is_due |= reporter in self._blocked_reporters
                    if is_due and (nodes[source].site, reporter_site) not in self.lost_trunks:
                        suspects = candidates.setdefault(self._get_probe_round_key(source), {})
                        # A random choice, so that one unresponsive reporter cannot block a verdict.
                        if (source, reporter_site) not in suspects or self._random.random() < 0.5:
                            suspects[source, reporter_site] = reporter
        for node in filter(self._is_in_service, self._find_disconnected_nodes(now_s)):
            suspects = candidates.setdefault(self._get_probe_round_key(node), {})
            if len(suspects) < MAX_SUSPECTS_PER_PROBE_ROUND:
                suspects.setdefault((node, nodes[node].site), None)
        silent_keys = {
            self._get_probe_round_key(node)
            for node, reporter in self._silences
            if reporter is None and self._is_in_service(node)
        }
        for node, prober in self._take_silences(now_s):
            candidates.setdefault(self._get_probe_round_key(node), {}).setdefault((node, nodes[prober].site), prober)
        suspected_keys = set(candidates)
        # An origin without viewers has no child to suspect it. Its whole site may be silent, so another site probes it.
        for node in filter(self._is_in_service, self.successor_checks.list_silent_origins()):
            suspects = candidates.setdefault(self._get_probe_round_key(node), {})
            if len(suspects) < MAX_SUSPECTS_PER_PROBE_ROUND and all(source != node for source, _ in suspects):
                suspects[node, nodes[node].site] = self._choose_remote_witness(node)
        for key, suspects in candidates.items():
            keys = key, key._replace(is_concurrent=True)
            pairs = [(source, reporter) for (source, _), reporter in suspects.items()]
            busy_keys = [each for each in keys if not self._is_probe_round_due(each, now_s)]
            if busy_keys:
                pairs = self._select_further_suspects(pairs, busy_keys)
            if pairs and (free_key := next((each for each in keys if each not in busy_keys), None)):
                self._start_probe_round(free_key, pairs, key not in suspected_keys, now_s)
            for each in self._probe_rounds.keys() & keys if key in silent_keys else ():
                self._probe_rounds[each].is_site_silent = True

    def _is_probe_round_due(self, key: _ProbeRoundKey, now_s: float) -> bool:
        return key not in self._probe_rounds and now_s >= self._next_probe_round_times_s.get(key, 0.0)

    def _select_further_suspects(
        self, pairs: list[tuple[int, int | None]], busy_keys: list[_ProbeRoundKey]
    ) -> list[tuple[int, int | None]]:
        """A second fault must not wait for the probes of the first. Many suspects mean overload, and do wait."""
        if not busy_keys[0].is_concurrent and len(dict(pairs)) > MAX_SUSPECTS_PER_PROBE_ROUND:
            return []
        probe_rounds = [self._latest_probe_rounds[key] for key in busy_keys if key in self._latest_probe_rounds]
        return [pair for pair in pairs if not any(each.is_probing_node(pair[0]) for each in probe_rounds)]

    def _take_silences(self, now_s: float) -> Iterator[tuple[int, int]]:
        """Yield each recently silent node with a prober in another site."""
        silences, self._silences = self._silences, {}
        for (node, reporter), time_s in silences.items():
            if now_s < time_s + SCAN_INTERVAL_S and self._is_in_service(node):
                prober = self._choose_remote_witness(node) if reporter is None else reporter
                if prober is not None and self._is_available(prober):
                    yield node, prober

    def _get_probe_round_key(self, node: int) -> _ProbeRoundKey:
        return _ProbeRoundKey(self._topology.nodes[node].site, self._scales.has_long_timeouts(node))

    def _has_site_probe_round(self, site: int) -> bool:
        return any(key.site == site for key in self._probe_rounds)

    def _find_disconnected_nodes(self, now_s: float) -> list[int]:
        router, deadlines_s = self._router, self._first_connection_deadlines_s
        for node in [node for node in deadlines_s if router.is_connected(node) or node in router.disconnection_times_s]:
            del deadlines_s[node]
        latest_time_s = now_s - DISCONNECTION_TIMEOUT_S
        return [
            # A relay that has crashed together with its only child has no reporter.
            *(router.closed_nodes if self._node_verdict_time_s > latest_time_s else ()),
            *(node for node, time_s in router.disconnection_times_s.items() if time_s <= latest_time_s),
            *(node for node, deadline_s in deadlines_s.items() if deadline_s <= now_s),
        ]

    def _start_probe_round(
        self, key: _ProbeRoundKey, suspects: list[tuple[int, int | None]], is_idle_origin_check: bool, now_s: float
    ) -> None:
        self._next_probe_round_times_s[key] = now_s + PROBE_ROUND_INTERVAL_S * self.timeout_scale
        cases, pings = [], {}
        for suspect, reporter in self._random.sample(suspects, min(len(suspects), MAX_SUSPECTS_PER_PROBE_ROUND)):
            prober = self._choose_witness(key.site, excluded_site=None) if reporter is None else reporter
            if prober is not None:
                cases.append(case := self._start_case(prober, suspect, now_s))
                if suspect not in pings:
                    pings[suspect] = self._start_ping(suspect, now_s)
                if case.trunk_probe is not None:
                    self.link_failures.start_check(suspect, case.probe, case.trunk_probe, pings[suspect])
        if cases:
            probers = {probe.node for case in cases if case.trunk_probe for probe in case if probe} - pings.keys()
            prober_pings = [self._start_ping(prober, now_s) for prober in sorted(probers)]
            self._probe_rounds[key] = _ProbeRound(now_s, pings, cases, prober_pings, [], is_idle_origin_check)
            self._latest_probe_rounds[key] = self._probe_rounds[key]

    def _start_case(self, prober: int, suspect: int, now_s: float, timeout_s: float = DATA_PROBE_TIMEOUT_S) -> _Case:
        start_probe = partial(self._start_data_probe, now_s=now_s, timeout_s=timeout_s)
        probe = start_probe(prober, suspect)
        prober_site, site = self._topology.nodes[prober].site, self._topology.nodes[suspect].site
        if prober_site == site:
            return _Case(probe, None, None)
        other_prober, other_peer = self._choose_second_node(prober), self._choose_second_node(suspect)
        trunk_probe = start_probe(
            prober if other_prober is None else other_prober, suspect if other_peer is None else other_peer
        )
        witness = self._choose_witness(site, excluded_site=prober_site)
        return _Case(probe, trunk_probe, None if witness is None else start_probe(witness, suspect))

    def _start_extra_probes(self, site: int, suspects: list[int], now_s: float) -> list[ProbeState]:
        """Several cuts can silence a suspect's pings and its witness together."""
        sites = self._random.sample(
            self._neighbor_sites[site], min(len(self._neighbor_sites[site]), EXTRA_WITNESS_COUNT)
        )
        witnesses = [node for node in map(self._choose_node, sites) if node is not None]
        return [self._start_data_probe(witness, suspect, now_s) for witness in witnesses for suspect in suspects]

    def _evaluate_trunks(self, site: int, probe_round: _ProbeRound, now_s: float) -> None:
        """Two failed probes of a serving suspect decide, so the verdict waits for no distant witness or other ping."""
        for case in probe_round.cases:
            probe, trunk_probe, _ = case
            if probe.outcome == _SUCCESS or probe.peer is None or trunk_probe is None:
                continue
            trunk = site, self._topology.nodes[probe.node].site
            is_cut = probe.outcome == ProbeOutcome.FAILURE and (
                trunk_probe.outcome == ProbeOutcome.FAILURE
                or (trunk_probe.outcome != _SUCCESS and probe_round.is_complete)
            )
            is_suspected = probe.peer in self._suspicions.get(probe.node, ())
            if not (is_cut or (is_suspected and probe_round.have_trunk_probes_expired(case, now_s))):
                continue
            ping = probe_round.pings[probe.peer]
            is_serving = ping.outcome == _SUCCESS or probe.peer in probe_round.get_reached_nodes()
            has_returned = self._trunk_return_times_s.get(trunk, -math.inf) >= probe_round.start_time_s
            new_trunks = (self._trunk_delays_s.keys() & {trunk, trunk[::-1]}) - self.lost_trunks
            if is_serving and new_trunks and not has_returned:
                self._scales.record_verdict({trunk, trunk[::-1]}, now_s)
                self.lost_trunks |= new_trunks

    def _find_failed_suspects(self, site: int, probe_round: _ProbeRound, now_s: float) -> set[int | None]:
        """Return those for which no distant or recently stalled prober is awaited, because others have failed.

        That takes a probe inside `site`, or probes from two sites, or from the only site that probes. A site that
        receives frames from the suspect and reports no silence is always awaited.
        """
        if now_s < probe_round.start_time_s + SLOW_PROBER_TIMEOUT_S:
            return set()
        nodes, probes = self._topology.nodes, (*probe_round.get_data_probes(), *probe_round.extra_probes)
        failed_suspects: set[int | None] = set()
        for suspect in {case.probe.peer for case in probe_round.cases} - probe_round.get_reached_nodes():
            outcomes = [(nodes[probe.node].site, probe.outcome) for probe in probes if probe.peer == suspect]
            failed_sites = {prober_site for prober_site, outcome in outcomes if outcome == ProbeOutcome.FAILURE}
            if suspect is not None and (site in failed_sites or len(failed_sites) >= min(2, len(dict(outcomes)))):
                pending_sites = {prober_site for prober_site, _ in outcomes} - failed_sites
                if not any(self._is_receiving(probe_round, suspect, each) for each in pending_sites):
                    failed_suspects.add(suspect)
        return failed_suspects

    def _is_whole_site_suspected(self, site: int, probe_round: _ProbeRound) -> bool:
        """If no node of a large site answers, suspicions from several other sites replace the slower data probes."""
        nodes = self._topology.nodes
        if not probe_round.is_site_silent or probe_round.get_reached_nodes():
            return False
        if any(ping.outcome in _ANSWERED_OUTCOMES for ping in probe_round.pings.values()):
            return False
        reporter_sites = {
            nodes[reporter].site
            for reporter, sources in self._suspicions.items()
            if self._is_available(reporter) and not probe_round.pings.keys().isdisjoint(sources)
        }
        return len(reporter_sites - {site}) >= MIN_SUSPECTING_SITE_COUNT

    def _is_receiving(self, probe_round: _ProbeRound, suspect: int, site: int) -> bool:
        if any(suspect in self._suspicions.get(node, ()) for node in self._site_nodes[site]):
            return False
        if (suspect, site) not in probe_round.child_sites:
            probe_round.child_sites[suspect, site] = self.has_child_in_site(suspect, site)
        return probe_round.child_sites[suspect, site]

    def _evaluate_nodes(self, probe_round: _ProbeRound, failed_suspects: set[int | None], now_s: float) -> None:
        failed_peers = {case.probe.peer for case in probe_round.cases if case.probe.outcome == ProbeOutcome.FAILURE}
        failed_peers |= failed_suspects
        reached_nodes, closed_nodes = probe_round.get_reached_nodes(), self._router.closed_nodes
        reached_nodes |= probe_round.returned_nodes
        pings = {node: ping for node, ping in probe_round.pings.items() if node not in reached_nodes}
        outcomes = {node: ping.outcome for node, ping in pings.items() if ping.is_complete}
        lost_nodes = {node for node in outcomes if node in failed_peers and outcomes[node] not in _ANSWERED_OUTCOMES}
        if lost_nodes:
            lost_nodes |= {node for node in outcomes if outcomes[node] == ProbeOutcome.NO_ANSWER}
            lost_nodes |= outcomes.keys() & closed_nodes
        if not lost_nodes <= self.lost_nodes:
            self._record_lost_nodes(lost_nodes, now_s, may_be_premature=not probe_round.is_idle_origin_check)
            self._pending_site_pings |= {ping: lost_nodes for ping in pings.values() if not ping.is_complete}

    def _record_disproved_suspicions(self, probe_round: _ProbeRound, now_s: float) -> None:
        """A suspicion lasts until its link has reconnected, and probes meanwhile can saturate a busy host."""
        for probe, _, _ in probe_round.cases:
            if probe.peer is not None and probe.peer in self._suspicions.get(probe.node, ()):
                if probe.outcome == _SUCCESS:
                    self._outdated_suspicions[probe.node, probe.peer] = now_s + DISPROVED_SUSPICION_INTERVAL_S
                else:
                    self._outdated_suspicions.pop((probe.node, probe.peer), None)

    def _evaluate_pending_site_pings(self, now_s: float) -> None:
        for ping in [ping for ping in self._pending_site_pings if ping.is_complete]:
            is_verdict_current = not self.lost_nodes.isdisjoint(self._pending_site_pings.pop(ping))
            if is_verdict_current and ping.outcome == ProbeOutcome.NO_ANSWER and self._is_in_service(ping.node):
                self._record_lost_nodes({ping.node}, now_s)

    def _record_lost_nodes(self, nodes: set[int], now_s: float, may_be_premature: bool = True) -> None:
        self._node_verdict_time_s = now_s
        if may_be_premature:
            self._scales.record_verdict({*nodes - self._router.closed_nodes}, now_s)
        self.set_lost(self.lost_nodes | nodes, self.lost_trunks)

    def _start_trunk_checks(self, now_s: float) -> None:
        if not self._unchecked_trunks and now_s >= self._next_check_time_s:
            self._next_check_time_s = now_s + TRUNK_CHECK_INTERVAL_S
            self._unchecked_trunks = sorted({(min(trunk), max(trunk)) for trunk in self._trunk_delays_s})
        trunks = self._unchecked_trunks[:MAX_TRUNK_CHECKS_PER_SCAN]
        del self._unchecked_trunks[:MAX_TRUNK_CHECKS_PER_SCAN]
        skipped_trunks = {*self.lost_trunks, *self._check_probes}
        for trunk in trunks:
            if skipped_trunks.isdisjoint({trunk, trunk[::-1]}):
                self._start_trunk_check(trunk, now_s)

    def _start_trunk_check(self, trunk: SitePair, now_s: float) -> None:
        """The peer requires no control connection: the cut may have left its site without any."""
        directions = self._random.sample([trunk, trunk[::-1]], 2)
        # A child opens each link, so a one-way trunk works even if its source site can open no connection.
        for site, prober_site in sorted(directions, key=lambda direction: direction not in self._trunk_delays_s):
            prober, peers = self._choose_node(prober_site), list(filter(self._is_in_service, self._site_nodes[site]))
            if prober is not None and peers:
                probe = self._start_data_probe(prober, self._random.choice(peers), now_s, TRUNK_CHECK_TIMEOUT_S)
                self._check_probes[site, prober_site] = probe, now_s
                return

    def _evaluate_trunk_checks(self, now_s: float) -> None:
        self._readdressed_nodes = set(filter(self._router.is_connected, self._readdressed_nodes))
        for trunk, (probe, start_time_s) in list(self._check_probes.items()):
            assert probe.peer is not None
            probe_round = self._check_probe_rounds.get(trunk)
            is_doubtful = probe.peer not in self._readdressed_nodes and (
                not probe.is_complete or probe.outcome == ProbeOutcome.FAILURE
            )
            if is_doubtful and probe_round is None:
                overdue_time_s = start_time_s + DATA_PROBE_TIMEOUT_S + self._compute_probe_duration_s(trunk)
                if probe.is_complete or now_s >= overdue_time_s:
                    case = self._start_case(probe.node, probe.peer, now_s, TRUNK_CHECK_TIMEOUT_S)
                    pings = {probe.peer: self._start_ping(probe.peer, now_s)}
                    self._check_probe_rounds[trunk] = _ProbeRound(now_s, pings, [case], [], [])
            elif probe.is_complete and (not is_doubtful or probe_round is None or probe_round.is_complete):
                del self._check_probes[trunk]
                self._check_probe_rounds.pop(trunk, None)
                if probe.outcome == _SUCCESS:
                    self._readdressed_nodes.discard(probe.peer)
                elif is_doubtful and probe_round is not None:
                    self._evaluate_trunks(trunk[0], probe_round, now_s)

    def _start_detour_checks(self, site: int, probe_round: _ProbeRound, now_s: float) -> None:
        """Probe the trunks toward a reporter whose trunk seems cut, because no time is left for a second repair."""
        for probe, trunk_probe, _ in probe_round.cases:
            trunk = site, self._topology.nodes[probe.node].site
            if trunk_probe is None or probe.peer is None or trunk in self._detour_checks or trunk in self.lost_trunks:
                continue
            if (probe.node, probe.peer) in self._outdated_suspicions and not probe.is_complete:
                continue
            # A reporter that still suspects its parent leaves no time to await the round trips of its probe.
            is_suspected = probe.peer in self._suspicions.get(probe.node, ())
            probe_duration_s = 0 if is_suspected else self._compute_probe_duration_s(trunk)
            is_overdue = now_s >= probe_round.start_time_s + SCAN_INTERVAL_S + probe_duration_s
            is_serving = probe_round.pings[probe.peer].outcome == _SUCCESS
            if is_overdue and is_serving and _SUCCESS not in (probe.outcome, trunk_probe.outcome):
                self._detour_checks[trunk] = self._start_trunk_probe_rounds(self._list_detour_trunks(trunk), {}, now_s)

    def _start_trunk_probe_rounds(
        self, trunks: list[SitePair], peers: dict[int, int], now_s: float
    ) -> list[tuple[int, _ProbeRound]]:
        """Return one for each of `trunks`, with its source site. `peers` are the nodes to probe, by site."""
        pings, probe_rounds = dict[int, ProbeState](), []
        for source_site, target_site in trunks:
            peer, prober = peers.get(source_site, self._choose_node(source_site)), self._choose_node(target_site)
            if peer is not None and prober is not None:
                if peer not in pings:
                    peers[source_site], pings[peer] = peer, self._start_ping(peer, now_s)
                case = self._start_case(prober, peer, now_s)
                probe_rounds.append((source_site, _ProbeRound(now_s, {peer: pings[peer]}, [case], [], [])))
        return probe_rounds

    def _list_detour_trunks(self, trunk: SitePair) -> list[SitePair]:
        """Return the first trunks of a breadth-first search backward from the target of `trunk`."""
        sites, trunks = [trunk[1]], [trunk]
        for target_site in sites:
            for source_site in self._source_sites[target_site]:
                directions = {(source_site, target_site), (target_site, source_site)}
                if len(trunks) <= MAX_DETOUR_TRUNK_COUNT and directions.isdisjoint((*trunks, *self.lost_trunks)):
                    trunks.append((source_site, target_site))
                    sites.append(source_site)
        return trunks[1:]

    def _evaluate_detour_checks(self, now_s: float) -> None:
        """They count only beside the suspected trunk's verdict and a working trunk, which rule out a general stall."""
        for trunk, checks in list(self._detour_checks.items()):
            if trunk in self.lost_trunks and any(each.cases[0].probe.outcome == _SUCCESS for _, each in checks):
                for site, probe_round in checks:
                    self._evaluate_trunks(site, probe_round, now_s)
            is_decided = trunk in self.lost_trunks or not self._has_site_probe_round(trunk[0])
            if is_decided and all(each.is_complete for _, each in checks):
                del self._detour_checks[trunk]

    def _start_failover_checks(self, probe_round: _ProbeRound, now_s: float) -> None:
        if now_s >= probe_round.start_time_s + SCAN_INTERVAL_S:
            for suspect in (probe_round.pings.keys() & self._other_origins.keys()) - self.lost_nodes:
                if probe_round.pings[suspect].outcome not in _ANSWERED_OUTCOMES:
                    for successor in self._other_origins[suspect]:
                        self.check_successor_trunks(successor, now_s, suspect)

    def check_successor_trunks(self, successor: int, now_s: float, suspect: int | None = None) -> None:
        """Probe the trunks that `successor` may require, because a failover leaves no time for a second repair.

        With `suspect`, the results count only if that origin is lost.
        """
        site = self._topology.nodes[successor].site
        if site in self._failover_checks:
            if suspect is None:
                self._failover_checks[site].suspect = None
        elif self._is_available(successor):
            trunks = list_failover_trunks(self._topology, site, self.lost_trunks)
            probe_rounds = self._start_trunk_probe_rounds(trunks, {site: successor}, now_s)
            self._failover_checks[site] = _FailoverCheck(probe_rounds, suspect)

    def _evaluate_failover_checks(self, now_s: float) -> None:
        """They count only beside the failover and a working trunk, which rule out a general stall."""
        for site, check in list(self._failover_checks.items()):
            suspect = None if check.suspect in self.lost_nodes else check.suspect
            if suspect is None and any(each.cases[0].probe.outcome == _SUCCESS for _, each in check.probe_rounds):
                for source_site, probe_round in check.probe_rounds:
                    self._evaluate_trunks(source_site, probe_round, now_s)
            is_decided = suspect is None or not self._has_site_probe_round(self._topology.nodes[suspect].site)
            if is_decided and all(each.is_complete for _, each in check.probe_rounds):
                del self._failover_checks[site]

    def _start_return_probes(self, now_s: float) -> None:
        """A short timeout notices a heal early. Nodes on a saturated host answer only within the long one."""
        for trunk, timeout_s in product(self.lost_trunks, (DATA_PROBE_TIMEOUT_S, TRUNK_CHECK_TIMEOUT_S)):
            if not {(trunk, timeout_s), (trunk[::-1], timeout_s)} & self._return_probes.keys():
                prober, peer = self._choose_node(trunk[1]), self._choose_node(trunk[0])
                if prober is not None and peer is not None:
                    self._return_probes[trunk, timeout_s] = self._start_data_probe(prober, peer, now_s, timeout_s)

    def _evaluate_return_probes(self, now_s: float) -> None:
        for node in [node for node, ping in self._return_pings.items() if ping.is_complete]:
            if self._return_pings.pop(node).outcome in _ANSWERED_OUTCOMES:
                self._site_returns.answer_times_s[node] = now_s
                self._scales.record_return(node, now_s)
                reporters = [reporter for reporter, sources in self._suspicions.items() if node in sources]
                self._outdated_suspicions |= {(reporter, node): now_s for reporter in reporters}
                for probe_round in self._probe_rounds.values():
                    probe_round.returned_nodes.add(node)
                for ping in [ping for ping in self._pending_site_pings if ping.node == node]:
                    del self._pending_site_pings[ping]
        if nodes := self._site_returns.pop_returned_nodes(
            self._topology.nodes, self._site_nodes, self.lost_nodes, now_s
        ):
            self.lost_nodes -= nodes
        for trunk, timeout_s in [key for key, probe in self._return_probes.items() if probe.is_complete]:
            if self._return_probes.pop((trunk, timeout_s)).outcome == _SUCCESS and trunk in self.lost_trunks:
                self.lost_trunks -= {trunk, trunk[::-1]}
                self._trunk_return_times_s[trunk] = self._trunk_return_times_s[trunk[::-1]] = now_s + RETURN_HOLD_S
                self._scales.record_return(trunk, now_s)

    def _start_ping(self, node: int, now_s: float) -> ProbeState:
        return self._router.start_probe(node, None, PING_TIMEOUT_S * self._scales.get_scale(node), now_s)

    def _start_origin_ping(self, node: int, now_s: float) -> ProbeState:
        return self._router.start_probe(node, None, TRUNK_CHECK_TIMEOUT_S, now_s)

    def _start_delay_probe(self, path: DelayedPath, now_s: float) -> ProbeState | None:
        kind, source, target = path
        if kind == "trunk":
            return self._start_trunk_probe((source, target), now_s, DELAY_PROBE_TIMEOUT_S)
        is_available = self._is_in_service(source) and self._is_available(target)
        return self._start_data_probe(target, source, now_s, DELAY_PROBE_TIMEOUT_S) if is_available else None

    def _start_trunk_probe(
        self, trunk: SitePair, now_s: float, timeout_s: float = TRUNK_CHECK_TIMEOUT_S
    ) -> ProbeState | None:
        if trunk not in self._trunk_delays_s:  # The epoch that adds it is not saved yet.
            return None
        peer, prober = map(self._choose_node, trunk)
        if peer is None or prober is None:
            return None
        return self._start_data_probe(prober, peer, now_s, timeout_s)

    def _start_witness_probe(self, peer: int, now_s: float) -> ProbeState | None:
        witness = self._choose_witness(self._topology.nodes[peer].site, excluded_site=None)
        return None if witness is None else self._start_data_probe(witness, peer, now_s)

    def _start_data_probe(
        self, node: int, peer: int, now_s: float, timeout_s: float = DATA_PROBE_TIMEOUT_S
    ) -> ProbeState:
        sites = self._topology.nodes[peer].site, self._topology.nodes[node].site
        timeout_s = timeout_s * self._scales.get_scale(node, peer, sites) + self._compute_probe_duration_s(sites)
        return self._router.start_probe(node, peer, timeout_s, now_s)

    def _compute_probe_duration_s(self, sites: SitePair) -> float:
        delay_s = self._trunk_delays_s.get(sites) or self._trunk_delays_s.get(sites[::-1], 0.0)
        return DATA_PROBE_ROUND_TRIP_COUNT * 2 * min(delay_s, 1.0)

    def _choose_witness(self, site: int, excluded_site: int | None, is_nearest_preferred: bool = False) -> int | None:
        """Return a node that can probe `site`, and is not in `excluded_site`.

        A second opinion comes from a third site if possible, because the nodes of a lost site give none. A site
        without a frontend is preferred: if cut trunks silence the pings, they are those to the frontends' sites.
        With `is_nearest_preferred`, that applies among the sites whose probes take about the least time.
        """
        sites = [
            neighbor
            for neighbor in self._neighbor_sites[site]
            if neighbor != excluded_site and self.lost_trunks.isdisjoint({(site, neighbor), (neighbor, site)})
        ]
        self._random.shuffle(sites)
        sites.sort(key=self._has_frontend)
        if is_nearest_preferred:
            durations_s = {each: self._compute_probe_duration_s((site, each)) for each in sites}
            min_duration_s = min(durations_s.values(), default=0.0)
            sites.sort(key=lambda each: max(durations_s[each], min_duration_s + SCAN_INTERVAL_S))
        sites.insert(0 if excluded_site is None else len(sites), site)
        return next((node for node in map(self._choose_node, sites) if node is not None), None)

    def _choose_second_node(self, node: int) -> int | None:
        """Return another node of the site of `node`, unless its long timeouts would delay the verdict."""
        other, has_long_timeouts = (
            self._choose_node(self._topology.nodes[node].site, node),
            self._scales.has_long_timeouts,
        )
        return None if other is None or (has_long_timeouts(other) and not has_long_timeouts(node)) else other

    def _choose_node(self, site: int, excluded_node: int | None = None) -> int | None:
        nodes = [node for node in self._site_nodes[site] if node != excluded_node and self._is_available(node)]
        nodes = list(filterfalse(self._scales.has_long_timeouts, nodes)) or nodes
        return self._random.choice(nodes) if nodes else None

    def _has_frontend(self, site: int) -> bool:
        return self._topology.sites[site].name in self._frontend_sites

    def _is_in_service(self, node: int) -> bool:
        nodes = self._topology.nodes
        return node < len(nodes) and not nodes[node].is_removed and node not in self.lost_nodes

    def _is_available(self, node: int) -> bool:
        return self._is_in_service(node) and self._router.is_connected(node)
