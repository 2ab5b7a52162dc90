"""`status` and `explain` when an edge refuses viewers with `connection_limit` (DF4)."""

import contextlib

import pytest

from relaytree.client import Client, RequestError
from tests.support import operator as operator_module
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork, publish_at_rate
from tests.support.waiting import wait_until

CHANNELS = ["news,origin,50,25,1,1", "sport,origin,50,25,1,1"]
NETWORK = SmallNetwork(["origin,studio,origin,100", "far-1,far,edge,100"], ["studio,far,5,1,50"], CHANNELS)
deployment = NETWORK.create_fixture()
MAX_CONNECTION_COUNT, DESCRIPTOR_LIMIT = 8, 520


async def test_status_and_explanation_show_the_connection_limit(deployment: Deployment, monkeypatch) -> None:
    async def has_problems(expected: dict[str, list[str]]) -> bool:
        status = await deployment.operator.fetch_json("status")
        return {each["kind"]: each["names"] for each in status["problems"]} == expected

    async def is_refusal_shown() -> bool:
        with pytest.raises(RequestError, match="503 connection_limit"):
            async with client.subscribe(deployment.get_url("far-1"), "news"):
                pass
        return await has_problems({"full_edges": ["far-1"]})

    command = ["sh", "-c", f'ulimit -n {DESCRIPTOR_LIMIT} && exec "$@"', "sh", *operator_module.RELAYTREE_COMMAND]
    monkeypatch.setattr(operator_module, "RELAYTREE_COMMAND", command)
    deployment.kill_process("far-1")
    deployment.start_process("far-1")
    await deployment.wait_until_ready("far-1")
    async with publish_at_rate(deployment, "news", 50), Client(deployment.tokens.view) as client:
        async with contextlib.AsyncExitStack() as streams:
            for _ in range(MAX_CONNECTION_COUNT):
                await streams.enter_async_context(client.subscribe(deployment.get_url("far-1"), "news"))
            await wait_until(is_refusal_shown, 20)
            explanation = await deployment.operator.fetch_json("explain", "sport", "far-1")
            assert explanation["refusal"]["reason"] == "connection_limit"
        await wait_until(lambda: has_problems({}), 20)
