"""Tests the origins that stand by, and the trunks that a switchover will use, because no child would suspect them.

The results delay a change of origin or start a probe round, but make nothing lost. Sans-I/O.
"""

import math
from collections.abc import Callable, Iterable, Set
from typing import Generic, TypeVar

from relaytree.controller.failure_detection.probe_router import ProbeState
from relaytree.controller.failure_detection.timeout_scales import SitePair
from relaytree.controller.timing import PING_TIMEOUT_S, SCAN_INTERVAL_S
from relaytree.model.control_messages import ProbeOutcome
from relaytree.model.origin_assignment import SuccessorStatus

MAX_PROBES_PER_SCAN = 10

_Target = TypeVar("_Target")


class _RepeatedProbe:
    def __init__(self) -> None:
        self.probe: ProbeState | None = None  # The running one.
        self.start_time_s = -math.inf
        self.is_passing: bool | None = None  # None before the first result.
        self.has_timed_out = False  # The latest complete probe had no answer.
        self.duration_s = 0.0  # Of the latest answered probe.

    def update_result(self, passing_outcomes: Set[ProbeOutcome], now_s: float) -> None:
        """A probe that takes `PING_TIMEOUT_S` longer than the previous one counts as failed until its answer."""
        if self.probe is None:
            return
        if self.probe.is_complete:
            self.has_timed_out = self.probe.outcome == ProbeOutcome.NO_ANSWER
            self.is_passing, self.probe = self.probe.outcome in passing_outcomes, None
            if self.is_passing:
                self.duration_s = now_s - self.start_time_s
        elif now_s > self.start_time_s + self.duration_s + PING_TIMEOUT_S:
            self.is_passing = False


class _ProbeSet(Generic[_Target]):
    def __init__(
        self, start_probe: Callable[[_Target, float], ProbeState | None], passing_outcomes: Set[ProbeOutcome]
    ) -> None:
        self._start_probe, self._passing_outcomes = start_probe, passing_outcomes
        self._probes: dict[_Target, _RepeatedProbe] = {}
        self._scan_end_s, self._remaining_count = -math.inf, 0

    def advance_probes(self, targets: Set[_Target], now_s: float) -> None:
        probes = self._probes = {target: self._probes.get(target) or _RepeatedProbe() for target in targets}
        if now_s >= self._scan_end_s:
            self._scan_end_s, self._remaining_count = now_s + SCAN_INTERVAL_S, MAX_PROBES_PER_SCAN
        for target, each in sorted(probes.items(), key=lambda item: item[1].start_time_s):
            each.update_result(self._passing_outcomes, now_s)
            if each.probe is None and now_s >= each.start_time_s + SCAN_INTERVAL_S and self._remaining_count:
                each.probe, each.start_time_s = self._start_probe(target, now_s), now_s
                self._remaining_count -= 1
                if each.probe is None:
                    each.is_passing = False

    def select_targets(self, is_passing: bool) -> frozenset[_Target]:
        return frozenset(target for target, each in self._probes.items() if each.is_passing == is_passing)

    def get_duration_s(self, target: _Target) -> float:
        return self._probes[target].duration_s if target in self._probes else 0.0

    def list_silent_targets(self) -> list[_Target]:
        return [target for target, each in self._probes.items() if each.has_timed_out]


class SuccessorChecks:
    def __init__(
        self,
        start_ping: Callable[[int, float], ProbeState],
        start_trunk_probe: Callable[[SitePair, float], ProbeState | None],
    ) -> None:
        self.origins: Set[int] = frozenset()  # Of the channels with a `backup_origin`.
        self._pings = _ProbeSet[int](start_ping, {ProbeOutcome.SUCCESS, ProbeOutcome.FAILURE})
        self._trunk_probes = _ProbeSet[SitePair](start_trunk_probe, {ProbeOutcome.SUCCESS})

    def check_successors(self, trunks: Set[SitePair], now_s: float) -> SuccessorStatus:
        """Advance the probes of the origins and of `trunks`, and return their latest results."""
        self._pings.advance_probes(self.origins, now_s)
        self._trunk_probes.advance_probes(trunks, now_s)
        return SuccessorStatus(self._pings.select_targets(False), self._trunk_probes.select_targets(True))

    def compute_report_lead_s(self, origin: int, other_origins: Iterable[int]) -> float:
        """Return how much sooner a report of `origin` reaches the leader than one of `other_origins`."""
        round_trip_s = self._pings.get_duration_s(origin)
        return (max(map(self._pings.get_duration_s, other_origins), default=round_trip_s) - round_trip_s) / 2

    def list_silent_origins(self) -> list[int]:
        return self._pings.list_silent_targets()

    def clear_results(self, now_s: float) -> None:
        self._pings.advance_probes(set(), now_s)
        self._trunk_probes.advance_probes(set(), now_s)
