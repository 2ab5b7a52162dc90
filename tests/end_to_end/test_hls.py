"""ffmpeg, hls.js and Chromium's own player watch HLS from a cluster of real processes, through each kind of fault."""

import asyncio
import contextlib
import itertools
import signal
import subprocess
from functools import partial
from pathlib import Path

import aiohttp
import pytest

from tests.support.hls import sources
from tests.support.hls.browsers import HAS_BROWSER, BrowserPlayer, Playback, serve_player
from tests.support.hls.sources import FFMPEG, FPS
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(not HAS_BROWSER, reason="requires ffmpeg, chromium, chromedriver and hls.js")

CHECKSUM_OUTPUT = ("-map", "0:v:0", "-vsync", "passthrough", "-flush_packets", "1", "-f", "framecrc")
RECOVERY_TIMEOUT_S = 40
EDGE = sources.EDGES[0]


@pytest.fixture
def scenario():
    return sources.create_scenario()


@pytest.fixture(scope="module")
def clip_paths(tmp_path_factory) -> dict[str, Path]:
    directory, options = tmp_path_factory.mktemp("hls"), sources.VIDEO_OPTIONS + " -aac_coder fast"
    return {
        "high": sources.encode_clip(directory / "high.ts", 150, options),
        "low": sources.encode_clip(directory / "low.ts", 150, options.replace("300k", "100k"), "160x90"),
    }


@pytest.fixture
async def start_ffmpeg():
    """Returns a function that starts ffmpeg. Its processes end with the test."""
    processes = []

    async def start_process(*arguments) -> asyncio.subprocess.Process:
        processes.append(await asyncio.create_subprocess_exec(*FFMPEG, *map(str, arguments)))
        return processes[-1]

    yield start_process
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


@pytest.fixture
def publish(cluster, start_ffmpeg):
    async def start_encoder(clip_path: Path, channel="news", origin="origin-1") -> asyncio.subprocess.Process:
        url = sources.get_publisher_url(cluster, origin, channel)
        return await start_ffmpeg("-re", "-i", clip_path, "-c", "copy", "-f", "mpegts", "-method", "PUT", url)

    return start_encoder


async def wait_for_history(cluster, channel="news", duration_s=7) -> None:
    async def has_history() -> bool:
        publishers = (await cluster.fetch_status("origin-1", 5))["publishers"]
        return publishers.get(channel, {}).get("frame_count", 0) > duration_s * FPS

    await wait_until(has_history, 30)


async def wait_until_served(cluster, name: str) -> None:
    """Warm the edge. On a busy machine it may refuse a join, and players give up after two attempts."""
    await wait_for_history(cluster, f"{name}-low")

    async def is_served() -> bool:
        async with aiohttp.request("GET", sources.get_index_url(cluster, EDGE, name, "watch")) as response:
            assert response.status in (200, 503)
            return (await response.text()).count("RESOLUTION=160x90") > 0

    await wait_until(is_served, RECOVERY_TIMEOUT_S)


def read_checksums(text: str) -> list[str]:
    return [line.split(",")[5].strip() for line in text.split("\n")[:-1] if not line.startswith("#")]


async def wait_for_pictures(player: BrowserPlayer, start_time_s: float, duration_s: float = 3) -> Playback:
    """Wait until the pictures since `start_time_s` cover `duration_s` of media, or the player has failed."""

    async def read_if_played() -> Playback | None:
        await asyncio.sleep(0.3)
        playback = await player.read_playback()
        assert not playback.fatal_errors, playback.errors
        times_s = [picture.media_time_s for picture in playback.pictures if picture.time_s >= start_time_s]
        steps_s = (later - earlier for earlier, later in itertools.pairwise(times_s))
        return playback if sum(step_s for step_s in steps_s if 0 < step_s < 1) >= duration_s else None

    return await wait_until(read_if_played, RECOVERY_TIMEOUT_S)


async def apply_event(cluster, publish, clip_path: Path, encoder, event: str) -> None:
    """Return when the edge receives live frames again."""
    if event == "encoder restart":
        encoder.kill()
        await publish(clip_path)
    elif event == "origin failover":
        cluster.signal_process("origin-1", signal.SIGKILL)
    elif event == "origin restart":
        cluster.signal_process("origin-1", signal.SIGKILL)
        await wait_until(lambda: not cluster.is_process_running("origin-1"))
        await cluster.start_process("origin-1")

        async def is_ready() -> bool:
            return await cluster.fetch_unready_reason("origin-1") is None

        await wait_until(is_ready, 30)
        await publish(clip_path)
    else:
        assert event == "gap"  # The pause outlasts the replay buffers.
        for signal_number, duration_s in ((signal.SIGSTOP, 4), (signal.SIGCONT, 0)):
            for name in ("relay-1", "relay-2"):
                cluster.signal_process(name, signal_number)
            await asyncio.sleep(duration_s)


