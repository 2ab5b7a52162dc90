"""First picture, latency and the freeze at an edge's crash, in hls.js with its defaults.

python -m benchmarks.hls.players [--runs N] [--mediamtx PATH]

The video is 720p30 at 2.7 Mbit/s with GOPs of 2 s, three hops from its origin. MediaMTX reads it from an edge through
ffmpeg. Each server's latency counts from the dates in its own playlists, which for MediaMTX omits that path.
"""

import argparse
import asyncio
import contextlib
import random
import signal
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.hls import sources
from tests.support.hls.browsers import BrowserPlayer, Playback, serve_player, start_chromium
from tests.support.waiting import wait_until

_VIDEO_OPTIONS = "-c:v libx264 -preset ultrafast -g 60 -b:v 2500k -maxrate 2500k -bufsize 2500k -c:a aac -b:a 96k"
_MEDIAMTX_CONFIGURATION = """
logLevel: error
rtsp: no
webrtc: no
srt: no
rtmpAddress: 127.0.0.1:19350
hlsAddress: 127.0.0.1:18880
hlsAlwaysRemux: yes
paths:
  news:
"""


async def play(player: BrowserPlayer, url: str) -> Playback:
    await asyncio.sleep(random.uniform(0, 2))  # The offset within the GOP.
    await player.start(url, uses_hls_js=True)
    await asyncio.sleep(5)
    return await player.read_playback()


async def measure_run(directory: Path, player: BrowserPlayer, mediamtx_path: Path | None) -> dict[str, float]:
    """A cluster has one cold start."""
    topology = sources.create_scenario(bitrate_kbps=2700, fps=30).topology
    async with (
        start_cluster(topology, Path(tempfile.mkdtemp(dir=directory))) as cluster,
        contextlib.AsyncExitStack() as stack,
    ):

        def start_process(*arguments: object) -> None:
            stack.callback(stack.enter_context(subprocess.Popen(list(map(str, arguments)), cwd=directory)).kill)

        async def is_published() -> bool:
            return "news" in (await cluster.fetch_status("origin-1", 5))["publishers"]

        output = "-c", "copy", "-f", "mpegts", "-method", "PUT", sources.get_publisher_url(cluster, "origin-1", "news")
        start_process(*sources.FFMPEG, "-re", "-i", directory / "clip.ts", *output)
        await wait_until(is_published)
        await asyncio.sleep(8)
        url = sources.get_index_url(cluster, "edge-1", "news")
        results = {"first picture, cold edge": (await play(player, url)).pictures[0].time_s}
        urls = {"warm edge": url}
        if mediamtx_path is not None:
            start_process(mediamtx_path, directory / "mediamtx.yml")
            source = "-analyzeduration", "500000", "-i", url.replace("index.m3u8", "stream.ts")
            start_process(*sources.FFMPEG, *source, "-c", "copy", "-f", "flv", "rtmp://127.0.0.1:19350/news")
            await asyncio.sleep(8)
            urls = {"MediaMTX": "http://127.0.0.1:18880/news/index.m3u8"} | urls
        for name, index_url in urls.items():
            playback = await play(player, index_url)
            results[f"first picture, {name}"] = playback.pictures[0].time_s
            results[f"latency, {name}"] = playback.pictures[-1].latency_s
        cluster.signal_process("edge-1", signal.SIGKILL)
        await asyncio.sleep(5)
        crash_playback = await player.read_playback()
        results["freeze at a crash"] = crash_playback.find_longest_freeze_s(playback.time_s)
        results["skipped media at a crash"] = crash_playback.find_longest_skip_s(playback.time_s)
        return results


async def run_benchmark(options: argparse.Namespace) -> None:
    samples = defaultdict(list)
    with tempfile.TemporaryDirectory() as name, start_chromium() as driver:
        sources.encode_clip((directory := Path(name)) / "clip.ts", 50, _VIDEO_OPTIONS, "1280x720", 30)
        (directory / "mediamtx.yml").write_text(_MEDIAMTX_CONFIGURATION)
        async with serve_player(driver) as player:
            for _ in range(options.runs):
                for key, value in (await measure_run(directory, player, options.mediamtx)).items():
                    samples[key].append(value)
    for key, values in samples.items():
        print(f"{key}: median {statistics.median(values):.2f} s of", *(f"{value:.2f}" for value in values))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--mediamtx", type=Path, help="its executable")
    asyncio.run(run_benchmark(parser.parse_args()))
