"""An SRT input on a wildcard address answers each caller from the called address."""

import asyncio
import socket
import struct

import pytest

from relaytree.node.ingest.listeners import srt
from tests.node.ingest.listeners.test_srt import STREAM, connect_caller
from tests.support.ipv6 import requires_ipv6
from tests.support.srt import requires_srt_tools

pytestmark = requires_srt_tools

INDUCTION = struct.pack("!4I2I2H7I", 1 << 31, 0, 0, 0, 4, 2, 0, 1, 1500, 8192, 1, 1, 0, 0, 0) + bytes(8)


@pytest.fixture
def requires_encryption():
    return False


def open_wildcard_input(origin, family=socket.AF_INET):
    with socket.socket(family, socket.SOCK_DGRAM) as probe:
        probe.bind(("", 0))
        port = probe.getsockname()[1]
    is_ipv4 = family == socket.AF_INET
    origin.set_input_url(f"srt://0.0.0.0:{port}?source=127.0.0.1" if is_ipv4 else f"srt://[::]:{port}?source=::1")
    return port


async def find_answering_host(host, port):
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM) as caller:
        caller.bind(("::1" if ":" in host else "127.0.0.1", 0))
        async with asyncio.timeout(20):
            while True:
                caller.sendto(INDUCTION, (host, port))
                await asyncio.sleep(0.02)
                try:
                    return caller.recvfrom(1500, socket.MSG_DONTWAIT)[1][0]
                except BlockingIOError:
                    continue


async def test_each_address_answers_and_further_ones_end_no_stream(origin, monkeypatch):
    port, hosts = open_wildcard_input(origin), [f"127.0.0.{number}" for number in (3, 1, 4, 5, 3)]
    assert await find_answering_host("127.0.0.2", port) == "127.0.0.2"
    monkeypatch.setattr(srt, "_MAX_ADDRESS_COUNT", 3)
    async with connect_caller(origin, f"127.0.0.2:{port}") as send_stream:
        assert [await find_answering_host(host, port) for host in hosts] == hosts
        await send_stream(STREAM)
        await origin.wait_for_output(STREAM)
    with socket.socket(type=socket.SOCK_DGRAM) as other_socket, pytest.raises(OSError, match="in use"):
        other_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        other_socket.bind(("127.0.0.9", port))


@requires_ipv6
async def test_ipv6_address_answers(origin):
    assert await find_answering_host("::1", open_wildcard_input(origin, socket.AF_INET6)) == "::1"
