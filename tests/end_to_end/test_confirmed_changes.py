"""What `apply` and `event add` confirm takes effect."""

import asyncio
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509

from relaytree.client import Client
from relaytree.model.records import RecordKind
from tests.end_to_end.test_deployment import deployment, edit_file  # noqa: F401
from tests.support.operator import Deployment
from tests.support.waiting import wait_until

# ruff: noqa: F811


async def test_event_is_scheduled_only_where_it_fits_beside_future_events(deployment: Deployment, tmp_path) -> None:
    edit_file(tmp_path / "scenario/channels.csv", "news,origin,200", "news,origin,1200")
    edit_file(tmp_path / "scenario/channels.csv", "film,origin,5000", "film,origin,1200")
    await deployment.operator.run_command("apply", tmp_path / "scenario")

    async def add_event(name: str, channel: str, delay_hours: float, expected_status: int) -> list[str]:
        start = (datetime.now(UTC) + timedelta(hours=delay_hours)).isoformat()
        options = "--channel", channel, "--viewers", 10, "--start", start, "--duration-s", 3600
        result = await deployment.operator.fetch_json("event", "add", name, *options, expected_status=expected_status)
        return list(result["refusals"])

    assert await add_event("first", "news", 1, 0) == []
    assert await add_event("overlapping", "film", 1.5, 1) == ["far-1"]
    assert await add_event("later", "film", 2.1, 1) == ["far-1"]  # The viewers of "first" may stay.
    events = (await deployment.operator.fetch_json("event", "list"))["events"]
    assert [event["edge_count"] for event in events] == [3, 2, 3]


async def test_repeated_event_keeps_its_confirmed_edges(deployment: Deployment, tmp_path: Path) -> None:
    edit_file(tmp_path / "scenario/channels.csv", "news,origin,200", "news,origin,1200")
    edit_file(tmp_path / "scenario/channels.csv", "film,origin,5000", "film,origin,1200")
    await deployment.operator.run_command("apply", tmp_path / "scenario")
    start = (datetime.now(UTC) + timedelta(hours=1)).isoformat()

    async def count_saved_edges(duration_s: int, expected_status: int) -> int:
        options = "--channel", "film", "--viewers", 10, "--start", start, "--duration-s", duration_s
        await deployment.operator.run_command("event", "add", "final", *options, expected_status=expected_status)
        return (await deployment.operator.fetch_json("event", "list"))["events"][0]["edge_count"]

    assert await count_saved_edges(3600, expected_status=0) == 3
    edit_file(tmp_path / "scenario/channels.csv", "film,origin,1200", "film,origin,5000")  # No join can refuse an edge.
    await deployment.operator.run_command("apply", tmp_path / "scenario")
    assert await count_saved_edges(3600, expected_status=1) == 3
    assert await count_saved_edges(7200, expected_status=1) == 2


async def test_node_restarts_with_its_applied_address_and_url(deployment: Deployment, tmp_path: Path) -> None:
    path = tmp_path / "scenario/nodes.csv"
    path.write_text(path.read_text().replace("\n", ",\n").replace("address,", "address,http_url"))
    edit_file(path, ":9000,", ":9020,https://origin.test")
    assert "restart it" in await deployment.operator.run_command("apply", path.parent)
    identity_path = deployment.config_directory / "processes/origin/identity.pem"
    extensions = x509.load_pem_x509_certificate(identity_path.read_bytes()).extensions
    assert x509.DNSName("origin.test") in extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert (await deployment.operator.fetch_json("apply", path.parent))["issued_identities"] == {}
    deployment.kill_process("origin")
    deployment.start_process("origin")
    await deployment.wait_until_ready("origin")

    async def has_child_connection() -> bool:
        return any(link["is_connected"] for link in (await deployment.fetch_document("origin", "/v1/status"))["links"])

    await wait_until(has_child_connection, 30)


async def test_removed_edge_ends_its_streams_and_releases_its_trunk(deployment: Deployment, tmp_path: Path) -> None:
    edit_file(tmp_path / "scenario/nodes.csv", f"far-1,far,edge,100,{deployment.host}:9003\n", "")
    edit_file(tmp_path / "scenario/trunks.csv", "hub,far,5,1,2\n", "")
    async with (
        deployment.publish_frames("origin", "news"),
        deployment.watch_without_gaps("hub-1", "news"),
        Client(deployment.tokens.view, deployment.ssl_context) as client,
        client.subscribe(deployment.get_url("far-1"), "news") as subscription,
    ):
        assert (await deployment.operator.fetch_json("apply", tmp_path / "scenario"))["unreleased_resources"] == []
        async with asyncio.timeout(10):
            records = [record async for record in subscription]
        assert records[-1].kind == RecordKind.END and b"not in the topology" in records[-1].payload


@pytest.mark.parametrize("bitrate_kbps", [200, 1200])
async def test_child_leaves_a_removed_relay(deployment: Deployment, tmp_path: Path, bitrate_kbps: int) -> None:
    edit_file(tmp_path / "scenario/channels.csv", "news,origin,200", f"news,origin,{bitrate_kbps}")
    await deployment.operator.run_command("apply", tmp_path / "scenario")

    async def fetch_parents() -> list[str]:
        return (await deployment.fetch_document("far-1", "/v1/status"))["channels"]["news"]["parents"]

    async def has_left_relay() -> bool:
        return relay not in await fetch_parents()

    async with deployment.publish_frames("origin", "news"), deployment.watch_without_gaps("far-1", "news"):
        relay, path = (await fetch_parents())[0], tmp_path / "scenario/nodes.csv"
        path.write_text("".join(line for line in path.read_text().splitlines(True) if not line.startswith(f"{relay},")))
        await deployment.operator.run_command("apply", path.parent)
        await wait_until(has_left_relay, 10)
