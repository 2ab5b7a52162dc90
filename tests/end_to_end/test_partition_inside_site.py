"""An edge that cannot reach its own site is served over a trunk, and reported."""

import asyncio

from tests.support.data_proxy import start_proxied_cluster
from tests.support.recorded_load import create_topology, record_load

TOPOLOGY = create_topology(
    {"a": 4, "b": 2}, [("cloud", "a", 5, 0.5), ("cloud", "b", 5, 0.9), ("a", "b", 5, 0.1)], channel_count=1
)
SITE_EDGES = {"a-0", "a-1", "a-2", "a-3"}


async def test_edge_without_local_parents_is_served_over_a_trunk(tmp_path) -> None:
    async with (
        start_proxied_cluster(TOPOLOGY, tmp_path) as cluster,
        record_load(TOPOLOGY, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewers = load.start_viewers(*sorted(SITE_EDGES))
        await asyncio.sleep(4)
        local_viewers = [each for each in viewers if SITE_EDGES.issuperset(await cluster.fetch_route(each.edge, "c0"))]
        viewer = local_viewers[0]
        # The edge still reaches the origin, the edges of site b and every frontend.
        cluster.is_blocked = lambda *names: viewer.edge in names and SITE_EDGES.issuperset(names)
        await asyncio.sleep(10)
        silence_s = load.get_time_s() - viewer.frames[-1].time_s
        state = (await cluster.deployment.operator.run_command("status")).splitlines()[0].split()[-1]
        assert not viewer.ends and silence_s < 2, f"no frame for {silence_s:.1f} s, state={state}: {viewer}"
        assert state != "healthy"