@pytest.mark.parametrize("uses_hls_js", [True, False])
@pytest.mark.parametrize(
    ("event", "container"),
    [
        *((event, "mpegts") for event in ("gap", "encoder restart", "origin failover", "origin restart")),
        ("encoder restart", "fmp4"),
    ],
)
async def test_browser_starts_at_a_cold_edge_and_plays_through(
    cluster, browser, publish, clip_paths, uses_hls_js, event, container
):
    encoder = await publish(clip_paths["high"])
    await wait_for_history(cluster, duration_s=2)
    if event == "origin failover":
        await publish(clip_paths["high"], origin="origin-2")
    await wait_for_history(cluster)
    async with serve_player(browser) as player:
        await player.start(
            sources.get_index_url(cluster, EDGE, "news", "watch") + f"&container={container}", uses_hls_js
        )
        await wait_for_pictures(player, 0)
        await apply_event(cluster, publish, clip_paths["high"], encoder, event)
        # Its buffer is then used up.
        playback = await wait_for_pictures(player, (await player.read_playback()).time_s + 9)
    assert {picture.width for picture in playback.pictures} == {320}


async def test_hls_js_continues_at_the_second_edge(cluster, browser, publish, clip_paths):
    await publish(clip_paths["high"])
    await wait_for_history(cluster)
    async with serve_player(browser) as player:
        await player.start(sources.get_index_url(cluster, EDGE, "news"), uses_hls_js=True)
        start_s = (await wait_for_pictures(player, 0)).time_s
        cluster.signal_process(EDGE, signal.SIGKILL)
        playback = await wait_for_pictures(player, start_s + 5)
    assert any("Load" in error for error in playback.errors)
    assert playback.pictures[-1].media_time_s > playback.pictures[0].media_time_s + 7


async def test_hls_js_switches_renditions(cluster, browser, publish, clip_paths):
    for name, clip_path in clip_paths.items():
        await publish(clip_path, f"sport-{name}")
    await wait_until_served(cluster, "sport")
    async with serve_player(browser) as player:
        await player.start(sources.get_index_url(cluster, EDGE, "sport", "watch"), uses_hls_js=True)
        await wait_for_pictures(player, 0)

        async def select_rendition(width: int) -> bool:
            """Return whether it plays. hls.js drops the selection if a busy edge refuses the rendition."""
            script = """
                const hls = playback.hls, index = hls.levels.findIndex((level) => level.width == arguments[0]);
                if (hls.manualLevel != index) hls.loadLevel = index;
            """
            await player.run_script(script, width)
            playback = await wait_for_pictures(player, (await player.read_playback()).time_s, duration_s=1)
            return playback.pictures[-1].width == width

        for width in (160, 320):
            await wait_until(partial(select_rendition, width), RECOVERY_TIMEOUT_S)
        playback = await wait_for_pictures(player, (await player.read_playback()).time_s)
    widths = [width for width, _ in itertools.groupby(picture.width for picture in playback.pictures)]
    assert widths[-2:] == [160, 320], playback.errors


async def test_chromium_switches_from_the_lowest_rendition_to_a_higher_one(cluster, browser, publish, clip_paths):
    for name, clip_path in clip_paths.items():
        await publish(clip_path, f"sport-{name}")
    await wait_until_served(cluster, "sport")
    async with serve_player(browser) as player:
        await player.start(sources.get_index_url(cluster, EDGE, "sport", "watch"), uses_hls_js=False)

        async def read_if_switched() -> Playback | None:
            playback = await wait_for_pictures(player, (await player.read_playback()).time_s, duration_s=1)
            return playback if playback.pictures[-1].width == 320 else None

        playback = await wait_until(read_if_switched, RECOVERY_TIMEOUT_S)
        await wait_for_pictures(player, playback.time_s)
        widths = await player.run_script("return playback.widths")
    assert widths[0] == 160


