"""Requests that the HTTP parser rejects."""

import asyncio
import json

import pytest

from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.http import HttpServer


@pytest.mark.parametrize(
    ("target", "host"),
    [(b"/" + b"a" * 9000, b"a"), (b"/", b"a" * 9000), (b"/\xff", b"a")],
    ids=["long target", "long header", "invalid target"],
)
async def test_parser_error_is_answered_with_json(target, host):
    server = HttpServer(Authorizer({}), lambda: None)
    reader, writer = await asyncio.open_connection("127.0.0.1", await server.start("127.0.0.1:0"))
    writer.write(b"GET %b HTTP/1.1\r\nHost: %b\r\n\r\n" % (target, host))
    head, _, body = (await reader.read()).partition(b"\r\n\r\n")
    writer.close()
    await server.close()
    assert head.split()[1] == b"400" and b"application/json" in head
    assert json.loads(body)["reason"] == "bad_request"
