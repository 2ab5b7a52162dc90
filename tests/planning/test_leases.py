"""Leases cover the reservations, follow their tariff, and are billed in place of the reservations."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin.topology_changes import retain_bound_trunks
from relaytree.model.directives import Directives
from relaytree.model.plan_delta import apply_delta, compute_delta, compute_snapshot, decode_delta, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor
from relaytree.planning.bill import compute_plan_bill, list_leases
from relaytree.planning.capacity.lease_rises import (
    BLOCKED_TIMEOUT_S,
    MAX_DEFERRAL_S,
    RECURRENCE_DURATION_S,
    STALLED_TIMEOUT_S,
)
from relaytree.planning.capacity.leases import HOLD_DURATION_S
from relaytree.planning.settings import PlannerSettings
from relaytree.planning.tables.saved_state import decode_state, encode_state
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


@pytest.mark.parametrize("sizes_mbps", [(20, 1000), ()])
@pytest.mark.parametrize("limits_kbps", [(900_000, 0, 0), (0, 900_000, 0), None])
def test_temporary_rate_uses_only_what_is_leased(sizes_mbps, limits_kbps):
    """`limits_kbps` is a `RateRequest`, or None for a speculative request."""
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=sizes_mbps, min_term_s=1000), FEW_PAIRS, SETTINGS)
    driver.settle()
    lease, links = get_lease(driver.plan), driver.plan.links
    targets = links["target"][links["source"] == 0].tolist()
    field_name = "speculative_limits_kbps" if limits_kbps is None else "rate_requests"
    requests = {field_name: dict.fromkeys(targets, limits_kbps or 900_000)}
    driver.engine.handle_report(NodeReport(0, 1, driver.plan.epoch, **requests))
    driver.run_for(2)
    assert get_lease(driver.plan).reserved_mbps > 0.9 * lease.leased_mbps
    driver.engine.handle_report(NodeReport(0, 1, driver.plan.epoch))
    driver.settle()
    assert list_leased_rates_mbps(driver.results)[-1] == lease.leased_mbps
    assert get_lease(driver.plan).term_end_time_s == lease.term_end_time_s


def test_floor_raises_a_lease_at_once():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10, 1000), min_term_s=1000), FEW_PAIRS, SETTINGS)
    driver.settle()
    links = driver.plan.links
    driver.engine.set_floors(0, dict.fromkeys(links["target"][links["source"] == 0].tolist(), 12_000))
    driver.run_for(1)
    assert list_leased_rates_mbps(driver.results) == [10, 1000]


def test_temporary_rate_raises_a_lease_without_a_term_only_for_one_replay():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(5, 20, 1000)), FEW_PAIRS[:1], SETTINGS)
    driver.settle()
    links = driver.plan.links
    requests = dict.fromkeys(links["target"][links["source"] == 0].tolist(), (900_000, 0, 0))
    driver.engine.handle_report(NodeReport(0, 1, driver.plan.epoch, rate_requests=requests))
    driver.run_for(2)
    driver.engine.handle_report(NodeReport(0, 1, driver.plan.epoch))
    driver.settle(SETTLING_DURATION_S)
    assert list_leased_rates_mbps(driver.results) == [5, 20, 5]


def test_lease_without_sizes_has_room_for_the_replay_of_a_resume():
    driver = EngineDriver(create_leased_topology(min_term_s=1000), FEW_PAIRS[:1], SETTINGS)
    driver.settle()
    lease = get_lease(driver.plan)
    assert 1000 * (lease.leased_mbps - lease.reserved_mbps) > 2.5 * driver.plan.get_descriptor(0).mean_kbps


def apply_tariff(driver, **tariff):
    driver.engine.set_topology(create_leased_topology(**tariff))
    driver.settle()
    return get_lease(driver.plan)


def test_lower_commitment_lowers_the_lease_to_no_less_than_the_order_of_a_running_term():
    tariff = {"lease_sizes_mbps": (10, 1000), "min_term_s": 1000}
    driver = EngineDriver(create_leased_topology(**tariff), FEW_PAIRS, SETTINGS)
    driver.settle()
    end_time_s = get_lease(driver.plan).term_end_time_s
    driver.set_viewers(FEW_PAIRS, 0)
    for committed_mbps in (300, 200, 0):
        assert apply_tariff(driver, committed_mbps=committed_mbps, **tariff).term_end_time_s == end_time_s
    assert list_leased_rates_mbps(driver.results) == [10, 300, 200, 10]


def test_lower_commitment_waits_for_the_release_of_temporary_rate():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(1000,), committed_mbps=30), FEW_PAIRS, SETTINGS)
    driver.settle()
    links = driver.plan.links
    requests = dict.fromkeys(links["target"][links["source"] == 0].tolist(), (900_000, 0, 0))
    driver.engine.handle_report(NodeReport(0, 1, driver.plan.epoch, rate_requests=requests))
    driver.run_for(1)
    assert get_lease(driver.plan).reserved_mbps > 20
    apply_tariff(driver, lease_sizes_mbps=(1000,), committed_mbps=20)
    assert list_leased_rates_mbps(driver.results) == [30, 20]


def test_other_sizes_replace_a_lease_only_after_its_term():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10,), min_term_s=100), FEW_PAIRS, SETTINGS)
    driver.settle()
    assert apply_tariff(driver, lease_sizes_mbps=(50,), min_term_s=100).leased_mbps == 10
    driver.settle(140)
    assert list_leased_rates_mbps(driver.results) == [10, 50]


@pytest.mark.parametrize("sizes_mbps", [(10, 100), ()])
def test_removed_trunk_carries_nothing_and_is_billed_until_its_term_ends(sizes_mbps):
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=sizes_mbps, min_term_s=300), FEW_PAIRS, SETTINGS)
    driver.settle()
    cost, removal = get_lease(driver.plan).monthly_cost, replace(driver.plan.topology, trunks=())
    driver.engine.set_topology(retain_bound_trunks(removal, driver.plan, driver.now_s))
    assert driver.settle(280).refused_pairs == set(FEW_PAIRS)
    assert (get_lease(driver.plan).reserved_mbps, compute_plan_bill(driver.plan).origin) == (0, pytest.approx(cost))
    driver.settle(60)
    assert (list_leases(driver.plan), retain_bound_trunks(removal, driver.plan, driver.now_s)) == ([], removal)


def test_applied_term_binds_a_lease_that_is_in_use():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10, 100)), MANY_PAIRS, SETTINGS)
    driver.settle()
    end_time_s = apply_tariff(driver, lease_sizes_mbps=(10, 100), min_term_s=1000).term_end_time_s
    assert end_time_s == pytest.approx(1003, abs=1)
    driver.set_viewers(MANY_PAIRS[2:], 0)
    driver.settle(SETTLING_DURATION_S)
    assert apply_tariff(driver, lease_sizes_mbps=(10, 100), min_term_s=1000).term_end_time_s == end_time_s
    assert list_leased_rates_mbps(driver.results) == [100]


@pytest.mark.parametrize("is_leader_replaced", [False, True])
def test_hold_time_continues_across_an_apply_and_a_new_leader(is_leader_replaced):
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10, 100)), MANY_PAIRS, SETTINGS)
    driver.settle()
    driver.set_viewers(MANY_PAIRS[2:], 0)
    for _ in range(round(SETTLING_DURATION_S / 70)):
        driver.settle(70)
        if is_leader_replaced:
            now_s, driver = driver.now_s, EngineDriver(driver.plan, FEW_PAIRS, SETTINGS)
            driver.now_s = now_s
        else:
            driver.engine.set_topology(create_leased_topology(lease_sizes_mbps=(10, 100)))
    driver.settle()
    assert get_lease(driver.plan).leased_mbps == 10


@pytest.mark.parametrize("committed_mbps", [0, 300])
def test_lease_of_a_release_that_saved_only_the_table_keeps_its_rate_and_term(committed_mbps):
    tariff = {"lease_sizes_mbps": (10, 100), "min_term_s": 1000}
    driver = EngineDriver(create_leased_topology(**tariff), MANY_PAIRS, SETTINGS)
    driver.settle()
    lease = apply_tariff(driver, committed_mbps=committed_mbps, **tariff)
    planner_state = encode_state(replace(decode_state(driver.plan.planner_state), leases=[]))
    successor = EngineDriver(dataclasses.replace(driver.plan, planner_state=planner_state), FEW_PAIRS, SETTINGS)
    successor.settle(SETTLING_DURATION_S)
    assert list_leased_rates_mbps(successor.results) == [lease.leased_mbps]
    assert get_lease(successor.plan).term_end_time_s == lease.term_end_time_s


def test_term_without_saved_state_keeps_a_rate_that_the_commitment_covers():
    tariff = {"lease_sizes_mbps": (10, 100), "min_term_s": 1000}
    driver = EngineDriver(create_leased_topology(**tariff), FEW_PAIRS, SETTINGS)
    driver.settle()
    apply_tariff(driver, committed_mbps=10, **tariff)
    planner_state = encode_state(replace(decode_state(driver.plan.planner_state), leases=[]))
    successor = EngineDriver(dataclasses.replace(driver.plan, planner_state=planner_state), (), SETTINGS)
    successor.engine.set_topology(retain_bound_trunks(replace(driver.plan.topology, trunks=()), driver.plan, 0))
    successor.settle(SETTLING_DURATION_S)
    assert get_lease(successor.plan).leased_mbps == 10


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("term_s", [0, 400])
def test_rise_after_a_shortened_term_is_bound_only_for_the_new_term(term_s, has_new_leader):
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10, 100), min_term_s=2000), FEW_PAIRS, SETTINGS)
    driver.settle()
    end_time_s = apply_tariff(driver, lease_sizes_mbps=(10, 100), min_term_s=term_s).term_end_time_s
    driver.set_viewers(MANY_PAIRS, 1)
    driver.settle()
    driver.set_viewers(MANY_PAIRS, 0)
    if has_new_leader:
        saved_plan = apply_delta(None, decode_delta(encode_delta(compute_snapshot(driver.plan))))
        now_s, driver = driver.now_s, EngineDriver(saved_plan, (), SETTINGS)
        driver.engine.set_unix_time_offset(now_s)
    driver.settle(max(term_s - 10, 10))
    assert get_lease(driver.plan).leased_mbps == 100
    driver.settle(3 * SETTLING_DURATION_S)
    assert (get_lease(driver.plan).leased_mbps, get_lease(driver.plan).term_end_time_s) == (10, end_time_s)


def report_guess(driver, guess, minimum):
    """Report like an origin, which repeats a descriptor until the plan has it."""
    descriptors = {0: guess} if guess != driver.plan.get_descriptor(0) else {}
    report = NodeReport(0, 1, driver.plan.epoch, descriptors=descriptors, minimum_descriptors={0: minimum})
    driver.engine.handle_report(replace(report, published_channels=list(range(len(driver.plan.topology.channels)))))
    return driver.run_for(1)


def create_guessed_stream(**tariff):
    """Return a driver, and the guess and the minimum descriptor of its channel 0."""
    driver = EngineDriver(create_leased_topology(min_term_s=1000, **tariff), FEW_PAIRS, SETTINGS)
    driver.settle()
    minimum = driver.plan.get_descriptor(0)
    return driver, Descriptor(minimum.mean_kbps, 8000.0, 1000.0), minimum


@pytest.mark.parametrize(("sizes_mbps", "committed_mbps"), [((1000,), 10), ((1000,), 40), ((40, 1000), 0), ((), 40)])
def test_guess_for_a_new_stream_uses_only_what_is_leased(sizes_mbps, committed_mbps):
    driver, guess, minimum = create_guessed_stream(lease_sizes_mbps=sizes_mbps, committed_mbps=committed_mbps)
    leased_mbps = get_lease(driver.plan).leased_mbps
    results = [result for _ in range(40) for result in report_guess(driver, guess, minimum)]
    assert list_leased_rates_mbps(driver.results) == [leased_mbps]
    assert driver.results[-1].statistics.unprotected_pair_count == len(driver.settle().refused_pairs) == 0
    assert driver.plan.get_descriptor(0).burst_kbit < guess.burst_kbit
    assert driver.plan.get_descriptor(0).burst_kbit > minimum.burst_kbit or leased_mbps == 10
    assert len({result.plan.get_descriptor(0) for result in results}) <= 2  # A full plan may free some rate.


def test_guess_yields_to_new_viewers_and_returns_after_them():
    driver, guess, minimum = create_guessed_stream(lease_sizes_mbps=(1000,), committed_mbps=80)
    report_guess(driver, guess, minimum)
    assert driver.plan.get_descriptor(0) == guess
    driver.set_viewers(MANY_PAIRS, 1)
    assert not driver.settle().refused_pairs
    assert driver.plan.get_descriptor(0) != guess
    driver.set_viewers(MANY_PAIRS[2:], 0)
    for _ in range(40):
        report_guess(driver, guess, minimum)
    assert driver.plan.get_descriptor(0) == guess
    assert list_leased_rates_mbps(driver.results) == [80]


def test_measured_descriptor_raises_a_lease_and_the_guess_uses_the_new_size():
    driver, guess, minimum = create_guessed_stream(lease_sizes_mbps=(1000,), committed_mbps=10)
    report_guess(driver, guess, minimum)
    report_guess(driver, guess, Descriptor(minimum.mean_kbps, 3000.0, 300.0))
    assert list_leased_rates_mbps(driver.results) == [10, 1000]
    assert driver.plan.get_descriptor(0) == guess


def play_growth(**tariff):
    """Channels get their first viewers at two a second, until a third of them have some. Return the driver."""
    trunk = replace(create_trunk(0, 1, PRICE), **tariff)
    driver = EngineDriver(create_topology([3], [trunk], map(create_channel, range(120))))
    driver.settle()
    for channel in range(40):
        driver.set_viewers([(channel, 1)], 1)
        driver.run_for(0.5)
    driver.settle(60)
    return driver


def test_headroom_for_a_growth_uses_only_what_is_leased():
    reserved_mbps = [get_lease(result.plan).reserved_mbps for result in play_growth(committed_mbps=1).results]
    size_mbps = round(1.3 * reserved_mbps[-1])
    assert max(reserved_mbps) > 1.5 * size_mbps
    results = play_growth(lease_sizes_mbps=(size_mbps, 1000), min_term_s=1000).results
    assert list_leased_rates_mbps(results) == [size_mbps]
    assert max(get_lease(result.plan).reserved_mbps for result in results) > 0.98 * size_mbps
    assert not any(len(result.plan.refusals) or result.statistics.unprotected_pair_count for result in results)


@pytest.mark.parametrize("sizes_mbps", [(10, 100), ()])
def test_running_term_stays_billed_after_its_tariff_is_removed(sizes_mbps):
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=sizes_mbps, min_term_s=300), MANY_PAIRS, SETTINGS)
    driver.settle()
    driver.set_viewers(MANY_PAIRS[2:], 0)
    driver.settle(70)
    old_lease = get_lease(driver.plan)
    for _ in range(2):
        lease = apply_tariff(driver)
        assert (lease.leased_mbps, lease.term_end_time_s) == (old_lease.leased_mbps, old_lease.term_end_time_s)
        driver.settle(100)
        assert compute_plan_bill(driver.plan).origin == pytest.approx(old_lease.monthly_cost)
    driver.settle(60)
    assert list_leases(driver.plan) == []


def test_term_of_a_removed_tariff_limits_no_reservation():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10,), min_term_s=300), FEW_PAIRS, SETTINGS)
    driver.settle()
    old_lease = apply_tariff(driver)
    driver.set_viewers(MANY_PAIRS, 1)
    assert not driver.settle().refused_pairs
    lease = get_lease(driver.plan)
    assert (lease.leased_mbps, lease.term_end_time_s) == (10, old_lease.term_end_time_s)
    assert compute_plan_bill(driver.plan).origin == pytest.approx(PRICE * lease.reserved_mbps)


@pytest.mark.xfail(reason="OF6A", strict=True, raises=AssertionError)
def test_new_stream_keeps_its_guess_on_a_full_lease():
    driver, guess, minimum = create_guessed_stream(lease_sizes_mbps=(1000,), committed_mbps=10)
    report_guess(driver, guess, minimum)
    assert driver.plan.get_descriptor(0) == guess


@pytest.mark.xfail(reason="OF6B", strict=True, raises=AssertionError)
def test_growth_keeps_its_join_headroom_on_a_full_lease():
    def compute_peak_join_limit_kbps(results):
        return max(each.plan.links["join_limit_kbps"][each.plan.links["source"] == 0].sum() for each in results)

    expected = play_growth(committed_mbps=1).results
    size_mbps = round(1.3 * get_lease(expected[-1].plan).reserved_mbps)
    results = play_growth(lease_sizes_mbps=(size_mbps, 1000), min_term_s=1000).results
    assert compute_peak_join_limit_kbps(results) > 0.95 * compute_peak_join_limit_kbps(expected)


def lose_relay(capacity_mbps):
    """Return the successive leases. The relay's reservation is not released while its successor requests that rate."""
    tariff = {"lease_sizes_mbps": (1000,), "min_term_s": 1000, "committed_mbps": 50, "capacity_mbps": capacity_mbps}
    driver = EngineDriver(create_leased_topology(**tariff), [*MANY_PAIRS, (0, 2), (0, 3)], SETTINGS)
    driver.settle()
    links = driver.plan.links[driver.plan.links["source"] == 0]
    driver.engine.set_lost({int(links["target"][links["reserved_kbps"].argmax()])}, set())
    for _ in range(2):
        driver.engine.request_epoch()
        driver.run_for(1, is_acknowledging=False)
    return list_leased_rates_mbps(driver.results)


