"""When a node stops receiving a channel: its path exceeds the delay bound, or the plan refuses it before its start."""

import math

from relaytree.model.admission import DELAY_TOLERANCE_MS
from relaytree.model.refusal import Refusal
from relaytree.node.core.state import Channel, NodeState
from relaytree.node.timing import REVOCATION_TIMEOUT_S


def check_path_delay(node: NodeState, channel: Channel, extra_delay_ms: float = 0.0) -> Refusal | None:
    """Return a refusal if the predicted delay of the channel's present path exceeds its bound even without a queue."""
    bound_ms = node.plan.directory.channels[channel.index].delay_bound_ms
    if (delay_ms := channel.delay_ms + extra_delay_ms) <= bound_ms + DELAY_TOLERANCE_MS:
        return None
    message = f"the path to {node.plan.name} takes {delay_ms:.1f} ms; delay_bound_ms is {bound_ms:g}"
    return Refusal("delay", message)


def check_planned_capacity(node: NodeState, channel: Channel) -> Refusal | None:
    """Return the plan's refusal if the node must leave the free rate of its links to other pairs.

    A channel that the node relays takes no further rate. Without a leader the refusal may be outdated, so the limits
    of the links alone decide.
    """
    refusal = node.plan.refusals.get(channel.index)
    is_binding = (
        refusal is not None and refusal.reason == "capacity" and node.has_leader and not channel.children.downstreams
    )
    return refusal if is_binding else None


def update_revocation(node: NodeState, channel: Channel, now_s: float) -> Refusal | None:
    """Set `channel.revocation_time_s`, and return a refusal if the channel's subscriptions must end now.

    The plan's refusal for capacity binds only new requests. `NodePlan.is_channel_revoked` has the exceptions.
    """
    delay_refusal, planned_refusal = check_path_delay(node, channel), node.plan.refusals.get(channel.index)
    if delay_refusal is None and planned_refusal is None:
        channel.revocation_time_s = math.inf
        return None
    if node.plan.is_topology_changing and planned_refusal is not None and planned_refusal.reason == "delay":
        delay_refusal = planned_refusal  # The parent's notice of the new delay may follow the epoch.
    has_receiver = channel.viewers.listener is not None or bool(channel.children.queues)
    refusal = delay_refusal or (None if has_receiver else check_planned_capacity(node, channel))
    if refusal is None or not channel.get_upstreams():
        channel.revocation_time_s = math.inf
        return None
    is_immediate = not has_receiver or (delay_refusal is not None and planned_refusal is not None)
    if is_immediate or now_s >= channel.revocation_time_s:
        channel.revocation_time_s = math.inf
        return planned_refusal or refusal
    channel.revocation_time_s = min(channel.revocation_time_s, now_s + REVOCATION_TIMEOUT_S)
    return None
