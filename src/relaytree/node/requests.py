"""Checks that viewers' and publishers' requests share."""

from relaytree.model.node_plan import NodePlan
from relaytree.model.refusal import Refusal
from relaytree.node.interface import DataPlane
from relaytree.runtime.http import HttpError


class UnknownChannelError(HttpError):
    """The adopted epoch has no such channel, but a later one may."""


def is_out_of_service(plan: NodePlan) -> bool:
    """Return whether `apply` has ended the node's service to clients. A retiring origin still has its publishers."""
    node = plan.directory.nodes[plan.index]
    return node.is_removed or (node.is_retiring and node.role == "edge")


def get_unready_reason(data_plane: DataPlane) -> Refusal | None:
    plan = data_plane.plan
    if plan.epoch is not None and is_out_of_service(plan):
        return Refusal("not_ready", f"{plan.name} is not in the topology of epoch {plan.epoch}")
    if data_plane.is_ready():
        return None
    return Refusal("not_ready", f"{data_plane.plan.name} has not received a current epoch from a planner majority")


def get_drain_reason(data_plane: DataPlane) -> Refusal | None:
    """A draining node still answers requests, but a load balancer must send it no new viewer."""
    return Refusal("draining", f"{data_plane.plan.name} is drained or stopping") if data_plane.is_draining() else None


def resolve_channel(data_plane: DataPlane, name: str) -> int:
    """Return the index of channel `name`; raise 503 if the node is not ready and 404 if it is unknown."""
    if (refusal := get_unready_reason(data_plane)) is not None:
        raise HttpError(503, refusal.reason, refusal.message)
    channel = data_plane.plan.channel_indexes.get(name)
    if channel is None:
        raise UnknownChannelError(
            404, "unknown_channel", f"epoch {data_plane.plan.epoch} has no channel {name[:200]!r}"
        )
    return channel
