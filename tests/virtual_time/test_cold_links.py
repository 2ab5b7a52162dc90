"""TCP's slow start on long links. See also the stored scenario `first-keyframe-during-slow-start`."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from tests.support.cluster import assert_passed
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.virtual_time import simulate_scenario


def test_first_viewers_of_idle_links_get_no_late_frame_at_any_keyframe_phase(tmp_path):
    trunks = [create_trunk(0, site, delay_ms=100) for site in range(1, 6)]
    topology = create_topology([1] * 5, trunks, [replace(create_channel(bitrate_kbps=4000), keyframe_ratio=15.0)])
    demand = np.array([(1 + 0.4 * edge, 0, edge, 1) for edge in range(1, 6)], DEMAND_DTYPE)
    assert_passed(simulate_scenario(Scenario(topology, demand), tmp_path, 7, has_slow_start=True).report)


@pytest.mark.xfail(reason="VT7", strict=True, raises=AssertionError)
def test_repair_on_an_idle_link_keeps_every_promise(tmp_path):
    trunks = [create_trunk(0, 1, delay_ms=140), create_trunk(1, 2, delay_ms=5)]
    topology = create_topology([2, 1], trunks, [create_channel(index, 8000) for index in range(4)])
    demand = np.array([(0.5 * channel, channel, 3, 1) for channel in range(4)], DEMAND_DTYPE)
    scenario = Scenario(topology, demand, (Fault(7.0, "kill", "relay:busiest", None),))
    assert_passed(simulate_scenario(scenario, tmp_path, 11, has_slow_start=True).report)
