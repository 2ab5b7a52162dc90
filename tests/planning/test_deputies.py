"""The order in which the nodes ask their further parents, in a plan whose links have scene headroom."""

from itertools import product

import numpy as np
import pytest

from relaytree.model.node_plan import INGRESS
from relaytree.node.core.subscriptions import parent_selection
from relaytree.planning.tables.state import DEPUTY_LANE
from tests.planning.test_planner_outage import PlannedOverlay, save_plan
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk, create_video_descriptors

EDGES, CHANNEL_COUNT = range(1, 25), 400


@pytest.mark.parametrize("seed", range(2))
def test_every_edge_asks_its_deputy_before_the_other_relays_of_its_site(monkeypatch, seed) -> None:
    monkeypatch.setattr(parent_selection, "requires_fallback", lambda _node, _channel: True)
    generator = np.random.default_rng(seed)
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 2.0), create_trunk(1, 2), create_trunk(2, 1)]
    channels = [create_channel(index, (1000, 2500, 6000)[index % 3]) for index in range(CHANNEL_COUNT)]
    topology = create_topology([len(EDGES) // 2] * 2, trunks, channels)
    pairs = [pair for pair in product(range(CHANNEL_COUNT), EDGES) if generator.random() < 0.5]
    driver = EngineDriver(topology, pairs)
    driver.engine.set_descriptors(create_video_descriptors(topology))
    inspector = driver.settle(0)
    save_plan(overlay := PlannedOverlay(inspector.plan), inspector)
    overlay.network.run_for(0.5)
    deputies, checked_count = driver.engine._planner.network.state.lane_parents[DEPUTY_LANE], 0
    for channel_index, edge in product(range(20), EDGES):
        node = overlay.get_process(edge).core.state
        channel = node.get_or_create_channel(channel_index)
        is_standby = channel.route.parents[1] not in node.plan.site_edges
        if not is_standby and deputies[edge] not in (INGRESS, *channel.route.parents):
            parents = parent_selection.find_fallback_parents(node, channel)
            assert [parent for parent in parents if parent in node.plan.site_edges][:1] == [deputies[edge]]
            checked_count += 1
    assert checked_count > 10 * len(EDGES)
