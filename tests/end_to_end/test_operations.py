"""Operator commands on a local cluster under load."""

import asyncio
import csv
import json
import signal
import time
from collections import Counter
from datetime import datetime

import pytest

from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import read_scenario
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.cluster.launcher import wait_until_ready
from relaytree.testbed.cluster.supervisor_protocol import send_request
from relaytree.testbed.faults.injector import FaultInjector
from relaytree.testbed.faults.targets import find_busiest_relay, find_planner
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.run import ActiveRun
from tests.support.cluster import assert_passed, create_scenario, run_command, run_scenario
from tests.support.operator import Operator
from tests.support.waiting import wait_until


def create_operator(cluster: LocalCluster) -> Operator:
    return Operator("--state-directory", cluster.state.path)


async def list_branches(cluster: LocalCluster) -> list[tuple[str, str, str]]:
    """Return each live (channel, parent, child), as the nodes report it."""
    statuses = await cluster.fetch_statuses(node.name for node in cluster.topology.nodes)
    return [
        (channel, parent, name)
        for name, status in statuses.items()
        for channel, state in status["channels"].items()
        for parent in state["parents"]
    ]


async def test_status_explain_export_and_bill_describe_the_live_cluster(tmp_path):
    topology, demand = create_scenario().topology, create_scenario().get_demand_at(0)
    scenario = Scenario(topology, demand)

    async def run_commands(run: ActiveRun) -> None:
        operator = create_operator(run.cluster)
        _, channel_index, edge_index, viewer_count = scenario.demand[0].tolist()
        channel, edge = topology.channels[channel_index], topology.nodes[edge_index].name
        # These require the viewers, and on a saturated host each command's process takes seconds to start.
        status, status_text, explanation, _ = await asyncio.gather(
            operator.fetch_json("status"),
            operator.run_command("status"),
            operator.fetch_json("explain", channel.name, edge),
            operator.run_command("export", tmp_path / "exported"),
        )
        branches = set(await list_branches(run.cluster))
        assert time.time() < run.end_time_s, "the load ended before the commands returned"
        assert status["leader"] == await find_planner(run.cluster, "leader")
        assert (status["healthy_replica_count"], status["quorum_count"]) == (3, 2)
        assert status["connected_node_count"] == status["node_count"] == len(topology.nodes)
        assert (status["pair_count"], status["refused_pair_counts"]) == (len(scenario.demand), {})
        assert status["leader"] in status_text

        path = explanation["path"]
        assert (path[0]["source"], path[-1]["target"]) == (topology.nodes[channel.origin].name, edge)
        assert {(channel.name, hop["source"], hop["target"]) for hop in path} <= branches
        assert explanation["viewer_count"] == viewer_count
        assert 0 < explanation["delay_ms"] <= 400
        assert "is not in the topology" in await operator.run_command("explain", "unknown", edge, expected_status=2)

        exported = read_scenario(tmp_path / "exported")
        assert (exported.topology.channels, exported.topology.trunks) == (topology.channels, topology.trunks)
        assert exported.get_demand_at(0).tolist() == scenario.get_demand_at(0).tolist()

        # Two epochs, so that the channels' shares are saved and then charged.
        await operator.run_command("undrain", f"node:{edge}")
        await operator.run_command("undrain", f"node:{edge}")
        live_bill = await operator.fetch_json("bill", "--by", "link")
        backup_epoch = (await operator.fetch_json("backup", tmp_path / "backup"))["epoch"]
        assert live_bill["epoch"] <= backup_epoch
        live_bills.append(live_bill)

    live_bills = []
    report = await run_scenario(scenario, tmp_path / "run", 20, run_commands)
    assert_passed(report)
    assert run_command("plan", tmp_path / "exported").returncode == 0

    bills = {
        key: json.loads(run_command("bill", "--backup", tmp_path / "backup", "--by", key, "--json").stdout)
        for key in ("link", "trunk", "channel", "interval")
    }
    assert bills["link"]["epoch"] > live_bills[0]["epoch"] or bills["link"] == live_bills[0]
    assert bills["link"]["total"] == pytest.approx(compute_bill_from_events(tmp_path / "run", bills["link"]), rel=0.03)
    for key in ("link", "trunk", "channel"):
        assert sum(row["cost"] for row in bills[key]["rows"]) == pytest.approx(bills[key]["total"], rel=1e-3)
    assert all(row["cost"] > 0 for row in bills["channel"]["rows"][:-1])
    lines = run_command("bill", "--backup", tmp_path / "backup", "--by", "interval", "--csv").stdout.splitlines()
    assert [float(row["cost"]) for row in csv.DictReader(lines)] == [row["cost"] for row in bills["interval"]["rows"]]


