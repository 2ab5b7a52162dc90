"""One late pair is visible to its viewers and to the operator, beside many timely ones."""

import asyncio
import contextlib
import functools
import re
import time

import aiohttp
import numpy as np
import pytest
from msgspec.structs import replace
from yarl import URL

from relaytree.client import Client, RequestError
from relaytree.model.scenario import DEMAND_DTYPE, Operation, Scenario
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.load.timing import sleep_until
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import simulate_scenario

STALL_START_S, STALL_DURATION_S = 3, 2.5
LONG_STALL_DURATION_S = 9


async def observe_late_pair(run):
    cluster, refusal = run.cluster, None
    await sleep_until(run.start_time_s + STALL_START_S + STALL_DURATION_S + 3)
    for offset_s, name in ((30, "node-1"), (-30, "node-2")):
        cluster.machines[name].wall_offset_s += offset_s
    async with cluster.session.get(f"{cluster.urls['planner-1']}/v1/cluster", allow_redirects=False) as response:
        url = response.headers.get("Location", response.url)
    async with cluster.session.get(url) as response:
        status, status_time_s = await response.json(), time.time()
    await asyncio.sleep(0.5)
    metrics = []
    for name in ("node-1", "node-2"):
        async with cluster.session.get(f"{cluster.urls[name]}/metrics") as response:
            metrics += [line for line in (await response.text()).splitlines() if line.startswith("relaytree_late")]
    try:
        async with Client(cluster.tokens["view"]) as client, client.subscribe(cluster.urls["node-1"], "channel-0"):
            pass
    except RequestError as error:
        refusal = error.refusal
    return status, status_time_s, metrics, refusal


def test_backlog_behind_a_full_trunk_is_announced_reported_refused_and_ended(tmp_path):
    channels = [create_channel(0, 2000), *(replace(create_channel(index, 100), fps=60) for index in range(1, 9))]
    topology = create_topology([1, 4], [create_trunk(0, 1, capacity_mbps=2.12), create_trunk(0, 2)], channels)
    rows = [(0, 0, 1, 1), *((0, channel, edge, 50) for channel in range(9) for edge in range(2, 6))]
    stall = Operation(STALL_START_S, "stall", "channel:channel-0", STALL_DURATION_S)
    scenario = Scenario(topology, np.array(rows, DEMAND_DTYPE), operations=(stall,))
    report, (status, status_time_s, metrics, refusal) = simulate_scenario(scenario, tmp_path, 19, observe_late_pair)
    assert not {"silent_lateness", "late_admission", "lasting_lateness", "order"} & report.violation_counts.keys()
    requests = [request for worker in read_run_history(tmp_path).workers.values() for request in worker.requests]
    request = next(request for request in requests if request.edge == 1)
    late_time_s = request.late_records[0].time_s
    assert (request.gaps, request.outcome, request.reason) == ([], "ended", "capacity")
    assert status_time_s < late_time_s + 3 and request.end_time_s < late_time_s + 10
    assert [problem["kind"] for problem in status["problems"]].count("delay") == 1, status["problems"]
    assert metrics == ["relaytree_late_channels 1.0", "relaytree_late_channels 0.0"]
    assert refusal.reason == "capacity" and "delay_bound_ms is 400" in refusal.message


async def observe_late_mpegts_pair(run, path):
    """Return the status, a new viewer's answer, and for how long after the stall the first viewer is served."""
    cluster, stall_end_s = run.cluster, run.start_time_s + 2 * STALL_START_S + LONG_STALL_DURATION_S
    url = f"{cluster.urls['node-1']}/v1/channels/channel-1/{path}"
    headers = {"Authorization": f"Bearer {cluster.tokens['view']}"}

    async def read_stream():
        async with cluster.session.get(url, headers=headers, timeout=aiohttp.ClientTimeout(30)) as response:
            assert response.status == 200, await response.text()
            with contextlib.suppress(aiohttp.ClientPayloadError):
                await response.read()

    async def poll_playlist():
        async with cluster.session.get(url, headers=headers) as response:
            playlist_url = response.url.join(URL(re.search("^[^#\n].*", await response.text(), re.MULTILINE)[0]))
        playlist, change_time_s = "", time.time()
        while time.time() < stall_end_s + 12:
            async with cluster.session.get(playlist_url, headers=headers) as response:
                if response.status != 200 or "GAP" in (text := await response.text()):
                    return None
            if text != playlist:
                playlist, change_time_s = text, time.time()
            await asyncio.sleep(0.1)
        return change_time_s

    async def watch_channel():
        return await (read_stream() if path == "stream.ts" else poll_playlist()) or time.time()

    await sleep_until(run.start_time_s + STALL_START_S)
    viewer = asyncio.create_task(watch_channel())
    await sleep_until(stall_end_s + 3)
    async with cluster.session.get(f"{cluster.urls['planner-1']}/v1/cluster", allow_redirects=False) as response:
        status_url = response.headers.get("Location", response.url)
    async with cluster.session.get(status_url) as response:
        problem_kinds = [problem["kind"] for problem in (await response.json())["problems"]]
    async with cluster.session.get(url, headers=headers) as response:
        answer = response.status, response.status == 503 and (await response.json())["reason"]
    return problem_kinds, answer, await viewer - stall_end_s


@pytest.fixture(scope="module", params=["stream.ts", "index.m3u8"])
def late_mpegts_pair(request, tmp_path_factory):
    channels = [create_channel(index, 500) for index in range(12)]
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=9)], channels)
    stalls = [Operation(2 * STALL_START_S, "stall", f"channel:{each.name}", LONG_STALL_DURATION_S) for each in channels]
    demand = np.array([(0, channel, 1, 1) for channel in range(2, 12)], DEMAND_DTYPE)
    scenario = Scenario(topology, demand, operations=tuple(stalls[1:]))
    script = functools.partial(observe_late_mpegts_pair, path=request.param)
    load = LoadSettings(warm_up_s=8, hls_share=0.99)
    return simulate_scenario(scenario, tmp_path_factory.mktemp("late"), 28, script, load)[1]


def test_late_pair_without_records_is_reported_and_refuses_new_viewers(late_mpegts_pair):
    problem_kinds, answer, _ = late_mpegts_pair
    assert ("delay" in problem_kinds, answer) == (True, (503, "capacity"))


@pytest.mark.parametrize(
    "late_mpegts_pair",
    ["stream.ts", pytest.param("index.m3u8", marks=pytest.mark.xfail(reason="U6", strict=True, raises=AssertionError))],
    indirect=True,
)
def test_late_pair_without_records_ends_within_10_s(late_mpegts_pair):
    assert 3 < late_mpegts_pair[2] < 10.4  # The frames exceed their bound of 0.4 s only then.
