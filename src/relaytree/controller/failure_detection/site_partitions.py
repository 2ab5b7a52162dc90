"""Finds *partitioned* edges: they lack video because a parent in their own site is unreachable. Sans-I/O.

Neither node is lost: another site reaches both. So the plan feeds the edge over a trunk, until it reaches the parent.
A starved machine fails a probe too, so a verdict takes two attempts. To leave time for the repair, they overlap, and
start while the edge still asks its other parents. One attempt suffices if another edge's verdict names that parent.
"""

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

    def is_verdict_due(self, is_corroborated: bool, now_s: float) -> bool:
        """The edge's pending probe has until `SCAN_INTERVAL_S` after the other results to succeed."""
        first_attempt, attempt = self.attempts[0], self.attempts[0 if is_corroborated else -1]
        if not (is_corroborated or (len(self.attempts) > 1 and first_attempt.is_complete)):
            return False
        probes = (first_attempt.probe, *attempt.witness_probes)
        end_time_s = max(attempt.probe.start_time_s, *(each.start_time_s + each.duration_s for each in probes))
        return attempt.is_partition_indicated and now_s >= end_time_s + SCAN_INTERVAL_S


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

    def _start_attempt(self, edge: int, parent: int, now_s: float, first: _Attempt | None = None) -> _Attempt | None:
        """It shares the witness's probes of the `first` attempt if all of them still run, as behind a long trunk."""
        if first is not None and not any(each.is_complete for each in first.witness_probes):
            return _Attempt(self._start_probe(edge, parent, now_s), first.witness_probes)
        if (witness := self._choose_witness(edge)) is None:
            return None
        witness_probes = [self._start_probe(witness, peer, now_s) for peer in (edge, parent)]
        return _Attempt(self._start_probe(edge, parent, now_s), witness_probes)

    def evaluate_checks(self, blocked_edges: Container[int], unserved_edges: Container[int], now_s: float) -> None:
        """Only `blocked_edges`, which have viewers of a channel that no parent has admitted, become partitioned.

        After another edge's verdict on their parent, so do `unserved_edges`, which still ask their other parents.
        """
        separated_nodes = {*self.unreachable_parents, *self.unreachable_parents.values()}
        for edge, check in list(self._checks.items()):
            attempts = check.attempts
            check.was_blocked |= edge in blocked_edges
            is_corroborated = check.parent in separated_nodes
            is_waiting = check.was_blocked or (is_corroborated and edge in unserved_edges)
            if attempts[0].probe.outcome == ProbeOutcome.SUCCESS:
                self.unreachable_parents.pop(edge, None)
            if now_s < check.start_time_s + PROBE_ROUND_INTERVAL_S:
                continue
            if not all(each.is_partition_possible for each in attempts):
                if attempts[0].is_complete:
                    del self._checks[edge]
            elif is_waiting and check.is_verdict_due(is_corroborated, now_s):
                self.unreachable_parents[edge] = check.parent
                del self._checks[edge]
            elif len(attempts) == 1:
                if attempt := self._start_attempt(edge, check.parent, now_s, attempts[0]):
                    attempts.append(attempt)
                else:
                    del self._checks[edge]
            elif not check.was_blocked and attempts[1].is_complete:
                del self._checks[edge]
