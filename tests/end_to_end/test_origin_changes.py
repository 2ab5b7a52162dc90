"""A channel changes its active publisher or origin while viewers stay connected."""

import asyncio
import itertools
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.client import Client, Frame, RequestError
from relaytree.model.records import Record, RecordKind
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.faults.targets import find_planner
from tests.support.operator import Operator
from tests.support.waiting import wait_until

CHANNEL = Channel("news", 0, bitrate_kbps=2000, fps=25, keyframe_interval_s=2, keyframe_ratio=6, backup_origin=1)
ORIGINS, EDGES = ("main", "backup"), ("west", "east")
RECOVERY_LIMIT_S = 2.0


@pytest.fixture
def scenario() -> Scenario:
    """The sites form the path main, west, east, backup, so a change of origin reverses the link between the edges."""
    names = (*ORIGINS, *EDGES)
    topology = Topology(
        tuple(Site(name, 0.5, 0.01) for name in names),
        tuple(Node(name, site, "origin" if name in ORIGINS else "edge", 1000) for site, name in enumerate(names)),
        tuple(Trunk(source, target, 10.0, 0.1, 1000) for source, target in ((0, 2), (2, 3), (3, 2), (1, 3))),
        (CHANNEL,),
    )
    return Scenario(topology, np.zeros(0, DEMAND_DTYPE))


