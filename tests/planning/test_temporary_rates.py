"""Running streams get the free capacity that they request. Viewers' replays stay within their budget."""

import pytest
from msgspec.structs import replace

from relaytree.model.rate_requests import Purpose, RateRequest
from relaytree.model.reports import NodeReport
from relaytree.planning.bill import compute_bill
from relaytree.planning.capacity import temporary_rates
from tests.support.planning import ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

CHANNEL_COUNT = 30
EXCESSIVE_KBPS = 100_000_000


def create_driver(channel_count: int = CHANNEL_COUNT, **channel_fields: float) -> EngineDriver:
    channels = [replace(create_channel(index), **channel_fields) for index in range(channel_count)]
    topology = create_topology([1], [create_trunk(0, 1), create_trunk(1, 0)], channels)
    driver = EngineDriver(topology, [(channel, 1) for channel in range(channel_count)])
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


@pytest.mark.parametrize("channel_fields", [{}, {"bitrate_kbps": 400.0, "fps": 10.0, "keyframe_ratio": 6.0}])
def test_backlog_gets_its_request_until_it_is_withdrawn(channel_fields) -> None:
    driver = create_driver(**channel_fields)
    assert measure_bills(driver, [(500_000, 0, 0)] * 10)[-1] > 3
    assert driver.plan.links["limit_kbps"].tolist() == pytest.approx([500_000], abs=2)
    measure_bills(driver, [(0, 0, 0)] * 10)
    assert driver.plan.links.tolist() == create_driver(**channel_fields).plan.links.tolist()


def test_backlog_gets_at_most_the_capacity() -> None:
    topology = create_topology([1], [create_trunk(0, 1, capacity_mbps=50)], [create_channel(0)])
    driver = EngineDriver(topology, [(0, 1)])
    driver.settle(35.0)
    measure_bills(driver, [(EXCESSIVE_KBPS, 0, 0)] * 2)
    assert 49_990 <= driver.plan.links["reserved_kbps"].sum() <= 50_000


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


def test_speculative_requests_get_free_capacity() -> None:
    requests = dict.fromkeys(range(1, 9), (100_000, 0, 0))
    report = NodeReport(ORIGIN, 0, 0, speculative_limits_kbps=dict.fromkeys(requests, 100_000))
    expected_kbps = measure_granted_kbps(NodeReport(ORIGIN, 0, 0, rate_requests=requests))
    assert measure_granted_kbps(report) == expected_kbps and min(expected_kbps) > 50_000


@pytest.mark.parametrize(("purpose", "duration_s"), [(Purpose.KEYFRAME, 30), (Purpose.RESUME, 300)])
@pytest.mark.parametrize(("channel_count", "branch_share"), [(3000, 0.0), (CHANNEL_COUNT, 10 / CHANNEL_COUNT)])
def test_viewers_get_at_most_five_percent_of_the_bill(
    purpose: Purpose, duration_s: int, channel_count: int, branch_share: float
) -> None:
    """With 3,000 channels, the ten free branches are within the 5%. A small cluster has them in addition."""
    request = (0, EXCESSIVE_KBPS * (purpose is Purpose.RESUME), EXCESSIVE_KBPS * (purpose is Purpose.KEYFRAME))
    bills = measure_bills(create_driver(channel_count, bitrate_kbps=100.0), [request, (0, 0, 0)] * duration_s)
    assert 1.03 + 0.95 * branch_share < sum(bills) / len(bills) < 1.05 + branch_share


def test_repeated_resumes_keep_the_rate_for_a_few_replays() -> None:
    bills = measure_bills(create_driver(), [(0, EXCESSIVE_KBPS, 0)] * 200)[500:]
    assert min(bills) > 1.3 and sum(bills) / len(bills) < 1.05 + temporary_rates.FREE_BRANCH_COUNT / CHANNEL_COUNT


@pytest.mark.parametrize(("interval_s", "expected_branch_count"), [(2, 10), (6, 30)])
def test_replays_of_the_largest_channel_keep_their_rate_beside_small_channels(interval_s, expected_branch_count):
    channels = [replace(create_channel(0, 4000), keyframe_interval_s=interval_s)]
    channels += [create_channel(index, 100) for index in range(1, 5)]
    driver = EngineDriver(create_topology([1], [create_trunk(0, 1), create_trunk(1, 0)], channels), [(0, 1)])
    driver.settle(35.0)
    (standing_kbps,) = driver.plan.links["limit_kbps"].tolist()
    measure_bills(driver, [(0, 0, EXCESSIVE_KBPS)] * 10)
    (limit_kbps,) = driver.plan.links["limit_kbps"].tolist()
    assert limit_kbps - standing_kbps == pytest.approx(4000 * expected_branch_count, rel=0.05)


def test_zapping_leaves_the_budget_for_the_resumes_after_a_heal() -> None:
    requests = [(0, 0, EXCESSIVE_KBPS), (0, 0, 0)] * 20 + [(0, EXCESSIVE_KBPS, 0)]
    assert measure_bills(create_driver(), requests)[-1] > 2.5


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
