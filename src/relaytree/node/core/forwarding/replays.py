"""The parent's side of recovery: which of the frames that a child requests are queued, awaited or gone."""

from collections.abc import Set
from functools import partial
from itertools import chain

from relaytree.model.rate_requests import Purpose
from relaytree.node.core.buffers.expiry_history import decode_history, encode_history
from relaytree.node.core.buffers.ranges import FrameRange
from relaytree.node.core.links.deferred_frames import Deferral
from relaytree.node.core.state import Channel, Downstream, NodeState, OutgoingLink, Upstream
from relaytree.node.core.wire import IngestTimeNotice, ReplayLimit, RequestKind
from relaytree.node.interface import Buffer
from relaytree.node.timing import MIN_RETRY_DELAY_S, RECOVERY_BOUND_S, REPAIR_DURATION_S, SUSPICION_TIMEOUT_S

MAX_RANGE_LENGTH = 4096  # Exceeds the frames of a replay buffer, and bounds the work for one request.
# The waits of live frames add up over the hops of a path. A deferral therefore ends earlier by this multiple of the
# path's delay beyond the second value. See journal/bugs/R2-cut-with-long-trunks.md.
_DEFERRAL_REDUCTION_FACTOR, _SHORT_PATH_DELAY_S = 1.5, 0.1


def serve_requests(node: NodeState, downstream: Downstream) -> None:
    """Bring the link's queue in line with the `requested_ranges` of a granted child."""
    buffer, entries = downstream.channel.buffer, downstream.queued_frames
    requests = _select_frames(node, downstream) if downstream.requested_ranges else {}
    expired_sequence = buffer.expired_sequence
    for sequence in entries.keys() - requests.keys():
        (entries.pop(sequence) if sequence <= expired_sequence else entries[sequence]).frame = None
    if downstream.withheld_sequences:
        downstream.withheld_sequences = set(filter(expired_sequence.__lt__, downstream.withheld_sequences))
    downstream.awaited_frames = {}
    stale_ranges: dict[FrameRange, bool] = {}
    for sequence, frame_range in requests.items():
        queued_frame = entries[sequence].frame if sequence in entries else None
        if (frame := queued_frame or buffer.find_frame(sequence)) is not None:
            if frame_range not in stale_ranges:
                stale_ranges[frame_range] = _check_staleness(downstream, frame_range)
            _queue_frame(node, downstream, sequence, frame, frame_range, stale_ranges[frame_range])
        else:
            downstream.awaited_frames[sequence] = frame_range
    if requests:
        downstream.link.replaying_downstreams[downstream] = None
    else:
        downstream.link.replaying_downstreams.pop(downstream, None)


def release_live_frames(node: NodeState, link: OutgoingLink, now_s: float) -> float:
    """Queue deferred frames, and end the deferrals of finished repairs. Return the delay until the next call."""
    deferred = link.deferred_frames
    delay_s = deferred.release_frames(link.shaper, now_s)
    downstreams = link.downstreams
    for index in [
        index
        for index, deferral in deferred.deferrals.items()
        if (not downstreams[index].requested_ranges or now_s >= deferral.deadline_s)
        and deferred.is_empty(deferral, now_s)
    ]:
        del deferred.deferrals[index]
        _update_deferred_queues(downstreams[index].channel)
    return delay_s


def cancel_requests(downstream: Downstream) -> None:
    if (deferral := downstream.link.deferred_frames.deferrals.pop(downstream.channel.index, None)) is not None:
        deferral.is_cancelled = True  # Its frames must not follow the grant of a later subscription.
    downstream.link.replaying_downstreams.pop(downstream, None)
    for entry in chain(downstream.queued_frames.values(), *downstream.history_blocks.values()):
        entry.frame = None


def withhold_frame(node: NodeState, downstream: Downstream, sequence: int, frame: Buffer | None) -> None:
    """Record that the child does not get frame `sequence` live. It is sent if the child requests it."""
    downstream.withheld_sequences.add(sequence)
    downstream.queued_frames.pop(sequence, None)
    # A range with an open end also covers frames that the node did not know of when the request arrived.
    ranges = [each for each in downstream.requested_ranges if each.first_sequence <= sequence <= each.last_sequence]
    if ranges and frame is not None:
        downstream.awaited_frames.pop(sequence, None)
        downstream.link.replaying_downstreams[downstream] = None
        frame_range = min(ranges, key=_get_priority) if len(ranges) > 1 else ranges[0]
        _queue_frame(node, downstream, sequence, frame, frame_range, _check_staleness(downstream, frame_range))


