"""Where the streams of a node continue after it has adopted an origin failover late."""

from relaytree.model.records import RECORD_HEADER
from relaytree.node.forwarding.state import Channel
from relaytree.node.interface import RECORD_OFFSET
from relaytree.node.links.wire import Grant

_PACKET_SIZE, _SYNC_BYTE = 188, 0x47


def select_first_sequence(channel: Channel, grant: Grant) -> int:
    """Return the next live frame, or for MPEG-TS the latest buffered keyframe, without which a player would freeze."""
    keyframe_sequence = grant.keyframe_sequence or 0
    if keyframe_sequence >= grant.replay_limit and _is_transport_stream(channel):
        return keyframe_sequence
    return grant.state.last_sequence + 1


def _is_transport_stream(channel: Channel) -> bool:
    """Only the origin knows the publisher's format, but each frame of MPEG-TS is a run of whole packets."""
    frame = channel.buffer.get(max(channel.buffer, default=0), b"")
    payload = memoryview(frame)[RECORD_OFFSET + RECORD_HEADER.size :]
    return len(payload) % _PACKET_SIZE == 0 and set(payload[::_PACKET_SIZE]) == {_SYNC_BYTE}
