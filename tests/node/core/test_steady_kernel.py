"""The compiled hot path against a plain model, for arbitrary bytes. Its indexes are checked, here as in a node."""

from array import array

from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.node.core.buffers.channel_table import ChannelTable
from relaytree.node.core.buffers.replay_buffer import ReplayBuffer
from relaytree.node.core.buffers.steady_kernel import OFFSET, ReceiveState
from relaytree.node.core.wire import FRAME_HEADER_SIZE, FRAME_ROUTING_HEADER, encode_frame

SOURCE, CHANNEL_COUNT = 7, 3


LINK = ReceiveState(source=SOURCE)


class Relay:
    """Channel N is watched if N is odd, and goes to the first N + 1 queues."""

    def __init__(self) -> None:
        self.table = table = ChannelTable()
        self.buffers = [ReplayBuffer(table, channel) for channel in range(CHANNEL_COUNT)]
        self.queues = [table.ranges.create_queue() for _ in range(CHANNEL_COUNT)]
        for channel, buffer in enumerate(self.buffers):
            table.set_steady_source(buffer.slot, SOURCE, self.queues[: channel + 1], is_watched=channel % 2 == 1)

    def check_routing(self, data: bytes) -> int:
        """Compare with the model, and return the number of frames that were forwarded."""
        reads, watched_offsets, can_continue = array("q", [LINK.address, 0, len(data)]), [], True
        while can_continue:
            _, can_continue, offsets, _ = self.table.route_frames(data, reads, 0)
            watched_offsets += offsets
        frames = list_steady_frames(data)
        assert reads[OFFSET] == sum(len(frame) for *_, frame in frames)
        assert watched_offsets == [offset for offset, channel, _, _ in frames if channel % 2]
        for index, (queue, buffer) in enumerate(zip(self.queues, self.buffers, strict=True)):
            expected_data = b"".join(frame for _, channel, _, frame in frames if channel >= index)
            assert (queue.size_bytes, b"".join(queue.collect_messages())) == (len(expected_data), expected_data)
            assert dict(buffer) == {sequence: frame for _, channel, sequence, frame in frames if channel == index}
        return len(frames)


def list_steady_frames(data: bytes) -> list[tuple[int, int, int, bytes]]:
    """Return the offset, the channel, the sequence number and the bytes of each."""
    frames, offset, states = [], 0, dict.fromkeys(range(CHANNEL_COUNT), (0, 0))
    while offset + FRAME_HEADER_SIZE <= len(data):
        kind, channel, watermark, _, length, sequence = FRAME_ROUTING_HEADER.unpack_from(data, offset)
        end = offset + FRAME_HEADER_SIZE + length
        if kind or end > len(data) or length > MAX_FRAME_SIZE_BYTES or channel not in states:
            break
        if sequence != states[channel][0] + 1 or watermark < states[channel][1]:
            break
        frames.append((offset, channel, sequence, data[offset:end]))
        states[channel], offset = (sequence, watermark), end
    return frames


def encode_frames(channels: list[int]) -> bytes:
    sequences, frames = [0] * CHANNEL_COUNT, []
    for channel in channels:
        sequences[channel] += 1
        frames.append(encode_frame(channel, sequences[channel], 0, sequences[channel], 0, bytes(len(frames) % 5)))
    return b"".join(frames)


@settings(deadline=None, max_examples=1000)
@given(
    st.lists(st.integers(0, CHANNEL_COUNT - 1), max_size=8),
    st.lists(st.tuples(st.integers(0, 300), st.binary(max_size=9)), max_size=2),
    st.integers(0, 500),
)
def test_kernel_takes_exactly_the_steady_frames_of_any_bytes(channels, changes, size):
    data = bytearray(encode_frames(channels))
    for offset, replacement in changes:
        data[offset : offset + len(replacement)] = replacement
    Relay().check_routing(bytes(data[:size]))


def test_one_read_may_have_more_frames_than_any_array_holds():
    assert Relay().check_routing(encode_frames([0, 1, 2, 1] * 1500)) == 6000


def test_frame_above_the_size_limit_is_left_to_the_parser():
    assert Relay().check_routing(encode_frame(0, 0, 0, 1, 0, bytes(MAX_FRAME_SIZE_BYTES + 1))) == 0


def test_staged_frames_outlive_the_release_of_the_buffers_and_precede_later_messages():
    relay, data = Relay(), encode_frames([2, 2])
    relay.table.route_frames(data, array("q", [LINK.address, 0, len(data)]), 0)
    relay.queues[0].append(b"last")
    relay.queues[1].prepend(b"first")
    relay.table.ranges.release_buffers()
    assert [queue.messages for queue in relay.queues] == [[data, b"last"], [b"first", data], [data]]
