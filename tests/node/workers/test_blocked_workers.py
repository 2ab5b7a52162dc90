"""New connections do not depend on a worker that is paused or waits for its disk (CF2, CF3)."""

import asyncio
import os
import signal

import pytest

from relaytree.node.timing import RECOVERY_BOUND_S
from relaytree.node.workers import handle, pool
from tests.support.edges import read_frames, serve_live_edge
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def disable_local_load(monkeypatch) -> None:
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)


@pytest.fixture(autouse=True)
def disable_request_retries(monkeypatch) -> None:
    monkeypatch.setattr("aiohttp.client.IDEMPOTENT_METHODS", frozenset())


@pytest.fixture
def set_start_script(monkeypatch):
    """Return a function that takes the code which each later worker runs before its first message."""
    run_worker = handle._run_worker_process

    def set_script(script: str) -> None:
        monkeypatch.setattr(
            handle, "_run_worker_process", lambda descriptors: (exec(script, {}), run_worker(descriptors))
        )

    return set_script


@pytest.mark.parametrize("max_worker_count", [1, 2])
async def test_paused_worker_gets_no_new_connection(max_worker_count: int) -> None:
    async with serve_live_edge(max_worker_count=max_worker_count) as edge:
        after = (await read_frames(await edge.subscribe(), 5))[-1].sequence
        os.kill(edge.node.pool.processes[0].pid, signal.SIGSTOP)
        await asyncio.sleep(0.8)
        assert (await read_frames(await edge.subscribe(after=after), 5))[0].sequence == after + 1


async def test_start_on_a_slow_disk_delays_no_request_and_completes(set_start_script) -> None:
    set_start_script("import time\nfor _ in range(110): time.sleep(0.1)")
    async with serve_live_edge(max_worker_count=3) as edge:
        async with asyncio.timeout(RECOVERY_BOUND_S):
            await read_frames(await edge.subscribe(), 1)
        (process,) = edge.node.pool.processes
        await wait_until(lambda: process.has_reported and not process.child.is_blocked, 30)
        await read_frames(await edge.subscribe(), 5)
        assert (len(process.transports), edge.node.pool.failure_count) == (1, 0)


async def test_worker_that_exits_during_its_start_closes_no_connection(set_start_script) -> None:
    set_start_script("import os\nos._exit(1)")
    async with serve_live_edge(max_worker_count=1) as edge:
        await read_frames(await edge.subscribe(), 5)
        await wait_until(lambda: edge.node.pool.failure_count == 1)
