"""Forwarding of frames, keepalives and replay limits from parents to children and viewers."""

from collections.abc import Iterable

import msgspec

from relaytree.model.records import KEYFRAME_FLAG, MAX_FRAME_SIZE_BYTES
from relaytree.node.forwarding.channel_table import NO_RECEIVERS, STAGE_SIZE, ChannelTable, Receivers
from relaytree.node.forwarding.state import Channel, Downstream, IncomingLink, NodeState, Upstream
from relaytree.node.interface import Buffer
from relaytree.node.links.fragments import PartialFrame
from relaytree.node.links.wire import (
    EXCESS_WATERMARK,
    FRAME_HEADER_SIZE,
    FRAME_ROUTING_HEADER,
    Keepalive,
    MessageKind,
    ReplayLimit,
    encode_fragment,
    replace_watermark,
)
from relaytree.node.recovery.replay_demand import create_notice, handle_catch_up, request_replay_rate
from relaytree.node.recovery.stale_frames import measure_lateness_s

MAX_REORDERED_AGE_S = 0.5

Read = tuple[IncomingLink, Buffer, int, int]  # The link received the buffer's bytes from an offset to an end.

_unpack_header = FRAME_ROUTING_HEADER.unpack_from


def forward_steady_frames(table: ChannelTable, reads: Iterable[Read]) -> Read | None:
    """The hot path: forward live frames of steady channels. At any other message, return the rest of its read.

    A steady channel has one healthy upstream and no waiting request, so no state depends on its frames.
    """
    slots, sources, all_receivers = table.slots, table.steady_sources, table.receivers
    last_sequences, watermarks, staged_positions = table.last_sequences, table.watermarks, table.staged_positions
    channel_count, stage_mask = len(slots), STAGE_SIZE - 1
    data: Buffer = b""
    # The frames from `run_offset` to `offset` are not yet queued for `receivers`. A run can span adjacent reads.
    receivers, run_offset, offset, position = NO_RECEIVERS, 0, 0, 0
    for link, read_data, read_offset, end in reads:
        if read_offset != offset or read_data is not data:
            _queue_run(receivers, data, run_offset, offset)
            receivers, data, offset, position = NO_RECEIVERS, read_data, read_offset, table.store_buffer(read_data)
        source, last_offset = link.source, -1 if link.parser.missing_size else end - FRAME_HEADER_SIZE
        while offset <= last_offset:
            kind, index, watermark, flags, length, sequence = _unpack_header(data, offset)
            frame_end = offset + FRAME_HEADER_SIZE + length
            if kind or frame_end > end or index >= channel_count or length > MAX_FRAME_SIZE_BYTES:
                break
            slot = slots[index]
            if sources[slot] != source or sequence != last_sequences[slot] + 1 or watermark < watermarks[slot]:
                break
            last_sequences[slot], watermarks[slot] = sequence, watermark
            stage_index = sequence & stage_mask
            staged_positions[slot * STAGE_SIZE + stage_index] = position + offset
            if stage_index == stage_mask:
                table.collect_tail(slot)
            if flags and flags & KEYFRAME_FLAG:
                table.keyframe_sequences[slot] = sequence
            if all_receivers[slot] is not receivers:
                if receivers.queues:  # `_queue_run`, without the cost of a call for each frame.
                    run = data[run_offset:offset]
                    for queue in receivers.queues:
                        queue.append(run)
                receivers, run_offset = all_receivers[slot], offset
                if (listener := receivers.listener) is not None:
                    frame = data[offset:frame_end]
                    for queue in receivers.queues:
                        queue.append(frame)
                    receivers = NO_RECEIVERS
                    listener.handle_frame(sequence, frame)
            offset = frame_end
        if offset < end:
            _queue_run(receivers, data, run_offset, offset)
            return link, data, offset, end
    _queue_run(receivers, data, run_offset, offset)
    return None


def _queue_run(receivers: Receivers, data: Buffer, offset: int, end: int) -> None:
    if receivers.queues:
        run = data[offset:end]
        for queue in receivers.queues:
            queue.append(run)


