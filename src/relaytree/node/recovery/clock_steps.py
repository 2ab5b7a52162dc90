"""Backward steps of an origin's wall clock. Unless an edge knows of one, the frames after an outage seem late."""

from relaytree.node.forwarding.state import Channel, Downstream, NodeState
from relaytree.node.links.wire import ReplayLimit

MIN_STEP_US = 50_000  # Edges tolerate smaller steps, which scheduling delays at the origin resemble.
MAX_STEP_COUNT = 8


def record_steps(node: NodeState, channel: Channel, new_steps_us: dict[int, int]) -> None:
    """Add `new_steps_us` to `channel.clock_steps_us`, and announce a change to the children."""
    steps_us = dict(sorted((channel.clock_steps_us | new_steps_us).items())[-MAX_STEP_COUNT:])
    if steps_us != channel.clock_steps_us:
        channel.clock_steps_us = steps_us
        for downstream in channel.get_granted_downstreams():
            announce_steps(node, downstream)


def announce_steps(node: NodeState, downstream: Downstream) -> None:
    if steps_us := downstream.channel.clock_steps_us:
        node.send_to_child(downstream.link, ReplayLimit(downstream.channel.index, 0, clock_steps_us=steps_us))
