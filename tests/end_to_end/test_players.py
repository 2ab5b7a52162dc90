"""Unmodified players on a cluster: mpegts.js in a browser, and ffmpeg with its reconnect options."""

import asyncio
import shutil
import signal
import subprocess
import tarfile
from pathlib import Path

import pytest
from aiohttp import test_utils, web

from relaytree.testbed.cluster.handle import LocalCluster
from tests.end_to_end.test_video import get_origin, get_stream_path, run_ffmpeg, wait_for_frames
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

EDGE = "houston-001"
MPEGTS_JS_VERSION = "1.8.0"
PAGE = '<video id="video" muted></video><script src="mpegts.js"></script>'
PLAY_SCRIPT = """
window.player?.destroy();
window.errors = [];
window.player = mpegts.createPlayer({type: "mpegts", isLive: true, url: arguments[0]}, {headers: arguments[1]});
player.on(mpegts.Events.ERROR, (type, detail, information) => errors.push(information.code));
player.attachMediaElement(video);
player.load();
player.play();
"""


@pytest.fixture(scope="module")
def mpegts_js(pytestconfig) -> bytes:
    cache_directory = pytestconfig.cache.mkdir("npm")
    archive_path = cache_directory / f"mpegts.js-{MPEGTS_JS_VERSION}.tgz"
    if not archive_path.exists() and shutil.which("npm"):
        command = ["npm", "pack", f"mpegts.js@{MPEGTS_JS_VERSION}", "--fetch-retries=0", "--fetch-timeout=20000"]
        subprocess.run(command, cwd=cache_directory, capture_output=True)
    if not archive_path.exists():
        pytest.skip("requires npm and its registry")
    with tarfile.open(archive_path) as archive:
        return archive.extractfile("package/dist/mpegts.js").read()


@pytest.fixture
async def page_url(mpegts_js):
    """A page whose origin is not an edge."""

    async def get_file(request: web.Request) -> web.Response:
        if request.path == "/mpegts.js":
            return web.Response(body=mpegts_js, content_type="text/javascript")
        return web.Response(text=PAGE, content_type="text/html")

    async with test_utils.RawTestServer(get_file) as server:
        yield str(server.make_url("/"))


def publish_video(cluster: LocalCluster, log_path: Path):
    url = f"{cluster.urls[get_origin(cluster)]}{get_stream_path(cluster)}?token={cluster.tokens['publish']}"
    arguments = "-re -f lavfi -i testsrc2=size=320x180:rate=25 -c:v libx264 -tune zerolatency -g 25 -b:v 200k -f mpegts"
    return run_ffmpeg(*arguments.split(), url, log_path=log_path)


def list_watch_urls(cluster: LocalCluster) -> list[str]:
    """At least one of the two edges redirects."""
    path = get_stream_path(cluster).replace("/channels/", "/watch/")
    return [f"{cluster.urls[edge]}{path}?token={cluster.tokens['view']}" for edge in (EDGE, "houston-002")]


async def test_ffmpeg_follows_a_redirect(cluster, tmp_path) -> None:
    async with publish_video(cluster, tmp_path / "source.log"):
        await wait_for_frames(cluster, 25)
        for url in list_watch_urls(cluster):
            arguments = f"-analyzeduration 500000 -i {url} -frames:v 25 -f framecrc -y".split()
            async with run_ffmpeg(*arguments, tmp_path / "player.crc", log_path=tmp_path / "player.log") as player:
                assert await player.wait() == 0
            assert (tmp_path / "player.crc").read_text().count("\n0,") == 25


@pytest.mark.skipif(not shutil.which("chromedriver"), reason="requires chromium and chromedriver")
async def test_mpegts_js_plays_from_another_origin_and_sees_errors(page_url, browser, cluster, tmp_path) -> None:
    async def run_script(script: str, *arguments: object):
        return await asyncio.to_thread(browser.execute_script, script, *arguments)

    url, token = cluster.urls[EDGE] + get_stream_path(cluster), cluster.tokens["view"]
    await asyncio.to_thread(browser.get, page_url)
    async with publish_video(cluster, tmp_path / "source.log"):
        await wait_for_frames(cluster, 25)
        steered_requests = [(watch_url, {}) for watch_url in list_watch_urls(cluster)]
        for arguments in ((f"{url}?token={token}", {}), (url, {"Authorization": f"Bearer {token}"}), *steered_requests):
            await run_script(PLAY_SCRIPT, *arguments)
            await wait_until(lambda: run_script("return video.getVideoPlaybackQuality().totalVideoFrames > 25"), 20)
            assert await run_script("return [errors, video.videoWidth]") == [[], 320]
    await run_script(PLAY_SCRIPT, url, {})
    assert await wait_until(lambda: run_script("return errors")) == [401]


async def test_reconnecting_ffmpeg_survives_an_origin_restart(cluster, tmp_path) -> None:
    checksum_path, origin = tmp_path / "player.crc", get_origin(cluster)
    checksum_path.touch()

    async def wait_for_pictures() -> None:
        expected_count = checksum_path.read_text().count("\n") + 50
        await wait_until(lambda: checksum_path.read_text().count("\n") >= expected_count, 30)

    url = f"{cluster.urls[EDGE]}{get_stream_path(cluster)}?token={cluster.tokens['view']}"
    arguments = f"-reconnect 1 -reconnect_streamed 1 -reconnect_at_eof 1 -analyzeduration 500000 -i {url}"
    arguments += " -vsync passthrough -flush_packets 1 -f framecrc -y"
    async with publish_video(cluster, tmp_path / "first.log"):
        await wait_for_frames(cluster, 25)
        async with run_ffmpeg(*arguments.split(), checksum_path, log_path=tmp_path / "player.log") as player:
            await wait_for_pictures()
            cluster.signal_process(origin, signal.SIGKILL)
            await asyncio.sleep(3)  # The edge ends the stream within 2 s.
            await cluster.start_process(origin)
            while await cluster.fetch_unready_reason(origin):
                await asyncio.sleep(0.1)
            async with publish_video(cluster, tmp_path / "second.log"):
                await wait_for_pictures()
                assert player.returncode is None
