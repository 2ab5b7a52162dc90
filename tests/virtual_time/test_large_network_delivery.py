"""A network that is too large for each node to get every epoch at once from both of its frontends."""

import asyncio

import numpy as np
from msgspec.structs import replace

from relaytree.controller.frontend.distributor import PACED_UPDATE_INTERVAL_S
from relaytree.model.control_messages import MAX_BROADCAST_NODE_COUNT
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import read_streams, simulate_scenario

EDGE_COUNT, CHANNEL_COUNT, EDGES_PER_CHANNEL = MAX_BROADCAST_NODE_COUNT, 40, 3
FIRST_JOIN_TIME_S, JOIN_INTERVAL_S = 2.0, 0.05


async def pause_frontend(run):
    await asyncio.sleep(FIRST_JOIN_TIME_S + CHANNEL_COUNT * JOIN_INTERVAL_S / 4)
    await run.injector.apply_fault("pause", "frontend:frontend-1", ["frontend-1"])


def test_joins_that_require_epochs_are_served_through_the_pause_of_a_frontend(tmp_path):
    channels = [replace(create_channel(index, 200), fps=25.0) for index in range(CHANNEL_COUNT)]
    topology = create_topology([EDGE_COUNT // 2] * 2, [create_trunk(0, 1), create_trunk(1, 2)], channels)
    rows = [
        (FIRST_JOIN_TIME_S + channel * JOIN_INTERVAL_S, channel, 1 + (37 * channel + offset) % EDGE_COUNT, 1)
        for channel in range(CHANNEL_COUNT)
        for offset in range(EDGES_PER_CHANNEL)
    ]
    scenario = Scenario(topology, np.array(rows, DEMAND_DTYPE))
    report, _ = simulate_scenario(scenario, tmp_path, 6.0, pause_frontend)
    streams = read_streams(tmp_path)
    waits_s = [stream.first_frame_time_s - stream.request.start_time_s for stream in streams]
    assert not report.violations and len(streams) == CHANNEL_COUNT * EDGES_PER_CHANNEL
    assert max(waits_s) < 0.8 * PACED_UPDATE_INTERVAL_S
