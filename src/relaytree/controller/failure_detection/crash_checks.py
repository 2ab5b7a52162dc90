"""Finds the lost nodes whose host refuses connections. Unlike a silent node, these supply no link. Sans-I/O."""

from collections.abc import Callable, Set

from relaytree.controller.failure_detection.probe_router import ProbeState
from relaytree.controller.timing import CRASH_CHECK_INTERVAL_S

MAX_PROBES_PER_SCAN = 10


class CrashChecks:
    def __init__(self, start_probe: Callable[[int, float], ProbeState | None]) -> None:
        self.crashed_nodes: frozenset[int] = frozenset()
        self._start_probe = start_probe
        self._probes: dict[int, tuple[ProbeState | None, float]] = {}  # By node: the latest, and when the next is due.

    def check_nodes(self, nodes: Set[int], now_s: float) -> None:
        """`nodes` are lost and have no control connection. A restarted one sends nothing until it has that again."""
        self._probes = {node: self._probes.get(node, (None, now_s)) for node in nodes}
        self.crashed_nodes = frozenset(node for node, (probe, _) in self._probes.items() if probe and probe.is_refused)
        due_nodes = [node for node in nodes - self.crashed_nodes if self._probes[node][1] <= now_s]
        for node in sorted(due_nodes, key=lambda node: self._probes[node][1])[:MAX_PROBES_PER_SCAN]:
            self._probes[node] = self._start_probe(node, now_s), now_s + CRASH_CHECK_INTERVAL_S
