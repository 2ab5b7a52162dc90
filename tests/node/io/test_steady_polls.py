"""A poll that finds only steady frames runs none of the core's other steps, and delays none of them."""

import asyncio
import contextlib
import math
from collections import Counter

import pytest

from relaytree.model.node_plan import NO_NODE
from relaytree.model.topology import Channel
from relaytree.node.core.wire import FRAME_HEADER_SIZE
from tests.support.addresses import allocate_addresses
from tests.support.forwarding.sockets import RecordingListener, apply_plan, create_node
from tests.support.waiting import wait_until

CHANNELS = [Channel(f"channel-{index}", 0, 4000, 30, 2, 2) for index in range(2)]
CHAIN = {1: (0, NO_NODE), 2: (1, NO_NODE)}


@pytest.fixture
async def chain():
    addresses, listener = allocate_addresses(3), RecordingListener()
    origin, relay, leaf = nodes = [create_node(index, addresses) for index in range(3)]
    async with contextlib.AsyncExitStack() as stack:
        for node in nodes:
            await stack.enter_async_context(node.serve_links())
            apply_plan(node, addresses, CHANNELS, [CHAIN] * 2, 100_000)
        leaf.watch_channel(0, listener)
        await wait_until(lambda: listener.is_granted)
        yield origin, relay, leaf, listener


async def publish_frames(origin, listener, count):
    expected = {}
    for index in range(count):
        expected[origin.publish_frame(0, b"%d" % index, 0, 0)] = b"%d" % index
        await asyncio.sleep(0.001)
    await wait_until(lambda: expected.keys() <= listener.frames.keys())
    assert {sequence: listener.frames[sequence][FRAME_HEADER_SIZE:] for sequence in expected} == expected


async def test_relay_forwards_steady_frames_without_processing_events(chain, monkeypatch):
    (origin, relay, _, listener), counts = chain, Counter()
    for name in ("record_poll", "process_events"):

        def count_call(*arguments, name=name, original=getattr(relay, name)):  # noqa: B008
            counts[name] += 1
            return original(*arguments)

        monkeypatch.setattr(relay, name, count_call)
    while counts["record_poll"] - counts["process_events"] < 20:
        assert counts["record_poll"] < 2000
        await publish_frames(origin, listener, 100)
    sent_size = origin.state.outgoing_links[1].shaper.sent_bytes
    await wait_until(lambda: relay.state.counters.received_bytes >= sent_size)
    assert relay.state.counters.received_bytes == relay.state.incoming_links[0].received_size
    assert relay.state.incoming_links[0].received_size <= origin.state.outgoing_links[1].shaper.sent_bytes


@pytest.mark.parametrize("event", ["request", "update", "check"])
async def test_event_between_two_polls_ends_the_steady_ones(chain, event):
    origin, relay, _, listener = chain
    await publish_frames(origin, listener, 10)
    node, poller = relay.state, relay._poller
    node.checks.set_deadline(node.clock() + 100, node.clock())
    poller._allow_steady_polls(100, 100, math.inf)
    poller._steady_end_s = math.inf
    assert poller._finish_steady_poll(node.clock())
    if event == "request":
        relay.schedule_processing()
    elif event == "update":
        node.request_update(node.channels[0])
    else:
        node.checks.request_check(node.clock())
    assert not poller._finish_steady_poll(node.clock())
