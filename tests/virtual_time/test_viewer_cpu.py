"""An edge whose writes to viewers are slow. It runs in the script's process, above a fake data plane."""

import asyncio
import time
from functools import partial

import pytest

from relaytree.client import RequestError, decode_end
from relaytree.model.delay_histogram import compute_percentile_ms
from relaytree.model.records import RecordKind
from relaytree.node.workers import load
from relaytree.node.workers.connection import Connection
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.virtual_time.sockets import VirtualSocket
from tests.support.edges import serve_live_edge
from tests.support.hls.sources import create_scenario
from tests.support.virtual_time import simulate_scenario

pytestmark = pytest.mark.parametrize("is_compiled", [True, False], ids=["compiled", "interpreted"])


async def wait_for_end(subscription) -> str:
    return [decode_end(record).reason async for record in subscription if record.kind == RecordKind.END][-1]


def slow_down_writes(edge, duration_s: float) -> None:
    """Compiled code and the interpreter make the same system call."""
    sendmsg, connections = VirtualSocket.sendmsg, edge.node.pool.local_worker._worker._connections

    def send_slowly(virtual_socket, buffers) -> int:
        for connection in connections.values():
            if connection.descriptor == virtual_socket.fileno() and connection.format and not connection.is_starting:
                time.sleep(duration_s)
        return sendmsg(virtual_socket, buffers)

    VirtualSocket.sendmsg = send_slowly


async def run_edge(script, is_compiled, arguments, _run):
    if not is_compiled:
        Connection.key_address = None  # As with TLS 1.2.
    async with serve_live_edge() as edge:
        return await script(edge, *arguments)


def simulate_edge(directory, script, is_compiled, *arguments):
    script, settings = partial(run_edge, script, is_compiled, arguments), LoadSettings(warm_up_s=0, channel_share=0.2)
    return simulate_scenario(create_scenario(), directory, 1, script, settings)[1]


def take_delay_ms(edge) -> float:
    return compute_percentile_ms(edge.node.api.take_delay_histogram(), 99)


async def join_until_refused(edge):
    slow_down_writes(edge, 0.002)
    load.MIN_CAPACITY /= 100  # A write costs 100 times its real cost.
    load._INITIAL_COST_WEIGHT /= 100
    end_tasks, message = [], None
    try:
        for _ in range(100):
            end_tasks.append(asyncio.create_task(wait_for_end(await edge.subscribe())))
    except RequestError as error:
        message = str(error)
    await asyncio.sleep(1)
    delay_ms = take_delay_ms(edge)
    edge.node.api.close_streams()
    return message, delay_ms, await asyncio.gather(*end_tasks)


def test_growing_demand_is_refused_before_the_cpu_makes_viewers_late(tmp_path, is_compiled):
    message, delay_ms, reasons = simulate_edge(tmp_path, join_until_refused, is_compiled)
    assert "503 capacity: CPU of the viewer workers of edge-1" in message
    assert len(reasons) >= 8 and set(reasons) == {"shutdown"} and delay_ms < 200


async def lose_cpu_time(edge, write_duration_s):
    end_tasks = [asyncio.create_task(wait_for_end(await edge.subscribe())) for _ in range(40)]
    load.MIN_CAPACITY = 1
    slow_down_writes(edge, write_duration_s)
    await asyncio.wait([end_tasks[-10]], timeout=20)
    first_delay_ms = take_delay_ms(edge)
    await asyncio.sleep(2)
    take_delay_ms(edge)
    await asyncio.sleep(2)
    last_delay_ms = take_delay_ms(edge)
    edge.node.api.close_streams()
    return first_delay_ms, last_delay_ms, await asyncio.gather(*end_tasks)


def test_loss_of_cpu_ends_the_newest_viewers_and_shows_in_the_delay_metric(tmp_path, is_compiled):
    """One write to each viewer exceeds the delay bound."""
    first_delay_ms, last_delay_ms, reasons = simulate_edge(tmp_path, lose_cpu_time, is_compiled, 0.012)
    assert first_delay_ms > 400 > last_delay_ms
    assert reasons[:8] == ["shutdown"] * 8 and reasons[-10:] == ["capacity"] * 10
    assert reasons == sorted(reasons, reverse=True)


def test_loss_of_cpu_that_makes_no_frame_late_ends_no_stream_and_shows_in_the_delay_metric(tmp_path, is_compiled):
    *delays_ms, reasons = simulate_edge(tmp_path, lose_cpu_time, is_compiled, 0.005)
    assert all(150 < delay_ms < 400 for delay_ms in delays_ms) and set(reasons) == {"shutdown"}
