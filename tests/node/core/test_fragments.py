"""A large frame crosses a path of thin links in about the time of one link, and arrives intact across changes."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.node_plan import NO_NODE
from relaytree.node.core.buffers.fragments import MAX_PARTIAL_FRAME_COUNT, FragmentAssembler
from relaytree.node.core.forwarding import frames
from relaytree.node.core.wire import LinkProtocolError, MessageKind, encode_fragment, encode_frame
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay
from tests.support.forwarding.sockets import RecordingListener

LIVE = MessageKind.LIVE_FRAGMENT
LINK_KBPS, PAYLOAD_SIZE = 8000, 400_000
# Less the burst size of the link, this is the time that one link takes for the frame.
TRANSFER_DURATION_S = PAYLOAD_SIZE / 125 / LINK_KBPS
CHAIN = {node: (node - 1, NO_NODE) for node in range(1, 6)}


def create_overlay(parents, watching_nodes, links=()):
    overlay = Overlay(max(parents) + 1, [DEFAULT_CHANNEL], max_delay_s=0.002)
    keys = [*((primary, node) for node, (primary, _) in parents.items()), *links]
    overlay.set_plan([parents], dict.fromkeys(keys, LINK_KBPS))
    overlay.network.run_for(0.5)
    for node in watching_nodes:
        overlay.get_process(node).core.watch_channel(0, RecordingListener())
    overlay.network.run_for(1.0)
    return overlay


def send_large_frame(overlay):
    """Forward a live frame from the origin, whatever the channel's envelope. Return its sequence number and payload."""
    process, payload = overlay.get_process(0), overlay.generator.randbytes(PAYLOAD_SIZE)
    channel = process.core.state.channels[0]
    sequence = channel.buffer.last_sequence + 1
    channel.raise_watermark(channel.watermark + 1)
    frame = encode_frame(0, channel.watermark, 1, sequence, int(process.get_wall_time_s() * 1e6), payload)
    channel.buffer.add_frame(sequence, frame, is_keyframe=True)
    frames.forward_live_frame(channel, sequence, frame)
    process.schedule_processing()
    return sequence, payload


def has_frame(overlay, node, sequence, payload):
    return bytes(overlay.get_process(node).core.get_buffered_frames(0).get(sequence, b"")).endswith(payload)


def test_large_frame_waits_for_one_link_of_a_path_and_is_sent_once():
    overlay = create_overlay(CHAIN, [5])
    sequence, payload = send_large_frame(overlay)
    overlay.network.run_for(TRANSFER_DURATION_S)
    assert has_frame(overlay, 5, sequence, payload)
    assert overlay.get_process(5).core.get_status().counters.received_bytes < 1.01 * PAYLOAD_SIZE


def test_child_that_is_granted_between_two_fragments_gets_the_whole_frame():
    overlay = create_overlay({1: (0, NO_NODE), 2: (1, NO_NODE), 3: (1, NO_NODE)}, [2])
    sequence, payload = send_large_frame(overlay)
    overlay.network.run_for(TRANSFER_DURATION_S / 4)
    overlay.get_process(3).core.watch_channel(0, RecordingListener())
    overlay.network.run_for(2 * TRANSFER_DURATION_S)
    assert has_frame(overlay, 2, sequence, payload) and has_frame(overlay, 3, sequence, payload)


@pytest.mark.parametrize("move_delay_s", [0.0, 0.1, 0.2, 0.27])
def test_frame_passes_a_relay_that_moves_between_two_fragments(move_delay_s):
    parents = {1: (0, NO_NODE), 2: (0, NO_NODE), 3: (1, NO_NODE), 4: (3, NO_NODE)}
    overlay = create_overlay(parents, [2, 4], links=[(2, 3)])
    sequence, payload = send_large_frame(overlay)
    overlay.network.run_for(move_delay_s)
    overlay.set_plan([parents | {3: (2, NO_NODE)}], dict.fromkeys(overlay.links, LINK_KBPS))
    overlay.network.run_for(TRANSFER_DURATION_S - move_delay_s)
    assert has_frame(overlay, 4, sequence, payload)
    overlay.network.run_for(1.0)
    assert overlay.get_parents(3) == [2]
    assert overlay.get_process(4).core.get_status().counters.received_bytes < 1.01 * PAYLOAD_SIZE


@given(st.binary(max_size=60), st.lists(st.tuples(st.integers(0, 60), st.integers(0, 20))), st.integers(1, 20))
def test_fragments_form_the_frame_after_any_earlier_fragments_of_it(payload, earlier_ranges, fragment_size):
    assembler, frame = FragmentAssembler(), encode_frame(3, 9, 1, 7, 123, payload)
    ranges = [(offset, size) for offset, size in earlier_ranges if offset + size < len(payload)]
    ranges += [(offset, fragment_size) for offset in range(0, len(payload) or 1, fragment_size)]
    results = [assembler.add_fragment(encode_fragment(LIVE, frame, *each))[1] for each in ranges]
    assert results == [None] * (len(ranges) - 1) + [frame]


def test_oldest_incomplete_frame_is_dropped():
    assembler = FragmentAssembler()
    messages = [encode_frame(0, 0, 0, sequence, 0, b"ab") for sequence in range(MAX_PARTIAL_FRAME_COUNT + 1)]
    for frame in messages:
        assembler.add_fragment(encode_fragment(LIVE, frame, 0, 1))
    results = [assembler.add_fragment(encode_fragment(LIVE, frame, 1, 1))[1] for frame in messages]
    assert results == [None, *messages[1:]]


def test_fragments_that_disagree_on_the_length_are_rejected():
    assembler = FragmentAssembler()
    assembler.add_fragment(encode_fragment(LIVE, encode_frame(0, 0, 0, 1, 0, b"abc"), 0, 2))
    with pytest.raises(LinkProtocolError, match="length=1; expected 3"):
        assembler.add_fragment(encode_fragment(LIVE, encode_frame(0, 0, 0, 1, 0, b"a"), 0, 1))
