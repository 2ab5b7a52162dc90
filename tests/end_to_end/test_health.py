"""What `status`, the metrics and the log tell an operator about faults and changes."""

import asyncio
import contextlib
import json
import signal

from msgspec.structs import replace

from relaytree.client import Client
from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.records import RecordKind
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.faults.injector import FaultInjector
from relaytree.testbed.faults.targets import find_planner
from tests.support.operator import Operator, publish_frames
from tests.support.waiting import wait_until

EDGE = "houston-002"


async def wait_for_problems(cluster: LocalCluster, leader: str, state: str, *kinds: str) -> dict[str, dict]:
    status = {}

    async def has_problems() -> bool:
        async with cluster.session.get(f"{cluster.urls[leader]}/v1/cluster") as response:
            status.update(await response.json())
        return {problem["kind"] for problem in status["problems"]} == set(kinds)

    await wait_until(has_problems, 20)
    assert status["state"] == state
    return {problem["kind"]: problem for problem in status["problems"]}


async def fetch_text(cluster: LocalCluster, name: str, path: str) -> str:
    async with cluster.session.get(cluster.urls[name] + path) as response:
        return await response.text()


def publish_first_channel(cluster: LocalCluster):
    channel = cluster.topology.channels[0]
    url = cluster.urls[cluster.topology.nodes[channel.origin].name]
    return publish_frames(Client(cluster.tokens["publish"]), url, channel.name)


async def test_each_fault_changes_the_state_and_is_named(cluster):
    leader, follower = await find_planner(cluster, "leader"), await find_planner(cluster, "follower")
    operator, channel = Operator("--state-directory", cluster.state.path), cluster.topology.channels[0].name
    async with Client(cluster.tokens["view"]) as viewer, contextlib.AsyncExitStack() as stack:
        async with publish_first_channel(cluster):
            await stack.enter_async_context(viewer.subscribe(cluster.urls[EDGE], channel, viewer_count=70))
            await wait_for_problems(cluster, leader, "healthy")
            assert (await operator.fetch_json("explain", channel, EDGE))["has_publisher"]
        problem = (await wait_for_problems(cluster, leader, "impaired", "no_publisher"))["no_publisher"]
        assert (problem["names"], problem["viewer_count"]) == ([channel], 70)
        assert "no publisher" in await operator.run_command("explain", channel, EDGE)
        assert f"without a publisher: {channel}" in await operator.run_command("status")
        assert 'problems{kind="no_publisher"} 1.0' in await fetch_text(cluster, leader, "/metrics")

        await stack.enter_async_context(publish_first_channel(cluster))
        cluster.signal_process(EDGE, signal.SIGKILL)
        await FaultInjector(cluster).apply_fault("isolate", "planner:follower", [follower])
        problems = await wait_for_problems(cluster, leader, "degraded", "lost_nodes", "replica_down")
        assert (problems["lost_nodes"]["names"], problems["lost_nodes"]["viewer_count"]) == ([EDGE], 70)
        assert problems["replica_down"]["names"] == [follower]
        assert "State: unknown" in await fetch_text(cluster, follower, "/dashboard/panels")

        for frontend in cluster.file.select_processes("frontend"):
            cluster.signal_process(frontend.name, signal.SIGKILL)
        await wait_for_problems(cluster, leader, "unknown", "no_nodes", "frontend_down", "lost_nodes", "replica_down")


async def test_removed_trunks_end_the_previewed_viewers_and_each_change_is_logged(cluster, scenario, tmp_path):
    operator, topology = Operator("--state-directory", cluster.state.path), scenario.topology
    await operator.run_command("drain", f"node:{EDGE}")
    await wait_until(lambda: is_draining(cluster))
    assert json.loads(await fetch_text(cluster, EDGE, "/readyz"))["reason"] == "draining"
    await operator.run_command("drain", "node:unknown", expected_status=2)

    site = next(node.site for node in topology.nodes if node.name == EDGE)
    trunks = tuple(trunk for trunk in topology.trunks if trunk.target_site != site)
    write_scenario(Scenario(replace(topology, trunks=trunks), scenario.demand), tmp_path / "changed")
    async with (
        publish_first_channel(cluster),
        Client(cluster.tokens["view"]) as viewer,
        viewer.subscribe(cluster.urls[EDGE], topology.channels[0].name, viewer_count=70) as subscription,
    ):
        await asyncio.sleep(1.5 * REPORT_INTERVAL_S)
        result = await operator.fetch_json("apply", tmp_path / "changed")
        assert [(pair["edge"], pair["viewer_count"]) for pair in result["preview"]["ended_pairs"]] == [(EDGE, 70)]
        async with asyncio.timeout(5):
            *_, record = [record async for record in subscription]
    assert (record.kind, json.loads(record.payload)["reason"]) == (RecordKind.END, "unreachable")

    lines = [
        line
        for planner in cluster.file.select_processes("planner")
        for line in cluster.state.get_log_path(planner.name).read_text().splitlines()
    ]
    changes = [record for record in map(json.loads, lines) if record["event"] == "operator_change"]
    assert [
        (change["path"], change["result"]) for change in sorted(changes, key=lambda change: change["timestamp"])
    ] == [
        (f"/v1/drains/node:{EDGE}", "saved"),
        ("/v1/drains/node:unknown", "rejected"),
        ("/v1/topology", "saved"),
    ]


async def is_draining(cluster: LocalCluster) -> bool:
    return (await cluster.fetch_status(EDGE))["is_draining"]
