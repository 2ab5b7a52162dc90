"""The sites that receive frames from a node."""

import numpy as np

from relaytree.controller.failure_detection.child_sites import has_child_in_site
from relaytree.model.control_messages import SequencedReport
from relaytree.model.reports import NodeReport
from tests.support.planning import ORIGIN, EngineDriver, create_topology, create_trunk


def test_only_a_site_with_viewers_has_a_child() -> None:
    driver = EngineDriver(create_topology([1, 1], [create_trunk(0, 1), create_trunk(0, 2)]), [(0, 1)])
    driver.settle(0)
    reports = {
        edge: SequencedReport(1, 1, NodeReport(edge, 0, 1, True), np.array(counts, np.int32).tobytes())
        for edge, counts in ((1, [0, 5]), (2, []))
    }
    assert [has_child_in_site(driver.plan, reports, ORIGIN, site) for site in (1, 2)] == [True, False]
    assert not has_child_in_site(driver.plan, reports, 2, 1)
