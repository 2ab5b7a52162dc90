"""A listener tells the data plane since when it has left a frame's datagrams unread (LM1)."""

import asyncio
import time

import pytest

from tests.node.ingest.listeners.test_srt import STREAM, connect_caller
from tests.support.headends import allocate_udp_address, open_sender, send_datagrams, split_datagrams
from tests.support.srt import requires_srt_tools
from tests.support.waiting import wait_until

DELAY_S = 0.6


@pytest.fixture
def waits_s(origin, monkeypatch):
    """For each frame, how long it may have waited."""
    waits_s, publish_frame = [], origin.data_plane.publish_frame

    def record_wait(*arguments):
        waits_s.append(time.monotonic() - arguments[-1].drained_time_s)
        return publish_frame(*arguments)

    monkeypatch.setattr(origin.data_plane, "publish_frame", record_wait)
    return waits_s


@pytest.mark.parametrize("protocol", ["udp", "rtp"])
async def test_datagrams_that_wait_for_a_busy_event_loop(origin, waits_s, protocol):
    origin.set_input_url(f"{protocol}://{(address := allocate_udp_address())}")
    datagrams = split_datagrams(STREAM, protocol)
    with open_sender(address) as sender:
        await send_datagrams(sender, datagrams[: len(datagrams) // 2])
        await wait_until(lambda: waits_s)
        assert min(waits_s) < DELAY_S
        for datagram in datagrams[len(datagrams) // 2 :]:
            sender.send(datagram)
        time.sleep(DELAY_S)
        await origin.wait_for_output(STREAM)
    assert max(waits_s) > DELAY_S


@requires_srt_tools
async def test_srt_messages_that_wait_for_a_busy_event_loop(origin, waits_s):
    origin.set_input_url(f"srt://{(address := allocate_udp_address())}")
    async with connect_caller(origin, address, query="&latency=1000") as send_stream:
        await send_stream(STREAM)
        await asyncio.sleep(0.2)
        time.sleep(1 + DELAY_S)
        await origin.wait_for_output(STREAM)
    assert max(waits_s) > DELAY_S
