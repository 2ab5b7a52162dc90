"""Forwarding of frames and keepalives from parents to children and viewers."""

from array import array
from collections.abc import Callable, Sequence

import msgspec

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.node.core.buffers.fragments import PartialFrame
from relaytree.node.core.buffers.paced_queue import PacingState
from relaytree.node.core.buffers.steady_kernel import END, LINK_ADDRESS, OFFSET, READ_FIELD_COUNT
from relaytree.node.core.forwarding import histories, paced_subscriptions, replays, spare_rates
from relaytree.node.core.forwarding.stale_frames import check_frame_staleness
from relaytree.node.core.state import Channel, Downstream, NodeState, Upstream
from relaytree.node.core.wire import (
    EXCESS_WATERMARK,
    FRAGMENT_RANGE,
    FRAME_HEADER_SIZE,
    FRAME_ROUTING_HEADER,
    LIVE_FRAGMENT_KIND,
    Keepalive,
    KeepaliveKind,
    MessageKind,
    PacingNotice,
    encode_fragment,
    replace_watermark,
)
from relaytree.node.interface import RECORD_OFFSET, Buffer

_unpack_header = FRAME_ROUTING_HEADER.unpack_from


def forward_steady_frames(
    node: NodeState, data: Buffer, reads: "array[int]", handle_rest: Callable[[int, Buffer, int, int], int]
) -> None:
    """The hot path: forward the live frames of steady channels in `reads`, whose links are distinct.

    A steady channel has one healthy upstream and no waiting request, so no state depends on its frames. At any other
    message, `handle_rest` gets the link's address and the rest of the read, and returns where the hot path continues.
    """
    index, count = 0, len(reads) // READ_FIELD_COUNT
    while index < count:
        index, can_continue, watched_offsets, listed_offsets = node.channel_table.route_frames(data, reads, index)
        if listed_offsets:
            _append_to_lists(node, data, listed_offsets)
        if watched_offsets:
            deliver_frames(node, data, watched_offsets)
        if index < count and not can_continue:
            row = index * READ_FIELD_COUNT
            reads[row + OFFSET] = handle_rest(reads[row + LINK_ADDRESS], data, reads[row + OFFSET], reads[row + END])
            index += reads[row + OFFSET] == reads[row + END]


def _append_to_lists(node: NodeState, data: Buffer, offsets: Sequence[int]) -> None:
    for offset in offsets:
        _, index, _, _, length, _ = _unpack_header(data, offset)
        frame = data[offset : offset + FRAME_HEADER_SIZE + length]
        for queue in node.channels[index].children.queues:
            if isinstance(queue, list):
                queue.append(frame)


def deliver_frames(node: NodeState, data: Buffer, offsets: "array[int]") -> None:
    """Give the steady frames at `offsets` to their channels' viewers."""
    channels = node.channels
    for offset in node.filter_frames(data, offsets):
        _, index, _, _, length, sequence = _unpack_header(data, offset)
        if (listener := channels[index].viewers.listener) is not None:
            listener.handle_frame(sequence, data[offset : offset + FRAME_HEADER_SIZE + length])


def receive_watermark(upstream: Upstream, watermark: int) -> None:
    upstream.watermark = max(upstream.watermark, watermark)
    if not upstream.channel.is_frozen:
        upstream.channel.raise_watermark(watermark)


def receive_fragment(node: NodeState, upstream: Upstream, fragment: bytes) -> None:
    """Forward a live fragment at once, so that a large frame does not wait for its last byte again on each link."""
    channel = upstream.channel
    partial, frame = channel.assembler.add_fragment(fragment)
    if fragment[0] != LIVE_FRAGMENT_KIND:
        if frame is not None and frame[RECORD_OFFSET] == histories.HISTORY_KIND:
            histories.receive_block(node, channel, frame)
        elif frame is not None:
            receive_replayed_frame(node, channel, frame)
    elif frame is not None:
        receive_live_frame(node, upstream, frame, partial)
    elif partial is not None:
        if not (partial.forwarded_size or channel.stale_times_us or _unpack_header(fragment)[5] in channel.buffer):
            partial.receivers = frozenset(channel.get_granted_downstreams())
        partial.forwarded_size = partial.received_size
        forward_fragment(channel, partial, fragment)


