"""The data plane on real sockets: handshakes, TLS, invalid input and resource use."""

import asyncio
import contextlib
import gc
import itertools
import os
import random
import select
import socket
import struct
import time

import pytest

from relaytree.model.addresses import split_address
from relaytree.model.node_plan import NO_NODE
from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.model.topology import Channel, Node, Site, Topology
from relaytree.node.core.links import handshake
from relaytree.node.core.links.parser import MessageParser
from relaytree.node.core.wire import FRAME_HEADER, FRAME_HEADER_SIZE, MessageKind
from relaytree.node.io import transport
from relaytree.node.io.tls.link import LinkCredentials
from relaytree.runtime.config import Endpoint
from relaytree.runtime.identity import create_cluster_directory
from tests.support.addresses import allocate_addresses
from tests.support.forwarding.schedules import draw_tree
from tests.support.forwarding.sockets import LINK_SECRET, RecordingListener, apply_plan, create_node
from tests.support.ipv6 import requires_ipv6, resolve_names_to
from tests.support.waiting import wait_until

CHANNEL = Channel("channel", 0, bitrate_kbps=400_000, fps=30, keyframe_interval_s=2, keyframe_ratio=2)
LIMIT_KBPS = 1_000_000
TCP_INFO_BYTES_SENT = struct.Struct("=200xQ")
CHAIN = {1: (0, NO_NODE), 2: (1, NO_NODE)}
# Generated in advance: the nodes share the test's event loop, and discard their links after a pause of over 1 s.
RANDOM_BYTES = random.randbytes(2 * MAX_FRAME_SIZE_BYTES)


@pytest.fixture(autouse=True)
def freeze_heap():
    """A node's process does the same. On a busy host, one collection of pytest's heap pauses all nodes for over 1 s."""
    gc.freeze()
    yield
    gc.unfreeze()


@pytest.fixture
def addresses():
    return allocate_addresses(3)


@pytest.fixture
def credentials(tmp_path):
    nodes = tuple(Node(f"node-{index}", 0, "edge" if index else "origin", 1e6) for index in range(3))
    endpoints = [Endpoint(f"process-{index}", "site", f"127.0.0.1:{index + 1}", "127.0.0.1:9") for index in range(4)]
    create_cluster_directory(tmp_path, Topology((Site("site", 1, 1),), nodes, (), ()), endpoints[:3], endpoints[3:])
    return [LinkCredentials(tmp_path, node.name) for node in nodes]


@contextlib.asynccontextmanager
async def serve_nodes(nodes, addresses, parents=CHAIN):
    async with contextlib.AsyncExitStack() as stack:
        for node in nodes:
            await stack.enter_async_context(node.serve_links())
            apply_plan(node, addresses, [CHANNEL], [parents], LIMIT_KBPS)
        yield nodes


async def watch_channel(node) -> RecordingListener:
    listener = RecordingListener()
    node.watch_channel(0, listener)
    await wait_until(lambda: listener.is_granted or listener.refusal)
    return listener


async def assert_delivery(origin, listener, sizes=(100,)):
    offsets = random.sample(range(MAX_FRAME_SIZE_BYTES), len(sizes))
    payloads = [RANDOM_BYTES[offset : offset + size] for offset, size in zip(offsets, sizes, strict=True)]
    expected = {origin.publish_frame(0, payload, 0, 0): payload for payload in payloads}
    await wait_until(lambda: expected.keys() <= listener.frames.keys())
    assert {sequence: listener.frames[sequence][FRAME_HEADER_SIZE:] for sequence in expected} == expected


