"""A deployed cluster keeps its leases and its usage history, and its export is the input of `order`."""

import asyncio
import shutil

import pytest

from tests.support.cluster import run_command
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate, record_stream, restore_after_loss_of_all_disks
from tests.support.waiting import wait_until

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
NETWORK = SmallNetwork(NODES, ["studio,hub,5,1,50", "hub,far,5,2,50"], ["news,origin,1000,25,1,1"])
LEASED_TRUNKS = """source_site,target_site,delay_ms,price_per_mbps,capacity_mbps,lease_sizes_mbps,min_term_s
studio,hub,5,1,50,20 40,86400
hub,far,5,2,50,20 40,86400
"""
TIMEOUT_S = 90
deployment = NETWORK.create_fixture()


async def test_leases_and_history_outlast_a_leader_crash_and_a_restore(deployment: Deployment) -> None:
    operator, directory = deployment.operator, deployment.directory

    async def fetch_state():
        status, days = await asyncio.gather(operator.fetch_json("status"), operator.fetch_json("bill", "--by", "day"))
        leases = [(lease["target_site"], lease["leased_mbps"], lease["term_end_time_s"]) for lease in status["leases"]]
        assert status["bill"]["origin"] + status["bill"]["trunk"] == 20 * 1 + 20 * 2
        return leases, [(row["pair_count"], row["viewer_count"]) for row in days["rows"][-1:]]

    async def has_saved_peak():
        await operator.run_command("drain", "node:hub-2")  # Each change saves an epoch.
        await operator.run_command("undrain", "node:hub-2")
        return (await fetch_state())[1]

    (directory / "scenario" / "trunks.csv").write_text(LEASED_TRUNKS)
    await operator.run_command("apply", directory / "scenario")
    async with publish_at_rate(deployment, "news", 1000), record_stream(deployment, "news", viewer_count=3):
        await wait_until(has_saved_peak, TIMEOUT_S)
    expected_state = leases, peaks = await fetch_state()
    assert ([lease[:2] for lease in leases], peaks) == ([("far", 20), ("hub", 20)], [(1, 3)])

    leader = (await operator.fetch_json("status"))["leader"]
    deployment.kill_process(leader)
    deployment.start_process(leader)
    await deployment.wait_until_ready(*deployment.planners)
    assert await fetch_state() == expected_state

    await operator.run_command("backup", directory / "backup")
    await restore_after_loss_of_all_disks(deployment, directory / "backup")
    assert await fetch_state() == expected_state
    usage_rows = (await operator.fetch_json("bill", "--by", "usage"))["rows"]
    assert [0 < row["p95_mbps"] <= 20 for row in usage_rows] == [True, True]

    await operator.run_command("export", exported := directory / "exported")
    result = await asyncio.to_thread(run_command, "order", *exported.glob("peaks/*"), "--output", directory / "order")
    assert result.returncode == 0, result.stderr
    shutil.copy(directory / "order", exported / "trunks.csv")
    await operator.run_command("apply", exported)
    assert [lease["committed_mbps"] for lease in (await operator.fetch_json("status"))["leases"]] == [20, 20]


async def test_removed_trunk_is_billed_until_its_term_ends(deployment: Deployment) -> None:
    operator, trunks_path = deployment.operator, deployment.directory / "scenario" / "trunks.csv"

    async def fetch_lease_ends():
        status = await operator.fetch_json("status")
        return {lease["target_site"]: lease["term_end_time_s"] for lease in status["leases"]}

    async def has_both_terms():
        return sum(map(bool, (await fetch_lease_ends()).values())) == 2

    trunks_path.write_text(LEASED_TRUNKS)
    await operator.run_command("apply", trunks_path.parent)
    await wait_until(has_both_terms, TIMEOUT_S)
    end_times_s = await fetch_lease_ends()
    trunks_path.write_text(LEASED_TRUNKS.replace("hub,far,5,2,50,20 40,86400\n", ""))
    bill = (await operator.fetch_json("apply", trunks_path.parent))["preview"]["after"]["bill"]
    assert bill["origin"] + bill["trunk"] == pytest.approx(20 * 1 + 20 * 2)
    assert await fetch_lease_ends() == end_times_s
    assert (await operator.fetch_json("apply", trunks_path.parent, "--dry-run"))["changes"] == []


async def test_removal_of_a_trunk_with_a_running_term_ends_its_drain(deployment: Deployment) -> None:
    operator, trunks_path = deployment.operator, deployment.directory / "scenario" / "trunks.csv"

    async def has_both_leases():
        return len((await operator.fetch_json("status"))["leases"]) == 2

    trunks_path.write_text(LEASED_TRUNKS)
    await operator.run_command("apply", trunks_path.parent)
    async with publish_at_rate(deployment, "news", 1000), record_stream(deployment, "news"):
        await wait_until(has_both_leases, TIMEOUT_S)
    trunks_path.write_text(f"{LEASED_TRUNKS}studio,far,5,20,50,,\n")
    await operator.run_command("apply", trunks_path.parent)
    await operator.run_command("drain", "trunk:hub/far")
    trunks_path.write_text(trunks_path.read_text().replace("hub,far,5,2,50,20 40,86400\n", ""))
    await operator.run_command("apply", trunks_path.parent)
    assert (await has_both_leases(), (await operator.fetch_json("status"))["drained_trunks"]) == (True, [])
