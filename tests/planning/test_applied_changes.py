"""A new topology replaces the declarations, and leaves its capacity to the most watched channels."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin.billed_log import compute_channel_shares
from relaytree.controller.report_table import DemandRows
from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.sizing import compute_declared_descriptor
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

TOPOLOGY = create_topology([1], [create_trunk(0, 1)], [create_channel(0, 1000), create_channel(1, 4000)])


def test_lower_capacity_keeps_the_channel_with_the_most_viewers_whatever_its_rate() -> None:
    driver = EngineDriver(TOPOLOGY)
    driver.set_viewers([(0, 1)], 100)
    driver.set_viewers([(1, 1)], 300)
    driver.settle()
    driver.engine.set_topology(replace(TOPOLOGY, trunks=(create_trunk(0, 1, capacity_mbps=4.6),)))
    assert driver.settle(40).served_pairs == {(1, 1)}


def test_new_declaration_replaces_a_saved_copy_of_the_old_one() -> None:
    driver, channel = EngineDriver(TOPOLOGY), create_channel(1, 200)
    driver.engine.set_descriptors({1: compute_declared_descriptor(TOPOLOGY.channels[1])})
    driver.settle()
    driver.engine.set_topology(replace(TOPOLOGY, channels=(TOPOLOGY.channels[0], channel)))
    assert driver.settle().plan.get_descriptor(1) == compute_declared_descriptor(channel)


def test_event_without_a_viewer_is_billed_to_its_channel() -> None:
    driver = EngineDriver(TOPOLOGY, [(0, 1)])
    driver.engine.set_directives(Directives(events=(AudienceEvent("final", 1, (1,), 1, 0, math.inf),)))
    shares = compute_channel_shares(driver.settle().plan, DemandRows(*np.array([[0], [1], [1]], np.int32)))
    assert shares.tolist() == pytest.approx([0.2, 0.8], abs=0.01)
