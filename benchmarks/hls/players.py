"""First picture, latency and the freeze at an edge's crash, in hls.js with its defaults.

python -m benchmarks.hls.players [--runs N] [--mediamtx PATH]

The video is 720p30 at 2.7 Mbit/s with GOPs of 2 s, three hops from its origin. MediaMTX gets the same edge's
stream.ts over a local socket. Latency runs from a picture's publication to its display: each shows its number as bars.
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

import aiohttp

from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.hls import sources
from tests.support.hls.browsers import BrowserPlayer, Playback, serve_player, start_chromium

_VIDEO_OPTIONS = "-c:v libx264 -preset ultrafast -g 60 -b:v 2500k -maxrate 2500k -bufsize 2500k -c:a aac -b:a 96k"
# MediaMTX makes parts without audio, which stall hls.js, if ffmpeg collects audio frames as it does by default.
_MUXER_OPTIONS = "-pes_payload_size 0"
_BARS_FILTER = (
    "color=s=12x2:r=30,geq=255*mod(floor(N/2^X)\\,2):128:128,scale=192:16:flags=neighbor[bars];[in][bars]overlay"
)
_READ_BARS_SCRIPT = """
    return new Promise((resolve) => playback.video.requestVideoFrameCallback(() => {
        const timeS = Date.now() / 1000, context = new OffscreenCanvas(192, 16).getContext("2d");
        context.drawImage(playback.video, 0, 0);
        const row = context.getImageData(0, 8, 192, 1).data;
        resolve([timeS, [...Array(12).keys()].reduce((sum, bit) => sum | ((row[64 * bit + 32] > 127) << bit), 0)]);
    }));
"""
_MEDIAMTX_CONFIGURATION = """
logLevel: error
rtsp: no
webrtc: no
srt: no
rtmp: no
hlsAddress: 127.0.0.1:18880
hlsAlwaysRemux: yes
paths:
  news:
    source: unix+mpegts://{socket_path}
"""


async def play(player: BrowserPlayer, url: str) -> Playback:
    await asyncio.sleep(random.uniform(0, 2))  # The offset within the GOP.
    await player.start(url, uses_hls_js=True)
    await asyncio.sleep(5)
    return await player.read_playback()


async def forward_stream(url: str, socket_path: Path) -> None:
    _, writer = await asyncio.open_unix_connection(socket_path)
    with contextlib.closing(writer):
        async with aiohttp.request("GET", url, timeout=aiohttp.ClientTimeout()) as response:
            async for chunk in response.content.iter_any():
                writer.write(chunk)


async def measure_run(directory: Path, player: BrowserPlayer, mediamtx_path: Path | None) -> dict[str, float]:
    """A cluster has one cold start."""
    topology = sources.create_scenario(bitrate_kbps=2700, fps=30).topology
    async with (
        start_cluster(topology, Path(tempfile.mkdtemp(dir=directory))) as cluster,
        contextlib.AsyncExitStack() as stack,
    ):
        url, send_times_s = sources.get_publisher_url(cluster, "origin-1", "news"), []
        stack.callback(asyncio.create_task(sources.publish_clip(url, directory / "clip.ts", send_times_s)).cancel)
        await asyncio.sleep(9)
        url = sources.get_index_url(cluster, "edge-1", "news")
        results = {"first picture, cold edge": (await play(player, url)).pictures[0].time_s}
        urls = {"warm edge": url}
        if mediamtx_path is not None:
            process = subprocess.Popen([mediamtx_path, directory / "mediamtx.yml"], cwd=directory)
            stack.callback(stack.enter_context(process).terminate)
            await asyncio.sleep(1)
            stream_url = url.replace("index.m3u8", "stream.ts")
            stack.callback((forwarder := asyncio.create_task(forward_stream(stream_url, directory / "input"))).cancel)
            await asyncio.sleep(8)
            urls = {"MediaMTX": "http://127.0.0.1:18880/news/index.m3u8"} | urls
        for name, index_url in urls.items():
            playback = await play(player, index_url)
            results[f"first picture, {name}"] = playback.pictures[0].time_s
            time_s, picture_number = await player.run_script(_READ_BARS_SCRIPT)
            results[f"latency, {name}"] = time_s - send_times_s[picture_number]
        if mediamtx_path is not None:
            forwarder.cancel()
        await asyncio.sleep(random.uniform(0.5, 2.5))
        playback = await player.read_playback()
        cluster.signal_process("edge-1", signal.SIGKILL)
        await asyncio.sleep(5)
        crash_playback = await player.read_playback()
        results["freeze at a crash"] = crash_playback.find_longest_freeze_s(playback.time_s)
        results["skipped media at a crash"] = crash_playback.find_longest_skip_s(playback.time_s)
        return results


async def run_benchmark(options: argparse.Namespace) -> None:
    samples = defaultdict(list)
    with tempfile.TemporaryDirectory() as name, start_chromium() as driver:
        sources.encode_clip(
            (directory := Path(name)) / "clip.ts",
            60,
            f"{_VIDEO_OPTIONS} {_MUXER_OPTIONS} -vf {_BARS_FILTER}",
            "1280x720",
            30,
        )
        (directory / "mediamtx.yml").write_text(_MEDIAMTX_CONFIGURATION.format(socket_path=directory / "input"))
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