def compute_bill_from_events(run_directory, bill) -> float:
    """Return the time average up to the epoch of `bill`, from the reservations in the planners' event logs."""
    history = read_run_history(run_directory)
    topology = history.scenario.topology
    sites = {node.name: node.site for node in topology.nodes}
    prices = {(trunk.source_site, trunk.target_site): trunk.price_per_mbps for trunk in topology.trunks}
    prices |= {(index, index): site.local_price_per_mbps for index, site in enumerate(topology.sites)}
    events = {event.epoch: event for event in reversed(history.select_events("epoch_saved"))}
    rates_kbps, integral = {}, 0.0
    for epoch in range(1, bill["epoch"]):
        rates_kbps |= {(source, target): rate for source, target, rate in events[epoch].links}
        cost = sum(prices[sites[source], sites[target]] * rate / 1000 for (source, target), rate in rates_kbps.items())
        integral += cost * (events[epoch + 1].time_s - events[epoch].time_s)
    return integral / (events[bill["epoch"]].time_s - events[1].time_s)


async def test_drained_node_site_and_trunk_stop_without_a_gap_elsewhere(tmp_path):
    async def drain_and_stop(run: ActiveRun) -> None:
        cluster, operator = run.cluster, create_operator(run.cluster)
        sites = {process.name: process.site for process in cluster.file.processes}
        edges = {process.name for process in cluster.file.select_processes("edge")}

        async def find_busiest_trunk() -> tuple[str, str]:
            branches = [(parent, child) for _, parent, child in await list_branches(cluster) if parent in edges]
            return Counter((sites[a], sites[b]) for a, b in branches if sites[a] != sites[b]).most_common(1)[0][0]

        trunk = await find_busiest_trunk()
        target = f"trunk:{'/'.join(trunk)}"
        assert "is safe to stop" in await operator.run_command("drain", target)
        assert all({sites[parent], sites[child]} != set(trunk) for _, parent, child in await list_branches(cluster))
        assert len((await operator.fetch_json("status"))["drained_trunks"]) == 2
        await operator.run_command("undrain", target)

        relay = await find_busiest_relay(cluster)
        assert (await operator.fetch_json("drain", f"node:{relay}"))["is_safe_to_stop"]
        assert all(parent != relay for _, parent, _ in await list_branches(cluster))
        assert not (await operator.fetch_json("undrain", f"node:{relay}"))["is_drained"]

        site = (await find_busiest_trunk())[0]
        await operator.run_command("drain", f"site:{site}")
        assert all(sites[parent] != site or sites[child] == site for _, parent, child in await list_branches(cluster))
        await run.injector.apply_fault("kill", f"site:{site}")
        assert time.time() < run.end_time_s - 2, "the load ended before the last step had its effect"

    report = await run_scenario(create_scenario(), tmp_path, 25, drain_and_stop)
    assert_passed(report)
    assert report.moved_branch_count > 0
    assert report.gap_frame_count == 0
    assert report.faults[0].downstream_pair_count == 0


