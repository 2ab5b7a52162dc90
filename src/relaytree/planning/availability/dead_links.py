"""Finds *dead* links: an edge cannot reach a parent in another site, although no node or trunk is lost."""

import math

from relaytree.model.reports import NodeReport
from relaytree.planning.tables.network import Network

# Exceeds the time for a verdict on the parent or the trunk. A link that probes have shown to be dead does not wait.
_CONFIRMATION_TIME_S = 3.0
_RENEWAL_INTERVAL_S = 15.0


class DeadLinks:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._lost_nodes: frozenset[int] = frozenset()
        self._deadlines_s: dict[int, dict[int, float]] = {}  # By target, then by source. -inf: not started.
        self._probed_links: frozenset[tuple[int, int]] = frozenset()

    @property
    def has_new_reports(self) -> bool:
        return -math.inf in self.list_deadlines_s()

    def list_deadlines_s(self) -> list[float]:
        return [deadline_s for deadlines_s in self._deadlines_s.values() for deadline_s in deadlines_s.values()]

    def record_report(self, report: NodeReport) -> None:
        self._set_sources(report.node, report.suspected_sources)

    def record_verdicts(self, lost_nodes: frozenset[int]) -> None:
        """Discard the suspicions that `lost_nodes` or an unusable trunk explain."""
        self._lost_nodes = lost_nodes
        for target, deadlines_s in list(self._deadlines_s.items()):
            self._set_sources(target, list(deadlines_s))

    def set_probed_links(self, links: frozenset[tuple[int, int]]) -> None:
        """Replace the (source, target) links that the failure detector has found dead."""
        for source, target in links - self._probed_links:
            if source in self._deadlines_s.get(target, ()):
                self._deadlines_s[target][source] = -math.inf
        self._probed_links = links

    def start_timers(self, now_s: float) -> None:
        for target, deadlines_s in self._deadlines_s.items():
            for source in [source for source, deadline_s in deadlines_s.items() if deadline_s == -math.inf]:
                deadlines_s[source] = now_s if (source, target) in self._probed_links else now_s + _CONFIRMATION_TIME_S

    def confirm_targets(self, now_s: float) -> list[int]:
        """Return the target of each dead link whose confirmation or renewal is due."""
        targets = []
        for target, deadlines_s in self._deadlines_s.items():
            if due_sources := [source for source, deadline_s in deadlines_s.items() if -math.inf < deadline_s <= now_s]:
                deadlines_s.update(dict.fromkeys(due_sources, now_s + _RENEWAL_INTERVAL_S))
                if not self._deadlines_s.keys() >= set(due_sources):  # Such a source is the likelier cause.
                    targets.append(target)
        return targets

    def _set_sources(self, target: int, suspected_sources: list[int]) -> None:
        old_deadlines_s = self._deadlines_s.pop(target, {})
        if sources := [source for source in suspected_sources if self._lacks_verdict(source, target)]:
            self._deadlines_s[target] = {source: old_deadlines_s.get(source, -math.inf) for source in sources}

    def _lacks_verdict(self, source: int, target: int) -> bool:
        state = self._network.state
        if not 0 <= source < len(state.nodes) or self._lost_nodes & {source, target}:
            return False
        hop = state.hop_indexes[state.nodes["site"][source], state.nodes["site"][target]]
        is_trunk_usable = hop < len(self._network.trunks) and state.hops["is_usable"][hop]
        return bool(is_trunk_usable and not self._network.is_node_removed[[source, target]].any())
