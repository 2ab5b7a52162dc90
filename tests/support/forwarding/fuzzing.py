"""A mutation fuzzer for the bytes that a relay reads from links. `python -m tests.support.forwarding.fuzzing COUNT`."""

import random
import sys
from array import array

import msgspec

from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.rate_requests import Purpose
from relaytree.model.refusal import Refusal
from relaytree.node.core import wire
from relaytree.node.core.wire import LinkProtocolError
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay
from tests.support.forwarding.sockets import RecordingListener

INPUT_COUNT = 30  # Per case.
_CHANNELS = [msgspec.structs.replace(DEFAULT_CHANNEL, name=f"channel-{index}", bitrate_kbps=50) for index in range(2)]
# Relay 2 gets channel 0 from node 1 and sends it to node 3; those two links are fuzzed. Channel 1 uses neither.
_ROUTES = [{1: (0, 0), 2: (1, 1), 3: (2, 2)}, {2: (0, 0), 4: (2, 2)}]


def draw_message(generator: random.Random, is_from_parent: bool, identifier: int) -> bytes:
    """Return a well-formed message with extreme or plausible values."""

    def draw_counter() -> int:
        return generator.choice((0, 1, identifier, (1 << EPOCH_SHIFT) + generator.randrange(20), 2**63 - 1))

    channel, is_set = generator.choice((0, 0, 0, 2, 0xFFFF)), generator.random() < 0.5
    state = wire.Keepalive(channel, draw_counter(), draw_counter(), draw_counter(), is_set, draw_counter())
    frame = wire.encode_frame(channel, draw_counter() * 2, 1, draw_counter() * generator.choice((1, 2)), 0, b"data")
    fragment_kind = generator.choice((wire.MessageKind.FRAGMENT, wire.MessageKind.LIVE_FRAGMENT))
    kind = generator.choice(list(wire.RequestKind))
    child_messages = [
        wire.Prepare(channel, draw_counter(), draw_counter(), draw_counter()),
        wire.Subscribe(channel, draw_counter(), draw_counter(), kind, is_set, generator.random() < 0.5, 0, 1),
        wire.UpdateDemand(channel, is_set, generator.choice((0, wire.MAX_VIEWER_COUNT))),
        wire.RequestFrames(
            channel, [wire.RequestedRange(draw_counter(), draw_counter(), each, 10_000) for each in Purpose]
        ),
        wire.Unsubscribe(channel),
        wire.CycleProbe(channel, draw_counter(), draw_counter(), is_set, draw_counter()),
        wire.Ping(draw_counter(), draw_counter()),
        wire.LagReport(generator.choice((0, 10_000)), is_set),
    ]
    parent_messages = [
        frame,
        wire.encode_fragment(fragment_kind, frame, generator.choice((0, 0, 2)), generator.choice((2, 4))),
        state,
        wire.Ready(channel, draw_counter()),
        wire.Grant(channel, draw_counter(), state, draw_counter(), draw_counter(), 1e9),
        wire.Refuse(channel, draw_counter(), Refusal("capacity", "x" * generator.choice((1, 4000)))),
        wire.PathNotice(
            channel, generator.choice(list(wire.PathState)), draw_counter(), draw_counter(), generator.choice((0, 1e9))
        ),
        wire.ReplayLimit(channel, draw_counter()),
        wire.PacingNotice(channel, draw_counter(), draw_counter(), generator.choice((0, wire.MAX_RATE_KBPS)), is_set),
        wire.IngestTimeNotice(channel, {draw_counter(): draw_counter()}),
        wire.Heartbeat(is_set, draw_counter(), generator.choice((0, 10_000)), is_set, draw_counter()),
    ]
    message = generator.choice(parent_messages if is_from_parent != (generator.random() < 0.02) else child_messages)
    return message if isinstance(message, bytes) else wire.encode_message(message)


def mutate_bytes(generator: random.Random, data: bytes) -> bytes:
    start = generator.randrange(len(data))
    return data[:start] + generator.randbytes(generator.randrange(3)) + data[start + generator.randrange(3) :]


def run_fuzz_case(seed: int) -> int:
    """Return the number of protocol errors. Any other exception, or a gap on the other channel, fails the case."""
    overlay = Overlay(5, _CHANNELS, seed)
    overlay.set_plan(_ROUTES, 1000)
    overlay.start_publishers()
    generator, network, relay = overlay.generator, overlay.network, overlay.get_process(2)
    network.closes_invalid_connections = True
    network.run_for(0.1)
    overlay.get_process(3).core.watch_channel(0, RecordingListener())
    sink = overlay.add_viewer(4, 1)
    network.run_for(0.3)
    links, error_count = relay.core.links, 0
    incoming_link, outgoing_link = relay.core.state.incoming_links[1], relay.core.state.outgoing_links[3]
    for _ in range(INPUT_COUNT):
        is_from_parent = generator.random() < 0.6
        upstream = incoming_link.upstreams.get(0)
        data = draw_message(generator, is_from_parent, upstream.subscription_id if upstream else 0)
        data = mutate_bytes(generator, data) if generator.random() < 0.3 else data
        try:
            if is_from_parent and incoming_link.connection is not None:
                links.incoming.receive_from_sources(
                    data, array("q", [incoming_link.address, 0, len(data)]), network.now_s
                )
            elif not is_from_parent and outgoing_link.shaper.connection is not None:
                links.outgoing.receive_from_target(outgoing_link, data, 0, len(data), network.now_s)
        except LinkProtocolError:
            error_count += 1
            links.incoming.close_link(incoming_link) if is_from_parent else links.outgoing.close_link(outgoing_link)
        relay.process_events()
        msgspec.msgpack.encode((relay.core.create_report(True), relay.core.get_status()))
        network.run_for(generator.random() * 0.05)
    assert (sink.gaps, sink.refusal) == ([], None) and sink.frame_time_s > network.now_s - 0.3, f"seed {seed}"
    return error_count


if __name__ == "__main__":
    case_count = int(sys.argv[1])
    total_error_count = sum(map(run_fuzz_case, range(case_count)))
    print(f"{case_count * INPUT_COUNT} inputs, {total_error_count} protocol errors, no other failure")