async def test_rolling_restart_of_every_process_loses_no_frame_at_other_edges(tmp_path):
    async def restart_processes(run: ActiveRun) -> None:
        cluster = run.cluster
        for role in ("planner", "frontend", "edge", "origin"):
            for name in [process.name for process in cluster.file.select_processes(role)]:
                fault = await run.injector.apply_fault("kill", f"node:{name}", [name], signal.SIGTERM)
                await wait_until(lambda name=name: has_exited(cluster, name), timeout_s=40)
                if role == "edge":  # It must serve without any excuse until it has drained.
                    fault.start_time_s = read_stop_time_s(cluster, name)
                await run.injector.undo_fault(fault)
                await wait_until_ready(cluster, [name])
        assert time.time() < run.end_time_s - 2, "the load ended before the last step had its effect"

    report = await run_scenario(create_scenario(), tmp_path, 35, restart_processes)
    assert_passed(report)
    history = read_run_history(tmp_path)
    nodes, channels = history.scenario.topology.nodes, history.scenario.topology.channels
    faults = {name: fault for fault in history.faults for name in fault.nodes}
    assert len(faults) == len(nodes)
    assert report.moved_branch_count > 0
    for request in (request for worker in history.workers.values() for request in worker.requests):
        own_faults = faults[nodes[request.edge].name], faults[nodes[channels[request.channel].origin].name]
        interruption_times_s = [gap.time_s for gap in request.gaps]
        interruption_times_s += [request.end_time_s] if request.outcome != "closed" else []
        for time_s in interruption_times_s:
            assert any(fault.start_time_s <= time_s <= fault.end_time_s + 2 for fault in own_faults), request


def read_stop_time_s(cluster: LocalCluster, name: str) -> float:
    records = map(json.loads, cluster.state.get_log_path(name).read_text().splitlines())
    (record,) = (record for record in records if record["event"] == "node_stopping")
    assert record["child_subscription_count"] == 0
    return datetime.fromisoformat(record["timestamp"]).timestamp()


async def has_exited(cluster: LocalCluster, name: str) -> bool:
    reply = await asyncio.to_thread(send_request, cluster.file, "list_exits")
    return cluster.file.get_process(name).pid in {item.pid for item in reply.exits}


async def test_no_epoch_number_is_reused_after_every_planner_returns_with_an_old_disk(cluster):
    injector, operator = FaultInjector(cluster), create_operator(cluster)
    await injector.copy_planner_disks()
    for _ in range(3):
        lost_epoch = (await operator.fetch_json("undrain", "node:chicago-001"))["epoch"]
    await injector.undo_fault(await injector.apply_fault("kill_rollback", "planner:all"))
    await wait_until_ready(cluster, [process.name for process in cluster.file.select_processes("planner")])
    status = await operator.fetch_json("status")
    for epoch in range(lost_epoch - 2, lost_epoch + 1):
        async with cluster.session.get(f"{cluster.urls[status['leader']]}/v1/epochs/{epoch}") as response:
            assert response.status == 404

    async def has_adopted_new_epoch() -> bool:
        return (await cluster.fetch_status("chicago-001"))["epoch"] >= status["saved_epoch"] > lost_epoch

    await wait_until(has_adopted_new_epoch)


async def test_only_the_leader_answers_and_only_to_the_admin_token(cluster):
    follower, leader = await find_planner(cluster, "follower"), await find_planner(cluster, "leader")
    async with cluster.session.put(f"{cluster.urls[follower]}/v1/drains/node:chicago-001") as response:
        assert (response.status, (await response.json())["reason"]) == (503, "not_leader")
    view_headers = {"Authorization": f"Bearer {cluster.tokens['view']}"}
    for path in ("cluster", "explanation", "drains/node:chicago-001", "events", "bill", "export", "backup"):
        async with cluster.session.get(f"{cluster.urls[leader]}/v1/{path}", headers=view_headers) as response:
            assert response.status == 403
    origin = cluster.file.select_processes("origin")[0].name
    for method, path, body in (
        ("PUT", f"drains/node:{origin}", None),
        ("PUT", "drains/chicago", None),
        ("PUT", "topology", {"../sites.csv": ""}),
        ("PUT", "topology", {"sites.csv": "site\nchicago"}),
        ("PUT", "topology?dry_run=perhaps", {}),
        ("PUT", "events/final", {"channel": "channel-00001"}),
        ("DELETE", "events/unknown", None),
        ("GET", "bill?by=interval&interval_s=7", None),
        ("GET", "bill?month=1999-01", None),
    ):
        async with cluster.session.request(method, f"{cluster.urls[leader]}/v1/{path}", json=body) as response:
            assert response.status == 400, await response.text()

    for name in (leader, follower):
        cluster.signal_process(name, signal.SIGKILL)
    output = await create_operator(cluster).run_command("status", expected_status=1)
    assert "no planner leads" in output
    assert f"{leader} is unreachable" in output
