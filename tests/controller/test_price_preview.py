"""The preview of a change that only affects prices."""

import numpy as np
from msgspec.structs import replace

from relaytree.controller.admin.estimates import Change, estimate_change
from relaytree.controller.report_table import DemandRows
from relaytree.planning.settings import PlannerSettings
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk


async def test_viewer_whose_refusal_is_not_yet_saved_does_not_count_as_ended():
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=1.8)], map(create_channel, range(2)))
    driver = EngineDriver(topology, [(0, 1)])
    driver.settle()
    demand = DemandRows(*np.array([(0, 1, 9), (1, 1, 5)], np.int32).T)
    change = Change(replace(topology, trunks=(create_trunk(0, 1, 0.7, capacity_mbps=1.8),)))
    preview, _ = await estimate_change(driver.plan, demand, change, PlannerSettings())
    assert preview.ended_pairs == []
