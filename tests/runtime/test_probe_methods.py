"""The health checks of load balancers."""

import asyncio

import pytest

from relaytree.model.refusal import Refusal
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.http import HttpServer


@pytest.mark.parametrize("method", ["GET", "HEAD", "OPTIONS"])
@pytest.mark.parametrize(
    ("path", "refusal", "expected_status"),
    [("/readyz", None, 200), ("/readyz", Refusal("draining", ""), 503), ("/healthz", Refusal("draining", ""), 200)],
)
async def test_probe_has_the_same_status_for_every_method(method, path, refusal, expected_status):
    server = HttpServer(Authorizer({}), lambda: refusal)
    reader, writer = await asyncio.open_connection("127.0.0.1", await server.start("127.0.0.1:0"))
    writer.write(f"{method} {path} HTTP/1.0\r\n\r\n".encode())
    assert int((await reader.readline()).split()[1]) == expected_status
    writer.close()
    await server.close()
