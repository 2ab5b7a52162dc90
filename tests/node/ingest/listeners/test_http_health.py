"""The health of HTTP publishers, at an origin that also has listeners."""

import asyncio

import aiohttp

from relaytree.node.ingest.mpegts_packets import split_packets
from tests.support.headends import create_pictures


async def test_errors_stalls_and_the_bitrate_outlast_each_request(origin):
    async def generate_body():
        for index, picture in enumerate(create_pictures(40)):
            packets = split_packets(picture)
            yield b"".join(packets[:10] + packets[11:] if index in (5, 35) else packets)
            await asyncio.sleep(0.02)
            if index == 20:
                health = await origin.wait_for_health(
                    lambda health: health.state == "stalled" and "stalls" in health.counts
                )
                assert (health.protocol, health.sender) == ("http", "127.0.0.1") and health.bitrate_kbps > 0

    url = f"{origin.node.url}/v1/channels/channel-1/stream.ts?token=publish-token"
    for body, expected_status in ((generate_body(), 200), (bytes(100_000), 400)):
        async with aiohttp.request("PUT", url, data=body) as response:
            assert response.status == expected_status
    health = await origin.wait_for_health(lambda health: health.message)
    assert (health.state, health.counts["continuity_errors"]) == ("absent", 2) and health.has_repeated_errors
    assert "not MPEG-TS" in health.message
