"""Request bodies that stall or have invalid framing."""

import asyncio

import pytest

from relaytree.runtime.http import HttpLimits
from tests.runtime.test_http import serve

REQUEST_HEAD = b"POST /echo?token=admin-secret HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n"


@pytest.mark.parametrize(
    ("body", "timeout_s", "expected_status"),
    [(b"1\r\n[\r\n", 1, 408), (b"1\r\n[\r\n1\r\n1]\r\n", 120, 400), (b"size\r\n", 120, 400)],
    ids=["stalled", "short_chunk_size", "invalid_chunk_size"],
)
async def test_incomplete_body_gets_an_error_and_its_connection_closes(body, timeout_s, expected_status):
    async with serve(HttpLimits(idle_timeout_s=timeout_s)) as (_, port), asyncio.timeout(10):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(REQUEST_HEAD + b"Expect: 100-continue\r\n\r\n")
        assert b" 100 " in await reader.readuntil(b"\r\n\r\n")
        writer.write(body)
        assert (await reader.read()).startswith(b"HTTP/1.1 %d " % expected_status)
        writer.close()
