"""Passes the offsets of `origin_clocks` down a channel's tree, ahead of the frames to which they apply."""

from collections.abc import Mapping

from relaytree.node.core.state import Channel, NodeState, Upstream
from relaytree.node.core.wire import ClockNotice


def adopt_parent_offsets(node: NodeState, upstream: Upstream) -> None:
    """Call this after a change of `upstream.clock_offsets_ms`, or of the offset of its link."""
    if upstream is upstream.channel.route.active:
        link_offset_ms = upstream.link.clock.offset_ms
        offsets_ms = {sequence: offset + link_offset_ms for sequence, offset in upstream.clock_offsets_ms.items()}
        record_offsets(node, upstream.channel, offsets_ms)


def record_offsets(node: NodeState, channel: Channel, offsets_ms: Mapping[int, int]) -> None:
    if channel.clocks.add_offsets(offsets_ms):
        for downstream in channel.get_granted_downstreams():
            node.send_to_child(downstream.link, ClockNotice(channel.index, channel.clocks.offsets_ms))
