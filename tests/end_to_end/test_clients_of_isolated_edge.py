"""`follow_channel` with a list of edges, of which one is cut off from the cluster but still reachable by viewers."""

import asyncio
import signal
import time
from contextlib import aclosing

import aiohttp
import pytest

from relaytree.client import Client, decode_gap
from relaytree.model.records import RecordKind
from relaytree.runtime.config import load_tokens
from relaytree.testbed.emulator.network import NetworkFaults
from tests.end_to_end.test_viewer_api import run_publisher
from tests.support.operator import Operator

METRO_EDGES = [f"chicago-{number:03d}" for number in range(1, 5)]


@pytest.mark.parametrize("home_edge_index", [1, 2])
async def test_redirected_client_does_not_resume_at_the_edge_that_failed(cluster, home_edge_index) -> None:
    channel, names = cluster.topology.channels[0], {url: name for name, url in cluster.urls.items()}
    async with run_publisher(cluster, channel), Client(cluster.tokens["view"]) as client:
        await asyncio.sleep(0.5)
        async with client.subscribe(cluster.urls[METRO_EDGES[0]], channel.name, is_steered=True) as subscription:
            home_edge = names[subscription.edge_url]
        urls = [cluster.urls[edge] for edge in METRO_EDGES if edge != home_edge]
        urls.insert(home_edge_index, cluster.urls[home_edge])
        async with aclosing(client.follow_channel(urls, channel.name, is_steered=True)) as stream, asyncio.timeout(30):
            records = [await anext(stream) for _ in range(round(4 * channel.fps))]
            assert (await cluster.fetch_status(home_edge, 5))["subscription_count"] == 1
            await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset([home_edge]),)))
            fault_time_s, arrival_times_s = time.time(), []
            while records[-1].origin_time_us / 1e6 < fault_time_s + 1:
                records.append(await anext(stream))
                arrival_times_s.append(time.time() - fault_time_s)
    gaps = [record for record in records if record.kind == RecordKind.GAP]
    lost_frame_count = sum(decode_gap(gap).last_sequence - gap.sequence + 1 for gap in gaps)
    assert lost_frame_count == 0, f"the stream continued {arrival_times_s[-1]:.1f} s after the fault"


@pytest.mark.parametrize("is_rotated", [True, False])
async def test_isolated_edge_does_not_reject_the_current_token(cluster, tmp_path, is_rotated) -> None:
    channel, urls = cluster.topology.channels[0], [cluster.urls[edge] for edge in METRO_EDGES]
    async with run_publisher(cluster, channel):
        await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset(METRO_EDGES[:1]),)))
        await asyncio.sleep(3)
        if is_rotated:
            operator = Operator("--state-directory", tmp_path / "cluster")
            await operator.run_command("token", "rotate", "view", "--overlap-s", 3600)
        await asyncio.sleep(3)
        async with (
            Client(load_tokens(cluster.state.config_directory).view) as client,
            aclosing(client.follow_channel(urls, channel.name, is_steered=True)) as stream,
        ):
            assert (await asyncio.wait_for(anext(stream), 10)).kind == RecordKind.FRAME


async def test_isolated_edge_answers_an_unknown_token_with_503(cluster) -> None:
    url = f"{cluster.urls[METRO_EDGES[0]]}/v1/channels/{cluster.topology.channels[0].name}/frames?token=unknown"

    async def fetch_status(method: str) -> int:
        async with aiohttp.request(method, url) as response:
            return response.status

    assert [await fetch_status(method) for method in ("GET", "HEAD")] == [401, 401]
    await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset(METRO_EDGES[:1]),)))
    await asyncio.sleep(2)
    assert [await fetch_status(method) for method in ("GET", "HEAD")] == [503, 503]


async def test_paused_edge_does_not_reject_a_token_that_was_added_during_its_pause(cluster) -> None:
    url = f"{cluster.urls[METRO_EDGES[0]]}/v1/channels/{cluster.topology.channels[0].name}/frames"
    cluster.signal_process(METRO_EDGES[0], signal.SIGSTOP)
    await Operator("--state-directory", cluster.state.path).run_command("token", "rotate", "view")
    asyncio.get_running_loop().call_later(3, cluster.signal_process, METRO_EDGES[0], signal.SIGCONT)
    async with aiohttp.request("GET", f"{url}?token={load_tokens(cluster.state.config_directory).view}") as response:
        assert response.status == 503  # The channel has no publisher.
    await asyncio.sleep(4)
    async with aiohttp.request("GET", f"{url}?token=unknown") as response:
        assert response.status == 401