def collect_resume_starts(downstream: Downstream) -> set[int]:
    return {each.first_sequence for each in downstream.requested_ranges if each.purpose is Purpose.RESUME}


def announce_origin_times(node: NodeState, downstream: Downstream, sequences: Set[int]) -> None:
    """Send the known ingest times of `sequences` ahead of the frames, which may wait for rate until they expire."""
    if not sequences:
        return
    buffer, read_time_us = downstream.channel.buffer, downstream.channel.clocks.read_ingest_time_us
    times_us = {sequence: time_us for sequence, time_us in buffer.announced_times_us.items() if sequence in sequences}
    times_us |= {sequence: read_time_us(buffer[sequence]) for sequence in sequences if sequence in buffer}
    if times_us:
        node.send_to_child(downstream.link, IngestTimeNotice(downstream.channel.index, times_us))


def receive_ingest_times(node: NodeState, upstream: Upstream, notice: IngestTimeNotice) -> None:
    channel = upstream.channel
    for sequence, time_us in notice.times_us.items():
        channel.buffer.announced_times_us[sequence] = time_us + 1000 * upstream.link.clock.offset_ms
    for downstream in channel.get_granted_downstreams():
        announce_origin_times(node, downstream, collect_resume_starts(downstream) & notice.times_us.keys())


def receive_replay_limit(node: NodeState, channel: Channel, message: ReplayLimit) -> None:
    channel.buffer.parent_retained_range = message.retained_range
    channel.buffer.parent_expiry_history = decode_history(message.expiry_ages, node.clock())
    channel.buffer.abandon_frames_before(message.first_sequence)
    forward_replay_limit(node, channel)
    node.mark_changed(channel)


def forward_replay_limit(node: NodeState, channel: Channel) -> None:
    """Tell those who wait for frames below the buffer's `replay_limit` that they will not arrive."""
    for downstream in channel.children.downstreams.values():
        if downstream.awaited_frames:
            serve_requests(node, downstream)
    if channel.viewers.listener is not None:
        channel.viewers.listener.handle_replay_limit()


def update_queues(node: NodeState, channel: Channel) -> None:
    channel.children.update_queues()
    node.mark_changed(channel)


def _update_deferred_queues(channel: Channel) -> None:
    """A deferral changes only where the frames go, so the channel stays on the hot path and needs no update."""
    channel.children.update_queues()
    if channel.is_steady:
        channel.enter_hot_path(channel.buffer.table.steady_sources[channel.buffer.slot])


def _get_priority(frame_range: FrameRange) -> tuple[Purpose, float]:
    return frame_range.purpose, -frame_range.deadline_s


def _select_frames(node: NodeState, downstream: Downstream) -> dict[int, FrameRange]:
    """Return the most urgent range of each requested frame that the child has not been sent, and that can exist."""
    buffer, entries, limit = downstream.channel.buffer, downstream.queued_frames, downstream.channel.buffer.replay_limit
    requests: dict[int, FrameRange] = {}
    has_expired_range = False
    for frame_range in sorted(downstream.requested_ranges, key=_get_priority):
        first_sequence, last_sequence = frame_range.first_sequence, min(frame_range.last_sequence, buffer.last_sequence)
        entry = entries.get(first_sequence)
        if first_sequence < limit and (entry is None or not (entry.is_sent or entry.frame)):
            start, stop = buffer.find_retained_range() or (0, 0)
            if not (frame_range.purpose is Purpose.RESUME and start <= first_sequence <= last_sequence < stop):
                first_sequence, has_expired_range = limit, True
                if frame_range.purpose is not Purpose.LIVE:  # A viewer can use only a complete replay.
                    continue
        sequences = range(max(first_sequence, last_sequence - MAX_RANGE_LENGTH), last_sequence + 1)
        is_all_owed = last_sequence <= downstream.grant_sequence and not entries
        for sequence in sequences if is_all_owed else filter(partial(_is_frame_owed, downstream), sequences):
            requests.setdefault(sequence, frame_range)
    if has_expired_range:
        message = ReplayLimit(downstream.channel.index, limit, buffer.find_retained_range())
        message.expiry_ages = encode_history(buffer.select_expiry_history(), node.clock())
        node.send_to_child(downstream.link, message)
    return requests


