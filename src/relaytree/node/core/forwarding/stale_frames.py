"""The burst of frames that follows a silence of a parent, or a stall of this node. See journal/standing-backlog.md.

As live frames they would empty the token bucket of every link below, and delay or displace other channels. They are
late in any case, so they are withheld, and the children request them.
"""

from relaytree.node.core.state import Channel, IncomingLink, NodeState
from relaytree.node.interface import Buffer
from relaytree.node.timing import MAX_LAG_S, RESPONSE_MARGIN_S, SUSPICION_TIMEOUT_S

# A busy machine causes shorter silences without any fault. Their frames can still be on time, and must not be lost.
MIN_SILENCE_S = 2 * SUSPICION_TIMEOUT_S
# Frames that are less late than this stay live.
MAX_LIVE_LATENESS_S = MAX_LAG_S / 2


def expect_stale_frames(node: NodeState, link: IncomingLink, silence_s: float) -> None:
    """Prepare the channels that the node forwards from `link`, which has not been read for `silence_s`."""
    for upstream in link.upstreams.values():
        channel = upstream.channel
        frame = channel.buffer.get(channel.buffer.last_sequence)
        if (
            frame is not None
            and channel.children.queues
            and upstream is channel.route.active
            and channel.route.previous is None
        ):
            first_time_us = channel.clocks.read_ingest_time_us(frame)
            channel.stale_times_us = range(first_time_us, first_time_us + int((silence_s - MAX_LIVE_LATENESS_S) * 1e6))
            channel.stale_end_s = node.clock() + RESPONSE_MARGIN_S  # Later frames are no burst.
            node.mark_changed(channel)


def check_frame_staleness(node: NodeState, channel: Channel, frame: Buffer) -> bool:
    """Return whether `frame` is stale. After one that is not, no further stale frames are expected."""
    time_us = channel.clocks.read_ingest_time_us(frame)
    if time_us in channel.stale_times_us and node.clock() < channel.stale_end_s:
        return True
    channel.stale_times_us = range(0)
    node.mark_changed(channel)
    return False
