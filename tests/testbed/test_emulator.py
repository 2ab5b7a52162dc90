"""The link emulator's proxy, on real sockets."""

import asyncio
import errno
import socket
import struct
import time

import pytest

from relaytree.testbed.cluster.provisioning import reserve_address_block
from relaytree.testbed.cluster_layout import ADVERTISED_PORT, LISTEN_PORT, ClusterLayout, ProcessLayout
from relaytree.testbed.emulator.network import EmulatedNetwork, NetworkFaults
from relaytree.testbed.emulator.proxy import MAX_IN_FLIGHT_BYTES, DelayProxy
from relaytree.testbed.emulator.rate_limits import BURST_DURATION_S, RateLimit, SharedBuckets
from tests.support.waiting import wait_until

CHILD_TO_PARENT_DELAY_S, PARENT_TO_CHILD_DELAY_S = 0.02, 0.04


class ProxiedLink:
    """A parent in site a, and a child in site b."""

    def __init__(self, block: int, buckets: SharedBuckets) -> None:
        self.parent = ProcessLayout("parent", "origin", f"127.{block}.0.1", site=0, node=0)
        self.child = ProcessLayout("child", "edge", f"127.{block}.0.2", site=1, node=1)
        delays_ms = [[0, PARENT_TO_CHILD_DELAY_S * 1000], [CHILD_TO_PARENT_DELAY_S * 1000, 0]]
        self.rows = []
        network = EmulatedNetwork(ClusterLayout([self.parent, self.child], ["a", "b"], delays_ms))
        self.proxy = DelayProxy(network, buckets, lambda *row: self.rows.append(row))
        self.proxy.listen(self.parent)
        self.accepted_streams = asyncio.Queue()

    async def run_proxy(self) -> None:
        while True:
            self.proxy.run_tick()
            await asyncio.sleep(0.001)

    async def connect_child(self, source_host: str | None = None):
        local_address = (source_host or self.child.host, 0)
        return await asyncio.open_connection(self.parent.host, ADVERTISED_PORT, local_addr=local_address)

    async def open_streams(self):
        """Return the reader and the writer of the child, then those of the parent."""
        return *await self.connect_child(), *await self.accepted_streams.get()


@pytest.fixture
async def link(tmp_path):
    block, block_lock = reserve_address_block()
    buckets = SharedBuckets(tmp_path / "buckets")
    link = ProxiedLink(block, buckets)
    link.server = await asyncio.start_server(
        lambda *streams: link.accepted_streams.put_nowait(streams), link.parent.host, LISTEN_PORT
    )
    task = asyncio.create_task(link.run_proxy())
    yield link
    assert not task.done(), task.exception()
    task.cancel()
    for resource in (link.server, link.proxy, buckets, block_lock):
        resource.close()


async def assert_silent(awaitable) -> None:
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(awaitable, 0.25)


async def test_each_direction_has_its_delay_and_the_handshake_takes_a_round_trip(link):
    start_time_s = time.monotonic()
    child_reader, child_writer, parent_reader, parent_writer = await link.open_streams()
    assert parent_writer.get_extra_info("peername")[0] == link.child.host
    child_writer.write(b"request")
    assert await parent_reader.readexactly(7) == b"request"
    assert time.monotonic() - start_time_s >= 2 * CHILD_TO_PARENT_DELAY_S + PARENT_TO_CHILD_DELAY_S
    start_time_s = time.monotonic()
    parent_writer.write(b"frame")
    assert await child_reader.readexactly(5) == b"frame"
    assert time.monotonic() - start_time_s >= PARENT_TO_CHILD_DELAY_S


async def test_only_bytes_from_the_parent_are_recorded_with_an_interval_that_contains_their_send_time(link):
    child_reader, child_writer, parent_reader, parent_writer = await link.open_streams()
    child_writer.write(b"request")
    await parent_reader.readexactly(7)
    before_send_time_s = time.time()
    parent_writer.write(bytes(1000))
    time.sleep(0.1)  # The proxy shares this thread, so it is late by this much.
    await child_reader.readexactly(1000)
    [(source, target, byte_count, earliest_time_s, read_time_s)] = link.rows
    assert (source, target, byte_count) == (0, 1, 1000)
    assert earliest_time_s <= before_send_time_s <= read_time_s - 0.1


@pytest.mark.parametrize(
    "partitions", [NetworkFaults(cut_trunks=(("a", "b"),)), NetworkFaults(isolated_groups=(frozenset({"child"}),))]
)
async def test_partition_holds_bytes_and_end_of_stream_until_the_heal(link, partitions):
    child_reader, child_writer, parent_reader, parent_writer = await link.open_streams()
    link.proxy.set_network_faults(partitions)
    child_writer.write(b"request")
    parent_writer.write(b"frame")
    parent_writer.write_eof()
    await asyncio.gather(assert_silent(child_reader.read(1)), assert_silent(parent_reader.read(1)))
    link.proxy.set_network_faults(NetworkFaults())
    assert await child_reader.read() == b"frame"
    assert await parent_reader.readexactly(7) == b"request"
    child_writer.close()
    await wait_until(lambda: link.proxy.count_sockets() == 0)


async def test_members_of_an_isolated_group_reach_each_other(link):
    link.proxy.set_network_faults(NetworkFaults(isolated_groups=(frozenset({"child", "parent"}),)))
    child_reader, _child_writer, _parent_reader, parent_writer = await link.open_streams()
    parent_writer.write(b"frame")
    assert await child_reader.readexactly(5) == b"frame"