def receive_watermark(upstream: Upstream, watermark: int) -> None:
    upstream.watermark = max(upstream.watermark, watermark)
    if not upstream.channel.is_frozen:
        upstream.channel.watermark = max(upstream.channel.watermark, watermark)


def receive_fragment(node: NodeState, upstream: Upstream, fragment: bytes) -> None:
    """Forward a live fragment at once, so that a large frame does not wait for its last byte again on each link."""
    channel = upstream.channel
    partial, frame = channel.assembler.add_fragment(fragment)
    if fragment[0] != MessageKind.LIVE_FRAGMENT:
        if frame is not None:
            receive_background_frame(node, channel, frame)
    elif frame is not None:
        receive_live_frame(node, upstream, frame, partial)
    elif partial is not None:
        if not (partial.forwarded_size or channel.stale_times_us or _unpack_header(fragment)[5] in channel.buffer):
            partial.receivers = frozenset(channel.get_granted_downstreams())
        partial.forwarded_size = partial.received_size
        for downstream in channel.downstreams.values():
            if downstream in partial.receivers:
                downstream.link.shaper.queue.append(fragment)


def receive_live_frame(node: NodeState, upstream: Upstream, frame: Buffer, partial: PartialFrame | None = None) -> None:
    channel = upstream.channel
    _, _, watermark, flags, _, sequence = _unpack_header(frame)
    receive_watermark(upstream, watermark)
    if channel.stale_times_us and (lateness_s := measure_lateness_s(node, channel, frame)):
        frame = replace_watermark(frame, channel.index, EXCESS_WATERMARK)
        if _store_frame(node, channel, sequence, frame, flags):
            forward_stale_frame(node, channel, sequence, frame, lateness_s)
        return
    if watermark > channel.watermark:
        frame = replace_watermark(frame, channel.index, channel.watermark)
    if _store_frame(node, channel, sequence, frame, flags):
        forward_live_frame(channel, sequence, frame, partial)


def receive_background_frame(node: NodeState, channel: Channel, frame: Buffer) -> None:
    """Take a low-priority frame. Its watermark is not the sender's, and does not raise this node's."""
    _, _, watermark, flags, _, sequence = _unpack_header(frame)
    if not _store_frame(node, channel, sequence, frame, flags):
        return
    # A recent frame that a move reordered is within the reservation. At low priority it could starve on a full link.
    age_s = (channel.buffer.last_sequence - sequence) / node.plan.directory.channels[channel.index].fps
    is_from_outage = channel.loss_time_s is not None or sequence <= channel.outage_sequence
    live_frame = None
    if watermark > EXCESS_WATERMARK and age_s <= MAX_REORDERED_AGE_S and not is_from_outage and channel.queues:
        live_frame = replace_watermark(frame, channel.index, min(watermark, channel.watermark))
    forward_background_frame(channel, sequence, frame, live_frame)


def _store_frame(node: NodeState, channel: Channel, sequence: int, frame: Buffer, flags: int) -> bool:
    if not channel.is_steady:
        node.mark_changed(channel)
    is_new = channel.buffer.add_frame(sequence, frame, bool(flags & KEYFRAME_FLAG))
    node.counters.duplicate_frame_count += not is_new
    return is_new


def forward_live_frame(channel: Channel, sequence: int, frame: Buffer, partial: PartialFrame | None = None) -> None:
    """Forward `frame`. The children that have been sent its first fragments get only the rest."""
    if partial is None or not partial.receivers:
        for queue in channel.queues:
            queue.append(frame)
    else:
        last_fragment = encode_fragment(MessageKind.LIVE_FRAGMENT, frame, partial.forwarded_size, len(frame))
        for downstream in channel.get_granted_downstreams():
            downstream.link.shaper.queue.append(last_fragment if downstream in partial.receivers else frame)
    if channel.listener is not None:
        channel.listener.handle_frame(sequence, frame)


def forward_background_frame(channel: Channel, sequence: int, frame: Buffer, live_frame: bytes | None = None) -> None:
    """Forward `frame` at low priority, or `live_frame` to the children that were granted before it."""
    for downstream in channel.get_granted_downstreams():
        if live_frame is not None and sequence > downstream.grant_sequence:
            downstream.link.shaper.queue.append(live_frame)
        elif sequence > (downstream.after_sequence or 0):
            downstream.queue_background_frame(sequence)
    if channel.listener is not None:
        channel.listener.handle_frame(sequence, frame)


