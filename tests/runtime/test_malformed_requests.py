"""Requests that the HTTP parser rejects."""

import asyncio
import json

import pytest
from structlog.testing import capture_logs

from relaytree.model.errors import InputError
from relaytree.runtime import http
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


@pytest.mark.parametrize("expectation", [b"x", b"\xff"])
async def test_invalid_expect_header_is_paced_and_does_not_fill_the_log(monkeypatch, expectation):
    """TO5."""

    async def pace_request(*_arguments):
        return not paced_requests.append(None)

    server, paced_requests = HttpServer(Authorizer({}), lambda: None), []
    monkeypatch.setattr(http, "_pace_request", pace_request)
    port = await server.start("127.0.0.1:0")
    with capture_logs() as logs:
        for _ in range(50):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"GET /healthz HTTP/1.1\r\nHost: x\r\nConnection: close\r\nExpect: %b\r\n\r\n" % expectation)
            assert json.loads((await reader.read()).partition(b"\r\n\r\n")[2])["reason"]
            writer.close()
    await server.close()
    assert len(paced_requests) == 50 and len(logs) < 25


def test_error_that_quotes_invalid_utf8_can_be_encoded():
    status, _, body = HttpServer(Authorizer({}), lambda: None).encode_error(InputError("name=\udcff"))
    assert (status, json.loads(body)["message"]) == (400, r"name=\udcff")
