"""The planner chooses trunks and routes by the cost of their leases."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.plan import create_empty_plan
from relaytree.planning.bill import compute_plan_bill, list_leases
from relaytree.planning.capacity.leases import HOLD_DURATION_S
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.planning.tariffs import Tariffs
from relaytree.testbed.bill_model.snapshot import compute_first_plan
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk, create_video_descriptors

BARE_SETTINGS = PlannerSettings(protection=Protection.NONE, join_horizon_s=0)


def get_leased_mbps(plan):
    return {(source, target): rate_kbps / 1000 for source, target, rate_kbps, _ in plan.leases.tolist()}


def create_mesh(**tariff):
    """The origin has a trunk to each of three sites, which have dearer paths through each other."""
    trunks = [create_trunk(0, site, 1.0) for site in (1, 2, 3)]
    trunks += [create_trunk(*sites, 0.2) for sites in itertools.permutations((1, 2, 3), 2)]
    return create_topology([3, 3, 3], [replace(trunk, **tariff) for trunk in trunks], map(create_channel, range(3)))


MESH_PAIRS = [(0, 1), (1, 4), (2, 7)]  # Each channel has one site, so its direct trunk is the cheapest by rate.


def test_channels_share_one_lease_from_their_origin():
    driver = EngineDriver(create_mesh(lease_sizes_mbps=(100,)), MESH_PAIRS)
    assert not driver.settle(100).refused_pairs
    bill = compute_plan_bill(driver.plan)
    assert (bill.origin, bill.trunk) == pytest.approx((100, 40))
    assert driver.results[-1].statistics.unprotected_pair_count == 0


def test_applied_sizes_move_running_channels_to_fewer_trunks():
    driver = EngineDriver(create_mesh(), MESH_PAIRS)
    driver.settle()
    driver.engine.set_topology(create_mesh(lease_sizes_mbps=(100,)))
    assert not driver.settle(HOLD_DURATION_S + 120).refused_pairs
    assert sum(lease.monthly_cost for lease in list_leases(driver.plan)) == pytest.approx(140)


def test_cut_leases_a_detour_which_ends_after_the_heal():
    driver = EngineDriver(create_mesh(lease_sizes_mbps=(100,)), MESH_PAIRS)
    driver.settle()
    (origin_trunk,) = (sites for sites in get_leased_mbps(driver.plan) if sites[0] == 0)
    driver.engine.set_lost(frozenset(), frozenset([origin_trunk]))
    assert not driver.settle(1).refused_pairs
    driver.engine.set_lost(frozenset(), frozenset())
    assert not driver.settle(1500).refused_pairs
    assert sum(lease.monthly_cost for lease in list_leases(driver.plan)) == pytest.approx(140)


@pytest.mark.parametrize("tariff", [{"lease_sizes_mbps": (100,)}, {"lease_sizes_mbps": (100,), "committed_mbps": 100}])
def test_protection_against_cuts_precedes_the_leases(tariff):
    driver = EngineDriver(create_mesh(**tariff), MESH_PAIRS, PlannerSettings(protection=Protection.TRUNK))
    assert not driver.settle(40).refused_pairs
    assert driver.results[-1].statistics.unprotected_pair_count == 0


def test_new_leader_keeps_the_trunks():
    driver = EngineDriver(create_mesh(lease_sizes_mbps=(100,)), MESH_PAIRS)
    driver.settle()
    results = EngineDriver(driver.plan, MESH_PAIRS).run_for(300)
    assert all(get_leased_mbps(result.plan) == get_leased_mbps(driver.plan) for result in results)


def test_committed_capacity_is_used_before_a_cheaper_trunk():
    trunks = [create_trunk(0, 1, 0.1), replace(create_trunk(0, 2, 1.0), committed_mbps=50)]
    trunks.append(replace(create_trunk(2, 1, 1.0), committed_mbps=50))
    driver = EngineDriver(create_topology([2, 2], trunks), [(0, 1)])
    driver.settle(100)
    bill = compute_plan_bill(driver.plan)
    assert bill.origin + bill.trunk == pytest.approx(100)


def test_small_excess_takes_the_free_part_of_another_lease():
    """Site 1 requires about 22 Mbit/s, and site 2 about 5 of its 20."""
    trunks = [
        replace(create_trunk(*sites), lease_sizes_mbps=(20,), committed_mbps=20) for sites in ((0, 1), (0, 2), (2, 1))
    ]
    pairs = [(channel, 1) for channel in range(20)] + [(channel, 2) for channel in range(20, 24)]
    driver = EngineDriver(create_topology([1, 1], trunks, map(create_channel, range(24))), pairs, BARE_SETTINGS)
    assert not driver.settle(100).refused_pairs
    assert all(set(get_leased_mbps(result.plan).values()) == {20} for result in driver.results)


@pytest.mark.parametrize(("detour_count", "detour_mbps"), [(2, 13), (4, 7)])
def test_first_plan_divides_an_excess_among_commitments_instead_of_leasing(detour_count, detour_mbps):
    """Site 1 requires about 34 Mbit/s and has 20. No single detour holds the rest, and a lease from site 2 would."""
    detour_sites = range(3, 3 + detour_count)
    committed_mbps = {(0, 1): 20, (0, 2): 100} | {
        sites: detour_mbps for site in detour_sites for sites in ((0, site), (site, 1))
    }
    trunks = [
        replace(create_trunk(*sites), lease_sizes_mbps=(50, 100), committed_mbps=committed_mbps.get(sites, 0))
        for sites in (*committed_mbps, (2, 1))
    ]
    trunks[-1] = replace(trunks[-1], price_per_mbps=0.1)
    topology = create_topology([1] * (2 + detour_count), trunks, [create_channel(index, 4000) for index in range(8)])
    driver = EngineDriver(topology, [(channel, 1) for channel in range(8)], BARE_SETTINGS)
    assert not driver.settle(100).refused_pairs
    assert all(get_leased_mbps(result.plan) == pytest.approx(committed_mbps) for result in driver.results)


@pytest.mark.parametrize("has_video", [False, True])
def test_leases_cost_far_less_than_the_rounded_reservations_of_a_plan_without_them(has_video):
    scenario = load_scenario("curlew-300")
    topology, demand = scenario.topology, scenario.get_demand_at(0)
    leased_trunks = tuple(replace(trunk, lease_sizes_mbps=(1000,)) for trunk in topology.trunks)
    descriptors = create_video_descriptors(topology) if has_video else None
    plain, leased = (
        compute_first_plan(PlanningEngine(create_empty_plan(replace(topology, trunks=trunks))), demand, descriptors)
        for trunks in (topology.trunks, leased_trunks)
    )
    sites, links = np.array([node.site for node in topology.nodes]), plain.plan.links
    np.add.at(
        sums_kbps := np.zeros((len(topology.sites),) * 2),
        (sites[links["source"]], sites[links["target"]]),
        links["reserved_kbps"],
    )
    rounded_kbps = Tariffs(leased_trunks).round_up(np.array([sums_kbps[trunk.sites] for trunk in leased_trunks]))
    rounded_cost = rounded_kbps @ [trunk.price_per_mbps for trunk in leased_trunks] / 1000
    cost = sum(lease.monthly_cost for lease in list_leases(leased.plan))
    print(cost, rounded_cost)
    assert cost < 0.8 * rounded_cost
    assert (leased.statistics.refused_pair_count, leased.statistics.unprotected_pair_count) == (0, 0)
