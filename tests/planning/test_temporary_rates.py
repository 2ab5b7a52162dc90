"""Temporary rate stays within its budget, whatever the nodes request."""

import pytest
from msgspec.structs import replace

from relaytree.model.rate_requests import Purpose, RateRequest
from relaytree.model.reports import NodeReport
from relaytree.planning.bill import compute_bill
from relaytree.planning.capacity.temporary_rates import MAX_TOTAL_SHARE, MAX_UNPROTECTED_SHARE
from tests.support.planning import ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

CHANNEL_COUNT = 30
EXCESSIVE_KBPS = 1_000_000


def create_driver(**channel_fields: float) -> EngineDriver:
    channels = [replace(create_channel(index), **channel_fields) for index in range(CHANNEL_COUNT)]
    topology = create_topology([1], [create_trunk(0, 1), create_trunk(1, 0)], channels)
    driver = EngineDriver(topology, [(channel, 1) for channel in range(CHANNEL_COUNT)])
    driver.settle(35.0)
    return driver


def measure_bills(driver: EngineDriver, requests: list[RateRequest]) -> list[float]:
    """Report each request for 0.5 s, and return the bill of every 0.1 s relative to the bill before."""
    standing_bill, bills = compute_bill(driver.plan.topology, driver.plan.links).total, []
    for request in requests:
        driver.engine.handle_report(NodeReport(ORIGIN, 0, driver.plan.epoch, rate_requests={1: request}))
        for _ in range(5):
            driver.run_for(0.1)
            bills.append(compute_bill(driver.plan.topology, driver.plan.links).total / standing_bill)
    return bills


def test_all_purposes_together_get_a_bounded_share_of_the_bill() -> None:
    bills = measure_bills(create_driver(), [(EXCESSIVE_KBPS, 2 * EXCESSIVE_KBPS, 3 * EXCESSIVE_KBPS)] * 20)
    assert max(bills) == pytest.approx(1 + MAX_TOTAL_SHARE, abs=0.01) == bills[-1]


def test_scene_headroom_is_not_charged_to_the_budget_of_running_streams() -> None:
    driver = create_driver(bitrate_kbps=400.0, fps=10.0, keyframe_ratio=6.0)
    bills = measure_bills(driver, [(EXCESSIVE_KBPS, 0, 0)] * 10 + [(0, 0, 0)] * 10)
    assert [max(bills), bills[-1]] == pytest.approx([1 + MAX_TOTAL_SHARE, 1], abs=0.01)


def test_requests_of_many_links_share_the_budget() -> None:
    sites = range(1, 9)
    topology = create_topology([1] * 8, [create_trunk(0, site) for site in sites], map(create_channel, range(4)))
    driver = EngineDriver(topology, [(channel, edge) for channel in range(4) for edge in sites])
    driver.settle(35.0)
    standing_bill = compute_bill(driver.plan.topology, driver.plan.links).total
    requests = dict.fromkeys(sites, (EXCESSIVE_KBPS, 0, 0))
    driver.engine.handle_report(NodeReport(ORIGIN, 0, driver.plan.epoch, rate_requests=requests))
    driver.run_for(0.5)
    bill = compute_bill(driver.plan.topology, driver.plan.links).total
    assert bill / standing_bill == pytest.approx(1 + MAX_TOTAL_SHARE, abs=0.01)


def measure_granted_kbps(report: NodeReport) -> list[int]:
    """Return the temporary rate that `report` gets on the links from the origin to eight sites."""
    sites = range(1, 9)
    topology = create_topology([1] * 8, [create_trunk(0, site) for site in sites], map(create_channel, range(4)))
    driver = EngineDriver(topology, [(channel, edge) for channel in range(4) for edge in sites])
    driver.settle(35.0)
    standing_kbps, report.epoch = driver.plan.links["limit_kbps"].copy(), driver.plan.epoch
    driver.engine.handle_report(report)
    driver.run_for(0.5)
    return (driver.plan.links["limit_kbps"] - standing_kbps).tolist()


