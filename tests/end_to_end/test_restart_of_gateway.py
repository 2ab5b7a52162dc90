"""SIGTERM to the gateway behind a trunk that carries its only channel with 5% spare."""

import asyncio
import signal

from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.recorded_load import create_topology, record_load

EDGES = "site-0", "site-1", "site-2"


async def test_no_other_edge_loses_a_frame(tmp_path) -> None:
    trunks = [("cloud", "site", 8, 0.5)]
    topology = create_topology({"site": 3}, trunks, channel_count=1, bitrate_kbps=2000, capacity_mbps=2.1)
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewers = load.start_viewers(*EDGES)
        await asyncio.sleep(6.4)
        statuses = await cluster.fetch_statuses(EDGES)
        gateway = next(edge for edge in EDGES if "origin" in statuses[edge]["channels"]["c0"]["parents"])
        cluster.signal_process(gateway, signal.SIGTERM)
        await asyncio.sleep(8)
        assert [each.gaps + each.ends for each in viewers if each.edge != gateway] == [[], []]