async def read_until_closed(address, data):
    reader, writer = await asyncio.open_connection(*split_address(address))
    with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
        writer.write(data)
        return await asyncio.wait_for(reader.read(), 5)
    return b""


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_frames_of_every_size_cross_a_relay(addresses, credentials, uses_tls):
    nodes = [create_node(index, addresses, credentials=credentials[index] if uses_tls else None) for index in range(3)]
    async with serve_nodes(nodes, addresses):
        listener = await watch_channel(nodes[2])
        await assert_delivery(nodes[0], listener, [0, 1, 16384, 300_000, MAX_FRAME_SIZE_BYTES] * 3 + [10] * 3000)
        assert nodes[1].get_status().counters.link_failure_count == 0


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_relay_that_is_paused_just_before_its_write_sends_nothing_after_the_childs_close(
    addresses, credentials, uses_tls
):
    nodes = [create_node(index, addresses, credentials=credentials[index] if uses_tls else None) for index in range(3)]
    async with serve_nodes(nodes, addresses) as (origin, relay, child):
        await assert_delivery(origin, await watch_channel(child))
        connection = relay.state.outgoing_links[2].shaper.connection
        link = child.state.incoming_links[1]
        # Nothing below yields to the event loop, so the relay is paused. Unread data would cause a reset by itself.
        with contextlib.suppress(BlockingIOError):
            link.connection.socket.recv(1 << 20)
        child.links.incoming.close_link(link)
        assert select.select([connection.socket], [], [], 1)[0]
        sent_size = read_transmitted_size(connection.socket)
        connection.send_buffers([bytes(200_000)])
        assert read_transmitted_size(connection.socket) == sent_size > 0


async def test_origin_writes_to_its_links_while_publishers_keep_its_event_loop_busy(addresses):
    async with serve_nodes([create_node(index, addresses) for index in range(3)], addresses) as (origin, _, child):
        await assert_delivery(origin, listener := await watch_channel(child))
        shaper, sequences = origin.state.outgoing_links[1].shaper, []

        def has_written_within_one_iteration() -> bool:
            write_count = shaper.write_count
            for _ in range(10):
                sequences.append(origin.publish_frame(0, b"payload", 0, 0))
                time.sleep(0.005)
            return shaper.write_count > write_count

        await wait_until(has_written_within_one_iteration)  # A pause of this process postpones the write.
        await wait_until(lambda: listener.frames.keys() >= set(sequences))
        assert [sequence for sequence in listener.frames if sequence in sequences] == sequences


def read_transmitted_size(tcp_socket) -> int:
    return TCP_INFO_BYTES_SENT.unpack(
        tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_BYTES_SENT.size)
    )[0]


async def test_child_confirms_the_bytes_that_it_has_read(addresses):
    async with serve_nodes([create_node(index, addresses) for index in range(3)], addresses) as nodes:
        await assert_delivery(nodes[0], await watch_channel(nodes[2]), [20_000] * 100)
        progress = nodes[1].state.outgoing_links[2].shaper.connection.state
        sent_size = progress.sent_size
        await wait_until(lambda: progress.consumed_size >= sent_size)
        assert progress.consumed_size <= nodes[2].get_status().counters.received_bytes


async def test_paused_child_reads_intact_frames_after_the_relay_has_reused_its_memory(addresses):
    async with serve_nodes([create_node(index, addresses) for index in range(2)], addresses) as (origin, relay):
        async with serve_nodes([create_node(2, addresses)], addresses) as (child,):
            await watch_channel(child)
            paused_socket = child.state.incoming_links[1].connection.socket.dup()
        relay_listener, end_time_s = await watch_channel(relay), time.monotonic() + REPLAY_DURATION_S + 1.5
        for seed in itertools.count(step=20):
            for origin_time_us in range(seed, seed + 20):
                origin.publish_frame(0, random.Random(origin_time_us).randbytes(20_000), 0, origin_time_us)
            await asyncio.sleep(0.05)
            relay_listener.frames.clear()  # A view would prevent the reuse.
            if time.monotonic() > end_time_s:
                break
    with paused_socket, paused_socket.makefile("rb") as stream:
        paused_socket.settimeout(5)
        data = stream.read()
    parser, offset, frame_count = MessageParser(), 0, 0
    while offset < len(data):
        message, offset = parser.read_message(data, offset, len(data))
        if message is not None and message[0] == MessageKind.FRAME:
            assert FRAME_HEADER.unpack_from(message)[-1] == frame_count
            assert message[FRAME_HEADER_SIZE:] == random.Random(frame_count).randbytes(20_000)
            frame_count += 1
    assert frame_count >= 10