def test_lost_relay_raises_no_lease_above_the_capacity():
    assert lose_relay(capacity_mbps=50) == [50]


def test_lost_relay_raises_no_lease_with_a_term():
    assert lose_relay(capacity_mbps=10_000) == [50]


@pytest.mark.parametrize("pairs", [FEW_PAIRS, MANY_PAIRS])
def test_requests_for_channels_without_a_publisher_raise_no_lease(pairs):
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(10, 1000), min_term_s=1000), FEW_PAIRS, SETTINGS)
    for _ in range(10):
        driver.engine.handle_report(NodeReport(0, 1, driver.plan.epoch, published_channels=[0, 1]))
        driver.run_for(1)
    driver.set_viewers(pairs, 1)
    driver.run_for(2)
    assert list_leased_rates_mbps(driver.results) == [10]


METRO_PAIRS = [(channel, edge) for channel in range(6) for edge in (1, 2, 3)]
IDLE_PAIRS = [(channel, 1) for channel in range(6, 12)]


def report_publishers(driver, channel_count):
    driver.engine.handle_report(NodeReport(0, 1, driver.plan.epoch, published_channels=list(range(channel_count))))


def create_nearly_full_metro(published_count=12, committed_mbps=25):
    """Three edges watch 6 of 12 channels, and require 22.6 Mbit/s of `committed_mbps`."""
    trunk = replace(create_trunk(0, 1, PRICE), lease_sizes_mbps=(1000,), min_term_s=1e7, committed_mbps=committed_mbps)
    driver = EngineDriver(
        create_topology([3], [trunk], [create_channel(each, 2000) for each in range(12)]), METRO_PAIRS
    )
    driver.settle()
    report_publishers(driver, published_count)
    driver.settle(20)
    return driver


