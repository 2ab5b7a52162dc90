"""Changing, repairing and restoring a cluster that was deployed with `init`, `planner`, `frontend` and `node`."""

import contextlib
import csv
import json
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from tests.support.operator import Deployment
from tests.support.waiting import wait_until

NODES = ("origin", "hub-1", "hub-2", "far-1")
MARKUP_CHANNEL = "=1+1 [bold]x[/bold]"


def write_scenario_files(directory: Path, host: str) -> None:
    addresses = [f"{host}:{9000 + index}" for index in range(len(NODES))]
    files = {
        "sites": ["site,local_delay_ms,local_price_per_mbps", "studio,1,0.01", "hub,1,0.01", "far,1,0.01"],
        "nodes": [
            "node,site,role,egress_mbps,address",
            f"origin,studio,origin,100,{addresses[0]}",
            f"hub-1,hub,edge,100,{addresses[1]}",
            f"hub-2,hub,edge,100,{addresses[2]}",
            f"far-1,far,edge,100,{addresses[3]}",
        ],
        "trunks": [
            "source_site,target_site,delay_ms,price_per_mbps,capacity_mbps",
            "studio,hub,5,1,50",
            "hub,far,5,1,2",
        ],
        "channels": [
            "channel,origin,bitrate_kbps,fps,keyframe_interval_s,keyframe_ratio",
            "news,origin,200,25,1,2",
            "film,origin,5000,25,1,2",
        ],
    }
    directory.mkdir()
    for name, lines in files.items():
        (directory / f"{name}.csv").write_text("\n".join(lines) + "\n")


def edit_file(path: Path, old_text: str, new_text: str) -> None:
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


@pytest.fixture
async def deployment(tmp_path: Path) -> AsyncIterator[Deployment]:
    """A cluster with TLS on data links and HTTP, whose channel `news` is live."""
    with contextlib.closing(Deployment(tmp_path)) as deployment:
        write_scenario_files(tmp_path / "scenario", deployment.host)
        frontend = f"--frontend={deployment.host}:7200"
        await deployment.initialize(tmp_path / "scenario", frontend, "--data-tls", "--http-tls")
        for name in deployment.planners:
            deployment.start_process(name, "--first-start")
        for name in ("frontend-1", *NODES):
            deployment.start_process(name)
        await deployment.wait_until_ready(*deployment.planners, *NODES)
        yield deployment


async def test_apply_adds_and_removes_while_viewers_watch(deployment: Deployment, tmp_path: Path) -> None:
    operator, scenario = deployment.operator, tmp_path / "scenario"
    async with deployment.publish_frames("origin", "news"), deployment.watch_without_gaps("far-1", "news"):
        assert (await operator.fetch_json("apply", scenario))["changes"] == []
        edit_file(scenario / "trunks.csv", "studio,hub,5,1,", "studio,hub,5,3,")
        result = await operator.fetch_json("apply", scenario, "--dry-run")
        before, after = (result["preview"][key]["bill"] for key in ("before", "after"))
        assert (result["epoch"], after["origin"]) == (None, pytest.approx(3 * before["origin"], rel=0.2))

        # The relay that feeds the viewer is removed in the same epoch.
        relay = (await operator.fetch_json("explain", "news", "far-1"))["path"][-1]["source"]
        relay_line = next(line for line in (scenario / "nodes.csv").read_text().splitlines() if line.startswith(relay))
        edit_file(scenario / "nodes.csv", relay_line, f"far-2,far,edge,100,{deployment.host}:9010")
        edit_file(scenario / "channels.csv", "film,origin,5000", f"{MARKUP_CHANNEL},origin,200")
        result = await operator.fetch_json("apply", scenario)
        assert {(change["action"], change["name"]) for change in result["changes"]} == {
            *(("add", "far-2"), ("add", MARKUP_CHANNEL), ("remove", relay), ("remove", "film")),
            ("change", "studio/hub"),
        }
        assert list(result["issued_identities"]) == ["far-2"]
        deployment.start_process("far-2")
        await deployment.wait_until_ready("far-2")

        async def has_left_relay() -> bool:
            return relay not in (await deployment.fetch_document("far-1", "/v1/status"))["channels"]["news"]["parents"]

        await wait_until(has_left_relay)
        deployment.kill_process(relay)
        async with (
            deployment.publish_frames("origin", MARKUP_CHANNEL),
            deployment.watch_without_gaps("far-2", MARKUP_CHANNEL),
        ):
            assert MARKUP_CHANNEL in await operator.run_command("bill", "--by", "channel")
            rows = csv.DictReader((await operator.run_command("bill", "--by", "channel", "--csv")).splitlines())
            assert f"'{MARKUP_CHANNEL}" in [row["channel"] for row in rows]

        edit_file(scenario / "nodes.csv", "far-2,far,", "far-2,hub,")
        assert "cannot change" in await operator.run_command("apply", scenario, expected_status=2)