async def test_every_tree_changes_in_every_epoch_without_a_lost_frame():
    addresses, generator = allocate_addresses(6), random.Random(1)
    nodes = [create_node(index, addresses) for index in range(6)]
    async with serve_nodes(nodes, addresses, draw_tree(generator, 6)):
        listeners, sequences = [await watch_channel(node) for node in nodes[1:]], set()
        for epoch_count in range(200):
            # A move ends by acknowledgement, so a busy machine needs more epochs for as many moves.
            if epoch_count >= 20 and sum(node.get_status().counters.switchover_count for node in nodes) > 60:
                break
            routes = [draw_tree(generator, 6)]
            for node in generator.sample(nodes, len(nodes)):
                apply_plan(node, addresses, [CHANNEL], routes, LIMIT_KBPS)
                sequences.add(nodes[0].publish_frame(0, bytes(20_000), 0, 0))
                await asyncio.sleep(0.02)
        with contextlib.suppress(AssertionError):
            await wait_until(lambda: all(listener.frames.keys() == sequences for listener in listeners))
        counters = [node.get_status().counters for node in nodes]
        assert [sorted(sequences - listener.frames.keys()) for listener in listeners] == [[]] * 5, counters
        assert sum(each.switchover_count for each in counters) > 20
        assert sum(each.link_failure_count for each in counters) == 0


async def test_node_with_another_secret_gets_no_byte(addresses):
    nodes = [create_node(0, addresses), create_node(1, addresses, secret=b"another cluster")]
    async with serve_nodes(nodes, addresses):
        assert (await watch_channel(nodes[1])).refusal.reason == "unreachable"
        assert nodes[0].get_status().links[0].sent_bytes == 0
        assert not await nodes[1].probe_peer(0, 1.0)


async def test_certificate_of_another_node_is_rejected(addresses, credentials):
    nodes = [
        create_node(0, addresses, credentials=credentials[0]),
        create_node(1, addresses, credentials=credentials[2]),
    ]
    async with serve_nodes(nodes, addresses):
        assert (await watch_channel(nodes[1])).refusal.reason == "unreachable"


async def test_invalid_connections_do_not_disturb_the_link(addresses, monkeypatch):
    monkeypatch.setattr(transport, "ACCEPT_TIMEOUT_S", 0.5)
    async with serve_nodes([create_node(index, addresses) for index in range(3)], addresses) as nodes:
        listener = await watch_channel(nodes[2])
        unplanned_hello, valid_hello = (
            handshake.Handshake(LINK_SECRET, "node-1").create_hello(handshake.Hello(False, target, 1))
            for target in (0, 2)
        )
        inputs = [b"", b"RLYT", b"GET / HTTP/1.1\r\n" * 9, random.randbytes(100_000), unplanned_hello]
        assert await asyncio.gather(*(read_until_closed(addresses[1], data) for data in inputs)) == [b""] * 5
        await read_until_closed(addresses[1], valid_hello + bytes(handshake.PROOF_SIZE))
        await assert_delivery(nodes[0], listener)
        assert nodes[2].get_status().counters.link_failure_count == 0


async def test_invalid_message_closes_only_its_link(addresses):
    async with serve_nodes([create_node(index, addresses) for index in range(3)], addresses) as nodes:
        relay_listener, edge_listener = await watch_channel(nodes[1]), await watch_channel(nodes[2])
        nodes[2].state.incoming_links[1].connection.send_buffers([b"\xff"])
        await wait_until(lambda: nodes[2].get_status().counters.repair_count)
        await assert_delivery(nodes[0], edge_listener)
        await assert_delivery(nodes[0], relay_listener)
        assert [node.get_status().counters.link_failure_count for node in nodes] == [0, 0, 1]