def set_unavailable_edges(driver, cause, edges):
    if cause == "loss":
        driver.engine.set_lost(frozenset(edges), frozenset())
    else:
        driver.engine.set_directives(Directives(drained_nodes=frozenset(edges)))


def test_requests_without_a_publisher_raise_neither_the_forecast_nor_the_lease():
    driver = create_nearly_full_metro(published_count=6)
    for _ in range(10):
        driver.set_viewers(IDLE_PAIRS, 1, is_blocked=True)
        driver.run_for(3)
        assert driver.get_refusal_reasons() == dict.fromkeys(IDLE_PAIRS, "no_publisher")
        driver.set_viewers(IDLE_PAIRS, 0)
        driver.run_for(10)
    assert list_leased_rates_mbps(driver.results) == [25]
    assert not any(result.statistics.unprotected_pair_count for result in driver.results)


def test_publisher_raises_the_lease_for_the_viewers_who_wait():
    driver = create_nearly_full_metro(published_count=6)
    driver.set_viewers(IDLE_PAIRS, 1, is_blocked=True)
    driver.run_for(3)
    assert list_leased_rates_mbps(driver.results) == [25]
    report_publishers(driver, 12)
    assert driver.settle(0.1).served_pairs == driver.pairs
    assert list_leased_rates_mbps(driver.results) == [25, 1000]
    assert driver.results[-1].statistics.unprotected_pair_count == 0