class Broadcast:
    """A publisher at each origin and a viewer at each edge. A payload starts with the name of its origin."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster, self.silent_origins = cluster, set[str]()
        self.records: dict[str, list[tuple[float, Record]]] = {edge: [] for edge in EDGES}
        self.tasks: dict[str, asyncio.Task] = {}

    async def publish_frames(self, origin: str) -> None:
        async def generate_frames() -> AsyncIterator[Frame]:
            start_time_s = time.monotonic()
            for index in itertools.count():
                await asyncio.sleep(start_time_s + index / CHANNEL.fps - time.monotonic())
                is_keyframe = index % CHANNEL.frames_per_keyframe == 0
                size_bytes = CHANNEL.keyframe_size_bytes if is_keyframe else CHANNEL.frame_size_bytes
                if origin not in self.silent_origins:
                    yield Frame(origin.encode().ljust(int(size_bytes)), is_keyframe)

        async with Client(self.cluster.tokens["publish"]) as client:
            await client.publish(self.cluster.urls[origin], CHANNEL.name, generate_frames())

    async def watch_channel(self, edge: str) -> None:
        async with (
            Client(self.cluster.tokens["view"]) as client,
            client.subscribe(self.cluster.urls[edge], CHANNEL.name) as subscription,
        ):
            async for record in subscription:
                if record.kind not in (RecordKind.KEEPALIVE, RecordKind.LATE):
                    self.records[edge].append((time.monotonic(), record))

    async def assert_takeover(self, origin: str, expected_gap_count: int) -> None:
        """Wait for 2 s of frames from `origin`, and check how they follow those of the other origin."""

        def count_frames(records: list[tuple[float, Record]]) -> int:
            assert records[-1][1].kind != RecordKind.END, records[-1]
            return sum(record.payload.startswith(origin.encode()) for _, record in records)

        await wait_until(lambda: min(map(count_frames, self.records.values())) > 2 * CHANNEL.fps, 15)
        for records in self.records.values():
            frames = [(time_s, record) for time_s, record in records if record.kind == RecordKind.FRAME]
            _, first_frame = frames[-count_frames(records)]
            assert first_frame.payload.startswith(origin.encode()) and (first_frame.is_keyframe or expected_gap_count)
            steps = np.diff([record.sequence for _, record in frames])
            assert steps.min() == 1 and np.count_nonzero(steps > 1) == len(records) - len(frames) == expected_gap_count
            stall_s = np.diff([time_s for time_s, _ in frames]).max()
            print(f"the takeover by {origin} stalled a viewer for {stall_s:.2f} s")
            assert stall_s < RECOVERY_LIMIT_S
            del records[:-1]


@pytest.fixture
async def broadcast(cluster) -> AsyncIterator[Broadcast]:
    broadcast = Broadcast(cluster)
    broadcast.tasks |= {origin: asyncio.create_task(broadcast.publish_frames(origin)) for origin in ORIGINS}
    broadcast.tasks |= {edge: asyncio.create_task(broadcast.watch_channel(edge)) for edge in EDGES}
    await wait_until(lambda: min(map(len, broadcast.records.values())) > 2 * CHANNEL.fps, 15)
    yield broadcast
    for task in broadcast.tasks.values():
        task.cancel()
    await asyncio.gather(*broadcast.tasks.values(), return_exceptions=True)


async def test_origins_take_over_from_each_other_when_a_publisher_falls_silent(broadcast) -> None:
    for silent_origin, origin in (ORIGINS, ORIGINS[::-1]):
        broadcast.silent_origins = {silent_origin}
        await broadcast.assert_takeover(origin, expected_gap_count=1)


async def test_without_planners_streams_end_if_only_the_backup_origin_has_a_publisher(cluster, broadcast) -> None:
    planners = [process.name for process in cluster.file.select_processes("planner")]
    for name in planners:
        cluster.signal_process(name, signal.SIGSTOP)
    broadcast.silent_origins, silence_time_s = {"main"}, time.monotonic()
    await wait_until(lambda: all(records[-1][1].kind == RecordKind.END for records in broadcast.records.values()))
    for records in broadcast.records.values():
        time_s, record = records.pop()
        assert time_s - silence_time_s < RECOVERY_LIMIT_S and b"no_publisher" in record.payload
    with pytest.raises(RequestError, match="503 no_publisher"):
        await broadcast.watch_channel("east")
    for name in planners:
        cluster.signal_process(name, signal.SIGCONT)
    await asyncio.sleep(RECOVERY_LIMIT_S)
    broadcast.tasks["retry"] = asyncio.create_task(broadcast.watch_channel("east"))
    await wait_until(lambda: broadcast.records["east"][-1][1].payload.startswith(b"backup"), RECOVERY_LIMIT_S)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
async def test_backup_takes_over_when_the_leader_fails_with_the_origin(cluster, broadcast, signal_number) -> None:
    for name in (await find_planner(cluster, "leader"), "main"):
        cluster.signal_process(name, signal_number)
    await broadcast.assert_takeover("backup", expected_gap_count=1)


async def test_paused_origin_that_returns_is_not_heard(cluster, broadcast) -> None:
    cluster.signal_process("main", signal.SIGSTOP)
    await wait_until(lambda: broadcast.records["east"][-1][1].payload.startswith(b"backup"))
    cluster.signal_process("main", signal.SIGCONT)
    await broadcast.assert_takeover("backup", expected_gap_count=1)
    assert not (await cluster.fetch_status("main"))["publishers"][CHANNEL.name]["is_active"]


@pytest.mark.parametrize("target", ["node:main", "site:main"])
async def test_drained_origin_hands_over_without_a_gap(cluster, broadcast, target) -> None:
    await Operator("--state-directory", cluster.state.path).run_command("drain", target)
    cluster.signal_process("main", signal.SIGKILL)
    await broadcast.assert_takeover("backup", expected_gap_count=0)


async def test_apply_changes_the_origin_without_a_gap(cluster, broadcast, scenario, tmp_path) -> None:
    topology = replace(scenario.topology, channels=(replace(CHANNEL, origin=1, backup_origin=None),))
    write_scenario(Scenario(topology, scenario.demand), tmp_path / "scenario")
    await Operator("--state-directory", cluster.state.path).run_command("apply", tmp_path / "scenario")
    await broadcast.assert_takeover("backup", expected_gap_count=0)
    with pytest.raises(RequestError, match="409 wrong_node"):
        await asyncio.wait_for(broadcast.tasks["main"], RECOVERY_LIMIT_S)


@pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")
@pytest.mark.parametrize(("origin", "role"), [("backup", "main"), ("main", "backup")])
async def test_player_decodes_the_standby_encoder_within_two_seconds(cluster, origin, role) -> None:
    """The active encoder sends black pictures, and the other white ones. The player prints each one's brightness."""
    processes, times_s = [], {False: [], True: []}

    async def start_ffmpeg(arguments: str) -> None:
        command = f"ffmpeg -nostdin -loglevel fatal {arguments}".split()
        processes.append(await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE))

    async def read_pictures(is_white: bool, picture_count: int) -> None:
        while len(times_s[is_white]) < picture_count:
            (brightness,) = await asyncio.wait_for(processes[-1].stdout.readexactly(1), 15)
            times_s[brightness > 128].append(time.monotonic())

    async def fetch_publishers() -> dict:
        return (await cluster.fetch_status("main", 5))["publishers"]

    path = f"/v1/channels/{CHANNEL.name}/stream.ts?token="
    try:
        for color, name, publisher_role in (("black", "main", "main"), ("white", origin, role)):
            url = f"{cluster.urls[name]}{path}{cluster.tokens['publish']}&role={publisher_role}"
            await start_ffmpeg(f"-re -f lavfi -i color={color} -c:v libx264 -tune zerolatency -g 50 -f mpegts {url}")
            await wait_until(fetch_publishers)
        url = f"{cluster.urls['west']}{path}{cluster.tokens['view']}"
        output = "-vsync passthrough -s 1x1 -pix_fmt gray -flush_packets 1 -f rawvideo -"
        await start_ffmpeg(f"-analyzeduration 200000 -threads 1 -i {url} {output}")
        await read_pictures(is_white=False, picture_count=4 * CHANNEL.fps)
        if origin == "backup":
            cluster.signal_process("main", signal.SIGKILL)
        else:
            processes[0].send_signal(signal.SIGSTOP)
        await read_pictures(is_white=True, picture_count=CHANNEL.fps)
    finally:
        for process in processes:
            if process.returncode is None:
                process.kill()
            await process.communicate()
    print(f"the player stalled for {np.diff(times_s[False][-CHANNEL.fps :] + times_s[True]).max():.2f} s")
    assert times_s[False][-1] <= times_s[True][0] < times_s[False][4 * CHANNEL.fps - 1] + RECOVERY_LIMIT_S


@pytest.mark.parametrize("is_leader_paused", [False, True])
async def test_drain_outlasts_a_planner_outage_during_its_switchover(broadcast: Broadcast, is_leader_paused) -> None:
    cluster = broadcast.cluster
    statuses = await cluster.fetch_statuses(each.name for each in cluster.file.select_processes("planner"))
    planners = sorted(statuses, key=lambda name: statuses[name]["role"] != "leader")
    paused_planners = planners[:2] if is_leader_paused else planners[1:]
    async with cluster.session.put(f"{cluster.urls[planners[0]]}/v1/drains/node:main") as response:
        response.raise_for_status()
    async with asyncio.timeout(15):
        while (await cluster.fetch_statuses(["main"]))["main"]["publishers"][CHANNEL.name]["is_active"]:
            await asyncio.sleep(0.005)
    for name in paused_planners:
        cluster.signal_process(name, signal.SIGSTOP)
    await asyncio.sleep(4)
    for name in paused_planners:
        cluster.signal_process(name, signal.SIGCONT)
    for records in broadcast.records.values():
        assert records[-1][1].payload.startswith(b"backup")
    await broadcast.assert_takeover("backup", expected_gap_count=0)
