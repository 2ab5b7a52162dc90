"""Finds *partitioned* edges: they lack video because a parent in their own site is unreachable. Sans-I/O.

Neither node is lost: another site reaches both. So the plan feeds the edge over a trunk, until it reaches the parent.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from relaytree.controller.failure_detection.probe_router import ProbeState
from relaytree.controller.timing import PROBE_ROUND_INTERVAL_S
from relaytree.model.control_messages import ProbeOutcome

MAX_CHECK_COUNT = 16


class _Check(NamedTuple):
    start_time_s: float
    parent: int
    probe: ProbeState  # From the edge to the parent.
    witness_probes: list[ProbeState]  # From another site to both. The check for a return has none.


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
            if edge not in self._checks and (witness := self._choose_witness(edge)) is not None:
                witness_probes = [self._start_probe(witness, peer, now_s) for peer in (edge, parent)]
                self._checks[edge] = _Check(now_s, parent, self._start_probe(edge, parent, now_s), witness_probes)

    def evaluate_checks(self, now_s: float) -> None:
        for edge, (start_time_s, parent, probe, witness_probes) in list(self._checks.items()):
            witness_outcomes = {each.outcome for each in witness_probes}
            if probe.outcome == ProbeOutcome.SUCCESS:
                self.unreachable_parents.pop(edge, None)
            elif probe.outcome == ProbeOutcome.FAILURE and witness_outcomes == {ProbeOutcome.SUCCESS}:
                self.unreachable_parents[edge] = parent
            is_complete = all(each.is_complete for each in (probe, *witness_probes))
            if is_complete and now_s >= start_time_s + PROBE_ROUND_INTERVAL_S:
                del self._checks[edge]