async def test_only_a_host_name_is_resolved(addresses, monkeypatch):
    loop, resolved_hosts = asyncio.get_running_loop(), []

    async def resolve_host(host, port, **_):
        resolved_hosts.append(host)
        return socket.getaddrinfo(*split_address(addresses[1]), type=socket.SOCK_STREAM)

    monkeypatch.setattr(loop, "getaddrinfo", resolve_host)
    planned_addresses = [addresses[0], "relay.invalid:1", addresses[2]]
    async with serve_nodes([create_node(index, addresses) for index in range(3)], planned_addresses) as nodes:
        await assert_delivery(nodes[0], await watch_channel(nodes[2]))
    assert set(resolved_hosts) == {"relay.invalid"}


@requires_ipv6
@pytest.mark.parametrize("hosts", [["::1"], ["127.0.0.1", "::1"]])
async def test_link_reaches_the_ipv6_address_of_a_host_name(addresses, monkeypatch, hosts):
    async def resolve_host(*arguments, **options):
        return resolve_names_to(hosts)(*arguments, **options)

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_host)
    monkeypatch.setattr("relaytree.runtime.resolver._lookups", {})
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        port = refusing_socket.getsockname()[1]
        nodes = [create_node(index, [addresses[0], f"[::1]:{port}", addresses[2]]) for index in range(3)]
        async with serve_nodes(nodes, [addresses[0], f"relay.invalid:{port}", addresses[2]]):
            await assert_delivery(nodes[0], await watch_channel(nodes[2]))


@pytest.mark.parametrize(
    ("delay_s", "error_number", "expected"),
    [(0, socket.EAI_AGAIN, None), (30, socket.EAI_AGAIN, None), (0, socket.EAI_NONAME, False)],
)
async def test_probe_without_a_name_server_has_no_result(addresses, monkeypatch, delay_s, error_number, expected):
    async def fail_lookup(*_arguments, **_options):
        await asyncio.sleep(delay_s)
        raise socket.gaierror(error_number, "the lookup failed")

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", fail_lookup)
    monkeypatch.setattr("relaytree.runtime.resolver._lookups", {})
    async with serve_nodes([create_node(0, addresses)], [addresses[0], "relay.invalid:1", addresses[2]]) as (origin,):
        assert await origin.probe_peer(1, 0.5) is expected


async def test_probe_reaches_a_node_that_has_no_epoch(addresses):
    async with (
        serve_nodes([create_node(0, addresses)], addresses) as (origin,),
        create_node(2, addresses).serve_links(),
    ):
        assert [await origin.probe_peer(node, 1.0) for node in (1, 2, 3)] == [False, True, False]


async def test_probe_distinguishes_a_closed_port_from_a_silent_process(addresses):
    async with serve_nodes([create_node(0, addresses)], addresses) as (origin,):
        assert (await origin.probe_peer(1, 1.0), origin.is_peer_refusing(1)) == (False, True)
        with socket.create_server(split_address(addresses[1])):
            assert (await origin.probe_peer(1, 0.1), origin.is_peer_refusing(1)) == (False, False)


async def test_restarts_of_a_child_leak_no_descriptor_or_task(addresses):
    async def run_child():
        async with serve_nodes([create_node(1, addresses)], addresses) as (child,):
            await assert_delivery(origin, await watch_channel(child))
        await wait_until(lambda: not origin.get_status().links[0].is_connected)
        return len(os.listdir("/proc/self/fd")), len(asyncio.all_tasks())

    async with serve_nodes([create_node(0, addresses)], addresses) as (origin,):
        usages = [await run_child() for _ in range(10)]
        assert origin.count_child_subscriptions() == 0
    assert usages[-1] <= usages[0]
