"""The planner's answer to nodes that hold an origin assignment of a lost epoch."""

from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.reports import NodeReport
from tests.support.planning import ORIGIN, EngineDriver, create_channel, create_topology, create_trunk


def test_conflicting_channel_is_assigned_again_once():
    topology = create_topology([2], [create_trunk(0, 1)], [create_channel(0), create_channel(1)])
    driver = EngineDriver(topology, [(0, 1), (1, 1), (1, 2)])
    driver.settle()
    epoch = driver.plan.epoch
    for edge in (1, 2):
        driver.engine.handle_report(NodeReport(edge, 1, epoch, conflicting_channels=(1,)))
        driver.settle()
        assert driver.plan.origin_assignments == {1: OriginAssignment(ORIGIN, epoch + 1)}
