"""What each release stored opens whole. `create_files.py` wrote the archives."""

import contextlib
import json
import shutil
import tarfile
import time
from pathlib import Path

import pytest

from relaytree.client import Client
from relaytree.model.scenario_files import read_scenario
from relaytree.planning.steiner.lower_bound import compute_average_lower_bound
from tests.support.cluster import run_command
from tests.support.operator import Deployment, publish_frames
from tests.support.waiting import wait_until

# For the first two archives, whose expected.json omits these.
DEFAULT_EXPECTATIONS = {"nodes": ["origin", "hub-1", "hub-2", "far-1"], "drains": {"drained_nodes": ["hub-1"]}}


@pytest.fixture(params=["version-1", "version-2", "version-3"])
def expected(request: pytest.FixtureRequest, tmp_path: Path) -> dict:
    """Extract the files into `tmp_path`, and return what the release read from them."""
    with tarfile.open(Path(__file__).with_name(f"{request.param}.tar.xz")) as archive:
        archive.extractall(tmp_path)
    expected = DEFAULT_EXPECTATIONS | json.loads((tmp_path / "expected.json").read_text())
    if "previous_publish_token" in expected and time.time() > expected["credentials"][-1]["expiry_time_s"]:
        del expected["previous_publish_token"], expected["credentials"][-1]  # An overlap lasts a year at most.
    return expected


@pytest.mark.parametrize("grouping", ["link", "trunk", "channel", "interval"])
def test_backup_gives_the_same_bill(expected: dict, tmp_path: Path, grouping: str) -> None:
    result = run_command("bill", "--by", grouping, "--backup", tmp_path / "backup", "--json")
    assert result.returncode == 0, result.stderr
    bill, expected_bill = json.loads(result.stdout), expected["bills"][grouping]
    assert (bill["epoch"], bill["total"]) == (expected_bill["epoch"], pytest.approx(expected_bill["total"]))
    for row, expected_row in zip(bill["rows"], expected_bill["rows"], strict=True):
        assert {key: row[key] for key in expected_row} == pytest.approx(expected_row)


def test_run_history_gives_the_same_report(expected: dict, tmp_path: Path) -> None:
    report_path = tmp_path / "run" / "report.json"
    expected_report = json.loads(report_path.read_text())
    report_path.unlink()
    result = run_command("verify", report_path.parent)
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads(report_path.read_text())
    # The releases' bound includes the demand that was refused.
    assert report["lower_bound"] == pytest.approx(expected_report["lower_bound"], rel=1e-3)
    scenario = read_scenario(report_path.parent / "scenario")
    report["lower_bound"] = compute_average_lower_bound(scenario, report["duration_s"])
    for key in ("bill", "lower_bound", "request_count", "epoch_count", "frame_count", "worst_p99_delay_ms"):
        assert report[key] == pytest.approx(expected_report[key]), key


async def test_cluster_continues_from_its_epoch_logs_and_from_its_backup(expected: dict, tmp_path: Path) -> None:
    async def assert_service(deployment: Deployment) -> None:
        for name in (*deployment.planners, "frontend-1", *expected["nodes"]):
            deployment.start_process(name)
        serving_nodes = set(expected["nodes"]).difference(expected["drains"]["drained_nodes"])
        await deployment.wait_until_ready(*deployment.planners, *serving_nodes)
        status = await deployment.operator.fetch_json("status")
        assert {key: status[key] for key in expected["drains"]} == expected["drains"]
        (event,) = (await deployment.operator.fetch_json("event", "list"))["events"]
        assert event["name"] == "final"
        if "credentials" in expected:
            assert (await deployment.operator.fetch_json("token", "list"))["credentials"] == expected["credentials"]
        record = await deployment.fetch_document(status["leader"], f"/v1/epochs/{expected['backup']['epoch']}")
        assert record["epoch_hash"] == expected["backup"]["epoch_hash"]
        # In version 3, the previous token overlaps the current one, and `origin` is the successor of a handover.
        client = Client(expected.get("previous_publish_token", deployment.tokens.publish), deployment.ssl_context)
        async with publish_frames(client, deployment.get_url("origin"), "news"):
            await wait_until(lambda: has_publisher(deployment), 60)
            async with deployment.watch_without_gaps("far-1", "news"):
                assert not list((tmp_path / "data").rglob("*.damaged"))
            # A viewer may resume after any sequence number that the release has used.
            status = await deployment.fetch_document("origin", "/v1/status")
            assert status["publishers"]["news"]["last_sequence"] > (expected["backup"]["epoch"] + 100) << 32

    async def has_publisher(deployment: Deployment) -> bool:
        return (await deployment.fetch_document("origin", "/v1/status"))["publishers"].get("news", {}).get("is_active")

    with contextlib.closing(Deployment(tmp_path)) as deployment:
        deployment.host = expected["host"]
        await deployment.operator.run_command("renew")  # The stored certificates are valid for a limited period.
        deployment.load_configuration()
        await assert_service(deployment)
        deployment.close()
        shutil.rmtree(tmp_path / "data")
        data_directory = deployment.get_data_directory("planner-1")
        await deployment.operator.run_command("restore", tmp_path / "backup", "--data-directory", data_directory)
        await assert_service(deployment)