def forward_fragment(channel: Channel, partial: PartialFrame, fragment: bytes) -> None:
    channel.forwarded_fragment = partial, fragment
    for downstream in channel.children.downstreams.values():
        if downstream in partial.receivers:
            downstream.queue.append(fragment)


def get_forwarded_size(channel: Channel) -> int:
    """Return how many bytes of the channel's next frame the node has forwarded."""
    if channel.forwarded_fragment is None:
        return 0
    partial, fragment = channel.forwarded_fragment
    return partial.forwarded_size if _unpack_header(fragment)[5] == channel.buffer.last_sequence + 1 else 0


def forward_earlier_fragments(downstream: Downstream) -> None:
    """Give a new child the start of the next frame. As a whole, a large frame would block one link after the other."""
    channel = downstream.channel
    if channel.forwarded_fragment is not None and get_forwarded_size(channel):
        partial, fragment = channel.forwarded_fragment
        header = fragment[:FRAME_HEADER_SIZE] + FRAGMENT_RANGE.pack(0, partial.forwarded_size)
        downstream.queue.append(b"".join((header, *partial.chunks)))
        partial.receivers = {*partial.receivers, downstream}


def receive_live_frame(node: NodeState, upstream: Upstream, frame: Buffer, partial: PartialFrame | None = None) -> None:
    channel = upstream.channel
    _, _, watermark, flags, _, sequence = _unpack_header(frame)
    receive_watermark(upstream, watermark)
    upstream.last_sequence = sequence
    if channel.stale_times_us and check_frame_staleness(node, channel, frame):
        frame = replace_watermark(frame, channel.index, EXCESS_WATERMARK)
        if _store_frame(node, channel, sequence, frame, flags):
            withhold_frame(node, channel, sequence, frame)
        return
    if watermark > channel.watermark:
        frame = replace_watermark(frame, channel.index, channel.watermark)
    if _store_frame(node, channel, sequence, frame, flags):
        forward_live_frame(channel, sequence, frame, partial)


def receive_replayed_frame(node: NodeState, channel: Channel, frame: Buffer) -> None:
    """Take a low-priority frame. Its watermark is not the sender's, and does not raise this node's."""
    _, _, _, flags, _, sequence = _unpack_header(frame)
    if _store_frame(node, channel, sequence, frame, flags):
        withhold_frame(node, channel, sequence, frame)


def _store_frame(node: NodeState, channel: Channel, sequence: int, frame: Buffer, flags: int) -> bool:
    last_sequence = channel.buffer.last_sequence
    if sequence != last_sequence + 1 and (sequence >= last_sequence or sequence + 1 in channel.buffer):
        node.mark_changed(channel)  # Only the frames that open or close a hole matter to a steady channel.
    elif not channel.is_steady:
        node.note_progress(channel)
    is_new = channel.buffer.add_frame(sequence, frame, bool(flags & KEYFRAME_FLAG))
    node.counters.duplicate_frame_count += not is_new
    return is_new


def forward_live_frame(channel: Channel, sequence: int, frame: Buffer, partial: PartialFrame | None = None) -> None:
    """Forward `frame`. The children that have been sent its first fragments get only the rest."""
    if partial is not None:
        channel.forwarded_fragment = None
    if partial is None or not partial.receivers:
        for queue in channel.children.queues:
            queue.append(frame)
    else:
        last_fragment = encode_fragment(MessageKind.LIVE_FRAGMENT, frame, partial.forwarded_size, len(frame))
        for downstream in channel.get_granted_downstreams():
            downstream.queue.append(last_fragment if downstream in partial.receivers else frame)
    if channel.viewers.listener is not None:
        channel.viewers.listener.handle_frame(sequence, frame)


