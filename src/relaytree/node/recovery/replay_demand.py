"""Rate for replays that a link's standing spare cannot carry in time. It is reserved on demand, for a few seconds.

A planned link may have no spare at all, and permanent spare for the rare replay would be billed on every link.
See journal/replay-rate-on-demand.md.
"""

import math

from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.forwarding.state import Channel, Downstream, NodeState, OutgoingLink
from relaytree.node.links.wire import CatchUp, encode_message

# With an epoch and the path, frames that a publisher sends in a burst are still within the default delay bound.
TARGET_REPLAY_TIME_S = 0.15
# Covers the epoch that raises the limit, the slowest hop upstream and the replay itself.
DEMAND_DURATION_S = 1.5
# The time that a request for rate takes to have its effect.
REQUEST_INTERVAL_S = 0.6
# Older frames are not buffered anywhere. The factor allows for streams above their declared frame rate.
_MAX_REPLAY_AGE_S = 3 * REPLAY_DURATION_S
_MERGE_INTERVAL_S = 0.1  # Bounds the list of demands when many channels are repaired at once.


def create_notice(channel: int, duration_s: float) -> CatchUp:
    return CatchUp(channel, math.ceil(min(duration_s, REPLAY_DURATION_S) * 1000))


def handle_catch_up(node: NodeState, channel: Channel, notice: CatchUp) -> None:
    """Prepare the links to the children for the late frames that an ancestor is about to send."""
    now_s = node.clock()
    if now_s < channel.catch_up_time_s and notice.duration_ms < 2 * channel.catch_up_duration_ms:
        return
    channel.catch_up_time_s, channel.catch_up_duration_ms = now_s + REQUEST_INTERVAL_S, notice.duration_ms
    for downstream in channel.get_granted_downstreams():
        # Any of the late frames may be a keyframe.
        rate_kbps, burst_kbit = downstream.load[0], node.plan.get_descriptor(channel.index).burst_kbit
        request_link_rate(node, downstream.link, rate_kbps * notice.duration_ms / 1000 + burst_kbit)
        downstream.link.shaper.send_first(encode_message(notice))


def request_replay_rate(node: NodeState, downstream: Downstream, frame_count: int) -> None:
    """Ask the planner for rate if the link's spare cannot replay `frame_count` frames in `TARGET_REPLAY_TIME_S`."""
    channel, now_s = downstream.channel, node.clock()
    # A request may span an origin restart, whose skipped sequence numbers are no frames.
    frame_count = min(frame_count, channel.buffer.last_sequence % 2**32 + 1)
    duration_s = frame_count / node.plan.directory.channels[channel.index].fps
    if not 0 < duration_s <= _MAX_REPLAY_AGE_S:
        return
    rate_kbps, burst_kbit = downstream.load[0], node.plan.get_descriptor(channel.index).burst_kbit
    size_kbit = rate_kbps * min(duration_s, REPLAY_DURATION_S)
    has_viewer_replay = downstream.after_sequence != downstream.repair_sequence
    if has_viewer_replay or now_s >= channel.repair_deadline_s:  # A viewer's replay often begins with a keyframe.
        size_kbit += burst_kbit
    request_link_rate(node, downstream.link, size_kbit)


def request_link_rate(node: NodeState, link: OutgoingLink, size_kbit: float) -> None:
    """Ask the planner for rate if the link's spare cannot carry `size_kbit` in `TARGET_REPLAY_TIME_S`."""
    now_s = node.clock()
    link.replay_demands = demands = [demand for demand in link.replay_demands if demand[0] > now_s]
    end_s, rate_kbps = now_s + DEMAND_DURATION_S, size_kbit / TARGET_REPLAY_TIME_S
    if demands and end_s - demands[-1][0] < _MERGE_INTERVAL_S:
        demands[-1] = demands[-1][0], demands[-1][1] + rate_kbps
    else:
        demands.append((end_s, rate_kbps))
    if _compute_rate_kbps(link, now_s) > link.row.limit_kbps:
        node.report_callback()


def request_background_rate(node: NodeState, link: OutgoingLink, now_s: float) -> None:
    """Cover the low-priority frames that no notice announced, or that were requested before they existed."""
    requested_kbit = TARGET_REPLAY_TIME_S * sum(rate_kbps for end_s, rate_kbps in link.replay_demands if end_s > now_s)
    if (size_kbit := link.shaper.count_background_bytes() / 125) > requested_kbit:
        request_link_rate(node, link, size_kbit - requested_kbit)


def update_requested_rate_kbps(link: OutgoingLink, now_s: float) -> int:
    """Return the limit that a report asks for, or 0. A request stays once it is granted, until its replays end."""
    if not link.replay_demands or link.replay_demands[-1][0] <= now_s:
        link.is_rate_requested = False
        return 0
    rate_kbps = _compute_rate_kbps(link, now_s)
    # The limit may have covered the replay at first, because it still included the grant for an earlier one.
    link.is_rate_requested |= rate_kbps > link.row.limit_kbps
    return rate_kbps if link.is_rate_requested else 0


def _compute_rate_kbps(link: OutgoingLink, now_s: float) -> int:
    """Return the rate that carries the link's channels and its recent replays."""
    return math.ceil(link.load[0] + sum(rate_kbps for end_s, rate_kbps in link.replay_demands if end_s > now_s))
