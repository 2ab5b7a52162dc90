"""Finds *partitioned* edges: they lack video because a parent in their own site is unreachable. Sans-I/O.

Neither node is lost: another site reaches both. So the plan feeds the edge over a trunk, until it reaches the parent.
A starved machine fails a probe too, so the three probes are repeated together before the verdict.
"""

import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

from relaytree.controller.failure_detection.probe_router import ProbeState
from relaytree.controller.timing import PROBE_ROUND_INTERVAL_S, SCAN_INTERVAL_S
from relaytree.model.control_messages import ProbeOutcome

MAX_CHECK_COUNT = 16


class _Check(NamedTuple):
    start_time_s: float
    parent: int
    probe: ProbeState  # From the edge to the parent.
    witness_probes: list[ProbeState]  # From another site to both. The check for a return has none.
    is_repetition: bool = False
    verdict_time_s: float = math.inf  # Of a repetition whose witness probes have succeeded, unless `probe` does too.


class SitePartitions:
    def __init__(
        self,
        start_probe: Callable[[int, int, float], ProbeState],
        choose_witness: Callable[[int], int | None],
        is_in_service: Callable[[int], bool],
    ) -> None:
        self.unreachable_parents: dict[int, int] = {}  # By partitioned edge.
        self._start_probe, self._choose_witness, self._is_in_service = start_probe, choose_witness, is_in_service
        self._checks: dict[int, _Check] = {}  # By edge.

    def clear_verdicts(self) -> None:
        self.unreachable_parents.clear()
        self._checks.clear()

    def start_checks(self, suspicions: Iterable[tuple[int, int]], now_s: float) -> None:
        """`suspicions` are (edge, parent) pairs of one site, whose edge has a blocked channel."""
        for edge, parent in list(self.unreachable_parents.items()):
            if not (self._is_in_service(edge) and self._is_in_service(parent)):
                del self.unreachable_parents[edge]
                self._checks.pop(edge, None)
            elif edge not in self._checks:
                self._checks[edge] = _Check(now_s, parent, self._start_probe(edge, parent, now_s), [])
        for edge, parent in suspicions:
            if len(self._checks) >= MAX_CHECK_COUNT + len(self.unreachable_parents):
                break
            if edge not in self._checks:
                self._start_check(edge, parent, now_s, is_repetition=False)

    def _start_check(self, edge: int, parent: int, now_s: float, is_repetition: bool) -> None:
        if (witness := self._choose_witness(edge)) is not None:
            probes = [self._start_probe(witness, peer, now_s) for peer in (edge, parent)]
            self._checks[edge] = _Check(now_s, parent, self._start_probe(edge, parent, now_s), probes, is_repetition)

    def evaluate_checks(self, now_s: float) -> None:
        for edge, check in list(self._checks.items()):
            probe, witness_probes = check.probe, check.witness_probes
            are_both_reached = {each.outcome for each in witness_probes} == {ProbeOutcome.SUCCESS}
            is_complete = all(each.is_complete for each in (probe, *witness_probes))
            is_waiting = are_both_reached and check.is_repetition and probe.outcome != ProbeOutcome.SUCCESS
            if is_complete and now_s >= check.start_time_s + PROBE_ROUND_INTERVAL_S and not is_waiting:
                del self._checks[edge]
            if probe.outcome == ProbeOutcome.SUCCESS:
                self.unreachable_parents.pop(edge, None)
            elif is_waiting and now_s >= check.verdict_time_s:
                self.unreachable_parents[edge] = check.parent
                del self._checks[edge]
            elif is_waiting:
                self._checks[edge] = check._replace(verdict_time_s=min(check.verdict_time_s, now_s + SCAN_INTERVAL_S))
            elif are_both_reached and probe.outcome == ProbeOutcome.FAILURE:
                self._start_check(edge, check.parent, now_s, is_repetition=True)
