"""Carries a `SegmentHistory` from the origin to an edge that begins to serve HLS. See journal/hls-cold-start.md.

The request climbs the channel's tree. The answer is a run of *blocks*, which are frames of the record kind
`HISTORY_KIND` whose payloads join to the history's frames. They travel like a viewer's replay from a keyframe: at the
lowest priority, within each link's reservation, and with a request for temporary rate. No replay buffer stores them.
A node that changes its parent asks the new one for the remaining blocks.
"""

from collections.abc import Callable
from functools import partial

from relaytree.model.rate_requests import Purpose
from relaytree.node.core.buffers.ranges import FrameRange
from relaytree.node.core.buffers.segment_history import MAX_HISTORY_BYTES, HistoryTransfer
from relaytree.node.core.state import Channel, Downstream, NodeState, Phase
from relaytree.node.core.wire import FRAME_HEADER, FRAME_HEADER_SIZE, RequestHistory, encode_frame, split_frames
from relaytree.node.interface import Buffer
from relaytree.node.timing import HISTORY_TIMEOUT_S

HISTORY_KIND = 0x81
_LAST_BLOCK_FLAG = 2
_BLOCK_SIZE_BYTES = 64 << 10  # A relay forwards whole blocks.
_MAX_BLOCK_COUNT = MAX_HISTORY_BYTES // _BLOCK_SIZE_BYTES + 1


def request_history(
    node: NodeState, channel: Channel, end_sequence: int, handle_frames: Callable[[list[Buffer]], None]
) -> None:
    """Implements `DataPlane.request_history`."""
    blocks: list[Buffer] = []

    def add_block(block: Buffer) -> None:
        blocks.append(block)
        if FRAME_HEADER.unpack_from(block)[5] & _LAST_BLOCK_FLAG:
            handle_frames(_join_blocks(blocks))

    _add_receiver(node, channel, RequestHistory(channel.index, end_sequence, 0), add_block)


def serve_request(node: NodeState, downstream: Downstream, request: RequestHistory) -> None:
    channel, deadline_s = downstream.channel, node.clock() + HISTORY_TIMEOUT_S
    queue_block = partial(_queue_block, downstream, FrameRange(0, 0, Purpose.KEYFRAME, deadline_s))
    if not channel.is_origin:
        _add_receiver(node, channel, request, queue_block)
        return
    data = memoryview(b"".join(channel.history.list_frames(request.end_sequence) if channel.history else ()))
    last_index = max(len(data) - 1, 0) // _BLOCK_SIZE_BYTES
    for index in range(request.first_index, max(last_index, request.first_index) + 1):
        payload = data[index * _BLOCK_SIZE_BYTES : (index + 1) * _BLOCK_SIZE_BYTES]
        flags = HISTORY_KIND << 8 | _LAST_BLOCK_FLAG * (index >= last_index)
        sequence = _compute_block_sequence(request.end_sequence, index)
        queue_block(encode_frame(channel.index, len(data), flags, sequence, 0, payload))


def receive_block(channel: Channel, block: Buffer) -> None:
    *_, flags, _, sequence, _ = FRAME_HEADER.unpack_from(block)
    for transfer in channel.history_transfers.copy():
        index = transfer.next_index
        if sequence == _compute_block_sequence(transfer.end_sequence, index) and index < _MAX_BLOCK_COUNT:
            transfer.blocks.append(block)
            if flags & _LAST_BLOCK_FLAG:
                channel.history_transfers.remove(transfer)
            for first_index, receiver in transfer.receivers:
                if index >= first_index:
                    receiver(block)


def update_requests(node: NodeState, channel: Channel, now_s: float) -> None:
    """Send the requests that the channel's present parent lacks, unless they would add to an overload."""
    transfers, upstream = channel.history_transfers, channel.route.active
    transfers[:] = [transfer for transfer in transfers if now_s < transfer.deadline_s]
    if upstream is None or upstream.admission_state or upstream.link.is_slow(now_s):
        return
    for transfer in transfers:
        if transfer.subscription_id != upstream.subscription_id:
            transfer.subscription_id = upstream.subscription_id
            request = RequestHistory(channel.index, transfer.end_sequence, transfer.next_index)
            node.send_to_parent(upstream.link, request)


def _compute_block_sequence(end_sequence: int, index: int) -> int:
    """It orders the blocks of one history, and differs from the sequence numbers of the channel's frames."""
    return 1 << 62 | end_sequence % (1 << 40) << 16 | index % (1 << 16)


def _join_blocks(blocks: list[Buffer]) -> list[Buffer]:
    """A block's watermark is the size of its history, which changes if the origin drops a segment meanwhile."""
    data = b"".join(memoryview(block)[FRAME_HEADER_SIZE:] for block in blocks)
    is_consistent = all(FRAME_HEADER.unpack_from(block)[2] == len(data) for block in blocks)
    return list(split_frames(memoryview(data))) if is_consistent else []


def _add_receiver(
    node: NodeState, channel: Channel, request: RequestHistory, receiver: Callable[[Buffer], None]
) -> None:
    now_s, first_index = node.clock(), request.first_index
    for transfer in channel.history_transfers:
        is_recent = now_s < transfer.deadline_s - HISTORY_TIMEOUT_S / 2
        if is_recent and transfer.end_sequence == request.end_sequence and transfer.first_index <= first_index:
            break
    else:
        transfer = HistoryTransfer(request.end_sequence, first_index, now_s + HISTORY_TIMEOUT_S)
        channel.history_transfers.append(transfer)
    transfer.receivers.append((first_index, receiver))
    update_requests(node, channel, now_s)
    for block in transfer.blocks[first_index - transfer.first_index :]:
        receiver(block)


def _queue_block(downstream: Downstream, frame_range: FrameRange, block: Buffer) -> None:
    link = downstream.link
    if link.downstreams.get(downstream.channel.index) is downstream and downstream.phase is Phase.GRANTED:
        link.shaper.replay_queue.add_frame(block, frame_range, 1.0)
        link.shaper.has_backlog, link.replaying_downstreams[downstream] = True, None
