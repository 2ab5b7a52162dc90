"""An SRT caller closes while libsrt holds its last messages for the latency."""

import asyncio
import signal

import pytest

from tests.node.ingest.listeners.test_srt import STREAM, call_listener, connect_caller
from tests.support.headends import allocate_udp_address
from tests.support.srt import requires_srt_tools
from tests.support.waiting import wait_until

pytestmark = requires_srt_tools


@pytest.mark.parametrize("is_reconnecting", [False, True])
async def test_messages_within_the_latency_of_a_close_arrive(origin, is_reconnecting):
    origin.set_input_url(f"srt://{(address := allocate_udp_address())}")
    async with connect_caller(origin, address, query="&latency=4000") as send_stream:
        await send_stream(STREAM)
        await asyncio.sleep(0.5)
        send_stream.process.send_signal(signal.SIGINT)
        await send_stream.process.wait()
    if is_reconnecting:
        async with call_listener(address, "publish-token"):
            await origin.wait_for_output(STREAM)
    else:
        await origin.wait_for_output(STREAM)
        await wait_until(lambda: not origin.data_plane.has_publisher)
