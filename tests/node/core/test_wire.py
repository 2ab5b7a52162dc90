"""Properties of the link parser and of the handshake, and a fuzz run of everything that reads a link."""

import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.records import MAX_FRAME_SIZE_BYTES, encode_record
from relaytree.node.core import wire
from relaytree.node.core.links.handshake import HELLO_SIZE, Handshake, Hello
from relaytree.node.core.links.parser import MessageParser
from relaytree.node.core.wire import LinkProtocolError
from relaytree.node.interface import RECORD_OFFSET
from tests.support.forwarding.fuzzing import run_fuzz_case

COUNTERS = st.integers(0, 2**63 - 1)
FRAMES = st.builds(
    wire.encode_frame, st.integers(0, 0xFFFF), COUNTERS, st.integers(0, 255), COUNTERS, COUNTERS, st.binary()
)
FRAGMENTS = st.builds(wire.encode_fragment, st.just(wire.MessageKind.LIVE_FRAGMENT), FRAMES, st.just(0), st.just(5))
CONTROL_MESSAGES = st.builds(wire.encode_message, st.builds(wire.ReplayLimit, st.integers(0, 0xFFFF), COUNTERS))


def split_data(data, offsets):
    bounds = sorted({0, len(data), *(offset % (len(data) + 1) for offset in offsets)})
    return [data[start:end] for start, end in itertools.pairwise(bounds)]


def parse_chunks(chunks):
    parser, messages = MessageParser(), []
    for chunk in chunks:
        offset = 0
        while offset < len(chunk):
            # The receive buffer is longer than the data in it.
            message, offset = parser.read_message(chunk + b"\xff" * 40, offset, len(chunk))
            messages += [] if message is None else [message]
    return messages


@given(st.lists(FRAMES | FRAGMENTS | CONTROL_MESSAGES), st.lists(st.integers(0, 10_000)))
def test_messages_do_not_depend_on_read_boundaries(messages, offsets):
    assert parse_chunks(split_data(b"".join(messages), offsets)) == messages


@given(st.binary(), st.lists(st.integers(0, 10_000)))
def test_arbitrary_bytes_give_a_prefix_or_a_protocol_error(data, offsets):
    try:
        messages = parse_chunks(split_data(data, offsets))
    except LinkProtocolError:
        return
    assert data.startswith(b"".join(messages))


def test_frame_ends_with_the_viewer_record():
    frame = wire.replace_watermark(wire.encode_frame(3, 9, 1, 7, 123, b"payload"), 3, 5)
    assert frame[RECORD_OFFSET:] == encode_record(0, b"payload", 1, 7, 123)
    assert wire.FRAME_ROUTING_HEADER.unpack_from(frame) == (0, 3, 5, 1, 7, 7)


@pytest.mark.parametrize(
    "header",
    [
        wire.FRAME_HEADER.pack(0, 0, 0, 0, 0, 0, MAX_FRAME_SIZE_BYTES + 1, 0, 0),
        wire.FRAME_HEADER.pack(1, 0, 0, 0, 0, 0, 10, 0, 0) + wire.FRAGMENT_RANGE.pack(6, 5),
        wire.FRAME_HEADER.pack(3, 0, 0, 0, 0, 0, 2**31, 0, 0) + wire.FRAGMENT_RANGE.pack(MAX_FRAME_SIZE_BYTES, 1),
        wire.MESSAGE_HEADER.pack(wire.MessageKind.CONTROL, wire.MAX_CONTROL_SIZE_BYTES + 1),
        wire.MESSAGE_HEADER.pack(wire.MessageKind.CONTROL, 0),
        b"\x04",
    ],
)
def test_invalid_header_is_rejected_before_its_body(header):
    with pytest.raises(LinkProtocolError):
        parse_chunks([header])


def test_fuzzed_link_affects_no_other_link():
    assert sum(run_fuzz_case(seed) for seed in range(100)) > 50


def test_handshake_authenticates_both_ends():
    target, source = Handshake(b"secret", "a"), Handshake(b"secret", "a")
    assert source.verify_hello(target.create_hello(Hello(False, 5, 2**40))) == Hello(False, 5, 2**40)
    target.verify_proof(source.create_challenge())
    source.verify_proof(target.create_confirmation())


@pytest.mark.parametrize(("secret", "source_name"), [(b"other", "a"), (b"secret", "b")])
def test_hello_for_another_cluster_or_node_is_rejected(secret, source_name):
    with pytest.raises(LinkProtocolError, match="proof"):
        Handshake(b"secret", "a").verify_hello(Handshake(secret, source_name).create_hello(Hello(False, 5, 1)))


@given(st.integers(0, HELLO_SIZE - 1), st.integers(1, 255))
def test_changed_hello_is_rejected(index, mask):
    hello = bytearray(Handshake(b"secret", "a").create_hello(Hello(False, 5, 1)))
    hello[index] ^= mask
    with pytest.raises(LinkProtocolError, match="version" if index == 4 else None):
        Handshake(b"secret", "a").verify_hello(bytes(hello))


def test_recorded_handshake_cannot_be_repeated():
    target, source, later_source = (Handshake(b"secret", "a") for _ in range(3))
    hello = target.create_hello(Hello(False, 5, 1))
    source.verify_hello(hello)
    target.verify_proof(source.create_challenge())
    later_source.verify_hello(hello)
    later_source.create_challenge()
    with pytest.raises(LinkProtocolError):
        later_source.verify_proof(target.create_confirmation())
