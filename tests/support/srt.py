"""A real SRT caller, and a UDP proxy that loses and delays datagrams."""

import asyncio
import random
import shutil
from contextlib import asynccontextmanager, suppress

import pytest

from relaytree.model.addresses import join_address, split_address

requires_srt_tools = pytest.mark.skipif(not shutil.which("srt-live-transmit"), reason="srt-tools is not installed")


@asynccontextmanager
async def run_process(*arguments, **options):
    process = await asyncio.create_subprocess_exec(*map(str, arguments), **options)
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


class _LossyProxy(asyncio.DatagramProtocol):
    def __init__(self, target_address, loss_ratio, delay_s):
        self.loss_ratio, self.lost_count = loss_ratio, 0
        self._target, self._delay_s, self._generator = split_address(target_address), delay_s, random.Random(1)

    def connection_made(self, transport):
        self._transport, self.address = transport, join_address(*transport.get_extra_info("sockname"))

    def datagram_received(self, data, sender):
        if sender != self._target:
            self._client = sender
        if self._generator.random() < self.loss_ratio:
            self.lost_count += 1
        else:
            receiver = self._client if sender == self._target else self._target
            asyncio.get_running_loop().call_later(self._delay_s, self._send_datagram, data, receiver)

    def _send_datagram(self, data, receiver):
        if not self._transport.is_closing():
            self._transport.sendto(data, receiver)


@asynccontextmanager
async def open_lossy_proxy(target_address, loss_ratio=0.0, delay_s=0.0):
    """Both values apply in each direction. The proxy serves one client."""
    transport, proxy = await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: _LossyProxy(target_address, loss_ratio, delay_s), ("127.0.0.1", 0)
    )
    try:
        yield proxy
    finally:
        transport.close()
