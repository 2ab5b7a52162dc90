"""A recording of a probe or a request between nodes shows no content, and its replay has no effect (LM6)."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from relaytree.model.addresses import split_address
from relaytree.node.control.peers import PeerService, PingRequest, RedirectNotice, SwitchoverRequest
from relaytree.node.core.links import handshake
from tests.node.core.test_transport import CHAIN, CHANNEL, LIMIT_KBPS, read_until_closed
from tests.support.addresses import allocate_addresses
from tests.support.forwarding.sockets import LINK_SECRET, apply_plan, create_node
from tests.support.waiting import wait_until


@pytest.fixture
async def network():
    """Node 2 reaches node 1 through a proxy, which appends the client's bytes to `recording`."""

    async def copy_bytes(reader, writer, recording):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                recording += data
                writer.write(data)

    async def serve_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection(*split_address(addresses[1]))
        await asyncio.gather(copy_bytes(reader, node_writer, recording), copy_bytes(node_reader, writer, bytearray()))

    async def record_request(_connection, request):
        effects.append(request)

    *addresses, proxy_address = allocate_addresses(4)
    recording, effects, peers = bytearray(), [], PeerService(LINK_SECRET, None)
    peers.handlers = dict.fromkeys((RedirectNotice, SwitchoverRequest), record_request)
    server, client = create_node(1, addresses), create_node(2, addresses)
    server.serve_management_connection = peers.serve_connection
    load = SimpleNamespace(get_signed_share=lambda: 1.0, reserve_capacity=lambda channel: not effects.append(channel))
    server.set_viewer_load(load)
    proxy = await asyncio.start_server(serve_connection, *split_address(proxy_address))
    async with proxy, server.serve_links(), client.serve_links():
        apply_plan(server, addresses, [CHANNEL], [{1: CHAIN[1]}], LIMIT_KBPS)
        apply_plan(client, [addresses[0], proxy_address, addresses[2]], [CHANNEL], [{1: CHAIN[1]}], LIMIT_KBPS)
        yield SimpleNamespace(
            client=client,
            recording=recording,
            effects=effects,
            send_request=lambda request: peers.send_request("node-1", proxy_address, request),
            replay_recording=lambda: read_until_closed(addresses[1], bytes(recording)),
        )


@pytest.mark.parametrize("request_message", [RedirectNotice(1), SwitchoverRequest(2), None])
@pytest.mark.parametrize("has_forgotten_hello", [False, True])
async def test_replay_has_no_effect(network, monkeypatch, request_message, has_forgotten_hello):
    """Without `request_message`, a probe reserves capacity. A restarted node has forgotten every hello."""
    monkeypatch.setattr(handshake, "_MAX_RECENT_HELLO_COUNT", int(not has_forgotten_hello), raising=False)
    if request_message is None:
        assert await network.client.reserve_viewer_capacity(1, 0, 5)
    else:
        (await network.send_request(request_message)).streams.writer.close()
    await wait_until(lambda: network.effects)
    await network.replay_recording()
    assert network.effects == [request_message or 0]
    assert type(request_message).__name__.encode() not in network.recording


@pytest.mark.parametrize("is_ping", [False, True])
async def test_replay_of_a_request_without_effect_gets_no_answer(network, is_ping):
    if is_ping:
        with contextlib.closing(await network.send_request(PingRequest())) as connection:
            assert await connection.streams.reader.read()
    else:
        assert await network.client.probe_free_share(1, 5) == 1.0
    assert await network.replay_recording() == b""