def test_viewers_wait_for_a_publisher_within_the_free_part_of_a_lease():
    driver = EngineDriver(create_leased_topology(lease_sizes_mbps=(100,), min_term_s=1000), FEW_PAIRS, SETTINGS)
    driver.settle()
    report_publishers(driver, 2)
    driver.set_viewers(MANY_PAIRS, 1)
    assert driver.settle().served_pairs == set(MANY_PAIRS)


@pytest.mark.parametrize("cause", ["loss", "drain"])
def test_rolling_outage_of_the_edges_raises_no_lease_and_counts_its_unprotected_pairs(cause):
    driver = create_nearly_full_metro()
    for edge in (1, 2, 3):
        set_unavailable_edges(driver, cause, {edge})
        driver.run_for(300)
        assert not len(driver.plan.refusals)
        assert driver.results[-1].statistics.unprotected_pair_count > 0
        set_unavailable_edges(driver, cause, ())
        driver.run_for(5)
    driver.settle(MAX_DEFERRAL_S + 100)
    assert list_leased_rates_mbps(driver.results) == [25]
    assert driver.results[-1].statistics.unprotected_pair_count == 0


def test_loss_that_lasts_raises_the_lease_for_its_failure_spare():
    driver = create_nearly_full_metro()
    set_unavailable_edges(driver, "loss", {1})
    assert list_leased_rates_mbps(driver.run_for(MAX_DEFERRAL_S - 1)) == [25]
    driver.run_for(40)
    assert (get_lease(driver.plan).leased_mbps, driver.results[-1].statistics.unprotected_pair_count) == (1000, 0)


