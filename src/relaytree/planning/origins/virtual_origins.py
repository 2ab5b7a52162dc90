"""The origins' reports for an engine that has no running nodes: in estimates, `plan` and `simulate`."""

from collections.abc import Mapping, Set

from relaytree.model.plan import Plan
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology

Publishers = Mapping[int, Set[int]]  # By origin: the channels whose publishers are connected to it.


def list_declared_publishers(topology: Topology) -> Publishers:
    """Return a publisher at each `origin` and `backup_origin`, or none if no channel can change its origin."""
    publishers: dict[int, set[int]] = {}
    if any(channel.backup_origin is not None for channel in topology.channels):
        for index, channel in enumerate(topology.channels):
            for node in (channel.origin, channel.backup_origin):
                if node is not None:
                    publishers.setdefault(node, set()).add(index)
    return publishers


def create_publisher_reports(plan: Plan, publishers: Publishers) -> list[NodeReport]:
    """Return the reports of origins that have adopted `plan`, and have completed its switchovers at once."""
    final_sequences = {index: 1 for index, assignment in plan.origin_assignments.items() if assignment.switchover}
    return [
        NodeReport(
            node,
            plan.origin_starts[node].incarnation if node in plan.origin_starts else 0,
            plan.epoch,
            published_channels=sorted(channels),
            final_sequences=final_sequences,
        )
        for node, channels in publishers.items()
    ]
