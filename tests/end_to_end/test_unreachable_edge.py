"""An edge that runs, but whose `http_url` belongs to a dead proxy (DB1)."""

import asyncio
import contextlib

import aiohttp

from relaytree.runtime.streams import Streams, forward_streams, open_streams
from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork
from tests.support.waiting import wait_until

PROXY_PORTS = {"edge-1": 9101, "edge-2": 9102}
NETWORK = SmallNetwork(
    ["origin,cloud,origin,1000", *(f"{name},metro,edge,1000" for name in PROXY_PORTS)],
    ["cloud,metro,1,0.5,1000"],
    ["news,origin,200,25,0.04,1"],
)


async def start_deployment(deployment: Deployment) -> None:
    nodes_path = NETWORK.write_scenario_files(deployment) / "nodes.csv"
    urls = ["http_url", "", *(f"http://{deployment.host}:{port}" for port in PROXY_PORTS.values())]
    nodes_path.write_text("".join(map("{},{}\n".format, nodes_path.read_text().splitlines(), urls)))
    await deployment.initialize(nodes_path.parent, f"--frontend={deployment.host}:7200")
    for name in (*deployment.planners, "frontend-1", "origin", *PROXY_PORTS):
        deployment.start_process(name, *["--first-start"] * (name in deployment.planners))
    await deployment.wait_until_ready("origin", *PROXY_PORTS)


async def start_proxy(deployment: Deployment, edge: str) -> asyncio.Server:
    async def forward_connection(reader, writer) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            streams = await open_streams(deployment.get_url(edge).removeprefix("http://"), None)
            await forward_streams(streams, Streams(reader, writer))

    return await asyncio.start_server(forward_connection, deployment.host, PROXY_PORTS[edge])


async def test_edge_behind_a_dead_proxy_is_avoided_and_reported_until_the_proxy_returns(tmp_path) -> None:
    async def watch_channel(edge: str) -> int | None:
        """Return the port that serves the stream, or refuses the connection (negated)."""
        url = f"{deployment.get_url(edge)}/v1/watch/news/frames?token={deployment.tokens.view}"
        try:
            async with aiohttp.request("GET", url) as response:
                return response.url.port if response.status == 200 else None
        except aiohttp.ClientConnectorError as error:
            return -error.port

    async def find_redirecting_edge() -> tuple[str, str] | None:
        for edge, target in zip(PROXY_PORTS, reversed(PROXY_PORTS), strict=True):
            if await watch_channel(edge) == -PROXY_PORTS[target]:
                return edge, target
        return None

    async def is_served_by(port: int) -> bool:
        return await watch_channel(other_edge) == port

    async def reports_unreachable_edges(*expected_names: str) -> bool:
        statuses = [await deployment.fetch_document(name, "/v1/cluster") for name in deployment.planners]
        status = next(filter(None, statuses), None)
        names = status and {problem["kind"]: problem["names"] for problem in status["problems"]}
        return names is not None and tuple(names.get("unreachable_edges", ())) == expected_names

    with contextlib.closing(Deployment(tmp_path)) as deployment:
        await start_deployment(deployment)
        async with deployment.publish_frames("origin", "news"):
            other_edge, home_edge = await wait_until(find_redirecting_edge, 30)
            async with deployment.watch_without_gaps(home_edge, "news"):
                await wait_until(lambda: is_served_by(int(deployment.get_url(other_edge).rpartition(":")[2])))
                await wait_until(lambda: reports_unreachable_edges(home_edge))
                with contextlib.closing(await start_proxy(deployment, home_edge)):
                    await wait_until(lambda: is_served_by(PROXY_PORTS[home_edge]), 30)
                    await wait_until(reports_unreachable_edges)
