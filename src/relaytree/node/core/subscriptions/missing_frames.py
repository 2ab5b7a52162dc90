"""The child's side of recovery: which ranges of frames a node lacks, and its request for them to its parent.

Every frame that does not arrive live is a hole, whatever the cause: a failure, a move, policing or a dropped backlog.
All descendants see the hole at the same time, so their requests, and those for rate, run in parallel.
"""

from itertools import pairwise

from relaytree.model.rate_requests import Purpose
from relaytree.model.sizing import BURST_SIZE_BYTES, KBIT_PER_BYTE
from relaytree.node.core.buffers.ranges import FrameRange, encode_range
from relaytree.node.core.state import Channel, NodeState, Phase, Upstream
from relaytree.node.core.subscriptions import admission_probes
from relaytree.node.core.wire import MAX_RANGE_COUNT, RequestFrames
from relaytree.node.timing import (
    GAP_TIMEOUT_S,
    MIN_RETRY_DELAY_S,
    OVERLAP_DURATION_S,
    REPAIR_DURATION_S,
)


def clear_ranges(channel: Channel) -> None:
    channel.missing_ranges = []


def add_range(channel: Channel, new_range: FrameRange) -> None:
    """Require the frames of `new_range`, unless a range for the same purpose already does."""
    for each in channel.missing_ranges:
        # A viewer's range is dropped as a whole if its first frame has expired, so it covers no later start.
        has_start = each.first_sequence == new_range.first_sequence or (
            each.purpose is Purpose.LIVE and each.first_sequence < new_range.first_sequence
        )
        is_covered = has_start and each.purpose is new_range.purpose and each.last_sequence >= new_range.last_sequence
        if is_covered and each.deadline_s + MIN_RETRY_DELAY_S >= new_range.deadline_s:
            return
    channel.missing_ranges.append(new_range)
    if len(channel.missing_ranges) > MAX_RANGE_COUNT and not _merge_latest_ranges(channel.missing_ranges):
        channel.missing_ranges.remove(max(channel.missing_ranges, key=lambda each: (each.purpose, -each.deadline_s)))


def _merge_latest_ranges(ranges: list[FrameRange]) -> bool:
    """Replace the two overlapping ranges of one purpose that expire last by their union; return whether any overlap."""
    for later, earlier in pairwise(sorted(ranges, key=lambda each: (each.purpose, each.first_sequence), reverse=True)):
        if later.purpose is earlier.purpose and later.first_sequence <= earlier.last_sequence:
            ranges.remove(later)
            ranges[ranges.index(earlier)] = FrameRange(
                earlier.first_sequence,
                max(earlier.last_sequence, later.last_sequence),
                earlier.purpose,
                max(earlier.deadline_s, later.deadline_s),
            )
            return True
    return False


def require_frames(channel: Channel, frame_range: FrameRange, now_s: float) -> None:
    """Require those frames of a child's or a viewer's `frame_range` that the node lacks."""
    if _trim_range(channel, frame_range, now_s):
        add_range(channel, frame_range)


def update_ranges(channel: Channel, now_s: float) -> None:
    """Add the new holes, and remove what has arrived, has expired or is no longer awaited."""
    for hole in channel.buffer.take_new_holes():
        if not _is_part_of_loss(channel, now_s):
            add_range(channel, FrameRange(hole.start, hole.stop - 1, Purpose.LIVE, now_s + REPAIR_DURATION_S))
    channel.missing_ranges = [each for each in channel.missing_ranges if _trim_range(channel, each, now_s)]


def _is_part_of_loss(channel: Channel, now_s: float) -> bool:
    """Return whether the range that a loss has opened covers a new hole, or has expired together with its streams.

    A slow parent delivers until another replaces it, which can take longer than that range lasts.
    """
    loss_time_s, previous = channel.route.loss_time_s, channel.route.previous
    if loss_time_s is None:
        return False
    is_delivering = previous is not None and previous.is_leaving and not previous.link.is_silent
    return not is_delivering or now_s < loss_time_s + REPAIR_DURATION_S


def is_frame_missing(channel: Channel, last_sequence: int, purpose: Purpose = Purpose.LIVE) -> bool:
    """Return whether `purpose`, or a more urgent one, waits for a frame up to `last_sequence`."""
    ranges = channel.missing_ranges
    return bool(ranges) and any(each.first_sequence <= last_sequence and each.purpose <= purpose for each in ranges)


def is_replay_under_way(channel: Channel) -> bool:
    """Return whether the only parent has the request for the only hole, whose last frame will cause an update."""
    route, ranges, buffer = channel.route, channel.missing_ranges, channel.buffer
    if route.active is None or route.previous or route.candidate or not route.active.is_healthy or len(ranges) != 1:
        return False
    is_end_of_hole = ranges[0].last_sequence == buffer.last_sequence or ranges[0].last_sequence + 1 in buffer
    return is_end_of_hole and ranges[0].purpose is Purpose.LIVE and route.active.requested_ranges == ranges


