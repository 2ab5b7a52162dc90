"""Which deliveries are lasting evidence of a bottleneck. The sender offers 20 Mbit/s."""

import math

import pytest

from relaytree.node.core.links.bottleneck import BottleneckDetector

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
