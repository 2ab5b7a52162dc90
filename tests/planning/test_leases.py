"""Leases cover the reservations, follow their tariff, and are billed in place of the reservations."""

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.plan_delta import apply_delta, compute_delta, compute_snapshot, decode_delta, encode_delta
from relaytree.planning.bill import compute_plan_bill, list_leases
from relaytree.planning.capacity.leases import HOLD_DURATION_S
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.tariffs import Tariffs
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk, create_video_descriptors

PRICE = 0.5
SETTINGS = PlannerSettings(join_horizon_s=0)
FEW_PAIRS, MANY_PAIRS = ([(channel, 1) for channel in range(count)] for count in (2, 20))
SETTLING_DURATION_S = HOLD_DURATION_S + 3 * SETTINGS.full_plan_interval_s


def create_leased_topology(**tariff):
    return create_topology([3], [replace(create_trunk(0, 1, PRICE), **tariff)], map(create_channel, range(20)))


def get_lease(plan):
    (lease,) = list_leases(plan)
    return lease


def list_leased_rates_mbps(results):
    """Return the successive different leases, each of which must cover its epoch's reservations."""
    leases = [get_lease(result.plan) for result in results]
    assert all(lease.reserved_mbps <= lease.leased_mbps for lease in leases)
    rates_mbps = [lease.leased_mbps for lease in leases]
    return [rate for index, rate in enumerate(rates_mbps) if index == 0 or rate != rates_mbps[index - 1]]


@pytest.mark.parametrize(
    ("committed_mbps", "rates_mbps", "expected_mbps", "expected_lower_mbps"),
    [
        (0, [0, 0.001, 1, 1.5, 5, 5.1, 10.1], [0, 1, 1, 2, 5, 10, 15], [0, 0, 0, 1, 2, 5, 10]),
        (3, [0, 2.5, 3.1, 11], [3, 3, 5, 15], [3, 3, 3, 10]),
    ],
)
def test_lease_is_a_size_a_multiple_of_the_largest_or_the_commitment(
    committed_mbps, rates_mbps, expected_mbps, expected_lower_mbps
):
    trunk = replace(create_trunk(0, 1), lease_sizes_mbps=(1, 2, 5), committed_mbps=committed_mbps)
    tariffs = Tariffs([trunk] * len(rates_mbps))
    leased_kbps = tariffs.round_up(1000 * np.array(rates_mbps, np.float64))
    assert (leased_kbps / 1000).tolist() == expected_mbps
    assert (tariffs.find_lower_leases(leased_kbps) / 1000).tolist() == expected_lower_mbps


def test_lease_rises_with_the_demand_and_falls_after_it():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10, 100)), FEW_PAIRS, SETTINGS)
    driver.settle()
    assert compute_plan_bill(driver.plan).origin == pytest.approx(10 * PRICE)
    driver.set_viewers(MANY_PAIRS, 1)
    assert not driver.settle().refused_pairs
    assert compute_plan_bill(driver.plan).origin == pytest.approx(100 * PRICE)
    driver.set_viewers(MANY_PAIRS[2:], 0)
    driver.settle(SETTLING_DURATION_S)
    assert list_leased_rates_mbps(driver.results) == [10, 100, 10]


def test_lease_does_not_follow_an_oscillating_demand():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10, 100)), FEW_PAIRS, SETTINGS)
    for viewer_count in [0, 1] * 5:
        driver.set_viewers(MANY_PAIRS[2:], viewer_count)
        driver.settle(70)
    assert list_leased_rates_mbps(driver.results) == [10, 100]


@pytest.mark.parametrize("sizes_mbps", [(10, 100), ()])
def test_term_outlasts_the_demand_and_the_leader(sizes_mbps):
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=sizes_mbps, min_term_s=1000), MANY_PAIRS, SETTINGS)
    driver.settle()
    peak_lease = get_lease(driver.plan)
    saved_plan = apply_delta(None, decode_delta(encode_delta(compute_snapshot(driver.plan))))
    successor = EngineDriver(saved_plan, FEW_PAIRS, SETTINGS)
    successor.engine.set_unix_time_offset(300)
    successor.settle(690)
    assert list_leased_rates_mbps(successor.results) == [peak_lease.leased_mbps]
    assert get_lease(successor.plan).term_end_time_s == peak_lease.term_end_time_s == pytest.approx(1000, abs=3)
    successor.settle(2 * SETTLING_DURATION_S)
    assert get_lease(successor.plan).leased_mbps <= 10


def test_deltas_reproduce_the_leases():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10,)), FEW_PAIRS, SETTINGS)
    driver.settle()
    driver.set_viewers(MANY_PAIRS, 1)
    driver.settle()
    plan = driver.results[0].plan
    for result in driver.results[1:]:
        plan = apply_delta(plan, decode_delta(encode_delta(compute_delta(plan, result.plan))))
    assert plan.leases.tolist() == driver.plan.leases.tolist() != driver.results[0].plan.leases.tolist()


@pytest.mark.parametrize(("pairs", "is_exceeded"), [([], False), (FEW_PAIRS, False), (MANY_PAIRS, True)])
def test_commitment_is_always_billed_and_its_use_is_free(pairs, is_exceeded):
    driver = EngineDriver(create_leased_topology(committed_mbps=15), pairs, SETTINGS)
    driver.settle()
    reserved_mbps = get_lease(driver.plan).reserved_mbps
    assert (reserved_mbps > 15) == is_exceeded
    assert compute_plan_bill(driver.plan).origin == pytest.approx(max(reserved_mbps, 15) * PRICE)


def test_scene_headroom_buys_no_further_size():
    def plan_video(topology):
        driver = EngineDriver(topology, MANY_PAIRS, SETTINGS)
        driver.engine.set_descriptors(create_video_descriptors(topology))
        assert not driver.settle().refused_pairs
        assert driver.results[-1].statistics.unprotected_pair_count == 0
        return driver.plan

    links = plan_video(create_leased_topology()).links
    size_mbps = links["reserved_kbps"][links["source"] == 0].sum() // 1000 - 1.0
    assert get_lease(plan_video(create_leased_topology(lease_sizes_mbps=(size_mbps,)))).leased_mbps == size_mbps


def test_applied_sizes_lease_the_running_reservations_and_their_removal_ends_the_lease():
    driver = EngineDriver(create_leased_topology(), MANY_PAIRS, SETTINGS)
    driver.settle()
    linear_bill = compute_plan_bill(driver.plan)
    driver.engine.set_topology(create_leased_topology(lease_sizes_mbps=(100,)))
    assert list_leased_rates_mbps(driver.run_for(3)) == [100]
    driver.engine.set_topology(create_leased_topology())
    driver.settle(40)
    assert list_leases(driver.plan) == []
    assert compute_plan_bill(driver.plan).total == pytest.approx(linear_bill.total, rel=0.01)
