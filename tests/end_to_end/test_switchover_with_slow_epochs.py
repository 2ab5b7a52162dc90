"""A planned change of origin delivers no late frame, although its epochs take longer than its lead (K24)."""

import asyncio

import numpy as np
from msgspec.structs import replace

from relaytree.model.topology import Node
from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.operator import Operator
from tests.support.recorded_load import create_topology, record_load


async def test_drain_with_distant_planners_delivers_no_late_frame(tmp_path) -> None:
    """The planners are in the largest sites, 200 ms from both origins."""
    trunks = [("cloud", "near", 10, 0.5), ("cloud", "a", 200, 0.5), ("a", "b", 10, 0.1), ("a", "c", 10, 0.1)]
    topology = create_topology({"a": 1, "b": 1, "c": 1, "near": 1}, trunks)
    channels = tuple(replace(each, backup_origin=len(topology.nodes)) for each in topology.channels)
    topology = replace(topology, nodes=(*topology.nodes, Node("backup", 0, "origin", 10_000)), channels=channels)
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        viewers = load.start_viewers("near-0")
        await asyncio.sleep(4)
        drain_time_s = load.get_time_s()
        await Operator("--state-directory", cluster.state.path).run_command("drain", "node:origin")
        await asyncio.sleep(2)
        for viewer in viewers:
            times_s, delays_s, _ = np.array([each for each in viewer.frames if each.time_s > drain_time_s]).T
            print(f"{viewer.channel}: pause {np.diff(times_s).max():.2f} s, delay {delays_s.max():.2f} s")
            assert not viewer.gaps and not viewer.ends and times_s[-1] > load.get_time_s() - 1
            assert delays_s.max() < 0.4 and np.diff(times_s).max() < 2
