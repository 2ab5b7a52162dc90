"""Turns the nodes' measurements of slow links into delays that the plan allows for, and resources that it avoids."""

import math
from collections import Counter
from enum import StrEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.reports import NodeReport
from relaytree.planning.availability.confirmations import ConfirmationTimers, LinkKey
from relaytree.planning.availability.dead_links import DeadLinks
from relaytree.planning.result import DelayedPath
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.saved_state import SavedRetention, SavedState
from relaytree.planning.tables.state import NO_LINK, UNUSABLE

# Paths leave more than this unallocated, so a smaller excess cannot make a frame late.
MIN_EXCESS_MS = 50.0
# A link must be reported for this long, which is more than a replay or a busy moment lasts.
CONFIRMATION_TIME_S = 3.0
# The same for a shortage of capacity, whose shed streams wait for the epoch.
SHORTAGE_CONFIRMATION_TIME_S = 0.3
# The same for a sender whose children have moved to their other parents. They withdraw the report of a stall by then.
SENDER_CONFIRMATION_TIME_S = 1.5
# A link that the plan allows for is no longer reported, so its delay expires and is measured again. A resource that is
# slow again within the longest retention gets twice its previous one.
MIN_RETENTION_S, _MAX_RETENTION_S = 30.0, 960.0
# A probe that shows a heal ends the retention of a delay. If the delay returns within this time, load causes it.
_FALSE_HEAL_DURATION_S = 3 * CONFIRMATION_TIME_S
# A restored retention lasts until every node has reported whether its shortage continues.
_MIN_RESTORED_RETENTION_S = 2 * REPORT_INTERVAL_S
# If more than this share and this number of links are slow, the hosts are overloaded and moves cannot help.
_MAX_SLOW_FRACTION, _MIN_OVERLOAD_COUNT = 0.25, 8
# The same for the nodes and trunks that are short of capacity, as a share of the nodes.
_MAX_SHORT_FRACTION, _MIN_SHORT_COUNT = 0.05, 3
# A relay or a trunk is slow if this share of its busy links is.
_MAJORITY = 0.5


class Slowness(NamedTuple):
    nodes: frozenset[int] = frozenset()
    trunks: frozenset[tuple[int, int]] = frozenset()  # (source_site, target_site)


class ResourceKind(StrEnum):
    LINK = "link"  # From node `source` to node `target`.
    TRUNK = "trunk"  # From site `source` to site `target`.
    NODE = "node"  # Both indexes are the node's.


class SlowResource(NamedTuple):
    kind: ResourceKind
    source: int
    target: int


class _Retention(NamedTuple):
    duration_s: float
    expiry_s: float


def _replace_entry(sources_by_target: dict[int, set[int]], target: int, sources: set[int]) -> set[int]:
    """Store `sources` unless it is empty, and return the previous ones."""
    old_sources = sources_by_target.pop(target, set())
    if sources:
        sources_by_target[target] = sources
    return old_sources


