"""The preview of `apply` has the bill at which the leases settle."""

import time

import pytest

from relaytree.controller.admin.estimates import Change
from relaytree.planning.bill import compute_plan_bill
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.bill_model.test_leased_scenarios import lease_trunks
from tests.controller.test_previews import create_preview
from tests.planning.test_leases import FEW_PAIRS, MANY_PAIRS, PRICE, create_leased_topology
from tests.support.planning import EngineDriver


async def test_lower_commitment_shows_its_saving():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(100, 1000), committed_mbps=1000), FEW_PAIRS)
    driver.settle()
    topology = create_leased_topology(lease_sizes_mbps=(100, 1000), committed_mbps=100)
    preview = await create_preview(driver, Change(topology))
    assert (preview.before.bill.origin, preview.after.bill.origin) == pytest.approx((1000 * PRICE, 100 * PRICE))


@pytest.mark.parametrize(("term_s", "expected_mbps"), [(0, 100), (86_400, 1000)])
async def test_smaller_size_shows_its_saving_unless_a_term_runs(term_s, expected_mbps):
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(1000,), min_term_s=term_s), MANY_PAIRS)
    driver.engine.set_unix_time_offset(time.time())
    driver.settle()
    topology = create_leased_topology(lease_sizes_mbps=(100, 1000), min_term_s=term_s)
    preview = await create_preview(driver, Change(topology))
    assert (preview.before.bill.origin, preview.after.bill.origin) == pytest.approx(
        (1000 * PRICE, expected_mbps * PRICE)
    )


async def test_added_sizes_show_the_bill_after_the_channels_have_left_most_trunks():
    scenario = load_scenario("curlew-24")
    driver = EngineDriver(scenario.topology, scenario.get_demand_at(0)[["channel", "edge"]].tolist())
    driver.settle()
    topology = lease_trunks(scenario, lease_sizes_mbps=(500.0,)).topology
    preview = await create_preview(driver, Change(topology))
    driver.engine.set_topology(topology)
    driver.settle(600)
    assert preview.after.bill.total == pytest.approx(compute_plan_bill(driver.plan).total, rel=0.05)
