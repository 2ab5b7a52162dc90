"""Viewers that know only the metro's DNS name, which has the addresses of all its edges (docs/steering.md)."""

import asyncio
import socket
from contextlib import aclosing, suppress

import pytest
from yarl import URL

from relaytree.client import Client
from relaytree.testbed.emulator.network import NetworkFaults
from tests.end_to_end.test_viewer_api import run_publisher

METRO_EDGES = [f"chicago-{number:03d}" for number in range(1, 5)]
METRO_HOST = "chicago.localhost"


@pytest.fixture
async def edges(cluster):
    """The metro's edges, with the home edge of the first channel first. That channel has a publisher."""
    channel, names = cluster.topology.channels[0], {url: name for name, url in cluster.urls.items()}
    async with run_publisher(cluster, channel), Client(cluster.tokens["view"]) as client:
        await asyncio.sleep(0.5)
        async with client.subscribe(cluster.urls[METRO_EDGES[0]], channel.name, is_steered=True) as subscription:
            home_edge = names[subscription.edge_url]
        yield [home_edge, *(edge for edge in METRO_EDGES if edge != home_edge)]


@pytest.fixture
def metro_url(cluster, edges, monkeypatch) -> str:
    """Replaces the DNS server for this process: `METRO_HOST` has one A record for each of `edges`."""
    urls, resolve_host = [URL(cluster.urls[edge]) for edge in edges], socket.getaddrinfo

    def resolve_metro_host(host, *arguments, **options):
        hosts = [url.host for url in urls] if host == METRO_HOST else [host]
        return [address for each in hosts for address in resolve_host(each, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_metro_host)
    return f"http://{METRO_HOST}:{urls[0].port}"


@pytest.mark.parametrize("uses_metro_name", [True, False])
async def test_follow_channel_asks_another_edge_after_a_refusal(cluster, edges, metro_url, uses_metro_name) -> None:
    urls, record = [metro_url] if uses_metro_name else [cluster.urls[edge] for edge in edges], None
    await cluster.set_network_faults(NetworkFaults(isolated_groups=(frozenset(edges[:1]),)))
    await asyncio.sleep(3)
    async with (
        Client(cluster.tokens["view"]) as client,
        aclosing(client.follow_channel(urls, cluster.topology.channels[0].name, is_steered=True)) as stream,
    ):
        with suppress(TimeoutError):
            record = await asyncio.wait_for(anext(stream), 25)
    async with cluster.session.get(f"{cluster.urls[edges[0]]}/metrics") as response:
        errors = [line for line in (await response.text()).splitlines() if line.startswith("relaytree_http_errors")]
    assert record is not None, f"no frame in 25 s, although only {edges[0]} is isolated; its refusals: {errors}"


@pytest.mark.parametrize("uses_metro_name", [True, False])
async def test_viewer_count_is_sent_to_the_serving_edge(cluster, edges, metro_url, uses_metro_name) -> None:
    url, channel = metro_url if uses_metro_name else cluster.urls[edges[0]], cluster.topology.channels[0]
    async with (
        Client(cluster.tokens["view"]) as client,
        client.subscribe(url, channel.name, is_steered=True) as subscription,
    ):
        await subscription.set_viewer_count(500)
        assert (await cluster.fetch_status(edges[0], 5))["channels"][channel.name]["viewer_count"] == 500
