"""Chromium's own player watches a playout that sends one request for each clip."""

import asyncio

import pytest

from tests.end_to_end.test_hls import EDGE, wait_for_pictures
from tests.support.hls import sources
from tests.support.hls.browsers import HAS_BROWSER, serve_player

pytestmark = pytest.mark.skipif(not HAS_BROWSER, reason="requires ffmpeg, chromium, chromedriver and hls.js")


@pytest.fixture
def scenario():
    return sources.create_scenario()


@pytest.mark.xfail(reason="LE1", strict=False)
async def test_chromium_plays_clips_that_end_inside_their_second_gop(cluster, browser, tmp_path):
    clip_path = sources.encode_clip(tmp_path / "clip.ts", 2.6)

    async def publish_clips():
        while True:
            await sources.publish_clip(sources.get_publisher_url(cluster, "origin-1", "news"), clip_path)

    playout = asyncio.create_task(publish_clips())
    try:
        await asyncio.sleep(2)
        async with serve_player(browser) as player:
            await player.start(sources.get_index_url(cluster, EDGE, "news"), uses_hls_js=False)
            await wait_for_pictures(player, 0, duration_s=6)
    finally:
        playout.cancel()
        await asyncio.gather(playout, return_exceptions=True)