def test_demand_that_grows_during_a_drain_raises_the_lease_at_once():
    driver = create_nearly_full_metro()
    set_unavailable_edges(driver, "drain", {1})
    assert list_leased_rates_mbps(driver.run_for(10)) == [25]
    driver.set_viewers([(6, 2), (7, 2)], 1, is_blocked=True)
    assert driver.settle(0.1).served_pairs == driver.pairs
    assert get_lease(driver.plan).leased_mbps == 1000


@pytest.mark.parametrize("is_leader_replaced", [False, True])
def test_rise_stays_deferred_across_an_apply_and_a_new_leader(is_leader_replaced):
    driver = create_nearly_full_metro()
    set_unavailable_edges(driver, "drain", {1})
    driver.settle(10)
    if is_leader_replaced:
        driver = EngineDriver(driver.plan, METRO_PAIRS)
    else:
        driver.engine.set_topology(replace(driver.plan.topology))
    driver.settle(70)
    assert list_leased_rates_mbps(driver.results) == [25]


@pytest.mark.parametrize(("is_blocked", "timeout_s"), [(True, BLOCKED_TIMEOUT_S), (False, STALLED_TIMEOUT_S)])
def test_branches_that_wait_for_a_missing_release_raise_the_lease(is_blocked, timeout_s):
    driver = create_nearly_full_metro()
    links = driver.plan.links[driver.plan.links["source"] == 0]
    *_, survivor = edges = links["target"][np.argsort(-links["reserved_kbps"].astype(int))].tolist()
    set_unavailable_edges(driver, "loss", edges[:2])
    driver.engine.handle_report(NodeReport(survivor, 1, driver.plan.epoch, unserved_channels=[0] * is_blocked))
    assert list_leased_rates_mbps(driver.run_for(timeout_s - 0.05, is_acknowledging=False)) == [25]
    driver.run_for(0.1, is_acknowledging=False)
    assert get_lease(driver.plan).leased_mbps == 1000


