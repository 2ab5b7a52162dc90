"""On a full resource, no epoch permits a channel more traffic than its links have reserved."""

import pytest

from relaytree.model.admission import compute_link_requirement_kbps
from relaytree.model.node_plan import Link
from relaytree.model.sizing import Descriptor, compute_channel_load
from tests.support.planning import ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

RAISED, LOWERED = Descriptor(6000.0, 300.0, 100.0), Descriptor(2000.0, 400.0, 100.0)


def create_driver(egress_mbps: float) -> EngineDriver:
    """The origin sends channel i to edge i + 1. Channel 0 then grows by the rate that channel 1 loses."""
    channels = [create_channel(index, 4000) for index in range(2)]
    topology = create_topology([1, 1], [create_trunk(0, 1), create_trunk(0, 2)], channels, {ORIGIN: egress_mbps})
    driver = EngineDriver(topology, [(0, 1), (1, 2)])
    driver.engine.set_descriptors(dict.fromkeys(range(2), Descriptor(4000.0, 300.0, 100.0)))
    driver.settle(5.0)
    driver.engine.set_descriptors({0: RAISED, 1: LOWERED})
    return driver


@pytest.mark.parametrize("egress_mbps", [9.5, 1000])
def test_every_epoch_reserves_what_its_descriptors_require(egress_mbps):
    driver = create_driver(egress_mbps)
    for result in driver.run_for(5.0):
        for link in map(Link._make, result.plan.links.tolist()):
            load = compute_channel_load(result.plan.get_descriptor(link.target - 1))
            assert compute_link_requirement_kbps(link, load) <= link.reserved_kbps
    assert driver.plan.descriptors == {0: RAISED, 1: LOWERED} and len(driver.plan.refusals) == 0


@pytest.mark.parametrize(("egress_mbps", "expected_kbps"), [(9.5, 4000), (1000, 6000)])
def test_raise_waits_for_an_acknowledgement_only_on_a_full_resource(egress_mbps, expected_kbps):
    driver = create_driver(egress_mbps)
    driver.run_for(5.0, is_acknowledging=False)
    assert [driver.plan.get_descriptor(channel).mean_kbps for channel in range(2)] == [expected_kbps, 2000]