async def test_ffmpeg_decodes_aligned_renditions_of_one_session(cluster, start_ffmpeg, publish, clip_paths, tmp_path):
    """ffmpeg has no adaptive switching. Its user selects renditions with -map."""
    for name, clip_path in clip_paths.items():
        await publish(clip_path, f"sport-{name}")
    await wait_until_served(cluster, "sport")
    url, path = sources.get_index_url(cluster, EDGE, "sport", "watch"), tmp_path / "player.crc"
    await start_ffmpeg("-i", url, "-map", "0:v:1", *CHECKSUM_OUTPUT, path)

    def count_common_times() -> int:
        rows = [line.split(",") for line in path.read_text().split("\n")[:-1] if not line.startswith("#")]
        low_times, high_times = ({row[2] for row in rows if int(row[4]) == size} for size in (21_600, 86_400))
        return len(low_times & high_times)

    await wait_until(lambda: path.exists() and count_common_times() > 8 * FPS, RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize(
    ("event", "container"),
    [("gap", "mpegts"), ("encoder restart", "mpegts"), ("origin failover", "mpegts"), ("encoder restart", "fmp4")],
)
async def test_ffmpeg_decodes_the_publishers_pictures_through(
    cluster, start_ffmpeg, publish, clip_paths, tmp_path, event, container
):
    clip_path, checksum_path = clip_paths["high"], tmp_path / "player.crc"
    output = subprocess.run(
        [*FFMPEG, "-i", clip_path, *CHECKSUM_OUTPUT, "-"], check=True, capture_output=True, text=True
    )
    picture_indexes = {checksum: index for index, checksum in enumerate(read_checksums(output.stdout))}
    encoder = await publish(clip_path)
    await wait_for_history(cluster, duration_s=2)
    if event == "origin failover":
        await publish(clip_path, origin="origin-2")
    await wait_for_history(cluster)
    url = sources.get_index_url(cluster, EDGE, "news", "watch") + f"&container={container}"
    await start_ffmpeg("-i", url, *CHECKSUM_OUTPUT, checksum_path)

    def list_pictures() -> list[int]:
        return [picture_indexes[checksum] for checksum in read_checksums(checksum_path.read_text())]

    await wait_until(lambda: checksum_path.exists() and len(list_pictures()) > 6 * FPS, RECOVERY_TIMEOUT_S)
    first_pictures = list_pictures()
    assert first_pictures == list(range(first_pictures[0], first_pictures[-1] + 1))
    await apply_event(cluster, publish, clip_path, encoder, event)
    await wait_until(lambda: len(list_pictures()) > len(first_pictures) + 14 * FPS, RECOVERY_TIMEOUT_S)
    last_pictures = list_pictures()[-4 * FPS :]
    assert last_pictures == list(range(last_pictures[0], last_pictures[-1] + 1))


async def test_dashboard_plays_the_selected_channel_or_shows_the_refusal(cluster, browser, publish, clip_paths):
    async def evaluate(script: str):
        return await asyncio.to_thread(browser.execute_script, script)

    url = f"{cluster.urls['planner-1']}/dashboard?token={cluster.tokens['admin']}&channel=news&edge={EDGE}"
    await asyncio.to_thread(browser.get, url)
    await evaluate(f"document.getElementById('view-token').value = '{cluster.tokens['view']}'")
    await evaluate("document.getElementById('play').click()")
    message = await wait_until(partial(evaluate, "return document.getElementById('player-error').textContent"), 30)
    assert message == "Not playing: news has no publisher"
    await publish(clip_paths["high"])
    await wait_for_history(cluster)
    await evaluate("document.getElementById('play').click()")
    script = "const video = document.getElementById('player'); return video.currentTime > 3 && video.videoWidth"
    assert await wait_until(partial(evaluate, script), RECOVERY_TIMEOUT_S) == 320
    assert cluster.tokens["view"] not in await evaluate("return location.href")

    label_script, other_edge = "return document.getElementById('player-label').textContent", sources.EDGES[1]
    assert await evaluate(label_script) == f"Playing news at {EDGE}"
    await evaluate(
        f"const input = document.getElementById('edge'); input.value = '{other_edge}';"
        "input.dispatchEvent(new Event('change'))"
    )
    await wait_until(partial(evaluate, f"{label_script} === 'Playing news at {other_edge}'"), RECOVERY_TIMEOUT_S)
    assert (await evaluate("return document.getElementById('player').src")).startswith(cluster.urls[other_edge])
    for edge in sources.EDGES:
        cluster.signal_process(edge, signal.SIGKILL)
    error_script = f"return document.getElementById('player-error').textContent.includes('{other_edge}')"
    await wait_until(partial(evaluate, error_script), RECOVERY_TIMEOUT_S)
