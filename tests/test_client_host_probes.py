"""`subscribe` tells a destroyed host from an edge that is silent during a repair (K31)."""

import asyncio
import ctypes
import socket
import struct
import time
from contextlib import asynccontextmanager

import aiohttp
import pytest
from aiohttp.test_utils import RawTestServer

from relaytree.client import Client
from relaytree.model.records import RecordKind, encode_record
from relaytree.node.timing import STALL_TIMEOUT_S
from tests.test_client_resumption import encode_frames, start_stream

SO_ATTACH_FILTER, BPF_RET = 26, 6


def drop_incoming_segments(tcp_socket: socket.socket) -> None:
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))


@asynccontextmanager
async def subscribe_to_scripted_edge(handle_request):
    async with (
        RawTestServer(handle_request) as server,
        Client("token") as client,
        client.subscribe(f"http://{server.host}:{server.port}", "news") as subscription,
    ):
        yield subscription


async def test_subscription_fails_in_time_for_a_resume_if_the_host_is_destroyed():
    async def handle_request(request):
        response = await start_stream(request, encode_frames(1))
        drop_incoming_segments(request.transport.get_extra_info("socket"))
        await asyncio.sleep(3)
        return response

    async with subscribe_to_scripted_edge(handle_request) as subscription:
        await subscription.read_records()
        start_time_s = time.monotonic()
        with pytest.raises((aiohttp.ClientError, TimeoutError)):
            await subscription.read_records()
        assert time.monotonic() - start_time_s < 2


async def test_subscription_outlasts_the_silence_of_a_repair():
    async def handle_request(request):
        response = await start_stream(request, encode_frames(1))
        await asyncio.sleep(STALL_TIMEOUT_S + 0.2)
        await response.write(encode_frames(2))
        return response

    async with subscribe_to_scripted_edge(handle_request) as subscription:
        assert [record.sequence async for record in subscription] == [1, 2]


async def test_slow_consumer_gets_the_records_in_the_send_buffer_of_a_closed_socket():
    """A probe would cause a reset, which discards them (CH1)."""
    records = [encode_record(RecordKind.FRAME, bytes(64 << 10))] * 30 + [encode_record(RecordKind.END, b"{}")]

    async def handle_request(request):
        response = await start_stream(request, b"".join(records))
        await response.write_eof()
        request.transport.close()
        return response

    async with subscribe_to_scripted_edge(handle_request) as subscription:
        kinds = []
        while batch := await subscription.read_records():
            kinds += [record.kind for record in batch]
            await asyncio.sleep(0.7)
        assert kinds == [RecordKind.FRAME] * 30 + [RecordKind.END]
