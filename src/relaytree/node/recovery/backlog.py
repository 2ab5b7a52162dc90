"""Removing a standing backlog from an outgoing link. See journal/standing-backlog.md.

A link is reserved for little more than its mean rate, so the backlog that one stall leaves would delay every later
frame for minutes. The sender asks the planner for rate to drain it, and its descendants ask at the same time.
"""

from relaytree.model.sizing import compute_burst_kbit
from relaytree.node.forwarding.state import NodeState, OutgoingLink, Phase
from relaytree.node.links.wire import FRAME_ROUTING_HEADER, encode_message
from relaytree.node.recovery.missing_frames import REPAIR_DURATION_S
from relaytree.node.recovery.replay_demand import (
    REQUEST_INTERVAL_S,
    create_notice,
    request_background_rate,
    request_link_rate,
)

# A backlog is standing if it exceeds the link's planned queue delay by this much, for this long.
BACKLOG_TOLERANCE_S = 0.02
BACKLOG_DURATION_S = 0.08
# A bucket that has not been nearly full for this long, which exceeds most keyframe intervals, delays each keyframe.
DEFICIT_DURATION_S = 2.5
# Frames that wait this much longer than planned are late anyway. They get low priority, so that new frames are live.
# Twice this much counts as standing at once.
STALE_BACKLOG_S = 0.2
KEYFRAME_MARGIN = 1.25


def check_backlog(node: NodeState, link: OutgoingLink, now_s: float) -> None:
    shaper, bucket = link.shaper, link.shaper.bucket
    if shaper.has_backlog:
        request_background_rate(node, link, now_s)
    if shaper.is_bucket_nearly_full(now_s) or not bucket.rate:
        link.full_bucket_time_s = link.short_backlog_time_s = now_s
        link.demoted_bytes = 0
        return
    excess_s = shaper.backlog_bytes / bucket.rate - link.row.queue_delay_ms / 1000
    # Behind an empty bucket a keyframe is a backlog too, but one that drains before the next keyframe.
    stale_s = max(STALE_BACKLOG_S, KEYFRAME_MARGIN * compute_burst_kbit(link.load) * 125 / bucket.rate)
    if excess_s < BACKLOG_TOLERANCE_S:
        link.short_backlog_time_s = now_s
    is_standing = now_s >= link.short_backlog_time_s + BACKLOG_DURATION_S or excess_s > 2 * stale_s
    is_stale = is_standing and excess_s > stale_s
    is_request_due = is_standing or now_s >= link.full_bucket_time_s + DEFICIT_DURATION_S
    if is_stale or (is_request_due and now_s >= link.drain_request_time_s):
        link.drain_request_time_s, link.full_bucket_time_s = now_s + REQUEST_INTERVAL_S, now_s
        request_link_rate(node, link, (bucket.capacity - bucket.tokens + shaper.backlog_bytes) / 125)
        if is_standing:
            _announce_backlog(link, (link.demoted_bytes + shaper.backlog_bytes) / 125 / max(link.load[0], 1.0))
    if is_stale:
        _demote_backlog(link, now_s)


def _announce_backlog(link: OutgoingLink, duration_s: float) -> None:
    notices = [
        encode_message(create_notice(index, duration_s))
        for index, downstream in link.downstreams.items()
        if downstream.phase is Phase.GRANTED
    ]
    if notices:
        link.shaper.send_first(b"".join(notices))


def _demote_backlog(link: OutgoingLink, now_s: float) -> None:
    for frame in link.shaper.remove_backlog_frames():
        _, index, _, _, _, sequence = FRAME_ROUTING_HEADER.unpack_from(frame)
        link.demoted_bytes += len(frame)
        downstream = link.downstreams.get(index)
        if downstream is not None and downstream.phase is Phase.GRANTED:
            link.shaper.add_background_frame(
                downstream.background, sequence, now_s + REPAIR_DURATION_S - STALE_BACKLOG_S
            )
