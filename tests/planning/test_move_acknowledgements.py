"""The old branches of a move keep their capacity until the nodes have left them."""

import pytest

from relaytree.model.directives import Directives
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

CHANNEL_COUNT, EDGE = 8, 3


def count_moving_epochs(results):
    return sum(result.statistics.moved_branch_count > 0 for result in results)


@pytest.mark.parametrize("has_adopted_epoch", [False, True])
def test_next_move_on_a_trunk_with_room_for_one_copy_follows_the_acknowledgement(has_adopted_epoch):
    trunks = [create_trunk(0, 1, capacity_mbps=9.6), create_trunk(1, 2)]
    topology = create_topology([2, 1], trunks, map(create_channel, range(CHANNEL_COUNT)))
    driver = EngineDriver(topology, [(channel, EDGE) for channel in range(CHANNEL_COUNT)])
    parents = [driver.settle().paths[channel, EDGE][1] for channel in range(CHANNEL_COUNT)]
    relay = max(parents, key=parents.count)
    driver.engine.set_directives(Directives(drained_nodes=frozenset([relay])))
    assert count_moving_epochs(driver.run_for(0.01, is_acknowledging=False)) == 1
    if has_adopted_epoch:
        rows = [(channel, EDGE, relay) for channel, parent in enumerate(parents) if parent == relay]
        driver.engine.report_routes(driver.plan.epoch, rows + [(channel, relay, 0) for channel, _, _ in rows])
    assert count_moving_epochs(driver.run_for(4, is_acknowledging=has_adopted_epoch)) == 0
    assert driver.engine.get_drain_progress().settled_epoch is None
    driver.engine.report_routes(driver.plan.epoch, [])
    driver.engine.acknowledge_epoch(driver.plan.epoch)
    assert count_moving_epochs(driver.run_for(0.05)) > 0
