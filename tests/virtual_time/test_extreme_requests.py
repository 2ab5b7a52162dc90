"""An exception of the core stops a node, so no value in a request may cause one."""

import asyncio
import contextlib
import itertools

import aiohttp

from relaytree.model.records import RECORD_HEADER, RecordKind
from tests.support.cluster import create_scenario
from tests.support.virtual_time import simulate_scenario

INTEGERS = [0, 1, 1 << 26, (1 << 31) - 1, 1 << 32, 1 << 53, (1 << 63) - 1, 1 << 63, (1 << 64) - 2, (1 << 64) - 1]


async def send_extreme_requests(run):
    async def send_request(method, url, **options):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2.5), session.request(method, url, **options) as response:
                statuses.add(response.status)
                if (subscription_id := response.headers.get("Subscription-Id")) and method == "GET":
                    url = response.url.with_path(f"/v1/subscriptions/{subscription_id}").with_query(token=view_token)
                    await send_request("PATCH", url, json={"viewers": 100_000_000})
                await response.read()

    cluster, statuses = run.cluster, set()
    view_token, channel = cluster.tokens["view"], cluster.topology.channels[0]
    edge_url = cluster.urls[next(node.name for node in cluster.topology.nodes if node.role == "edge")]
    queries = [f"{name}={value}" for name in ("after", "viewers", "via", "waited_ms") for value in INTEGERS]
    queries += ["viewers=100000000", "viewers=100000000&start=keyframe", "via=65535&via=65534&via=0&waited_ms=0"]
    requests = itertools.product(("GET", "HEAD"), ("channels", "watch"), ("frames", "stream.ts"), queries)
    origin_url = cluster.urls[cluster.topology.nodes[channel.origin].name]
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await asyncio.gather(
            *(
                send_request(method, f"{edge_url}/v1/{collection}/{channel.name}/{resource}?token={view_token}&{query}")
                for method, collection, resource, query in requests
            )
        )
        for flags, size_bytes, value in itertools.product((0, 1, 254, 255), (0, 1, 70_000), (0, (1 << 64) - 1)):
            record = RECORD_HEADER.pack(RecordKind.FRAME, flags, size_bytes, value, value) + bytes(size_bytes)
            url = f"{origin_url}/v1/channels/{channel.name}/frames?token={cluster.tokens['publish']}"
            await send_request("PUT", url, data=3 * record)
    await asyncio.sleep(1)
    return statuses, [(await cluster.fetch_status(node.name))["epoch"] for node in cluster.topology.nodes]


def test_extreme_values_of_viewers_and_publishers_stop_no_node(tmp_path):
    _, (statuses, epochs) = simulate_scenario(create_scenario(edge_count=6), tmp_path, 12, send_extreme_requests)
    assert 200 in statuses and statuses <= {200, 400, 503} and all(epochs)
