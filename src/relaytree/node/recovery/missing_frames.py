"""Which missing frames a node asks its parent for, and when it gives them up.

A parent sends missing frames in ascending order, on a link with little spare. So a request that includes frames for
which no stream waits delays those for which one does.
"""

import math

from relaytree.node.forwarding.state import Channel, NodeState, Phase, Upstream, lower_sequence
from relaytree.node.interface import GAP_TIMEOUT_S
from relaytree.node.links.wire import RequestKind, RequestReplay

# Viewers wait for missing frames for about this long after a loss is detected. Until then, replay has repair priority.
REPAIR_DURATION_S = 1.3
# With less of that time left, a replay would not finish, and would only take rate from those that can.
MIN_REPLAY_DURATION_S = 0.55
HOLE_CHECK_INTERVAL_S = 0.1


def skip_old_holes(node: NodeState, channel: Channel) -> None:
    """Give up the frames that precede a new loss or move by more than `REPAIR_DURATION_S`."""
    frame_count = math.ceil(node.plan.directory.channels[channel.index].fps * REPAIR_DURATION_S)
    channel.buffer.skip_frames_through(channel.buffer.last_sequence - frame_count)


def skip_overdue_holes(node: NodeState, channel: Channel) -> None:
    """Give up each hole that streams have covered with a gap, except for a recent part that a child has asked for."""
    buffer = channel.buffer
    min_sequence = buffer.last_sequence - math.ceil(node.plan.directory.channels[channel.index].fps * GAP_TIMEOUT_S)
    while (sequence := buffer.get_contiguous_sequence()) is not None and sequence < min_sequence:
        if sequence in buffer and not buffer.is_frame_overdue(sequence):  # The stream exceeds its declared frame rate.
            return
        end_sequence = min((each for each in buffer if each > sequence), default=buffer.last_sequence)
        requested_sequences = (downstream.repair_sequence or 0 for downstream in channel.downstreams.values())
        buffer.skip_frames_through(min([end_sequence, *(each for each in requested_sequences if each >= min_sequence)]))
        for upstream in channel.get_upstreams():
            upstream.repair_sequence = None


def abandon_expired_repair(channel: Channel, now_s: float) -> None:
    """Stop asking for the frames of an outage once no running stream can still use them."""
    if channel.loss_time_s is not None:
        has_request = channel.candidate is not None and channel.candidate.repair_sequence is not None
        if now_s > channel.repair_deadline_s - MIN_REPLAY_DURATION_S and not has_request:
            channel.buffer.forget_missing_frames()
    elif channel.outage_sequence and now_s > channel.repair_deadline_s:
        channel.buffer.skip_frames_through(channel.outage_sequence)
        channel.outage_sequence = 0


def request_frames(node: NodeState, channel: Channel, now_s: float) -> None:
    """Ask for the frames that running streams lack, and separately for older ones, which must not delay those."""
    upstream = channel.active if channel.is_healthy else channel.candidate
    if upstream is None or upstream.phase in (Phase.PREPARING, Phase.READY):
        return
    if not upstream.requires_replay and channel.previous is not None and channel.previous.is_healthy:
        return
    if (sequence := channel.buffer.get_contiguous_sequence()) is not None:
        _update_repair_request(node, upstream, sequence, now_s)
    if (sequence := channel.advance_viewer_replay(now_s)) is not None:
        is_repeat = channel.is_replay_repeat_due and sequence < channel.buffer.last_sequence
        channel.is_replay_repeat_due = False
        if is_repeat or not upstream.has_requested_frames_after(sequence):
            _send_request(node, upstream, sequence, 0)


def _update_repair_request(node: NodeState, upstream: Upstream, sequence: int, now_s: float) -> None:
    channel = upstream.channel
    if upstream.repair_sequence is None or sequence < upstream.repair_sequence:
        if upstream.kind is RequestKind.MOVE and now_s < channel.move_end_s:
            channel.repair_deadline_s = now_s + REPAIR_DURATION_S  # Without a fault, no gap is permitted.
        duration_ms = max(0, int((channel.repair_deadline_s - now_s) * 1000))
        if duration_ms or not upstream.has_requested_frames_after(sequence):
            _send_request(node, upstream, sequence, duration_ms)
    elif upstream.repair_sequence < upstream.grant_sequence <= sequence:
        viewer_sequence = channel.advance_viewer_replay(now_s)
        if viewer_sequence is None or viewer_sequence >= sequence:  # The parent has queued only unneeded frames.
            _send_request(node, upstream, sequence, repair_duration_ms=1)


def _send_request(node: NodeState, upstream: Upstream, after_sequence: int, repair_duration_ms: int) -> None:
    if repair_duration_ms:
        upstream.after_sequence = upstream.repair_sequence = after_sequence
    else:
        upstream.after_sequence = lower_sequence(upstream.after_sequence, after_sequence)
    node.send_to_parent(upstream.link, RequestReplay(upstream.channel.index, after_sequence, repair_duration_ms))
