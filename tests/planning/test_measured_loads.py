"""Floors and requests that a trunk cannot grant."""

import numpy as np
import pytest

from relaytree.model.plan import create_empty_plan
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.testbed.simulation.network import Network

CHANNEL_COUNT = 60
TOPOLOGY = Topology(
    sites=tuple(Site(name, 0.5, 0.01) for name in ("origin", "viewers", "detour")),
    nodes=(Node("origin", 0, "origin", 1000), Node("viewers", 1, "edge", 1000), Node("detour", 2, "edge", 1000)),
    trunks=(Trunk(0, 1, 10, 0.5, 100), Trunk(0, 2, 10, 0.5, 1000), Trunk(2, 1, 10, 0.3, 1000)),
    channels=tuple(Channel(f"channel-{index}", 0, 1000, 25, 2, 5) for index in range(CHANNEL_COUNT)),
)


@pytest.mark.parametrize(
    ("floor_kbps", "request_kbps", "expects_moves"),
    [(180_000, 300_000, True), (180_000, 0, False), (90_000, 95_000, False)],
)
def test_channels_leave_trunk_only_if_its_backlog_gets_no_rate(floor_kbps, request_kbps, expects_moves):
    engine = PlanningEngine(create_empty_plan(TOPOLOGY), PlannerSettings(protection=Protection.NONE))
    channels, edges = np.arange(CHANNEL_COUNT), np.ones(CHANNEL_COUNT, np.int64)
    engine.update_demand(channels, edges, edges)
    engine.compute_plan(0.0)
    engine.set_floors(0, {1: floor_kbps})
    for step in range(1, 4):
        engine.acknowledge_epoch(engine.plan.epoch)
        engine.set_rate_requests(0, {1: (request_kbps + step,) * 3})
        engine.compute_plan(0.7 * step)
    network = Network(engine.plan)
    assert network.join_channels(channels, edges).all()
    direct_count = network.overlay.loads["channel_count"][0]
    assert direct_count * floor_kbps / CHANNEL_COUNT <= 100_000 if expects_moves else direct_count == CHANNEL_COUNT