def test_trunk_that_takes_over_traffic_gets_its_headroom_at_once():
    """The repairs require that rate for their replay."""
    tariff = {"lease_sizes_mbps": (1000,), "min_term_s": 1e7, "committed_mbps": 15}
    trunks = [create_trunk(0, 1), create_trunk(0, 2), replace(create_trunk(2, 1, PRICE), **tariff)]
    driver = EngineDriver(
        create_topology([3, 1], trunks, [create_channel(each, 2000) for each in range(6)]), METRO_PAIRS
    )
    driver.settle(20)
    assert list_leased_rates_mbps(driver.results) == [15]
    driver.engine.set_lost(frozenset(), frozenset({(0, 1)}))
    assert list_leased_rates_mbps(driver.run_for(0.01)) == [1000]


@pytest.mark.parametrize(
    ("interval_s", "limits_kbps", "expected_mbps"),
    [(3, (900_000, 0, 0), [5, 20]), (15, (900_000, 0, 0), [5]), (3, (0, 900_000, 0), [5])],
)
def test_only_recurring_backlogs_raise_a_lease_with_a_term(interval_s, limits_kbps, expected_mbps):
    topology = create_leased_topology(lease_sizes_mbps=(5, 20, 1000), min_term_s=1000)
    driver = EngineDriver(topology, FEW_PAIRS[:1], SETTINGS)
    driver.settle()
    links = driver.plan.links
    requests = dict.fromkeys(links["target"][links["source"] == 0].tolist(), limits_kbps)
    while driver.now_s < 2 * RECURRENCE_DURATION_S:
        for each, duration_s in ((requests, 1), ({}, interval_s - 1)):
            driver.engine.set_rate_requests(0, each)
            driver.run_for(duration_s)
        assert driver.now_s > RECURRENCE_DURATION_S or list_leased_rates_mbps(driver.results) == [5]
    assert list_leased_rates_mbps(driver.results) == expected_mbps


