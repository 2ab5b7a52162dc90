"""An origin's steady frames take the relays' hot path together, as if the node were their parent."""

import math
from array import array
from itertools import groupby

from relaytree.node.core.buffers.send_queue import get_address
from relaytree.node.core.buffers.steady_kernel import ReceiveState
from relaytree.node.core.forwarding import frames
from relaytree.node.core.state import Channel, NodeState
from relaytree.node.core.wire import FRAME_ROUTING_HEADER
from relaytree.node.interface import Buffer


def _get_owner_id(message: Buffer) -> int:
    return id(message.obj if type(message) is memoryview else message)


class FrameBatch:
    """Its frames are numbered but not buffered yet, so `forward_frames` must precede any change of a channel."""

    def __init__(self, node: NodeState) -> None:
        self.messages: list[Buffer] = []  # Consecutive results of `Environment.join_frame`.
        self.frame_counts: dict[int, int] = {}  # Of `messages`, by channel.
        self.check_time_s = -math.inf  # Until then, further frames need not repeat the node's checks of the time.
        self.is_open = False  # More frames follow within the present callback.
        self._node, self._link = node, ReceiveState()

    def __enter__(self) -> None:
        self.is_open = True

    def __exit__(self, *_exception: object) -> None:
        self.is_open, self.check_time_s = False, -math.inf
        self.forward_frames()

    def enter_hot_path(self, channel: Channel) -> None:
        node, children = self._node, channel.children
        if not (channel.is_steady or children.waiting_downstreams or channel in node.updates):
            self._link.source, is_watched = node.plan.index, channel.viewers.listener is not None
            node.channel_table.set_steady_source(channel.buffer.slot, node.plan.index, children.queues, is_watched)

    def forward_frames(self) -> None:
        if not self.messages:
            return
        messages, self.messages, self.frame_counts = self.messages, [], {}
        for _, (data, *others) in groupby(messages, _get_owner_id):
            if others and isinstance(data, memoryview):  # They are adjacent in one block of the arena.
                block = memoryview(data.obj)
                start = get_address(data) - get_address(block)
                data = block[start : start + len(data) + sum(map(len, others))]
            read = array("q", (self._link.address, 0, len(data)))
            frames.forward_steady_frames(self._node, data, read, self._reject_frame)

    def _reject_frame(self, _link_address: int, data: Buffer, offset: int, _end: int) -> int:
        raise AssertionError(
            f"the hot path rejects this origin's frame {FRAME_ROUTING_HEADER.unpack_from(data, offset)}"
        )
