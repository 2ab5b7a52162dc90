"""Finds the *dead* links between sites: the target's probes fail, although the source and the trunk work. Sans-I/O.

A starved machine fails a probe too, so a verdict takes two. To leave time for the repair, they overlap.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from relaytree.controller.failure_detection.probe_router import ProbeState
from relaytree.controller.timing import DATA_PROBE_TIMEOUT_S, PROBE_ROUND_INTERVAL_S, SCAN_INTERVAL_S
from relaytree.model.control_messages import ProbeOutcome


@dataclass
class _Check:
    probe: ProbeState  # From the target to the source.
    trunk_probe: ProbeState  # Between two other nodes of their sites.
    ping: ProbeState  # Of the source.
    second_probe: ProbeState | None = None

    @property
    def is_dead_link_possible(self) -> bool:
        probes = filter(None, (self.probe, self.second_probe))
        return all(not each.is_complete or each.outcome == ProbeOutcome.FAILURE for each in probes) and all(
            not each.is_complete or each.outcome == ProbeOutcome.SUCCESS for each in (self.trunk_probe, self.ping)
        )

    def is_second_probe_due(self, now_s: float) -> bool:
        is_overdue = now_s >= self.probe.start_time_s + PROBE_ROUND_INTERVAL_S
        return is_overdue and self.second_probe is None and self.ping.is_complete

    def is_verdict_due(self, now_s: float) -> bool:
        """`trunk_probe` has measured how long the second probe would take to succeed."""
        if self.second_probe is None or not (self.probe.is_complete and self.trunk_probe.is_complete):
            return False
        timeout_s = max(self.trunk_probe.duration_s, DATA_PROBE_TIMEOUT_S) + SCAN_INTERVAL_S
        return self.second_probe.is_complete or now_s >= self.second_probe.start_time_s + timeout_s


class LinkFailures:
    def __init__(self, start_probe: Callable[[int, int, float], ProbeState]) -> None:
        self.dead_links: frozenset[tuple[int, int]] = frozenset()  # As (source, target).
        self._start_probe = start_probe
        self._checks: dict[tuple[int, int], _Check] = {}

    def start_check(self, source: int, probe: ProbeState, trunk_probe: ProbeState, ping: ProbeState) -> None:
        """Take the probes that a probe round has started for the link from `source` to `probe.node`."""
        if (link := (source, probe.node)) not in self.dead_links:
            self._checks.setdefault(link, _Check(probe, trunk_probe, ping))

    def evaluate_checks(self, suspicions: Mapping[int, Sequence[int]], now_s: float) -> None:
        """`suspicions` are sources by target. A link is dead until its suspicion ends."""
        self.dead_links = frozenset(link for link in self.dead_links if link[0] in suspicions.get(link[1], ()))
        for (source, target), check in list(self._checks.items()):
            if source not in suspicions.get(target, ()) or not check.is_dead_link_possible:
                del self._checks[source, target]
            elif check.is_verdict_due(now_s):
                del self._checks[source, target]
                self.dead_links |= {(source, target)}
            elif check.is_second_probe_due(now_s):
                check.second_probe = self._start_probe(target, source, now_s)
