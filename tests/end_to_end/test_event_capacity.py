"""An event far in the future, behind a trunk that holds one of two channels."""

import asyncio

import pytest

from relaytree.client import Client, RequestError
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,far,5,1,1.8", "studio,hub,5,1,50", "hub,far,5,1,0.5"]
CHANNELS = ["film,origin,1000,25,1,1", "news,origin,1000,25,1,1"]
OPTIONS = ("--channel", "film", "--viewers", 1000, "--start", "2999-01-01T20:00Z", "--duration-s", 600)
EARLIER_OPTIONS = ("--channel", "news", "--viewers", 1000, "--start", "2999-01-01T10:00Z", "--duration-s", 600)
deployment = SmallNetwork(NODES, TRUNKS, CHANNELS).create_fixture()


async def test_event_added_during_a_drain_keeps_its_edges_and_then_their_capacity(deployment: Deployment) -> None:
    operator = deployment.operator
    await operator.run_command("drain", "trunk:studio/far")
    result = await operator.fetch_json("event", "add", "final", *OPTIONS, expected_status=1)
    assert list(result["refusals"]) == ["far-1"]
    await operator.run_command("undrain", "trunk:studio/far")
    assert (await operator.fetch_json("event", "list"))["events"][0]["edge_count"] == 2
    async with publish_at_rate(deployment, "news", 1000), Client(deployment.tokens.view) as client:
        await asyncio.sleep(1)
        with pytest.raises(RequestError, match="capacity"):
            async with client.subscribe(deployment.get_url("far-1"), "news"):
                pass
        await operator.run_command("event", "remove", "final")
        await asyncio.sleep(1)
        async with deployment.watch_without_gaps("far-1", "news"):
            pass


async def test_successive_events_are_not_confirmed_on_capacity_for_one(deployment: Deployment) -> None:
    operator = deployment.operator
    await operator.run_command("event", "add", "final", *OPTIONS)
    await operator.run_command("event", "add", "replay", *OPTIONS[:5], "2999-01-02T20:00Z", *OPTIONS[6:])
    result = await operator.fetch_json("event", "add", "earlier", *EARLIER_OPTIONS, expected_status=1)
    assert list(result["refusals"]) == ["far-1"]
    assert [event["edge_count"] for event in (await operator.fetch_json("event", "list"))["events"]] == [2, 2, 2]
    async with publish_at_rate(deployment, "news", 1000), Client(deployment.tokens.view) as client:
        with pytest.raises(RequestError, match="capacity"):
            async with client.subscribe(deployment.get_url("far-1"), "news"):
                pass
        for name in ("final", "replay"):
            await operator.run_command("event", "remove", name)
        await operator.run_command("event", "add", "earlier", *EARLIER_OPTIONS)
        async with deployment.watch_without_gaps("far-1", "news"):
            pass


async def test_repeated_event_stays_confirmed_beside_an_unconfirmed_one(deployment: Deployment) -> None:
    await deployment.operator.run_command("event", "add", "earlier", *EARLIER_OPTIONS)
    await deployment.operator.run_command("event", "add", "final", *OPTIONS, expected_status=1)
    await deployment.operator.run_command("event", "add", "earlier", *EARLIER_OPTIONS)
    await deployment.operator.run_command("event", "add", "final", *OPTIONS, expected_status=1)


async def test_apply_names_the_confirmed_edge_that_no_longer_fits_beside_a_viewer(deployment: Deployment) -> None:
    async def apply_capacity(capacity_mbps: float) -> list[tuple[str, str, str]]:
        trunks = [f"studio,far,5,1,{capacity_mbps}", *TRUNKS[1:]]
        directory = SmallNetwork(NODES, trunks, CHANNELS).write_scenario_files(deployment)
        preview = (await deployment.operator.fetch_json("apply", directory))["preview"]
        return [(each["event"], each["edge"], each["reason"]) for each in preview.get("refused_event_edges", [])]

    await apply_capacity(50)
    async with publish_at_rate(deployment, "news", 1000), deployment.watch_without_gaps("far-1", "news"):
        await deployment.operator.run_command("event", "add", "final", *OPTIONS)
        assert await apply_capacity(3) == []
        assert await apply_capacity(1.8) == [("final", "far-1", "capacity")]


async def test_commands_show_unconfirmed_edges_and_the_events_of_a_removed_channel(deployment: Deployment) -> None:
    """DF3."""

    async def fetch_unconfirmed_counts() -> dict[str, int]:
        events = (await operator.fetch_json("event", "list"))["events"]
        return {event["name"]: event["unconfirmed_edge_count"] for event in events}

    operator = deployment.operator
    await operator.run_command("event", "add", "final", *OPTIONS)
    result = await operator.fetch_json("event", "add", "earlier", *EARLIER_OPTIONS, expected_status=1)
    assert result["event"]["unconfirmed_edge_count"] == 1
    assert await fetch_unconfirmed_counts() == {"final": 0, "earlier": 1}
    directory = SmallNetwork(NODES, TRUNKS, CHANNELS[:1]).write_scenario_files(deployment)
    for options in (["--dry-run"], []):
        changes = (await operator.fetch_json("apply", directory, *options))["changes"]
        removals = [(each["kind"], each["name"]) for each in changes if each["action"] == "remove"]
        assert removals == [("channel", "news"), ("event", "earlier")]
    assert await fetch_unconfirmed_counts() == {"final": 0}


async def test_event_of_a_higher_priority_names_the_edge_whose_confirmation_it_takes(deployment: Deployment) -> None:
    """AD1."""
    operator, channels = deployment.operator, [f"{CHANNELS[0]},,1", f"{CHANNELS[1]},,0"]
    await operator.run_command("apply", SmallNetwork(NODES, TRUNKS, channels).write_scenario_files(deployment))
    await operator.run_command("event", "add", "talk", "--channel", "news", *OPTIONS[2:])
    result = await operator.fetch_json("event", "add", "final", *OPTIONS, expected_status=1)
    assert result["refusals"] == {}
    assert [(each["event"], each["edge"]) for each in result["preview"]["refused_event_edges"]] == [("talk", "far-1")]
    events = (await operator.fetch_json("event", "list"))["events"]
    assert {event["name"]: event["unconfirmed_edge_count"] for event in events} == {"talk": 1, "final": 0}
