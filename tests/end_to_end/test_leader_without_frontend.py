"""A leader that reaches its followers but no frontend."""

import asyncio
import signal

from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.recorded_load import create_topology
from tests.support.waiting import wait_until


async def test_leader_yields_only_while_a_follower_reaches_a_frontend(tmp_path) -> None:
    trunks = [("cloud", "p", 5, 0.5), ("p", "q", 5, 0.1), ("q", "r", 5, 0.1), ("p", "r", 5, 0.1)]
    topology = create_topology(dict.fromkeys("pqr", 1), trunks, channel_count=1)
    async with start_cluster(topology, tmp_path / "cluster") as cluster:
        planner_sites = {process.name: process.site for process in cluster.file.select_processes("planner")}

        async def find_leader(excluded_name: str = "") -> str | None:
            statuses = await cluster.fetch_statuses(planner_sites.keys() - {excluded_name})
            return next((name for name, status in statuses.items() if status["role"] == "leader"), None)

        leader = await wait_until(find_leader)
        frontends = cluster.file.select_processes("frontend")
        remaining_frontend = next(frontend for frontend in frontends if frontend.site != planner_sites[leader])
        for frontend in frontends:
            if frontend is not remaining_frontend:
                cluster.signal_process(frontend.name, signal.SIGKILL)
        await cluster.set_network_faults(NetworkFaults(cut_trunks=((planner_sites[leader], remaining_frontend.site),)))
        await wait_until(lambda: find_leader(leader), timeout_s=5)

        cluster.signal_process(remaining_frontend.name, signal.SIGKILL)
        await asyncio.sleep(1)
        successor = await wait_until(find_leader)
        for _ in range(40):
            assert await find_leader() == successor
            await asyncio.sleep(0.1)
