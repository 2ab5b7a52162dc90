"""The rate above its mean that the widest path of a channel's tree can carry, as feedback for `forwarding.pacing`.

Each keepalive is a *poll*, and has the rate that the origin asks for. Every link below requests that rate from the
planner at the same time. Each node reports to its parent the spare rate of its widest path to a viewer.
A negative rate is one that a backlog on the path is using. An idle channel is polled too, so the origin knows the
answer when a publisher starts or ends a stall.
"""

from relaytree.model.sizing import KBIT_PER_BYTE, RATE_MARGIN, compute_burst_kbit
from relaytree.node.core.forwarding import paced_subscriptions
from relaytree.node.core.forwarding.rate_requests import request_catch_up_rate
from relaytree.node.core.state import Channel, NodeState, OutgoingLink, Phase, SparePoll
from relaytree.node.core.wire import MAX_RATE_KBPS, KeepaliveKind, UpdateDemand
from relaytree.node.timing import (
    CHECK_INTERVAL_S,
    HEARTBEAT_INTERVAL_S,
    KEEPALIVE_INTERVAL_S,
    MAX_RETRY_DELAY_S,
    PARENT_TIMEOUT_S,
)

POLL_INTERVAL_S = HEARTBEAT_INTERVAL_S  # During a catch-up.
_POLL_TIMEOUT_S = 3 * KEEPALIVE_INTERVAL_S
# Unused tokens are spent, and missing ones repaid, over this time. It exceeds most round trips to the origin.
_BALANCE_DURATION_S = MAX_RETRY_DELAY_S
# The rest of a link's surplus is left to control messages, and covers the changes that are too small for a report.
_SURPLUS_SHARE, _REPORT_TOLERANCE = 0.9, 0.1


def record_poll(node: NodeState, channel: Channel, requested_kbps: int, kind: KeepaliveKind) -> None:
    if node.overload.cpu.crowding_delay_s and not (requested_kbps or channel in node.spare_polls):
        return  # The host has probably delayed the publisher, and all channels of its origin would be polled at once.
    now_s, sequence = node.clock(), channel.buffer.last_sequence + 1
    poll = node.spare_polls.setdefault(channel, SparePoll(start_s=now_s))
    if requested_kbps or poll.requested_kbps:
        channel.paced_sequences = range(channel.paced_sequences.start if poll.requested_kbps else sequence, sequence)
    poll.end_s, poll.requested_kbps = now_s + _POLL_TIMEOUT_S, requested_kbps
    if kind is not KeepaliveKind.IDLE:
        poll.is_speculative = kind is KeepaliveKind.STALL
    if requested_kbps and not poll.is_speculative:
        poll.backlog_time_s = now_s
    node.due_spare_polls[channel] = None
    for downstream in channel.get_granted_downstreams():
        paced_subscriptions.start_pacing(node, downstream)
        paced_subscriptions.update_link_poll(node, downstream)


def get_spare_kbps(node: NodeState, channel: Channel) -> int:
    poll = node.spare_polls.get(channel)
    return 0 if poll is None else poll.spare_kbps


def can_drain_backlog(node: NodeState, channel: Channel, size_bytes: int, timeout_s: float) -> bool:
    """Return False if the rate requested during a stall leaves a path too narrow for `size_bytes` in `timeout_s`."""
    poll = node.spare_polls.get(channel)
    if poll is None or not (poll.is_speculative and poll.requested_kbps):
        return True
    return size_bytes * KBIT_PER_BYTE <= poll.min_spare_kbps * timeout_s


def expire_polls(node: NodeState, now_s: float) -> None:
    for channel in [channel for channel, poll in node.spare_polls.items() if poll.end_s <= now_s]:
        del node.spare_polls[channel]
        for downstream in channel.get_granted_downstreams():
            paced_subscriptions.update_link_poll(node, downstream)
        _report_spare_rate(node, channel, None)
    for channel, poll in node.spare_polls.items():
        # A link whose socket has taken its backlog would otherwise be idle until the next poll.
        if poll.is_link_lagging:
            node.due_spare_polls[channel] = None


