"""Which parts of the cluster were out of service at each time."""

import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cache, cached_property
from itertools import pairwise

from relaytree.model.scenario import DEFAULT_SLOW_PERIOD_S, SLOWDOWN_ACTIONS
from relaytree.testbed.history.manifest import AppliedFault
from relaytree.testbed.history.run import RunHistory

# The time that every promise allows after a fault, a heal or a request.
RECOVERY_LIMIT_S = 2.0


@dataclass(frozen=True, eq=False)
class Outage:
    """One fault, resolved to indexes. A killed process is out of service until it has logged its next start."""

    fault: AppliedFault
    start_time_s: float
    end_time_s: float
    nodes: frozenset[int]
    unavailable_nodes: frozenset[int]  # Excludes the nodes of an isolated site, which still reach each other.
    trunks: frozenset[tuple[int, int]]  # (source_site, target_site)
    # The processes of a killed site start one after another, so its heal has several steps.
    heal_times_s: tuple[float, ...] = ()

    @property
    def is_kill(self) -> bool:
        return self.fault.action.startswith("kill")

    @property
    def latest_start_time_s(self) -> float:
        """After SIGTERM, a process may serve until it exits."""
        exit_times_s = (interval_s[1] for interval_s in self.fault.signal_intervals_s.values())
        return max(exit_times_s) if self.fault.is_planned else self.start_time_s

    @property
    def is_slowdown(self) -> bool:
        """The target of a slowdown may or may not carry a stream, so no rule relies on either."""
        return self.fault.action in SLOWDOWN_ACTIONS

    @property
    def is_planner_fault(self) -> bool:
        return not self.nodes and not self.trunks

    def overlaps(self, first_time_s: float, last_time_s: float) -> bool:
        return self.start_time_s <= last_time_s and first_time_s <= self.end_time_s

    def has_change(self, first_time_s: float, last_time_s: float) -> bool:
        """Return whether the fault began or ended within the interval."""
        return any(first_time_s <= time_s <= last_time_s for time_s in (self.start_time_s, self.end_time_s))