def withhold_frame(node: NodeState, channel: Channel, sequence: int, frame: Buffer) -> None:
    """Give a buffered frame that must not travel live to the viewers, and to the children that request it."""
    downstreams = channel.get_granted_downstreams() if channel.children.queues else ()
    for downstream in downstreams:
        replays.withhold_frame(node, downstream, sequence, frame)
    if sequence == channel.buffer.last_sequence:
        node.mark_changed(channel)
        if any(downstream.grant_sequence < sequence for downstream in downstreams):
            channel.children.require_notice()
    if channel.viewers.listener is not None:
        channel.viewers.listener.handle_frame(sequence, frame)


def create_keepalive(channel: Channel) -> Keepalive:
    stream_state = channel.buffer.last_sequence, channel.stream.has_publisher, channel.stream.ended_sequence
    keepalive = Keepalive(channel.index, channel.watermark, channel.stream.keepalive_watermark, *stream_state)
    keepalive.send_time_ms = channel.stream.keepalive_time_ms
    return keepalive


def receive_channel_state(upstream: Upstream, state: Keepalive) -> bool:
    """Adopt the content of a keepalive or a grant, and return whether it is newer than any before."""
    channel = upstream.channel
    receive_watermark(upstream, state.watermark)
    channel.buffer.note_sequence(state.last_sequence)
    if state.origin_watermark <= channel.stream.keepalive_watermark:
        return False
    channel.stream.set_publisher_state(state.has_publisher, state.ended_sequence)
    channel.stream.record_keepalive(state.origin_watermark, state.send_time_ms + upstream.link.clock.offset_ms)
    return True


def _update_unsteady_channel(node: NodeState, channel: Channel) -> None:
    if not channel.is_steady or channel.index in node.plan.former_trees:
        node.mark_changed(channel)


def receive_keepalive(node: NodeState, upstream: Upstream, keepalive: Keepalive) -> None:
    channel = upstream.channel
    _update_unsteady_channel(node, channel)
    if receive_channel_state(upstream, keepalive):
        keepalive = msgspec.structs.replace(keepalive, watermark=channel.watermark)
        keepalive.send_time_ms = channel.stream.keepalive_time_ms
        if channel.pacing_state.is_delayed:  # The origin's request may have waited in a queue.
            keepalive.requested_kbps = channel.pacing_state.requested_kbps
            if keepalive.kind is KeepaliveKind.STALL:
                keepalive.kind = KeepaliveKind.CATCH_UP
        forward_keepalive(node, channel, keepalive)


def receive_pacing_notice(node: NodeState, upstream: Upstream, notice: PacingNotice) -> None:
    channel, state = upstream.channel, PacingState(notice.wait_ms, notice.lag_ms, notice.requested_kbps)
    _update_unsteady_channel(node, channel)
    viewers = channel.viewers
    paced_subscriptions.collect_messages(channel, node.clock())
    was_behind_origin, upstream.pacing_state = channel.is_behind_origin, state
    if channel.is_behind_origin != was_behind_origin:
        node.mark_changed(channel)
    if upstream is channel.route.active:
        spare_rates.record_poll(node, channel, state.requested_kbps, KeepaliveKind.CATCH_UP)
        if viewers.listener is not None:
            viewers.listener.set_pacing_wait(state.wait_ms)
            if notice.is_idle:
                viewers.listener.handle_keepalive(
                    channel.buffer.last_sequence, channel.stream.has_publisher, node.clock()
                )


def forward_keepalive(node: NodeState, channel: Channel, keepalive: Keepalive) -> None:
    viewers = channel.viewers
    node.send_to_children(channel, keepalive)
    spare_rates.record_poll(node, channel, keepalive.requested_kbps, keepalive.kind)
    paced_subscriptions.record_takeover(node, channel, keepalive.kind is KeepaliveKind.TAKEOVER)
    if viewers.listener is not None and keepalive.is_failover_overdue:
        viewers.listener.handle_overdue_failover()
    elif viewers.listener is not None and keepalive.kind is KeepaliveKind.IDLE:
        viewers.listener.handle_keepalive(
            keepalive.last_sequence, keepalive.has_publisher, keepalive.send_time_ms / 1000
        )
