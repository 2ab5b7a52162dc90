"""An origin repeats no HLS number and no table version of its predecessor."""

import asyncio
import shutil
from functools import partial

import pytest
from msgspec.structs import replace

from relaytree.model.scenario_files import write_scenario
from relaytree.node.ingest.mpegts_packets import read_pid, split_packets
from relaytree.testbed.faults.targets import find_planner
from relaytree.testbed.history.manifest import LoadSettings
from tests.support.hls import sources
from tests.support.hls.clients import check_recordings
from tests.support.virtual_time import simulate_scenario
from tests.support.waiting import wait_until
from tests.virtual_time.test_hls import WARM_UP_S, run_script, simulate

pytestmark = pytest.mark.skipif(shutil.which("ffmpeg") is None, reason="ffmpeg is not installed")

PMT_PID = 0x1000


async def change_to_origin_with_slow_clock(session, clip_paths, is_planned):
    session.cluster.machines["origin-2"].wall_offset_s -= 10
    session.publish(clip_paths[0])
    await asyncio.sleep(0.7)
    session.publish(clip_paths[1], origin="origin-2")
    await asyncio.sleep(WARM_UP_S)
    recording = session.follow((await session.open_session("edge-1"))[0])
    await asyncio.sleep(1)
    if is_planned:
        await session.injector.terminate_process("node:origin-1")
    else:
        await session.injector.apply_fault("kill", "node:origin-1")
    await asyncio.sleep(9)
    second_recording = session.follow((await session.open_session("edge-2"))[0])
    await asyncio.sleep(1)
    return recording, second_recording


@pytest.fixture(scope="module")
def clip_paths(tmp_path_factory):
    """Their PMTs have the same version number, and different PIDs."""
    directory = tmp_path_factory.mktemp("clips")
    return [
        sources.encode_clip(directory / f"{pid}.ts", 25, f"{sources.VIDEO_OPTIONS} -mpegts_start_pid {pid}")
        for pid in (256, 512)
    ]


@pytest.mark.parametrize("is_planned", [False, True])
def test_successor_with_a_slow_clock_continues_above_its_predecessors_numbers(tmp_path, clip_paths, is_planned):
    recordings = simulate(tmp_path, 23, change_to_origin_with_slow_clock, clip_paths, is_planned)
    numbers = check_recordings(*recordings)
    first_indexes, second_indexes = ([int(name.split(".")[0]) for name in each.media] for each in recordings)
    assert first_indexes == sorted(first_indexes)
    assert numbers[first_indexes[0]] < numbers[second_indexes[0]]


def create_scenario(origin):
    scenario = sources.create_scenario()
    records, news, *_ = scenario.topology.channels
    channels = records, replace(news, origin=origin, backup_origin=None)
    return type(scenario)(replace(scenario.topology, channels=channels), scenario.demand)


async def watch_new_origin(session, clip_paths):
    cluster, data = session.cluster, bytearray()

    async def read_stream():
        url = f"{cluster.urls['edge-1']}/v1/channels/news/stream.ts?token={cluster.tokens['view']}"
        async with session.http.get(url) as response:
            async for chunk in response.content.iter_any():
                data.extend(chunk)

    session.publish(clip_paths[0])
    session.tasks.append(asyncio.create_task(read_stream()))
    await asyncio.sleep(3)
    write_scenario(create_scenario(origin=1), directory := cluster.state.path / "applied")
    tables = {name: (directory / name).read_text() for name in ("sites.csv", "nodes.csv", "trunks.csv", "channels.csv")}
    leader_url = cluster.urls[await wait_until(partial(find_planner, cluster, "leader"))]
    async with cluster.session.put(f"{leader_url}/v1/topology", json=tables) as response:
        assert response.ok, await response.text()
    await asyncio.sleep(1.5)
    session.publish(clip_paths[1], origin="origin-2")
    await asyncio.sleep(9)
    assert (await cluster.fetch_status("origin-2"))["publishers"]["news"]["is_active"]
    return bytes(data)


@pytest.mark.parametrize(("second_clip_index", "expected_versions"), [(0, [0]), (1, [0, 1])])
def test_newly_named_origin_changes_the_version_only_of_a_different_table(
    tmp_path, clip_paths, second_clip_index, expected_versions
):
    script = partial(run_script, watch_new_origin, ([clip_paths[0], clip_paths[second_clip_index]],))
    _, data = simulate_scenario(create_scenario(origin=0), tmp_path, 1, script, LoadSettings(channel_share=0.5))
    sections = dict.fromkeys(packet[5:] for packet in split_packets(data) if read_pid(packet) == PMT_PID)
    assert [section[5] >> 1 & 31 for section in sections] == expected_versions
