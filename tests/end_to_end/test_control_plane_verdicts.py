"""What the saved epochs call lost, on real processes under load."""

import asyncio
import itertools
import json
import signal
from pathlib import Path

from relaytree.testbed.faults.targets import find_planner
from relaytree.testbed.load.timing import sleep_until
from relaytree.testbed.run import ActiveRun
from tests.support.cluster import assert_passed, create_scenario, run_scenario
from tests.support.waiting import wait_until


def read_verdicts(run_directory: Path) -> list[tuple[set[str], set[frozenset[str]]]]:
    """Return each change of the lost nodes and lost trunks over all saved epochs."""
    events = (json.loads(line) for path in run_directory.glob("events/planner*") for line in path.open())
    verdicts = {
        event["epoch"]: (set(event["lost_nodes"]), set(map(frozenset, event["lost_trunks"])))
        for event in events
        if event["event"] == "epoch_saved"
    }
    return [verdict for verdict, _ in itertools.groupby(verdicts[epoch] for epoch in sorted(verdicts))]


async def test_killed_frontends_and_leader_make_no_node_lost(tmp_path):
    async def inject_faults(run: ActiveRun) -> None:
        await sleep_until(run.start_time_s + 1)
        frontends = [process.name for process in run.cluster.file.select_processes("frontend")]
        await run.injector.apply_fault("kill", "planner:leader")
        for name in frontends[:2]:
            run.cluster.signal_process(name, signal.SIGKILL)
        await asyncio.sleep(4)
        status = await run.cluster.fetch_status(await find_planner(run.cluster, "leader"))
        assert status["connected_node_count"] == len(run.cluster.topology.nodes)
        await asyncio.gather(*map(run.cluster.start_process, frontends[:2]))

    assert_passed(await run_scenario(create_scenario(), tmp_path, 7, inject_faults))
    assert read_verdicts(tmp_path) == [(set(), set())]


async def test_cut_trunk_is_lost_once_without_its_end_nodes_and_returns(tmp_path):
    cut_sites: list[str] = []

    async def inject_faults(run: ActiveRun) -> None:
        async def fetch_lost_trunks() -> list[str]:
            return (await run.cluster.fetch_status(await find_planner(run.cluster, "leader"), 5))["lost_trunks"]

        async def has_returned() -> bool:
            return not await fetch_lost_trunks()

        await sleep_until(run.start_time_s + 2)
        sites = {process.name: process.site for process in run.cluster.file.processes}
        edges = [process.name for process in run.cluster.file.select_processes("edge")]
        trunks = [
            (sites[parent], sites[name])
            for name, status in (await run.cluster.fetch_statuses(edges)).items()
            for channel in status["channels"].values()
            for parent in channel["parents"]
            if sites[parent] != sites[name]
        ]
        cut_sites.extend(max(trunks, key=trunks.count))
        fault = await run.injector.apply_fault("cut", f"trunk:{'/'.join(cut_sites)}")
        await wait_until(fetch_lost_trunks, timeout_s=2)
        await asyncio.sleep(3)
        await run.injector.undo_fault(fault)
        await wait_until(has_returned, timeout_s=2)

    assert_passed(await run_scenario(create_scenario(), tmp_path, 9, inject_faults))
    assert read_verdicts(tmp_path) == [(set(), set()), (set(), {frozenset(cut_sites)}), (set(), set())]
