"""The leader's worker plans no repair while it imports a module."""

import psutil

from relaytree.testbed.faults.targets import find_planner
from tests.support.waiting import wait_until


async def test_operator_change_does_not_make_the_worker_import_the_http_server(cluster) -> None:
    async def save_drain() -> str | None:
        leader = await find_planner(cluster, "leader")
        async with cluster.session.put(f"{cluster.urls[leader]}/v1/drains/node:chicago-001") as response:
            return leader if response.ok else None

    workers = psutil.Process(cluster.file.get_process(await wait_until(save_drain)).pid).children()
    paths = [region.path for worker in workers for region in worker.memory_maps()]
    assert any("numba" in path for path in paths)
    assert not any("aiohttp" in path for path in paths)
