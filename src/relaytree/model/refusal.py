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


def describe_refusal(
    topology: Topology, edge: int, channel: int, resource: int, resource_index: int, required: float, available: float
) -> Refusal:
    """Return the refusal for one row of `Plan.refusals`."""
    edge_name, definition = topology.nodes[edge].name, topology.channels[channel]
    origin_name = topology.nodes[definition.origin].name if definition.backup_origin is None else "the active origin"
    if resource == Resource.PATH:
        return Refusal("unreachable", f"no available path leads from {origin_name} to {edge_name}")
    if resource == Resource.DELAY:
        path = f"the fastest available path from {origin_name} to {edge_name}"
        return Refusal("delay", f"{path} takes {required:.1f} ms; delay_bound_ms is {available:g}")
    if resource == Resource.TRUNK:
        name = f"trunk {topology.format_trunk(topology.trunks[resource_index].sites)}"
    else:
        name = f"egress of {topology.nodes[resource_index].name}"
    return Refusal("capacity", f"{name}: {required:.2f} Mbit/s required, {available:.2f} Mbit/s available")