async def test_connection_abandoned_during_a_partition_never_reaches_the_server(link):
    link.proxy.set_network_faults(NetworkFaults(cut_trunks=(("b", "a"),)))
    _, writer = await link.connect_child()
    writer.write(b"handshake")
    await assert_silent(link.accepted_streams.get())
    writer.close()
    await wait_until(lambda: link.proxy.count_sockets() == 0)
    link.proxy.set_network_faults(NetworkFaults())
    await assert_silent(link.accepted_streams.get())


async def test_link_that_its_target_closes_during_a_partition_carries_nothing_more(link):
    _child_reader, child_writer, parent_reader, parent_writer = await link.open_streams()
    link.proxy.set_network_faults(NetworkFaults(cut_trunks=(("a", "b"),)))
    child_writer.close()
    await wait_until(lambda: link.proxy.count_sockets() == 1)
    parent_writer.write(b"frame")
    await assert_silent(parent_reader.read())
    link.proxy.set_network_faults(NetworkFaults())
    with pytest.raises(ConnectionResetError):
        await parent_reader.read()
    assert link.rows == []


async def test_link_that_its_target_closes_just_before_a_partition_carries_nothing_more(link):
    _child_reader, child_writer, _parent_reader, parent_writer = await link.open_streams()
    child_writer.write_eof()
    link.proxy.run_tick()
    link.proxy.set_network_faults(NetworkFaults(cut_trunks=(("a", "b"),)))
    parent_writer.write(b"frame")
    link.proxy.run_tick()
    assert (link.rows, link.proxy.count_sockets()) == ([], 1)


async def test_reset_is_propagated(link):
    child_reader, _child_writer, _parent_reader, parent_writer = await link.open_streams()
    parent_writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    parent_writer.transport.abort()
    with pytest.raises(ConnectionResetError):
        await child_reader.read()
    assert link.proxy.count_sockets() == 0


@pytest.mark.parametrize("source_host", [None, "127.0.0.1"], ids=["server is down", "unknown source"])
async def test_connection_that_cannot_be_forwarded_is_reset(link, source_host):
    if source_host is None:
        link.server.close()
    with pytest.raises(ConnectionResetError):
        reader, _writer = await link.connect_child(source_host)
        await reader.read()


async def test_receiver_that_stops_reading_blocks_the_sender_and_loses_nothing(link):
    child_reader, _child_writer, _parent_reader, parent_writer = await link.open_streams()
    data = bytes(range(256)) * (8 * MAX_IN_FLIGHT_BYTES // 256)
    parent_writer.write(data)
    await asyncio.sleep(0.3)
    await assert_silent(parent_writer.drain())
    assert link.proxy.forwarded_bytes < len(data) / 2
    assert await child_reader.readexactly(len(data)) == data
    assert sum(row[2] for row in link.rows) == len(data)


async def test_links_share_a_rate_limit_that_blocks_their_senders_and_loses_nothing(link):
    streams = [await link.open_streams() for _ in range(2)]
    limit, data = RateLimit(0, frozenset([0]), frozenset([1]), 1_000_000), bytes(range(256)) * 50_000
    link.proxy.set_network_faults(NetworkFaults(rate_limits=(limit,)))
    start_time_s = time.time()
    for *_, parent_writer in streams:
        parent_writer.write(data)
    first_parts = await asyncio.gather(*(child_reader.readexactly(250_000) for child_reader, *_ in streams))
    assert 500_000 <= link.proxy.link_bytes[0, 1] <= (time.time() - start_time_s + BURST_DURATION_S) * 1_000_000
    assert link.proxy.link_bytes[0, 1] < 1_000_000
    assert all(earliest_time_s <= start_time_s for *_, earliest_time_s, _ in link.rows)
    link.proxy.set_network_faults(NetworkFaults())
    for first_part, (child_reader, *_) in zip(first_parts, streams, strict=True):
        assert first_part + await child_reader.readexactly(len(data) - len(first_part)) == data


def test_emulators_draw_on_the_same_bucket(tmp_path):
    first, second = SharedBuckets(tmp_path / "buckets"), SharedBuckets(tmp_path / "buckets")
    limits = (RateLimit(3, frozenset([0]), frozenset([1]), 1000),)
    with first.lock_tokens(limits, 100.0) as tokens:
        assert tokens == {3: 1000 * BURST_DURATION_S}
        tokens[3] = 0
    with second.lock_tokens(limits, 100.005) as tokens:
        assert tokens == {3: pytest.approx(5)}
    first.close()
    second.close()


async def test_established_connections_outlast_a_shortage_of_descriptors(link, monkeypatch):
    def fail_with_emfile(*_arguments):
        raise OSError(errno.EMFILE, "Too many open files")

    child_reader, _child_writer, _parent_reader, parent_writer = await link.open_streams()
    with monkeypatch.context() as patch:
        patch.setattr(socket.socket, "accept", fail_with_emfile)
        _, waiting_writer = await link.connect_child()
        await wait_until(lambda: link.proxy.descriptor_shortage_count)
        parent_writer.write(b"frame")
        assert await child_reader.readexactly(5) == b"frame"
    waiting_writer.write(b"request")
    parent_reader, _ = await link.accepted_streams.get()
    assert await parent_reader.readexactly(7) == b"request"
