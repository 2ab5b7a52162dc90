"""Carries a `SegmentHistory` from the origin to an edge that begins to serve HLS. See journal/hls-cold-start.md.

The request climbs the channel's tree. The answer is a run of *blocks*, which are frames of the record kind
`HISTORY_KIND` whose payloads join to the encoded history. They travel like a viewer's replay from a keyframe: at the
lowest priority, within each link's reservation, and with a request for temporary rate. No replay buffer stores them.
A node that changes its parent asks the new one for the remaining blocks.
"""

from functools import partial

from relaytree.model.rate_requests import Purpose
from relaytree.node.core.buffers import segment_history
from relaytree.node.core.buffers.ranges import FrameRange
from relaytree.node.core.buffers.segment_history import HistoryReceiver, HistoryTransfer, SegmentHistory
from relaytree.node.core.state import Channel, Downstream, NodeState, Phase
from relaytree.node.core.wire import FRAME_HEADER, FRAME_HEADER_SIZE, RequestHistory, encode_frame
from relaytree.node.interface import Buffer, HistoryListener, HistoryOutline
from relaytree.node.stamps import compute_history_timeout_s
from relaytree.node.timing import RECOVERY_BOUND_S

HISTORY_KIND = 0x81
_BLOCK_SIZE_BYTES = 16 << 10  # A relay forwards whole blocks. The first one usually holds the outline.
_OUTLINE_BLOCK_COUNT = 3  # These precede the other blocks of every history on a link.
_MAX_BLOCK_COUNT = 2 * segment_history.MAX_HISTORY_BYTES // _BLOCK_SIZE_BYTES


def request_history(node: NodeState, channel: Channel, end_sequence: int, listener: HistoryListener) -> None:
    """Implements `DataPlane.request_history`."""
    data, total_sizes, has_outline = bytearray(), set[int](), False

    def add_block(block: Buffer) -> None:
        nonlocal has_outline
        total_sizes.add(_read_block(block)[2])
        if len(total_sizes) > 1:  # The origin has dropped a segment between two requests.
            return
        data.extend(memoryview(block)[FRAME_HEADER_SIZE:])
        while (section := segment_history.take_section(data)) is not None:
            if has_outline:
                listener.add_segment_frames(section[0])
            else:
                has_outline = True
                listener.add_outline(HistoryOutline(*section))

    _add_receiver(node, channel, end_sequence, listener, HistoryReceiver(0, add_block))


def serve_request(node: NodeState, downstream: Downstream, request: RequestHistory) -> None:
    """The request replaces the child's previous one with the same `end_sequence`."""
    channel, end_sequence, now_s = downstream.channel, request.end_sequence, node.clock()
    for key, entries in list(downstream.history_blocks.items()):
        if key == end_sequence or not entries or entries[-1].deadline_s <= now_s:
            for entry in downstream.history_blocks.pop(key):
                entry.frame = None
    outline_range = FrameRange(0, 0, Purpose.KEYFRAME, now_s + RECOVERY_BOUND_S)
    media_range = FrameRange(0, 0, Purpose.KEYFRAME, now_s + _get_timeout_s(node, channel))
    queue_block = partial(_queue_block, downstream, outline_range, media_range)
    if not channel.is_origin:
        _add_receiver(node, channel, end_sequence, downstream, HistoryReceiver(request.first_index, queue_block))
        return
    data = memoryview((channel.history or SegmentHistory()).encode_history(end_sequence))
    for offset in range(request.first_index * _BLOCK_SIZE_BYTES, len(data), _BLOCK_SIZE_BYTES):
        # The number orders the blocks in a queue, and differs from the sequence numbers of the channel's frames.
        number = 1 << 62 | end_sequence % (1 << 40) << 16 | offset // _BLOCK_SIZE_BYTES
        payload = data[offset : offset + _BLOCK_SIZE_BYTES]
        queue_block(encode_frame(channel.index, len(data), HISTORY_KIND << 8, number, end_sequence, payload))


