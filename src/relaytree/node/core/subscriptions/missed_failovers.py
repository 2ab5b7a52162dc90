"""Where the streams of a node continue after it has adopted an origin failover late."""

from relaytree.model import topology
from relaytree.model.records import RECORD_HEADER
from relaytree.node.core.state import Channel
from relaytree.node.core.wire import Grant
from relaytree.node.interface import RECORD_OFFSET
from relaytree.node.timing import RECOVERY_BOUND_S

_PACKET_SIZE, _SYNC_BYTE = 188, 0x47


def select_first_sequence(channel: Channel, definition: topology.Channel, grant: Grant) -> int:
    """Return the next live frame, or the latest keyframe if an MPEG-TS player would wait too long for the next one."""
    keyframe_sequence, live_sequence = grant.keyframe_sequence or 0, grant.state.last_sequence + 1
    wait_s = definition.keyframe_interval_s - (live_sequence - keyframe_sequence) / definition.fps
    if 0 <= wait_s <= RECOVERY_BOUND_S or keyframe_sequence < grant.replay_limit or not _is_transport_stream(channel):
        return live_sequence
    return keyframe_sequence


def _is_transport_stream(channel: Channel) -> bool:
    """Only the origin knows the publisher's format, but each frame of MPEG-TS is a run of whole packets."""
    frame = channel.buffer.get(max(channel.buffer, default=0), b"")
    payload = memoryview(frame)[RECORD_OFFSET + RECORD_HEADER.size :]
    return len(payload) % _PACKET_SIZE == 0 and set(payload[::_PACKET_SIZE]) == {_SYNC_BYTE}
