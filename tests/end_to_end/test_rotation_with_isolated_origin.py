"""An origin that misses the rotation of the publish token (DC2)."""

import asyncio

import aiohttp
import pytest

from relaytree.client import Client, Frame, RequestError
from relaytree.runtime.config import load_tokens
from relaytree.testbed.cluster.launcher import start_cluster
from relaytree.testbed.emulator.network import NetworkFaults
from tests.support.operator import Operator
from tests.support.recorded_load import create_topology


async def generate_frames():
    while True:
        yield Frame(bytes(200), is_keyframe=True)
        await asyncio.sleep(0.04)


async def test_heal_ends_only_the_publisher_that_began_after_the_overlap(tmp_path) -> None:
    topology = create_topology({"a": 1}, [("cloud", "a", 5, 0.5)], channel_count=2)
    old_channel, new_channel = (channel.name for channel in topology.channels)
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        Client(cluster.tokens["publish"]) as client,
    ):
        url = cluster.urls["origin"]
        old_publisher = asyncio.create_task(client.publish(url, old_channel, generate_frames()))
        await asyncio.sleep(5)
        await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset(["origin"]),)))
        operator = Operator("--state-directory", cluster.state.path)
        await operator.run_command("token", "rotate", "publish", "--overlap-s", 1)
        await asyncio.sleep(2)
        new_publisher = asyncio.create_task(client.publish(url, new_channel, generate_frames()))
        token = load_tokens(cluster.state.config_directory).publish
        async with aiohttp.request("PUT", f"{url}/v1/channels/{new_channel}/frames?token={token}") as response:
            status_of_valid_token = response.status
        await asyncio.sleep(1)
        await cluster.set_network_faults(NetworkFaults())
        with pytest.raises(RequestError, match="401 unauthorized"):
            await asyncio.wait_for(new_publisher, 10)
        await asyncio.sleep(1)
        assert status_of_valid_token == 503 and not old_publisher.done()
        old_publisher.cancel()


@pytest.mark.parametrize("heal_delay_s", [0, 2], ids=["during_the_overlap", "after_the_overlap"])
async def test_heal_keeps_a_publisher_that_began_in_the_isolation_before_the_rotation(tmp_path, heal_delay_s) -> None:
    topology = create_topology({"a": 1}, [("cloud", "a", 5, 0.5)], channel_count=1)
    async with start_cluster(topology, tmp_path / "cluster") as cluster, Client(cluster.tokens["publish"]) as client:
        await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset(["origin"]),)))
        task = asyncio.create_task(client.publish(cluster.urls["origin"], topology.channels[0].name, generate_frames()))
        await asyncio.sleep(2)
        operator = Operator("--state-directory", cluster.state.path)
        await operator.run_command("token", "rotate", "publish", "--overlap-s", 1)
        await asyncio.sleep(heal_delay_s)
        await cluster.set_network_faults(NetworkFaults())
        await asyncio.wait([task], timeout=5)
        assert task.cancel(), task.exception()


async def test_heal_ends_a_publisher_whose_token_was_revoked_in_the_isolation(tmp_path) -> None:
    topology = create_topology({"a": 1}, [("cloud", "a", 5, 0.5)], channel_count=1)
    async with start_cluster(topology, tmp_path / "cluster") as cluster, Client(cluster.tokens["publish"]) as client:
        task = asyncio.create_task(client.publish(cluster.urls["origin"], topology.channels[0].name, generate_frames()))
        await asyncio.sleep(2)
        await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset(["origin"]),)))
        operator = Operator("--state-directory", cluster.state.path)
        for overlap_s in (0, 3600):
            await operator.run_command("token", "rotate", "publish", "--overlap-s", overlap_s)
        assert not task.done()
        await cluster.set_network_faults(NetworkFaults())
        with pytest.raises(RequestError, match="401 unauthorized"):
            await asyncio.wait_for(task, 10)
