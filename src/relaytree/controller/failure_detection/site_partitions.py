"""Finds *partitioned* edges: they lack video because a parent in their own site is unreachable. Sans-I/O.

Neither node is lost: another site reaches both. So the plan feeds the edge over a trunk, until it reaches the parent.
A starved machine fails a probe too, so a verdict takes two attempts. To leave time for the repair, they overlap, and
start while the edge still asks its other parents.
"""

import math
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from relaytree.controller.failure_detection.probe_router import ProbeState
from relaytree.controller.timing import PROBE_ROUND_INTERVAL_S, SCAN_INTERVAL_S
from relaytree.model.control_messages import ProbeOutcome

MAX_CHECK_COUNT = 16
# It applies once half of `MAX_CHECK_COUNT` checks indicate a partition, which a general overload does not cause.
MAX_PARTITION_CHECK_COUNT = 128


class _Attempt(NamedTuple):
    probe: ProbeState  # From the edge to the parent.
    witness_probes: list[ProbeState]  # From another site to both. The check for a return has none.

    @property
    def is_complete(self) -> bool:
        return all(each.is_complete for each in (self.probe, *self.witness_probes))

    @property
    def is_partition_indicated(self) -> bool:
        are_both_reached = {each.outcome for each in self.witness_probes} == {ProbeOutcome.SUCCESS}
        return are_both_reached and self.probe.outcome != ProbeOutcome.SUCCESS

    @property
    def is_partition_possible(self) -> bool:
        return (
            bool(self.witness_probes)
            and (not self.probe.is_complete or self.probe.outcome == ProbeOutcome.FAILURE)
            and all(not each.is_complete or each.outcome == ProbeOutcome.SUCCESS for each in self.witness_probes)
        )


@dataclass
class _Check:
    start_time_s: float
    parent: int
    attempts: list[_Attempt]
    was_blocked: bool = False  # At any time during the check.
    verdict_time_s: float = math.inf  # Unless the edge's second probe succeeds before it.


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
        """`suspicions` are (edge, parent) pairs of one site, the most urgent first."""
        for edge, parent in list(self.unreachable_parents.items()):
            if not (self._is_in_service(edge) and self._is_in_service(parent)):
                del self.unreachable_parents[edge]
                self._checks.pop(edge, None)
            elif edge not in self._checks:
                self._checks[edge] = _Check(now_s, parent, [_Attempt(self._start_probe(edge, parent, now_s), [])])
        indication_count = sum(check.attempts[0].is_partition_indicated for check in self._checks.values())
        max_count = MAX_PARTITION_CHECK_COUNT if 2 * indication_count >= MAX_CHECK_COUNT else MAX_CHECK_COUNT
        for edge, parent in suspicions:
            if len(self._checks) >= max_count + len(self.unreachable_parents):
                break
            if edge not in self._checks and (attempt := self._start_attempt(edge, parent, now_s)):
                self._checks[edge] = _Check(now_s, parent, [attempt])

    def _start_attempt(self, edge: int, parent: int, now_s: float) -> _Attempt | None:
        if (witness := self._choose_witness(edge)) is None:
            return None
        witness_probes = [self._start_probe(witness, peer, now_s) for peer in (edge, parent)]
        return _Attempt(self._start_probe(edge, parent, now_s), witness_probes)

    def evaluate_checks(self, blocked_edges: Container[int], now_s: float) -> None:
        """Only `blocked_edges`, which have viewers of a channel that no parent has admitted, become partitioned."""
        for edge, check in list(self._checks.items()):
            attempts = check.attempts
            check.was_blocked |= edge in blocked_edges
            if attempts[0].probe.outcome == ProbeOutcome.SUCCESS:
                self.unreachable_parents.pop(edge, None)
            if now_s < check.start_time_s + PROBE_ROUND_INTERVAL_S:
                continue
            if not all(each.is_partition_possible for each in attempts):
                if attempts[0].is_complete:
                    del self._checks[edge]
            elif len(attempts) == 1:
                if attempt := self._start_attempt(edge, check.parent, now_s):
                    attempts.append(attempt)
                else:
                    del self._checks[edge]
            elif now_s >= check.verdict_time_s:
                if check.was_blocked:
                    self.unreachable_parents[edge] = check.parent
                del self._checks[edge]
            elif attempts[0].is_complete and attempts[1].is_partition_indicated:
                check.verdict_time_s = min(check.verdict_time_s, now_s + SCAN_INTERVAL_S)
