"""An edge stops behind a full trunk. Its viewers resume at another edge, where its refused viewers arrive first."""

import asyncio
import contextlib
import signal
import time
from functools import partial

import aiohttp
import numpy as np
import pytest

from relaytree.client import Client, RequestError
from relaytree.model.records import RecordKind
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.load.timing import sleep_until
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import simulate_scenario

OTHER_EDGE, STOPPED_EDGE = 1, 2
ADMITTED_COUNT, CHANNEL_COUNT, TRUNK_MBPS = 2, 3, 2.9
JOIN_TIMES_S, REFUSAL_TIME_S = (1.0, 1.5), 2.0
DEPARTURE_TIME_S, STOP_TIME_S, END_TIME_S = 3.0, 5.0, 8.0
RESUME_DELAY_S, RETRY_DELAY_S = 0.3, 0.02


async def watch_channel(run, client, index, join_time_s, frame_times_s):
    topology, after = run.cluster.topology, None
    await sleep_until(run.start_time_s + join_time_s)
    while True:
        edge = STOPPED_EDGE if time.time() < run.start_time_s + STOP_TIME_S else OTHER_EDGE
        url = run.cluster.urls[topology.nodes[edge].name]
        with contextlib.suppress(RequestError, aiohttp.ClientError):
            async with client.subscribe(url, topology.channels[index].name, after=after) as subscription:
                async for record in subscription:
                    if record.kind == RecordKind.FRAME:
                        after = record.sequence
                        frame_times_s.append(time.time() - run.start_time_s)
        await asyncio.sleep(RETRY_DELAY_S if after is None else RESUME_DELAY_S)


async def stop_edge(signal_number, join_times_s, run):
    """Return the arrival times of each channel's frames."""
    times_s, target = [[] for _ in range(CHANNEL_COUNT)], f"node:{run.cluster.topology.nodes[STOPPED_EDGE].name}"
    async with Client(run.cluster.tokens["view"]) as client:
        viewers = zip(range(CHANNEL_COUNT), join_times_s, times_s, strict=True)
        tasks = [asyncio.create_task(watch_channel(run, client, *viewer)) for viewer in viewers]
        await sleep_until(run.start_time_s + STOP_TIME_S)
        if signal_number == signal.SIGTERM:
            await run.injector.terminate_process(target)
        else:
            await run.injector.apply_fault("kill", target)
        await sleep_until(run.start_time_s + END_TIME_S)
        for task in tasks:
            task.cancel()
    return times_s


def assert_admitted_viewers_resume(directory, relayed_count, signal_number, last_join_time_s):
    """Earlier viewers make the other edge the gateway of `relayed_count` channels."""
    channels = [create_channel(index) for index in range(CHANNEL_COUNT)]
    topology = create_topology([2], [create_trunk(0, 1, capacity_mbps=TRUNK_MBPS)], channels)
    changes = (0, 1), (DEPARTURE_TIME_S, 0)
    rows = [(time_s, index, OTHER_EDGE, count) for time_s, count in changes for index in range(relayed_count)]
    script = partial(stop_edge, signal_number, (*JOIN_TIMES_S, last_join_time_s))
    _, times_s = simulate_scenario(
        Scenario(topology, np.array(rows, DEMAND_DTYPE)), directory, END_TIME_S + 0.5, script
    )
    assert [bool(each) for each in times_s] == [index < ADMITTED_COUNT for index in range(CHANNEL_COUNT)]
    assert max(np.diff([*each, END_TIME_S]).max() for each in times_s[:ADMITTED_COUNT]) < 2.0


@pytest.mark.parametrize(("relayed_count", "signal_name"), [(0, "SIGTERM"), (2, "SIGTERM"), (1, "SIGKILL")])
def test_refused_viewer_does_not_take_the_capacity_of_a_resuming_one(tmp_path, relayed_count, signal_name):
    assert_admitted_viewers_resume(tmp_path, relayed_count, signal.Signals[signal_name], REFUSAL_TIME_S)


def test_first_request_does_not_take_the_capacity_of_a_resuming_viewer(tmp_path):
    assert_admitted_viewers_resume(tmp_path, 0, signal.SIGTERM, STOP_TIME_S + 0.1)
