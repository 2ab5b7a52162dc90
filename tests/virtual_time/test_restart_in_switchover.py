"""TC3: an edge that starts while a switchover waits for the successor's keyframe."""

import asyncio
import contextlib
import time
from functools import partial

import aiohttp
import pytest

from relaytree.client import Client, RequestError
from tests.virtual_time.test_origin_switchover import CHANNEL, RECOVERY_BOUND_S, assert_seamless, simulate_change


async def restart_edge(edge, result_path, broadcast):
    await broadcast.drain_origin()
    await broadcast.wait_for_first_epoch()
    await broadcast.run.injector.undo_fault(await broadcast.run.injector.apply_fault("kill", f"node:{edge}"))
    start_time_s, has_frame = time.monotonic(), False
    while not has_frame:
        await asyncio.sleep(0.1)
        with contextlib.suppress(RequestError, aiohttp.ClientError):
            async with (
                Client(broadcast.cluster.tokens["view"]) as client,
                client.subscribe(broadcast.cluster.urls[edge], CHANNEL.name) as subscription,
            ):
                has_frame = bool((await anext(aiter(subscription))).payload)
    result_path.write_text(str(time.monotonic() - start_time_s))
    broadcast.tasks.append(asyncio.create_task(broadcast.watch_channel(edge)))
    await asyncio.sleep(1)
    await broadcast.wait_for_origin("backup")


@pytest.mark.parametrize("edge", ["east-2", "east-1", "west-2"])
def test_restarted_edge_serves_the_channel_of_a_waiting_switchover(tmp_path, edge):
    result_path = tmp_path / "duration"
    keyframe_indexes = range(0, 10_000, int(10 * CHANNEL.fps))
    streams = simulate_change(tmp_path, partial(restart_edge, edge, result_path), None, keyframe_indexes, ("west-1",))
    assert float(result_path.read_text()) <= RECOVERY_BOUND_S
    assert_seamless(streams)
