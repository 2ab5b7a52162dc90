"""Which frontend holds which node's connection, and the probes that are in progress through them. Sans-I/O."""

import itertools
from dataclasses import dataclass, field

from relaytree.controller.timing import FRONTEND_SILENCE_TIMEOUT_S
from relaytree.model.control_messages import FrontendState, Probe, ProbeOutcome


@dataclass(eq=False)
class ProbeState:
    node: int
    peer: int | None
    awaited_frontends: set[str]
    start_time_s: float
    timeout_s: float
    # Final when `awaited_frontends` is empty. The node's own answer through one frontend decides it at once.
    outcome: ProbeOutcome = ProbeOutcome.NOT_CONNECTED
    is_refused: bool = False
    duration_s: float = 0.0  # Until the result that set `outcome`, including the round trip from the leader.

    @property
    def is_complete(self) -> bool:
        return not self.awaited_frontends


@dataclass
class _Frontend:
    last_message_time_s: float
    nodes: set[int] = field(default_factory=set)
    unsent_probes: list[Probe] = field(default_factory=list)
    awaited_probes: dict[int, ProbeState] = field(default_factory=dict)


class ProbeRouter:
    """Frontends time the probes, so a slow or lost frontend yields `NOT_CONNECTED` and never `NO_ANSWER`."""

    def __init__(self) -> None:
        self.disconnection_times_s: dict[int, float] = {}  # Nodes that had a connection and now have none.
        self.closed_nodes: set[int] = set()  # Those of them whose connection a frontend saw close.
        self._frontends: dict[str, _Frontend] = {}
        self._connection_counts: dict[int, int] = {}
        self._probe_ids = itertools.count()

    @property
    def connected_node_count(self) -> int:
        return len(self._connection_counts)

    def is_connected(self, node: int) -> bool:
        return node in self._connection_counts

    def get_live_frontends(self, now_s: float) -> list[str]:
        earliest_time_s = now_s - FRONTEND_SILENCE_TIMEOUT_S
        return [name for name, frontend in self._frontends.items() if frontend.last_message_time_s > earliest_time_s]

    def handle_frontend_state(self, name: str, state: FrontendState, now_s: float) -> None:
        frontend = self._frontends.get(name) or self._frontends.setdefault(name, _Frontend(now_s))
        frontend.last_message_time_s = now_s
        for node, is_connected in state.connections.items():
            if is_connected and node not in frontend.nodes:
                frontend.nodes.add(node)
                self._connection_counts[node] = self._connection_counts.get(node, 0) + 1
                self.disconnection_times_s.pop(node, None)
                self.closed_nodes.discard(node)
            elif not is_connected and node in frontend.nodes:
                frontend.nodes.remove(node)
                self._remove_connection(node, now_s)
                if not self.is_connected(node):
                    self.closed_nodes.add(node)
        for result in state.probe_results:
            probe = frontend.awaited_probes.pop(result.probe_id, None)
            if probe is not None and not probe.is_complete:
                probe.outcome = min(probe.outcome, result.outcome)
                probe.is_refused, probe.duration_s = result.is_refused, now_s - probe.start_time_s
                probe.awaited_frontends.discard(name)
                if result.outcome <= ProbeOutcome.FAILURE:
                    probe.awaited_frontends.clear()

    def remove_frontend(self, name: str, now_s: float) -> None:
        if name in self._frontends:
            self._abandon_probes(name)
            for node in self._frontends.pop(name).nodes:
                self._remove_connection(node, now_s)

    def abandon_silent_frontends(self, now_s: float) -> None:
        for name in self._frontends.keys() - self.get_live_frontends(now_s):
            self._abandon_probes(name)

    def start_probe(self, node: int, peer: int | None, timeout_s: float, now_s: float) -> ProbeState:
        names = {name for name in self.get_live_frontends(now_s) if node in self._frontends[name].nodes}
        probe = Probe(next(self._probe_ids), node, peer, timeout_s)
        state = ProbeState(node, peer, names, now_s, timeout_s)
        for name in names:
            self._frontends[name].unsent_probes.append(probe)
            self._frontends[name].awaited_probes[probe.probe_id] = state
        return state

    def take_unsent_probes(self) -> dict[str, list[Probe]]:
        batches = {name: frontend.unsent_probes for name, frontend in self._frontends.items() if frontend.unsent_probes}
        for name in batches:
            self._frontends[name].unsent_probes = []
        return batches

    def _abandon_probes(self, name: str) -> None:
        awaited_probes = self._frontends[name].awaited_probes
        for probe in awaited_probes.values():
            probe.awaited_frontends.discard(name)
        awaited_probes.clear()

    def _remove_connection(self, node: int, now_s: float) -> None:
        self._connection_counts[node] -= 1
        if not self._connection_counts[node]:
            del self._connection_counts[node]
            self.disconnection_times_s[node] = now_s
