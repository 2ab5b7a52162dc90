"""The end mark of a switchover, and the requests that either origin admits. See `origin.origin_switchover`."""

from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.node.core.state import Channel, NodeState
from relaytree.node.core.wire import Prepare, Subscribe


def has_end_mark(node: NodeState, channel: Channel) -> bool:
    return (
        channel.stream.keepalive_watermark >= node.plan.get_planned_assignment(channel.index).epoch << EPOCH_SHIFT > 0
    )


def is_origin_for_request(node: NodeState, request: Prepare | Subscribe) -> bool:
    """Return whether this origin admits `request`.

    At a successor it waits for the final sequence number, which the end mark can overtake. A predecessor that has
    stopped gives its last frames and the end mark to a child that has missed them.
    """
    plan, channel = node.plan, node.channels.get(request.channel)
    if plan.index in (plan.get_assignment(request.channel).node, plan.get_planned_assignment(request.channel).node):
        return True
    if channel is None or not isinstance(request, Subscribe):
        return False
    return has_end_mark(node, channel) and request.watermark < channel.watermark
