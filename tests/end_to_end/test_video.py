"""Real ffmpeg publishers and players on a cluster."""

import asyncio
import dataclasses
import shutil
import signal
import socket
import subprocess
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

import msgspec
import pytest

from relaytree.client import Client, RequestError
from relaytree.model.scenario import Scenario
from relaytree.model.sizing import compute_declared_descriptor
from relaytree.testbed.cluster.handle import LocalCluster
from tests.support.cluster import create_scenario
from tests.support.gateways import read_gateway_arguments
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

FFMPEG = ("ffmpeg", "-nostdin", "-loglevel", "error")
CHECKSUM_OUTPUT = ("-map", "0:v", "-map", "0:a", "-vsync", "passthrough", "-c:a", "copy", "-flush_packets", "1")
CHECKSUM_OUTPUT += ("-f", "framecrc")
FPS = 25
PLAYER_SITE = "houston"


@pytest.fixture
def scenario() -> Scenario:
    """No origin has a trunk to `PLAYER_SITE`, so the parent of a player's edge is always a relay."""
    scenario = create_scenario()
    topology = scenario.topology
    origin_sites = {node.site for node in topology.nodes if node.role == "origin"}
    trunks = tuple(
        trunk
        for trunk in topology.trunks
        if trunk.source_site not in origin_sites or topology.sites[trunk.target_site].name != PLAYER_SITE
    )
    return dataclasses.replace(scenario, topology=msgspec.structs.replace(topology, trunks=trunks))


@pytest.fixture(scope="module")
def clip_path(tmp_path_factory) -> Path:
    """H.264 with B-frames and AAC, above the declared rate of every channel of the scenario."""
    path = tmp_path_factory.mktemp("video") / "clip.ts"
    inputs = f"-f lavfi -i testsrc2=size=320x180:rate={FPS} -f lavfi -i anoisesrc=seed=1 -t 60"
    encoders = f"-c:v libx264 -preset veryfast -g {FPS} -b:v 1200k -c:a aac"
    subprocess.run([*FFMPEG, *inputs.split(), *encoders.split(), path], check=True)
    return path


@pytest.fixture(scope="module")
def clip_checksums(clip_path) -> list[list[str]]:
    output = subprocess.run([*FFMPEG, "-i", clip_path, *CHECKSUM_OUTPUT, "-"], check=True, capture_output=True)
    return parse_checksums(output.stdout.decode())


def parse_checksums(text: str) -> list[list[str]]:
    """Return the checksums of the decoded pictures and of the audio packets in the complete lines of `text`."""
    rows = [line.split(",") for line in text.split("\n")[:-1] if not line.startswith("#")]
    return [[row[5].strip() for row in rows if row[0] == stream] for stream in "01"]


@asynccontextmanager
async def run_ffmpeg(*arguments: object, log_path: Path) -> AsyncIterator[asyncio.subprocess.Process]:
    with log_path.open("w") as log_file:
        process = await asyncio.create_subprocess_exec(*FFMPEG, *map(str, arguments), stderr=log_file)
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


class Player:
    def __init__(self, directory: Path) -> None:
        self.checksum_path, self.log_path = directory / "player.crc", directory / "player.log"

    def play(self, cluster: LocalCluster, edge: str):
        url = f"{cluster.urls[edge]}{get_stream_path(cluster)}?token={cluster.tokens['view']}"
        arguments = "-analyzeduration", "500000", "-i", url, *CHECKSUM_OUTPUT, self.checksum_path
        return run_ffmpeg(*arguments, log_path=self.log_path)

    def read_checksums(self) -> list[list[str]]:
        assert self.log_path.read_text() == ""
        return parse_checksums(self.checksum_path.read_text() if self.checksum_path.exists() else "")

    async def wait_for_pictures(self, duration_s: float) -> None:
        expected_count = len(self.read_checksums()[0]) + duration_s * FPS
        await wait_until(lambda: len(self.read_checksums()[0]) >= expected_count, duration_s + 10)


def get_stream_path(cluster: LocalCluster) -> str:
    return f"/v1/channels/{cluster.topology.channels[0].name}/stream.ts"


def get_origin(cluster: LocalCluster) -> str:
    return cluster.topology.nodes[cluster.topology.channels[0].origin].name


def get_publisher_output(cluster: LocalCluster) -> list[str]:
    url = f"{cluster.urls[get_origin(cluster)]}{get_stream_path(cluster)}?token={cluster.tokens['publish']}"
    return ["-map", "0", "-c", "copy", "-f", "mpegts", "-method", "PUT", url]