class FaultTimeline:
    def __init__(self, history: RunHistory) -> None:
        self._history, self._topology = history, history.scenario.topology
        self.outages = [self._resolve_fault(fault) for fault in history.faults]
        self.majority_absences_s = self._find_majority_absences_s()
        self.site_edges = [
            [node for node in nodes if self._topology.nodes[node].role == "edge"]
            for nodes in self._topology.group_nodes_by_site()
        ]
        self._find_reachable_sites = cache(self._search_reachable_sites)

    def select_outages(self, first_time_s: float, last_time_s: float) -> tuple[Outage, ...]:
        return tuple(outage for outage in self.outages if outage.overlaps(first_time_s, last_time_s))

    def select_lasting_outages(self, first_time_s: float, last_time_s: float) -> tuple[Outage, ...]:
        """Return the outages whose targets were all certainly out of service during the whole interval."""
        return tuple(
            outage
            for outage in self.outages
            if outage.latest_start_time_s < first_time_s
            and last_time_s < min(outage.heal_times_s)
            and not outage.is_slowdown
        )

    def select_pauses(self, node: int) -> list[Outage]:
        return [outage for outage in self.outages if outage.fault.action == "pause" and node in outage.nodes]

    def select_kills(self, node: int) -> list[Outage]:
        return [outage for outage in self.outages if outage.is_kill and node in outage.nodes]

    def find_slow_period_s(self, outage: Outage) -> float:
        """Return the `period_s` of the scenario's nearest row for this `slow` fault."""
        fault, time_s = outage.fault, outage.start_time_s - self._history.manifest.start_time_s
        periods_s = (
            each.period_s
            for each in sorted(self._history.scenario.faults, key=lambda each: abs(each.time_s - time_s))
            if (each.action, each.target) == (fault.action, fault.target)
        )
        return next(periods_s, None) or DEFAULT_SLOW_PERIOD_S

    def has_planner_majority(self, outages: tuple[Outage, ...]) -> bool:
        planners = self._history.manifest.planners
        names = set(planners).difference(*(outage.fault.planners for outage in outages))
        return any(
            sum(self._are_replicas_connected(name, other, outages) for other in names) > len(planners) / 2
            for name in names
        )

    def find_planner_absence_time_s(self, first_time_s: float, last_time_s: float) -> float | None:
        """Return since when the planners lacked a majority, or None if they had one throughout the interval."""
        absences_s = self.majority_absences_s
        return next(
            (start_s for start_s, end_s in absences_s if start_s <= last_time_s and first_time_s <= end_s), None
        )

    def list_origins(self, channel: int) -> list[int]:
        specification = self._topology.channels[channel]
        return [origin for origin in (specification.origin, specification.backup_origin) if origin is not None]

    def select_connected_origins(self, channel: int, edge: int, outages: tuple[Outage, ...]) -> list[int]:
        """Return the channel's origins from which a path leads to `edge` while all of `outages` are in effect."""
        nodes = self._topology.nodes
        return [
            origin
            for origin in self.list_origins(channel)
            if not any(origin in outage.unavailable_nodes or edge in outage.unavailable_nodes for outage in outages)
            and nodes[edge].site in self._find_reachable_sites(nodes[origin].site, outages)
        ]

    def are_origins_separated(self, channel: int, outages: tuple[Outage, ...]) -> bool:
        """Return whether `outages` cut the trunk between the channel's two origins, or else every chain of trunks."""
        first_site, second_site = (self._topology.nodes[origin].site for origin in self.list_origins(channel))
        cut_trunks = {trunk for outage in outages if not outage.is_slowdown for trunk in outage.trunks}
        if first_site == second_site or not cut_trunks:
            return False
        trunks = {trunk.sites for trunk in self._topology.trunks} - cut_trunks
        trunks |= {(target, source) for source, target in trunks}
        return (first_site, second_site) in cut_trunks or second_site not in _find_connected_sites(first_site, trunks)

    def is_cut_off(self, channel: int, edge: int, outages: tuple[Outage, ...]) -> bool:
        """Return whether `outages` may leave `edge` without a path from the channel's active origin.

        A planner must replace an origin that has failed, and may keep one that is only slow or behind cut trunks.
        """
        connected_origins = self.select_connected_origins(channel, edge, outages)
        return not connected_origins or any(
            any(self.find_active_origin(channel, each.start_time_s) == origin for each in outages)
            and not any(origin in each.nodes and not each.is_slowdown for each in outages)
            for origin in set(self.list_origins(channel)).difference(connected_origins)
        )

    def find_active_origin(self, channel: int, time_s: float) -> int:
        """Return the origin that last granted a subscription to `channel`."""
        grants = (origin for grant_time_s, origin in reversed(self._origin_grants[channel]) if grant_time_s <= time_s)
        return next(grants, self._topology.channels[channel].origin)

    def list_origin_change_times_s(self, channel: int) -> list[float]:
        """Return when an origin granted its first subscription after one of the other origin."""
        grants = [(0.0, self._topology.channels[channel].origin), *self._origin_grants[channel]]
        return [time_s for (_, previous), (time_s, origin) in pairwise(grants) if origin != previous]

    @cached_property
    def _origin_grants(self) -> defaultdict[int, list[tuple[float, int]]]:
        channel_indexes = {channel.name: index for index, channel in enumerate(self._topology.channels)}
        grants = defaultdict(list)
        for event in self._history.select_events("subscription_granted"):
            if self._topology.nodes[parent := self._history.node_indexes[event.parent]].role == "origin":
                grants[channel_indexes[event.channel]].append((event.time_s, parent))
        return grants

    def _find_majority_absences_s(self) -> list[tuple[float, float]]:
        """Return the intervals without a majority that can plan. One continues if the next begins within 2 s."""
        kills = [outage for outage in self.outages if outage.is_kill]
        outages = self.outages + [
            self._find_replica_recovery(name, kill) for kill in kills for name in kill.fault.planners
        ]
        times_s = sorted({time_s for outage in outages for time_s in (outage.start_time_s, outage.end_time_s)})
        absences_s: list[tuple[float, float]] = []
        for start_s, end_s in pairwise(times_s):
            if not self.has_planner_majority(
                tuple(each for each in outages if each.start_time_s <= start_s < each.end_time_s)
            ):
                is_continued = absences_s and start_s - absences_s[-1][1] < RECOVERY_LIMIT_S
                absences_s.append((absences_s.pop()[0] if is_continued else start_s, end_s))
        return absences_s

    def _are_replicas_connected(self, first: str, second: str, outages: tuple[Outage, ...]) -> bool:
        """Across a cut trunk, replicas reach each other through a third site's frontend."""
        planners = self._history.manifest.planners
        cuts = {frozenset(outage.fault.trunk or ()) for outage in outages if outage.fault.action == "cut"}
        if (sites := {planners[first], planners[second]}) not in cuts:
            return True
        targets = {outage.fault.target for outage in outages}
        return any(
            f"site:{third_site}" not in targets and all({site, third_site} not in cuts for site in sites)
            for third_site in set(planners.values()) - sites
        )

    def _search_reachable_sites(self, origin_site: int, outages: tuple[Outage, ...]) -> set[int]:
        unavailable_nodes = {node for outage in outages for node in outage.unavailable_nodes}
        trunks = {
            (trunk.source_site, trunk.target_site)
            for trunk in self._topology.trunks
            if not unavailable_nodes.issuperset(self.site_edges[trunk.target_site])
        }.difference(*(outage.trunks for outage in outages))
        return _find_connected_sites(origin_site, trunks)

    def _resolve_fault(self, fault: AppliedFault) -> Outage:
        nodes = frozenset(self._history.node_indexes[name] for name in fault.nodes)
        site_indexes = {site.name: index for index, site in enumerate(self._topology.sites)}
        site_pairs = [(site_indexes[fault.trunk[0]], site_indexes[fault.trunk[1]])] if fault.trunk else []
        is_site_isolated = fault.action == "isolate" and fault.target.startswith("site:")
        if is_site_isolated:
            site_pairs = [(site_indexes[fault.target.removeprefix("site:")], site) for site in site_indexes.values()]
        heal_times_s = [math.inf if fault.end_time_s is None else fault.end_time_s]
        if fault.action.startswith("kill"):
            restart_times_s = (self._find_restart_time_s(name, fault) for name in (*fault.nodes, *fault.planners))
            heal_times_s += filter(None, restart_times_s)
        return Outage(
            fault=fault,
            start_time_s=fault.start_time_s,
            end_time_s=max(heal_times_s),
            nodes=nodes,
            unavailable_nodes=frozenset() if is_site_isolated else nodes,
            trunks=frozenset(site_pairs) | {(second, first) for first, second in site_pairs},
            heal_times_s=tuple(heal_times_s),
        )

    def _find_replica_recovery(self, planner: str, kill: Outage) -> Outage:
        """Return the period from the end of `kill` until the replica has caught up and can plan, at most 2 s."""
        events, kinds = self._history.events.get(planner, []), ["epoch_saved", "worker_ready"]
        # A recovering replica may apply its old log. Histories of earlier releases lack this event.
        if any(event.event == "replica_recovered" for event in events):
            kinds.append("replica_recovered")
        events = [event for event in events if event.time_s > kill.start_time_s]
        ready_time_s = max(next((event.time_s for event in events if event.event == kind), math.inf) for kind in kinds)
        limit_s = kill.end_time_s + RECOVERY_LIMIT_S
        for outage in sorted(self.outages, key=lambda outage: outage.start_time_s):
            if (outage.fault.planners or outage.fault.trunk) and outage.overlaps(kill.end_time_s, limit_s):
                limit_s = max(limit_s, outage.end_time_s + RECOVERY_LIMIT_S)
        fault = AppliedFault("kill", kill.fault.target, kill.end_time_s, None, planners=(planner,))
        return Outage(fault, kill.end_time_s, min(ready_time_s, limit_s), frozenset(), frozenset(), frozenset())

    def _find_restart_time_s(self, process: str, fault: AppliedFault) -> float:
        """Return 0 if the end of `fault` did not restart `process`, because it failed or another kill lasted."""
        if any(
            other.action.startswith("kill")
            and process in (*other.nodes, *other.planners)
            and other.start_time_s < (fault.end_time_s or math.inf) < (other.end_time_s or math.inf)
            for other in self._history.faults
        ):
            return 0.0
        events = self._history.events.get(process, [])
        times_s = (event.time_s for event in events if event.event == "process_started")
        return next((time_s for time_s in times_s if time_s > fault.start_time_s), 0.0)


def _find_connected_sites(first_site: int, trunks: set[tuple[int, int]]) -> set[int]:
    sites = {first_site}
    while new_sites := {target for source, target in trunks if source in sites} - sites:
        sites |= new_sites
    return sites
