"""The only viewers of many channels at an edge reconnect together, as after a worker's death, on idle trunks."""

import asyncio
import contextlib
import signal
import time
from functools import partial

import numpy as np
import pytest

from relaytree.client import Client, RequestError
from relaytree.model.records import RecordKind
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.video.settings import VideoKind
from tests.support.cluster import assert_passed
from tests.support.planning import ORIGIN, create_channel, create_topology, create_trunk
from tests.support.virtual_time import assert_live_after, read_streams, simulate_scenario

CHANNEL_COUNT, RUNNING_CHANNEL_COUNT = 32, 12
GATEWAY, EDGE = 3, 4
TIME_SLICE_S = 0.003
ROUND_COUNT, ROUND_DURATION_S, ABSENCE_S = 4, 5.0, 0.2


async def watch_with_interruptions(client, url, channel, start_time_s, absence_s):
    """Return the refusals, the sequence numbers of the frames, and the longest wait for a first frame."""
    refusals, sequences, max_wait_s = [], [], 0.0
    for round_number in range(1, ROUND_COUNT + 1):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(start_time_s + round_number * ROUND_DURATION_S - time.time()):
                request_time_s, frame_count = time.time(), len(sequences)
                try:
                    async with client.subscribe(url, channel, after=sequences[-1] if sequences else None) as stream:
                        async for record in stream:
                            if record.kind == RecordKind.FRAME:
                                if len(sequences) == frame_count:
                                    max_wait_s = max(max_wait_s, time.time() - request_time_s)
                                sequences.append(record.sequence)
                except RequestError as error:
                    refusals.append((round_number, error.refusal.message))
                    break
        await asyncio.sleep(absence_s)
    return refusals, sequences, max_wait_s


async def deschedule_periodically(cluster, name, wait_s):
    """Like a busy host, run the process `name` for `TIME_SLICE_S` after each `wait_s` in the run queue."""
    try:
        while True:
            cluster.signal_process(name, signal.SIGSTOP)
            await asyncio.sleep(wait_s)
            cluster.signal_process(name, signal.SIGCONT)
            await asyncio.sleep(TIME_SLICE_S)
    finally:
        cluster.signal_process(name, signal.SIGCONT)


async def resume_together(sender, wait_s, absence_s, run):
    cluster = run.cluster
    task = asyncio.create_task(deschedule_periodically(cluster, cluster.topology.nodes[sender].name, wait_s))
    url, channels = cluster.urls[cluster.topology.nodes[EDGE].name], cluster.topology.channels[RUNNING_CHANNEL_COUNT:]
    async with Client(cluster.tokens["view"]) as client:
        results = await asyncio.gather(
            *(watch_with_interruptions(client, url, channel.name, run.start_time_s, absence_s) for channel in channels)
        )
    task.cancel()
    return results


def create_scenario():
    """The edge also carries running streams. Every fifth channel has no viewer at another edge."""
    trunks = [create_trunk(0, site, 0.55, 8, 3000) for site in (1, 2)]
    trunks += [create_trunk(1, 2, 0.1, 5, 3000), create_trunk(2, 1, 0.1, 5, 3000)]
    channels = [create_channel(index, 800) for index in range(CHANNEL_COUNT)]
    demand = [(0, channel, EDGE, 1) for channel in range(RUNNING_CHANNEL_COUNT)]
    demand += [(0, channel, 1 + channel % 3, 1) for channel in range(CHANNEL_COUNT) if channel % 5]
    return Scenario(create_topology([2, 2], trunks, channels), np.array(sorted(demand), DEMAND_DTYPE))


@pytest.mark.parametrize(("sender", "wait_s"), [(ORIGIN, 0.03), (GATEWAY, 0.05)])
def test_simultaneous_resumes_behind_a_busy_sender_get_every_frame(tmp_path, sender, wait_s):
    """RS1."""
    script, load = partial(resume_together, sender, wait_s, ABSENCE_S), LoadSettings(kind=VideoKind.VBR, warm_up_s=1)
    report, results = simulate_scenario(create_scenario(), tmp_path, ROUND_COUNT * ROUND_DURATION_S, script, load)
    assert [refusal for refusals, _, _ in results for refusal in refusals] == []
    for _, sequences, max_wait_s in results:
        assert sequences == list(range(sequences[0], sequences[-1] + 1))
        assert max_wait_s < 1
    assert_passed(report)
    for stream in read_streams(tmp_path):  # The running streams.
        assert_live_after(stream, 1)
