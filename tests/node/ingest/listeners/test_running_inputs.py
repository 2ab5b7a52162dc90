"""A running input keeps its stream, and its health describes its publisher."""

import asyncio
from contextlib import asynccontextmanager

import aiohttp

from relaytree.node.ingest.mpegts import NULL_PACKET
from relaytree.node.ingest.mpegts_packets import PacketReader
from tests.node.ingest.listeners.test_srt import connect_caller
from tests.support.headends import allocate_udp_address, create_pictures, open_sender, send_datagrams, split_datagrams
from tests.support.srt import requires_srt_tools
from tests.support.waiting import wait_until

PICTURES = create_pictures(30)
HEAD, TAIL = b"".join(PICTURES[:15]), b"".join(PICTURES[15:])  # They meet inside a GOP.
TARGET = "/v1/channels/channel-1/stream.ts?token=publish-token"


@asynccontextmanager
async def run_http_publisher(origin, query=""):
    async def generate_body():
        for picture in create_pictures(2000, 3, b"http"):
            if is_ended.is_set():
                return
            yield picture
            await asyncio.sleep(0.02)

    async def send_request():
        async with aiohttp.request("PUT", origin.node.url + TARGET + query, data=generate_body()) as response:
            assert response.status == 200

    is_ended, task = asyncio.Event(), asyncio.create_task(send_request())
    try:
        await wait_until(lambda: b"http" in origin.get_output())
        yield
    finally:
        is_ended.set()
        await task


async def test_udp_stream_continues_when_its_sender_becomes_the_source(origin):
    origin.set_input_url(f"udp://{(address := allocate_udp_address())}")
    with open_sender(address) as sender:
        await send_datagrams(sender, split_datagrams(HEAD))
        await origin.wait_for_output(HEAD)
        origin.set_input_url(f"udp://{address}?source=127.0.0.1")
        await send_datagrams(sender, split_datagrams(TAIL))
        await origin.wait_for_output(HEAD + TAIL)
        origin.set_input_url(f"udp://{address}?source=127.0.0.2")
        await send_datagrams(sender, split_datagrams(HEAD)[:5])
        await origin.wait_for_health(lambda health: health.counts.get("rejected_datagrams") == 5)


@requires_srt_tools
async def test_srt_stream_continues_when_its_caller_becomes_the_source(origin):
    origin.set_input_url(f"srt://{(address := allocate_udp_address())}")
    async with connect_caller(origin, address) as send_stream:
        await send_stream(HEAD)
        origin.set_input_url(f"srt://{address}?source=127.0.0.1")
        await send_stream(TAIL)
        await origin.wait_for_output(HEAD + TAIL)


@requires_srt_tools
async def test_srt_latency_may_hold_more_packets_than_the_default_buffer(origin):
    origin.set_input_url(f"srt://{(address := allocate_udp_address())}")
    async with connect_caller(origin, address, query="&latency=8000&fc=100000&sndbuf=100000000") as send_stream:
        sender = send_stream.sender
        await send_datagrams(sender, [PICTURES[0][:1316], *[NULL_PACKET] * 12_000], 20, 0.005)
        await wait_until(lambda: origin.get_output().count(NULL_PACKET) > 10_000, 30)


async def test_losses_of_a_replaced_sender_are_no_errors_of_the_input(origin):
    origin.set_input_url(f"udp://{(address := allocate_udp_address())}")
    with open_sender(address) as sender:
        await send_datagrams(sender, split_datagrams(HEAD))
        await origin.wait_for_output(HEAD)
        async with run_http_publisher(origin):
            await send_datagrams(sender, split_datagrams(TAIL)[::2], 1, 0.06)
            assert origin.get_health().recent_errors == ()


async def test_rejected_request_is_not_listed_as_the_sender(origin):
    origin.set_input_url(f"udp://{(address := allocate_udp_address())}")
    async with run_http_publisher(origin, "&role=backup"):
        with open_sender(address) as sender:
            task = asyncio.create_task(send_datagrams(sender, split_datagrams(b"".join(create_pictures(500))), 5))
            await origin.wait_for_health(lambda health: health.state in ("active", "standby"))
            async with aiohttp.request("PUT", origin.node.url + TARGET, data=bytes(1000)) as response:
                assert response.status == 400
            assert (await origin.wait_for_health(lambda health: health.message)).protocol == "udp"
            task.cancel()


async def test_url_that_cannot_be_opened_is_reported_beside_an_http_publisher(origin):
    async with run_http_publisher(origin):
        origin.set_input_url("udp://232.1.1.1:5000?source=127.0.0.1&interface=missing0")
        await origin.wait_for_health(lambda health: health.state != "failed" and health.has_failed_url)


def test_wrong_sync_byte_costs_one_packet_if_the_pid_imitates_sync_bytes():
    packets = [bytes([0x47, 0x01, 0x47, 0x10 | index % 16]) + bytes([index]) * 184 for index in range(30)]
    data = b"".join(packets[:10]) + b"\0" + b"".join(packets[10:])[1:]
    for size in 100, 188, 1316, len(data):
        reader = PacketReader()
        output = b"".join(reader.read_packets(data[offset : offset + size]) for offset in range(0, len(data), size))
        assert (output, reader.error_count, reader.loss_count) == (b"".join(packets[:10] + packets[11:]), 1, 0)