async def test_event_is_reserved_and_what_cannot_be_served_is_explained(deployment: Deployment) -> None:
    operator, period = deployment.operator, ("--viewers", 1000, "--start", "now", "--duration-s", 600)
    result = await operator.fetch_json("event", "add", "final", "--channel", "film", *period, expected_status=1)
    assert list(result["refusals"]) == ["far-1"]
    assert "trunk hub/far" in result["refusals"]["far-1"]["message"]
    assert [event["name"] for event in (await operator.fetch_json("event", "list"))["events"]] == ["final"]

    async def is_reserved_for_both_edges() -> bool:
        statuses = [await deployment.fetch_document(name, "/v1/status") for name in NODES]
        targets = {link["target"] for status in statuses for link in status["links"] if link["reserved_mbps"] >= 5}
        return targets == {"hub-1", "hub-2"}

    await wait_until(is_reserved_for_both_edges)
    refusal = (await operator.fetch_json("explain", "film", "far-1"))["refusal"]
    assert refusal["reason"] == "capacity"
    assert refusal["required"] > 5 > 2 >= refusal["available"]

    estimate = await operator.fetch_json("explain", "news", "far-1")
    assert (estimate["is_estimate"], estimate["path"][-1]["target"]) == (True, "far-1")
    await operator.run_command("event", "remove", "final")
    assert "0 of 2 edges" in await operator.run_command(
        "event", "add", "a/b", "--channel", "film", "--site", "hub", "--dry-run", *period
    )
    assert (await operator.fetch_json("event", "list"))["events"] == []
    assert "no alternative" in await operator.run_command("drain", "trunk:far/hub", expected_status=1)


async def test_planner_is_replaced_and_the_log_is_restored_without_reusing_an_epoch(
    deployment: Deployment, tmp_path: Path
) -> None:
    operator = deployment.operator
    async with deployment.publish_frames("origin", "news"), deployment.watch_without_gaps("far-1", "news"):
        leader = (await operator.fetch_json("status"))["leader"]
        deployment.kill_process(leader)
        shutil.rmtree(deployment.get_data_directory(leader))
        await operator.run_command("replace", leader, "--address", f"{deployment.host}:7050")
        deployment.start_process(leader)
        await deployment.wait_until_ready(leader)
        assert (await operator.fetch_json("status"))["healthy_replica_count"] == 3

        await operator.run_command("drain", "node:hub-1")
        backup = await operator.fetch_json("backup", tmp_path / "backup")
        lost_epoch = (await operator.fetch_json("undrain", "node:hub-1"))["epoch"]
        assert lost_epoch > backup["epoch"]
        for name in deployment.planners:
            deployment.kill_process(name)
        data_directory = deployment.get_data_directory("planner-2")
        restore = ("restore", tmp_path / "backup", "--data-directory", data_directory)
        assert "already holds" in await operator.run_command(*restore, expected_status=2)
        restart = ("planner", "planner-2", "--data-directory", data_directory, "--first-start")
        assert "without --first-start" in await operator.run_command(*restart, expected_status=2)
        shutil.rmtree(data_directory.parent)
        await operator.run_command(*restore)
        for name in deployment.planners:
            deployment.start_process(name)
        await deployment.wait_until_ready(*deployment.planners)

        status = await operator.fetch_json("status")
        assert status["drained_nodes"] == ["hub-1"]
        assert await deployment.fetch_document(status["leader"], f"/v1/epochs/{lost_epoch}") is None
        record = await deployment.fetch_document(status["leader"], f"/v1/epochs/{backup['epoch']}")
        assert record["epoch_hash"] == backup["epoch_hash"]

        async def has_adopted_restored_epoch() -> bool:
            return (await deployment.fetch_document("far-1", "/v1/status"))["epoch"] >= status["saved_epoch"]

        assert status["saved_epoch"] > lost_epoch + 1000
        await wait_until(has_adopted_restored_epoch)


async def test_load_trusts_the_certificate_authority_of_the_cluster(deployment: Deployment, tmp_path: Path) -> None:
    (tmp_path / "scenario" / "demand.csv").write_text("time_s,channel,edge,viewers\n0,news,far-1,1\n")
    options = [f"--node={name}={deployment.get_url(name)}" for name in NODES]
    options += ["--start-time", time.time() + 10, "--duration", 1, "--warm-up", 1, "--channel-share", 0.5]
    await deployment.operator.run_command(
        "load", tmp_path / "scenario", "--output-directory", tmp_path / "run", *options
    )
    (history_path,) = (tmp_path / "run" / "load").glob("*-viewers-0.json")
    assert [request.get("status") for request in json.loads(history_path.read_text())["requests"]] == [200]
