"""A TLS client closes while the server has paused reading (CB1)."""

import asyncio
import contextlib
import socket
import ssl

import uvloop

from relaytree.runtime.tls_listener import TlsListener
from tests.node import test_https_certificates

certificate = test_https_certificates.certificate
CHUNK_COUNT, CHUNK_SIZE_BYTES = 4, 10_000


def test_paused_reader_gets_every_byte_that_preceded_the_close(certificate):
    async def read_after_close() -> bytes:
        reader, listener = asyncio.StreamReader(limit=1000), socket.create_server(("127.0.0.1", 0))
        protocol, context = asyncio.StreamReaderProtocol(reader), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with contextlib.closing(TlsListener(listener, certificate.get_context, lambda: protocol, lambda: 1)):
            _, writer = await asyncio.open_connection(*listener.getsockname(), ssl=context)
            for _ in range(CHUNK_COUNT):
                writer.write(bytes(CHUNK_SIZE_BYTES))
                await asyncio.sleep(0.05)
            writer.transport.abort()
            await asyncio.sleep(0.2)
            return await asyncio.wait_for(reader.read(), 10)

    assert len(uvloop.run(read_after_close())) == CHUNK_COUNT * CHUNK_SIZE_BYTES