class SlowLinks:
    """Writes `extra_delay_ms` of the links and `delay_ms` of the trunks."""

    def __init__(self, network: Network, saved_state: SavedState) -> None:
        self._network, self.dead_links = network, DeadLinks(network)
        self._trunk_delays_ms = network.trunks["delay_ms"].copy()
        self._excesses_ms: dict[int, dict[int, float]] = {}  # By target, then by source, until their confirmation.
        self._delay_timers = ConfirmationTimers(CONFIRMATION_TIME_S)
        # A lag gives no delay, because its queue would grow to any delay that the plan allowed for.
        self._lag_timers = ConfirmationTimers(SHORTAGE_CONFIRMATION_TIME_S)
        self._sender_timers = ConfirmationTimers(SENDER_CONFIRMATION_TIME_S)
        # A node that reports its own overload is the source and the target of a key. It reports that for some time
        # after one short event, and its children leave it by themselves.
        self._node_timers = ConfirmationTimers(CONFIRMATION_TIME_S)
        self._shortage_timers = self._lag_timers, self._sender_timers, self._node_timers
        self._lagging_sources: dict[int, set[int]] = {}  # By target, also after their confirmation.
        self._short_sources: dict[int, set[int]] = {}  # Those, and the ones that are only nearly full.
        self._shed_sources: dict[int, set[int]] = {}  # Those from which it has recently shed streams.
        self._widespread_end_s = -math.inf
        self._trunks = {trunk.sites for trunk in network.topology.trunks}
        self._extra_delays_ms = {
            SlowResource(ResourceKind(kind), source, target): delay_ms
            for kind, source, target, delay_ms in saved_state.slow_resources
            if kind != ResourceKind.TRUNK or (source, target) in self._trunks
        }
        self._written_delays_ms: dict[SlowResource, float] = {}
        self._retentions: dict[SlowResource, _Retention] = {}  # Also those that have expired recently.
        self._probe_results: dict[SlowResource, bool] = {}  # Until the next `start_timers`.
        self._heal_times_s: dict[SlowResource, float] = {}
        # After a false heal, a probe's success counts only once a probe has failed after this time, without the load.
        self._unloaded_times_s: dict[SlowResource, float] = {}
        self.slowness = Slowness()
        self.set_saved_retentions(saved_state.slow_retentions)

    @property
    def has_new_reports(self) -> bool:
        has_new_keys = any(timers.new_keys for timers in (self._delay_timers, *self._shortage_timers))
        return has_new_keys or self.dead_links.has_new_reports or bool(self._probe_results)

    def start_timers(self, now_s: float) -> None:
        """Start the confirmation time of each link that was first reported since the last call."""
        if self._lag_timers.new_keys or self._node_timers.new_keys:
            self._check_spread(now_s)
        for timers in (self._delay_timers, *self._shortage_timers, self.dead_links):
            timers.start_timers(now_s)
        if self._probe_results:
            self._end_healed_retentions(now_s)

    def find_delayed_paths(self) -> frozenset[DelayedPath]:
        return frozenset((each.kind.value, *each[1:]) for each, delay_ms in self._extra_delays_ms.items() if delay_ms)

    def record_probe_results(self, results: dict[DelayedPath, bool]) -> None:
        """Record whether the latest probe of each of `find_delayed_paths` had only the declared delay."""
        self._probe_results = {SlowResource(ResourceKind(key[0]), *key[1:]): each for key, each in results.items()}

    def _end_healed_retentions(self, now_s: float) -> None:
        results, self._probe_results = self._probe_results, {}
        for resource, is_fast in results.items():
            if resource not in self._extra_delays_ms or resource not in self._retentions:
                continue
            if is_fast and resource not in self._unloaded_times_s:
                self._retentions[resource] = self._retentions[resource]._replace(expiry_s=now_s)
                self._heal_times_s[resource] = now_s
            elif not is_fast and now_s >= self._unloaded_times_s.get(resource, math.inf):
                del self._unloaded_times_s[resource]

    def get_deadline_s(self) -> float | None:
        times_s = [self._delay_timers.get_deadline_s(), self._get_shortage_deadline_s()]
        times_s += [self._retentions[resource].expiry_s for resource in self._written_delays_ms]
        deadline_s = min(times_s + self.dead_links.list_deadlines_s())
        return None if deadline_s == math.inf else deadline_s

    def list_saved_rows(self) -> list[tuple[str, int, int, float]]:
        return [(*resource, delay_ms) for resource, delay_ms in self._extra_delays_ms.items()]

    def set_saved_retentions(self, rows: list[SavedRetention]) -> None:
        """Adopt the retentions of another planner. They take effect in the next `update_delays`."""
        self.saved_retentions, self._are_retentions_stale = rows, True

    def record_report(self, report: NodeReport) -> None:
        """An overloaded node cannot measure its sources."""
        self.dead_links.record_report(report)
        target = report.node
        lagging_sources = {target} if report.is_overloaded else self._select_sources(report.lagging_sources, target)
        if (old_sources := _replace_entry(self._lagging_sources, target, lagging_sources)) != lagging_sources:
            for timers in self._shortage_timers:
                timers.cancel_timers((source, target) for source in old_sources - lagging_sources)
            timers = self._node_timers if report.is_overloaded else self._lag_timers
            timers.new_keys.update((source, target) for source in lagging_sources - old_sources)
        short_sources = lagging_sources | self._select_sources(report.short_sources, target)
        _replace_entry(self._short_sources, target, short_sources)
        _replace_entry(self._shed_sources, target, set(report.shed_sources))
        for source in report.shed_sources:
            self._sender_timers.transfer_timer((source, target), self._lag_timers)
        if report.slow_sources_ms or target in self._excesses_ms:
            self._record_delays(target, {} if report.is_overloaded else report.slow_sources_ms, lagging_sources)

    def update_delays(self, now_s: float, unix_time_offset_s: float) -> NDArray[np.intp] | None:
        """Return the channels whose links became slower or faster, or None if no delay changed."""
        if self._are_retentions_stale:
            self._restore_retentions(now_s, unix_time_offset_s)
        old_retentions = dict(self._retentions)
        reported_count = sum(map(len, (self._delay_timers, *self._shortage_timers)))
        resources = dict.fromkeys(self._confirm_shortages(now_s), 0.0)
        self._delay_timers.cancel_timers(keys := self._delay_timers.list_due_keys(now_s))
        excesses_ms = {(source, target): self._excesses_ms[target].pop(source) for source, target in keys}
        if excesses_ms and not self._are_hosts_overloaded(reported_count):
            resources |= self._attribute_delays(excesses_ms)
        resources = dict.fromkeys(self._select_dead_link_targets(now_s), 0.0) | resources
        for resource, excess_ms in resources.items():
            self._extra_delays_ms[resource] = self._extra_delays_ms.get(resource, 0.0) + excess_ms
            self._start_retention(resource, now_s)
            if now_s < self._heal_times_s.pop(resource, -math.inf) + _FALSE_HEAL_DURATION_S:
                self._unloaded_times_s[resource] = now_s + CONFIRMATION_TIME_S
        self._expire_delays(now_s)
        if self._retentions != old_retentions:
            self.saved_retentions = [
                (*resource, duration_s, expiry_s + unix_time_offset_s)
                for resource, (duration_s, expiry_s) in self._retentions.items()
            ]
        return None if self._extra_delays_ms == self._written_delays_ms else self._write_delays()

    def _record_delays(self, target: int, delays_ms: dict[int, float], lagging_sources: set[int]) -> None:
        state, excesses_ms = self._network.state, {}
        if sources := sorted(self._select_sources(tuple(delays_ms), target) - lagging_sources - {target}):
            planned_delays_ms = self._network.compute_hop_delays_ms(state.links[state.link_indexes[sources, target]])
            for source, planned_delay_ms in zip(sources, planned_delays_ms.tolist(), strict=True):
                if MIN_EXCESS_MS < (excess_ms := delays_ms[source] - planned_delay_ms) < math.inf:
                    excesses_ms[source] = excess_ms
        old_sources = self._excesses_ms.pop(target, {}).keys()
        if excesses_ms:
            self._excesses_ms[target] = excesses_ms
        self._delay_timers.cancel_timers((source, target) for source in old_sources - excesses_ms)
        self._delay_timers.new_keys.update((source, target) for source in excesses_ms.keys() - old_sources)

    def _select_sources(self, sources: tuple[int, ...], target: int) -> set[int]:
        state = self._network.state
        nodes = (source for source in sources if 0 <= source < len(state.nodes))
        return {source for source in nodes if source == target or state.link_indexes[source, target] != NO_LINK}

    def _get_shortage_deadline_s(self) -> float:
        return max(min(timers.get_deadline_s() for timers in self._shortage_timers), self._widespread_end_s)

    def _confirm_shortages(self, now_s: float) -> list[SlowResource]:
        """Return the resources that the due reports of lags and overloads make the plan avoid."""
        if self._get_shortage_deadline_s() <= now_s:
            self._check_spread(now_s)
        if self._get_shortage_deadline_s() > now_s:
            return []
        causes, is_edge = self._attribute_shortages(self._lagging_sources), self._network.state.nodes["is_edge"]
        # The standby plane avoids every edge but not every trunk, so an edge's drain is urgent only after shedding.
        for source, target in self._lag_timers.list_due_keys(now_s):
            is_sender = causes.get((source, target)) == (ResourceKind.NODE, source, source) and is_edge[source]
            if is_sender and source not in self._shed_sources.get(target, ()):
                self._lag_timers.transfer_timer((source, target), self._sender_timers)
        keys = [key for timers in self._shortage_timers for key in timers.list_due_keys(now_s)]
        for timers in self._shortage_timers:
            timers.cancel_timers(keys)
        return self._select_short_resources([causes[key] for key in keys if key in causes])

    def _can_avoid_further_node(self, avoided_count: int) -> bool:
        """Each drained relay adds load to the others, which would then be drained one after another."""
        return avoided_count < max(_MAX_SHORT_FRACTION * len(self._network.state.nodes), _MIN_SHORT_COUNT - 1)

    def _select_dead_link_targets(self, now_s: float) -> list[SlowResource]:
        """They count as slow, so that other edges of their sites receive from the trunk."""
        avoided_nodes, resources = set(self.slowness.nodes), []
        for node in self.dead_links.confirm_targets(now_s):
            if node in avoided_nodes or self._can_avoid_further_node(len(avoided_nodes)):
                avoided_nodes.add(node)
                resources.append(SlowResource(ResourceKind.NODE, node, node))
        return resources

    def _select_short_resources(self, causes: list[SlowResource]) -> list[SlowResource]:
        kinds = {ResourceKind.TRUNK}
        if self._can_avoid_further_node(len(self.slowness.nodes)):
            kinds.add(ResourceKind.NODE)
        resources = [cause for cause in causes if cause.kind in kinds]
        # A trunk loses capacity in both directions, and the cheapest way around one is often the other.
        return resources + [
            SlowResource(kind, target, source)
            for kind, source, target in resources
            if kind is ResourceKind.TRUNK and (target, source) in self._trunks
        ]

    def _check_spread(self, now_s: float) -> None:
        """Postpone the confirmation of all shortages if they are widespread. A move would only cause another."""
        node_count = len(self._network.state.nodes)
        max_count = max(_MAX_SHORT_FRACTION * node_count, min(_MIN_SHORT_COUNT, node_count / 2))
        if self._has_disjoint_shortages(max_count) or self._count_causes() > max_count:
            self._widespread_end_s = now_s + CONFIRMATION_TIME_S

    def _has_disjoint_shortages(self, max_count: float) -> bool:
        """Return whether over `max_count` short links share no node and no trunk, and so have different causes."""
        nodes, resources, count = self._network.topology.nodes, set[int | frozenset[int]](), 0
        for target, sources in self._short_sources.items():
            for source in sources:
                sites = frozenset((nodes[source].site, nodes[target].site))
                if resources.isdisjoint(
                    link_resources := (source, target, sites) if len(sites) > 1 else (source, target)
                ):
                    resources.update(link_resources)
                    if (count := count + 1) > max_count:
                        return True
                    break
        return False

    def _count_causes(self) -> int:
        """The two directions of a trunk are one cause."""
        causes = self._attribute_shortages(self._short_sources).values()
        return len({(kind, frozenset(ends)) for kind, *ends in causes})

    def _attribute_shortages(self, sources_by_target: dict[int, set[int]]) -> dict[LinkKey, SlowResource]:
        """A node that is short of capacity explains the lag of every link from it and to it.

        Its own parents look like slow senders too, so of two suspected ends, the one with more lagging links is short.
        """
        keys = [(source, target) for target, sources in sources_by_target.items() for source in sorted(sources)]
        causes = self._attribute_lags([(source, target) for source, target in keys if source != target])
        known_nodes = {source for source, target in keys if source == target} | self.slowness.nodes
        nodes = known_nodes | {cause.source for cause in causes.values() if cause.kind is ResourceKind.NODE}
        link_counts = Counter(node for key in keys for node in key)
        for source, target in keys:
            if suspects := [node for node in (target, source) if node in nodes]:
                node = max(suspects, key=lambda node: math.inf if node in known_nodes else link_counts[node])
                causes[source, target] = SlowResource(ResourceKind.NODE, node, node)
        return causes

    def _attribute_lags(self, keys: list[LinkKey]) -> dict[LinkKey, SlowResource]:
        """Attribute each lagging link to its sender or its trunk, whichever has the larger share of lagging traffic.

        Connections share a bottleneck equally, so its thin links do not lag. One sender is a likelier cause than
        several trunks. No route avoids an origin, so its only lagging trunk is tried first.
        """
        state, links = self._network.state, self._network.links
        rows = np.array([state.link_indexes[key] for key in keys], np.intp)
        rates_kbps = links["rate_kbps"] + 1  # A backup link has no planned rate.
        sender_shares, hop_shares = (
            np.bincount(groups[rows], rates_kbps[rows])[groups[rows]] / np.bincount(groups, rates_kbps)[groups[rows]]
            for groups in (links["source"], links["hop"])
        )
        hop_counts = Counter(source for source, _ in set(links[["source", "hop"]][rows].tolist()))
        causes = {}
        for (source, target), sender_share, hop_share in zip(keys, sender_shares, hop_shares, strict=True):
            sites = int(state.nodes["site"][source]), int(state.nodes["site"][target])
            trunk, sender = SlowResource(ResourceKind.TRUNK, *sites), SlowResource(ResourceKind.NODE, source, source)
            min_hop_share = max(sender_share, _MAJORITY / 2) if state.nodes["is_edge"][source] else 0.0
            is_trunk_short = sites[0] != sites[1] and hop_share >= min_hop_share
            is_trunk_short &= hop_counts[source] == 1 or sender_share < _MAJORITY
            if trunk in self._extra_delays_ms or (is_trunk_short and sender not in self._extra_delays_ms):
                causes[source, target] = trunk
            elif sender in self._extra_delays_ms or sender_share >= _MAJORITY / 2:
                causes[source, target] = sender
            else:
                causes[source, target] = SlowResource(ResourceKind.LINK, source, target)
        return causes

    def _are_hosts_overloaded(self, reported_count: int) -> bool:
        busy_count = int(np.count_nonzero(self._network.links["branch_count"]))
        return reported_count > max(_MAX_SLOW_FRACTION * busy_count, _MIN_OVERLOAD_COUNT)

    def _start_retention(self, resource: SlowResource, now_s: float) -> None:
        duration_s, expiry_s = self._retentions.get(resource, (MIN_RETENTION_S, math.inf))
        if expiry_s <= now_s:
            duration_s = min(2 * duration_s, _MAX_RETENTION_S)
        self._retentions[resource] = _Retention(duration_s, now_s + duration_s)

    def _restore_retentions(self, now_s: float, unix_time_offset_s: float) -> None:
        """The wall clocks of two planners can differ, so at most `duration_s` remains of a retention."""
        self._retentions, self._are_retentions_stale = {}, False
        for kind, source, target, duration_s, unix_expiry_s in self.saved_retentions:
            resource = SlowResource(ResourceKind(kind), source, target)
            remaining_s = unix_expiry_s - unix_time_offset_s - now_s
            if resource in self._extra_delays_ms:
                remaining_s = min(max(remaining_s, _MIN_RESTORED_RETENTION_S), duration_s)
            else:
                remaining_s = min(remaining_s, 0.0)
            self._retentions[resource] = _Retention(duration_s, now_s + remaining_s)

    def _expire_delays(self, now_s: float) -> None:
        for resource in self._extra_delays_ms.keys() - self._retentions:  # Saved by an earlier release.
            self._start_retention(resource, now_s)
        if expired_resources := {each for each in self._extra_delays_ms if self._retentions[each].expiry_s <= now_s}:
            for resource in expired_resources & self._find_lagging_resources():  # A lasting report is confirmed once.
                self._retentions[resource] = self._retentions[resource]._replace(expiry_s=now_s + MIN_RETENTION_S)
        for resource, retention in list(self._retentions.items()):
            if retention.expiry_s <= now_s:
                self._extra_delays_ms.pop(resource, None)
                self._unloaded_times_s.pop(resource, None)
            if retention.expiry_s + _MAX_RETENTION_S <= now_s:
                del self._retentions[resource]
                self._heal_times_s.pop(resource, None)

    def _find_lagging_resources(self) -> set[SlowResource]:
        """A lost node cannot withdraw its report, so that does not count."""
        ranks = self._network.state.nodes["rank"]
        sources_by_target = {
            target: self._select_sources(tuple(sources), target)
            for target, sources in self._lagging_sources.items()
            if ranks[target] != UNUSABLE
        }
        return set(self._attribute_shortages(sources_by_target).values())

    def _attribute_delays(self, excesses_ms: dict[LinkKey, float]) -> dict[SlowResource, float]:
        """Attribute each confirmed link's excess to its sender, its trunk or itself."""
        state, links = self._network.state, self._network.links
        # The links of one sender or trunk are confirmed one after another, so the earlier ones count too.
        keys = [*excesses_ms, *self._select_pairs(self._extra_delays_ms, ResourceKind.LINK)]
        is_slow = np.zeros(len(links), np.bool_)
        is_slow[state.link_indexes[tuple(np.array(keys).T)]], is_slow[NO_LINK] = True, False
        slow_links, busy_links = links[is_slow], links[is_slow | (links["branch_count"] > 0)]

        def find_majorities(field: str, count: int, min_slow_count: int) -> NDArray[np.bool_]:
            slow_counts, busy_counts = (np.bincount(rows[field], minlength=count) for rows in (slow_links, busy_links))
            return np.asarray(slow_counts >= np.maximum(_MAJORITY * busy_counts, min_slow_count))

        is_sender_slow = find_majorities("source", len(state.nodes), min_slow_count=2)
        is_hop_slow = find_majorities("hop", len(state.hops), min_slow_count=1)
        samples_ms: dict[SlowResource, list[float]] = {}
        for (source, target), excess_ms in excesses_ms.items():
            sites = int(state.nodes["site"][source]), int(state.nodes["site"][target])
            is_relay_slow = is_sender_slow[source] and state.nodes["is_edge"][source]
            if is_sender_slow[source]:
                samples_ms[SlowResource(ResourceKind.NODE, source, source)] = [0.0]
            if sites[0] != sites[1] and is_hop_slow[state.hop_indexes[sites]] and not is_relay_slow:
                samples_ms.setdefault(SlowResource(ResourceKind.TRUNK, *sites), []).append(excess_ms)
            else:
                samples_ms[SlowResource(ResourceKind.LINK, source, target)] = [excess_ms]
        return {resource: float(np.median(values_ms)) for resource, values_ms in samples_ms.items()}

    def _write_delays(self) -> NDArray[np.intp]:
        network, state, delays_ms = self._network, self._network.state, self._extra_delays_ms
        links, trunks = network.links, network.trunks
        links["extra_delay_ms"], trunks["delay_ms"], state.nodes["has_slow_link"] = 0, self._trunk_delays_ms, False
        for (kind, source, target), delay_ms in delays_ms.items():
            if kind is ResourceKind.TRUNK:
                trunks["delay_ms"][state.hop_indexes[source, target]] += delay_ms
            elif kind is ResourceKind.LINK:
                # A link that was confirmed before its trunk has measured the same delay.
                trunk = SlowResource(ResourceKind.TRUNK, *state.nodes["site"][[source, target]].tolist())
                link_delay_ms = max(0.0, delay_ms - delays_ms.get(trunk, 0.0))
                links["extra_delay_ms"][state.link_indexes[source, target]] = link_delay_ms
                state.nodes["has_slow_link"][source] = True
        links["extra_delay_ms"][NO_LINK] = 0
        slow_nodes = frozenset(node for node, _ in self._select_pairs(delays_ms, ResourceKind.NODE))
        self.slowness = Slowness(slow_nodes, frozenset(self._select_pairs(delays_ms, ResourceKind.TRUNK)))
        changes, self._written_delays_ms = dict(delays_ms.items() ^ self._written_delays_ms.items()), dict(delays_ms)
        sources = [source for source, _ in self._select_pairs(changes, ResourceKind.LINK)]
        trunk_indexes = [state.hop_indexes[sites] for sites in self._select_pairs(changes, ResourceKind.TRUNK)]
        return network.find_channels_on(np.array(sources, np.intp), np.array(trunk_indexes, np.intp))

    @staticmethod
    def _select_pairs(resources: dict[SlowResource, float], kind: ResourceKind) -> list[tuple[int, int]]:
        return [(resource.source, resource.target) for resource in resources if resource.kind is kind]
