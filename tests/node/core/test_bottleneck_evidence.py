"""Which deliveries are lasting evidence of a bottleneck. The sender offers 20 Mbit/s."""

import math

import pytest

from relaytree.node.core.links.bottleneck import BottleneckDetector
from relaytree.node.core.links.capacity import CapacityEstimator

OFFERED_KBPS, STEP_S = 20_000, 0.005


def measure_min_capacity_kbps(get_rate_kbps) -> float:
    detector, received_kbit, capacity_kbps = BottleneckDetector(), 0.0, math.inf
    for step in range(1, 300):
        now_s = step * STEP_S
        backlog_kbit = OFFERED_KBPS * now_s - received_kbit
        if read_kbit := min(backlog_kbit, get_rate_kbps(now_s) * STEP_S):
            received_kbit += read_kbit
            detector.record_read(True, now_s)
        if step % 10 == 0:
            detector.record_sample(round(125 * received_kbit), now_s - received_kbit / OFFERED_KBPS, now_s)
            capacity_kbps = min(capacity_kbps, detector.measure_capacity_kbps())
    return capacity_kbps


@pytest.mark.parametrize("rate_kbps", [5000, 15_000, 19_000])
def test_constant_rate_below_the_load_is_measured(rate_kbps):
    assert measure_min_capacity_kbps(lambda _time_s: rate_kbps) == pytest.approx(rate_kbps, rel=0.01)


@pytest.mark.parametrize(
    "get_rate_kbps",
    [
        pytest.param(lambda time_s: 600 * 2 ** (time_s / 0.2), id="slow start"),
        pytest.param(lambda time_s: 0 if 0.6 < time_s < 0.7 else 30_000, id="retransmission"),
        pytest.param(lambda time_s: 0 if 0.5 < time_s < 0.8 else 30_000, id="stall"),
    ],
)
def test_transient_queue_is_no_evidence(get_rate_kbps):
    assert measure_min_capacity_kbps(get_rate_kbps) == math.inf


def test_bottleneck_that_drops_packets_is_measured():
    """Each retransmission holds the bytes back for 0.1 s, and the mean rate is 90% of the load."""
    capacity_kbps = measure_min_capacity_kbps(lambda time_s: 0 if round(time_s / STEP_S) % 40 < 20 else 36_000)
    assert capacity_kbps == pytest.approx(18_000, rel=0.15)


def test_bottleneck_with_few_packets_a_second_is_measured():
    detector, packet_count, capacity_kbps = BottleneckDetector(), 0, math.inf
    for step in range(1, 40):
        now_s = step * 10 * STEP_S
        if step % 3 == 0:
            packet_count += 1
            detector.record_read(True, now_s)
        detector.record_sample(1500 * packet_count, now_s - 12 * packet_count / OFFERED_KBPS, now_s)
        capacity_kbps = min(capacity_kbps, detector.measure_capacity_kbps())
    assert capacity_kbps == pytest.approx(80, rel=0.15)


def test_queue_does_not_renew_a_measured_capacity():
    estimator = CapacityEstimator(retention_s=10.0)
    estimator.measured.record_limit(5000, 0.0)
    for step in range(10):
        estimator.record_sample(step * 5000 * 125 // 20, 0.1, OFFERED_KBPS, 9.0 + step / 20)
    assert estimator.confirm_excess(9.45)
    assert estimator.measured.get_kbps(10.0) == math.inf


@pytest.mark.parametrize(
    ("rates_kbps", "is_refuted"),
    [([25_000] * 12, True), ([10_000] * 12, False), ([10_000] + [0] * 5 + [60_000] + [10_000] * 5, False)],
    ids=["higher rate", "same rate", "retransmission"],
)
def test_only_a_higher_rate_refutes_a_measured_capacity_while_its_queue_lasts(rates_kbps, is_refuted):
    estimator, received_kbit = CapacityEstimator(), 0.0
    estimator.measured.record_limit(10_000, 1.0)
    for step, rate_kbps in enumerate(rates_kbps):
        received_kbit += rate_kbps / 20
        lag_s = 0.2 + (step + 1) / 20 - received_kbit / OFFERED_KBPS
        estimator.record_sample(round(125 * received_kbit), lag_s, OFFERED_KBPS, 1.0 + step / 20)
    assert estimator.has_queue
    assert estimator.measured.get_kbps(1.6) == (math.inf if is_refuted else 10_000)


@pytest.mark.xfail(reason="RO3", strict=True)
def test_bytes_that_a_retransmission_releases_are_no_headroom():
    """A bottleneck passes 10 Mbit/s. Two losses hold 0.3 s of it back, and one packet arrives between their repairs."""
    detector = BottleneckDetector()
    for now_s, received_kbit in [(0.0, 0), (0.25, 12), (0.3, 3000)]:
        detector.record_read(True, now_s)
        detector.record_sample(125 * received_kbit, now_s - received_kbit / OFFERED_KBPS, now_s)
    assert not detector.has_headroom(10_000, 0.3)