async def wait_for_frames(cluster: LocalCluster, frame_count: int) -> dict:
    """Return the origin's status of the publisher."""

    async def fetch_publisher() -> dict | None:
        publishers = (await cluster.fetch_status(get_origin(cluster), 5))["publishers"].values()
        return next((publisher for publisher in publishers if publisher["frame_count"] >= frame_count), None)

    return await wait_until(fetch_publisher, 20)


async def fetch_parent(cluster: LocalCluster, edge: str) -> str:
    async def fetch_only_parent() -> str | None:
        parents = (await cluster.fetch_status(edge, 5))["channels"][cluster.topology.channels[0].name]["parents"]
        return parents[0] if len(parents) == 1 else None

    return await wait_until(fetch_only_parent)


def assert_contiguous_part(checksums: list[str], source_checksums: list[str]) -> None:
    start = source_checksums.index(checksums[0])
    assert start > 0, "the player did not join in mid-stream"
    assert checksums == source_checksums[start : start + len(checksums)]


async def test_player_decodes_every_picture_through_a_switchover_and_a_relay_crash(
    cluster, clip_path, clip_checksums, tmp_path
) -> None:
    channel, player = cluster.topology.channels[0], Player(tmp_path)
    edges = [node.name for node in cluster.topology.nodes if node.role == "edge"]
    async with AsyncExitStack() as stack:
        output = get_publisher_output(cluster)
        await stack.enter_async_context(run_ffmpeg("-re", "-i", clip_path, *output, log_path=tmp_path / "source.log"))
        await wait_for_frames(cluster, 2 * FPS)
        client = await stack.enter_async_context(Client(cluster.tokens["view"]))
        for edge in edges:
            await stack.enter_async_context(client.subscribe(cluster.urls[edge], channel.name))
        parents = {edge: await fetch_parent(cluster, edge) for edge in edges}
        edge = next(edge for edge in edges if edge.startswith(PLAYER_SITE) and edge not in parents.values())
        await stack.enter_async_context(player.play(cluster, edge))
        await player.wait_for_pictures(1)

        cluster.signal_process(await fetch_parent(cluster, edge), signal.SIGTERM)
        await player.wait_for_pictures(3)
        assert (await cluster.fetch_status(edge))["counters"]["switchover_count"] > 0

        cluster.signal_process(await fetch_parent(cluster, edge), signal.SIGKILL)
        await player.wait_for_pictures(3)
        assert (await cluster.fetch_status(edge))["counters"]["repair_count"] > 0
        envelope = (await wait_for_frames(cluster, 1))["envelope"]
        assert envelope["rate_kbps"] > 1200 > compute_declared_descriptor(channel).mean_kbps
        for checksums, source_checksums in zip(player.read_checksums(), clip_checksums, strict=True):
            assert_contiguous_part(checksums, source_checksums)


async def test_gateway_recipe_carries_a_source_and_its_end_is_not_replayed(
    cluster, clip_path, clip_checksums, tmp_path
) -> None:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        address = f"rtmp://127.0.0.1:{probe.getsockname()[1]}"
    source_output = ["-f", "flv", f"{address}/live/key"]
    gateway_arguments = read_gateway_arguments(address, get_publisher_output(cluster)[-1])
    player, edge = Player(tmp_path), f"{PLAYER_SITE}-001"

    async def run_source() -> None:
        while True:  # Until the gateway listens.
            arguments = "-re", "-i", clip_path, "-c", "copy", *source_output
            async with run_ffmpeg(*arguments, log_path=tmp_path / "source.log") as source:
                await source.wait()

    async with run_ffmpeg(*gateway_arguments, log_path=tmp_path / "gateway.log"), asyncio.TaskGroup() as tasks:
        source_task = tasks.create_task(run_source())
        await wait_for_frames(cluster, 2 * FPS)
        async with player.play(cluster, edge):
            await player.wait_for_pictures(2)
            assert_contiguous_part(player.read_checksums()[0], clip_checksums[0])
            assert player.read_checksums()[1]
        source_task.cancel()
    await asyncio.sleep(0.5)  # The end of the stream travels to the edge.
    async with Client(cluster.tokens["view"]) as client:
        with pytest.raises(RequestError, match="503 no_publisher"):
            async with client.subscribe(cluster.urls[edge], cluster.topology.channels[0].name, start_at_keyframe=True):
                pass
