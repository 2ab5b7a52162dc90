"""What a sender does about frames that wait: it asks for rate if they wait for tokens, and drops a stale backlog.

A link is reserved for little more than its mean rate, so the backlog that one stall leaves would otherwise delay every
later frame for minutes. See journal/overload.md. The backlog of a burst of the publishers is no fault, and is kept.
"""

import math
from collections.abc import Container

from relaytree.model.link_floor import WINDOW_S
from relaytree.model.rate_requests import TARGET_DURATIONS_S, Purpose, update_backlog_rate_kbps
from relaytree.model.sizing import KBIT_PER_BYTE, compute_burst_kbit
from relaytree.node.core.forwarding import histories, replays
from relaytree.node.core.state import NO_RATE_REQUEST, NodeState, OutgoingLink, Phase
from relaytree.node.core.wire import FRAME_ROUTING_HEADER
from relaytree.node.timing import (
    CHECK_INTERVAL_S,
    PARENT_TIMEOUT_S,
    RECOVERY_BOUND_S,
    STALL_TIMEOUT_S,
    SUSPICION_TIMEOUT_S,
)

# A request exceeds the need by this factor, so that a need that grows slowly does not cause an epoch at each check.
REQUEST_MARGIN = 1.25
# Frames that a fault has delayed exceed their channels' mean rates and planned burst by less than this share.
_MAX_DELAYED_SURPLUS_SHARE = 0.1
_MIN_SETTLED_TOKEN_SHARE = 0.5  # A larger deficit can start a request, or the measurement of a floor.
_MAX_OLD_SURPLUS_SHARE = 0.5  # If their age shows that delay. It covers a publisher that sends batches.


def is_link_settled(link: OutgoingLink, now_s: float) -> bool:
    """Return whether nothing waits, nothing is requested, and the bucket shows no burst."""
    shaper = link.shaper
    return not (
        shaper.has_backlog
        or link.rate_request != NO_RATE_REQUEST
        or link.catch_up_rates_kbps
        or link.peak_catch_up_kbps
        or link.speculative_limit_kbps
        or link.replaying_downstreams
        or link.frame_searches
        or link.late_check_count
        or any(link.backlog_state)
        or shaper.bucket.refill_tokens(now_s) < _MIN_SETTLED_TOKEN_SHARE * shaper.bucket.capacity
    )


def check_backlog(node: NodeState, link: OutgoingLink, now_s: float) -> None:
    shaper = link.shaper
    if not shaper.rate_kbps:
        return
    waits_for_tokens = _can_use_more_rate(node, link, now_s)
    deficit_kbit = shaper.compute_deficit_bytes(now_s) * KBIT_PER_BYTE if waits_for_tokens else 0.0
    extra_kbps = update_backlog_rate_kbps(
        link.backlog_state, CHECK_INTERVAL_S, deficit_kbit, shaper.rate_kbps, link.row.queue_delay_ms
    )
    extra_kbps += request_catch_up_rate(node, link, now_s)
    if link.catch_up_rates_kbps:
        shaper.burst_end_s = now_s + WINDOW_S
    if extra_kbps or link.replaying_downstreams or link.frame_searches or link.rate_request != NO_RATE_REQUEST:
        rates_kbps = _compute_replay_rates_kbps(node, link, now_s)
        rates_kbps[Purpose.LIVE] += extra_kbps
        _update_request(node, link, rates_kbps, may_rise=waits_for_tokens)
    else:
        shaper.replay_start = None
    if not (shaper.backlog_bytes and waits_for_tokens):
        shaper.empty_time_s = now_s
    if shaper.backlog_bytes or link.late_check_count:
        _drop_stale_frames(node, link, waits_for_tokens)


def request_catch_up_rate(node: NodeState, link: OutgoingLink, now_s: float) -> int:
    """Request and return what the origins ask for. A catch-up behind a full link is long, so its request can fall."""
    speculative_kbps = sum(link.catch_up_rates_kbps[channel] for channel in link.speculative_channels)
    rate_kbps, limit_kbps = sum(link.catch_up_rates_kbps.values()) - speculative_kbps, link.rate_request[Purpose.LIVE]
    is_short = link.load[0] + rate_kbps > max(limit_kbps, _get_assured_limit_kbps(link))
    # The first burst of a backlog can fill the socket, which must not withdraw the rate that was granted for it.
    is_short = is_short and (link.speculative_limit_kbps > 0 or _can_use_more_rate(node, link, now_s))
    if rate_kbps and (is_short or (limit_kbps and 2 * rate_kbps < link.peak_catch_up_kbps)):
        link.rate_request = math.ceil(link.load[0] + REQUEST_MARGIN * rate_kbps), *link.rate_request[1:]
        link.peak_catch_up_kbps = rate_kbps
        node.report_callback()
    elif not rate_kbps:
        link.peak_catch_up_kbps = 0
    _update_speculative_limit(node, link, speculative_kbps and rate_kbps + speculative_kbps, now_s)
    return rate_kbps