@pytest.mark.parametrize("cause", ["loss", "drain"])
def test_returned_edge_restores_the_failure_spare_within_the_lease(cause):
    driver = create_nearly_full_metro(committed_mbps=23)
    for edge in (1, 2, 3):
        set_unavailable_edges(driver, cause, {edge})
        driver.run_for(6)
        set_unavailable_edges(driver, cause, ())
        driver.run_for(5)
        assert driver.results[-1].statistics.unprotected_pair_count == 0
    assert list_leased_rates_mbps(driver.results) == [23]


def test_failure_spare_that_exceeds_the_lease_after_a_recovery_raises_it(monkeypatch):
    monkeypatch.setattr("relaytree.planning.routing.router._MAX_REBALANCED_BRANCH_COUNT", 0)
    driver = create_nearly_full_metro(committed_mbps=23)
    set_unavailable_edges(driver, "loss", {1})
    assert list_leased_rates_mbps(driver.run_for(20)) == [23]
    set_unavailable_edges(driver, "loss", ())
    driver.run_for(5)
    assert (get_lease(driver.plan).leased_mbps, driver.results[-1].statistics.unprotected_pair_count) == (1000, 0)


def test_full_lease_withdraws_only_the_waiting_pairs_behind_it():
    trunk = replace(create_trunk(0, 1, PRICE), lease_sizes_mbps=(1000,), min_term_s=1e7, committed_mbps=25)
    trunks, channels = (
        [trunk, create_trunk(0, 2), create_trunk(1, 3)],
        [create_channel(each, 2000) for each in range(12)],
    )
    driver = EngineDriver(create_topology([3, 1, 1], trunks, channels), METRO_PAIRS)
    driver.settle()
    report_publishers(driver, 6)
    driver.settle(20)
    withdrawn_pairs, other_pairs = [*IDLE_PAIRS, (7, 5)], [(6, 4), (7, 4)]
    driver.set_viewers(withdrawn_pairs + other_pairs, 1, is_blocked=True)
    driver.run_for(40)
    assert driver.get_refusal_reasons() == dict.fromkeys(withdrawn_pairs, "no_publisher")
    assert driver.settle().served_pairs == {*METRO_PAIRS, *other_pairs}
    assert list_leased_rates_mbps(driver.results) == [25]


@pytest.mark.xfail(reason="YF2", strict=True, raises=AssertionError)
def test_viewers_who_wait_behind_a_full_lease_get_no_planned_no_publisher():
    """Without planners, that refusal outlasts the publisher's start."""
    driver = create_nearly_full_metro(published_count=6)
    driver.set_viewers(IDLE_PAIRS, 1, is_blocked=True)
    driver.run_for(3)
    assert "no_publisher" not in driver.get_refusal_reasons().values()


@pytest.mark.xfail(reason="YC6", strict=True, raises=AssertionError)
def test_brief_loss_of_a_transit_site_without_viewers_leases_no_idle_trunk():
    trunks = [create_trunk(0, 1, 0.55), create_trunk(0, 2, 0.6), create_trunk(1, 2, 0.1)]
    trunks = [replace(each, lease_sizes_mbps=(100,), min_term_s=1e7) for each in trunks]
    pairs = [(0, 1), (0, 3)]
    driver = EngineDriver(create_topology([2, 2], trunks, [create_channel(0, 500)]), pairs)
    driver.settle(10)
    driver.set_viewers(pairs, 0)
    driver.settle(10)
    lease_count = len(driver.plan.leases)
    set_unavailable_edges(driver, "loss", {1, 2})
    driver.run_for(3)
    set_unavailable_edges(driver, "loss", ())
    driver.run_for(10)
    assert len(driver.plan.leases) == lease_count