@pytest.mark.parametrize("purpose", Purpose)
def test_speculative_request_takes_no_rate_from_another_request(purpose: Purpose) -> None:
    limits_kbps = [0, 0, 0]
    limits_kbps[purpose] = 20_000
    requests, speculative_kbps = {1: tuple(limits_kbps)}, dict.fromkeys(range(2, 9), EXCESSIVE_KBPS)
    expected_kbps = measure_granted_kbps(NodeReport(ORIGIN, 0, 0, rate_requests=requests))[0]
    report = NodeReport(ORIGIN, 0, 0, rate_requests=requests, speculative_limits_kbps=speculative_kbps)
    assert measure_granted_kbps(report)[0] == expected_kbps > 0


def test_speculative_requests_alone_get_the_budget_of_running_streams() -> None:
    requests = dict.fromkeys(range(1, 9), (EXCESSIVE_KBPS, 0, 0))
    report = NodeReport(ORIGIN, 0, 0, speculative_limits_kbps=dict.fromkeys(requests, EXCESSIVE_KBPS))
    assert measure_granted_kbps(report) == measure_granted_kbps(NodeReport(ORIGIN, 0, 0, rate_requests=requests))


def test_share_is_larger_only_while_streams_catch_up_after_the_loss_of_a_trunk() -> None:
    driver = create_driver()
    driver.engine.set_lost(frozenset(), frozenset([(1, 0)]))
    bills = measure_bills(driver, [(EXCESSIVE_KBPS, 0, 0)] * 8)
    assert [bills[0], bills[-1]] == pytest.approx([1 + MAX_UNPROTECTED_SHARE, 1 + MAX_TOTAL_SHARE], abs=0.01)


@pytest.mark.parametrize(("purpose", "duration_s"), [(Purpose.KEYFRAME, 30), (Purpose.RESUME, 300)])
def test_viewers_get_at_most_five_percent_of_the_bill(purpose: Purpose, duration_s: int) -> None:
    request = (0, EXCESSIVE_KBPS * (purpose is Purpose.RESUME), EXCESSIVE_KBPS * (purpose is Purpose.KEYFRAME))
    bills = measure_bills(create_driver(), [request, (0, 0, 0)] * duration_s)
    assert 1.03 < sum(bills) / len(bills) < 1.05


def test_zapping_leaves_the_budget_for_the_resumes_after_a_heal() -> None:
    requests = [(0, 0, EXCESSIVE_KBPS), (0, 0, 0)] * 20 + [(0, EXCESSIVE_KBPS, 0)]
    assert measure_bills(create_driver(), requests)[-1] == pytest.approx(1 + MAX_TOTAL_SHARE, abs=0.01)


def test_catch_up_precedes_failure_spare_that_fits_no_channel() -> None:
    topology = create_topology([3], [create_trunk(0, 1, 0.5, capacity_mbps=2.3)], [create_channel(0, 2000)])
    driver = EngineDriver(topology, [(0, edge) for edge in (1, 2, 3)])
    driver.settle(5.0)

    def get_limits_kbps() -> dict[int, int]:
        links = driver.plan.links
        return dict(links[links["source"] == ORIGIN][["target", "limit_kbps"]].tolist())

    standing_kbps = get_limits_kbps()
    gateway = max(standing_kbps, key=standing_kbps.__getitem__)
    driver.engine.handle_report(NodeReport(ORIGIN, 0, driver.plan.epoch, rate_requests={gateway: (4000, 0, 0)}))
    driver.run_for(1.0)
    assert get_limits_kbps()[gateway] > 2280 and get_limits_kbps().keys() == standing_kbps.keys()
    driver.engine.handle_report(NodeReport(ORIGIN, 0, driver.plan.epoch))
    driver.settle(5.0)
    assert get_limits_kbps() == pytest.approx(standing_kbps, abs=2)


@pytest.mark.xfail(reason="CL1", strict=True, raises=AssertionError)
def test_slow_trunk_keeps_the_ordinary_budget() -> None:
    driver = create_driver()
    driver.engine.handle_report(NodeReport(1, 0, driver.plan.epoch, slow_sources_ms={ORIGIN: 500.0}))
    assert max(measure_bills(driver, [(EXCESSIVE_KBPS, 0, 0)] * 8)) < 1.01 + MAX_TOTAL_SHARE