def _update_speculative_limit(node: NodeState, link: OutgoingLink, rate_kbps: int, now_s: float) -> None:
    """Request `rate_kbps` above the mean rate at the lowest priority. The request does not fall until it is 0."""
    limit_kbps = link.speculative_limit_kbps
    if not rate_kbps:
        limit_kbps = 0
    elif link.load[0] + rate_kbps > max(limit_kbps, link.row.limit_kbps) and _can_use_more_rate(node, link, now_s):
        limit_kbps = math.ceil(link.load[0] + REQUEST_MARGIN * rate_kbps)
    if limit_kbps != link.speculative_limit_kbps:
        link.speculative_limit_kbps = limit_kbps
        node.report_callback()


def _get_assured_limit_kbps(link: OutgoingLink) -> int:
    """Return the limit up to which no request is required. The planner may withdraw a speculative grant at any time."""
    return 0 if link.speculative_limit_kbps else link.row.limit_kbps


def _can_use_more_rate(node: NodeState, link: OutgoingLink, now_s: float) -> bool:
    return not (link.shaper.is_socket_limited(now_s) or node.overload.cpu.is_core_full(now_s))


def _compute_replay_rates_kbps(node: NodeState, link: OutgoingLink, now_s: float) -> list[float]:
    """Count the frames that are still on their way to this node too, so that one epoch raises the whole path."""
    sizes_kbit = [size * KBIT_PER_BYTE for size in link.shaper.replay_queue.count_bytes(now_s)]
    sizes_kbit[Purpose.LIVE] += link.deferred_frames.size_bytes * KBIT_PER_BYTE
    if (entry := link.shaper.replay_queue.get_next_frame(now_s)) is not None and entry.priority is not entry.purpose:
        # An excess frame of a running stream is sent only from a nearly full bucket.
        sizes_kbit[entry.purpose] += link.shaper.compute_deficit_bytes(now_s) * KBIT_PER_BYTE
    for downstream in link.replaying_downstreams:
        frame_kbit = downstream.load[0] / node.plan.directory.channels[downstream.channel.index].fps
        for frame_range in downstream.awaited_frames.values():
            sizes_kbit[frame_range.purpose] += frame_kbit * (now_s < frame_range.deadline_s)
        if downstream.channel.history_transfers:
            sizes_kbit[Purpose.KEYFRAME] += histories.count_awaited_bytes(downstream) * KBIT_PER_BYTE
    for search in link.frame_searches:
        sizes_kbit[Purpose.RESUME] += search.awaited_bytes * search.is_fetched * KBIT_PER_BYTE
    return [size_kbit / duration_s for size_kbit, duration_s in zip(sizes_kbit, TARGET_DURATIONS_S, strict=True)]


def _measure_live_rate_kbps(link: OutgoingLink, now_s: float) -> float:
    """Return the rate that live frames take from requested ones. In a busy scene it exceeds the channels' mean."""
    shaper = link.shaper
    if shaper.replay_queue.get_next_frame(now_s) is None:
        shaper.replay_start = None
        return link.load[0]
    start_s, start_bytes = shaper.replay_start = shaper.replay_start or (now_s, shaper.live_bytes)
    if now_s < start_s + SUSPICION_TIMEOUT_S:
        return link.load[0]
    return max(link.load[0], (shaper.live_bytes - start_bytes) * KBIT_PER_BYTE / (now_s - start_s))


def _update_request(node: NodeState, link: OutgoingLink, rates_kbps: list[float], may_rise: bool) -> None:
    """A purpose's request starts when the link's own surplus is too small, and does not fall until nothing waits."""
    limits_kbps, extra_kbps = list(link.rate_request), 0.0
    live_kbps = _measure_live_rate_kbps(link, node.clock())
    for purpose, rate_kbps in enumerate(rates_kbps):
        extra_kbps += rate_kbps
        if not rate_kbps:
            limits_kbps[purpose] = 0
        elif may_rise and live_kbps + extra_kbps > max(limits_kbps[purpose], _get_assured_limit_kbps(link)):
            limits_kbps[purpose] = math.ceil(live_kbps + REQUEST_MARGIN * extra_kbps)
    if (request := (limits_kbps[0], limits_kbps[1], limits_kbps[2])) != link.rate_request:
        link.rate_request = request
        node.report_callback()


def _measure_backlog(link: OutgoingLink) -> dict[int, tuple[int, float]]:
    return link.shaper.measure_backlog(
        {index: downstream.channel.clocks for index, downstream in link.downstreams.items()}
    )


