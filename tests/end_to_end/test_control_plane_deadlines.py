"""Deadlines of the control plane."""

import asyncio
import itertools
import signal
import time

import pytest

from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.recorded_load import create_topology
from tests.support.waiting import wait_until


async def wait_for_leader(cluster) -> str:
    async def find_leader():
        statuses = await cluster.fetch_statuses(process.name for process in cluster.file.select_processes("planner"))
        return next((name for name, status in statuses.items() if status["role"] == "leader"), None)

    return await wait_until(find_leader)


@pytest.mark.xfail(reason="K33", strict=False, raises=AssertionError)  # The speed of the host decides.
async def test_restarted_replicas_can_plan_within_two_seconds(cluster) -> None:
    async def measure_start_duration_s(name: str) -> float:
        async def is_ready() -> bool:
            return await cluster.fetch_unready_reason(name) is None

        await cluster.start_process(name)
        start_time_s = time.monotonic()
        await wait_until(is_ready, 20)
        return time.monotonic() - start_time_s

    planners = [process.name for process in cluster.file.select_processes("planner")]
    for name in planners:
        cluster.signal_process(name, signal.SIGKILL)
    assert max(await asyncio.gather(*map(measure_start_duration_s, planners))) < 2


async def measure_adoption_duration_s(cluster, leader: str, edges: list[str]) -> float:
    """Save an epoch, and return the time until each of `edges` has adopted it."""
    async with cluster.session.delete(f"{cluster.urls[leader]}/v1/drains/node:s5-0") as response:
        epoch = (await response.json())["epoch"]
    start_time_s = time.monotonic()

    async def is_epoch_adopted() -> bool:
        statuses = await cluster.fetch_statuses(edges)
        return sum(status["epoch"] >= epoch for status in statuses.values()) == len(edges)

    await wait_until(is_epoch_adopted, 5)
    return time.monotonic() - start_time_s


async def test_epoch_that_is_saved_as_two_frontends_lose_the_leader_is_adopted_in_time(tmp_path) -> None:
    """The limit is 0.4 s, plus 0.05 s for the requests. The leader's own site is a known issue."""
    sites = [f"s{index}" for index in range(6)]
    trunks = [(*pair, 5, 0.1) for pair in itertools.combinations(["cloud", *sites], 2)]
    topology = create_topology(dict.fromkeys(sites, 2), trunks, channel_count=1)
    async with start_cluster(topology, tmp_path / "cluster", ClusterSettings(planner_count=5)) as cluster:
        leader = await wait_for_leader(cluster)
        leader_site = cluster.file.get_process(leader).site
        other_sites = sorted({process.site for process in cluster.file.select_processes("planner")} - {leader_site})
        processes = cluster.file.select_processes("edge")
        edges = [process.name for process in processes if process.site != leader_site]
        for cut_sites in itertools.combinations(other_sites, 2):
            await asyncio.sleep(3)  # Every frontend connects to the leader.
            await cluster.set_network_faults(NetworkFaults(cut_trunks=tuple((leader_site, site) for site in cut_sites)))
            assert await measure_adoption_duration_s(cluster, leader, edges) < 0.45
            await cluster.set_network_faults(NetworkFaults())


def create_long_chain():
    """Each site has a planner and a frontend, and `s2` is over 0.5 s from the others."""
    trunks = [("cloud", "s0", 5, 0.1), ("s0", "s1", 5, 0.1), ("s1", "s2", 520, 0.1)]
    return create_topology({"s0": 2, "s1": 2, "s2": 2}, trunks, channel_count=1)


async def test_distant_frontend_and_replica_become_ready(tmp_path) -> None:
    async with start_cluster(create_long_chain(), tmp_path / "cluster") as cluster:
        processes = [*cluster.file.select_processes("planner"), *cluster.file.select_processes("frontend")]
        statuses = await cluster.fetch_statuses(each.name for each in processes if each.site == "s2")
        assert len(statuses) == 2 and all(each.get("saved_epoch") or each["epoch"] for each in statuses.values())


async def assert_edge_is_ready_after_restart(cluster, name: str) -> None:
    cluster.signal_process(name, signal.SIGKILL)
    await cluster.start_process(name)
    await asyncio.sleep(2)
    assert await cluster.fetch_unready_reason(name) is None


async def test_distant_edge_is_ready_within_two_seconds_of_its_restart(tmp_path) -> None:
    async with start_cluster(create_long_chain(), tmp_path / "cluster") as cluster:
        await assert_edge_is_ready_after_restart(cluster, "s2-0")


@pytest.mark.xfail(reason="B8", strict=True, raises=AssertionError)
async def test_distant_edge_without_a_local_frontend_is_ready_within_two_seconds_of_its_restart(tmp_path) -> None:
    trunks = [("cloud", "s0", 5, 0.1), ("s0", "s1", 5, 0.1), ("s1", "s2", 5, 0.1), ("s2", "s3", 400, 0.1)]
    topology = create_topology({"s0": 2, "s1": 2, "s2": 2, "s3": 1}, trunks, channel_count=1)
    async with start_cluster(topology, tmp_path / "cluster") as cluster:
        await assert_edge_is_ready_after_restart(cluster, "s3-0")


async def test_restarted_edge_is_ready_within_two_seconds_if_only_its_local_frontend_answers(tmp_path) -> None:
    sites = ["s0", "s1", "s2"]
    trunks = [(*pair, 5, 0.1) for pair in itertools.combinations(["cloud", *sites], 2)]
    topology = create_topology(dict.fromkeys(sites, 2), trunks, channel_count=1)
    async with start_cluster(topology, tmp_path / "cluster") as cluster:
        remote_frontends = [each.name for each in cluster.file.select_processes("frontend") if each.site != "s2"]
        assert len(remote_frontends) == 2
        for name in remote_frontends:
            cluster.signal_process(name, signal.SIGSTOP)
        try:
            await asyncio.sleep(3)  # The other nodes connect to the remaining frontend.
            await assert_edge_is_ready_after_restart(cluster, "s2-0")
        finally:
            for name in remote_frontends:
                cluster.signal_process(name, signal.SIGCONT)