def answer_polls(node: NodeState, now_s: float) -> None:
    channels, node.due_spare_polls = node.due_spare_polls, {}
    links_kbps: dict[OutgoingLink, float] = {}
    for channel in channels:
        if (poll := node.spare_polls.get(channel)) is None:
            continue
        # A child that does not answer in time has failed, and must not delay the viewers of the others.
        unreported_kbps = 0 if now_s < poll.start_s + PARENT_TIMEOUT_S else MAX_RATE_KBPS
        paths_kbps = [MAX_RATE_KBPS] if channel.viewers.count else []
        poll.min_spare_kbps, poll.is_link_lagging = MAX_RATE_KBPS, False
        for downstream in channel.get_granted_downstreams():
            if (link := downstream.link) not in links_kbps:
                links_kbps[link] = _compute_link_spare_kbps(link, now_s)
                request_catch_up_rate(node, link, now_s)
            poll.is_link_lagging |= link.is_lagging(now_s)
            channel_count = len(link.catch_up_rates_kbps if poll.requested_kbps else link.polled_channels)
            child_kbps = unreported_kbps if downstream.spare_kbps is None else downstream.spare_kbps
            link_kbps = int(links_kbps[link] / max(channel_count, 1))
            if downstream.paced_queue is not None and downstream.paced_queue.get_wait_s(now_s) > CHECK_INTERVAL_S:
                link_kbps = -abs(link_kbps)
            paths_kbps.append(min(link_kbps, child_kbps))
            if downstream.spare_kbps is not None:
                surplus_kbps = max(0, int((link.shaper.rate_kbps - link.load[0]) / max(channel_count, 1)))
                poll.min_spare_kbps = min(poll.min_spare_kbps, surplus_kbps, downstream.min_spare_kbps)
        poll.spare_kbps = max(paths_kbps, default=MAX_RATE_KBPS)
        _report_spare_rate(node, channel, (poll.spare_kbps, poll.min_spare_kbps))


def _compute_link_spare_kbps(link: OutgoingLink, now_s: float) -> float:
    """The tokens for the channels' planned burst count neither as unused nor as missing."""
    shaper, burst_kbit = link.shaper, compute_burst_kbit(link.load)
    if link.is_lagging(now_s):
        return -shaper.backlog_bytes * KBIT_PER_BYTE / _BALANCE_DURATION_S
    deficit_kbit = shaper.compute_deficit_bytes(now_s) * KBIT_PER_BYTE
    unused_kbit = shaper.bucket.capacity * KBIT_PER_BYTE - burst_kbit - deficit_kbit
    balance_kbit = max(unused_kbit, min(burst_kbit - deficit_kbit, 0.0))
    return _SURPLUS_SHARE * (shaper.rate_kbps - RATE_MARGIN * link.load[0]) + balance_kbit / _BALANCE_DURATION_S


def _report_spare_rate(node: NodeState, channel: Channel, rates_kbps: tuple[int, int] | None) -> None:
    for upstream in channel.get_upstreams():
        if upstream.phase is Phase.GRANTED and _has_rate_changed(upstream.spare_rates_kbps, rates_kbps):
            upstream.spare_rates_kbps = rates_kbps
            fields = channel.index, upstream.has_alternative, upstream.viewer_count
            node.send_to_parent(upstream.link, UpdateDemand(*fields, *rates_kbps or (None, 0)))


def _has_rate_changed(old_kbps: tuple[int, int] | None, new_kbps: tuple[int, int] | None) -> bool:
    if old_kbps is None or new_kbps is None:
        return old_kbps != new_kbps
    return any(abs(new - old) > _REPORT_TOLERANCE * abs(old) for old, new in zip(old_kbps, new_kbps, strict=True))
