"""`status` and `explain` when an edge's own capacity refuses viewers (CC4)."""

import pytest

from relaytree.client import Client, RequestError
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate, record_stream
from tests.support.waiting import wait_until

CHANNELS = ["news,origin,500,25,1,1", "sport,origin,500,25,1,1", "radio,origin,50,25,1,1"]
NETWORK = SmallNetwork(["origin,studio,origin,100", "far-1,far,edge,100"], ["studio,far,5,1,50"], CHANNELS)
deployment = NETWORK.create_fixture()


async def test_status_and_explanation_show_the_refusals_of_a_full_edge(deployment: Deployment) -> None:
    async def has_status(state: str, problems: dict[str, list[str]]) -> bool:
        status = await operator.fetch_json("status")
        return (status["state"], {each["kind"]: each["names"] for each in status["problems"]}) == (state, problems)

    async def is_refusal_shown() -> bool:
        with pytest.raises(RequestError, match="viewer_egress_mbps"):
            async with Client(deployment.tokens.view) as client, client.subscribe(deployment.get_url("far-1"), "news"):
                pass
        return await has_status("impaired", {"full_edges": ["far-1"]})

    async def fetch_refusal(channel: str) -> dict | None:
        return (await operator.fetch_json("explain", channel, "far-1"))["refusal"]

    operator, path = deployment.operator, NETWORK.write_scenario_files(deployment) / "nodes.csv"
    header, origin, edge = path.read_text().splitlines()
    path.write_text(f"{header},viewer_egress_mbps\n{origin},\n{edge},0.9\n")
    await operator.run_command("apply", path.parent)
    async with publish_at_rate(deployment, "news", 500), record_stream(deployment, "news"):
        assert "viewer_egress_mbps" in (await wait_until(lambda: fetch_refusal("sport"), 30))["message"]
        assert (await fetch_refusal("news"), await fetch_refusal("radio")) == (None, None)
        await wait_until(is_refusal_shown, 30)
        await wait_until(lambda: has_status("healthy", {}), 30)


async def test_explanation_refuses_a_channel_that_is_larger_than_those_of_the_viewers(deployment: Deployment) -> None:
    """DD4."""

    async def fetch_refusal() -> dict | None:
        return (await deployment.operator.fetch_json("explain", "sport", "far-1"))["refusal"]

    path = NETWORK.write_scenario_files(deployment) / "nodes.csv"
    rows = zip(path.read_text().splitlines(), ["viewer_egress_mbps", "", "0.3"], strict=True)
    path.write_text("".join(f"{row},{cell}\n" for row, cell in rows))
    await deployment.operator.run_command("apply", path.parent)
    async with publish_at_rate(deployment, "radio", 50), record_stream(deployment, "radio"):
        assert "viewer_egress_mbps" in (await wait_until(fetch_refusal, 30))["message"]
