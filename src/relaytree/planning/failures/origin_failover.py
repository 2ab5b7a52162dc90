"""Selects each channel's active origin from the origins' reports, and moves its trees there."""

from collections.abc import Mapping, Set

import numpy as np

from relaytree.model.node_plan import NO_NODE
from relaytree.model.origin_assignment import OriginAssignment, OriginState, select_assignment
from relaytree.model.plan import Plan
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import STALE


class OriginFailover:
    def __init__(self, assignments: dict[int, OriginAssignment]) -> None:
        self.assignments = assignments  # Replaced, never modified, because plans share it.
        self._reports: dict[int, NodeReport] = {}  # By origin.
        self._published_channels: dict[int, frozenset[int]] = {}
        self._conflicting_channels: set[int] = set()

    def record_conflicts(self, report: NodeReport) -> bool:
        """Record `report.conflicting_channels` of any node, and return whether `resolve_conflicts` is due."""
        for index in report.conflicting_channels:
            if index not in self.assignments or self.assignments[index].epoch <= report.epoch:
                self._conflicting_channels.add(index)
        return bool(self._conflicting_channels)

    def resolve_conflicts(self, topology: Topology, epoch: int) -> None:
        """Assign each conflicting channel again in `epoch`, so that its counters exceed those of the lost epochs."""
        changes = {}
        while self._conflicting_channels:
            if (index := self._conflicting_channels.pop()) < len(topology.channels):
                current = self.assignments.get(index) or OriginAssignment(topology.channels[index].origin)
                changes[index] = OriginAssignment(current.node, epoch)
        if changes:
            self.assignments = self.assignments | changes

    def record_report(self, report: NodeReport) -> bool:
        """Record an origin's report, and return whether it can change an assignment."""
        old_channels = self._published_channels.get(report.node)
        self._reports[report.node] = report
        self._published_channels[report.node] = channels = frozenset(report.published_channels)
        return channels != old_channels or bool(report.final_sequences or report.accepted_handovers)

    def keep_active_origins(self, old_topology: Topology, topology: Topology) -> None:
        """Let a channel whose `origin` differs in `topology` stay at the old one, until it can be handed over."""
        pairs = enumerate(zip(old_topology.channels, topology.channels, strict=False))
        assignments = {index: OriginAssignment(old.origin) for index, (old, new) in pairs if old.origin != new.origin}
        self.assignments = assignments | self.assignments

    def find_changes(
        self, topology: Topology, plan: Plan, lost_nodes: Set[int], drained_nodes: Set[int]
    ) -> dict[int, OriginAssignment]:
        """Return the assignments that must change in the epoch after `plan`."""

        def get_state(node: int) -> OriginState:
            is_lost, is_drained = node in lost_nodes or topology.nodes[node].is_removed, node in drained_nodes
            report, start = self._reports.get(node), plan.origin_starts.get(node)
            if report is None:
                return OriginState(is_lost, is_drained, None, None)
            if start is not None and start.incarnation != report.incarnation:  # A new process has no publisher yet.
                return OriginState(is_lost, is_drained, False, None)
            final_sequence = report.final_sequences.get(index) if report.epoch >= current.handover_epoch else None
            has_publisher = index in self._published_channels[node]
            return OriginState(is_lost, is_drained, has_publisher, final_sequence, index in report.accepted_handovers)

        changes = {}
        for index, channel in enumerate(topology.channels):
            if channel.backup_origin is not None or index in self.assignments:
                current = self.assignments.get(index) or OriginAssignment(channel.origin)
                if (assignment := select_assignment(channel, current, get_state, plan.epoch + 1)) != current:
                    changes[index] = assignment
        return changes


def set_active_origins(network: Network, assignments: Mapping[int, OriginAssignment]) -> None:
    """Set the origins of channels that have no active branch."""
    channels, origins = list(assignments), [assignment.node for assignment in assignments.values()]
    network.state.channels["origin"][channels] = origins
    network.state.channels["origin_slot"][channels] = np.searchsorted(network.origins, origins)
    network.set_descriptors({})  # It divides each origin's egress among its channels.


def move_channels(
    network: Network, editor: TreeEditor, demand: Demand, assignments: Mapping[int, OriginAssignment]
) -> None:
    """Delete the trees of the channels whose origin changes, so that the next pass builds them from the new one.

    The old branches need no overlap, because nodes close them when they adopt the epoch.
    """
    origins = network.state.channels["origin"]
    assignments = {channel: each for channel, each in assignments.items() if each.node != origins[channel]}
    channels = np.array(list(assignments), np.int32)
    editor.admit_channels(channels, mask=0)
    set_active_origins(network, assignments)
    network.state.parents[channels], network.state.route_states[channels] = NO_NODE, STALE
    demand.is_changed[channels] = True