def forward_stale_frame(node: NodeState, channel: Channel, sequence: int, frame: Buffer, lateness_s: float) -> None:
    """Forward a frame of a burst that ends with frames that are `lateness_s` newer."""
    handle_catch_up(node, channel, create_notice(channel.index, lateness_s))
    forward_background_frame(channel, sequence, frame)


def create_keepalive(channel: Channel) -> Keepalive:
    stream_state = channel.buffer.last_sequence, channel.has_publisher, channel.ended_sequence
    return Keepalive(channel.index, channel.watermark, channel.keepalive_watermark, *stream_state)


def receive_channel_state(upstream: Upstream, state: Keepalive) -> bool:
    """Adopt the content of a keepalive or a grant, and return whether it is newer than any before."""
    channel = upstream.channel
    receive_watermark(upstream, state.watermark)
    channel.buffer.note_sequence(state.last_sequence)
    if state.origin_watermark <= channel.keepalive_watermark:
        return False
    channel.keepalive_watermark, channel.has_publisher = state.origin_watermark, state.has_publisher
    channel.ended_sequence = state.ended_sequence
    return True


def receive_keepalive(node: NodeState, upstream: Upstream, keepalive: Keepalive) -> None:
    channel = upstream.channel
    if not channel.is_steady:
        node.mark_changed(channel)
    if receive_channel_state(upstream, keepalive):
        forward_keepalive(node, channel, msgspec.structs.replace(keepalive, watermark=channel.watermark))


def forward_keepalive(node: NodeState, channel: Channel, keepalive: Keepalive) -> None:
    node.send_to_children(channel, keepalive)
    if channel.listener is not None:
        channel.listener.handle_keepalive(keepalive.last_sequence, keepalive.has_publisher)


def start_replay(node: NodeState, downstream: Downstream, after_sequence: int, last_sequence: int) -> None:
    """Queue the buffered frames above `after_sequence` through `last_sequence` for a granted child."""
    buffer = downstream.channel.buffer
    request_replay_rate(node, downstream, last_sequence - max(after_sequence, buffer.replay_limit - 1))
    for sequence in buffer:
        if after_sequence < sequence <= last_sequence:
            downstream.queue_background_frame(sequence)
            node.counters.replayed_frame_count += 1
    _send_replay_limit(node, downstream)


def forward_replay_limit(node: NodeState, channel: Channel) -> None:
    """Tell those who may wait for frames below the buffer's `replay_limit` that they will not arrive."""
    for downstream in channel.get_granted_downstreams():
        _send_replay_limit(node, downstream)
    if channel.listener is not None:
        channel.listener.handle_replay_limit()


def announce_expired_frames(node: NodeState, channel: Channel) -> None:
    """Tell each child whose queued replay has lost its first frames that they will not arrive."""
    for downstream in channel.get_granted_downstreams():
        sequences = _get_first_queued_sequences(downstream)
        if downstream.is_limit_withheld or (sequences and min(sequences) <= channel.buffer.expired_sequence):
            _send_replay_limit(node, downstream)


def _get_first_queued_sequences(downstream: Downstream) -> list[int]:
    shaper = downstream.link.shaper
    return shaper.get_first_sequences(downstream.background) + shaper.get_first_sequences(downstream.viewer_replay)


def _send_replay_limit(node: NodeState, downstream: Downstream) -> None:
    downstream.background.drop_expired_sequences()
    downstream.viewer_replay.drop_expired_sequences()
    # The message overtakes the frames that wait at low priority, so it must not exclude them.
    buffer = downstream.channel.buffer
    sequences = [sequence for sequence in _get_first_queued_sequences(downstream) if sequence > buffer.expired_sequence]
    first_sequence = min([buffer.replay_limit, *sequences])
    downstream.is_limit_withheld = first_sequence < buffer.replay_limit
    if (downstream.after_sequence or 0) + 1 < first_sequence:
        node.send_to_child(downstream.link, ReplayLimit(downstream.channel.index, first_sequence))