def _has_publisher_burst(node: NodeState, link: OutgoingLink, now_s: float) -> bool:
    """Return whether the backlog's frames left their origins as a burst. A fault only compresses them on the way."""
    max_share = _MAX_OLD_SURPLUS_SHARE if _is_backlog_old(node, link, now_s) else _MAX_DELAYED_SURPLUS_SHARE
    surplus_kbit = sum(
        (1 - max_share) * size * KBIT_PER_BYTE - link.downstreams[index].load[0] * span_s
        for index, (size, span_s) in _measure_backlog(link).items()
        if index in link.downstreams
    )
    return surplus_kbit > REQUEST_MARGIN * compute_burst_kbit(link.load)


def _compute_stale_excess_s(link: OutgoingLink) -> float:
    return max(SUSPICION_TIMEOUT_S, REQUEST_MARGIN * compute_burst_kbit(link.load) / link.shaper.rate_kbps)


def _compute_max_excess_s(link: OutgoingLink, now_s: float) -> float:
    """The longer a backlog has stood above the planned queue delay, the less likely a grant is to remove it."""
    shaper, age_s = link.shaper, link.late_check_count * CHECK_INTERVAL_S
    burst_s = compute_burst_kbit(link.load) / shaper.rate_kbps
    stale_s = _compute_stale_excess_s(link)
    if now_s > shaper.empty_time_s + PARENT_TIMEOUT_S:  # The gap marker would miss the bound.
        return max(stale_s, 2 * stale_s * (1 - age_s / PARENT_TIMEOUT_S))
    # Behind an empty bucket a keyframe is a backlog too, but one that drains before the next keyframe.
    draining_s = shaper.compute_spare_share() * PARENT_TIMEOUT_S + burst_s * max(0.0, 1 - age_s / RECOVERY_BOUND_S)
    return max(min(draining_s, stale_s), 2 * stale_s * (1 - age_s / PARENT_TIMEOUT_S))


def _drop_stale_frames(node: NodeState, link: OutgoingLink, waits_for_tokens: bool) -> None:
    """Frames that wait far longer than planned are late anyway. Without them, new frames are live."""
    shaper = link.shaper
    if not waits_for_tokens:
        channels = link.downstreams.keys() | {search.channel for search in link.frame_searches}
        shaper.remove_backlog_frames(retained_channels=channels)  # The child has shed the others.
        link.late_check_count = 0
        return
    excess_s = shaper.backlog_bytes / shaper.bucket.rate - link.row.queue_delay_ms / 1000
    link.late_check_count = link.late_check_count + 1 if excess_s > 0 else 0
    now_s = node.clock()
    if now_s < shaper.burst_end_s or (excess_s > 0 and _has_publisher_burst(node, link, now_s)):
        shaper.burst_end_s = now_s + WINDOW_S if excess_s > 0 else shaper.burst_end_s
        overflow_s = excess_s - 2 * _compute_stale_excess_s(link)
        if overflow_s > 0 and link.late_check_count * CHECK_INTERVAL_S > STALL_TIMEOUT_S:
            _shed_backlog(node, link, overflow_s * shaper.bucket.rate)
    elif excess_s > _compute_max_excess_s(link, now_s):
        _withhold_backlog(node, link, retained_channels=())


def _is_backlog_old(node: NodeState, link: OutgoingLink, now_s: float) -> bool:
    """Return whether the first frame is older than any at the start of a burst on this link."""
    frame = link.shaper.find_oldest_frame()
    if frame is None or (downstream := link.downstreams.get(FRAME_ROUTING_HEADER.unpack_from(frame)[1])) is None:
        return False
    channel = downstream.channel
    age_ms = 1000 * now_s - channel.clocks.read_ingest_time_us(frame) / 1000
    planned_age_ms = channel.delay_ms + channel.pacing_state.wait_ms + link.row.queue_delay_ms
    return age_ms > planned_age_ms + 1000 * SUSPICION_TIMEOUT_S


def _shed_backlog(node: NodeState, link: OutgoingLink, excess_bytes: float) -> None:
    """The link gets no rate for what its channels send. The streams that lose frames get `end` instead of a gap."""
    backlog, retained_channels = _measure_backlog(link), set(link.downstreams)
    indexes = backlog.keys() & retained_channels
    for index in sorted(indexes, key=lambda index: node.get_child_rank(link.downstreams[index])):
        if excess_bytes > 0:
            excess_bytes -= backlog[index][0]
            retained_channels.remove(index)
            node.note_slow_path(link.downstreams[index].channel)
    _withhold_backlog(node, link, retained_channels)


def _withhold_backlog(node: NodeState, link: OutgoingLink, retained_channels: Container[int]) -> None:
    for message in link.shaper.remove_backlog_frames(retained_channels):
        _, index, _, _, _, sequence = FRAME_ROUTING_HEADER.unpack_from(message)
        downstream = link.downstreams.get(index)
        if downstream is not None and downstream.phase is Phase.GRANTED:
            replays.withhold_frame(node, downstream, sequence, None)
