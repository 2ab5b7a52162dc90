"""The order of the reports of two processes of one node."""

import asyncio
import time

from tests.controller.test_control_plane import (  # noqa: F401
    EDGE,
    control_plane,
    find_workers,
    has_pair_count,
    request_channel,
    restart_node,
    start_endless_planning_step,
)
from tests.support.waiting import wait_until

# ruff: noqa: F811


async def test_reports_count_if_the_clock_steps_back_between_two_starts_in_one_epoch(control_plane, monkeypatch):
    await start_endless_planning_step(control_plane, monkeypatch)
    get_time_ns = time.time_ns
    for channels in ([3, 4, 5], [6]):
        node = await restart_node(control_plane, EDGE)
        await wait_until(lambda node=node: node.plan.epoch, 10)
        for channel in channels:
            request_channel(control_plane, EDGE, channel)
            await asyncio.sleep(0.2)
        monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() - 3600 * 10**9)
    for worker in find_workers():
        worker.kill()
    await control_plane.wait_for_leader(has_pair_count(2), timeout_s=60)