def receive_block(node: NodeState, channel: Channel, block: Buffer) -> None:
    end_sequence, index, _ = _read_block(block)
    if (transfer := channel.history_transfers.get(end_sequence)) is not None and index < _MAX_BLOCK_COUNT:
        transfer.blocks[index] = block
        transfer.next_index += index == transfer.next_index
        update_transfers(node, channel, node.clock())


def update_transfers(node: NodeState, channel: Channel, now_s: float) -> None:
    """Pass on the blocks that have arrived, and request the others unless that would add to an overload."""
    upstream = channel.route.active
    for end_sequence, transfer in list(channel.history_transfers.items()):
        _deliver_blocks(transfer)
        if not transfer.receivers or now_s >= transfer.deadline_s:
            channel.history_transfers.pop(end_sequence, None)
        elif upstream is not None and not (upstream.admission_state or upstream.link.is_slow(now_s)):
            index = min(receiver.next_index for receiver in transfer.receivers.values())
            if transfer.subscription_id != upstream.subscription_id or index < transfer.next_index:
                transfer.subscription_id, transfer.next_index = upstream.subscription_id, index
                node.send_to_parent(upstream.link, RequestHistory(channel.index, end_sequence, index))


def count_awaited_bytes(downstream: Downstream) -> int:
    """Return the size of the blocks that the node will pass on to `downstream`, as far as their first ones tell it."""
    return sum(
        max(_read_block(next(iter(transfer.blocks.values())))[2] - receiver.next_index * _BLOCK_SIZE_BYTES, 0)
        for transfer in downstream.channel.history_transfers.values()
        if transfer.blocks and _is_open(downstream) and (receiver := transfer.receivers.get(downstream)) is not None
    )


def _get_timeout_s(node: NodeState, channel: Channel) -> float:
    return compute_history_timeout_s(node.plan.directory.channels[channel.index].keyframe_interval_s)


def _read_block(block: Buffer) -> tuple[int, int, int]:
    """Return its history's `end_sequence`, its own index, and its history's size."""
    _, _, total_size, *_, number, end_sequence = FRAME_HEADER.unpack_from(block)
    return end_sequence, number & 0xFFFF, total_size


def _add_receiver(node: NodeState, channel: Channel, end_sequence: int, key: object, receiver: HistoryReceiver) -> None:
    transfer = channel.history_transfers.setdefault(end_sequence, HistoryTransfer(0.0))
    transfer.receivers[key], transfer.deadline_s = receiver, node.clock() + _get_timeout_s(node, channel)
    update_transfers(node, channel, node.clock())


def _deliver_blocks(transfer: HistoryTransfer) -> None:
    for key, receiver in list(transfer.receivers.items()):
        is_finished = isinstance(key, Downstream) and not _is_open(key)
        while not is_finished and (block := transfer.blocks.get(receiver.next_index)) is not None:
            receiver.next_index += 1
            receiver.add_block(block)
            is_finished = receiver.next_index * _BLOCK_SIZE_BYTES >= _read_block(block)[2]
        if is_finished:
            del transfer.receivers[key]


def _is_open(downstream: Downstream) -> bool:
    return downstream.link.downstreams.get(downstream.channel.index) is downstream and downstream.phase is Phase.GRANTED


def _queue_block(downstream: Downstream, outline_range: FrameRange, media_range: FrameRange, block: Buffer) -> None:
    if _is_open(downstream):
        link, (end_sequence, index, _) = downstream.link, _read_block(block)
        frame_range = outline_range if index < _OUTLINE_BLOCK_COUNT else media_range
        entry = link.shaper.replay_queue.add_frame(block, frame_range, 1.0)
        downstream.history_blocks.setdefault(end_sequence, []).append(entry)
        link.shaper.has_backlog, link.replaying_downstreams[downstream] = True, None
