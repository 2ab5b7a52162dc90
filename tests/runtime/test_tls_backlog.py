"""A TLS client closes while the server has paused reading (CB1)."""

import asyncio
import contextlib
import socket
import ssl
from unittest.mock import Mock

import uvloop
from aiohttp import web

from relaytree.runtime.acceptor import Acceptor
from relaytree.runtime.input_limits import InputBudgets
from relaytree.runtime.request_bodies import report_body_errors
from tests.node import test_https_certificates

certificate = test_https_certificates.certificate
CHUNK_COUNT, CHUNK_SIZE_BYTES = 4, 10_000


def test_paused_reader_gets_every_byte_that_preceded_the_close(certificate):
    async def read_after_close() -> bytes:
        reader, listener = asyncio.StreamReader(limit=1000), socket.create_server(("127.0.0.1", 0))
        protocol, context = asyncio.StreamReaderProtocol(reader), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with contextlib.closing(Acceptor(listener, InputBudgets(), lambda: protocol, certificate.get_context)):
            _, writer = await asyncio.open_connection(*listener.getsockname(), ssl=context)
            for _ in range(CHUNK_COUNT):
                writer.write(bytes(CHUNK_SIZE_BYTES))
                await asyncio.sleep(0.05)
            writer.transport.abort()
            await asyncio.sleep(0.2)
            return await asyncio.wait_for(reader.read(), 10)

    assert len(uvloop.run(read_after_close())) == CHUNK_COUNT * CHUNK_SIZE_BYTES


async def test_body_includes_the_chunks_that_the_paused_parser_holds_at_the_close():
    """The TLS layer passes a whole backlog and the close in one call."""
    body, chunk_count = asyncio.Future(), 5000

    async def read_body(request):
        body.set_result(await request.content.read())
        return web.Response()

    protocol = report_body_errors(web.Server(read_body)())
    protocol.connection_made(Mock(get_extra_info=lambda *_: None))
    protocol.data_received(b"PUT /v1/channels/a/frames HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n")
    protocol.data_received(b"100\r\n%b\r\n" % bytes(0x100) * chunk_count)
    protocol.connection_lost(None)
    assert len(await asyncio.wait_for(body, 10)) == chunk_count * 0x100