def _is_frame_owed(downstream: Downstream, sequence: int) -> bool:
    if (entry := downstream.queued_frames.get(sequence)) is not None:
        return not entry.is_sent
    return (
        sequence <= downstream.grant_sequence
        or sequence in downstream.withheld_sequences
        or sequence not in downstream.channel.buffer
    )


def _check_staleness(downstream: Downstream, frame_range: FrameRange) -> bool:
    """Return whether the streams that lacked `frame_range` have ended, as when its request has outlasted an outage."""
    buffer = downstream.channel.buffer
    last_sequence = buffer.last_sequence
    is_changed = downstream.checked_span != (frame_range, last_sequence) and frame_range.purpose is Purpose.LIVE
    if is_changed and (last_frame := buffer.find_frame(last_sequence)) is not None:
        first_frame = buffer.find_frame(max(frame_range.first_sequence, buffer.expired_sequence + 1))
        downstream.checked_span = None if first_frame is None else (frame_range, last_sequence)
        read_time_us = downstream.channel.clocks.read_ingest_time_us
        if read_time_us(last_frame) - read_time_us(first_frame or last_frame) > RECOVERY_BOUND_S * 1e6:
            # The child repeats the request without the frames that have arrived.
            downstream.stale_deadline_s = frame_range.deadline_s + MIN_RETRY_DELAY_S
    return frame_range.deadline_s <= downstream.stale_deadline_s


def _queue_frame(
    node: NodeState, downstream: Downstream, sequence: int, frame: Buffer, frame_range: FrameRange, is_stale: bool
) -> None:
    shaper, entry, sent_size = downstream.link.shaper, downstream.queued_frames.get(sequence), 0
    if entry is None or entry.frame is None:
        node.counters.replayed_frame_count += 1
    elif entry.purpose is frame_range.purpose:
        entry.deadline_s = frame_range.deadline_s
        return
    else:
        entry.frame, sent_size = None, entry.sent_size
    fps = node.plan.directory.channels[downstream.channel.index].fps
    entry = shaper.replay_queue.add_frame(frame, frame_range, fps, sent_size, is_stale)
    downstream.queued_frames[sequence] = entry
    shaper.has_backlog = True
    if downstream.channel.index not in downstream.link.deferred_frames.deferrals and entry.priority is Purpose.LIVE:
        _defer_live_frames(node, downstream, sequence, frame_range, fps)


def _defer_live_frames(
    node: NodeState, downstream: Downstream, sequence: int, frame_range: FrameRange, fps: float
) -> None:
    """Let the subscription's live frames wait for the missed frame `sequence`."""
    # Long after a join or a move, only the repair of one grandchild requests earlier frames. The others must not wait.
    age_s = (downstream.channel.buffer.last_sequence - downstream.grant_sequence) / fps
    is_settled = downstream.kind is not RequestKind.REPAIR and age_s > SUSPICION_TIMEOUT_S
    if sequence > downstream.grant_sequence or not is_settled:
        excess_delay_s = max(0.0, downstream.notified_delay_ms / 1000 - _SHORT_PATH_DELAY_S)
        deadline_s = frame_range.deadline_s - _DEFERRAL_REDUCTION_FACTOR * excess_delay_s
        if downstream.kind is not RequestKind.MOVE:
            # The child's timeout omits the delay of the detection and of each hop's request. The frame count does not.
            outage_age_s = (downstream.channel.buffer.last_sequence + 1 - frame_range.first_sequence) / fps
            deadline_s = min(deadline_s, node.clock() + REPAIR_DURATION_S - outage_age_s)
        downstream.link.deferred_frames.deferrals[downstream.channel.index] = Deferral(deadline_s)
        node.holding_links[downstream.link] = None
        _update_deferred_queues(downstream.channel)
