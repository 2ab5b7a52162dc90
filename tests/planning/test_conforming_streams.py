"""A variable stream returns to its declared descriptor only while it conforms, and only to serve a pair."""

import pytest

from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor, compute_declared_descriptor
from tests.support.planning import EngineDriver, create_topology, create_trunk

MEASURED = Descriptor(1000.0, 1000.0, 500.0)


def report_stream(driver, is_conforming):
    descriptors = {} if driver.engine.plan.get_descriptor(0) == MEASURED else {0: MEASURED}
    declared = compute_declared_descriptor(driver.engine.plan.topology.channels[0])
    fields = {"descriptors": descriptors, "minimum_descriptors": {0: declared} if is_conforming else {}}
    driver.engine.handle_report(NodeReport(0, 0, driver.engine.plan.epoch, False, **fields))
    driver.settle()


@pytest.mark.parametrize(
    ("is_conforming", "capacity_mbps", "is_served"), [(True, 2, True), (False, 2, False), (True, 0.5, False)]
)
def test_second_pair_behind_a_narrow_trunk(is_conforming, capacity_mbps, is_served):
    trunks = [create_trunk(0, 1), create_trunk(0, 2, capacity_mbps=capacity_mbps)]
    driver = EngineDriver(create_topology([1, 1], trunks), [(0, 1)])
    driver.settle()
    report_stream(driver, True)
    report_stream(driver, is_conforming)
    driver.set_viewers([(0, 2)], 1, is_blocked=True)
    driver.settle()
    report_stream(driver, is_conforming)
    assert driver.settle().served_pairs == ({(0, 1), (0, 2)} if is_served else {(0, 1)})
    assert (driver.engine.plan.get_descriptor(0) == MEASURED) != is_served
