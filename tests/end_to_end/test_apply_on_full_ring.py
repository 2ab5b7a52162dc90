"""A lower `egress_mbps` on a nearly full ring interrupts only the streams that the preview names."""

import asyncio

import numpy as np
from msgspec.structs import replace

from relaytree.client import Client
from relaytree.model.records import RecordKind
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.testbed.cluster.launcher import start_cluster
from tests.support.operator import Operator
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.recorded_load import record_load

TRUNK_ROWS = [
    *((0, 3, 0.5, 8, 4), (0, 4, 0.5, 8, 4), (1, 2, 0.1, 10, 2), (2, 1, 0.1, 10, 2), (2, 3, 0.1, 30, 3)),
    *((3, 2, 0.1, 30, 2), (3, 4, 0.1, 10, 7), (4, 3, 0.1, 10, 7), (4, 1, 0.1, 3, 1.5), (1, 4, 0.1, 3, 7)),
]
VIEWER_COUNTS = {  # By edge, then by channel.
    1: {2: 10, 3: 1000, 7: 1000, 9: 1000},
    2: {0: 1000, 7: 1},
    3: {1: 1000, 4: 10, 5: 10, 9: 10},
    4: {0: 1, 1: 10, 2: 1, 3: 1, 5: 1000, 6: 1000, 7: 1, 9: 1},
    5: {0: 1000, 1: 1000, 2: 10, 3: 1, 4: 10, 8: 1000, 9: 1000},
}


async def test_streams_that_the_preview_keeps_are_not_interrupted(tmp_path) -> None:
    async def watch_stream(client: Client, edge: str, channel: str, viewer_count: int) -> None:
        async with client.subscribe(cluster.urls[edge], channel, viewer_count=viewer_count) as subscription:
            async for record in subscription:
                if record.kind in (RecordKind.GAP, RecordKind.END):
                    interrupted_pairs.add((edge, channel))

    channels = [replace(create_channel(index, 500), keyframe_ratio=6) for index in range(10)]
    trunks, interrupted_pairs = [create_trunk(*row) for row in TRUNK_ROWS], set()
    topology, target = (create_topology([1, 1, 1, 2], trunks, channels, limits) for limits in ({}, {1: 6, 3: 3}))
    write_scenario(Scenario(target, np.empty(0, DEMAND_DTYPE)), tmp_path / "target")
    async with (
        start_cluster(topology, tmp_path / "cluster") as cluster,
        record_load(topology, cluster.urls, cluster.tokens) as load,
    ):
        await load.start_publishers()
        for channel, edge in sorted((channel, edge) for edge, row in VIEWER_COUNTS.items() for channel in row):
            names = topology.nodes[edge].name, channels[channel].name
            load.start_task(watch_stream(load.viewer, *names, VIEWER_COUNTS[edge][channel]))
        await asyncio.sleep(10)
        result = await Operator("--state-directory", tmp_path / "cluster").fetch_json("apply", tmp_path / "target")
        await asyncio.sleep(6)
        assert interrupted_pairs <= {(pair["edge"], pair["channel"]) for pair in result["preview"]["ended_pairs"]}
