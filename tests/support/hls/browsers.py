"""hls.js and Chromium's own player in headless Chromium."""

import asyncio
import contextlib
import itertools
import os
import shutil
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from aiohttp import web
from selenium import webdriver

# `npm install --prefix .venv hls.js` puts it there; see .ci/run.
HLS_JS_PATH = Path(sys.prefix) / "node_modules/hls.js/dist/hls.min.js"
HAS_BROWSER = bool(shutil.which("chromedriver") and shutil.which("ffmpeg")) and HLS_JS_PATH.exists()


class Picture(NamedTuple):
    time_s: float  # Since the start of the player.
    media_time_s: float
    width: int


class Playback(NamedTuple):
    time_s: float
    pictures: list[Picture]
    errors: list[str]
    fatal_errors: list[str]

    def find_longest_freeze_s(self, start_time_s: float = 0.0) -> float:
        times_s = [*(picture.time_s for picture in self.pictures), self.time_s]
        return max(end_s - start_s for start_s, end_s in itertools.pairwise(times_s) if end_s >= start_time_s)

    def find_longest_skip_s(self, start_time_s: float = 0.0) -> float:
        """Return the most media time between two consecutive pictures."""
        return max(
            later.media_time_s - earlier.media_time_s
            for earlier, later in itertools.pairwise(self.pictures)
            if later.time_s >= start_time_s
        )


def start_chromium() -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or ""
    for name in (
        "headless",
        "disable-gpu",
        "disable-background-networking",
        "disable-component-update",
        "no-first-run",
    ):
        options.add_argument(f"--{name}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


class BrowserPlayer:
    def __init__(self, driver: webdriver.Chrome, page_url: str) -> None:
        self._driver, self._page_url = driver, page_url

    async def start(self, url: str, uses_hls_js: bool) -> None:
        """Replace the previous player."""
        await asyncio.to_thread(self._driver.get, self._page_url)
        await self.run_script("startPlayer(...arguments)", url, uses_hls_js)

    async def run_script(self, script: str, *arguments):
        return await asyncio.to_thread(self._driver.execute_script, script, *arguments)

    async def read_playback(self) -> Playback:
        script = "return [playback.getTimeS(), playback.pictures, playback.errors, playback.fatalErrors]"
        time_s, pictures, *errors = await self.run_script(script)
        return Playback(time_s, [Picture(*picture) for picture in pictures], *errors)


@contextlib.asynccontextmanager
async def serve_player(driver: webdriver.Chrome) -> AsyncIterator[BrowserPlayer]:
    """The page has an origin of its own, so the player depends on CORS."""

    async def get_page(_request: web.Request) -> web.Response:
        return web.Response(
            text='<body><script src="hls.js"></script><script src="player.js"></script>', content_type="text/html"
        )

    async def get_script(request: web.Request) -> web.FileResponse:
        return web.FileResponse(HLS_JS_PATH if request.path == "/hls.js" else Path(__file__).with_name("player.js"))

    application = web.Application()
    application.add_routes([web.get("/", get_page), web.get("/hls.js", get_script), web.get("/player.js", get_script)])
    await (runner := web.AppRunner(application, shutdown_timeout=0.1)).setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        yield BrowserPlayer(driver, f"http://127.0.0.1:{runner.addresses[0][1]}/")
    finally:
        await runner.cleanup()