def request_frames(node: NodeState, channel: Channel, now_s: float) -> None:
    """Send the channel's ranges to its parent if they have changed. The request replaces the previous one."""
    route = channel.route
    upstream = route.active if channel.is_healthy else route.candidate
    if upstream is None or not (channel.missing_ranges or upstream.requested_ranges or route.previous):
        return
    if not upstream.is_subscribed or route.has_missed_failover or route.was_live_at_failover:  # It may skip frames.
        return
    ranges = [each for each in channel.missing_ranges if _is_request_useful(node, upstream, each, now_s)]
    _send_request(node, upstream, ranges, now_s)
    # A parent that has moved too may get a frame by a replay, and then forwards it only on request.
    if (previous := route.previous) is not None and previous.is_healthy and not upstream.is_repair:
        ranges = [each for each in channel.missing_ranges if _is_overlapped(upstream, each)]
        _send_request(node, previous, ranges, now_s)


def _is_overlapped(upstream: Upstream, frame_range: FrameRange) -> bool:
    """Return whether running streams lack `frame_range`, and it precedes the grant of `upstream`."""
    return frame_range.purpose is Purpose.LIVE and frame_range.last_sequence <= upstream.grant_sequence


def _send_request(node: NodeState, upstream: Upstream, ranges: list[FrameRange], now_s: float) -> None:
    if ranges != upstream.requested_ranges:
        upstream.requested_ranges = ranges
        request = RequestFrames(upstream.channel.index, [encode_range(each, now_s) for each in ranges])
        node.send_to_parent(upstream.link, request)


def _trim_range(channel: Channel, frame_range: FrameRange, now_s: float) -> bool:
    """Remove the buffered frames from both ends of `frame_range`, and return whether any frame is still required."""
    buffer, first_sequence, last_sequence = channel.buffer, frame_range.first_sequence, frame_range.last_sequence
    replay_limit = buffer.replay_limit
    if channel.is_healthy and last_sequence > buffer.last_sequence:
        last_sequence = buffer.last_sequence
    if first_sequence < replay_limit and frame_range.purpose is Purpose.LIVE:
        first_sequence = replay_limit
    last_sequence = buffer.find_contiguous_start(last_sequence) - 1
    while first_sequence <= last_sequence and first_sequence in buffer:
        first_sequence += 1
    is_available = first_sequence >= replay_limit
    if not is_available and frame_range.purpose is Purpose.RESUME:
        start, stop = buffer.find_retained_range() or (0, 0)
        is_available, last_sequence = first_sequence >= start, min(last_sequence, stop - 1)
    frame_range.first_sequence, frame_range.last_sequence = first_sequence, last_sequence
    if frame_range.purpose is Purpose.KEYFRAME and (buffer.keyframe_sequence or 0) > last_sequence:
        return False
    return is_available and first_sequence <= last_sequence and now_s < frame_range.deadline_s


def _is_request_useful(node: NodeState, upstream: Upstream, frame_range: FrameRange, now_s: float) -> bool:
    if upstream.admission_state:  # No stream depends on it yet.
        return False
    if frame_range.purpose is not Purpose.LIVE:  # Under overload, a viewer's replay would delay running streams.
        return admission_probes.check_replay(node, upstream.channel, upstream.link, 0.0, now_s) is None
    previous = upstream.channel.route.previous
    if previous is not None and previous.is_healthy and _is_overlapped(upstream, frame_range):
        # Otherwise the previous parent sends them. If it has dropped them as a backlog, it has no tokens for a replay.
        is_skipped = previous.last_sequence > frame_range.last_sequence
        return upstream.is_repair or previous.link.capacity.is_overloaded or is_skipped
    if upstream.phase is Phase.PENDING and upstream.is_repair:
        return True  # It tells the parent that a stream waits, which widens its search for a path.
    if frame_range in upstream.requested_ranges:
        return True
    spare_kbps = upstream.link.row.limit_kbps - upstream.link.load_kbps
    return can_finish_replay(upstream.rate_kbps, spare_kbps, frame_range.deadline_s - now_s)


def can_finish_replay(rate_kbps: float, spare_kbps: float, timeout_s: float) -> bool:
    """A replay that starts too late to finish would only take rate from those that can.

    Without time for an epoch that grants more rate, the link's burst and `spare_kbps` must hold the longest outage.
    """
    available_kbit = BURST_SIZE_BYTES * KBIT_PER_BYTE + max(spare_kbps, 0.0) * timeout_s
    return timeout_s >= OVERLAP_DURATION_S or rate_kbps * GAP_TIMEOUT_S <= available_kbit
