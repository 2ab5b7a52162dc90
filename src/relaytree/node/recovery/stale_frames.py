"""The burst of frames that follows a silence of a parent, or a stall of this node. See journal/standing-backlog.md.

As live frames they would empty the token bucket of every link below, and delay or displace other channels. They are
late in any case, so they are forwarded at low priority, and the links below ask for rate at once.
"""

from relaytree.node.forwarding.state import Channel, IncomingLink, NodeState
from relaytree.node.interface import Buffer, read_origin_time_us

# A busy machine causes shorter silences without any fault. Their frames can still be on time, and must not be lost.
MIN_SILENCE_S = 0.4
# Frames that are less late than this stay live.
MAX_LIVE_LATENESS_S = 0.06
# Frames that arrive later than this after the silence are no burst.
BURST_DURATION_S = 0.3


def expect_stale_frames(node: NodeState, link: IncomingLink, silence_s: float) -> None:
    """Prepare the channels that the node forwards from `link`, which has not been read for `silence_s`."""
    for upstream in link.upstreams.values():
        channel = upstream.channel
        frame = channel.buffer.get(channel.buffer.last_sequence)
        if frame is not None and channel.queues and upstream is channel.active and channel.previous is None:
            first_time_us = read_origin_time_us(frame)
            channel.stale_times_us = range(first_time_us, first_time_us + int((silence_s - MAX_LIVE_LATENESS_S) * 1e6))
            channel.stale_end_s = node.clock() + BURST_DURATION_S
            node.mark_changed(channel)


def measure_lateness_s(node: NodeState, channel: Channel, frame: Buffer) -> float:
    """Return how late `frame` is if it is stale. Otherwise return 0, and expect no further stale frames."""
    origin_time_us = read_origin_time_us(frame)
    if origin_time_us in channel.stale_times_us and node.clock() < channel.stale_end_s:
        return (channel.stale_times_us.stop - origin_time_us) / 1e6 + MAX_LIVE_LATENESS_S
    channel.stale_times_us = range(0)
    node.mark_changed(channel)
    return 0.0
