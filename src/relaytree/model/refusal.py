"""Why a request cannot be served."""

from enum import IntEnum

import msgspec

from relaytree.model.topology import Topology


class Refusal(msgspec.Struct, frozen=True, gc=False):
    """The body of an HTTP error and of an `end` record. `message` names the limiting resource and its values."""

    reason: str
    message: str


class Resource(IntEnum):
    """What made the planner refuse a (channel, edge) pair, and the meaning of `resource_index`."""

    PATH = 0  # No path exists; the index is unused.
    DELAY = 1  # The index is unused; the values are in ms.
    TRUNK = 2  # An index of Topology.trunks; the values are in Mbit/s.
    EGRESS = 3  # An index of Topology.nodes; the values are in Mbit/s.
    # Like the previous two, for a pair whose capacity a higher priority has taken. Its running stream ends too.
    PREEMPTED_TRUNK = 4
    PREEMPTED_EGRESS = 5
    # The channel has no publisher, and other pairs have the capacity. The edge's subscription ends too.
    PUBLISHER = 6  # The index and the values are unused.


def describe_refusal(
    topology: Topology, edge: int, channel: int, resource: int, resource_index: int, required: float, available: float
) -> Refusal:
    """Return the refusal for one row of `Plan.refusals`."""
    edge_name, definition = topology.nodes[edge].name, topology.channels[channel]
    origin_name = topology.nodes[definition.origin].name if definition.backup_origin is None else "the active origin"
    if resource == Resource.PATH:
        return Refusal("unreachable", f"no available path leads from {origin_name} to {edge_name}")
    if resource == Resource.PUBLISHER:
        return Refusal("no_publisher", f"{definition.name} has no publisher")
    if resource == Resource.DELAY:
        path = f"the fastest available path from {origin_name} to {edge_name}"
        return Refusal("delay", f"{path} takes {required:.1f} ms; delay_bound_ms is {available:g}")
    if resource in (Resource.TRUNK, Resource.PREEMPTED_TRUNK):
        name = f"trunk {topology.format_trunk(topology.trunks[resource_index].sites)}"
    else:
        name = f"egress of {topology.nodes[resource_index].name}"
    message = f"{name}: {required:.2f} Mbit/s required, {available:.2f} Mbit/s available"
    if resource >= Resource.PREEMPTED_TRUNK:
        message += f"; a channel with a priority above {definition.priority} has displaced this one"
    return Refusal("capacity", message)
