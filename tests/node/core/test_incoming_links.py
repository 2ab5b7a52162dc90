"""One poll's reads from several parents, which are adjacent in one buffer."""

import contextlib
import itertools
from array import array

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.model.node_plan import NO_NODE
from relaytree.node.core.buffers.steady_kernel import STAGE_SIZE
from relaytree.node.core.wire import Heartbeat, LinkProtocolError, encode_frame, encode_message, split_frames
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay

PARENTS, RELAY, CHILD = (1, 2), 3, 4  # The relay receives each channel from the parent with that index.


class SteadyRelay:
    def __init__(self) -> None:
        channels = [msgspec.structs.replace(DEFAULT_CHANNEL, name=f"channel-{index}") for index in range(2)]
        overlay = Overlay(CHILD + 1, channels, max_delay_s=0.01)
        shared_route = {1: (0, NO_NODE), 2: (0, NO_NODE), CHILD: (RELAY, NO_NODE)}
        overlay.set_plan([shared_route | {RELAY: (parent, NO_NODE)} for parent in PARENTS], 10_000)
        overlay.start_publishers()
        overlay.network.run_for(1.0)
        for channel in range(2):
            overlay.add_viewer(CHILD, channel)
        overlay.network.run_for(1.0)
        self._core, self._now_s = overlay.get_process(RELAY).core, overlay.network.now_s
        self._core.process_events()
        self.state = self._core.state

    @property
    def queue(self) -> list[bytes]:
        return self.state.outgoing_links[CHILD].shaper.queue.collect_messages()

    def create_frames(self, channel: int, count: int) -> dict[int, bytes]:
        state = self.state.channels[channel]
        sequences = range(state.buffer.last_sequence + 1, state.buffer.last_sequence + 1 + count)
        return {each: encode_frame(channel, state.watermark, 0, each, 0, b"%d" % each) for each in sequences}

    def receive_chunks(self, chunks: list[tuple[int, bytes]]) -> None:
        """Each chunk has the index of a parent in `PARENTS`, and the bytes of one read."""
        data = memoryview(b"".join(chunk for _, chunk in chunks))
        ranges = itertools.pairwise(itertools.accumulate((len(chunk) for _, chunk in chunks), initial=0))
        links = [self.state.incoming_links[PARENTS[index]] for index, _ in chunks]
        reads = array("q", [value for link, ends in zip(links, ranges, strict=True) for value in (link.address, *ends)])
        self._core.links.incoming.receive_from_sources(data, reads, self._now_s)


def test_frames_of_adjacent_reads_are_queued_as_one_buffer():
    relay = SteadyRelay()
    chunks = [b"".join(relay.create_frames(channel, 3).values()) for channel in range(2)]
    relay.receive_chunks(list(enumerate(chunks)))
    assert relay.queue == [b"".join(chunks)]


@settings(deadline=None, max_examples=40)
@given(st.randoms(use_true_random=True))
def test_frames_are_forwarded_and_buffered_for_any_read_boundaries(generator):
    relay = SteadyRelay()
    frames = [relay.create_frames(channel, 2 * STAGE_SIZE + 5) for channel in range(2)]
    heartbeat = encode_message(Heartbeat(False, 0))
    streams = [b"".join(frame + heartbeat * (generator.random() < 0.2) for frame in each.values()) for each in frames]
    frame_size = len(next(iter(frames[0].values())))
    while any(streams):
        chunks = []
        for index in generator.sample(range(2), k=generator.randint(1, 2)):
            if streams[index]:
                size = generator.choice([generator.randint(1, 400), frame_size, 3 * frame_size])
                chunks.append((index, streams[index][:size]))
                streams[index] = streams[index][size:]
        relay.receive_chunks(chunks)
        if generator.random() < 0.3:  # A look-up collects the staged positions before the end of their range.
            assert relay.state.channels[0].buffer.last_sequence in relay.state.channels[0].buffer
    queued_frames = [bytes(frame) for buffer in relay.queue for frame in split_frames(buffer)]
    assert len(queued_frames) == sum(map(len, frames))
    for channel, expected_frames in enumerate(frames):
        assert [frame for frame in queued_frames if frame in expected_frames.values()] == [*expected_frames.values()]
        buffer = relay.state.channels[channel].buffer
        assert {sequence: buffer[sequence] for sequence in expected_frames} == expected_frames


@settings(deadline=None, max_examples=60)
@given(st.lists(st.tuples(st.integers(0, 299), st.binary(max_size=8)), max_size=4), st.sets(st.integers(1, 299)))
def test_changed_bytes_in_any_reads_cause_no_other_error_than_a_closed_link(changes, boundaries):
    relay = SteadyRelay()
    data, (other_frame,) = bytearray(b"".join(relay.create_frames(0, 8).values())), relay.create_frames(1, 1).values()
    for offset, replacement in changes:
        data[offset : offset + len(replacement)] = replacement
    with contextlib.suppress(LinkProtocolError):
        for start, end in itertools.pairwise([0, *sorted(boundaries), len(data)]):
            relay.receive_chunks([(0, bytes(data[start:end]))])
    relay.receive_chunks([(1, other_frame)])
    assert bytes(relay.queue[-1]).endswith(other_frame)


def test_invalid_read_closes_its_link_and_other_reads_are_forwarded():
    relay = SteadyRelay()
    (first_frame, second_frame), (other_frame,) = relay.create_frames(0, 2).values(), relay.create_frames(1, 1).values()
    with pytest.raises(LinkProtocolError, match=relay.state.get_node_name(PARENTS[0])):
        relay.receive_chunks([(0, first_frame + b"\xff" + second_frame), (1, other_frame)])
    assert b"".join(relay.queue) == first_frame + other_frame
    assert [relay.state.incoming_links[parent].connection is None for parent in PARENTS] == [True, False]


@pytest.mark.parametrize(("pause_s", "is_written"), [(0.1, True), (5.0, False)])
def test_relay_that_is_paused_after_its_reads_writes_only_after_reading_again(monkeypatch, pause_s, is_written):
    relay = SteadyRelay()
    relay.receive_chunks([(0, b"".join(relay.create_frames(0, 3).values()))])
    shaper, now_s = relay.state.outgoing_links[CHILD].shaper, relay.state.clock()
    sent_bytes, times_s = shaper.sent_bytes, iter([now_s])
    monkeypatch.setattr(relay.state, "clock", lambda: next(times_s, now_s + pause_s))
    relay._core.process_events()
    assert (shaper.sent_bytes > sent_bytes) == is_written
